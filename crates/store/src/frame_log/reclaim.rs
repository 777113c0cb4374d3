//! Frees the bytes that damage has made unreachable.

use std::ops::Range;

use super::log_file::{Scan, write_file_header};
use super::{FrameLog, scan_generations};
use crate::error::{Result, catch_damage};

impl FrameLog {
    /// Truncates each earlier generation after its last reachable frame, provided that every key of `keys`
    /// has a durable, reachable and intact frame. `keys` must cover all keys that the log can contain.
    pub fn reclaim_unreachable_bytes(&self, keys: Range<u64>) -> Result<()> {
        let writer = self.writer.lock();
        if writer.next_generation < 2 || self.is_dirty() {
            return Ok(());
        }
        let scans = scan_generations(&self.directory, &self.id)?;
        let damaged_scans: Vec<&Scan> =
            scans.iter().rev().skip(1).filter(|scan| scan.has_unreachable_bytes()).collect();
        if damaged_scans.is_empty() {
            return Ok(());
        }
        for key in keys {
            let Some(location) = self.frames.read().get(&key).cloned() else { return Ok(()) };
            let is_reachable = scans
                .get(location.file.id.generation as usize)
                .is_some_and(|scan| location.get_end_offset() <= scan.get_end_offset());
            if !is_reachable || catch_damage(location.read_payload())?.is_err() {
                return Ok(());
            }
        }
        for scan in damaged_scans {
            let (Some(file), length) = (&scan.file, scan.get_end_offset()) else { continue };
            file.set_length(length)?;
            self.directory.record_length(&file.id, Some(length));
            write_file_header(file, &self.preamble, scan.synced_length.min(length))?;
            file.sync_data()?;
        }
        Ok(())
    }
}
