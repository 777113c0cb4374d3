//! Asks many peers for their shards of a few intervals. The same responses recover a bundle and prove it saved.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{
    BundleRoot, CertificateShard, DATA_SHARD_COUNT, HeightMask, get_interval_heights,
};

use super::{create_need, draw_peers, is_witness};
use crate::address::Subnet;
use crate::fetch::{Lateness, Peer, Requester};
use crate::saved_rule::{Holder, Response, Tally, Verdict};
use crate::state::context::Context;
use crate::state::holders::{describe_claim, is_dialable, is_permanent, iter_reached_holders};
use crate::wire::certificate_job::{IntervalReport, ShardSet};
use crate::wire::ids::ConnectionId;
use crate::wire::message::Request;
use crate::witnesses::{Quota, Votes};

/// The shards that a survey holds, beside a share of the memory limit. It exceeds 64 responses of the largest size.
const BASE_SURVEY_BYTES: u64 = 18 << 20;
/// The Merkle path of a shard, and its entry in a report.
const SHARD_OVERHEAD_BYTES: usize = 512;
/// A survey fails once no further address group has responded for this long.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);
/// It also fails once none has sent a shard for this long, since joiners can keep responding without one. A read then has
/// 10 s of `DELIVERY_TIMEOUT` left for raw certificates.
const SHARD_TIMEOUT: Duration = Duration::from_secs(20);

/// The shards with one root.
#[derive(Default)]
pub(super) struct ShardGroup<'a> {
    shards: BTreeMap<ConnectionId, &'a CertificateShard>,
    /// The indices of those whose senders are within the caps of their address groups.
    counted_indices: Vec<usize>,
}

impl ShardGroup<'_> {
    pub(super) fn get_heights(&self) -> HeightMask {
        self.shards.values().next().map(|shard| shard.heights).unwrap_or_default()
    }

    /// Whether the holders suffice, and keep enough distinct shards if any 40% of them are lost.
    pub(super) fn is_saved(&self, context: &Context, interval: u64) -> bool {
        BTreeSet::from_iter(&self.counted_indices).len()
            >= DATA_SHARD_COUNT + self.counted_indices.len() * 2 / 5
            && are_holders_sufficient(context, interval, |connection| self.shards.contains_key(&connection))
    }

    /// Returns `None` if too few of the shards are distinct.
    pub(super) fn to_shard_set(&self, should_prune: bool) -> Option<ShardSet> {
        let shards = self.shards.iter().filter(|entry| entry.1.count_data_bytes() > 0);
        let distinct = BTreeMap::from_iter(shards.map(|entry| (entry.1.get_index(), entry)));
        (distinct.len() >= DATA_SHARD_COUNT).then(|| {
            let entries = distinct.into_values().take(DATA_SHARD_COUNT);
            let (sources, shards) = entries.map(|(&source, &shard)| (source, shard.clone())).unzip();
            ShardSet { sources, shards, should_prune, should_merge: false }
        })
    }
}

/// Returns the dialable witnesses of `interval` that `agrees` accepts, and their votes among all of them.
pub(super) fn poll_witnesses(
    context: &Context,
    interval: u64,
    agrees: impl Fn(ConnectionId, &Peer) -> bool,
) -> (Vec<&Peer>, Votes) {
    let witnesses = context
        .peers
        .iter()
        .filter(|(_, peer)| is_witness(context, peer, interval) && is_dialable(context, peer));
    let answers = Vec::from_iter(witnesses.map(|(connection, peer)| (peer, agrees(connection, peer))));
    let addresses = answers.iter().map(|&(peer, agrees)| (peer.info.address.ip(), agrees));
    let votes = Votes::count_answers(context.config.max_holders_per_subnet, addresses);
    (answers.into_iter().filter_map(|(peer, agrees)| agrees.then_some(peer)).collect(), votes)
}

/// Whether the holders would save an epoch, and include most witnesses.
///
/// Honest nodes encode an epoch in any case, but need not have a given bundle. Without the second condition, liars
/// alone could vouch for one that nobody else holds.
pub(super) fn are_holders_sufficient(
    context: &Context,
    interval: u64,
    is_holder: impl Fn(ConnectionId) -> bool,
) -> bool {
    let (holders, votes) = poll_witnesses(context, interval, |connection, _| is_holder(connection));
    votes.is_majority()
        && count_holders(context, interval, &holders).get_verdict(&context.config.coding) == Verdict::Saved
}

/// The tally of `interval` if each of `peers` holds it.
pub(super) fn count_holders(context: &Context, interval: u64, peers: &[&Peer]) -> Tally {
    let holders = peers.iter().filter(|peer| !peer.is_temporary).map(|peer| {
        let response = if is_permanent(context, peer) { Response::Verified } else { Response::Unconfirmed };
        Holder { response, ..describe_claim(context, peer) }
    });
    let epoch = context.local.find_epoch(get_interval_heights(interval).start);
    let holders = Vec::from_iter(holders.chain(iter_reached_holders(context, epoch, |_| false)));
    context.config.get_saved_rule().count_holders(&holders)
}

#[derive(Debug)]
pub(super) struct SurveyResponse {
    reports: Vec<IntervalReport>,
    /// Whether the survey's quota admitted the sender, which was then connected and known to be a node.
    is_counted: bool,
    subnet: Subnet,
    /// The memory that the shards take.
    byte_count: u64,
}

impl SurveyResponse {
    fn update_byte_count(&mut self) {
        let shards = self.reports.iter().flat_map(|report| report.shards.values());
        let shard_bytes: usize = shards.map(|shard| shard.count_data_bytes() + SHARD_OVERHEAD_BYTES).sum();
        self.byte_count = (size_of::<Self>() + size_of_val(&self.reports[..]) + shard_bytes) as u64;
    }
}

#[derive(Debug)]
pub(super) struct Survey {
    pub(super) intervals: Range<u64>,
    request: Request,
    /// The peers that were drawn and have not responded.
    drawn_peers: BTreeSet<ConnectionId>,
    /// Those that have been neither late nor busy.
    awaited_peers: BTreeSet<ConnectionId>,
    /// The peers that the last draw selected, and those that it skipped. The former are a random sample of both.
    sampled_peers: BTreeSet<ConnectionId>,
    skipped_peers: BTreeSet<ConnectionId>,
    pub(super) responses: BTreeMap<ConnectionId, SurveyResponse>,
    quota: Quota,
    pub(super) has_new_responses: bool,
    /// When the survey started, or `quota` last admitted a peer.
    progress_at: Duration,
    /// When it started, or an admitted peer last sent any shard.
    shard_received_at: Duration,
    /// Whether the local link's cap on concurrent responses keeps a drawn peer from being asked.
    pub(super) is_throttled: bool,
}

impl Survey {
    pub(super) fn new(context: &Context, intervals: Range<u64>, sample_offset: Option<u8>) -> Self {
        let (drawn_peers, awaited_peers, responses, has_new_responses) = Default::default();
        let request = Request::CertificateShards { intervals: intervals.clone(), sample_offset };
        let (quota, progress_at) = (Quota::new(context.config.max_holders_per_subnet), context.get_time());
        Self {
            intervals,
            request,
            drawn_peers,
            awaited_peers,
            sampled_peers: BTreeSet::new(),
            skipped_peers: BTreeSet::new(),
            responses,
            quota,
            has_new_responses,
            progress_at,
            shard_received_at: progress_at,
            is_throttled: false,
        }
    }

    pub(super) fn add_response(
        &mut self,
        context: &Context,
        source: ConnectionId,
        request: &Request,
        reports: &[IntervalReport],
    ) {
        if *request == self.request
            && self.drawn_peers.remove(&source)
            && let Some(info) = context.peers.find_sender(source)
        {
            let is_admitted = self.quota.admit_peer(info.address.ip());
            let is_counted =
                is_admitted && context.peers.get(source).is_some_and(|peer| is_permanent(context, peer));
            let mut response =
                SurveyResponse { reports: reports.to_vec(), is_counted, subnet: info.subnet, byte_count: 0 };
            response.update_byte_count();
            self.responses.insert(source, response);
            self.limit_memory(context);
            self.has_new_responses = true;
            self.progress_at = if is_admitted { context.get_time() } else { self.progress_at };
            if is_admitted && reports.iter().any(|report| !report.shards.is_empty()) {
                self.shard_received_at = context.get_time();
            }
        }
    }

    /// Frees the data of surplus shards, and then the largest responses of the subnets that have sent the most bytes.
    fn limit_memory(&mut self, context: &Context) {
        let max_bytes = BASE_SURVEY_BYTES + context.config.read_budget_bytes;
        let mut subnet_bytes = self.count_subnet_bytes();
        if subnet_bytes.values().sum::<u64>() > max_bytes {
            self.discard_surplus_data(&subnet_bytes);
            subnet_bytes = self.count_subnet_bytes();
        }
        while subnet_bytes.values().sum::<u64>() > max_bytes
            && let Some((&source, response)) = (self.responses.iter_mut())
                .filter(|entry| !entry.1.reports.is_empty() || context.peers.get(*entry.0).is_none())
                .max_by_key(|entry| (subnet_bytes[&entry.1.subnet], entry.1.byte_count))
        {
            // The entry of a connected peer stays, so that it is not asked again.
            response.reports = Vec::new();
            response.update_byte_count();
            if context.peers.get(source).is_none() {
                self.responses.remove(&source);
            }
            subnet_bytes = self.count_subnet_bytes();
        }
    }

    fn count_subnet_bytes(&self) -> BTreeMap<Subnet, u64> {
        let mut subnet_bytes = BTreeMap::new();
        for response in self.responses.values() {
            *subnet_bytes.entry(response.subnet).or_default() += response.byte_count;
        }
        subnet_bytes
    }

    /// Keeps the data of 64 distinct shards of each root, from the senders that are evicted last. The others still
    /// count as holders.
    fn discard_surplus_data(&mut self, subnet_bytes: &BTreeMap<Subnet, u64>) {
        let mut responses = Vec::from_iter(self.responses.values_mut());
        responses.sort_by_key(|response| (subnet_bytes[&response.subnet], response.byte_count));
        let mut kept_indices = BTreeMap::<(usize, BundleRoot), BTreeSet<usize>>::new();
        for response in responses {
            for (report_index, report) in response.reports.iter_mut().enumerate() {
                for (&root, shard) in report.shards.iter_mut().filter(|entry| entry.1.count_data_bytes() > 0)
                {
                    let indices = kept_indices.entry((report_index, root)).or_default();
                    if indices.len() == DATA_SHARD_COUNT || !indices.insert(shard.get_index()) {
                        shard.discard_data();
                    }
                }
            }
            response.update_byte_count();
        }
    }

    /// Returns whether no peer is awaited. Liars answer first, so responses count only then.
    pub(super) fn check_round_complete(&mut self, context: &Context) -> bool {
        self.drawn_peers.retain(|&source| context.peers.get(source).is_some());
        self.awaited_peers.retain(|&source| {
            let mut requests = context.requests.iter_source_claims(Requester::Certificates, source..=source);
            self.drawn_peers.contains(&source)
                && context
                    .peers
                    .get(source)
                    .is_some_and(|peer| peer.is_responsive(context.get_time()) && peer.has_credit())
                && requests.all(|pending| pending.lateness == Lateness::OnTime && !pending.is_expired)
        });
        self.awaited_peers.is_empty()
    }

    pub(super) fn has_timed_out(&self, now: Duration) -> bool {
        now >= self.progress_at + SURVEY_TIMEOUT
            || now >= self.shard_received_at + SHARD_TIMEOUT && !self.is_throttled
    }

    /// Asks the drawn peers. After a complete round, it draws up to `peer_count` further ones.
    pub(super) fn request_shards(&mut self, context: &mut Context, peer_count: usize) {
        if self.awaited_peers.is_empty() {
            let is_new =
                |source| !self.drawn_peers.contains(&source) && !self.responses.contains_key(&source);
            let mut new_peers = draw_peers(context, |_, source, _| is_new(source)).into_iter();
            self.awaited_peers.extend(new_peers.by_ref().take(peer_count));
            (self.sampled_peers, self.skipped_peers) = (self.awaited_peers.clone(), new_peers.collect());
            self.drawn_peers.extend(&self.awaited_peers);
        }
        let mut sources = Vec::from_iter(self.drawn_peers.iter().copied());
        let max_count = context.requests.count_admitted_shard_requests(context.get_time(), &context.peers);
        if sources.len() > max_count {
            sources = draw_peers(context, |context, source, peer| {
                let mut claims =
                    context.requests.iter_source_claims(Requester::Certificates, source..=source);
                self.drawn_peers.contains(&source)
                    && peer.has_credit()
                    && claims.all(|claim| claim.request != self.request)
            });
        }
        self.is_throttled = sources.len() > max_count;
        for source in sources.into_iter().take(max_count) {
            context.get_engine().fetch_from(create_need(self.request.clone()), source);
        }
    }

    pub(super) fn iter_reports(
        &self,
        interval: u64,
    ) -> impl Iterator<Item = (ConnectionId, &IntervalReport)> {
        let index = (interval - self.intervals.start) as usize;
        self.responses
            .iter()
            .filter_map(move |(&source, response)| Some((source, response.reports.get(index)?)))
    }

    /// Whether more of the asked witnesses hold `group` only as a shard than can be liars. An honest node does so only
    /// for a bundle that the network has saved. A lying seed selects the first witnesses of a node, so they must also be
    /// enough to restore the bundle, and to save it. Those that the last draw skipped count toward that only if its sample
    /// is conclusive.
    pub(super) fn is_pruned_by_honest_peer(
        &self,
        context: &Context,
        interval: u64,
        group: &ShardGroup,
    ) -> bool {
        let pruners = BTreeSet::from_iter(self.iter_reports(interval).filter_map(|(source, report)| {
            (!(group.shards.get(&source)?.heights - report.raw_heights).is_empty()).then_some(source)
        }));
        let get_answer = |&source: &ConnectionId| {
            let peer = context.peers.get(source)?;
            (is_witness(context, peer, interval) && is_dialable(context, peer))
                .then(|| (peer.info.address.ip(), pruners.contains(&source)))
        };
        let subnet_cap = context.config.max_holders_per_subnet;
        let answers = self.responses.keys().chain(&self.drawn_peers).filter_map(get_answer);
        let mut quota = Quota::new(subnet_cap);
        let counted_pruners = answers.clone().filter(|&(ip, has_pruned)| has_pruned && quota.admit_peer(ip));
        let is_sample_conclusive =
            Votes::count_answers(subnet_cap, self.sampled_peers.iter().filter_map(get_answer))
                .is_conclusive();
        counted_pruners.count() >= DATA_SHARD_COUNT
            && Votes::count_answers(subnet_cap, answers).exceeds_liar_fraction()
            && are_holders_sufficient(context, interval, |source| {
                group.shards.contains_key(&source)
                    || is_sample_conclusive && self.skipped_peers.contains(&source)
            })
    }

    pub(super) fn has_several_roots(&self, interval: u64) -> bool {
        BTreeSet::from_iter(self.iter_reports(interval).flat_map(|(_, report)| report.shards.keys())).len()
            > 1
    }

    /// Orders the groups by their number of heights, and then of holders. Only decoding shows which are valid.
    pub(super) fn list_groups(&self, interval: u64) -> Vec<ShardGroup<'_>> {
        let mut groups = BTreeMap::<&BundleRoot, ShardGroup>::new();
        for (source, report) in self.iter_reports(interval) {
            for (root, shard) in &report.shards {
                let group = groups.entry(root).or_default();
                group.shards.insert(source, shard);
                group.counted_indices.extend(self.responses[&source].is_counted.then_some(shard.get_index()));
            }
        }
        let mut groups =
            Vec::from_iter(groups.into_values().filter(|group| group.shards.len() >= DATA_SHARD_COUNT));
        groups
            .sort_by_key(|group| Reverse((group.get_heights().count_heights(), group.counted_indices.len())));
        groups
    }
}
