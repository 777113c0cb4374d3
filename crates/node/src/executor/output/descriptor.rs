//! Appends records to a file, a pipe or a device.

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::os::unix::fs::FileTypeExt;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, poll};

use super::splice::SplicePipe;
use super::writev::RecordWriter;
use super::{OutputFault, OutputRecord};
use crate::pipe::enlarge_pipe;

pub(super) struct DescriptorSink {
    file: Arc<File>,
    splice_pipe: Option<SplicePipe>,
    writer: RecordWriter,
}

impl DescriptorSink {
    pub(super) fn new(file: Arc<File>) -> Self {
        enlarge_pipe(&file);
        Self { splice_pipe: SplicePipe::new(&file), file, writer: RecordWriter::default() }
    }

    pub(super) fn can_splice(&self) -> bool {
        self.splice_pipe.is_some()
    }

    /// Fails unless the output ends with a whole record, and is durable if it is a file or a block device.
    pub(super) fn confirm_records(&self) -> Result<(), OutputFault> {
        if self.writer.has_remainder() {
            return Err(OutputFault::FailedWrite);
        }
        let file_type = self.file.metadata()?.file_type();
        if file_type.is_file() || file_type.is_block_device() {
            self.file.sync_all().map_err(OutputFault::Sync)?;
        }
        Ok(())
    }

    /// Calls `on_written` with the length of each record that was written in full.
    pub(super) fn write_records(
        &mut self,
        records: Vec<OutputRecord>,
        on_written: impl FnMut(u64),
    ) -> io::Result<()> {
        let write_slices = |slices: &[IoSlice], are_frozen| {
            write_blocking(&self.file, || match &self.splice_pipe {
                Some(pipe) if are_frozen => pipe.splice(slices),
                _ => (&*self.file).write_vectored(slices),
            })
        };
        self.writer.write_records(write_slices, records, on_written)
    }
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
