//! Writes records to a file descriptor with `writev`, straight from the memory that holds their bodies.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use cistern_store::Store;
use rustix::event::{PollFd, PollFlags, poll};

use super::checkpoint::{Checkpoint, Checkpointer, RecordLocation};
use super::resume::Position;
use super::{OutputError, OutputFault, OutputRecord, SinkError};
use crate::executor::context::{Context, HostError};

/// `IOV_MAX` on Linux and macOS.
const MAX_SLICES_PER_WRITE: usize = 1024;

pub(super) struct DescriptorSink {
    file: Arc<File>,
    name: String,
    next_height: u64,
    /// Where the record at `next_height` starts.
    offset: u64,
    /// The part of the record at `next_height` that a failed write left over. A retry writes it and not
    /// the record anew: a pipe cannot be rewound, and the store may hold another certificate by then.
    remainder: VecDeque<Bytes>,
    /// The length of the record that `remainder` belongs to.
    remainder_record_bytes: u64,
    /// Where an existing file continues, until the store has the header that shows it to be this chain's.
    unconfirmed_position: Option<Position>,
    /// Only a regular file that the node opened by name has one.
    checkpointer: Option<Checkpointer>,
}

impl DescriptorSink {
    pub(super) fn new(file: File, name: String, next_height: u64) -> Self {
        enlarge_pipe(&file);
        Self {
            file: Arc::new(file),
            name,
            next_height,
            offset: 0,
            remainder: VecDeque::new(),
            remainder_record_bytes: 0,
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
        let mut pieces = std::mem::take(&mut self.remainder);
        let mut extents = Vec::with_capacity(records.len());
        for record in records {
            if extents.is_empty() && !pieces.is_empty() {
                extents.push((record.id, self.remainder_record_bytes));
            } else {
                extents.push((record.id, count_bytes(&record.pieces)));
                pieces.extend(record.pieces);
            }
        }
        let result = write_pieces(&self.file, &mut pieces);
        let mut written_bytes = extents.iter().map(|extent| extent.1).sum::<u64>() - count_bytes(&pieces);
        for (id, record_bytes) in extents {
            if written_bytes < record_bytes {
                self.keep_remainder(pieces, record_bytes - written_bytes, record_bytes);
                break;
            }
            if let Some(checkpointer) = &mut self.checkpointer {
                checkpointer.note_record(context, RecordLocation { offset: self.offset, id });
            }
            written_bytes -= record_bytes;
            self.offset += record_bytes;
            self.next_height += 1;
        }
        *next_height = self.next_height;
        result.map_err(|error| self.classify_fault(error.into()))
    }

    pub(super) fn finish(&self, context: &Context) {
        if let Some(checkpointer) = &self.checkpointer {
            checkpointer.finish(context);
        }
    }

    /// Keeps the first `remainder_bytes` of `pieces`, which end at a piece boundary.
    fn keep_remainder(&mut self, pieces: VecDeque<Bytes>, mut remainder_bytes: u64, record_bytes: u64) {
        self.remainder_record_bytes = record_bytes;
        for piece in pieces {
            if remainder_bytes > 0 {
                remainder_bytes -= piece.len() as u64;
                self.remainder.push_back(piece);
            }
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

/// Gives a pipe the largest buffer that Linux grants by default, which saves most of the wakeups
/// (`journal/executor-threads.md`). Any other descriptor refuses, and works as it is.
pub(crate) fn enlarge_pipe(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::pipe::fcntl_setpipe_size(file, 1 << 20);
}

fn count_bytes<'a>(pieces: impl IntoIterator<Item = &'a Bytes>) -> u64 {
    pieces.into_iter().map(|piece| piece.len() as u64).sum()
}

/// Writes `pieces` in order and removes what was written, so that after an error it holds the remainder.
fn write_pieces(mut file: &File, pieces: &mut VecDeque<Bytes>) -> io::Result<()> {
    while !pieces.is_empty() {
        let slices: Vec<IoSlice> =
            pieces.iter().take(MAX_SLICES_PER_WRITE).map(|piece| IoSlice::new(piece)).collect();
        match file.write_vectored(&slices) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(byte_count) => remove_bytes(pieces, byte_count),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            // An inherited standard output may be non-blocking.
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(file, PollFlags::OUT)], None))?;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn remove_bytes(pieces: &mut VecDeque<Bytes>, mut byte_count: usize) {
    while let Some(piece) = pieces.pop_front_if(|piece| piece.len() <= byte_count) {
        byte_count -= piece.len();
    }
    if let Some(piece) = pieces.front_mut() {
        piece.advance(byte_count);
    }
}
