//! Estimates the certificates that a joiner lacks, from the size of those of the newest complete interval.

use cistern_code::certificates::get_interval;
use cistern_code::{COPYABLE_CERTIFICATE_BUDGET, STORAGE_CAP_PER_MILLE};
use rangemap::RangeSet;

use super::run_job;
use crate::ranges::subtract_ranges;
use crate::state::node::NodeState;
use crate::wire::certificate_job::{CertificateJob, IntervalDescription};
use crate::wire::event::Actions;

#[derive(Debug, Default)]
pub(super) struct CertificateSizes {
    /// The interval whose description was last requested.
    interval: Option<u64>,
    description: IntervalDescription,
}

impl CertificateSizes {
    pub(super) fn poll(&mut self, node: &NodeState, actions: &mut Actions) {
        let interval = get_interval(node.local.get_next_height()).saturating_sub(1);
        if !list_missing_intervals(node).is_empty() && self.interval.replace(interval) != Some(interval) {
            run_job(actions, CertificateJob::Describe(interval));
        }
    }

    pub(super) fn set_description(&mut self, interval: u64, description: &IntervalDescription) {
        if self.interval == Some(interval) {
            self.description.clone_from(description);
        }
    }

    pub(super) fn get_shard_bytes(&self) -> u64 {
        self.description.estimate_response_bytes()
    }

    /// Returns the bytes to download and to keep, if the node copies the shards of `copied_intervals`.
    pub(super) fn estimate_missing_bytes(
        &self,
        node: &NodeState,
        copied_intervals: &RangeSet<u64>,
    ) -> (u64, u64) {
        let count_intervals =
            |intervals: &RangeSet<u64>| intervals.iter().map(|run| run.end - run.start).sum::<u64>();
        let (local, missing_intervals) = (&node.local, list_missing_intervals(node));
        let (bundle_bytes, shard_bytes) = (self.description.bundle_bytes, self.get_shard_bytes());
        let copied_count = count_intervals(&(&missing_intervals & copied_intervals));
        let whole_count = count_intervals(&missing_intervals) - copied_count;
        let body_bytes =
            local.get_bytes_before(local.get_epoch_count()) / get_interval(local.get_next_height()).max(1);
        let budget_bytes = (body_bytes / 1000 * STORAGE_CAP_PER_MILLE)
            .saturating_sub(node.config.get_slice_bytes(body_bytes))
            .min(if local.get_inventory().statements.can_attest() {
                COPYABLE_CERTIFICATE_BUDGET
            } else {
                u64::MAX
            });
        let kept_bytes =
            if bundle_bytes <= budget_bytes.max(shard_bytes) { bundle_bytes } else { shard_bytes };
        (
            copied_count * shard_bytes + whole_count * bundle_bytes,
            copied_count * shard_bytes + whole_count * kept_bytes,
        )
    }
}

/// The complete intervals from the first missing certificate on of which the node holds none.
fn list_missing_intervals(node: &NodeState) -> RangeSet<u64> {
    let local = &node.local;
    let intervals = (local.certificates.first_missing_height)
        .map(|height| get_interval(height)..get_interval(local.get_next_height()))
        .filter(|intervals| !intervals.is_empty());
    subtract_ranges(&intervals.into_iter().collect(), &local.certificates.held_intervals)
}
