//! How many bytes to keep requested from all peers together.
//!
//! Latency cannot tell many slow senders from one full local link, but the total rate can: on a full link it stays
//! at its peak, whatever the load. So a full window is doubled on trial, and the trial is undone if it finds that.

use std::time::Duration;

/// The window never holds fewer droplets than this.
const MIN_DROPLET_COUNT: f64 = 32.0;
/// A rate within this range of multiples of the recent peak equals it, given the noise of one round.
const PLATEAU_RATIOS: std::ops::Range<f64> = 0.8..1.04;
/// The rounds between two trials while the rate is at its peak.
const TRIAL_INTERVAL_ROUNDS: u32 = 8;
const AVERAGE_ROUND_COUNT: f64 = 4.0;
const PEAK_ROUND_COUNT: usize = 16;
const MIN_ROUND_S: f64 = 0.2;
/// A round on a slow link is extended, by a bounded factor, until this many bytes have arrived.
const MIN_ROUND_BYTES: f64 = 1e6;
const MAX_ROUND_FACTOR: f64 = 10.0;

/// What the engine knows of the link at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct LinkSample {
    pub(super) time_s: f64,
    pub(super) load_bytes: f64,
    pub(super) round_trip_s: f64,
}

#[derive(Debug, Default)]
pub(super) struct LinkWindow {
    window_bytes: f64,
    min_window_bytes: f64,
    /// Whether the window is doubled on trial.
    is_trial: bool,
    /// Whether the load filled the window at the end of the last round.
    pub(super) is_full: bool,
    /// The rate and the moving average at the end of each of the last rounds, newest first.
    recent_rates: [(f64, f64); PEAK_ROUND_COUNT],
    /// The window at the last trial that found the link full, and the peak rate with that window.
    full_link: Option<(f64, f64)>,
    round_count: u32,
    /// A round starts once the last change of the window has reached the peers.
    round_start_s: f64,
    round_bytes: f64,
    updated_at_s: f64,
    /// The bytes received since `updated_at_s`.
    new_bytes: f64,
    /// A moving average over a few rounds.
    bytes_per_s: f64,
    /// The highest such average, which is the known capacity of the link.
    max_bytes_per_s: f64,
}

impl LinkWindow {
    pub(super) fn new(now: Duration, droplet_bytes: u64) -> Self {
        let (window_bytes, now_s) = (MIN_DROPLET_COUNT * droplet_bytes as f64, now.as_secs_f64());
        Self {
            window_bytes,
            min_window_bytes: window_bytes,
            round_start_s: now_s,
            updated_at_s: now_s,
            ..Self::default()
        }
    }

    pub(super) fn get_window_bytes(&self) -> f64 {
        if self.is_trial { 2.0 * self.window_bytes } else { self.window_bytes }
    }

    pub(super) fn get_bytes_per_s(&self) -> f64 {
        self.bytes_per_s
    }

    /// The time by which `byte_count` further bytes delay the others, which is none on a link that is half idle.
    pub(super) fn estimate_delay_s(&self, byte_count: f64) -> f64 {
        if 2.0 * self.bytes_per_s > self.max_bytes_per_s { byte_count / self.max_bytes_per_s } else { 0.0 }
    }

    pub(super) fn add_received_bytes(&mut self, byte_count: u64) {
        self.new_bytes += byte_count as f64;
    }

    pub(super) fn update(&mut self, sample: LinkSample) {
        let previous_s = std::mem::replace(&mut self.updated_at_s, sample.time_s);
        let (new_bytes, round_s) =
            (std::mem::take(&mut self.new_bytes), sample.round_trip_s.max(MIN_ROUND_S));
        let average_s = AVERAGE_ROUND_COUNT * round_s;
        self.bytes_per_s =
            (self.bytes_per_s * average_s + new_bytes) / (average_s + sample.time_s - previous_s);
        self.max_bytes_per_s = self.max_bytes_per_s.max(self.bytes_per_s);
        // Twice the bandwidth-delay product needs no trial, and doubles the rate in each round trip.
        self.window_bytes =
            self.window_bytes.max(self.min_window_bytes / 2.0 + 2.0 * sample.round_trip_s * self.bytes_per_s);
        if previous_s < self.round_start_s {
            return self.round_start_s = self.round_start_s.max(sample.time_s);
        }
        self.round_bytes += new_bytes;
        let elapsed_s = sample.time_s - self.round_start_s;
        if elapsed_s >= round_s
            && (self.round_bytes >= MIN_ROUND_BYTES || elapsed_s >= MAX_ROUND_FACTOR * round_s)
        {
            self.finish_round(self.round_bytes / elapsed_s, sample.load_bytes);
            (self.round_start_s, self.round_bytes) = (sample.time_s + 1.5 * sample.round_trip_s, 0.0);
        }
    }

    fn finish_round(&mut self, bytes_per_s: f64, load_bytes: f64) {
        let (peak, peak_average) = self
            .recent_rates
            .iter()
            .fold((1.0, 1.0), |peaks, rates| (rates.0.max(peaks.0), rates.1.max(peaks.1)));
        self.recent_rates.rotate_right(1);
        self.recent_rates[0] = (bytes_per_s, self.bytes_per_s);
        // A larger window slows every response on a full link, so few end in the next round. Only the average
        // shows a real drop.
        let is_plateau = self.bytes_per_s >= PLATEAU_RATIOS.start * peak_average
            && bytes_per_s < PLATEAU_RATIOS.end * peak;
        match self.full_link {
            _ if !is_plateau => self.window_bytes = self.get_window_bytes(),
            // Growth that only led back to the same rate was caused by noise or by a pause of the link.
            Some((window_bytes, earlier_peak))
                if window_bytes < self.window_bytes && peak_average < PLATEAU_RATIOS.end * earlier_peak =>
            {
                (self.window_bytes, self.full_link) = (window_bytes, None);
            }
            None if !self.is_trial => {}
            _ => self.full_link = Some((self.window_bytes, peak)),
        }
        // A window that is not used says nothing about the link (RFC 7661).
        self.window_bytes = self.window_bytes.min(4.0 * load_bytes).max(self.min_window_bytes);
        self.round_count += 1;
        self.is_full = load_bytes > 0.8 * self.window_bytes;
        self.is_trial =
            self.is_full && (!is_plateau || self.round_count.is_multiple_of(TRIAL_INTERVAL_ROUNDS));
    }
}
