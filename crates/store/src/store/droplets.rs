//! The calls of [`Store`] for slices.

use std::ops::Range;

use bytes::Bytes;
use cistern_code::{Buffer, BufferPool, DropletId, VerifiedDroplet, check_manifest_size};
use rangemap::RangeSet;

use super::{HEADER_FILE_KINDS, Store, truncate_set};
use crate::error::Result;
use crate::slice_file::SliceFile;
use crate::slices::SliceTarget;

/// The share of sealed history that a data directory may occupy.
const STORAGE_CAP_PER_MILLE: u64 = 15;
/// Reserved per epoch for the rounding of its file to disk blocks, and for its directory entry.
const FILE_OVERHEAD_BYTES: u64 = 4096 + 64;

impl Store {
    /// Stores or replaces the slice of a sealed epoch atomically and durably, together with the headers
    /// that seal it. `droplets` must include the 12 of the node's slice id; any others are repair droplets.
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
        self.headers.sync_through(self.headers.get_epoch(epoch)?.last_height)?;
        if self.node_state.inspect_state(|state| state.repair_epochs.contains(&epoch)) {
            self.node_state.update_state(|state| state.repair_epochs.remove(epoch..epoch + 1))?;
        }
        let _guard = self.slice_id_lock.read();
        self.slices.write_slice(&self.build_slice_target(epoch)?, droplets, attachment)
    }

    /// Rewrites a held slice atomically and durably, with those of `droplets` that it lacks and, if given,
    /// a new attachment. Fails with `TooLarge` beyond [`read_repair_capacity`](Self::read_repair_capacity).
    pub fn extend_slice(
        &self,
        epoch: u64,
        droplets: &[VerifiedDroplet],
        attachment: Option<&[u8]>,
    ) -> Result<()> {
        self.directory.check_writable()?;
        self.slices.extend_slice(&self.build_slice_target(epoch)?, droplets, attachment)?;
        if droplets.is_empty() {
            return Ok(());
        }
        self.node_state.update_state(|state| state.repair_epochs.insert(epoch..epoch + 1))
    }

    /// Returns the epochs to which [`extend_slice`](Self::extend_slice) has added droplets. A crash may leave
    /// out the latest one.
    pub fn get_repair_epochs(&self) -> RangeSet<u64> {
        self.node_state.inspect_state(|state| state.repair_epochs.clone())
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
        self.slices.get_open_file(epoch)?.read_cached_droplet(droplet, pool)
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
        Ok(self.slices.read_file(epoch, |file| Ok(file.index.droplet_ids.clone()))?.unwrap_or_default())
    }

    /// Returns the attachment of a held slice, which is empty if none was given.
    pub fn read_attachment(&self, epoch: u64) -> Result<Option<Bytes>> {
        self.slices.read_file(epoch, |file| Ok(file.index.attachment.clone()))
    }

    /// Returns how many more droplets the slice of `epoch` can take within the storage cap.
    pub fn read_repair_capacity(&self, epoch: u64) -> Result<u64> {
        let budget_bytes = self.build_slice_target(epoch)?.budget_bytes;
        let capacity = self.slices.read_file(epoch, |file| {
            Ok(budget_bytes.saturating_sub(file.get_length()) / file.index.get_droplet_cost_bytes())
        });
        Ok(capacity?.unwrap_or(0))
    }

    /// Checks the checksums of the slice of `epoch`, and returns whether one is held.
    pub fn scrub_slice(&self, epoch: u64) -> Result<bool> {
        self.slices.scrub_file(epoch)
    }

    fn read_droplet_part(
        &self,
        epoch: u64,
        droplet: DropletId,
        pool: &BufferPool,
        get_range: impl Fn(&SliceFile) -> Range<usize>,
    ) -> Result<Option<Buffer>> {
        let payload = self.slices.read_file(epoch, |file| {
            let index = file.index.droplet_ids.iter().position(|&id| id == droplet);
            index.map(|index| file.read_range(index, get_range(file), pool)).transpose()
        });
        Ok(payload?.flatten())
    }

    /// Each epoch has its own budget, so that repairs cannot use the space of slices that are still missing.
    fn build_slice_target(&self, epoch: u64) -> Result<SliceTarget> {
        let summary = self.headers.get_epoch(epoch)?;
        let bytes_per_header =
            self.directory.get_total_bytes(&HEADER_FILE_KINDS).div_ceil(self.get_next_height());
        let header_bytes = bytes_per_header * (summary.last_height + 1 - summary.first_height);
        let cap_bytes = summary.body_bytes / 1000 * STORAGE_CAP_PER_MILLE;
        // Validators may sign an epoch long after it was repaired. A manifest that cannot fit is never stored.
        let manifest_bytes = check_manifest_size(&self.genesis).unwrap_or(0);
        let budget_bytes = cap_bytes.saturating_sub(header_bytes + manifest_bytes + FILE_OVERHEAD_BYTES);
        Ok(SliceTarget { epoch, slice_id: self.get_slice_id(), budget_bytes })
    }
}
