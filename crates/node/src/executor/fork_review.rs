//! Judges the stored fork of retired validators again if the wall clock steps back, which can resume their trusting period.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::Report;
use super::context::Context;
use crate::clock::read_clocks;
use crate::fork::find_misjudged_fork;
use crate::worker::Worker;

/// An upper bound on the wall time of the last verdict. Validators that were retired then are retired at each later time.
pub(super) struct ForkReview {
    judged_unix_ms: AtomicU64,
}

impl Default for ForkReview {
    /// The clock may have stepped since the start judged the fork.
    fn default() -> Self {
        Self { judged_unix_ms: u64::MAX.into() }
    }
}

impl ForkReview {
    /// Call it after a verdict, whose wall time is unknown.
    pub(super) fn request_review(&self) {
        self.judged_unix_ms.store(u64::MAX, Ordering::Relaxed);
    }

    /// Returns whether the last verdict may be from a later wall time than `unix_ms`.
    fn record_time(&self, unix_ms: u64) -> bool {
        self.judged_unix_ms.swap(unix_ms, Ordering::Relaxed) > unix_ms
    }
}

/// Halts the node if the clock has stepped back into the trusting period of the stored fork's validators.
pub(super) fn review_retired_fork(context: &Arc<Context>, chain_worker: &Worker) {
    if context.fork_review.record_time(read_clocks(0).unix_ms) {
        context.spawn_task(chain_worker, |context| {
            if let Some(fork) = find_misjudged_fork(&*context.genesis.ledger, &context.store) {
                context.send_report(Report::Halted(fork.record_evidence(&context.store), fork.held_headers));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn review_is_due_after_the_start_a_step_back_and_a_verdict() {
        let review = ForkReview::default();
        let results = [100, 100, 900, 101, 102].map(|unix_ms| review.record_time(unix_ms));
        assert_eq!(results, [true, false, false, true, false]);
        review.request_review();
        assert_eq!([103, 104].map(|unix_ms| review.record_time(unix_ms)), [true, false]);
    }
}
