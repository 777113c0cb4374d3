//! Compares a group's joins with their own estimates, and with the uplinks of their slices' holders.

use cistern_code::SLICE_DROPLET_COUNT;
use cistern_scenario::plan::NodePlan;
use cistern_scenario::report::Percentiles;
use serde::Serialize;

use super::{Milestone, get_bytes_per_s};
use crate::node::Node;
use crate::time::convert_to_s;
use crate::world::World;

/// The part of a join in which estimates are judged. At its very end, a second of error exceeds any ratio.
const JUDGED_FRACTIONS: std::ops::Range<f64> = 0.2..0.9;

/// Figures over the joiners of a group that became ready.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct JoinProfile {
    /// The error of each reported `time_left_s`, relative to the true time until the node was ready.
    pub time_left_error: Option<Percentiles>,
    /// The same for each joiner's first estimate, which is the one in the plan that it logs.
    pub first_time_left_error: Option<Percentiles>,
    /// For a slice joiner, the time in which the honest stored holders of its id can upload a slice to each of that id's
    /// joiners, or in which those that it can reach can upload one over its own link.
    pub holder_limit_s: Option<Percentiles>,
    /// Its time to ready over that limit.
    pub holder_limit_ratio: Option<Percentiles>,
    /// The same if each holder divides its uplink equally among the joiners that can reach it, where that takes longer.
    pub reachable_share_ratio: Option<Percentiles>,
}

impl JoinProfile {
    pub(super) fn measure(world: &World, nodes: &[Node], members: &[Node]) -> Self {
        let joins = (members.iter().filter(|node| world.plans[node.index].group.is_joiner()))
            .filter_map(|node| Some((node, convert_to_s(node.observer.milestones_ns[Milestone::Ready]?))));
        let errors = joins.clone().flat_map(|(node, ready_s)| {
            (node.observer.estimates_s.iter())
                .filter(move |(elapsed_s, _)| JUDGED_FRACTIONS.contains(&(elapsed_s / ready_s)))
                .map(move |estimate| compute_error(estimate, ready_s))
        });
        let first_errors = joins.clone().filter_map(|(node, ready_s)| {
            let estimate = node.observer.estimates_s.iter().find(|&&(_, time_left_s)| time_left_s > 0.0)?;
            Some(compute_error(estimate, ready_s))
        });
        let copies = joins.filter(|(node, _)| !world.plans[node.index].is_rebuilding());
        let limits = Vec::from_iter(
            copies.filter_map(|(node, ready_s)| Some((compute_holder_times_s(world, nodes, node)?, ready_s))),
        );
        Self {
            time_left_error: Percentiles::compute(errors),
            first_time_left_error: Percentiles::compute(first_errors),
            holder_limit_s: Percentiles::compute(limits.iter().map(|&((limit_s, _), _)| limit_s)),
            holder_limit_ratio: Percentiles::compute(
                limits.iter().map(|((limit_s, _), ready_s)| ready_s / limit_s),
            ),
            reachable_share_ratio: Percentiles::compute(
                limits.iter().map(|&((limit_s, share_s), ready_s)| ready_s / limit_s.max(share_s)),
            ),
        }
    }
}

fn compute_error(&(elapsed_s, time_left_s): &(f64, f64), ready_s: f64) -> f64 {
    (time_left_s / (ready_s - elapsed_s) - 1.0).abs()
}

/// Returns the limit of `joiner` and its time with equal shares, or `None` if it can reach no honest stored holder of its id.
fn compute_holder_times_s(world: &World, nodes: &[Node], joiner: &Node) -> Option<(f64, f64)> {
    let blocks = &world.chain.blocks;
    let coded_bytes =
        blocks.get_body_bytes(0..blocks.get_coded_block_count(joiner.observer.lacked_heights.end));
    let slice_bytes = coded_bytes as f64 * f64::from(SLICE_DROPLET_COUNT)
        / f64::from(blocks.get_genesis().coding.symbol_count);
    let (joiners, holders): (Vec<_>, Vec<_>) = (nodes.iter())
        .filter(|node| node.store.slice == joiner.store.slice)
        .map(|node| &world.plans[node.index])
        .filter(|plan| plan.group.is_honest())
        .partition(|plan| plan.group.is_joiner());
    let own_plan = &world.plans[joiner.index];
    let get_uplink_bytes_per_s = |plan: &&NodePlan| get_bytes_per_s(plan.profile.uplink_mbit);
    let can_connect = |joiner: &NodePlan, holder: &NodePlan| {
        joiner.group.inbound || holder.group.inbound || joiner.profile.can_punch_hole(holder.profile.address)
    };
    let reachable = holders.iter().filter(|holder| can_connect(own_plan, holder));
    let own_bytes_per_s = get_bytes_per_s(own_plan.profile.downlink_mbit)
        .min(reachable.clone().map(get_uplink_bytes_per_s).sum());
    let shared_bytes_per_s = holders.iter().map(get_uplink_bytes_per_s).sum::<f64>() / joiners.len() as f64;
    let shares = reachable.map(|holder| {
        get_uplink_bytes_per_s(holder)
            / joiners.iter().filter(|joiner| can_connect(joiner, holder)).count() as f64
    });
    (own_bytes_per_s > 0.0)
        .then(|| (slice_bytes / own_bytes_per_s.min(shared_bytes_per_s), slice_bytes / shares.sum::<f64>()))
}
