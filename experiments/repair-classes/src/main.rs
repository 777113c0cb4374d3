//! How small a shrinking network can become, by the degree of its repair droplets and by what they cost to mint.
//!
//! Graphs only. 240 honest nodes leave at random, 5% a day. They repair with the product's probability, anchors and
//! planner, each at a fixed download rate and from a random epoch on. One epoch of the history is followed.

use std::ops::RangeInclusive;

use cistern_code::{DegreeClass, DropletGraph, DropletId, PeelGraph, SLICE_DROPLET_COUNT};
use cistern_ledger::{BlockId, ChainId, CodingParameters};
use cistern_protocol::coverage::{compute_repair_probability, find_repair_droplet, select_repair_droplets};
use fixedbitset::FixedBitSet;
use rand::seq::index;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use rayon::prelude::*;

const SYMBOL_COUNT: u16 = 1024;
const NODE_COUNT: usize = 240;
const DAILY_SURVIVAL: f64 = 0.95;
const TRIAL_COUNT: u64 = 20;
/// The network size at which the cost of one repair is printed.
const REPORTED_NODE_COUNT: usize = 200;

#[derive(Clone, Debug)]
enum Design {
    NoRepair,
    /// Rebuilds the whole epoch, and mints droplets of this class.
    WholeEpoch(DegreeClass),
    /// Fetches only the neighbors of droplets of these degrees.
    PartialPeel(RangeInclusive<usize>),
}

struct Node {
    droplets: Vec<DropletId>,
    /// The fraction of history that the node repairs before the followed epoch.
    preceding_fraction: f64,
}

#[derive(Default)]
struct TrialResult {
    peel_node_count: usize,
    rank_node_count: usize,
    fetched_droplet_count: usize,
}

fn iter_droplets(nodes: &[Node]) -> impl Iterator<Item = DropletId> {
    nodes.iter().flat_map(|node| node.droplets.iter().copied())
}

fn mint_droplets(
    graph: &DropletGraph,
    design: &Design,
    nodes: &[Node],
    slice: u32,
    rng: &mut Xoshiro256PlusPlus,
) -> Vec<DropletId> {
    let selected = select_repair_droplets(graph, slice, iter_droplets(nodes), rng);
    let anchors = selected.into_iter().filter_map(|droplet| droplet.get_anchor(SYMBOL_COUNT));
    let create_droplet = |anchor| match design {
        Design::NoRepair => None,
        Design::WholeEpoch(class) => Some(DropletId::new_repair(slice, anchor, *class, 0)),
        Design::PartialPeel(degrees) => (find_repair_droplet(graph, slice, anchor, degrees))
            .or(Some(DropletId::new_repair(slice, anchor, DegreeClass::One, 0))),
    };
    anchors.filter_map(create_droplet).collect()
}

fn has_full_rank(graph: &DropletGraph, nodes: &[Node]) -> bool {
    let mut rows_by_pivot: Vec<Option<FixedBitSet>> = vec![None; SYMBOL_COUNT.into()];
    for droplet in iter_droplets(nodes) {
        let mut row: FixedBitSet = graph.get_neighbors(droplet).into_iter().map(usize::from).collect();
        while let Some(pivot) = row.minimum() {
            match &mut rows_by_pivot[pivot] {
                Some(other) => row ^= &*other,
                empty => *empty = Some(std::mem::take(&mut row)),
            }
        }
    }
    rows_by_pivot.iter().all(Option::is_some)
}

/// `history_days` is the time in which a node would download all history at its repair rate.
fn run_trial(design: &Design, history_days: f64, seed: u64) -> TrialResult {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let graph = DropletGraph::new(ChainId([0; 32]), BlockId(rng.random()), SYMBOL_COUNT);
    let slices = index::sample(&mut rng, SYMBOL_COUNT.into(), NODE_COUNT);
    let create_node = |slice| Node {
        droplets: DropletId::list_slice(slice as u32).collect(),
        preceding_fraction: rng.random(),
    };
    let mut nodes: Vec<Node> = slices.into_iter().map(create_node).collect();
    let (mut result, mut repaired_fraction) = (TrialResult::default(), 0.0);
    loop {
        let mut peel = PeelGraph::new(SYMBOL_COUNT);
        let sparse_droplets =
            iter_droplets(&nodes).filter(|droplet| droplet.get_class() != DegreeClass::Dense);
        sparse_droplets.for_each(|droplet| _ = peel.add_droplet(&graph.get_neighbors(droplet)));
        if peel.plan_peel(None, |_| Some(1)).is_complete {
            result.peel_node_count = nodes.len();
        } else if !has_full_rank(&graph, &nodes) {
            return result;
        }
        result.rank_node_count = nodes.len();

        let droplets = mint_droplets(&graph, design, &nodes, nodes[0].droplets[0].slice, &mut rng);
        let targets: Vec<_> = droplets.iter().flat_map(|&droplet| graph.get_neighbors(droplet)).collect();
        let plan = peel.plan_peel(Some(&targets), |_| Some(1));
        let is_partial = plan.is_complete && !matches!(design, Design::WholeEpoch(_));
        let fetched_count = if is_partial { plan.steps.len() } else { SYMBOL_COUNT.into() };
        if nodes.len() == REPORTED_NODE_COUNT {
            result.fetched_droplet_count = fetched_count;
        }

        let node_count = nodes.len() as u32;
        let repair_count = iter_droplets(&nodes).count() as u32 - node_count * SLICE_DROPLET_COUNT;
        let probability = compute_repair_probability(&CodingParameters::default(), node_count, repair_count);
        let step_days = (1.0 - 1.0 / f64::from(node_count)).log(DAILY_SURVIVAL);
        let pass_days = history_days * fetched_count.max(1) as f64 / f64::from(SYMBOL_COUNT);
        repaired_fraction += probability * step_days / pass_days;
        for index in (0..nodes.len()).filter(|_| !droplets.is_empty()) {
            let Node { droplets, preceding_fraction } = &nodes[index];
            if *preceding_fraction < repaired_fraction && droplets.len() == SLICE_DROPLET_COUNT as usize {
                let droplets = mint_droplets(&graph, design, &nodes, droplets[0].slice, &mut rng);
                nodes[index].droplets.extend(droplets);
            }
        }
        nodes.pop();
    }
}

fn format_median_and_max(counts: impl Iterator<Item = usize>) -> String {
    let mut counts: Vec<usize> = counts.collect();
    counts.sort_unstable();
    format!("{}/{}", counts[counts.len() / 2], counts[counts.len() - 1])
}

fn print_row(design: &Design, history_bytes: f64, rate_mbit: f64) {
    let history_days = history_bytes * 8e-6 / rate_mbit / 86_400.0;
    let results: Vec<_> =
        (0..TRIAL_COUNT).into_par_iter().map(|seed| run_trial(design, history_days, seed)).collect();
    let format_column =
        |get_count: fn(&TrialResult) -> usize| format_median_and_max(results.iter().map(get_count));
    println!(
        "{design:?} | {} TB | {rate_mbit} Mbit/s | {} | {} | {}",
        history_bytes / 1e12,
        format_column(|result| result.fetched_droplet_count),
        format_column(|result| result.peel_node_count),
        format_column(|result| result.rank_node_count),
    );
}

fn main() {
    println!("median/max of {TRIAL_COUNT} graphs");
    println!(
        "design | history | rate | droplets fetched at {REPORTED_NODE_COUNT} nodes | nodes to peel | to full rank"
    );
    print_row(&Design::NoRepair, 14e12, 4.0);
    for (history_bytes, rate_mbit) in [(1e9, 4.0), (14e12, 0.8), (14e12, 4.0), (14e12, 15.0)] {
        print_row(&Design::WholeEpoch(DegreeClass::Soliton), history_bytes, rate_mbit);
    }
    print_row(&Design::WholeEpoch(DegreeClass::Dense), 1e9, 4.0);
    for degrees in [1..=1, 2..=2, 2..=3, 3..=4, 5..=8, 2..=SYMBOL_COUNT.into()] {
        for (history_bytes, rate_mbit) in [(1e9, 4.0), (14e12, 2.0), (14e12, 4.0), (14e12, 8.0)] {
            print_row(&Design::PartialPeel(degrees.clone()), history_bytes, rate_mbit);
        }
    }
}
