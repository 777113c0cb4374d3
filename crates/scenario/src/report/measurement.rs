//! Computes the figures of each group from what was observed of its nodes.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::SLICE_DROPLET_COUNT;

use super::{GroupReport, Percentiles, compute_supply_time_s};
use crate::chain::TrueChain;
use crate::outcome::FinishedNode;
use crate::spec::{JoinMode, Scenario};

const GB: f64 = 1e9;
const REFERENCE_LEDGER_BYTES: f64 = 14e12;
const BYTES_PER_S_PER_MBIT: f64 = 125_000.0;

/// The bytes that a joiner has to download.
#[derive(Clone, Copy, Default)]
struct Demand {
    /// Served as droplets, of which a peer holds one slice.
    coded_bytes: f64,
    /// Served by every peer, or by a holder of the joiner's own slice.
    whole_bytes: f64,
}

impl Demand {
    fn compute(chain: &TrueChain, node: &FinishedNode, heights: Range<u64>) -> Self {
        let coded_end = match node.plan.group.join {
            JoinMode::Rebuild => chain.get_history_block_count(),
            // The epochs that were sealed at the joiner's first start. Later blocks are its tail.
            JoinMode::Slice => {
                let epoch_ends = chain.get_epochs().into_iter().map(|epoch| epoch.summary.last_height + 1);
                epoch_ends.take_while(|&end| end <= node.lacked_heights.end).last().unwrap_or(0)
            }
        };
        let history_bytes = chain.get_body_bytes(heights.start..coded_end.min(heights.end)) as f64;
        let whole_bytes = chain.get_record_bytes(heights) as f64 - history_bytes;
        match node.plan.group.join {
            JoinMode::Rebuild => Self { coded_bytes: history_bytes, whole_bytes },
            JoinMode::Slice => Self {
                coded_bytes: 0.0,
                whole_bytes: whole_bytes + history_bytes * get_slice_fraction(chain),
            },
        }
    }

    /// The demand at the joiner's first start. The limit excludes later blocks, so that it does not depend on
    /// how long the joiner takes.
    fn compute_initial(chain: &TrueChain, node: &FinishedNode) -> Self {
        Self::compute(chain, node, node.lacked_heights.clone())
    }

    fn get_total_bytes(self) -> f64 {
        self.coded_bytes + self.whole_bytes
    }
}

/// Returns the report of each group that has a node in `nodes`, which are the honest nodes of the run.
pub fn measure_groups(
    scenario: &Scenario,
    chain: &TrueChain,
    nodes: &[FinishedNode],
) -> BTreeMap<String, GroupReport> {
    let supply_time_s = compute_network_supply_time_s(chain, nodes);
    let measure = |name: &String| {
        let members: Vec<_> = nodes.iter().filter(|node| node.plan.group.name == *name).collect();
        Some((name.clone(), measure_group(chain, &members, scenario.timeout_s, supply_time_s)?))
    };
    scenario.groups.iter().filter_map(|group| measure(&group.name)).collect()
}

fn measure_group(
    chain: &TrueChain,
    nodes: &[&FinishedNode],
    timeout_s: f64,
    supply_time_s: Option<f64>,
) -> Option<GroupReport> {
    let ready_s = Percentiles::compute(
        nodes.iter().map(|node| node.ready.map_or(timeout_s, |ready| ready.elapsed.as_secs_f64())),
    )?;
    let ready_count = nodes.iter().filter(|node| node.ready.is_some()).count();
    let joiners = if nodes[0].plan.group.is_joiner() { nodes } else { &[] };

    let get_download_time_s = |node: &&FinishedNode| {
        Demand::compute_initial(chain, node).get_total_bytes()
            / get_bytes_per_s(node.plan.profile.downlink_mbit)
    };
    let limit_s = match joiners {
        [] => Some(0.0),
        _ => supply_time_s.map(|time_s| joiners.iter().map(get_download_time_s).fold(time_s, f64::max)),
    };
    let span_bytes = joiners.iter().map(|node| chain.get_body_bytes(node.lacked_heights.clone())).max();
    let scale_to_hours =
        |time_s: f64| Some(divide(time_s * REFERENCE_LEDGER_BYTES, span_bytes? as f64)? / 3600.0);

    // A joiner that was never ready has no ratio, since what it lacked was never supplied.
    let costs: Vec<_> = joiners
        .iter()
        .filter_map(|node| {
            let ready = node.ready?;
            let heights = node.lacked_heights.start..ready.delivered_count;
            Some((Demand::compute(chain, node, heights).get_total_bytes(), ready.totals))
        })
        .collect();
    let download_ratios =
        costs.iter().filter_map(|(lacked, totals)| divide(totals.downloaded_bytes as f64, *lacked));
    let ready_cpu_s: f64 = costs.iter().map(|(_, totals)| totals.resources.cpu_s).sum();
    let lacked_gb = costs.iter().map(|(lacked_bytes, _)| lacked_bytes).sum::<f64>() / GB;
    let steady_rates = Percentiles::compute(joiners.iter().filter_map(|node| node.steady_bytes_per_s));
    let sealed_bytes = chain.get_body_bytes(0..chain.get_sealed_block_count());
    let max_stored_bytes = nodes.iter().map(|node| node.coded_directory_bytes).max()?;

    Some(GroupReport {
        is_joiner: !joiners.is_empty(),
        count: nodes.len(),
        ready_count,
        limit_s,
        ready_s,
        hours_for_14_tb: scale_to_hours(ready_s.p99).filter(|_| ready_count == nodes.len()),
        limit_hours_for_14_tb: limit_s.and_then(scale_to_hours),
        download_ratio: Percentiles::compute(download_ratios),
        cpu_s_per_gb: divide(ready_cpu_s, lacked_gb),
        steady_gb_per_s: steady_rates.map(|rates| rates.p50 / GB),
        peak_rss_bytes: nodes.iter().map(|node| node.totals.resources.peak_rss_bytes).max()?,
        storage_fraction: divide(max_stored_bytes as f64, sealed_bytes as f64),
        honest_banned_count: nodes.iter().map(|node| node.honest_banned_count).sum(),
        liar_banned_count: nodes.iter().map(|node| node.liar_banned_count).sum(),
        cpu_s: nodes.iter().map(|node| node.totals.resources.cpu_s).sum(),
        uploaded_bytes: nodes.iter().map(|node| node.totals.uploaded_bytes).sum(),
    })
}

/// The suppliers are the honest stored nodes, except those that an event left down.
fn compute_network_supply_time_s(chain: &TrueChain, nodes: &[FinishedNode]) -> Option<f64> {
    let (joiners, stored_nodes): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| node.plan.group.is_joiner());
    let suppliers = stored_nodes.iter().filter(|node| !node.is_left_down);
    let uplinks: Vec<f64> = suppliers.map(|node| get_bytes_per_s(node.plan.profile.uplink_mbit)).collect();
    let demands = || joiners.iter().map(|node| Demand::compute_initial(chain, node));
    let coded_bytes: f64 = demands().map(|demand| demand.coded_bytes).sum();
    let whole_bytes: f64 = demands().map(|demand| demand.whole_bytes).sum();

    // The two cuts of the flow from suppliers to joiners: the droplets alone, and everything.
    let held_bytes = coded_bytes * get_slice_fraction(chain);
    let coded_time_s = compute_supply_time_s(&uplinks, held_bytes, coded_bytes)?;
    let total_time_s = compute_supply_time_s(&uplinks, held_bytes + whole_bytes, coded_bytes + whole_bytes)?;
    Some(coded_time_s.max(total_time_s))
}

fn get_slice_fraction(chain: &TrueChain) -> f64 {
    f64::from(SLICE_DROPLET_COUNT) / f64::from(chain.get_genesis().coding.symbol_count)
}

fn get_bytes_per_s(rate_mbit: Option<f64>) -> f64 {
    rate_mbit.map_or(f64::INFINITY, |rate_mbit| rate_mbit * BYTES_PER_S_PER_MBIT)
}

fn divide(dividend: f64, divisor: f64) -> Option<f64> {
    (divisor > 0.0).then(|| dividend / divisor)
}
