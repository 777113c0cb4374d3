//! Finds the slices that a certified manifest contradicts. Either the slice is of another branch of a fork, as release
//! 0.1.0 could leave it, or the manifest is false. Only a rebuild of the epoch decides, so the slice stays held until then.
//!
//! Without a manifest, only the bodies can contradict a slice. So one that was found without the id of its epoch is encoded
//! again once that epoch is wholly raw. That downloads nothing.
//!
//! ```text
//! blobs/false-manifest     | an epoch whose manifest contradicts a slice that was encoded from its bodies |
//! blobs/unchecked-slices   | the epochs whose slice was found without an id, and has not been encoded since |
//! ```
//!
//! The first record ends all disputes by manifests, so false ones cost a directory the download of one epoch.

use std::ops::Range;

use cistern_code::{EpochSummary, Manifest, VerifiedDroplet, hash_droplets};
use rangemap::RangeSet;

use super::{Store, read_blob_value};
use crate::error::{Result, catch_damage};
use crate::file_id::FileKind;
use crate::format;

const FALSE_MANIFEST_BLOB: &str = "false-manifest";
const UNCHECKED_SLICES_BLOB: &str = "unchecked-slices";

impl Store {
    /// Returns the next epoch whose held slice must be encoded again: one that its manifest contradicts, or else an
    /// unchecked one whose bodies are all held.
    pub fn find_disputed_epoch(&self) -> Option<u64> {
        let epoch_count = self.get_epoch_count();
        let epoch = self
            .disputed_epochs
            .lock()
            .range(..epoch_count)
            .copied()
            .find(|&epoch| self.slices.is_held(epoch));
        epoch.or_else(|| self.find_unchecked_raw_epoch())
    }

    fn find_unchecked_raw_epoch(&self) -> Option<u64> {
        let epochs = Some(self.unchecked_epochs.lock().clone()).filter(|epochs| !epochs.is_empty())?;
        let find_whole_epochs = |heights: Range<u64>| {
            self.headers.inspect_epochs(|epochs| {
                let start = epochs.partition_point(|epoch| epoch.first_height < heights.start);
                let end = epochs.partition_point(|epoch| epoch.last_height < heights.end);
                (start < end).then_some(start as u64..end as u64)
            })
        };
        let raw_epochs = self.get_raw_heights().into_iter().filter_map(find_whole_epochs).collect();
        (&epochs & &self.get_slice_epochs()).intersection(&raw_epochs).next().map(|epochs| epochs.start)
    }

    /// Loads the unchecked slices, and adds those without an id. Call it before their ids are recorded.
    pub(super) fn load_unchecked_slices(&self) -> Result<()> {
        let stored_epochs: RangeSet<u64> = read_blob_value(&self.directory, UNCHECKED_SLICES_BLOB)?;
        let epochs = &stored_epochs | &self.list_slices_without_id()?;
        let has_changed = epochs != stored_epochs;
        *self.unknown_slice_epochs.write() = epochs.clone();
        *self.unchecked_epochs.lock() = epochs;
        if has_changed {
            self.save_unchecked_slices();
        }
        Ok(())
    }

    /// A full disk must fail neither a start nor the check of a correct slice.
    fn save_unchecked_slices(&self) {
        let bytes = format::encode_value(&*self.unchecked_epochs.lock());
        if let Err(error) = self.write_blob(UNCHECKED_SLICES_BLOB, &bytes) {
            tracing::debug!(%error, "cannot record the unchecked slices");
        }
    }

    /// Compares the held slice of `summary` with the verified `manifest`. The scrub reports a slice that is unreadable.
    pub(super) fn compare_slice(&self, summary: &EpochSummary, manifest: &Manifest) {
        let epoch = summary.index;
        let is_match = self.slices.read_file(epoch, |file| {
            let has_hash = |hashes: &[u8]| manifest.has_slice_hash(summary, file.index.slice_id, hashes);
            Ok(has_hash(&file.index.attachment) || has_hash(&hash_droplets(&file.read_droplets()?)))
        });
        match is_match {
            Ok(Some(false)) if !self.has_false_manifest() => {
                tracing::warn!(epoch, "the manifest contradicts the stored slice, which is encoded again");
                self.disputed_epochs.lock().insert(epoch);
            }
            Ok(_) => {}
            Err(error) => tracing::warn!("{error}"),
        }
    }

    fn has_false_manifest(&self) -> bool {
        matches!(read_blob_value(&self.directory, FALSE_MANIFEST_BLOB), Ok(Some::<u64>(_)))
    }

    /// Ends the dispute of an unchecked slice that equals the newly encoded `droplets`, and returns whether it did.
    /// Unlike a write of the slice, it needs no disk space.
    pub fn confirm_slice(&self, epoch: u64, droplets: &[VerifiedDroplet]) -> Result<bool> {
        let is_confirmed =
            self.is_slice_unchecked(epoch) && self.compare_droplets(epoch, droplets)? == Some(true);
        if is_confirmed {
            self.end_dispute(epoch, droplets);
        }
        Ok(is_confirmed)
    }

    fn is_slice_unchecked(&self, epoch: u64) -> bool {
        self.slices.is_held(epoch) && self.unchecked_epochs.lock().contains(&epoch)
    }

    /// Returns whether the slice of `epoch` equals `droplets`, or `None` if it is missing or damaged.
    fn compare_droplets(&self, epoch: u64, droplets: &[VerifiedDroplet]) -> Result<Option<bool>> {
        let hashes = self.slices.read_file(epoch, |file| Ok(hash_droplets(&file.read_droplets()?)));
        Ok(catch_damage(hashes)?.unwrap_or(None).map(|hashes| hashes == hash_droplets(droplets)))
    }

    /// Removes the saved mark and the repair droplets of a disputed slice that differs from its replacement `droplets`.
    /// An intact one also refutes the shards without a recorded id. Call it before the slice is replaced.
    pub(super) fn remove_disputed_data(&self, epoch: u64, droplets: &[VerifiedDroplet]) -> Result<()> {
        let is_disputed = self.is_slice_unchecked(epoch) || self.disputed_epochs.lock().contains(&epoch);
        if !is_disputed {
            return Ok(());
        }
        match self.compare_droplets(epoch, droplets)? {
            Some(true) => return Ok(()),
            Some(false) => self.remove_shards_without_id(self.headers.get_epoch_heights(epoch))?,
            None => {}
        }
        self.unmark_epochs_saved(epoch..epoch + 1)?;
        self.remove_repair_droplets(epoch)?;
        self.directory.sync_subdirectory(FileKind::Repair)
    }

    /// Ends the dispute of `epoch`, whose slice is now `droplets`.
    pub(super) fn end_dispute(&self, epoch: u64, droplets: &[VerifiedDroplet]) {
        self.unknown_slice_epochs.write().remove(epoch..epoch + 1);
        if self.unchecked_epochs.lock().contains(&epoch) {
            self.unchecked_epochs.lock().remove(epoch..epoch + 1);
            self.save_unchecked_slices();
        }
        if self.disputed_epochs.lock().remove(&epoch)
            && let (Some(summary), Ok(Some(manifest))) = (self.get_epoch(epoch), self.read_manifest(epoch))
            && !manifest.has_slice_hash(&summary, self.get_slice_id(), &hash_droplets(droplets))
        {
            tracing::warn!(epoch, "validators have signed a false manifest");
            // If this fails, a later dispute costs one more epoch.
            _ = self.write_blob(FALSE_MANIFEST_BLOB, &format::encode_value(&Some(epoch)));
            self.disputed_epochs.lock().clear();
        }
    }
}
