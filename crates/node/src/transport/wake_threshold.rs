//! Lets the kernel collect the rest of a payload before it wakes the node.
//!
//! A network delivers a payload in dozens of pieces, and a wake-up and a read for each costs more than
//! decrypting it (journal/transport.md).

use std::io;
use std::os::fd::AsFd;
use std::sync::OnceLock;
use std::task::Context;
use std::time::Duration;

use rustix::io::ioctl_fionread;
use tokio::time::Instant;

use super::rate_limit::Pause;
use super::socket_option::set_integer_option;

/// The longest that a received TLS record waits unread. It bounds the delay of progress reports, and of control
/// frames that pass between the parts of a payload. It doubles while a record of the payload takes longer to arrive.
const MIN_WAKE_DELAY: Duration = Duration::from_millis(50);
const MAX_WAKE_DELAY: Duration = Duration::from_millis(200);

/// The kernel's default: any byte wakes the node.
const MIN_THRESHOLD_BYTES: usize = 1;

/// A socket's `SO_RCVLOWAT`, and when it must be lowered again.
pub(super) struct WakeThreshold {
    threshold_bytes: usize,
    expiry: Pause,
    delay: Duration,
}

impl WakeThreshold {
    pub(super) fn new() -> Self {
        Self { threshold_bytes: MIN_THRESHOLD_BYTES, expiry: Pause::default(), delay: MIN_WAKE_DELAY }
    }

    /// Defers the next wake-up until `byte_count` bytes have arrived. Call it after each read.
    pub(super) fn defer_wake(&mut self, socket: impl AsFd, byte_count: usize) -> io::Result<()> {
        if byte_count == 0 {
            self.delay = MIN_WAKE_DELAY;
        }
        self.set_threshold(socket, byte_count.max(MIN_THRESHOLD_BYTES))
    }

    fn set_threshold(&mut self, socket: impl AsFd, threshold_bytes: usize) -> io::Result<()> {
        self.expiry = Pause::default();
        if threshold_bytes > MIN_THRESHOLD_BYTES {
            self.expiry.extend_until(compute_next_expiry(Instant::now(), self.delay));
        }
        if threshold_bytes != self.threshold_bytes {
            self.threshold_bytes = threshold_bytes;
            let value = threshold_bytes.try_into().map_err(io::Error::other)?;
            set_integer_option(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value)?;
        }
        Ok(())
    }

    /// Lowers the threshold if it has expired, which makes the kernel report the bytes that it holds. Fewer than
    /// `min_bytes` complete no TLS record, so they wait for the next expiry.
    pub(super) fn check_expiry(
        &mut self,
        context: &mut Context<'_>,
        socket: impl AsFd,
        min_bytes: usize,
    ) -> io::Result<()> {
        while self.expiry.poll_end(context).is_ready() {
            if self.threshold_bytes == MIN_THRESHOLD_BYTES
                || ioctl_fionread(&socket)? >= min_bytes.max(1) as u64
            {
                return self.set_threshold(socket, MIN_THRESHOLD_BYTES);
            }
            self.delay = (2 * self.delay).min(MAX_WAKE_DELAY);
            self.expiry.extend_until(compute_next_expiry(Instant::now(), self.delay));
        }
        Ok(())
    }
}

/// Returns the next multiple of `delay` after `now`. All thresholds expire together, so that one
/// wake-up reads from every slow peer.
fn compute_next_expiry(now: Instant, delay: Duration) -> Instant {
    static ORIGIN: OnceLock<Instant> = OnceLock::new();
    let elapsed = now.saturating_duration_since(*ORIGIN.get_or_init(|| now));
    now + delay - Duration::from_nanos_u128(elapsed.as_nanos() % delay.as_nanos())
}
