//! An in-memory file system that fails or loses power at a chosen operation.

mod disk;

use std::any::Any;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use cistern_store::file_system::{FileHandle, FileSystem, OpenMode};
use parking_lot::{Mutex, MutexGuard, RwLock};
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::disk::{Change, Disk, Entry, Inode};
use crate::chain::ROOT;

/// The operations that fail.
#[derive(Clone, Default)]
pub struct Faults {
    /// Indices of mutating operations.
    pub failing_writes: Range<u64>,
    /// Whether to keep the disk as it is before the first of them, for `copy_before_failure`.
    pub keeps_disk_before_failure: bool,
    /// Whether a failed `fsync` also evicts the pages that it did not write.
    pub evicts_failed_pages: bool,
    /// Whether opening a file fails with `EMFILE`.
    pub lacks_descriptors: bool,
    /// An inode, and its bytes whose reads fail with `EIO`.
    pub unreadable_range: Option<(usize, Range<u64>)>,
    /// An inode whose `fsync` fails with `EIO`.
    pub unsyncable_inode: Option<usize>,
    /// A file or directory, by its path within the data directory, whose opening fails with `EIO`.
    pub inaccessible_name: Option<String>,
    /// The start of the names of further such files.
    pub inaccessible_prefix: Option<&'static str>,
    /// Whether every open and read fails with `EIO`.
    pub is_device_absent: bool,
    /// Whether opening a file for writing fails with `EROFS`.
    pub is_read_only: bool,
    /// Whether creating a file or a directory fails with `ENOSPC`.
    pub is_full: bool,
    /// Whether a listing reports each length as 0, as it does after a failed `stat`.
    pub hides_lengths: bool,
    /// Whether a mount hides the directory. Its path then names the file system of the operating system.
    pub is_covered_by_mount: bool,
    /// The free space that the file system at the path of the directory reports.
    pub available_bytes: Option<u64>,
    /// The largest end of an allocation that does not fail with `EDQUOT`.
    pub quota_bytes: Option<u64>,
}

#[derive(Default)]
struct State {
    disk: Disk,
    disk_before_failure: Option<Disk>,
    faults: Faults,
    write_count: u64,
    sync_count: u64,
    read_count: u64,
    descriptor_count: usize,
}

fn inject_media_error(is_failing: bool) -> io::Result<()> {
    if is_failing { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
}

impl State {
    fn check_access(&self, path: &Path) -> io::Result<()> {
        let is_inaccessible =
            self.faults.inaccessible_name.as_ref().is_some_and(|name| Path::new(ROOT).join(name) == path);
        let name = path.strip_prefix(ROOT).ok().and_then(Path::to_str).unwrap_or_default();
        let has_prefix = self
            .faults
            .inaccessible_prefix
            .is_some_and(|prefix| name.starts_with(prefix) && !name.ends_with(".tmp"));
        inject_media_error(is_inaccessible || has_prefix || self.faults.is_device_absent)
    }

    fn begin_write(&mut self) -> io::Result<()> {
        if self.faults.keeps_disk_before_failure && self.write_count == self.faults.failing_writes.start {
            self.disk_before_failure = Some(self.disk.clone());
        }
        self.write_count += 1;
        if self.faults.failing_writes.contains(&(self.write_count - 1)) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn begin_creation(&mut self) -> io::Result<()> {
        self.begin_write()?;
        if self.faults.is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn find_inode(&self, path: &Path) -> io::Result<usize> {
        match self.disk.entries.get(path) {
            Some(Entry::File(inode)) => Ok(*inode),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }
}

type OperationHook = Box<dyn Fn(&'static str) + Send + Sync>;

/// Clones share one disk.
#[derive(Clone, Default)]
pub struct MemoryFileSystem {
    state: Arc<Mutex<State>>,
    /// While a test holds this for writing, every `fsync` blocks.
    pub sync_gate: Arc<RwLock<()>>,
    /// Is called with the name of each open, rename and removal, before it takes effect.
    pub on_operation: Arc<OnceLock<OperationHook>>,
}

impl MemoryFileSystem {
    pub fn set_faults(&self, faults: Faults) {
        self.state.lock().faults = faults;
    }

    pub fn get_write_count(&self) -> u64 {
        self.state.lock().write_count
    }

    /// Counts each `fsync` when it starts.
    pub fn get_sync_count(&self) -> u64 {
        self.state.lock().sync_count
    }

    pub fn get_read_count(&self) -> u64 {
        self.state.lock().read_count
    }

    pub fn get_descriptor_count(&self) -> usize {
        self.state.lock().descriptor_count
    }

    /// Returns an independent copy as a killed process leaves it: unsynced changes remain unsynced.
    pub fn copy_after_kill(&self) -> Self {
        Self::from_disk(self.state.lock().disk.clone())
    }

    /// Like [`copy_after_kill`](Self::copy_after_kill), for a kill before the first failed operation. The writes that
    /// a failed `fsync` has discarded are still in flight there.
    pub fn copy_before_failure(&self) -> Self {
        let state = self.state.lock();
        Self::from_disk(state.disk_before_failure.as_ref().unwrap_or(&state.disk).clone())
    }

    /// Returns an independent copy in which each unsynced change took effect with `probability`.
    pub fn copy_after_power_loss(&self, probability: f64, seed: u64) -> Self {
        Self::from_disk(self.state.lock().disk.lose_power(probability, &mut StdRng::seed_from_u64(seed)))
    }

    /// Like [`copy_after_power_loss`](Self::copy_after_power_loss), and each sector in flight is destroyed.
    pub fn copy_after_destructive_power_loss(&self, probability: f64, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self::from_disk(self.state.lock().disk.lose_power_destructively(probability, &mut rng))
    }

    /// Returns the contents of all files by their path within the data directory.
    pub fn list_files(&self) -> BTreeMap<String, Vec<u8>> {
        let state = self.state.lock();
        let files = state.disk.entries.keys().filter_map(|path| {
            let name = path.strip_prefix(ROOT).ok()?.to_str()?.to_owned();
            Some((name, state.disk.inodes[state.find_inode(path).ok()?].visible.clone()))
        });
        files.collect()
    }

    /// Changes a file durably and in place, so that open handles see the change.
    pub fn edit_file(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut state = self.state.lock();
        let inode = state.find_inode(&Path::new(ROOT).join(name)).unwrap();
        let mut data = state.disk.inodes[inode].visible.clone();
        edit(&mut data);
        state.disk.inodes[inode] = Inode::new(data);
    }

    /// Creates a file and its directory durably.
    pub fn add_file(&self, name: &str, data: Vec<u8>) {
        let (path, disk) = (Path::new(ROOT).join(name), &mut self.state.lock().disk);
        let entries = [Entry::File(disk.inodes.len())].into_iter().chain(std::iter::repeat(Entry::Directory));
        disk.inodes.push(Inode::new(data));
        for ((path, parent), entry) in path.ancestors().zip(path.ancestors().skip(1)).zip(entries) {
            disk.update_entries(vec![(path.to_owned(), Some(entry))]);
            disk.sync_directory(parent);
        }
    }

    /// Changes a file only on the device, so that regular reads see the change after a power loss.
    pub fn edit_device_copy(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let inode = self.find_inode(name);
        edit(&mut self.state.lock().disk.inodes[inode].durable);
    }

    pub fn find_inode(&self, name: &str) -> usize {
        self.state.lock().find_inode(&Path::new(ROOT).join(name)).unwrap()
    }

    pub fn delete_file(&self, name: &str) {
        self.remove_file(&Path::new(ROOT).join(name)).unwrap();
    }

    /// Without them, an open cannot undo damage to the first or the last sector of a file.
    pub fn delete_sector_backups(&self) {
        self.list_files()
            .keys()
            .filter(|name| name.ends_with(".sectors"))
            .for_each(|name| self.delete_file(name));
    }

    pub fn delete_subdirectory(&self, name: &str) {
        let (mut state, directory) = (self.state.lock(), Path::new(ROOT).join(name));
        let paths = state.disk.entries.keys().filter(|path| path.starts_with(&directory));
        let changes = paths.map(|path| (path.clone(), None)).collect();
        state.disk.update_entries(changes);
    }

    fn from_disk(disk: Disk) -> Self {
        Self { state: Arc::new(Mutex::new(State { disk, ..Default::default() })), ..Default::default() }
    }

    fn begin_sync(&self) -> MutexGuard<'_, State> {
        self.state.lock().sync_count += 1;
        drop(self.sync_gate.read());
        self.state.lock()
    }
}

impl FileSystem for MemoryFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        self.on_operation.get().inspect(|hook| hook("open"));
        let mut state = self.state.lock();
        state.check_access(path)?;
        if state.faults.lacks_descriptors {
            return Err(io::Error::other("too many open files"));
        }
        if state.faults.is_read_only && mode != OpenMode::Read {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        if mode == OpenMode::CreateNew && state.find_inode(path).is_ok() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        if matches!(mode, OpenMode::Create | OpenMode::CreateNew) {
            state.begin_creation()?;
            match state.find_inode(path) {
                Ok(inode) => state.disk.inodes[inode].apply_change(Change::SetLength(0)),
                Err(_) => {
                    let entry = Entry::File(state.disk.inodes.len());
                    state.disk.inodes.push(Inode::default());
                    state.disk.update_entries(vec![(path.to_owned(), Some(entry))]);
                }
            }
        }
        let inode = state.find_inode(path)?;
        state.descriptor_count += 1;
        Ok(Box::new(MemoryFile { file_system: self.clone(), inode }))
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.on_operation.get().inspect(|hook| hook("rename"));
        let mut state = self.state.lock();
        state.begin_write()?;
        let entry = Entry::File(state.find_inode(source)?);
        state.disk.update_entries(vec![(source.to_owned(), None), (target.to_owned(), Some(entry))]);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.on_operation.get().inspect(|hook| hook("remove"));
        let mut state = self.state.lock();
        state.find_inode(path)?;
        state.begin_write()?;
        state.disk.update_entries(vec![(path.to_owned(), None)]);
        Ok(())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.state.lock();
        if !state.disk.entries.contains_key(path) {
            state.begin_creation()?;
            state.disk.update_entries(vec![(path.to_owned(), Some(Entry::Directory))]);
        }
        Ok(())
    }

    fn list_directory(&self, directory: &Path, on_entry: &mut dyn FnMut(&str, u64)) -> io::Result<()> {
        let state = self.state.lock();
        state.check_access(directory)?;
        for path in state.disk.entries.keys().filter(|path| path.parent() == Some(directory)) {
            let length = state.find_inode(path).map_or(0, |inode| state.disk.inodes[inode].visible.len());
            let length = if state.faults.hides_lengths { 0 } else { length };
            on_entry(path.file_name().unwrap().to_str().unwrap(), length as u64);
        }
        Ok(())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.begin_sync();
        state.begin_write()?;
        state.check_access(path)?;
        let path = if path.ends_with("..") { path.ancestors().nth(2).unwrap() } else { path };
        state.disk.sync_directory(&PathBuf::from(path));
        Ok(())
    }

    fn lock_directory(&self, _: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        Ok(Box::new(()))
    }

    fn pin_directory(self: Arc<Self>, _: &Path) -> io::Result<Arc<dyn FileSystem>> {
        Ok(self)
    }

    fn check_path(&self) -> io::Result<()> {
        if self.is_covered_by_mount() { Err(io::ErrorKind::NotFound.into()) } else { Ok(()) }
    }

    fn is_covered_by_mount(&self) -> bool {
        self.state.lock().faults.is_covered_by_mount
    }

    fn read_available_bytes(&self, _: &Path) -> Option<u64> {
        self.state.lock().faults.available_bytes
    }

    fn is_missing(&self, path: &Path) -> bool {
        !self.state.lock().disk.entries.contains_key(path)
    }

    fn check_device(&self) -> io::Result<()> {
        inject_media_error(self.state.lock().faults.is_device_absent)
    }
}

struct MemoryFile {
    file_system: MemoryFileSystem,
    inode: usize,
}

impl FileHandle for MemoryFile {
    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.file_system.state.lock();
        state.read_count += 1;
        let is_unreadable = state.faults.unreadable_range.as_ref().is_some_and(|(inode, range)| {
            *inode == self.inode && offset < range.end && range.start < offset + buffer.len() as u64
        });
        inject_media_error(is_unreadable || state.faults.is_device_absent)?;
        let source =
            state.disk.inodes[self.inode].visible.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(source.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_cached_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.read_bytes(offset, buffer).is_ok()
    }

    fn read_device_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let state = self.file_system.state.lock();
        let source =
            state.disk.inodes[self.inode].durable.get(offset as usize..offset as usize + buffer.len());
        Ok(source.map(|source| buffer.copy_from_slice(source)).is_some())
    }

    /// A failed write leaves its first half behind.
    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.file_system.state.lock();
        let result = state.begin_write();
        let bytes = bytes[..if result.is_ok() { bytes.len() } else { bytes.len() / 2 }].to_vec();
        state.disk.inodes[self.inode].apply_change(Change::Write { offset: offset as usize, bytes });
        result
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file_system.state.lock().disk.inodes[self.inode].visible.len() as u64)
    }

    fn get_device_and_inode(&self) -> io::Result<(u64, u64)> {
        Ok((0, self.inode as u64))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.file_system.state.lock();
        state.begin_write()?;
        state.disk.inodes[self.inode].apply_change(Change::SetLength(length as usize));
        Ok(())
    }

    fn allocate_range(&self, offset: u64, byte_count: u64) -> io::Result<()> {
        let quota_bytes = self.file_system.state.lock().faults.quota_bytes.unwrap_or(u64::MAX);
        if offset + byte_count > quota_bytes { Err(io::ErrorKind::QuotaExceeded.into()) } else { Ok(()) }
    }

    fn deallocate_range(&self, offset: u64, byte_count: u64) -> io::Result<()> {
        self.write_bytes(offset, &vec![0; byte_count as usize])
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.file_system.begin_sync();
        let (result, is_evicted) = (state.begin_write(), state.faults.evicts_failed_pages);
        let result = result.and(inject_media_error(state.faults.unsyncable_inode == Some(self.inode)));
        let inode = &mut state.disk.inodes[self.inode];
        match result {
            Ok(()) => inode.sync_data(),
            Err(_) => inode.discard_writes(is_evicted),
        }
        result
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        self.file_system.state.lock().descriptor_count -= 1;
    }
}
