//! Finds the slices that a certified manifest contradicts. Either the slice is of another branch of a fork, as release
//! 0.1.0 could leave it, or the manifest is false. Only a rebuild of the epoch decides, so the slice stays held until then.
//!
//! ```text
//! blobs/false-manifest   | an epoch whose manifest contradicts a slice that was encoded from its bodies |
//! ```
//!
//! That record ends all disputes, so false manifests cost a directory the download of one epoch.

use cistern_code::{EpochSummary, Manifest, VerifiedDroplet, hash_droplets};

use super::{Store, read_blob_value};
use crate::error::{Result, catch_damage};
use crate::file_id::FileKind;
use crate::format;

const FALSE_MANIFEST_BLOB: &str = "false-manifest";

impl Store {
    /// Returns the first epoch whose held slice must be encoded again, because its manifest contradicts it.
    pub fn find_disputed_epoch(&self) -> Option<u64> {
        let epoch_count = self.get_epoch_count();
        let epochs = self.disputed_epochs.lock();
        epochs.range(..epoch_count).copied().find(|&epoch| self.slices.is_held(epoch))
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

    /// Removes the saved mark and the repair droplets of a disputed slice that differs from its replacement `droplets`.
    /// Call it before the slice is replaced.
    pub(super) fn remove_disputed_data(&self, epoch: u64, droplets: &[VerifiedDroplet]) -> Result<()> {
        if !self.disputed_epochs.lock().contains(&epoch) {
            return Ok(());
        }
        let hashes = self.slices.read_file(epoch, |file| Ok(hash_droplets(&file.read_droplets()?)));
        if catch_damage(hashes)?.unwrap_or(None) == Some(hash_droplets(droplets)) {
            return Ok(());
        }
        self.unmark_epochs_saved(epoch..epoch + 1)?;
        self.repairs.remove_file(epoch)?;
        self.directory.sync_subdirectory(FileKind::Repair)
    }

    /// Ends the dispute of `epoch`, whose slice is now `droplets`.
    pub(super) fn end_dispute(&self, epoch: u64, droplets: &[VerifiedDroplet]) {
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
