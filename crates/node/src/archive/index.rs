//! Where the records of an archive are in its files.
//!
//! ```text
//! blobs/archive-index-<n>   consecutive parts of: | CRC-64 | postcard of `ArchiveIndex` |; a short part is the last
//! ```
//!
//! The index is only a cache: a damaged or outdated part is built again, and every body is verified as it is read.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use cistern_store::{Store, StoreError};
use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

const PART_BYTES: usize = 512 << 10;

/// Adjacent records are indexed this far apart, in records and in bytes. That takes 7 MB for 14 TB of 2 MB blocks.
const MIN_RECORD_DISTANCE: u64 = 32;
const MIN_BYTE_DISTANCE: u64 = 1 << 20;

/// What shows that a file has not changed. A rename or a copy that keeps the time does not change it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FileVersion {
    pub(super) byte_count: u64,
    modified_at: (i64, i64),
}

impl FileVersion {
    pub(super) fn read(path: &Path) -> io::Result<Self> {
        let metadata = fs::metadata(path)?;
        if !metadata.is_file() {
            return Err(io::Error::other("an archive is read many times, so it must be a regular file"));
        }
        Ok(Self { byte_count: metadata.len(), modified_at: (metadata.mtime(), metadata.mtime_nsec()) })
    }
}

/// The start of a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RecordPosition {
    pub(super) file_index: usize,
    pub(super) offset: u64,
}

/// Consecutive blocks of one epoch, or of the unsealed tail, whose bodies were verified.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct IndexedRun {
    pub(super) heights: Range<u64>,
    /// By height, from that of the first block on. Every other record directly follows its parent's.
    positions: Vec<(u64, RecordPosition)>,
}

impl IndexedRun {
    /// `records` has the position and the length of the record at each of `heights`.
    pub(super) fn new(heights: Range<u64>, records: impl Iterator<Item = (RecordPosition, u64)>) -> Self {
        let (mut positions, mut next_position) = (Vec::<(u64, RecordPosition)>::new(), None);
        for (height, (position, record_bytes)) in heights.clone().zip(records) {
            let is_near = |&(last_height, last): &(u64, RecordPosition)| {
                height < last_height + MIN_RECORD_DISTANCE
                    || position.offset < last.offset + MIN_BYTE_DISTANCE
            };
            if next_position != Some(position) || !positions.last().is_some_and(is_near) {
                positions.push((height, position));
            }
            next_position = Some(RecordPosition { offset: position.offset + record_bytes, ..position });
        }
        positions.shrink_to_fit();
        Self { heights, positions }
    }

    pub(super) fn get_first_position(&self) -> RecordPosition {
        self.positions[0].1
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ArchiveIndex {
    versions: Vec<FileVersion>,
    /// By first height. They are a prefix of the runs in the files.
    runs: BTreeMap<u64, IndexedRun>,
}

impl ArchiveIndex {
    /// Returns the valid part of the saved index, and where to continue it. That part ends before the first file that
    /// differs from `versions`, and before the first run that `is_stored` rejects. It also lacks the last valid run,
    /// which further records may extend.
    pub(super) fn load(
        store: &Store,
        versions: Vec<FileVersion>,
        is_stored: impl Fn(&Range<u64>) -> bool,
    ) -> (Self, RecordPosition) {
        let saved = Self::read_blobs(store).unwrap_or_default();
        let unchanged_count =
            saved.versions.iter().zip(&versions).take_while(|(old, new)| old == new).count();
        let is_valid = |run: &IndexedRun| {
            run.positions.iter().all(|(_, position)| position.file_index < unchanged_count)
                && is_stored(&run.heights)
        };
        let mut runs = Vec::from_iter(saved.runs.into_values());
        runs.sort_by_key(IndexedRun::get_first_position);
        runs.truncate(runs.iter().take_while(|run| is_valid(run)).count());
        let position = runs.pop().map(|run| run.get_first_position()).unwrap_or_default();
        (Self { versions, runs: runs.into_iter().map(|run| (run.heights.start, run)).collect() }, position)
    }

    fn read_blobs(store: &Store) -> Option<Self> {
        let mut bytes = Vec::new();
        for part_index in 0.. {
            let part = store.read_blob(&get_blob_name(part_index)).ok()??;
            bytes.extend_from_slice(&part);
            if part.len() < PART_BYTES {
                break;
            }
        }
        let (checksum, encoded) = bytes.split_first_chunk()?;
        (*checksum == compute_checksum(encoded)).then(|| postcard::from_bytes_exact(encoded).ok())?
    }

    pub(super) fn save(&self, store: &Store) -> Result<(), StoreError> {
        let encoded = postcard::to_vec(self).expect("these fields always serialize");
        let bytes = [&compute_checksum(&encoded)[..], &encoded].concat();
        let (full_parts, last_part) = bytes.as_chunks::<PART_BYTES>();
        let parts = full_parts.iter().map(|part| &part[..]).chain([last_part]);
        parts.enumerate().try_for_each(|(index, part)| store.write_blob(&get_blob_name(index), part))
    }

    pub(super) fn add_run(&mut self, run: IndexedRun) {
        self.runs.insert(run.heights.start, run);
    }

    pub(super) fn iter_heights(&self) -> impl Iterator<Item = Range<u64>> {
        self.runs.values().map(|run| run.heights.clone())
    }

    /// Returns the height and the position of the last indexed record from which adjacent ones lead to `height`.
    pub(super) fn find_position(&self, height: u64) -> Option<(u64, RecordPosition)> {
        let (_, run) = self.runs.range(..=height).next_back().filter(|(_, run)| height < run.heights.end)?;
        Some(run.positions[run.positions.partition_point(|(indexed, _)| *indexed <= height) - 1])
    }

    /// Each node of the map is at least half full.
    pub(super) fn count_memory_bytes(&self) -> u64 {
        let count_bytes = |run: &IndexedRun| 3 * size_of_val(run) + size_of_val(&run.positions[..]);
        self.runs.values().map(count_bytes).sum::<usize>() as u64
    }
}

fn get_blob_name(part_index: usize) -> String {
    format!("archive-index-{part_index}")
}

/// Detects a mixture of old and new parts, which a crash can leave.
fn compute_checksum(bytes: &[u8]) -> [u8; 8] {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes).to_le_bytes()
}
