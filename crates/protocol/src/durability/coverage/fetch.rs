//! Fetches only the symbols that one epoch's repair droplets contain, by a partial peel.

use std::collections::{BTreeMap, BTreeSet};

use cistern_code::{
    DecodeEvent, DegreeClass, DropletGraph, DropletId, DropletIndex, PeelGraph, PlanStep, SymbolIndex,
};

use crate::context::Context;
use crate::ids::{ConnectionId, RequestId};
use crate::message::Request;
use crate::transfer::{PendingRequest, Requester};

/// The most droplets that are requested or being verified. It keeps the queue in front of new blocks short.
const MAX_ATTEMPT_COUNT: usize = 8;
/// The planner's cost of a droplet, by what its holder has shown. A third of the unproven holders may lie.
const PROVEN_COST: u32 = 2;
const UNPROVEN_COST: u32 = 3;
const SUSPECT_COST: u32 = 32;

/// What [`SymbolFetch::request_droplets`] found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FetchProgress {
    Running,
    /// The decoder has every target.
    Complete,
    /// Peeling from the remaining holders does not reach every target.
    Unreachable,
}

#[derive(Debug)]
struct Attempt {
    droplet: DropletIndex,
    /// `None` once the response is with the decoder.
    request: Option<RequestId>,
}

#[derive(Debug)]
pub(super) struct SymbolFetch {
    epoch: u64,
    targets: Vec<SymbolIndex>,
    peel: PeelGraph,
    /// The holder and id of each droplet of `peel`.
    offers: Vec<(ConnectionId, DropletId)>,
    /// `None` after a failure, until the next plan.
    steps: Option<Vec<PlanStep>>,
    /// A holder has one attempt at a time.
    attempts: BTreeMap<ConnectionId, Attempt>,
    /// The holders that lied, refused or were overdue. Each costs this fetch at most one request.
    failed_holders: BTreeSet<ConnectionId>,
    pub(super) requested_bytes: u64,
}

/// Lists the sparse droplets of `epoch` that connected peers claim.
pub(super) fn list_offers(context: &Context, epoch: u64) -> Vec<(ConnectionId, DropletId)> {
    let holders = context.peers.iter().filter(|(_, peer)| peer.has_slice(epoch));
    let offers = holders.flat_map(|(connection, peer)| {
        let repair_droplets = context.repair_lists.get_droplets(epoch, connection).iter().copied();
        let droplets = DropletId::list_slice(peer.announcement.slice).chain(repair_droplets);
        droplets.map(move |droplet| (connection, droplet))
    });
    offers.filter(|(_, droplet)| droplet.get_class() != DegreeClass::Dense).collect()
}

impl SymbolFetch {
    pub(super) fn new(
        epoch: u64,
        graph: &DropletGraph,
        offers: Vec<(ConnectionId, DropletId)>,
        targets: Vec<SymbolIndex>,
    ) -> Self {
        let mut peel = PeelGraph::new(graph.get_symbol_count());
        offers.iter().for_each(|&(_, droplet)| _ = peel.add_droplet(&graph.get_neighbors(droplet)));
        let (attempts, failed_holders) = Default::default();
        Self { epoch, targets, peel, offers, steps: None, attempts, failed_holders, requested_bytes: 0 }
    }

    /// Returns whether the response was still expected, and so must go to the decoder.
    pub(super) fn accept_response(&mut self, pending: &PendingRequest) -> bool {
        let attempt = self.attempts.get_mut(&pending.connection);
        attempt.is_some_and(|attempt| attempt.request.take_if(|id| *id == pending.id).is_some())
    }

    pub(super) fn handle_failure(&mut self, pending: &PendingRequest) {
        if self.accept_response(pending) {
            self.exclude_holder(pending.connection);
        }
    }

    pub(super) fn handle_decoded(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        events: &[DecodeEvent],
    ) {
        match events.first() {
            Some(&DecodeEvent::Resolved { symbol, .. }) => self.peel.mark_known(symbol, |_| {}),
            Some(DecodeEvent::Redundant { .. }) => {}
            Some(&DecodeEvent::Rejected { droplet, .. }) => {
                context.ban_droplet_sender(source, self.epoch, droplet);
                return self.exclude_holder(source);
            }
            _ => return self.exclude_holder(source),
        }
        self.attempts.remove(&source);
        // The bytes are no progress of a rebuild, but the holder is proven for the next epochs.
        context.credit_peer(source, 0);
    }

    fn exclude_holder(&mut self, holder: ConnectionId) {
        self.attempts.remove(&holder);
        self.failed_holders.insert(holder);
        self.steps = None;
    }

    /// Requests the planned droplets that can be verified on arrival.
    pub(super) fn request_droplets(&mut self, context: &mut Context, symbol_bytes: u64) -> FetchProgress {
        if self.targets.iter().all(|&symbol| self.peel.is_known(symbol)) {
            return FetchProgress::Complete;
        }
        let Some(steps) = self.steps.take().or_else(|| self.plan_steps(context)) else {
            return FetchProgress::Unreachable;
        };
        for step in &steps {
            if self.attempts.len() >= MAX_ATTEMPT_COUNT || !context.requests.has_capacity() {
                break;
            }
            let (holder, droplet) = self.offers[step.droplet as usize];
            if self.peel.get_singleton(step.droplet).is_none() || self.attempts.contains_key(&holder) {
                continue;
            }
            if self.get_cost(context, step.droplet).is_none() {
                // The holder has left or is busy, so the next call plans again.
                return FetchProgress::Running;
            }
            let request = Request::Droplet { epoch: self.epoch, droplet };
            let id = context.send_request(holder, Requester::Coverage, request, symbol_bytes);
            self.attempts.insert(holder, Attempt { droplet: step.droplet, request: Some(id) });
            self.requested_bytes += symbol_bytes;
        }
        self.steps = Some(steps);
        FetchProgress::Running
    }

    fn plan_steps(&self, context: &Context) -> Option<Vec<PlanStep>> {
        let plan = self.peel.plan_peel(Some(&self.targets), |droplet| self.get_cost(context, droplet));
        plan.is_complete.then_some(plan.steps)
    }

    /// Returns `None` if the droplet cannot be requested.
    fn get_cost(&self, context: &Context, droplet: DropletIndex) -> Option<u32> {
        let (holder, _) = self.offers[droplet as usize];
        if self.attempts.get(&holder).is_some_and(|attempt| attempt.droplet == droplet) {
            return Some(0);
        }
        let peer = context.peers.get(holder).filter(|_| !self.failed_holders.contains(&holder))?;
        peer.is_responsive(context.get_time()).then_some(match peer.is_on_probation() {
            _ if peer.is_suspect() => SUSPECT_COST,
            true => UNPROVEN_COST,
            false => PROVEN_COST,
        })
    }

    pub(super) fn cancel_requests(&self, context: &mut Context) {
        let ids = self.attempts.values().filter_map(|attempt| attempt.request);
        ids.for_each(|id| context.requests.cancel(id, &mut context.actions));
    }
}
