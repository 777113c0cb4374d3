//! The bound for nodes that draw their slice ids at random, so that some hold the same slice.
//!
//! The adversary takes 40% of the nodes and leaves the duplicates, so fewer than 60% of the slices remain. The
//! draw is the same in every epoch, and an unlucky one can do no more than fail. So the bound is computed for each
//! number of distinct ids, capped at 1, and then averaged.

use crate::bound::{RankBound, count_survivors};
use crate::logarithm::{Binomials, sum_logarithms};
use rayon::prelude::*;

/// A draw below this log-probability counts as a failure.
const NEGLIGIBLE_LOG_PROBABILITY: f64 = -140.0;

pub struct Draws {
    /// By node count and id count: ln of the number of draws that use each of those ids.
    log_surjections: Vec<Vec<f64>>,
    binomials: Binomials,
    id_count: usize,
}

impl Draws {
    /// `id_count` must be at most the symbol count, so that distinct ids have distinct plain copies.
    pub fn new(max_node_count: usize, id_count: usize) -> Self {
        let mut log_surjections = vec![vec![f64::NEG_INFINITY; id_count + 1]; max_node_count + 1];
        log_surjections[0][0] = 0.0;
        for nodes in 1..=max_node_count {
            for ids in 1..=id_count.min(nodes) {
                let previous = &log_surjections[nodes - 1];
                log_surjections[nodes][ids] =
                    (ids as f64).ln() + sum_logarithms([previous[ids], previous[ids - 1]]);
            }
        }
        Self { log_surjections, binomials: Binomials::new(max_node_count.max(id_count)), id_count }
    }

    /// Returns, by slice count, ln P(the nodes have that many slices, and some 60% of them lose an epoch).
    pub fn bound_nodes(&self, bound: &RankBound, node_count: usize) -> Vec<f64> {
        let compute_term = |slice_count: usize| {
            let log_probability = self.compute_log_probability(node_count, slice_count);
            if log_probability < NEGLIGIBLE_LOG_PROBABILITY {
                return log_probability;
            }
            let terms = (1..=slice_count).map(|missing_count| {
                bound.count_missed_sets(slice_count, missing_count)
                    + self.compute_log_majority(node_count, slice_count, missing_count)
            });
            log_probability + sum_logarithms(terms).min(0.0)
        };
        (0..=node_count.min(self.id_count)).into_par_iter().map(compute_term).collect()
    }

    /// Returns ln P(`node_count` nodes draw exactly `slice_count` distinct ids).
    fn compute_log_probability(&self, node_count: usize, slice_count: usize) -> f64 {
        self.binomials.get_log_coefficient(self.id_count, slice_count)
            + self.log_surjections[node_count][slice_count]
            - node_count as f64 * (self.id_count as f64).ln()
    }

    /// Returns ln P(at least 60% of the nodes hold one of `subset_count` given slices, of `slice_count` in all).
    fn compute_log_majority(&self, node_count: usize, slice_count: usize, subset_count: usize) -> f64 {
        let terms = (count_survivors(node_count)..=node_count).map(|inside_count| {
            self.binomials.get_log_coefficient(node_count, inside_count)
                + self.log_surjections[inside_count][subset_count]
                + self.log_surjections[node_count - inside_count][slice_count - subset_count]
        });
        sum_logarithms(terms) - self.log_surjections[node_count][slice_count]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probabilities_match_enumeration() {
        let draws = Draws::new(5, 3);
        // Of the 243 draws of 5 nodes, 150 use all 3 ids, and 20 of those give the first id to 3 nodes.
        assert!((draws.compute_log_probability(5, 3).exp() - 150.0 / 243.0).abs() < 1e-12);
        assert!((draws.compute_log_majority(5, 3, 1).exp() - 20.0 / 150.0).abs() < 1e-12);
    }
}
