//! Turns needs into requests: admission to the link, the ranking of sources, and hedging.
//!
//! A consumer states each need at every poll until it has the data. The engine schedules that poll when a request
//! ends, so a consumer has no retry, timeout or hedge of its own. `journal/needs.md` has the measurements.

use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::deadlines::compute_timeout_s;
use super::peer::{Peer, Peers};
use super::pending::{PendingRequest, Priority, Requester};
use super::requests::Requests;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::Request;

/// A rebuild replaces a late droplet by one that takes at most this fraction of its remaining time.
pub(crate) const HEDGE_TIME_FRACTION: f64 = 0.7;
/// A hedge must be expected to end this many times sooner than the request that it repeats.
const HEDGE_SPEEDUP: f64 = 2.5;
/// The same if the response will probably arrive too, since it has started or its peer is reliable.
const DUPLICATE_HEDGE_SPEEDUP: f64 = 16.0;
/// The least of many estimates is too low, so no hedge counts as faster than a peer at the first quartile. That latency
/// is kept within these bounds: the hosts have scheduling noise, and the quartile outlasts an overload.
const MIN_HEDGE_WAIT_S: Range<f64> = 0.05..0.5;
/// A peer with this much work from this node stays busy until the next scheduling pass.
const MAX_BACKLOG_S: f64 = 0.1;
/// Each estimate is multiplied by a random factor up to this, which keeps nodes from all choosing the same peer.
const MAX_NOISE_FACTOR: f64 = 2.0;
/// The most time that a need's `due_bytes` add to its timeout.
const MAX_DUE_S: f64 = 60.0;
/// The urgent requests that each consumer may have although the link's window is full.
const RESERVED_REQUEST_COUNT: f64 = 32.0;

/// Data that a consumer lacks.
#[derive(Clone, Debug)]
pub(crate) struct Need {
    /// The consumer, which verifies the response.
    pub(crate) requester: Requester,
    pub(crate) priority: Priority,
    pub(crate) request: Request,
    /// The response's size, or an estimate of it.
    pub(crate) byte_count: u64,
    /// The deadline: the response is due when its sources together could have sent this many bytes.
    pub(crate) due_bytes: u64,
}

impl Need {
    /// A need that is due at once.
    pub(crate) fn new(requester: Requester, priority: Priority, request: Request, byte_count: u64) -> Self {
        Self { requester, priority, request, byte_count, due_bytes: 0 }
    }
}

impl Peer {
    /// Whether the peer has delivered before, and nothing suggests that it has stopped.
    pub(crate) fn is_reliable(&self, now: Duration) -> bool {
        !self.is_on_probation() && !self.is_suspect() && self.is_responsive(now)
    }
}

impl Requests {
    /// Whether the link admits another request. A slow response takes little of the reserve, as of the window.
    pub(crate) fn is_admitted(&self, requester: Requester, priority: Priority) -> bool {
        let get_load = |claim: &PendingRequest| claim.load_bytes / claim.byte_count.max(1) as f64;
        self.has_capacity()
            || priority == Priority::Urgent
                && self.iter_claims(requester).map(get_load).sum::<f64>()
                    < RESERVED_REQUEST_COUNT.min(self.get_max_response_count())
    }

    /// Whether `peer` would soon have no work for `requester`. Data that many peers hold is assigned no earlier.
    pub(crate) fn is_source_free(
        &self,
        now: Duration,
        requester: Requester,
        (connection, peer): (ConnectionId, &Peer),
    ) -> bool {
        peer.can_take_request(now)
            && (peer.get_backlog_s(now) <= MAX_BACKLOG_S
                || self.iter_source_claims(requester, connection..=connection).next().is_none())
    }
}

/// The operations that send requests. Each returns the id of the request that it has sent, if any.
pub(crate) struct Engine<'a> {
    pub(crate) now: Duration,
    pub(crate) peers: &'a mut Peers,
    pub(crate) requests: &'a mut Requests,
    pub(crate) rng: &'a mut Xoshiro256PlusPlus,
    pub(crate) actions: &'a mut Actions,
}

impl Engine<'_> {
    /// Asks `source`, whose response no other peer can replace, unless that request is under way or being verified.
    pub(crate) fn fetch_from(&mut self, need: Need, source: ConnectionId) -> Option<RequestId> {
        let is_due =
            self.peers.get(source).is_some_and(|peer| peer.is_responsive(self.now) && peer.has_credit())
                && (self.requests.iter_source_claims(need.requester, source..=source))
                    .all(|claim| claim.request != need.request)
                && self.requests.is_admitted(need.requester, need.priority);
        is_due.then(|| self.requests.send_request(self.now, self.peers, source, need, false, self.actions))
    }

    /// Asks the best of `sources`. If the request is under way, this only hedges it when it is late.
    pub(crate) fn fetch_among(&mut self, need: Need, sources: &[ConnectionId]) -> Option<RequestId> {
        if let Some(source) = self.draw_source(&need, sources) {
            return Some(self.requests.send_request(self.now, self.peers, source, need, true, self.actions));
        }
        let is_expired = self.requests.is_need_expired(need.requester, &need.request);
        let (mut max_wait_s, mut unstarted_ids) = (f64::INFINITY, Vec::new());
        let mut other_sources = Cow::Borrowed(sources);
        let claims = self.requests.iter_need_claims(need.requester, &need.request);
        for copy in claims.filter(|claim| claim.request == need.request) {
            max_wait_s = max_wait_s.min(self.get_max_hedge_wait_s(copy)?);
            if copy.finish_at_s - copy.sent_at_s <= self.estimate_due_s(&need, sources) {
                return None;
            }
            // A hedge on the same connection would only queue a duplicate behind the request.
            other_sources.to_mut().retain(|&source| source != copy.connection);
            unstarted_ids.extend((!copy.has_started() && !is_expired).then_some(copy.id));
        }
        let id = self.send_to_best_source(need, &other_sources, max_wait_s, |_, _| {})?;
        unstarted_ids.into_iter().for_each(|id| self.requests.cancel(id, self.actions));
        Some(id)
    }

    /// Like [`Self::fetch_among`], with every peer that announces the data as a source.
    pub(crate) fn fetch_announced(&mut self, need: Need) -> Option<RequestId> {
        let sources = self.peers.list_connections(|peer| peer.offers_response(&need.request));
        self.fetch_among(need, &sources)
    }

    /// Asks the best of `sources` for data that no claim covers. `narrow_need` cuts it to the part that this peer holds.
    pub(crate) fn fetch_part(
        &mut self,
        mut need: Need,
        sources: &[ConnectionId],
        narrow_need: impl FnOnce(&mut Need, &Peer),
    ) -> Option<RequestId> {
        let Some(source) = self.draw_source(&need, sources) else {
            return self.send_to_best_source(need, sources, f64::INFINITY, narrow_need);
        };
        narrow_need(&mut need, self.peers.get(source)?);
        Some(self.requests.send_request(self.now, self.peers, source, need, true, self.actions))
    }

    /// Repeats each late request at a faster peer that announces the same data.
    pub(crate) fn hedge_late_requests(&mut self) {
        let claims = self.requests.pending.values().filter(|claim| !claim.is_cancelled);
        let is_late = |claim: &&PendingRequest| {
            claim.is_expired && claim.due_bytes.is_some() || self.get_max_hedge_wait_s(claim).is_some()
        };
        let needs = claims.filter(is_late).map(|claim| Need {
            due_bytes: claim.due_bytes.unwrap_or(0),
            ..Need::new(claim.requester, claim.priority, claim.request.clone(), claim.byte_count)
        });
        for need in Vec::from_iter(needs) {
            if self.fetch_announced(need.clone()).is_none() {
                self.release_unshared_batch(&need);
            }
        }
    }

    /// Cancels an expired batch of bodies of which other peers offer only a prefix, so that its consumer divides it.
    fn release_unshared_batch(&mut self, need: &Need) {
        let Request::Bodies { heights } = &need.request else { return };
        if !self.requests.is_need_expired(need.requester, &need.request) {
            return;
        }
        let claims = Vec::from_iter(self.requests.iter_need_claims(need.requester, &need.request));
        let offers_only_prefix = |(connection, peer): (ConnectionId, &Peer)| {
            peer.announcement.raw_heights.contains(&heights.start)
                && !peer.offers_response(&need.request)
                && claims.iter().all(|claim| claim.connection != connection)
        };
        if self.peers.iter().any(offers_only_prefix) {
            let is_obsolete = |claim: &PendingRequest| claim.is_expired && claim.request == need.request;
            self.requests.cancel_claims(need.requester, is_obsolete, self.actions);
        }
    }

    /// Returns a source that no estimate has chosen, if `need` has missed its deadline or its drawn source has failed.
    fn draw_source(&mut self, need: &Need, sources: &[ConnectionId]) -> Option<ConnectionId> {
        let (now, now_s, typical) = (self.now, self.now.as_secs_f64(), self.peers.corroborated);
        let record = self.requests.needs.get_mut(need.requester, &need.request)?;
        let (age_s, is_expired) = (now_s - record.started_at_s, record.is_expired);
        if !is_expired && age_s <= compute_timeout_s(typical, need.byte_count, 0.0) {
            return None;
        }
        let (mut timeout_s, mut claimed_sources) = (0.0, Vec::new());
        for claim in self.requests.iter_need_claims(need.requester, &need.request) {
            // A response that is being verified needs no other.
            timeout_s = self.requests.get(claim.id)?.get_draw_delay_s(typical, is_expired).max(timeout_s);
            claimed_sources.push(claim.connection);
        }
        // A source that is alone could otherwise set the deadline by answering slowly.
        let due_s = self.estimate_due_s(need, sources).min(typical.get_latency_s(need.due_bytes));
        if !claimed_sources.is_empty() && age_s <= timeout_s + due_s.min(MAX_DUE_S) {
            return None;
        }
        let is_admitted = self.requests.is_admitted(need.requester, need.priority);
        let record = self.requests.needs.renew(now_s, need.requester, &need.request)?;
        record.is_expired = true;
        // The consumer may have left out peers because of the claims of others.
        let candidates = self.peers.iter().filter(|(connection, peer)| {
            is_admitted
                && peer.can_take_request(now)
                && !peer.has_expired_request
                && (peer.offers_response(&need.request) || sources.contains(connection))
                && !claimed_sources.contains(connection)
        });
        record.draw_source(now_s, candidates, self.rng)
    }

    /// The hedging rule: returns the time within which a hedge of `claim` must end, unless none is worth sending.
    fn get_max_hedge_wait_s(&self, claim: &PendingRequest) -> Option<f64> {
        let remaining_s = claim.due_bytes.map(|_| claim.estimate_remaining_s(self.now))?;
        let is_expected = claim.has_started() || self.peers.get(claim.connection)?.is_reliable(self.now);
        let speedup = if is_expected { DUPLICATE_HEDGE_SPEEDUP } else { HEDGE_SPEEDUP };
        let min_wait_s = self
            .peers
            .fast
            .get_latency_s(claim.byte_count)
            .clamp(MIN_HEDGE_WAIT_S.start, MIN_HEDGE_WAIT_S.end);
        Some(remaining_s / speedup).filter(|&wait_s| wait_s > min_wait_s)
    }

    /// The time from a request to the deadline of `need`. False claims can only shorten it.
    fn estimate_due_s(&self, need: &Need, sources: &[ConnectionId]) -> f64 {
        let bytes_per_s: f64 =
            self.peers.iter_listed(sources).map(|(_, peer)| peer.speed.seconds_per_byte.recip()).sum();
        need.due_bytes as f64 / bytes_per_s.max(1.0)
    }

    /// The ranking: suspects come last, then peers that are far behind, and otherwise the earliest finish wins.
    ///
    /// A source that would miss the deadline is passed over for a much faster one that is occupied. Only reliable
    /// sources set that bound, so an unproven claim keeps the need from no other source. Only they displace a
    /// [last resort](Peers::is_last_resort), too.
    fn send_to_best_source(
        &mut self,
        mut need: Need,
        sources: &[ConnectionId],
        max_finish_s: f64,
        narrow_need: impl FnOnce(&mut Need, &Peer),
    ) -> Option<RequestId> {
        if !self.requests.is_admitted(need.requester, need.priority) {
            return None;
        }
        let (now, due_s) = (self.now, self.estimate_due_s(&need, sources));
        let sources = (self.peers.iter_listed(sources)).map(|(connection, peer)| {
            (connection, peer, self.peers.estimate_wait_s(now, peer, need.byte_count))
        });
        let reliable = sources.clone().filter(|(_, peer, _)| peer.is_reliable(now));
        let earliest_s = reliable.map(|(.., finish_s)| finish_s).fold(f64::INFINITY, f64::min);
        let max_finish_s = max_finish_s.min(due_s + MAX_NOISE_FACTOR * earliest_s);
        let (.., connection) = sources
            .filter(|&(connection, peer, finish_s)| {
                finish_s < max_finish_s
                    && (earliest_s.is_infinite() || !self.peers.is_last_resort(peer))
                    && self.requests.is_source_free(now, need.requester, (connection, peer))
            })
            .map(|(connection, peer, finish_s)| {
                let finish_us = 1e6 * finish_s * self.rng.random_range(1.0..MAX_NOISE_FACTOR);
                (peer.is_suspect(), peer.is_syncing(), finish_us as u64, connection)
            })
            .min()?;
        narrow_need(&mut need, self.peers.get(connection)?);
        Some(self.requests.send_request(now, self.peers, connection, need, true, self.actions))
    }
}

impl Peers {
    /// The expected time until `peer` has sent a correct response. Liars have the shortest round trips, so an unproven
    /// peer counts as no faster than the median.
    pub(crate) fn estimate_wait_s(&self, now: Duration, peer: &Peer, byte_count: u64) -> f64 {
        let finish_s = peer.estimate_finish_s(now, byte_count);
        if peer.is_on_probation() { finish_s.max(self.typical.get_latency_s(byte_count)) } else { finish_s }
    }

    /// Those of `connections` that are still open, with their peers.
    pub(crate) fn iter_listed(
        &self,
        connections: &[ConnectionId],
    ) -> impl Iterator<Item = (ConnectionId, &Peer)> + Clone {
        connections.iter().filter_map(|&connection| Some((connection, self.get(connection)?)))
    }

    pub(crate) fn list_connections(&self, is_listed: impl Fn(&Peer) -> bool) -> Vec<ConnectionId> {
        self.iter().filter(|(_, peer)| is_listed(peer)).map(|(connection, _)| connection).collect()
    }
}
