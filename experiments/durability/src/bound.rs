//! The union bound on a rank loss.
//!
//! A slice *misses* a set of symbols if each of its droplets has an even number of them: flipping a bit in all
//! those symbols then changes none of its droplets. Slices determine an epoch unless they all miss some
//! non-empty set. So the expected number of sets that 60% of the holders miss bounds the probability that any
//! choice of the other 40% destroys the epoch.

use crate::logarithm::{Binomials, sum_logarithms};
use cistern_code::DropletGraph;
use cistern_ledger::{BlockId, ChainId, CodingParameters};
use cistern_protocol::{compute_required_exponent, get_max_miss_probability};
use rayon::prelude::*;

/// 14 TB in epochs of 256 MiB, rounded up.
const EPOCH_COUNT: f64 = 55_000.0;
/// Larger sets are rarely missed, so a simpler count overstates them little.
const MAX_EXACT_WEIGHT: usize = 128;

/// The droplets of a slice besides its plain copy.
#[derive(Clone, Copy)]
pub struct SliceMix {
    pub soliton_count: i32,
    pub dense_count: i32,
}

pub const PRODUCT_MIX: SliceMix = SliceMix {
    soliton_count: cistern_code::SPARSE_SLOT_COUNT as i32 - 1,
    dense_count: (cistern_code::SLICE_DROPLET_COUNT - cistern_code::SPARSE_SLOT_COUNT) as i32,
};

/// The number of holders that remain when an adversary takes 40% of `holder_count`.
pub fn count_survivors(holder_count: usize) -> usize {
    holder_count - holder_count * 2 / 5
}

pub struct RankBound {
    symbol_count: usize,
    /// By the size of a set of symbols: the probability that the random droplets of a slice all miss it.
    miss_probabilities: Vec<f64>,
    binomials: Binomials,
}

impl RankBound {
    pub fn new(symbol_count: u16, mix: SliceMix) -> Self {
        let graph = DropletGraph::new(ChainId([0; 32]), BlockId([0; 32]), symbol_count);
        let degree_probabilities = graph.list_soliton_probabilities();
        let compute_miss_probability = |weight| {
            let biases = compute_parity_biases(symbol_count.into(), weight);
            let bias: f64 =
                degree_probabilities.iter().zip(biases).map(|(probability, bias)| probability * bias).sum();
            ((1.0 + bias) / 2.0).powi(mix.soliton_count) * 0.5_f64.powi(mix.dense_count)
        };
        let symbol_count = usize::from(symbol_count);
        let miss_probabilities = (0..=symbol_count).into_par_iter().map(compute_miss_probability).collect();
        Self { symbol_count, miss_probabilities, binomials: Binomials::new(symbol_count) }
    }

    /// Returns ln of the expected number of sets of `weight` symbols that exactly `missing_count` of `slice_count`
    /// slices miss, in one epoch. Their plain copies must be distinct.
    pub fn count_sets_of_weight(&self, slice_count: usize, missing_count: usize, weight: usize) -> f64 {
        let (binomials, probability) = (&self.binomials, self.miss_probabilities[weight]);
        if weight > MAX_EXACT_WEIGHT {
            return self.count_unrestricted_sets(slice_count, missing_count, missing_count, weight);
        }
        sum_logarithms((0..=weight.min(slice_count - missing_count)).map(|copied_count| {
            binomials.get_log_coefficient(slice_count, copied_count)
                + binomials.get_log_coefficient(self.symbol_count - slice_count, weight - copied_count)
                + binomials.compute_log_mass(slice_count - copied_count, missing_count, probability)
        }))
    }

    /// The same for all weights and all epochs.
    pub fn count_missed_sets(&self, slice_count: usize, missing_count: usize) -> f64 {
        self.sum_weights(|weight| self.count_sets_of_weight(slice_count, missing_count, weight))
    }

    /// Returns ln P(some `survivor_count` of `slice_count` slices with distinct plain copies lose an epoch).
    pub fn bound_distinct_slices(&self, slice_count: usize, survivor_count: usize) -> f64 {
        let counts = (survivor_count..=slice_count).into_par_iter();
        sum_logarithms(counts.map(|count| self.count_missed_sets(slice_count, count)).collect::<Vec<_>>())
    }

    /// The same for all holders that `is_loss_tolerated` accepts, however their ids are distributed.
    pub fn bound_tolerated_holders(&self, coding: &CodingParameters) -> f64 {
        self.sum_weights(|weight| {
            let probability = self.miss_probabilities[weight];
            let is_covered = probability <= get_max_miss_probability(coding);
            let exponent = if is_covered { compute_required_exponent(coding, probability) } else { 0.0 };
            self.binomials.get_log_coefficient(self.symbol_count, weight) - exponent
        })
    }

    /// The same for 60% of slices of which up to `copy_multiplicity` have the same plain copy.
    pub fn bound_shared_copies(&self, slice_count: usize, copy_multiplicity: usize) -> f64 {
        let survivor_count = count_survivors(slice_count);
        let copy_count = survivor_count.div_ceil(copy_multiplicity);
        self.sum_weights(|weight| {
            self.count_unrestricted_sets(slice_count, survivor_count, copy_count, weight)
        })
    }

    /// Counts each set once for every `missing_count` slices that miss it, whatever the others do. Those slices
    /// have `copy_count` distinct plain copies.
    fn count_unrestricted_sets(
        &self,
        slice_count: usize,
        missing_count: usize,
        copy_count: usize,
        weight: usize,
    ) -> f64 {
        self.binomials.get_log_coefficient(slice_count, missing_count)
            + self.binomials.get_log_coefficient(self.symbol_count - copy_count, weight)
            + missing_count as f64 * self.miss_probabilities[weight].ln()
    }

    fn sum_weights(&self, count_sets: impl Fn(usize) -> f64) -> f64 {
        EPOCH_COUNT.ln() + sum_logarithms((1..=self.symbol_count).map(count_sets))
    }
}

/// Returns, by degree, P(even) − P(odd) for the overlap of a uniform set of that degree with a fixed set of `weight`
/// symbols. These are normalized Krawtchouk polynomials, whose recurrence is stable up to half the symbols.
fn compute_parity_biases(symbol_count: usize, weight: usize) -> Vec<f64> {
    let k = symbol_count as f64;
    let slope = k - 2.0 * weight as f64;
    let mut biases = vec![1.0, slope / k];
    for degree in 1..symbol_count {
        let d = degree as f64;
        biases.push(if degree < symbol_count / 2 {
            (slope * biases[degree] - d * biases[degree - 1]) / (k - d)
        } else {
            (-1.0_f64).powi(weight as i32) * biases[symbol_count - degree - 1]
        });
    }
    biases
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parity_biases_match_enumeration() {
        for (symbol_count, weight) in [(10, 1), (10, 4), (11, 7), (11, 11)] {
            for (degree, bias) in (0..).zip(compute_parity_biases(symbol_count, weight)) {
                let signs: Vec<f64> = (0_u32..1 << symbol_count)
                    .filter(|set| set.count_ones() == degree)
                    .map(|set| (-1.0_f64).powi((set % (1 << weight)).count_ones() as i32))
                    .collect();
                assert!((bias - signs.iter().sum::<f64>() / signs.len() as f64).abs() < 1e-12);
            }
        }
    }
}
