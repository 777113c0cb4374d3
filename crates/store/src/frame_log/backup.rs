//! Backs up the sectors of a log in which writes meet confirmed frames: the first, which has the synced length, the
//! last, and those that a repair overwrites.

use std::ops::Range;
use std::sync::Arc;

use super::log_file::{FIRST_FRAME_OFFSET, read_synced_length, write_file_header};
use super::{FrameLog, Writer};
use crate::error::{Result, catch_damage};
use crate::file::File;
use crate::format::{FRAME_HEADER_BYTES, FrameHeader, Preamble};
use crate::sector_backup::{
    PatchedFile, Purpose, SECTOR_BYTES, SectorCopy, get_sector_offset, remove_backups, remove_repair_backup,
    write_backup,
};

impl FrameLog {
    /// The frames of `file` must be durable up to `length`, and none of its sectors may be in flight.
    pub(super) fn back_up_sectors(&self, file: &File, length: u64) -> Result<()> {
        if length <= FIRST_FRAME_OFFSET || !self.directory.is_durable() {
            return Ok(());
        }
        let copies = read_sectors(file, length..length + 1, length)?;
        write_backup(&self.directory, &file.id, Purpose::Append, &copies)
    }

    /// Durably writes `bytes` over the damaged ones at `offset`. If the backup fails, it still writes: the damage would
    /// otherwise cost those frames, and all after a frame header, at the next load.
    pub(super) fn overwrite_damage(
        &self,
        writer: &mut Writer,
        file: &Arc<File>,
        offset: u64,
        bytes: &[u8],
    ) -> Result<()> {
        let offsets = offset..offset + bytes.len() as u64;
        let frames = self.iter_locations(..).filter(|location| Arc::ptr_eq(&location.file, file));
        let length = frames.map(|location| location.get_end_offset()).fold(offsets.end, u64::max);
        let result = read_sectors(file, offsets.clone(), length).and_then(|mut copies| {
            for copy in &mut copies {
                let (start, end) = (copy.offset.max(offset), copy.get_offsets().end.min(offsets.end));
                if start < end {
                    copy.bytes[(start - copy.offset) as usize..(end - copy.offset) as usize]
                        .copy_from_slice(&bytes[(start - offset) as usize..(end - offset) as usize]);
                }
            }
            write_backup(&self.directory, &file.id, Purpose::Repair, &copies)
        });
        if let Err(error) = result {
            tracing::warn!("{error}");
        }
        file.write_bytes(offset, bytes)?;
        file.sync_data()?;
        remove_repair_backup(&self.directory, &file.id);
        // The backup for appends may have copied the damage, so the next write replaces it.
        if writer.file.as_ref().is_some_and(|current| Arc::ptr_eq(current, file)) {
            writer.backup_length = 0;
        }
        Ok(())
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

/// Returns the frames below `length` in the first sector, and in each that overlaps `offsets`. The copy of an unreadable
/// sector is empty, since a write can destroy nothing more in it.
fn read_sectors(file: &File, offsets: Range<u64>, length: u64) -> Result<Vec<SectorCopy>> {
    let later_offsets = get_sector_offset(offsets.start).max(SECTOR_BYTES)..offsets.end;
    let mut copies = Vec::new();
    for offset in std::iter::once(FIRST_FRAME_OFFSET).chain(later_offsets.step_by(SECTOR_BYTES as usize)) {
        let mut bytes = vec![0; (length.min(get_sector_offset(offset) + SECTOR_BYTES) - offset) as usize];
        if catch_damage(file.read_bytes(offset, &mut bytes))?.is_err() {
            bytes.clear();
        }
        copies.push(SectorCopy { offset, bytes });
    }
    Ok(copies)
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
