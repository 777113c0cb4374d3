//! What the holders of an interval's certificates prove.

use std::collections::BTreeSet;

use cistern_code::certificates::{
    BundleRoot, DATA_SHARD_COUNT, HeightMask, MAX_BUNDLES_PER_INTERVAL, get_interval_heights,
};

use super::responses::{Responses, ShardGroup};
use crate::fetch::Peer;
use crate::history::certificates::is_witness;
use crate::peers::Peering;
use crate::saved_rule::{Holder, Response, Tally, Verdict};
use crate::state::fetcher::Fetcher;
use crate::state::holders::{describe_claim, is_dialable, is_permanent, iter_reached_holders};
use crate::state::node::NodeState;
use crate::wire::certificate_job::BundleRetention;
use crate::wire::ids::ConnectionId;
use crate::witnesses::Votes;

/// Returns the dialable witnesses of `interval` that `agrees` accepts, and their votes among all of them.
pub(super) fn poll_witnesses<'a>(
    node: &NodeState,
    peering: &Peering,
    fetcher: &'a Fetcher,
    interval: u64,
    agrees: impl Fn(ConnectionId, &Peer) -> bool,
) -> (Vec<&'a Peer>, Votes) {
    let witnesses = fetcher
        .peers
        .iter()
        .filter(|(_, peer)| is_witness(node, peer, interval) && is_dialable(peering, peer));
    let answers = Vec::from_iter(witnesses.map(|(connection, peer)| (peer, agrees(connection, peer))));
    let addresses = answers.iter().map(|&(peer, agrees)| (peer.info.address.ip(), agrees));
    let votes = Votes::count_answers(node.config.max_holders_per_subnet, addresses);
    (answers.into_iter().filter_map(|(peer, agrees)| agrees.then_some(peer)).collect(), votes)
}

/// Whether the holders would save an epoch, and include most witnesses.
///
/// Honest nodes encode an epoch in any case, but need not have a given bundle. Without the second condition, liars
/// alone could vouch for one that nobody else holds.
fn are_holders_sufficient(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    interval: u64,
    is_holder: impl Fn(ConnectionId) -> bool,
) -> bool {
    let (holders, votes) =
        poll_witnesses(node, peering, fetcher, interval, |connection, _| is_holder(connection));
    votes.is_majority()
        && count_holders(node, peering, interval, &holders).get_verdict(&node.config.coding) == Verdict::Saved
}

/// The tally of `interval` if each of `peers` holds it.
fn count_holders(node: &NodeState, peering: &Peering, interval: u64, peers: &[&Peer]) -> Tally {
    let holders = peers.iter().filter(|peer| !peer.is_temporary).map(|peer| {
        let response = if is_permanent(peering, peer) { Response::Verified } else { Response::Unconfirmed };
        Holder { response, ..describe_claim(peering, peer) }
    });
    let epoch = node.local.find_epoch(get_interval_heights(interval).start);
    let holders = Vec::from_iter(holders.chain(iter_reached_holders(node, peering, epoch, |_| false)));
    node.config.get_saved_rule().count_holders(&holders)
}

/// Checks which inbound peers can be dialed.
pub(super) fn check_dialability(node: &NodeState, peering: &mut Peering, fetcher: &Fetcher) {
    let inbound_peers = fetcher.peers.iter().filter(|(_, peer)| !peer.info.is_outbound);
    inbound_peers.for_each(|(_, peer)| peering.request_dial(node.now, peer.info.key));
}

/// Returns whether the peers could prove a bundle of `interval` saved.
pub(super) fn prepare_proof(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &Fetcher,
    interval: u64,
) -> bool {
    check_dialability(node, peering, fetcher);
    if are_holders_sufficient(node, peering, fetcher, interval, |_| true) {
        return true;
    }
    let (witnesses, _) = poll_witnesses(node, peering, fetcher, interval, |_, _| true);
    if count_holders(node, peering, interval, &witnesses).excess_count > 0 {
        let epoch = node.local.find_epoch(get_interval_heights(interval).start);
        peering.dial_unconfirmed_holders(node.now, epoch);
    }
    false
}

impl ShardGroup {
    fn count_distinct_holders(&self) -> usize {
        BTreeSet::from_iter(self.iter_counted_indices()).len()
    }
}

impl Responses {
    /// The groups whose holders suffice, and keep enough distinct shards if any 40% of them are lost.
    fn list_saved_groups(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        interval: u64,
    ) -> Vec<(BundleRoot, &ShardGroup)> {
        let mut groups = self.list_groups();
        groups.retain(|(_, group)| {
            let sources = group.list_sources();
            group.count_distinct_holders() >= DATA_SHARD_COUNT + group.iter_counted_indices().count() * 2 / 5
                && are_holders_sufficient(node, peering, fetcher, interval, |source| {
                    sources.contains(&source)
                })
        });
        groups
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
        let saved_groups = self.list_saved_groups(node, peering, fetcher, interval);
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
            && poll_witnesses(node, peering, fetcher, interval, |source, _| raw_holders.contains(&source))
                .1
                .is_majority()
        {
            needed_groups.retain(|(_, group)| group.heights.overlaps(!raw_heights));
            return needed_groups.into_iter().map(|(root, _)| (root, BundleRetention::Raw)).collect();
        }
        let group = saved_groups.into_iter().find(|(_, group)| group.heights.overlaps(raw_heights));
        Vec::from_iter(group.map(|(root, _)| (root, BundleRetention::Shard)))
    }

    /// Those of `heights` that the peers have saved neither coded nor raw.
    pub(super) fn find_unsaved_heights(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        interval: u64,
        heights: HeightMask,
    ) -> HeightMask {
        let saved_groups = self.list_saved_groups(node, peering, fetcher, interval).into_iter();
        let heights = saved_groups.fold(heights, |mask, (_, group)| mask - group.heights);
        let raw_holders = self.list_raw_holders(|raw_heights| (heights - raw_heights).is_empty());
        let is_saved_raw =
            are_holders_sufficient(node, peering, fetcher, interval, |source| raw_holders.contains(&source));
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
        let is_supported = |group: &&ShardGroup| {
            let mut dissenters =
                self.list_raw_holders(|raw_heights| (group.heights - raw_heights).is_empty());
            let supersets = self.groups.values().filter(|other| (group.heights - other.heights).is_empty());
            dissenters.extend(supersets.flat_map(ShardGroup::list_sources));
            let dissenters = &dissenters - &group.list_sources();
            group.count_distinct_holders() >= DATA_SHARD_COUNT
                && !poll_witnesses(node, peering, fetcher, interval, |source, _| dissenters.contains(&source))
                    .1
                    .exceeds_liar_fraction()
        };
        let pruned_heights = node.local.certificates.get_summary(interval).get_pruned_heights();
        let groups = held_roots.iter().filter_map(|root| self.groups.get(root));
        groups.filter(is_supported).fold(pruned_heights, |mask, group| mask - group.heights)
    }
}
