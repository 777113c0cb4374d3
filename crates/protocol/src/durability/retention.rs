//! Which unsaved epochs a joiner fetches raw, so that raw copies outlive the nodes that first had them.
//!
//! The bodies come from the peers that offer them, so a false offer writes nothing. A decoder only completes an epoch
//! that is partly raw.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use cistern_ledger::CHECKPOINT_INTERVAL;
use rand::RngExt;
use rand::seq::SliceRandom;
use rangemap::RangeSet;

use crate::history::availability::has_unknown_peer;
use crate::peers::DRAIN_CAPABILITY;
use crate::peers::Peering;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::holders::{has_too_few_claims, has_too_few_holders};
use crate::state::node::NodeState;
use crate::state::overlaps::{select_epochs, sum_overlaps};
use crate::state::raw_offers::{
    Offers, collect_offers, create_witness_filter, find_common_heights, find_majority_epochs,
};
use crate::sync::raw_budget::{MAX_RETAINED_EPOCH_COUNT, has_lost_holders, is_unsavable, may_be_partitioned};

/// This many are drawn uniformly, which false offers cannot bias. The others are those with the fewest offers.
const UNIFORM_EPOCH_COUNT: usize = MAX_RETAINED_EPOCH_COUNT / 2;
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// The node has seen the whole network once it has known of no further peer for this long.
const DISCOVERY_DELAY: Duration = Duration::from_secs(1);
/// The most runs of epochs whose holders one review counts. The others follow as these are stored or found saved.
const MAX_COUNTED_RUN_COUNT: usize = 16;
/// Readiness stops waiting for raw epochs once no body of them has arrived for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(crate) struct Retention {
    /// The epochs that are selected within the budget, and are not wholly raw yet.
    epochs: BTreeSet<u64>,
    /// The same for epochs that the network has evidently not saved. No budget applies to them.
    unsaved_epochs: RangeSet<u64>,
    /// The epochs that were found saved, and have since lost too many holders. They are added to `unsaved_epochs`.
    restored_epochs: RangeSet<u64>,
    /// The wholly raw epochs that are marked saved, although the known peers cannot rebuild them.
    pub(crate) lost_raw_epochs: RangeSet<u64>,
    /// Those of `unsaved_epochs` that most holders keep raw.
    majority_epochs: RangeSet<u64>,
    /// `majority_epochs`, and those whose majority is one subnet while other peers are being dialed.
    awaited_epochs: RangeSet<u64>,
    /// The number of missing bodies of `awaited_epochs`, and since when it holds.
    progress: Option<(u64, Duration)>,
    /// `unsaved_epochs` are fetched from this one on, so that nodes with small disks keep different ones.
    first_epoch: Option<u64>,
    /// Whether low disk space keeps the node from fetching an epoch.
    pub(crate) is_limited_by_disk: bool,
    /// Whether the disk lacks room for the whole selection. It is then fetched one epoch at a time, since epochs
    /// that start together would pass the reserve.
    is_sequential: bool,
    /// Whether the node has been ready. Peers' offers cannot make it unready afterwards.
    pub(crate) has_joined: bool,
    /// The number of sealed epochs at the last review.
    epoch_count: u64,
    /// The inventory's `spare_epoch_count` at the last review.
    spare_epoch_count: Option<u64>,
    review_at: Duration,
    discovery_ended_at: Option<Duration>,
}

impl Retention {
    /// Whether the node fetches `epoch` raw when it needs it for its slice or for a consumer.
    pub(crate) fn is_retained(&self, epoch: u64) -> bool {
        !self.is_sequential && (self.epochs.contains(&epoch) || self.unsaved_epochs.contains(&epoch))
    }

    /// Whether the node has evidence that the network has not saved `epoch`.
    pub(crate) fn is_unsaved(&self, node: &NodeState, epoch: u64) -> bool {
        [&self.unsaved_epochs, &self.awaited_epochs, &node.proofs.unsaved_epochs]
            .iter()
            .any(|epochs| epochs.contains(&epoch))
    }

    /// The wholly raw epochs that are neither marked nor presumed saved, or have lost their holders since.
    pub(crate) fn count_unsaved_epochs(&self, node: &NodeState) -> u64 {
        let mut epochs = node.local.get_complete_raw_epochs().clone();
        // They take no space in the data directory.
        node.local
            .get_inventory()
            .archived_epochs
            .iter()
            .for_each(|archived| epochs.remove(archived.clone()));
        let presumed_epochs = node.get_presumed_saved_epochs();
        if !presumed_epochs.is_empty() {
            epochs.remove(presumed_epochs);
        }
        let saved_epochs = node.local.get_inventory().saved_epochs.iter();
        saved_epochs
            .flat_map(|saved| self.lost_raw_epochs.gaps(saved))
            .for_each(|saved| epochs.remove(saved));
        epochs.iter().map(|epochs| epochs.end - epochs.start).sum()
    }

    /// Makes the next call of [`Self::review_epochs`] use the current offers.
    pub(crate) fn request_review(&mut self) {
        self.review_at = Duration::ZERO;
    }

    /// The epoch to fetch next. One that only a minority offers cannot delay the others.
    pub(crate) fn find_next_epoch(&self, node: &NodeState) -> Option<u64> {
        let first_epoch = self.first_epoch.unwrap_or_default();
        let iter_rotated = |epochs| {
            [first_epoch..u64::MAX, 0..first_epoch].into_iter().flat_map(move |part| {
                let overlapping = RangeSet::overlapping(epochs, part.clone());
                overlapping.flat_map(move |run| run.start.max(part.start)..run.end.min(part.end))
            })
        };
        (iter_rotated(&self.majority_epochs).chain(self.epochs.iter().copied()))
            .chain(iter_rotated(&self.unsaved_epochs))
            .find(|&epoch| !node.local.has_all_bodies(epoch))
    }

    /// The raw epochs that a joiner must store before it is ready. Only a drain makes a departure safe.
    pub(crate) fn count_awaited_epochs(&self, node: &NodeState) -> u64 {
        let runs = self.awaited_epochs.iter().filter(|_| !self.has_joined);
        runs.flat_map(|epochs| node.local.get_complete_raw_epochs().gaps(epochs))
            .map(|gap| gap.end - gap.start)
            .sum()
    }

    /// Selects among the epochs that are not known to be saved. `audited_epoch_count` were covered by an audit.
    /// `output_heights` remain to be written, possibly to the same disk.
    pub(crate) fn review_epochs(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        audited_epoch_count: u64,
        output_heights: Option<Range<u64>>,
    ) {
        if node.local.role != Role::Full {
            return self.clear_selection();
        }
        // A joiner can become ready within one interval of its first headers.
        let epoch_count = node.local.get_epoch_count();
        let spare_epoch_count = node.local.get_inventory().spare_epoch_count;
        if node.get_time() < self.review_at
            && (self.has_joined || epoch_count == self.epoch_count)
            && spare_epoch_count == self.spare_epoch_count
        {
            return;
        }
        self.spare_epoch_count = spare_epoch_count;
        (self.review_at, self.epoch_count) = (node.get_time() + REVIEW_INTERVAL, epoch_count);
        let (local, inventory) = (&node.local, node.local.get_inventory());
        let mut unproven_epochs = inventory.slice_epochs.clone();
        unproven_epochs.extend(local.get_missing_slices());
        let excluded_epochs = inventory.saved_epochs.union(local.get_complete_raw_epochs());
        // One peer with an archive could else make the node download every epoch that it has not audited.
        let estimated_epochs = node.proofs.estimated_epochs.iter().cloned();
        excluded_epochs.chain(estimated_epochs).for_each(|epochs| unproven_epochs.remove(epochs));
        self.is_limited_by_disk = false;
        self.restored_epochs = self.find_restored_epochs(node, peering, fetcher, &unproven_epochs);
        for epochs in node.list_exempt_epochs() {
            unproven_epochs.remove(epochs.clone());
            self.restored_epochs.remove(epochs);
        }
        self.lost_raw_epochs = find_lost_raw_epochs(node, peering, fetcher);
        if unproven_epochs.is_empty() {
            self.clear_selection();
        } else {
            let offers = collect_offers(fetcher, |peer| !peer.info.is_introduced, |peer| !peer.is_suspect());
            self.select_unsaved_epochs(node, peering, fetcher, &offers, &unproven_epochs);
            self.select_within_budget(node, peering, fetcher, &offers, unproven_epochs, audited_epoch_count);
        }
        self.unsaved_epochs.extend(self.restored_epochs.iter().cloned());
        self.limit_to_disk(node, output_heights.unwrap_or_default());
    }

    /// The epochs outside `unproven_epochs` that a peer offers raw, and that all known peers can no longer rebuild.
    ///
    /// A mark or an estimate that an epoch is saved outlasts its holders, and must not keep restored bodies on one node.
    /// A leaving peer needs a new proof, so its epochs are selected once the known peers are too few for that.
    fn find_restored_epochs(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        unproven_epochs: &RangeSet<u64>,
    ) -> RangeSet<u64> {
        let local = &node.local;
        // A fetch restarts discovery, which must not end the selection.
        let candidates = if peering.has_finished_discovery() {
            &local.get_inventory().slice_epochs
        } else {
            &self.restored_epochs
        };
        let select_offers = |is_leaving: bool, predicate: &dyn Fn(u64) -> bool| {
            let peers = fetcher.peers.iter().filter(|&(connection, peer)| {
                !peer.info.is_introduced
                    && !peer.is_suspect()
                    && peering.has_capability(connection, DRAIN_CAPABILITY) == is_leaving
            });
            let offered_epochs =
                peers.flat_map(|(_, peer)| local.iter_contained_epochs(&peer.unsaved_heights));
            let mut epochs = &RangeSet::from_iter(offered_epochs) & candidates;
            unproven_epochs
                .union(local.get_complete_raw_epochs())
                .for_each(|excluded| epochs.remove(excluded));
            if epochs.is_empty() { epochs } else { filter_runs(node, fetcher, &epochs, predicate) }
        };
        &select_offers(false, &|epoch| has_lost_holders(node, peering, fetcher, epoch))
            | &select_offers(true, &|epoch| has_too_few_holders(node, peering, fetcher, epoch))
    }

    fn limit_to_disk(&mut self, node: &NodeState, output_heights: Range<u64>) {
        let local = &node.local;
        let Some(spare_count) = self.spare_epoch_count else {
            return self.is_sequential = false;
        };
        let output_epochs = local.find_contained_epochs(&output_heights);
        let spare_count = spare_count.saturating_sub(output_epochs.end.saturating_sub(output_epochs.start));
        let budgeted_epochs = self.epochs.iter().filter(|epoch| !self.unsaved_epochs.contains(epoch));
        let unsaved_count: u64 = self.unsaved_epochs.iter().map(|epochs| epochs.end - epochs.start).sum();
        self.is_sequential = unsaved_count + budgeted_epochs.count() as u64 > spare_count;
        if spare_count == 0 {
            self.is_limited_by_disk = self.find_next_epoch(node).is_some();
            self.clear_selection();
        }
    }

    /// Records the progress of `awaited_epochs`, and returns whether there was none for `PROGRESS_TIMEOUT`.
    fn has_timed_out(&mut self, node: &NodeState) -> bool {
        let (now, local) = (node.get_time(), &node.local);
        // An epoch that was just sealed lacks its last bodies only briefly.
        let epochs = self
            .awaited_epochs
            .iter()
            .cloned()
            .flatten()
            .filter(|&epoch| !local.lacks_only_new_bodies(epoch));
        let missing_count = epochs.map(|epoch| local.count_missing_bodies(epoch)).sum();
        // The fetch of missing slices precedes that of raw epochs.
        let is_fetching_slices =
            local.get_first_missing_height() + CHECKPOINT_INTERVAL < local.get_next_height();
        let progress = self.progress.filter(|&(count, _)| count == missing_count && !is_fetching_slices);
        let (_, since) = *self.progress.insert(progress.unwrap_or((missing_count, now)));
        missing_count > 0 && now >= since + PROGRESS_TIMEOUT
    }

    fn clear_selection(&mut self) {
        self.epochs.clear();
        (self.unsaved_epochs, self.majority_epochs, self.awaited_epochs) = Default::default();
    }

    /// Selects every offered epoch that most holders keep raw, for which the whole network has too few holders, or that audits
    /// have found unsaved. Unverified claims of slices therefore do not keep an epoch on a minority for good.
    fn select_unsaved_epochs(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        offers: &Offers,
        unproven_epochs: &RangeSet<u64>,
    ) {
        let local = &node.local;
        let offered_epochs =
            fetcher.peers.iter().flat_map(|(_, peer)| local.iter_contained_epochs(&peer.unsaved_heights));
        let offered_epochs = &RangeSet::from_iter(offered_epochs) & unproven_epochs;
        if offered_epochs.is_empty() {
            return self.clear_selection();
        }
        let (dialed_epochs, shared_epochs) =
            find_majority_epochs(node, fetcher, create_witness_filter(node, peering));
        // One subnet may just have answered first, or be the only holder that this node has dialed.
        let (connected_epochs, _) = find_majority_epochs(node, fetcher, |peer| !peer.info.is_introduced);
        let mut single_epochs = &(&dialed_epochs & &connected_epochs) & &offered_epochs;
        // Nor does it count while the claims would save the epoch.
        let max_holder_count = node.config.max_holders_per_subnet;
        if single_epochs
            .first()
            .is_some_and(|epochs| !has_too_few_claims(node, peering, fetcher, epochs.start, max_holder_count))
        {
            single_epochs.clear();
        }
        self.awaited_epochs = &(&shared_epochs & &offered_epochs) | &single_epochs;
        let has_seen_network = !has_unknown_peer(peering, fetcher)
            && self.discovery_ended_at.is_some_and(|ended_at| node.get_time() >= ended_at + DISCOVERY_DELAY);
        self.majority_epochs =
            if has_seen_network { self.awaited_epochs.clone() } else { &shared_epochs & &offered_epochs };
        let trusted_epochs = offers.values().flat_map(|heights| local.iter_contained_epochs(heights));
        let offered_epochs = &RangeSet::from_iter(trusted_epochs) & unproven_epochs;
        // Liars can be the majority of a few dialed holders. Their offers must delay neither readiness nor other epochs.
        if self.has_timed_out(node) {
            self.awaited_epochs.clear();
            self.majority_epochs = &self.majority_epochs & &offered_epochs;
        }
        self.unsaved_epochs = self.majority_epochs.clone();
        let mut audited_epochs = &offered_epochs & &node.proofs.unsaved_epochs;
        if audited_epochs
            .first()
            .is_some_and(|epochs| may_be_partitioned(node, peering, fetcher, epochs.start))
        {
            audited_epochs.clear();
        }
        self.unsaved_epochs.extend(audited_epochs);
        if peering.has_finished_discovery() {
            let predicate = |epoch| is_unsavable(node, peering, fetcher, epoch);
            self.unsaved_epochs.extend(filter_runs(node, fetcher, &offered_epochs, predicate));
        }
        if let Some((first, last)) = self.unsaved_epochs.first().zip(self.unsaved_epochs.last())
            && last.end - first.start > MAX_RETAINED_EPOCH_COUNT as u64
        {
            self.first_epoch.get_or_insert_with(|| fetcher.rng.random_range(first.start..last.end));
        }
    }

    /// Selects among the epochs that most peers offer raw, which a third of liars cannot feign. One offer suffices
    /// below `audited_epoch_count`, where a proof was already sought, and if the connected peers are all that the node
    /// knows and claim too few slices.
    fn select_within_budget(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        offers: &Offers,
        unproven_epochs: RangeSet<u64>,
        audited_epoch_count: u64,
    ) {
        let (now, local) = (node.get_time(), &node.local);
        self.discovery_ended_at =
            (!has_unknown_peer(peering, fetcher)).then(|| self.discovery_ended_at.unwrap_or(now));
        let has_seen_network =
            self.discovery_ended_at.is_some_and(|ended_at| now >= ended_at + DISCOVERY_DELAY);
        let offer_counts = sum_overlaps(offers.values().map(|heights| (heights, 1)), u64::MAX);
        // One subnet is no majority, since it may just have answered first.
        let common_heights =
            &select_epochs(&offer_counts, |&count| count > 1) & &find_common_heights(node, fetcher);
        let find_epochs = |heights: &RangeSet<u64>| RangeSet::from_iter(local.iter_contained_epochs(heights));
        let offered_epochs =
            &find_epochs(&select_epochs(&offer_counts, |&count| count > 0)) & &unproven_epochs;
        let mut candidates = offered_epochs.clone();
        if !(has_seen_network
            && offered_epochs.first().is_some_and(|epochs| {
                has_too_few_claims(node, peering, fetcher, epochs.start, node.config.max_holders_per_subnet)
                    && is_unsavable(node, peering, fetcher, epochs.start)
            }))
        {
            candidates.remove(audited_epoch_count..u64::MAX);
            candidates.extend(&find_epochs(&common_heights) & &unproven_epochs);
        }
        self.epochs.retain(|epoch| candidates.contains(epoch));
        // A draw before the headers have arrived would give every joiner the oldest epochs.
        let header_horizon = local.get_next_height() + CHECKPOINT_INTERVAL;
        if audited_epoch_count == 0 && common_heights.contains(&header_horizon) {
            (self.unsaved_epochs, self.majority_epochs) = Default::default();
            return;
        }
        let raw_count = node.exclude_window(local.get_complete_raw_epochs()).into_iter().flatten().count();
        let held_count = raw_count + self.epochs.len();
        if held_count >= MAX_RETAINED_EPOCH_COUNT {
            return;
        }
        let count_offers = |&epoch: &u64| offer_counts.get(&local.get_heights(epoch).start).copied();
        let mut unselected =
            Vec::from_iter(offered_epochs.into_iter().flatten().filter(|epoch| !self.epochs.contains(epoch)));
        unselected.shuffle(&mut fetcher.rng);
        let uniform_count = UNIFORM_EPOCH_COUNT.saturating_sub(held_count);
        self.epochs.extend(unselected.extract_if(.., |epoch| candidates.contains(epoch)).take(uniform_count));
        // The first few peers do not show which epochs are rare.
        let does_all_fit =
            unproven_epochs.into_iter().flatten().nth(MAX_RETAINED_EPOCH_COUNT - raw_count).is_none();
        if has_seen_network || audited_epoch_count > 0 || does_all_fit {
            unselected.sort_by_cached_key(count_offers);
            // A rare epoch keeps its part of the budget until it is a candidate.
            unselected.truncate(MAX_RETAINED_EPOCH_COUNT - raw_count - self.epochs.len());
            self.epochs.extend(unselected.into_iter().filter(|epoch| candidates.contains(epoch)));
        }
    }
}

fn find_lost_raw_epochs(node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> RangeSet<u64> {
    let epochs = node.local.get_complete_raw_epochs() & &node.local.get_inventory().saved_epochs;
    if epochs.is_empty() {
        epochs
    } else {
        filter_runs(node, fetcher, &epochs, |epoch| has_lost_holders(node, peering, fetcher, epoch))
    }
}

/// Splits `epochs` into runs with equal numbers of claims, and returns those of the first `MAX_COUNTED_RUN_COUNT`
/// whose first epoch satisfies `predicate`.
fn filter_runs(
    node: &NodeState,
    fetcher: &Fetcher,
    epochs: &RangeSet<u64>,
    predicate: impl Fn(u64) -> bool,
) -> RangeSet<u64> {
    let claims = fetcher.peers.iter().map(|(_, peer)| (&peer.announcement.slice_epochs, 1));
    let claim_counts = sum_overlaps(claims, node.local.get_epoch_count());
    let runs = epochs.iter().flat_map(|offered| {
        let overlapping = claim_counts.overlapping(offered);
        overlapping.map(|(run, _)| run.start.max(offered.start)..run.end.min(offered.end))
    });
    runs.take(MAX_COUNTED_RUN_COUNT).filter(|run| predicate(run.start)).collect()
}
