//! Reads a pipe without making its writer wait.

use std::io::{self, PipeReader, PipeWriter, Read};
use std::os::fd::OwnedFd;

use rustix::pipe::{SpliceFlags, splice};

use super::StopFlag;
use crate::pipe::enlarge_pipe;

/// More than a pipe holds, so that each splice takes all that it can.
const MAX_SPLICE_BYTES: usize = 16 << 20;

/// Moves the pages of a pipe to a private one, and copies them from there.
///
/// A read holds the pipe's lock during its copy and its page faults, and the writer spins for that long.
pub struct PipeRelay {
    input: OwnedFd,
    reader: PipeReader,
    writer: PipeWriter,
    /// The bytes in the private pipe.
    pending_bytes: usize,
    pub(super) stop_flag: Option<StopFlag>,
}

impl PipeRelay {
    /// `input` must be the read end of a pipe. The relay takes two more descriptors.
    pub fn new(input: impl Into<OwnedFd>) -> io::Result<Self> {
        let input = input.into();
        let (reader, writer) = io::pipe()?;
        enlarge_pipe(&input);
        enlarge_pipe(&reader);
        Ok(Self { input, reader, writer, pending_bytes: 0, stop_flag: None })
    }
}

impl Read for PipeRelay {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.pending_bytes == 0 {
            self.stop_flag.iter().try_for_each(|stop_flag| stop_flag.wait_for_input(&self.input))?;
            self.pending_bytes =
                splice(&self.input, None, &self.writer, None, MAX_SPLICE_BYTES, SpliceFlags::empty())?;
        }
        let byte_count = if self.pending_bytes == 0 { 0 } else { self.reader.read(buffer)? };
        self.pending_bytes -= byte_count;
        Ok(byte_count)
    }
}
