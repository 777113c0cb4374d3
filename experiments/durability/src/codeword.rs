//! Searches the product's graph for the set of symbols that the most slices miss (see [`crate::bound`]).
//! An adversary who removes all other slices destroys the epoch.

use cistern_code::{DropletGraph, DropletId, SliceId};
use rand::prelude::*;

/// One epoch's graph, restricted to some slices.
pub struct Codewords {
    /// By symbol and slice: a bit for each slot whose droplet has the symbol. The XOR of several symbols' rows is
    /// zero for exactly the slices that miss that set.
    rows: Vec<Vec<u16>>,
}

impl Codewords {
    pub fn new(graph: &DropletGraph, slices: &[SliceId]) -> Self {
        let mut rows = vec![vec![0; slices.len()]; graph.get_symbol_count().into()];
        for (index, &slice) in slices.iter().enumerate() {
            for droplet in DropletId::list_slice(slice) {
                for symbol in graph.get_neighbors(droplet) {
                    rows[usize::from(symbol)][index] |= 1 << droplet.slot;
                }
            }
        }
        Self { rows }
    }

    /// Returns the most slices that miss one symbol.
    pub fn search_singles(&self) -> usize {
        self.rows.iter().map(|row| count_zeros(row)).max().unwrap_or(0)
    }

    /// Returns the most slices that miss one pair of symbols.
    pub fn search_pairs(&self) -> usize {
        search_sums(&self.rows)
    }

    /// Information set decoding by whole slices: restricts the sets to those that one more slice misses, until none
    /// is left. It starts with the slices that miss the rarest symbols and otherwise takes a random order. Returns
    /// the most slices that miss a remaining set, or the sum of two.
    pub fn search_information_set(&self, rng: &mut impl Rng) -> usize {
        const PAIR_SEARCH_DIMENSION: usize = 64;
        let slice_count = self.rows[0].len();
        let mut order: Vec<usize> = (0..slice_count).collect();
        order.shuffle(rng);
        let rarest =
            self.rows.sample(rng, 256).max_by_key(|row| count_zeros(row)).expect("an epoch has symbols");
        order.sort_by_key(|&slice| rarest[slice] != 0);

        let (mut basis, mut best_count) = (self.rows.clone(), 0);
        for slice in order {
            while let Some(index) = basis.iter().position(|row| row[slice] != 0) {
                let pivot = basis.swap_remove(index);
                let pivot_bit = 1 << pivot[slice].trailing_zeros();
                for row in basis.iter_mut().filter(|row| row[slice] & pivot_bit != 0) {
                    row.iter_mut().zip(&pivot).for_each(|(word, pivot_word)| *word ^= pivot_word);
                }
            }
            if basis.len() <= PAIR_SEARCH_DIMENSION {
                let single_counts = basis.iter().map(|row| count_zeros(row));
                best_count = single_counts.fold(best_count.max(search_sums(&basis)), usize::max);
            }
        }
        best_count
    }
}

fn count_zeros(row: &[u16]) -> usize {
    row.iter().filter(|&&word| word == 0).count()
}

/// Returns the most zeros in the XOR of two of `rows`.
fn search_sums(rows: &[Vec<u16>]) -> usize {
    let count_equal = |left: &[u16], right: &[u16]| {
        left.iter().zip(right).map(|(left, right)| u16::from(left == right)).sum::<u16>()
    };
    let counts = (0..rows.len())
        .flat_map(|index| rows[..index].iter().map(move |other| count_equal(&rows[index], other)));
    counts.max().unwrap_or(0).into()
}
