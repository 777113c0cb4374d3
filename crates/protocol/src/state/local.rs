//! What this node holds: the state machine's copy of the store's index.

use std::collections::VecDeque;
use std::ops::Range;

use cistern_code::EpochSummary;
use rangemap::RangeSet;

use super::certificates::LocalCertificates;
use super::config::Role;
use crate::ranges::subtract_ranges;
use crate::wire::job::Inventory;
use crate::wire::message::{MAX_NEW_BLOCK_COUNT, Tip};

/// Covers the age of an announcement, so that its tip is compared without a read of the store.
const MAX_RECENT_TIP_COUNT: usize = 32;

#[derive(Debug)]
pub(crate) struct LocalChain {
    /// The tip, and then the latest earlier ones that are its ancestors.
    recent_tips: VecDeque<Tip>,
    epochs: Vec<EpochSummary>,
    /// The body bytes of all epochs up to and including each index.
    cumulative_bytes: Vec<u64>,
    inventory: Inventory,
    /// Those of [`Inventory::buffered_heights`] that no queued job discards.
    pub(crate) kept_buffered_heights: RangeSet<u64>,
    /// The sealed epochs of which every raw body is stored.
    complete_raw_epochs: RangeSet<u64>,
    /// The sealed epochs of which at least one raw body is stored, and as many lost ones as the disk has room for. Those
    /// are thus fetched again or proven.
    raw_epochs: RangeSet<u64>,
    /// The heights whose epochs the node fetches for its store.
    pub(crate) sync_heights: Range<u64>,
    /// The role in which the node acts now.
    pub(crate) role: Role,
    pub(crate) certificates: LocalCertificates,
}

impl LocalChain {
    pub(crate) fn new(
        tip: Option<Tip>,
        epochs: Vec<EpochSummary>,
        inventory: Inventory,
        sync_heights: Range<u64>,
    ) -> Self {
        let mut chain = Self {
            recent_tips: VecDeque::new(),
            epochs: Vec::with_capacity(epochs.len()),
            cumulative_bytes: Vec::with_capacity(epochs.len()),
            kept_buffered_heights: inventory.buffered_heights.clone(),
            inventory,
            complete_raw_epochs: RangeSet::new(),
            raw_epochs: RangeSet::new(),
            sync_heights,
            role: Role::Full,
            certificates: LocalCertificates::default(),
        };
        chain.set_tip(tip, epochs);
        chain
    }

    /// Moves the tip. It moves back only when the store has discarded damaged headers.
    pub(crate) fn set_tip(&mut self, tip: Option<Tip>, sealed: Vec<EpochSummary>) {
        let is_extension = tip.is_some_and(|tip| tip.height >= self.get_next_height());
        self.recent_tips.truncate(if is_extension { MAX_RECENT_TIP_COUNT - 1 } else { 0 });
        tip.into_iter().for_each(|tip| self.recent_tips.push_front(tip));
        let next_height = self.get_next_height();
        let kept_count = self.epochs.partition_point(|epoch| epoch.last_height < next_height);
        self.epochs.truncate(kept_count);
        self.cumulative_bytes.truncate(kept_count);
        for epoch in sealed {
            if epoch.index == self.get_epoch_count() {
                self.cumulative_bytes.push(self.get_bytes_before(epoch.index) + epoch.body_bytes);
                self.epochs.push(epoch);
            }
        }
        self.index_raw_epochs();
    }

    pub(crate) fn set_inventory(&mut self, inventory: Inventory) {
        let discarded_heights =
            subtract_ranges(&self.inventory.buffered_heights, &self.kept_buffered_heights);
        self.kept_buffered_heights = subtract_ranges(&inventory.buffered_heights, &discarded_heights);
        self.inventory = inventory;
        self.index_raw_epochs();
    }

    fn index_raw_epochs(&mut self) {
        self.raw_epochs = self.list_overlapping_epochs(&self.inventory.raw_heights);
        self.complete_raw_epochs = self.iter_contained_epochs(&self.inventory.raw_heights).collect();
        let lost_epochs = subtract_ranges(&self.list_lost_epochs(), &self.raw_epochs);
        // A partly raw epoch is completed even within the disk reserve.
        let max_count = (self.inventory.spare_epoch_count).map_or(usize::MAX, |count| {
            (count as usize).saturating_sub(self.iter_partial_raw_epochs().count())
        });
        self.raw_epochs
            .extend(lost_epochs.into_iter().flatten().take(max_count).map(|epoch| epoch..epoch + 1));
    }

    /// The sealed epochs with a body that damage has removed.
    pub(crate) fn list_lost_epochs(&self) -> RangeSet<u64> {
        self.list_overlapping_epochs(&self.inventory.lost_heights)
    }

    fn list_overlapping_epochs(&self, heights: &RangeSet<u64>) -> RangeSet<u64> {
        let find_epochs = |heights: &Range<u64>| {
            self.find_epoch(heights.start)..self.count_epochs_starting_below(heights.end)
        };
        heights.iter().map(find_epochs).filter(|epochs| !epochs.is_empty()).collect()
    }

    fn count_epochs_starting_below(&self, height: u64) -> u64 {
        self.epochs.partition_point(|epoch| epoch.first_height < height) as u64
    }

    /// The sealed epochs that lie wholly within `heights`.
    pub(crate) fn find_contained_epochs(&self, heights: &Range<u64>) -> Range<u64> {
        self.count_epochs_starting_below(heights.start)..self.find_epoch(heights.end)
    }

    /// The non-empty runs of sealed epochs that lie wholly within `heights`.
    pub(crate) fn iter_contained_epochs(&self, heights: &RangeSet<u64>) -> impl Iterator<Item = Range<u64>> {
        heights.iter().map(|heights| self.find_contained_epochs(heights)).filter(|epochs| !epochs.is_empty())
    }

    pub(crate) fn get_tip(&self) -> Option<Tip> {
        self.recent_tips.front().copied()
    }

    /// Whether `tip` is known to be a block of the held chain.
    pub(crate) fn is_recent_tip(&self, tip: Tip) -> bool {
        self.recent_tips.contains(&tip)
    }

    pub(crate) fn get_next_height(&self) -> u64 {
        self.get_tip().map_or(0, |tip| tip.height + 1)
    }

    pub(crate) fn get_inventory(&self) -> &Inventory {
        &self.inventory
    }

    pub(crate) fn get_epoch_count(&self) -> u64 {
        self.epochs.len() as u64
    }

    pub(crate) fn get_epoch(&self, epoch: u64) -> Option<&EpochSummary> {
        self.epochs.get(epoch as usize)
    }

    /// The index of the epoch that contains `height`; the epoch count for any later height.
    pub(crate) fn find_epoch(&self, height: u64) -> u64 {
        self.epochs.partition_point(|epoch| epoch.last_height < height) as u64
    }

    /// The heights of a sealed epoch or, for any later index, of the blocks that are not sealed yet.
    pub(crate) fn get_heights(&self, epoch: u64) -> Range<u64> {
        match self.get_epoch(epoch) {
            Some(summary) => summary.get_heights(),
            None => self.get_unsealed_heights(),
        }
    }

    pub(crate) fn get_unsealed_heights(&self) -> Range<u64> {
        self.epochs.last().map_or(0, |epoch| epoch.last_height + 1)..self.get_next_height()
    }

    /// The body bytes of all sealed epochs below the index `epoch`.
    pub(crate) fn get_bytes_before(&self, epoch: u64) -> u64 {
        self.cumulative_bytes[..epoch.min(self.get_epoch_count()) as usize].last().copied().unwrap_or(0)
    }

    /// The first epoch from which on the sealed ones have at most `byte_count` body bytes.
    pub(crate) fn find_suffix_start(&self, byte_count: u64) -> u64 {
        match self.get_bytes_before(u64::MAX).saturating_sub(byte_count) {
            0 => 0,
            prefix_bytes => self.cumulative_bytes.partition_point(|&bytes| bytes < prefix_bytes) as u64 + 1,
        }
    }

    /// The body bytes of the sealed ones among `epochs`.
    pub(crate) fn count_body_bytes(&self, epochs: &RangeSet<u64>) -> u64 {
        epochs
            .iter()
            .map(|epochs| self.get_bytes_before(epochs.end) - self.get_bytes_before(epochs.start))
            .sum()
    }

    pub(crate) fn has_slice(&self, epoch: u64) -> bool {
        self.inventory.slice_epochs.contains(&epoch)
    }

    pub(crate) fn is_saved(&self, epoch: u64) -> bool {
        self.inventory.saved_epochs.contains(&epoch)
    }

    pub(crate) fn has_all_bodies(&self, epoch: u64) -> bool {
        self.complete_raw_epochs.contains(&epoch)
    }

    /// The run of stored or of buffered raw bodies that contains `height`.
    pub(crate) fn find_deliverable_heights(&self, height: u64) -> Option<&Range<u64>> {
        self.inventory.raw_heights.get(&height).or_else(|| self.kept_buffered_heights.get(&height))
    }

    pub(crate) fn count_missing_bodies(&self, epoch: u64) -> u64 {
        self.inventory.raw_heights.gaps(&self.get_heights(epoch)).map(|gap| gap.end - gap.start).sum()
    }

    pub(crate) fn has_most_bodies(&self, epoch: u64) -> bool {
        let heights = self.get_heights(epoch);
        2 * self.count_missing_bodies(epoch) <= heights.end - heights.start
    }

    /// Whether `height` is among the newest `MAX_NEW_BLOCK_COUNT`, or above them.
    pub(crate) fn is_new_height(&self, height: u64) -> bool {
        height >= self.get_next_height().saturating_sub(MAX_NEW_BLOCK_COUNT)
    }

    /// Whether the node has most bodies of `epoch`, and the others are among the newest blocks.
    pub(crate) fn lacks_only_new_bodies(&self, epoch: u64) -> bool {
        let first_gap = self.inventory.raw_heights.gaps(&self.get_heights(epoch)).next();
        first_gap.is_some_and(|gap| gap.start + MAX_NEW_BLOCK_COUNT >= self.get_next_height())
            && self.has_most_bodies(epoch)
    }

    pub(crate) fn get_complete_raw_epochs(&self) -> &RangeSet<u64> {
        &self.complete_raw_epochs
    }

    pub(crate) fn get_raw_epochs(&self) -> &RangeSet<u64> {
        &self.raw_epochs
    }

    /// The sealed epochs of which some raw bodies are stored or lost, and not all are stored.
    pub(crate) fn iter_partial_raw_epochs(&self) -> impl Iterator<Item = u64> {
        self.raw_epochs.iter().flat_map(|epochs| self.complete_raw_epochs.gaps(epochs)).flatten()
    }

    /// The unsealed blocks that the node fetches for its store.
    pub(crate) fn get_unsealed_sync_heights(&self) -> Range<u64> {
        let heights = self.get_unsealed_heights();
        let end_height = if self.role == Role::Full { self.sync_heights.end } else { 0 };
        heights.start..heights.end.min(end_height).max(heights.start)
    }

    /// The unsealed bodies that damage has removed. The store requires them in every role.
    pub(crate) fn iter_lost_unsealed_heights(&self) -> impl Iterator<Item = Range<u64>> {
        let unsealed = self.get_unsealed_heights();
        let lost = self.inventory.lost_heights.overlapping(unsealed.clone());
        lost.map(move |lost| lost.start.max(unsealed.start)..lost.end.min(unsealed.end))
            .filter(|heights| !heights.is_empty())
    }

    /// Whether a needed unsealed body is missing that is older than the new blocks.
    pub(crate) fn lacks_old_unsealed_bodies(&self) -> bool {
        let gap = self.get_inventory().raw_heights.gaps(&self.get_unsealed_sync_heights()).next();
        gap.is_some_and(|gap| gap.start + MAX_NEW_BLOCK_COUNT < self.get_next_height())
    }

    /// The sealed epochs that overlap `sync_heights`.
    fn get_sync_epochs(&self) -> Range<u64> {
        let end_epoch =
            self.epochs.partition_point(|epoch| epoch.first_height < self.sync_heights.end) as u64;
        self.find_epoch(self.sync_heights.start).min(end_epoch)..end_epoch
    }

    /// The ranges of sealed epochs that overlap `sync_heights` and whose slice is not stored.
    pub(crate) fn get_missing_slices(&self) -> Vec<Range<u64>> {
        self.inventory.slice_epochs.gaps(&self.get_sync_epochs()).collect()
    }

    /// The ranges of sealed epochs that overlap `sync_heights`, and whose slice is stored although their bodies are
    /// not verified. Whole raw epochs are excluded, because they get their mark only when they are pruned.
    pub(crate) fn get_unverified_slices(&self) -> Vec<Range<u64>> {
        let unmarked_epochs =
            RangeSet::from_iter(self.inventory.verified_epochs.gaps(&self.get_sync_epochs()));
        (unmarked_epochs.intersection(&self.inventory.slice_epochs))
            .flat_map(|epochs| Vec::from_iter(self.get_complete_raw_epochs().gaps(&epochs)))
            .collect()
    }

    /// The first height that the node's role requires, and that it holds neither raw nor as its slice.
    pub(crate) fn get_first_missing_height(&self) -> u64 {
        let optional_height = match self.role {
            Role::Full => u64::MAX,
            // The slice of one epoch may still be under way at the seal of the next.
            Role::Storage => self.get_heights(self.get_epoch_count().saturating_sub(2).max(1)).start,
            Role::Reader => 0,
        };
        let height = self.get_first_unheld_height();
        if height < optional_height { height } else { self.get_next_height() }
    }

    /// The first height from the start of `sync_heights` that the node holds neither raw nor as its slice.
    pub(crate) fn get_first_unheld_height(&self) -> u64 {
        let mut height = self.sync_heights.start.min(self.get_next_height());
        loop {
            let slice_end = (self.inventory.slice_epochs.get(&self.find_epoch(height)))
                .map_or(0, |epochs| self.get_heights(epochs.end).start);
            let raw_end = self.inventory.raw_heights.get(&height).map_or(0, |heights| heights.end);
            let end = slice_end.max(raw_end).min(self.get_next_height());
            if end <= height {
                return height;
            }
            height = end;
        }
    }
}
