//! The delays between the attempts of a request.

use std::time::{Duration, Instant};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// The delay before the next attempt, which doubles with each failure.
#[derive(Debug, Default)]
pub struct Backoff {
    delay: Duration,
    failing_since: Option<Instant>,
}

impl Backoff {
    /// Logs `cause` and sleeps. Returns the time since the first failure.
    pub fn wait_after_failure(&mut self, cause: &str) -> Duration {
        self.delay = (self.delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let cause = cause.replace(char::is_control, " ");
        tracing::warn!("{cause}; retrying in {:?}", self.delay);
        let failing_since = *self.failing_since.get_or_insert_with(Instant::now);
        std::thread::sleep(self.delay);
        failing_since.elapsed()
    }
}
