//! Fetches some symbols of one epoch. All reads in the epoch share one plan.
//!
//! Every droplet of the plan is requested at once. One that arrives before its other neighbors waits here, so
//! each is checked against verified symbols only, and a false one names its sender exactly.

use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::{Buffer, DropletGraph, DropletId, SymbolIndex};

use super::cache::SymbolCache;
use super::holders::{DROPLET_COST, Holder, HolderHistory, HolderTable, list_holders};
use super::job::{ReadJob, ReadStep};
use super::planner::{PlannedDroplet, ReadPlanner};
use crate::context::Context;
use crate::ids::{ConnectionId, RequestId};
use crate::job::Job;
use crate::message::Request;
use crate::transfer::{Lateness, Requester};

/// The cost of waiting for one typical latency. A first plan saves bytes; after a failure it saves time.
const INITIAL_DELAY_COST: f64 = 1.0;
const URGENT_DELAY_COST: f64 = 8.0;
/// The cost of waiting for a late request, which any short alternative undercuts.
const LATE_COST: u32 = 20 * DROPLET_COST;
/// A request is late after one typical latency if it is expected to take this many more.
const LATE_FACTOR: f64 = 1.5;
/// Scheduling noise on the hosts, below which no request is late.
const LATE_MARGIN_S: f64 = 0.05;
/// The interval of new plans while a droplet of the plan waits for a dial or for a peer's window.
const REPLAN_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the dials ahead of need that one plan causes.
const MAX_FALLBACK_DIAL_COUNT: usize = 32;
/// How long a fetch may have no plan, in case the holders are only busy or not yet known.
const NO_PLAN_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a fetch may gain no symbol while it receives nothing.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
enum AttemptState {
    Requested {
        id: RequestId,
        sent_at: Duration,
        is_late: bool,
    },
    /// The payload is `None` for the node's own droplet.
    Waiting(Option<Buffer>),
}

#[derive(Debug)]
struct Attempt {
    droplet: PlannedDroplet,
    sender: Option<(ConnectionId, SocketAddr)>,
    state: AttemptState,
}

impl Attempt {
    fn is_late(&self) -> bool {
        matches!(self.state, AttemptState::Requested { is_late: true, .. })
    }

    fn get_request(&self) -> Option<RequestId> {
        if let AttemptState::Requested { id, .. } = self.state { Some(id) } else { None }
    }
}

pub(super) struct SymbolFetch {
    epoch: u64,
    symbol_bytes: u64,
    planner: ReadPlanner,
    targets: Vec<SymbolIndex>,
    /// The planned droplets that have no attempt yet.
    unstarted: Vec<PlannedDroplet>,
    attempts: Vec<Attempt>,
    delay_cost: f64,
    replan_at: Duration,
    unplanned_since: Option<Duration>,
    progress_at: Duration,
}

impl SymbolFetch {
    pub(super) fn new(now: Duration, epoch: u64, symbol_bytes: u64, graph: DropletGraph) -> Self {
        Self {
            epoch,
            symbol_bytes,
            planner: ReadPlanner::new(graph),
            targets: Vec::new(),
            unstarted: Vec::new(),
            attempts: Vec::new(),
            delay_cost: INITIAL_DELAY_COST,
            replan_at: now,
            unplanned_since: None,
            progress_at: now,
        }
    }

    /// Replaces the symbols that the reads lack.
    pub(super) fn set_targets(&mut self, targets: Vec<SymbolIndex>) {
        if targets.iter().any(|target| !self.targets.contains(target)) {
            (self.replan_at, self.delay_cost) = (Duration::ZERO, INITIAL_DELAY_COST);
        }
        self.targets = targets;
    }

    /// The symbols that planned droplets depend on or resolve, which must stay in the cache.
    pub(super) fn iter_pinned_symbols(&self) -> impl Iterator<Item = SymbolIndex> {
        let droplets = self.attempts.iter().map(|attempt| &attempt.droplet).chain(&self.unstarted);
        droplets.flat_map(|droplet| droplet.neighbors.iter().copied())
    }

    pub(super) fn get_attempt_bytes(&self) -> u64 {
        self.attempts.len() as u64 * self.symbol_bytes
    }

    /// Whether peeling from the known holders does not work, so that the epoch must be rebuilt whole.
    pub(super) fn has_failed(&self, context: &Context) -> bool {
        let now = context.get_time();
        let is_receiving =
            (self.attempts.iter().filter_map(|attempt| context.requests.get(attempt.get_request()?)))
                .any(|pending| pending.lateness != Lateness::Overdue);
        self.unplanned_since.is_some_and(|since| now >= since + NO_PLAN_TIMEOUT)
            || (now >= self.progress_at + PROGRESS_TIMEOUT && !is_receiving)
    }

    pub(super) fn note_progress(&mut self, now: Duration) {
        self.progress_at = now;
    }

    pub(super) fn note_failure(&mut self) {
        (self.replan_at, self.delay_cost) = (Duration::ZERO, URGENT_DELAY_COST);
    }

    /// Ends the request `id`, with `payload` if it was answered.
    pub(super) fn handle_response(
        &mut self,
        id: RequestId,
        payload: Option<Buffer>,
        history: &mut HolderHistory,
    ) {
        let Some(index) = self.attempts.iter().position(|attempt| attempt.get_request() == Some(id)) else {
            return;
        };
        if payload.is_some() {
            self.attempts[index].state = AttemptState::Waiting(payload);
            return;
        }
        if let Some((_, address)) = self.attempts.swap_remove(index).sender {
            history.record_failure(address);
        }
        self.note_failure();
    }

    pub(super) fn cancel_requests(&self, context: &mut Context) {
        for id in self.attempts.iter().filter_map(Attempt::get_request) {
            context.requests.cancel(id, &mut context.actions);
        }
    }

    pub(super) fn mark_late_requests(&mut self, context: &Context, history: &mut HolderHistory) {
        let now = context.get_time();
        let typical_s = context.peers.typical.get_latency_s(self.symbol_bytes) + LATE_MARGIN_S;
        let mut has_late_request = false;
        for attempt in &mut self.attempts {
            if let AttemptState::Requested { id, sent_at, is_late: is_late @ false } = &mut attempt.state
                && let Some(pending) = context.requests.get(*id)
                && let Some((_, address)) = attempt.sender
                && ((now - *sent_at).as_secs_f64() > typical_s
                    && pending.estimate_remaining_s(now) > LATE_FACTOR * typical_s
                    || pending.lateness == Lateness::Overdue)
            {
                (*is_late, has_late_request) = (true, true);
                history.record_failure(address);
            }
        }
        if has_late_request {
            self.note_failure();
        }
    }

    /// Plans if that is due, and requests planned droplets up to `free_bytes`. No plan exceeds `max_plan_bytes`.
    pub(super) fn request_droplets(
        &mut self,
        context: &mut Context,
        (cache, history): (&SymbolCache, &HolderHistory),
        mut free_bytes: u64,
        max_plan_bytes: u64,
    ) {
        let now = context.get_time();
        if free_bytes < self.symbol_bytes {
            // Waiting for memory is no failure of the holders.
            (self.progress_at, self.unplanned_since) = (now, None);
            return;
        }
        let is_idle = self.attempts.iter().all(|attempt| attempt.is_late());
        let is_plan_due = now >= self.replan_at;
        if !is_plan_due && self.unstarted.is_empty() {
            if is_idle {
                self.replan_at = self.replan_at.min(now + REPLAN_INTERVAL);
            }
            return;
        }
        let holders = list_holders(context, history, self.epoch, self.symbol_bytes, self.delay_cost);
        if is_plan_due {
            // A handshake costs about 1% of a droplet, and halves the time that a second attempt takes.
            for droplet in self.plan_droplets(now, cache, &holders, max_plan_bytes) {
                if let Some(&(_, Holder::Known(address))) = holders.get(&droplet.id.slice) {
                    context.peering.dial_holder(context.now, address, &mut context.actions);
                }
            }
        }
        for droplet in std::mem::take(&mut self.unstarted) {
            let holder = holders.get(&droplet.id.slice).filter(|_| free_bytes >= self.symbol_bytes);
            match holder.and_then(|&(_, holder)| self.start_attempt(context, &droplet, holder)) {
                Some(attempt) => {
                    self.attempts.push(attempt);
                    free_bytes -= self.symbol_bytes;
                }
                None => self.unstarted.push(droplet),
            }
        }
        if is_plan_due {
            let is_settled = self.unstarted.is_empty() && self.unplanned_since.is_none();
            self.replan_at = if is_settled { Duration::MAX } else { now + REPLAN_INTERVAL };
        }
    }

    /// Replaces `unstarted`, and returns the plan that would follow if all of those droplets failed.
    fn plan_droplets(
        &mut self,
        now: Duration,
        cache: &SymbolCache,
        holders: &HolderTable,
        max_plan_bytes: u64,
    ) -> Vec<PlannedDroplet> {
        holders.keys().for_each(|&slice| self.planner.add_slice(slice));
        let is_cached =
            |symbol| cache.contains((self.epoch, symbol)) || cache.resolving.contains(&(self.epoch, symbol));
        // What a new request would cost, and what it costs to rely on an earlier one.
        let get_request_cost = |id: DropletId| {
            let &(cost, holder) = holders.get(&id.slice)?;
            let is_asked = self.iter_attempts(id).any(|attempt| {
                attempt.sender.is_some_and(|(connection, _)| holder == Holder::Connected(connection))
            });
            (!is_asked).then_some(cost)
        };
        let get_attempt_cost =
            |id| self.iter_attempts(id).map(|attempt| if attempt.is_late() { LATE_COST } else { 1 }).min();
        let get_cost = |id| get_request_cost(id).into_iter().chain(get_attempt_cost(id)).min();
        let plan = (self.planner.plan_droplets(&self.targets, is_cached, get_cost))
            .filter(|droplets| droplets.len() as u64 * self.symbol_bytes <= max_plan_bytes);
        let unplanned_since = plan.is_none().then(|| self.unplanned_since.unwrap_or(now));
        let mut unstarted = plan.unwrap_or_default();
        unstarted.retain(|droplet| get_attempt_cost(droplet.id) != get_cost(droplet.id));
        let get_fallback_cost =
            |id| get_cost(id).filter(|_| unstarted.iter().all(|droplet| droplet.id != id));
        let mut fallback = Vec::new();
        if !unstarted.is_empty() {
            fallback =
                self.planner.plan_droplets(&self.targets, is_cached, get_fallback_cost).unwrap_or_default();
            fallback.truncate(MAX_FALLBACK_DIAL_COUNT);
        }
        (self.unstarted, self.unplanned_since) = (unstarted, unplanned_since);
        fallback
    }

    fn iter_attempts(&self, id: DropletId) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(move |attempt| attempt.droplet.id == id)
    }

    /// Returns `None` while the holder is being dialed, or while its window is full.
    fn start_attempt(
        &self,
        context: &mut Context,
        droplet: &PlannedDroplet,
        holder: Holder,
    ) -> Option<Attempt> {
        let (sender, state) = match holder {
            Holder::Own => (None, AttemptState::Waiting(None)),
            Holder::Known(address) => {
                context.peering.dial_holder(context.now, address, &mut context.actions);
                return None;
            }
            Holder::Connected(connection) => {
                let (peer, sent_at) = (context.peers.get(connection)?, context.get_time());
                peer.can_take_request(sent_at).then_some(())?;
                let sender = (connection, peer.info.address);
                let request = Request::Droplet { epoch: self.epoch, droplet: droplet.id };
                let id = context.send_request(connection, Requester::Reads, request, self.symbol_bytes);
                (Some(sender), AttemptState::Requested { id, sent_at, is_late: false })
            }
        };
        Some(Attempt { droplet: droplet.clone(), sender, state })
    }

    /// Starts a job for each waiting droplet with one unknown neighbor, and drops those that have none.
    pub(super) fn resolve_droplets(&mut self, context: &mut Context, cache: &mut SymbolCache) {
        let epoch = self.epoch;
        self.attempts.retain_mut(|attempt| {
            let AttemptState::Waiting(payload) = &mut attempt.state else { return true };
            let neighbors = attempt.droplet.neighbors.iter().copied();
            let unknown: Vec<_> =
                neighbors.filter(|&symbol| !cache.contains((epoch, symbol))).take(2).collect();
            match unknown[..] {
                [] => false,
                [symbol] if cache.resolving.insert((epoch, symbol)) => {
                    let source = attempt.sender.map(|(connection, _)| connection);
                    let step = ReadStep { epoch, droplet: attempt.droplet.id, symbol, source };
                    context.actions.run_job(Job::Read(ReadJob::Resolve { step, payload: payload.take() }));
                    false
                }
                _ => true,
            }
        });
    }
}
