//! Notices between audits that many holders have left. See `journal/bugs/saved_height_outlives_holders.md`.
//!
//! The node's own dials sample the holders, and each failure causes further ones. If many fail, a *recount* dials the holders
//! as a census does. An outage of the local link looks the same, so its result only limits `saved_height`, and raises no alarm.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, RngExt};
use rangemap::RangeSet;

use super::estimate::list_retained_epochs;
use super::stored_alarm::StoredAlarm;
use crate::peers::Peering;
use crate::ranges::subtract_ranges;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;

/// A recount is due once one in this many of the sampled holders is lost.
const SAMPLES_PER_LOSS: usize = 5;
/// The samples of the current period of this length count.
const SAMPLE_PERIOD: Duration = Duration::from_mins(10);
/// It outlasts restarts, spreads the dials of all nodes, and bounds those that liars cause by disconnecting.
const RECOUNT_DELAYS: Range<Duration> = Duration::from_mins(3)..Duration::from_mins(8);
/// The least delay of a recount after a restart, in which the node finds peers.
const MIN_RESTART_DELAY: Duration = Duration::from_secs(20);
/// The holders that are dialed after each loss. If over half have left, those dials multiply until a recount is due.
const PROBES_PER_LOSS: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct Departures {
    period_start: Duration,
    /// The dialed holders that have no connection any more, and those of them that the node has not closed itself.
    sample_count: usize,
    loss_count: usize,
    /// When the next recount is due, and that time in Unix milliseconds, which outlasts a restart.
    recount_at: Option<(Duration, u64)>,
    /// The recounts in a row that have found too few holders. Each doubles the delay of the next.
    failure_count: u32,
    /// The epochs for which the last of them has.
    pub(super) unclaimed_epochs: RangeSet<u64>,
}

impl Departures {
    /// Takes the result of the last recount before a restart, and the time of the next, from `alarm`.
    pub(super) fn new(node: &NodeState, rng: &mut impl Rng, alarm: Option<&StoredAlarm>) -> Self {
        let Some(alarm) = alarm else { return Self::default() };
        let unclaimed_epochs =
            alarm.unclaimed_epochs.iter().filter(|epochs| !epochs.is_empty()).cloned().collect();
        let mut departures = Self { unclaimed_epochs, ..Self::default() };
        if let Some(unix_ms) = alarm.recount_unix_ms {
            let delay = Duration::from_millis(unix_ms.saturating_sub(node.now.unix_ms));
            departures.set_recount_delay(node, delay.clamp(MIN_RESTART_DELAY, RECOUNT_DELAYS.end));
        } else if !departures.unclaimed_epochs.is_empty() {
            departures.schedule_recount(node, rng);
        }
        departures
    }

    /// A connection to a holder has ended, or a dial to one has failed.
    pub(crate) fn record_sample(&mut self, now: Duration) {
        self.review_period(now);
        self.sample_count += 1;
    }

    /// The sample that follows is of a holder that may have left. Returns whether that schedules a recount.
    pub(super) fn record_loss(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
    ) -> bool {
        self.review_period(node.get_time());
        self.loss_count += 1;
        if self.recount_at.is_some() || !node.local.is_saved(0) {
            return false;
        }
        let holders = fetcher.peers.iter().filter(|(_, peer)| peer.is_dialed_holder());
        if self.loss_count * SAMPLES_PER_LOSS >= self.sample_count + holders.count() {
            self.schedule_recount(node, &mut fetcher.rng);
        } else {
            peering.probe_holders(node.now, PROBES_PER_LOSS);
        }
        self.recount_at.is_some()
    }

    fn review_period(&mut self, now: Duration) {
        if now >= self.period_start + SAMPLE_PERIOD {
            (self.period_start, self.sample_count, self.loss_count) = (now, 0, 0);
        }
    }

    pub(super) fn schedule_recount(&mut self, node: &NodeState, rng: &mut impl Rng) {
        let delay = rng.random_range(RECOUNT_DELAYS).saturating_mul(2_u32.saturating_pow(self.failure_count));
        let max_delay = node.config.coverage.audit_interval.max(RECOUNT_DELAYS.end);
        self.set_recount_delay(node, delay.min(max_delay));
    }

    fn set_recount_delay(&mut self, node: &NodeState, delay: Duration) {
        self.recount_at =
            Some((node.get_time() + delay, node.now.unix_ms.saturating_add(delay.as_millis() as u64)));
    }

    pub(super) fn get_recount_unix_ms(&self) -> Option<u64> {
        self.recount_at.map(|(_, unix_ms)| unix_ms)
    }

    pub(super) fn get_recount_time(&self) -> Duration {
        self.recount_at.map_or(Duration::MAX, |(time, _)| time)
    }

    /// Returns the epoch whose holders a due recount dials.
    pub(super) fn poll_recount(&mut self, node: &NodeState, rng: &mut impl Rng) -> Option<u64> {
        self.recount_at.filter(|&(time, _)| node.get_time() >= time)?;
        let epochs = list_reported_epochs(node);
        self.recount_at.take_if(|_| epochs.is_empty());
        (!epochs.is_empty()).then(|| rng.random_range(epochs))
    }

    /// Takes the `claimed_epochs` for which a recount has reached enough holders.
    pub(super) fn record_recount(
        &mut self,
        node: &NodeState,
        rng: &mut impl Rng,
        claimed_epochs: &RangeSet<u64>,
    ) {
        self.unclaimed_epochs = claimed_epochs.gaps(&list_reported_epochs(node)).collect();
        (self.period_start, self.sample_count, self.loss_count) = (node.get_time(), 0, 0);
        if self.unclaimed_epochs.is_empty() {
            (self.recount_at, self.failure_count) = (None, 0);
        } else {
            tracing::info!("too few holders answer for the epochs {:?}", self.unclaimed_epochs);
            self.schedule_recount(node, rng);
            self.failure_count += 1;
        }
    }

    /// An audit has found `saved_epochs` saved.
    pub(super) fn record_audit(&mut self, saved_epochs: &RangeSet<u64>) {
        self.unclaimed_epochs = subtract_ranges(&self.unclaimed_epochs, saved_epochs);
    }

    /// The first epoch with too few holders that the node does not retain.
    pub(crate) fn find_first_unclaimed_epoch(&self, node: &NodeState) -> Option<u64> {
        let epochs = subtract_ranges(&self.unclaimed_epochs, &list_retained_epochs(node));
        epochs.first().map(|epochs| epochs.start)
    }
}

/// The gapless prefix of the saved marks, which sets `saved_height`.
fn list_reported_epochs(node: &NodeState) -> Range<u64> {
    let prefix = node.local.get_inventory().saved_epochs.get(&0);
    0..prefix.map_or(0, |epochs| epochs.end.min(node.local.get_epoch_count()))
}
