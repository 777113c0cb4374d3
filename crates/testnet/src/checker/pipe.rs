//! Reads a node's output without slowing the node.

use std::io::{self, PipeReader, PipeWriter, Read};
use std::os::fd::OwnedFd;

use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice};

/// The largest capacity that Linux grants by default.
const PIPE_BYTES: usize = 1 << 20;

/// Moves the pages of a pipe to a private one, and copies them from there.
///
/// A plain `read` copies while it holds the pipe's lock, so the writer spins and is charged for it
/// (`journal/testnet-runner.md`). The relay costs two more descriptors.
pub struct PipeRelay {
    source: OwnedFd,
    reader: PipeReader,
    writer: PipeWriter,
    buffered_bytes: usize,
}

impl PipeRelay {
    /// `source` must be the read end of a pipe.
    pub fn new(source: impl Into<OwnedFd>) -> io::Result<Self> {
        let (reader, writer) = io::pipe()?;
        // Past the user's quota of pipe pages this fails, and the relay works with smaller transfers.
        let _ = fcntl_setpipe_size(&writer, PIPE_BYTES);
        Ok(Self { source: source.into(), reader, writer, buffered_bytes: 0 })
    }
}

impl Read for PipeRelay {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.buffered_bytes == 0 {
            self.buffered_bytes =
                splice(&self.source, None, &self.writer, None, PIPE_BYTES, SpliceFlags::empty())?;
            if self.buffered_bytes == 0 {
                return Ok(0);
            }
        }
        let byte_count = self.reader.read(buffer)?;
        self.buffered_bytes -= byte_count;
        Ok(byte_count)
    }
}
