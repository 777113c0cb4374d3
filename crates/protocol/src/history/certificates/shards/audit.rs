//! Selects the pruned intervals whose holders are counted again.
//!
//! A weight counts a shard like a raw certificate, so no claim shows that the node's shard has become useless. Each start
//! and each audit of an epoch therefore checks one random interval, and each restored interval leads to further ones.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::certificates::get_interval;
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use super::MAX_BACKGROUND_COUNT;
use super::backoff::Backoff;
use super::copy::list_epoch_intervals;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;

/// The first audit waits this long, so that it does not compete with the start.
const START_DELAY: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(super) struct ShardAudit {
    /// The intervals to check.
    pub(super) intervals: RangeSet<u64>,
    /// Those that have failed their check since the last draw, and are not restored.
    failed_intervals: BTreeSet<u64>,
    started_at: Option<Duration>,
    /// The number of audits of epochs at the last draw.
    audit_count: Option<u64>,
    backoff: Backoff,
}

impl ShardAudit {
    pub(super) fn poll(&mut self, node: &NodeState, fetcher: &mut Fetcher, audit_count: u64) {
        let now = node.get_time();
        let is_due = self.audit_count != Some(audit_count)
            || !self.failed_intervals.is_empty() && self.backoff.has_elapsed(now);
        if now >= *self.started_at.get_or_insert(now) + START_DELAY && is_due && self.intervals.is_empty() {
            self.audit_count = Some(audit_count);
            if std::mem::take(&mut self.failed_intervals).is_empty() {
                self.backoff = Backoff::default();
            }
            self.draw_intervals(node, fetcher, 1);
        }
    }

    pub(super) fn record_failure(&mut self, now: Duration, interval: u64) {
        self.failed_intervals.insert(interval);
        self.backoff.record_failure(now);
    }

    /// The node has stored pruned certificates of `interval` raw.
    pub(super) fn record_restoration(&mut self, node: &NodeState, fetcher: &mut Fetcher, interval: u64) {
        if self.failed_intervals.remove(&interval) {
            self.draw_intervals(node, fetcher, MAX_BACKGROUND_COUNT);
        }
        self.intervals.remove(interval..interval + 1);
    }

    fn draw_intervals(&mut self, node: &NodeState, fetcher: &mut Fetcher, count: usize) {
        let local = &node.local;
        // A joiner keeps its archive busy, and would take the refusals for an outage.
        let archived_intervals = list_epoch_intervals(node, &node.join_archived_epochs);
        let candidates = (0..get_interval(local.get_next_height())).filter(|interval| {
            !archived_intervals.contains(interval)
                && !local.certificates.get_summary(*interval).get_pruned_heights().is_empty()
                && !self.intervals.contains(interval)
                && !self.failed_intervals.contains(interval)
        });
        let intervals = candidates.sample(&mut fetcher.rng, count);
        self.intervals.extend(intervals.into_iter().map(|interval| interval..interval + 1));
    }
}
