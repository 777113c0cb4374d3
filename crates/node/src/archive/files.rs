//! Reads bodies from the files of an archive, by height.

use std::collections::VecDeque;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use cistern_code::{Buffer, BufferPool};
use cistern_ledger::{Ledger, Parsed, RecordPrefix};
use parking_lot::Mutex;

use super::index::{ArchiveIndex, RecordPosition};

/// This many concurrent readers of consecutive heights each continue where they were, without a scan.
const MAX_RECENT_POSITION_COUNT: usize = 64;

/// A body cannot be read from the archive, or is false.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the archive file {} no longer supplies height {height}: {cause}", path.display())]
pub(crate) struct ArchiveFault {
    path: PathBuf,
    pub(crate) height: u64,
    cause: String,
}

/// It keeps no file open, since an archive may have more files than a process has descriptors.
pub(crate) struct ArchiveFiles {
    ledger: Arc<dyn Ledger>,
    paths: Vec<PathBuf>,
    index: ArchiveIndex,
    recent_positions: Mutex<VecDeque<(u64, RecordPosition)>>,
}

impl ArchiveFiles {
    pub(super) fn new(ledger: Arc<dyn Ledger>, paths: Vec<PathBuf>, index: ArchiveIndex) -> Self {
        Self { ledger, paths, index, recent_positions: Mutex::default() }
    }

    /// Returns the body at `height`, which the caller must verify.
    pub(crate) fn read_unchecked_body(&self, height: u64, pool: &BufferPool) -> Result<Buffer, ArchiveFault> {
        let result = self.locate_body(height).and_then(|(file, bytes)| {
            let mut body = pool.take((bytes.end - bytes.start) as usize);
            file.read_exact_at(&mut body, bytes.start).map(|()| body)
        });
        result.map_err(|cause| self.describe_read_error(height, cause))
    }

    /// Fills `target` from `offset` in the body at `height`. The caller must verify it.
    pub(crate) fn read_unchecked_range(&self, height: u64, offset: u64, target: &mut [u8]) -> io::Result<()> {
        let (file, bytes) = self.locate_body(height)?;
        file.read_exact_at(target, bytes.start + offset)
    }

    pub(crate) fn describe_fault(&self, height: u64, cause: impl Display) -> ArchiveFault {
        let file_index = self.index.find_position(height).map_or(0, |(_, position)| position.file_index);
        ArchiveFault { path: self.paths[file_index].clone(), height, cause: cause.to_string() }
    }

    fn describe_read_error(&self, height: u64, cause: io::Error) -> ArchiveFault {
        match cause.kind() {
            io::ErrorKind::UnexpectedEof => self.describe_fault(height, "it is truncated"),
            _ => self.describe_fault(height, cause),
        }
    }

    /// Returns the file that has the body at `height`, and the body's byte range.
    fn locate_body(&self, height: u64) -> io::Result<(File, Range<u64>)> {
        let indexed =
            self.index.find_position(height).ok_or_else(|| io::Error::other("it is not indexed"))?;
        let (first_height, mut position) = (self.recent_positions.lock().iter().copied())
            .filter(|&(recent_height, _)| recent_height <= height)
            .fold(indexed, Ord::max);
        let mut reader = BufReader::new(File::open(&self.paths[position.file_index])?);
        reader.seek(SeekFrom::Start(position.offset))?;
        for skipped_height in first_height..height {
            let prefix = self.read_prefix(&mut reader, skipped_height)?;
            reader.seek_relative(prefix.header.body_length as i64)?;
            position.offset += prefix.byte_count as u64 + prefix.header.body_length;
        }
        let prefix = self.read_prefix(&mut reader, height)?;
        if first_height < height {
            let mut recent_positions = self.recent_positions.lock();
            recent_positions.retain(|&(recent_height, _)| recent_height + 1 != height);
            recent_positions.truncate(MAX_RECENT_POSITION_COUNT - 1);
            recent_positions.push_front((height, position));
        }
        let body_offset = position.offset + prefix.byte_count as u64;
        Ok((reader.into_inner(), body_offset..body_offset + prefix.header.body_length))
    }

    fn read_prefix(&self, reader: &mut impl Read, height: u64) -> io::Result<RecordPrefix> {
        let mut bytes = Vec::new();
        loop {
            match self.ledger.parse_record_prefix(&bytes) {
                Ok(Parsed::Complete(prefix)) if prefix.header.height == height => return Ok(prefix),
                Ok(Parsed::Incomplete { min_length }) => {
                    let read_length = bytes.len();
                    bytes.resize(min_length, 0);
                    reader.read_exact(&mut bytes[read_length..])?;
                }
                _ => return Err(io::Error::other(format!("its record of height {height} has changed"))),
            }
        }
    }
}
