//! The calls of [`Store`] for manifests that still collect signatures. Only a validator's node has them.
//!
//! ```text
//! slices/<epoch>.draft       record: a manifest without a quorum
//! slices/<epoch>.draft.<n>   the drafts with other commitments, which earlier releases ignore
//! ```
//!
//! Crash behavior: each file is replaced atomically, and only by a draft with the same commitment.

use cistern_code::Manifest;

use super::Store;
use crate::error::{Damage, Result, StoreError, catch_damage};
use crate::file_id::{FileId, FileKind};

/// The files of one epoch's drafts.
pub(crate) struct DraftFiles {
    intact: Vec<(FileId, Manifest)>,
    pub damage: Vec<Damage>,
    /// The first generation that has no file.
    unused_id: FileId,
}

impl Store {
    /// Stores a draft of `epoch`, or replaces the one with its commitment. A draft is never served.
    pub fn write_manifest_draft(&self, epoch: u64, draft: &Manifest) -> Result<()> {
        self.sync_epochs(epoch..epoch + 1)?;
        let (commitment, _guard) = (draft.compute_commitment(), self.drafts.lock_epoch(epoch));
        let files = self.scan_drafts(epoch)?;
        let replaced = files.intact.iter().find(|entry| entry.1.compute_commitment() == commitment);
        self.directory.write_record(replaced.map_or(&files.unused_id, |entry| &entry.0), draft)?;
        self.drafts.held_epochs.write().insert(epoch..epoch + 1);
        Ok(())
    }

    /// Returns the intact drafts of `epoch`. Two have the same commitment if one was unreadable for a time.
    pub fn read_manifest_drafts(&self, epoch: u64) -> Result<Vec<Manifest>> {
        let files = self.read_draft_files(epoch)?;
        files.damage.iter().for_each(|damage| tracing::warn!("{damage}"));
        Ok(files.intact.into_iter().map(|entry| entry.1).collect())
    }

    /// Also updates the held set. A writable store removes the files whose bytes are proven wrong.
    pub(crate) fn read_draft_files(&self, epoch: u64) -> Result<DraftFiles> {
        let _guard = self.drafts.lock_epoch(epoch);
        self.scan_drafts(epoch)
    }

    fn scan_drafts(&self, epoch: u64) -> Result<DraftFiles> {
        let first_id = FileId::new(FileKind::ManifestDraft, epoch);
        let listed_count = self.directory.count_generations(&first_id);
        let (mut intact, mut damage, mut unused_id) = (Vec::new(), Vec::new(), None);
        // A failed listing hides the later generations, so the search ends only at a file that is missing.
        for id in (0..=u16::MAX.into()).map(|generation| first_id.with_generation(generation)) {
            let is_listed = id.generation < listed_count;
            match catch_damage(self.directory.read_record(&id))? {
                Ok(Some(draft)) => intact.push((id, draft)),
                Ok(None) if is_listed => _ = unused_id.get_or_insert(id),
                Ok(None) => {
                    unused_id.get_or_insert(id);
                    break;
                }
                Err(file_damage) if !is_listed && !file_damage.cause.is_permanent() => {
                    return Err(file_damage.into());
                }
                Err(file_damage) => {
                    if file_damage.cause.is_permanent() && self.directory.is_writable() {
                        self.directory.remove_generation(&id)?;
                    }
                    damage.push(file_damage);
                }
            }
        }
        let mut held_epochs = self.drafts.held_epochs.write();
        if intact.is_empty() {
            held_epochs.remove(epoch..epoch + 1)
        } else {
            held_epochs.insert(epoch..epoch + 1)
        }
        let unused_id = unused_id.ok_or(StoreError::TooManyDrafts { epoch })?;
        Ok(DraftFiles { intact, damage, unused_id })
    }
}
