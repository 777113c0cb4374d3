//! Epochs that are complete in their decoders, and wait there for a proof so that a saved one never reaches the disk.

use std::time::Duration;

use super::challenge::CHALLENGE_TIMEOUT;
use crate::saved_rule::Tally;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;

/// A challenge has stalled if no further slice is claimed or verified for this long plus this many typical latencies of a
/// droplet.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);
const STALL_LATENCY_COUNT: f64 = 8.0;

/// A partly raw, lost or imported epoch that is checked against its complete decoder.
#[derive(Clone, Copy, Debug)]
pub(super) struct DecodedEpoch {
    /// Whether a part of it is raw. Any other one was rebuilt because its holders seemed too few.
    pub is_partial: bool,
    decoded_at: Duration,
    /// The most claimed plus verified slices so far.
    evidence_count: u32,
    progress_at: Duration,
}

impl DecodedEpoch {
    pub(super) fn new(now: Duration, is_partial: bool) -> Self {
        Self { is_partial, decoded_at: now, evidence_count: 0, progress_at: now }
    }

    /// Whether it has waited for longer than the proof in an idle network takes.
    pub(super) fn is_overdue(&self, now: Duration) -> bool {
        now > self.decoded_at + CHALLENGE_TIMEOUT
    }

    /// Restarts the stall timeout, since no holder has been asked yet.
    pub(super) fn record_deferral(&mut self, now: Duration) {
        self.progress_at = now;
    }

    pub(super) fn record_tally(&mut self, now: Duration, tally: Tally) {
        if tally.claimed_count + tally.verified_count > self.evidence_count {
            (self.evidence_count, self.progress_at) = (tally.claimed_count + tally.verified_count, now);
        }
    }

    pub(super) fn get_stall_time(&self, now: Duration) -> Duration {
        now - self.progress_at
    }

    pub(super) fn is_stalled(&self, node: &NodeState, fetcher: &Fetcher, are_holders_loaded: bool) -> bool {
        let coding = &node.config.coding;
        let latency_s =
            fetcher.peers.typical.get_latency_s(coding.epoch_bytes / u64::from(coding.symbol_count));
        let timeout = match are_holders_loaded {
            true => CHALLENGE_TIMEOUT,
            false => STALL_TIMEOUT + Duration::from_secs_f64(STALL_LATENCY_COUNT * latency_s),
        };
        self.get_stall_time(node.get_time()) > timeout.min(CHALLENGE_TIMEOUT)
    }
}
