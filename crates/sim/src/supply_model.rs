//! A fluid model of slice joins under `[churn]`: whether the uplinks of each id's holders keep up with its joiners.
//!
//! It does not run `Protocol`. History grows with the live blocks, whose relay to every node takes the same fraction of
//! each honest uplink. A holder divides the rest equally among the joiners of its id that it can connect to. The model is
//! pessimistic in four ways: a liar downloads and serves nothing, an unfinished copy serves nothing, a share that exceeds a
//! joiner's downlink is not reassigned, and a joiner without a source neither draws again nor mints.

use std::fmt::{self, Display, Formatter};

use anyhow::{Context, Result, ensure};
use cistern_code::SLICE_DROPLET_COUNT;
use cistern_protocol::draw_slice_id;
use cistern_scenario::random::{SeededRng, derive_rng};
use cistern_scenario::spec::{Distribution, GroupSpec, JoinMode, Scenario, Selection};
use rand::{RngExt, SeedableRng};

/// The body lengths that are sampled for their mean.
const BLOCK_SAMPLE_COUNT: u32 = 1000;

/// The assumptions of [`run_supply_model`].
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct SupplyOptions {
    /// Bytes that a slice join downloads, over the bytes of the slice
    #[arg(long, value_name = "RATIO", default_value_t = 1.1)]
    pub slice_join_ratio: f64,

    /// Multiplies every uplink
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    pub uplink_factor: f64,
}

/// The result of [`run_supply_model`].
#[derive(Clone, Debug)]
pub struct SupplyReport {
    /// The body bytes of history at the end.
    pub final_history_bytes: f64,
    /// The fraction of each honest uplink that relays new blocks at the end.
    pub relay_fraction: f64,
    /// The fewest honest nodes with a complete copy that any id ever had.
    pub min_holder_count: usize,
    /// The ids that have no such node at the end.
    pub unserved_id_count: usize,
    /// The fraction of honest nodes that are still copying at the end.
    pub copying_fraction: f64,
    /// The duration of each honest join that ended, ascending.
    pub join_hours: Vec<f64>,
}

struct Node {
    /// Determines with which undialable nodes a simultaneous open succeeds.
    key: u64,
    slice_index: usize,
    is_honest: bool,
    is_dialable: bool,
    uplink_mbit: f64,
    downlink_mbit: f64,
    joined_at_s: f64,
    missing_megabits: f64,
}

impl Node {
    fn can_connect(&self, other: &Self, hole_punch_fraction: f64) -> bool {
        self.is_dialable
            || other.is_dialable
            || SeededRng::seed_from_u64(self.key ^ other.key).random_bool(hole_punch_fraction)
    }
}

/// Runs the `[churn]` of `scenario`.
pub fn run_supply_model(scenario: &Scenario, options: SupplyOptions) -> Result<SupplyReport> {
    let churn = scenario.churn.as_ref().context("the model needs a [churn] table")?;
    ensure!(
        churn.select == Selection::Random && churn.join == JoinMode::Slice,
        "the model needs churn.select to be \"random\", and churn.join to be \"slice\""
    );
    ensure!(
        options.slice_join_ratio > 0.0 && options.uplink_factor > 0.0,
        "--slice-join-ratio and --uplink-factor must be positive"
    );
    let specs: Vec<_> = scenario.iter_churned_groups().collect();
    ensure!(
        specs.iter().all(|spec| !spec.is_honest() || spec.uplink_mbit.is_some()),
        "the model needs uplink_mbit in each honest group"
    );
    let (ledger, mut rng) = (&scenario.ledger, derive_rng(scenario.seed, "supply model", 0));
    let coding = ledger.get_coding_parameters();
    let block_bytes = ledger.live_block_bytes.as_ref().unwrap_or(&ledger.block_bytes);
    let sampled_bytes: u64 = (0..BLOCK_SAMPLE_COUNT).map(|_| block_bytes.sample(&mut rng).as_u64()).sum();
    let live_bytes_per_s =
        sampled_bytes as f64 / f64::from(BLOCK_SAMPLE_COUNT) * 1e3 / ledger.block_interval_ms as f64;
    let live_mbit = live_bytes_per_s * 8e-6;
    let download_fraction =
        options.slice_join_ratio * f64::from(SLICE_DROPLET_COUNT) / f64::from(coding.symbol_count);
    let create_node = |spec: &GroupSpec, rng: &mut SeededRng, joined_at_s, history_bytes: f64| {
        let mut sample_rate =
            |rate: &Option<Distribution<f64>>| rate.as_ref().map_or(f64::INFINITY, |rate| rate.sample(rng));
        Node {
            uplink_mbit: sample_rate(&spec.uplink_mbit) * options.uplink_factor,
            downlink_mbit: (sample_rate(&spec.downlink_mbit) - live_mbit).max(0.0),
            key: rng.random(),
            slice_index: draw_slice_id(&coding, rng) as usize,
            is_honest: spec.is_honest(),
            is_dialable: spec.inbound,
            joined_at_s,
            missing_megabits: history_bytes * download_fraction * 8e-6,
        }
    };
    let mut groups: Vec<Vec<Node>> = specs
        .iter()
        .map(|spec| (0..spec.count).map(|_| create_node(spec, &mut rng, 0.0, 0.0)).collect())
        .collect();
    let mut report = SupplyReport {
        final_history_bytes: ledger.history_bytes.as_u64() as f64,
        relay_fraction: 0.0,
        min_holder_count: usize::MAX,
        unserved_id_count: 0,
        copying_fraction: 0.0,
        join_hours: Vec::new(),
    };
    let mut start_s = 0.0;
    for step in churn.iter_steps(scenario) {
        report.run_step(scenario, &mut groups, live_mbit, start_s..step.at_s);
        report.final_history_bytes += live_bytes_per_s * (step.at_s - start_s);
        start_s = step.at_s;
        for (index, nodes) in groups.iter_mut().enumerate() {
            let create_joiner = |_| create_node(specs[index], &mut rng, start_s, report.final_history_bytes);
            nodes.extend((0..step.join_counts[index]).map(create_joiner));
            for _ in 0..step.leave_counts[index] {
                nodes.swap_remove(rng.random_range(0..nodes.len()));
            }
        }
    }
    ensure!(start_s > 0.0, "the scenario ends before the first step of [churn]");
    report.join_hours.sort_by(f64::total_cmp);
    Ok(report)
}

/// Returns the download rate of each of `joiners` in Mbit/s.
fn compute_rates(
    holders: &[&mut Node],
    joiners: &[&mut Node],
    spare_fraction: f64,
    hole_punch_fraction: f64,
) -> Vec<f64> {
    let mut rates = vec![0.0; joiners.len()];
    for holder in holders {
        let indices = Vec::from_iter(
            (0..joiners.len()).filter(|&index| holder.can_connect(joiners[index], hole_punch_fraction)),
        );
        for &index in &indices {
            let share_mbit = holder.uplink_mbit * spare_fraction / indices.len() as f64;
            rates[index] = joiners[index].downlink_mbit.min(rates[index] + share_mbit);
        }
    }
    rates
}

impl SupplyReport {
    /// Advances every copy through `times_s`, in which no node leaves or joins.
    fn run_step(
        &mut self,
        scenario: &Scenario,
        groups: &mut [Vec<Node>],
        live_mbit: f64,
        times_s: std::ops::Range<f64>,
    ) {
        let honest_nodes = groups.iter().flatten().filter(|node| node.is_honest);
        let uplink_sum_mbit: f64 = honest_nodes.clone().map(|node| node.uplink_mbit).sum();
        self.relay_fraction = (live_mbit * groups.iter().flatten().count() as f64 / uplink_sum_mbit).min(1.0);
        self.copying_fraction = honest_nodes.clone().filter(|node| node.missing_megabits > 0.0).count()
            as f64
            / honest_nodes.count() as f64;

        let slice_count = scenario.ledger.get_coding_parameters().slice_count;
        let mut slices = Vec::from_iter((0..slice_count).map(|_| (Vec::new(), Vec::new())));
        for node in groups.iter_mut().flatten() {
            let (holders, joiners) = &mut slices[node.slice_index];
            if node.missing_megabits > 0.0 {
                joiners.push(node);
            } else if node.is_honest {
                holders.push(node);
            }
        }
        self.unserved_id_count = slices.iter().filter(|(holders, _)| holders.is_empty()).count();
        for (holders, mut joiners) in slices {
            self.min_holder_count = self.min_holder_count.min(holders.len());
            let mut now_s = times_s.start;
            while !joiners.is_empty() && now_s < times_s.end {
                let rates = compute_rates(
                    &holders,
                    &joiners,
                    1.0 - self.relay_fraction,
                    scenario.get_hole_punch_fraction(),
                );
                let end_times_s = Vec::from_iter(
                    joiners.iter().zip(&rates).map(|(node, rate)| now_s + node.missing_megabits / rate),
                );
                let next_s = end_times_s.iter().copied().fold(times_s.end, f64::min);
                for (index, node) in joiners.iter_mut().enumerate() {
                    node.missing_megabits -= rates[index] * (next_s - now_s);
                    if end_times_s[index] <= next_s {
                        node.missing_megabits = 0.0;
                        self.join_hours
                            .extend(node.is_honest.then_some((next_s - node.joined_at_s) / 3600.0));
                    }
                }
                joiners.retain(|node| node.missing_megabits > 0.0);
                now_s = next_s;
            }
        }
    }

    /// Returns the quantile `fraction` of `join_hours`, or NaN if no join ended.
    pub fn get_join_hours(&self, fraction: f64) -> f64 {
        self.join_hours.get((self.join_hours.len() as f64 * fraction) as usize).copied().unwrap_or(f64::NAN)
    }
}

impl Display for SupplyReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "model with no packets: history grows to {:.1} TB; relay takes {:.0}% of each honest uplink\n\
             holders   each id had at least {} honest ones; {} ids end with none\n\
             joins     {} ended: p50 {:.1} h, p99 {:.1} h; {:.1}% of honest nodes are copying at the end",
            self.final_history_bytes / 1e12,
            self.relay_fraction * 100.0,
            self.min_holder_count,
            self.unserved_id_count,
            self.join_hours.len(),
            self.get_join_hours(0.5),
            self.get_join_hours(0.99),
            self.copying_fraction * 100.0,
        )
    }
}
