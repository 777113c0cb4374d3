//! Conditions of the local host and link under which a lack of progress says nothing about the peers' data.

use std::time::Duration;

/// A timer that fires this much late shows a pause of the process, such as a suspend of its host.
pub(crate) const MAX_TICK_GAP: Duration = Duration::from_secs(2);
/// The longest redial delay of a closed connection, plus a margin.
const RECONNECT_TIME: Duration = Duration::from_secs(10);
/// On a congested link many requests end together, and their replacements are not slow yet.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct LinkState {
    reconnect_deadline: Duration,
    congestion_deadline: Duration,
}

impl LinkState {
    /// Takes a pause of the process, or a timeout that closes a connection.
    pub(crate) fn record_disconnection(&mut self, now: Duration) {
        self.reconnect_deadline = now + RECONNECT_TIME;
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
