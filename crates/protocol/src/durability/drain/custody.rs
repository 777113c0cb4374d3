//! The data for which a leaving node needs successors: all that its store requires, unless the network has saved it.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::SliceId;
use cistern_code::certificates::{HeightMask, IntervalSummary, get_interval_heights};
use cistern_ledger::CHECKPOINT_INTERVAL;
use rangemap::RangeSet;

use crate::fetch::Peer;
use crate::ranges::subtract_ranges;
use crate::state::config::Role;
use crate::state::local::LocalChain;
use crate::state::node::NodeState;

#[derive(Debug, Default)]
pub(super) struct Custody {
    /// The end of the bodies, and of the headers that the store had when the drain began. Later headers and their
    /// certificates have come from peers.
    pub end_height: u64,
    /// Whether damage or an unlinked pin hides stored headers.
    pub has_hidden_headers: bool,
    pub body_heights: RangeSet<u64>,
    /// Those of `body_heights` that the store cannot read.
    pub lost_heights: RangeSet<u64>,
    /// The heights of the raw certificates of each interval that has a scheduled one below `end_height`.
    certificate_heights: BTreeMap<u64, HeightMask>,
    pub certificate_intervals: RangeSet<u64>,
    pub slice: SliceId,
    /// The epochs that have a slice here, and not all bodies.
    pub slice_epochs: RangeSet<u64>,
    /// Those of `slice_epochs` whose slice the store cannot read.
    pub lost_slice_epochs: RangeSet<u64>,
    /// Those of `slice_epochs` that an audit has found saved only with copies under manifest keys. A proof releases them.
    pub unproven_epochs: RangeSet<u64>,
    /// Whether `body_heights` has all bodies of a sealed epoch.
    has_raw_epoch: bool,
    /// Those of `slice_epochs` that have had repair droplets here, and too few slices for a rebuild without such droplets.
    pub repair_epochs: RangeSet<u64>,
    /// The intervals with certificates of which the store has only a shard, unless an audit and a proof have found them saved.
    pub shard_intervals: RangeSet<u64>,
    /// Those that lack only the proof. An audit does not show which bundles its holders have.
    pub unproven_intervals: RangeSet<u64>,
    /// The sealed epochs in which the others begin.
    shard_epochs: RangeSet<u64>,
    /// The sealed epochs with no trace of a slice. A copied one leaves none if its directory is hidden.
    pub unknown_epochs: RangeSet<u64>,
    /// The epochs of `body_heights` that are in the files of an archive. A drain deletes none, so an audit releases them.
    archived_epochs: RangeSet<u64>,
}

/// The part of a [`Custody`] that one successor sends back. Its bodies of an epoch replace repair droplets.
#[derive(Debug, Default)]
pub(super) struct Share {
    pub body_heights: RangeSet<u64>,
    pub slice_epochs: RangeSet<u64>,
    pub repair_epochs: RangeSet<u64>,
    pub shard_intervals: RangeSet<u64>,
}

impl Custody {
    pub(super) fn new(node: &NodeState, min_end_height: u64) -> Self {
        let (local, inventory) = (&node.local, node.local.get_inventory());
        let mut body_heights = list_required_heights(local);
        let end_height = (body_heights.last().map_or(0, |heights| heights.end))
            .max(inventory.required.hidden_end_height)
            .max(min_end_height);
        let (proven_epochs, saved_epochs) = node.proofs.list_drain_evidence(node.get_time());
        body_heights = subtract_ranges(&body_heights, &list_epoch_heights(local, &proven_epochs));
        let archived_heights = list_epoch_heights(local, &(&inventory.archived_epochs & &saved_epochs));
        body_heights = subtract_ranges(
            &body_heights,
            &subtract_ranges(&archived_heights, &inventory.required.raw_heights),
        );
        let raw_epochs = RangeSet::from_iter(local.iter_contained_epochs(&body_heights));
        let (covered_epochs, required_epochs) = (&raw_epochs | &saved_epochs, list_required_slices(local));
        let findings = node.proofs.get_findings(node.get_time());
        let trusted_epochs = &(&findings.encoded_epochs | &node.proofs.list_compared_epochs()) | &raw_epochs;
        let unproven_epochs = subtract_ranges(&(&saved_epochs & &list_guarded_slices(node)), &trusted_epochs);
        let slice_epochs = &subtract_ranges(&required_epochs, &covered_epochs) | &unproven_epochs;
        let pruned_intervals =
            &local.certificates.pruned_intervals & &list_starting_intervals(Some(0..end_height));
        let audited_intervals =
            &pruned_intervals & &list_starting_intervals(list_epoch_heights(local, &findings.shard_epochs));
        let unaudited_intervals = subtract_ranges(&pruned_intervals, &audited_intervals);
        let unproven_intervals = subtract_ranges(&audited_intervals, &node.proofs.list_proven_intervals());
        // No peer counts on the slices of an unfinished copy.
        let may_have_slices = local.role != Role::Reader && !node.is_provisional();
        let sealed_epochs = 0..if may_have_slices { local.find_epoch(end_height) } else { 0 };
        let intervals = local.certificates.held_intervals.iter().cloned().flatten();
        let certificate_heights = BTreeMap::from_iter(
            (intervals.map(|interval| (interval, local.certificates.get_summary(interval).raw_heights)))
                .filter(|&(interval, heights)| {
                    iter_scheduled(node, interval, heights, end_height).next().is_some()
                }),
        );
        Self {
            end_height,
            has_hidden_headers: inventory.required.hidden_end_height > 0,
            lost_heights: subtract_ranges(&body_heights, &inventory.raw_heights),
            body_heights,
            certificate_intervals: certificate_heights
                .keys()
                .map(|&interval| interval..interval + 1)
                .collect(),
            certificate_heights,
            slice: node.slice,
            lost_slice_epochs: subtract_ranges(&slice_epochs, &inventory.slice_epochs),
            repair_epochs: subtract_ranges(
                &(&slice_epochs & &list_required_repairs(local)),
                &findings.rebuildable_epochs,
            ),
            slice_epochs,
            unproven_epochs,
            has_raw_epoch: !raw_epochs.is_empty(),
            shard_epochs: list_interval_epochs(local, &unaudited_intervals),
            shard_intervals: &unaudited_intervals | &unproven_intervals,
            unproven_intervals,
            unknown_epochs: (&covered_epochs | &required_epochs).gaps(&sealed_epochs).collect(),
            archived_epochs: &raw_epochs & &inventory.archived_epochs,
        }
    }

    /// Whether a readback of this custody covers `other`.
    pub(super) fn contains(&self, other: &Self) -> bool {
        (self.end_height, self.slice, self.is_readable())
            == (other.end_height, other.slice, other.is_readable())
            && count_missing(&other.body_heights, &self.body_heights) == 0
            && count_missing(&other.slice_epochs, &self.slice_epochs) == 0
            && count_missing(&other.repair_epochs, &self.repair_epochs) == 0
            && count_missing(&other.shard_intervals, &self.shard_intervals) == 0
            && count_missing(&other.unknown_epochs, &self.unknown_epochs) == 0
            && other.iter_extended_intervals(self).next().is_none()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.end_height == 0 && self.slice_epochs.is_empty()
    }

    /// Whether only a named successor with the node's slice id can take a part of it.
    pub(super) fn needs_slice_successor(&self) -> bool {
        !self.slice_epochs.is_empty() || !self.shard_intervals.is_empty()
    }

    pub(super) fn is_slice_successor(&self, local: &LocalChain, peer: &Peer) -> bool {
        self.is_slice_claimed(peer)
            && self.are_repairs_claimed(local, peer)
            && (self.shard_intervals.is_empty() || !peer.is_syncing() && are_shards_claimed(local, peer))
    }

    /// The next of `unproven_epochs` to rebuild. An epoch whose proof fails is stored raw, so at most one may do so.
    pub(super) fn find_unproven_epoch(&self) -> Option<u64> {
        self.unproven_epochs.first().map(|epochs| epochs.start).filter(|_| !self.has_raw_epoch)
    }

    /// Whether the node can read all of it, and so check what a successor sends back.
    pub(super) fn is_readable(&self) -> bool {
        !self.has_hidden_headers && self.lost_heights.is_empty() && self.lost_slice_epochs.is_empty()
    }

    pub(super) fn is_slice_claimed(&self, peer: &Peer) -> bool {
        peer.announcement.slice == self.slice
            && !peer.is_provisional()
            && count_missing(&self.slice_epochs, &peer.announcement.slice_epochs) == 0
    }

    /// The epochs whose slice the node fetches: to prove its bodies of them saved, or because it has lost that slice.
    pub(super) fn list_fetched_epochs(&self, local: &LocalChain) -> RangeSet<u64> {
        let runs = self
            .body_heights
            .iter()
            .map(|heights| local.find_epoch(heights.start)..local.find_epoch(heights.end - 1) + 1);
        runs.chain(self.lost_slice_epochs.iter().cloned()).collect()
    }

    /// The epochs that an audit may release.
    pub(super) fn list_audited_epochs(&self) -> RangeSet<u64> {
        let slice_epochs = subtract_ranges(&self.slice_epochs, &self.unproven_epochs);
        &(&slice_epochs | &self.unknown_epochs) | &(&self.archived_epochs | &self.shard_epochs)
    }

    /// Whether `peer` announces the node's slice or the bodies of each of `unknown_epochs`.
    pub(super) fn are_unknown_epochs_claimed(&self, local: &LocalChain, peer: &Peer) -> bool {
        let has_same_id = peer.announcement.slice == self.slice && !peer.is_provisional();
        let slice_epochs = if has_same_id { &peer.announcement.slice_epochs } else { &RangeSet::new() };
        is_each_raw(local, &subtract_ranges(&self.unknown_epochs, slice_epochs), peer)
    }

    /// Whether `peer` announces repair droplets or the bodies of each of `repair_epochs`. Each node mints other droplets.
    pub(super) fn are_repairs_claimed(&self, local: &LocalChain, peer: &Peer) -> bool {
        is_each_raw(local, &subtract_ranges(&self.repair_epochs, &peer.announcement.repair_epochs), peer)
    }

    /// What `peer` must send back besides the raw certificates.
    pub(super) fn list_share(&self, local: &LocalChain, peer: &Peer) -> Share {
        let share = Share { body_heights: self.body_heights.clone(), ..Share::default() };
        if !self.is_slice_successor(local, peer) {
            return share;
        }
        let raw_epochs = RangeSet::from_iter(local.iter_contained_epochs(&peer.announcement.raw_heights));
        Share {
            body_heights: &share.body_heights
                | &list_epoch_heights(local, &(&self.repair_epochs & &raw_epochs)),
            slice_epochs: self.slice_epochs.clone(),
            repair_epochs: subtract_ranges(&self.repair_epochs, &raw_epochs),
            shard_intervals: self.shard_intervals.clone(),
        }
    }

    pub(super) fn list_certificates(&self, node: &NodeState, interval: u64) -> HeightMask {
        iter_scheduled(node, interval, self.certificate_heights[&interval], self.end_height).collect()
    }

    /// The intervals with a certificate that `previous` lacks.
    pub(super) fn iter_extended_intervals(&self, previous: &Self) -> impl Iterator<Item = u64> {
        self.certificate_heights.iter().filter_map(|(&interval, &heights)| {
            let previous_heights = previous.certificate_heights.get(&interval).copied().unwrap_or_default();
            let new_heights = previous.end_height..self.end_height.min(get_interval_heights(interval).end);
            let added_height =
                (heights - previous_heights).find_next_height(get_interval_heights(interval).start);
            (!new_heights.is_empty() || added_height.is_some_and(|height| height < self.end_height))
                .then_some(interval)
        })
    }
}

/// Those of `heights` that successors fetch. The network keeps no certificate outside the schedule.
fn iter_scheduled(
    node: &NodeState,
    interval: u64,
    heights: HeightMask,
    end_height: u64,
) -> impl Iterator<Item = u64> {
    let (schedule, Range { start, end }) =
        (&node.config.certificate_schedule, get_interval_heights(interval));
    (start..if heights.is_empty() { start } else { end.min(end_height) }).filter(move |&height| {
        heights.contains(height)
            && schedule.as_ref().is_none_or(|schedule| schedule.requires_certificate(height))
    })
}

fn list_epoch_heights(local: &LocalChain, epochs: &RangeSet<u64>) -> RangeSet<u64> {
    let get_first_height = |epoch| local.get_heights(epoch).start;
    let runs = epochs.iter().map(|epochs| get_first_height(epochs.start)..get_first_height(epochs.end));
    runs.filter(|heights| !heights.is_empty()).collect()
}

/// The intervals whose first height is among `heights`.
fn list_starting_intervals(heights: impl IntoIterator<Item = Range<u64>>) -> RangeSet<u64> {
    let runs = (heights.into_iter())
        .map(|run| run.start.div_ceil(CHECKPOINT_INTERVAL)..run.end.div_ceil(CHECKPOINT_INTERVAL));
    runs.filter(|intervals| !intervals.is_empty()).collect()
}

/// For each run of `intervals`, the sealed epochs from that of its first height through that in which its last interval begins.
fn list_interval_epochs(local: &LocalChain, intervals: &RangeSet<u64>) -> RangeSet<u64> {
    let find_epoch = |interval| local.find_epoch(get_interval_heights(interval).start);
    let runs = (intervals.iter())
        .map(|run| find_epoch(run.start)..(find_epoch(run.end - 1) + 1).min(local.get_epoch_count()));
    runs.filter(|epochs| !epochs.is_empty()).collect()
}

/// Whether `peer` announces as many certificates as the node has shards of.
pub(in crate::durability) fn are_shards_claimed(local: &LocalChain, peer: &Peer) -> bool {
    let certificate_count = local.certificates.status.coded_certificate_count;
    peer.announcement.certificate_weight >= certificate_count * u64::from(IntervalSummary::HEIGHT_WEIGHT)
}

/// The epochs whose slice no unchecked copy under manifest keys replaces. The node's own copy may be true beside forged
/// ones, so only those are exempt that an archive can encode again, or that no peer has counted.
pub(in crate::durability) fn list_guarded_slices(node: &NodeState) -> RangeSet<u64> {
    let (local, inventory) = (&node.local, node.local.get_inventory());
    let mut epochs = subtract_ranges(&list_required_slices(local), &inventory.archived_epochs);
    if node.is_provisional() {
        let copied_epochs = subtract_ranges(&inventory.key_copy_epochs, &list_required_repairs(local));
        epochs = subtract_ranges(&epochs, &copied_epochs);
    }
    epochs
}

fn list_required_repairs(local: &LocalChain) -> RangeSet<u64> {
    &local.get_inventory().repair_epochs | &local.get_inventory().required.repair_epochs
}

fn is_each_raw(local: &LocalChain, epochs: &RangeSet<u64>, peer: &Peer) -> bool {
    count_missing(&list_epoch_heights(local, epochs), &peer.announcement.raw_heights) == 0
}

fn list_required_heights(local: &LocalChain) -> RangeSet<u64> {
    &local.get_inventory().raw_heights | &local.get_inventory().required.raw_heights
}

fn list_required_slices(local: &LocalChain) -> RangeSet<u64> {
    let inventory = local.get_inventory();
    match local.role {
        Role::Reader => inventory.slice_epochs.clone(),
        Role::Full | Role::Storage => &inventory.slice_epochs | &inventory.required.slice_epochs,
    }
}

/// The height from which on a leaving node fetches nothing, so that its custody is finite.
///
/// Its last bodies have a proof only once their epoch is sealed and rebuilt, which `may_complete_epoch` allows.
pub(crate) fn find_sync_end_height(local: &LocalChain, may_complete_epoch: bool) -> u64 {
    let required_heights = list_required_heights(local);
    let slice_end_height =
        list_required_slices(local).last().map_or(0, |epochs| local.get_heights(epochs.end).start);
    let end_height = required_heights.last().map_or(0, |heights| heights.end).max(slice_end_height);
    let last_epoch = local.get_epoch(local.find_epoch(end_height)).filter(|_| !may_complete_epoch);
    last_epoch.map_or(end_height, |epoch| epoch.first_height)
}

pub(super) fn count_missing(required: &RangeSet<u64>, present: &RangeSet<u64>) -> u64 {
    required.iter().flat_map(|run| present.gaps(run)).map(|gap| gap.end - gap.start).sum()
}
