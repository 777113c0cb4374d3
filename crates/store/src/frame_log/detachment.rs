//! Finds the open files that their paths no longer provide. Appends to such a file would succeed and still be lost.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::FrameLog;
use crate::error::{Result, catch_damage};
use crate::file::File;
use crate::file_system::OpenMode;

impl FrameLog {
    /// Returns whether a file was deleted, truncated or replaced while it was open, as a mount does.
    pub fn is_detached(&self) -> Result<bool> {
        let writer = self.writer.lock();
        let unsynced_keys = writer.list_unsynced_keys();
        let mut end_offsets = BTreeMap::new();
        for location in self.frames.read().iter() {
            // The next sync copies the other frames.
            if writer.contains_frame(&location) || !unsynced_keys.contains(&location.header.key) {
                let entry =
                    end_offsets.entry(Arc::as_ptr(&location.file)).or_insert((location.file.clone(), 0));
                entry.1 = location.get_end_offset().max(entry.1);
            }
        }
        for (file, end_offset) in end_offsets.into_values() {
            let length =
                self.directory.open_file(&file.id, OpenMode::Read).and_then(|current| match current {
                    Some(current) if current.is_same_file(&file)? => current.get_length(),
                    _ => Ok(0),
                });
            if catch_damage(length)?.unwrap_or(0) < end_offset {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Indexes the files again under the writer lock, so that a concurrent append never uses stale offsets. The
    /// frames that only a replaced file has stay indexed, and the next sync copies them.
    pub fn reload_index(&self) -> Result<()> {
        let mut writer = self.writer.lock();
        let log = Self::load(self.directory.clone(), self.id.clone())?;
        let has_lost_frames = log.has_lost_frames();
        let (mut new_writer, mut frames) = (log.writer.into_inner(), log.frames.into_inner());
        let previous_frames = self.frames.read().clone();
        for location in previous_frames.iter() {
            if frames.get(location.header.key).is_none_or(|current| current.header != location.header)
                && catch_damage(self.is_replaced(&location.file))?.unwrap_or(false)
            {
                new_writer.unsynced_frames.push(location.clone());
                frames.insert(location);
            }
        }
        self.is_dirty.store(!new_writer.unsynced_frames.is_empty(), Ordering::SeqCst);
        self.has_lost_frames.store(has_lost_frames, Ordering::SeqCst);
        *writer = new_writer;
        *self.frames.write() = frames;
        // The files may have frames that were not indexed before.
        self.directory.faults.insert_file(&self.id);
        Ok(())
    }

    fn is_replaced(&self, file: &File) -> Result<bool> {
        let current = self.directory.open_file(&file.id, OpenMode::Read)?;
        current.map_or(Ok(false), |current| Ok(!current.is_same_file(file)?))
    }
}
