//! Records the file system calls in progress, so that a disk that never answers can be reported.

use std::time::Instant;

use parking_lot::Mutex;

/// The start time and the operation of each call, oldest first.
#[derive(Default)]
pub(crate) struct PendingCalls(Mutex<Vec<(Instant, &'static str)>>);

impl PendingCalls {
    pub fn run_call<T>(&self, operation: &'static str, call: impl FnOnce() -> T) -> T {
        let entry = (Instant::now(), operation);
        self.0.lock().push(entry);
        let result = call();
        let mut entries = self.0.lock();
        let index = entries.iter().position(|other| *other == entry).expect("each call removes one entry");
        entries.remove(index);
        result
    }

    pub fn get_oldest_call(&self) -> Option<(Instant, &'static str)> {
        self.0.lock().first().copied()
    }
}
