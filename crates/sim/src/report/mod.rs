//! The result of a simulation: the testnet's report, and where the time and the bytes went.

mod joins;
mod series;
mod summary;
mod uplinks;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use cistern_scenario::checks::{Finding, Violation, ViolationKind};
use cistern_scenario::limit::FinishedRun;
use cistern_scenario::outcome::{FinishedNode, ReadyObservation, Totals};
use cistern_scenario::profile::get_bytes_per_s;
use cistern_scenario::report::{ChurnReport, Percentiles, Report, measure_groups};
use cistern_scenario::spec::Scenario;
use enum_map::EnumMap;
use rustc_hash::FxHasher;
use serde::Serialize;

pub use self::joins::JoinProfile;
use self::series::GroupSeries;
pub use self::series::Sample;
pub(crate) use self::series::SeriesRecorder;
pub use self::uplinks::{UplinkAccount, UplinkRow};
use crate::counters::{Counter, Counters};
use crate::node::Node;
pub use crate::observer::Milestone;
use crate::time::convert_to_s;
use crate::world::World;

/// The result of a simulation.
#[derive(Clone, Debug, Serialize)]
pub struct SimulationReport {
    /// The fields of the testnet's report. Times are virtual, and those of the host are 0.
    #[serde(flatten)]
    pub summary: Report,
    /// Covers the time and kind of every event and action, and every counter, of every node.
    pub trace_hash: String,
    /// The result of the healing phase, if there was one.
    pub healing: Option<Healing>,
    /// Every group, lying ones included, by name.
    pub profiles: BTreeMap<String, GroupProfile>,
    /// Who got the capacity of the honest uplinks.
    pub uplinks: UplinkAccount,
}

/// The state after all faults were undone.
#[derive(Clone, Debug, Serialize)]
pub struct Healing {
    /// The honest nodes that did not catch up, each with what it lacks.
    pub stalled_nodes: BTreeMap<String, String>,
    /// Whether the honest nodes held enough data for that. If not, a stalled node is no failure.
    pub is_recoverable: bool,
}

/// Where the time and the bytes of one group went.
#[derive(Clone, Debug, Serialize)]
pub struct GroupProfile {
    /// The mean over the nodes since the start of the run's clock; for a joiner, until it was ready.
    pub counters: EnumMap<Counter, f64>,
    /// The time since the first start, over the nodes that reached the milestone.
    pub milestones_s: EnumMap<Milestone, Option<Percentiles>>,
    /// The true tip minus `held_height` just before each new block, over the honest nodes that are up and have been ready.
    pub tip_lag_blocks: Option<Percentiles>,
    /// The most outbound sockets of one node at one time, dials included.
    pub max_socket_count: u64,
    /// The fewest and the most sealed epochs that a node holds wholly raw at the end.
    pub raw_epoch_counts: [u64; 2],
    /// The nodes that have disabled a manifest key.
    pub key_alarm_count: usize,
    /// The nodes that end with a slice which a false manifest has forged.
    pub forged_slice_count: usize,
    /// The node that took longest to be ready, or in a stored group the one with the greatest tip lag, for `--trace-node`.
    pub slowest_node: Option<String>,
    /// The used fraction of the uplinks over the run, for each quarter of the nodes from the slowest to the fastest.
    pub uplink_utilization_quartiles: Vec<f64>,
    /// The time that a packet of another flow would wait in an uplink, over the running nodes and the time from the
    /// start of the first joiner.
    pub uplink_queue_delay_ms: Option<Percentiles>,
    /// The same in a downlink.
    pub downlink_queue_delay_ms: Option<Percentiles>,
    /// The joins, compared with their estimates and their holders.
    pub joins: JoinProfile,
    /// One sample for each second.
    pub series: Vec<Sample>,
}

impl SimulationReport {
    /// Returns whether the run had no violation, and every node that should have caught up did.
    pub fn has_passed(&self) -> bool {
        self.summary.has_passed() && self.find_stalled_node().is_none()
    }

    /// Returns a node that did not catch up after healing although it could have, and what it lacks.
    pub fn find_stalled_node(&self) -> Option<(&String, &String)> {
        self.healing.as_ref().filter(|healing| healing.is_recoverable)?.stalled_nodes.first_key_value()
    }

    pub(crate) fn record_healing(&mut self, stalled_nodes: BTreeMap<String, String>, is_recoverable: bool) {
        self.healing = Some(Healing { stalled_nodes, is_recoverable });
    }

    /// Adds what covers the healing phase too.
    pub(crate) fn record_findings(&mut self, world: &World, nodes: &[Node]) {
        let mut hasher = FxHasher::default();
        for (node, plan) in nodes.iter().zip(&world.plans) {
            (node.trace_hasher.finish(), node.counters.as_slice()).hash(&mut hasher);
            let findings = node.observer.findings.iter().cloned().chain(check_socket_count(world, node));
            self.summary
                .violations
                .extend(findings.map(|finding| Violation { node: plan.name.clone(), finding }));
        }
        self.trace_hash = format!("{:016x}", hasher.finish());
    }
}

fn check_socket_count(world: &World, node: &Node) -> Option<Finding> {
    let (group, peak_count) = (&world.plans[node.index].group, node.counters[Counter::PeakSocketCount]);
    let max_count = world.options.max_socket_count.filter(|_| group.is_honest() && !group.is_joiner())?;
    (peak_count > max_count).then(|| {
        ViolationKind::SocketCount.describe(format!("held {peak_count} outbound sockets, over {max_count}"))
    })
}

pub(crate) fn build_report(
    scenario: &Scenario,
    world: &World,
    nodes: &[Node],
    now_ns: u64,
    series: SeriesRecorder,
    pending_event_count: usize,
) -> SimulationReport {
    let blocks = &world.chain.blocks;
    let finished: Vec<FinishedNode> = (nodes.iter().filter(|node| world.plans[node.index].group.is_honest()))
        .map(|node| finish_node(world, node, now_ns, scenario.timeout_s))
        .collect();
    // A join rightly waits for a new key once a false manifest has disabled the old ones.
    let waiting_nodes = nodes.iter().filter(|node| {
        let plan = &world.plans[node.index];
        node.store.inventory.statements.is_awaiting_key() && plan.group.is_joiner() && !plan.is_rebuilding()
    });
    let waiting_names = Vec::from_iter(waiting_nodes.map(|node| &world.plans[node.index].name));
    let never_ready = (finished.iter())
        .filter(|node| node.has_missed_readiness() && !waiting_names.contains(&&node.plan.name))
        .map(|node| (node.plan.name.clone(), node.not_ready_reason.clone().unwrap_or("not running".into())));
    let unexpected =
        finished.iter().filter(|node| !node.plan.group.expect_ready && node.ready.is_some()).map(|node| {
            let finding = ViolationKind::FalseReady
                .describe("ready, although its group has expect_ready = false".into());
            Violation { node: node.plan.name.clone(), finding }
        });
    let (run_s, link_log) = (convert_to_s(now_ns - world.start_ns), &world.environment.link_log.lock());
    let run = FinishedRun {
        chain: blocks,
        plans: &Vec::from_iter(&world.plans),
        nodes: &finished,
        link_log,
        run_s,
    };
    let mut groups = measure_groups(scenario, run);
    groups.values_mut().for_each(|group| (group.cpu_s_per_gb, group.storage_fraction) = (None, None));
    let summary = Report {
        violations: unexpected.collect(),
        never_ready: never_ready.collect(),
        host_cpu_fraction: 0.0,
        seed: scenario.seed,
        node_count: nodes.len(),
        liar_count: nodes.len() - finished.len(),
        history_bytes: blocks.get_body_bytes(0..blocks.get_history_block_count()),
        live_block_count: blocks.get_block_count() - blocks.get_initial_block_count(),
        pending_event_count,
        checked_droplet_count: 0,
        setup_s: 0.0,
        connect_s: convert_to_s(world.start_ns),
        run_s,
        check_s: 0.0,
        reads: None,
        churn: ChurnReport::compute(scenario, &finished, run_s),
        groups,
    };
    let profiles = (scenario.groups.iter().zip(series.into_groups()))
        .map(|(group, series)| (group.name.clone(), build_profile(world, nodes, group.is_joiner(), series)));
    SimulationReport {
        summary,
        trace_hash: String::new(),
        healing: None,
        profiles: profiles.collect(),
        uplinks: UplinkAccount::measure(scenario, world, nodes, run_s),
    }
}

fn finish_node<'a>(world: &'a World, node: &Node, now_ns: u64, timeout_s: f64) -> FinishedNode<'a> {
    let (plan, observer) = (&world.plans[node.index], &node.observer);
    let get_totals = |counters: &Counters| Totals {
        downloaded_bytes: counters[Counter::DownloadedBytes],
        uploaded_bytes: counters[Counter::UploadedBytes],
        ..Totals::default()
    };
    let ready = observer.milestones_ns[Milestone::Ready].zip(observer.ready_state).map(
        |(elapsed_ns, (counters, delivered_count))| ReadyObservation {
            elapsed: Duration::from_nanos(elapsed_ns),
            delivered_count,
            totals: get_totals(&counters),
        },
    );
    let steady_bytes_per_s = match observer.steady_marks {
        [Some((start_ns, start_bytes)), Some((end_ns, end_bytes))] if end_ns > start_ns => {
            Some((end_bytes - start_bytes) as f64 / convert_to_s(end_ns - start_ns))
        }
        _ => None,
    };
    FinishedNode {
        copied_certificate_count: 0,
        plan,
        lacked_heights: observer.lacked_heights.clone(),
        ready: ready.filter(|ready| !plan.group.is_joiner() || ready.elapsed.as_secs_f64() <= timeout_s),
        not_ready_reason: node.get_status(now_ns).and_then(|status| status.not_ready_reason),
        steady_bytes_per_s,
        totals: get_totals(&node.counters),
        is_left_down: !node.is_running(),
        coded_directory_bytes: 0,
        checked_droplet_count: 0,
        coverage: observer.coverage,
        honest_banned_count: observer.honest_banned_count,
        liar_banned_count: observer.liar_banned_count,
    }
}

fn build_profile(world: &World, all_nodes: &[Node], is_joiner: bool, series: GroupSeries) -> GroupProfile {
    let nodes = &all_nodes[series.members.clone()];
    let [uplink_queue_delay_ms, downlink_queue_delay_ms] = [0, 1].map(|link_index| {
        Percentiles::compute(series.queue_delays_ms.iter().map(|delays_ms| delays_ms[link_index].into()))
    });
    let get_counters =
        |node: &Node| node.observer.ready_state.filter(|_| is_joiner).map_or(node.counters, |state| state.0);
    let sealed_epochs = world.chain.blocks.get_epochs();
    let raw_epoch_counts = nodes.iter().map(|node| {
        let raw_heights = &node.store.inventory.raw_heights;
        let epochs = sealed_epochs.iter().map(|epoch| epoch.summary.get_heights());
        epochs.filter(|heights| raw_heights.gaps(heights).next().is_none()).count() as u64
    });
    GroupProfile {
        max_socket_count: nodes.iter().map(|node| node.counters[Counter::PeakSocketCount]).max().unwrap_or(0),
        raw_epoch_counts: [raw_epoch_counts.clone().min(), raw_epoch_counts.max()]
            .map(Option::unwrap_or_default),
        counters: EnumMap::from_fn(|counter| {
            nodes.iter().map(|node| get_counters(node)[counter]).sum::<u64>() as f64
                / nodes.len().max(1) as f64
        }),
        milestones_s: EnumMap::from_fn(|milestone| {
            Percentiles::compute(
                nodes.iter().filter_map(|node| node.observer.milestones_ns[milestone]).map(convert_to_s),
            )
        }),
        tip_lag_blocks: Percentiles::compute(
            nodes.iter().flat_map(|node| &node.observer.tip_lags).map(|&lag| lag.into()),
        ),
        uplink_utilization_quartiles: measure_uplink_quartiles(world, nodes, series.samples.len()),
        uplink_queue_delay_ms,
        downlink_queue_delay_ms,
        key_alarm_count: nodes
            .iter()
            .filter(|node| !node.store.inventory.statements.get_disabled_keys().is_empty())
            .count(),
        forged_slice_count: nodes.iter().filter(|node| !node.store.keys.forged_epochs.is_empty()).count(),
        slowest_node: (nodes.iter())
            .max_by_key(|node| {
                let max_lag = node.observer.tip_lags.iter().max().filter(|_| !is_joiner);
                (max_lag, node.observer.milestones_ns[Milestone::Ready].unwrap_or(u64::MAX))
            })
            .map(|node| world.plans[node.index].name.clone()),
        joins: JoinProfile::measure(world, all_nodes, nodes),
        series: series.samples,
    }
}

fn measure_uplink_quartiles(world: &World, nodes: &[Node], duration_s: usize) -> Vec<f64> {
    let get_rate = |node: &Node| get_bytes_per_s(world.plans[node.index].profile.uplink_mbit);
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by(|left, right| get_rate(left).total_cmp(&get_rate(right)));
    let measure_quartile = |nodes: &[&Node]| {
        let sent_bytes: u64 = nodes.iter().map(|node| node.counters[Counter::UploadedBytes]).sum();
        sent_bytes as f64 / nodes.iter().map(|node| get_rate(node)).sum::<f64>() / duration_s.max(1) as f64
    };
    nodes.chunks(nodes.len().div_ceil(4).max(1)).map(measure_quartile).collect()
}
