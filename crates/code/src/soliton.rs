//! The robust soliton distribution (c = 0.03, δ = 0.5) in fixed point, since floating-point `ln`
//! differs between platforms and any difference would change stored droplets.

use crate::prng::SplitMix64;
use std::sync::Arc;

const FRACTION_BITS: u32 = 16;
const ONE: u64 = 1 << FRACTION_BITS;
const LN_2: u64 = 45_426;
const MIN_DEGREE: u64 = 2;

/// Samples degrees in `2..=symbol_count`.
#[derive(Clone)]
pub(crate) struct SolitonTable {
    /// Entry `i` is the total weight of the degrees up to `i + MIN_DEGREE`.
    cumulative_weights: Arc<[u64]>,
}

impl SolitonTable {
    pub(crate) fn new(symbol_count: u16) -> Self {
        let k = u64::from(symbol_count);
        let square_root = (k << (2 * FRACTION_BITS)).isqrt();
        let ripple = 3 * compute_ln(2 * k * ONE) * square_root / (100 * ONE);
        let spike_degree = (k * ONE / ripple).min(k);
        let mut total_weight = 0;
        let weights = (MIN_DEGREE..=k).map(|degree| {
            total_weight += ONE * ONE / (degree * (degree - 1));
            if degree < spike_degree {
                total_weight += ripple * ONE / (degree * k);
            } else if degree == spike_degree {
                total_weight += ripple * compute_ln((2 * ripple).max(ONE)) / k;
            }
            total_weight
        });
        Self { cumulative_weights: weights.collect() }
    }

    /// Returns the probability of each degree, from 0 to the symbol count.
    pub(crate) fn list_probabilities(&self) -> Vec<f64> {
        let Some(&total_weight) = self.cumulative_weights.last() else { return vec![0.0, 1.0] };
        let mut probabilities = vec![0.0; MIN_DEGREE as usize];
        let mut previous_weight = 0;
        for &weight in self.cumulative_weights.iter() {
            probabilities.push((weight - previous_weight) as f64 / total_weight as f64);
            previous_weight = weight;
        }
        probabilities
    }

    /// Draws a degree. An epoch of one symbol has only degree 1.
    pub(crate) fn draw_degree(&self, generator: &mut SplitMix64) -> usize {
        let Some(&total_weight) = self.cumulative_weights.last() else { return 1 };
        let point = generator.draw_below(total_weight);
        self.cumulative_weights.partition_point(|&weight| weight <= point) + MIN_DEGREE as usize
    }
}

/// Natural logarithm of a fixed-point `value >= ONE`: the binary logarithm by repeated squaring, times ln 2.
fn compute_ln(value: u64) -> u64 {
    let exponent = value.ilog2() - FRACTION_BITS;
    let (mut logarithm, mut mantissa) = (u64::from(exponent), value >> exponent);
    for _ in 0..FRACTION_BITS {
        mantissa = mantissa * mantissa / ONE;
        let bit = mantissa / (2 * ONE);
        mantissa >>= bit;
        logarithm = 2 * logarithm + bit;
    }
    logarithm * LN_2 / ONE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixed_point_weights_match_the_real_distribution() {
        let k = 1024.0_f64;
        let ripple = 0.03 * (k / 0.5).ln() * k.sqrt();
        let spike_degree = (k / ripple).floor();
        let mut previous_total = 0;
        for (index, &total) in SolitonTable::new(1024).cumulative_weights.iter().enumerate() {
            let degree = index as f64 + 2.0;
            let mut expected = 1.0 / (degree * (degree - 1.0));
            if degree < spike_degree {
                expected += ripple / (degree * k);
            } else if degree == spike_degree {
                expected += ripple * (ripple / 0.5).ln() / k;
            }
            let actual = (total - previous_total) as f64 / (ONE * ONE) as f64;
            assert!((actual / expected - 1.0).abs() < 1e-3, "degree {degree}: {actual}, expected {expected}");
            previous_total = total;
        }
    }
}
