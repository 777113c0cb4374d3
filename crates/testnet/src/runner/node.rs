//! One node of a running network: its current process, and what has been observed of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Instant;

use cistern_code::SliceId;
use cistern_scenario::checks::StatusSample;
use cistern_scenario::outcome::{ReadyObservation, ResourceUse, Totals};
use cistern_scenario::plan::NodePlan;
use cistern_scenario::report::CoverageObservation;
use cistern_scenario::selection::Candidate;
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::process::NodeProcess;
use crate::checker::OutputProgress;

/// A node across all of its restarts.
pub struct Node {
    /// The values decided before the run.
    pub plan: NodePlan,
    /// Set at the first start of a joiner.
    pub progress: OnceLock<Arc<OutputProgress>>,
    /// Never held across a request to the node.
    pub state: Mutex<NodeState>,
}

/// The part of a [`Node`] that changes.
#[derive(Default)]
pub struct NodeState {
    /// `None` while the node is down.
    pub running: Option<RunningProcess>,
    /// The number of processes started so far, which identifies the current one.
    pub start_count: u32,
    /// When the first process started.
    pub first_start: Option<Instant>,
    /// When the node last started, resumed or had a link fault undone.
    pub last_recovery: Option<Instant>,
    /// The number of active link faults that list the node.
    pub link_fault_count: usize,
    /// The number of events that have wiped or damaged the data directory. The lock is held during each.
    pub disk_fault_count: u32,
    /// The blocks for which `POST /v1/blocks` has answered 200.
    pub acknowledged_heights: RangeSet<u64>,
    /// Whether a process ended without being stopped.
    pub has_crashed: bool,
    /// The totals of the processes that have ended.
    pub ended_totals: Totals,
    /// The first sample in which the node was ready.
    pub first_ready: Option<ReadyObservation>,
    /// The newest sample of any process.
    pub last_status: Option<StatusSample>,
    /// Audits, repairs and alarms.
    pub coverage: CoverageObservation,
    /// Every public key that the node has reported.
    pub keys: BTreeSet<String>,
    /// The reason of every ban that the node has reported, by the peer's key.
    pub bans: BTreeMap<String, String>,
}

/// The current process of a node.
pub struct RunningProcess {
    /// The process.
    pub process: NodeProcess,
    /// Checks the process's output, and returns whether it found no fault.
    pub output_thread: Option<JoinHandle<bool>>,
    /// Whether the process is stopped by `SIGSTOP`.
    pub is_paused: bool,
    /// The newest values sampled from this process.
    pub totals: Totals,
    /// The most blocks that this process has claimed to have delivered.
    pub claimed_delivered_count: u64,
}

impl Node {
    /// Creates a node that has not started.
    pub fn new(plan: NodePlan) -> Self {
        Self { plan, progress: OnceLock::new(), state: Mutex::default() }
    }

    /// Returns the assigned slice id or, for a node that draws its own, the one that it last reported.
    pub fn get_slice_id(&self) -> Option<SliceId> {
        self.plan.slice_id.or_else(|| self.state.lock().last_status.as_ref().map(|status| status.slice_id))
    }

    /// Returns whether the node runs and no event impairs it.
    pub fn is_up(&self) -> bool {
        let state = self.state.lock();
        state.is_responsive() && state.link_fault_count == 0
    }
}

impl NodeState {
    /// Returns whether the node has a process that is not paused.
    pub fn is_responsive(&self) -> bool {
        self.running.as_ref().is_some_and(|running| !running.is_paused)
    }

    /// Returns the totals of all processes, as last sampled.
    pub fn get_totals(&self) -> Totals {
        self.ended_totals.combine(self.running.as_ref().map(|running| running.totals).unwrap_or_default())
    }
}

impl RunningProcess {
    /// Samples the process's processor time and memory.
    pub fn update_resource_use(&mut self) {
        if let Some(resources) = self.process.read_resource_use() {
            // A process that has ended and is not yet reaped reports no memory.
            let peak_rss_bytes = resources.peak_rss_bytes.max(self.totals.resources.peak_rss_bytes);
            self.totals.resources = ResourceUse { peak_rss_bytes, ..resources };
        }
    }
}

impl Candidate for Node {
    fn get_first_start(&self) -> Option<impl Ord> {
        self.state.lock().first_start
    }

    fn get_uplink_mbit(&self) -> Option<f64> {
        self.plan.profile.uplink_mbit
    }

    fn get_slice_id(&self) -> Option<SliceId> {
        Node::get_slice_id(self)
    }
}
