//! Frees the bytes that damage has made unreachable, or has caused to be copied.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeInclusiveSet;

use super::log_file::{FIRST_FRAME_OFFSET, write_file_header};
use super::{FrameLog, LogScan};
use crate::error::{Result, catch_damage};
use crate::format::FRAME_HEADER_BYTES;
use crate::sector_backup::SECTOR_BYTES;

impl FrameLog {
    pub fn has_earlier_generation(&self) -> bool {
        self.writer.lock().next_generation > 1
    }

    /// Frees each payload that fails its checksum, provided that a later copy of it is durable, reachable and intact.
    /// Its frame header stays, because a scan needs it.
    pub fn deallocate_damaged_payloads(&self) -> Result<()> {
        let _writer = self.writer.lock();
        if self.is_dirty() || !self.directory.is_writable() || !self.has_repeated_key()? {
            return Ok(());
        }
        let LogScan(scans) = LogScan::default().continue_scan(&self.directory, &self.id)?;
        let mut last_frames = BTreeMap::new();
        for scan in scans.iter().rev().filter(|scan| !scan.is_read_only) {
            for frame in scan.frames.iter().rev().filter(|frame| frame.get_end_offset() <= scan.synced_length)
            {
                let last_frame = *last_frames.entry(frame.header.key).or_insert(frame);
                if last_frame != frame
                    && last_frame.header == frame.header
                    && catch_damage(frame.read_payload())?.is_err_and(|damage| damage.cause.is_permanent())
                    && catch_damage(last_frame.read_payload())?.is_ok()
                {
                    let offset = frame.offset + FRAME_HEADER_BYTES as u64;
                    frame.file.deallocate_range(offset, frame.header.payload_bytes.into())?;
                }
            }
        }
        Ok(())
    }

    fn has_repeated_key(&self) -> Result<bool> {
        let (mut keys, mut is_repeated) = (RangeInclusiveSet::new(), false);
        LogScan::visit_frames(&self.directory, &self.id, |frame| {
            is_repeated |= keys.contains(&frame.header.key);
            keys.insert(frame.header.key..=frame.header.key);
        })?;
        Ok(is_repeated)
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
            let Some(location) = frames.get(key) else { return Ok(()) };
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
        for location in frames.iter().filter(|_| !truncations.is_empty()) {
            if catch_damage(location.read_payload())?.is_err() {
                return Ok(());
            }
        }
        for (scan, length) in truncations {
            let Some(file) = &scan.file else { continue };
            // Whole sectors go first, which gives a full disk room for the backup.
            file.set_length(length.next_multiple_of(SECTOR_BYTES).min(scan.file_length))?;
            self.back_up_sectors(file, length)?;
            file.set_length(length)?;
            self.directory.record_length(&file.id, Some(length));
            write_file_header(file, &self.preamble, scan.synced_length.min(length))?;
            file.sync_data()?;
        }
        Ok(())
    }
}
