//! The slice files or the repair files: atomic writes, cached reads and removal of damaged files.

use std::array;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cistern_code::{DropletId, SliceId, VerifiedDroplet};
use parking_lot::{Mutex, MutexGuard, RwLock};
use rangemap::RangeSet;

use crate::directory::Directory;
use crate::error::{LostData, Result, StoreError, catch_damage};
use crate::file_cache::FileCache;
use crate::file_id::{FileId, FileKind};
use crate::format::{self, FormatError};
use crate::slice_file::{SliceFile, SliceIndex};
use crate::superblock::SuperblockStore;

/// The number of epochs that can be written in parallel.
pub(crate) const WRITE_LOCK_COUNT: usize = 32;
const MAX_ATTACHMENT_BYTES: u64 = 64 << 10;
/// The slice files whose ids an open compares. The scrub checks the others.
const SLICE_ID_SAMPLE_COUNT: usize = 8;

pub(crate) struct SliceStore {
    directory: Arc<Directory>,
    superblock: Arc<SuperblockStore>,
    kind: FileKind,
    cache: FileCache<SliceFile>,
    /// The epochs whose file is durable. Never locked during I/O.
    held_epochs: RwLock<RangeSet<u64>>,
    write_locks: [Mutex<()>; WRITE_LOCK_COUNT],
    /// Keeps a reader from removing a damaged file's replacement. Never locked during an `fsync`.
    rename_lock: Mutex<()>,
}

impl SliceStore {
    pub fn open(
        directory: Arc<Directory>,
        superblock: Arc<SuperblockStore>,
        kind: FileKind,
        max_open_count: usize,
    ) -> Self {
        let epochs = directory.list_indices(kind);
        Self {
            directory,
            superblock,
            kind,
            cache: FileCache::new(max_open_count),
            held_epochs: RwLock::new(epochs.into_iter().map(|epoch| epoch..epoch + 1).collect()),
            write_locks: array::from_fn(|_| Mutex::default()),
            rename_lock: Mutex::default(),
        }
    }

    pub fn get_held_epochs(&self) -> RangeSet<u64> {
        self.held_epochs.read().clone()
    }

    pub fn is_held(&self, epoch: u64) -> bool {
        self.held_epochs.read().contains(&epoch)
    }

    /// Applies `read` to the file of `epoch`, or returns `None` if it is not held. A damaged file is no longer
    /// held, but is removed only if its bytes are proven wrong.
    pub fn read_file<T>(&self, epoch: u64, read: impl Fn(&SliceFile) -> Result<T>) -> Result<Option<T>> {
        let attempt_read =
            || catch_damage(self.is_held(epoch).then(|| read(&*self.open_file(epoch)?)).transpose());
        if let Ok(value) = attempt_read()? {
            return Ok(value);
        }
        // The file may have been replaced since it was opened, so only a second failure counts.
        let _guard = self.rename_lock.lock();
        self.cache.invalidate(epoch);
        attempt_read()?.map_err(|damage| {
            self.held_epochs.write().remove(epoch..epoch + 1);
            self.cache.invalidate(epoch);
            if self.directory.is_writable() && damage.cause.is_permanent() {
                // If this fails, the next write replaces the file, or a read after a restart removes it.
                let _ = self.directory.remove_file(&FileId::new(self.kind, epoch));
            }
            let lost = if self.kind == FileKind::Repair {
                LostData::RepairDroplets(epoch)
            } else {
                LostData::Slice(epoch)
            };
            StoreError::from(damage).attribute_loss(lost)
        })
    }

    /// Returns the file of `epoch` if it is held and already open.
    pub fn get_open_file(&self, epoch: u64) -> Option<Arc<SliceFile>> {
        self.cache.get_loaded(epoch).filter(|_| self.is_held(epoch))
    }

    /// Checks every droplet, and returns whether the epoch is held.
    pub fn scrub_file(&self, epoch: u64) -> Result<bool> {
        // A cached descriptor would still read a deleted file.
        self.cache.invalidate(epoch);
        Ok(self.read_file(epoch, SliceFile::check_droplets)?.is_some())
    }

    /// Holds the file of `epoch` again if it is intact.
    pub fn recover_file(&self, epoch: u64) -> Result<()> {
        let _guard = self.lock_epoch(epoch);
        self.cache.invalidate(epoch);
        self.open_file(epoch)?.check_droplets()?;
        self.held_epochs.write().insert(epoch..epoch + 1);
        Ok(())
    }

    /// The removal is not synced.
    pub fn remove_file(&self, epoch: u64) -> Result<()> {
        let _guard = self.lock_epoch(epoch);
        self.held_epochs.write().remove(epoch..epoch + 1);
        self.cache.invalidate(epoch);
        self.directory.remove_file(&FileId::new(self.kind, epoch))
    }

    /// Removes every file durably, readable or not.
    pub fn remove_all_files(&self) -> Result<()> {
        self.directory.list_indices(self.kind).into_iter().try_for_each(|epoch| self.remove_file(epoch))?;
        self.directory.sync_subdirectory(self.kind)
    }

    /// Excludes writes of `epoch`. While it is locked, a held epoch's file is the durable one, or an
    /// equally complete replacement of it.
    pub fn lock_epoch(&self, epoch: u64) -> MutexGuard<'_, ()> {
        self.write_locks[epoch as usize % WRITE_LOCK_COUNT].lock()
    }

    fn open_file(&self, epoch: u64) -> Result<Arc<SliceFile>> {
        self.cache.get_or_load(epoch, || {
            let id = FileId::new(self.kind, epoch);
            let file = SliceFile::open(&self.directory, &id)?;
            let (found, expected) =
                (file.index.slice_id, self.superblock.inspect(|superblock| superblock.slice_id));
            if found != expected {
                return Err(self
                    .directory
                    .describe_damage(&id, FormatError::ForeignSlice { found, expected }));
            }
            Ok(file)
        })
    }

    /// `droplets` must not be empty.
    pub fn write_file(
        &self,
        epoch: u64,
        slice_id: SliceId,
        droplets: &[VerifiedDroplet],
        attachment: &[u8],
    ) -> Result<()> {
        let droplets: Vec<_> = droplets.iter().map(|droplet| (droplet.get_id(), &droplet[..])).collect();
        self.write_droplets(epoch, slice_id, &droplets, attachment)
    }

    /// Copies the file of `epoch` from `source`, and returns whether that holds one.
    pub fn copy_file(&self, source: &Self, epoch: u64) -> Result<bool> {
        let contents = source.read_file(epoch, |file| Ok((file.index.clone(), file.read_droplets()?)))?;
        let Some((index, payloads)) = contents else { return Ok(false) };
        let payloads = payloads.iter().map(|payload| &payload[..]);
        let droplets = Vec::from_iter(index.droplet_ids.into_iter().zip(payloads));
        self.write_droplets(epoch, index.slice_id, &droplets, &index.attachment).map(|()| true)
    }

    fn write_droplets(
        &self,
        epoch: u64,
        slice_id: SliceId,
        droplets: &[(DropletId, &[u8])],
        attachment: &[u8],
    ) -> Result<()> {
        check_size("the attachment", attachment.len() as u64, MAX_ATTACHMENT_BYTES)?;
        let _guard = self.lock_epoch(epoch);
        let id = FileId::new(self.kind, epoch);
        let index = SliceIndex::new(epoch, slice_id, droplets, Bytes::copy_from_slice(attachment))?;
        let record = format::encode_record(&self.directory.get_preamble(&id), &format::encode_value(&index));
        let parts: Vec<&[u8]> =
            [&record[..]].into_iter().chain(droplets.iter().map(|droplet| droplet.1)).collect();
        let staged_file = self.directory.stage_file(&id, &parts)?;
        {
            let _guard = self.rename_lock.lock();
            staged_file.commit()?;
            self.cache.invalidate(epoch);
        }
        self.directory.sync_subdirectory(self.kind)?;
        self.held_epochs.write().insert(epoch..epoch + 1);
        Ok(())
    }
}

/// Returns the epochs of undamaged slice files by slice id: of a sample if that has one id, or else of all.
pub(crate) fn read_slice_ids(directory: &Directory) -> Result<BTreeMap<SliceId, Vec<u64>>> {
    let epochs = directory.list_indices(FileKind::Slice);
    let read_sample = |step: usize| -> Result<_> {
        let mut epochs_by_id = BTreeMap::<_, Vec<_>>::new();
        for &epoch in epochs.iter().step_by(step) {
            if let Ok(file) = catch_damage(SliceFile::open(directory, &FileId::new(FileKind::Slice, epoch)))?
            {
                epochs_by_id.entry(file.index.slice_id).or_default().push(epoch);
            }
        }
        Ok(epochs_by_id)
    };
    let sample = read_sample(epochs.len().div_ceil(SLICE_ID_SAMPLE_COUNT).max(1))?;
    if sample.len() == 1 { Ok(sample) } else { read_sample(1) }
}

pub(crate) fn check_size(subject: &'static str, byte_count: u64, max_bytes: u64) -> Result<()> {
    if byte_count > max_bytes { Err(StoreError::TooLarge { subject, byte_count, max_bytes }) } else { Ok(()) }
}
