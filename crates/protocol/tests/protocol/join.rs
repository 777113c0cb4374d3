//! What one lying peer can and cannot make a slice joiner do.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::common::*;
use cistern_code::SliceId;
use cistern_protocol::peers::{PeerRecord, PeeringMessage};
use cistern_protocol::*;
use ed25519_dalek::SigningKey;

#[derive(Clone, Copy, Default)]
struct Lies {
    claims_manifest: bool,
    /// It claims the joiner's slice, whichever that is, and never sends it.
    claims_slice: bool,
    /// It answers each query for holders with a new record.
    makes_up_holders: bool,
}

/// What the joiner did until it started to rebuild its one epoch.
#[derive(Debug, Default)]
struct Trace {
    elapsed: Duration,
    slices: BTreeSet<SliceId>,
    requests: Vec<Request>,
}

fn create_joiner(has_manifest: bool) -> Protocol {
    let manifest_epochs = has_manifest.then_some(0..1).into_iter().collect();
    create_protocol(create_config(), 1, Inventory { manifest_epochs, ..Inventory::default() })
}

fn run_joiner(has_manifest: bool, lies: Lies) -> Trace {
    let (mut joiner, mut trace, mut made_up_count) = (create_joiner(has_manifest), Trace::default(), 0);
    let mut events = list_handshake_events(false);
    loop {
        let now = get_clocks(trace.elapsed);
        let slice = joiner.get_status(now).slice_id;
        trace.slices.insert(slice);
        events.push(receive_control(Control::Announce(Box::new(Announcement {
            slice: if lies.claims_slice { slice } else { slice ^ 1 },
            slice_epochs: std::iter::once(0..1).collect(),
            manifest_epochs: lies.claims_manifest.then_some(0..1).into_iter().collect(),
            ..Announcement::default()
        }))));
        events.drain(..).for_each(|event| joiner.handle_event(now, event));
        while let Some(action) = joiner.poll_action(now) {
            match action {
                Action::Run(Job::OpenDecoder { .. }) => {
                    assert_eq!(
                        joiner.get_status(now).peering.banned_peer_count,
                        0,
                        "a claim is no proven lie"
                    );
                    return trace;
                }
                Action::Dial(address) => events.push(Event::DialFailed {
                    address,
                    kind: DialFailure::Rejected,
                    cause: "refused".to_owned(),
                }),
                Action::Request { id, request, .. } => {
                    trace.requests.push(request);
                    events.push(receive_control(Control::Refuse {
                        id,
                        refusal: Refusal::Busy { retry_after_ms: 0 },
                    }));
                }
                Action::Send {
                    message: Message::Control(Control::Peering(PeeringMessage::Query(query))),
                    ..
                } => {
                    let records = query.slice.filter(|_| lies.makes_up_holders).map(|slice| {
                        made_up_count += 1;
                        PeerRecord::sign(
                            &SigningKey::from_bytes(&[4; 32]),
                            get_address(1 + made_up_count),
                            slice,
                            0,
                        )
                    });
                    events.push(receive_control(Control::Peering(PeeringMessage::Records(
                        records.into_iter().map(Into::into).collect(),
                    ))));
                }
                _ => {}
            }
        }
        trace.elapsed += STEP;
        assert!(trace.elapsed < Duration::from_secs(120), "the joiner never rebuilds: {trace:?}");
    }
}

#[test]
fn with_no_manifest_a_joiner_rebuilds_promptly_and_requests_nothing_else() {
    let trace = run_joiner(false, Lies::default());
    assert!(trace.elapsed < Duration::from_secs(2) && trace.requests.is_empty(), "{trace:?}");
}

#[test]
fn a_false_claim_of_a_manifest_delays_the_rebuild_for_a_bounded_time() {
    let trace = run_joiner(false, Lies { claims_manifest: true, ..Lies::default() });
    assert!(trace.requests.contains(&Request::Manifest { epoch: 0 }));
    assert!((3..15).contains(&trace.elapsed.as_secs()), "{trace:?}");
}

#[test]
fn an_id_with_no_holder_is_redrawn_once_and_then_minted() {
    assert_eq!(run_joiner(true, Lies::default()).slices.len(), 2);
}

#[test]
fn a_peer_that_claims_every_id_gets_the_same_draws_as_no_claim() {
    let trace = run_joiner(true, Lies { claims_slice: true, ..Lies::default() });
    assert!(trace.requests.iter().any(|request| matches!(request, Request::DropletHashes { .. })));
    assert_eq!(trace.slices, run_joiner(true, Lies::default()).slices);
}

#[test]
fn made_up_holders_do_not_drive_a_joiner_from_its_id() {
    assert_eq!(run_joiner(true, Lies { makes_up_holders: true, ..Lies::default() }).slices.len(), 1);
}
