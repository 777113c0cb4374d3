//! The `[churn]` table, and its expansion into groups of joiners and `kill` events.

use std::num::NonZeroU32;
use std::sync::Arc;

use serde::Deserialize;

use super::{Action, EventSpec, GroupSpec, InitialState, JoinMode, Scenario, Selection};

/// Nodes leave and join this many times a day.
const STEPS_PER_DAY: f64 = 4.0;
/// Nodes audit this many times a day, as they do by default.
const AUDITS_PER_DAY: f64 = 4.0;
/// Bounds the size of an expanded scenario.
const MAX_STEP_COUNT: usize = 100_000;
const MAX_JOINED_COUNT: usize = 1_000_000;

/// The `[churn]` table. It applies to every group whose state is `"stored"`, in proportion to its size.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChurnSpec {
    /// The length of one simulated day.
    pub day_s: f64,
    /// The fraction of nodes that leave each day.
    pub leave_fraction: f64,
    /// The fraction of nodes that join each day.
    pub join_fraction: f64,
    /// How leaving nodes are selected.
    #[serde(default)]
    pub select: Selection,
    /// How new nodes join.
    #[serde(default)]
    pub join: JoinMode,
    /// The time on the run's clock at which churn ends. Default: the end of the run.
    pub until_s: Option<f64>,
    /// No node leaves once only this many are left.
    #[serde(default)]
    pub min_node_count: usize,
    /// The value of `--audit-interval-s`. Default: a quarter of a day.
    pub audit_interval_s: Option<NonZeroU32>,
    /// The value of `--repair`.
    #[serde(default = "super::get_true")]
    pub repair: bool,
    /// `false` shows what churn does without minting: no node repairs, and new nodes offer no slice.
    #[serde(default = "super::get_true")]
    pub minting: bool,
}

/// Marks a group that consists of the nodes that `[churn]` adds to another group.
#[derive(Clone, Debug)]
pub struct Replacement {
    /// The name of that group, whose events also apply to these nodes.
    pub original_name: String,
    /// The start time of each node.
    pub start_times_s: Arc<[f64]>,
}

/// The nodes that leave and join each churned group at one instant.
#[derive(Clone, Debug, PartialEq)]
pub struct ChurnStep {
    /// Seconds on the run's clock.
    pub at_s: f64,
    /// The size of each group afterwards.
    pub node_counts: Vec<usize>,
    /// The nodes that leave each group.
    pub leave_counts: Vec<usize>,
    /// The nodes that join each group.
    pub join_counts: Vec<usize>,
}

impl ChurnSpec {
    /// Returns the value of `--audit-interval-s`.
    pub fn get_audit_interval_s(&self) -> u32 {
        self.audit_interval_s.map_or((self.day_s / AUDITS_PER_DAY).ceil() as u32, NonZeroU32::get)
    }

    /// Returns the value of `--repair`.
    pub fn is_repair_enabled(&self) -> bool {
        self.repair && self.minting
    }

    /// Returns the steps of churn, which do not depend on the seed. Fractions of a node carry over.
    pub fn iter_steps(&self, scenario: &Scenario) -> impl Iterator<Item = ChurnStep> {
        let mut node_counts: Vec<usize> = scenario.iter_churned_groups().map(|group| group.count).collect();
        let mut remainders = vec![[0.0; 2]; node_counts.len()];
        let end_s = self.until_s.or(scenario.duration_s).unwrap_or(scenario.timeout_s);
        let times_s = (1_u32..).map(|step| f64::from(step) * self.day_s / STEPS_PER_DAY);
        times_s.take_while(move |&at_s| at_s <= end_s).map(move |at_s| {
            let mut spare_count = node_counts.iter().sum::<usize>().saturating_sub(self.min_node_count);
            let (mut leave_counts, mut join_counts) = (Vec::new(), Vec::new());
            for (node_count, [leave_remainder, join_remainder]) in node_counts.iter_mut().zip(&mut remainders)
            {
                let take_whole_nodes = |remainder: &mut f64, fraction: f64| {
                    *remainder += *node_count as f64 * fraction / STEPS_PER_DAY;
                    std::mem::replace(remainder, remainder.fract()) as usize
                };
                let join_count = take_whole_nodes(join_remainder, self.join_fraction);
                spare_count += join_count;
                let leave_count = take_whole_nodes(leave_remainder, self.leave_fraction).min(spare_count);
                spare_count -= leave_count;
                *node_count = *node_count + join_count - leave_count;
                leave_counts.push(leave_count);
                join_counts.push(join_count);
            }
            ChurnStep { at_s, node_counts: node_counts.clone(), leave_counts, join_counts }
        })
    }
}

impl Scenario {
    /// Returns the groups whose nodes `[churn]` removes and replaces.
    pub fn iter_churned_groups(&self) -> impl Iterator<Item = &GroupSpec> {
        self.groups.iter().filter(|group| group.state == InitialState::Stored)
    }

    /// Adds a group `NAME-joined` for each churned group that gains nodes, and an event for each departure.
    pub(super) fn expand_churn(&mut self) -> Result<(), String> {
        let Some(churn) = &self.churn else { return Ok(()) };
        let (mut steps, mut joined_count) = (Vec::new(), 0);
        for step in churn.iter_steps(self) {
            joined_count += step.join_counts.iter().sum::<usize>();
            if steps.len() == MAX_STEP_COUNT || joined_count > MAX_JOINED_COUNT {
                return Err(format!(
                    "[churn] exceeds {MAX_STEP_COUNT} steps or {MAX_JOINED_COUNT} new nodes"
                ));
            }
            steps.push(step);
        }
        let (mut groups, mut events) = (Vec::new(), Vec::new());
        for (index, group) in self.iter_churned_groups().enumerate() {
            let departures = steps.iter().filter(|step| step.leave_counts[index] > 0);
            events.extend(departures.map(|step| EventSpec {
                at_s: Some(step.at_s),
                at_progress: None,
                action: Action::Kill,
                group: group.name.clone(),
                count: Some(step.leave_counts[index]),
                select: churn.select,
                duration_s: None,
                rate_mbit: None,
            }));
            let start_times_s: Arc<[f64]> = steps
                .iter()
                .flat_map(|step| std::iter::repeat_n(step.at_s, step.join_counts[index]))
                .collect();
            let name = format!("{}-joined", group.name);
            if self.find_group(&name).is_some() {
                return Err(format!("[churn] needs the group name {name:?} for new nodes"));
            }
            groups.push(GroupSpec {
                name,
                count: start_times_s.len(),
                state: InitialState::Empty,
                join: churn.join,
                replacement: Some(Replacement { original_name: group.name.clone(), start_times_s }),
                ..group.clone()
            });
        }
        self.groups.extend(groups.into_iter().filter(|group| group.count > 0));
        self.events.extend(events);
        Ok(())
    }
}

impl GroupSpec {
    /// Returns whether an event that names the group `name` applies to this group's nodes.
    pub fn is_selected_by(&self, name: &str) -> bool {
        self.name == name || self.replacement.as_ref().is_some_and(|joined| joined.original_name == name)
    }
}
