//! The payload of a complete segment's frame: its postcard value, or a Zstandard frame of that.
//!
//! Large headers repeat fields and validator keys. A postcard value starts with the segment's first height, 0 or 256n + 1, so
//! never with Zstandard's magic number. `journal/cometbft.md` has the sizes.

use zstd::zstd_safe::MAGICNUMBER;

use super::segment::HeaderSegment;
use crate::format::{self, FormatError};

/// Up to this mean size, a compact header is mostly the hash of its body.
const MAX_UNCOMPRESSED_HEADER_BYTES: u64 = 64;

pub(super) fn encode_segment(segment: &HeaderSegment) -> Vec<u8> {
    let (bytes, heights) = (format::encode_value(segment), segment.get_heights());
    if segment.count_header_bytes() <= (heights.end - heights.start) * MAX_UNCOMPRESSED_HEADER_BYTES {
        return bytes;
    }
    zstd::bulk::compress(&bytes, zstd::DEFAULT_COMPRESSION_LEVEL).expect("the default level is valid")
}

/// `payload` has passed its frame's checksum.
pub(super) fn decode_segment(payload: &[u8]) -> Result<HeaderSegment, FormatError> {
    match count_decompressed_bytes(payload) {
        Some(byte_count) => HeaderSegment::parse(
            &zstd::bulk::decompress(payload, byte_count).map_err(|_| FormatError::Malformed)?,
        ),
        None => HeaderSegment::parse(payload),
    }
}

fn count_decompressed_bytes(payload: &[u8]) -> Option<usize> {
    let frame = payload.starts_with(&MAGICNUMBER.to_le_bytes()).then_some(payload)?;
    zstd::zstd_safe::get_frame_content_size(frame).ok()??.try_into().ok()
}
