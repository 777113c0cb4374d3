//! A task queue whose threads start on demand.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex};

/// Four decoders take about 5 GB/s.
pub(crate) const MAX_DECODER_THREAD_COUNT: usize = 4;

/// Half of the cores are left to the transport and the output.
pub(crate) fn count_parallel_decoders() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / 2).clamp(1, MAX_DECODER_THREAD_COUNT)
}

type Task = Box<dyn FnOnce() + Send>;

/// Runs tasks on up to `max_thread_count` threads. With one thread, tasks run in the order of their arrival.
///
/// An idle thread parks without spinning, and a busy one is not signalled: it takes the next task itself.
pub(crate) struct Worker {
    thread_name: &'static str,
    max_thread_count: usize,
    queue: Arc<Queue>,
}

#[derive(Default)]
struct Queue {
    state: Mutex<QueueState>,
    task_added: Condvar,
}

#[derive(Default)]
struct QueueState {
    tasks: VecDeque<Task>,
    threads: Vec<JoinHandle<()>>,
    /// The threads that wait for a task.
    idle_count: usize,
    is_closed: bool,
}

impl Worker {
    pub(crate) fn new(thread_name: &'static str, max_thread_count: usize) -> Self {
        Self { thread_name, max_thread_count, queue: Arc::default() }
    }

    /// Queues `task`, or drops it if the worker is closed. Fails only if no thread exists and none can start.
    pub(crate) fn push_task(&self, task: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let mut state = self.queue.state.lock();
        if state.is_closed {
            return Ok(());
        }
        state.tasks.push_back(Box::new(task));
        if self.queue.task_added.notify_one() || state.threads.len() == self.max_thread_count {
            return Ok(());
        }
        let queue = Arc::clone(&self.queue);
        match thread::Builder::new().name(self.thread_name.into()).spawn(move || queue.run_tasks()) {
            Ok(thread) => state.threads.push(thread),
            Err(error) if state.threads.is_empty() => return Err(error),
            Err(_) => {}
        }
        Ok(())
    }

    /// Whether every task that was pushed has ended.
    pub(crate) fn is_idle(&self) -> bool {
        let state = self.queue.state.lock();
        state.tasks.is_empty() && state.idle_count == state.threads.len()
    }

    /// Refuses new tasks and waits for the queued ones.
    pub(crate) fn join(&self) {
        self.get_threads().join();
    }

    pub(crate) fn get_threads(&self) -> WorkerThreads {
        WorkerThreads(Arc::clone(&self.queue))
    }
}

/// The threads of a [`Worker`], which may outlive it.
pub(crate) struct WorkerThreads(Arc<Queue>);

impl WorkerThreads {
    pub(crate) fn is_finished(&self) -> bool {
        let state = self.0.state.lock();
        state.is_closed && state.threads.iter().all(JoinHandle::is_finished)
    }

    /// Refuses new tasks and waits for the queued ones.
    pub(crate) fn join(&self) {
        self.0.close();
        let threads = std::mem::take(&mut self.0.state.lock().threads);
        for thread in threads {
            // The panic hook has already printed the message of a task that panicked.
            let _ = thread.join();
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.queue.close();
    }
}

impl Queue {
    /// Refuses new tasks. The threads end when the queue is empty.
    fn close(&self) {
        self.state.lock().is_closed = true;
        self.task_added.notify_all();
    }

    fn run_tasks(&self) {
        while let Some(task) = self.wait_for_task() {
            task();
        }
    }

    fn wait_for_task(&self) -> Option<Task> {
        let mut state = self.state.lock();
        state.idle_count += 1;
        self.task_added.wait_while(&mut state, |state| state.tasks.is_empty() && !state.is_closed);
        state.idle_count -= 1;
        state.tasks.pop_front()
    }
}
