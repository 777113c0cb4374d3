//! The use of peers' [`JoinState`] in the vote on the epochs that a slice joiner awaits raw.

use std::time::Duration;

use rangemap::RangeSet;

use crate::fetch::Peer;
use crate::state::context::Context;
use crate::wire::message::JoinState;

/// A wait that needs abstentions lasts at most this long, plus the transfer time of the stored epochs and of one more.
const BASE_TIMEOUT: Duration = Duration::from_mins(10);
/// The rate of that transfer.
const MIN_BYTES_PER_SECOND: u64 = 64 << 10;

/// Whether a slice that `peer` holds without the bodies is no evidence that it has pruned them.
pub(super) fn is_abstaining(peer: &Peer) -> bool {
    peer.announcement.join_state == JoinState::Joining
}

/// Bounds the wait for raw holders that win the vote only through abstentions. One liar can be the only voter, and
/// each body that it sends renews the progress timeout.
#[derive(Debug, Default)]
pub(super) struct AbstentionWait {
    /// All epochs that were awaited so far.
    epochs: RangeSet<u64>,
    started_at: Option<Duration>,
}

impl AbstentionWait {
    /// Returns `epochs`, or none of them after the deadline.
    pub(super) fn limit_epochs(&mut self, context: &Context, epochs: RangeSet<u64>) -> RangeSet<u64> {
        let (now, local) = (context.get_time(), &context.local);
        self.epochs.extend(epochs.iter().cloned());
        // The fetch of raw epochs follows that of the slices.
        if !epochs.is_empty() && local.get_missing_slices().is_empty() {
            self.started_at.get_or_insert(now);
        }
        let stored_epochs = self.epochs.intersection(local.get_complete_raw_epochs());
        let stored_count: u64 = stored_epochs.map(|epochs| epochs.end - epochs.start).sum();
        let transfer_s =
            (stored_count + 1).saturating_mul(context.config.coding.epoch_bytes) / MIN_BYTES_PER_SECOND;
        let timeout = BASE_TIMEOUT + Duration::from_secs(transfer_s);
        if self.started_at.is_some_and(|started_at| now - started_at >= timeout) {
            RangeSet::new()
        } else {
            epochs
        }
    }
}
