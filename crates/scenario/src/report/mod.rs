//! The result of a run, as JSON and as text.

mod churn;
mod file;
mod measurement;
mod reads;
mod summary;

use std::collections::BTreeMap;

pub use churn::{AlarmReport, ChurnReport, CoverageObservation};
pub use file::ReportTarget;
pub use measurement::measure_groups;
pub use reads::{ReadSample, ReadsReport};
use serde::{Deserialize, Serialize};

use crate::checks::Violation;

/// The result of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The first violation of each kind for each node.
    pub violations: Vec<Violation>,
    /// The joiners that were expected to be ready and never were, each with its last stated reason.
    pub never_ready: BTreeMap<String, String>,
    /// The busy fraction of all of the machine's cores while the run's clock ran.
    pub host_cpu_fraction: f64,
    /// The seed of the run.
    pub seed: u64,
    /// The number of node processes.
    pub node_count: usize,
    /// The number of those that lie.
    pub liar_count: usize,
    /// The body bytes in the epochs that were stored before the run.
    pub history_bytes: u64,
    /// The number of blocks produced while nodes ran.
    pub live_block_count: u64,
    /// The number of events whose trigger was never reached.
    pub pending_event_count: usize,
    /// The number of stored droplets that were compared with the true ones.
    pub checked_droplet_count: usize,
    /// The time to generate and store history.
    pub setup_s: f64,
    /// The time in which the stored nodes started and connected.
    pub connect_s: f64,
    /// The run's clock at the end.
    pub run_s: f64,
    /// The time to stop the nodes and check their directories.
    pub check_s: f64,
    /// The result of the scenario's `[reads]`.
    pub reads: Option<ReadsReport>,
    /// The result of `[churn]`, if the scenario has it.
    pub churn: Option<ChurnReport>,
    /// The honest groups by name.
    pub groups: BTreeMap<String, GroupReport>,
}

impl Report {
    /// Returns whether the run had no violation, no read failed, and every joiner that should be ready was.
    pub fn has_passed(&self) -> bool {
        self.violations.is_empty() && self.never_ready.is_empty() && self.count_failed_reads() == 0
    }

    fn count_failed_reads(&self) -> usize {
        self.reads.as_ref().map_or(0, |reads| reads.failed_count)
    }
}

/// The measurements of one honest group. A figure is `None` where it does not apply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupReport {
    /// Whether the nodes lacked history at their first start.
    pub is_joiner: bool,
    /// The number of nodes.
    pub count: usize,
    /// The number of nodes that were ready by the timeout.
    pub ready_count: usize,
    /// The least time to ready that the group's downlinks allow, and the sources if they serve all joiners; `None` if
    /// that is never.
    pub limit_s: Option<f64>,
    /// As `limit_s`, if the sources serve this group first.
    pub group_limit_s: Option<f64>,
    /// As `limit_s`, with the honest stored nodes as the only sources, and with no relay and no growth.
    pub honest_supply_limit_s: Option<f64>,
    /// From each node's first start; the timeout for a node that was never ready.
    pub ready_s: Percentiles,
    /// The p99 of `ready_s`, scaled from the span of the ledger that the joiners lacked to 14 TB; `None`
    /// unless all were ready.
    pub hours_for_14_tb: Option<f64>,
    /// `limit_s`, scaled likewise.
    pub limit_hours_for_14_tb: Option<f64>,
    /// Bytes read from peer sockets over bytes lacked, up to the time of becoming ready.
    pub download_ratio: Option<Percentiles>,
    /// Bytes that a slice joiner has read and written until it was ready, over its final directory without raw blocks.
    pub transfer_ratio: Option<Percentiles>,
    /// If every slice joiner has copied shards, the largest share of all certificates that one has not copied.
    pub verified_certificate_fraction: Option<f64>,
    /// User and kernel time up to becoming ready, over bytes lacked.
    pub cpu_s_per_gb: Option<f64>,
    /// The median output rate between 20% and 90% of the lacked bytes.
    pub steady_gb_per_s: Option<f64>,
    /// The largest peak resident set of any process.
    pub peak_rss_bytes: u64,
    /// The largest data directory at the end, without its raw blocks, over the sealed bytes.
    pub storage_fraction: Option<f64>,
    /// The bans of honest nodes by nodes of this group.
    pub honest_banned_count: usize,
    /// The bans of all other keys by nodes of this group.
    pub liar_banned_count: usize,
    /// The user and kernel time of all nodes over the whole run.
    pub cpu_s: f64,
    /// The bytes that all nodes wrote to peer sockets.
    pub uploaded_bytes: u64,
}

/// Nearest-rank percentiles over the nodes of a group.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names are the percentiles")]
pub struct Percentiles {
    pub p50: f64,
    #[serde(default)]
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    /// Returns `None` if there are no values.
    pub fn compute(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_by(f64::total_cmp);
        let max = *values.last()?;
        let get_percentile = |percent: usize| values[(values.len() * percent).div_ceil(100) - 1];
        Some(Self { p50: get_percentile(50), p90: get_percentile(90), p99: get_percentile(99), max })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let expected = Percentiles { p50: 100.0, p90: 180.0, p99: 198.0, max: 200.0 };
        assert_eq!(Percentiles::compute((1..=200).rev().map(f64::from)), Some(expected));
        assert_eq!(Percentiles::compute([3.0]), Some(Percentiles { p50: 3.0, p90: 3.0, p99: 3.0, max: 3.0 }));
        assert_eq!(Percentiles::compute([]), None);
    }
}
