//! What churn did to a network, and when its nodes noticed.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use crate::checks::CoverageSample;
use crate::outcome::FinishedNode;
use crate::spec::{InitialState, Scenario};

/// What the statuses of one honest node showed of coverage.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CoverageObservation {
    /// The run's clock at the first status with an alarm.
    pub first_alarm_s: Option<f64>,
    /// From the last status.
    pub audit_count: u64,
    /// From the last status.
    pub repair_epoch_count: u64,
}

impl CoverageObservation {
    /// Adds a status that was taken at `run_s` on the run's clock.
    pub fn record_status(&mut self, status: &CoverageSample, run_s: f64) {
        (self.audit_count, self.repair_epoch_count) = (status.audit_count, status.repair_epoch_count);
        self.first_alarm_s = self.first_alarm_s.or(status.coverage_alarm.as_ref().map(|_| run_s));
    }
}

/// The size of the churned groups when an alarm was raised.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AlarmReport {
    /// The run's clock.
    pub at_s: f64,
    /// The nodes, liars included.
    pub node_count: usize,
}

/// The result of `[churn]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChurnReport {
    /// The size of the churned groups at the start.
    pub initial_node_count: usize,
    /// Their size at the end.
    pub final_node_count: usize,
    /// The honest nodes that were there at the start and still run.
    pub original_honest_count: usize,
    /// The audits of all honest nodes.
    pub audit_count: u64,
    /// The epochs that honest nodes repaired, summed over the nodes.
    pub repair_count: u64,
    /// The first alarm of any honest node.
    pub first_alarm: Option<AlarmReport>,
    /// The median over the honest nodes that raised one.
    pub median_alarm: Option<AlarmReport>,
    /// The last reason of a joiner that was expected never to be ready.
    pub not_ready_reason: Option<String>,
}

impl ChurnReport {
    /// Returns `None` for a scenario without `[churn]`. `nodes` are the honest ones.
    pub fn compute(scenario: &Scenario, nodes: &[FinishedNode], run_s: f64) -> Option<Self> {
        let churn = scenario.churn.as_ref()?;
        let initial_node_count = scenario.iter_churned_groups().map(|group| group.count).sum();
        let count_nodes = |at_s: f64| {
            let last_step = churn.iter_steps(scenario).take_while(|step| step.at_s <= at_s).last();
            last_step.map_or(initial_node_count, |step| step.node_counts.iter().sum())
        };
        let mut alarm_times_s: Vec<f64> =
            nodes.iter().filter_map(|node| node.coverage.first_alarm_s).collect();
        alarm_times_s.sort_by(f64::total_cmp);
        let describe_alarm = |index: usize| {
            alarm_times_s.get(index).map(|&at_s| AlarmReport { at_s, node_count: count_nodes(at_s) })
        };
        let is_original =
            |node: &&FinishedNode| node.plan.group.state == InitialState::Stored && !node.is_left_down;
        Some(Self {
            initial_node_count,
            final_node_count: count_nodes(run_s),
            original_honest_count: nodes.iter().filter(is_original).count(),
            audit_count: nodes.iter().map(|node| node.coverage.audit_count).sum(),
            repair_count: nodes.iter().map(|node| node.coverage.repair_epoch_count).sum(),
            first_alarm: describe_alarm(0),
            median_alarm: describe_alarm(alarm_times_s.len() / 2),
            not_ready_reason: (nodes.iter().filter(|node| !node.plan.group.expect_ready))
                .find_map(|node| node.not_ready_reason.clone()),
        })
    }
}

impl Display for ChurnReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "churn: from {} to {} nodes", self.initial_node_count, self.final_node_count)?;
        let mut write_row = |label: &str, value: &dyn Display| writeln!(formatter, "  {label:<16}{value}");
        write_row("originals left", &format!("{} honest nodes", self.original_honest_count))?;
        write_row("audits", &self.audit_count)?;
        write_row("repairs", &self.repair_count)?;
        for (label, alarm) in [("first alarm", self.first_alarm), ("median alarm", self.median_alarm)] {
            let text = alarm.map(|alarm| format!("at {:.1} s, with {} nodes", alarm.at_s, alarm.node_count));
            write_row(label, &text.as_deref().unwrap_or("none"))?;
        }
        self.not_ready_reason.iter().try_for_each(|reason| write_row("not ready", reason))
    }
}
