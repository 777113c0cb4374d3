//! Backs up the two sectors of a log in which writes meet confirmed frames: the first, which has the synced length,
//! and the last.

use std::ops::Range;

use super::FrameLog;
use super::log_file::{FIRST_FRAME_OFFSET, read_synced_length, write_file_header};
use crate::error::{Result, catch_damage};
use crate::file::File;
use crate::format::{FRAME_HEADER_BYTES, FrameHeader, Preamble};
use crate::sector_backup::{
    PatchedFile, SECTOR_BYTES, SectorCopy, get_sector_offset, remove_backups, write_backup,
};

impl FrameLog {
    /// The frames of `file` must be durable up to `length`, and none of its sectors may be in flight.
    pub(super) fn back_up_sectors(&self, file: &File, length: u64) {
        if length <= FIRST_FRAME_OFFSET {
            return;
        }
        let last_offsets = (length > SECTOR_BYTES).then(|| get_sector_offset(length)..length);
        let ranges = std::iter::once(FIRST_FRAME_OFFSET..length.min(SECTOR_BYTES)).chain(last_offsets);
        let read_copy = |Range { start, end }| {
            let mut bytes = vec![0; (end - start) as usize];
            file.read_bytes(start, &mut bytes).map(|()| SectorCopy { offset: start, bytes })
        };
        write_backup(&self.directory, &file.id, || ranges.map(read_copy).collect());
    }

    /// Does nothing if the log has unsynced frames. The next write creates a backup again.
    pub fn remove_sector_backups(&self) {
        let mut writer = self.writer.lock();
        if !self.is_dirty() {
            remove_backups(&self.directory, &self.id);
            writer.backup_length = 0;
        }
    }
}

/// Returns the end of the valid frame headers and payloads, up to the last of `ranges`, which ascend. It reads only
/// the payloads that overlap them.
pub(crate) fn read_valid_log_length(
    file: &PatchedFile,
    preamble: &Preamble,
    ranges: &[Range<u64>],
) -> Result<u64> {
    let mut offset = FIRST_FRAME_OFFSET;
    while ranges.last().is_some_and(|last| offset < last.end) {
        let payload_offset = offset + FRAME_HEADER_BYTES as u64;
        let bytes = catch_damage(file.read_range(offset..payload_offset))?.unwrap_or_default();
        let Ok(header) = FrameHeader::parse(&bytes, preamble) else { break };
        let end_offset = offset + header.get_frame_bytes();
        if ranges.iter().any(|range| offset < range.end && range.start < end_offset) {
            let payload = catch_damage(file.read_range(payload_offset..end_offset))?;
            if !payload.is_ok_and(|payload| header.check_payload(&payload).is_ok()) {
                return Ok(payload_offset);
            }
        }
        offset = end_offset;
    }
    Ok(offset)
}

/// Writes `synced_length` unless `file` has a valid one.
pub(crate) fn restore_file_header(file: &File, preamble: &Preamble, synced_length: u64) -> Result<()> {
    match catch_damage(read_synced_length(file))? {
        Err(damage) if damage.cause.is_permanent() => write_file_header(file, preamble, synced_length),
        _ => Ok(()),
    }
}
