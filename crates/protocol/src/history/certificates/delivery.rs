//! Holds back a block until the node has the certificate that the schedule requires of it. Nothing else waits.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};
use cistern_ledger::MISSING_SCHEDULE_ADVICE;
use rangemap::RangeSet;

use super::{Certificates, run_job};
use crate::fetch::Requester;
use crate::history::availability::has_unknown_peer;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::certificate_job::CertificateJob;
use crate::wire::event::Actions;

/// The intervals from a stream's next block on that are recovered for it and not pruned.
const READ_AHEAD_INTERVAL_COUNT: u64 = 8;
/// There are fewer if their certificates exceed both this and the budget for reads.
const MIN_READ_AHEAD_BYTES: u64 = 4 << 20;
/// Blocks are reported unavailable once no awaited certificate has arrived for this long. They are still awaited.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// A longer wait makes the node visit further peers.
const SEARCH_DELAY: Duration = Duration::from_secs(2);

/// Blocks that wait for their certificates.
#[derive(Clone, Debug)]
pub(crate) struct CertificateWait {
    heights: Range<u64>,
    pub(crate) is_stalled: bool,
    /// Whether only the lack of a schedule suggests that the first of them has a certificate.
    pub(crate) is_undeclared: bool,
}

impl fmt::Display for CertificateWait {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Range { start, end } = self.heights;
        write!(formatter, "no peer has supplied the certificates of heights {start} to {}; ", end - 1)?;
        formatter.write_str(match self.is_undeclared {
            true => MISSING_SCHEDULE_ADVICE,
            false => "--allow-missing-certificates delivers blocks without them",
        })
    }
}

/// The handovers of one interval. Their certificates are part of the header chain, so no summary lists them.
#[derive(Debug, Default)]
struct HandoverLookup {
    requested_end_height: u64,
    /// The heights whose lookup has ended.
    checked_heights: HeightMask,
    handover_heights: HeightMask,
}

#[derive(Debug, Default)]
pub(super) struct Deliveries {
    /// The heights that streams are about to need.
    pub(super) needed_heights: RangeSet<u64>,
    /// Without a schedule, these blocks are delivered as the node got them.
    pub(super) first_hand_heights: RangeSet<u64>,
    /// By awaited interval.
    handovers: BTreeMap<u64, HandoverLookup>,
    /// Since when the next block of each stream has waited with no awaited certificate arriving.
    waits: BTreeMap<u64, Duration>,
}

impl Deliveries {
    pub(super) fn needs_any_height(&self, interval: u64, heights: HeightMask) -> bool {
        get_interval_heights(interval)
            .any(|height| heights.contains(height) && self.needed_heights.contains(&height))
    }

    pub(super) fn add_handovers(&mut self, checked_heights: Range<u64>, handover_heights: HeightMask) {
        if let Some(lookup) = self.handovers.get_mut(&get_interval(checked_heights.start)) {
            lookup.checked_heights = lookup.checked_heights | checked_heights.collect();
            lookup.handover_heights = lookup.handover_heights | handover_heights;
        }
    }

    /// Whether the header chain may yet supply the certificate of `height`.
    fn is_lookup_pending(&self, node: &NodeState, height: u64) -> bool {
        let lookup = self.handovers.get(&get_interval(height));
        height < node.local.get_next_height()
            && lookup.is_none_or(|lookup| !lookup.checked_heights.contains(height))
    }

    /// Restarts the timeout of each stream that waits in an interval which `is_restarted` accepts.
    pub(super) fn restart_waits(&mut self, is_restarted: impl Fn(u64) -> bool) {
        self.waits.retain(|&height, _| !is_restarted(get_interval(height)));
    }

    /// An interval for which further peers are dialed, and the start of its wait. Without a schedule that ends, since the
    /// certificate may not exist.
    pub(super) fn find_search(&self, node: &NodeState) -> Option<(u64, Duration)> {
        let timeout =
            if node.config.certificate_schedule.is_some() { Duration::MAX } else { DELIVERY_TIMEOUT };
        let is_slow =
            |&started_at: &Duration| (SEARCH_DELAY..timeout).contains(&(node.get_time() - started_at));
        self.waits.iter().find(|entry| is_slow(entry.1)).map(|entry| (get_interval(*entry.0), *entry.1))
    }
}

impl Certificates {
    /// Takes the blocks that each stream still needs. Returns the last awaited height of each interval that has one.
    pub(super) fn update_deliveries(
        &mut self,
        node: &NodeState,
        actions: &mut Actions,
        stream_heights: impl Iterator<Item = Range<u64>>,
    ) -> Vec<u64> {
        let (interval_count, mut next_heights) = (self.count_read_ahead_intervals(node), BTreeSet::new());
        (self.deliveries.needed_heights, self.shards.read_intervals) = Default::default();
        for heights in stream_heights.filter(|heights| !heights.is_empty()) {
            let intervals = get_read_intervals(heights.clone(), interval_count);
            let end_height = heights.end.min(get_interval_heights(intervals.end).start);
            self.deliveries.needed_heights.insert(heights.start..end_height);
            self.shards.read_intervals.insert(intervals);
            next_heights.insert(heights.start);
        }
        let Deliveries { waits, handovers, .. } = &mut self.deliveries;
        waits.retain(|height, _| next_heights.contains(height));
        handovers.retain(|interval, _| self.shards.read_intervals.contains(interval));
        let known_heights = 0..node.local.get_next_height();
        let last_heights =
            Vec::from_iter(self.shards.read_intervals.iter().cloned().flatten().filter_map(|interval| {
                (self.iter_missing_heights(node, interval, &known_heights))
                    .rfind(|height| self.deliveries.needed_heights.contains(height))
            }));
        last_heights.iter().for_each(|&height| self.request_handovers(actions, height));
        last_heights
    }

    fn count_read_ahead_intervals(&self, node: &NodeState) -> u64 {
        let max_bytes = node.config.read_budget_bytes.max(MIN_READ_AHEAD_BYTES);
        (max_bytes.checked_div(self.shards.max_interval_bytes).filter(|_| !self.is_scanning))
            .map_or(READ_AHEAD_INTERVAL_COUNT, |count| count.clamp(1, READ_AHEAD_INTERVAL_COUNT))
    }

    fn request_handovers(&mut self, actions: &mut Actions, last_height: u64) {
        let interval = get_interval(last_height);
        let lookup = self.deliveries.handovers.entry(interval).or_default();
        let heights = lookup.requested_end_height.max(get_interval_heights(interval).start)..last_height + 1;
        if !heights.is_empty() {
            lookup.requested_end_height = heights.end;
            run_job(actions, CertificateJob::FindHandovers(heights));
        }
    }

    /// The heights of `interval` whose certificate is stored raw or recovered, apart from those of the header chain.
    pub(super) fn get_deliverable_heights(&self, node: &NodeState, interval: u64) -> HeightMask {
        node.local.certificates.get_summary(interval).raw_heights | self.shards.get_cached_heights(interval)
    }

    fn requires_certificate(&self, node: &NodeState, height: u64) -> bool {
        match &node.config.certificate_schedule {
            _ if node.config.allows_missing_certificates => false,
            Some(schedule) => schedule.requires_certificate(height),
            None => !self.deliveries.first_hand_heights.contains(&height) || is_held(node, height),
        }
    }

    /// Those of `heights` in `interval` that require a certificate which a delivery would not find.
    fn iter_missing_heights<'a>(
        &'a self,
        node: &'a NodeState,
        interval: u64,
        heights: &Range<u64>,
    ) -> impl DoubleEndedIterator<Item = u64> + use<'a> {
        let Range { start: checkpoint, end } = get_interval_heights(interval);
        let handover_heights = self
            .deliveries
            .handovers
            .get(&interval)
            .map(|lookup| lookup.handover_heights)
            .unwrap_or_default();
        let present_heights = self.get_deliverable_heights(node, interval) | handover_heights;
        (heights.start.max(checkpoint + 1)..heights.end.min(end)).filter(move |&height| {
            !present_heights.contains(height) && self.requires_certificate(node, height)
        })
    }

    /// Those of `heights` that a delivery must not write without a certificate.
    pub(crate) fn list_certified_heights(&self, node: &NodeState, heights: Range<u64>) -> Vec<u64> {
        heights.filter(|&height| self.requires_certificate(node, height)).collect()
    }

    /// Returns the prefix of `heights` that waits for no certificate, unless it is empty.
    pub(crate) fn limit_delivery(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        heights: Range<u64>,
    ) -> Result<Range<u64>, CertificateWait> {
        if node.config.allows_missing_certificates {
            return Ok(heights);
        }
        let intervals = get_read_intervals(heights.clone(), self.count_read_ahead_intervals(node));
        let heights = heights.start..heights.end.min(get_interval_heights(intervals.end).start);
        let mut missing_heights =
            intervals.flat_map(|interval| self.iter_missing_heights(node, interval, &heights));
        let (height, end_height) = (heights.start, missing_heights.next().unwrap_or(heights.end));
        if height < end_height {
            return Ok(height..end_height);
        }
        let (last_height, now) = (missing_heights.max().unwrap_or(height), node.get_time());
        let started_at = *self.deliveries.waits.entry(height).or_insert_with(|| {
            fetcher.requests.polls.schedule_poll(Requester::Certificates);
            now
        });
        let has_potential_source = || {
            is_held(node, height)
                || self.sync.has_potential_source(node, fetcher, height)
                || has_unknown_peer(peering, fetcher)
        };
        let has_timed_out =
            now >= started_at + DELIVERY_TIMEOUT && !self.shards.is_read_pending(node, get_interval(height));
        Err(CertificateWait {
            heights: height..last_height + 1,
            is_stalled: !self.deliveries.is_lookup_pending(node, height)
                && (has_timed_out || !has_potential_source()),
            is_undeclared: node.config.certificate_schedule.is_none() && !is_held(node, height),
        })
    }
}

fn is_held(node: &NodeState, height: u64) -> bool {
    node.local.certificates.get_summary(get_interval(height)).get_held_heights().contains(height)
}

fn get_read_intervals(heights: Range<u64>, max_count: u64) -> Range<u64> {
    let first_interval = get_interval(heights.start);
    first_interval..(get_interval(heights.end - 1) + 1).min(first_interval + max_count)
}
