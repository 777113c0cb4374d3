//! How a node resends the signatures of its manifest drafts.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::Commitment;
use cistern_ledger::ValidatorSignature;
use cistern_protocol::*;
use rangemap::RangeSet;

use crate::common::*;

const DRAFT_COUNT: u64 = 2;
const SIGNATURE_COUNT: u16 = 55;
const TOTAL_COUNT: usize = DRAFT_COUNT as usize * SIGNATURE_COUNT as usize;
/// The signatures of one burst that a receiver checks.
const CHECKED_COUNT: usize = 32;

fn create_signatures(epoch: u64) -> Vec<ManifestSignature> {
    let commitment = Commitment { validator_height: epoch, root: [1; 32] };
    let signatures = (0..SIGNATURE_COUNT)
        .map(|validator_index| ValidatorSignature { validator_index, signature: vec![1].into() });
    signatures.map(|signature| ManifestSignature { epoch, commitment, signature }).collect()
}

/// Returns how many distinct signatures a receiver has after `duration_s`, if its checks take `check_duration_s`.
fn count_checked_signatures(duration_s: u64, check_duration_s: u64) -> usize {
    let inventory =
        Inventory { draft_epochs: RangeSet::from_iter(Some(0..DRAFT_COUNT)), ..Inventory::default() };
    let mut node = create_protocol(create_config(), DRAFT_COUNT, inventory);
    let mut events = list_handshake_events(true);
    let (mut checked_keys, mut busy_until_s) = (BTreeSet::new(), 0);
    for elapsed_s in 0..duration_s {
        let now = get_clocks(Duration::from_secs(elapsed_s));
        events.push(receive_control(Control::Announce(Box::default())));
        events.drain(..).for_each(|event| node.handle_event(now, event));
        let mut burst = Vec::new();
        while let Some(action) = node.poll_action(now) {
            match action {
                Action::Run(Job::Manifest(ManifestJob::LoadSignatures(epoch))) => {
                    let outcome = ManifestOutcome::SignaturesLoaded(create_signatures(epoch));
                    events.push(Event::Outcome(Outcome::Manifest(outcome)));
                }
                Action::Send { message: Message::Control(Control::Signature(signature)), .. } => {
                    burst.push((signature.epoch, signature.signature.validator_index));
                }
                _ => {}
            }
        }
        if !burst.is_empty() && elapsed_s >= busy_until_s {
            checked_keys.extend(burst.into_iter().take(CHECKED_COUNT));
            busy_until_s = elapsed_s + check_duration_s;
        }
    }
    checked_keys.len()
}

#[test]
fn one_resend_delivers_every_signature() {
    assert_eq!(count_checked_signatures(12, 1), TOTAL_COUNT);
}

#[test]
fn receiver_that_checks_only_the_start_of_each_resend_gets_every_signature() {
    assert_eq!(count_checked_signatures(7200, 30), TOTAL_COUNT);
}
