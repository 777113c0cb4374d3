//! Measures the rate at which responses leave this node.

use std::collections::VecDeque;
use std::time::Duration;

/// Low, because the estimate rises within a few responses but an overfull queue drains slowly.
const INITIAL_BYTES_PER_S: f64 = 1e6;

const MIN_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 128;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(4);

/// Added to the measured time, which is zero if responses start and end in one batch of events.
const MIN_BUSY_TIME: Duration = Duration::from_millis(1);

#[derive(Debug)]
struct Sample {
    started_at: Duration,
    finished_at: Duration,
    byte_count: u64,
}

/// The bytes of recent responses, divided by the time during which at least one of them was in progress.
///
/// Idle time, and responses that a client never reads, therefore do not lower the estimate.
#[derive(Debug)]
pub(super) struct UplinkMeter {
    samples: VecDeque<Sample>,
    /// The time up to which discarded samples shared the uplink.
    horizon: Duration,
    bytes_per_s: f64,
}

impl UplinkMeter {
    pub(super) fn new() -> Self {
        Self { samples: VecDeque::new(), horizon: Duration::ZERO, bytes_per_s: INITIAL_BYTES_PER_S }
    }

    pub(super) fn record_response(&mut self, started_at: Duration, now: Duration, byte_count: u64) {
        self.samples.push_back(Sample { started_at, finished_at: now, byte_count });
        while self.samples.len() > MAX_SAMPLE_COUNT
            || (self.samples.len() > MIN_SAMPLE_COUNT && self.samples[0].finished_at + MAX_SAMPLE_AGE < now)
        {
            self.horizon = self.samples[0].finished_at;
            self.samples.pop_front();
        }
        // Samples are ordered by their end, so one reverse pass measures the union of their intervals.
        let (mut busy_time, mut counted_from, mut total_bytes) = (MIN_BUSY_TIME, now, 0);
        for sample in self.samples.iter().rev() {
            let started_at = sample.started_at.max(self.horizon);
            busy_time += sample.finished_at.min(counted_from).saturating_sub(started_at);
            counted_from = counted_from.min(started_at);
            total_bytes += sample.byte_count;
        }
        // One write into an empty socket buffer must not admit seconds of work to a slow uplink.
        self.bytes_per_s = (total_bytes.max(1) as f64 / busy_time.as_secs_f64()).min(self.bytes_per_s * 2.0);
    }

    /// Whether the estimate has left its initial value.
    pub(super) fn is_measured(&self) -> bool {
        !self.samples.is_empty()
    }

    pub(super) fn get_bytes_per_s(&self) -> f64 {
        self.bytes_per_s
    }
}
