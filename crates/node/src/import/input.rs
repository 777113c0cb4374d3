//! Scans one input for its record prefixes, and reads the bodies later by their location.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cistern_code::BufferPool;
use cistern_ledger::{ChainError, Ledger, Parsed, RecordPrefix};
use rustix::fs::{Mode, OFlags};

use super::pipe::PipeRelay;
use super::spool::{Spool, SpooledBody, read_file_range};
use super::stop::StoppableReader;
use super::{ImportError, RecordFault, StopFlag};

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
            Self::Path(path) => open_without_waiting(path),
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

/// Does not wait for the writer of a FIFO. The `poll` before the first read does, and a [`StopFlag`] can end that.
fn open_without_waiting(path: &Path) -> io::Result<File> {
    let descriptor =
        rustix::fs::open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
    rustix::fs::fcntl_setfl(&descriptor, OFlags::empty())?;
    Ok(descriptor.into())
}

/// Where a record is. It holds no descriptor of an input file, because an epoch may span thousands of them.
#[derive(Clone, Debug)]
pub(super) struct RecordLocation {
    pub(super) input: Arc<ImportInput>,
    pub(super) offset: u64,
    pub(super) record_bytes: u64,
    pub(super) body_length: u64,
    /// The body's copy, if the input can be read only once.
    pub(super) spooled_body: Option<SpooledBody>,
}

impl RecordLocation {
    pub(super) fn is_spooled(&self) -> bool {
        self.spooled_body.is_some()
    }

    pub(super) fn clone_without_body(&self) -> Self {
        Self { input: self.input.clone(), spooled_body: None, ..*self }
    }

    /// Whether `next` directly follows in the input, and so does its spooled body.
    pub(super) fn is_followed_by(&self, next: &Self) -> bool {
        let are_bodies_adjacent = match (&self.spooled_body, &next.spooled_body) {
            (None, None) => true,
            (Some(body), Some(next_body)) => body.is_followed_by(next_body, self.body_length),
            _ => false,
        };
        are_bodies_adjacent
            && Arc::ptr_eq(&self.input, &next.input)
            && self.offset + self.record_bytes == next.offset
    }

    /// Returns the location of the record with `prefix`, which [follows](Self::is_followed_by) this one.
    pub(super) fn locate_next_record(&self, prefix: &RecordPrefix) -> Self {
        let body_length = prefix.header.body_length;
        let locate_body = |body: &SpooledBody| body.locate_later_body(self.body_length, body_length as usize);
        Self {
            input: self.input.clone(),
            offset: self.offset + self.record_bytes,
            record_bytes: prefix.byte_count as u64 + body_length,
            body_length,
            spooled_body: self.spooled_body.as_ref().and_then(locate_body),
        }
    }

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
    ) -> Result<Bytes, ImportError> {
        let offset = location.offset + location.record_bytes - location.body_length;
        let body = match &location.spooled_body {
            Some(body) => body.read_bytes(pool),
            None => read_file_range(
                self.open_input(&location.input)?,
                offset,
                location.body_length as usize,
                pool,
            ),
        };
        body.map_err(|cause| location.input.describe_read_error(cause))
    }

    /// Fills `output` with unverified bytes from `offset` in the body at `location`.
    pub(super) fn read_body_range(
        &mut self,
        location: &RecordLocation,
        offset: u64,
        output: &mut [u8],
    ) -> Result<(), ImportError> {
        let body_offset = location.offset + location.record_bytes - location.body_length;
        let result = match &location.spooled_body {
            Some(body) => body.read_range(offset, output),
            None => self.open_input(&location.input)?.read_exact_at(output, body_offset + offset),
        };
        result.map_err(|cause| location.input.describe_read_error(cause))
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
/// to a spool, because an epoch's layout is known only after all of its headers.
pub(super) struct InputScanner {
    input: Arc<ImportInput>,
    source: Source,
    /// Where the next record starts.
    offset: u64,
    /// The height after that of the last record.
    next_height: Option<u64>,
}

enum Source {
    File {
        reader: BufReader<File>,
        file_bytes: u64,
    },
    /// Anything that can be read only once.
    Stream(BufReader<Box<dyn Read + Send>>),
}

impl Source {
    /// Also returns the offset of the first record: a redirected standard input need not be at its start.
    fn new(mut file: File, stop_flag: StopFlag) -> io::Result<(Self, u64)> {
        let metadata = file.metadata()?;
        if metadata.is_file() {
            let offset = file.stream_position()?;
            return Ok((Self::File { reader: BufReader::new(file), file_bytes: metadata.len() }, offset));
        }
        let stream: Box<dyn Read + Send> = if metadata.file_type().is_fifo() {
            let mut relay = PipeRelay::new(file)?;
            relay.stop_flag = Some(stop_flag);
            Box::new(relay)
        } else {
            Box::new(StoppableReader { file, stop_flag })
        };
        Ok((Self::Stream(BufReader::new(stream)), 0))
    }

    fn get_reader(&mut self) -> &mut dyn BufRead {
        match self {
            Self::File { reader, .. } => reader,
            Self::Stream(reader) => reader,
        }
    }
}

impl InputScanner {
    pub(super) fn open(input: ImportInput, stop_flag: StopFlag) -> Result<Self, ImportError> {
        let (source, offset) =
            Source::new(input.open_file()?, stop_flag).map_err(|cause| input.describe_read_error(cause))?;
        Ok(Self { input: Arc::new(input), source, offset, next_height: None })
    }

    /// Skips whole records of a regular file.
    pub(super) fn skip_bytes(&mut self, byte_count: u64) -> Result<(), ImportError> {
        let Source::File { reader, .. } = &mut self.source else { return Ok(()) };
        self.offset += byte_count;
        reader.seek_relative(byte_count as i64).map_err(|cause| self.input.describe_read_error(cause))
    }

    /// Returns `None` at the end of the input.
    pub(super) fn scan_record(
        &mut self,
        ledger: &dyn Ledger,
        spool: &mut Spool,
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
        let is_whole = match &mut self.source {
            Source::File { reader, file_bytes } => {
                reader
                    .seek_relative(body_length as i64)
                    .map_err(|cause| self.input.describe_read_error(cause))?;
                self.offset + record_bytes <= *file_bytes
            }
            Source::Stream(reader) => {
                location.spooled_body = match spool.add_body(reader, body_length as usize) {
                    Ok(body) => Some(body),
                    Err(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => None,
                    Err(cause) => return Err(ImportError::Spool { input: self.input.get_name(), cause }),
                };
                location.is_spooled()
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
        if self
            .source
            .get_reader()
            .fill_buf()
            .map_err(|cause| self.input.describe_read_error(cause))?
            .is_empty()
        {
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
            self.source.get_reader().read_exact(&mut bytes[read_length..]).map_err(|cause| {
                match cause.kind() {
                    io::ErrorKind::UnexpectedEof => self.describe_fault(RecordFault::Truncated),
                    _ => self.input.describe_read_error(cause),
                }
            })?;
        }
    }

    fn describe_fault(&self, cause: impl Into<RecordFault>) -> ImportError {
        let (input, cause) = (self.input.get_name(), Box::new(cause.into()));
        ImportError::Record { input, offset: self.offset, height: self.next_height, cause }
    }
}
