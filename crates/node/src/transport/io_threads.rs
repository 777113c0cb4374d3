//! Runs the turns of bulk transfers on other threads, once they would fill the I/O thread (`journal/fast-path.md`).
//!
//! A connection is lent for one turn, and its events return with it, so their order is that of a single thread.

use std::cell::RefCell;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use cistern_protocol::{ConnectionId, Event};
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::connection::{Call, Connection};
use super::counters::TrafficCounters;
use super::receive_buffer::ReceiveBudget;
use super::{ConnectionError, SharedIo};
use crate::worker::Worker;

/// The download rate is measured over this time, so that a burst does not count.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// With this many lent connections for each thread, the I/O thread runs further turns itself.
const MAX_TURNS_PER_THREAD: usize = 4;

thread_local! {
    static THREAD_IO: RefCell<Option<SharedIo>> = const { RefCell::new(None) };
}

/// A connection that has returned from its turn.
pub(super) struct FinishedTurn {
    pub(super) connection: Connection,
    pub(super) events: Vec<Event>,
    pub(super) result: Result<usize, ConnectionError>,
}

pub(super) struct IoThreads {
    worker: Worker,
    thread_count: usize,
    min_bytes_per_s: u64,
    /// The start of the current measurement of the rate, and the bytes downloaded before it.
    measured_since: (Instant, u64),
    is_rate_high: bool,
    /// The calls that wait for each lent connection.
    deferred_calls: FxHashMap<ConnectionId, Vec<Call>>,
    sender: mpsc::UnboundedSender<FinishedTurn>,
    receiver: mpsc::UnboundedReceiver<FinishedTurn>,
}

impl IoThreads {
    /// A thread starts with its first turn, which takes a download of `min_bytes_per_s`.
    pub(super) fn new(thread_count: usize, min_bytes_per_s: u64) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self {
            worker: Worker::new("receive", thread_count),
            thread_count,
            min_bytes_per_s,
            measured_since: (Instant::now(), 0),
            is_rate_high: min_bytes_per_s == 0,
            deferred_calls: FxHashMap::default(),
            sender,
            receiver,
        }
    }

    pub(super) fn get_lent_count(&self) -> usize {
        self.deferred_calls.len()
    }

    /// Drops `call` unless the connection `id` is lent.
    pub(super) fn defer_call(&mut self, id: ConnectionId, call: Call) {
        if let Some(calls) = self.deferred_calls.get_mut(&id) {
            calls.push(call);
        }
    }

    pub(super) fn measure_rate(&mut self, counters: &TrafficCounters) {
        let (start_time, start_bytes) = self.measured_since;
        if self.thread_count > 0
            && let now = Instant::now()
            && now >= start_time + RATE_INTERVAL
        {
            self.measured_since = (now, counters.get_downloaded_bytes());
            let bytes_per_s = (self.measured_since.1 - start_bytes) as f64 / (now - start_time).as_secs_f64();
            self.is_rate_high = bytes_per_s >= self.min_bytes_per_s as f64;
        }
    }

    pub(super) fn has_capacity(&self) -> bool {
        self.is_rate_high
            && self.get_lent_count() < MAX_TURNS_PER_THREAD * self.thread_count
            && self.worker.ensure_thread().is_ok()
    }

    pub(super) fn lend_connection(&mut self, mut connection: Connection, shared: &SharedIo) {
        let (id, runtime, sender) = (connection.id, Handle::current(), self.sender.clone());
        let (budget, counters) = (shared.receive_budget.clone(), shared.counters.clone());
        self.worker.push_task(move || {
            // The timers of the connection belong to the runtime.
            let (_guard, mut events) = (runtime.enter(), Vec::new());
            let result = run_turn(&mut connection, budget, counters, &mut events);
            _ = sender.send(FinishedTurn { connection, events, result });
        });
        self.deferred_calls.insert(id, Vec::new());
    }

    /// Returns the next connection whose turn has ended, and the calls that have waited for it.
    pub(super) fn poll_turn(&mut self, context: &mut Context<'_>) -> Option<(FinishedTurn, Vec<Call>)> {
        if self.deferred_calls.is_empty() {
            return None;
        }
        let Poll::Ready(Some(turn)) = self.receiver.poll_recv(context) else { return None };
        let calls = self.deferred_calls.remove(&turn.connection.id).unwrap_or_default();
        Some((turn, calls))
    }

    /// Waits for the lent connections, and closes them.
    pub(super) async fn close_connections(&mut self) {
        for _ in self.deferred_calls.drain() {
            self.receiver.recv().await;
        }
    }
}

fn run_turn(
    connection: &mut Connection,
    budget: ReceiveBudget,
    counters: Arc<TrafficCounters>,
    events: &mut Vec<Event>,
) -> Result<usize, ConnectionError> {
    let mut shared = THREAD_IO.take().map_or_else(|| SharedIo::new(budget, counters), Ok)?;
    let result = connection.run_turn(&mut shared, events);
    THREAD_IO.set(Some(shared));
    result
}
