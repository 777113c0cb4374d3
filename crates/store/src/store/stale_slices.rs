//! Checks each slice that was found without the id of its epoch against the headers, before its first use in a process.
//! Release 0.1.0 kept slices when another branch of a fork replaced their headers.
//!
//! Slot 0 is a plain symbol, which the epoch's last block id selects, so the check needs no peer. A failure refutes the
//! slice. A pass does not prove it: see `journal/bugs/stale_slice_after_fork.md`.

use cistern_code::certificates::get_interval_heights;
use cistern_code::{BufferPool, DropletId, EpochLayout, LayoutError, SymbolVerifier};

use super::Store;
use crate::error::{LostData, Result, map_io_error};
use crate::file_id::{FileId, FileKind};
use crate::format::FormatError;

impl Store {
    pub(super) fn is_slice_unknown(&self, epoch: u64) -> bool {
        self.unknown_slice_epochs.read().contains(&epoch)
    }

    /// Fails if the headers refute the slice of `epoch`, or are unreadable. A writable store removes a refuted slice,
    /// unless it is halted or its headers may be the other branch's. A slice beyond the stored headers stays unknown.
    pub(super) fn check_unknown_slice(&self, epoch: u64) -> Result<()> {
        if !self.is_slice_unknown(epoch) || epoch >= self.get_epoch_count() {
            return Ok(());
        }
        let _guard = self.slice_check_lock.lock();
        if !self.is_slice_unknown(epoch) || !self.slices.is_held(epoch) {
            return Ok(());
        }
        match self.verify_plain_droplet(epoch)? {
            Some(true) => self.unknown_slice_epochs.write().remove(epoch..epoch + 1),
            Some(false) => self.refute_slice(epoch)?,
            None => {}
        }
        Ok(())
    }

    /// Checks the slices whose refutation removes a shard of `interval`.
    pub(super) fn check_slices_of_interval(&self, interval: u64) {
        let heights = get_interval_heights(interval);
        let find_epoch = |height| self.headers.find_epoch_index(height).unwrap_or(self.get_epoch_count());
        for epoch in find_epoch(heights.start)..=find_epoch(heights.end - 1) {
            if let Err(error) = self.check_unknown_slice(epoch) {
                tracing::warn!("{error}");
            }
        }
    }

    /// Returns whether slot 0 matches the headers of `epoch`, or `None` if it is not held.
    fn verify_plain_droplet(&self, epoch: u64) -> Result<Option<bool>> {
        let (heights, headers) = (self.headers.get_epoch(epoch)?.get_heights(), self.headers.clone());
        let read_headers = move |heights| headers.read_headers(heights).map_err(|error| error.to_string());
        let map_error = |error: LayoutError| {
            map_io_error("check a slice against the headers of", &self.directory.root)(std::io::Error::other(
                error,
            ))
        };
        let layout = EpochLayout::with_header_reader(&self.genesis, heights, Box::new(read_headers))
            .map_err(map_error)?;
        let droplet = DropletId { slice: self.get_slice_id(), slot: 0 };
        let payload = self.slices.read_file(epoch, |file| {
            let (range, pool) = (0..file.index.droplet_bytes, BufferPool::for_single_buffer());
            let index = file.index.droplet_ids.iter().position(|&id| id == droplet);
            index.map(|index| file.read_range(index, range, &pool)).transpose()
        })?;
        let symbol = layout.get_graph().get_neighbors(droplet)[0];
        let is_valid = payload.flatten().map(|payload| layout.verify_symbol(symbol, &payload));
        layout.check_headers().map(|()| is_valid).map_err(map_error)
    }

    fn refute_slice(&self, epoch: u64) -> Result<()> {
        // A write may have replaced the slice during the check.
        let _guard = self.slice_id_lock.write();
        if !self.is_slice_unknown(epoch) {
            return Ok(());
        }
        if self.directory.is_writable()
            && self.get_halt().is_none()
            && self.get_unanchored_lost_heights().is_empty()
        {
            // The shards first, because only the slice refutes them.
            self.remove_shards_without_id(self.headers.get_epoch_heights(epoch))?;
            self.remove_slice_data(epoch)?;
        }
        let error =
            self.directory.describe_damage(&FileId::new(FileKind::Slice, epoch), FormatError::Unverifiable);
        Err(error.attribute_loss(LostData::Slice(epoch)))
    }
}
