//! Estimates how likely each source is to lie. The estimates order the search and never cause blame.
//!
//! A failed combination says that at least one of its sources lied. Belief propagation over these
//! constraints concentrates suspicion on the sources that the failures share, and clears the others again
//! once a failure has a likelier cause.

use crate::SourceId;
use crate::prng::SplitMix64;
use std::collections::{BTreeMap, BTreeSet};

/// Prior log-odds that a source with a clean record lies.
const CLEAN_LOG_ODDS: f64 = -2.5;
/// Added to the prior for each doubling of `1 + suspicion`.
const SUSPICION_LOG_ODDS: f64 = 3.0;
/// Least probability that a failure has another cause, which bounds the weight of a single failure.
const MIN_OTHER_CAUSE: f64 = 0.02;
/// Half-width of the uniform noise on the log-odds, which makes batches differ after a failure.
const NOISE_LOG_ODDS: f64 = 1.0;
/// Beyond this count the failures with the most sources, which say the least, are forgotten. That bounds
/// memory and the time of a propagation sweep.
const MAX_FAILURES: usize = 2048;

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

#[derive(Default)]
pub(super) struct RiskModel {
    sources: BTreeMap<SourceId, SourceRecord>,
    /// The source count and the sources of each failure, with the log-likelihood ratio last sent to each.
    failures: BTreeMap<(usize, Vec<SourceId>), Vec<f64>>,
}

impl RiskModel {
    /// Only differences in suspicion carry information, since a slow local link makes every source time
    /// out. So the least suspected quarter of the sources counts as clean.
    pub(super) fn set_suspicions(&mut self, mut suspicions: Vec<(SourceId, u32)>) {
        suspicions.sort_by_key(|&(_, suspicion)| suspicion);
        let baseline = suspicions.get(suspicions.len() / 4).map_or(0, |&(_, suspicion)| suspicion);
        for (source, suspicion) in suspicions {
            self.sources.entry(source).or_default().suspicion = suspicion.saturating_sub(baseline);
        }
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
        let messages = vec![0.0; sources.len()];
        self.failures.entry((sources.len(), sources.into_iter().collect())).or_insert(messages);
        if self.failures.len() > MAX_FAILURES
            && let Some(((_, sources), messages)) = self.failures.pop_last()
        {
            for (source, message) in sources.into_iter().zip(messages) {
                self.sources.entry(source).or_default().evidence -= message;
            }
        }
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
            let noise = 2.0 * generator.draw_fraction() - 1.0;
            (source, self.get_record(source).compute_cost(noise * noise_scale))
        };
        sources.into_iter().map(sample_cost).collect()
    }

    fn get_record(&self, source: SourceId) -> SourceRecord {
        self.sources.get(&source).copied().unwrap_or_default()
    }

    fn propagate_beliefs(&mut self) {
        let mut costs = Vec::new();
        for ((_, sources), messages) in &mut self.failures {
            // Each source's cost without this failure's own message, so that it is not counted twice.
            costs.clear();
            for (source, message) in sources.iter().zip(&*messages) {
                costs.push(self.sources.entry(*source).or_default().compute_cost(-message));
            }
            let total_cost: f64 = costs.iter().sum();
            for ((source, message), cost) in sources.iter().zip(messages).zip(&costs) {
                let other_cause = 1.0 - (cost - total_cost).exp();
                let new_message = -other_cause.max(MIN_OTHER_CAUSE).ln();
                self.sources.entry(*source).or_default().evidence += new_message - *message;
                *message = new_message;
            }
        }
    }
}
