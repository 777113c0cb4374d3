//! The verified peeling decoder of one epoch.

mod reduction;
mod stall;

use crate::solve::Search;
use crate::xor::{GROUP_SIZE, is_zero, xor_buffers_into};
use crate::{
    Buffer, BufferPool, DecodeEvent, DropletGraph, DropletId, DropletIndex, PeelGraph, SliceEncoder,
    SourceId, SymbolIndex, SymbolVerifier, VerifiedSymbol,
};
use cistern_ledger::LazyBytes;
use reduction::Reduction;
use smallvec::SmallVec;
use std::collections::VecDeque;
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
        let mut known = SmallVec::<[&VerifiedSymbol; 8]>::new();
        self.neighbors.retain(|&index| {
            let symbol = symbols[usize::from(index)].as_ref();
            known.extend(symbol);
            symbol.is_none()
        });
        xor_buffers_into(&mut self.payload, &known);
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

    /// Replaces the pool that supplies the working buffers of [`solve`](Self::solve).
    pub fn set_pool(&mut self, pool: &BufferPool) {
        self.pool = pool.clone();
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

    /// Like [`add_droplet`](Self::add_droplet) for a copy of `payload` from `pool`. If the droplet resolves a
    /// symbol, the copy is made in the same pass as the XOR and the hash.
    pub fn add_droplet_copy(
        &mut self,
        id: DropletId,
        source: SourceId,
        payload: &[u8],
        pool: &BufferPool,
    ) -> Vec<DecodeEvent> {
        let neighbors = self.graph.get_neighbors(id);
        let mut unknown = neighbors.iter().filter(|&&symbol| !self.peel_graph.is_known(symbol));
        let is_single_pass =
            neighbors.len() <= GROUP_SIZE && payload.len() == self.verifier.get_symbol_bytes();
        let (true, Some(&index), None) = (is_single_pass, unknown.next(), unknown.next()) else {
            return self.add_droplet(id, source, pool.take_copy(payload));
        };
        self.search.record_delivery(source);
        let droplet = PendingDroplet { id, source, payload: pool.take(payload.len()), neighbors };
        let mut events = vec![self.check_singleton(index, droplet, Some(payload))];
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
        let (id, source) = (droplet.id, droplet.source);
        let Some(&index) = droplet.neighbors.iter().find(|&&symbol| !self.peel_graph.is_known(symbol)) else {
            droplet.reduce_payload(&self.symbols);
            return match is_zero(&droplet.payload) {
                true => DecodeEvent::Redundant { droplet: id, source },
                false => self.reject_droplet(id, source),
            };
        };
        if droplet.neighbors.len() > GROUP_SIZE {
            droplet.reduce_payload(&self.symbols);
        }
        self.check_singleton(index, droplet, None)
    }

    /// Judges a droplet whose only unknown neighbor is `index`. Its bytes are `original`, if that is given.
    fn check_singleton(
        &mut self,
        index: SymbolIndex,
        droplet: PendingDroplet,
        original: Option<&[u8]>,
    ) -> DecodeEvent {
        let (id, source) = (droplet.id, droplet.source);
        let Some(symbol) = self.resolve_symbol(index, droplet, original) else {
            return self.reject_droplet(id, source);
        };
        self.insert_symbol(symbol);
        DecodeEvent::Resolved { symbol: index, origin: Some((id, source)) }
    }

    /// Reduces `droplet` to the symbol `index`, verifies it and adds it to the encoder, all in one pass.
    fn resolve_symbol(
        &mut self,
        index: SymbolIndex,
        droplet: PendingDroplet,
        original: Option<&[u8]>,
    ) -> Option<VerifiedSymbol> {
        let PendingDroplet { mut payload, neighbors, .. } = droplet;
        let sources: SmallVec<[&[u8]; GROUP_SIZE]> =
            neighbors.iter().filter_map(|&neighbor| self.symbols[usize::from(neighbor)].as_deref()).collect();
        let mut accumulators = (self.encoder.as_mut())
            .map_or_else(SmallVec::new, |encoder| encoder.list_accumulators(index, payload.len()));
        let mut reduction = Reduction::new(&mut payload, original, &sources, &mut accumulators);
        if !self.verifier.verify_lazy_symbol(index, &mut reduction) {
            reduction.revert_accumulators();
            return None;
        }
        // A verifier need not read every byte.
        reduction.get_all();
        drop(accumulators);
        let symbol = VerifiedSymbol::new(index, payload);
        if let Some(encoder) = &mut self.encoder {
            encoder.record_symbol(&symbol);
        }
        Some(symbol)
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
}
