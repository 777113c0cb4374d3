//! A joiner's wait for raw epochs that any peer has offered, whatever the vote of their holders.
//!
//! Where the known peers cannot save an epoch, a holder without its bodies is no evidence that a raw copy is
//! redundant. One liar can start this wait, so only verified bodies renew it.

use std::ops::Range;
use std::time::Duration;

use cistern_ledger::CHECKPOINT_INTERVAL;
use rangemap::RangeSet;

use super::abstention::AbstentionWait;
use crate::state::context::Context;
use crate::state::local::LocalChain;

/// Readiness stops waiting for offered epochs once no body of them has arrived for this long.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct OfferWait {
    /// The offers so far. They outlast their connections, so that a restart of the raw holder does not end the wait.
    offered_epochs: RangeSet<u64>,
    /// The number of missing bodies of `offered_epochs` at the last review.
    missing_body_count: u64,
    /// The start of the wait, or the last arrival of a body.
    progress_at: Option<Duration>,
    /// Bounds the wait for a peer that sends one body in each `PROGRESS_TIMEOUT`.
    deadline: AbstentionWait,
}

impl OfferWait {
    /// Adds `epochs` to the offers, and returns all offers so far.
    pub(super) fn record_offers(&mut self, context: &Context, epochs: RangeSet<u64>) -> &RangeSet<u64> {
        let local = &context.local;
        if self.count_missing_bodies(local) < self.missing_body_count || is_fetching_slices(local) {
            self.progress_at = None;
        }
        self.offered_epochs.extend(epochs);
        self.missing_body_count = self.count_missing_bodies(local);
        &self.offered_epochs
    }

    /// Returns `epochs`, or none of them after a timeout.
    pub(super) fn limit_epochs(&mut self, context: &Context, epochs: RangeSet<u64>) -> RangeSet<u64> {
        let now = context.get_time();
        if epochs.is_empty() || now >= *self.progress_at.get_or_insert(now) + PROGRESS_TIMEOUT {
            return RangeSet::new();
        }
        self.deadline.limit_epochs(context, epochs)
    }

    fn count_missing_bodies(&self, local: &LocalChain) -> u64 {
        let count_in_run = |epochs: &Range<u64>| {
            let heights = local.get_heights(epochs.start).start..local.get_heights(epochs.end).start;
            local.get_inventory().raw_heights.gaps(&heights).map(|gap| gap.end - gap.start).sum::<u64>()
        };
        self.offered_epochs.iter().map(count_in_run).sum()
    }
}

/// The fetch of missing slices precedes that of raw epochs, so `PROGRESS_TIMEOUT` does not run meanwhile.
pub(super) fn is_fetching_slices(local: &LocalChain) -> bool {
    local.get_first_missing_height() + CHECKPOINT_INTERVAL < local.get_next_height()
}
