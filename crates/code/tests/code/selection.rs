//! How an adversary chooses the sources that lie. `experiments/stalled-peel` compiles this file too.

use crate::adversary::{Attack, SYMBOL_COUNT, Selection};
use cistern_code::{DropletGraph, Offer, PeelGraph, SPARSE_SLOT_COUNT};
use rand::prelude::*;
use std::collections::BTreeSet;

/// The sparse droplets on offer. Dense ones do not take part in peeling before the last few symbols.
struct SparseGraph {
    graph: PeelGraph,
    sources: Vec<usize>,
}

impl SparseGraph {
    /// Returns, per symbol, whether peeling without the sources in `is_excluded` leaves it unknown.
    fn find_stopping_set(&self, is_excluded: &[bool]) -> Vec<bool> {
        let plan =
            self.graph.plan_peel(None, |droplet| (!is_excluded[self.sources[droplet as usize]]).then_some(0));
        let mut is_unknown = vec![true; SYMBOL_COUNT.into()];
        plan.steps.iter().for_each(|step| is_unknown[usize::from(step.symbol)] = false);
        is_unknown
    }

    /// Counts the symbols that the first generations of a parallel peel resolve. Unlike the size of the
    /// stopping set, this still varies between honest sets that peel completely.
    fn count_early_symbols(&self, is_excluded: &[bool]) -> usize {
        const GENERATION_COUNT: usize = 16;
        let droplets = 0..self.graph.get_droplet_count() as u32;
        let mut degrees: Vec<usize> =
            droplets.clone().map(|droplet| self.graph.get_unknown_degree(droplet)).collect();
        let mut ripple: Vec<u32> = droplets.filter(|&droplet| degrees[droplet as usize] == 1).collect();
        let mut is_known = vec![false; SYMBOL_COUNT.into()];
        for _ in 0..GENERATION_COUNT {
            for droplet in std::mem::take(&mut ripple)
                .into_iter()
                .filter(|&droplet| !is_excluded[self.sources[droplet as usize]])
            {
                let Some(&symbol) =
                    self.graph.get_neighbors(droplet).iter().find(|&&symbol| !is_known[usize::from(symbol)])
                else {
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

    /// Greedily covers the symbol with the fewest remaining holders, while `budget` sources suffice.
    fn cover_rarest_symbols(&self, budget: usize) -> BTreeSet<usize> {
        let mut covered = BTreeSet::new();
        loop {
            let list_holders = |symbol| -> BTreeSet<usize> {
                let holders = self
                    .graph
                    .get_droplets_with(symbol)
                    .iter()
                    .map(|&droplet| self.sources[droplet as usize]);
                holders.filter(|source| !covered.contains(source)).collect()
            };
            match (0..SYMBOL_COUNT)
                .map(list_holders)
                .filter(|holders| !holders.is_empty())
                .min_by_key(BTreeSet::len)
            {
                Some(holders) if covered.len() + holders.len() <= budget => covered.extend(holders),
                _ => return covered,
            }
        }
    }
}

/// Returns whether each source lies, and whether each symbol is in the stopping set that the liars protect.
pub fn select_liars(
    attack: &Attack,
    graph: &DropletGraph,
    offers: &[Offer],
    rng: &mut impl Rng,
) -> (Vec<bool>, Vec<bool>) {
    let mut sparse = SparseGraph { graph: PeelGraph::new(SYMBOL_COUNT), sources: Vec::new() };
    for offer in offers.iter().filter(|offer| offer.droplet.slot < SPARSE_SLOT_COUNT) {
        sparse.graph.add_droplet(&graph.get_neighbors(offer.droplet));
        sparse.sources.push(offer.source as usize);
    }
    let source_count = attack.honest_count + attack.liar_count + attack.hidden_liar_count;
    let mut is_liar: Vec<bool> = (0..source_count).map(|source| source < attack.liar_count).collect();
    is_liar.shuffle(rng);
    match attack.selection {
        Selection::Random => {}
        Selection::StoppingSet(swap_count) => {
            let mut best_count = usize::MAX;
            for _ in 0..swap_count {
                let (left, right) = (rng.random_range(0..source_count), rng.random_range(0..source_count));
                if is_liar[left] != is_liar[right] {
                    is_liar.swap(left, right);
                    match sparse.count_early_symbols(&is_liar) {
                        count if count <= best_count => best_count = count,
                        _ => is_liar.swap(left, right),
                    }
                }
            }
        }
        Selection::RarestSymbols => {
            let covered = sparse.cover_rarest_symbols(attack.liar_count);
            is_liar = (0..source_count).map(|source| covered.contains(&source)).collect();
        }
    }
    let stopping_set = sparse.find_stopping_set(&is_liar);
    (is_liar, stopping_set)
}
