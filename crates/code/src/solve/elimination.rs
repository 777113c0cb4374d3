//! Finds combinations by Gauss-Jordan elimination on the graph, without payloads.
//!
//! Unlike the path search it is complete: it returns nothing only if the candidates determine no symbol.

use super::{Candidate, Combination};
use crate::SymbolIndex;
use fixedbitset::FixedBitSet;

/// Droplets of a higher degree are ordered by cost alone, so that dense droplets of one source stay together.
const MAX_WEIGHTED_DEGREE: usize = 8;

/// A row of the reduced matrix: `symbols` is the XOR of the basis droplets in `members`.
struct Row {
    symbols: FixedBitSet,
    members: FixedBitSet,
}

impl Row {
    fn add_row(&mut self, other: &Row) {
        self.symbols ^= &other.symbols;
        self.members ^= &other.members;
    }
}

/// Inserts the candidates, cheap and sparse ones first, until `limit` symbols are determined, and returns
/// the shortest `limit` combinations.
pub(super) fn find_combinations(
    candidates: &[Candidate],
    costs: &[f64],
    symbol_count: usize,
    limit: usize,
) -> Vec<Combination> {
    let get_priority =
        |index: usize| costs[index] * candidates[index].unknown.len().min(MAX_WEIGHTED_DEGREE) as f64;
    let mut order: Vec<usize> = (0..candidates.len()).collect();
    order.sort_by(|&left, &right| get_priority(left).total_cmp(&get_priority(right)));

    // Row `i` was created by candidate `basis[i]`. Its pivot symbol appears in no other row.
    let (mut rows, mut basis) = (Vec::<Row>::new(), Vec::new());
    let mut row_by_pivot = vec![None; symbol_count];
    let mut unit_rows = Vec::new();
    for candidate in order {
        let mut row = Row {
            symbols: FixedBitSet::with_capacity(symbol_count),
            members: FixedBitSet::with_capacity(symbol_count),
        };
        for symbol in candidates[candidate].unknown.iter().map(|&symbol| usize::from(symbol)) {
            row.symbols.toggle(symbol);
            if let Some(pivot_row) = row_by_pivot[symbol] {
                row.add_row(&rows[pivot_row]);
            }
        }
        let Some(pivot) = row.symbols.minimum() else { continue };
        row.members.insert(rows.len());
        for (index, other) in rows.iter_mut().enumerate().filter(|(_, other)| other.symbols.contains(pivot)) {
            other.add_row(&row);
            if is_unit(other) {
                unit_rows.push(index);
            }
        }
        if is_unit(&row) {
            unit_rows.push(rows.len());
        }
        row_by_pivot[pivot] = Some(rows.len());
        rows.push(row);
        basis.push(candidate);
        if unit_rows.len() >= limit {
            break;
        }
    }
    unit_rows.sort_by_cached_key(|&index| rows[index].members.count_ones(..));
    let build_combination = |row: &Row| Combination {
        symbol: row.symbols.minimum().expect("a unit row has one symbol") as SymbolIndex,
        members: row.members.ones().map(|index| basis[index]).collect(),
    };
    unit_rows.iter().take(limit).map(|&index| build_combination(&rows[index])).collect()
}

fn is_unit(row: &Row) -> bool {
    row.symbols.minimum() == row.symbols.maximum()
}
