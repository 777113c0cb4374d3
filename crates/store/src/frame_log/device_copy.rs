//! Finds the damage on the device that the page cache hides, and repairs it while the cache has the intact bytes.
//! Regular reads keep a page cached, so they alone would find that damage only after a reboot.

use std::ops::RangeBounds;
use std::sync::Arc;

use super::FrameLog;
use super::log_file::FrameLocation;
use crate::error::{Result, catch_damage};

/// Adjacent frames are compared and rewritten together, up to this length.
const MAX_GROUP_BYTES: u64 = 256 << 10;

impl FrameLog {
    /// Writes each synced frame of `keys` again that reads back intact, and that the device does not return.
    pub fn repair_device_copies(&self, keys: impl RangeBounds<u64>) -> Result<()> {
        let unsynced_keys = self.writer.lock().list_unsynced_keys();
        let is_synced = |location: &FrameLocation| !unsynced_keys.contains(&location.header.key);
        let mut locations = self.iter_locations(keys).filter(is_synced).peekable();
        while let Some(first) = locations.next() {
            let (file, start_offset, mut end_offset) =
                (first.file.clone(), first.offset, first.get_end_offset());
            let mut group = vec![first];
            while let Some(next) = locations.next_if(|next| {
                Arc::ptr_eq(&next.file, &file)
                    && next.offset == end_offset
                    && next.get_end_offset() - start_offset <= MAX_GROUP_BYTES
            }) {
                end_offset = next.get_end_offset();
                group.push(next);
            }
            if file.differs_from_device(start_offset..end_offset)? {
                self.rewrite_frames(&group)?;
            }
        }
        Ok(())
    }

    /// Overwrites the frames of `group`, which are in one file. If that fails, it appends them for the next sync.
    fn rewrite_frames(&self, group: &[FrameLocation]) -> Result<()> {
        let mut writer = self.writer.lock();
        // All are read first, because a failed write can evict their pages.
        let mut frames = Vec::new();
        for location in group.iter().filter(|location| self.frames.read().contains_location(location)) {
            frames.extend(catch_damage(location.read_payload())?.ok().map(|payload| (location, payload)));
        }
        let Some(&(FrameLocation { file, offset, .. }, _)) = frames.first() else { return Ok(()) };
        let path = self.directory.get_path(&file.id);
        tracing::warn!(path = %path.display(), offset, "restoring damaged frames from the page cache");
        let mut runs = frames.chunk_by(|(first, _), (second, _)| first.get_end_offset() == second.offset);
        let result = runs.try_for_each(|run| {
            let mut bytes = Vec::new();
            for (location, payload) in run {
                bytes.extend(location.header.encode(&self.preamble));
                bytes.extend(payload);
            }
            self.overwrite_damage(&mut writer, file, run[0].0.offset, &bytes)
        });
        let Err(error) = result else { return Ok(()) };
        tracing::warn!("{error}");
        writer.needs_rewrite = true;
        // A scan may not reach a frame that follows the damage in this file.
        writer.file.take_if(|current| Arc::ptr_eq(current, file));
        frames.iter().try_for_each(|(location, payload)| {
            self.write_next_frame(&mut writer, location.header, payload, location.is_authenticated)
        })
    }
}
