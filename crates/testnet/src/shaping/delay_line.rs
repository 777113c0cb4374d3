//! The propagation delay of one connection.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep_until};

use super::TIMER_GRANULARITY;

/// The window of a connection that has delivered nothing recently.
const MIN_WINDOW_BYTES: f64 = (256 << 10) as f64;

/// Holds each chunk for a fixed time.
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
}

impl DelayLine {
    pub(super) fn new(delay: Duration) -> Self {
        let (chunks, delivered_at) = (VecDeque::new(), Instant::now());
        Self { delay, chunks, queued_bytes: 0, has_started: false, recent_bytes: 0.0, delivered_at }
    }

    pub(super) fn has_capacity(&self) -> bool {
        (self.queued_bytes as f64) < MIN_WINDOW_BYTES + 2.0 * self.get_recent_bytes()
    }

    /// Queues `chunk`. The first one waits twice, for the TCP handshake that loopback completed at once.
    pub(super) fn push_chunk(&mut self, chunk: Bytes) {
        let round_trip_count = if std::mem::replace(&mut self.has_started, true) { 1 } else { 2 };
        self.queued_bytes += chunk.len();
        self.chunks.push_back((Instant::now() + self.delay * round_trip_count, chunk));
    }

    /// Returns a future that completes when the oldest chunk is due, and never if there is none.
    pub(super) fn wait_until_due(&self) -> impl Future<Output = ()> + use<> {
        let due_at = self.chunks.front().map(|&(due_at, _)| due_at);
        async move {
            match due_at {
                Some(due_at) if due_at <= Instant::now() => {}
                Some(due_at) => sleep_until(due_at).await,
                None => std::future::pending().await,
            }
        }
    }

    /// Removes the oldest chunk, whether or not it is due.
    pub(super) fn pop_chunk(&mut self) -> Option<Bytes> {
        let (_, chunk) = self.chunks.pop_front()?;
        self.queued_bytes -= chunk.len();
        self.recent_bytes = self.get_recent_bytes() + chunk.len() as f64;
        self.delivered_at = Instant::now();
        Some(chunk)
    }

    fn get_recent_bytes(&self) -> f64 {
        let round_trip_count = self.delivered_at.elapsed().div_duration_f64(self.delay + TIMER_GRANULARITY);
        self.recent_bytes * (-round_trip_count).exp()
    }
}
