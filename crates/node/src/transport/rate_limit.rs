//! Byte rate limits.
//!
//! A connection transfers first and is charged afterwards: it then pauses until the limit has paid for its
//! bytes and for all that were charged earlier. Busy connections thus take turns in order.

use std::num::NonZeroU64;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// Unused time is saved up to this much, which absorbs the timer's granularity and short bursts.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// One turn takes at most this fraction of a second's bytes.
const TURNS_PER_S: u64 = 100;
const MIN_TURN_BYTES: u64 = 2 << 10;

/// A token bucket that can be overdrawn.
pub(super) struct RateLimit {
    /// `None` is no limit.
    bytes_per_s: Option<NonZeroU64>,
    /// When all bytes charged so far are paid for. `None` before the first charge.
    paid_at: Option<Instant>,
}

impl RateLimit {
    pub(super) fn new(bytes_per_s: Option<NonZeroU64>) -> Self {
        Self { bytes_per_s, paid_at: None }
    }

    /// Reduces `byte_count` to what one connection may transfer before it is charged.
    pub(super) fn clamp_to_turn(&self, byte_count: usize) -> usize {
        let turn_bytes =
            self.bytes_per_s.map_or(u64::MAX, |rate| (rate.get() / TURNS_PER_S).max(MIN_TURN_BYTES));
        turn_bytes.min(byte_count as u64) as usize
    }

    /// Charges `byte_count`, and extends `pause` if that overdraws the bucket.
    pub(super) fn charge(&mut self, byte_count: usize, pause: &mut Pause) {
        let Some(rate) = self.bytes_per_s.filter(|_| byte_count > 0) else { return };
        let now = Instant::now();
        let cost = Duration::from_secs_f64(byte_count as f64 / rate.get() as f64);
        let paid_at = self.paid_at.map_or(now, |paid_at| paid_at.max(now)) + cost;
        self.paid_at = Some(paid_at);
        if paid_at > now + BURST_DURATION {
            pause.extend_until(paid_at - BURST_DURATION);
        }
    }
}

/// An interval in which something must wait. The default has ended.
#[derive(Default)]
pub(super) struct Pause(Option<Pin<Box<Sleep>>>);

impl Pause {
    pub(super) fn extend_until(&mut self, end: Instant) {
        if self.0.as_ref().is_none_or(|timer| timer.deadline() < end) {
            self.0 = Some(Box::pin(sleep_until(end)));
        }
    }

    pub(super) fn poll_end(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some(timer) = &mut self.0 {
            ready!(timer.as_mut().poll(context));
            self.0 = None;
        }
        Poll::Ready(())
    }
}
