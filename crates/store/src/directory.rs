//! File access within a data directory: atomic replacement, size accounting and errors that name the path.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::{Damage, LostData, Result, StoreError};
use crate::file_id::{FileId, FileKind, SUBDIRECTORIES, TEMPORARY_SUFFIX};
use crate::file_system::{FileHandle, FileSystem, OpenMode};
use crate::format::{self, FORMAT_VERSION, FormatError, Preamble};
use crate::options::AccessMode;

/// Bounds the allocation for a record file whose length is wrong.
const MAX_RECORD_FILE_BYTES: u64 = 64 << 20;

#[derive(Default)]
struct FileLengths {
    by_index: BTreeMap<u64, u64>,
    total_bytes: u64,
}

pub(crate) struct Directory {
    pub file_system: Arc<dyn FileSystem>,
    pub root: PathBuf,
    mode: AccessMode,
    network_tag: u32,
    lengths: Mutex<[FileLengths; FileKind::ALL.len()]>,
}

impl Directory {
    pub fn new(file_system: Arc<dyn FileSystem>, root: &Path, mode: AccessMode, network_tag: u32) -> Self {
        Self { file_system, root: root.to_owned(), mode, network_tag, lengths: Mutex::default() }
    }

    pub fn is_writable(&self) -> bool {
        self.mode != AccessMode::ReadOnly
    }

    pub fn check_writable(&self) -> Result<()> {
        if self.is_writable() { Ok(()) } else { Err(StoreError::ReadOnly) }
    }

    /// Lists all files. A writable store also removes temporary files and syncs each directory, because a
    /// killed process may have left renames that are visible but not durable.
    pub fn scan_files(&self) -> Result<()> {
        for subdirectory in SUBDIRECTORIES.into_iter().chain([""]) {
            let path = self.root.join(subdirectory);
            if self.is_writable() {
                self.file_system.create_directory(&path).map_err(map_io_error("create", &path))?;
            }
            let mut temporary_paths = Vec::new();
            let result = self.file_system.list_directory(&path, &mut |name, length| {
                let final_name = name.strip_suffix(TEMPORARY_SUFFIX);
                match FileId::parse(subdirectory, final_name.unwrap_or(name)) {
                    Some(_) if final_name.is_some() => temporary_paths.push(path.join(name)),
                    Some(id) => self.record_length(&id, Some(length)),
                    None => {}
                }
            });
            ignore_not_found(result).map_err(map_io_error("list", &path))?;
            if self.is_writable() {
                for path in temporary_paths {
                    self.file_system.remove_file(&path).map_err(map_io_error("remove", &path))?;
                }
                self.sync_path(&path)?;
            }
        }
        Ok(())
    }

    /// Returns the indices of the files of `kind`, ascending.
    pub fn list_indices(&self, kind: FileKind) -> Vec<u64> {
        self.lengths.lock()[kind as usize].by_index.keys().copied().collect()
    }

    pub fn get_file_length(&self, id: &FileId) -> Option<u64> {
        self.lengths.lock()[id.kind as usize].by_index.get(&id.index).copied()
    }

    pub fn get_total_bytes(&self, kinds: &[FileKind]) -> u64 {
        let lengths = self.lengths.lock();
        kinds.iter().map(|&kind| lengths[kind as usize].total_bytes).sum()
    }

    /// Updates the size accounting; `None` means that the file is gone.
    pub fn record_length(&self, id: &FileId, length: Option<u64>) {
        let lengths = &mut self.lengths.lock()[id.kind as usize];
        let previous = match length {
            Some(length) => lengths.by_index.insert(id.index, length),
            None => lengths.by_index.remove(&id.index),
        };
        lengths.total_bytes = lengths.total_bytes - previous.unwrap_or(0) + length.unwrap_or(0);
    }

    pub fn get_path(&self, id: &FileId) -> PathBuf {
        self.root.join(id.kind.get_subdirectory()).join(&id.name)
    }

    pub fn get_preamble(&self, id: &FileId) -> Preamble {
        Preamble {
            kind: id.kind as u8,
            version: FORMAT_VERSION,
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
        let handle = ignore_not_found(self.file_system.open_file(&path, mode));
        Ok(handle.map_err(map_io_error("open", &path))?.map(|handle| self.wrap_handle(handle, path)))
    }

    pub fn create_file(&self, id: &FileId) -> Result<File> {
        let file = self.create_path(self.get_path(id))?;
        self.record_length(id, Some(0));
        Ok(file)
    }

    /// Succeeds also if the file does not exist. The removal is not synced.
    pub fn remove_file(&self, id: &FileId) -> Result<()> {
        let path = self.get_path(id);
        ignore_not_found(self.file_system.remove_file(&path)).map_err(map_io_error("remove", &path))?;
        self.record_length(id, None);
        Ok(())
    }

    pub fn sync_subdirectory(&self, kind: FileKind) -> Result<()> {
        self.sync_path(&self.root.join(kind.get_subdirectory()))
    }

    pub fn sync_path(&self, path: &Path) -> Result<()> {
        match self.mode {
            AccessMode::Durable => self.file_system.sync_directory(path).map_err(map_io_error("sync", path)),
            AccessMode::Bulk | AccessMode::ReadOnly => Ok(()),
        }
    }

    /// Writes and syncs the next contents of `id` under a temporary name. Callers serialize per file.
    pub fn stage_file<'a>(&'a self, id: &'a FileId, parts: &[&[u8]]) -> Result<StagedFile<'a>> {
        let mut path = self.get_path(id).into_os_string();
        path.push(TEMPORARY_SUFFIX);
        let mut staged = StagedFile { directory: self, id, path: Some(path.clone().into()), length: 0 };
        let file = self.create_path(path.into())?;
        for part in parts {
            file.write_bytes(staged.length, part)?;
            staged.length += part.len() as u64;
        }
        file.sync_data()?;
        Ok(staged)
    }

    /// Replaces a record file atomically and durably.
    pub fn write_record(&self, id: &FileId, value: &impl Serialize) -> Result<()> {
        let bytes = format::encode_record(&self.get_preamble(id), &format::encode_value(value));
        self.stage_file(id, &[&bytes])?.commit()?;
        self.sync_subdirectory(id.kind)
    }

    /// Returns `None` if the file does not exist.
    pub fn read_record<T: DeserializeOwned>(&self, id: &FileId) -> Result<Option<T>> {
        let Some(bytes) = self.read_file(id)? else { return Ok(None) };
        let value = format::parse_record(&bytes, &self.get_preamble(id)).and_then(format::parse_value);
        value.map(Some).map_err(|cause| self.describe_damage(id, cause))
    }

    /// Returns the unchecked bytes of a record file, or `None` if it does not exist.
    pub fn read_file(&self, id: &FileId) -> Result<Option<Vec<u8>>> {
        let Some(file) = self.open_file(id, OpenMode::Read)? else { return Ok(None) };
        let mut bytes = vec![0; file.get_length()?.min(MAX_RECORD_FILE_BYTES) as usize];
        file.read_bytes(0, &mut bytes)?;
        Ok(Some(bytes))
    }

    fn create_path(&self, path: PathBuf) -> Result<File> {
        self.check_writable()?;
        let handle = self.file_system.open_file(&path, OpenMode::Create);
        Ok(self.wrap_handle(handle.map_err(map_io_error("create", &path))?, path))
    }

    fn wrap_handle(&self, handle: Box<dyn FileHandle>, path: PathBuf) -> File {
        File { handle, path, is_sync_enabled: self.mode == AccessMode::Durable }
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
    /// Renames the file to its final name. The rename is durable once the subdirectory is synced.
    pub fn commit(mut self) -> Result<()> {
        let source = self.path.as_ref().expect("only a commit clears the path");
        let target = self.directory.get_path(self.id);
        self.directory.file_system.rename_file(source, &target).map_err(map_io_error("replace", &target))?;
        self.directory.record_length(self.id, Some(self.length));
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

pub(crate) struct File {
    handle: Box<dyn FileHandle>,
    path: PathBuf,
    is_sync_enabled: bool,
}

impl File {
    /// A read past the end is damage, since callers read only what the file is known to have held.
    pub fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.handle.read_bytes(offset, buffer).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => self.describe_damage(FormatError::Truncated),
            _ => map_io_error("read", &self.path)(error),
        })
    }

    pub fn read_cached_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.handle.read_cached_bytes(offset, buffer)
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.handle.write_bytes(offset, bytes).map_err(map_io_error("write", &self.path))
    }

    pub fn get_length(&self) -> Result<u64> {
        self.handle.get_length().map_err(map_io_error("stat", &self.path))
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        self.handle.set_length(length).map_err(map_io_error("truncate", &self.path))
    }

    pub fn sync_data(&self) -> Result<()> {
        if !self.is_sync_enabled {
            return Ok(());
        }
        self.handle.sync_data().map_err(map_io_error("sync", &self.path))
    }

    pub fn describe_damage(&self, cause: FormatError) -> StoreError {
        Damage { path: self.path.clone(), cause, lost: LostData::Contents }.into()
    }
}

pub(crate) fn map_io_error(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |error| StoreError::Io { operation, path: path.to_owned(), error }
}

pub(crate) fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
