//! Choosing which droplet of an epoch to request next, and from whom.
//!
//! Every peer that would otherwise idle gets a useful droplet, if it would deliver that by the epoch's deadline. A
//! slow peer thus works on later epochs. While the link is the limit, the cheapest droplets go first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cistern_code::{DropletIndex, SymbolIndex};
use rand::RngExt;

use super::fetch::{EpochFetch, Role, Stage};
use crate::fetch::{HEDGE_TIME_FRACTION, Lateness, Peer};
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;

/// No droplet is requested while more bytes than this wait for a decoder. A longer queue leaves the CPU
/// cache, and lets later epochs take the time that the first one needs (journal/fast-path.md).
const MAX_DECODING_BYTES: u64 = 8 << 20;

/// A droplet costs its degree, which is its number of XORs, up to this bound.
const MAX_DEGREE_COST: usize = 16;
/// Added if the droplet cannot be verified yet, which costs a copy and delays the detection of a liar.
const UNVERIFIABLE_COST: usize = 16;
/// Added for a peer that has failed, or whose address has lied.
const SUSPECT_COST: usize = 12;
/// A peer that has proven nothing may never answer, so its expected time is multiplied by this.
const UNPROVEN_TIME_FACTOR: f64 = 2.0;
/// A peer gets its next request this many typical latencies before it would idle.
const MAX_BACKLOG_LATENCIES: f64 = 0.3;
/// The deadline is at least this multiple of the earliest finish of any useful droplet.
const EARLIEST_FINISH_FACTOR: f64 = 1.5;

/// What one pass may do for an epoch.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    pub(super) allowance_bytes: u64,
    /// The most droplets that may be requested or being decoded.
    pub(super) max_open_count: usize,
    /// Whether few enough bytes were false from addresses that had lied before, to ask new keys there.
    pub(super) may_ask_lying_addresses: bool,
}

/// What has been requested for a symbol that the plan does not resolve.
#[derive(Clone, Copy, Debug, PartialEq)]
enum SymbolClaim {
    /// A droplet for it must take less than this many seconds.
    FasterThan(f64),
    /// A member was requested for it, but depends on a symbol that has left the plan since.
    Blocked,
}

#[derive(Debug, Default)]
pub(super) struct Selection {
    /// Whether the plan's members are the attempts that have that role.
    pub(super) is_plan_current: bool,
    /// Whether a proven peer had a useful droplet at the last review, even if that peer was busy.
    pub(super) has_candidate: bool,
    /// Empty before the first review.
    claims: Vec<SymbolClaim>,
    /// The longest time that a new request may take.
    deadline_s: f64,
    /// Whether to request a blocked symbol again. That costs a duplicate, unless it resolves its blocker too.
    may_unblock: bool,
    /// Droplets by cost and a random number. Each is rated again when it is taken.
    candidates: BinaryHeap<Reverse<(u16, u16, DropletIndex)>>,
}

/// A useful droplet with its best holder.
#[derive(Clone, Copy, Debug)]
struct Candidate {
    connection: ConnectionId,
    symbol: Option<SymbolIndex>,
    cost: u16,
    finish_s: f64,
    /// Whether the holder can take the request now.
    is_free: bool,
    is_blocked: bool,
    role: Role,
}

impl EpochFetch {
    /// Whether the link's window, the decoders' queue and `allowance_bytes` of memory admit another droplet.
    pub(super) fn has_capacity(&self, context: &Context, allowance_bytes: u64) -> bool {
        context.requests.has_capacity()
            && context.decoding_count.saturating_sub(1) * self.symbol_bytes < MAX_DECODING_BYTES
            && self.get_used_bytes() < allowance_bytes
    }

    /// Takes the requests that would end after `late_s` out of the plan, and rates every droplet again.
    pub(super) fn review_plan(
        &mut self,
        context: &mut Context,
        limits: Limits,
        deadline_s: f64,
        late_s: f64,
    ) {
        self.update_roles(context, late_s);
        self.selection.has_candidate = false;
        if !std::mem::replace(&mut self.selection.is_plan_current, true) {
            self.plan.clear_members(self.elimination.tracks_rank());
            let mut members =
                Vec::from_iter(self.attempts.values_mut().filter(|attempt| attempt.role == Role::Member));
            members.sort_by_key(|attempt| attempt.stage);
            for attempt in members {
                if !self.plan.try_add_member(attempt.index) {
                    attempt.role = Role::Replaceable;
                }
            }
        }
        while !self.plan.is_complete() {
            self.rate_all_droplets(context, limits, deadline_s);
            let may_unblock = self.selection.may_unblock;
            self.request_droplets(context, limits);
            if may_unblock == self.selection.may_unblock {
                break;
            }
        }
        self.cancel_requests(context, |attempt| match attempt.role {
            Role::Replaceable => {
                self.plan.count_open_neighbors(attempt.index) == 0 || self.plan.is_complete()
            }
            _ => self.plan.get_graph().get_unknown_degree(attempt.index) == 0,
        });
    }

    fn update_roles(&mut self, context: &Context, late_s: f64) {
        let Selection { claims, is_plan_current, .. } = &mut self.selection;
        claims.clear();
        claims.resize(self.symbol_count.into(), SymbolClaim::FasterThan(f64::INFINITY));
        for attempt in self.attempts.values_mut() {
            let pending =
                if let Stage::Requested(id) = attempt.stage { context.requests.get(id) } else { None };
            let remaining_s = match pending {
                Some(pending) if pending.lateness != Lateness::Overdue => {
                    pending.estimate_remaining_s(context.get_time())
                }
                None if attempt.role != Role::Replaceable || attempt.stage == Stage::Decoding => 0.0,
                _ => f64::INFINITY,
            };
            if remaining_s > late_s {
                *is_plan_current &= std::mem::replace(&mut attempt.role, Role::Replaceable) != Role::Member;
            }
            let Some(claim) = attempt.symbol.map(|symbol| &mut claims[usize::from(symbol)]) else { continue };
            *claim = match (attempt.role, *claim) {
                (Role::Tentative, _) | (_, SymbolClaim::FasterThan(0.0)) => SymbolClaim::FasterThan(0.0),
                (Role::Replaceable, SymbolClaim::FasterThan(time_s)) => {
                    SymbolClaim::FasterThan(time_s.min(remaining_s * HEDGE_TIME_FRACTION))
                }
                _ => SymbolClaim::Blocked,
            };
        }
    }

    /// Sets the deadline to `deadline_s`, or later if no droplet would meet that, and lists the candidates.
    fn rate_all_droplets(&mut self, context: &mut Context, limits: Limits, deadline_s: f64) {
        let indices = 0..self.plan.get_graph().get_droplet_count() as DropletIndex;
        let rated = Vec::from_iter(
            indices.filter_map(|index| Some((index, self.rate_droplet(context, limits, index)?))),
        );
        let [open_s, blocked_s] = [false, true].map(|is_blocked| {
            let candidates = rated.iter().filter(|(_, candidate)| candidate.is_blocked == is_blocked);
            candidates.map(|(_, candidate)| candidate.finish_s).fold(f64::INFINITY, f64::min)
        });
        self.selection.deadline_s = deadline_s.max(EARLIEST_FINISH_FACTOR * open_s.min(blocked_s));
        self.selection.may_unblock = open_s > self.selection.deadline_s;
        self.selection.has_candidate = rated.iter().any(|(_, candidate)| candidate.role == Role::Member);
        self.selection.candidates.clear();
        self.plan.changed.clear();
        rated.into_iter().for_each(|(index, candidate)| self.push_candidate(context, index, candidate));
    }

    fn is_requestable(&self, candidate: &Candidate) -> bool {
        candidate.is_free
            && candidate.finish_s <= self.selection.deadline_s
            && (self.selection.may_unblock || !candidate.is_blocked)
    }

    fn push_candidate(&mut self, context: &mut Context, index: DropletIndex, candidate: Candidate) {
        if self.is_requestable(&candidate) {
            self.selection.candidates.push(Reverse((candidate.cost, context.rng.random(), index)));
        }
    }

    /// Requests the cheapest candidates while there is capacity.
    pub(super) fn request_droplets(&mut self, context: &mut Context, limits: Limits) {
        while !self.selection.claims.is_empty()
            && !self.plan.is_complete()
            && !self.elimination.is_solving()
            && self.count_open_attempts() < limits.max_open_count
            && self.has_capacity(context, limits.allowance_bytes)
        {
            while let Some(index) = self.plan.changed.pop() {
                if let Some(candidate) = self.rate_droplet(context, limits, index) {
                    self.push_candidate(context, index, candidate);
                }
            }
            let Some(Reverse((cost, _, index))) = self.selection.candidates.pop() else { return };
            match self.rate_droplet(context, limits, index).filter(|candidate| self.is_requestable(candidate))
            {
                Some(candidate) if candidate.cost > cost => self.push_candidate(context, index, candidate),
                Some(candidate) => self.request_candidate(context, index, candidate),
                None => {}
            }
        }
    }

    fn request_candidate(&mut self, context: &mut Context, index: DropletIndex, candidate: Candidate) {
        let Candidate { connection, symbol, role, .. } = candidate;
        if role == Role::Member && !self.plan.try_add_member(index) {
            return;
        }
        if let Some(symbol) = symbol {
            self.selection.claims[usize::from(symbol)] = SymbolClaim::FasterThan(0.0);
        }
        self.selection.may_unblock = false;
        self.send_request(context, connection, index, symbol, role);
    }

    /// Returns `None` if the droplet is not useful, or if no holder could supply it.
    fn rate_droplet(&self, context: &Context, limits: Limits, index: DropletIndex) -> Option<Candidate> {
        let symbol = match self.plan.count_open_neighbors(index) {
            1 => self.plan.find_open_neighbor(index),
            2.. if self.elimination.is_preferred => None,
            _ => return None,
        };
        let claim = symbol.map(|symbol| self.selection.claims[usize::from(symbol)]);
        let max_finish_s =
            if let Some(SymbolClaim::FasterThan(time_s)) = claim { time_s } else { f64::INFINITY };
        let graph = self.plan.get_graph();
        let (degree, is_verifiable) =
            (graph.get_neighbors(index).len(), graph.get_unknown_degree(index) == 1);
        let droplet_cost = match symbol {
            Some(_) => degree.min(MAX_DEGREE_COST) + if is_verifiable { 0 } else { UNVERIFIABLE_COST },
            None => 4 * MAX_DEGREE_COST + degree,
        };
        let (now, id, typical) = (context.get_time(), self.plan.get_id(index), context.peers.typical);
        let candidates = self.offers.get_holders(index).iter().filter_map(|&connection| {
            let peer = context.peers.get(connection).filter(|peer| peer.is_responsive(now))?;
            let is_proven = is_proven(peer);
            let retained_count =
                if is_verifiable { 0 } else { *self.retained_counts.get(&connection).unwrap_or(&0) };
            let finish_s = peer.estimate_finish_s(now, self.symbol_bytes)
                * if is_proven { 1.0 } else { UNPROVEN_TIME_FACTOR };
            let has_trust_capacity = peer.has_trust_capacity(retained_count);
            let is_admitted = (is_proven || is_verifiable)
                && finish_s < max_finish_s
                && (has_trust_capacity || is_proven && !peer.is_idle())
                && (limits.may_ask_lying_addresses
                    || self.is_stalled
                    || peer.count_address_lies() == 0
                    || !peer.is_on_probation())
                && !self.attempts.contains_key(&(connection, id))
                && !self.refused.contains(&(connection, id));
            is_admitted.then(|| Candidate {
                connection,
                symbol,
                cost: (droplet_cost + if peer.is_suspect() { SUSPECT_COST } else { 0 }) as u16,
                finish_s,
                is_free: has_trust_capacity
                    && peer.get_backlog_s(now)
                        <= MAX_BACKLOG_LATENCIES * typical.get_latency_s(self.symbol_bytes),
                is_blocked: claim == Some(SymbolClaim::Blocked),
                role: if is_proven { Role::Member } else { Role::Tentative },
            })
        });
        candidates.min_by(|left, right| left.finish_s.total_cmp(&right.finish_s))
    }
}

/// Whether the peer has sent a verified response, and has no failure or lie against it.
pub(super) fn is_proven(peer: &Peer) -> bool {
    !peer.is_on_probation() && !peer.is_suspect()
}
