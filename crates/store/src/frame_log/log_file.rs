//! One file of a frame log.
//!
//! ```text
//! | preamble | u64 synced length | u32 checksum of it | frame | frame | ...
//! ```
//!
//! Crash behavior: a sync makes the frames durable, and then the synced length, so confirmed frames always
//! lie below it. A scan checks the payload of every frame beyond it, and ends at the first invalid one.
//! Payloads below it are checked when they are read, and a damaged one costs only its own frame. A scan never
//! searches for the next valid frame header, because a block body can imitate one.

use std::io::ErrorKind;
use std::sync::Arc;

use crc_fast::crc32_iscsi as compute_checksum;

use crate::directory::Directory;
use crate::error::{Result, StoreError, catch_damage};
use crate::file::File;
use crate::file_id::FileId;
use crate::file_system::OpenMode;
use crate::format::{FRAME_HEADER_BYTES, FormatError, FrameHeader, PREAMBLE_BYTES, Preamble};

pub(super) const FIRST_FRAME_OFFSET: u64 = PREAMBLE_BYTES as u64 + 12;
/// Bounds the buffer of a comparison with a payload in memory.
const COMPARISON_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub(super) struct FrameLocation {
    pub file: Arc<File>,
    pub offset: u64,
    pub header: FrameHeader,
    /// Whether this process has written or authenticated the payload. A checksum does not show which branch of a
    /// fork it belongs to.
    pub is_authenticated: bool,
}

impl PartialEq for FrameLocation {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.file, &other.file) && (self.offset, self.header) == (other.offset, other.header)
    }
}

impl FrameLocation {
    pub fn read_header(file: &Arc<File>, preamble: &Preamble, offset: u64) -> Result<Self> {
        let mut bytes = [0; FRAME_HEADER_BYTES];
        file.read_bytes(offset, &mut bytes)?;
        let header = FrameHeader::parse(&bytes, preamble).map_err(|cause| file.describe_damage(cause))?;
        Ok(Self { file: file.clone(), offset, header, is_authenticated: false })
    }

    pub fn get_end_offset(&self) -> u64 {
        self.offset + self.header.get_frame_bytes()
    }

    pub fn read_payload_into(&self, payload: &mut [u8]) -> Result<()> {
        self.file.read_bytes(self.offset + FRAME_HEADER_BYTES as u64, payload)?;
        self.header.check_payload(payload).map_err(|cause| self.file.describe_damage(cause))
    }

    /// Fills `bytes` from `offset` in the payload, without a checksum. `None` stands for any failure.
    pub fn read_unchecked_range(&self, offset: u64, bytes: &mut [u8]) -> Option<()> {
        offset.checked_add(bytes.len() as u64).filter(|&end| end <= self.header.payload_bytes.into())?;
        self.file.read_bytes(self.offset + FRAME_HEADER_BYTES as u64 + offset, bytes).ok()
    }

    pub fn read_payload(&self) -> Result<Vec<u8>> {
        let mut payload = vec![0; self.header.payload_bytes as usize];
        self.read_payload_into(&mut payload).map(|()| payload)
    }

    /// Returns whether the frame is intact and has `payload`, which `header` describes.
    pub fn has_payload(&self, header: FrameHeader, payload: &[u8]) -> Result<bool> {
        if self.header != header {
            return Ok(false);
        }
        let mut buffer = vec![0; payload.len().min(COMPARISON_BYTES)];
        let offsets = (self.offset + FRAME_HEADER_BYTES as u64..).step_by(COMPARISON_BYTES);
        for (offset, expected) in offsets.zip(payload.chunks(COMPARISON_BYTES)) {
            let bytes = &mut buffer[..expected.len()];
            if catch_damage(self.file.read_bytes(offset, bytes))?.is_err() || bytes != expected {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn write_frame(&self, preamble: &Preamble, payload: &[u8]) -> Result<()> {
        self.file.write_bytes(self.offset, &self.header.encode(preamble))?;
        self.file.write_bytes(self.offset + FRAME_HEADER_BYTES as u64, payload)
    }
}

/// Adds a frame to [`Scan::frames`], where it must then be the last.
pub(super) type AddFrame<'a> = &'a mut dyn FnMut(&mut Vec<FrameLocation>, FrameLocation);

/// The reachable frames of a file.
#[derive(Default)]
pub(super) struct Scan {
    /// `None` if the file is missing or cannot be opened.
    pub file: Option<Arc<File>>,
    pub file_length: u64,
    pub synced_length: u64,
    pub frames: Vec<FrameLocation>,
    /// Whether the scan ended at a media error, or a listed file is missing.
    pub is_interrupted: bool,
    /// Whether the scan ended at an invalid frame that is not known to be the last of the file.
    has_bytes_after_damage: bool,
    /// Whether `file` is open only for reading.
    pub is_read_only: bool,
}

impl Scan {
    /// Indexes the file `id` from the end of the frames found so far, without changing it.
    pub fn continue_scan(mut self, directory: &Directory, id: &FileId, add_frame: AddFrame) -> Result<Self> {
        let damage = catch_damage(self.read_frames(directory, id, add_frame))?.err();
        self.is_interrupted = damage.is_some_and(|damage| !damage.cause.is_permanent());
        Ok(self)
    }

    pub fn is_absent(&self) -> bool {
        self.file.is_none() && !self.is_interrupted
    }

    /// Returns the end of the last valid frame.
    pub fn get_end_offset(&self) -> u64 {
        self.frames.last().map_or(FIRST_FRAME_OFFSET, FrameLocation::get_end_offset)
    }

    /// Returns whether confirmed frames may follow the last valid one.
    pub fn has_lost_frames(&self) -> bool {
        self.is_interrupted || self.synced_length > self.get_end_offset()
    }

    /// Like [`has_lost_frames`](Self::has_lost_frames), and also if the synced length is invalid or may be stale:
    /// damage cannot be told from a crash then. Only an invalid last frame hides no other.
    pub fn may_hide_frames(&self) -> bool {
        self.has_lost_frames()
            || self.has_bytes_after_damage
            || self.synced_length == 0 && self.file_length > self.get_end_offset()
    }

    /// A file system that an error has made read-only still supplies its frames.
    fn open_file(&mut self, directory: &Directory, id: &FileId) -> Result<Option<File>> {
        self.is_read_only = false;
        match directory.is_writable().then(|| directory.open_file(id, OpenMode::ReadWrite)) {
            Some(Err(StoreError::Io { error, .. }))
                if matches!(error.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::PermissionDenied) => {}
            Some(result) => return result,
            None => {}
        }
        self.is_read_only = true;
        directory.open_file(id, OpenMode::Read)
    }

    fn read_frames(&mut self, directory: &Directory, id: &FileId, add_frame: AddFrame) -> Result<()> {
        let Some(file) = self.open_file(directory, id)?.map(Arc::new) else {
            let Some(_) = directory.get_file_length(id) else { return Ok(()) };
            directory.record_length(id, Some(0));
            return Err(directory.describe_damage(id, FormatError::MissingFile));
        };
        self.file = Some(file.clone());
        // In this order, a read-only store sees consistent values while a running node appends.
        self.synced_length = catch_damage(read_synced_length(&file))?.unwrap_or(0);
        self.file_length = file.get_length()?;
        directory.record_length(id, Some(self.file_length));
        let preamble = directory.get_preamble(id);
        while self.get_end_offset() < self.file_length {
            self.has_bytes_after_damage =
                self.get_end_offset() + (FRAME_HEADER_BYTES as u64) < self.file_length;
            let location = FrameLocation::read_header(&file, &preamble, self.get_end_offset())?;
            self.has_bytes_after_damage = location.get_end_offset() < self.file_length;
            if location.get_end_offset() > self.file_length {
                break;
            }
            if location.get_end_offset() > self.synced_length {
                location.read_payload()?;
            }
            add_frame(&mut self.frames, location);
        }
        Ok(())
    }
}

pub(super) fn write_file_header(file: &File, preamble: &Preamble, synced_length: u64) -> Result<()> {
    let length_bytes = synced_length.to_le_bytes();
    let checksum = compute_checksum(&length_bytes).to_le_bytes();
    file.write_bytes(0, &[&preamble.encode()[..], &length_bytes, &checksum].concat())
}

/// The preamble needs no check here, because each frame header's checksum covers the expected one.
pub(super) fn read_synced_length(file: &File) -> Result<u64> {
    let mut bytes = [0; 12];
    file.read_bytes(PREAMBLE_BYTES as u64, &mut bytes)?;
    let (length_bytes, checksum) = bytes.split_first_chunk::<8>().expect("12 bytes contain 8");
    if compute_checksum(length_bytes).to_le_bytes() != checksum {
        return Err(file.describe_damage(FormatError::ChecksumMismatch));
    }
    Ok(u64::from_le_bytes(*length_bytes))
}
