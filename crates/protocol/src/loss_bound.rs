//! Whether holders with repeated slice ids survive any 40% loss. `journal/bugs/skewed_ids_saved.md` has the proof.
//!
//! An epoch is lost only if the slices of 60% of the holders all *miss* one set of symbols, which means that each of
//! their droplets has an even number of them. Distinct ids miss a set independently, so a Chernoff bound on the holders
//! that miss it applies to any distribution of the ids. `experiments/durability` checks the constants against the code.

use std::collections::BTreeMap;

use cistern_code::SLICE_DROPLET_COUNT;
use cistern_ledger::CodingParameters;

/// The highest probability that a slice misses a set, up to the default `symbol_count`. It is that of a single symbol.
const DEFAULT_MAX_MISS_PROBABILITY: f64 = 0.228;
/// The same for any `symbol_count`: both dense droplets must miss the set.
const MAX_MISS_PROBABILITY: f64 = 0.25;
/// The exponent required at that probability. It keeps the sum over all sets of 55,000 epochs below 1e-9.
const MIN_EXPONENT: f64 = 39.2;
/// An exponent must exceed the required one by this much, which bounds the number of evaluations.
const MIN_EXPONENT_MARGIN: f64 = 0.5;
/// The search for the best Chernoff parameter. Every parameter gives a valid bound.
const MAX_CHERNOFF_PARAMETER: f64 = 16.0;
const BISECTION_STEP_COUNT: u32 = 20;

/// Whether the probability that some 40% loss destroys an epoch is within the loss bound, and every such loss leaves
/// 60% of `min_saved_slices`. `holder_counts` has the number of holders of each distinct id.
pub fn is_loss_tolerated(coding: &CodingParameters, holder_counts: &[u32]) -> bool {
    let histogram = HolderHistogram::new(holder_counts);
    let min_slice_count = get_min_surviving_slices(coding);
    if histogram.count_surviving_slices() < min_slice_count {
        return false;
    }
    let mut miss_probability = get_max_miss_probability(coding);
    while miss_probability > 0.5_f64.powi(SLICE_DROPLET_COUNT as i32) {
        let margin = histogram.compute_exponent(miss_probability)
            - compute_required_exponent(coding, miss_probability);
        if margin < MIN_EXPONENT_MARGIN * get_exponent_scale(coding) {
            return false;
        }
        // The exponent only grows as the probability falls, so it suffices until the requirement has grown by `margin`.
        miss_probability *= (-margin / min_slice_count).exp();
    }
    true
}

/// The highest probability that a slice misses a set of symbols.
pub fn get_max_miss_probability(coding: &CodingParameters) -> f64 {
    if coding.symbol_count <= CodingParameters::default().symbol_count {
        DEFAULT_MAX_MISS_PROBABILITY
    } else {
        MAX_MISS_PROBABILITY
    }
}

/// If [`is_loss_tolerated`] holds, 60% of the holders miss a set that one slice misses with `miss_probability` with a
/// probability of at most `exp(-exponent)`. Larger sets are missed more rarely, but there are more of them.
pub fn compute_required_exponent(coding: &CodingParameters, miss_probability: f64) -> f64 {
    MIN_EXPONENT * get_exponent_scale(coding)
        + get_min_surviving_slices(coding) * (get_max_miss_probability(coding) / miss_probability).ln()
}

/// A `min_saved_slices` below the default gives up the loss bound in proportion.
fn get_exponent_scale(coding: &CodingParameters) -> f64 {
    (get_min_surviving_slices(coding) / get_min_surviving_slices(&CodingParameters::default())).min(1.0)
}

fn get_min_surviving_slices(coding: &CodingParameters) -> f64 {
    f64::from(coding.min_saved_slices.max(1)) * 3.0 / 5.0
}

struct HolderHistogram {
    /// A number of holders and the number of ids that have it, in ascending order of the first.
    bins: Vec<(f64, f64)>,
    /// The holders that remain after a 40% loss.
    survivor_count: f64,
}

impl HolderHistogram {
    fn new(holder_counts: &[u32]) -> Self {
        let mut id_counts = BTreeMap::<u32, u32>::new();
        for &holder_count in holder_counts.iter().filter(|&&holder_count| holder_count > 0) {
            *id_counts.entry(holder_count).or_default() += 1;
        }
        let total_count: u64 = holder_counts.iter().map(|&holder_count| u64::from(holder_count)).sum();
        let bins =
            id_counts.into_iter().map(|(holder_count, id_count)| (holder_count.into(), id_count.into()));
        Self { bins: bins.collect(), survivor_count: (total_count - total_count * 2 / 5) as f64 }
    }

    /// The distinct ids that remain if the loss spares those with the most holders.
    fn count_surviving_slices(&self) -> f64 {
        let (mut slice_count, mut remaining_count) = (0.0, self.survivor_count);
        for &(holder_count, id_count) in self.bins.iter().rev() {
            let spared_count = (remaining_count / holder_count).ceil().clamp(0.0, id_count);
            slice_count += spared_count;
            remaining_count -= spared_count * holder_count;
        }
        slice_count
    }

    /// A lower bound on `-ln P(the ids that miss a set have survivor_count holders)`.
    fn compute_exponent(&self, miss_probability: f64) -> f64 {
        // An id's moment generating function divided by `exp(parameter * holder_count)`, which could overflow.
        let compute_moment = |parameter: f64, holder_count: f64| {
            miss_probability + (1.0 - miss_probability) * (-parameter * holder_count).exp()
        };
        let (mut parameter, mut step) = (0.0, MAX_CHERNOFF_PARAMETER);
        for _ in 0..BISECTION_STEP_COUNT {
            step /= 2.0;
            let tilted_mean = self.sum_over_ids(|holder_count| {
                holder_count * miss_probability / compute_moment(parameter + step, holder_count)
            });
            if tilted_mean < self.survivor_count {
                parameter += step;
            }
        }
        parameter * self.survivor_count
            - self.sum_over_ids(|holder_count| {
                parameter * holder_count + compute_moment(parameter, holder_count).ln()
            })
    }

    fn sum_over_ids(&self, compute_term: impl Fn(f64) -> f64) -> f64 {
        self.bins.iter().map(|&(holder_count, id_count)| id_count * compute_term(holder_count)).sum()
    }
}
