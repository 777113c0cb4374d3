//! The bytes that one direction of a link can carry.

use crate::link_log::Outage;
use crate::profile::get_bytes_per_s;

/// A piecewise constant rate, as the start in seconds and the bytes per second of each piece.
pub(super) struct Capacity(Vec<(f64, f64)>);

impl Capacity {
    /// Describes a link that is down until `start_s`.
    pub(super) fn new(bytes_per_s: f64, start_s: f64, outages: &[Outage]) -> Self {
        let get_span =
            |outage: &Outage| outage.start_s..outage.start_s + outage.duration_s.unwrap_or(f64::INFINITY);
        let bounds_s = outages.iter().map(get_span).flat_map(|span| [span.start, span.end]);
        let mut starts_s: Vec<f64> = bounds_s.filter(|&time_s| time_s > start_s).chain([start_s]).collect();
        starts_s.sort_by(f64::total_cmp);
        let get_piece = |time_s| {
            let active = outages.iter().filter(|outage| get_span(outage).contains(&time_s));
            (time_s, active.map(|outage| get_bytes_per_s(Some(outage.rate_mbit))).fold(bytes_per_s, f64::min))
        };
        Self(starts_s.into_iter().map(get_piece).collect())
    }

    pub(super) fn get_bytes(&self, start_s: f64, mut end_s: f64) -> f64 {
        let mut bytes = 0.0;
        for &(piece_start_s, bytes_per_s) in self.0.iter().rev() {
            let duration_s = end_s - piece_start_s.max(start_s);
            if duration_s > 0.0 {
                bytes += bytes_per_s * duration_s;
                end_s = piece_start_s;
            }
        }
        bytes
    }
}
