//! A task queue whose threads start on demand.
//!
//! A queue that has no thread and can start none is *starved*. The next idle thread of any other queue then moves to it.
//! It may be the last one, so it does not end with that queue unless a spare thread exists.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Once, Weak};
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex};

/// Four decoders take about 5 GB/s.
pub(crate) const MAX_DECODER_THREAD_COUNT: usize = 4;

/// Half of the cores are left to the transport and the output.
pub(crate) fn count_parallel_decoders() -> usize {
    (thread::available_parallelism().map_or(1, usize::from) / 2).clamp(1, MAX_DECODER_THREAD_COUNT)
}

type Task = Box<dyn FnOnce() + Send>;

/// Every queue of the process, since they share its limit on threads.
static QUEUES: Mutex<Vec<Weak<Queue>>> = Mutex::new(Vec::new());
static STARVED_QUEUES: Mutex<VecDeque<Arc<Queue>>> = Mutex::new(VecDeque::new());
/// Whether `STARVED_QUEUES` has any, for the threads that hold the lock of their own queue.
static HAS_STARVED_QUEUE: AtomicBool = AtomicBool::new(false);
/// It gets no task and is never closed.
static SPARE_WORKER: LazyLock<Worker> = LazyLock::new(|| Worker::new("spare", 1));

/// Runs tasks on up to `max_thread_count` threads. With one thread, tasks run in the order of their arrival.
///
/// An idle thread parks without spinning, and a busy one is not signalled: it takes the next task itself.
pub(crate) struct Worker {
    thread_name: &'static str,
    max_thread_count: usize,
    /// Tests replace it with one whose threads cannot start.
    create_builder: fn() -> thread::Builder,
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
    /// Whether tasks wait for a first thread.
    is_starved: bool,
}

impl Worker {
    pub(crate) fn new(thread_name: &'static str, max_thread_count: usize) -> Self {
        let (queue, mut queues) = (Arc::default(), QUEUES.lock());
        queues.retain(|queue| queue.strong_count() > 0);
        queues.push(Arc::downgrade(&queue));
        Self { thread_name, max_thread_count, create_builder: thread::Builder::new, queue }
    }

    /// Queues `task`, or drops it if the worker is closed.
    pub(crate) fn push_task(&self, task: impl FnOnce() + Send + 'static) {
        let mut state = self.queue.state.lock();
        if state.is_closed {
            return;
        }
        state.tasks.push_back(Box::new(task));
        if !self.queue.task_added.notify_one()
            && state.threads.len() < self.max_thread_count
            && let Err(error) = self.start_thread(&mut state)
            && state.threads.is_empty()
        {
            state.is_starved = true;
            drop(state);
            static WARNING: Once = Once::new();
            WARNING
                .call_once(|| tracing::warn!("cannot start a thread, so the workers share theirs: {error}"));
            self.queue.request_thread();
        }
    }

    /// Starts a thread unless the worker has one, for a caller that would rather not wait for an idle one.
    pub(crate) fn ensure_thread(&self) -> io::Result<()> {
        let mut state = self.queue.state.lock();
        if state.threads.is_empty() { self.start_thread(&mut state) } else { Ok(()) }
    }

    fn start_thread(&self, state: &mut QueueState) -> io::Result<()> {
        let (builder, queue) =
            ((self.create_builder)().name(self.thread_name.into()), Arc::clone(&self.queue));
        state.threads.push(builder.spawn(move || queue.run_tasks())?);
        state.is_starved = false;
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
        state.is_closed && state.tasks.is_empty() && state.threads.iter().all(JoinHandle::is_finished)
    }

    /// Refuses new tasks and waits for the queued ones.
    pub(crate) fn join(&self) {
        self.0.close();
        let mut state = self.0.state.lock();
        let threads = std::mem::take(&mut state.threads);
        let starved_tasks = if state.is_starved { std::mem::take(&mut state.tasks) } else { VecDeque::new() };
        drop(state);
        starved_tasks.into_iter().for_each(|task| task());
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

    fn request_thread(self: &Arc<Self>) {
        let mut starved_queues = STARVED_QUEUES.lock();
        if !starved_queues.iter().any(|queue| Arc::ptr_eq(queue, self)) {
            starved_queues.push_back(self.clone());
        }
        HAS_STARVED_QUEUE.store(true, Ordering::SeqCst);
        drop(starved_queues);
        let queues = Vec::from_iter(QUEUES.lock().iter().filter_map(Weak::upgrade));
        for queue in queues {
            // With the lock, no thread is between its check of the flag and its wait.
            let _state = queue.state.lock();
            queue.task_added.notify_one();
        }
    }

    fn run_tasks(mut self: Arc<Self>) {
        let mut has_moved = false;
        loop {
            let mut state = self.state.lock();
            state.idle_count += 1;
            self.task_added.wait_while(&mut state, |state| {
                state.tasks.is_empty() && !state.is_closed && !HAS_STARVED_QUEUE.load(Ordering::SeqCst)
            });
            state.idle_count -= 1;
            if let Some(task) = state.tasks.pop_front() {
                drop(state);
                task();
            } else if let Some(queue) = move_current_thread(&self, &mut state) {
                drop(state);
                (self, has_moved) = (queue, true);
            } else if state.is_closed {
                let Some(index) = state.find_current_thread().filter(|_| has_moved) else { return };
                let mut spare_state = SPARE_WORKER.queue.state.lock();
                if !spare_state.threads.is_empty() {
                    return;
                }
                spare_state.threads.push(state.threads.swap_remove(index));
                drop(state);
                self = SPARE_WORKER.queue.clone();
            }
        }
    }
}

impl QueueState {
    /// Returns `None` after a `join` has taken the handle, and waits for the end of this thread.
    fn find_current_thread(&self) -> Option<usize> {
        self.threads.iter().position(|handle| handle.thread().id() == thread::current().id())
    }
}

/// Moves the current thread from `source` to the first starved queue, and returns that.
fn move_current_thread(source_queue: &Arc<Queue>, source: &mut QueueState) -> Option<Arc<Queue>> {
    let index = source.find_current_thread()?;
    // A thread waits for this lock with that of its own queue, so the holder must not wait for the lock of a queue.
    let mut starved_queues = STARVED_QUEUES.lock();
    let queue = starved_queues.pop_front()?;
    let mut is_moved = false;
    match queue.state.try_lock() {
        None if Arc::ptr_eq(&queue, source_queue) => {}
        Some(mut target) if target.is_starved && !target.tasks.is_empty() => {
            target.threads.push(source.threads.swap_remove(index));
            (target.is_starved, is_moved) = (false, true);
        }
        Some(_) => {}
        None => starved_queues.push_back(queue.clone()),
    }
    HAS_STARVED_QUEUE.store(!starved_queues.is_empty(), Ordering::SeqCst);
    is_moved.then_some(queue)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    fn create_worker_without_threads() -> Worker {
        let mut worker = Worker::new("starved", 1);
        worker.create_builder = || thread::Builder::new().stack_size(1 << 60);
        worker.ensure_thread().unwrap_err();
        worker
    }

    #[test]
    fn workers_that_cannot_start_a_thread_share_an_idle_one_and_keep_their_order() {
        let donor = Worker::new("donor", 1);
        donor.ensure_thread().unwrap();
        let workers = [(); 3].map(|()| (create_worker_without_threads(), mpsc::channel()));
        for round_index in 0..20 {
            let indices = round_index * 50..(round_index + 1) * 50;
            for index in indices.clone() {
                for (worker, (sender, _)) in &workers {
                    let sender = sender.clone();
                    worker.push_task(move || sender.send(index).unwrap());
                }
            }
            for (_, (_, receiver)) in &workers {
                indices
                    .clone()
                    .for_each(|index| assert_eq!(receiver.recv_timeout(Duration::from_secs(30)), Ok(index)));
            }
        }
    }

    #[test]
    fn moved_thread_outlasts_each_worker_that_it_has_served() {
        let donor = Worker::new("donor", 1);
        donor.ensure_thread().unwrap();
        for _ in 0..3 {
            let (worker, (sender, receiver)) = (create_worker_without_threads(), mpsc::channel());
            worker.push_task(move || sender.send(()).unwrap());
            assert_eq!(receiver.recv_timeout(Duration::from_secs(30)), Ok(()));
            let threads = worker.get_threads();
            drop(worker);
            while !threads.is_finished() {
                thread::yield_now();
            }
        }
    }

    #[test]
    fn join_runs_the_tasks_that_have_no_thread() {
        let (worker, (sender, receiver)) = (create_worker_without_threads(), mpsc::channel());
        worker.push_task(move || sender.send(()).unwrap());
        worker.join();
        assert_eq!(receiver.try_recv(), Ok(()));
    }
}
