//! An open file of a data directory, whose errors name its path.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::error::{Damage, LostData, Result, StoreError, catch_damage, map_io_error};
use crate::file_id::FileId;
use crate::file_system::FileHandle;
use crate::format::FormatError;
use crate::read_faults::ReadFaults;

/// Bounds each buffer of a comparison with the device.
const DEVICE_READ_BYTES: usize = 256 << 10;

pub(crate) struct File {
    pub id: FileId,
    handle: Box<dyn FileHandle>,
    path: PathBuf,
    is_sync_enabled: bool,
    faults: Arc<ReadFaults>,
    has_media_error: AtomicBool,
}

impl File {
    pub fn new(
        handle: Box<dyn FileHandle>,
        (id, path): (FileId, PathBuf),
        is_sync_enabled: bool,
        faults: Arc<ReadFaults>,
    ) -> Self {
        Self { id, handle, path, is_sync_enabled, faults, has_media_error: AtomicBool::new(false) }
    }

    /// Returns whether any call has failed with a media error.
    pub fn has_media_error(&self) -> bool {
        self.has_media_error.load(Ordering::SeqCst)
    }

    pub fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let read = || self.handle.read_bytes(offset, buffer);
        self.record_result(self.faults.run_read("read", (&self.id, &self.path), read))
    }

    pub fn read_cached_bytes(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.handle.read_cached_bytes(offset, buffer)
    }

    /// Returns whether the device is known not to return the bytes that a regular read of `offsets` returns.
    pub fn differs_from_device(&self, offsets: Range<u64>) -> Result<bool> {
        for offset in offsets.clone().step_by(DEVICE_READ_BYTES) {
            let mut cached_bytes = vec![0; (offsets.end - offset).min(DEVICE_READ_BYTES as u64) as usize];
            let mut device_bytes = cached_bytes.clone();
            if catch_damage(self.read_bytes(offset, &mut cached_bytes))?.is_err() {
                return Ok(false);
            }
            let read = || self.handle.read_device_bytes(offset, &mut device_bytes);
            match catch_damage(self.faults.run_read("read", (&self.id, &self.path), read))? {
                Ok(true) if device_bytes == cached_bytes => {}
                Ok(false) => return Ok(false),
                Ok(true) | Err(_) => return Ok(true),
            }
        }
        Ok(false)
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.run_write("write", || self.handle.write_bytes(offset, bytes))
    }

    pub fn get_length(&self) -> Result<u64> {
        self.record_result(self.faults.run_read("stat", (&self.id, &self.path), || self.handle.get_length()))
    }

    /// Returns whether both handles refer to one inode.
    pub fn is_same_file(&self, other: &Self) -> Result<bool> {
        let read = || Ok(self.handle.get_device_and_inode()? == other.handle.get_device_and_inode()?);
        self.faults.run_read("stat", (&self.id, &self.path), read)
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        self.run_write("truncate", || self.handle.set_length(length))
    }

    pub fn allocate_range(&self, offset: u64, byte_count: u64) -> Result<()> {
        self.run_write("allocate", || self.handle.allocate_range(offset, byte_count))
    }

    pub fn preallocate_range(&self, offset: u64, byte_count: u64) -> Result<()> {
        self.run_write("allocate", || self.handle.preallocate_range(offset, byte_count))
    }

    pub fn deallocate_range(&self, offset: u64, byte_count: u64) -> Result<()> {
        let deallocate = || self.handle.deallocate_range(offset, byte_count);
        let result = self.faults.pending_calls.run_call("deallocate", deallocate);
        self.record_result(result.map_err(map_io_error("deallocate a range of", &self.path)))
    }

    pub fn sync_data(&self) -> Result<()> {
        if !self.is_sync_enabled {
            return Ok(());
        }
        self.run_write("sync", || self.handle.sync_data())
    }

    pub fn describe_damage(&self, cause: FormatError) -> StoreError {
        Damage { path: self.path.clone(), cause, lost: LostData::Contents }.into()
    }

    fn run_write(&self, operation: &'static str, write: impl FnOnce() -> io::Result<()>) -> Result<()> {
        let result = self.faults.pending_calls.run_call(operation, write);
        self.record_result(result.map_err(map_io_error(operation, &self.path)))
    }

    fn record_result<T>(&self, result: Result<T>) -> Result<T> {
        result
            .inspect_err(|error| _ = self.has_media_error.fetch_or(error.is_media_error(), Ordering::SeqCst))
    }
}
