//! What the holders of an interval's certificates prove.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use cistern_code::certificates::{
    BundleRoot, DATA_SHARD_COUNT, HeightMask, MAX_BUNDLES_PER_INTERVAL, get_interval_heights,
};

use super::responses::{Responses, ShardGroup};
use crate::fetch::Peer;
use crate::history::certificates::is_witness;
use crate::peers::Peering;
use crate::saved_rule::{Holder, Response, Tally, Verdict};
use crate::state::fetcher::Fetcher;
use crate::state::holders::{
    VerifiedHolders, create_branch_filter, describe_claim, describe_record, is_dialable,
    iter_reached_holders, list_holders,
};
use crate::state::node::NodeState;
use crate::wire::certificate_job::BundleRetention;
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::witnesses::{Answer, Votes};

/// A dialable peer that would have the certificates of an interval.
#[derive(Clone, Copy, Debug)]
pub(super) struct Witness {
    pub(super) connection: ConnectionId,
    pub(super) key: PeerKey,
    /// How it counts if it holds a bundle.
    holder: Holder,
    is_temporary: bool,
    drawn_at: Duration,
}

impl Witness {
    pub(super) fn from_peer(
        node: &NodeState,
        peering: &Peering,
        interval: u64,
        connection: ConnectionId,
        peer: &Peer,
        may_be_abandoned: bool,
    ) -> Option<Self> {
        (is_witness(node, peer, interval) && is_dialable(peering, peer)).then(|| {
            let response = if peer.is_provisional() || may_be_abandoned {
                Response::Unconfirmed
            } else {
                Response::Verified
            };
            let holder = Holder { response, ..describe_claim(peering, peer) };
            Self {
                connection,
                key: peer.info.key,
                holder,
                is_temporary: peer.is_temporary,
                drawn_at: peer.connected_at,
            }
        })
    }

    /// Whether a later connection of the same key has withdrawn nothing that this one declared.
    pub(super) fn is_current(&self, peer: &Peer) -> bool {
        self.holder.response == Response::Verified
            && !peer.is_temporary
            && !peer.is_provisional()
            && !peer.is_conflicting()
            && peer.info.slice == self.holder.slice
    }
}

/// The witnesses of one interval, which were selected regardless of their responses.
pub(super) struct Witnesses<'a> {
    node: &'a NodeState,
    peering: &'a Peering,
    epoch: u64,
    witnesses: Vec<Witness>,
    /// The drawn peers that have not shown whether they are witnesses, or have not answered.
    absent_witnesses: Vec<(IpAddr, Answer)>,
}

impl<'a> Witnesses<'a> {
    pub(super) fn list_connected(
        node: &'a NodeState,
        peering: &'a Peering,
        fetcher: &Fetcher,
        interval: u64,
    ) -> Self {
        let may_be_abandoned = create_branch_filter(node, fetcher);
        let witnesses = fetcher.peers.iter().filter_map(|(connection, peer)| {
            Witness::from_peer(node, peering, interval, connection, peer, may_be_abandoned(peer))
        });
        let epoch = node.local.find_epoch(get_interval_heights(interval).start);
        Self { node, peering, epoch, witnesses: witnesses.collect(), absent_witnesses: Vec::new() }
    }

    pub(super) fn count_votes(&self, agrees: impl Fn(ConnectionId) -> bool) -> Votes {
        let answers = Vec::from_iter(
            self.witnesses.iter().map(|witness| (witness.holder.ip, agrees(witness.connection))),
        );
        Votes::count_answers(self.node.config.max_holders_per_subnet, answers.into_iter())
    }

    /// Whether the holders would save an epoch, and include most witnesses.
    ///
    /// Honest nodes encode an epoch in any case, but need not have a given bundle. Without the second condition, liars
    /// alone could vouch for one that nobody else holds.
    fn are_holders_sufficient(&self, is_holder: impl Fn(ConnectionId) -> bool) -> bool {
        let config = &self.node.config;
        let answers = (self.witnesses.iter())
            .map(|witness| (witness.holder.ip, Answer::new(is_holder(witness.connection), witness.drawn_at)));
        let answers = Vec::from_iter(answers.chain(self.absent_witnesses.iter().copied()));
        self.peering.iter_draw_prefixes(self.node.now).any(|draw_times| {
            let is_drawn_holder =
                |witness: &Witness| draw_times.contains(&witness.drawn_at) && is_holder(witness.connection);
            Votes::count_draw(config.max_holders_per_subnet, &answers, &draw_times).is_majority()
                && self.count_holders(is_drawn_holder).get_verdict(&config.coding) == Verdict::Saved
        })
    }

    fn count_holders(&self, is_holder: impl Fn(&Witness) -> bool) -> Tally {
        let keys = BTreeSet::from_iter(self.witnesses.iter().map(|witness| witness.key));
        let holders = (self.witnesses.iter())
            .filter(|witness| !witness.is_temporary && is_holder(witness))
            .map(|witness| witness.holder)
            .chain(iter_reached_holders(self.node, self.peering, self.epoch, |key| keys.contains(key)));
        self.node.config.get_saved_rule().count_holders(&Vec::from_iter(holders))
    }
}

/// Checks which inbound peers can be dialed.
pub(super) fn check_dialability(node: &NodeState, peering: &mut Peering, fetcher: &Fetcher) {
    let inbound_peers = fetcher.peers.iter().filter(|(_, peer)| !peer.info.is_outbound);
    inbound_peers.for_each(|(_, peer)| peering.request_dial(node.now, peer.info.key));
}

/// Returns whether the connected peers could prove a bundle of `interval` saved or, if `may_visit`, the known ones.
pub(super) fn prepare_proof(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &Fetcher,
    interval: u64,
    may_visit: bool,
) -> bool {
    check_dialability(node, peering, fetcher);
    let witnesses = Witnesses::list_connected(node, peering, fetcher, interval);
    if witnesses.are_holders_sufficient(|_| true) {
        return true;
    }
    let (epoch, rule) = (witnesses.epoch, node.config.get_saved_rule());
    if witnesses.count_holders(|_| true).excess_count > 0 {
        peering.dial_unconfirmed_holders(node.now, epoch);
    }
    may_visit && peering.iter_undialed_records().next().is_some() && {
        let mut holders = list_holders(node, peering, fetcher, epoch, &VerifiedHolders::new());
        holders.extend(peering.iter_undialed_records().map(describe_record));
        rule.count_holders(&holders).get_verdict(&rule.coding) != Verdict::NotSaved
    }
}

impl ShardGroup {
    fn count_distinct_holders(&self) -> usize {
        BTreeSet::from_iter(self.iter_counted_indices()).len()
    }

    /// The distinct shards that leave enough if any 40% of the holders are lost.
    fn count_required_shards(&self) -> usize {
        DATA_SHARD_COUNT + self.iter_counted_indices().count() * 2 / 5
    }

    fn is_saved(&self, witnesses: &Witnesses, min_shard_count: usize) -> bool {
        let sources = self.list_sources();
        self.count_distinct_holders() >= min_shard_count
            && witnesses.are_holders_sufficient(|source| sources.contains(&source))
    }
}

impl Responses {
    /// The connected, the visited and the absent witnesses. A key counts once.
    fn list_witnesses<'a>(
        &self,
        node: &'a NodeState,
        peering: &'a Peering,
        fetcher: &Fetcher,
        interval: u64,
    ) -> Witnesses<'a> {
        let mut witnesses = Witnesses::list_connected(node, peering, fetcher, interval);
        witnesses.witnesses.retain(|witness| !self.visited_witnesses.contains_key(&witness.key));
        let visited = (self.visited_witnesses.values().map(|&(witness, _)| witness))
            .filter(|witness| !peering.is_banned(witness.key));
        witnesses.witnesses.extend(visited);
        witnesses.absent_witnesses =
            peering.list_absent_witnesses(|key| self.visited_witnesses.contains_key(&key));
        witnesses
    }

    /// The groups whose holders suffice, and keep enough distinct shards if any 40% of them are lost.
    fn list_saved_groups(&self, witnesses: &Witnesses) -> Vec<(BundleRoot, &ShardGroup)> {
        let mut groups = self.list_groups();
        groups.retain(|(_, group)| group.is_saved(witnesses, group.count_required_shards()));
        groups
    }

    /// The heights of the saved bundles that have `held_roots`. They need no decoding: under a true root all shards are
    /// true, and under a false one the node's own is of no use.
    ///
    /// A `min_saved_slices` too low for the loss of 40% gives up that margin for shards as it does for slices.
    pub(super) fn find_saved_own_heights(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        interval: u64,
        held_roots: &[BundleRoot],
    ) -> HeightMask {
        let witnesses = self.list_witnesses(node, peering, fetcher, interval);
        let min_slice_count = node.config.coding.min_saved_slices as usize;
        let is_saved = |group: &&ShardGroup| match min_slice_count * 3 / 5 >= DATA_SHARD_COUNT {
            true => group.is_saved(&witnesses, group.count_required_shards()),
            false => group.is_saved(&witnesses, min_slice_count.min(DATA_SHARD_COUNT)),
        };
        let groups = held_roots.iter().filter_map(|root| self.groups.get(root));
        groups.filter(is_saved).fold(HeightMask::default(), |mask, group| mask | group.heights)
    }

    /// Returns the first saved bundle that replaces a raw certificate. If the network would then depend on too many
    /// bundles, it returns the pruned ones instead, which are merged with the raw certificates into one.
    pub(super) fn select_saved_bundles(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        interval: u64,
    ) -> Vec<(BundleRoot, BundleRetention)> {
        let raw_heights = node.local.certificates.get_summary(interval).raw_heights;
        let witnesses = self.list_witnesses(node, peering, fetcher, interval);
        let saved_groups = self.list_saved_groups(&witnesses);
        let (mut saved_heights, mut needed_groups) = (HeightMask::default(), Vec::new());
        for &(root, group) in &saved_groups {
            if group.heights.overlaps(!saved_heights) {
                saved_heights = saved_heights | group.heights;
                needed_groups.push((root, group));
            }
        }
        // Only nodes that still hold some of these certificates raw take part, and a merged bundle needs most nodes.
        let raw_holders = self.list_raw_holders(|heights| heights.overlaps(saved_heights));
        if needed_groups.len() > MAX_BUNDLES_PER_INTERVAL
            && witnesses.count_votes(|source| raw_holders.contains(&source)).is_majority()
        {
            needed_groups.retain(|(_, group)| group.heights.overlaps(!raw_heights));
            return needed_groups.into_iter().map(|(root, _)| (root, BundleRetention::Raw)).collect();
        }
        let group = saved_groups.into_iter().find(|(_, group)| group.heights.overlaps(raw_heights));
        Vec::from_iter(group.map(|(root, _)| (root, BundleRetention::Shard)))
    }

    /// Those of `heights` that the peers have saved neither in a verified bundle nor raw.
    pub(super) fn find_unsaved_heights(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        interval: u64,
        heights: HeightMask,
    ) -> HeightMask {
        let witnesses = self.list_witnesses(node, peering, fetcher, interval);
        let saved_groups =
            self.list_saved_groups(&witnesses).into_iter().filter(|(_, group)| group.is_verified);
        let heights = saved_groups.fold(heights, |mask, (_, group)| mask - group.heights);
        let raw_holders = self.list_raw_holders(|raw_heights| (heights - raw_heights).is_empty());
        let is_saved_raw = witnesses.are_holders_sufficient(|source| raw_holders.contains(&source));
        if is_saved_raw { HeightMask::default() } else { heights }
    }

    /// The pruned heights for which the node's shards, which have `held_roots`, are useless: too few peers hold the same
    /// bundle to decode it, or more witnesses than can be liars hold its heights in another form.
    pub(super) fn find_unsupported_heights(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        interval: u64,
        held_roots: &[BundleRoot],
    ) -> HeightMask {
        let witnesses = self.list_witnesses(node, peering, fetcher, interval);
        let is_supported = |group: &&ShardGroup| {
            let mut dissenters =
                self.list_raw_holders(|raw_heights| (group.heights - raw_heights).is_empty());
            let supersets = self.groups.values().filter(|other| (group.heights - other.heights).is_empty());
            dissenters.extend(supersets.flat_map(ShardGroup::list_sources));
            let dissenters = &dissenters - &group.list_sources();
            group.count_distinct_holders() >= DATA_SHARD_COUNT
                && !witnesses.count_votes(|source| dissenters.contains(&source)).exceeds_liar_fraction()
        };
        let pruned_heights = node.local.certificates.get_summary(interval).get_pruned_heights();
        let groups = held_roots.iter().filter_map(|root| self.groups.get(root));
        groups.filter(is_supported).fold(pruned_heights, |mask, group| mask - group.heights)
    }
}
