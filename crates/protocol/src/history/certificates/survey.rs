//! Asks many peers for their shards of a few intervals. The same responses recover a bundle and prove it saved.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{BundleRoot, CertificateShard, DATA_SHARD_COUNT, HeightMask};

use super::witnesses::{exceeds_liar_share, iter_witnesses};
use super::{draw_peers, send_request};
use crate::saved_rule::{Holder, Response, Verdict};
use crate::state::context::Context;
use crate::state::holders::describe_claim;
use crate::wire::certificate_job::{IntervalReport, ShardSet};
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::message::Request;

/// The shards with one root, by sender.
pub(super) struct ShardGroup<'a>(Vec<(ConnectionId, &'a CertificateShard)>);

impl ShardGroup<'_> {
    pub(super) fn get_heights(&self) -> HeightMask {
        self.0[0].1.heights
    }

    fn count_distinct_shards(&self) -> usize {
        BTreeSet::from_iter(self.0.iter().map(|(_, shard)| shard.get_index())).len()
    }

    /// Whether the holders suffice, and keep enough distinct shards if any 40% of them are lost.
    pub(super) fn is_saved(&self, context: &Context, interval: u64) -> bool {
        self.count_distinct_shards() >= DATA_SHARD_COUNT + self.0.len() * 2 / 5
            && are_holders_sufficient(context, interval, &self.0.iter().map(|entry| entry.0).collect())
    }

    pub(super) fn to_shard_set(&self, should_prune: bool) -> ShardSet {
        let distinct = BTreeMap::from_iter(self.0.iter().map(|entry| (entry.1.get_index(), entry)));
        let entries =
            distinct.into_values().take(DATA_SHARD_COUNT).map(|&(source, shard)| (source, shard.clone()));
        let (sources, shards) = entries.unzip();
        ShardSet { sources, shards, should_prune }
    }
}

/// Whether `holders` would save an epoch, and include most witnesses.
///
/// Honest nodes encode an epoch in any case, but need not have a given bundle. Without the second condition, liars
/// alone could vouch for one that nobody else holds.
pub(super) fn are_holders_sufficient(
    context: &Context,
    interval: u64,
    holders: &BTreeSet<ConnectionId>,
) -> bool {
    let (members, others): (Vec<_>, Vec<_>) =
        iter_witnesses(context, interval).partition(|(connection, _)| holders.contains(connection));
    let holders = members
        .iter()
        .map(|(_, peer)| Holder { response: Response::Verified, ..describe_claim(context, peer) });
    let tally = context.config.get_saved_rule().count_holders(&Vec::from_iter(holders));
    members.len() > others.len() && tally.get_verdict(&context.config.coding) == Verdict::Saved
}

#[derive(Debug)]
pub(super) struct Survey {
    pub(super) intervals: Range<u64>,
    sample_offset: Option<u8>,
    /// The peers that were asked. One that is busy is removed, and so asked again.
    requests: BTreeMap<ConnectionId, RequestId>,
    /// Those whose response is on time or being checked.
    awaited_peers: BTreeSet<ConnectionId>,
    responses: BTreeMap<ConnectionId, Vec<IntervalReport>>,
    has_new_responses: bool,
    pub(super) started_at: Duration,
}

impl Survey {
    pub(super) fn new(now: Duration, intervals: Range<u64>, sample_offset: Option<u8>) -> Self {
        let (requests, awaited_peers, responses) = Default::default();
        Self {
            intervals,
            sample_offset,
            requests,
            awaited_peers,
            responses,
            has_new_responses: false,
            started_at: now,
        }
    }

    pub(super) fn has_request(&self, connection: ConnectionId, id: RequestId) -> bool {
        self.requests.get(&connection) == Some(&id)
    }

    pub(super) fn release_claim(&mut self, connection: ConnectionId, should_retry: bool) {
        self.awaited_peers.remove(&connection);
        if should_retry {
            self.requests.remove(&connection);
        }
    }

    pub(super) fn add_response(&mut self, source: ConnectionId, reports: Vec<IntervalReport>) {
        self.awaited_peers.remove(&source);
        self.responses.insert(source, reports);
        self.has_new_responses = true;
    }

    /// Liars answer first, so responses count only once the round has ended.
    pub(super) fn is_round_complete(&self) -> bool {
        self.awaited_peers.is_empty()
    }

    pub(super) fn take_new_responses(&mut self) -> bool {
        std::mem::take(&mut self.has_new_responses)
    }

    /// Asks up to `peer_count` further peers.
    pub(super) fn start_round(&mut self, context: &mut Context, peer_count: usize) {
        let connections =
            draw_peers(context, peer_count, |_, connection, _| !self.requests.contains_key(&connection));
        for connection in connections {
            let request = Request::CertificateShards {
                intervals: self.intervals.clone(),
                sample_offset: self.sample_offset,
            };
            let id = send_request(context, connection, request);
            self.requests.insert(connection, id);
            self.awaited_peers.insert(connection);
        }
    }

    pub(super) fn iter_reports(
        &self,
        interval: u64,
    ) -> impl Iterator<Item = (ConnectionId, &IntervalReport)> {
        let index = (interval - self.intervals.start) as usize;
        self.responses.iter().filter_map(move |(&source, reports)| Some((source, reports.get(index)?)))
    }

    pub(super) fn has_several_roots(&self, interval: u64) -> bool {
        BTreeSet::from_iter(self.iter_reports(interval).flat_map(|(_, report)| report.shards.keys())).len()
            > 1
    }

    /// Returns the groups that can be decoded, largest first. There is none while a group that liars cannot have
    /// made up still lacks shards, since the others may leave out some of its certificates.
    pub(super) fn list_decodable_groups(&self, interval: u64) -> Vec<ShardGroup<'_>> {
        let mut groups = BTreeMap::<&BundleRoot, Vec<_>>::new();
        let mut holder_count = 0;
        for (source, report) in self.iter_reports(interval) {
            holder_count += usize::from(!report.shards.is_empty());
            report
                .shards
                .iter()
                .for_each(|(root, shard)| groups.entry(root).or_default().push((source, shard)));
        }
        let (mut decodable, others): (Vec<_>, Vec<_>) = groups
            .into_values()
            .map(ShardGroup)
            .partition(|group| group.count_distinct_shards() >= DATA_SHARD_COUNT);
        if others.iter().any(|group| exceeds_liar_share(group.0.len(), holder_count)) {
            return Vec::new();
        }
        decodable.sort_by_key(|group| Reverse(group.0.len()));
        decodable
    }
}
