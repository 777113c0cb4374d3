//! Bounds the time for which a thread waits for an archive's disk, since the same threads serve new blocks.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::worker::Worker;

/// For a thread, or the holder of a permit, that new blocks need.
pub(crate) const SHORT_READ_TIMEOUT: Duration = Duration::from_secs(2);
/// For the others. A disk that takes longer is reported as hung.
pub(crate) const LONG_READ_TIMEOUT: Duration = Duration::from_secs(30);
/// With this many overdue reads, no file is read.
const MAX_OVERDUE_COUNT: usize = 4;
const MAX_THREAD_COUNT: usize = 16;

pub(super) struct TimedReader {
    worker: Worker,
    /// The file index and the start time of each read that has not returned.
    pending_reads: Arc<Mutex<Vec<(usize, Instant)>>>,
}

impl TimedReader {
    pub(super) fn new() -> Self {
        Self { worker: Worker::new("archive-read", MAX_THREAD_COUNT), pending_reads: Arc::default() }
    }

    /// Runs `read` on another thread, if one can start. Fails after `timeout`, or at once while an earlier read of the file with
    /// `file_index` is overdue by that measure.
    pub(super) fn run_read<T: Send + 'static>(
        &self,
        file_index: usize,
        timeout: Duration,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let create_error = || io::Error::new(io::ErrorKind::TimedOut, "its disk does not respond");
        let (entry, mut pending_reads) = ((file_index, Instant::now()), self.pending_reads.lock());
        let iter_overdue = || pending_reads.iter().filter(|pending| pending.1.elapsed() >= timeout);
        if iter_overdue().count() >= MAX_OVERDUE_COUNT
            || iter_overdue().any(|pending| pending.0 == file_index)
        {
            return Err(create_error());
        }
        if self.worker.ensure_thread().is_err() {
            drop(pending_reads);
            return Ok(read());
        }
        let ((sender, receiver), shared_reads) = (mpsc::channel(), self.pending_reads.clone());
        self.worker.push_task(move || {
            let result = read();
            shared_reads.lock().retain(|pending| *pending != entry);
            _ = sender.send(result);
        });
        pending_reads.push(entry);
        drop(pending_reads);
        receiver.recv_timeout(timeout).map_err(|_| create_error())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_read_fails_only_the_callers_with_a_short_timeout() {
        let (reader, (sender, receiver)) = (TimedReader::new(), mpsc::channel::<()>());
        assert!(reader.run_read(0, SHORT_READ_TIMEOUT, move || receiver.recv()).is_err());
        assert!(reader.run_read(0, SHORT_READ_TIMEOUT, || ()).is_err());
        let read_slowly = || std::thread::sleep(SHORT_READ_TIMEOUT + Duration::from_secs(1));
        reader.run_read(0, LONG_READ_TIMEOUT, read_slowly).unwrap();
        drop(sender);
    }
}
