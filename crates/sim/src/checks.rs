//! The checks that need the state of the whole network.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::SLICE_DROPLET_COUNT;
use cistern_scenario::checks::{DurabilityMonitor, Holdings, ViolationKind, must_be_saved};
use rangemap::RangeSet;

use crate::chain::Chain;
use crate::node::Node;
use crate::store::Store;
use crate::world::World;

/// Records every store that has changed, and checks each prune and each claim that an epoch is saved.
pub fn check_durability(monitor: &mut DurabilityMonitor, world: &World, nodes: &mut [Node], now_ns: u64) {
    let now = Duration::from_nanos(now_ns);
    let mut changed_nodes = Vec::new();
    for node in nodes.iter_mut().filter(|node| node.observer.may_have_new_holdings) {
        node.observer.may_have_new_holdings = false;
        monitor.record_holdings(node.index, now, describe_holdings(&world.chain, node));
        changed_nodes.push(node);
    }
    for node in changed_nodes {
        let mut epochs = std::mem::take(&mut node.observer.unchecked_saved_epochs).into_iter();
        if let Some(epoch) = epochs.find(|&epoch| !monitor.may_be_saved(epoch))
            && world.plans[node.index].group.is_honest()
        {
            let message = format!("called epoch {epoch} saved, which has too few independent slices");
            node.observer.record_finding(ViolationKind::FalseSaved, message);
        }
    }
    for (index, finding) in monitor.check_prunes(&world.chain.blocks, now) {
        nodes[index].observer.record_finding(finding.kind, finding.message);
    }
}

fn describe_holdings(chain: &Chain, node: &Node) -> Holdings {
    let mut holdings = Holdings {
        is_responsive: node.is_responsive(),
        disk_fault_count: node.observer.disk_fault_count,
        slice: node.store.slice.unwrap_or_default(),
        slice_epochs: node.store.inventory.slice_epochs.clone(),
        ..Holdings::default()
    };
    for heights in node.store.inventory.raw_heights.iter() {
        let epochs = chain.count_epochs(heights.start)..chain.count_epochs(heights.end - 1) + 1;
        let sealed_epochs = epochs.clone().filter_map(|epoch| chain.summaries.get(epoch as usize));
        let complete_epochs = sealed_epochs.filter(|epoch| node.store.has_bodies(&epoch.get_heights()));
        holdings.complete_raw_epochs.extend(complete_epochs.map(|epoch| epoch.index..epoch.index + 1));
        holdings.raw_epochs.insert(epochs);
    }
    holdings
}

/// Returns what an honest node still has to do after the faults were healed at `block_count` blocks.
pub fn find_missing_progress(
    world: &World,
    node: &Node,
    now_ns: u64,
    block_count: u64,
    supply: SliceSupply,
) -> Option<String> {
    let (plan, inventory) = (&world.plans[node.index], &node.store.inventory);
    let status = node.get_status(now_ns).expect("healing starts every node");
    let epochs = 0..world.chain.count_epochs(block_count);
    let has_found_slices =
        node.count_claimed_slices() >= world.chain.blocks.get_genesis().coding.min_saved_slices;
    let must_prune =
        supply == SliceSupply::Sufficient || supply == SliceSupply::Duplicated && !has_found_slices;
    let sealed_block_count = world.chain.blocks.get_sealed_block_count();
    let is_in_window = |epoch: u64| {
        let heights = world.chain.summaries[epoch as usize].first_height..sealed_block_count;
        inventory.window_bytes > 0 && world.chain.blocks.get_body_bytes(heights) <= inventory.window_bytes
    };
    let is_unpruned = |&epoch: &u64| {
        (inventory.saved_epochs.contains(&epoch) || must_prune)
            && !inventory.archived_epochs.contains(&epoch)
            && inventory.raw_heights.overlaps(&world.chain.summaries[epoch as usize].get_heights())
            && !is_in_window(epoch)
    };
    // A fast clock rightly keeps a node from being ready.
    if !status.ready && plan.profile.clock_offset_s <= 0.0 {
        status.not_ready_reason
    } else if status.delivered_height.min(status.held_height) < block_count.checked_sub(1) {
        Some(format!(
            "delivered {:?} and holds {:?} of {block_count} blocks",
            status.delivered_height, status.held_height
        ))
    } else if let Some(gap) = inventory.slice_epochs.gaps(&epochs).next() {
        Some(format!("lacks its slice of epochs {gap:?}"))
    } else if node.has_open_decoder() {
        Some("keeps a decoder open".to_owned())
    } else {
        epochs.into_iter().find(is_unpruned).map(|epoch| format!("keeps raw blocks of epoch {epoch}"))
    }
}

/// What the slices of the honest, dialable nodes allow each other node to prove.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SliceSupply {
    /// At most `min_saved_slices` are distinct.
    Insufficient,
    /// More are distinct, but too few for their duplicates. A node must find them, and may then keep its raw blocks.
    Duplicated,
    /// Every node must prune.
    Sufficient,
}

pub fn classify_slice_supply(world: &World, nodes: &[Node]) -> SliceSupply {
    let coding = &world.chain.blocks.get_genesis().coding;
    let mut slices = Vec::from_iter(iter_source_stores(world, nodes).filter_map(|store| store.slice));
    if BTreeSet::from_iter(&slices).len() <= coding.min_saved_slices as usize {
        return SliceSupply::Insufficient;
    }
    // A node does not count itself.
    let is_sufficient = (0..slices.len()).all(|index| {
        slices.swap(0, index);
        must_be_saved(coding, slices[1..].iter().copied())
    });
    if is_sufficient { SliceSupply::Sufficient } else { SliceSupply::Duplicated }
}

/// Returns whether the honest nodes that can be dialed hold every block, raw or in enough distinct slices.
///
/// Wipes and damage can destroy more than any protocol could restore. Progress is not required then.
pub fn is_chain_recoverable(world: &World, nodes: &[Node]) -> bool {
    let stores = || iter_source_stores(world, nodes);
    let mut heights: RangeSet<u64> =
        stores().flat_map(|store| store.inventory.raw_heights.iter().cloned()).collect();
    // The margin makes a rank deficit improbable also for small symbol counts.
    let symbol_count = usize::from(world.chain.blocks.get_genesis().coding.symbol_count);
    let min_slice_count = (symbol_count * 3 / 2).div_ceil(SLICE_DROPLET_COUNT as usize) + 2;
    for epoch in &world.chain.summaries {
        let holders = stores().filter(|store| store.inventory.slice_epochs.contains(&epoch.index));
        if holders.map(|store| store.slice).collect::<BTreeSet<_>>().len() >= min_slice_count {
            heights.insert(epoch.get_heights());
        }
    }
    heights.gaps(&(0..world.chain.blocks.get_block_count())).next().is_none()
}

/// Lists the stores of the honest nodes that can be dialed.
fn iter_source_stores<'a>(world: &World, nodes: &'a [Node]) -> impl Iterator<Item = &'a Store> {
    let sources =
        nodes.iter().zip(&world.plans).filter(|(_, plan)| plan.group.is_honest() && plan.group.inbound);
    sources.map(|(node, _)| &node.store)
}
