//! A model of `[churn]` over months, which has no packets and takes four steps a day.
//!
//! It does not run `Protocol`. It calls the product's slice draw, redraw limit, droplet graph, planner, audit sizes,
//! alarm threshold, repair probability and repair rate. The cost of one join or audit is an input, measured with the
//! packet simulator. A liar holds nothing and serves nothing, but downloads like any other node. Repair is paid for
//! at its rate limit, and its droplets are never counted.

use std::collections::{BTreeSet, VecDeque};
use std::fmt::{self, Display, Formatter};

use anyhow::{Context, Result, ensure};
use cistern_code::{DropletGraph, DropletId, PeelGraph, SLICE_DROPLET_COUNT, SPARSE_SLOT_COUNT, SliceId};
use cistern_ledger::{BlockId, ChainId, CodingParameters};
use cistern_protocol::coverage::{
    CoverageConfig, compute_repair_probability, get_alarm_slice_count, get_audit_target_count,
};
use cistern_protocol::{draw_slice_id, get_checked_holder_count};
use cistern_scenario::random::{SeededRng, derive_rng};
use cistern_scenario::spec::{ChurnSpec, ChurnStep, JoinMode, Scenario, Selection};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::Serialize;

/// The epochs whose peel is planned after each step, each with a new graph.
const CHECKED_EPOCHS_PER_STEP: usize = 4;
/// The audits that stand for all those of one step.
const SAMPLED_AUDITS_PER_STEP: usize = 32;

/// The download costs that the model assumes.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ModelCosts {
    /// Bytes that a slice join downloads, over the bytes of the slice
    #[arg(long, value_name = "RATIO", default_value_t = 1.1)]
    pub slice_join_ratio: f64,

    /// Bytes that a rebuild downloads, over the bytes of its epochs
    #[arg(long, value_name = "RATIO", default_value_t = 1.05)]
    pub rebuild_ratio: f64,

    /// Bytes that an audit downloads, over the bytes of an epoch
    #[arg(long, value_name = "RATIO", default_value_t = 0.5)]
    pub audit_ratio: f64,
}

/// The result of [`run_churn_model`]. Rates are the mean upload of one honest node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ModelReport {
    /// The simulated days.
    pub day_count: f64,
    /// The nodes that copied their slice.
    pub slice_join_count: u64,
    /// The nodes that rebuilt all history.
    pub rebuild_count: u64,
    /// The audits of all nodes, liars included.
    pub audit_count: u64,
    /// The fewest distinct slices that honest nodes ever held.
    pub min_live_slice_count: usize,
    /// The fewest honest holders that any slice id ever had.
    pub min_holder_count: u32,
    /// The epochs whose peel was planned.
    pub checked_epoch_count: u64,
    /// Those that peeling did not complete.
    pub stalled_epoch_count: u64,
    /// The first day on which a sampled audit raised the alarm.
    pub first_alarm_day: Option<f64>,
    /// For joins.
    pub join_mbit: f64,
    /// For audits.
    pub audit_mbit: f64,
    /// For repairs.
    pub repair_mbit: f64,
}

/// The slices of one group's nodes, oldest first.
struct Group {
    is_honest: bool,
    slices: VecDeque<SliceId>,
}

struct Model<'a> {
    churn: &'a ChurnSpec,
    coding: CodingParameters,
    can_copy: bool,
    groups: Vec<Group>,
    rng: SeededRng,
    report: ModelReport,
}

/// Runs the `[churn]` of `scenario`, with a history that keeps its initial size.
pub fn run_churn_model(scenario: &Scenario, costs: ModelCosts) -> Result<ModelReport> {
    let churn = scenario.churn.as_ref().context("the model needs a [churn] table")?;
    ensure!(
        matches!(churn.select, Selection::Random | Selection::Oldest) && churn.minting,
        "the model needs churn.select to be \"random\" or \"oldest\", and churn.minting to be true"
    );
    let coding = scenario.ledger.get_coding_parameters();
    let mut rng = derive_rng(scenario.seed, "churn model", 0);
    let groups = scenario.iter_churned_groups().map(|group| Group {
        is_honest: group.is_honest(),
        slices: (0..group.count).map(|_| draw_slice_id(&coding, &mut rng)).collect(),
    });
    let groups = groups.collect();
    let report =
        ModelReport { min_live_slice_count: usize::MAX, min_holder_count: u32::MAX, ..Default::default() };
    let can_copy = churn.join == JoinMode::Slice
        && (scenario.ledger.manifests || scenario.ledger.manifest_key_count > 0);
    let mut model = Model { churn, coding, can_copy, groups, rng, report };

    let (mut previous_s, mut honest_node_s, mut audit_count, mut repair_node_s) = (0.0, 0.0, 0.0, 0.0);
    for step in churn.iter_steps(scenario) {
        let step_s = step.at_s - std::mem::replace(&mut previous_s, step.at_s);
        model.report.day_count = step.at_s / churn.day_s;
        let live_slices = model.run_step(&step);
        honest_node_s += live_slices.len() as f64 * step_s;
        let node_count: usize = step.node_counts.iter().sum();
        // A new node audits once early, to confirm that its history is saved.
        audit_count += step.join_counts.iter().sum::<usize>() as f64;
        audit_count += node_count as f64 * step_s / f64::from(churn.get_audit_interval_s());
        repair_node_s += node_count as f64 * step_s * model.sample_audits(&live_slices);
    }
    ensure!(honest_node_s > 0.0, "no honest node is left after the first step of [churn]");

    let mut report = model.report;
    let convert_to_mbit = |byte_count: f64| byte_count * 8e-6 / honest_node_s;
    let (history_bytes, epoch_bytes) =
        (scenario.ledger.history_bytes.as_u64() as f64, coding.epoch_bytes as f64);
    let slice_bytes = history_bytes * f64::from(SLICE_DROPLET_COUNT) / f64::from(coding.symbol_count);
    report.join_mbit = convert_to_mbit(
        report.slice_join_count as f64 * slice_bytes * costs.slice_join_ratio
            + report.rebuild_count as f64 * history_bytes * costs.rebuild_ratio,
    );
    report.audit_count = audit_count as u64;
    report.audit_mbit = convert_to_mbit(audit_count * epoch_bytes * costs.audit_ratio);
    report.repair_mbit =
        convert_to_mbit(repair_node_s * CoverageConfig::default().repair_bytes_per_s.get() as f64);
    Ok(report)
}

impl Model<'_> {
    /// Returns the slice of each honest node that stayed. A new node is a holder from the next step on.
    fn run_step(&mut self, step: &ChurnStep) -> Vec<SliceId> {
        for (group, &leave_count) in self.groups.iter_mut().zip(&step.leave_counts) {
            for _ in 0..leave_count {
                let is_random = self.churn.select == Selection::Random;
                let index = if is_random { self.rng.random_range(0..group.slices.len()) } else { 0 };
                group.slices.swap_remove_front(index);
            }
        }
        let honest_groups = self.groups.iter().filter(|group| group.is_honest);
        let live_slices: Vec<SliceId> = honest_groups.flat_map(|group| &group.slices).copied().collect();
        let mut holder_counts = vec![0_u32; self.coding.slice_count as usize];
        live_slices.iter().for_each(|&slice| holder_counts[slice as usize] += 1);
        self.check_epochs(&holder_counts);

        let has_holder = |slice: SliceId| holder_counts[slice as usize] > 0;
        for (group, &join_count) in self.groups.iter_mut().zip(&step.join_counts) {
            for _ in 0..join_count {
                let slice = draw_slice_id(&self.coding, &mut self.rng);
                let is_copied = self.can_copy && has_holder(slice);
                self.report.slice_join_count += u64::from(is_copied);
                self.report.rebuild_count += u64::from(!is_copied);
                group.slices.push_back(slice);
            }
        }
        live_slices
    }

    fn check_epochs(&mut self, holder_counts: &[u32]) {
        let report = &mut self.report;
        let slices: Vec<SliceId> =
            (0..self.coding.slice_count).filter(|&id| holder_counts[id as usize] > 0).collect();
        report.min_live_slice_count = report.min_live_slice_count.min(slices.len());
        report.min_holder_count = holder_counts.iter().copied().fold(report.min_holder_count, u32::min);
        for _ in 0..CHECKED_EPOCHS_PER_STEP {
            let graph =
                DropletGraph::new(ChainId([0; 32]), BlockId(self.rng.random()), self.coding.symbol_count);
            let mut peel = PeelGraph::new(self.coding.symbol_count);
            for &slice in &slices {
                for slot in 0..SPARSE_SLOT_COUNT {
                    peel.add_droplet(&graph.get_neighbors(DropletId { slice, slot }));
                }
            }
            report.checked_epoch_count += 1;
            report.stalled_epoch_count += u64::from(!peel.plan_peel(None, |_| Some(1)).is_complete);
        }
    }

    /// Returns the mean probability of a repair after an audit. An audit replaces the liars that it meets.
    fn sample_audits(&mut self, live_slices: &[SliceId]) -> f64 {
        let mut probability_sum = 0.0;
        for _ in 0..SAMPLED_AUDITS_PER_STEP {
            let holders = live_slices.sample(&mut self.rng, get_checked_holder_count(&self.coding));
            let distinct_count = holders.collect::<BTreeSet<_>>().len() as u32;
            let slice_count = distinct_count.min(get_audit_target_count(&self.coding));
            if slice_count < get_alarm_slice_count(&self.coding) {
                self.report.first_alarm_day.get_or_insert(self.report.day_count);
            }
            if self.churn.is_repair_enabled() {
                probability_sum += compute_repair_probability(&self.coding, slice_count, 0);
            }
        }
        probability_sum / SAMPLED_AUDITS_PER_STEP as f64
    }
}

impl ModelReport {
    /// Returns whether peeling completed in every epoch that was checked.
    pub fn has_passed(&self) -> bool {
        self.stalled_epoch_count == 0
    }
}

impl Display for ModelReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { day_count, slice_join_count, rebuild_count, join_mbit, audit_mbit, repair_mbit, .. } =
            self;
        let Self { min_live_slice_count, min_holder_count, checked_epoch_count, stalled_epoch_count, .. } =
            self;
        let alarm = self.first_alarm_day.map_or("none".to_owned(), |day| format!("on day {day:.0}"));
        write!(
            formatter,
            "model of {day_count:.0} days, with no packets: {slice_join_count} slice joins, {rebuild_count} rebuilds, {} audits\n\
             live slices     at least {min_live_slice_count}; each id had at least {min_holder_count} honest holders\n\
             stalled peels   {stalled_epoch_count} of {checked_epoch_count} sampled epochs\n\
             first alarm     {alarm}\n\
             upload          {:.2} Mbit/s per honest node: joins {join_mbit:.2}, audits {audit_mbit:.2}, repair {repair_mbit:.2}",
            self.audit_count,
            join_mbit + audit_mbit + repair_mbit
        )
    }
}
