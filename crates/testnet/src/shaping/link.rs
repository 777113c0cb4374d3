//! One direction of a node's access link, which all its connections share.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::TIMER_GRANULARITY;

/// The link time of one round over all connections. Each turn wakes both ends, so shorter rounds cost CPU time
/// (journal/link-shaping.md).
const ROUND_DURATION_S: f64 = 0.025;
/// A round grows beyond its duration instead of dividing into turns below this size.
const MIN_SHARED_QUANTUM_BYTES: usize = 48 << 10;
/// A message of one packet takes no turn, as a real link sends it between the packets of other connections.
pub(super) const MAX_PACKET_BYTES: usize = 1500;
/// The size of a turn on a fast or unlimited link.
pub(super) const MAX_QUANTUM_BYTES: usize = 256 << 10;
/// A link that has no bytes to carry for longer than this is idle, and accumulates no credit.
const MAX_BUSY_GAP: Duration = Duration::from_millis(3);
/// A busy link makes up for this much timer and scheduling delay, during which a real link would have
/// continued to drain the socket buffers.
const MAX_CATCH_UP: Duration = Duration::from_millis(100);
/// Between the ends of two turns that are this far apart, the link carries at most its rate, catch-up included.
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// Serves its callers in round-robin order at a bounded rate.
#[derive(Default)]
pub(super) struct Link {
    /// tokio's mutex is first in, first out, and each connection waits with one quantum at a time.
    schedule: Mutex<Schedule>,
    waiter_count: AtomicUsize,
    /// The bytes that have passed without a turn, and that the next turn pays for. They take less time than a
    /// timer can wait.
    debt_bytes: AtomicUsize,
}

#[derive(Default)]
struct Schedule {
    /// When the last transmission would have ended without timer and scheduling delay.
    ideal_end: Option<Instant>,
    /// The link time of all turns so far.
    busy_time: Duration,
    /// The actual end of each turn in the last `RATE_WINDOW`, with `busy_time` as of then.
    history: VecDeque<(Instant, Duration)>,
}

impl Link {
    /// Returns the most bytes that one call of [`Self::transmit`] should carry. `None` is an unlimited rate.
    pub(super) fn get_quantum_bytes(&self, bytes_per_s: Option<f64>) -> usize {
        let Some(bytes_per_s) = bytes_per_s else { return MAX_QUANTUM_BYTES };
        let round_bytes = (bytes_per_s * ROUND_DURATION_S) as usize;
        let share_bytes = round_bytes / (self.waiter_count.load(Ordering::Relaxed) + 1);
        share_bytes.max(MIN_SHARED_QUANTUM_BYTES).min(round_bytes).clamp(1, MAX_QUANTUM_BYTES)
    }

    /// Lets a whole message of `byte_count` bytes pass at once if it is small enough, and returns whether it did.
    pub(super) fn pass_packet(&self, byte_count: usize, bytes_per_s: Option<f64>) -> bool {
        let Some(bytes_per_s) = bytes_per_s else { return true };
        let max_debt_bytes = (bytes_per_s * TIMER_GRANULARITY.as_secs_f64()) as usize;
        let add_debt = |debt_bytes| Some(debt_bytes + byte_count).filter(|&sum| sum <= max_debt_bytes);
        byte_count <= MAX_PACKET_BYTES
            && self.debt_bytes.try_update(Ordering::Relaxed, Ordering::Relaxed, add_debt).is_ok()
    }

    /// Returns when the last of `byte_count` bytes has crossed the link.
    pub(super) async fn transmit(&self, byte_count: usize, bytes_per_s: Option<f64>) {
        let Some(bytes_per_s) = bytes_per_s else { return };
        let requested_at = Instant::now();
        let _waiter = Waiter::register(&self.waiter_count);
        let mut schedule = self.schedule.lock().await;
        let byte_count = byte_count + self.debt_bytes.swap(0, Ordering::Relaxed);
        let link_time = Duration::from_secs_f64(byte_count as f64 / bytes_per_s);
        let end = schedule.reserve_time(requested_at, link_time);
        if end > Instant::now() {
            sleep_until(end).await;
        }
        schedule.record_turn(link_time);
    }
}

impl Schedule {
    /// Returns the earliest time at which a turn of `link_time` may end.
    fn reserve_time(&mut self, requested_at: Instant, link_time: Duration) -> Instant {
        let now = Instant::now();
        let is_busy = self.history.back().is_some_and(|&(end, _)| requested_at <= end + MAX_BUSY_GAP);
        let start = self.ideal_end.filter(|_| is_busy).unwrap_or(requested_at).max(now - MAX_CATCH_UP);
        let mut end = start + link_time;
        self.ideal_end = Some(end);

        for &(earlier_end, earlier_busy_time) in &self.history {
            if earlier_end + RATE_WINDOW > end.max(now) + TIMER_GRANULARITY {
                break;
            }
            end = end.max(earlier_end + (self.busy_time + link_time - earlier_busy_time));
        }
        end
    }

    fn record_turn(&mut self, link_time: Duration) {
        let now = Instant::now();
        self.busy_time += link_time;
        self.history.push_back((now, self.busy_time));
        while self.history.pop_front_if(|&mut (end, _)| end + RATE_WINDOW + TIMER_GRANULARITY < now).is_some()
        {
        }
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
