//! Computes the figures of each group from what was observed of its nodes.

use std::collections::BTreeMap;

use super::{GroupReport, Percentiles};
use crate::limit::{FinishedRun, LedgerSizes, SupplyModel, compute_honest_supply_time_s};
use crate::outcome::{FinishedNode, Totals};
use crate::profile::get_bytes_per_s;
use crate::spec::Scenario;

const GB: f64 = 1e9;
const REFERENCE_LEDGER_BYTES: f64 = 14e12;

/// Returns the report of each group that has an honest node in `run`.
pub fn measure_groups(scenario: &Scenario, run: FinishedRun) -> BTreeMap<String, GroupReport> {
    let (model, sizes) = (SupplyModel::new(run), LedgerSizes::new(run.chain));
    let joiners: Vec<_> = run.nodes.iter().filter(|node| node.plan.group.is_joiner()).collect();
    let supply_times = SupplyTimes {
        all_sources_s: model.compute_supply_time_s(&joiners),
        honest_stored_s: compute_honest_supply_time_s(&sizes, run.nodes),
    };
    let measure = |name: &String| {
        let members: Vec<_> = run.nodes.iter().filter(|node| node.plan.group.name == *name).collect();
        Some((name.clone(), measure_group(&sizes, &model, &members, scenario.timeout_s, &supply_times)?))
    };
    scenario.groups.iter().filter_map(|group| measure(&group.name)).collect()
}

/// The least times in which two sets of sources supply all joiners.
struct SupplyTimes {
    all_sources_s: Option<f64>,
    honest_stored_s: Option<f64>,
}

fn measure_group(
    sizes: &LedgerSizes,
    model: &SupplyModel,
    nodes: &[&FinishedNode],
    timeout_s: f64,
    supply_times: &SupplyTimes,
) -> Option<GroupReport> {
    let chain = sizes.chain;
    let ready_s = Percentiles::compute(
        nodes.iter().map(|node| node.ready.map_or(timeout_s, |ready| ready.elapsed.as_secs_f64())),
    )?;
    let ready_count = nodes.iter().filter(|node| node.ready.is_some()).count();
    let joiners = if nodes[0].plan.group.is_joiner() { nodes } else { &[] };

    let get_download_time_s = |node: &&FinishedNode| {
        sizes.compute_demand(node, node.lacked_heights.end).get_total_bytes()
            / get_bytes_per_s(node.plan.profile.downlink_mbit)
    };
    let group_limit_s = model.compute_limit_s(joiners);
    let (limit_s, honest_supply_limit_s) = match joiners {
        [] => (Some(0.0), Some(0.0)),
        _ => (
            group_limit_s.zip(supply_times.all_sources_s).map(|(group_s, all_s)| group_s.max(all_s)),
            supply_times
                .honest_stored_s
                .map(|time_s| joiners.iter().map(get_download_time_s).fold(time_s, f64::max)),
        ),
    };
    let span_bytes = joiners.iter().map(|node| chain.get_body_bytes(node.lacked_heights.clone())).max();
    let scale_to_hours =
        |time_s: f64| Some(divide(time_s * REFERENCE_LEDGER_BYTES, span_bytes? as f64)? / 3600.0);

    // A joiner that was never ready has no ratio, since what it lacked was never supplied.
    let costs: Vec<_> = joiners
        .iter()
        .filter_map(|node| {
            let ready = node.ready?;
            Some((sizes.compute_demand(node, ready.delivered_count).get_total_bytes(), ready.totals))
        })
        .collect();
    let download_ratios =
        costs.iter().filter_map(|(lacked, totals)| divide(totals.downloaded_bytes as f64, *lacked));
    let slice_joiners = joiners.iter().filter(|node| !node.plan.is_rebuilding());
    let transfer_ratios = slice_joiners.clone().filter_map(|node| {
        let Totals { downloaded_bytes, uploaded_bytes, .. } = node.ready?.totals;
        divide((downloaded_bytes + uploaded_bytes) as f64, node.coded_directory_bytes as f64)
    });
    let copied_count =
        slice_joiners.map(|node| node.copied_certificate_count).min().filter(|&count| count > 0);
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
        group_limit_s,
        honest_supply_limit_s,
        ready_s,
        hours_for_14_tb: scale_to_hours(ready_s.p99).filter(|_| ready_count == nodes.len()),
        limit_hours_for_14_tb: limit_s.and_then(scale_to_hours),
        download_ratio: Percentiles::compute(download_ratios),
        transfer_ratio: Percentiles::compute(transfer_ratios),
        verified_certificate_fraction: copied_count
            .map(|count| 1.0 - count as f64 / chain.count_certificates() as f64),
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

fn divide(dividend: f64, divisor: f64) -> Option<f64> {
    (divisor > 0.0).then(|| dividend / divisor)
}
