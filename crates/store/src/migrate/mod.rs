//! Derives the superblock of a directory that has none: one of version 1 or 2, or one that has lost every copy.
//!
//! Crash behavior: `format` gets the new version first, so an earlier release refuses the directory before anything else
//! changes. The old records are removed only once the superblock is durable. Until then, as on a full disk, each open
//! derives it again. No file of headers, bodies or droplets is moved.

mod inference;
mod records;
mod version;

use rangemap::RangeSet;

pub(crate) use self::records::{OldRecords, RecentIds, read_preserved_states, remove_old_records};
pub(crate) use self::version::{is_rolled_back, raise_version, write_pending_format};
use crate::error::Result;
use crate::store::Store;

impl Store {
    /// Sets, in memory, what the directory must hold according to `records` and to its files.
    pub(crate) fn derive_requirements(&self, records: &OldRecords) -> Result<()> {
        self.require_headers(self.infer_header_count(records)?);
        self.infer_required_bodies(records)?;
        self.infer_required_certificates(records)?;
        if !records.has_file_list() {
            let heights = self.remove_known_heights(self.list_heights_with_headers());
            self.superblock.update_in_memory(|superblock| superblock.unknown_heights = heights);
        }
        if records.is_earlier_version {
            let next_height = self.find_first_unheld_height();
            self.superblock.update_in_memory(|superblock| superblock.inherited_next_height = next_height);
        } else if self.has_slice_files() {
            // Only the lost superblock could rule it out.
            self.superblock.update_in_memory(|superblock| superblock.has_imported = true);
        }
        Ok(())
    }

    /// A block counts as held if it is required raw, or its epoch is saved or has a slice.
    fn find_first_unheld_height(&self) -> u64 {
        let coded_heights = self.list_epoch_heights(&(&self.get_slice_epochs() | &self.get_saved_epochs()));
        let heights: RangeSet<u64> = &coded_heights | &self.raw.get_required_heights();
        heights.get(&0).map_or(0, |prefix| prefix.end)
    }
}
