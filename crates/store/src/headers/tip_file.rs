//! Reads and writes `headers/tip`. A sync that only extends the open segment appends a frame, so that its cost does not
//! grow with that segment (`journal/write-amplification.md`).
//!
//! ```text
//! | record | frame | frame | ... | zeros |     frame key: first height; payload: headers and certificates
//! ```
//!
//! Crash behavior: the record is replaced atomically. A frame overwrites only zeros, and a reader ends at the first
//! invalid one. Damage to a frame thus leaves an older tip, which the superblock reveals.

use crate::directory::{Directory, StagedFile};
use crate::error::{Result, catch_damage};
use crate::file_id::{FileId, FileKind};
use crate::file_system::OpenMode;
use crate::format::{self, FRAME_HEADER_BYTES, FormatError, FrameHeader, PREAMBLE_BYTES, Preamble};
use crate::sector_backup::{PatchedFile, Purpose, SectorCopy, get_sector_offset, write_backup};

use super::segment::HeaderSegment;
use super::tip::HeaderTip;

/// The file grows by zeros for this many more frames. A write over them needs no commit of the file system's journal.
const SPARE_FRAME_COUNT: usize = 32;
const MAX_SPARE_BYTES: usize = 64 << 10;

/// The contents of a tip file.
pub(super) struct StoredTip {
    pub record: HeaderTip,
    /// The open segment of `record` with the frames.
    pub segment: HeaderSegment,
    /// The length of the record and of those frames.
    pub byte_count: usize,
}

/// Returns `None` if the file `id` does not exist.
pub(super) fn read_tip(directory: &Directory, id: &FileId) -> Result<Option<StoredTip>> {
    let Some(bytes) = directory.read_file(id)? else { return Ok(None) };
    let tip = parse_tip(&bytes, &directory.get_preamble(id));
    tip.map(Some).map_err(|cause| directory.describe_damage(id, cause))
}

/// Returns the end of the valid record and frames of the tip `file`, or else that of a valid header of the record.
pub(crate) fn read_valid_tip_length(file: &PatchedFile, preamble: &Preamble) -> Result<u64> {
    let bytes = catch_damage(file.read_range(0..file.length))?.unwrap_or_default();
    let valid_length = match parse_tip(&bytes, preamble) {
        Ok(tip) => tip.byte_count,
        Err(_) => format::parse_record_length(&bytes).map_or(0, |_| PREAMBLE_BYTES + FRAME_HEADER_BYTES),
    };
    Ok(valid_length as u64)
}

fn parse_tip(bytes: &[u8], preamble: &Preamble) -> Result<StoredTip, FormatError> {
    let record = HeaderTip::parse(format::parse_record(bytes, preamble)?)?;
    let mut segment = record.open_segment.clone();
    let mut frames = &bytes[format::parse_record_length(bytes)? as usize..];
    let mut byte_count = bytes.len() - frames.len();
    while let Ok(header) = FrameHeader::parse(frames, preamble)
        && header.key == segment.get_heights().end
        && let Some(frame) = frames.split_off(..header.get_frame_bytes() as usize)
        && header.check_payload(&frame[FRAME_HEADER_BYTES..]).is_ok()
    {
        segment.append_suffix(format::parse_value(&frame[FRAME_HEADER_BYTES..])?)?;
        byte_count += frame.len();
    }
    Ok(StoredTip { record, segment, byte_count })
}

/// Makes the frames of an earlier process durable. They are written again, since a failed sync leaves their pages clean.
pub(super) fn sync_frames(directory: &Directory) -> Result<()> {
    let id = FileKind::HeaderTip.into();
    if directory.is_writable()
        && let Some((bytes, file)) =
            directory.read_file(&id)?.zip(directory.open_file(&id, OpenMode::ReadWrite)?)
    {
        let offset = format::parse_record_length(&bytes).map_err(|cause| file.describe_damage(cause))?;
        let frames = bytes.get(offset as usize..).unwrap_or_default();
        if frames.is_empty() {
            return file.sync_data();
        }
        // An overwrite would put confirmed sectors in flight. A full disk must already have them on its device.
        let Err(error) = directory.stage_file(&id, &[&bytes]).and_then(StagedFile::commit) else {
            return directory.sync_subdirectory(id.kind);
        };
        file.sync_data()?;
        if file.differs_from_device(offset..bytes.len() as u64)? {
            return Err(error);
        }
    }
    Ok(())
}

/// The durable contents of a tip file that this process has written, without the zeros.
pub(super) struct WrittenTip {
    byte_count: usize,
    checksum: u32,
    /// The bytes that share a sector with the next frame.
    last_sector_bytes: Vec<u8>,
}

impl WrittenTip {
    /// Replaces the file atomically and durably.
    pub fn write_record(directory: &Directory, tip: &HeaderTip) -> Result<Self> {
        let (id, payload) = (FileKind::HeaderTip.into(), format::encode_value(tip));
        directory.write_payload(&id, &payload)?;
        Ok(Self::new(&format::encode_record(&directory.get_preamble(&id), &payload)))
    }

    fn new(bytes: &[u8]) -> Self {
        let last_sector_bytes = bytes[get_sector_offset(bytes.len() as u64) as usize..].to_vec();
        Self { byte_count: bytes.len(), checksum: crc_fast::crc32_iscsi(bytes), last_sector_bytes }
    }

    /// A frame may be appended only once this has succeeded.
    pub fn back_up_sector(&self, directory: &Directory) -> Result<()> {
        let (offset, bytes) = (get_sector_offset(self.byte_count as u64), self.last_sector_bytes.clone());
        write_backup(directory, &FileKind::HeaderTip.into(), Purpose::Append, &[SectorCopy { offset, bytes }])
    }

    /// Returns the contents, or `None` if they have changed.
    fn read_contents(&self, directory: &Directory) -> Result<Option<Vec<u8>>> {
        let mut bytes = catch_damage(directory.read_file(&FileKind::HeaderTip.into()))?.unwrap_or(None);
        bytes.iter_mut().for_each(|bytes| bytes.truncate(self.byte_count));
        Ok(bytes.filter(|bytes| format::check_checksum(bytes, self.checksum).is_ok()))
    }

    /// Durably extends the file from `durable_segment` to `segment`. After `None`, the file must be replaced.
    pub fn append_frame(
        self,
        directory: &Directory,
        durable_segment: &HeaderSegment,
        segment: &HeaderSegment,
    ) -> Result<Option<Self>> {
        let id = FileKind::HeaderTip.into();
        let Some(suffix) = segment.get_suffix(durable_segment) else { return Ok(None) };
        let Some(mut bytes) = self.read_contents(directory)? else { return Ok(None) };
        let Ok(Some(file)) = catch_damage(directory.open_file(&id, OpenMode::ReadWrite))? else {
            return Ok(None);
        };
        let payload = format::encode_value(&suffix);
        let header = FrameHeader::new(durable_segment.get_heights().end, &payload);
        bytes.extend([&header.encode(&directory.get_preamble(&id))[..], &payload].concat());
        let written = Self::new(&bytes);
        if Some(bytes.len() as u64) > directory.get_file_length(&id) {
            let spare_bytes = SPARE_FRAME_COUNT * header.get_frame_bytes() as usize;
            bytes.resize(bytes.len() + spare_bytes.min(MAX_SPARE_BYTES), 0);
            directory.record_length(&id, Some(bytes.len() as u64));
        }
        file.write_bytes(self.byte_count as u64, &bytes[self.byte_count..])?;
        file.sync_data().map(|()| Some(written))
    }
}
