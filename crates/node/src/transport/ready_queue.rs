//! Tells one task which of its connections were woken.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};

use cistern_protocol::ConnectionId;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;

/// The woken connections in the order of their wake-ups, each at most once.
#[derive(Default)]
pub(super) struct ReadyQueue {
    entries: Mutex<VecDeque<Arc<Entry>>>,
    task: AtomicWaker,
}

struct Entry {
    connection: ConnectionId,
    is_queued: AtomicBool,
    /// Weak, since the queue owns its entries.
    queue: std::sync::Weak<ReadyQueue>,
}

impl ReadyQueue {
    /// Returns a waker that queues `connection` and wakes the registered task.
    pub(super) fn create_waker(self: &Arc<Self>, connection: ConnectionId) -> Waker {
        Arc::new(Entry { connection, is_queued: AtomicBool::new(false), queue: Arc::downgrade(self) }).into()
    }

    pub(super) fn pop(&self) -> Option<ConnectionId> {
        let entry = self.entries.lock().pop_front()?;
        entry.is_queued.store(false, Ordering::SeqCst);
        Some(entry.connection)
    }

    /// Returns whether the queue is empty. If it is, the next wake-up also wakes `task`.
    pub(super) fn register_if_empty(&self, task: &Waker) -> bool {
        let entries = self.entries.lock();
        if entries.is_empty() {
            self.task.register(task);
        }
        entries.is_empty()
    }
}

impl Wake for Entry {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::SeqCst)
            && let Some(queue) = self.queue.upgrade()
        {
            queue.entries.lock().push_back(self);
            queue.task.wake();
        }
    }
}
