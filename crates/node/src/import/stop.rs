//! Lets a signal handler end an import that waits for its input.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

const POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// Stops an import once it is true.
#[derive(Clone, Debug, Default)]
pub struct StopFlag(pub Arc<AtomicBool>);

impl StopFlag {
    pub(super) fn is_set(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }

    /// Waits until `input` has bytes or has ended, and fails if the flag is set first.
    pub(super) fn wait_for_input(&self, input: impl AsFd) -> io::Result<()> {
        while !self.is_set() {
            match poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&POLL_INTERVAL)) {
                Ok(0) | Err(Errno::INTR) => {}
                result => return Ok(result.map(drop)?),
            }
        }
        Err(io::Error::other("the import was interrupted"))
    }
}

/// Reads a socket or a device until `stop_flag` is set.
pub(super) struct StoppableReader {
    pub(super) file: File,
    pub(super) stop_flag: StopFlag,
}

impl Read for StoppableReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stop_flag.wait_for_input(&self.file)?;
        self.file.read(buffer)
    }
}
