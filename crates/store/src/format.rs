//! The two building blocks of every file, and their parsers. Integers are little-endian, and checksums
//! are CRC-32C.
//!
//! ```text
//! preamble, 28 bytes
//! | "CISTERN" | u8 file kind | u32 version | u32 network tag | u64 file index | u32 checksum |
//!
//! frame, 20 bytes and the payload
//! | u64 key | u32 payload length | u32 payload checksum | u32 header checksum | payload |
//!
//! record file
//! | preamble | frame with key 0 |
//! ```
//!
//! The header checksum of a frame also covers the file's preamble, so a frame is valid only in the file
//! for which it was written. The preamble is the same in every version.
//!
//! Crash behavior: a record file is written under a temporary name, synced and renamed, so it is always
//! either the old or the new one.

use cistern_code::SliceId;
use crc_fast::crc32_iscsi as compute_checksum;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use crate::headers::{segment::HeaderSegment, tip::HeaderTip};
pub use crate::slice_file::SliceIndex;

/// The version of the data directory. It rises whenever an earlier release would misread the directory.
pub const FORMAT_VERSION: u32 = 3;
/// The encoded length of a [`Preamble`].
pub const PREAMBLE_BYTES: usize = 28;
/// The encoded length of a [`FrameHeader`].
pub const FRAME_HEADER_BYTES: usize = 20;

const MAGIC: &[u8; 7] = b"CISTERN";

/// Why stored bytes are invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes its variant")]
pub enum FormatError {
    #[error("the file is missing")]
    MissingFile,
    #[error("the frame is missing or unreachable")]
    MissingFrame,
    #[error("the file is truncated")]
    Truncated,
    #[error("checksum mismatch")]
    ChecksumMismatch,
    #[error("the preamble is that of another file, network or version")]
    WrongPreamble,
    #[error("malformed contents")]
    Malformed,
    #[error("the contents fail verification against the header chain")]
    Unverifiable,
    #[error("input/output error")]
    Unreadable,
    #[error("it holds slice id {found}, but the directory has slice id {expected}")]
    ForeignSlice { found: SliceId, expected: SliceId },
}

impl FormatError {
    /// Returns whether the bytes are proven wrong. Any other file may be intact, and must not be deleted.
    pub fn is_permanent(self) -> bool {
        !matches!(self, Self::MissingFile | Self::MissingFrame | Self::Unreadable | Self::ForeignSlice { .. })
    }
}

/// Identifies a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    /// The kind of file.
    pub kind: u8,
    /// The version of the directory in the files that identify it, and else that of the file's encoding.
    pub version: u32,
    /// A checksum of the chain id and the coding parameters.
    pub network_tag: u32,
    /// Distinguishes files of one kind, for example by epoch.
    pub index: u64,
}

impl Preamble {
    /// Returns the on-disk form.
    pub fn encode(&self) -> [u8; PREAMBLE_BYTES] {
        let mut bytes = [0; PREAMBLE_BYTES];
        bytes[..7].copy_from_slice(MAGIC);
        bytes[7] = self.kind;
        bytes[8..12].copy_from_slice(&self.version.to_le_bytes());
        bytes[12..16].copy_from_slice(&self.network_tag.to_le_bytes());
        bytes[16..24].copy_from_slice(&self.index.to_le_bytes());
        let checksum = compute_checksum(&bytes[..24]);
        bytes[24..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Parses the start of `bytes`.
    pub fn parse(bytes: &[u8]) -> Result<Self, FormatError> {
        let bytes: &[u8; PREAMBLE_BYTES] = bytes.first_chunk().ok_or(FormatError::Truncated)?;
        let preamble = Self {
            kind: bytes[7],
            version: get_u32(bytes, 8),
            network_tag: get_u32(bytes, 12),
            index: get_u64(bytes, 16),
        };
        if preamble.encode() == *bytes { Ok(preamble) } else { Err(FormatError::ChecksumMismatch) }
    }

    /// Returns the preamble at the start of `bytes`, which must be this one or that of an earlier version.
    pub fn check_prefix(&self, bytes: &[u8]) -> Result<Self, FormatError> {
        let found = Self::parse(bytes)?;
        let expected = Self { version: found.version.min(self.version), ..*self };
        if found == expected { Ok(found) } else { Err(FormatError::WrongPreamble) }
    }
}

/// Describes the payload that follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameHeader {
    /// Identifies the payload within its file, for example by height.
    pub key: u64,
    /// The payload length.
    pub payload_bytes: u32,
    /// The checksum of the payload.
    pub payload_checksum: u32,
}

impl FrameHeader {
    /// Describes `payload`.
    ///
    /// # Panics
    /// If `payload` is longer than `u32::MAX` bytes.
    pub fn new(key: u64, payload: &[u8]) -> Self {
        let payload_bytes = u32::try_from(payload.len()).expect("callers limit the payload length");
        Self { key, payload_bytes, payload_checksum: compute_checksum(payload) }
    }

    /// Returns the on-disk form for the file that `preamble` identifies.
    pub fn encode(&self, preamble: &Preamble) -> [u8; FRAME_HEADER_BYTES] {
        let mut bytes = [0; FRAME_HEADER_BYTES];
        bytes[..8].copy_from_slice(&self.key.to_le_bytes());
        bytes[8..12].copy_from_slice(&self.payload_bytes.to_le_bytes());
        bytes[12..16].copy_from_slice(&self.payload_checksum.to_le_bytes());
        // The preamble's own checksum is left out: a CRC over data and its CRC is a constant.
        let checksum = compute_checksum(&[&preamble.encode()[..24], &bytes[..16]].concat());
        bytes[16..].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Parses the start of `bytes`, which come from the file that `preamble` identifies.
    pub fn parse(bytes: &[u8], preamble: &Preamble) -> Result<Self, FormatError> {
        let bytes: &[u8; FRAME_HEADER_BYTES] = bytes.first_chunk().ok_or(FormatError::Truncated)?;
        let header = Self {
            key: get_u64(bytes, 0),
            payload_bytes: get_u32(bytes, 8),
            payload_checksum: get_u32(bytes, 12),
        };
        if header.encode(preamble) == *bytes { Ok(header) } else { Err(FormatError::ChecksumMismatch) }
    }

    /// Returns the length of the whole frame.
    pub fn get_frame_bytes(&self) -> u64 {
        FRAME_HEADER_BYTES as u64 + u64::from(self.payload_bytes)
    }

    /// Checks `payload` against this header.
    pub fn check_payload(&self, payload: &[u8]) -> Result<(), FormatError> {
        check_checksum(payload, self.payload_checksum)
    }
}

/// Returns a record file that holds `payload`.
pub fn encode_record(preamble: &Preamble, payload: &[u8]) -> Vec<u8> {
    [&preamble.encode()[..], &FrameHeader::new(0, payload).encode(preamble), payload].concat()
}

/// Returns the payload of the record at the start of `bytes`.
pub fn parse_record<'a>(bytes: &'a [u8], preamble: &Preamble) -> Result<&'a [u8], FormatError> {
    let preamble = preamble.check_prefix(bytes)?;
    let header = FrameHeader::parse(&bytes[PREAMBLE_BYTES..], &preamble)?;
    let remainder = &bytes[PREAMBLE_BYTES + FRAME_HEADER_BYTES..];
    let payload = remainder.get(..header.payload_bytes as usize).ok_or(FormatError::Truncated)?;
    header.check_payload(payload)?;
    Ok(payload)
}

/// Returns the length of the record that starts with `prefix`.
pub(crate) fn parse_record_length(prefix: &[u8]) -> Result<u64, FormatError> {
    let preamble = Preamble::parse(prefix)?;
    Ok(PREAMBLE_BYTES as u64 + FrameHeader::parse(&prefix[PREAMBLE_BYTES..], &preamble)?.get_frame_bytes())
}

pub(crate) fn check_checksum(bytes: &[u8], expected: u32) -> Result<(), FormatError> {
    if compute_checksum(bytes) == expected { Ok(()) } else { Err(FormatError::ChecksumMismatch) }
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("stored types serialize without errors")
}

pub(crate) fn parse_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FormatError> {
    postcard::from_bytes_exact(bytes).map_err(|_| FormatError::Malformed)
}

fn get_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(std::array::from_fn(|index| bytes[offset + index]))
}

fn get_u64(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| bytes[offset + index]))
}
