//! Chooses the combinations of droplets that the decoder tests when peeling has stalled.
//!
//! The only evidence is whether a combination verifies against the headers. Parity checks are cheaper, but
//! colluders control their outcome, whereas a combination of honest droplets verifies whatever the liars
//! send. So the search looks for the combinations most likely to be honest, and learns from each failure.
//! `journal/stalled-peel.md` has the alternatives and the measurements behind the constants.

mod basis;
mod copies;
mod elimination;
mod lookahead;
mod parity;
mod risk;

use crate::prng::{SplitMix64, mix_bits};
use crate::{DropletId, Offer, SourceId, SymbolIndex};
pub(crate) use parity::{Fingerprint, fingerprint_payloads};
use risk::RiskModel;
use std::collections::{BTreeMap, BTreeSet};

/// Combinations that each elimination order contributes to a step.
const BATCH_SIZE: usize = 16;
/// A fetch covers the best combinations until this many are expected to verify.
const EXPECTED_SUCCESSES_PER_FETCH: f64 = 1.0;
/// Cost of a download, in the unit of source costs: −ln P(honest).
const FETCH_COST: f64 = 0.05;
/// A combination that costs this much more than the best (20 times less likely) is not worth a step.
const COST_MARGIN: f64 = 3.0;
/// Work limit of one `solve` call, in symbol XORs: about 4 s at the default symbol size.
const MAX_CALL_WORK: usize = 400_000;
const VERIFICATION_WORK: usize = 6;
const GENERATION_WORK: usize = 1_000;
/// A round ends after this many consecutive batches with only combinations that have already failed.
const MAX_STALE_BATCHES: usize = 16;
/// Failed batches in a round after which parity checks are worth a pass over the retained payloads.
const BATCHES_BEFORE_PARITY: usize = 2;
/// Failed batches in a round after which the other copies of the retained droplets are fetched.
const BATCHES_BEFORE_COPIES: usize = 8;
/// Failed batches in a round after which more droplets are fetched, and how many.
const BATCHES_BEFORE_WIDENING: usize = 16;
const WIDENING_DROPLET_COUNT: usize = 64;
/// Suspicion added for each observed withholding, in the unit of [`Offer::suspicion`].
const WITHHOLDING_SUSPICION: u32 = 3;
/// A source is skipped after delivering nothing for this many fetches, until the search is exhausted.
const MAX_MISSED_FETCHES: u32 = 2;

/// A droplet that is retained or on offer.
pub(crate) struct Candidate {
    pub(crate) id: DropletId,
    pub(crate) source: SourceId,
    /// Index among the decoder's retained droplets, or `None` if it must be fetched.
    pub(crate) retained_index: Option<usize>,
    /// Its unknown neighbors; never empty.
    pub(crate) unknown: Vec<SymbolIndex>,
}

/// Candidates, by index, in which every unknown symbol cancels except `symbol`.
pub(crate) struct Combination {
    pub(crate) symbol: SymbolIndex,
    pub(crate) members: Vec<usize>,
}

impl Combination {
    fn list_sources(&self, candidates: &[Candidate]) -> BTreeSet<SourceId> {
        self.members.iter().map(|&member| candidates[member].source).collect()
    }

    /// Identifies the set of members across rounds. A collision only skips one combination.
    fn compute_digest(&self, candidates: &[Candidate]) -> u64 {
        self.members
            .iter()
            .map(|&member| &candidates[member])
            .fold(0, |digest, member| digest ^ mix_bits(mix_bits(!member.id.pack_bits()) ^ member.source))
    }

    fn list_missing<'a>(
        &'a self,
        candidates: &'a [Candidate],
    ) -> impl Iterator<Item = (DropletId, SourceId)> {
        let members = self.members.iter().map(|&member| &candidates[member]);
        members.filter(|member| member.retained_index.is_none()).map(|member| (member.id, member.source))
    }
}

/// What the decoder does next.
pub(crate) enum Step {
    /// Test these combinations of retained droplets, in order.
    Test(Vec<Combination>),
    Fetch(Vec<(DropletId, SourceId)>),
    /// Call [`Search::record_fingerprints`].
    Fingerprint,
    Exhausted,
}

/// The state of a search until it resolves a symbol. The candidates do not change meanwhile.
pub(crate) struct Round {
    pub(crate) candidates: Vec<Candidate>,
    /// By candidate. Empty until ordering by cost has failed.
    fingerprints: BTreeMap<usize, Fingerprint>,
    /// Whether two of `fingerprints` differ for the same droplet.
    has_conflicts: bool,
    has_generated: bool,
    tested_batch_count: usize,
    symbol_count: usize,
    /// Of the whole `solve` call.
    pub(crate) work: usize,
}

/// The state that lasts across the `solve` calls of an epoch.
#[derive(Default)]
pub(crate) struct Search {
    risk: RiskModel,
    failed_digests: BTreeSet<u64>,
    /// Sources of the last fetch that have delivered nothing since.
    awaited_sources: BTreeSet<SourceId>,
    missed_fetch_counts: BTreeMap<SourceId, u32>,
    reported_suspicions: BTreeMap<SourceId, u32>,
    withholding_sources: BTreeSet<SourceId>,
    has_seen_conflicts: bool,
    generator: SplitMix64,
}

impl Search {
    pub(crate) fn record_delivery(&mut self, source: SourceId) {
        self.awaited_sources.remove(&source);
    }

    pub(crate) fn record_withholding(&mut self, sources: impl Iterator<Item = SourceId>) {
        self.withholding_sources.extend(sources);
    }

    pub(crate) fn record_lie(&mut self, source: SourceId) {
        self.risk.record_lie(source);
    }

    pub(crate) fn is_liar(&self, source: SourceId) -> bool {
        self.risk.is_liar(source)
    }

    pub(crate) fn record_failure(&mut self, candidates: &[Candidate], combination: &Combination) {
        self.failed_digests.insert(combination.compute_digest(candidates));
        self.risk.record_failure(combination.list_sources(candidates));
    }

    pub(crate) fn record_fingerprints(
        &mut self,
        round: &mut Round,
        fingerprints: BTreeMap<usize, Fingerprint>,
    ) {
        round.fingerprints = fingerprints;
        let conflicts = copies::list_conflicts(round);
        round.has_conflicts = !conflicts.is_empty();
        self.has_seen_conflicts |= round.has_conflicts;
        conflicts.into_iter().for_each(|sources| self.risk.record_failure(sources));
    }

    pub(crate) fn start_round(
        &mut self,
        mut candidates: Vec<Candidate>,
        offers: &[Offer],
        symbol_count: usize,
    ) -> Round {
        for source in std::mem::take(&mut self.awaited_sources) {
            *self.missed_fetch_counts.entry(source).or_default() += 1;
        }
        let get_missed_count = |source| self.missed_fetch_counts.get(&source).copied().unwrap_or(0);
        self.reported_suspicions.extend(offers.iter().map(|offer| (offer.source, offer.suspicion)));
        let compute_suspicion = |source| {
            let withheld_count =
                get_missed_count(source) + u32::from(self.withholding_sources.contains(&source));
            let reported = self.reported_suspicions.get(&source).copied().unwrap_or(0);
            (source, reported.saturating_add(WITHHOLDING_SUSPICION * withheld_count))
        };
        let sources: BTreeSet<SourceId> = candidates.iter().map(|candidate| candidate.source).collect();
        self.risk.set_suspicions(sources.into_iter().map(compute_suspicion).collect());
        candidates.retain(|candidate| {
            let is_obtainable =
                candidate.retained_index.is_some() || get_missed_count(candidate.source) < MAX_MISSED_FETCHES;
            is_obtainable && !self.risk.is_liar(candidate.source)
        });
        Round {
            candidates,
            fingerprints: BTreeMap::new(),
            has_conflicts: false,
            has_generated: false,
            tested_batch_count: 0,
            symbol_count,
            work: 0,
        }
    }

    /// Returns the droplets that complete the epoch if no combination fails; none if they are all retained.
    pub(crate) fn plan_fetch(&mut self, round: &Round) -> Vec<(DropletId, SourceId)> {
        let candidates = &round.candidates;
        let (_, costs) = self.sample_costs(candidates);
        let is_trusted: Vec<bool> =
            candidates.iter().map(|candidate| !self.risk.is_suspected(candidate.source)).collect();
        let planned = lookahead::plan_fetch(candidates, &costs, &is_trusted, round.symbol_count as u16);
        self.await_droplets(
            planned.iter().map(|&index| (candidates[index].id, candidates[index].source)).collect(),
        )
    }

    pub(crate) fn choose_step(&mut self, round: &mut Round) -> Step {
        if round.tested_batch_count == BATCHES_BEFORE_PARITY && round.fingerprints.is_empty() {
            return Step::Fingerprint;
        }
        if round.tested_batch_count == BATCHES_BEFORE_COPIES {
            let missing = copies::list_missing_copies(round);
            if !missing.is_empty() {
                return Step::Fetch(self.await_droplets(missing));
            }
        }
        if round.tested_batch_count == BATCHES_BEFORE_WIDENING {
            let unused = self.list_unused_offers(&round.candidates);
            if !unused.is_empty() {
                return Step::Fetch(self.await_droplets(unused));
            }
        }
        for stale_count in 0..MAX_STALE_BATCHES {
            if round.work > MAX_CALL_WORK {
                break;
            }
            round.work += GENERATION_WORK;
            // Copies take most of the droplets that a decoder may retain, so they are tried before any further fetch.
            let prefers_retained = self.has_seen_conflicts
                && stale_count == 0
                && round.tested_batch_count < BATCHES_BEFORE_WIDENING;
            let mut ranked = self.generate_combinations(round, prefers_retained);
            if ranked.is_empty() {
                break;
            }
            ranked.retain(|(_, combination)| {
                !self.failed_digests.contains(&combination.compute_digest(&round.candidates))
            });
            if !ranked.is_empty() {
                return self.select_step(ranked, round);
            }
        }
        self.failed_digests.clear();
        self.missed_fetch_counts.clear();
        Step::Exhausted
    }

    /// Returns the cost of each source, and of each candidate.
    fn sample_costs(&mut self, candidates: &[Candidate]) -> (BTreeMap<SourceId, f64>, Vec<f64>) {
        let sources = candidates.iter().map(|candidate| candidate.source).collect();
        let source_costs = self.risk.sample_costs(sources, &mut self.generator);
        let compute_cost = |candidate: &Candidate| {
            source_costs[&candidate.source] + candidate.retained_index.map_or(FETCH_COST, |_| 0.0)
        };
        let costs = candidates.iter().map(compute_cost).collect();
        (source_costs, costs)
    }

    /// Returns the offers of some unsuspected sources. Without them a failing search would keep to the retained
    /// droplets, in which the liars that it has met are overrepresented.
    fn list_unused_offers(&self, candidates: &[Candidate]) -> BTreeSet<(DropletId, SourceId)> {
        let unused = candidates.iter().filter(|candidate| {
            candidate.retained_index.is_none() && !self.risk.is_suspected(candidate.source)
        });
        unused.take(WIDENING_DROPLET_COUNT).map(|candidate| (candidate.id, candidate.source)).collect()
    }

    /// Returns distinct combinations with their costs, cheapest first; none only if none exists.
    fn generate_combinations(
        &mut self,
        round: &mut Round,
        prefers_retained: bool,
    ) -> Vec<(f64, Combination)> {
        let candidates = &round.candidates;
        let (source_costs, costs) = self.sample_costs(candidates);
        let mut order = elimination::order_by_cost(candidates, &costs);
        // The first batch follows the plan, which needs no further download.
        if !std::mem::replace(&mut round.has_generated, true) || prefers_retained {
            order.sort_by_key(|&index| {
                let candidate = &candidates[index];
                candidate.retained_index.is_none() || self.risk.is_suspected(candidate.source)
            });
        }
        let (copy_order, copy_work) = if round.has_conflicts {
            copies::select_copies(round, &order, &mut self.generator)
        } else {
            Default::default()
        };
        // The cap lets each call reach the batch that fetches more droplets.
        round.work += copy_work.min(MAX_CALL_WORK / (2 * BATCHES_BEFORE_WIDENING));
        let orders = [
            copy_order,
            order,
            parity::order_by_consistency(candidates, &costs, &round.fingerprints, round.symbol_count),
        ];
        let mut digests = BTreeSet::new();
        let combinations = orders
            .iter()
            .flat_map(|order| {
                elimination::find_combinations(candidates, order, round.symbol_count, BATCH_SIZE)
            })
            .filter(|combination| digests.insert(combination.compute_digest(candidates)));
        let mut ranked: Vec<(f64, Combination)> = combinations
            .map(|combination| {
                let risk: f64 =
                    combination.list_sources(candidates).iter().map(|source| source_costs[source]).sum();
                (risk + FETCH_COST * combination.list_missing(candidates).count() as f64, combination)
            })
            .collect();
        ranked.sort_by(|left, right| left.0.total_cmp(&right.0));
        ranked
    }

    /// Tests what is retained before fetching more, since a test is far cheaper than a round trip.
    fn select_step(&mut self, ranked: Vec<(f64, Combination)>, round: &mut Round) -> Step {
        let (testable, incomplete): (Vec<_>, Vec<_>) = ranked
            .into_iter()
            .partition(|(_, combination)| combination.list_missing(&round.candidates).next().is_none());
        let best_incomplete_cost = incomplete.first().map_or(f64::INFINITY, |(cost, _)| *cost);
        if testable.first().is_some_and(|(cost, _)| *cost < best_incomplete_cost + COST_MARGIN) {
            round.work +=
                testable.iter().map(|(_, test)| test.members.len() + VERIFICATION_WORK).sum::<usize>();
            round.tested_batch_count += 1;
            return Step::Test(testable.into_iter().map(|(_, combination)| combination).collect());
        }
        let (mut needed, mut expected_successes) = (BTreeSet::new(), 0.0);
        for (cost, combination) in incomplete {
            if expected_successes >= EXPECTED_SUCCESSES_PER_FETCH || cost > best_incomplete_cost + COST_MARGIN
            {
                break;
            }
            needed.extend(combination.list_missing(&round.candidates));
            expected_successes += (-cost).exp();
        }
        Step::Fetch(self.await_droplets(needed))
    }

    fn await_droplets(&mut self, needed: BTreeSet<(DropletId, SourceId)>) -> Vec<(DropletId, SourceId)> {
        self.awaited_sources = needed.iter().map(|&(_, source)| source).collect();
        needed.into_iter().collect()
    }
}
