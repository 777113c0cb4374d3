//! A sink for a file, a pipe or a device.

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::path::PathBuf;
use std::sync::Arc;

use cistern_store::Store;
use rustix::event::{PollFd, PollFlags, poll};

use super::checkpoint::{Checkpoint, Checkpointer, RecordLocation};
use super::resume::Position;
use super::splice::SplicePipe;
use super::writev::RecordWriter;
use super::{OutputError, OutputFault, OutputRecord, SinkError};
use crate::executor::context::{Context, HostError};

pub(super) struct DescriptorSink {
    file: Arc<File>,
    splice_pipe: Option<SplicePipe>,
    name: String,
    next_height: u64,
    /// Where the record at `next_height` starts.
    offset: u64,
    writer: RecordWriter,
    /// Where an existing file continues, until the store has the header that shows it to be this chain's.
    unconfirmed_position: Option<Position>,
    /// Only a regular file that the node opened by name has one.
    checkpointer: Option<Checkpointer>,
}

impl DescriptorSink {
    pub(super) fn new(file: File, name: String, next_height: u64) -> Self {
        enlarge_pipe(&file);
        let file = Arc::new(file);
        Self {
            splice_pipe: SplicePipe::new(&file),
            file,
            name,
            next_height,
            offset: 0,
            writer: RecordWriter::default(),
            unconfirmed_position: None,
            checkpointer: None,
        }
    }

    /// `file` must be in append mode.
    pub(super) fn continue_file(
        file: File,
        name: String,
        canonical_path: PathBuf,
        position: Position,
        store: &Store,
    ) -> Result<Self, OutputFault> {
        let mut sink = Self::new(file, name, position.next_height);
        sink.offset = position.offset;
        sink.checkpointer = Some(Checkpointer::new(sink.file.clone(), &canonical_path, position.offset));
        sink.unconfirmed_position = Some(position);
        if position.can_confirm(store) {
            sink.truncate_file(store)?;
            // A checkpoint beyond the end would later vouch for rewritten records that are not durable.
            let is_current = |checkpoint: Checkpoint| {
                checkpoint.last_record.is_none_or(|record| record.offset < position.offset)
            };
            if !Checkpoint::load(store, &canonical_path).is_some_and(is_current)
                && let Err(error) = Checkpoint::new(&canonical_path).save(store)
            {
                tracing::warn!("saving the output checkpoint: {error}");
            }
        }
        Ok(sink)
    }

    pub(super) fn get_next_height(&self) -> u64 {
        self.next_height
    }

    pub(super) fn can_splice(&self) -> bool {
        self.splice_pipe.is_some()
    }

    pub(super) fn is_regular_file(&self) -> bool {
        self.checkpointer.is_some()
    }

    pub(super) fn write_records(
        &mut self,
        context: &Arc<Context>,
        records: Vec<OutputRecord>,
        next_height: &mut u64,
    ) -> Result<(), SinkError> {
        assert_eq!(*next_height, self.next_height, "a delivery must start at the output's next height");
        self.truncate_file(&context.store).map_err(|cause| self.classify_fault(cause))?;
        let write_slices = |slices: &[IoSlice], are_frozen| {
            write_blocking(&self.file, || match &self.splice_pipe {
                Some(pipe) if are_frozen => pipe.splice(slices),
                _ => (&*self.file).write_vectored(slices),
            })
        };
        let result = self.writer.write_records(write_slices, records, |id, record_bytes| {
            if let Some(checkpointer) = &mut self.checkpointer {
                checkpointer.note_record(context, RecordLocation { offset: self.offset, id });
            }
            self.offset += record_bytes;
            self.next_height += 1;
        });
        *next_height = self.next_height;
        result.map_err(|error| self.classify_fault(error.into()))
    }

    pub(super) fn finish(&self, context: &Context) {
        if let Some(checkpointer) = &self.checkpointer {
            checkpointer.finish(context);
        }
    }

    /// Cuts off what follows the last valid record of an existing file, once.
    fn truncate_file(&mut self, store: &Store) -> Result<(), OutputFault> {
        let Some(position) = self.unconfirmed_position else { return Ok(()) };
        position.confirm(store)?;
        let excess_bytes = self.file.metadata()?.len().saturating_sub(position.offset);
        if excess_bytes > 0 {
            tracing::warn!("output {}: removing {excess_bytes} bytes after the last valid record", self.name);
            self.file.set_len(position.offset)?;
        }
        self.unconfirmed_position = None;
        Ok(())
    }

    fn classify_fault(&self, cause: OutputFault) -> SinkError {
        match cause {
            OutputFault::Io(error)
                if matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset) =>
            {
                let Self { name, next_height, .. } = self;
                SinkError::Fatal(format!(
                    "output {name}: the reader closed the pipe at height {next_height}: {error}"
                ))
            }
            OutputFault::Io(error) => HostError::Output(error).into(),
            OutputFault::Store(error) => HostError::Store(error).into(),
            cause => SinkError::Fatal(OutputError { name: self.name.clone(), cause }.to_string()),
        }
    }
}

/// Gives a pipe the largest buffer that Linux grants by default, which halves the context switches
/// (`journal/executor-threads.md`). Any other descriptor refuses, and works as it is.
pub(crate) fn enlarge_pipe(file: impl std::os::fd::AsFd) {
    #[cfg(target_os = "linux")]
    let _ = rustix::pipe::fcntl_setpipe_size(file, 1 << 20);
}

/// Waits for a descriptor even if it is non-blocking, which an inherited standard output may be.
fn write_blocking(file: &File, write: impl Fn() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match write() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                poll(&mut [PollFd::new(file, PollFlags::OUT)], None)?
            }
            result => return result,
        };
    }
}
