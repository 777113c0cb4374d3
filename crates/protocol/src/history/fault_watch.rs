//! Decides when a fault of this host ends a stream, which would otherwise wait for as long as the fault lasts.

use std::time::Duration;

use crate::wire::job::LocalError;

/// A job that a block needs is retried for this long, and at least once.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// The time for which nothing is fetched for a block during a fault of any other job, such as the write of a slice.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Tracks the faults at the next block of one stream.
#[derive(Debug, Default)]
pub(super) struct FaultWatch {
    first_failure_at: Option<Duration>,
    idle_since: Option<Duration>,
    /// The cause with which the stream must end.
    pub(super) error: Option<LocalError>,
}

impl FaultWatch {
    /// Takes the failure of a job that the block needs.
    pub(super) fn record_failure(&mut self, now: Duration, error: &LocalError) {
        if now >= *self.first_failure_at.get_or_insert(now) + RETRY_TIMEOUT {
            self.error = Some(error.clone());
        }
    }

    /// The time since the first failure, or zero without one.
    pub(super) fn get_failure_duration(&self, now: Duration) -> Duration {
        now - self.first_failure_at.unwrap_or(now)
    }

    /// `idle_error` is the current fault of this host, unless the block is being fetched or delivered.
    pub(super) fn update_idle_time(&mut self, now: Duration, idle_error: Option<&LocalError>) {
        self.idle_since = idle_error.map(|_| self.idle_since.unwrap_or(now));
        if self.idle_since.is_some_and(|idle_since| now >= idle_since + IDLE_TIMEOUT) {
            self.error = idle_error.cloned();
        }
    }
}
