//! Finds combinations by Gaussian elimination on the graph, without payloads.
//!
//! Inserting sparse droplets first keeps the first combinations short. The search is complete: it returns
//! nothing only if the candidates determine no symbol.

use super::basis::Basis;
use super::{Candidate, Combination};
use crate::SymbolIndex;

/// Droplets of a higher degree are ordered by cost alone, so that dense droplets of one source stay together.
pub(super) const MAX_WEIGHTED_DEGREE: usize = 8;

/// Returns all candidates, cheap and sparse ones first.
pub(super) fn order_by_cost(candidates: &[Candidate], costs: &[f64]) -> Vec<usize> {
    let get_priority =
        |index: usize| costs[index] * candidates[index].unknown.len().min(MAX_WEIGHTED_DEGREE) as f64;
    let mut order: Vec<usize> = (0..candidates.len()).collect();
    order.sort_by(|&left, &right| get_priority(left).total_cmp(&get_priority(right)));
    order
}

/// Inserts the candidates in `order` until `limit` symbols are determined, and returns the shortest `limit`
/// combinations.
pub(super) fn find_combinations(
    candidates: &[Candidate],
    order: &[usize],
    symbol_count: usize,
    limit: usize,
) -> Vec<Combination> {
    let mut basis = Basis::new(symbol_count);
    for &candidate in order {
        basis.insert_vector(candidate, candidates[candidate].unknown.iter().map(|&symbol| symbol.into()));
        if basis.get_unit_count() >= limit {
            break;
        }
    }
    basis
        .list_units()
        .take(limit)
        .map(|(symbol, members)| Combination { symbol: symbol as SymbolIndex, members })
        .collect()
}
