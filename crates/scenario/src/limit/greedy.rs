//! The uplink that greedy peers take from joiners.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use super::{FinishedRun, TIME_BOUNDS_S, get_start_s};
use crate::outcome::FinishedNode;
use crate::plan::NodePlan;
use crate::profile::get_bytes_per_s;

/// Returns the rate that greedy peers take from each honest node: what they did take, and at most an equal
/// share for each among all joiners and the node's greedy clients. Relay precedes those shares.
pub(super) fn compute_greedy_rates(
    run: &FinishedRun,
    joiners: &[&FinishedNode],
    growth_bytes_per_s: f64,
) -> BTreeMap<SocketAddr, f64> {
    let get_end_s = |node: &&FinishedNode| {
        node.ready.map_or(run.run_s, |ready| get_start_s(node.plan) + ready.elapsed.as_secs_f64())
    };
    let end_s = joiners.iter().map(get_end_s).fold(TIME_BOUNDS_S.0, f64::max);
    let shared_fraction = 1.0 - compute_relay_fraction(run, growth_bytes_per_s);
    let mut taken_bytes = BTreeMap::<IpAddr, Vec<u64>>::new();
    for (&server, &bytes) in run.link_log.0.values().flat_map(|history| &history.greedy_bytes) {
        taken_bytes.entry(server).or_default().push(bytes);
    }
    // Where the nodes of one machine share an IP address, the first is charged.
    let get_rate = |plan: &&NodePlan| {
        let taken = taken_bytes.remove(&plan.profile.address.ip())?;
        let share_bytes_per_s = get_bytes_per_s(plan.profile.uplink_mbit) * shared_fraction
            / (taken.len() + joiners.len()) as f64;
        Some((
            plan.profile.address,
            taken.iter().map(|&bytes| share_bytes_per_s.min(bytes as f64 / end_s)).sum(),
        ))
    };
    run.plans.iter().filter(|plan| plan.group.is_honest()).filter_map(get_rate).collect()
}

/// Returns the part of the dialable stored nodes' uplinks that relay takes, if undialable nodes carry what they can.
fn compute_relay_fraction(run: &FinishedRun, growth_bytes_per_s: f64) -> f64 {
    let sum_rates = |inbound| {
        let plans = run
            .nodes
            .iter()
            .map(|node| node.plan)
            .filter(|plan| !plan.group.is_joiner() && plan.group.inbound == inbound);
        plans.fold((0.0, 0.0), |(demand, supply), plan| {
            (demand + growth_bytes_per_s, supply + get_bytes_per_s(plan.profile.uplink_mbit))
        })
    };
    let ((dialable_demand, dialable_supply), (undialable_demand, undialable_supply)) =
        (sum_rates(true), sum_rates(false));
    ((undialable_demand + (dialable_demand - undialable_supply).max(0.0)) / dialable_supply).min(1.0)
}
