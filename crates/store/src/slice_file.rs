//! The file that holds the droplets of one epoch.
//!
//! ```text
//! slices/<epoch>.slice, slices/<epoch>.repair
//! | record: slice id, droplet length, droplet ids, chunk checksums, attachment | droplet | droplet | ...
//! ```
//!
//! Each 32 KiB chunk of a droplet has its own checksum, so that a small range costs a small read.
//!
//! Crash behavior: the file is written under a temporary name, synced and renamed, and never changed in
//! place, so it is always either absent, the old version or the new one.

use std::ops::Range;

use bytes::Bytes;
use cistern_code::{Buffer, BufferPool, DropletId, SliceId};
use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::error::{Result, StoreError};
use crate::file::File;
use crate::file_id::FileId;
use crate::file_system::OpenMode;
use crate::format::{self, FRAME_HEADER_BYTES, FormatError, FrameHeader, PREAMBLE_BYTES};

const CHUNK_BYTES: usize = 32 << 10;

/// Describes the droplets of a slice file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceIndex {
    pub(crate) slice_id: SliceId,
    pub(crate) droplet_bytes: usize,
    pub(crate) droplet_ids: Vec<DropletId>,
    /// Droplet by droplet, chunk by chunk.
    checksums: Vec<[u8; 4]>,
    pub(crate) attachment: Bytes,
}

impl SliceIndex {
    /// Parses the payload of the record. It allocates in proportion to the length of `bytes`.
    pub fn parse(bytes: &[u8]) -> Result<Self, FormatError> {
        let index: Self = format::parse_value(bytes)?;
        let checksum_count = index.droplet_ids.len().checked_mul(index.get_chunk_count());
        if index.droplet_bytes == 0 || checksum_count != Some(index.checksums.len()) {
            return Err(FormatError::Malformed);
        }
        Ok(index)
    }

    /// Checks that `droplets` (at least one) are distinct and have one length.
    pub(crate) fn new(
        epoch: u64,
        slice_id: SliceId,
        droplets: &[(DropletId, &[u8])],
        attachment: Bytes,
    ) -> Result<Self> {
        let droplet_ids: Vec<_> = droplets.iter().map(|droplet| droplet.0).collect();
        let droplet_bytes = droplets[0].1.len();
        for (index, &(droplet, payload)) in droplets.iter().enumerate() {
            if payload.is_empty() || payload.len() != droplet_bytes || droplet_ids[..index].contains(&droplet)
            {
                return Err(StoreError::MismatchedDroplet { epoch, droplet });
            }
        }
        let chunks = droplets.iter().flat_map(|droplet| droplet.1.chunks(CHUNK_BYTES));
        let checksums = chunks.map(|chunk| crc_fast::crc32_iscsi(chunk).to_le_bytes()).collect();
        Ok(Self { slice_id, droplet_bytes, droplet_ids, checksums, attachment })
    }

    /// Returns an upper bound on the bytes that one more droplet adds to the file.
    pub(crate) fn get_droplet_cost_bytes(&self) -> u64 {
        const MAX_ID_AND_LENGTH_BYTES: usize = 12;
        (self.droplet_bytes + 4 * self.get_chunk_count() + MAX_ID_AND_LENGTH_BYTES) as u64
    }

    fn get_chunk_count(&self) -> usize {
        self.droplet_bytes.div_ceil(CHUNK_BYTES)
    }
}

pub(crate) struct SliceFile {
    file: File,
    pub index: SliceIndex,
    droplets_offset: u64,
}

impl SliceFile {
    pub fn open(directory: &Directory, id: &FileId) -> Result<Self> {
        let describe_damage = |cause| directory.describe_damage(id, cause);
        let file = directory.open_file(id, OpenMode::Read)?;
        let file = file.ok_or_else(|| describe_damage(FormatError::MissingFile))?;
        let (preamble, file_length) = (directory.get_preamble(id), file.get_length()?);
        let mut record = vec![0; PREAMBLE_BYTES + FRAME_HEADER_BYTES];
        file.read_bytes(0, &mut record)?;
        let header = FrameHeader::parse(&record[PREAMBLE_BYTES..], &preamble).map_err(describe_damage)?;
        let droplets_offset = PREAMBLE_BYTES as u64 + header.get_frame_bytes();
        record.resize(droplets_offset.min(file_length) as usize, 0);
        file.read_bytes(0, &mut record)?;
        let index =
            format::parse_record(&record, &preamble).and_then(SliceIndex::parse).map_err(describe_damage)?;
        let slice_file = Self { file, index, droplets_offset };
        if file_length < slice_file.get_length() {
            return Err(describe_damage(FormatError::Truncated));
        }
        Ok(slice_file)
    }

    pub fn get_length(&self) -> u64 {
        self.get_droplet_offset(self.index.droplet_ids.len())
    }

    /// Reads `range` of the droplet at `droplet_index` with one `pread`.
    pub fn read_range(&self, droplet_index: usize, range: Range<usize>, pool: &BufferPool) -> Result<Buffer> {
        let droplet_bytes = self.index.droplet_bytes;
        if range.start > range.end || range.end > droplet_bytes {
            return Err(StoreError::InvalidByteRange { range, droplet_bytes });
        }
        let first_chunk = range.start / CHUNK_BYTES;
        let (start, end) =
            (first_chunk * CHUNK_BYTES, range.end.next_multiple_of(CHUNK_BYTES).min(droplet_bytes));
        let mut buffer = pool.take(end - start);
        self.file.read_bytes(self.get_droplet_offset(droplet_index) + start as u64, &mut buffer)?;
        self.check_chunks(droplet_index, first_chunk, &buffer)
            .map_err(|cause| self.file.describe_damage(cause))?;
        if range.start > start {
            buffer.copy_within(range.start - start..range.end - start, 0);
        }
        buffer.truncate(range.len());
        Ok(buffer)
    }

    /// Reads `droplet` if the page cache holds all of it and it is intact.
    pub fn read_cached_droplet(&self, droplet: DropletId, pool: &BufferPool) -> Option<Buffer> {
        let droplet_index = self.index.droplet_ids.iter().position(|&id| id == droplet)?;
        let mut buffer = pool.take(self.index.droplet_bytes);
        let is_read = self.file.read_cached_bytes(self.get_droplet_offset(droplet_index), &mut buffer);
        (is_read && self.check_chunks(droplet_index, 0, &buffer).is_ok()).then_some(buffer)
    }

    /// Reads the droplets in the order of the index.
    pub fn read_droplets(&self) -> Result<Vec<Buffer>> {
        let pool = BufferPool::for_single_buffer();
        (0..self.index.droplet_ids.len())
            .map(|index| self.read_range(index, 0..self.index.droplet_bytes, &pool))
            .collect()
    }

    pub fn check_droplets(&self) -> Result<()> {
        let pool = BufferPool::for_single_buffer();
        (0..self.index.droplet_ids.len())
            .try_for_each(|index| self.read_range(index, 0..self.index.droplet_bytes, &pool).map(drop))
    }

    fn check_chunks(
        &self,
        droplet_index: usize,
        first_chunk: usize,
        bytes: &[u8],
    ) -> Result<(), FormatError> {
        let checksums = &self.index.checksums[droplet_index * self.index.get_chunk_count() + first_chunk..];
        (bytes.chunks(CHUNK_BYTES).zip(checksums))
            .try_for_each(|(chunk, &checksum)| format::check_checksum(chunk, u32::from_le_bytes(checksum)))
    }

    fn get_droplet_offset(&self, droplet_index: usize) -> u64 {
        self.droplets_offset + droplet_index as u64 * self.index.droplet_bytes as u64
    }
}
