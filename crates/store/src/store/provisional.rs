//! The calls of [`Store`] for a provisional slice id, whose slices a join may discard.
//!
//! Crash behavior: the removal of the old slices is durable before the id changes, so no file has another id. A crash
//! between the id and its draw count grants one more draw.

use cistern_code::SliceId;

use super::Store;
use crate::error::Result;
use crate::superblock::SliceStatus;

impl Store {
    /// Returns the number of ids that the join has drawn, or `None` unless the slice id is provisional.
    pub fn get_slice_draw_count(&self) -> Option<u32> {
        self.inspect_superblock(|superblock| {
            (superblock.slice_status == SliceStatus::Provisional).then_some(superblock.slice_draw_count)
        })
    }

    /// Durably sets the slice id, which is provisional if it has a `draw_count`. The slices of another provisional id are
    /// deleted, and those of a final one cause [`StoreError::SliceIdConflict`](crate::StoreError::SliceIdConflict).
    pub fn choose_slice_id(&self, slice_id: SliceId, draw_count: Option<u32>) -> Result<()> {
        self.directory.check_writable()?;
        if slice_id != self.get_slice_id() {
            if self.get_slice_draw_count().is_some() {
                let _guard = self.slice_id_lock.write();
                self.repairs.remove_all_files()?;
                self.slices.remove_all_files()?;
            }
            self.set_slice_id(slice_id)?;
        }
        self.update_superblock(|superblock| {
            superblock.slice_status = draw_count.map_or(SliceStatus::Final, |_| SliceStatus::Provisional);
            superblock.slice_draw_count = draw_count.unwrap_or(0);
        })
    }
}
