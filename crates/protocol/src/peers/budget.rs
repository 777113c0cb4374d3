//! A token bucket on the state machine's clock.

use std::time::Duration;

#[derive(Debug)]
pub(super) struct TokenBucket {
    token_count: f64,
    capacity: f64,
    refilled_at: Duration,
}

impl TokenBucket {
    /// Creates a full bucket.
    pub(super) fn new(now: Duration, capacity: usize) -> Self {
        Self { token_count: capacity as f64, capacity: capacity as f64, refilled_at: now }
    }

    /// Adds the tokens that accrued since the last call, and returns how many are available.
    pub(super) fn refill(&mut self, now: Duration, tokens_per_s: usize) -> usize {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.refilled_at, now));
        self.token_count =
            (self.token_count + elapsed.as_secs_f64() * tokens_per_s as f64).min(self.capacity);
        self.token_count as usize
    }

    pub(super) fn consume(&mut self, count: usize) {
        self.token_count = (self.token_count - count as f64).max(0.0);
    }

    pub(super) fn refund(&mut self, count: usize) {
        self.token_count = (self.token_count + count as f64).min(self.capacity);
    }
}
