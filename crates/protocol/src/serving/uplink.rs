//! How many bytes of responses may be under way, from the queueing delay that they meet (as in RFC 6817).
//!
//! A delay on the way to one client may be that client's. So only the least recent delay counts as the uplink's.

use std::collections::VecDeque;
use std::time::Duration;

/// The unsent bytes that a socket takes. A response that has left the driver counts as at most this many.
pub(super) const SOCKET_BUFFER_BYTES: u64 = 64 << 10;
/// The next response always starts while the end of the previous one is in its socket.
const MIN_WINDOW_BYTES: f64 = (SOCKET_BUFFER_BYTES + 1) as f64;
/// Bounds the memory in responses that are under way.
const MAX_WINDOW_BYTES: f64 = (16 << 20) as f64;
const TARGET_DELAY_S: f64 = 0.16;
/// Slow clients cannot extend the timeout beyond what this delay gives.
const MAX_DELAY_S: f64 = 1.5;
const MIN_SAMPLE_BYTES: f64 = (32 << 10) as f64;
/// The number of samples of which the least counts.
const FILTER_SAMPLE_COUNT: usize = 4;

#[derive(Debug)]
pub(super) struct UplinkWindow {
    window_bytes: f64,
    delays_s: VecDeque<f64>,
    /// The bytes of the sample that is being collected, and their sum weighted by delay.
    partial_sample: (f64, f64),
}

impl UplinkWindow {
    pub(super) fn new() -> Self {
        Self { window_bytes: MIN_WINDOW_BYTES * 2.0, delays_s: VecDeque::new(), partial_sample: (0.0, 0.0) }
    }

    pub(super) fn get_window_bytes(&self) -> u64 {
        self.window_bytes as u64
    }

    /// The time after which a response of `byte_count` bytes is delayed by its client, and not by the uplink.
    pub(super) fn get_timeout(&self, byte_count: u64) -> Duration {
        let buffer_count = byte_count.div_ceil(SOCKET_BUFFER_BYTES) as f64;
        Duration::from_secs_f64(
            2.0 * TARGET_DELAY_S + 2.0 * self.get_delay_s().min(MAX_DELAY_S) * buffer_count,
        )
    }

    /// Records that the last bytes of `byte_count` took `delay_s` beyond the client's least round trip.
    pub(super) fn add_sample(&mut self, delay_s: f64, byte_count: u64) {
        // A small response may pass the queue, so it counts in proportion to its size.
        self.partial_sample.0 += byte_count as f64;
        self.partial_sample.1 += byte_count as f64 * delay_s;
        if self.partial_sample.0 < MIN_SAMPLE_BYTES {
            return;
        }
        let (sample_bytes, weighted_delay_s) = std::mem::take(&mut self.partial_sample);
        self.delays_s.push_front(weighted_delay_s / sample_bytes);
        self.delays_s.truncate(FILTER_SAMPLE_COUNT);
        let error = (1.0 - self.get_delay_s() / TARGET_DELAY_S).max(-0.5);
        self.window_bytes =
            (self.window_bytes + error * sample_bytes).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    fn get_delay_s(&self) -> f64 {
        self.delays_s.iter().copied().reduce(f64::min).unwrap_or(3.0 * TARGET_DELAY_S)
    }
}
