//! Choosing among peers that hold the same data, and asking a second one when the first is slow.

use std::time::Duration;

use rand::{Rng, RngExt};

use super::peer::{Peer, Peers};
use super::pending::Lateness;
use super::requests::Requests;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::message::Request;

/// A hedge must be expected to take at most this fraction of the slow request's remaining time.
pub(crate) const HEDGE_TIME_FRACTION: f64 = 0.7;

/// A peer with this much work from this node stays busy until the next scheduling pass.
const MAX_BACKLOG_S: f64 = 0.1;
/// A piece from a peer that has delivered before is hedged only if it needs this many typical latencies. All peers
/// request a new block at once, so shorter delays are common, and a hedge would add to them.
const PIECE_HEDGE_FACTOR: f64 = 4.0;

impl Peer {
    /// Whether the peer can take a request and would soon be idle without it. Data that many peers hold is assigned no earlier.
    pub(crate) fn needs_request(&self, now: Duration) -> bool {
        self.can_take_request(now) && self.get_backlog_s(now) <= MAX_BACKLOG_S
    }

    /// Whether the peer has delivered before, and nothing suggests that it has stopped.
    pub(crate) fn is_reliable(&self, now: Duration) -> bool {
        !self.is_on_probation() && !self.is_suspect() && self.is_responsive(now)
    }
}

impl Peers {
    /// Returns the peer that would answer a request of `byte_count` bytes first.
    ///
    /// Suspects come last, then peers with a higher `get_rank`, which is `None` for a peer that lacks the data.
    /// Noise on the estimates keeps nodes from all choosing the same peer.
    pub(crate) fn select_source(
        &self,
        now: Duration,
        rng: &mut impl Rng,
        byte_count: u64,
        get_rank: impl Fn(&Peer) -> Option<u64>,
    ) -> Option<ConnectionId> {
        let candidates = self.iter().filter_map(|(connection, peer)| {
            let rank = get_rank(peer).filter(|_| peer.can_take_request(now))?;
            let finish_us = (peer.estimate_finish_s(now, byte_count) * rng.random_range(1e6..2e6)) as u64;
            Some((peer.is_suspect(), rank, finish_us, connection))
        });
        candidates.min().map(|(.., connection)| connection)
    }
}

impl Requests {
    /// Repeats each claim that lags at a peer that offers the same data and is expected to be faster.
    pub(crate) fn hedge_claims(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        rng: &mut impl Rng,
        actions: &mut Actions,
    ) {
        let lagging =
            Vec::from_iter(self.iter_claims().filter(|claim| claim.lateness == Lateness::Lagging).cloned());
        for claim in lagging {
            let hedge_time_s =
                PIECE_HEDGE_FACTOR * peers.typical.get_latency_s(claim.byte_count).max(MAX_BACKLOG_S);
            if matches!(claim.request, Request::BodyPiece { .. })
                && peers.get(claim.connection).is_some_and(|peer| peer.is_reliable(now))
                && claim.estimate_remaining_s(now) < hedge_time_s
            {
                continue;
            }
            let copies = || self.iter_claims().filter(|other| other.request == claim.request);
            let remaining_s =
                copies().map(|copy| copy.estimate_remaining_s(now)).fold(f64::INFINITY, f64::min);
            let get_rank = |peer: &Peer| {
                let is_faster =
                    peer.estimate_finish_s(now, claim.byte_count) < HEDGE_TIME_FRACTION * remaining_s;
                (is_faster && peer.offers_response(&claim.request)).then_some(peer.is_syncing().into())
            };
            if copies().all(|copy| copy.lateness == Lateness::Lagging)
                && let Some(connection) = peers.select_source(now, rng, claim.byte_count, get_rank)
            {
                if !claim.has_started() {
                    self.cancel(claim.id, actions);
                }
                self.send_request(
                    now,
                    peers,
                    (connection, claim.requester),
                    claim.request,
                    claim.byte_count,
                    actions,
                );
            }
        }
    }
}
