//! The calls of [`Store`] for slices.

use std::ops::Range;

use bytes::Bytes;
use cistern_code::{
    Buffer, BufferPool, DropletId, SLICE_DROPLET_COUNT, STORAGE_CAP_PER_MILLE, VerifiedDroplet,
    check_manifest_size,
};
use rangemap::RangeSet;

use super::{HEADER_FILE_KINDS, Store, truncate_set};
use crate::error::{Result, StoreError};
use crate::slice_file::SliceFile;
use crate::slices::{SliceStore, check_size};

/// The framing of raw bodies takes less than one part in this many, for blocks that are large enough for the cap.
const RAW_OVERHEAD_DIVISOR: u64 = 100;
/// Reserved for each file of droplets, for its rounding to disk blocks and for its directory entry.
const FILE_OVERHEAD_BYTES: u64 = 4096 + 64;
/// Bounds the record of a repair file, without the part that grows with its droplets.
const REPAIR_RECORD_BYTES: u64 = 128;

impl Store {
    /// Stores or replaces the slice of a sealed epoch atomically and durably, together with the headers
    /// that seal it. `droplets` are the 12 of the node's slice id.
    pub fn write_slice(&self, epoch: u64, droplets: &[VerifiedDroplet]) -> Result<()> {
        self.write_slice_with_attachment(epoch, droplets, &[])
    }

    /// Like [`write_slice`](Self::write_slice), with up to 64 KiB of opaque bytes in the same file.
    pub fn write_slice_with_attachment(
        &self,
        epoch: u64,
        droplets: &[VerifiedDroplet],
        attachment: &[u8],
    ) -> Result<()> {
        self.directory.check_writable()?;
        self.sync_epoch(epoch)?;
        let _guard = self.slice_id_lock.read();
        let slice_id = self.get_slice_id();
        let is_missing = |id: &DropletId| droplets.iter().all(|droplet| droplet.get_id() != *id);
        if let Some(droplet) = DropletId::list_slice(slice_id).find(is_missing) {
            return Err(StoreError::IncompleteSlice { epoch, droplet });
        }
        if let Some(extra) = droplets.get(SLICE_DROPLET_COUNT as usize) {
            return Err(StoreError::MismatchedDroplet { epoch, droplet: extra.get_id() });
        }
        self.remove_disputed_data(epoch, droplets)?;
        self.slices.write_file(epoch, slice_id, droplets, attachment)?;
        self.end_dispute(epoch, droplets);
        Ok(())
    }

    /// Stores the repair droplets of a held slice atomically and durably. Fails with `TooLarge` beyond
    /// [`read_repair_capacity`](Self::read_repair_capacity).
    ///
    /// They have a file of their own, because a temporary copy of the slice would exceed the storage cap.
    pub fn write_repair_droplets(&self, epoch: u64, droplets: &[VerifiedDroplet]) -> Result<()> {
        self.directory.check_writable()?;
        if !self.slices.is_held(epoch) {
            return Err(StoreError::MissingSlice { epoch });
        }
        let Some(droplet_bytes) = droplets.first().map(|droplet| droplet.len() as u64) else { return Ok(()) };
        let max_bytes = self.read_repair_capacity(epoch)? * droplet_bytes;
        check_size("the set of repair droplets", droplets.len() as u64 * droplet_bytes, max_bytes)?;
        self.record_repaired_epochs(RangeSet::from_iter(Some(epoch..epoch + 1)))?;
        self.repairs.write_file(epoch, self.get_slice_id(), droplets, &[])
    }

    /// Returns the epochs whose repair droplets are held.
    pub fn get_repair_epochs(&self) -> RangeSet<u64> {
        truncate_set(self.repairs.get_held_epochs(), self.get_epoch_count())
    }

    /// Returns the epochs whose slice is held and durable.
    pub fn get_slice_epochs(&self) -> RangeSet<u64> {
        truncate_set(self.slices.get_held_epochs(), self.get_epoch_count())
    }

    /// Returns a checksummed droplet, or `None` if it is not held. Damage removes the epoch's whole slice.
    pub fn read_droplet(&self, epoch: u64, droplet: DropletId, pool: &BufferPool) -> Result<Option<Buffer>> {
        self.read_droplet_part(epoch, droplet, pool, |file| 0..file.index.droplet_bytes)
    }

    /// Like [`read_droplet`](Self::read_droplet), but never waits for the disk and changes nothing. It also
    /// returns `None` if the droplet is not in memory or is damaged.
    pub fn read_cached_droplet(&self, epoch: u64, droplet: DropletId, pool: &BufferPool) -> Option<Buffer> {
        let file = self.select_files(droplet).get_open_file(epoch);
        file.filter(|_| !self.has_unverified_manifest(epoch) && !self.is_slice_unknown(epoch))?
            .read_cached_droplet(droplet, pool)
    }

    /// Like [`read_droplet`](Self::read_droplet), for a byte range that lies within the droplet.
    pub fn read_droplet_range(
        &self,
        epoch: u64,
        droplet: DropletId,
        range: Range<usize>,
        pool: &BufferPool,
    ) -> Result<Option<Buffer>> {
        self.read_droplet_part(epoch, droplet, pool, |_| range.clone())
    }

    /// Returns the droplets that are held of `epoch`, repair droplets included.
    pub fn read_droplet_ids(&self, epoch: u64) -> Result<Vec<DropletId>> {
        let read_ids = |files: &SliceStore| files.read_file(epoch, |file| Ok(file.index.droplet_ids.clone()));
        let Some(mut ids) = read_ids(&self.slices)? else { return Ok(Vec::new()) };
        ids.extend(read_ids(&self.repairs)?.unwrap_or_default());
        Ok(ids)
    }

    /// Returns the attachment of a held slice, which is empty if none was given.
    pub fn read_attachment(&self, epoch: u64) -> Result<Option<Bytes>> {
        if !self.check_served_slice(epoch)? {
            return Ok(None);
        }
        self.slices.read_file(epoch, |file| Ok(file.index.attachment.clone()))
    }

    /// Returns how many repair droplets fit beside the slice of `epoch` within the storage cap; 0 if it has some.
    pub fn read_repair_capacity(&self, epoch: u64) -> Result<u64> {
        let budget_bytes = self.compute_budget_bytes(epoch)?;
        let capacity = self.slices.read_file(epoch, |file| {
            Ok(budget_bytes.saturating_sub(file.get_length()) / file.index.get_droplet_cost_bytes())
        });
        Ok(capacity?.filter(|_| !self.repairs.is_held(epoch)).unwrap_or(0))
    }

    /// Checks the checksums of the slice of `epoch`, and returns whether one is held.
    pub fn scrub_slice(&self, epoch: u64) -> Result<bool> {
        self.check_unknown_slice(epoch)?;
        self.slices.scrub_file(epoch)
    }

    /// Runs the checks that precede the first read of a slice, and returns whether it may be read.
    fn check_served_slice(&self, epoch: u64) -> Result<bool> {
        self.verify_held_manifest(epoch);
        self.check_unknown_slice(epoch).map(|()| !self.is_slice_unknown(epoch))
    }

    fn select_files(&self, droplet: DropletId) -> &SliceStore {
        if droplet.slot < SLICE_DROPLET_COUNT { &self.slices } else { &self.repairs }
    }

    fn read_droplet_part(
        &self,
        epoch: u64,
        droplet: DropletId,
        pool: &BufferPool,
        get_range: impl Fn(&SliceFile) -> Range<usize>,
    ) -> Result<Option<Buffer>> {
        if !self.check_served_slice(epoch)? {
            return Ok(None);
        }
        let payload = self.select_files(droplet).read_file(epoch, |file| {
            let index = file.index.droplet_ids.iter().position(|&id| id == droplet);
            index.map(|index| file.read_range(index, get_range(file), pool)).transpose()
        });
        Ok(payload?.flatten())
    }

    /// Returns the body bytes that fit raw in what the storage cap leaves of the epochs whose slice is held, in steps of
    /// a sixteenth of an epoch. It takes each epoch to be of the least size.
    pub fn count_spare_bytes(&self) -> u64 {
        let (epoch_bytes, usage) = (self.genesis.coding.epoch_bytes, self.get_usage());
        let epoch_count: u64 = self.get_slice_epochs().iter().map(|epochs| epochs.end - epochs.start).sum();
        let spare_bytes = (epoch_count * epoch_bytes / 1000 * STORAGE_CAP_PER_MILLE)
            .saturating_sub(usage.total_bytes.saturating_sub(usage.raw_bytes));
        let (body_bytes, step_bytes) =
            (spare_bytes - spare_bytes / RAW_OVERHEAD_DIVISOR, epoch_bytes.div_ceil(16));
        body_bytes / step_bytes * step_bytes
    }

    /// Each epoch has its own budget, so that repairs cannot use the space of slices that are still missing.
    fn compute_budget_bytes(&self, epoch: u64) -> Result<u64> {
        let summary = self.headers.get_epoch(epoch)?;
        let chain_bytes = self.directory.get_total_bytes(&HEADER_FILE_KINDS)
            + self.headers.certificates.count_permanent_bytes();
        let bytes_per_header = chain_bytes.div_ceil(self.get_next_height());
        let header_bytes = bytes_per_header * (summary.last_height + 1 - summary.first_height);
        let cap_bytes = (summary.body_bytes / 1000 * STORAGE_CAP_PER_MILLE).saturating_sub(
            self.estimate_missing_certificate_bytes(summary.first_height..summary.last_height + 1),
        );
        // Validators may sign an epoch long after it was repaired. A manifest that cannot fit is never stored.
        let manifest_bytes = check_manifest_size(&self.genesis).unwrap_or(0);
        Ok(cap_bytes
            .saturating_sub(header_bytes + manifest_bytes + 2 * FILE_OVERHEAD_BYTES + REPAIR_RECORD_BYTES))
    }
}
