//! Infers which files were deleted from a directory that has no record of its holdings, as one of commit 43f87ef.
//!
//! Its files alone do not show that, because an intact store may lack any of them. A loss is therefore inferred only if
//! the timestamps of a subdirectory show a removal, and the missing file is next to one that suggests it existed.

use cistern_code::certificates::get_interval;
use rangemap::RangeSet;

use super::Store;
use super::losses::{DETAILS_BLOB, HOLDINGS_BLOB};
use crate::directory::Directory;
use crate::error::Result;
use crate::file_id::{FileId, FileKind};
use crate::node_state::get_blob_id;

/// The subdirectories whose last change was a removal.
pub(super) struct Removals {
    is_in_headers: bool,
    is_in_raw: bool,
}

impl Removals {
    /// Finds none if `directory` has a record of its holdings. Call it before any file is changed.
    pub(super) fn detect(directory: &Directory) -> Result<Self> {
        let file_system = &directory.file_system;
        let records =
            [get_blob_id(DETAILS_BLOB)?, get_blob_id(HOLDINGS_BLOB)?, FileKind::HoldingsCopy.into()];
        let is_unrecorded = records.iter().all(|id| file_system.is_missing(&directory.get_path(id)));
        let has_removal = |kind: FileKind| {
            is_unrecorded && file_system.has_removed_entry(&directory.root.join(kind.get_subdirectory()))
        };
        Ok(Self {
            is_in_headers: has_removal(FileKind::Certificates),
            is_in_raw: has_removal(FileKind::RawLog),
        })
    }
}

impl Store {
    /// Returns the closed intervals without a file that are next to a wholly certified one, if `removals` explain that.
    pub(super) fn list_deleted_intervals(&self, removals: &Removals) -> Result<RangeSet<u64>> {
        let mut intervals = RangeSet::new();
        if !removals.is_in_headers {
            return Ok(intervals);
        }
        let last_interval = get_interval(self.get_next_height().saturating_sub(1));
        for neighbor in self.directory.list_indices(FileKind::Certificates).into_iter().chain([last_interval])
        {
            for interval in neighbor.checked_sub(1).into_iter().chain([neighbor + 1]) {
                if interval < last_interval
                    && self
                        .directory
                        .get_file_length(&FileId::new(FileKind::Certificates, interval))
                        .is_none()
                    && self.find_uncertified_heights(neighbor)?.is_some_and(|heights| heights.is_empty())
                {
                    intervals.insert(interval..interval + 1);
                }
            }
        }
        Ok(intervals)
    }

    /// Counts the bodies of each epoch without a log as lost, if `removals` explain that and the epoch is unsealed or next
    /// to a sealed one with a log. It counts none once an epoch is saved, because a prune is a removal too.
    pub(super) fn mark_deleted_logs(&self, removals: &Removals) {
        if !removals.is_in_raw || !self.get_saved_epochs().is_empty() {
            return;
        }
        let (logged_epochs, epoch_count) =
            (self.directory.list_indices(FileKind::RawLog), self.get_epoch_count());
        let sealed_epochs = logged_epochs.iter().filter(|&&epoch| epoch < epoch_count);
        let neighbors = sealed_epochs.flat_map(|epoch| epoch.checked_sub(1).into_iter().chain([epoch + 1]));
        for epoch in
            neighbors.chain([epoch_count]).filter(|epoch| logged_epochs.binary_search(epoch).is_err())
        {
            self.raw.mark_lost(self.raw.get_stored_heights(epoch));
        }
    }
}
