//! Sizes the requests for the raw certificates that one peer claims.
//!
//! Only a verified certificate renews the wait for a claim, so even a slow peer must be able to answer within that wait.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::certificates::HeightMask;
use cistern_ledger::CHECKPOINT_INTERVAL;
use rand::Rng;
use rand::seq::SliceRandom;

/// The heights in the first request to a peer of unknown speed.
pub(super) const PROBE_HEIGHT_COUNT: usize = 8;
const MAX_GROWTH_FACTOR: usize = 8;
const TARGET_RESPONSE_TIME: Duration = Duration::from_secs(5);
/// The duration of a smaller response is mostly latency, which a smaller request would not reduce.
const MIN_RESPONSE_BYTES: f64 = 8192.0;
/// A response may arrive this long after its request, although the claim has been met since.
const MAX_RESPONSE_TIME: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub(super) struct SourceRequests {
    /// The heights and the time of the last request for each interval.
    sent_requests: BTreeMap<u64, (HeightMask, Duration)>,
    /// The heights in the next request. It is `None` until the peer has answered one.
    pub(super) height_count: Option<usize>,
}

impl SourceRequests {
    /// Whether a probe or a later response has shown that the peer can answer large requests in time.
    pub(super) fn is_fast(&self) -> bool {
        self.height_count >= Some(PROBE_HEIGHT_COUNT * MAX_GROWTH_FACTOR)
    }

    pub(super) fn record_request(&mut self, now: Duration, interval: u64, heights: HeightMask) {
        self.sent_requests.retain(|_, (_, sent_at)| now < *sent_at + MAX_RESPONSE_TIME);
        self.sent_requests.insert(interval, (heights, now));
    }

    /// Returns `None` unless this is the last recorded request for `interval`.
    pub(super) fn find_request_time(&self, interval: u64, heights: HeightMask) -> Option<Duration> {
        self.sent_requests.get(&interval).filter(|request| request.0 == heights).map(|request| request.1)
    }

    /// Scales the next request after the one for `heights` got `byte_count` bytes in `elapsed`.
    pub(super) fn record_response(&mut self, heights: HeightMask, byte_count: u64, elapsed: Duration) {
        let factor = TARGET_RESPONSE_TIME
            .div_duration_f64(elapsed)
            .max(MIN_RESPONSE_BYTES / byte_count as f64)
            .min(MAX_GROWTH_FACTOR as f64);
        // A fast response to a short request does not refute the previous size.
        let min_count = self.height_count.filter(|_| factor >= 1.0).unwrap_or(1);
        let height_count = (f64::from(heights.count_heights()) * factor) as usize;
        self.height_count = Some(height_count.clamp(min_count, CHECKPOINT_INTERVAL as usize));
    }
}

/// Draws `count` of `heights`, the awaited ones first. Unlike a consecutive run, a random sample gets a response whose
/// size predicts that of the next one, wherever the peer's certificates lie.
pub(super) fn draw_heights(
    mut heights: Vec<u64>,
    count: usize,
    is_awaited: impl Fn(u64) -> bool,
    rng: &mut impl Rng,
) -> HeightMask {
    if heights.len() > count {
        heights.shuffle(rng);
        heights.sort_by_key(|&height| !is_awaited(height));
    }
    heights.into_iter().take(count).collect()
}
