//! The thread that performs all writes to standard error, so that a blocked or closed one stops nothing else.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

/// Beyond this many queued tasks, log lines and progress updates are discarded.
const MAX_QUEUED_COUNT: usize = 4096;
/// How long a command that has ended waits for its remaining output.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

type Task = Box<dyn FnOnce() + Send>;

static QUEUED_COUNT: AtomicUsize = AtomicUsize::new(0);
static QUEUE: LazyLock<mpsc::Sender<Task>> = LazyLock::new(|| {
    let (sender, tasks) = mpsc::channel::<Task>();
    _ = std::thread::Builder::new().spawn(|| {
        for task in tasks {
            task();
            QUEUED_COUNT.fetch_sub(1, Ordering::Relaxed);
        }
    });
    sender
});

/// Whether output that recurs must be discarded instead of queued.
pub(crate) fn is_queue_full() -> bool {
    QUEUED_COUNT.load(Ordering::Relaxed) >= MAX_QUEUED_COUNT
}

/// Runs `task` after the earlier ones. It blocks only if the thread of the queue could not start.
pub(crate) fn queue_task(task: impl FnOnce() + Send + 'static) {
    QUEUED_COUNT.fetch_add(1, Ordering::Relaxed);
    if let Err(mpsc::SendError(task)) = QUEUE.send(Box::new(task)) {
        task();
        QUEUED_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Waits for the queued tasks, for at most `FLUSH_TIMEOUT`.
pub(crate) fn flush_queue() {
    let (sender, receiver) = mpsc::channel::<()>();
    queue_task(|| drop(sender));
    _ = receiver.recv_timeout(FLUSH_TIMEOUT);
}
