//! Computes droplets from the verified symbols of an epoch.

use crate::bulk::encode_striped;
use crate::xor::xor_into;
use crate::{
    Buffer, BufferPool, DropletGraph, DropletId, DropletIndex, PeelGraph, SymbolIndex, VerifiedDroplet,
    VerifiedSymbol,
};
use smallvec::SmallVec;

/// Up to this many droplets (4 slices) are accumulated as the symbols pass. With more, the accumulators
/// no longer stay in cache, and one striped pass over the whole epoch is faster.
pub const MAX_STREAMED_DROPLETS: usize = 48;

/// [`SliceEncoder::finish`] was called before every needed symbol was added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("droplet ({droplet}) cannot be encoded: {missing_count} of its symbols were not added")]
pub struct MissingSymbolsError {
    /// The first incomplete droplet.
    pub droplet: DropletId,
    /// The number of its neighbors that are missing.
    pub missing_count: usize,
}

enum Strategy {
    /// One accumulator per droplet, allocated with its first symbol.
    Streamed(Vec<Option<Buffer>>),
    /// The symbols by index, retained until `finish`.
    Bulk(Vec<Option<VerifiedSymbol>>),
}

/// Encodes any list of droplets of one epoch from symbols in any order.
///
/// For up to 48 droplets it holds only the droplets. For more it also holds the symbols, and does all
/// the work in [`finish`](Self::finish).
pub struct SliceEncoder {
    droplets: Vec<DropletId>,
    graph: PeelGraph,
    pool: BufferPool,
    strategy: Strategy,
}

impl SliceEncoder {
    /// Creates an encoder for `droplets`, whose payloads come from `pool`.
    pub fn new(
        graph: &DropletGraph,
        droplets: impl IntoIterator<Item = DropletId>,
        pool: &BufferPool,
    ) -> Self {
        let droplets: Vec<DropletId> = droplets.into_iter().collect();
        let mut peel_graph = PeelGraph::new(graph.get_symbol_count());
        for &droplet in &droplets {
            peel_graph.add_droplet(&graph.get_neighbors(droplet));
        }
        let strategy = if droplets.len() <= MAX_STREAMED_DROPLETS {
            Strategy::Streamed(droplets.iter().map(|_| None).collect())
        } else {
            Strategy::Bulk(vec![None; graph.get_symbol_count().into()])
        };
        Self { droplets, graph: peel_graph, pool: pool.clone(), strategy }
    }

    /// Adds a symbol of the epoch. A repeated symbol is ignored.
    pub fn add_symbol(&mut self, symbol: &VerifiedSymbol) {
        for accumulator in self.list_accumulators(symbol.get_index(), symbol.len()) {
            xor_into(accumulator, &[symbol]);
        }
        self.record_symbol(symbol);
    }

    /// Returns the buffers into which the symbol `index` must be XORed before [`record_symbol`](Self::record_symbol).
    fn list_accumulators(&mut self, index: SymbolIndex, symbol_bytes: usize) -> SmallVec<[&mut [u8]; 4]> {
        let Strategy::Streamed(accumulators) = &mut self.strategy else { return SmallVec::new() };
        let droplets = if self.graph.is_known(index) { &[] } else { self.graph.get_droplets_with(index) };
        let take_zeroed = || {
            let mut buffer = self.pool.take(symbol_bytes);
            buffer.fill(0);
            buffer
        };
        ((0..).zip(accumulators).filter(|(droplet, _)| droplets.contains(droplet)))
            .map(|(_, accumulator)| &mut accumulator.get_or_insert_with(take_zeroed)[..])
            .collect()
    }

    fn record_symbol(&mut self, symbol: &VerifiedSymbol) {
        self.graph.mark_known(symbol.get_index(), |_| {});
        if let Strategy::Bulk(symbols) = &mut self.strategy {
            symbols[usize::from(symbol.get_index())] = Some(symbol.clone());
        }
    }

    /// Returns the droplets in the order given to [`new`](Self::new). Only their neighbors must have been added.
    pub fn finish(self) -> Result<Vec<VerifiedDroplet>, MissingSymbolsError> {
        for (index, &droplet) in (0..).zip(&self.droplets) {
            let missing_count = self.graph.get_unknown_degree(index);
            if missing_count > 0 {
                return Err(MissingSymbolsError { droplet, missing_count });
            }
        }
        let payloads: Vec<Buffer> = match self.strategy {
            Strategy::Streamed(accumulators) => {
                accumulators.into_iter().map(|payload| payload.expect("a droplet has a neighbor")).collect()
            }
            Strategy::Bulk(symbols) => {
                let symbol_bytes = symbols.iter().flatten().next().expect("a droplet has a neighbor").len();
                let zeros = vec![0; symbol_bytes];
                let sources: Vec<&[u8]> =
                    symbols.iter().map(|symbol| symbol.as_deref().unwrap_or(&zeros)).collect();
                let rows: Vec<_> = (0..self.droplets.len() as DropletIndex)
                    .map(|index| self.graph.get_neighbors(index))
                    .collect();
                let mut payloads: Vec<Buffer> = rows.iter().map(|_| self.pool.take(symbol_bytes)).collect();
                encode_striped(&sources, &rows, &mut payloads);
                payloads
            }
        };
        Ok(self
            .droplets
            .into_iter()
            .zip(payloads)
            .map(|(id, payload)| VerifiedDroplet::new(id, payload))
            .collect())
    }
}
