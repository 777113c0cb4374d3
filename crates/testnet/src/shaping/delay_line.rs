//! The propagation delay of one connection.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, Sleep, sleep};

use super::TIMER_GRANULARITY;

/// The window of a connection that has delivered nothing recently.
const MIN_WINDOW_BYTES: f64 = (256 << 10) as f64;

/// Holds each chunk for a fixed time. Its timer wakes the node itself, and not the task that fills it.
///
/// Like a TCP window, its capacity follows the bytes delivered in the last round trip: it grows until
/// something else limits the rate, and a slow reader leaves no more than a few round trips of data here.
pub(super) struct DelayLine {
    delay: Duration,
    /// Each chunk with the time at which it is due.
    chunks: VecDeque<(Instant, Bytes)>,
    queued_bytes: usize,
    has_started: bool,
    /// The bytes delivered up to `delivered_at`, decayed with the delay as the time constant.
    recent_bytes: f64,
    delivered_at: Instant,
    timer: Pin<Box<Sleep>>,
    /// The node, while it waits for the first chunk.
    consumer: Option<Waker>,
    /// The task, while it waits for capacity.
    producer: Option<Waker>,
}

impl DelayLine {
    pub(super) fn new(delay: Duration) -> Self {
        Self {
            delay,
            chunks: VecDeque::new(),
            queued_bytes: 0,
            has_started: false,
            recent_bytes: 0.0,
            delivered_at: Instant::now(),
            timer: Box::pin(sleep(delay)),
            consumer: None,
            producer: None,
        }
    }

    pub(super) fn poll_capacity(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let excess_bytes = self.queued_bytes as f64 - MIN_WINDOW_BYTES;
        if excess_bytes < 0.0 || excess_bytes < 2.0 * self.get_recent_bytes(Instant::now()) {
            return Poll::Ready(());
        }
        self.producer = Some(context.waker().clone());
        Poll::Pending
    }

    /// Queues `chunk`. The first one waits twice, for the TCP handshake that loopback completed at once.
    pub(super) fn push_chunk(&mut self, chunk: Bytes) {
        let round_trip_count = if std::mem::replace(&mut self.has_started, true) { 1 } else { 2 };
        let now = Instant::now();
        self.queued_bytes += chunk.len();
        self.chunks.push_back((now + self.delay * round_trip_count, chunk));
        if let Some(consumer) = self.consumer.take()
            && self.poll_due(&mut Context::from_waker(&consumer), now).is_ready()
        {
            consumer.wake();
        }
    }

    /// Removes the oldest chunk once it is due. An empty one ends the stream, and so stays.
    pub(super) fn poll_chunk(&mut self, context: &mut Context<'_>) -> Poll<Bytes> {
        if self.chunks.is_empty() {
            self.consumer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let now = Instant::now();
        self.poll_due(context, now).map(|()| {
            let chunk = self
                .chunks
                .pop_front_if(|(_, chunk)| !chunk.is_empty())
                .map_or(Bytes::new(), |entry| entry.1);
            self.queued_bytes -= chunk.len();
            (self.recent_bytes, self.delivered_at) = (self.get_recent_bytes(now) + chunk.len() as f64, now);
            self.producer.take().into_iter().for_each(Waker::wake);
            chunk
        })
    }

    /// There must be a chunk.
    fn poll_due(&mut self, context: &mut Context<'_>, now: Instant) -> Poll<()> {
        let due_at = self.chunks[0].0;
        if due_at <= now {
            return Poll::Ready(());
        }
        if self.timer.deadline() != due_at {
            self.timer.as_mut().reset(due_at);
        }
        self.timer.as_mut().poll(context)
    }

    fn get_recent_bytes(&self, now: Instant) -> f64 {
        let round_trip_count = (now - self.delivered_at).div_duration_f64(self.delay + TIMER_GRANULARITY);
        self.recent_bytes * (-round_trip_count).exp()
    }
}
