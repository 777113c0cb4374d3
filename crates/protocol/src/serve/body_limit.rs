//! How many large new bodies are sent at once, where the ledger has no pieces.
//!
//! A client forwards such a body only when it is complete. Copies that share a full uplink all end late, and none can
//! be cancelled. The limit therefore starts at one, and doubles only while that raises the total rate.

use std::time::Duration;

use super::responses::Responses;

/// A round measures only after this time, in which new responses fill their sockets and leave TCP's slow start.
const SETTLING_TIME: Duration = Duration::from_millis(500);
const MEASUREMENT_TIME: Duration = Duration::from_millis(500);
/// A doubled limit stays if it multiplies the total rate by this.
const MIN_RATE_GAIN: f64 = 1.3;
/// Otherwise it is not doubled again for this many blocks, which bounds the lag that slow readers can cause.
const BACKOFF_BLOCK_COUNT: u64 = 2;
const MAX_BACKOFF: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct BodyLimit {
    /// `None` while no large body is being sent.
    round: Option<Round>,
    /// The backoff ends at this time or at this height.
    backoff_end: (Duration, u64),
}

#[derive(Debug)]
struct Round {
    max_count: usize,
    /// The limit of the last round, if this round has doubled it.
    previous_max_count: Option<usize>,
    /// The rate with which this round's is compared.
    base_bytes_per_s: f64,
    measured_from: Duration,
    drained_bytes: u64,
}

impl BodyLimit {
    pub(super) fn has_capacity(&self, responses: &Responses) -> bool {
        responses.count_large_bodies() < self.round.as_ref().map_or(1, |round| round.max_count)
    }

    /// Whether the current round tests a doubled limit.
    pub(super) fn is_probing(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.previous_max_count.is_some())
    }

    /// Records that sockets have taken `byte_count` bytes of large bodies.
    pub(super) fn record_drained_bytes(&mut self, now: Duration, byte_count: u64) {
        if let Some(round) = self.round.as_mut().filter(|round| now > round.measured_from) {
            round.drained_bytes += byte_count;
        }
    }

    /// Ends the round if it is due. `has_backlog` tells whether a request for a new block waits.
    pub(super) fn update_limit(
        &mut self,
        now: Duration,
        next_height: u64,
        responses: &Responses,
        has_backlog: bool,
    ) {
        let body_count = responses.count_large_bodies();
        if body_count == 0 && !has_backlog {
            return self.round = None;
        }
        let round = self.round.get_or_insert(Round {
            max_count: 1,
            previous_max_count: None,
            base_bytes_per_s: 0.0,
            measured_from: now + SETTLING_TIME,
            drained_bytes: 0,
        });
        if now < round.measured_from + MEASUREMENT_TIME {
            return;
        }
        let bytes_per_s = round.drained_bytes as f64 / (now - round.measured_from).as_secs_f64();
        (round.measured_from, round.drained_bytes) = (now + SETTLING_TIME, 0);
        if let Some(previous_max_count) = round.previous_max_count.take()
            && bytes_per_s < MIN_RATE_GAIN * round.base_bytes_per_s
        {
            round.max_count = previous_max_count;
            self.backoff_end = (now + MAX_BACKOFF, next_height + BACKOFF_BLOCK_COUNT);
        } else if 2.0 * bytes_per_s < round.base_bytes_per_s {
            // The uplink may have become slower since the limit was measured.
            (round.max_count, round.base_bytes_per_s) = (1, bytes_per_s);
        } else if has_backlog
            && body_count >= round.max_count
            && (now >= self.backoff_end.0 || next_height >= self.backoff_end.1)
        {
            round.previous_max_count = Some(round.max_count);
            // Bodies from before a lower limit must be able to end, so few are added to them.
            round.max_count = (2 * round.max_count).max(body_count + body_count.div_ceil(4));
            round.base_bytes_per_s = bytes_per_s;
        } else {
            round.base_bytes_per_s = round.base_bytes_per_s.max(bytes_per_s);
        }
    }
}
