//! The verified peeling decoder of one epoch.

use crate::solve::{Candidate, Combination, Search, Step};
use crate::xor::{is_zero, write_xor, xor_into};
use crate::{
    Buffer, BufferPool, DecodeEvent, DropletGraph, DropletId, DropletIndex, Offer, PeelGraph, SliceEncoder,
    SolveResult, SourceId, SymbolIndex, SymbolVerifier, VerifiedSymbol,
};
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// An unverified payload.
struct PendingDroplet {
    id: DropletId,
    source: SourceId,
    payload: Buffer,
    /// The neighbors that have not been XORed out of `payload`.
    neighbors: Vec<SymbolIndex>,
}

impl PendingDroplet {
    /// XORs the known neighbors out of the payload.
    fn reduce_payload(&mut self, symbols: &[Option<VerifiedSymbol>]) {
        let mut known = SmallVec::<[&[u8]; 8]>::new();
        self.neighbors.retain(|&index| {
            let symbol = symbols[usize::from(index)].as_deref();
            known.extend(symbol);
            symbol.is_none()
        });
        xor_into(&mut self.payload, &known);
    }
}

/// Decodes one epoch from droplets that may be wrong.
///
/// Blame is exact: a droplet is judged only when all but at most one of its neighbors are verified
/// symbols, so a failure can have no cause other than its own payload.
pub struct Decoder {
    graph: DropletGraph,
    verifier: Arc<dyn SymbolVerifier>,
    pool: BufferPool,
    symbols: Vec<Option<VerifiedSymbol>>,
    /// Holds only the droplets that were retained, with the indices of `retained`.
    peel_graph: PeelGraph,
    retained: Vec<Option<PendingDroplet>>,
    ripple: VecDeque<DropletIndex>,
    encoder: Option<SliceEncoder>,
    search: Search,
}

impl Decoder {
    /// Creates a decoder with no known symbols. `pool` supplies the working buffers of [`solve`](Self::solve).
    pub fn new(graph: DropletGraph, verifier: Arc<dyn SymbolVerifier>, pool: &BufferPool) -> Self {
        let symbol_count = graph.get_symbol_count();
        Self {
            graph,
            verifier,
            pool: pool.clone(),
            symbols: vec![None; symbol_count.into()],
            peel_graph: PeelGraph::new(symbol_count),
            retained: Vec::new(),
            ripple: VecDeque::new(),
            encoder: None,
            search: Search::default(),
        }
    }

    /// Feeds `encoder` the known symbols, and from now on each new one while it is still in cache.
    pub fn set_encoder(&mut self, mut encoder: SliceEncoder) {
        self.symbols.iter().flatten().for_each(|symbol| encoder.add_symbol(symbol));
        self.encoder = Some(encoder);
    }

    /// Removes the encoder, to be finished once [`is_complete`](Self::is_complete).
    pub fn take_encoder(&mut self) -> Option<SliceEncoder> {
        self.encoder.take()
    }

    /// Adds a droplet and peels as far as possible. The first event is about this droplet. If it resolves
    /// a symbol, `payload` becomes that symbol without a copy.
    pub fn add_droplet(&mut self, id: DropletId, source: SourceId, payload: Buffer) -> Vec<DecodeEvent> {
        self.search.record_delivery(source);
        if payload.len() != self.verifier.get_symbol_bytes() {
            return vec![self.reject_droplet(id, source)];
        }
        let droplet = PendingDroplet { id, source, payload, neighbors: self.graph.get_neighbors(id) };
        if droplet.neighbors.iter().filter(|&&symbol| !self.peel_graph.is_known(symbol)).nth(1).is_some() {
            self.peel_graph.add_droplet(&droplet.neighbors);
            self.retained.push(Some(droplet));
            return vec![DecodeEvent::Retained { droplet: id, source }];
        }
        let mut events = vec![self.check_droplet(droplet)];
        self.peel_ripple(&mut events);
        events
    }

    /// Adds a symbol obtained elsewhere, such as from raw bodies or a cache. The events cover the retained
    /// droplets that it made verifiable, not `symbol` itself.
    pub fn add_symbol(&mut self, symbol: VerifiedSymbol) -> Vec<DecodeEvent> {
        let mut events = Vec::new();
        self.insert_symbol(symbol);
        self.peel_ripple(&mut events);
        events
    }

    /// Continues past a stalled peel, by testing combinations of droplets whose XOR is one unknown symbol.
    ///
    /// `offers` lists what can be fetched now; droplets already added may be listed or not. The result is
    /// one of:
    /// - `events`: symbols were resolved. Peel on, and call again at the next stall.
    /// - `needed`: fetch and add these, then call again once each has arrived or failed. A source that
    ///   delivered none of them is avoided from then on.
    /// - neither: no combination exists, or none verified within a few seconds of work at the default
    ///   symbol size. Find more sources; a later call resumes the search with what this one learned.
    ///
    /// A failed combination rejects no droplet. A wrong droplet is rejected once peeling reaches it.
    pub fn solve(&mut self, offers: &[Offer]) -> SolveResult {
        let mut result = SolveResult::default();
        let mut round = self.search.start_round(self.list_candidates(offers), offers, self.symbols.len());
        while result.events.is_empty() {
            match self.search.choose_step(&mut round) {
                Step::Exhausted => break,
                Step::Fetch(needed) => return SolveResult { needed, ..result },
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
        result
    }

    /// Returns the symbol `index` if it is known.
    pub fn get_symbol(&self, index: SymbolIndex) -> Option<&VerifiedSymbol> {
        self.symbols.get(usize::from(index))?.as_ref()
    }

    /// Returns the number of symbols that are not known.
    pub fn get_unknown_count(&self) -> usize {
        self.peel_graph.get_unknown_count()
    }

    /// Returns whether every symbol is known.
    pub fn is_complete(&self) -> bool {
        self.get_unknown_count() == 0
    }

    /// Returns the number of unverified payloads held, each of one symbol's size.
    pub fn get_retained_count(&self) -> usize {
        self.retained.iter().flatten().count()
    }

    /// Judges a droplet that has at most one unknown neighbor.
    fn check_droplet(&mut self, mut droplet: PendingDroplet) -> DecodeEvent {
        droplet.reduce_payload(&self.symbols);
        let PendingDroplet { id, source, payload, neighbors } = droplet;
        match neighbors.first() {
            None if is_zero(&payload) => DecodeEvent::Redundant { droplet: id, source },
            Some(&index) if let Ok(symbol) = VerifiedSymbol::verify(&*self.verifier, index, payload) => {
                self.insert_symbol(symbol);
                DecodeEvent::Resolved { symbol: index, origin: Some((id, source)) }
            }
            _ => self.reject_droplet(id, source),
        }
    }

    fn reject_droplet(&mut self, droplet: DropletId, source: SourceId) -> DecodeEvent {
        self.search.record_lie(source);
        DecodeEvent::Rejected { droplet, source }
    }

    fn insert_symbol(&mut self, symbol: VerifiedSymbol) {
        if let Some(encoder) = &mut self.encoder {
            encoder.add_symbol(&symbol);
        }
        let index = symbol.get_index();
        self.peel_graph.mark_known(index, |droplet| self.ripple.push_back(droplet));
        self.symbols[usize::from(index)] = Some(symbol);
    }

    fn peel_ripple(&mut self, events: &mut Vec<DecodeEvent>) {
        while let Some(index) = self.ripple.pop_front() {
            if let Some(droplet) = self.retained[index as usize].take() {
                events.push(self.check_droplet(droplet));
            }
        }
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
            let mut unknown = self.graph.get_neighbors(id);
            unknown.retain(|&symbol| !self.peel_graph.is_known(symbol));
            (!unknown.is_empty()).then_some(Candidate { id, source, retained_index, unknown })
        });
        candidates.collect()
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
        let payloads: Vec<&[u8]> =
            retained_indices().filter_map(|index| Some(&*self.retained[index].as_ref()?.payload)).collect();
        let mut sum = self.pool.take(self.verifier.get_symbol_bytes());
        write_xor(&mut sum, &payloads);
        let Ok(symbol) = VerifiedSymbol::verify(&*self.verifier, combination.symbol, sum) else {
            return Some(false);
        };
        events.push(DecodeEvent::Resolved { symbol: combination.symbol, origin: None });
        self.insert_symbol(symbol);
        self.peel_ripple(events);
        Some(true)
    }
}
