//! The time that a peer takes for a request: one round trip, and a service time for each byte.

/// A smaller response measures only the round trip.
const MIN_RATE_SAMPLE_BYTES: u64 = 4 << 10;
/// The weight of a new sample in the moving average of the service time.
const SAMPLE_WEIGHT: f64 = 0.3;
/// The average is at most this multiple of the last sample. A greater difference means that an overload has ended.
const MAX_SAMPLE_RATIO: f64 = 8.0;
/// The least round trip is replaced by the least of this many responses that waited for no other.
const RENEWAL_SAMPLE_COUNT: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Speed {
    /// The least round trip.
    pub(crate) round_trip_s: f64,
    /// The inverse of the delivery rate, which includes the server's turns for other clients.
    pub(crate) seconds_per_byte: f64,
}

impl Speed {
    /// A home link, which is assumed until a peer has been measured.
    pub(super) const INITIAL: Self = Self { round_trip_s: 0.1, seconds_per_byte: 2e-6 };

    pub(crate) fn get_service_time_s(self, byte_count: u64) -> f64 {
        self.seconds_per_byte * byte_count as f64
    }

    /// The time of a request to an idle peer.
    pub(crate) fn get_latency_s(self, byte_count: u64) -> f64 {
        self.round_trip_s + self.get_service_time_s(byte_count)
    }
}

/// The measured parts of one peer's [`Speed`].
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SpeedEstimate {
    round_trip_s: Option<f64>,
    /// The number and the least of the samples that will replace `round_trip_s`.
    renewal: Option<(u32, f64)>,
    seconds_per_byte: Option<f64>,
    /// The last value of `seconds_per_byte`. Only slow peers' values expire, so quantiles without them would converge
    /// to the fastest peer's.
    expired_seconds_per_byte: Option<f64>,
}

impl SpeedEstimate {
    pub(super) fn get_speed(&self, default: Speed) -> Speed {
        Speed {
            round_trip_s: self.round_trip_s.unwrap_or(default.round_trip_s),
            seconds_per_byte: self.seconds_per_byte.unwrap_or(default.seconds_per_byte),
        }
    }

    pub(super) fn add_round_trip_sample(&mut self, sample_s: f64) {
        self.round_trip_s = Some(self.round_trip_s.map_or(sample_s, |least_s| least_s.min(sample_s)));
    }

    /// Takes a round trip without queueing at the peer. A longer route would otherwise count as service time, and
    /// the peer would get one request for each round trip.
    pub(super) fn renew_round_trip(&mut self, sample_s: f64) {
        let (count, least_s) =
            self.renewal.map_or((1, sample_s), |(count, least_s)| (count + 1, least_s.min(sample_s)));
        self.renewal = (count < RENEWAL_SAMPLE_COUNT).then_some((count, least_s));
        if self.renewal.is_none() {
            self.round_trip_s = Some(least_s);
        }
    }

    pub(super) fn add_service_sample(&mut self, time_s: f64, byte_count: u64) {
        if byte_count >= MIN_RATE_SAMPLE_BYTES {
            let sample = time_s.max(1e-6) / byte_count as f64;
            let mean = self.seconds_per_byte.get_or_insert(sample);
            *mean = (*mean + SAMPLE_WEIGHT * (sample - *mean)).min(MAX_SAMPLE_RATIO * sample);
        }
    }

    pub(super) fn has_service_sample(&self) -> bool {
        self.seconds_per_byte.or(self.expired_seconds_per_byte).is_some()
    }

    pub(super) fn clear_service_time(&mut self) {
        self.expired_seconds_per_byte = self.seconds_per_byte.take().or(self.expired_seconds_per_byte);
    }
}

/// Returns the quantile `fraction` of each part of the weighted `estimates`, or that of `default` if none has
/// measured it.
pub(super) fn compute_quantile<'a>(
    estimates: impl Iterator<Item = (&'a SpeedEstimate, u64)> + Clone,
    fraction: f64,
    default: Speed,
) -> Speed {
    let select_quantile = |get_part: fn(&SpeedEstimate) -> Option<f64>| {
        let parts = estimates.clone().filter_map(|(estimate, weight)| Some((get_part(estimate)?, weight)));
        let mut values = Vec::from_iter(parts);
        values.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        let (total_weight, mut prefix_weight) = (values.iter().map(|(_, weight)| weight).sum::<u64>(), 0);
        values.into_iter().find_map(|(value, weight)| {
            prefix_weight += weight;
            (prefix_weight as f64 > fraction * (total_weight - weight) as f64).then_some(value)
        })
    };
    Speed {
        round_trip_s: select_quantile(|estimate| estimate.round_trip_s).unwrap_or(default.round_trip_s),
        seconds_per_byte: select_quantile(|estimate| {
            estimate.seconds_per_byte.or(estimate.expired_seconds_per_byte)
        })
        .unwrap_or(default.seconds_per_byte),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_follows_a_longer_route_and_ignores_single_delays() {
        let mut estimate = SpeedEstimate::default();
        let mut renew_round_trip = |first_s: f64| {
            (0..RENEWAL_SAMPLE_COUNT)
                .for_each(|index| estimate.renew_round_trip(if index == 0 { first_s } else { 0.22 }));
            estimate.get_speed(Speed::INITIAL).round_trip_s
        };
        assert_eq!([renew_round_trip(0.02), renew_round_trip(0.25)], [0.02, 0.22]);
    }
}
