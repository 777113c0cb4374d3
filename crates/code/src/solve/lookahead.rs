//! Plans the whole rest of a stalled epoch on the graph, so that one fetch replaces hundreds of round trips.
//!
//! After a stall the ripple holds a few droplets at a time, and fetching each only once it is verifiable
//! leaves the link idle. The plan assumes that every combination verifies. It includes only droplets that raise
//! the rank, so it wastes nothing unless one of them is false.

use super::basis::Basis;
use super::{BATCH_SIZE, Candidate, elimination};
use crate::{DropletIndex, PeelGraph, SymbolIndex};
use std::collections::BTreeSet;

struct Lookahead<'a> {
    candidates: &'a [Candidate],
    is_trusted: &'a [bool],
    /// Has the candidates' indices, and the symbols that the plan determines so far as known.
    graph: PeelGraph,
    /// Singletons as (is not selected, degree, index), so that selected and sparse ones are used first.
    ripple: BTreeSet<(bool, usize, usize)>,
    basis: Basis,
    is_selected: Vec<bool>,
}

/// Returns the candidates to fetch so that the retained ones determine every symbol that any can. A candidate
/// that is not trusted is used only where the others do not suffice.
pub(super) fn plan_fetch(
    candidates: &[Candidate],
    costs: &[f64],
    is_trusted: &[bool],
    symbol_count: u16,
) -> Vec<usize> {
    let mut plan = Lookahead {
        candidates,
        is_trusted,
        graph: PeelGraph::new(symbol_count),
        ripple: BTreeSet::new(),
        basis: Basis::new(symbol_count.into()),
        is_selected: vec![false; candidates.len()],
    };
    for (index, candidate) in candidates.iter().enumerate() {
        plan.graph.add_droplet(&candidate.unknown);
        if candidate.retained_index.is_some() && is_trusted[index] {
            plan.select_candidate(index);
        }
        if candidate.unknown.len() == 1 {
            plan.add_singleton(index);
        }
    }
    plan.peel_ripple();
    while plan.apply_combinations(costs, symbol_count.into()) {}
    (0..candidates.len())
        .filter(|&index| plan.is_selected[index] && candidates[index].retained_index.is_none())
        .collect()
}

impl Lookahead<'_> {
    fn select_candidate(&mut self, index: usize) {
        if !self.is_selected[index] {
            let columns = self.candidates[index].unknown.iter().map(|&symbol| symbol.into());
            self.is_selected[index] = self.basis.insert_vector(index, columns).is_none();
        }
    }

    fn add_singleton(&mut self, index: usize) {
        if self.is_trusted[index] {
            self.ripple.insert((!self.is_selected[index], self.candidates[index].unknown.len(), index));
        }
    }

    fn mark_known(&mut self, symbol: SymbolIndex) {
        let mut singletons = Vec::new();
        self.graph.mark_known(symbol, |index| singletons.push(index as usize));
        singletons.into_iter().for_each(|index| self.add_singleton(index));
    }

    fn peel_ripple(&mut self) {
        while let Some((_, _, index)) = self.ripple.pop_first() {
            if let Some(symbol) = self.graph.get_singleton(index as DropletIndex) {
                self.select_candidate(index);
                self.mark_known(symbol);
            }
        }
    }

    /// Selects the next combinations and peels after each. Returns whether there were any.
    fn apply_combinations(&mut self, costs: &[f64], symbol_count: usize) -> bool {
        let reduce_candidate = |candidate: &Candidate| Candidate {
            unknown: candidate
                .unknown
                .iter()
                .copied()
                .filter(|&symbol| !self.graph.is_known(symbol))
                .collect(),
            ..*candidate
        };
        let reduced: Vec<Candidate> = self.candidates.iter().map(reduce_candidate).collect();
        let mut order = elimination::order_by_cost(&reduced, costs);
        order.retain(|&index| !reduced[index].unknown.is_empty());
        order.sort_by_key(|&index| (!self.is_selected[index], !self.is_trusted[index]));
        let combinations = elimination::find_combinations(&reduced, &order, symbol_count, BATCH_SIZE);
        for combination in &combinations {
            if !self.graph.is_known(combination.symbol) {
                combination.members.iter().for_each(|&member| self.select_candidate(member));
                self.mark_known(combination.symbol);
                self.peel_ripple();
            }
        }
        !combinations.is_empty()
    }
}
