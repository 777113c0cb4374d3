//! Byte rate limits.
//!
//! A connection transfers first and is charged afterwards: it then pauses until the limit has paid for its
//! bytes and for all that were charged earlier. Busy connections thus take turns in order.
//!
//! Each idle or new connection can overdraw the limit by one turn. Reads therefore also wait while the debt is large.

use std::num::NonZeroU64;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// Unused time is saved up to this much, which absorbs the timer's granularity and short bursts.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// No read starts while the unpaid bytes take longer than this. Below it, an idle connection is read at once.
const MAX_DEBT_DURATION: Duration = Duration::from_secs(5);

/// One turn takes at most this fraction of a second's bytes.
const TURNS_PER_S: u64 = 100;
const MIN_TURN_BYTES: u64 = 2 << 10;

/// A token bucket that can be overdrawn.
pub(super) struct RateLimit {
    /// `None` is no limit.
    bytes_per_s: Option<NonZeroU64>,
    /// When all bytes charged so far are paid for. `None` before the first charge.
    paid_at: Option<Instant>,
    /// The connections that wait for the debt to fall below `MAX_DEBT_DURATION`, in order of arrival.
    waiters: Vec<Waker>,
    /// Ends when the `waiters` are woken.
    debt_pause: Pause,
}

impl RateLimit {
    pub(super) fn new(bytes_per_s: Option<NonZeroU64>) -> Self {
        Self { bytes_per_s, paid_at: None, waiters: Vec::new(), debt_pause: Pause::default() }
    }

    pub(super) fn is_unlimited(&self) -> bool {
        self.bytes_per_s.is_none()
    }

    /// Charges `byte_count` in advance, and returns the bytes that may be read: 0 in debt, and any number without a limit.
    pub(super) fn reserve_bytes(&mut self, byte_count: usize) -> u64 {
        if self.bytes_per_s.is_none() {
            return u64::MAX;
        }
        if self.find_excess_debt_end().is_some() {
            return 0;
        }
        self.charge(byte_count, &mut Pause::default());
        byte_count as u64
    }

    /// Returns `paid_at` if the debt exceeds `MAX_DEBT_DURATION`.
    fn find_excess_debt_end(&self) -> Option<Instant> {
        self.paid_at.filter(|&paid_at| paid_at > Instant::now() + MAX_DEBT_DURATION)
    }

    /// Returns `Pending` while the debt exceeds `MAX_DEBT_DURATION`. [`wake_waiters`](Self::wake_waiters) wakes the caller.
    pub(super) fn poll_credit(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.waiters.is_empty() {
            let Some(paid_at) = self.find_excess_debt_end() else {
                return Poll::Ready(());
            };
            self.debt_pause.extend_until(paid_at - MAX_DEBT_DURATION + BURST_DURATION);
        }
        if !self.waiters.iter().any(|waiter| waiter.data() == context.waker().data()) {
            self.waiters.push(context.waker().clone());
        }
        Poll::Pending
    }

    /// Wakes the waiting connections in order, or else the task of `context` when that is due.
    pub(super) fn wake_waiters(&mut self, context: &mut Context<'_>) {
        if self.debt_pause.poll_end(context).is_ready() {
            self.waiters.drain(..).for_each(Waker::wake);
        }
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

    /// An interval ends only when it is polled.
    pub(super) fn has_ended(&self) -> bool {
        self.0.is_none()
    }

    pub(super) fn poll_end(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some(timer) = &mut self.0 {
            ready!(timer.as_mut().poll(context));
            self.0 = None;
        }
        Poll::Ready(())
    }
}
