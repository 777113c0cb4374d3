//! Records the file system calls in progress, so that a disk that never answers can be reported.

use std::time::Instant;

use parking_lot::Mutex;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct PendingCall {
    pub start_time: Instant,
    pub operation: &'static str,
    /// Describes a file outside the data directory.
    pub external_file: Option<&'static str>,
}

/// The calls that [`Store::find_stalled_call`](crate::Store::find_stalled_call) examines, oldest first.
#[derive(Default)]
pub struct PendingCalls(Mutex<Vec<PendingCall>>);

impl PendingCalls {
    /// Runs `call`, which blocks only on the disk of the data directory.
    pub fn run_call<T>(&self, operation: &'static str, call: impl FnOnce() -> T) -> T {
        self.record_call(PendingCall { start_time: Instant::now(), operation, external_file: None }, call)
    }

    /// Runs `call`, which blocks only on the disk of the file that `description` names.
    pub fn run_external_call<T>(
        &self,
        description: &'static str,
        operation: &'static str,
        call: impl FnOnce() -> T,
    ) -> T {
        self.record_call(
            PendingCall { start_time: Instant::now(), operation, external_file: Some(description) },
            call,
        )
    }

    fn record_call<T>(&self, entry: PendingCall, call: impl FnOnce() -> T) -> T {
        self.0.lock().push(entry);
        let result = call();
        let mut entries = self.0.lock();
        let index = entries.iter().position(|other| *other == entry).expect("each call removes one entry");
        entries.remove(index);
        result
    }

    pub(crate) fn get_oldest_call(&self) -> Option<PendingCall> {
        self.0.lock().first().copied()
    }
}
