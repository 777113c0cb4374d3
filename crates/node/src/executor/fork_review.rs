//! When to judge the stored fork of retired validators again. A step back of the wall clock can resume their trusting period.

use std::sync::atomic::{AtomicU64, Ordering};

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
    pub(super) fn record_time(&self, unix_ms: u64) -> bool {
        self.judged_unix_ms.swap(unix_ms, Ordering::Relaxed) > unix_ms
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
