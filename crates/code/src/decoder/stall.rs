//! The payload side of decoding past a stalled peel. [`crate::solve`] decides what to test.

use super::{Decoder, Payload, reduce_payload};
use crate::solve::{Candidate, Combination, Fingerprint, Round, Step, fingerprint_payloads};
use crate::xor::xor_into;
use crate::{
    DecodeEvent, DropletId, Offer, SLICE_DROPLET_COUNT, SolveResult, SourceId, SymbolIndex, VerifiedSymbol,
};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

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
        self.solve_until(offers, &|| false)
    }

    /// Like [`solve`](Self::solve), but starts no further batch of combinations once `is_cancelled` returns true.
    pub fn solve_until(&mut self, offers: &[Offer], is_cancelled: &dyn Fn() -> bool) -> SolveResult {
        let mut result = SolveResult::default();
        if self.failure.is_none() && !is_cancelled() {
            self.failure = self.run_search(offers, is_cancelled, &mut result).err();
        }
        result
    }

    fn run_search(
        &mut self,
        offers: &[Offer],
        is_cancelled: &dyn Fn() -> bool,
        result: &mut SolveResult,
    ) -> io::Result<()> {
        let candidates = self.list_candidates(offers);
        if !offers.is_empty() {
            self.search.record_withholding(self.find_withholding_sources(&candidates));
        }
        let mut round = self.search.start_round(candidates, offers, self.symbols.len());
        result.needed = self.search.plan_fetch(&round);
        // Each liar that peeling rejects leaves a gap in the plan. Continuing with the retained droplets lets
        // one later fetch fill the gaps of many.
        while result.needed.is_empty()
            && self.run_round(&mut round, is_cancelled, result)?
            && !self.is_complete()
        {
            let work = round.work;
            round = self.search.start_round(self.list_candidates(offers), offers, self.symbols.len());
            round.work = work;
        }
        Ok(())
    }

    /// Tests combinations until some verify, and returns whether any did.
    fn run_round(
        &mut self,
        round: &mut Round,
        is_cancelled: &dyn Fn() -> bool,
        result: &mut SolveResult,
    ) -> io::Result<bool> {
        let event_count = result.events.len();
        while result.events.len() == event_count {
            if is_cancelled() {
                return Ok(false);
            }
            match self.search.choose_step(round) {
                Step::Exhausted => return Ok(false),
                Step::Fetch(needed) => {
                    // After progress the plan is out of date, and a new one replaces the narrower request.
                    result.needed = if event_count > 0 { self.search.plan_fetch(round) } else { needed };
                    return Ok(false);
                }
                Step::Fingerprint => {
                    let fingerprints = self.compute_fingerprints(&round.candidates)?;
                    self.search.record_fingerprints(round, fingerprints);
                }
                Step::Test(combinations) => {
                    for combination in &combinations {
                        if self.test_combination(combination, &round.candidates, &mut result.events)?
                            == Some(false)
                        {
                            self.search.record_failure(&round.candidates, combination);
                        }
                    }
                }
            }
        }
        Ok(true)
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
    fn compute_fingerprints(&mut self, candidates: &[Candidate]) -> io::Result<BTreeMap<usize, Fingerprint>> {
        (0..self.retained.len()).try_for_each(|index| self.reduce_retained(index))?;
        let get_payload =
            |index: usize| Some(&self.retained[candidates[index].retained_index?].as_ref()?.payload);
        let indices = Vec::from_iter((0..candidates.len()).filter(|&index| get_payload(index).is_some()));
        fingerprint_payloads(&indices, |index, inspect| {
            get_payload(index).expect("`indices` are retained").inspect_bytes(&self.pool, inspect)
        })
    }

    /// XORs the known neighbors out of the droplet `index`, if it is still retained.
    fn reduce_retained(&mut self, index: usize) -> io::Result<()> {
        let Some(droplet) = &mut self.retained[index] else { return Ok(()) };
        if !droplet.neighbors.iter().any(|&symbol| self.peel_graph.is_known(symbol)) {
            return Ok(());
        }
        let mut reduce =
            |payload: &mut [u8]| reduce_payload(payload, &mut droplet.neighbors, &self.symbols, &self.pool);
        match &mut droplet.payload {
            Payload::Resident(buffer) => reduce(buffer)?,
            Payload::Spilled(payload) => {
                let mut buffer = payload.read_payload(&self.pool)?;
                reduce(&mut buffer)?;
                *payload =
                    self.spill_storage.clone().expect("it holds the payload").write_payload(&buffer)?;
            }
        }
        Ok(())
    }

    /// Returns whether the XOR of the retained members is the combination's symbol, and peels if it is.
    /// Returns `None` if an earlier success made the test moot.
    fn test_combination(
        &mut self,
        combination: &Combination,
        candidates: &[Candidate],
        events: &mut Vec<DecodeEvent>,
    ) -> io::Result<Option<bool>> {
        let members = || combination.members.iter().map(|&member| &candidates[member]);
        if self.peel_graph.is_known(combination.symbol)
            || members().any(|member| self.search.is_liar(member.source))
        {
            return Ok(None);
        }
        // A member that peeling has accepted meanwhile has only known neighbors, and so reduces to zero.
        let retained_indices = || members().filter_map(|member| member.retained_index);
        retained_indices().try_for_each(|index| self.reduce_retained(index))?;
        let mut sum = self.pool.take(self.verifier.get_symbol_bytes());
        sum.fill(0);
        let mut resident: Vec<&[u8]> = Vec::new();
        for droplet in retained_indices().filter_map(|index| self.retained[index].as_ref()) {
            match &droplet.payload {
                Payload::Resident(buffer) => resident.push(buffer),
                Payload::Spilled(payload) => xor_into(&mut sum, &[&payload.read_payload(&self.pool)?]),
            }
        }
        xor_into(&mut sum, &resident);
        let Ok(symbol) = VerifiedSymbol::verify(&*self.verifier, combination.symbol, sum) else {
            return Ok(Some(false));
        };
        self.insert_symbol(symbol)?;
        events.push(DecodeEvent::Resolved { symbol: combination.symbol, origin: None });
        self.peel_ripple(events)?;
        Ok(Some(true))
    }
}
