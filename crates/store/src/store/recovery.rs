//! The calls of [`Store`] for a disk that fails, returns or is mounted late.

use std::io::ErrorKind;
use std::path::Path;

use cistern_ledger::Genesis;

use super::{Store, StoreFault};
use crate::error::{HiddenDirectory, Result, StoreError, catch_damage, ignore_media_error, map_io_error};
use crate::file_id::{FileId, FileKind};
use crate::migrate;
use crate::options::StoreOptions;

impl Store {
    /// Returns whether `directory` is an accessible data directory, and not, for example, an empty mount point.
    pub fn is_data_directory(directory: &Path) -> bool {
        directory.join(FileId::from(FileKind::Format).name).exists()
    }

    /// Checks that the path of the data directory still names the directory that was opened, on a working disk.
    ///
    /// After [`StoreError::DirectoryDetached`] this store must be dropped: the path names another data directory,
    /// or the device has failed and can be mounted again only once its descriptors are closed. After any other
    /// error the directory may return.
    pub fn check_directory(&self) -> Result<()> {
        let mut unreadable_heights = 0..0;
        let result = self.check_path().and_then(|()| {
            let result = self.directory.faults.recheck_device();
            result
                .inspect_err(|_| unreadable_heights.end = u64::MAX)
                .map_err(map_io_error("read", &self.directory.root))?;
            self.restore_subdirectories()
        });
        *self.directory_fault.lock() =
            result.as_ref().err().map(|error| StoreFault { cause: error.to_string(), unreadable_heights });
        result
    }

    /// Like [`check_directory`](Self::check_directory), and reads from the disk even if no read has failed.
    pub fn probe_directory(&self) -> Result<()> {
        _ = self.directory.faults.check_device();
        self.check_directory()
    }

    /// Creates a data directory at this store's path, if a mount without one covers it. The next start would do the same,
    /// but only this process can still copy the hidden blocks to it. A store that has pruned data, and cannot
    /// copy all of it, keeps serving it and reports the fault until `is_stopping`.
    pub fn initialize_covering_mount(&self, is_stopping: bool) -> Result<()> {
        let root = &self.directory.root;
        if self.directory.file_system.is_covered_by_mount()
            && !Self::is_data_directory(root)
            && (is_stopping || self.is_all_data_raw() || self.can_copy_all_data())
        {
            Self::initialize_mount(root, &self.genesis, &self.create_hidden_directory())?;
        }
        Ok(())
    }

    fn can_copy_all_data(&self) -> bool {
        self.get_damaged_header_heights().is_empty() && !self.directory.lacks_space(self.get_stored_bytes())
    }

    fn is_all_data_raw(&self) -> bool {
        let raw_heights = self.get_raw_heights();
        let is_raw = |epoch| raw_heights.gaps(&self.headers.get_epoch_heights(epoch)).next().is_none();
        self.get_slice_epochs().into_iter().flatten().all(is_raw)
            && (self.directory.list_indices(FileKind::Certificates).into_iter())
                .all(|interval| self.get_interval_summary(interval).get_pruned_heights().is_empty())
    }

    fn check_path(&self) -> Result<()> {
        let (root, file_system) = (&self.directory.root, &self.directory.file_system);
        file_system.check_path().map_err(|error| {
            let is_replaced = error.kind() == ErrorKind::NotFound && Self::is_data_directory(root);
            let is_device_working = file_system.check_device().is_ok();
            if is_device_working && !is_replaced {
                return map_io_error("access", root)(error);
            }
            self.create_detached_error(is_device_working)
        })
    }

    /// Returns a [`StoreError::DirectoryDetached`], which keeps this directory open if `is_readable`.
    pub fn create_detached_error(&self, is_readable: bool) -> StoreError {
        let hidden = is_readable.then(|| self.create_hidden_directory());
        let durable_header_count = self.headers.get_durable_height();
        StoreError::DirectoryDetached { directory: self.directory.root.clone(), durable_header_count, hidden }
    }

    fn create_hidden_directory(&self) -> HiddenDirectory {
        HiddenDirectory {
            file_system: self.directory.file_system.clone(),
            slice_id: self.get_slice_id(),
            initial_saved_epochs: Default::default(),
        }
    }

    /// Creates a data directory at `path` with the slice id of `hidden`, if a mount without one covers `hidden`.
    pub fn initialize_mount(path: &Path, genesis: &Genesis, hidden: &HiddenDirectory) -> Result<()> {
        if hidden.file_system.is_covered_by_mount() && !Self::is_data_directory(path) {
            Self::open_with(
                path,
                genesis,
                StoreOptions { slice_id: Some(hidden.slice_id), ..Default::default() },
            )?;
        }
        Ok(())
    }

    /// Replaces each subdirectory that has vanished by an empty one, and counts its files as damaged.
    fn restore_subdirectories(&self) -> Result<()> {
        let directory = &self.directory;
        directory.restore_subdirectory(FileKind::Blob)?;
        if directory.restore_subdirectory(FileKind::HeaderPack)? {
            self.headers.handle_missing_files()?;
        }
        if directory.restore_subdirectory(FileKind::RawLog)? {
            directory
                .list_indices(FileKind::RawLog)
                .into_iter()
                .try_for_each(|epoch| self.raw.check_log(epoch, 0..0))?;
        }
        if directory.restore_subdirectory(FileKind::Slice)? {
            for epoch in directory.list_indices(FileKind::Slice) {
                _ = catch_damage(self.slices.scrub_file(epoch))?;
            }
        }
        Ok(())
    }

    /// Reads the files again that were unreadable or missing, and holds again whatever is intact.
    pub fn recover_files(&self) -> Result<()> {
        self.directory.check_writable()?;
        let faults = &self.directory.faults;
        if !self.raw.get_lost_heights().is_empty() {
            self.directory.find_new_files(FileKind::RawLog)?;
        }
        for id in faults.list_files() {
            let recover: fn(&Self, u64) -> Result<()> = match id.kind {
                FileKind::Slice => |store, epoch| store.slices.recover_file(epoch),
                FileKind::Repair => |store, epoch| store.repairs.recover_file(epoch),
                FileKind::Manifest => |store, epoch| store.manifests.recover_file(&store.directory, epoch),
                FileKind::KeyManifest => {
                    |store, epoch| store.key_manifests.recover_file(&store.directory, epoch)
                }
                FileKind::ManifestDraft => |store, epoch| store.read_draft_files(epoch).map(drop),
                FileKind::RawLog => |store, epoch| store.raw.recover_log(epoch),
                FileKind::HeaderPack => |store, pack| store.headers.recover_pack(pack),
                FileKind::Certificates => {
                    _ = catch_damage(self.headers.certificates.recover_file(id.index))?;
                    continue;
                }
                _ => continue,
            };
            // A read that fails again inserts the file again.
            faults.remove_file(&id);
            _ = catch_damage(recover(self, id.index)).inspect_err(|_| faults.insert_file(&id))?;
        }
        self.link_stored_pins();
        self.superblock.repair_copies()?;
        let (durable_tip, header_count) =
            self.inspect_superblock(|superblock| (superblock.durable_tip, superblock.required_header_count));
        let needs_recent_ids = durable_tip.map_or(0, |tip| tip.height + 1) < header_count
            && self.headers.get_durable_height() < header_count;
        ignore_media_error(migrate::remove_old_records(&self.directory, needs_recent_ids))?;
        let intervals = self.headers.certificates.list_damaged_intervals();
        intervals.into_iter().try_for_each(|interval| self.salvage_certificates(interval))?;
        self.find_sync_failure().map_or(Ok(()), |_| self.headers.sync())?;
        // A header that was unreadable at the start may contradict a pin.
        self.find_unlinked_pin().map_or(Ok(()), |_| self.check_pins())
    }
}
