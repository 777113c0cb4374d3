//! Decides that the network has no further certificate of an interval, so that blocks may be delivered without one.
//!
//! That takes enough denials, and no claimant with waiting time left. A timeout alone never suffices.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::certificates::get_interval_heights;

use super::is_witness;
use super::sync::{Answer, CertificateSync};
use crate::address::Subnet;
use crate::fetch::Requester;
use crate::history::availability::has_unknown_peer;
use crate::peers::PeerInfo;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::message::Announcement;
use crate::witnesses::Votes;

/// The waiting time of each subnet, and that for further witnesses. A verified certificate restores its sender's.
const WAIT_BUDGET: Duration = Duration::from_secs(25);
/// That of all claimants together after a conclusive denial. A large network has new lying subnets without end.
const MINORITY_WAIT_BUDGET: Duration = Duration::from_secs(10);
const BUDGET_RENEWAL_INTERVAL: Duration = Duration::from_secs(600);
/// A longer time between two polls is a pause of this process, which is charged to no peer.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For this long after its first connection, a node's peers may be only those that answered first.
const FIRST_PEERS_TIME: Duration = Duration::from_secs(15);
/// Over 60% of the connections of a rebuild.
const MAX_REMEMBERED_CLAIMANT_COUNT: usize = 256;

/// What a delivery waits for although enough witnesses deny.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Budget {
    Subnet(Subnet),
    Minority,
    FurtherWitnesses,
}

/// Whether the network has further certificates of one interval, below `end_height`.
#[derive(Debug, Default)]
pub(super) struct Query {
    pub(super) end_height: u64,
    pub(super) started_at: Duration,
    pub(super) is_denied: bool,
    /// Whether the node waits for a peer that is not catching up, and counts those that it cannot connect to.
    needs_peer: bool,
    /// A claimant of each subnet, and its announced weight. A claimant that disconnects refutes nothing.
    claimants: BTreeMap<Subnet, (ConnectionId, PeerInfo, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Omissions {
    pub(super) queries: BTreeMap<u64, Query>,
    spent_times: BTreeMap<Budget, Duration>,
    renewed_at: Duration,
    polled_at: Duration,
    first_connected_at: Option<Duration>,
}

impl Omissions {
    pub(super) fn iter_open_queries(&self) -> impl Iterator<Item = (u64, &Query)> + Clone {
        self.queries.iter().filter(|entry| !entry.1.is_denied).map(|(&interval, query)| (interval, query))
    }

    /// Returns the height below which the network has no further certificate of `interval`. It starts a query unless one
    /// covers `height`.
    pub(super) fn find_denied_end(
        &mut self,
        context: &mut Context,
        sync: &CertificateSync,
        (interval, height): (u64, u64),
        needs_peer: bool,
    ) -> u64 {
        if self.queries.get(&interval).is_none_or(|query| query.is_denied && query.end_height <= height) {
            let end_height =
                get_interval_heights(interval).end.min(context.local.get_next_height().max(height + 1));
            let query = Query { end_height, started_at: context.get_time(), needs_peer, ..Query::default() };
            self.queries.insert(interval, query);
            self.review_query(context, sync, interval);
            context.requests.polls.schedule_poll(Requester::Certificates);
        }
        self.queries.get(&interval).filter(|query| query.is_denied).map_or(0, |query| query.end_height)
    }

    /// Restores the waiting time of a subnet that has supplied a certificate.
    pub(super) fn restore_budget(&mut self, subnet: Subnet) {
        self.spent_times.remove(&Budget::Subnet(subnet));
    }

    pub(super) fn poll(&mut self, context: &Context, sync: &CertificateSync) {
        let now = context.get_time();
        self.first_connected_at = context.peers.iter().next().map(|_| self.first_connected_at.unwrap_or(now));
        let elapsed = (now - std::mem::replace(&mut self.polled_at, now)).min(MAX_POLL_INTERVAL);
        let intervals = Vec::from_iter(self.iter_open_queries().map(|entry| entry.0));
        if intervals.is_empty() && now >= self.renewed_at + BUDGET_RENEWAL_INTERVAL {
            (self.spent_times, self.renewed_at) = (BTreeMap::new(), now);
        }
        let budgets = intervals.into_iter().flat_map(|interval| self.review_query(context, sync, interval));
        // A certificate that cannot be stored is no fault of its sender.
        for budget in
            BTreeSet::from_iter(budgets).into_iter().filter(|_| context.get_local_error(now).is_none())
        {
            *self.spent_times.entry(budget).or_default() += elapsed;
        }
    }

    /// Decides the query of `interval` if it can, and returns the budgets that pay for the wait.
    fn review_query(&mut self, context: &Context, sync: &CertificateSync, interval: u64) -> Vec<Budget> {
        let query = self.queries.get_mut(&interval).expect("`interval` has a query");
        let (mut witnesses, mut dissenters) = (Vec::new(), Vec::new());
        for (connection, peer) in context.peers.iter() {
            let answer = sync.get_answer(context, (connection, peer), query.end_height - 1);
            if answer != Answer::Denial {
                dissenters.push((Budget::Subnet(peer.info.subnet), answer));
            }
            let denies = answer == Answer::Denial && peer.announcement != Announcement::default();
            if !denies || is_witness(context, peer, interval) {
                witnesses.push((&peer.info, denies));
            }
            if answer.is_claim() && query.claimants.len() < MAX_REMEMBERED_CLAIMANT_COUNT {
                query.claimants.insert(
                    peer.info.subnet,
                    (connection, peer.info.clone(), peer.announcement.certificate_weight),
                );
            }
        }
        let keys = LazyCell::new(|| BTreeSet::from_iter(context.peers.iter().map(|(_, peer)| peer.info.key)));
        let departed = query.claimants.values().filter(|(connection, info, weight)| {
            *weight > context.local.certificates.total_weight
                && context.peers.get(*connection).is_none()
                && !keys.contains(&info.key)
        });
        witnesses.extend(departed.map(|(_, info, _)| (info, false)));
        witnesses.retain(|(info, _)| !info.is_introduced);

        let subnet_cap = context.config.max_holders_per_subnet;
        let has_time =
            |budget: &Budget, limit| self.spent_times.get(budget).is_none_or(|&spent| spent < limit);
        let drawn = witnesses.iter().filter(|(info, _)| info.is_outbound);
        if Votes::count_answers(subnet_cap, drawn.map(|&(info, denies)| (info.address.ip(), denies)))
            .is_conclusive()
        {
            let has_claim =
                dissenters.iter().any(|(budget, answer)| answer.is_claim() && has_time(budget, WAIT_BUDGET));
            query.is_denied = !has_claim || !has_time(&Budget::Minority, MINORITY_WAIT_BUDGET);
            return Vec::from_iter((!query.is_denied).then_some(Budget::Minority));
        }

        // Too few witnesses for the test: all that can be dialed decide, or if there is none, those that dialed in.
        let is_dialable = |info: &PeerInfo| info.is_outbound || context.peering.is_dialable(info.key);
        if !context.config.has_seeds || witnesses.iter().any(|(info, _)| is_dialable(info)) {
            witnesses.retain(|(info, _)| is_dialable(info));
        }
        let mut dissent =
            Vec::from_iter(witnesses.iter().map(|&(info, denies)| (info.address.ip(), !denies)));
        if query.needs_peer {
            dissent.extend(context.peering.iter_silent_addresses().map(|address| (address.ip(), true)));
        }
        if Votes::count_answers(subnet_cap, dissent.into_iter()).is_majority()
            || query.needs_peer
                && context.peers.iter().all(|(_, peer)| peer.is_syncing() || peer.info.is_introduced)
        {
            return Vec::new();
        }
        let is_starting =
            self.first_connected_at.is_none_or(|time| context.get_time() < time + FIRST_PEERS_TIME);
        let is_resolving = context.config.has_seeds && context.peering.is_resolving_seeds();
        if (is_starting || !dissenters.is_empty()) && (is_resolving || has_unknown_peer(context)) {
            dissenters.push((Budget::FurtherWitnesses, Answer::Unknown));
        }
        dissenters.retain(|(budget, _)| has_time(budget, WAIT_BUDGET));
        query.is_denied = dissenters.is_empty();
        dissenters.into_iter().filter(|entry| entry.1 != Answer::QueuedClaim).map(|entry| entry.0).collect()
    }
}
