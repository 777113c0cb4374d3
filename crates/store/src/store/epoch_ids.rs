//! Ties the slice, the manifest and the marks of an epoch to its blocks. They can outlive damaged headers, and the
//! headers that replace those may be on another branch of a fork.
//!
//! ```text
//! blobs/epoch-ids-<page>   | the id of the last block of each of up to 256 epochs |
//! ```
//!
//! Crash behavior: an id is durable before the data of its epoch. Stale data is removed durably before the headers
//! that seal its epoch again are appended. Data without a recorded id is kept.

use std::collections::BTreeSet;
use std::ops::Range;

use cistern_code::EpochSummary;
use cistern_ledger::BlockId;
use rangemap::RangeSet;

use super::{Store, read_blob_value};
use crate::error::{Result, ignore_media_error};
use crate::file_id::FileKind;
use crate::format;

const PAGE_EPOCH_COUNT: u64 = 256;

impl Store {
    /// Makes the headers and the id of the sealed `epoch` durable.
    pub(super) fn sync_epoch(&self, epoch: u64) -> Result<()> {
        let last_height = self.headers.get_epoch(epoch)?.last_height;
        self.headers.sync_through(last_height)?;
        if last_height >= self.inspect_superblock(|superblock| superblock.required_header_count) {
            let cursor = self.get_cursor();
            self.headers.sync_through(cursor.next_height - 1)?;
            self.superblock.update(|superblock| superblock.advance_tip(&cursor))?;
        }
        let (page, _guard) = (epoch / PAGE_EPOCH_COUNT, self.epoch_id_lock.lock());
        let stored_ids = self.read_epoch_ids(page)?;
        let mut ids = Vec::from_iter(
            (page * PAGE_EPOCH_COUNT..(page + 1) * PAGE_EPOCH_COUNT)
                .map_while(|epoch| Some(self.get_epoch(epoch)?.last_block_id)),
        );
        let index = (epoch % PAGE_EPOCH_COUNT) as usize;
        if stored_ids.get(index) == ids.get(index) {
            return Ok(());
        }
        ids.extend(stored_ids.iter().skip(ids.len()));
        // A bad sector in `blobs/` must not keep the node from storing slices.
        ignore_media_error(self.write_blob(&get_blob_name(page), &format::encode_value(&ids))).map(drop)
    }

    /// Like [`sync_epoch`](Self::sync_epoch) for the sealed ones among `epochs`, apart from those with a slice.
    pub(super) fn sync_epochs(&self, epochs: Range<u64>) -> Result<()> {
        let epochs = epochs.start..epochs.end.min(self.get_epoch_count());
        self.sync_pages(&Vec::from_iter(epochs.filter(|&epoch| !self.slices.is_held(epoch))))
    }

    /// Records the ids for the slices of an earlier release, and replaces each damaged page. It keeps the ids that
    /// [`remove_replaced_epochs`](Self::remove_replaced_epochs) needs.
    pub(super) fn record_epoch_ids(&self) -> Result<()> {
        self.directory.check_writable()?;
        if !self.list_stale_epochs(&self.get_epochs())?.is_empty() {
            return Ok(());
        }
        self.sync_pages(&Vec::from_iter(self.get_slice_epochs().into_iter().flatten()))
    }

    /// Includes the slices beyond lost headers.
    pub(super) fn list_slices_without_id(&self) -> Result<RangeSet<u64>> {
        let mut epochs = self.slices.get_held_epochs();
        for page in
            BTreeSet::from_iter(epochs.iter().cloned().flatten().map(|epoch| epoch / PAGE_EPOCH_COUNT))
        {
            let (first_epoch, id_count) = (page * PAGE_EPOCH_COUNT, self.read_epoch_ids(page)?.len() as u64);
            if id_count > 0 {
                epochs.remove(first_epoch..first_epoch + id_count);
            }
        }
        Ok(epochs)
    }

    /// Removes the slices, manifests and marks of the epochs whose headers were replaced by those of another branch
    /// while no store was open, as by a mount. An open does not, so that a halted directory keeps both branches.
    pub fn remove_replaced_epochs(&self) -> Result<()> {
        self.directory.check_writable()?;
        let epochs = self.list_stale_epochs(&self.get_epochs())?;
        epochs.iter().try_for_each(|&epoch| self.remove_epoch_data(epoch))?;
        self.sync_pages(&epochs)
    }

    /// `epochs` are ascending.
    fn sync_pages(&self, epochs: &[u64]) -> Result<()> {
        let mut pages = epochs.chunk_by(|left, right| left / PAGE_EPOCH_COUNT == right / PAGE_EPOCH_COUNT);
        pages.try_for_each(|epochs| self.sync_epoch(epochs[epochs.len() - 1]))
    }

    /// Removes what is stored of each of `epochs` that was once sealed by another block.
    pub(super) fn remove_stale_epochs(&self, epochs: &[EpochSummary]) -> Result<()> {
        self.list_stale_epochs(epochs)?.into_iter().try_for_each(|epoch| self.remove_epoch_data(epoch))
    }

    pub(super) fn list_stale_epochs(&self, epochs: &[EpochSummary]) -> Result<Vec<u64>> {
        let mut stale_epochs = Vec::new();
        for epochs in
            epochs.chunk_by(|left, right| left.index / PAGE_EPOCH_COUNT == right.index / PAGE_EPOCH_COUNT)
        {
            let ids = self.read_epoch_ids(epochs[0].index / PAGE_EPOCH_COUNT)?;
            let is_stale = |epoch: &&EpochSummary| {
                ids.get((epoch.index % PAGE_EPOCH_COUNT) as usize)
                    .is_some_and(|&id| id != epoch.last_block_id)
            };
            stale_epochs.extend(epochs.iter().filter(is_stale).map(|epoch| epoch.index));
        }
        Ok(stale_epochs)
    }

    pub(super) fn remove_epoch_data(&self, epoch: u64) -> Result<()> {
        self.remove_slice_data(epoch)?;
        self.drafts.remove_file(&self.directory, epoch)?;
        self.manifests.remove_file(&self.directory, epoch)?;
        self.directory.sync_subdirectory(FileKind::Slice)
    }

    pub(super) fn remove_slice_data(&self, epoch: u64) -> Result<()> {
        tracing::warn!(epoch, "removing the slice and marks that were stored for another branch");
        self.superblock.update(|superblock| {
            superblock.saved_epochs.remove(epoch..epoch + 1);
            superblock.verified_epochs.remove(epoch..epoch + 1);
        })?;
        self.remove_repair_droplets(epoch)?;
        self.slices.remove_file(epoch)?;
        self.directory.sync_subdirectory(FileKind::Slice)
    }

    fn read_epoch_ids(&self, page: u64) -> Result<Vec<BlockId>> {
        read_blob_value(&self.directory, &get_blob_name(page))
    }
}

fn get_blob_name(page: u64) -> String {
    format!("epoch-ids-{page}")
}
