//! The state machine's copy of which optional certificates the store holds.

use std::collections::VecDeque;

use cistern_code::certificates::IntervalSummary;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::ranges::subtract_ranges;

/// Covers the age of an announcement, which is up to 10 block intervals.
const MAX_PAST_WEIGHT_COUNT: usize = 32;

/// The certificates of blocks that are neither a checkpoint nor a handover.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct CertificateStatus {
    /// Those that the node stores whole.
    pub raw_certificate_count: u64,
    /// Those of which it stores only a shard.
    pub coded_certificate_count: u64,
    /// Those of the coded ones whose shard it has copied, and whose signatures it has not verified.
    pub copied_certificate_count: u64,
    /// The bytes beyond their share of the storage cap that stay until the network has saved them.
    pub unsaved_certificate_bytes: u64,
    /// Those that were posted since the start and are outside the schedule, so that the node does not keep them.
    pub unscheduled_certificate_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct LocalCertificates {
    /// The summary and the weight of each interval.
    intervals: Vec<(IntervalSummary, u32)>,
    pub(crate) excess_intervals: RangeSet<u64>,
    /// The intervals with any certificate, raw or coded.
    pub(crate) held_intervals: RangeSet<u64>,
    pub(crate) pruned_intervals: RangeSet<u64>,
    /// See [`CertificateOutcome::BundlesVerified`](crate::CertificateOutcome::BundlesVerified).
    verified_intervals: RangeSet<u64>,
    pub(crate) total_weight: u64,
    /// Whether the store lacks certificates that it once held, or that the schedule declares.
    pub(crate) has_lost: bool,
    /// See [`CertificateOutcome::MissingChanged`](crate::CertificateOutcome::MissingChanged).
    pub(crate) first_missing_height: Option<u64>,
    /// The last values of `total_weight` since a certificate was lost, newest first.
    past_weights: VecDeque<u64>,
    pub(crate) status: CertificateStatus,
}

impl LocalCertificates {
    pub(crate) fn get_summary(&self, interval: u64) -> IntervalSummary {
        self.intervals.get(interval as usize).map(|entry| entry.0).unwrap_or_default()
    }

    pub(crate) fn get_weight(&self, interval: u64) -> u32 {
        self.intervals.get(interval as usize).map_or(0, |entry| entry.1)
    }

    /// Release 0.2.0 takes a weight that it has had for a denial. After a loss, any other weight makes it request the index,
    /// in which the lost certificates stay claimed.
    pub(crate) fn get_announced_weight(&self) -> u64 {
        self.total_weight + u64::from(self.has_lost)
    }

    /// Whether the node has every certificate of a peer that announced `total_weight`.
    pub(crate) fn has_had_weight(&self, total_weight: u64) -> bool {
        total_weight == 0 || self.past_weights.contains(&total_weight)
    }

    /// The pruned intervals whose signatures the node has not verified.
    pub(crate) fn list_copied_intervals(&self) -> RangeSet<u64> {
        subtract_ranges(&self.pruned_intervals, &self.verified_intervals)
    }

    pub(crate) fn set_verified_intervals(&mut self, intervals: RangeSet<u64>) {
        let count_pruned = |intervals: RangeSet<u64>| {
            let summaries = intervals.into_iter().flatten().map(|interval| self.get_summary(interval));
            summaries.map(|summary| u64::from(summary.get_pruned_heights().count_heights())).sum::<u64>()
        };
        self.status.copied_certificate_count = self.status.copied_certificate_count
            + count_pruned(subtract_ranges(&self.verified_intervals, &intervals))
            - count_pruned(subtract_ranges(&intervals, &self.verified_intervals));
        self.verified_intervals = intervals;
    }

    /// Returns whether the node has lost a certificate.
    pub(crate) fn set_summary(&mut self, interval: u64, summary: IntervalSummary) -> bool {
        let (index, weight) = (interval as usize, summary.compute_weight(interval));
        self.intervals.resize(self.intervals.len().max(index + 1), Default::default());
        let (previous, previous_weight) = std::mem::replace(&mut self.intervals[index], (summary, weight));
        self.total_weight = self.total_weight + u64::from(weight) - u64::from(previous_weight);
        let update_total = |total: &mut u64, get_value: fn(IntervalSummary) -> u64| {
            *total = *total + get_value(summary) - get_value(previous);
        };
        let status = &mut self.status;
        update_total(&mut status.raw_certificate_count, |held| held.raw_heights.count_heights().into());
        update_total(&mut status.coded_certificate_count, |held| {
            held.get_pruned_heights().count_heights().into()
        });
        update_total(&mut status.unsaved_certificate_bytes, |held| held.excess_bytes);
        if !self.verified_intervals.contains(&interval) {
            update_total(&mut status.copied_certificate_count, |held| {
                held.get_pruned_heights().count_heights().into()
            });
        }
        for (intervals, is_member) in [
            (&mut self.excess_intervals, summary.excess_bytes > 0),
            (&mut self.held_intervals, !summary.get_held_heights().is_empty()),
            (&mut self.pruned_intervals, !summary.get_pruned_heights().is_empty()),
        ] {
            match is_member {
                true => intervals.insert(interval..interval + 1),
                false => intervals.remove(interval..interval + 1),
            }
        }
        let lost_heights =
            (previous.raw_heights | previous.coded_heights) - summary.raw_heights - summary.coded_heights;
        if weight != previous_weight {
            self.past_weights.push_front(self.total_weight);
        }
        self.past_weights.truncate(if lost_heights.is_empty() { MAX_PAST_WEIGHT_COUNT } else { 1 });
        !lost_heights.is_empty()
    }
}
