//! Frees the bytes that damage has made unreachable, or has caused to be copied.

use std::ops::Range;

use super::log_file::{FIRST_FRAME_OFFSET, write_file_header};
use super::{FrameLog, LogScan};
use crate::error::{Result, catch_damage};

impl FrameLog {
    pub fn has_earlier_generation(&self) -> bool {
        self.writer.lock().next_generation > 1
    }

    /// Truncates each earlier generation after its last indexed frame, provided that every key of `keys`
    /// has a durable, reachable and intact frame. `keys` must cover all keys that the log can contain.
    pub fn reclaim_dead_bytes(&self, keys: Range<u64>, scan: LogScan) -> Result<()> {
        let _writer = self.writer.lock();
        if self.is_dirty() {
            return Ok(());
        }
        let (scans, frames) = (scan.continue_scan(&self.directory, &self.id)?.0, self.frames.read().clone());
        let mut live_lengths = vec![FIRST_FRAME_OFFSET; scans.len()];
        for key in keys {
            let Some(location) = frames.get(&key) else { return Ok(()) };
            let generation = location.file.id.generation as usize;
            if scans.get(generation).is_none_or(|scan| location.get_end_offset() > scan.get_end_offset()) {
                return Ok(());
            }
            live_lengths[generation] = location.get_end_offset().max(live_lengths[generation]);
        }
        let earlier_scans = scans.iter().zip(live_lengths).rev().skip(1);
        let truncations = Vec::from_iter(
            earlier_scans.filter(|(scan, length)| !scan.is_interrupted && scan.file_length > *length),
        );
        for location in frames.values().filter(|_| !truncations.is_empty()) {
            if catch_damage(location.read_payload())?.is_err() {
                return Ok(());
            }
        }
        for (scan, length) in truncations {
            let Some(file) = &scan.file else { continue };
            file.set_length(length)?;
            self.directory.record_length(&file.id, Some(length));
            write_file_header(file, &self.preamble, scan.synced_length.min(length))?;
            file.sync_data()?;
        }
        Ok(())
    }
}
