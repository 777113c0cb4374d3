//! Decides that the network has no further certificate of an interval, so that blocks may be delivered without one.
//!
//! That takes enough denials, and no claimant with waiting time left. A timeout alone never suffices.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::certificates::{get_interval, get_interval_heights};

use super::sync::{Answer, CertificateSync, claims_more};
use super::{is_witness, shares_branch};
use crate::address::Subnet;
use crate::fetch::{Peer, Requester};
use crate::history::availability::has_unknown_peer;
use crate::peers::PeerInfo;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::message::Announcement;
use crate::witnesses::Votes;

/// The waiting time of each subnet, and that for further witnesses. An awaited certificate restores its sender's.
pub(super) const WAIT_BUDGET: Duration = Duration::from_secs(25);
/// That of all claimants together after a conclusive denial. A large network has new lying subnets without end.
const MINORITY_WAIT_BUDGET: Duration = Duration::from_secs(10);
/// That of all outvoted peers with a lower weight. One subnet, and one query, spends at most `MINORITY_WAIT_BUDGET` of it.
const LOWER_WEIGHTS_WAIT_BUDGET: Duration = Duration::from_secs(30);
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
    /// Outvoted peers with fewer certificates, which may be other ones. They are common, so they must not spend `Minority`.
    LowerWeights,
    /// The part of `LowerWeights` that one subnet has spent. No background fetch soon replaces the wait for such a peer.
    LowerSubnet(Subnet),
    FurtherWitnesses,
    /// It replaces the others while shards arrive, since none is verified before there are 64. The survey sets its limit.
    Shards,
}

impl Budget {
    fn has_time(&self, spent_times: &BTreeMap<Self, Duration>) -> bool {
        let limit = match self {
            Self::Minority | Self::LowerSubnet(_) => MINORITY_WAIT_BUDGET,
            Self::LowerWeights => LOWER_WEIGHTS_WAIT_BUDGET,
            _ => WAIT_BUDGET,
        };
        spent_times.get(self).is_none_or(|&spent| spent < limit)
    }
}

/// Who waits for a certificate. The denial that suffices for a read does not suffice for the node's own output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Consumer {
    Read,
    Output,
}

/// Whether the network has further certificates of one interval, below `end_height`.
#[derive(Debug, Default)]
pub(super) struct Query {
    pub(super) end_height: u64,
    pub(super) started_at: Duration,
    pub(super) is_denied: bool,
    /// Whether only the time for the certificates of a [new batch](super::new_batches) keeps it from being denied.
    pub(super) is_suspended: bool,
    /// Whether the node waits for a peer that is not catching up, and counts those that it cannot connect to.
    needs_peer: bool,
    /// Whether it also waits for the seeds that it has not reached, for whatever reason.
    awaits_seeds: bool,
    /// Since when the denials have passed the sequential test.
    conclusive_since: Option<Duration>,
    /// The part of each budget that was spent on this query. A certificate of a later interval does not restore it.
    spent_times: BTreeMap<Budget, Duration>,
    claimants: Claimants,
    /// The subnets of the witnesses that have denied it at any time.
    denier_subnets: BTreeSet<Subnet>,
    /// The connected witnesses that voted for the denial at the last review.
    denier_connections: BTreeSet<ConnectionId>,
}

/// A claimant of each subnet, and its announced weight. A claimant that disconnects refutes nothing.
#[derive(Debug, Default)]
struct Claimants(BTreeMap<Subnet, (ConnectionId, PeerInfo, u64)>);

impl Claimants {
    fn add_peer(&mut self, connection: ConnectionId, peer: &Peer) {
        if self.0.len() < MAX_REMEMBERED_CLAIMANT_COUNT {
            self.0.insert(
                peer.info.subnet,
                (connection, peer.info.clone(), peer.announcement.certificate_weight),
            );
        }
    }

    /// Those that have left with certificates which the node still lacks.
    fn list_departed(&self, context: &Context) -> Vec<&PeerInfo> {
        let keys = LazyCell::new(|| BTreeSet::from_iter(context.peers.iter().map(|(_, peer)| peer.info.key)));
        let departed = self.0.values().filter(|(connection, info, weight)| {
            *weight > context.local.certificates.total_weight
                && context.peers.get(*connection).is_none()
                && !keys.contains(&info.key)
        });
        departed.map(|claimant| &claimant.1).collect()
    }
}

#[derive(Debug, Default)]
pub(super) struct Omissions {
    pub(super) queries: BTreeMap<(u64, Consumer), Query>,
    /// Seeds may leave once the output has reached the tip, so only the queries before that await them.
    pub(super) has_reached_tip: bool,
    /// Whether the node is a follower that had headers at its start.
    pub(super) has_resumed: bool,
    /// Whether the node may lack certificates of peers that it cannot reach, so that a read needs a peer too.
    pub(super) is_isolated: bool,
    /// The drawn claimants of a full rebuild. They may leave before its output reaches their certificates.
    rebuild_claimants: Claimants,
    spent_times: BTreeMap<Budget, Duration>,
    renewed_at: Duration,
    polled_at: Duration,
    first_connected_at: Option<Duration>,
}

impl Omissions {
    pub(super) fn iter_open_queries(&self) -> impl Iterator<Item = (u64, &Query)> + Clone {
        self.queries.iter().filter(|entry| !entry.1.is_denied).map(|(key, query)| (key.0, query))
    }

    /// Returns the height below which the network has no further certificate of `interval`. It starts a query unless one
    /// covers `height`.
    pub(super) fn find_denied_end(
        &mut self,
        context: &mut Context,
        sync: &mut CertificateSync,
        (interval, height): (u64, u64),
        consumer: Consumer,
    ) -> u64 {
        let key = (interval, consumer);
        if self.queries.get(&key).is_none_or(|query| query.is_denied && query.end_height <= height) {
            let end_height =
                get_interval_heights(interval).end.min(context.local.get_next_height().max(height + 1));
            let needs_peer = consumer == Consumer::Output && context.config.has_seeds;
            let (started_at, awaits_seeds) = (context.get_time(), needs_peer && !self.has_reached_tip);
            self.queries
                .insert(key, Query { end_height, started_at, needs_peer, awaits_seeds, ..Query::default() });
            sync.expire_lower_indexes(context);
            self.review_query(context, sync, key);
            context.requests.polls.schedule_poll(Requester::Certificates);
        }
        let query = &self.queries[&key];
        if query.is_suspended {
            // The denial stands for the heights below the batch.
            let heights = get_interval_heights(interval).start..query.end_height;
            return sync.new_batches.find_first_height(heights).unwrap_or(0);
        }
        if query.is_denied { query.end_height } else { 0 }
    }

    /// Takes an awaited certificate of `height`, which `subnet` was asked for at `requested_at`. It overrules the
    /// denials from its interval on, since a peer supplies intervals in order, and restores the sender's waiting time.
    pub(super) fn restore_budget(&mut self, subnet: Subnet, height: u64, requested_at: Duration) {
        let interval = get_interval(height);
        // Nobody has denied the certificate of a block that is newer than the query.
        let queries =
            self.queries.iter().filter(|(key, query)| key.0 == interval && height < query.end_height);
        // The supplies of the majority must not pay for the claims of liars.
        let is_minority =
            queries.clone().any(|(_, query)| query.conclusive_since.is_some_and(|time| time <= requested_at));
        // A witness that had denied it has it from another node, which may be any of the claimants.
        let is_relayed = queries.clone().any(|(_, query)| query.denier_subnets.contains(&subnet));
        let is_kept = |budget: &Budget| match *budget {
            Budget::Subnet(other) => other != subnet && !is_relayed,
            Budget::Minority | Budget::LowerWeights | Budget::LowerSubnet(_) => !is_minority,
            Budget::FurtherWitnesses => true,
            Budget::Shards => false,
        };
        self.spent_times.retain(|budget, _| is_kept(budget));
        for (_, query) in self.queries.range_mut((interval, Consumer::Read)..) {
            query.spent_times.retain(|budget, _| is_kept(budget));
            (query.is_denied, query.is_suspended) = (false, false);
        }
    }

    /// Whether a query of `interval` has waited for claimants that the witnesses had outvoted.
    pub(super) fn has_spent_budget(&self, interval: u64) -> bool {
        self.queries.iter().any(|(key, query)| key.0 == interval && !query.spent_times.is_empty())
    }

    pub(super) fn clear_denials(&mut self) {
        *self =
            Self { has_reached_tip: self.has_reached_tip, has_resumed: self.has_resumed, ..Self::default() };
    }

    /// Whether a claim from `subnet` would still delay a block.
    pub(super) fn has_waiting_time(&self, subnet: Subnet) -> bool {
        [Budget::Subnet(subnet), Budget::Minority].iter().all(|budget| budget.has_time(&self.spent_times))
    }

    /// Returns the time that it charged to the arrival of shards, whose total may reach `shard_budget`.
    pub(super) fn poll(
        &mut self,
        context: &Context,
        sync: &CertificateSync,
        shard_budget: Duration,
    ) -> Duration {
        let now = context.get_time();
        self.first_connected_at = context.peers.iter().next().map(|_| self.first_connected_at.unwrap_or(now));
        let elapsed = (now - std::mem::replace(&mut self.polled_at, now)).min(MAX_POLL_INTERVAL);
        if context.config.is_full_rebuild && !self.has_reached_tip {
            let claimants =
                context.peers.iter().filter(|(_, peer)| peer.info.is_outbound && claims_more(context, peer));
            claimants.for_each(|(connection, peer)| self.rebuild_claimants.add_peer(connection, peer));
        }
        let open_queries = self.queries.iter().filter(|entry| !entry.1.is_denied);
        let keys = Vec::from_iter(open_queries.map(|entry| *entry.0));
        if keys.is_empty() && now >= self.renewed_at + BUDGET_RENEWAL_INTERVAL {
            (self.spent_times, self.renewed_at) = (BTreeMap::new(), now);
        }
        // A certificate that cannot be stored is no fault of its sender.
        let elapsed = if context.get_local_error(now).is_none() { elapsed } else { Duration::ZERO };
        let spent_shard_time = self.spent_times.get(&Budget::Shards).copied().unwrap_or_default();
        let mut charged_budgets = BTreeSet::new();
        for key in keys {
            // No honest node prunes an unsealed interval, so forged shards must not hold a follower for longer.
            let is_sealed = get_interval_heights(key.0).end <= context.local.get_unsealed_heights().start;
            let awaits_shards =
                spent_shard_time < shard_budget && (is_sealed || Budget::Shards.has_time(&self.spent_times));
            let budgets = self.review_query(context, sync, key).into_iter();
            let budgets = BTreeSet::from_iter(
                budgets.map(|budget| if awaits_shards { Budget::Shards } else { budget }),
            );
            let query = self.queries.get_mut(&key).expect("`key` has a query");
            budgets.iter().for_each(|&budget| *query.spent_times.entry(budget).or_default() += elapsed);
            charged_budgets.extend(budgets);
        }
        for &budget in &charged_budgets {
            *self.spent_times.entry(budget).or_default() += elapsed;
        }
        let shard_time = if charged_budgets.contains(&Budget::Shards) { elapsed } else { Duration::ZERO };
        // A long wait must not shorten the time until liars can cause the next one.
        self.renewed_at += shard_time;
        shard_time
    }

    /// Decides the query of `key` if it can, and returns the budgets that pay for the wait.
    fn review_query(
        &mut self,
        context: &Context,
        sync: &CertificateSync,
        key: (u64, Consumer),
    ) -> Vec<Budget> {
        let budgets = self.count_denials(context, sync, key);
        let query = self.queries.get_mut(&key).expect("`key` has a query");
        let heights = get_interval_heights(key.0).start..query.end_height;
        query.is_suspended = query.is_denied && sync.new_batches.overlaps_heights(heights);
        if query.is_suspended {
            (query.is_denied, query.started_at) = (false, context.get_time());
        }
        budgets
    }

    /// Like [`Self::review_query`], by the answers of the peers alone.
    fn count_denials(
        &mut self,
        context: &Context,
        sync: &CertificateSync,
        key: (u64, Consumer),
    ) -> Vec<Budget> {
        let (interval, query) = (key.0, self.queries.get_mut(&key).expect("`key` has a query"));
        let (mut witnesses, mut dissenters) = (Vec::new(), Vec::new());
        let mut needs_settled_denier =
            sync.backlog.needs_settled_denier(context.get_time(), query.end_height);
        let earlier_deniers = std::mem::take(&mut query.denier_connections);
        for (connection, peer) in context.peers.iter().filter(|(_, peer)| shares_branch(peer)) {
            let answer = sync.get_answer(context, (connection, peer), query.end_height - 1);
            if answer != Answer::Denial {
                dissenters.push((Budget::Subnet(peer.info.subnet), answer));
            }
            let denies = answer == Answer::Denial && peer.announcement != Announcement::default();
            needs_settled_denier &= !denies || !sync.backlog.is_settled(peer);
            if !denies || is_witness(context, peer, interval) {
                // Each certificate that a peer fetches from this node voids its answer. While its weight is the lower one,
                // it keeps its vote, and is awaited as a dissenter.
                let keeps_vote = earlier_deniers.contains(&connection)
                    && is_witness(context, peer, interval)
                    && peer.announcement.certificate_weight < context.local.certificates.total_weight;
                witnesses.push((&peer.info, denies || keeps_vote));
                query.denier_connections.extend((denies || keeps_vote).then_some(connection));
                if denies && query.denier_subnets.len() < MAX_REMEMBERED_CLAIMANT_COUNT {
                    query.denier_subnets.insert(peer.info.subnet);
                }
            }
            if answer.is_claim() {
                query.claimants.add_peer(connection, peer);
            }
        }
        if needs_settled_denier {
            return Vec::new();
        }
        witnesses.extend(query.claimants.list_departed(context).into_iter().map(|info| (info, false)));
        witnesses.retain(|(info, _)| !info.is_introduced);

        let subnet_cap = context.config.max_holders_per_subnet;
        let has_time =
            |budget: &Budget| budget.has_time(&self.spent_times) && budget.has_time(&query.spent_times);
        let drawn = witnesses.iter().filter(|(info, _)| info.is_outbound);
        if Votes::count_answers(subnet_cap, drawn.map(|&(info, denies)| (info.address.ip(), denies)))
            .is_conclusive()
        {
            dissenters.retain(|(budget, _)| has_time(budget));
            let awaits_lower_weights = has_time(&Budget::LowerWeights)
                && query
                    .spent_times
                    .get(&Budget::LowerWeights)
                    .is_none_or(|&time| time < MINORITY_WAIT_BUDGET);
            let budgets = dissenters.iter().filter_map(|&(budget, answer)| match budget {
                Budget::Subnet(subnet) if !answer.is_claim() => {
                    awaits_lower_weights.then_some(Budget::LowerSubnet(subnet))
                }
                _ => Some(Budget::Minority),
            });
            let seed_budgets =
                if query.awaits_seeds { list_unheard_seed_budgets(context) } else { Vec::new() };
            let mut budgets = Vec::from_iter(budgets.chain(seed_budgets).filter(has_time));
            if budgets.iter().any(|budget| matches!(budget, Budget::LowerSubnet(_))) {
                budgets.push(Budget::LowerWeights);
            }
            query.is_denied = budgets.is_empty();
            query.conclusive_since.get_or_insert(context.get_time());
            return budgets;
        }
        query.conclusive_since = None;

        // Too few witnesses for the test: all that can be dialed decide, or if there is none, those that dialed in.
        let is_dialable = |info: &PeerInfo| info.is_outbound || context.peering.is_dialable(info.key);
        if !context.config.has_seeds || witnesses.iter().any(|(info, _)| is_dialable(info)) {
            witnesses.retain(|(info, _)| is_dialable(info));
        }
        let mut dissent =
            Vec::from_iter(witnesses.iter().map(|&(info, denies)| (info.address.ip(), !denies)));
        let (mut silent_addresses, mut unresolved_count) = (BTreeSet::new(), 0);
        if query.needs_peer {
            silent_addresses.extend(context.peering.iter_silent_addresses());
        }
        if query.awaits_seeds {
            let seeds = context.peering.list_unreached_seeds();
            let budgets = seeds.iter().map(|seed| Budget::Subnet(Subnet::from_ip(seed.ip())));
            dissenters.extend(budgets.map(|budget| (budget, Answer::Unknown)));
            let claimants = self.rebuild_claimants.list_departed(context).into_iter();
            let claimants = claimants.filter(|info| !context.peering.is_banned(info.key));
            silent_addresses.extend(claimants.map(|info| info.address));
            // A follower must outlive its seeds, whereas a rebuild can be repeated with other ones.
            if context.config.is_full_rebuild && !self.has_resumed {
                silent_addresses.extend(seeds);
                unresolved_count = context.peering.count_unresolved_seeds();
            }
        }
        dissent.extend(silent_addresses.into_iter().map(|address| (address.ip(), true)));
        if Votes::count_answers(subnet_cap, dissent.into_iter()).add_agreeing(unresolved_count).is_majority()
            || (query.needs_peer || self.is_isolated)
                && context
                    .peers
                    .iter()
                    .all(|(_, peer)| peer.is_syncing() || peer.info.is_introduced || !shares_branch(peer))
        {
            return Vec::new();
        }
        let is_starting =
            self.first_connected_at.is_none_or(|time| context.get_time() < time + FIRST_PEERS_TIME);
        let is_resolving = context.config.has_seeds && context.peering.is_resolving_seeds();
        if (is_starting || !dissenters.is_empty()) && (is_resolving || has_unknown_peer(context)) {
            dissenters.push((Budget::FurtherWitnesses, Answer::Unknown));
        }
        dissenters.retain(|(budget, _)| has_time(budget));
        query.is_denied = dissenters.is_empty();
        dissenters.into_iter().filter(|entry| entry.1 != Answer::QueuedClaim).map(|entry| entry.0).collect()
    }
}

/// The budgets of the seeds that have not announced, if those are most seeds by address or by name. The witnesses are
/// then no random draw, since a lying seed may have supplied all their addresses.
fn list_unheard_seed_budgets(context: &Context) -> Vec<Budget> {
    let peering = &context.peering;
    let seeds = BTreeSet::from_iter(peering.list_unannounced_seeds());
    // A lying seed is a third at most, so it comes with two honest ones.
    let is_majority = |unheard_count: usize, heard_count: usize| unheard_count > heard_count.max(1);
    if !is_majority(seeds.len(), 0) {
        return Vec::new();
    }
    let heard_peers = context.peers.iter().filter(|(_, peer)| peer.announcement.clock_unix_ms != 0);
    let heard_seeds = heard_peers.filter_map(|(_, peer)| peering.find_seed_address(peer.info.key)).collect();
    // The owner of a name decides how many addresses it has.
    let heard_names = peering.collect_seed_names(&heard_seeds);
    let unheard_name_count = peering.collect_seed_names(&seeds).difference(&heard_names).count();
    if !is_majority(seeds.len(), peering.count_seed_hosts(&heard_seeds))
        && !is_majority(unheard_name_count, heard_names.len())
    {
        return Vec::new();
    }
    seeds.iter().map(|seed| Budget::Subnet(Subnet::from_ip(seed.ip()))).collect()
}
