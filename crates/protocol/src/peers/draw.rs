//! Extends each draw of addresses to those whose owners have connected to this node. See `journal/drawn-peers.md`.
//!
//! The dialer skips such an address. At a seed that is nearly every honest one, so its outbound peers alone are mostly
//! the liars that never dial it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;

use super::Peering;
use super::connections::Connection;
use super::entry::Source;
use super::selection::Candidates;
use crate::wire::event::DialFailure;
use crate::wire::ids::PeerKey;

/// For how long an inbound peer counts as drawn. Otherwise the peers that stay longest would fill every sample.
pub(crate) const DRAW_LIFETIME: Duration = Duration::from_secs(3600);
/// A tour draws each address once, and its last draws are certain. They must not make every inbound peer the latest.
const REDRAW_DELAY: Duration = Duration::from_secs(1800);

/// The addresses with no failed dial, before a draw among them.
#[derive(Clone, Copy)]
pub(super) struct Population {
    due_count: usize,
    /// Those with a dial in progress. Their answers may name the rest of a large network.
    pending_count: usize,
}

impl Peering {
    pub(super) fn measure_population(&self, now: Duration, candidates: &Candidates) -> Population {
        Population { due_count: candidates.count_unfailed(), pending_count: self.count_first_dials(now) }
    }

    /// Follows the start of the dials that were drawn from `population`. The subnet of each dialable inbound peer is drawn
    /// with the probability that one of those addresses had, and for certain if there was none.
    pub(super) fn draw_inbound_peers(&mut self, now: Duration, population: Population) {
        let drawn_count = self.count_first_dials(now).saturating_sub(population.pending_count);
        let probability = match population.due_count + population.pending_count {
            0 => 1.0,
            _ if drawn_count == 0 => return,
            total_count => (drawn_count as f64 / total_count as f64).min(1.0),
        };
        let mut subnets = BTreeMap::new();
        for (_, connection) in self.connections.iter_mut() {
            if connection.is_dialable
                && !connection.info.is_outbound
                && connection.drawn_at.is_none_or(|drawn_at| now >= drawn_at + REDRAW_DELAY)
                && *(subnets.entry(connection.info.subnet))
                    .or_insert_with(|| self.random.random_bool(probability))
            {
                connection.drawn_at = Some(now);
                connection.observed_ip.inspect(|&ip| self.reachability.note_observed_ip(ip));
            }
        }
    }

    /// The dials and outbound handshakes in progress, other than slow ones, retries, and those to inbound peers.
    fn count_first_dials(&self, now: Duration) -> usize {
        let dials = self.dialer.pending.iter().map(|(&address, &dial)| (address, dial));
        let handshakes =
            self.iter_outbound_handshakes().map(|open| (open.info.address, (open.opened_at, open.source)));
        let is_first_dial = |&(address, (started_at, source)): &(_, (Duration, Source))| {
            source != Source::Inbound
                && now < started_at + self.get_slow_dial_delay()
                && self.book.get(address).is_some_and(|entry| entry.failure_count == 0)
        };
        dials.chain(handshakes).filter(is_first_dial).count()
    }

    pub(crate) fn is_key_connected(&self, key: PeerKey) -> bool {
        self.connections.find_joined(key).is_some()
    }

    pub(crate) fn get_listen_address(&self, key: PeerKey) -> Option<SocketAddr> {
        self.connections.find_joined(key)?.1.get_listen_address()
    }

    /// Whether the latest dial to `address` failed. A handshake timeout shows a listener, which may only be loaded.
    pub(crate) fn is_unreachable(&self, address: SocketAddr) -> bool {
        let failure = self.book.get(address).and_then(|entry| entry.get_last_failure());
        failure.is_some_and(|kind| kind != DialFailure::HandshakeTimeout)
    }

    /// When this node last drew the connected peer with `key`. That is `now` for an outbound one.
    pub(crate) fn get_draw_time(&self, now: Duration, key: PeerKey) -> Option<Duration> {
        self.connections.find_joined(key)?.1.get_draw_time(now)
    }
}

impl Connection {
    pub(super) fn get_draw_time(&self, now: Duration) -> Option<Duration> {
        if self.info.is_outbound {
            return Some(now);
        }
        self.drawn_at.filter(|&drawn_at| now <= drawn_at + DRAW_LIFETIME)
    }
}
