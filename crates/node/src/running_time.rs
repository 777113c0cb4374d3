//! Timeouts for clients. They omit the time in which this process did not run, as under `SIGSTOP`, because a client can
//! make no progress then.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::sleep;

/// The interval at which a [`RunningClock`] must be read while its time matters.
pub(crate) const READ_INTERVAL: Duration = Duration::from_millis(200);
/// The time between two reads beyond this is a pause.
const MAX_STEP: Duration = Duration::from_millis(300);

/// The time for which the process has run, and when that was last read.
pub(crate) struct RunningClock(Mutex<(Duration, Instant)>);

impl RunningClock {
    pub(crate) fn start() -> Self {
        Self(Mutex::new((Duration::ZERO, Instant::now())))
    }

    pub(crate) fn read_time(&self) -> Duration {
        let (mut state, now) = (self.0.lock(), Instant::now());
        *state = (state.0 + (now - state.1).min(MAX_STEP), now);
        state.0
    }
}

pub(crate) async fn sleep_running_time(duration: Duration) {
    let clock = RunningClock::start();
    while let Some(remaining_time) = duration.checked_sub(clock.read_time()) {
        sleep(remaining_time.min(READ_INTERVAL)).await;
    }
}

/// Returns the output of `future`, or `None` once the process has run for `timeout`.
pub async fn run_with_client_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = sleep_running_time(timeout) => None,
    }
}

/// The timer of hyper's timeouts.
pub(crate) struct RunningTimer;

impl hyper::rt::Timer for RunningTimer {
    fn sleep(&self, duration: Duration) -> Pin<Box<dyn hyper::rt::Sleep>> {
        Box::pin(RunningSleep(Box::pin(sleep_running_time(duration))))
    }

    fn sleep_until(&self, deadline: Instant) -> Pin<Box<dyn hyper::rt::Sleep>> {
        self.sleep(deadline.saturating_duration_since(Instant::now()))
    }
}

struct RunningSleep(Pin<Box<dyn Future<Output = ()> + Send + Sync>>);

impl hyper::rt::Sleep for RunningSleep {}

impl Future for RunningSleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.0.as_mut().poll(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn timeout_omits_a_pause_and_still_expires() {
        let (timeout, start_time) = (2 * MAX_STEP, Instant::now());
        let pause = async {
            tokio::task::yield_now().await;
            std::thread::sleep(2 * timeout);
            std::future::pending::<()>().await
        };
        assert_eq!(run_with_client_timeout(timeout, pause).await, None);
        assert!(start_time.elapsed() >= 3 * timeout - MAX_STEP);
    }
}
