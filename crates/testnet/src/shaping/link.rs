//! One direction of a node's access link, which all its connections share.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// The link time of one round over all connections. A saturated sender wakes once in this time.
const ROUND_DURATION_S: f64 = 0.008;
/// A round grows beyond its duration instead of dividing into turns below this size, which would cost more
/// system calls and show the node nothing sooner: it decrypts whole TLS records.
const MIN_SHARED_QUANTUM_BYTES: usize = 16 << 10;
/// The size of a turn on a fast or unlimited link.
const MAX_QUANTUM_BYTES: usize = 256 << 10;
/// A link that has no bytes to carry for longer than this is idle, and accumulates no credit.
const MAX_BUSY_GAP: Duration = Duration::from_millis(3);
/// A busy link makes up for this much timer and scheduling delay, during which a real link would have
/// continued to drain the socket buffers.
const MAX_CATCH_UP: Duration = Duration::from_millis(100);
/// No interval of this length carries more than the rate, catch-up included.
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// Serves its callers in round-robin order at a bounded rate.
#[derive(Default)]
pub(super) struct Link {
    /// tokio's mutex is first in, first out, and each connection waits with one quantum at a time.
    schedule: Mutex<Schedule>,
    waiter_count: AtomicUsize,
}

#[derive(Default)]
struct Schedule {
    /// When the last transmission would have ended without timer and scheduling delay.
    ideal_end: Option<Instant>,
    /// The actual end and the size of each transmission in the last `RATE_WINDOW`.
    history: VecDeque<(Instant, usize)>,
    history_bytes: usize,
}

impl Link {
    /// Returns the most bytes that one call of [`Self::transmit`] should carry. `None` is an unlimited rate.
    pub(super) fn get_quantum_bytes(&self, bytes_per_s: Option<f64>) -> usize {
        let Some(bytes_per_s) = bytes_per_s else { return MAX_QUANTUM_BYTES };
        let round_bytes = (bytes_per_s * ROUND_DURATION_S) as usize;
        let share_bytes = round_bytes / (self.waiter_count.load(Ordering::Relaxed) + 1);
        share_bytes.max(MIN_SHARED_QUANTUM_BYTES).min(round_bytes).clamp(1, MAX_QUANTUM_BYTES)
    }

    /// Returns when the last of `byte_count` bytes has crossed the link.
    pub(super) async fn transmit(&self, byte_count: usize, bytes_per_s: Option<f64>) {
        let Some(bytes_per_s) = bytes_per_s else { return };
        let requested_at = Instant::now();
        let _waiter = Waiter::register(&self.waiter_count);
        let mut schedule = self.schedule.lock().await;
        let end = schedule.reserve_time(requested_at, byte_count, bytes_per_s);
        if end > Instant::now() {
            sleep_until(end).await;
        }
        schedule.history.push_back((Instant::now(), byte_count));
        schedule.history_bytes += byte_count;
    }
}

impl Schedule {
    /// Returns the earliest time at which a transmission may end.
    fn reserve_time(&mut self, requested_at: Instant, byte_count: usize, bytes_per_s: f64) -> Instant {
        let now = Instant::now();
        let is_busy = self.history.back().is_some_and(|&(end, _)| requested_at <= end + MAX_BUSY_GAP);
        let start = self.ideal_end.filter(|_| is_busy).unwrap_or(requested_at).max(now - MAX_CATCH_UP);
        let mut end = start + Duration::from_secs_f64(byte_count as f64 / bytes_per_s);
        self.ideal_end = Some(end);

        while let Some(&(oldest_end, oldest_bytes)) = self.history.front()
            && (oldest_end + RATE_WINDOW <= now || (self.history_bytes + byte_count) as f64 > bytes_per_s)
        {
            end = end.max(oldest_end + RATE_WINDOW);
            self.history.pop_front();
            self.history_bytes -= oldest_bytes;
        }
        end
    }
}

/// Counts a caller of `transmit` until it returns or is cancelled.
struct Waiter<'a>(&'a AtomicUsize);

impl<'a> Waiter<'a> {
    fn register(waiter_count: &'a AtomicUsize) -> Self {
        waiter_count.fetch_add(1, Ordering::Relaxed);
        Self(waiter_count)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}
