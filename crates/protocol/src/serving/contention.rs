//! Detects that many clients compete for the uplink, and gives those that are refused a turn each.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::ConnectionId;

/// With fewer clients the sockets hide little of the uplink's queue, and one client's absence would idle the link.
const MIN_CLIENT_COUNT: usize = 6;
/// A client counts for this long after its last response.
const CLIENT_LIFETIME: Duration = Duration::from_secs(10);
/// The responses that a client is expected to take before it is refused again (journal/serve-queue.md).
const RESPONSES_PER_TURN: u32 = 5;

#[derive(Debug, Default)]
pub(super) struct Contention {
    /// The last distinct clients with the time of their last response, oldest first.
    recent_clients: VecDeque<(ConnectionId, Duration)>,
    last_turn_at: Duration,
}

impl Contention {
    pub(super) fn record_response(&mut self, now: Duration, connection: ConnectionId) {
        self.recent_clients
            .retain(|&(other, served_at)| other != connection && now < served_at + CLIENT_LIFETIME);
        if self.is_contended() {
            self.recent_clients.pop_front();
        }
        self.recent_clients.push_back((connection, now));
    }

    pub(super) fn is_contended(&self) -> bool {
        self.recent_clients.len() == MIN_CLIENT_COUNT
    }

    /// Returns a retry time after those of all earlier refusals, so that clients return at the rate of service.
    pub(super) fn reserve_turn(
        &mut self,
        earliest_at: Duration,
        latest_at: Duration,
        response_time: Duration,
    ) -> Duration {
        self.last_turn_at =
            (self.last_turn_at.max(earliest_at) + response_time * RESPONSES_PER_TURN).min(latest_at);
        self.last_turn_at
    }
}
