//! Reads bodies from the files of an archive, by height.

use std::collections::VecDeque;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::{Buffer, BufferPool};
use cistern_ledger::{Certificate, Header, Ledger, Parsed, RecordPrefix};
use cistern_store::{PendingCalls, StoreError};
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::index::{ArchiveIndex, RecordPosition};
use super::timeout::{LONG_READ_TIMEOUT, TimedReader};
use crate::import::{CertificateSearch, ImportInput};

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
    pending_calls: Arc<PendingCalls>,
    timed_reader: TimedReader,
}

impl ArchiveFiles {
    pub(super) fn new(
        ledger: Arc<dyn Ledger>,
        paths: Vec<PathBuf>,
        index: ArchiveIndex,
        pending_calls: Arc<PendingCalls>,
    ) -> Arc<Self> {
        let timed_reader = TimedReader::new();
        Arc::new(Self {
            ledger,
            paths,
            index,
            recent_positions: Mutex::default(),
            pending_calls,
            timed_reader,
        })
    }

    /// Returns the heights of the indexed records.
    pub(crate) fn list_heights(&self) -> RangeSet<u64> {
        self.index.iter_heights().collect()
    }

    /// Runs `read`, which reads the record at `height`, for a thread that has other work than the archive.
    pub(crate) fn read_with_timeout<T: Send + 'static>(
        self: &Arc<Self>,
        height: u64,
        timeout: Duration,
        read: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, StoreError> {
        self.read_file_with_timeout(self.get_file_index(height), timeout, read)
    }

    fn read_file_with_timeout<T: Send + 'static>(
        self: &Arc<Self>,
        file_index: usize,
        timeout: Duration,
        read: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T, StoreError> {
        let files = self.clone();
        (self.timed_reader.run_read(file_index, timeout, move || read(&files))).map_err(|error| {
            StoreError::Io { operation: "read", path: self.paths[file_index].clone(), error }
        })
    }

    /// Returns the body at `height`, which the caller must verify.
    pub(crate) fn read_unchecked_body(&self, height: u64, pool: &BufferPool) -> Result<Buffer, ArchiveFault> {
        self.read_record(height, |file, prefix, body_offset| {
            let mut body = pool.take(prefix.header.body_length as usize);
            file.read_exact_at(&mut body, body_offset).map(|()| body)
        })
    }

    /// Fills `target` from `offset` in the body at `height`. The caller must verify it.
    pub(crate) fn read_unchecked_range(
        &self,
        height: u64,
        offset: u64,
        target: &mut [u8],
    ) -> Result<(), ArchiveFault> {
        self.read_record(height, |file, _, body_offset| file.read_exact_at(target, body_offset + offset))
    }

    /// Returns the header and the certificate at `height`, which the caller must verify.
    pub(crate) fn read_unchecked_prefix(&self, height: u64) -> Result<RecordPrefix, ArchiveFault> {
        self.read_record(height, |_, prefix, _| Ok(prefix))
    }

    pub(crate) fn create_certificate_search(&self) -> CertificateSearch {
        CertificateSearch::new(self.paths.iter().cloned().map(ImportInput::Path))
    }

    /// Returns an unverified certificate of `header` from a file after that of its indexed record, unless `is_stopping`.
    pub(crate) fn find_overlapping_certificate(
        self: &Arc<Self>,
        search: &mut CertificateSearch,
        header: &Header,
        is_stopping: impl Fn() -> bool,
    ) -> Result<Option<Certificate>, StoreError> {
        let first_index = self.get_file_index(header.height) + 1;
        while !is_stopping()
            && let Some((file_index, cursor)) = search.find_cursor(first_index, header.height)
        {
            let (mut next_cursor, header) = (cursor.clone(), header.clone());
            let certificate;
            (certificate, *cursor) =
                self.read_file_with_timeout(file_index, LONG_READ_TIMEOUT, move |files| {
                    (next_cursor.scan_records(&*files.ledger, &header), next_cursor)
                })?;
            if certificate.is_some() {
                return Ok(certificate);
            }
        }
        Ok(None)
    }

    /// Calls `read` with the result of `locate_body`.
    fn read_record<T>(
        &self,
        height: u64,
        read: impl FnOnce(File, RecordPrefix, u64) -> io::Result<T>,
    ) -> Result<T, ArchiveFault> {
        let result = self.pending_calls.run_external_call("an archive file", "read", || {
            self.locate_body(height).and_then(|(file, prefix, body_offset)| read(file, prefix, body_offset))
        });
        result.map_err(|cause| self.describe_read_error(height, cause))
    }

    fn get_file_index(&self, height: u64) -> usize {
        self.index.find_position(height).map_or(0, |(_, position)| position.file_index)
    }

    pub(crate) fn describe_fault(&self, height: u64, cause: impl Display) -> ArchiveFault {
        ArchiveFault {
            path: self.paths[self.get_file_index(height)].clone(),
            height,
            cause: cause.to_string(),
        }
    }

    fn describe_read_error(&self, height: u64, cause: io::Error) -> ArchiveFault {
        match cause.kind() {
            io::ErrorKind::UnexpectedEof => self.describe_fault(height, "it is truncated"),
            _ => self.describe_fault(height, cause),
        }
    }

    /// Returns the file that has the record at `height`, the record's prefix, and the offset of its body.
    fn locate_body(&self, height: u64) -> io::Result<(File, RecordPrefix, u64)> {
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
        Ok((reader.into_inner(), prefix, body_offset))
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
