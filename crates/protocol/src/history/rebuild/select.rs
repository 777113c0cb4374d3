//! Choosing which droplet of an epoch to request next, and from whom.
//!
//! Every peer that would otherwise idle gets a useful droplet, if it would deliver that by the epoch's deadline. A
//! slow peer thus works on later epochs. While the link is the limit, the cheapest droplets go first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cistern_code::{DropletIndex, SymbolIndex};
use rand::RngExt;

use super::crowd::is_queued;
use super::fetch::{EpochFetch, Role, Stage};
use super::holders::{Holder, Holders};
use crate::fetch::{HEDGE_TIME_FRACTION, Lateness};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;

/// No droplet is requested while more bytes than this wait for a decoder. A longer queue leaves the CPU
/// cache, and lets later epochs take the time that the first one needs (journal/fast-path.md).
const MAX_DECODING_BYTES: u64 = 8 << 20;

/// A droplet costs its degree, which is its number of XORs, up to this bound.
const MAX_DEGREE_COST: usize = 16;
/// Added if the droplet cannot be verified yet, which costs a copy and delays the detection of a liar.
const UNVERIFIABLE_COST: usize = 16;
/// The deadline is at least this multiple of the earliest finish of any useful droplet.
const EARLIEST_FINISH_FACTOR: f64 = 1.5;
/// A divided crowd requests droplets with up to this many open neighbors, since partners will resolve the others.
const MAX_CROWD_OPEN_COUNT: u32 = 2;
const MAX_FAST_CROWD_OPEN_COUNT: u32 = 4;
/// It takes no symbol from a joiner whose droplet has arrived, or arrives within this time.
const MIN_TAKEOVER_S: f64 = 4.0;

/// What the attempts for a symbol require of a further one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SymbolClaim {
    /// If the plan does not resolve the symbol, it must take less than this.
    pub(super) max_finish_s: f64,
    /// Whether a joiner is sending it in time, or its droplet has arrived or is about to.
    pub(super) is_shared: bool,
    /// Whether a member was requested for it. Unless the plan resolves the symbol, that depends on a late one.
    pub(super) is_blocked: bool,
    /// Whether a request for it waits in a holder's queue, and whether a joiner was asked for it.
    pub(super) is_queued: bool,
    pub(super) has_joiner: bool,
}

#[derive(Debug, Default)]
pub(super) struct Selection {
    /// Whether the plan's members are the attempts that have that role.
    pub(super) is_plan_current: bool,
    /// Whether a proven peer had a useful droplet at the last review, even if that peer was busy. A request
    /// behind an expired one may never be answered, so such a peer does not count.
    pub(super) has_candidate: bool,
    /// Empty before the first review.
    pub(super) claims: Vec<SymbolClaim>,
    /// The longest time that a new request may take.
    pub(super) deadline_s: f64,
    /// Whether to request a blocked symbol again. That costs a duplicate, unless it resolves its blocker too.
    may_unblock: bool,
    /// The peers whose droplets are to be rated, since they may take another request.
    pub(super) free_holders: Vec<ConnectionId>,
    /// Droplets by cost and a random number. Each is rated again when it is taken.
    candidates: BinaryHeap<Reverse<(u16, u16, DropletIndex, ConnectionId)>>,
}

/// A useful droplet of one holder.
#[derive(Clone, Copy, Debug)]
struct Candidate {
    symbol: Option<SymbolIndex>,
    cost: u16,
    /// Whether the holder can take the request now.
    is_free: bool,
    is_blocked: bool,
}

impl EpochFetch {
    /// Whether the link's window, the decoders' queue and the memory admit another droplet.
    pub(super) fn has_capacity(&self, node: &NodeState, fetcher: &Fetcher) -> bool {
        fetcher.requests.has_capacity()
            && self.has_decoder_capacity(node, fetcher)
            && self.get_used_bytes() < self.allowance_bytes
            && (!self.is_on_disk || self.get_resident_bytes() <= node.config.read_budget_bytes)
    }

    /// One thread decodes an epoch. Once its queue is full, later epochs get the requests, if they have cores.
    fn has_decoder_capacity(&self, node: &NodeState, fetcher: &Fetcher) -> bool {
        let total_bytes = fetcher.decoding_count.saturating_sub(1) * self.symbol_bytes;
        let own_attempts = self.attempts.values().filter(|attempt| attempt.stage == Stage::Decoding);
        total_bytes < MAX_DECODING_BYTES * node.config.parallel_decoder_count
            && total_bytes <= node.config.decode_budget_bytes / 4
            && (total_bytes < MAX_DECODING_BYTES
                || own_attempts.count() as u64 * self.symbol_bytes < MAX_DECODING_BYTES)
    }

    /// Takes the requests that would end after `late_s` out of the plan, and reconsiders every free peer.
    pub(super) fn review_plan(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        holders: &Holders,
        deadline_s: f64,
        late_s: f64,
    ) {
        if self.has_ties() {
            self.update_roles(node, fetcher, late_s);
            self.rebuild_tied_plan(fetcher, actions);
        } else {
            self.update_members(node, fetcher, late_s);
        }
        let joiners = Vec::from_iter(self.symbol_offers.keys().copied());
        self.request_symbols(node, fetcher, actions, holders, &joiners);
        self.selection.has_candidate = false;
        self.selection.free_holders.clear();
        while !self.plan.is_complete() {
            self.restart_selection(node, fetcher, holders, deadline_s);
            let may_unblock = self.selection.may_unblock;
            self.request_droplets(node, fetcher, actions, holders);
            if may_unblock == self.selection.may_unblock {
                break;
            }
        }
        self.cancel_requests(fetcher, actions, |attempt| match attempt.role {
            _ if !holders.crowd.is_own(self.plan.get_id(attempt.index)) && !self.elimination.is_busy() => {
                true
            }
            Role::Replaceable => {
                self.plan.count_open_neighbors(attempt.index) == 0 || self.plan.is_complete()
            }
            _ => self.plan.get_graph().get_unknown_degree(attempt.index) == 0,
        });
    }

    /// Takes the requests that would end after `late_s` out of the plan.
    pub(super) fn update_members(&mut self, node: &NodeState, fetcher: &Fetcher, late_s: f64) {
        self.update_roles(node, fetcher, late_s);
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
    }

    fn update_roles(&mut self, node: &NodeState, fetcher: &Fetcher, late_s: f64) {
        let Selection { claims, is_plan_current, .. } = &mut self.selection;
        claims.clear();
        claims.resize(
            self.symbol_count.into(),
            SymbolClaim { max_finish_s: f64::INFINITY, ..SymbolClaim::default() },
        );
        for (source, attempt) in self.attempts.iter_mut().filter(|(_, attempt)| !attempt.is_tied) {
            let pending =
                if let Stage::Requested(id) = attempt.stage { fetcher.requests.get(id) } else { None };
            let remaining_s = match pending {
                Some(pending) if pending.is_expired && self.progress.is_expired => f64::INFINITY,
                Some(pending) if pending.lateness != Lateness::Overdue => {
                    pending.estimate_remaining_s(node.get_time())
                }
                None if attempt.role != Role::Replaceable || attempt.stage == Stage::Decoding => 0.0,
                _ => f64::INFINITY,
            };
            if remaining_s > late_s {
                *is_plan_current &= std::mem::replace(&mut attempt.role, Role::Replaceable) != Role::Member;
            }
            let Some(claim) = attempt.symbol.map(|symbol| &mut claims[usize::from(symbol)]) else { continue };
            match attempt.role {
                Role::Member => claim.is_blocked = true,
                Role::Tentative => claim.max_finish_s = 0.0,
                Role::Replaceable => {
                    claim.max_finish_s = claim.max_finish_s.min(HEDGE_TIME_FRACTION * remaining_s)
                }
            }
            claim.is_queued |= pending.is_some_and(|pending| is_queued(node, pending));
            claim.has_joiner |= source.1.get_symbol().is_some();
            claim.is_shared |= attempt.role != Role::Replaceable
                && (source.1.get_symbol().is_some() || remaining_s < MIN_TAKEOVER_S);
        }
    }

    /// Sets the deadline to `deadline_s`, or later if no droplet would meet that, and lists the peers that meet it.
    fn restart_selection(&mut self, node: &NodeState, fetcher: &Fetcher, holders: &Holders, deadline_s: f64) {
        let (mut earliest_s, mut open_s, mut has_candidate) = (f64::INFINITY, f64::INFINITY, false);
        for holder in holders.iter_fastest_first(node, fetcher) {
            let droplets = self.offers.get_droplets(holder.connection).iter();
            for candidate in droplets.filter_map(|&index| self.rate_droplet(&holder, index)) {
                earliest_s = earliest_s.min(holder.finish_s);
                open_s = if candidate.is_blocked { open_s } else { open_s.min(holder.finish_s) };
                has_candidate |= holder.role == Role::Member && !holder.peer.has_expired_request;
            }
            if has_candidate && open_s.is_finite() {
                break;
            }
        }
        let selection = &mut self.selection;
        selection.deadline_s = deadline_s.max(EARLIEST_FINISH_FACTOR * earliest_s);
        (selection.may_unblock, selection.has_candidate) = (open_s > selection.deadline_s, has_candidate);
        selection.candidates.clear();
        selection.free_holders.extend(holders.iter_free(selection.deadline_s));
        self.plan.changed.clear();
    }

    /// Requests the cheapest candidates while there is capacity.
    pub(super) fn request_droplets(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        holders: &Holders,
    ) {
        while !self.selection.claims.is_empty()
            && !self.plan.is_complete()
            && !self.elimination.is_solving()
            && self.has_capacity(node, fetcher)
        {
            self.add_candidates(node, fetcher, holders);
            let Some(Reverse((cost, order, index, connection))) = self.selection.candidates.pop() else {
                return;
            };
            let Some(holder) = holders.get(node, fetcher, connection) else { continue };
            let Some(candidate) = self.rate_requestable(&holder, index) else { continue };
            let role = holder.role;
            if candidate.cost > cost {
                self.selection.candidates.push(Reverse((candidate.cost, order, index, connection)));
            } else if self.start_attempt(node, fetcher, actions, (connection, index), candidate.symbol, role)
            {
                self.selection.may_unblock = false;
            }
        }
    }

    /// Rates the droplets that have become useful, and those of the peers that have become free.
    fn add_candidates(&mut self, node: &NodeState, fetcher: &mut Fetcher, holders: &Holders) {
        let mut rated = Vec::new();
        let of_holders = self
            .selection
            .free_holders
            .iter()
            .map(|&connection| (connection, self.offers.get_droplets(connection)));
        let changed =
            self.plan.changed.iter().filter(|&&index| self.plan.count_open_neighbors(index) > 0).flat_map(
                |index| {
                    self.offers
                        .get_holders(*index)
                        .iter()
                        .map(|&connection| (connection, std::slice::from_ref(index)))
                },
            );
        for (connection, indices) in of_holders.chain(changed) {
            if let Some(holder) = holders.get(node, fetcher, connection).filter(|holder| holder.is_free) {
                rated.extend(indices.iter().filter_map(|&index| {
                    Some((self.rate_requestable(&holder, index)?.cost, index, connection))
                }));
            }
        }
        self.selection.free_holders.clear();
        self.plan.changed.clear();
        self.selection.candidates.extend(
            rated
                .into_iter()
                .map(|(cost, index, connection)| Reverse((cost, fetcher.rng.random(), index, connection))),
        );
    }

    fn rate_requestable(&self, holder: &Holder, index: DropletIndex) -> Option<Candidate> {
        self.rate_droplet(holder, index).filter(|candidate| {
            candidate.is_free
                && holder.finish_s <= self.selection.deadline_s
                && (self.selection.may_unblock || !candidate.is_blocked)
        })
    }

    /// Returns `None` if the droplet is not useful, or if `holder` could not supply it.
    fn rate_droplet(&self, holder: &Holder, index: DropletIndex) -> Option<Candidate> {
        let symbol = match self.plan.count_open_neighbors(index) {
            1 => self.plan.find_open_neighbor(index),
            count @ 2.. if holder.crowd.is_divided() => {
                let max_count =
                    if holder.crowd.is_fast() { MAX_FAST_CROWD_OPEN_COUNT } else { MAX_CROWD_OPEN_COUNT };
                (u32::from(count) <= max_count).then_some(None)?
            }
            2.. if self.elimination.is_preferred => None,
            _ => return None,
        };
        let (graph, peer, is_proven) = (self.plan.get_graph(), holder.peer, holder.role == Role::Member);
        let (degree, is_verifiable) =
            (graph.get_neighbors(index).len(), graph.get_unknown_degree(index) == 1);
        let droplet_cost = match symbol {
            Some(_) => degree.min(MAX_DEGREE_COST) + if is_verifiable { 0 } else { UNVERIFIABLE_COST },
            None => 4 * MAX_DEGREE_COST + degree,
        };
        let claim = symbol.map(|symbol| self.selection.claims[usize::from(symbol)]);
        let source = (holder.connection, self.plan.get_id(index));
        let retained_count =
            if is_verifiable { 0 } else { *self.retained_counts.get(&source.0).unwrap_or(&0) };
        let has_trust_capacity = peer.has_trust_capacity(retained_count);
        // In a fast crowd, most holders send their verifiable droplets to partners, and so prove nothing to this node.
        let is_admitted = (is_proven || is_verifiable || holder.crowd.is_fast())
            && claim.is_none_or(|claim| holder.finish_s < claim.max_finish_s)
            && holder.crowd.is_own(source.1)
            && (has_trust_capacity || is_proven && !peer.is_idle())
            && (!holder.is_last_resort || self.is_stalled)
            && !self.progress.is_left_to_solver(peer)
            && !self.attempts.contains_key(&source)
            && !self.refused.contains(&source);
        is_admitted.then(|| Candidate {
            symbol,
            cost: (droplet_cost + holder.cost) as u16,
            is_free: has_trust_capacity && holder.is_free,
            is_blocked: claim.is_some_and(|claim| claim.is_blocked),
        })
    }
}
