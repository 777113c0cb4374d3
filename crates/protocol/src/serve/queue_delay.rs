//! The queueing delay in this node's uplink, from the one-way delay of echoes.
//!
//! Echoes go in turn to a few *reflectors*. These change rarely, because their base delays must be measured while
//! the queue is empty. Only a delay that nearly all of them see counts as the uplink's.

use std::time::Duration;

use crate::wire::ids::ConnectionId;

const REFLECTOR_COUNT: usize = 5;
/// A reflector that does not answer its first echo, or a later one, for this long gets a substitute.
const FIRST_ECHO_TIMEOUT: Duration = Duration::from_secs(4);
pub(super) const ECHO_TIMEOUT: Duration = Duration::from_secs(10);
/// A reflector whose echo is overtaken by one that was sent this much later has a slow link of its own, and is suspended.
const MAX_EXCESS_DELAY: Duration = Duration::from_secs(2);
const SUSPENSION: Duration = Duration::from_secs(60);
/// What a round trip takes beyond this is queueing, also before any base delay is known.
const MAX_ROUND_TRIP_S: f64 = 0.7;
/// Base delays rise at this rate, which exceeds the drift between two clocks.
const MAX_CLOCK_DRIFT: f64 = 2e-4;

#[derive(Debug)]
struct Reflector {
    connection: ConnectionId,
    sent_at: Duration,
    is_awaited: bool,
    round_trip: Duration,
    suspended_until: Duration,
    /// The least one-way delay, with the offset of the peer's clock, and how far the last one was from it.
    delays_s: Option<(f64, f64)>,
}

impl Reflector {
    /// An echo that is later than the last one shows a longer queue before it returns.
    fn get_delay_s(&self, now: Duration) -> Option<f64> {
        let lateness = now.saturating_sub(self.sent_at + self.round_trip);
        Some(self.delays_s?.1 + if self.is_awaited { lateness.as_secs_f64() } else { 0.0 })
    }

    fn is_responsive(&self, now: Duration) -> bool {
        let timeout = if self.delays_s.is_some() { ECHO_TIMEOUT } else { FIRST_ECHO_TIMEOUT };
        now >= self.suspended_until && (!self.is_awaited || now < self.sent_at + timeout)
    }
}

#[derive(Debug, Default)]
pub(super) struct QueueDelay {
    /// Oldest first, and then those that have been suspended. Only the first `REFLECTOR_COUNT` responsive ones are used.
    reflectors: Vec<Reflector>,
}

impl QueueDelay {
    fn iter_used(&self, now: Duration) -> impl Iterator<Item = &Reflector> {
        self.reflectors.iter().filter(move |reflector| reflector.is_responsive(now)).take(REFLECTOR_COUNT)
    }

    /// Whether echoes have timed out, and no substitute has replied.
    pub(super) fn is_silent(&self, now: Duration) -> bool {
        self.reflectors.iter().any(|reflector| !reflector.is_responsive(now))
            && self.iter_used(now).all(|reflector| reflector.delays_s.is_none())
    }

    /// Makes the peer with the lowest rank a reflector, and returns it for its first echo.
    pub(super) fn fill_vacancy(
        &mut self,
        now: Duration,
        ranked_peers: impl Iterator<Item = (impl Ord, ConnectionId)>,
    ) -> Option<ConnectionId> {
        if self.iter_used(now).count() == REFLECTOR_COUNT {
            return None;
        }
        let is_new = |peer| self.reflectors.iter().all(|reflector| reflector.connection != peer);
        let (_, connection) = ranked_peers.filter(|&(_, peer)| is_new(peer)).min()?;
        self.reflectors.push(Reflector {
            connection,
            sent_at: now,
            is_awaited: true,
            round_trip: Duration::ZERO,
            suspended_until: now,
            delays_s: None,
        });
        Some(connection)
    }

    /// Returns the reflector that gets the next echo.
    pub(super) fn select_reflector(&mut self, now: Duration) -> Option<ConnectionId> {
        let used =
            self.reflectors.iter_mut().filter(|reflector| reflector.is_responsive(now)).take(REFLECTOR_COUNT);
        let available = used.filter(|reflector| !reflector.is_awaited);
        let reflector = available.min_by_key(|reflector| reflector.sent_at)?;
        if let Some((base_s, _)) = &mut reflector.delays_s {
            *base_s += MAX_CLOCK_DRIFT * (now - reflector.sent_at).as_secs_f64();
        }
        (reflector.sent_at, reflector.is_awaited) = (now, true);
        Some(reflector.connection)
    }

    /// Returns whether the reply answers an echo.
    pub(super) fn handle_reply(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        received_at_ms: u64,
    ) -> bool {
        let is_sender =
            |reflector: &&mut Reflector| reflector.connection == connection && reflector.is_awaited;
        let Some(reflector) = self.reflectors.iter_mut().find(is_sender) else { return false };
        let sent_at = reflector.sent_at;
        let delay_s = received_at_ms as f64 / 1e3 - sent_at.as_secs_f64();
        let (base_s, _) = reflector.delays_s.unwrap_or((delay_s, 0.0));
        // A delay below the base shows by how much a queue had inflated that.
        let queue_s = (delay_s - base_s).abs().max((now - sent_at).as_secs_f64() - MAX_ROUND_TRIP_S);
        (reflector.is_awaited, reflector.delays_s) = (false, Some((base_s.min(delay_s), queue_s)));
        reflector.round_trip = now - sent_at;
        for other in &mut self.reflectors {
            if other.is_awaited && other.sent_at + MAX_EXCESS_DELAY < sent_at {
                other.suspended_until = now + SUSPENSION;
            }
        }
        self.reflectors.sort_by_key(|reflector| reflector.suspended_until);
        true
    }

    /// The second least delay, so that neither one false clock nor three slow paths decide it.
    pub(super) fn get_delay_s(&self, now: Duration) -> f64 {
        let mut delays_s =
            Vec::from_iter(self.iter_used(now).filter_map(|reflector| reflector.get_delay_s(now)));
        delays_s.sort_by(f64::total_cmp);
        delays_s.get(delays_s.len() / 4).copied().unwrap_or(0.0)
    }

    /// Makes the last delays the base delays.
    pub(super) fn reset_bases(&mut self) {
        for (base_s, queue_s) in
            self.reflectors.iter_mut().filter_map(|reflector| reflector.delays_s.as_mut())
        {
            *base_s += std::mem::take(queue_s);
        }
    }

    pub(super) fn remove_peer(&mut self, connection: ConnectionId) {
        self.reflectors.retain(|reflector| reflector.connection != connection);
    }
}
