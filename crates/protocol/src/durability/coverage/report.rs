//! What operators see of coverage.

use std::ops::Range;
use std::sync::Arc;

use cistern_code::{DropletGraph, DropletId};
use serde::{Deserialize, Serialize};

use super::estimate::{LiveHolder, Tallies, find_lowest};
use super::policy::{count_rarest_symbol_holders, get_alarm_slice_count, get_known_margin};
use crate::state::node::NodeState;

/// A report on more epochs than this has one row for several of them.
pub const MAX_COVERAGE_ROW_COUNT: u64 = 256;

/// Whether sealed history survives the loss of any 40% of its holders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CoverageVerdict {
    /// Enough holders have passed a check.
    Safe,
    /// Too few holders exist, or too few pass.
    AtRisk,
    /// No check has had a result, or the latest one is overdue, was interrupted, or had too few answers.
    #[default]
    NotChecked,
}

impl std::fmt::Display for CoverageVerdict {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Safe => "safe",
            Self::AtRisk => "at risk",
            Self::NotChecked => "not checked yet",
        })
    }
}

/// The state of audit and repair.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CoverageStatus {
    /// The result of the latest audit for the least covered epoch.
    #[serde(default)]
    pub coverage_verdict: CoverageVerdict,
    /// The audits that have ended since the node started, with or without a result.
    pub audit_count: u64,
    /// Whether an audit is running, or was requested and waits.
    pub is_auditing: bool,
    /// The fewest live distinct slices of an epoch that the node does not hold raw; `None` before an audit.
    pub live_slice_count: Option<u32>,
    /// `live_slice_count` minus the slices that the 60% guarantee needs; `None` while the verdict is unknown.
    pub coverage_margin: Option<i64>,
    /// Why coverage is low, while it is.
    pub coverage_alarm: Option<String>,
    /// The number of epochs of which the node holds repair droplets.
    pub repair_epoch_count: u64,
}

/// The counts of one audit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditSummary {
    /// The epoch whose droplets were sampled.
    pub epoch: u64,
    /// The number of epochs that were sealed when it started.
    pub epoch_count: u64,
    /// When it ended.
    pub finished_unix_ms: u64,
    /// Whether it stopped early, having verified enough. The network then has more than the counts show.
    pub has_reached_target: bool,
    /// The dialable peers that announced the epoch.
    pub claimed_holder_count: u32,
    /// Those that lied or refused.
    pub failed_holder_count: u32,
    /// Those that were not sampled because they were busy, were late or left.
    pub busy_holder_count: u32,
    /// The distinct slices of those that passed, within the cap for each subnet.
    pub live_slice_count: u32,
    /// The repair droplets of those holders, where a sample of them verified.
    pub repair_droplet_count: u32,
    /// The droplet bytes received.
    pub downloaded_bytes: u64,
}

/// The coverage of consecutive epochs, given by the least covered of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CoverageRow {
    /// The row's first epoch.
    pub first_epoch: u64,
    /// The row's last epoch.
    pub last_epoch: u64,
    /// The epoch that the other fields describe.
    pub epoch: u64,
    /// Whether the audit sampled this epoch. The others have an estimate from the same holders.
    pub is_sampled: bool,
    /// Whether this node holds the epoch raw.
    pub is_raw: bool,
    /// The live distinct slices; `None` if no audit started after the epoch was sealed.
    pub live_slice_count: Option<u32>,
    /// The fewest of their holders that have any droplet of one symbol.
    pub rarest_symbol_holder_count: Option<u32>,
    /// `live_slice_count` minus the slices that the 60% guarantee needs; `None` while the verdict is unknown.
    pub margin: Option<i64>,
}

/// The coverage of a range of epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CoverageReport {
    /// The values for all epochs.
    #[serde(flatten)]
    pub status: CoverageStatus,
    /// The distinct slices that the 60% guarantee needs.
    pub min_saved_slices: u32,
    /// The alarm is raised below this many.
    pub alarm_slice_count: u32,
    /// The latest audit that had a result.
    pub audit: Option<AuditSummary>,
    /// At most [`MAX_COVERAGE_ROW_COUNT`] rows, in order.
    pub rows: Vec<CoverageRow>,
}

/// What the node keeps of its latest audit.
#[derive(Debug)]
pub(super) struct AuditResult {
    pub(super) summary: AuditSummary,
    pub(super) holders: Vec<LiveHolder>,
    pub(super) tallies: Tallies,
}

/// The inputs of a [`CoverageReport`], which is too slow to compute on an I/O thread.
#[derive(Debug)]
pub struct CoverageSnapshot {
    /// Lacks the rarest symbols.
    report: CoverageReport,
    /// One for each row that has a count.
    graphs: Vec<Option<DropletGraph>>,
    result: Option<Arc<AuditResult>>,
}

impl CoverageSnapshot {
    pub(super) fn new(
        node: &NodeState,
        status: CoverageStatus,
        result: Option<Arc<AuditResult>>,
        epochs: Range<u64>,
    ) -> Self {
        let coding = &node.config.coding;
        let end_epoch = epochs.end.min(node.local.get_epoch_count());
        let epochs_per_row = end_epoch.saturating_sub(epochs.start).div_ceil(MAX_COVERAGE_ROW_COUNT).max(1);
        let create_row = |first_epoch: u64| {
            let epochs = first_epoch..end_epoch.min(first_epoch + epochs_per_row);
            let lowest =
                result.as_ref().and_then(|result| find_lowest(&result.tallies, Some(epochs.clone())));
            let epoch = lowest.map_or(first_epoch, |(epoch, _)| epoch);
            let row = CoverageRow {
                first_epoch,
                last_epoch: epochs.end - 1,
                epoch,
                is_sampled: result.as_ref().is_some_and(|result| result.summary.epoch == epoch),
                is_raw: node.local.has_all_bodies(epoch),
                live_slice_count: lowest.map(|(_, tally)| tally.verified_count),
                rarest_symbol_holder_count: None,
                margin: lowest.and_then(|(_, tally)| get_known_margin(coding, &tally)),
            };
            (row, lowest.and(node.local.get_epoch(epoch)).map(|summary| node.create_graph(summary)))
        };
        let (rows, graphs) =
            (epochs.start..end_epoch).step_by(epochs_per_row as usize).map(create_row).unzip();
        let report = CoverageReport {
            status,
            min_saved_slices: coding.min_saved_slices,
            alarm_slice_count: get_alarm_slice_count(coding),
            audit: result.as_ref().map(|result| result.summary.clone()),
            rows,
        };
        Self { report, graphs, result }
    }

    /// Completes the report, which takes about a millisecond for each row.
    pub fn build_report(mut self) -> CoverageReport {
        for (row, graph) in self.report.rows.iter_mut().zip(&self.graphs) {
            let Some((graph, result)) = graph.as_ref().zip(self.result.as_ref()) else { continue };
            let holders = result.holders.iter().filter(|holder| holder.epochs.contains(&row.epoch));
            let droplets = holders.map(|holder| {
                let repair_droplets = holder.repair_droplets.iter().copied().filter(|_| row.is_sampled);
                DropletId::list_slice(holder.slice).chain(repair_droplets)
            });
            row.rarest_symbol_holder_count = Some(count_rarest_symbol_holders(graph, droplets));
        }
        self.report
    }
}
