//! The bounds on the rate of calls, and on the memory of their responses.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use super::RpcError;

/// A second's calls pass at once.
const BURST_TIME: Duration = Duration::from_secs(1);
/// A call that would wait longer for its turn is refused.
const MAX_DELAY: Duration = Duration::from_secs(2);
/// The bodies that are being read, converted or sent. Each takes up to four times its size.
const MAX_BODY_BYTES: u32 = 16 << 20;
const MEMORY_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Limits {
    call_interval: Duration,
    /// When the calls so far have been paid for.
    idle_at: Mutex<Instant>,
    body_bytes: Arc<Semaphore>,
}

impl Limits {
    pub(super) fn new(calls_per_s: std::num::NonZeroU32) -> Self {
        Self {
            call_interval: Duration::from_secs(1) / calls_per_s.get(),
            idle_at: Mutex::new(Instant::now()),
            body_bytes: Arc::new(Semaphore::new(MAX_BODY_BYTES as usize)),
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

    /// A larger body than the bound waits until it is the only one.
    pub(super) async fn reserve_body(&self, byte_count: u64) -> Result<OwnedSemaphorePermit, RpcError> {
        let permit = self.body_bytes.clone().acquire_many_owned(byte_count.min(MAX_BODY_BYTES.into()) as u32);
        let permit = timeout(MEMORY_TIMEOUT, permit)
            .await
            .map_err(|_| RpcError::Overloaded("other responses fill the memory"))?;
        Ok(permit.expect("the semaphore is never closed"))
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
