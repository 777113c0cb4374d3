//! The calls of [`Store`] for manifests.
//!
//! ```text
//! slices/<epoch>.manifest   record: | validator height | slice hashes | a quorum of signatures |
//! ```
//!
//! Crash behavior: each file is replaced atomically. A draft that outlives its manifest's write is ignored.

use cistern_code::{EpochSummary, Manifest, VerifiedManifest, hash_droplets};
use parking_lot::{Mutex, MutexGuard, RwLock};
use rangemap::RangeSet;

use super::{Store, truncate_set};
use crate::directory::Directory;
use crate::error::{Result, StoreError, catch_damage};
use crate::file_id::{FileId, FileKind};
use crate::format::FormatError;
use crate::slices::WRITE_LOCK_COUNT;

/// The files of one kind.
pub(super) struct ManifestFiles {
    kind: FileKind,
    /// Never locked during I/O.
    pub(super) held_epochs: RwLock<RangeSet<u64>>,
    write_locks: [Mutex<()>; WRITE_LOCK_COUNT],
}

impl ManifestFiles {
    pub(super) fn open(directory: &Directory, kind: FileKind) -> Self {
        let epochs = directory.list_indices(kind).into_iter().map(|epoch| epoch..epoch + 1).collect();
        Self { kind, held_epochs: RwLock::new(epochs), write_locks: Default::default() }
    }

    /// Excludes writes of `epoch`. Those of its neighbors proceed, so that their syncs overlap.
    pub(super) fn lock_epoch(&self, epoch: u64) -> MutexGuard<'_, ()> {
        self.write_locks[epoch as usize % WRITE_LOCK_COUNT].lock()
    }

    pub(super) fn write_file(&self, directory: &Directory, epoch: u64, manifest: &Manifest) -> Result<()> {
        let _guard = self.lock_epoch(epoch);
        directory.write_record(&FileId::new(self.kind, epoch), manifest)?;
        self.held_epochs.write().insert(epoch..epoch + 1);
        Ok(())
    }

    /// A file that is damaged or gone leaves the held set, so that the node fetches it again.
    pub(super) fn read_file(&self, directory: &Directory, epoch: u64) -> Result<Option<Manifest>> {
        if !self.held_epochs.read().contains(&epoch) {
            return Ok(None);
        }
        let result = directory.read_record(&FileId::new(self.kind, epoch));
        match &result {
            Err(StoreError::Damaged(damage)) if damage.cause.is_permanent() && directory.is_writable() => {
                self.remove_file(directory, epoch)?
            }
            Ok(None) | Err(StoreError::Damaged(_)) => self.held_epochs.write().remove(epoch..epoch + 1),
            _ => {}
        }
        result
    }

    /// Holds the file of `epoch` again if it is intact.
    pub(super) fn recover_file(&self, directory: &Directory, epoch: u64) -> Result<()> {
        let _guard = self.lock_epoch(epoch);
        if directory.read_record::<Manifest>(&FileId::new(self.kind, epoch))?.is_some() {
            self.held_epochs.write().insert(epoch..epoch + 1);
        }
        Ok(())
    }

    pub(super) fn remove_file(&self, directory: &Directory, epoch: u64) -> Result<()> {
        let _guard = self.lock_epoch(epoch);
        self.held_epochs.write().remove(epoch..epoch + 1);
        directory.remove_file(&FileId::new(self.kind, epoch))
    }
}

impl Store {
    /// Stores the manifest of an epoch durably, and removes its draft.
    pub fn write_manifest(&self, manifest: &VerifiedManifest) -> Result<()> {
        self.sync_epochs(manifest.get_epoch()..manifest.get_epoch() + 1)?;
        self.manifests.write_file(&self.directory, manifest.get_epoch(), manifest.get_manifest())?;
        self.verified_manifest_epochs.lock().insert(manifest.get_epoch()..manifest.get_epoch() + 1);
        if let Some(summary) = self.get_epoch(manifest.get_epoch()) {
            self.compare_slice(&summary, manifest.get_manifest());
        }
        if self.key_manifests.held_epochs.read().contains(&manifest.get_epoch()) {
            self.key_manifests.remove_file(&self.directory, manifest.get_epoch())?;
        }
        self.drafts.remove_file(&self.directory, manifest.get_epoch())
    }

    /// Returns the checksummed manifest of `epoch`, or `None` if it is not held. The first read verifies it against the
    /// stored headers, because release 0.1.0 kept manifests when another branch of a fork replaced their headers.
    pub fn read_manifest(&self, epoch: u64) -> Result<Option<Manifest>> {
        let manifest = self.manifests.read_file(&self.directory, epoch)?;
        if let Some((manifest, summary)) = manifest.as_ref().zip(self.get_epoch(epoch))
            && self.has_unverified_manifest(epoch)
            && manifest.validator_height < self.get_next_height()
            && let Ok(cursor) = catch_damage(self.read_cursor(manifest.validator_height))?
        {
            if VerifiedManifest::verify(&self.genesis, summary, &cursor.validators, manifest.clone()).is_err()
            {
                self.remove_stale_manifest(&summary, manifest)?;
                let id = FileId::new(FileKind::Manifest, epoch);
                return Err(self.directory.describe_damage(&id, FormatError::Unverifiable));
            }
            self.verified_manifest_epochs.lock().insert(epoch..epoch + 1);
            if self.directory.is_writable() {
                self.compare_slice(&summary, manifest);
            }
        }
        Ok(manifest)
    }

    pub(super) fn has_unverified_manifest(&self, epoch: u64) -> bool {
        let is_held = self.manifests.held_epochs.read().contains(&epoch) || self.has_key_manifest(epoch);
        is_held && !self.verified_manifest_epochs.lock().contains(&epoch)
    }

    /// Removes the slice of `epoch` before its first read, if its manifest shows that it is of another branch.
    pub(super) fn verify_held_manifest(&self, epoch: u64) {
        if self.has_unverified_manifest(epoch)
            && let Err(error) = self.read_manifest(epoch).and_then(|_| self.read_key_manifest(epoch))
        {
            tracing::warn!("{error}");
        }
    }

    /// Removes a `manifest` of another branch. Its slice hashes are keyed by the last block id, so a match shows that
    /// only its signers differ, and that the slice is right. Otherwise the slice and the marks are removed too.
    ///
    /// A manifest that verifies never removes a slice: one false manifest would destroy an epoch on every node.
    fn remove_stale_manifest(&self, summary: &EpochSummary, manifest: &Manifest) -> Result<()> {
        if !self.directory.is_writable() {
            return Ok(());
        }
        let epoch = summary.index;
        let is_same_epoch = self.slices.read_file(epoch, |file| {
            Ok(manifest.has_slice_hash(summary, file.index.slice_id, &hash_droplets(&file.read_droplets()?)))
        })?;
        match is_same_epoch {
            Some(true) => self.manifests.remove_file(&self.directory, epoch),
            // An unreadable slice is judged once it is readable.
            None if self.directory.get_file_length(&FileId::new(FileKind::Slice, epoch)).is_some() => Ok(()),
            _ => self.remove_epoch_data(epoch),
        }
    }

    /// Returns the epochs whose manifest is held.
    pub fn get_manifest_epochs(&self) -> RangeSet<u64> {
        truncate_set(self.manifests.held_epochs.read().clone(), self.get_epoch_count())
    }

    /// Returns the epochs that have a draft and no manifest.
    pub fn get_draft_epochs(&self) -> RangeSet<u64> {
        let mut epochs = truncate_set(self.drafts.held_epochs.read().clone(), self.get_epoch_count());
        self.get_manifest_epochs().into_iter().for_each(|certified| epochs.remove(certified));
        epochs
    }
}
