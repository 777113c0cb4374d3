//! Conditions of the local host and link under which a lack of progress says nothing about the peers' data.

use std::time::Duration;

/// A timer that fires this much late shows a pause of the process, such as a suspend of its host.
pub(crate) const MAX_TICK_GAP: Duration = Duration::from_secs(2);
/// The longest redial delay of a closed connection, plus a margin.
const RECONNECT_TIME: Duration = Duration::from_secs(10);
/// On a congested link many requests end together, and their replacements are not slow yet.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(60);
/// A driver may delay a timer by this much on purpose. One sample counts as at most `MAX_HOST_DELAY_S` beyond it.
const TIMER_TOLERANCE: Duration = Duration::from_millis(20);
const MAX_HOST_DELAY_S: f64 = 0.5;
const HOST_DELAY_WEIGHT: f64 = 0.125;
/// Above this mean wait for a core, the host lacks CPU time.
const MIN_STARVED_DELAY_S: f64 = 0.005;
/// A starved node needs this many turns on a core to read all its sockets.
const STARVED_TURN_COUNT: f64 = 40.0;

#[derive(Debug, Default)]
pub(crate) struct LinkState {
    reconnect_deadline: Duration,
    congestion_deadline: Duration,
    /// The moving average of the time for which the node waits for a core.
    host_delay_s: f64,
}

impl LinkState {
    /// Takes a pause of the process, or a timeout that closes a connection.
    pub(crate) fn record_disconnection(&mut self, now: Duration) {
        self.reconnect_deadline = now + RECONNECT_TIME;
    }

    /// Takes the time by which a timer was late.
    pub(crate) fn record_timer_delay(&mut self, delay: Duration) {
        let sample_s = delay.saturating_sub(TIMER_TOLERANCE).as_secs_f64().min(MAX_HOST_DELAY_S);
        self.host_delay_s += HOST_DELAY_WEIGHT * (sample_s - self.host_delay_s);
    }

    pub(crate) fn is_starved(&self) -> bool {
        self.host_delay_s > MIN_STARVED_DELAY_S
    }

    /// The time that a lack of CPU time may add to a response, which waits in its socket, or to a job.
    pub(crate) fn estimate_starvation_s(&self) -> f64 {
        STARVED_TURN_COUNT * self.host_delay_s
    }

    pub(super) fn record_congestion(&mut self, now: Duration) {
        self.congestion_deadline = now + CONGESTION_LIFETIME;
    }

    /// Whether most dialed address groups have lately had a slow request, which a third of liars cannot cause.
    pub(crate) fn is_congested(&self, now: Duration) -> bool {
        now < self.congestion_deadline
    }

    /// Whether a pause or a timeout may have closed connections that are yet to be dialed again.
    pub(crate) fn is_reconnecting(&self, now: Duration) -> bool {
        now < self.reconnect_deadline
    }
}
