//! The open decoders, each pinned to one worker so that its jobs keep their order and its cache stays warm.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::thread::available_parallelism;

use cistern_code::{
    Buffer, BufferPool, DecodeEvent, Decoder, DropletId, EpochLayout, Offer, SliceEncoder, SliceId,
    SolveResult, SourceId, SymbolBuilder, SymbolIndex, VerifiedDroplet, VerifiedSymbol,
};
use cistern_protocol::OpenedDecoder;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::context::{Context, HostError};
use super::output::OutputPiece;
use super::scratch::ScratchSpace;
use super::worker::Worker;

/// With two, a long `solve` does not stop every epoch. Four decode faster than one I/O thread receives.
const WORKER_COUNT_LIMITS: (usize, usize) = (2, 4);

/// The open decoders of one worker, by epoch.
pub(super) type DecoderTable = FxHashMap<u64, EpochDecoder>;

pub(super) struct DecodeWorkers(Vec<(Worker, Arc<Mutex<DecoderTable>>)>);

impl DecodeWorkers {
    pub(super) fn new() -> Self {
        let core_count = available_parallelism().map_or(1, NonZeroUsize::get);
        let worker_count = core_count.clamp(WORKER_COUNT_LIMITS.0, WORKER_COUNT_LIMITS.1);
        Self((0..worker_count).map(|_| (Worker::new("decode", 1), Arc::default())).collect())
    }

    /// Runs `task` on the worker that has the decoder of `epoch`.
    pub(super) fn spawn_task(
        &self,
        context: &Arc<Context>,
        epoch: u64,
        task: impl FnOnce(&Arc<Context>, &mut DecoderTable) + Send + 'static,
    ) {
        let (worker, table) = &self.0[(epoch % self.0.len() as u64) as usize];
        let table = Arc::clone(table);
        context.spawn_task(worker, move |context| task(context, &mut table.lock()));
    }

    pub(super) fn join(&self) {
        self.0.iter().for_each(|(worker, _)| worker.join());
    }
}

pub(super) struct EpochDecoder {
    layout: Arc<EpochLayout>,
    decoder: Decoder,
    /// The slice of the encoder that `decoder` feeds.
    slice: Option<SliceId>,
    scratch: ScratchSpace,
}

impl EpochDecoder {
    pub(super) fn open(context: &Context, epoch: u64, slice: Option<SliceId>) -> Result<Self, HostError> {
        let layout = context.load_layout(epoch)?;
        let scratch = ScratchSpace::new(context, epoch, &layout)?;
        let mut decoder = Decoder::new(layout.get_graph().clone(), layout.clone(), &context.pool);
        if let Some(slice) = slice {
            decoder.set_encoder(SliceEncoder::new(
                layout.get_graph(),
                DropletId::list_slice(slice),
                &context.pool,
            ));
        }
        Ok(Self { layout, decoder, slice, scratch })
    }

    /// Adds the symbols that the stored raw bodies fill.
    pub(super) fn add_raw_symbols(&mut self, context: &Context, epoch: u64) -> Result<(), HostError> {
        let epoch_pool = context.pool.select_partition(epoch);
        let mut builder =
            SymbolBuilder::new(self.layout.clone(), self.scratch.select_symbol_pool(&epoch_pool));
        let raw_heights = context.store.get_raw_heights();
        for height in self.layout.get_heights().filter(|height| raw_heights.contains(height)) {
            builder.add_body(height, &context.read_body(height)?, |symbol| {
                _ = self.decoder.add_symbol(symbol)
            })?;
        }
        Ok(())
    }

    pub(super) fn describe_state(&self) -> OpenedDecoder {
        let symbols = 0..self.layout.get_symbol_count();
        OpenedDecoder {
            symbol_bytes: self.layout.get_symbol_bytes() as u64,
            known_symbols: symbols.filter(|&index| self.decoder.get_symbol(index).is_some()).collect(),
        }
    }

    pub(super) fn get_symbol(&self, index: SymbolIndex) -> Option<&VerifiedSymbol> {
        self.decoder.get_symbol(index)
    }

    /// Returns whether every body is verified and no slice write will record that.
    pub(super) fn needs_verified_mark(&self) -> bool {
        self.slice.is_none() && self.decoder.is_complete()
    }

    pub(super) fn add_droplet(
        &mut self,
        droplet: DropletId,
        source: SourceId,
        payload: Buffer,
    ) -> Vec<DecodeEvent> {
        let known_count = usize::from(self.layout.get_symbol_count()) - self.decoder.get_unknown_count();
        let pool = self.scratch.select_payload_pool(known_count + self.decoder.get_retained_count());
        self.decoder.add_droplet_copy(droplet, source, &payload, pool)
    }

    /// Fails unless the scratch file has room for every droplet that the solver may ask for.
    pub(super) fn solve(&mut self, offers: &[Offer]) -> Result<SolveResult, HostError> {
        self.decoder.set_pool(self.scratch.open_pool()?);
        let result = self.decoder.solve(offers);
        self.scratch.check_capacity(self.decoder.get_retained_count() + result.needed.len())?;
        Ok(result)
    }

    /// Takes the droplets that were accumulated during decoding. After a redraw of the slice id or a
    /// failed write there are none, and the symbols must be encoded again.
    pub(super) fn take_slice(&mut self, slice: SliceId) -> SliceSource {
        match self.decoder.take_encoder().filter(|_| self.slice == Some(slice)) {
            Some(encoder) => SliceSource::Encoder(Box::new(encoder)),
            None => SliceSource::Symbols(self.share_all_symbols()),
        }
    }

    pub(super) fn share_all_symbols(&self) -> DecodedSymbols {
        self.share_symbols(0..self.layout.get_symbol_count())
    }

    /// Shares the known symbols that hold the bodies of `heights` with another thread.
    pub(super) fn share_bodies(&self, heights: &Range<u64>) -> DecodedSymbols {
        let epoch_heights = self.layout.get_heights();
        let get_symbols = |height: u64| {
            self.layout.get_symbol_range(height.clamp(epoch_heights.start, epoch_heights.end - 1))
        };
        let symbol_range = get_symbols(heights.start).start..get_symbols(heights.end.saturating_sub(1)).end;
        // The range of an empty body is empty, and starts at the symbol that the body before it may end in.
        self.share_symbols(
            symbol_range.start..self.layout.get_symbol_count().min(symbol_range.end.saturating_add(1)),
        )
    }

    fn share_symbols(&self, indices: Range<SymbolIndex>) -> DecodedSymbols {
        let symbols =
            indices.filter_map(|index| Some((index, self.decoder.get_symbol(index)?.clone()))).collect();
        DecodedSymbols { layout: self.layout.clone(), symbols }
    }
}

/// What a slice is finished from, off the decode worker.
pub(super) enum SliceSource {
    Encoder(Box<SliceEncoder>),
    Symbols(DecodedSymbols),
}

impl SliceSource {
    pub(super) fn encode_slice(
        self,
        slice: SliceId,
        pool: &BufferPool,
    ) -> Result<Vec<VerifiedDroplet>, HostError> {
        match self {
            Self::Encoder(encoder) => Ok(encoder.finish()?),
            Self::Symbols(decoded) => decoded.encode_droplets(DropletId::list_slice(slice), pool),
        }
    }
}

/// Verified symbols of one epoch, which stay valid after its decoder is closed.
pub(super) struct DecodedSymbols {
    layout: Arc<EpochLayout>,
    symbols: FxHashMap<SymbolIndex, VerifiedSymbol>,
}

impl DecodedSymbols {
    pub(super) fn new(layout: Arc<EpochLayout>, symbols: impl Iterator<Item = VerifiedSymbol>) -> Self {
        Self { layout, symbols: symbols.map(|symbol| (symbol.get_index(), symbol)).collect() }
    }

    pub(super) fn encode_droplets(
        &self,
        droplets: impl IntoIterator<Item = DropletId>,
        pool: &BufferPool,
    ) -> Result<Vec<VerifiedDroplet>, HostError> {
        let mut encoder = SliceEncoder::new(self.layout.get_graph(), droplets, pool);
        self.symbols.values().for_each(|symbol| encoder.add_symbol(symbol));
        Ok(encoder.finish()?)
    }

    /// Returns the body at `height` in pieces that share the memory of the symbols.
    pub(super) fn get_body_pieces(
        &self,
        height: u64,
        can_splice: bool,
    ) -> Result<Vec<OutputPiece>, HostError> {
        let pieces = self.layout.get_heights().contains(&height).then(|| {
            (self.layout.list_pieces(height))
                .map(|piece| {
                    let symbol = self.symbols.get(&piece.symbol)?;
                    Some(OutputPiece::from_symbol(symbol, piece.data_range, can_splice))
                })
                .collect()
        });
        pieces.flatten().ok_or(HostError::UndecodedBody { height })
    }
}
