//! Estimates of the local downlink, from which the request window and all deadlines follow.

use std::time::Duration;

/// The time constant of the current receive rate.
const RATE_TIME_CONSTANT_S: f64 = 0.25;
/// The time constant with which the peak rate is forgotten.
const PEAK_TIME_CONSTANT_S: f64 = 5.0;
/// Below this rate the link counts as idle, so that a few slow senders do not extend deadlines.
const IDLE_BYTES_PER_S: f64 = 8_000.0;
/// The window before any measurement, and the amount by which the window always exceeds the estimate.
const MIN_WINDOW_BYTES: f64 = (2 << 20) as f64;
/// The window that a fast link gets however short its latency is.
const FAST_LINK_WINDOW_BYTES: f64 = (16 << 20) as f64;
/// Its replacement where the CPU limits the rate. Responses wait for the CPU, and more would leave its cache.
const CPU_BOUND_WINDOW_BYTES: f64 = (4 << 20) as f64;
/// Above this rate (2 Gbit/s), the CPU cost of a request matters more than the differences among peers.
const CPU_BOUND_BYTES_PER_S: f64 = 250e6;
/// The window never holds more than this much transfer time, which bounds the queues at servers.
const MAX_WINDOW_S: f64 = 1.0;
/// The window as a multiple of the bandwidth-delay product.
const WINDOW_GAIN: f64 = 3.0;
/// The assumed cost of a request before any measurement: one second for 256 KiB.
const INITIAL_SECONDS_PER_BYTE: f64 = 1.0 / (256 << 10) as f64;
const BACKOFF_FACTOR: f64 = 1.1;
const MAX_BACKOFF_SECONDS_PER_BYTE: f64 = 8.0 * INITIAL_SECONDS_PER_BYTE;

/// The size that a request counts as in timing. A small one costs a round trip whatever its size.
pub(super) fn get_timed_bytes(byte_count: u64) -> f64 {
    byte_count.max(32 << 10) as f64
}

/// A moving geometric mean. Like a median, it is not dominated by a few very slow samples.
#[derive(Debug)]
struct GeometricMean {
    value: f64,
    sample_count: u32,
}

impl GeometricMean {
    const SAMPLE_SPAN: u32 = 32;

    fn add_sample(&mut self, sample: f64) {
        self.sample_count = (self.sample_count + 1).min(Self::SAMPLE_SPAN);
        self.value *= (sample / self.value).powf(1.0 / f64::from(self.sample_count));
    }
}

#[derive(Debug)]
pub(crate) struct Link {
    updated_at: Duration,
    bytes_per_s: f64,
    peak_bytes_per_s: f64,
    /// Request latency per byte as observed, queues included.
    seconds_per_byte: GeometricMean,
    /// The lowest latency per byte of each peer in use, which approximates empty queues.
    unloaded_seconds_per_byte: GeometricMean,
}

impl Link {
    pub(crate) fn new(now: Duration) -> Self {
        let create_mean = || GeometricMean { value: INITIAL_SECONDS_PER_BYTE, sample_count: 1 };
        Self {
            updated_at: now,
            bytes_per_s: 0.0,
            peak_bytes_per_s: 0.0,
            seconds_per_byte: create_mean(),
            unloaded_seconds_per_byte: create_mean(),
        }
    }

    pub(crate) fn add_received_bytes(&mut self, now: Duration, byte_count: u64) {
        let elapsed_s = now.saturating_sub(self.updated_at).as_secs_f64();
        self.updated_at = now;
        self.bytes_per_s *= (-elapsed_s / RATE_TIME_CONSTANT_S).exp();
        self.bytes_per_s += byte_count as f64 / RATE_TIME_CONSTANT_S;
        self.peak_bytes_per_s *= (-elapsed_s / PEAK_TIME_CONSTANT_S).exp();
        self.peak_bytes_per_s = self.peak_bytes_per_s.max(self.bytes_per_s);
    }

    pub(crate) fn add_latency_sample(&mut self, seconds_per_byte: f64, peer_min_seconds_per_byte: f64) {
        self.seconds_per_byte.add_sample(seconds_per_byte);
        self.unloaded_seconds_per_byte.add_sample(peer_min_seconds_per_byte);
    }

    /// Extends the deadlines if no byte has arrived since an overdue request was sent. The cause may then
    /// be the local link, and repeating the requests at other peers would only add to its load.
    pub(crate) fn back_off(&mut self, sent_at: Duration) {
        if self.updated_at <= sent_at {
            let mean = &mut self.seconds_per_byte.value;
            *mean = mean.max((*mean * BACKOFF_FACTOR).min(MAX_BACKOFF_SECONDS_PER_BYTE));
        }
    }

    /// How many bytes to keep requested when each request has `request_bytes`.
    pub(crate) fn get_window_bytes(&self, request_bytes: u64) -> u64 {
        let delay_bytes = WINDOW_GAIN * self.peak_bytes_per_s * self.get_unloaded_latency_s(request_bytes);
        let queue_bytes = self.peak_bytes_per_s * MAX_WINDOW_S;
        let floor_bytes = if self.is_cpu_bound() { CPU_BOUND_WINDOW_BYTES } else { FAST_LINK_WINDOW_BYTES };
        (MIN_WINDOW_BYTES + delay_bytes.max(floor_bytes).min(queue_bytes)) as u64
    }

    /// Whether the link is fast enough to schedule requests for their CPU cost (journal/fast-path.md).
    pub(crate) fn is_cpu_bound(&self) -> bool {
        self.peak_bytes_per_s > CPU_BOUND_BYTES_PER_S
    }

    pub(super) fn get_unloaded_latency_s(&self, request_bytes: u64) -> f64 {
        self.unloaded_seconds_per_byte.value * get_timed_bytes(request_bytes)
    }

    /// Whether the link now carries much less than it recently did.
    pub(crate) fn is_underused(&self, now: Duration) -> bool {
        let elapsed_s = now.saturating_sub(self.updated_at).as_secs_f64();
        self.bytes_per_s * (-elapsed_s / RATE_TIME_CONSTANT_S).exp() < self.peak_bytes_per_s / 2.0
    }

    /// The time that the link needs for `byte_count` bytes; zero while its rate is unknown.
    pub(crate) fn get_transfer_time_s(&self, byte_count: u64) -> f64 {
        if self.peak_bytes_per_s < IDLE_BYTES_PER_S { 0.0 } else { byte_count as f64 / self.peak_bytes_per_s }
    }

    /// The latency to expect of a typical peer while `receiving_bytes` share the link.
    ///
    /// On a slow local link the second term dominates, so that no peer is blamed for it.
    pub(crate) fn get_typical_latency_s(&self, request_bytes: u64, receiving_bytes: u64) -> f64 {
        let observed_s = self.seconds_per_byte.value * get_timed_bytes(request_bytes);
        observed_s.max(self.get_transfer_time_s(receiving_bytes))
    }
}
