//! Scans one input for its record prefixes, and reads the bodies later by their location.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cistern_code::{Buffer, BufferPool};
use cistern_ledger::{ChainError, Ledger, Parsed, RecordPrefix};

use super::{ImportError, RecordFault};
use crate::executor::enlarge_pipe;

/// A spool file is replaced at this size, so that its space is freed once its blocks are stored.
const SPOOL_FILE_BYTES: u64 = 128 << 20;

/// A block stream to read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ImportInput {
    /// The process's standard input.
    StandardInput,
    /// A regular file, a FIFO or a device.
    Path(PathBuf),
}

impl ImportInput {
    /// Returns the length of a regular file, and `None` for any other input.
    pub(super) fn read_length(&self) -> Result<Option<u64>, ImportError> {
        let metadata = match self {
            Self::StandardInput => self.open_file()?.metadata(),
            Self::Path(path) => fs::metadata(path),
        };
        let metadata = metadata.map_err(|cause| self.describe_read_error(cause))?;
        Ok(metadata.is_file().then_some(metadata.len()))
    }

    fn open_file(&self) -> Result<File, ImportError> {
        let file = match self {
            Self::StandardInput => io::stdin().as_fd().try_clone_to_owned().map(File::from),
            Self::Path(path) => File::open(path),
        };
        file.map_err(|cause| self.describe_read_error(cause))
    }

    fn get_name(&self) -> String {
        match self {
            Self::StandardInput => "standard input".to_owned(),
            Self::Path(path) => path.display().to_string(),
        }
    }

    fn describe_read_error(&self, cause: io::Error) -> ImportError {
        ImportError::Read { input: self.get_name(), cause }
    }
}

/// Where a record is. It holds no descriptor of an input file, because an epoch may span thousands of them.
#[derive(Debug)]
pub(super) struct RecordLocation {
    input: Arc<ImportInput>,
    offset: u64,
    pub(super) record_bytes: u64,
    body_length: u64,
    /// The file and the offset of the body's copy, if the input can be read only once.
    spooled_body: Option<(Arc<File>, u64)>,
}

impl RecordLocation {
    pub(super) fn describe_fault(&self, height: u64, cause: impl Into<RecordFault>) -> ImportError {
        let (input, cause) = (self.input.get_name(), Box::new(cause.into()));
        ImportError::Record { input, offset: self.offset, height: Some(height), cause }
    }
}

/// Reads bodies, and keeps the input of the last one open.
#[derive(Default)]
pub(super) struct BodyReader(Option<(Arc<ImportInput>, File)>);

impl BodyReader {
    /// Returns the unverified body at `location`.
    pub(super) fn read_body(
        &mut self,
        location: &RecordLocation,
        pool: &BufferPool,
    ) -> Result<Buffer, ImportError> {
        let (file, offset) = match &location.spooled_body {
            Some((file, offset)) => (&**file, *offset),
            None => (
                self.open_input(&location.input)?,
                location.offset + location.record_bytes - location.body_length,
            ),
        };
        let mut body = pool.take(location.body_length as usize);
        file.read_exact_at(&mut body, offset).map_err(|cause| location.input.describe_read_error(cause))?;
        Ok(body)
    }

    fn open_input(&mut self, input: &Arc<ImportInput>) -> Result<&File, ImportError> {
        let file = match self.0.take() {
            Some((open_input, file)) if Arc::ptr_eq(&open_input, input) => file,
            _ => input.open_file()?,
        };
        Ok(&self.0.insert((input.clone(), file)).1)
    }
}

/// Iterates over the records of one input. It skips the bodies of a regular file, and copies those of a pipe
/// to unnamed spool files, because an epoch's layout is known only after all of its headers.
pub(super) struct InputScanner {
    input: Arc<ImportInput>,
    reader: BufReader<File>,
    /// `None` for a pipe.
    file_bytes: Option<u64>,
    /// Where the next record starts.
    offset: u64,
    /// The height after that of the last record.
    next_height: Option<u64>,
    /// The current spool file and its length.
    spool: Option<(Arc<File>, u64)>,
}

impl InputScanner {
    pub(super) fn open(input: ImportInput) -> Result<Self, ImportError> {
        let (file_bytes, mut file) = (input.read_length()?, input.open_file()?);
        // A redirected standard input need not be at its start.
        let offset = file_bytes
            .map_or(Ok(0), |_| file.stream_position())
            .map_err(|cause| input.describe_read_error(cause))?;
        enlarge_pipe(&file);
        Ok(Self {
            input: Arc::new(input),
            reader: BufReader::new(file),
            file_bytes,
            offset,
            next_height: None,
            spool: None,
        })
    }

    /// Returns `None` at the end of the input.
    pub(super) fn scan_record(
        &mut self,
        ledger: &dyn Ledger,
        spool_directory: &Path,
    ) -> Result<Option<(RecordPrefix, RecordLocation)>, ImportError> {
        let Some(prefix) = self.read_prefix(ledger)? else { return Ok(None) };
        let (height, body_length) = (prefix.header.height, prefix.header.body_length);
        let record_bytes = prefix.byte_count as u64 + body_length;
        let mut location = RecordLocation {
            input: self.input.clone(),
            offset: self.offset,
            record_bytes,
            body_length,
            spooled_body: None,
        };
        let is_whole = match self.file_bytes {
            Some(file_bytes) => {
                self.reader
                    .seek_relative(body_length as i64)
                    .map_err(|cause| self.input.describe_read_error(cause))?;
                self.offset + record_bytes <= file_bytes
            }
            None => {
                location.spooled_body = (self.spool_body(body_length, spool_directory))
                    .map_err(|cause| ImportError::Spool { input: self.input.get_name(), cause })?;
                location.spooled_body.is_some()
            }
        };
        if let Some(expected_height) = self.next_height.filter(|&expected_height| expected_height != height) {
            return Err(self.describe_fault(ChainError::UnexpectedHeight { height, expected_height }));
        }
        if !is_whole {
            return Err(location.describe_fault(height, RecordFault::Truncated));
        }
        self.offset += record_bytes;
        self.next_height = height.checked_add(1);
        Ok(Some((prefix, location)))
    }

    fn read_prefix(&mut self, ledger: &dyn Ledger) -> Result<Option<RecordPrefix>, ImportError> {
        if self.reader.fill_buf().map_err(|cause| self.input.describe_read_error(cause))?.is_empty() {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        loop {
            let min_length = match ledger.parse_record_prefix(&bytes) {
                Ok(Parsed::Complete(prefix)) => return Ok(Some(prefix)),
                Ok(Parsed::Incomplete { min_length }) => min_length,
                Err(error) => return Err(self.describe_fault(ChainError::from(error))),
            };
            let read_length = bytes.len();
            bytes.resize(min_length, 0);
            self.reader.read_exact(&mut bytes[read_length..]).map_err(|cause| match cause.kind() {
                io::ErrorKind::UnexpectedEof => self.describe_fault(RecordFault::Truncated),
                _ => self.input.describe_read_error(cause),
            })?;
        }
    }

    /// Returns `None` if the input ends within the body.
    fn spool_body(&mut self, body_length: u64, directory: &Path) -> io::Result<Option<(Arc<File>, u64)>> {
        let (file, offset) = match self.spool.take() {
            Some((file, file_bytes)) if file_bytes < SPOOL_FILE_BYTES => (file, file_bytes),
            _ => (Arc::new(tempfile::tempfile_in(directory)?), 0),
        };
        let copied_bytes = io::copy(&mut self.reader.by_ref().take(body_length), &mut &*file)?;
        self.spool = Some((file.clone(), offset + copied_bytes));
        Ok((copied_bytes == body_length).then_some((file, offset)))
    }

    fn describe_fault(&self, cause: impl Into<RecordFault>) -> ImportError {
        let (input, cause) = (self.input.get_name(), Box::new(cause.into()));
        ImportError::Record { input, offset: self.offset, height: self.next_height, cause }
    }
}
