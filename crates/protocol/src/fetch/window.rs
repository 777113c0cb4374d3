//! How many bytes to keep requested from all peers together.
//!
//! Latency cannot tell many slow senders from one full local link, but the total rate can: on a full link it stays
//! the same, whatever the load. So the window is twice the load that reached the highest rate. It doubles while the
//! rate follows, and stops one doubling after the link is full.
//!
//! On a very slow link even the least window divides the rate among so many responses that they time out. A cap on
//! their number then overrides the window.

use std::num::NonZeroU64;
use std::time::Duration;

/// The window never holds fewer droplets or bytes than this, unless it is capped.
const MIN_DROPLET_COUNT: f64 = 32.0;
const MIN_WINDOW_BYTES: f64 = 4e6;
/// The cap leaves each response this rate, which completes a TLS record in 8 s. It is at least `MIN_CAPPED_COUNT`.
pub(super) const MIN_RESPONSE_BYTES_PER_S: f64 = 2000.0;
const MIN_CAPPED_COUNT: f64 = 2.0;
/// The cap follows the download limit, and also the measured rate while a typical droplet takes longer than this.
/// A low rate alone is no evidence, since dripping liars cause it too.
const MAX_UNCAPPED_LATENCY_S: f64 = 60.0;
/// The time constant of that rate.
const MEAN_RATE_TIME_S: f64 = 10.0;
/// No request is sent while the download limit needs this long for the bytes that it has let pass, unless they are few.
const MAX_DEBT_S: f64 = 0.15;
const MIN_DEBT_BYTES: f64 = 1e6;
const WINDOW_GAIN: f64 = 2.0;
/// The load grows by at most this power of the growth of the rate, so noise in the rate adds little to it.
const GROWTH_EXPONENT: i32 = 2;
/// The estimate expires after a round with a full window and below this fraction of its rate.
const EXPIRY_FRACTION: f64 = 0.85;
/// Any other round multiplies its load by this, since less may be enough, unless the load arrives within this time.
const LOAD_DECAY_FACTOR: f64 = 0.92;
const MIN_DECAYED_TIME_S: f64 = 0.4;
/// A window counts as full above this fraction of its size, and a round above this fraction of its time.
const FULL_FRACTION: f64 = 0.8;
/// A round lasts this many round trips, or one if its rate exceeds the estimate by `CLEAR_GROWTH_FACTOR`.
const ROUND_TRIPS_PER_ROUND: f64 = 4.0;
const CLEAR_GROWTH_FACTOR: f64 = 1.25;
/// Packet loss delivers bytes in bursts, so a round also lasts as long as a request does, up to this time.
const MAX_LONG_ROUND_S: f64 = 3.0;
const MIN_ROUND_TRIP_S: f64 = 0.2;
/// A round on a slow link is extended, up to `MAX_ROUND_S`, until this many bytes have arrived.
const MIN_ROUND_BYTES: f64 = 1e6;
const MAX_ROUND_S: f64 = 2.0;
/// This fraction of the capacity is assumed to be attainable at any time.
const ATTAINABLE_FRACTION: f64 = 0.4;
/// A full link delays no response more than this many times as long as another.
const MAX_UNFAIRNESS: f64 = 15.0;

/// What the engine knows of the link at one moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct LinkSample {
    pub(super) time_s: f64,
    pub(super) load_bytes: f64,
    pub(super) round_trip_s: f64,
    /// The time of one droplet from the median of several address groups.
    pub(super) droplet_latency_s: f64,
}

/// The highest recent rate, and the requested bytes that it takes.
#[derive(Clone, Copy, Debug, Default)]
struct Capacity {
    bytes_per_s: f64,
    load_bytes: f64,
}

/// One measurement of the rate.
#[derive(Debug, Default)]
struct Round {
    elapsed_s: f64,
    received_bytes: f64,
    max_load_bytes: f64,
    /// The time for which the window was full.
    full_s: f64,
}

#[derive(Debug, Default)]
pub(super) struct LinkWindow {
    capacity: Capacity,
    round: Round,
    window_bytes: f64,
    min_window_bytes: f64,
    droplet_bytes: f64,
    /// The download limit; infinite if there is none.
    limit_bytes_per_s: f64,
    /// The rate from which the cap is computed; infinite if there is no cap.
    cap_bytes_per_s: f64,
    /// A moving average over `MEAN_RATE_TIME_S`.
    mean_bytes_per_s: f64,
    /// Whether the load has filled the window within the last round trip.
    pub(super) is_full: bool,
    full_until_s: f64,
    /// When the newest request was sent that has delivered a droplet's size.
    pub(super) last_delivered_request_s: f64,
    updated_at_s: f64,
    /// The received bytes that no update has counted yet.
    new_bytes: f64,
    /// A moving average over one round.
    bytes_per_s: f64,
}

impl LinkWindow {
    pub(super) fn new(now: Duration, droplet_bytes: u64, limit_bytes_per_s: Option<NonZeroU64>) -> Self {
        let limit_bytes_per_s = limit_bytes_per_s.map_or(f64::INFINITY, |limit| limit.get() as f64);
        let window_bytes = MIN_WINDOW_BYTES.max(MIN_DROPLET_COUNT * droplet_bytes as f64);
        Self {
            window_bytes,
            min_window_bytes: window_bytes,
            droplet_bytes: droplet_bytes as f64,
            limit_bytes_per_s,
            cap_bytes_per_s: limit_bytes_per_s,
            updated_at_s: now.as_secs_f64(),
            last_delivered_request_s: f64::NEG_INFINITY,
            ..Self::default()
        }
    }

    pub(super) fn get_window_bytes(&self) -> f64 {
        self.window_bytes.min(self.get_max_response_count() * self.droplet_bytes)
    }

    /// Whether the download limit pauses the connections that it has read. A response on one of them would look late
    /// beside that of an idle peer, and could not be cancelled.
    pub(super) fn is_overdrawn(&self) -> bool {
        self.new_bytes > MIN_DEBT_BYTES.max(MAX_DEBT_S * self.limit_bytes_per_s)
    }

    /// Whether the cap follows the measured rate.
    pub(super) fn is_rate_capped(&self) -> bool {
        self.cap_bytes_per_s < self.limit_bytes_per_s
    }

    /// The cap on concurrent responses.
    pub(super) fn get_max_response_count(&self) -> f64 {
        MIN_CAPPED_COUNT.max(self.cap_bytes_per_s / MIN_RESPONSE_BYTES_PER_S)
    }

    pub(super) fn get_bytes_per_s(&self) -> f64 {
        self.bytes_per_s
    }

    /// The rate to expect from good peers. The last requests of an epoch set the current rate themselves.
    pub(super) fn estimate_attainable_bytes_per_s(&self) -> f64 {
        self.bytes_per_s.max(ATTAINABLE_FRACTION * self.capacity.bytes_per_s).max(1.0)
    }

    /// The time by which `byte_count` further bytes delay the others, which is none on a link that is half idle.
    pub(super) fn estimate_delay_s(&self, byte_count: f64) -> f64 {
        if self.is_half_idle() { 0.0 } else { byte_count / self.capacity.bytes_per_s.max(1.0) }
    }

    pub(super) fn is_half_idle(&self) -> bool {
        2.0 * self.bytes_per_s <= self.capacity.bytes_per_s.max(1.0)
    }

    /// The time that the link needs for responses of `arriving_bytes`. A few slow ones say nothing of the link, and
    /// neither do many that a later response has overtaken.
    pub(super) fn estimate_queueing_s(&self, arriving_bytes: f64) -> f64 {
        let drain_s = (arriving_bytes - self.min_window_bytes / 8.0).max(0.0) / self.bytes_per_s.max(1.0);
        drain_s.min(MAX_UNFAIRNESS * (self.updated_at_s - self.last_delivered_request_s).max(0.0))
    }

    /// The time that the link needs for `requested_bytes`, up to one window, if the window is capped.
    ///
    /// It replaces [`Self::estimate_queueing_s`], which a few dripping responses could raise in so small a window.
    pub(super) fn estimate_capped_queueing_s(&self, requested_bytes: u64) -> Option<f64> {
        let window_bytes = self.get_window_bytes();
        let bytes_per_s = self.get_max_response_count() * MIN_RESPONSE_BYTES_PER_S;
        (window_bytes < self.window_bytes).then(|| window_bytes.min(requested_bytes as f64) / bytes_per_s)
    }

    pub(super) fn add_received_bytes(&mut self, byte_count: u64) {
        self.new_bytes += byte_count as f64;
    }

    pub(super) fn update(&mut self, sample: LinkSample) {
        let elapsed_s = sample.time_s - std::mem::replace(&mut self.updated_at_s, sample.time_s);
        // A download limit lets idle connections overdraw it. Their bytes count when it has paid for them, or the burst
        // would pass for the link's capacity, and the full link for one that has room for duplicates.
        let new_bytes = self.new_bytes.min(self.limit_bytes_per_s * elapsed_s.max(f64::MIN_POSITIVE));
        self.new_bytes -= new_bytes;
        let round_trip_s = sample.round_trip_s.max(MIN_ROUND_TRIP_S);
        let round_s = ROUND_TRIPS_PER_ROUND * round_trip_s;
        self.bytes_per_s = (self.bytes_per_s * round_s + new_bytes) / (round_s + elapsed_s);
        self.mean_bytes_per_s =
            (self.mean_bytes_per_s * MEAN_RATE_TIME_S + new_bytes) / (MEAN_RATE_TIME_S + elapsed_s);
        self.cap_bytes_per_s = if sample.droplet_latency_s > MAX_UNCAPPED_LATENCY_S {
            self.mean_bytes_per_s.min(self.limit_bytes_per_s)
        } else {
            self.limit_bytes_per_s
        };
        if sample.load_bytes > FULL_FRACTION * self.get_window_bytes() || self.is_overdrawn() {
            self.round.full_s += elapsed_s;
            self.full_until_s = sample.time_s + round_trip_s;
        }
        self.is_full = sample.time_s < self.full_until_s;

        let round = &mut self.round;
        round.elapsed_s += elapsed_s;
        round.received_bytes += new_bytes;
        round.max_load_bytes = round.max_load_bytes.max(sample.load_bytes);
        let has_grown =
            round.received_bytes > CLEAR_GROWTH_FACTOR * self.capacity.bytes_per_s * round.elapsed_s;
        let latency_s = round.max_load_bytes / self.bytes_per_s.max(1.0);
        if round.elapsed_s
            >= if has_grown { round_trip_s } else { round_s.max(latency_s.min(MAX_LONG_ROUND_S)) }
            && (round.received_bytes >= MIN_ROUND_BYTES || round.elapsed_s >= MAX_ROUND_S)
        {
            self.capacity.apply_round(&std::mem::take(round));
        }
        // Twice the bandwidth-delay product is never too much.
        let path_bytes = self.min_window_bytes / 2.0 + 2.0 * sample.round_trip_s * self.bytes_per_s;
        self.window_bytes =
            (WINDOW_GAIN * self.capacity.load_bytes).max(path_bytes).max(self.min_window_bytes);
    }
}

impl Capacity {
    fn apply_round(&mut self, round: &Round) {
        let bytes_per_s = round.received_bytes / round.elapsed_s;
        let growth = bytes_per_s / self.bytes_per_s.max(1.0);
        let is_full = round.full_s > FULL_FRACTION * round.elapsed_s;
        // A window that is not used says nothing about the link (RFC 7661).
        if growth < EXPIRY_FRACTION && is_full {
            // If the peers have slowed down, the resulting window restores the rate.
            return *self =
                Self { bytes_per_s, load_bytes: round.max_load_bytes / (WINDOW_GAIN * growth).max(1.0) };
        }
        let decay = if self.load_bytes > MIN_DECAYED_TIME_S * bytes_per_s { LOAD_DECAY_FACTOR } else { 1.0 };
        let factor = decay * growth.max(1.0).powi(GROWTH_EXPONENT);
        // A round with few requests, as between two epochs, does not show that so few reach the highest rate.
        let needed_bytes = round.max_load_bytes / if is_full { 1.0 } else { growth.clamp(f64::EPSILON, 1.0) };
        self.load_bytes = needed_bytes.min(factor * self.load_bytes.max(MIN_ROUND_BYTES));
        self.bytes_per_s = self.bytes_per_s.max(bytes_per_s);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_outlasts_a_pause_between_two_epochs() {
        let mut window = LinkWindow::new(Duration::ZERO, 256 << 10, None);
        let mut time_s = 0.0;
        // Each request takes 2 s, and the peers take 100 MB.
        let mut run_window = |duration_s: u32, max_load_bytes: f64| {
            for _ in 0..10 * duration_s {
                let load_bytes = window.get_window_bytes().min(max_load_bytes);
                time_s += 0.1;
                window.add_received_bytes((load_bytes / 20.0) as u64);
                window.update(LinkSample { time_s, load_bytes, round_trip_s: 0.05, droplet_latency_s: 2.0 });
            }
            window.get_window_bytes()
        };
        assert!(run_window(6, 100e6) > 100e6);
        let window_bytes = run_window(6, 2e6);
        assert!(window_bytes > 100e6, "{window_bytes}");
    }

    #[test]
    fn burst_that_overdraws_the_download_limit_is_no_capacity() {
        let limit_bytes_per_s = 12_500_000;
        let mut window = LinkWindow::new(Duration::ZERO, 32 << 10, NonZeroU64::new(limit_bytes_per_s));
        for step in 1..=500 {
            let factor = if step <= 20 { 10 } else { 1 };
            window.add_received_bytes(factor * limit_bytes_per_s / 100);
            let time_s = f64::from(step) / 100.0;
            window.update(LinkSample {
                time_s,
                load_bytes: 1e6,
                round_trip_s: 0.001,
                droplet_latency_s: 0.01,
            });
        }
        assert!(window.is_overdrawn());
        assert!(!window.is_half_idle() && window.estimate_delay_s(limit_bytes_per_s as f64) > 0.99);
    }
}
