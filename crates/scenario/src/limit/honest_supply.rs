//! `honest_supply_limit_s`, which ignores all other sources, relay and growth, and so is no bound.

use super::LedgerSizes;
use crate::outcome::FinishedNode;
use crate::profile::get_bytes_per_s;

/// The suppliers are the honest stored nodes, except those that an event left down.
pub(crate) fn compute_honest_supply_time_s(sizes: &LedgerSizes, nodes: &[FinishedNode]) -> Option<f64> {
    let (joiners, stored_nodes): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| node.plan.group.is_joiner());
    let suppliers = stored_nodes.iter().filter(|node| !node.is_left_down);
    let uplinks: Vec<f64> = suppliers.map(|node| get_bytes_per_s(node.plan.profile.uplink_mbit)).collect();
    let demands = || joiners.iter().map(|node| sizes.compute_demand(node, node.lacked_heights.end));
    let coded_bytes: f64 = demands().map(|demand| demand.coded_bytes).sum();
    let raw_bytes: f64 = demands().map(|demand| demand.raw_bytes).sum();

    // The two cuts of the flow from suppliers to joiners: the droplets alone, and everything.
    let held_bytes = coded_bytes * sizes.slice_fraction;
    let coded_time_s = compute_supply_time_s(&uplinks, held_bytes, coded_bytes)?;
    let total_time_s = compute_supply_time_s(&uplinks, held_bytes + raw_bytes, coded_bytes + raw_bytes)?;
    Some(coded_time_s.max(total_time_s))
}

/// Returns the least time in which suppliers can send `demand_bytes` if each holds only `held_bytes` of them,
/// or `None` if they hold too little together. An unlimited uplink is infinite.
///
/// The supply after `t` seconds is the sum of `min(uplink * t, held_bytes)`. It is piecewise linear, and the
/// fastest suppliers run out first.
fn compute_supply_time_s(uplinks_bytes_per_s: &[f64], held_bytes: f64, demand_bytes: f64) -> Option<f64> {
    let mut rates = uplinks_bytes_per_s.to_vec();
    rates.sort_by(f64::total_cmp);
    let mut remaining_bytes = demand_bytes;
    while remaining_bytes > 0.0 {
        let fastest_rate = *rates.last()?;
        if fastest_rate.is_finite() {
            let time_s = remaining_bytes / rates.iter().sum::<f64>();
            if fastest_rate * time_s <= held_bytes {
                return Some(time_s);
            }
        }
        rates.pop();
        remaining_bytes -= held_bytes;
    }
    Some(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_supplier_gives_at_most_what_it_holds() {
        assert_eq!(compute_supply_time_s(&[10.0, 10.0], 100.0, 100.0), Some(5.0));
        assert_eq!(compute_supply_time_s(&[1000.0, 10.0, 10.0], 40.0, 100.0), Some(3.0));
        assert_eq!(compute_supply_time_s(&[f64::INFINITY, 10.0], 60.0, 100.0), Some(4.0));
        assert_eq!(compute_supply_time_s(&[f64::INFINITY; 2], 60.0, 100.0), Some(0.0));
        assert_eq!(compute_supply_time_s(&[10.0, 10.0], 40.0, 100.0), None);
        assert_eq!(compute_supply_time_s(&[], 0.0, 0.0), Some(0.0));
    }
}
