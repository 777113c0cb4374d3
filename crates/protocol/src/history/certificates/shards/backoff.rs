//! The delay before a background fetch that has failed is repeated. A fetch takes hundreds of dials.

use std::time::Duration;

const MIN_DELAY: Duration = Duration::from_secs(15);
const MAX_DELAY: Duration = Duration::from_mins(30);

#[derive(Debug, Default)]
pub(super) struct Backoff {
    pub(super) delay: Duration,
    retry_at: Duration,
}

impl Backoff {
    pub(super) fn has_elapsed(&self, now: Duration) -> bool {
        now >= self.retry_at
    }

    /// Doubles the delay. Fetches that fail together count once.
    pub(super) fn record_failure(&mut self, now: Duration) {
        if self.has_elapsed(now) {
            self.delay = (2 * self.delay).clamp(MIN_DELAY, MAX_DELAY);
            self.retry_at = now + self.delay;
        }
    }
}
