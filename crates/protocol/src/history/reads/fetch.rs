//! Fetches the missing targets of a [`PeelSession`] by one plan.
//!
//! Every droplet of the plan is requested at once. One that arrives before its other neighbors waits here.

use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::{Buffer, DropletGraph, DropletId, SymbolIndex};

use super::PeelSession;
use super::holders::{Holder, HolderTable, are_holders_congested};
use super::planner::{PlannedDroplet, ReadPlanner};
use crate::fetch::{Lateness, Need, PendingRequest, Priority, Requester};
use crate::peers::Peering;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::Request;

/// While a droplet lags or waits for its holder, plans follow at half a typical latency, and at most at this interval.
const MAX_REPLAN_INTERVAL: Duration = Duration::from_millis(200);
/// The weight of a lagging request's remaining time. The whole read waits for it, and not for each other droplet.
const LAGGING_TIME_FACTOR: f64 = 2.5;
/// A plan avoids lagging requests only while all pending and planned requests stay within this multiple of the droplets
/// that are needed otherwise, or within `MIN_HEDGED_COUNT`. On a congested link every request lags, also each new one.
const MAX_HEDGED_FACTOR: usize = 2;
const MIN_HEDGED_COUNT: usize = 32;
/// The same among congested holders, where a fetch also requests further plans (`journal/historic-reads.md`).
const MIN_CONGESTED_HEDGED_COUNT: usize = 64;
/// A reader avoids lagging requests only while it expects to receive at most this many droplets for each target symbol.
/// That binds where few slices make plans long, and trades latency for bytes there (`journal/roles.md`).
const READER_DROPLETS_PER_TARGET: f64 = 2.5;
/// That budget is lifted while no symbol has been verified for this long, since a response may drip without a timeout.
const READER_STALL_TIME: Duration = Duration::from_secs(2);
/// A fetch requests one more plan for each such time that its oldest target has been missing.
const PLAN_INTERVAL: Duration = Duration::from_secs(2);
/// Among congested holders, a request's delay is weighed against at most this typical latency.
const MAX_CONGESTED_LATENCY_S: f64 = 1.0;
/// Keeps the sum of a plan's costs in range.
const MAX_ATTEMPT_COST: f64 = 1e5;
/// Bounds the dials ahead of need that one plan causes.
const MAX_FALLBACK_DIAL_COUNT: usize = 32;
/// How long a fetch may have no plan, in case the holders are only busy or not yet known.
const NO_PLAN_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a fetch may gain no symbol while it receives nothing. Liars can supply addresses without limit.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// The same while droplets arrive, plus the timeout of one droplet. Liars can drip without limit.
const RECEIVING_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct Attempt {
    droplet: PlannedDroplet,
    /// `None` for the node's own droplet, which has no request and no payload.
    sender: Option<(ConnectionId, SocketAddr)>,
    /// `None` once it is answered.
    request: Option<RequestId>,
    payload: Option<Buffer>,
}

pub(super) struct SymbolFetch {
    planner: ReadPlanner,
    targets: Vec<SymbolIndex>,
    /// Since when some of `targets` have been missing, and which.
    oldest_targets: (Duration, Vec<SymbolIndex>),
    /// The planned droplets that have no attempt yet.
    unstarted: Vec<(PlannedDroplet, Holder)>,
    attempts: Vec<Attempt>,
    /// What is left of `READER_DROPLETS_PER_TARGET`. It never exceeds the share of the present targets.
    droplet_budget: f64,
    is_plan_valid: bool,
    replan_at: Duration,
    unplanned_since: Option<Duration>,
    progress_at: Duration,
}

impl SymbolFetch {
    pub(super) fn new(now: Duration, graph: DropletGraph) -> Self {
        Self {
            planner: ReadPlanner::new(graph),
            targets: Vec::new(),
            oldest_targets: (now, Vec::new()),
            unstarted: Vec::new(),
            attempts: Vec::new(),
            droplet_budget: 0.0,
            is_plan_valid: false,
            replan_at: now,
            unplanned_since: None,
            progress_at: now,
        }
    }

    /// Replaces the symbols to fetch, which are in order of priority.
    pub(super) fn set_targets(&mut self, now: Duration, targets: Vec<SymbolIndex>) {
        let new_count = targets.iter().filter(|target| !self.targets.contains(target)).count();
        if new_count > 0 {
            let [added, limit] =
                [new_count, targets.len()].map(|count| count as f64 * READER_DROPLETS_PER_TARGET);
            (self.droplet_budget, self.is_plan_valid) = (limit.min(self.droplet_budget + added), false);
        }
        if !self.oldest_targets.1.iter().any(|target| targets.contains(target)) {
            self.oldest_targets = (now, targets.clone());
        }
        self.targets = targets;
    }

    /// The symbols that planned droplets depend on or resolve, which must stay in the cache.
    pub(super) fn iter_planned_symbols(&self) -> impl Iterator<Item = SymbolIndex> {
        let unstarted = self.unstarted.iter().map(|(droplet, _)| droplet);
        let droplets = self.attempts.iter().map(|attempt| &attempt.droplet).chain(unstarted);
        droplets.flat_map(|droplet| droplet.neighbors.iter().copied())
    }

    pub(super) fn count_attempts(&self) -> usize {
        self.attempts.len()
    }

    /// Whether the droplet is the node's own, or has arrived from a holder that has sent correct data.
    fn has_trusted_response(&self, fetcher: &Fetcher, id: DropletId) -> bool {
        let is_proven =
            |connection| fetcher.peers.get(connection).is_some_and(|peer| !peer.is_on_probation());
        self.attempts.iter().any(|attempt| {
            attempt.droplet.id == id
                && attempt.request.is_none()
                && attempt.sender.is_none_or(|sender| is_proven(sender.0))
        })
    }

    fn iter_requests<'a>(&self, fetcher: &'a Fetcher) -> impl Iterator<Item = &'a PendingRequest> {
        self.attempts.iter().filter_map(|attempt| fetcher.requests.get(attempt.request?))
    }

    /// Whether `new_count` further droplets, and those that are likely to arrive, exceed the budget of a reader.
    fn exceeds_budget(&self, node: &NodeState, fetcher: &Fetcher, new_count: usize) -> bool {
        let is_arriving = |pending: &&PendingRequest| {
            is_awaited(pending) && (pending.has_started() || pending.lateness == Lateness::OnTime)
        };
        node.config.role == Role::Reader
            && node.get_time() < self.progress_at + READER_STALL_TIME
            && (self.iter_requests(fetcher).filter(is_arriving).count() + new_count) as f64
                > self.droplet_budget
    }

    /// Whether peeling from the known holders does not work, so that the epoch must be rebuilt whole.
    pub(super) fn has_failed(&self, node: &NodeState, fetcher: &Fetcher, symbol_bytes: u64) -> bool {
        let now = node.get_time();
        let droplet_timeout = fetcher.requests.get_progress_timeout(&fetcher.peers, symbol_bytes);
        self.unplanned_since.is_some_and(|since| now >= since + NO_PLAN_TIMEOUT)
            || now >= self.progress_at + RECEIVING_TIMEOUT + droplet_timeout
            || now >= self.progress_at + PROGRESS_TIMEOUT
                && self.iter_requests(fetcher).all(|pending| pending.lateness == Lateness::Overdue)
    }

    pub(super) fn handle_verdict(&mut self, now: Duration, is_correct: bool) {
        if is_correct { self.progress_at = now } else { self.is_plan_valid = false }
    }

    /// Discards the other droplets of a holder that has sent a false one, so that no plan waits to verify them.
    pub(super) fn discard_responses(&mut self, liar: ConnectionId) {
        self.attempts.retain(|attempt| {
            attempt.request.is_some() || attempt.sender.is_none_or(|sender| sender.0 != liar)
        });
    }

    /// Ends the request `id`, with `payload` if it was answered.
    pub(super) fn handle_response(&mut self, id: RequestId, payload: Option<Buffer>) {
        let Some(index) = self.attempts.iter().position(|attempt| attempt.request == Some(id)) else {
            return;
        };
        if payload.is_some() {
            (self.attempts[index].request, self.attempts[index].payload) = (None, payload);
            self.droplet_budget = (self.droplet_budget - 1.0).max(0.0);
        } else {
            self.attempts.swap_remove(index);
            self.is_plan_valid = false;
        }
    }

    pub(super) fn cancel_attempts(
        &mut self,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        is_obsolete: impl Fn(&PlannedDroplet) -> bool,
    ) {
        let attempts = self.attempts.extract_if(.., |attempt| is_obsolete(&attempt.droplet));
        for id in attempts.filter_map(|attempt| attempt.request) {
            fetcher.requests.cancel(id, actions);
        }
    }

    /// Plans if that is due, and requests planned droplets up to `free_bytes`. No plan exceeds `max_plan_bytes`.
    /// Returns the bytes requested.
    pub(super) fn request_droplets(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        session: &PeelSession,
        free_bytes: u64,
        max_plan_bytes: u64,
    ) -> u64 {
        let now = node.get_time();
        if free_bytes < session.map.symbol_bytes {
            // Waiting for memory is no failure of the holders.
            (self.progress_at, self.unplanned_since) = (now, None);
            return 0;
        }
        let is_on_time = self.unstarted.is_empty()
            && !are_holders_congested(fetcher)
            && self.unplanned_since.is_none()
            && self.iter_requests(fetcher).map(|pending| pending.lateness).max() == Some(Lateness::OnTime);
        if !self.is_plan_valid || !is_on_time && now >= self.replan_at {
            self.update_plan(
                node,
                peering,
                fetcher,
                actions,
                session,
                (max_plan_bytes / session.map.symbol_bytes.max(1)) as usize,
            );
        }
        let mut requested_bytes = 0;
        for (droplet, holder) in std::mem::take(&mut self.unstarted) {
            let is_admitted = requested_bytes + session.map.symbol_bytes <= free_bytes;
            if is_admitted
                && let Some(attempt) = self.start_attempt(node, fetcher, actions, session, &droplet, holder)
            {
                self.attempts.push(attempt);
                requested_bytes += session.map.symbol_bytes;
            } else {
                self.unstarted.push((droplet, holder));
            }
        }
        requested_bytes
    }

    /// Plans for as many of the first targets as `max_droplet_count` droplets reach, and dials the holders.
    fn update_plan(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        session: &PeelSession,
        max_droplet_count: usize,
    ) {
        let (now, epoch) = (node.get_time(), session.epoch);
        let holders = HolderTable::new(
            node,
            peering,
            fetcher,
            epoch,
            session.map.symbol_bytes,
            (now - self.oldest_targets.0).as_secs_f64(),
        );
        if self.unplanned_since.is_some() {
            self.planner.raise_max_degree();
        }
        self.planner.add_droplets(&holders);
        let is_cached = |symbol| session.symbols.contains_key(&symbol) || session.resolving.contains(&symbol);
        let select_source = |id, may_hedge| self.select_source(node, fetcher, &holders, id, may_hedge);
        let list_unstarted = |plan: &Option<Vec<PlannedDroplet>>, may_hedge| {
            Vec::from_iter(
                plan.iter()
                    .flatten()
                    .filter_map(|droplet| Some((droplet.clone(), select_source(droplet.id, may_hedge)?.1?))),
            )
        };
        let find_plan = |may_hedge| {
            let mut targets = &self.targets[..];
            let plan = loop {
                match self
                    .planner
                    .plan_droplets(targets, is_cached, |id| Some(select_source(id, may_hedge)?.0))
                {
                    Some(plan) if plan.len() <= max_droplet_count => break Some(plan),
                    Some(_) if targets.len() > 1 => targets = &targets[..targets.len() / 2],
                    _ => break None,
                }
            };
            (list_unstarted(&plan, may_hedge), plan, targets)
        };
        let ((mut unstarted, mut plan, mut targets), mut fallback) = (find_plan(true), Vec::new());
        let pending_count = self.iter_requests(fetcher).filter(|pending| is_awaited(pending)).count();
        let min_hedged_count =
            if holders.is_congested { MIN_CONGESTED_HEDGED_COUNT } else { MIN_HEDGED_COUNT };
        let request_count = pending_count + unstarted.len();
        let exceeds_limit = plan.is_none()
            || self.attempts.len() + unstarted.len() > max_droplet_count
            || !holders.is_congested && self.exceeds_budget(node, fetcher, unstarted.len());
        if pending_count > 0 && (exceeds_limit || request_count > min_hedged_count) {
            let unhedged = find_plan(false);
            if unhedged
                .1
                .as_ref()
                .is_some_and(|plan| exceeds_limit || request_count > MAX_HEDGED_FACTOR * plan.len())
            {
                (unstarted, plan, targets) = unhedged;
            }
        }
        if let Some(plan) = plan.as_ref().filter(|_| holders.is_congested) {
            let further_count = 1 + (now - self.oldest_targets.0).div_duration_f64(PLAN_INTERVAL) as usize;
            let get_cost = |id| Some(select_source(id, true)?.0);
            let is_trusted = |id| self.has_trusted_response(fetcher, id);
            let further_plans =
                self.planner.iter_further_plans(plan, targets, is_cached, get_cost, is_trusted);
            for further in further_plans.take(further_count).map(|plan| list_unstarted(&Some(plan), true)) {
                let new_count = unstarted.len() + further.len();
                if pending_count + new_count > min_hedged_count
                    || self.attempts.len() + new_count > max_droplet_count
                {
                    break;
                }
                unstarted.extend(further);
            }
        } else if !unstarted.is_empty() {
            let get_fallback_cost = |id| {
                Some(select_source(id, true)?.0)
                    .filter(|_| unstarted.iter().all(|(droplet, _)| droplet.id != id))
            };
            fallback =
                list_unstarted(&self.planner.plan_droplets(targets, is_cached, get_fallback_cost), true);
        }
        // A handshake costs about 1% of a droplet, and halves the time that a second attempt takes.
        for (_, holder) in unstarted.iter().chain(fallback.iter().take(MAX_FALLBACK_DIAL_COUNT)) {
            if let Holder { address: Some(address), needs_dial: true, .. } = *holder {
                peering.dial_holder(node.now, address, actions);
            }
        }
        // The attempts of earlier plans may still help, so they stay while they fit.
        if self.attempts.len() + unstarted.len() > max_droplet_count {
            self.cancel_attempts(fetcher, actions, |attempt| {
                plan.iter().flatten().all(|droplet| droplet.id != attempt.id)
            });
        }
        self.unplanned_since = plan.is_none().then(|| self.unplanned_since.unwrap_or(now));
        (self.unstarted, self.is_plan_valid) = (unstarted, true);
        self.replan_at =
            now + Duration::from_secs_f64(holders.typical_latency_s / 2.0).min(MAX_REPLAN_INTERVAL);
    }

    /// Returns the cost of obtaining a droplet, and the holder to ask unless an existing attempt is cheaper.
    /// Unless `may_hedge`, the delay of an awaited request costs nothing.
    fn select_source(
        &self,
        node: &NodeState,
        fetcher: &Fetcher,
        holders: &HolderTable,
        id: DropletId,
        may_hedge: bool,
    ) -> Option<(u32, Option<Holder>)> {
        let attempts = self.attempts.iter().filter(|attempt| attempt.droplet.id == id);
        let holder = holders.get_holder(id).filter(|holder| {
            attempts.clone().all(|attempt| attempt.sender.map(|(_, address)| address) != holder.address)
        });
        let attempt_costs = attempts.filter_map(|attempt| {
            let pending = attempt.request.and_then(|id| fetcher.requests.get(id));
            let Some(pending) = pending.filter(|pending| may_hedge || !is_awaited(pending)) else {
                return Some(1);
            };
            let remaining_s = pending.estimate_remaining_s(node.get_time());
            let delay_s = if holders.is_congested {
                // The estimates stem from other tiers of the holder's queue, so only the response itself tells.
                let age_s = pending.estimate_duration_s() - remaining_s;
                let wait_s = if pending.has_started() { remaining_s } else { age_s };
                LAGGING_TIME_FACTOR * wait_s * (holders.typical_latency_s / MAX_CONGESTED_LATENCY_S).max(1.0)
            } else if pending.lateness == Lateness::Lagging {
                LAGGING_TIME_FACTOR * remaining_s
            } else {
                remaining_s
            };
            (pending.lateness != Lateness::Overdue)
                .then(|| (1.0 + holders.compute_delay_cost(delay_s)).min(MAX_ATTEMPT_COST) as u32)
        });
        attempt_costs.map(|cost| (cost, None)).chain(holder.map(|holder| (holder.cost, Some(holder)))).min()
    }

    /// Returns `None` while the holder is being dialed, or while its trust window is full.
    fn start_attempt(
        &self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        session: &PeelSession,
        droplet: &PlannedDroplet,
        holder: Holder,
    ) -> Option<Attempt> {
        let (mut sender, mut request) = (None, None);
        if let Some(address) = holder.address {
            let (connection, _) = fetcher.peers.iter().find(|(_, peer)| {
                let is_holder = peer.info.address == address && peer.announcement.slice == droplet.id.slice;
                is_holder && peer.has_slice(session.epoch) && peer.can_take_request(node.get_time())
            })?;
            let message = Request::Droplet { epoch: session.epoch, droplet: droplet.id };
            let need = Need::new(Requester::Reads, Priority::Urgent, message, session.map.symbol_bytes);
            request = Some(fetcher.get_engine(node, actions).fetch_from(need, connection)?);
            sender = Some((connection, address));
        }
        Some(Attempt { droplet: droplet.clone(), sender, request, payload: None })
    }

    /// Starts a job for each received droplet with one unknown neighbor, and drops those that have none.
    pub(super) fn resolve_droplets(
        &mut self,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        session: &mut PeelSession,
    ) {
        self.cancel_attempts(fetcher, actions, |droplet| {
            session.iter_unknown(&droplet.neighbors).next().is_none()
        });
        self.attempts.retain_mut(|attempt| {
            let unknown = Vec::from_iter(session.iter_unknown(&attempt.droplet.neighbors));
            let is_ready =
                attempt.request.is_none() && unknown.len() == 1 && !session.resolving.contains(&unknown[0]);
            if is_ready {
                let response = attempt.sender.map(|(connection, _)| connection).zip(attempt.payload.take());
                session.verify_droplet(actions, attempt.droplet.id, response);
            }
            !is_ready
        });
    }
}

/// Whether the response is within its timeouts, which bound the delay that a silent or dripping holder causes.
fn is_awaited(pending: &PendingRequest) -> bool {
    pending.lateness != Lateness::Overdue && !pending.is_expired
}
