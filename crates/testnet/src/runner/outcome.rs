//! Stops a network, runs the checks that need stopped nodes, and collects what was observed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::Result;
use cistern_scenario::checks::ViolationKind;
use cistern_scenario::outcome::FinishedNode;
use rangemap::RangeSet;

use super::network::Network;
use super::node::Node;
use crate::checker::{DropletDigests, StorageResult, StoredNode, check_storage};

/// Kills all nodes, checks the honest ones, and returns their observations.
pub fn finish_network<'a>(
    network: &'a Network,
    digests: &DropletDigests,
    timeout_s: f64,
) -> Result<Vec<FinishedNode<'a>>> {
    let nodes: Vec<&Node> = network.list_honest_nodes().collect();
    let stored_nodes: Vec<StoredNode> = nodes.iter().map(|node| describe_storage(network, node)).collect();
    let down_flags: Vec<bool> = nodes.iter().map(|node| node.state.lock().running.is_none()).collect();
    let end_time = Instant::now();
    network.kill_nodes(&network.nodes)?;
    let storage_results = check_storage(&network.chain, digests, &stored_nodes, end_time)?;

    let mut names_by_key = BTreeMap::new();
    for node in &nodes {
        names_by_key.extend(node.state.lock().keys.iter().map(|key| (key.clone(), node.plan.name.as_str())));
    }
    // Liars count too: one that has not lied yet is a valid holder.
    let slice_ids: BTreeSet<_> = network
        .nodes
        .iter()
        .filter_map(Node::get_slice_id)
        .chain(network.remote_plans.iter().filter_map(|plan| plan.slice_id))
        .collect();
    let max_slice_count = slice_ids.len()
        + network.nodes.iter().filter(|node| node.get_slice_id().is_none()).count()
        + network.remote_plans.iter().filter(|plan| plan.slice_id.is_none()).count();

    let finish_node = |((node, storage), is_left_down): ((&&'a Node, StorageResult), bool)| {
        let (plan, state) = (&node.plan, node.state.lock());
        let record_finding = |finding| network.violations.record_result(&plan.name, Err(finding));
        storage.findings.into_iter().for_each(record_finding);

        let honest_bans: Vec<_> =
            state.bans.iter().filter_map(|(key, reason)| Some((names_by_key.get(key)?, reason))).collect();
        if let Some((name, reason)) = honest_bans.first() {
            record_finding(
                ViolationKind::HonestBan.describe(format!("banned honest node {name}: {reason:?}")),
            );
        }
        if let Some(ready) = state.first_ready.filter(|_| !plan.group.expect_ready) {
            let message =
                format!("ready after {:.1?}, although its group has expect_ready = false", ready.elapsed);
            record_finding(ViolationKind::FalseReady.describe(message));
        }
        let peak_rss_bytes = state.get_totals().resources.peak_rss_bytes;
        let limit_bytes = plan.group.get_memory_limit_bytes();
        if peak_rss_bytes > limit_bytes {
            let message = format!("peak resident memory is {peak_rss_bytes} bytes, limit {limit_bytes}");
            record_finding(ViolationKind::MemoryUse.describe(message));
        }
        let min_saved_slices = network.chain.get_genesis().coding.min_saved_slices as usize;
        let saved_height = state.last_status.as_ref().and_then(|status| status.saved_height);
        if let Some(height) = saved_height.filter(|_| max_slice_count < min_saved_slices) {
            let message =
                format!("saved_height is {height}, with {max_slice_count} of {min_saved_slices} slices");
            record_finding(ViolationKind::FalseSaved.describe(message));
        }

        let progress = node.progress.get();
        FinishedNode {
            plan,
            lacked_heights: progress.map_or(0..0, |progress| progress.get_lacked_heights()),
            ready: state
                .first_ready
                .filter(|ready| !plan.group.is_joiner() || ready.elapsed.as_secs_f64() <= timeout_s),
            not_ready_reason: state.last_status.as_ref().and_then(|status| status.not_ready_reason.clone()),
            steady_bytes_per_s: progress.and_then(|progress| progress.get_steady_bytes_per_s(&network.chain)),
            totals: state.get_totals(),
            is_left_down,
            coded_directory_bytes: storage.coded_bytes,
            copied_certificate_count: (state.last_status.as_ref())
                .map_or(0, |status| status.copied_certificate_count),
            checked_droplet_count: storage.droplet_count,
            coverage: state.coverage,
            honest_banned_count: honest_bans.len(),
            liar_banned_count: state.bans.len() - honest_bans.len(),
        }
    };
    Ok(nodes.iter().zip(storage_results).zip(down_flags).map(finish_node).collect())
}

/// Returns the blocks that `node` has acknowledged and whose epochs cannot have been saved.
fn list_unsaved_heights(network: &Network, node: &Node) -> RangeSet<u64> {
    let mut heights = node.state.lock().acknowledged_heights.clone();
    for epoch in network.chain.get_epochs().iter().map(|epoch| epoch.summary) {
        if heights.overlaps(&epoch.get_heights())
            && network.durability.as_ref().is_none_or(|monitor| monitor.lock().may_be_saved(epoch.index))
        {
            heights.remove(epoch.get_heights());
        }
    }
    heights
}

fn describe_storage(network: &Network, node: &Node) -> StoredNode {
    let (old_tail, is_up, unsaved_heights) =
        (network.list_old_tails(node), node.is_up(), list_unsaved_heights(network, node));
    let state = node.state.lock();
    StoredNode {
        directory: node.plan.get_data_directory(),
        required_block_count: if state.disk_fault_count > 0 { 0 } else { node.plan.held_block_count },
        required_raw_heights: if state.disk_fault_count > 0 { RangeSet::new() } else { unsaved_heights },
        old_tail,
        may_be_damaged: state.disk_fault_count > 0,
        is_dialable: node.plan.group.inbound,
        up_since: state.last_recovery.filter(|_| is_up),
    }
}
