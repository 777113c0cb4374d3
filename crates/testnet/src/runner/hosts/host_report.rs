//! What one machine writes at the end of a run, as the input of a merge.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use cistern_scenario::link_log::LinkLog;
use cistern_scenario::outcome::{FinishedNode, ReadyObservation, Totals};
use cistern_scenario::plan::NodePlan;
use cistern_scenario::report::ReadSample;
use serde::{Deserialize, Serialize};

use super::checkpoint::Checkpoint;

/// The observations of one machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostReport {
    pub(super) host_index: usize,
    pub(super) seed: u64,
    pub(super) setup_s: f64,
    pub(super) run_s: f64,
    pub(super) check_s: f64,
    pub(super) host_cpu_fraction: f64,
    /// The length of the true chain at the end.
    pub(super) block_count: u64,
    /// The honest nodes by name.
    pub(super) nodes: BTreeMap<String, NodeRecord>,
    #[serde(default)]
    pub(super) link_log: LinkLog,
    /// The reads of the last runner process.
    #[serde(default)]
    pub(super) reads: Vec<ReadSample>,
    pub(super) checkpoint: Checkpoint,
}

impl HostReport {
    /// Returns whether this machine found no violation. Only a merge judges the whole run.
    pub fn has_passed(&self) -> bool {
        self.checkpoint.violations.is_empty()
    }
}

impl Display for HostReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for violation in &self.checkpoint.violations {
            writeln!(formatter, "violation: {violation}")?;
        }
        write!(
            formatter,
            "host {}: {} of {} honest nodes ready, {} violations",
            self.host_index,
            self.nodes.values().filter(|node| node.ready.is_some()).count(),
            self.nodes.len(),
            self.checkpoint.violations.len()
        )
    }
}

/// A [`FinishedNode`] without its plan, which a merge derives, and without its bans, which a merge classifies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeRecord {
    lacked_heights: Range<u64>,
    ready: Option<ReadyObservation>,
    not_ready_reason: Option<String>,
    steady_bytes_per_s: Option<f64>,
    totals: Totals,
    is_left_down: bool,
    coded_directory_bytes: u64,
    checked_droplet_count: usize,
}

impl From<&FinishedNode<'_>> for NodeRecord {
    fn from(node: &FinishedNode) -> Self {
        Self {
            lacked_heights: node.lacked_heights.clone(),
            ready: node.ready,
            not_ready_reason: node.not_ready_reason.clone(),
            steady_bytes_per_s: node.steady_bytes_per_s,
            totals: node.totals,
            is_left_down: node.is_left_down,
            coded_directory_bytes: node.coded_directory_bytes,
            checked_droplet_count: node.checked_droplet_count,
        }
    }
}

impl NodeRecord {
    /// Returns the record of a joiner whose machine wrote no report.
    pub fn create_missing(lacked_heights: Range<u64>, host_index: usize) -> Self {
        Self {
            lacked_heights,
            ready: None,
            not_ready_reason: Some(format!("host {host_index} has no report")),
            steady_bytes_per_s: None,
            totals: Totals::default(),
            is_left_down: true,
            coded_directory_bytes: 0,
            checked_droplet_count: 0,
        }
    }

    /// Joins the record with its plan and its ban counts.
    pub fn into_node(
        self,
        plan: &NodePlan,
        honest_banned_count: usize,
        liar_banned_count: usize,
    ) -> FinishedNode<'_> {
        FinishedNode {
            copied_certificate_count: 0,
            coverage: Default::default(),
            plan,
            lacked_heights: self.lacked_heights,
            ready: self.ready,
            not_ready_reason: self.not_ready_reason,
            steady_bytes_per_s: self.steady_bytes_per_s,
            totals: self.totals,
            is_left_down: self.is_left_down,
            coded_directory_bytes: self.coded_directory_bytes,
            checked_droplet_count: self.checked_droplet_count,
            honest_banned_count,
            liar_banned_count,
        }
    }
}
