//! How many echoes a loaded server sends (`journal/stampede-cpu.md`).
//!
//! An echo and its reply cost as much CPU time as a request and its response. A server with many clients therefore lets
//! one echo acknowledge several responses, as TCP's delayed ACK does, and measures its queue less often.

use std::time::Duration;

const MAX_DIVISOR: usize = 4;
/// What each step of the divisor needs. The more clients a request waits for, the less a longer queue adds to its latency.
const CLIENTS_PER_STEP: usize = 6;
/// Several of the responses under way must have an echo, and replies must stay more frequent than changes of the queue.
const RESPONSES_PER_STEP: usize = 2;
const RESPONSES_PER_PERIOD_PER_STEP: usize = 12;
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct EchoRate {
    period_end: Duration,
    /// The bulk responses of the current period and of the one before.
    period_count: usize,
    previous_period_count: usize,
    /// The bulk responses since the last one with an echo.
    unechoed_count: u32,
}

impl EchoRate {
    /// The factor by which echoes are rarer, while `waiting_count` clients wait and `response_count` responses are under
    /// way. It is 1 if none waits, since no later echo may follow.
    pub(super) fn get_divisor(&self, waiting_count: usize, response_count: usize) -> u32 {
        let divisor = ((waiting_count + response_count) / CLIENTS_PER_STEP)
            .min(response_count / RESPONSES_PER_STEP)
            .min(self.previous_period_count / RESPONSES_PER_PERIOD_PER_STEP);
        if waiting_count == 0 { 1 } else { divisor.clamp(1, MAX_DIVISOR) as u32 }
    }

    /// The time for these responses at the recent rate, by Little's law. It is 0 with few clients.
    pub(super) fn estimate_wait_s(&self, waiting_count: usize, response_count: usize) -> f64 {
        if waiting_count + response_count < 2 * CLIENTS_PER_STEP || self.previous_period_count == 0 {
            return 0.0;
        }
        (waiting_count + response_count) as f64 * PERIOD.as_secs_f64() / self.previous_period_count as f64
    }

    /// Counts a bulk response that its socket has taken, and returns whether an echo follows it.
    pub(super) fn record_response(&mut self, now: Duration, divisor: u32) -> bool {
        if now >= self.period_end {
            self.previous_period_count = if now < self.period_end + PERIOD { self.period_count } else { 0 };
            (self.period_end, self.period_count) = (now + PERIOD, 0);
        }
        self.period_count += 1;
        self.unechoed_count = if self.unechoed_count + 1 < divisor { self.unechoed_count + 1 } else { 0 };
        self.unechoed_count == 0
    }
}
