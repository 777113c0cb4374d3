//! The requests of a scenario's `[reads]`, which depend only on its seed.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_distr::{Distribution, Exp, Zipf};
use serde::{Deserialize, Serialize};

use crate::random::derive_rng;
use crate::spec::ReadsSpec;

/// One request for a block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlannedRead {
    /// On the run's clock.
    pub start_time: Duration,
    /// The node's index within its group.
    pub node_index: usize,
    /// The block.
    pub height: u64,
    /// Whether no earlier request names this node and height.
    pub is_first: bool,
}

/// Yields reads at Poisson times without end. Popularity is ranked at random, so it spreads over all epochs.
pub fn plan_reads(
    spec: &ReadsSpec,
    seed: u64,
    node_count: usize,
    block_count: u64,
) -> impl Iterator<Item = PlannedRead> + use<> {
    let mut rng = derive_rng(seed, "reads", 0);
    let mut ranked_heights: Vec<u64> = (0..block_count).collect();
    ranked_heights.shuffle(&mut rng);
    let ranks = Zipf::new(block_count as f64, spec.zipf_exponent).ok().filter(|_| node_count > 0);
    let gaps_s = Exp::new(spec.rate_per_s).expect("rate_per_s is validated");
    let (mut requested, mut start_time) = (BTreeSet::new(), Duration::ZERO);
    std::iter::from_fn(move || {
        let height = ranked_heights[ranks?.sample(&mut rng) as usize - 1];
        let node_index = rng.random_range(0..node_count);
        start_time += Duration::from_secs_f64(gaps_s.sample(&mut rng));
        Some(PlannedRead { start_time, node_index, height, is_first: requested.insert((node_index, height)) })
    })
}
