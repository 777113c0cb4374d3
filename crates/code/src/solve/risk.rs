//! Estimates how likely each source is to lie. The estimates order the search and never cause blame.
//!
//! A failed combination says that at least one of its sources lied. Belief propagation over these
//! constraints concentrates suspicion on the sources that the failures share, and clears the others again
//! once a failure has a likelier cause.

use crate::SourceId;
use crate::prng::SplitMix64;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Prior log-odds that a source with a clean record lies.
const CLEAN_LOG_ODDS: f64 = -2.5;
/// Added to the prior for each doubling of `1 + suspicion`.
const SUSPICION_LOG_ODDS: f64 = 3.0;
/// Least probability that a failure has another cause, which bounds the weight of a single failure.
const MIN_OTHER_CAUSE: f64 = 0.02;
/// Half-width of the uniform noise on the log-odds, which makes batches differ after a failure.
const NOISE_LOG_ODDS: f64 = 1.0;
/// Older failures are forgotten, which bounds memory and the time of a propagation sweep.
const MAX_FAILURES: usize = 4096;

#[derive(Clone, Copy, Default)]
struct SourceRecord {
    suspicion: u32,
    /// Sum of the log-likelihood ratios that the failures send to this source.
    evidence: f64,
    is_liar: bool,
}

impl SourceRecord {
    /// Returns −ln P(honest), with `adjustment` added to the log-odds of lying.
    fn compute_cost(&self, adjustment: f64) -> f64 {
        const MAX_LOG_ODDS: f64 = 30.0;
        let prior = CLEAN_LOG_ODDS + SUSPICION_LOG_ODDS * (1.0 + f64::from(self.suspicion)).log2();
        let log_odds = if self.is_liar { MAX_LOG_ODDS } else { prior + self.evidence + adjustment };
        log_odds.min(MAX_LOG_ODDS).exp().ln_1p()
    }
}

/// The sources of a failed combination, each with the log-likelihood ratio last sent to it.
type Failure = Vec<(SourceId, f64)>;

#[derive(Default)]
pub(super) struct RiskModel {
    sources: BTreeMap<SourceId, SourceRecord>,
    failures: VecDeque<Failure>,
}

impl RiskModel {
    pub(super) fn set_suspicion(&mut self, source: SourceId, suspicion: u32) {
        self.sources.entry(source).or_default().suspicion = suspicion;
    }

    pub(super) fn is_suspected(&self, source: SourceId) -> bool {
        self.get_record(source).suspicion > 0
    }

    pub(super) fn record_lie(&mut self, source: SourceId) {
        self.sources.entry(source).or_default().is_liar = true;
    }

    pub(super) fn is_liar(&self, source: SourceId) -> bool {
        self.get_record(source).is_liar
    }

    pub(super) fn record_failure(&mut self, sources: BTreeSet<SourceId>) {
        if self.failures.len() == MAX_FAILURES {
            for (source, message) in self.failures.pop_front().into_iter().flatten() {
                self.sources.entry(source).or_default().evidence -= message;
            }
        }
        self.failures.push_back(sources.into_iter().map(|source| (source, 0.0)).collect());
    }

    /// Runs one propagation sweep, and returns −ln P(honest) of each of `sources`, with noise.
    pub(super) fn sample_costs(
        &mut self,
        sources: BTreeSet<SourceId>,
        generator: &mut SplitMix64,
    ) -> BTreeMap<SourceId, f64> {
        self.propagate_beliefs();
        let noise_scale = if self.failures.is_empty() { 0.0 } else { NOISE_LOG_ODDS };
        let sample_cost = |source| {
            let noise = generator.draw_word() as i64 as f64 / i64::MAX as f64;
            (source, self.get_record(source).compute_cost(noise * noise_scale))
        };
        sources.into_iter().map(sample_cost).collect()
    }

    fn get_record(&self, source: SourceId) -> SourceRecord {
        self.sources.get(&source).copied().unwrap_or_default()
    }

    fn propagate_beliefs(&mut self) {
        let mut costs = Vec::new();
        for failure in &mut self.failures {
            // Each source's cost without this failure's own message, so that it is not counted twice.
            costs.clear();
            costs.extend(
                failure
                    .iter()
                    .map(|&(source, message)| self.sources.entry(source).or_default().compute_cost(-message)),
            );
            let total_cost: f64 = costs.iter().sum();
            for ((source, message), cost) in failure.iter_mut().zip(&costs) {
                let other_cause = 1.0 - (cost - total_cost).exp();
                let new_message = -other_cause.max(MIN_OTHER_CAUSE).ln();
                self.sources.entry(*source).or_default().evidence += new_message - *message;
                *message = new_message;
            }
        }
    }
}
