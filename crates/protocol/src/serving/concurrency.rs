//! Finds how many droplets must be in progress at once to fill the uplink.
//!
//! A low measured rate has two possible causes: a slow uplink, or clients that read slowly. Only a change of
//! concurrency tells them apart. On a full uplink the time of a response follows the concurrency; with slow
//! clients it does not, and more of them can be served at no cost.

use std::time::Duration;

const MIN_LIMIT: usize = 2;
const MAX_LIMIT: usize = 48;

/// The responses that one trial measures, for each unit of the limit.
const SAMPLES_PER_SLOT: usize = 2;

/// A limit that is raised or lowered by half after each trial.
#[derive(Debug)]
pub(super) struct ConcurrencyTuner {
    limit: usize,
    /// The limit and the mean response time of the previous trial.
    previous: Option<(usize, Duration)>,
    trial_started_at: Duration,
    sample_count: usize,
    total_time: Duration,
    has_limit_delayed: bool,
}

impl ConcurrencyTuner {
    pub(super) fn new() -> Self {
        Self::start_trial(Duration::ZERO, MIN_LIMIT, None)
    }

    pub(super) fn get_limit(&self) -> usize {
        self.limit
    }

    /// Notes that a request had to wait for capacity.
    pub(super) fn note_delay(&mut self) {
        self.has_limit_delayed = true;
    }

    pub(super) fn record_response(&mut self, started_at: Duration, now: Duration) {
        if started_at < self.trial_started_at {
            return;
        }
        self.sample_count += 1;
        self.total_time += now - started_at;
        if self.sample_count < self.limit * SAMPLES_PER_SLOT {
            return;
        }
        let mean_time = self.total_time / self.sample_count as u32;
        // The threshold is the geometric mean of an unchanged and a proportional response time.
        let is_uplink_full = self.previous.is_some_and(|(previous_limit, previous_time)| {
            let threshold = previous_time.mul_f64((self.limit as f64 / previous_limit as f64).sqrt());
            (self.limit > previous_limit && mean_time > threshold)
                || (self.limit < previous_limit && mean_time < threshold)
        });
        let limit = if is_uplink_full || !self.has_limit_delayed {
            self.limit * 2 / 3
        } else {
            (self.limit * 3).div_ceil(2)
        };
        let previous = self.has_limit_delayed.then_some((self.limit, mean_time));
        *self = Self::start_trial(now, limit.clamp(MIN_LIMIT, MAX_LIMIT), previous);
    }

    fn start_trial(now: Duration, limit: usize, previous: Option<(usize, Duration)>) -> Self {
        Self {
            limit,
            previous,
            trial_started_at: now,
            sample_count: 0,
            total_time: Duration::ZERO,
            has_limit_delayed: false,
        }
    }
}
