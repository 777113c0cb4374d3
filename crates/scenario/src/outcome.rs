//! What a run observed of each node.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::chain::TrueChain;
use crate::plan::NodePlan;
use crate::report::CoverageObservation;

/// The observations of an honest node after the run.
pub struct FinishedNode<'a> {
    /// The values decided before the run.
    pub plan: &'a NodePlan,
    /// The blocks that a joiner lacked at its first start.
    pub lacked_heights: Range<u64>,
    /// `None` if the node was not ready by the timeout.
    pub ready: Option<ReadyObservation>,
    /// The reason in the node's last status.
    pub not_ready_reason: Option<String>,
    /// The output rate in the middle of history.
    pub steady_bytes_per_s: Option<f64>,
    /// The totals of all of the node's processes.
    pub totals: Totals,
    /// Whether the node had no process at the end.
    pub is_left_down: bool,
    /// The size of the data directory without raw blocks.
    pub coded_directory_bytes: u64,
    /// The certificates of which it holds a shard, and whose signatures it has not verified.
    pub copied_certificate_count: u64,
    /// The number of stored droplets that were compared.
    pub checked_droplet_count: usize,
    /// The number of honest nodes' keys that the node banned.
    pub honest_banned_count: usize,
    /// The number of other keys that the node banned.
    pub liar_banned_count: usize,
    /// Audits, repairs and alarms.
    pub coverage: CoverageObservation,
}

impl<'a> FinishedNode<'a> {
    /// Returns what a limit assumes of a node before the run: it lacks what `plan` states, and follows `chain`.
    pub fn predict(plan: &'a NodePlan, chain: &TrueChain) -> Self {
        Self {
            plan,
            lacked_heights: plan.held_block_count..chain.get_block_count(),
            ready: None,
            not_ready_reason: None,
            steady_bytes_per_s: None,
            totals: Totals { downloaded_bytes: u64::MAX, ..Totals::default() },
            is_left_down: false,
            coded_directory_bytes: 0,
            copied_certificate_count: 0,
            checked_droplet_count: 0,
            honest_banned_count: 0,
            liar_banned_count: 0,
            coverage: CoverageObservation::default(),
        }
    }

    /// Returns whether the node is a joiner that should have become ready, and did not.
    pub fn has_missed_readiness(&self) -> bool {
        let NodePlan { group, profile, .. } = self.plan;
        // Churn may remove a new node before it is ready, and without minting it may find history lost.
        let is_exempt = group.replacement.is_some() && (self.is_left_down || !profile.is_minting);
        group.is_joiner() && group.expect_ready && self.ready.is_none() && !is_exempt
    }
}

/// Counters that restart with each process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Processor time and memory.
    pub resources: ResourceUse,
    /// Bytes read from peer sockets.
    pub downloaded_bytes: u64,
    /// Bytes written to peer sockets.
    pub uploaded_bytes: u64,
}

impl Totals {
    /// Returns the totals of two consecutive processes.
    pub fn combine(self, other: Self) -> Self {
        Self {
            resources: self.resources.combine(other.resources),
            downloaded_bytes: self.downloaded_bytes + other.downloaded_bytes,
            uploaded_bytes: self.uploaded_bytes + other.uploaded_bytes,
        }
    }
}

/// The cost of becoming ready.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadyObservation {
    /// The time since the node's first start.
    pub elapsed: Duration,
    /// The length of the delivered prefix.
    pub delivered_count: u64,
    /// The totals of all processes up to that time.
    pub totals: Totals,
}

/// The resources that a node has used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ResourceUse {
    /// User and kernel time of all threads.
    pub cpu_s: f64,
    /// The peak resident set size.
    pub peak_rss_bytes: u64,
}

impl ResourceUse {
    /// Returns the use of two consecutive processes.
    pub fn combine(self, other: Self) -> Self {
        Self {
            cpu_s: self.cpu_s + other.cpu_s,
            peak_rss_bytes: self.peak_rss_bytes.max(other.peak_rss_bytes),
        }
    }
}
