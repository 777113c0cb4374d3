//! The raw window: the newest sealed epochs, which a node keeps raw in the space that the storage cap leaves. See
//! `journal/raw-window.md`.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;

use super::config::Role;
use super::node::NodeState;
use crate::ranges::subtract_ranges;
use crate::wire::message::MAX_NEW_BLOCK_COUNT;

const MAX_WINDOW_DURATION: Duration = Duration::from_hours(6);
/// A full window loses one epoch in this many, so that one visit to each holder proves several.
const EPOCHS_PER_PRUNED_EPOCH: u64 = 3;

impl NodeState {
    /// The sealed epochs that may be raw within the storage cap.
    pub(crate) fn get_window_epochs(&self) -> Range<u64> {
        let local = &self.local;
        let block_count = MAX_WINDOW_DURATION.as_millis() as u64 / self.config.block_interval_ms.max(1);
        let first_height = local.get_unsealed_heights().start.saturating_sub(block_count);
        let first_epoch = local.find_contained_epochs(&(first_height..u64::MAX)).start;
        let byte_count = if self.config.role == Role::Full { local.get_inventory().window_bytes } else { 0 };
        first_epoch.max(local.find_suffix_start(byte_count))..local.get_epoch_count()
    }

    /// Whether `epoch` is wholly raw, and so new that it stays raw with a proof too.
    pub(crate) fn is_kept_in_window(&self, epoch: u64) -> bool {
        let Range { start, end } = self.get_window_epochs();
        epoch >= start + (end - start).div_ceil(EPOCHS_PER_PRUNED_EPOCH) && self.local.has_all_bodies(epoch)
    }

    /// The epochs that need no proof before their deletion, and that the node does not call unsaved: the window, and
    /// the epoch that the last seal has moved out of it. There are none unless the network is known to save epochs.
    pub(crate) fn get_presumed_saved_epochs(&self) -> Range<u64> {
        let (epochs, saved_epochs) = (self.get_window_epochs(), &self.local.get_inventory().saved_epochs);
        let raw_epochs = self.local.get_complete_raw_epochs();
        // One failure may be due to a stampede, so it counts only after a further seal.
        let is_overdue = raw_epochs.first().is_some_and(|raw| raw.start + 1 < epochs.start);
        let has_never_saved = saved_epochs.is_empty() && self.proofs.estimated_epochs.is_empty();
        let has_stopped = is_overdue && self.proofs.has_failed;
        let is_saving = !epochs.is_empty()
            && !has_never_saved
            && !has_stopped
            && (raw_epochs.iter().flat_map(|raw| saved_epochs.gaps(raw)))
                .all(|unproven| !self.proofs.unsaved_epochs.overlaps(&unproven));
        if is_saving { epochs.start.saturating_sub(1)..epochs.end } else { epochs.end..epochs.end }
    }

    /// The body bytes of the wholly raw epochs that are presumed saved.
    pub(crate) fn count_window_bytes(&self) -> u64 {
        let (local, epochs) = (&self.local, self.get_presumed_saved_epochs());
        let runs = local.get_complete_raw_epochs().overlapping(&epochs);
        runs.map(|run| {
            local.get_bytes_before(run.end.min(epochs.end))
                - local.get_bytes_before(run.start.max(epochs.start))
        })
        .sum()
    }

    /// The raw bodies that the node announces as its window. The newest blocks are left out, since a peer that knows
    /// no window may still lack them.
    ///
    /// An archive adds the epochs that it has found saved, except `lost_epochs`. Their exemption ends with its signer's
    /// retraction, so every peer that has not confirmed them yet would else fetch them raw.
    pub(crate) fn list_window_heights(&self, lost_epochs: &RangeSet<u64>) -> RangeSet<u64> {
        let (local, inventory) = (&self.local, self.local.get_inventory());
        let start = local.get_heights(self.get_presumed_saved_epochs().start).start;
        let end = local
            .get_unsealed_heights()
            .start
            .min(local.get_next_height().saturating_sub(MAX_NEW_BLOCK_COUNT));
        let archived_epochs =
            subtract_ranges(&(&inventory.archived_epochs & &inventory.saved_epochs), lost_epochs);
        let archived_heights = (archived_epochs.iter()).map(|epochs| {
            local.get_heights(epochs.start).start..local.get_heights(epochs.end - 1).end.min(end)
        });
        let heights = archived_heights.chain(Some(start..end)).filter(|heights| !heights.is_empty());
        &inventory.raw_heights & &heights.collect()
    }

    /// Returns `epochs` without those of the window, which count against no other budget.
    pub(crate) fn exclude_window(&self, epochs: &RangeSet<u64>) -> RangeSet<u64> {
        let window_epochs =
            RangeSet::from_iter(Some(self.get_window_epochs()).filter(|range| !range.is_empty()));
        epochs.iter().flat_map(|epochs| window_epochs.gaps(epochs)).collect()
    }
}
