//! The verified peeling decoder of one epoch.

mod spill;
mod stall;

use crate::solve::Search;
use crate::xor::{GROUP_SIZE, is_zero, write_xor, xor_into};
use crate::{
    Buffer, BufferPool, DecodeEvent, DropletGraph, DropletId, DropletIndex, PeelGraph, SliceEncoder,
    SourceId, SymbolIndex, SymbolVerifier, VerifiedSymbol,
};
use smallvec::SmallVec;
use spill::Payload;
pub use spill::{KnownSymbol, SpillStorage, SpilledPayload};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

/// An unverified payload.
struct PendingDroplet<P = Buffer> {
    id: DropletId,
    source: SourceId,
    payload: P,
    /// The neighbors that have not been XORed out of `payload`.
    neighbors: Vec<SymbolIndex>,
}

/// XORs the known `neighbors` out of `payload`, and removes them from the list.
fn reduce_payload(
    payload: &mut [u8],
    neighbors: &mut Vec<SymbolIndex>,
    symbols: &[Option<KnownSymbol>],
    pool: &BufferPool,
) -> io::Result<()> {
    let mut resident = SmallVec::<[&[u8]; GROUP_SIZE]>::new();
    for symbol in neighbors.iter().filter_map(|&index| symbols[usize::from(index)].as_ref()) {
        match symbol.get_resident() {
            Some(symbol) => resident.push(symbol),
            None => xor_into(payload, &[&symbol.load_symbol(pool)?]),
        }
    }
    xor_into(payload, &resident);
    neighbors.retain(|&index| symbols[usize::from(index)].is_none());
    Ok(())
}

/// Decodes one epoch from droplets that may be wrong.
///
/// Blame is exact: a droplet is judged only when all but at most one of its neighbors are verified
/// symbols, so a failure can have no cause other than its own payload.
pub struct Decoder {
    graph: DropletGraph,
    verifier: Arc<dyn SymbolVerifier>,
    pool: BufferPool,
    symbols: Vec<Option<KnownSymbol>>,
    /// Holds only the droplets that were retained, with the indices of `retained`.
    peel_graph: PeelGraph,
    retained: Vec<Option<PendingDroplet<Payload>>>,
    ripple: VecDeque<DropletIndex>,
    encoder: Option<SliceEncoder>,
    search: Search,
    spill_storage: Option<Arc<dyn SpillStorage>>,
    /// The symbols and retained droplets that are in memory, and their limit.
    resident_count: usize,
    max_resident_count: usize,
    failure: Option<io::Error>,
}

impl Decoder {
    /// Creates a decoder with no known symbols. `pool` supplies its buffers.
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
            spill_storage: None,
            resident_count: 0,
            max_resident_count: usize::MAX,
            failure: None,
        }
    }

    /// Keeps at most `max_resident_count` payloads in memory, and the others in `storage`. Retained droplets
    /// leave memory before symbols do.
    pub fn set_spill_storage(&mut self, storage: Arc<dyn SpillStorage>, max_resident_count: usize) {
        (self.spill_storage, self.max_resident_count) = (Some(storage), max_resident_count);
    }

    /// Returns the first error of the spill storage. The events up to it are valid; later calls do nothing.
    pub fn get_failure(&self) -> Option<&io::Error> {
        self.failure.as_ref()
    }

    /// Feeds `encoder` the known symbols, and from now on each new one while it is still in cache.
    pub fn set_encoder(&mut self, mut encoder: SliceEncoder) {
        self.run_step(|decoder, _| {
            for symbol in decoder.symbols.iter().flatten() {
                encoder.add_symbol(&symbol.load_symbol(&decoder.pool)?);
            }
            Ok(())
        });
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
        let neighbors = self.graph.get_neighbors(id);
        self.run_step(|decoder, events| {
            if neighbors.iter().filter(|&&symbol| !decoder.peel_graph.is_known(symbol)).nth(1).is_none() {
                return decoder.check_droplet(PendingDroplet { id, source, payload, neighbors }, events);
            }
            decoder.peel_graph.add_droplet(&neighbors);
            decoder.retained.push(Some(PendingDroplet {
                id,
                source,
                payload: Payload::Resident(payload),
                neighbors,
            }));
            decoder.resident_count += 1;
            events.push(DecodeEvent::Retained { droplet: id, source });
            decoder.spill_droplet()
        })
    }

    /// Like [`add_droplet`](Self::add_droplet) for a copy of `payload`. If the droplet resolves a
    /// symbol, the copy is made in the same pass as the XOR.
    pub fn add_droplet_copy(&mut self, id: DropletId, source: SourceId, payload: &[u8]) -> Vec<DecodeEvent> {
        let neighbors = self.graph.get_neighbors(id);
        let mut unknown = neighbors.iter().filter(|&&symbol| !self.peel_graph.is_known(symbol));
        let is_single_pass =
            self.can_reduce_in_one_pass(&neighbors) && payload.len() == self.verifier.get_symbol_bytes();
        let (true, Some(&index), None) = (is_single_pass, unknown.next(), unknown.next()) else {
            return self.add_droplet(id, source, self.pool.take_copy(payload));
        };
        self.search.record_delivery(source);
        let droplet = PendingDroplet { id, source, payload: self.pool.take(payload.len()), neighbors };
        self.run_step(|decoder, events| decoder.check_singleton(index, droplet, Some(payload), events))
    }

    /// Adds a symbol obtained elsewhere, such as from raw bodies or a cache. The events cover the retained
    /// droplets that it made verifiable, not `symbol` itself.
    pub fn add_symbol(&mut self, symbol: VerifiedSymbol) -> Vec<DecodeEvent> {
        self.run_step(|decoder, _| decoder.insert_symbol(symbol))
    }

    /// Returns the symbol `index` if it is known and in memory, as all are without a spill storage.
    pub fn get_symbol(&self, index: SymbolIndex) -> Option<&VerifiedSymbol> {
        self.get_known_symbol(index)?.get_resident()
    }

    /// Returns the symbol `index` if it is known.
    pub fn get_known_symbol(&self, index: SymbolIndex) -> Option<&KnownSymbol> {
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

    /// Returns the payload of a retained droplet `id` whose source passes `is_accepted`, if it is unchanged and in memory.
    pub fn find_retained_payload(
        &self,
        id: DropletId,
        is_accepted: impl Fn(SourceId) -> bool,
    ) -> Option<&[u8]> {
        let droplet =
            self.retained.iter().flatten().find(|droplet| droplet.id == id && is_accepted(droplet.source))?;
        match &droplet.payload {
            Payload::Resident(buffer) if droplet.neighbors == self.graph.get_neighbors(id) => Some(buffer),
            _ => None,
        }
    }

    /// Runs `step` and peels, unless the decoder has failed. Returns the events.
    fn run_step(
        &mut self,
        step: impl FnOnce(&mut Self, &mut Vec<DecodeEvent>) -> io::Result<()>,
    ) -> Vec<DecodeEvent> {
        let mut events = Vec::new();
        if self.failure.is_none() {
            self.failure = step(self, &mut events).and_then(|()| self.peel_ripple(&mut events)).err();
        }
        events
    }

    /// Judges a droplet that has at most one unknown neighbor.
    fn check_droplet(
        &mut self,
        mut droplet: PendingDroplet,
        events: &mut Vec<DecodeEvent>,
    ) -> io::Result<()> {
        let unknown = droplet.neighbors.iter().copied().find(|&symbol| !self.peel_graph.is_known(symbol));
        if unknown.is_none() || !self.can_reduce_in_one_pass(&droplet.neighbors) {
            reduce_payload(&mut droplet.payload, &mut droplet.neighbors, &self.symbols, &self.pool)?;
        }
        let (id, source) = (droplet.id, droplet.source);
        match unknown {
            Some(index) => self.check_singleton(index, droplet, None, events)?,
            None if is_zero(&droplet.payload) => events.push(DecodeEvent::Redundant { droplet: id, source }),
            None => events.push(self.reject_droplet(id, source)),
        }
        Ok(())
    }

    fn can_reduce_in_one_pass(&self, neighbors: &[SymbolIndex]) -> bool {
        neighbors.len() <= GROUP_SIZE
            && neighbors
                .iter()
                .all(|&index| !self.peel_graph.is_known(index) || self.get_symbol(index).is_some())
    }

    /// Judges a droplet whose only unknown neighbor is `index`. Its bytes are `original`, if that is given.
    fn check_singleton(
        &mut self,
        index: SymbolIndex,
        droplet: PendingDroplet,
        original: Option<&[u8]>,
        events: &mut Vec<DecodeEvent>,
    ) -> io::Result<()> {
        let (id, source) = (droplet.id, droplet.source);
        events.push(match self.resolve_symbol(index, droplet, original) {
            Some(symbol) => {
                self.insert_symbol(symbol)?;
                DecodeEvent::Resolved { symbol: index, origin: Some((id, source)) }
            }
            None => self.reject_droplet(id, source),
        });
        Ok(())
    }

    /// Reduces `droplet` to the symbol `index`, and verifies it.
    fn resolve_symbol(
        &self,
        index: SymbolIndex,
        droplet: PendingDroplet,
        original: Option<&[u8]>,
    ) -> Option<VerifiedSymbol> {
        let PendingDroplet { mut payload, neighbors, .. } = droplet;
        let mut sources: SmallVec<[&[u8]; GROUP_SIZE]> = neighbors
            .iter()
            .filter_map(|&neighbor| Some(&self.symbols[usize::from(neighbor)].as_ref()?.get_resident()?[..]))
            .collect();
        match original {
            Some(original) => {
                sources.push(original);
                write_xor(&mut payload, &sources);
            }
            None => xor_into(&mut payload, &sources),
        }
        VerifiedSymbol::verify(&*self.verifier, index, payload).ok()
    }

    fn reject_droplet(&mut self, droplet: DropletId, source: SourceId) -> DecodeEvent {
        self.search.record_lie(source);
        DecodeEvent::Rejected { droplet, source }
    }

    fn insert_symbol(&mut self, symbol: VerifiedSymbol) -> io::Result<()> {
        let index = symbol.get_index();
        if self.peel_graph.is_known(index) {
            return Ok(());
        }
        if let Some(encoder) = &mut self.encoder {
            encoder.add_symbol(&symbol);
        }
        self.resident_count += 1;
        self.spill_droplet()?;
        self.symbols[usize::from(index)] = Some(match self.get_overflow_storage() {
            Some(storage) => {
                self.resident_count -= 1;
                KnownSymbol::spill_symbol(&symbol, storage)?
            }
            None => symbol.into(),
        });
        self.peel_graph.mark_known(index, |droplet| self.ripple.push_back(droplet));
        Ok(())
    }

    /// Returns the spill storage if too many payloads are in memory.
    fn get_overflow_storage(&self) -> Option<Arc<dyn SpillStorage>> {
        self.spill_storage.as_ref().filter(|_| self.resident_count > self.max_resident_count).cloned()
    }

    /// Spills the newest resident droplet if too many payloads are in memory.
    fn spill_droplet(&mut self) -> io::Result<()> {
        let Some(storage) = self.get_overflow_storage() else { return Ok(()) };
        for droplet in self.retained.iter_mut().rev().flatten() {
            if let Payload::Resident(buffer) = &droplet.payload {
                droplet.payload = Payload::Spilled(storage.write_payload(buffer)?);
                self.resident_count -= 1;
                break;
            }
        }
        Ok(())
    }

    fn peel_ripple(&mut self, events: &mut Vec<DecodeEvent>) -> io::Result<()> {
        while let Some(index) = self.ripple.pop_front() {
            if let Some(PendingDroplet { id, source, payload, neighbors }) =
                self.retained[index as usize].take()
            {
                self.resident_count -= usize::from(matches!(payload, Payload::Resident(_)));
                let payload = payload.into_buffer(&self.pool)?;
                self.check_droplet(PendingDroplet { id, source, payload, neighbors }, events)?;
            }
        }
        Ok(())
    }
}
