//! Conditions of the local host and link under which a lack of progress says nothing about the peers' data.

use std::time::Duration;

/// A longer time between two ticks is a pause of the process, such as a suspend of its host.
pub(crate) const MAX_TICK_GAP: Duration = Duration::from_secs(2);
/// The longest redial delay of a closed connection, plus a margin.
const RECONNECT_TIME: Duration = Duration::from_secs(10);
/// On a congested link many requests end together, and their replacements are not slow yet.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(crate) struct LinkState {
    updated_at: Duration,
    reconnect_deadline: Duration,
    congestion_deadline: Duration,
}

impl LinkState {
    pub(super) fn new(now: Duration) -> Self {
        Self { updated_at: now, reconnect_deadline: Duration::ZERO, congestion_deadline: Duration::ZERO }
    }

    /// Takes the result of one tick. `has_timeout` is whether it closes a connection.
    pub(super) fn record_tick(&mut self, now: Duration, has_timeout: bool, is_congested: bool) {
        if now > std::mem::replace(&mut self.updated_at, now) + MAX_TICK_GAP || has_timeout {
            self.reconnect_deadline = now + RECONNECT_TIME;
        }
        if is_congested {
            self.congestion_deadline = now + CONGESTION_LIFETIME;
        }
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
