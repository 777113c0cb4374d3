//! The calls of [`Store`] for manifests.
//!
//! ```text
//! slices/<epoch>.manifest   record: | validator height | slice hashes | a quorum of signatures |
//! ```
//!
//! Crash behavior: each file is replaced atomically. A draft that outlives its manifest's write is ignored.

use cistern_code::{Manifest, VerifiedManifest};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::{Store, truncate_set};
use crate::directory::Directory;
use crate::error::{Result, StoreError};
use crate::file_id::{FileId, FileKind};

/// The files of one kind.
pub(super) struct ManifestFiles {
    kind: FileKind,
    /// Never locked during I/O.
    pub(super) held_epochs: RwLock<RangeSet<u64>>,
    pub(super) write_lock: Mutex<()>,
}

impl ManifestFiles {
    pub(super) fn open(directory: &Directory, kind: FileKind) -> Self {
        let epochs = directory.list_indices(kind).into_iter().map(|epoch| epoch..epoch + 1).collect();
        Self { kind, held_epochs: RwLock::new(epochs), write_lock: Mutex::default() }
    }

    fn write_file(&self, directory: &Directory, epoch: u64, manifest: &Manifest) -> Result<()> {
        let _guard = self.write_lock.lock();
        directory.write_record(&FileId::new(self.kind, epoch), manifest)?;
        self.held_epochs.write().insert(epoch..epoch + 1);
        Ok(())
    }

    /// A file that is damaged or gone leaves the held set, so that the node fetches it again.
    fn read_file(&self, directory: &Directory, epoch: u64) -> Result<Option<Manifest>> {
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
        let _guard = self.write_lock.lock();
        if directory.read_record::<Manifest>(&FileId::new(self.kind, epoch))?.is_some() {
            self.held_epochs.write().insert(epoch..epoch + 1);
        }
        Ok(())
    }

    pub(super) fn remove_file(&self, directory: &Directory, epoch: u64) -> Result<()> {
        let _guard = self.write_lock.lock();
        self.held_epochs.write().remove(epoch..epoch + 1);
        directory.remove_file(&FileId::new(self.kind, epoch))
    }
}

impl Store {
    /// Stores the manifest of an epoch durably, and removes its draft.
    pub fn write_manifest(&self, manifest: &VerifiedManifest) -> Result<()> {
        self.sync_epochs(manifest.get_epoch()..manifest.get_epoch() + 1)?;
        self.manifests.write_file(&self.directory, manifest.get_epoch(), manifest.get_manifest())?;
        self.drafts.remove_file(&self.directory, manifest.get_epoch())
    }

    /// Returns the checksummed manifest of `epoch`, or `None` if it is not held.
    pub fn read_manifest(&self, epoch: u64) -> Result<Option<Manifest>> {
        self.manifests.read_file(&self.directory, epoch)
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
