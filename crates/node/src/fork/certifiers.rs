//! Decides who certified a conflicting branch, and whether their word can still halt a node.

use std::collections::HashSet;

use cistern_ledger::{Header, HeaderBatch, Ledger, Validator, ValidatorState};
use cistern_store::Store;

use crate::clock::read_clocks;

/// The validators of the held chain that certified conflicting headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Certifiers {
    /// The current ones, or earlier ones within their trusting period.
    Trusted,
    /// Those of the conflict's height, whose trusting period has ended. Their keys may have leaked.
    Retired,
    Unknown,
}

/// The validators that made a certificate of a conflicting branch.
pub(super) struct Signers<'a> {
    /// The state against which the certificate is valid.
    validators: &'a ValidatorState,
    keys: HashSet<Vec<u8>>,
}

impl<'a> Signers<'a> {
    /// Returns the signers of the first certificate at or above `height` of `batch`, which expands to `headers`, if it is valid
    /// for `validators`.
    pub(super) fn verify(
        ledger: &dyn Ledger,
        batch: &HeaderBatch,
        headers: &[Header],
        validators: &'a ValidatorState,
        height: u64,
    ) -> Option<Self> {
        let (height, certificate) = batch.certificates.iter().find(|entry| entry.0 >= height)?;
        let header = headers.iter().find(|header| header.height == *height)?;
        ledger.verify_certificate(validators, header, certificate).ok()?;
        Some(Self {
            validators,
            keys: ledger.list_signers(validators, header, certificate).into_iter().collect(),
        })
    }

    /// Whether the signers are a quorum of `validators`, which may have another order or other powers.
    pub(super) fn is_quorum_of(&self, ledger: &dyn Ledger, validators: &ValidatorState) -> bool {
        let members = ledger.list_validators(validators);
        let get_power = |member: &Validator| u128::from(member.voting_power);
        let power: u128 =
            members.iter().filter(|member| self.keys.contains(&member.public_key)).map(get_power).sum();
        self.validators == validators || 3 * power > 2 * members.iter().map(get_power).sum::<u128>()
    }
}

/// Whether the held chain shows that `signers`, who are validators of its `height`, were in office during the trusting period. That
/// period ends now, by the later of the local clock and the tip's timestamp.
pub(super) fn is_within_trusting_period(
    ledger: &dyn Ledger,
    store: &Store,
    signers: &Signers,
    height: u64,
) -> bool {
    let tip_cursor = store.get_cursor();
    let now_ms = read_clocks(0).unix_ms.max(tip_cursor.parent_timestamp_ms.unwrap_or(0));
    let start_ms = now_ms.saturating_sub(ledger.get_declarations().get_trusting_period_ms());
    let first_height = find_first_height(tip_cursor.next_height, |height| {
        store.read_cursor(height + 1).is_ok_and(|cursor| cursor.parent_timestamp_ms > Some(start_ms))
    });
    first_height < tip_cursor.next_height
        && (first_height <= height
            || store
                .read_cursor(first_height)
                .is_ok_and(|cursor| signers.is_quorum_of(ledger, &cursor.validators)))
}

/// Returns the highest height below `end_height` that a search must not skip: the start of the current validators' term,
/// below which their certificates on another branch would be missed, or the pin.
pub(crate) fn find_probe_height(ledger: &dyn Ledger, store: &Store, end_height: u64) -> Option<u64> {
    let tip_cursor = store.get_cursor();
    let term_validators = ledger.get_term_validators(&tip_cursor.validators);
    let term_height = find_first_height(tip_cursor.next_height, |height| {
        store
            .read_cursor(height)
            .is_ok_and(|cursor| ledger.get_term_validators(&cursor.validators) == term_validators)
    });
    let heights = store.get_highest_pin().map(|pin| pin.height).into_iter().chain([term_height]);
    heights.filter(|&height| height < end_height).max()
}

/// Bisects for the first height below `end_height` that `is_match`, or returns `end_height`.
fn find_first_height(mut end_height: u64, is_match: impl Fn(u64) -> bool) -> u64 {
    let mut start_height = 0;
    while start_height < end_height {
        let middle = start_height.midpoint(end_height);
        if is_match(middle) { end_height = middle } else { start_height = middle + 1 }
    }
    end_height
}

/// Returns the handovers among `headers` that `validators` may have certified: the first, and the one after the first that
/// names them. A liar can send thousands, so no others are verified.
pub(super) fn list_term_ends<'a>(
    ledger: &dyn Ledger,
    headers: &'a [Header],
    validators: &ValidatorState,
) -> Vec<&'a Header> {
    let handovers =
        Vec::from_iter(headers.iter().filter_map(|header| Some((header, ledger.get_handover(header)?))));
    let term_validators = ledger.get_term_validators(validators);
    let later_handover = handovers.iter().skip_while(|handover| handover.1 != term_validators).nth(1);
    handovers.first().into_iter().chain(later_handover).map(|handover| handover.0).collect()
}
