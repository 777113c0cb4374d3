//! What peers have answered about one interval, grouped by bundle.
//!
//! The holders of a bundle are recorded apart from its data. So data that exceeds the memory can be dropped, and
//! requested again once the bundle is worth decoding.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::certificates::{
    BundleRoot, CertificateShard, DATA_SHARD_COUNT, HeightMask, MAX_BUNDLES_PER_INTERVAL,
};

use super::proof::Witness;
use crate::fetch::Peer;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::holders::{MAX_CHALLENGE_DURATION, is_permanent};
use crate::state::node::NodeState;
use crate::wire::certificate_job::{BundleRetention, IntervalReport, ShardSet};
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::witnesses::Quota;

/// The shards that are taken from one response. A later fetch takes the others.
const MAX_SHARD_COUNT: usize = 2 * MAX_BUNDLES_PER_INTERVAL;
/// The Merkle path of a shard, and its entry in a group.
const SHARD_OVERHEAD_BYTES: usize = 768;

/// What the data of a group is needed for. The least is dropped first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Usage {
    #[default]
    Unused,
    /// It will be decoded once 64 shards are in memory.
    Selected,
    /// A job shares it.
    Decoding,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ShardHolder {
    pub(super) source: ConnectionId,
    pub(super) index: usize,
    /// Whether it is within the caps of its address groups, and known to be a node.
    is_counted: bool,
}

/// The shards with one root.
#[derive(Debug, Default)]
pub(super) struct ShardGroup {
    pub(super) heights: HeightMask,
    pub(super) holders: Vec<ShardHolder>,
    /// Up to 64 distinct shards, and their senders.
    shards: Vec<(ConnectionId, CertificateShard)>,
    /// The memory that `shards` take.
    pub(super) byte_count: u64,
    pub(super) usage: Usage,
    /// Whether this fetch has decoded the bundle, and the headers have verified all of its certificates.
    pub(super) is_verified: bool,
}

impl ShardGroup {
    pub(super) fn list_sources(&self) -> BTreeSet<ConnectionId> {
        self.holders.iter().map(|holder| holder.source).collect()
    }

    pub(super) fn iter_counted_indices(&self) -> impl Iterator<Item = usize> {
        self.holders.iter().filter(|holder| holder.is_counted).map(|holder| holder.index)
    }

    pub(super) fn has_data(&self, index: usize) -> bool {
        self.shards.iter().any(|(_, shard)| shard.get_index() == index)
    }

    /// The further shards that a decoding needs in memory.
    pub(super) fn count_missing_shards(&self) -> usize {
        DATA_SHARD_COUNT - self.shards.len()
    }

    pub(super) fn discard_data(&mut self) {
        (self.shards, self.byte_count) = Default::default();
    }

    pub(super) fn create_shard_set(&self, retention: BundleRetention) -> ShardSet {
        let (sources, shards) = self.shards.iter().cloned().unzip();
        ShardSet { sources, shards, retention }
    }

    fn add_shard(&mut self, source: ConnectionId, is_counted: bool, shard: CertificateShard) {
        self.heights = shard.heights;
        self.holders.push(ShardHolder { source, index: shard.get_index(), is_counted });
        if self.count_missing_shards() > 0 && !self.has_data(shard.get_index()) {
            self.byte_count += (shard.count_data_bytes() + SHARD_OVERHEAD_BYTES) as u64;
            self.shards.push((source, shard));
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Responder {
    key: PeerKey,
    raw_heights: HeightMask,
    is_admitted: bool,
    claims_archive: bool,
}

#[derive(Debug)]
pub(super) struct Responses {
    responders: BTreeMap<ConnectionId, Responder>,
    pub(super) groups: BTreeMap<BundleRoot, ShardGroup>,
    quota: Quota,
    /// The witnesses whose visit has ended, whether or not they have responded, each with the time of that.
    pub(super) visited_witnesses: BTreeMap<PeerKey, (Witness, Duration)>,
    visit_count: usize,
}

impl Responses {
    pub(super) fn new(node: &NodeState) -> Self {
        let quota = Quota::new(node.config.max_holders_per_subnet);
        Self {
            responders: BTreeMap::new(),
            groups: BTreeMap::new(),
            quota,
            visited_witnesses: BTreeMap::new(),
            visit_count: 0,
        }
    }

    /// Replaces the earlier response of `source` or its key, if any. Returns whether a further address group has sent a shard.
    pub(super) fn add_report(
        &mut self,
        peering: &Peering,
        fetcher: &Fetcher,
        source: ConnectionId,
        report: IntervalReport,
        needed_heights: HeightMask,
    ) -> bool {
        let Some(info) = fetcher.peers.find_sender(source) else { return false };
        // The response on a closed connection that no witness stands for would else use up the cap of its subnet.
        let is_replaced = |connection: ConnectionId, responder: &Responder| {
            connection == source
                || responder.key == info.key
                    && self
                        .visited_witnesses
                        .get(&info.key)
                        .is_none_or(|(witness, _)| witness.connection != connection)
        };
        let previous =
            self.responders.iter().find(|(connection, responder)| is_replaced(**connection, responder));
        let previous = previous.map(|(&connection, &responder)| (connection, responder));
        if let Some((connection, _)) = previous {
            self.remove_responders(&BTreeSet::from([connection, source]));
        }
        let is_admitted = previous
            .map_or_else(|| self.quota.admit_peer(info.address.ip()), |(_, responder)| responder.is_admitted);
        let peer = fetcher.peers.get(source);
        let claims_archive = peer.is_some_and(|peer| !peer.announcement.archived_epochs.is_empty());
        self.responders.insert(
            source,
            Responder { key: info.key, raw_heights: report.raw_heights, is_admitted, claims_archive },
        );
        let is_counted = is_admitted && peer.is_some_and(|peer| is_permanent(peering, peer));
        let mut shards = Vec::from_iter(report.shards);
        let is_progress = is_admitted && previous.is_none() && !shards.is_empty();
        shards.sort_by_key(|(_, shard)| !shard.heights.overlaps(needed_heights));
        for (root, shard) in shards.into_iter().take(MAX_SHARD_COUNT) {
            self.groups.entry(root).or_default().add_shard(source, is_counted, shard);
        }
        is_progress
    }

    pub(super) fn record_visit(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        interval: u64,
        connection: ConnectionId,
        peer: &Peer,
        may_be_abandoned: bool,
    ) {
        self.visit_count += 1;
        if let Some(witness) = Witness::from_peer(node, peering, interval, connection, peer, may_be_abandoned)
        {
            self.add_visited_witness(node.get_time(), witness);
        }
    }

    /// An earlier visit in which the same key has sent a shard takes precedence, since only that one is within the caps.
    pub(super) fn add_visited_witness(&mut self, now: Duration, witness: Witness) {
        let earlier = self.visited_witnesses.get(&witness.key);
        if !earlier.is_some_and(|(earlier, _)| self.is_holder(earlier.connection)) {
            self.visited_witnesses.insert(witness.key, (witness, now));
        }
    }

    fn is_holder(&self, source: ConnectionId) -> bool {
        self.groups.values().flat_map(|group| &group.holders).any(|holder| holder.source == source)
    }

    pub(super) fn count_visits(&self) -> usize {
        self.visit_count
    }

    /// Forgets the visited witnesses that a challenge would no longer count, and those without a shard that have reconnected.
    pub(super) fn expire_visits(&mut self, node: &NodeState, fetcher: &Fetcher) {
        self.visited_witnesses
            .retain(|_, (_, visited_at)| node.get_time() <= *visited_at + MAX_CHALLENGE_DURATION);
        for (connection, peer) in fetcher.peers.iter() {
            if let Some((witness, _)) = self.visited_witnesses.get(&peer.info.key)
                && witness.connection != connection
                && !(witness.is_current(peer) && self.is_holder(witness.connection))
            {
                self.visited_witnesses.remove(&peer.info.key);
            }
        }
    }

    pub(super) fn has_response(&self, source: ConnectionId) -> bool {
        self.responders.contains_key(&source)
    }

    /// Connections are free, so a closed one keeps its response only within the caps of its address groups.
    pub(super) fn remove_closed_connections(&mut self, fetcher: &Fetcher) {
        let closed = (self.responders.iter())
            .filter(|&(&source, responder)| !responder.is_admitted && fetcher.peers.get(source).is_none());
        let sources = BTreeSet::from_iter(closed.map(|entry| *entry.0));
        if !sources.is_empty() {
            self.remove_responders(&sources);
        }
    }

    pub(super) fn remove_responders(&mut self, sources: &BTreeSet<ConnectionId>) {
        self.responders.retain(|source, _| !sources.contains(source));
        self.groups.retain(|_, group| {
            group.holders.retain(|holder| !sources.contains(&holder.source));
            !group.holders.is_empty()
        });
    }

    /// The peers whose raw heights `is_listed` accepts.
    pub(super) fn list_raw_holders(&self, is_listed: impl Fn(HeightMask) -> bool) -> BTreeSet<ConnectionId> {
        self.responders.iter().filter(|entry| is_listed(entry.1.raw_heights)).map(|entry| *entry.0).collect()
    }

    /// Whether a peer that claims to be an archive holds all of `heights` raw.
    pub(super) fn has_archive_of(&self, heights: HeightMask) -> bool {
        (self.responders.values())
            .any(|responder| responder.claims_archive && (heights - responder.raw_heights).is_empty())
    }

    /// Lists the groups with 64 holders by their number of heights, and then of holders. Only decoding shows which are valid.
    pub(super) fn list_groups(&self) -> Vec<(BundleRoot, &ShardGroup)> {
        let groups = self.groups.iter().filter(|(_, group)| group.holders.len() >= DATA_SHARD_COUNT);
        let mut groups = Vec::from_iter(groups.map(|(&root, group)| (root, group)));
        groups.sort_by_key(|(_, group)| {
            Reverse((group.heights.count_heights(), group.iter_counted_indices().count()))
        });
        groups
    }
}
