//! How small a network can become after every node has minted three repair droplets, by their degree class.
//!
//! Graphs only. 200 nodes repair one after another with the product's anchors, and then leave at random.

use cistern_code::{DegreeClass, DropletGraph, DropletId, PeelGraph};
use cistern_ledger::{BlockId, ChainId};
use cistern_protocol::coverage::select_repair_droplets;
use fixedbitset::FixedBitSet;
use rand::seq::{SliceRandom, index};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const SYMBOL_COUNT: u16 = 1024;
const NODE_COUNT: usize = 200;
const TRIAL_COUNT: u64 = 100;

#[derive(Clone, Copy, Debug)]
enum Policy {
    NoRepair,
    LeastCovered(DegreeClass),
    RandomSoliton,
}

/// Returns the droplets of each node, in the reverse of the order in which the nodes leave.
fn create_nodes(graph: &DropletGraph, policy: Policy, rng: &mut Xoshiro256PlusPlus) -> Vec<Vec<DropletId>> {
    let slices: Vec<u32> =
        index::sample(rng, 1024, NODE_COUNT).into_iter().map(|slice| slice as u32).collect();
    let mut nodes: Vec<Vec<DropletId>> =
        slices.iter().map(|&slice| DropletId::list_slice(slice).collect()).collect();
    for (node, &slice) in slices.iter().enumerate() {
        let droplets = select_repair_droplets(graph, slice, nodes.iter().flatten().copied(), rng);
        nodes[node].extend(droplets.into_iter().filter_map(|droplet| {
            let (anchor, class) = match policy {
                Policy::NoRepair => return None,
                Policy::LeastCovered(class) => (droplet.get_anchor(SYMBOL_COUNT)?, class),
                Policy::RandomSoliton => (rng.random_range(0..SYMBOL_COUNT), DegreeClass::Soliton),
            };
            Some(DropletId::new_repair(slice, anchor, class, 0))
        }));
    }
    nodes.shuffle(rng);
    nodes
}

fn count_nodes_to_peel(graph: &DropletGraph, nodes: &[Vec<DropletId>]) -> usize {
    let mut peel = PeelGraph::new(SYMBOL_COUNT);
    let position = nodes.iter().position(|droplets| {
        droplets.iter().for_each(|&droplet| _ = peel.add_droplet(&graph.get_neighbors(droplet)));
        peel.plan_peel(None, |_| Some(1)).is_complete
    });
    position.unwrap_or(NODE_COUNT) + 1
}

fn count_nodes_to_full_rank(graph: &DropletGraph, nodes: &[Vec<DropletId>]) -> usize {
    let mut rows_by_pivot: Vec<Option<FixedBitSet>> = vec![None; SYMBOL_COUNT.into()];
    let position = nodes.iter().position(|droplets| {
        for &droplet in droplets {
            let mut row: FixedBitSet = graph.get_neighbors(droplet).into_iter().map(usize::from).collect();
            while let Some(pivot) = row.minimum() {
                match &mut rows_by_pivot[pivot] {
                    Some(other) => row ^= &*other,
                    empty => *empty = Some(std::mem::take(&mut row)),
                }
            }
        }
        rows_by_pivot.iter().all(Option::is_some)
    });
    position.unwrap_or(NODE_COUNT) + 1
}

fn format_median_and_max(mut counts: Vec<usize>) -> String {
    counts.sort_unstable();
    format!("{}/{}", counts[counts.len() / 2], counts[counts.len() - 1])
}

fn main() {
    println!("nodes, median/max of {TRIAL_COUNT} graphs: to peel, to full rank");
    let classes = [DegreeClass::One, DegreeClass::Soliton, DegreeClass::Dense];
    for policy in
        [Policy::NoRepair, Policy::RandomSoliton].into_iter().chain(classes.map(Policy::LeastCovered))
    {
        let run_trial = |seed| {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
            let graph = DropletGraph::new(ChainId([0; 32]), BlockId(rng.random()), SYMBOL_COUNT);
            let nodes = create_nodes(&graph, policy, &mut rng);
            (count_nodes_to_peel(&graph, &nodes), count_nodes_to_full_rank(&graph, &nodes))
        };
        let (peel_counts, rank_counts) = (0..TRIAL_COUNT).map(run_trial).unzip();
        println!(
            "{policy:?}: {}, {}",
            format_median_and_max(peel_counts),
            format_median_and_max(rank_counts)
        );
    }
}
