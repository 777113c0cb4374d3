//! Searches for the loss of slices that hinders peeling most. Tests and test networks attack the code with it.

use crate::{DropletGraph, DropletId, DropletIndex, PeelGraph, SPARSE_SLOT_COUNT, SliceId};
use std::collections::BTreeSet;

/// The sparse droplets of some holders in one epoch. Dense ones take no part in peeling before the last few
/// symbols. A holder is an index into the list of slices.
pub struct LossSearch {
    graph: PeelGraph,
    symbol_count: u16,
}

impl LossSearch {
    /// Creates a search over one holder for each of `slices`.
    pub fn new(droplet_graph: &DropletGraph, slices: &[SliceId]) -> Self {
        let symbol_count = droplet_graph.get_symbol_count();
        let mut graph = PeelGraph::new(symbol_count);
        for &slice in slices {
            for droplet in DropletId::list_slice(slice).take(SPARSE_SLOT_COUNT as usize) {
                graph.add_droplet(&droplet_graph.get_neighbors(droplet));
            }
        }
        Self { graph, symbol_count }
    }

    /// Returns, by symbol, whether peeling without the holders in `is_lost` leaves it unknown.
    pub fn find_stopping_set(&self, is_lost: &[bool]) -> Vec<bool> {
        let plan = self.graph.plan_peel(None, |droplet| (!is_lost[get_holder(droplet)]).then_some(0));
        let mut is_unknown = vec![true; self.symbol_count.into()];
        plan.steps.iter().for_each(|step| is_unknown[usize::from(step.symbol)] = false);
        is_unknown
    }

    /// Local search for a large stopping set: applies each of `swaps` to `is_lost` unless more symbols then peel.
    pub fn minimize_peeling(&self, is_lost: &mut [bool], swaps: impl Iterator<Item = (usize, usize)>) {
        let mut best_count = usize::MAX;
        for (left, right) in swaps {
            if is_lost[left] != is_lost[right] {
                is_lost.swap(left, right);
                match self.count_early_symbols(is_lost) {
                    count if count <= best_count => best_count = count,
                    _ => is_lost.swap(left, right),
                }
            }
        }
    }

    /// Greedily takes all remaining holders of the symbol that has the fewest, up to `max_holder_count` in all.
    pub fn cover_rarest_symbols(&self, max_holder_count: usize) -> BTreeSet<usize> {
        let mut covered = BTreeSet::new();
        loop {
            let list_holders = |symbol| -> BTreeSet<usize> {
                let holders = self.graph.get_droplets_with(symbol).iter().copied().map(get_holder);
                holders.filter(|holder| !covered.contains(holder)).collect()
            };
            let holder_sets = (0..self.symbol_count).map(list_holders).filter(|holders| !holders.is_empty());
            match holder_sets.min_by_key(BTreeSet::len) {
                Some(holders) if covered.len() + holders.len() <= max_holder_count => covered.extend(holders),
                _ => return covered,
            }
        }
    }

    /// Counts the symbols that the first generations of a parallel peel resolve. Unlike the size of the
    /// stopping set, this still varies between losses after which the epoch peels completely.
    fn count_early_symbols(&self, is_lost: &[bool]) -> usize {
        const GENERATION_COUNT: usize = 16;
        let droplets = 0..self.graph.get_droplet_count() as DropletIndex;
        let mut degrees: Vec<usize> =
            droplets.clone().map(|droplet| self.graph.get_unknown_degree(droplet)).collect();
        let mut ripple: Vec<_> = droplets.filter(|&droplet| degrees[droplet as usize] == 1).collect();
        let mut is_known = vec![false; self.symbol_count.into()];
        for _ in 0..GENERATION_COUNT {
            let generation = std::mem::take(&mut ripple);
            for droplet in generation.into_iter().filter(|&droplet| !is_lost[get_holder(droplet)]) {
                let neighbors = self.graph.get_neighbors(droplet);
                let Some(&symbol) = neighbors.iter().find(|&&symbol| !is_known[usize::from(symbol)]) else {
                    continue;
                };
                is_known[usize::from(symbol)] = true;
                for &other in self.graph.get_droplets_with(symbol) {
                    degrees[other as usize] -= 1;
                    ripple.extend((degrees[other as usize] == 1).then_some(other));
                }
            }
        }
        is_known.into_iter().filter(|&is_known| is_known).count()
    }
}

fn get_holder(droplet: DropletIndex) -> usize {
    (droplet / SPARSE_SLOT_COUNT) as usize
}
