//! The calls of [`Store`] for headers, epochs and raw bodies.

use std::ops::Range;

use cistern_code::certificates::{get_interval, get_interval_heights};
use cistern_code::{Buffer, BufferPool, EpochSummary};
use cistern_ledger::{
    BlockId, CHECKPOINT_INTERVAL, ChainCursor, Header, HeaderBatch, VerifiedBody, VerifiedHeaders,
};
use rangemap::RangeSet;

use super::{Store, truncate_set};
use crate::error::{Result, StoreError, catch_damage};
use crate::file_id::FileKind;

impl Store {
    /// Appends `headers` without syncing, and returns the epochs that they seal.
    ///
    /// Headers that are already stored add only their certificates. Damaged ranges among them are restored
    /// from their start. The caller must have checked new and restored headers with [`link_headers`](Self::link_headers).
    pub fn append_headers(&self, headers: &VerifiedHeaders) -> Result<Vec<EpochSummary>> {
        self.directory.check_writable()?;
        let linked_pins = self.list_pins_linked_by(headers.get_heights().end);
        let epochs = self.headers.append_headers(headers, |new_headers, epochs| {
            self.check_surviving_data(headers, epochs)?;
            self.remove_stale_shards(headers.get_headers())?;
            self.remove_stale_epochs(epochs)?;
            self.record_pin_ancestors(new_headers, &linked_pins)
        })?;
        self.mark_pins_linked(linked_pins);
        self.link_stored_pins();
        // The headers are stored, so this must not fail the call. The next one tries again.
        if let Err(error) = self.raw.verify_surviving_bodies() {
            tracing::warn!("{error}");
        }
        Ok(epochs)
    }

    /// Returns the cursor after the tip, which has the tip's id and timestamp.
    pub fn get_cursor(&self) -> ChainCursor {
        self.headers.get_cursor()
    }

    /// Returns the number of stored headers.
    pub fn get_next_height(&self) -> u64 {
        self.headers.get_next_height()
    }

    /// Returns the heights whose headers were found damaged. To restore a range, verify its headers
    /// against [`read_cursor`](Self::read_cursor) of its start and append them.
    pub fn get_damaged_header_heights(&self) -> RangeSet<u64> {
        self.headers.get_damaged_heights()
    }

    /// Returns the cursor against which the header at `next_height` verifies.
    pub fn read_cursor(&self, next_height: u64) -> Result<ChainCursor> {
        self.headers.read_cursor(next_height)
    }

    /// Returns the id of the block at `height`, or `None` beyond the tip.
    pub fn read_block_id(&self, height: u64) -> Result<Option<BlockId>> {
        let is_stored = height < self.get_next_height();
        is_stored.then(|| Ok(self.read_cursor(height + 1)?.parent_id)).transpose()
    }

    /// Returns the headers of `heights`, which must all be stored.
    pub fn read_headers(&self, heights: Range<u64>) -> Result<Vec<Header>> {
        self.headers.read_headers(heights)
    }

    /// Returns the batch from `heights.start` to the last held certificate within `heights` or, if there is
    /// none, to the first one after them. Returns `None` if no header of `heights` is stored.
    pub fn read_header_batch(&self, heights: Range<u64>) -> Result<Option<HeaderBatch>> {
        self.headers.read_batch(heights)
    }

    /// Returns all sealed epochs.
    pub fn get_epochs(&self) -> Vec<EpochSummary> {
        self.headers.inspect_epochs(<[_]>::to_vec)
    }

    /// Returns `None` if `epoch` is not sealed.
    pub fn get_epoch(&self, epoch: u64) -> Option<EpochSummary> {
        self.headers.get_epoch(epoch).ok()
    }

    /// Returns the number of sealed epochs.
    pub fn get_epoch_count(&self) -> u64 {
        self.headers.inspect_epochs(|epochs| epochs.len() as u64)
    }

    /// Returns the sealed epoch that contains `height`.
    pub fn find_epoch(&self, height: u64) -> Option<EpochSummary> {
        self.get_epoch(self.headers.find_epoch_index(height)?)
    }

    /// Stores a body without syncing. Its header must be stored. Any order and repeats are fine.
    pub fn write_body(&self, body: &VerifiedBody) -> Result<()> {
        self.directory.check_writable()?;
        let (height, offered) = (body.get_height(), body.get_block_id());
        let Some(epoch) = self.headers.find_epoch_index(height) else {
            return Err(StoreError::UnknownHeight { height, next_height: self.get_next_height() });
        };
        let stored = self.headers.read_cached_id(height)?;
        if stored != offered {
            return Err(StoreError::MismatchedBody { height, stored, offered });
        }
        self.raw.write_body(epoch, body)
    }

    /// Returns the body that matches the header at `height`, or `None` if it is not held.
    pub fn read_body(&self, height: u64, pool: &BufferPool) -> Result<Option<Buffer>> {
        self.raw.read_body(height, pool)
    }

    /// Fills `bytes` from `offset` in the body at `height`. No checksum covers a range, so the caller must verify it.
    /// Returns `None` after any failure, whose cause [`read_body`](Self::read_body) reports.
    pub fn read_unchecked_body_range(&self, height: u64, offset: u64, bytes: &mut [u8]) -> Option<()> {
        self.raw.read_unchecked_range(height, offset, bytes)
    }

    /// Returns the heights whose raw bodies are held, synced or not.
    pub fn get_raw_heights(&self) -> RangeSet<u64> {
        truncate_set(self.raw.get_held_heights(), self.get_next_height())
    }

    /// Removes the raw bodies of `epoch`, if there are any. It first reads the node's own slice of that
    /// epoch back, and fails with [`StoreError::MissingSlice`] or [`StoreError::Damaged`] unless it is
    /// durable and intact. Whether the network has saved the epoch is the caller's decision.
    pub fn prune_epoch(&self, epoch: u64) -> Result<()> {
        self.directory.check_writable()?;
        self.headers.sync_through(self.headers.get_epoch(epoch)?.last_height)?;
        self.check_unknown_slice(epoch)?;
        let _guard = self.slices.lock_epoch(epoch);
        if !self.slices.scrub_file(epoch)? {
            return Err(StoreError::MissingSlice { epoch });
        }
        // An earlier process may have renamed these files, and then failed to sync their directories.
        for kind in [FileKind::Slice, FileKind::HeaderTip, FileKind::Superblock] {
            self.directory.sync_subdirectory(kind)?;
        }
        self.discard_epoch(epoch)
    }

    /// Removes the raw bodies of the sealed `epoch` although no slice replaces them. The caller must know that nobody
    /// counts on them.
    pub fn discard_epoch(&self, epoch: u64) -> Result<()> {
        self.directory.check_writable()?;
        let heights = self.headers.get_epoch(epoch)?.get_heights();
        // A concurrent sync would require the heights again, which it has collected before the removal.
        let _guard = self.sync_lock.lock();
        self.superblock
            .update_or_defer(|superblock| superblock.required.raw_heights.remove(heights.clone()))?;
        self.raw.remove_epoch(epoch)?;
        // This writes the updates that had to wait for free space. The next sync repeats a write that fails.
        _ = self.superblock.repair_copies();
        Ok(())
    }

    /// Checks the files of the stored headers among `heights`, and returns the first damage.
    pub fn scrub_headers(&self, heights: Range<u64>) -> Result<()> {
        let heights = heights.start..heights.end.min(self.get_next_height());
        self.headers.scrub_structure(heights.clone()).and(self.headers.scrub_segments(heights.clone()))?;
        self.update_certificate_budgets(heights);
        Ok(())
    }

    /// Finds the damage that a read of the blocks at `heights` misses: of cached headers and frame headers, and of files that are open but deleted.
    pub fn check_block_files(&self, heights: Range<u64>) -> Result<()> {
        let heights = heights.start..heights.end.min(self.get_next_height());
        self.headers.scrub_frames(heights.clone())?;
        self.headers.scrub_segments(heights.clone())?;
        let mut epochs =
            Vec::from_iter(heights.clone().filter_map(|height| self.headers.find_epoch_index(height)));
        epochs.dedup();
        epochs.into_iter().try_for_each(|epoch| self.raw.scrub_frames(epoch, heights.clone()))
    }

    /// Reads back the held bodies among `heights`. Those that are damaged or deleted are no longer held afterwards.
    ///
    /// Damage seldom ends with one body, so it also reads each epoch in full in which new damage was found.
    pub fn scrub_bodies(&self, heights: Range<u64>, pool: &BufferPool) -> Result<()> {
        self.read_back_bodies(heights, pool)?;
        let epochs = self.raw.suspect_epochs.lock().clone();
        for epoch in epochs {
            self.read_back_bodies(self.raw.get_stored_heights(epoch), pool)?;
            self.raw.suspect_epochs.lock().remove(&epoch);
        }
        Ok(())
    }

    /// Compares the synced bodies among `heights` with the device, and restores those that only the page cache has intact.
    pub fn repair_device_copies(&self, heights: Range<u64>) -> Result<()> {
        self.directory.check_writable()?;
        let find_epoch = |height| self.headers.find_epoch_index(height);
        let epochs = heights.clone().next_back().and_then(find_epoch).zip(find_epoch(heights.start));
        let Some((last_epoch, first_epoch)) = epochs else { return Ok(()) };
        (first_epoch..=last_epoch).try_for_each(|epoch| self.raw.repair_device_copies(epoch, heights.clone()))
    }

    fn read_back_bodies(&self, heights: Range<u64>, pool: &BufferPool) -> Result<()> {
        let (raw_heights, mut checked_epoch) = (self.get_raw_heights(), None);
        for height in heights.clone().filter(|height| raw_heights.contains(height)) {
            if let Some(epoch) = self.headers.find_epoch_index(height)
                && checked_epoch.replace(epoch) != Some(epoch)
            {
                self.raw.check_log(epoch, heights.clone())?;
            }
            _ = catch_damage(self.raw.read_body(height, pool))?
                .inspect_err(|damage| tracing::warn!("{damage}"));
        }
        Ok(())
    }

    /// Checks the checksums of all that is held of `epoch`, which may be the unsealed one: the slice, the
    /// manifest, the headers and the raw bodies. It stops at the first damage.
    pub fn scrub_epoch(&self, epoch: u64) -> Result<()> {
        // An earlier release recorded no id, and the record may be damaged. A full disk must not stop the scrub.
        if self.slices.scrub_file(epoch)?
            && self.directory.is_writable()
            && let Err(error) = self.sync_epoch(epoch)
        {
            tracing::debug!(%error, epoch, "cannot record the id of the epoch");
        }
        self.repairs.scrub_file(epoch)?;
        self.read_manifest(epoch)?;
        self.read_key_manifest(epoch)?;
        let heights = self.headers.get_epoch_heights(epoch);
        let heights = heights.start..heights.end.min(self.get_next_height());
        self.headers.scrub_structure(heights.clone())?;
        self.check_unknown_slice(epoch)?;
        for interval in get_interval(heights.start)..heights.end.div_ceil(CHECKPOINT_INTERVAL) {
            let part = get_interval_heights(interval);
            self.read_certificates(part.start.max(heights.start)..part.end.min(heights.end))?;
        }
        self.raw.scrub_structure(epoch)?;
        let pool = BufferPool::for_single_buffer();
        heights.into_iter().try_for_each(|height| self.raw.read_body(height, &pool).map(drop))
    }
}
