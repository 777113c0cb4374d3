//! File access within a data directory: atomic replacement, size accounting and errors that name the path.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{
    Damage, LostData, Result, StoreError, catch_damage, ignore_media_error, ignore_not_found, map_io_error,
};
use crate::file::File;
use crate::file_id::{FileId, FileKind, SUBDIRECTORIES, TEMPORARY_SUFFIX};
use crate::file_system::{FileHandle, FileSystem, OpenMode};
use crate::format::{self, FORMAT_VERSION, FRAME_HEADER_BYTES, FormatError, PREAMBLE_BYTES, Preamble};
use crate::migrate;
use crate::monitored_file_system::MonitoredFileSystem;
use crate::options::AccessMode;
use crate::read_faults::ReadFaults;
use crate::slices::check_size;

/// Bounds the allocation for a record file whose length no intact frame header confirms.
const MAX_RECORD_FILE_BYTES: u64 = 64 << 20;

#[derive(Default)]
struct FileLengths {
    /// By index and generation.
    by_index: BTreeMap<(u64, u32), u64>,
    total_bytes: u64,
}

type OpenFiles = BTreeMap<PathBuf, Box<dyn FileHandle>>;

pub(crate) struct Directory {
    pub file_system: Arc<dyn FileSystem>,
    pub root: PathBuf,
    pub faults: Arc<ReadFaults>,
    mode: AccessMode,
    network_tag: u32,
    lengths: Mutex<[FileLengths; FileKind::ALL.len()]>,
    /// The subdirectories that the open could not sync, and that have not been synced since.
    unsynced_subdirectories: Mutex<BTreeSet<&'static str>>,
    /// The open files that a rename has replaced, by subdirectory and path, until that rename is durable. With
    /// `data=writeback`, ext4 can discard the blocks of a closed one before it commits the rename.
    replaced_files: Mutex<BTreeMap<&'static str, OpenFiles>>,
    /// The payload of `format`, while a full disk postpones the migration. No other file is created before it.
    pub pending_format: Mutex<Option<Vec<u8>>>,
}

impl Directory {
    /// Creates `root` unless `mode` is read-only, and binds all later accesses to the directory that it names now.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        root: &Path,
        mode: AccessMode,
        network_tag: u32,
    ) -> Result<Self> {
        if mode != AccessMode::ReadOnly {
            file_system.create_directory(root).map_err(map_io_error("create", root))?;
        }
        let file_system = ignore_not_found(file_system.pin_directory(root))
            .map_err(map_io_error("open", root))?
            .ok_or_else(|| StoreError::MissingDirectory { directory: root.to_owned() })?;
        let pending_calls = Arc::default();
        let file_system =
            Arc::new(MonitoredFileSystem { inner: file_system, pending_calls: Arc::clone(&pending_calls) });
        let faults = Arc::new(ReadFaults::new(file_system.clone(), pending_calls));
        Ok(Self {
            file_system,
            root: root.to_owned(),
            faults,
            mode,
            network_tag,
            lengths: Mutex::default(),
            unsynced_subdirectories: Mutex::default(),
            replaced_files: Mutex::default(),
            pending_format: Mutex::default(),
        })
    }

    pub fn is_writable(&self) -> bool {
        self.mode != AccessMode::ReadOnly
    }

    /// Returns whether syncs reach the disk.
    pub fn is_durable(&self) -> bool {
        self.mode == AccessMode::Durable
    }

    pub fn check_writable(&self) -> Result<()> {
        if self.is_writable() { Ok(()) } else { Err(StoreError::ReadOnly) }
    }

    /// Lists all files. A writable store also removes temporary files and syncs each directory, because a
    /// killed process may have left renames that are visible but not durable.
    ///
    /// Returns the subdirectories whose listing failed with a media error.
    pub fn scan_files(&self) -> Result<Vec<&'static str>> {
        let (mut unlisted_subdirectories, mut creation_error) = (Vec::new(), None);
        for subdirectory in SUBDIRECTORIES.into_iter().chain([""]) {
            let path = self.root.join(subdirectory);
            if self.is_writable() {
                match self.file_system.create_directory(&path).map_err(map_io_error("create", &path)) {
                    // A running node creates the subdirectory once the disk has space.
                    Err(error) if error.is_disk_full() && self.file_system.is_missing(&path) => {
                        creation_error = Some(error);
                        continue;
                    }
                    result => _ = ignore_media_error(result)?,
                }
            }
            let mut temporary_paths = Vec::new();
            let result = self.file_system.list_directory(&path, &mut |name, length| {
                let parse_name = |name| FileId::parse(subdirectory, name);
                if let Some(id) = parse_name(name) {
                    self.record_length(&id, Some(length));
                } else if name.strip_suffix(TEMPORARY_SUFFIX).and_then(parse_name).is_some() {
                    temporary_paths.push(path.join(name));
                }
            });
            if ignore_media_error(ignore_not_found(result).map_err(map_io_error("list", &path)))?.is_none() {
                unlisted_subdirectories.push(subdirectory);
            }
            if self.is_writable() {
                for path in temporary_paths {
                    ignore_media_error(
                        self.file_system.remove_file(&path).map_err(map_io_error("remove", &path)),
                    )?;
                }
                if ignore_media_error(self.sync_path(&path))?.is_none() {
                    self.unsynced_subdirectories.lock().insert(subdirectory);
                }
            }
        }
        creation_error.filter(|_| !self.is_established()).map_or(Ok(unlisted_subdirectories), Err)
    }

    /// Finds the files of `subdirectories` with an index up to `max_index` by their names, without a listing.
    pub fn find_files_by_name(&self, subdirectories: &[&str], max_index: u64) -> Result<()> {
        for kind in FileKind::ALL.into_iter().filter(|kind| subdirectories.contains(&kind.get_subdirectory()))
        {
            let ids = (0..=max_index).map(|index| FileId::new(kind, index));
            for id in
                ids.take_while(|id| FileId::parse(kind.get_subdirectory(), &id.name).as_ref() == Some(id))
            {
                let file = self.open_file(&id, OpenMode::Read);
                let length = file.and_then(|file| file.map(|file| file.get_length()).transpose());
                self.record_length(&id, catch_damage(length)?.unwrap_or(None));
            }
        }
        Ok(())
    }

    /// Returns the indices of the files of `kind`, ascending.
    pub fn list_indices(&self, kind: FileKind) -> Vec<u64> {
        let mut indices = Vec::from_iter(self.lengths.lock()[kind as usize].by_index.keys().map(|key| key.0));
        indices.dedup();
        indices
    }

    /// Returns whether a file of `kinds` is known. Its recorded length may be 0 because `stat` has failed.
    pub fn has_files(&self, kinds: &[FileKind]) -> bool {
        let lengths = self.lengths.lock();
        kinds.iter().any(|&kind| !lengths[kind as usize].by_index.is_empty())
    }

    /// Returns whether the creation of the directory is complete. It writes `format` and `identity.key` before any other file.
    pub fn is_established(&self) -> bool {
        let is_initial = |kind| matches!(kind, FileKind::Format | FileKind::Identity);
        FileKind::ALL.into_iter().any(|kind| !is_initial(kind) && self.has_files(&[kind]))
    }

    /// Returns one more than the last known generation of `id`, or 0 if there is none.
    pub fn count_generations(&self, id: &FileId) -> u32 {
        let lengths = &self.lengths.lock()[id.kind as usize].by_index;
        lengths.range((id.index, 0)..=(id.index, u32::MAX)).next_back().map_or(0, |(key, _)| key.1 + 1)
    }

    pub fn get_file_length(&self, id: &FileId) -> Option<u64> {
        self.lengths.lock()[id.kind as usize].by_index.get(&(id.index, id.generation)).copied()
    }

    pub fn get_total_bytes(&self, kinds: &[FileKind]) -> u64 {
        let lengths = self.lengths.lock();
        kinds.iter().map(|&kind| lengths[kind as usize].total_bytes).sum()
    }

    /// Updates the size accounting; `None` means that the file is gone.
    pub fn record_length(&self, id: &FileId, length: Option<u64>) {
        let lengths = &mut self.lengths.lock()[id.kind as usize];
        let previous = match length {
            Some(length) => lengths.by_index.insert((id.index, id.generation), length),
            None => lengths.by_index.remove(&(id.index, id.generation)),
        };
        lengths.total_bytes = lengths.total_bytes - previous.unwrap_or(0) + length.unwrap_or(0);
    }

    pub fn get_path(&self, id: &FileId) -> PathBuf {
        self.root.join(id.kind.get_subdirectory()).join(id.get_file_name())
    }

    pub fn get_preamble(&self, id: &FileId) -> Preamble {
        Preamble {
            kind: id.kind as u8,
            version: if FileKind::IDENTIFYING.contains(&id.kind) { FORMAT_VERSION } else { 1 },
            network_tag: self.network_tag,
            index: id.index,
        }
    }

    pub fn describe_damage(&self, id: &FileId, cause: FormatError) -> StoreError {
        Damage { path: self.get_path(id), cause, lost: LostData::Contents }.into()
    }

    /// Returns `None` if the file does not exist.
    pub fn open_file(&self, id: &FileId, mode: OpenMode) -> Result<Option<File>> {
        let path = self.get_path(id);
        let open = || ignore_not_found(self.file_system.open_file(&path, mode));
        let handle = self.faults.run_read("open", (id, &path), open)?;
        if handle.is_none() && self.get_file_length(id).is_some() {
            self.faults.insert_file(id);
        }
        Ok(handle.map(|handle| self.wrap_handle(handle, id, path)))
    }

    /// Returns `None` if the file exists.
    pub fn create_file(&self, id: &FileId) -> Result<Option<File>> {
        match self.create_path(id, self.get_path(id), OpenMode::CreateNew) {
            Err(StoreError::Io { error, .. }) if error.kind() == ErrorKind::AlreadyExists => Ok(None),
            result => result.inspect(|_| self.record_length(id, Some(0))).map(Some),
        }
    }

    /// Schedules the recovery of each file of `kind` that has appeared since the subdirectory was listed.
    pub fn find_new_files(&self, kind: FileKind) -> Result<()> {
        let path = self.root.join(kind.get_subdirectory());
        let result = self.file_system.list_directory(&path, &mut |name, _| {
            if let Some(id) = FileId::parse(kind.get_subdirectory(), name)
                && id.kind == kind
                && self.get_file_length(&id).is_none()
            {
                self.faults.insert_file(&id);
            }
        });
        ignore_media_error(ignore_not_found(result).map_err(map_io_error("list", &path))).map(drop)
    }

    /// Removes every generation. Succeeds also if the file does not exist. The removal is not synced.
    pub fn remove_file(&self, id: &FileId) -> Result<()> {
        for id in
            (0..self.count_generations(id).max(1)).rev().map(|generation| id.with_generation(generation))
        {
            self.remove_generation(&id)?;
        }
        self.faults.remove_file(id);
        Ok(())
    }

    /// Like [`remove_file`](Self::remove_file), for only the generation that `id` names.
    pub fn remove_generation(&self, id: &FileId) -> Result<()> {
        let path = self.get_path(id);
        ignore_not_found(self.file_system.remove_file(&path)).map_err(map_io_error("remove", &path))?;
        self.record_length(id, None);
        Ok(())
    }

    pub fn is_subdirectory_missing(&self, kind: FileKind) -> bool {
        self.file_system.is_missing(&self.root.join(kind.get_subdirectory()))
    }

    /// Creates the subdirectory of `kind` durably if it has vanished, and returns whether it had.
    pub fn restore_subdirectory(&self, kind: FileKind) -> Result<bool> {
        if !self.is_writable() || !self.is_subdirectory_missing(kind) {
            return Ok(false);
        }
        let path = self.root.join(kind.get_subdirectory());
        tracing::warn!("{} has vanished", path.display());
        self.file_system.create_directory(&path).map_err(map_io_error("create", &path))?;
        self.sync_path(&self.root).map(|()| true)
    }

    pub fn sync_subdirectory(&self, kind: FileKind) -> Result<()> {
        let mut replaced_files =
            self.replaced_files.lock().remove(kind.get_subdirectory()).unwrap_or_default();
        self.sync_path(&self.root.join(kind.get_subdirectory())).inspect_err(|_| {
            self.replaced_files
                .lock()
                .entry(kind.get_subdirectory())
                .or_default()
                .append(&mut replaced_files);
            // A copy of the superblock is overwritten later, which does not make its name durable.
            self.unsynced_subdirectories.lock().extend((kind == FileKind::Superblock).then_some(""));
        })?;
        self.unsynced_subdirectories.lock().remove(kind.get_subdirectory());
        Ok(())
    }

    /// Returns whether the files of `kind` that an earlier process has renamed are known to be durable.
    pub fn is_subdirectory_synced(&self, kind: FileKind) -> bool {
        !self.unsynced_subdirectories.lock().contains(kind.get_subdirectory())
    }

    pub fn sync_path(&self, path: &Path) -> Result<()> {
        match self.mode {
            AccessMode::Durable => self.file_system.sync_directory(path).map_err(map_io_error("sync", path)),
            AccessMode::Bulk | AccessMode::ReadOnly => Ok(()),
        }
    }

    /// Returns whether the file system at the path of the directory is known to have less than `byte_count` bytes free.
    pub fn lacks_space(&self, byte_count: u64) -> bool {
        self.file_system.read_available_bytes(&self.root).is_some_and(|free_bytes| free_bytes < byte_count)
    }

    /// Writes and syncs the next contents of `id` under a temporary name. Callers serialize per file.
    pub fn stage_file<'a>(&'a self, id: &'a FileId, parts: &[&[u8]]) -> Result<StagedFile<'a>> {
        let mut path = self.get_path(id).into_os_string();
        path.push(TEMPORARY_SUFFIX);
        let mut staged = StagedFile { directory: self, id, path: Some(path.clone().into()), length: 0 };
        let file = self.create_path(id, path.into(), OpenMode::Create)?;
        for part in parts {
            file.write_bytes(staged.length, part)?;
            staged.length += part.len() as u64;
        }
        file.sync_data()?;
        Ok(staged)
    }

    /// Replaces a record file atomically and durably.
    pub fn write_record(&self, id: &FileId, value: &impl Serialize) -> Result<()> {
        self.write_payload(id, &format::encode_value(value))
    }

    /// Like [`write_record`](Self::write_record), for an encoded value.
    pub fn write_payload(&self, id: &FileId, payload: &[u8]) -> Result<()> {
        check_size("a record", payload.len() as u64, u32::MAX.into())?;
        let bytes = format::encode_record(&self.get_preamble(id), payload);
        let staged_file = self.stage_file(id, &[&bytes])?;
        if matches!(id.kind, FileKind::Identity | FileKind::HeaderTip | FileKind::Certificates)
            && self.faults.contains_file(id)
        {
            self.preserve_record(id)?;
        }
        staged_file.commit()?;
        self.sync_subdirectory(id.kind)
    }

    /// Renames an unreadable or damaged record that cannot be derived again to its next generation.
    pub fn preserve_record(&self, id: &FileId) -> Result<()> {
        self.rename_generation(id, &id.with_generation(self.count_generations(id).max(1)))?;
        self.sync_subdirectory(id.kind)
    }

    /// Succeeds also if `id` does not exist. The rename is not synced.
    pub fn rename_generation(&self, id: &FileId, target: &FileId) -> Result<()> {
        let path = self.get_path(id);
        let result = self.file_system.rename_file(&path, &self.get_path(target));
        if ignore_not_found(result).map_err(map_io_error("rename", &path))?.is_some() {
            self.record_length(target, self.get_file_length(id));
            self.record_length(id, None);
        }
        Ok(())
    }

    /// Returns the predecessors of a record that were unreadable when it was replaced and are readable now,
    /// oldest first.
    pub fn read_preserved_records<T: DeserializeOwned>(&self, id: &FileId) -> Vec<T> {
        self.read_generations(id, Self::read_record).into_iter().map(|entry| entry.1).collect()
    }

    /// Returns the unchecked bytes of the readable predecessors of a record.
    pub fn read_preserved_files(&self, id: &FileId) -> Vec<Vec<u8>> {
        self.read_generations(id, Self::read_file).into_iter().map(|entry| entry.1).collect()
    }

    /// Returns the id and the result of `read` for each readable predecessor of a record, oldest first.
    pub fn read_generations<T>(
        &self,
        id: &FileId,
        read: fn(&Self, &FileId) -> Result<Option<T>>,
    ) -> Vec<(FileId, T)> {
        let ids = (1..self.count_generations(id)).map(|generation| id.with_generation(generation));
        let had_fault = self.faults.contains_file(id);
        let records = ids.filter_map(|id| Some((id.clone(), read(self, &id).ok()??))).collect();
        if !had_fault {
            self.faults.remove_file(id);
        }
        records
    }

    /// Returns `None` if the file does not exist.
    pub fn read_record<T: DeserializeOwned>(&self, id: &FileId) -> Result<Option<T>> {
        let Some(bytes) = self.read_file(id)? else { return Ok(None) };
        let value = format::parse_record(&bytes, &self.get_preamble(id)).and_then(format::parse_value);
        value.map(Some).map_err(|cause| self.describe_damage(id, cause))
    }

    /// Returns whether the record file exists and matches its checksums.
    pub fn has_intact_record(&self, id: &FileId) -> Result<bool> {
        let bytes = catch_damage(self.read_file(id))?.unwrap_or(None);
        Ok(bytes.is_some_and(|bytes| format::parse_record(&bytes, &self.get_preamble(id)).is_ok()))
    }

    /// Returns the unchecked bytes of a record file, or `None` if it does not exist.
    pub fn read_file(&self, id: &FileId) -> Result<Option<Vec<u8>>> {
        let Some(file) = self.open_file(id, OpenMode::Read)? else { return Ok(None) };
        let mut byte_count = file.get_length()?;
        if byte_count > MAX_RECORD_FILE_BYTES {
            let mut prefix = [0; PREAMBLE_BYTES + FRAME_HEADER_BYTES];
            file.read_bytes(0, &mut prefix)?;
            let record_bytes = format::parse_record_length(&prefix).unwrap_or(0);
            byte_count = byte_count.min(record_bytes.max(MAX_RECORD_FILE_BYTES));
        }
        let mut bytes = vec![0; byte_count as usize];
        file.read_bytes(0, &mut bytes)?;
        Ok(Some(bytes))
    }

    fn create_path(&self, id: &FileId, path: PathBuf, mode: OpenMode) -> Result<File> {
        self.check_writable()?;
        if id.kind != FileKind::Format {
            migrate::write_pending_format(self)?;
        }
        let handle = self.file_system.open_file(&path, mode);
        Ok(self.wrap_handle(handle.map_err(map_io_error("create", &path))?, id, path))
    }

    fn wrap_handle(&self, handle: Box<dyn FileHandle>, id: &FileId, path: PathBuf) -> File {
        File::new(handle, (id.clone(), path), self.is_durable(), self.faults.clone())
    }
}

/// A temporary file, which is removed unless it is committed.
pub(crate) struct StagedFile<'a> {
    directory: &'a Directory,
    id: &'a FileId,
    path: Option<PathBuf>,
    length: u64,
}

impl StagedFile<'_> {
    /// Allocates disk space for `byte_count` bytes from `offset`. `byte_count` is not 0.
    pub fn allocate_range(&mut self, offset: u64, byte_count: u64) -> Result<()> {
        let path = self.path.clone().expect("only a commit clears the path");
        let handle = self.directory.file_system.open_file(&path, OpenMode::ReadWrite);
        let file = self.directory.wrap_handle(handle.map_err(map_io_error("open", &path))?, self.id, path);
        file.allocate_range(offset, byte_count)?;
        self.length = file.get_length()?;
        Ok(())
    }

    /// Renames the file to its final name. The rename is durable once the subdirectory is synced.
    pub fn commit(mut self) -> Result<()> {
        let source = self.path.as_ref().expect("only a commit clears the path");
        let target = self.directory.get_path(self.id);
        let is_replacement = self.directory.is_durable() && self.directory.get_file_length(self.id).is_some();
        let replaced_file =
            is_replacement.then(|| self.directory.file_system.open_file(&target, OpenMode::Read));
        self.directory.file_system.rename_file(source, &target).map_err(map_io_error("replace", &target))?;
        // A file that cannot be opened is damaged, and must still be replaced.
        if let Some(Ok(handle)) = replaced_file {
            let mut replaced_files = self.directory.replaced_files.lock();
            let files = replaced_files.entry(self.id.kind.get_subdirectory()).or_default();
            files.entry(target).or_insert(handle);
        }
        self.directory.record_length(self.id, Some(self.length));
        self.directory.faults.remove_file(self.id);
        self.path = None;
        Ok(())
    }
}

impl Drop for StagedFile<'_> {
    fn drop(&mut self) {
        if let Some(path) = self.path.as_ref().filter(|_| self.directory.is_writable()) {
            // The next open removes the file if this fails.
            let _ = self.directory.file_system.remove_file(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::file_system::OsFileSystem;

    #[test]
    fn replaced_file_stays_open_until_its_directory_is_synced() {
        let root = tempfile::tempdir().unwrap();
        let directory =
            Directory::open(Arc::new(OsFileSystem::default()), root.path(), AccessMode::Durable, 0).unwrap();
        let count_open_files = || {
            let paths = std::fs::read_dir("/proc/self/fd")
                .unwrap()
                .flatten()
                .flat_map(|entry| entry.path().read_link());
            paths.filter(|path| *path == root.path().join("format (deleted)")).count()
        };
        let id = FileKind::Format.into();
        for expected_count in [0, 1, 1] {
            directory.stage_file(&id, &[&[1]]).and_then(StagedFile::commit).unwrap();
            assert_eq!(count_open_files(), expected_count);
        }
        directory.sync_subdirectory(id.kind).unwrap();
        assert_eq!(count_open_files(), 0);
    }

    #[test]
    fn record_beyond_the_allocation_bound_is_read_whole() {
        let root = tempfile::tempdir().unwrap();
        let directory =
            Directory::open(Arc::new(OsFileSystem::default()), root.path(), AccessMode::Bulk, 0).unwrap();
        let (id, value) = (FileKind::Format.into(), Bytes::from(vec![7; MAX_RECORD_FILE_BYTES as usize + 1]));
        directory.write_record(&id, &value).unwrap();
        assert!(directory.read_record::<Bytes>(&id).unwrap() == Some(value));

        let file = directory.open_file(&id, OpenMode::ReadWrite).unwrap().unwrap();
        file.write_bytes(PREAMBLE_BYTES as u64, &[1]).unwrap();
        assert_eq!(directory.read_file(&id).unwrap().unwrap().len() as u64, MAX_RECORD_FILE_BYTES);
    }
}
