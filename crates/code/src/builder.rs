//! Turns the raw bodies of an epoch into symbols, or into samples of droplets, one body at a time.

use crate::xor::xor_into;
use crate::{
    Buffer, BufferPool, DropletId, EpochLayout, LayoutError, PeelGraph, Piece, SymbolIndex, VerifiedSymbol,
};
use cistern_ledger::BlockId;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// A body that matches its header, with the proofs that its symbols carry.
pub struct ProvenBody<'a> {
    height: u64,
    /// The last block of the epoch.
    last_block_id: BlockId,
    body: &'a [u8],
    pieces: Vec<Piece>,
    proofs: Vec<Vec<u8>>,
}

impl<'a> ProvenBody<'a> {
    /// Verifies and proves `body` in one hashing pass. Bodies can be proven on any thread.
    pub fn new(layout: &EpochLayout, height: u64, body: &'a [u8]) -> Result<Self, LayoutError> {
        let header = layout.load_header(height)?;
        let pieces: Vec<Piece> = layout.list_pieces(height).collect();
        let ranges: Vec<Range<u64>> = pieces.iter().map(|piece| piece.body_range.clone()).collect();
        let proofs = layout.get_ledger().prove_ranges(&header, body, &ranges)?;
        Ok(Self { height, last_block_id: layout.get_last_block_id(), body, pieces, proofs })
    }

    /// Returns each symbol with the data and the proof that this body contributes, and their offsets in it.
    pub(crate) fn list_fragments(&self) -> impl Iterator<Item = (SymbolIndex, [(usize, &[u8]); 2])> {
        self.pieces.iter().zip(&self.proofs).map(|(piece, proof)| {
            let data = &self.body[piece.body_range.start as usize..piece.body_range.end as usize];
            (piece.symbol, [(piece.data_range.start, data), (piece.proof_range.start, &proof[..])])
        })
    }
}

/// Tracks which bodies of an epoch were added. Empty bodies are optional.
pub(crate) struct BodyTracker {
    layout: Arc<EpochLayout>,
    is_added: Vec<bool>,
}

impl BodyTracker {
    pub(crate) fn new(layout: Arc<EpochLayout>) -> Self {
        Self {
            is_added: layout.get_heights().map(|height| layout.get_body_length(height) == 0).collect(),
            layout,
        }
    }

    /// Returns whether `body` is new.
    pub(crate) fn insert_body(&mut self, body: &ProvenBody) -> bool {
        let block = self.layout.get_block_index(body.height);
        assert_eq!(
            self.layout.get_last_block_id(),
            body.last_block_id,
            "the body was proven against another layout"
        );
        !std::mem::replace(&mut self.is_added[block], true)
    }

    pub(crate) fn check_complete(&self) -> Result<(), LayoutError> {
        let missing = self.layout.get_heights().zip(&self.is_added).find(|(_, is_added)| !**is_added);
        missing.map_or(Ok(()), |(height, _)| Err(LayoutError::MissingBody { height }))
    }
}

/// A symbol that still lacks `missing_bytes` of data and proofs.
struct PartialSymbol {
    payload: Buffer,
    missing_bytes: usize,
}

/// Builds the symbols of an epoch from its bodies, in any order. With bodies in height order it holds at
/// most one incomplete symbol.
pub struct SymbolBuilder {
    tracker: BodyTracker,
    pool: BufferPool,
    partial_symbols: BTreeMap<SymbolIndex, PartialSymbol>,
}

impl SymbolBuilder {
    /// Creates a builder whose symbols come from `pool`.
    pub fn new(layout: Arc<EpochLayout>, pool: &BufferPool) -> Self {
        Self { tracker: BodyTracker::new(layout), pool: pool.clone(), partial_symbols: BTreeMap::new() }
    }

    /// Verifies `body` and passes each symbol that it completes to `on_symbol`. An error changes nothing.
    pub fn add_body(
        &mut self,
        height: u64,
        body: &[u8],
        on_symbol: impl FnMut(VerifiedSymbol),
    ) -> Result<(), LayoutError> {
        self.add_proven_body(&ProvenBody::new(&self.tracker.layout, height, body)?, on_symbol);
        Ok(())
    }

    /// Like [`add_body`](Self::add_body), for a body that was hashed elsewhere. A repeated body is ignored.
    pub fn add_proven_body(&mut self, body: &ProvenBody, mut on_symbol: impl FnMut(VerifiedSymbol)) {
        if !self.tracker.insert_body(body) {
            return;
        }
        for (index, fragments) in body.list_fragments() {
            let mut symbol = self.partial_symbols.remove(&index).unwrap_or_else(|| self.start_symbol(index));
            for (offset, bytes) in fragments {
                symbol.payload[offset..][..bytes.len()].copy_from_slice(bytes);
                symbol.missing_bytes -= bytes.len();
            }
            if symbol.missing_bytes == 0 {
                on_symbol(VerifiedSymbol::new(index, symbol.payload));
            } else {
                self.partial_symbols.insert(index, symbol);
            }
        }
    }

    /// Checks that every body was added, and passes the symbols after the last body byte to `on_symbol`.
    pub fn finish(self, on_symbol: impl FnMut(VerifiedSymbol)) -> Result<(), LayoutError> {
        self.tracker.check_complete()?;
        let layout = &self.tracker.layout;
        (0..layout.get_symbol_count())
            .filter(|&index| layout.get_extent(index).is_empty())
            .map(|index| VerifiedSymbol::new(index, self.start_symbol(index).payload))
            .for_each(on_symbol);
        Ok(())
    }

    fn start_symbol(&self, index: SymbolIndex) -> PartialSymbol {
        let mut payload = self.pool.take(self.tracker.layout.get_symbol_bytes());
        let padding_start = self.tracker.layout.get_padding_start(index);
        payload[padding_start..].fill(0);
        PartialSymbol { payload, missing_bytes: padding_start }
    }
}

/// Computes byte ranges of droplets from the bodies, in any order, without building symbols. A node uses it
/// to check the holders of an epoch before it prunes.
pub struct DropletSampler {
    tracker: BodyTracker,
    graph: PeelGraph,
    /// The start of each sample within its droplet, and its bytes so far.
    samples: Vec<(usize, Vec<u8>)>,
}

impl DropletSampler {
    /// Creates a sampler for the given byte range of each droplet.
    pub fn new(
        layout: Arc<EpochLayout>,
        requests: impl IntoIterator<Item = (DropletId, Range<usize>)>,
    ) -> Result<Self, LayoutError> {
        let symbol_bytes = layout.get_symbol_bytes();
        let (mut graph, mut samples) = (PeelGraph::new(layout.get_symbol_count()), Vec::new());
        for (droplet, range) in requests {
            if range.start > range.end || range.end > symbol_bytes {
                return Err(LayoutError::InvalidSample { range, symbol_bytes });
            }
            graph.add_droplet(&layout.get_graph().get_neighbors(droplet));
            samples.push((range.start, vec![0; range.len()]));
        }
        Ok(Self { tracker: BodyTracker::new(layout), graph, samples })
    }

    /// Verifies `body` and adds it to the samples. An error changes nothing; a repeated body is ignored.
    pub fn add_body(&mut self, height: u64, body: &[u8]) -> Result<(), LayoutError> {
        self.add_proven_body(&ProvenBody::new(&self.tracker.layout, height, body)?);
        Ok(())
    }

    /// Like [`add_body`](Self::add_body), for a body that was hashed elsewhere.
    pub fn add_proven_body(&mut self, body: &ProvenBody) {
        if !self.tracker.insert_body(body) {
            return;
        }
        for (symbol, fragments) in body.list_fragments() {
            for &droplet in self.graph.get_droplets_with(symbol) {
                let (sample_start, sample) = &mut self.samples[droplet as usize];
                for (offset, bytes) in fragments {
                    let (start, end) =
                        (offset.max(*sample_start), (offset + bytes.len()).min(*sample_start + sample.len()));
                    if start < end {
                        xor_into(
                            &mut sample[start - *sample_start..end - *sample_start],
                            &[&bytes[start - offset..]],
                        );
                    }
                }
            }
        }
    }

    /// Checks that every body was added, and returns the samples in request order.
    pub fn finish(self) -> Result<Vec<Vec<u8>>, LayoutError> {
        self.tracker.check_complete()?;
        Ok(self.samples.into_iter().map(|(_, sample)| sample).collect())
    }
}
