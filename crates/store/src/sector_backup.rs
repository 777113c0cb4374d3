//! Copies of the confirmed bytes that share a sector with the next write. A power loss can destroy the whole sector
//! that a disk is writing (`journal/bugs/torn_sector_loses_confirmed_blocks.md`).
//!
//! ```text
//! <100 * index + kind of the target + purpose>.sectors   | frame for the first sector | frames at 4096 + 8192 * n |
//! frame key: the offset in the target
//! ```
//!
//! Crash behavior: a copy is written while its sector is durable, and is durable before that sector is written again. So
//! at most one of the two is in flight. An open restores a sector only if the copy makes invalid frames valid and
//! changes no byte that a checksum before them covers, which makes a stale copy harmless.

use std::ops::Range;

use crate::directory::Directory;
use crate::error::{Result, catch_damage};
use crate::file::File;
use crate::file_id::{FileId, FileKind};
use crate::file_system::OpenMode;
use crate::format::{FRAME_HEADER_BYTES, FormatError, FrameHeader};
use crate::frame_log::{read_valid_log_length, restore_file_header};
use crate::headers::read_valid_tip_length;

pub(crate) const SECTOR_BYTES: u64 = 4096;
const KIND_RADIX: u64 = 100;
const TARGET_KINDS: [FileKind; 4] =
    [FileKind::HeaderTip, FileKind::HeaderPack, FileKind::EpochLog, FileKind::RawLog];

/// The writes that a backup protects. A repair can run while an append is in flight, so each has its own file.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Append = 0,
    Repair = 50,
}

/// In the order of their restoration, since the last sector is valid only if all frame headers before it are.
const PURPOSES: [Purpose; 2] = [Purpose::Repair, Purpose::Append];

/// Bytes within one sector of the target.
pub(crate) struct SectorCopy {
    pub offset: u64,
    pub bytes: Vec<u8>,
}

impl SectorCopy {
    pub fn get_offsets(&self) -> Range<u64> {
        self.offset..self.offset + self.bytes.len() as u64
    }
}

/// Returns the start of the sector that contains `offset`.
pub(crate) fn get_sector_offset(offset: u64) -> u64 {
    offset - offset % SECTOR_BYTES
}

/// Returns the offset of frame number `index` in a backup. A whole sector and its frame header take two sectors.
fn get_copy_offset(index: u64) -> u64 {
    (2 * index).saturating_sub(1) * SECTOR_BYTES
}

fn get_backup_id(target: &FileId, purpose: Purpose) -> FileId {
    let index = target.index.wrapping_mul(KIND_RADIX).wrapping_add(target.kind as u64 + purpose as u64);
    FileId::new(FileKind::SectorBackup, index).with_generation(target.generation)
}

/// Returns generation 0 of each file that has a backup.
pub(crate) fn list_targets(directory: &Directory) -> Vec<FileId> {
    let parse_index = |index: u64| {
        let kind = TARGET_KINDS.into_iter().find(|&kind| kind as u64 == index % Purpose::Repair as u64)?;
        Some(FileId::new(kind, index / KIND_RADIX))
    };
    directory.list_indices(FileKind::SectorBackup).into_iter().filter_map(parse_index).collect()
}

/// Makes the copies durable. Of several, the first must fit in a sector with its frame header. A failure removes the
/// backup, since a failed `fsync` leaves its pages clean.
pub(crate) fn write_backup(
    directory: &Directory,
    target: &FileId,
    purpose: Purpose,
    copies: &[SectorCopy],
) -> Result<()> {
    let id = get_backup_id(target, purpose);
    if !directory.is_durable() {
        return Ok(());
    }
    write_copies(directory, &id, copies).inspect_err(|_| _ = directory.remove_generation(&id))
}

/// Removes the backup of a repair of `target` that is durable.
pub(crate) fn remove_repair_backup(directory: &Directory, target: &FileId) {
    _ = directory.remove_generation(&get_backup_id(target, Purpose::Repair));
}

fn write_copies(directory: &Directory, id: &FileId, copies: &[SectorCopy]) -> Result<()> {
    let is_new = directory.get_file_length(id).is_none();
    let file =
        if is_new { directory.create_file(id)? } else { directory.open_file(id, OpenMode::ReadWrite)? };
    let file = file.ok_or_else(|| directory.describe_damage(id, FormatError::MissingFile))?;
    let (stored_length, mut has_changed) = (file.get_length()?, false);
    // A file that grew with each copy would cost a commit of the file system's journal.
    let length = get_copy_offset(copies.len() as u64).max(2 * SECTOR_BYTES);
    if stored_length < length {
        file.write_bytes(stored_length, &vec![0; (length - stored_length) as usize])?;
        directory.record_length(id, Some(length));
    }
    for (offset, copy) in (0..).map(get_copy_offset).zip(copies) {
        let header = FrameHeader::new(copy.offset, &copy.bytes).encode(&directory.get_preamble(id));
        let frame = [&header[..], &copy.bytes].concat();
        let mut stored = vec![0; frame.len()];
        file.read_bytes(offset, &mut stored)?;
        if stored != frame {
            file.write_bytes(offset, &frame)?;
            has_changed = true;
        }
    }
    if has_changed {
        file.sync_data()?;
    }
    if is_new { directory.sync_subdirectory(id.kind) } else { Ok(()) }
}

/// Removes the backups of every generation of `target`, none of whose sectors may be in flight. The next open repeats
/// a removal that fails.
pub(crate) fn remove_backups(directory: &Directory, target: &FileId) {
    for id in PURPOSES.map(|purpose| get_backup_id(target, purpose)) {
        if directory.count_generations(&id) > 0 {
            _ = directory.remove_file(&id);
        }
    }
}

/// A file as it would be with some sectors replaced.
pub(crate) struct PatchedFile<'a> {
    file: &'a File,
    pub length: u64,
    /// Whole sectors, but for the last of the file, by ascending offset.
    sectors: &'a [SectorCopy],
}

impl PatchedFile<'_> {
    /// Does not read the replaced sectors from the file, since they may be unreadable.
    pub fn read_range(&self, offsets: Range<u64>) -> Result<Vec<u8>> {
        if offsets.end > self.length {
            return Err(self.file.describe_damage(FormatError::Truncated));
        }
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        for (offset, part) in split_at_sectors(offsets.start, &mut bytes) {
            match self.sectors.iter().find(|sector| sector.get_offsets().contains(&offset)) {
                Some(sector) => {
                    part.copy_from_slice(&sector.bytes[(offset - sector.offset) as usize..][..part.len()])
                }
                None => self.file.read_bytes(offset, part)?,
            }
        }
        Ok(bytes)
    }
}

fn split_at_sectors(offset: u64, bytes: &mut [u8]) -> impl Iterator<Item = (u64, &mut [u8])> {
    let (first, rest) = bytes.split_at_mut(bytes.len().min((SECTOR_BYTES - offset % SECTOR_BYTES) as usize));
    let offsets = (offset + first.len() as u64..).step_by(SECTOR_BYTES as usize);
    [(offset, first)].into_iter().chain(offsets.zip(rest.chunks_mut(SECTOR_BYTES as usize)))
}

/// Restores the sectors that a power loss has destroyed, and removes the backups. Call it before the targets are read.
pub(crate) fn restore_sectors(directory: &Directory) {
    for (target, purpose) in
        list_targets(directory).into_iter().flat_map(|id| PURPOSES.map(|purpose| (id.clone(), purpose)))
    {
        for generation in 0..directory.count_generations(&get_backup_id(&target, purpose)) {
            let target = target.with_generation(generation);
            let id = get_backup_id(&target, purpose);
            let result =
                restore_file(directory, &target, &id).and_then(|()| directory.remove_generation(&id));
            if let Err(error) = result {
                tracing::warn!("cannot apply {}: {error}", directory.get_path(&id).display());
            }
        }
    }
}

fn restore_file(directory: &Directory, target: &FileId, backup_id: &FileId) -> Result<()> {
    let mut copies = read_copies(directory, backup_id)?;
    let Some(file) = directory.open_file(target, OpenMode::ReadWrite)? else { return Ok(()) };
    let (preamble, length) = (directory.get_preamble(target), file.get_length()?);
    copies.retain(|copy| copy.get_offsets().end <= length);
    let (mut sectors, mut changed_ranges) = (Vec::new(), Vec::new());
    for copy in copies.iter().filter(|copy| !copy.bytes.is_empty()) {
        if let Some((sector, changed_offset)) = patch_sector(&file, length, copy)? {
            sectors.push(sector);
            changed_ranges.push(changed_offset..copy.get_offsets().end);
        }
    }
    let is_tip = target.kind == FileKind::HeaderTip;
    let read_valid_length = |sectors| {
        let file = PatchedFile { file: &file, length, sectors };
        match is_tip {
            true => read_valid_tip_length(&file, &preamble),
            false => read_valid_log_length(&file, &preamble, &changed_ranges),
        }
    };
    let is_backup_valid = match changed_ranges.first().zip(changed_ranges.last()) {
        Some((first, last)) => {
            read_valid_length(&[])? <= first.start && read_valid_length(&sectors)? >= last.end
        }
        None => true,
    };
    if is_backup_valid {
        for SectorCopy { offset, bytes } in &sectors {
            tracing::warn!(path = %directory.get_path(target).display(), offset, "restoring a destroyed sector");
            file.write_bytes(*offset, bytes)?;
        }
        if let Some(last) = copies.last().filter(|_| !is_tip) {
            restore_file_header(&file, &preamble, last.get_offsets().end)?;
        }
    }
    // The writes of a killed process may still be in flight too.
    file.sync_data()
}

/// Returns the sector of `copy` with its bytes and the first offset that they change, or `None` if `file` has them. What
/// an unreadable sector has beyond them is not confirmed.
fn patch_sector(file: &File, file_length: u64, copy: &SectorCopy) -> Result<Option<(SectorCopy, u64)>> {
    let offset = get_sector_offset(copy.offset);
    let mut bytes = vec![0; (file_length - offset).min(SECTOR_BYTES) as usize];
    let is_readable = catch_damage(file.read_bytes(offset, &mut bytes))?.is_ok();
    let part = &mut bytes[(copy.offset - offset) as usize..][..copy.bytes.len()];
    let changed_index =
        part.iter().zip(&copy.bytes).position(|(stored, byte)| !is_readable || stored != byte);
    part.copy_from_slice(&copy.bytes);
    Ok(changed_index.map(|index| (SectorCopy { offset, bytes }, copy.offset + index as u64)))
}

/// Returns the intact copies.
fn read_copies(directory: &Directory, id: &FileId) -> Result<Vec<SectorCopy>> {
    let bytes = directory.read_file(id)?.unwrap_or_default();
    let parse_copy = |offset: u64| {
        let frame = bytes.get(offset as usize..)?;
        let header = FrameHeader::parse(frame, &directory.get_preamble(id)).ok()?;
        let payload = frame.get(FRAME_HEADER_BYTES..header.get_frame_bytes() as usize)?;
        let is_in_one_sector = header.key % SECTOR_BYTES + payload.len() as u64 <= SECTOR_BYTES;
        (is_in_one_sector && header.key < u64::MAX - SECTOR_BYTES && header.check_payload(payload).is_ok())
            .then(|| SectorCopy { offset: header.key, bytes: payload.to_vec() })
    };
    Ok((0..)
        .map(get_copy_offset)
        .take_while(|&offset| offset < bytes.len() as u64)
        .filter_map(parse_copy)
        .collect())
}
