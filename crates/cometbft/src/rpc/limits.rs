//! The bounds on the rate of calls, and on the memory of their conversions.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

use super::RpcError;

/// A second's calls pass at once.
const BURST_TIME: Duration = Duration::from_secs(1);
/// A call that would wait longer for its turn is refused.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// A JSON value of a commit or of evidence takes several times their size.
const MAX_CONVERSION_COUNT: usize = 4;

pub(super) struct Limits {
    call_interval: Duration,
    /// When the calls so far have been paid for.
    idle_at: Mutex<Instant>,
    conversions: Semaphore,
}

impl Limits {
    pub(super) fn new(calls_per_s: std::num::NonZeroU32) -> Self {
        Self {
            call_interval: Duration::from_secs(1) / calls_per_s.get(),
            idle_at: Mutex::new(Instant::now()),
            conversions: Semaphore::new(MAX_CONVERSION_COUNT),
        }
    }

    /// Returns when a call that arrives at `now` may start, or `None` if it is refused.
    fn schedule_call(&self, now: Instant) -> Option<Instant> {
        let mut idle_at = self.idle_at.lock().expect("no holder of the lock panics");
        let debt = (*idle_at + self.call_interval).saturating_duration_since(now).max(self.call_interval);
        (debt <= BURST_TIME + MAX_DELAY).then(|| {
            *idle_at = now + debt;
            now + debt.saturating_sub(BURST_TIME)
        })
    }

    pub(super) async fn admit_call(&self) -> Result<(), RpcError> {
        let now = Instant::now();
        let start_time =
            self.schedule_call(now).ok_or(RpcError::Overloaded("the rate limit of calls is exceeded"))?;
        if start_time > now {
            sleep_until(start_time).await;
        }
        Ok(())
    }

    /// Its holder waits for neither a client nor a peer.
    pub(super) async fn admit_conversion(&self) -> SemaphorePermit<'_> {
        self.conversions.acquire().await.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_beyond_a_burst_are_delayed_and_then_refused() {
        let limits = Limits::new(2.try_into().unwrap());
        let now = Instant::now();
        let schedule = |now| limits.schedule_call(now).map(|start_time| (start_time - now).as_millis());
        assert_eq!(
            [now; 7].map(schedule),
            [Some(0), Some(0), Some(500), Some(1000), Some(1500), Some(2000), None]
        );
        assert_eq!(schedule(now + Duration::from_secs(3)), Some(0));
    }
}
