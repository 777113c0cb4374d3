//! A limit on the bytes under way for an uplink whose queue echoes pass, as with fair queueing or an upload limit.
//!
//! Slots then grow until no request waits, and the tiers order nothing. Long responses do not show whether the uplink or the
//! clients are slow, but the total rate does: it follows the load only if the clients are. So each round doubles or halves
//! the load, by whether the rate has followed the last change (`journal/bugs/unbounded_slots_starve_followers.md`).

use std::time::Duration;

use super::responses::SlotLoad;

/// Any uplink may have this time of its rate under way, and this many responses.
pub(super) const MAX_SLOT_TIME_S: f64 = 1.0;
pub(super) const MAX_NEEDED_RESPONSE_COUNT: usize = 8;
/// A round has two halves, of which the first only lets the socket buffers settle. Each lasts as long as a response does,
/// within these bounds.
const MIN_HALF_ROUND_S: f64 = 2.0;
const MAX_HALF_ROUND_S: f64 = 10.0;
/// The limit applies for this long after a response has taken over `MAX_SLOT_TIME_S`.
const ACTIVE_DURATION: Duration = Duration::from_secs(30);
const STEP_FACTOR: f64 = 2.0;
/// A smaller ratio of two rounds' loads says nothing about the rate.
const MIN_LOAD_RATIO: f64 = 1.3;

/// The means of one half of a round.
#[derive(Clone, Copy, Debug, Default)]
struct Measurement {
    load_bytes: f64,
    bytes_per_s: f64,
}

#[derive(Debug, Default)]
struct HalfRound {
    is_measured: bool,
    elapsed_s: f64,
    sent_bytes: f64,
    /// The integral of the load over `elapsed_s`.
    load_byte_seconds: f64,
}

#[derive(Debug, Default)]
pub(super) struct LoadLimit {
    /// The limit, unless `MAX_SLOT_TIME_S` allows more.
    max_bytes: f64,
    is_rising: bool,
    half_round: HalfRound,
    last_round: Measurement,
    /// The limit applies until this time, so that it spares the bursts of new blocks on a fast uplink.
    active_until: Duration,
    /// Whether the rate has not followed the last change of the load.
    is_saturated: bool,
}

impl LoadLimit {
    /// Whether a response may start beside those of `load`, at a total rate of `bytes_per_s`.
    pub(super) fn has_capacity(&self, now: Duration, load: SlotLoad, bytes_per_s: f64) -> bool {
        now >= self.active_until
            || load.response_count < MAX_NEEDED_RESPONSE_COUNT
            || (load.byte_count as f64) < self.max_bytes.max(MAX_SLOT_TIME_S * bytes_per_s)
    }

    /// Whether responses are slow, and more of them would not raise the rate.
    pub(super) fn is_saturated(&self, now: Duration) -> bool {
        now < self.active_until && self.is_saturated
    }

    /// Takes an interval of `elapsed_s` in which sockets took `sent_bytes`, and the `load` at its end.
    pub(super) fn add_sample(&mut self, now: Duration, elapsed_s: f64, sent_bytes: u64, load: SlotLoad) {
        if load.first_started_at.is_some_and(|time| (now - time).as_secs_f64() > MAX_SLOT_TIME_S) {
            self.active_until = now + ACTIVE_DURATION;
        }
        let half = &mut self.half_round;
        half.elapsed_s += elapsed_s;
        half.sent_bytes += sent_bytes as f64;
        half.load_byte_seconds += elapsed_s * load.byte_count as f64;
        let response_s = half.load_byte_seconds / half.sent_bytes.max(1.0);
        if half.elapsed_s < response_s.clamp(MIN_HALF_ROUND_S, MAX_HALF_ROUND_S) {
            return;
        }
        let next_half = HalfRound { is_measured: !half.is_measured, ..HalfRound::default() };
        let HalfRound { is_measured, elapsed_s, sent_bytes, load_byte_seconds } =
            std::mem::replace(half, next_half);
        if is_measured {
            let (load_bytes, bytes_per_s) = (load_byte_seconds / elapsed_s, sent_bytes / elapsed_s);
            self.end_round(Measurement { load_bytes, bytes_per_s });
        }
    }

    fn end_round(&mut self, round: Measurement) {
        let last_round = std::mem::replace(&mut self.last_round, round);
        let (low, high) =
            if round.load_bytes < last_round.load_bytes { (round, last_round) } else { (last_round, round) };
        let load_ratio = high.load_bytes / low.load_bytes.max(1.0);
        if load_ratio < MIN_LOAD_RATIO {
            self.is_rising = !self.is_rising;
        } else {
            self.is_rising = high.bytes_per_s > load_ratio.sqrt() * low.bytes_per_s;
            self.is_saturated = !self.is_rising;
        }
        self.max_bytes = round.load_bytes * if self.is_rising { STEP_FACTOR } else { STEP_FACTOR.recip() };
    }
}
