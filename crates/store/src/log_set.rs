//! The frame logs of one kind, of which a bounded number are open.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::directory::Directory;
use crate::error::Result;
use crate::file_cache::FileCache;
use crate::file_id::{FileId, FileKind};
use crate::format::FormatError;
use crate::frame_log::FrameLog;
use crate::sector_backup::{list_targets, remove_backups};

pub(crate) struct LogSet {
    directory: Arc<Directory>,
    kind: FileKind,
    capacity: usize,
    cache: FileCache<FrameLog>,
    /// Keeps unsynced logs open, so that `fsync` reports their write errors.
    dirty_logs: Mutex<BTreeMap<u64, Arc<FrameLog>>>,
}

impl LogSet {
    pub fn new(directory: Arc<Directory>, kind: FileKind, capacity: usize) -> Self {
        Self { directory, kind, capacity, cache: FileCache::new(capacity), dirty_logs: Mutex::default() }
    }

    pub fn get_log(&self, index: u64) -> Result<Arc<FrameLog>> {
        self.cache
            .get_or_load(index, || FrameLog::load(self.directory.clone(), FileId::new(self.kind, index)))
    }

    /// Appends a frame unless the log has it intact; either way the next sync makes it durable.
    pub fn append_frame(&self, index: u64, key: u64, payload: &[u8]) -> Result<()> {
        let log = self.get_log(index)?;
        log.append_frame(key, payload)?;
        self.track_log(index, log);
        Ok(())
    }

    /// Includes `log` in the next sync if it has unsynced frames, such as those of a killed process.
    pub fn track_log(&self, index: u64, log: Arc<FrameLog>) {
        if log.is_dirty() && self.directory.is_writable() {
            self.dirty_logs.lock().insert(index, log);
        }
    }

    /// Returns whether so many logs are unsynced that the caller must sync before it writes to another.
    pub fn needs_sync(&self) -> bool {
        self.dirty_logs.lock().len() >= self.capacity
    }

    pub fn count_unsynced_frames(&self, index: u64) -> usize {
        let log = self.dirty_logs.lock().get(&index).cloned();
        log.map_or(0, |log| log.count_unsynced_frames())
    }

    pub fn list_dirty_indices(&self) -> Vec<u64> {
        self.dirty_logs.lock().keys().copied().collect()
    }

    /// Makes one log durable, or reports as damage that some of its frames are lost.
    pub fn sync_log(&self, index: u64) -> Result<()> {
        let Some(log) = self.dirty_logs.lock().get(&index).cloned() else { return Ok(()) };
        self.check_attached(index)?;
        log.sync()?;
        let mut dirty_logs = self.dirty_logs.lock();
        if dirty_logs.get(&index).is_some_and(|log| !log.is_dirty()) {
            dirty_logs.remove(&index);
        }
        Ok(())
    }

    /// Finds the damage that reads through an open descriptor and a cached index would miss. `keys` limits the
    /// reads of an intact log to those frames.
    pub fn scrub_structure(&self, index: u64, keys: Option<Range<u64>>) -> Result<()> {
        self.check_attached(index)?;
        let log = self.get_log(index)?;
        let result =
            keys.map_or_else(|| log.repair_structure(.., true), |keys| log.repair_structure(keys, false));
        self.track_log(index, log);
        result
    }

    /// Reports a log whose file was deleted, truncated or replaced while open as damage, and indexes it again.
    pub fn check_attached(&self, index: u64) -> Result<()> {
        let log = self.get_log(index)?;
        if !log.is_detached()? {
            return Ok(());
        }
        log.reload_index()?;
        self.track_log(index, log);
        Err(self.directory.describe_damage(&FileId::new(self.kind, index), FormatError::Truncated))
    }

    /// The caller excludes concurrent appends to this log.
    pub fn remove_log(&self, index: u64) -> Result<()> {
        let id = FileId::new(self.kind, index);
        self.directory.remove_file(&id)?;
        remove_backups(&self.directory, &id);
        self.close_log(index);
        Ok(())
    }

    /// Removes the sector backups of the synced logs among `indices`.
    pub fn remove_sector_backups(&self, indices: impl RangeBounds<u64>) {
        let targets = list_targets(&self.directory).into_iter();
        for target in targets.filter(|id| id.kind == self.kind && indices.contains(&id.index)) {
            _ = self.get_log(target.index).map(|log| log.remove_sector_backups());
        }
    }

    fn close_log(&self, index: u64) {
        self.dirty_logs.lock().remove(&index);
        self.cache.invalidate(index);
    }
}
