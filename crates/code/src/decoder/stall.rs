//! The payload side of decoding past a stalled peel. [`crate::solve`] decides what to test.

use super::Decoder;
use crate::solve::{Candidate, Combination, Fingerprint, Round, Step, fingerprint_payloads};
use crate::xor::xor_buffers_into;
use crate::{
    DecodeEvent, DropletId, Offer, SLICE_DROPLET_COUNT, SolveResult, SourceId, SymbolIndex, VerifiedSymbol,
};
use std::collections::{BTreeMap, BTreeSet};

impl Decoder {
    /// Continues past a stalled peel, by testing combinations of droplets whose XOR is one unknown symbol.
    ///
    /// `offers` lists what can be fetched now; droplets already added may be listed or not. The result has:
    /// - `events`: symbols were resolved. Call again if the epoch is incomplete.
    /// - `needed`: fetch and add these, then call again once each has arrived or failed. The first call asks
    ///   for the whole rest of the epoch, so other droplets fetched meanwhile are redundant. A source that
    ///   delivered none of them is avoided from then on.
    /// - neither: no combination exists, or none verified within a few seconds of work at the default
    ///   symbol size. Find more sources; a later call resumes the search with what this one learned.
    ///
    /// A failed combination rejects no droplet. A wrong droplet is rejected once peeling reaches it.
    pub fn solve(&mut self, offers: &[Offer]) -> SolveResult {
        let candidates = self.list_candidates(offers);
        self.search.record_withholding(self.find_withholding_sources(&candidates));
        let mut round = self.search.start_round(candidates, offers, self.symbols.len());
        let mut result = SolveResult { needed: self.search.plan_fetch(&round), events: Vec::new() };
        // Each liar that peeling rejects leaves a gap in the plan. Continuing with the retained droplets lets
        // one later fetch fill the gaps of many.
        while result.needed.is_empty() && self.run_round(&mut round, &mut result) && !self.is_complete() {
            let work = round.work;
            round = self.search.start_round(self.list_candidates(offers), offers, self.symbols.len());
            round.work = work;
        }
        result
    }

    /// Tests combinations until some verify, and returns whether any did.
    fn run_round(&mut self, round: &mut Round, result: &mut SolveResult) -> bool {
        let event_count = result.events.len();
        while result.events.len() == event_count {
            match self.search.choose_step(round) {
                Step::Exhausted => return false,
                Step::Fetch(needed) => {
                    // After progress the plan is out of date, and a new one replaces the narrower request.
                    result.needed = if event_count > 0 { self.search.plan_fetch(round) } else { needed };
                    return false;
                }
                Step::Fingerprint => round.fingerprints = self.compute_fingerprints(&round.candidates),
                Step::Test(combinations) => {
                    for combination in &combinations {
                        if self.test_combination(combination, &round.candidates, &mut result.events)
                            == Some(false)
                        {
                            self.search.record_failure(&round.candidates, combination);
                        }
                    }
                }
            }
        }
        true
    }

    /// Returns the retained and the offered droplets that have unknown neighbors, each once.
    fn list_candidates(&self, offers: &[Offer]) -> Vec<Candidate> {
        let mut retained_indices: BTreeMap<_, _> =
            offers.iter().map(|offer| ((offer.droplet, offer.source), None)).collect();
        for (index, droplet) in self.retained.iter().enumerate() {
            retained_indices
                .extend(droplet.as_ref().map(|droplet| ((droplet.id, droplet.source), Some(index))));
        }
        let candidates = retained_indices.into_iter().filter_map(|((id, source), retained_index)| {
            let unknown = self.list_unknown_neighbors(id);
            (!unknown.is_empty()).then_some(Candidate { id, source, retained_index, unknown })
        });
        candidates.collect()
    }

    /// Returns the sources whose slice has a singleton that is not among the `candidates`. Whatever reason
    /// it gave, a liar that keeps a peel stalled must withhold its singletons, so it cannot hide from this.
    fn find_withholding_sources(&self, candidates: &[Candidate]) -> impl Iterator<Item = SourceId> + use<> {
        let listed: BTreeSet<_> =
            candidates.iter().map(|candidate| (candidate.source, candidate.id)).collect();
        let in_slice = listed.iter().filter(|(_, id)| id.slot < SLICE_DROPLET_COUNT);
        let mut slices: BTreeSet<_> = in_slice.map(|&(source, id)| (source, id.slice)).collect();
        slices.retain(|&(source, slice)| {
            DropletId::list_slice(slice)
                .any(|id| !listed.contains(&(source, id)) && self.list_unknown_neighbors(id).len() == 1)
        });
        slices.into_iter().map(|(source, _)| source)
    }

    fn list_unknown_neighbors(&self, droplet: DropletId) -> Vec<SymbolIndex> {
        let mut neighbors = self.graph.get_neighbors(droplet);
        neighbors.retain(|&symbol| !self.peel_graph.is_known(symbol));
        neighbors
    }

    /// Returns the fingerprint of each retained candidate, with its known neighbors XORed out.
    fn compute_fingerprints(&mut self, candidates: &[Candidate]) -> BTreeMap<usize, Fingerprint> {
        self.retained.iter_mut().flatten().for_each(|droplet| droplet.reduce_payload(&self.symbols));
        let get_payload =
            |candidate: &Candidate| Some(&self.retained[candidate.retained_index?].as_ref()?.payload);
        let payloads = candidates
            .iter()
            .enumerate()
            .filter_map(|(index, candidate)| Some((index, get_payload(candidate)?)));
        fingerprint_payloads(&payloads.collect())
    }

    /// Returns whether the XOR of the retained members is the combination's symbol, and peels if it is.
    /// Returns `None` if an earlier success made the test moot.
    fn test_combination(
        &mut self,
        combination: &Combination,
        candidates: &[Candidate],
        events: &mut Vec<DecodeEvent>,
    ) -> Option<bool> {
        let members = || combination.members.iter().map(|&member| &candidates[member]);
        if self.peel_graph.is_known(combination.symbol)
            || members().any(|member| self.search.is_liar(member.source))
        {
            return None;
        }
        // A member that peeling has accepted meanwhile has only known neighbors, and so reduces to zero.
        let retained_indices = || members().filter_map(|member| member.retained_index);
        for index in retained_indices() {
            if let Some(droplet) = &mut self.retained[index] {
                droplet.reduce_payload(&self.symbols);
            }
        }
        let payloads: Vec<_> =
            retained_indices().filter_map(|index| Some(&self.retained[index].as_ref()?.payload)).collect();
        let mut sum = self.pool.take(self.verifier.get_symbol_bytes());
        sum.fill(0);
        xor_buffers_into(&mut sum, &payloads);
        let Ok(symbol) = VerifiedSymbol::verify(&*self.verifier, combination.symbol, sum) else {
            return Some(false);
        };
        events.push(DecodeEvent::Resolved { symbol: combination.symbol, origin: None });
        self.insert_symbol(symbol);
        self.peel_ripple(events);
        Some(true)
    }
}
