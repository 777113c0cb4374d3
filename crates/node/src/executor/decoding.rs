//! The open decoders, each pinned to one worker so that its jobs keep their order and its cache stays warm.

use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::available_parallelism;

use bytes::{BufMut, Bytes};
use cistern_code::{
    Buffer, BufferPool, DecodeEvent, Decoder, DropletId, EpochLayout, KnownSymbol, Offer, SliceEncoder,
    SliceId, SolveResult, SourceId, SymbolBuilder, SymbolIndex, VerifiedDroplet, VerifiedSymbol,
};
use cistern_ledger::VerifiedBody;
use cistern_protocol::memory::get_max_unverified_count;
use cistern_protocol::{ConnectionId, OpenedDecoder, Sample};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::context::{Context, HostError};
use super::output::OutputPiece;
use super::pool::DropletProofs;
use super::scratch::ScratchFile;
use crate::encoding::compare_samples;
use crate::worker::{MAX_DECODER_THREAD_COUNT, Worker};

/// With two, a long `solve` does not stop every epoch.
const MIN_WORKER_COUNT: usize = 2;

/// The payloads beyond one for each symbol that a decoder holds in memory.
const EXTRA_RESIDENT_COUNT: usize = 8;

/// The open decoders of one worker, by epoch.
pub(super) type DecoderTable = FxHashMap<u64, EpochDecoder>;

pub(super) struct DecodeWorkers(Vec<(Worker, Arc<Mutex<DecoderTable>>)>);

impl DecodeWorkers {
    pub(super) fn new() -> Self {
        let core_count = available_parallelism().map_or(1, NonZeroUsize::get);
        let worker_count = core_count.clamp(MIN_WORKER_COUNT, MAX_DECODER_THREAD_COUNT);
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
    scratch: Arc<ScratchFile>,
    /// Keeps the decoder within the size of its epoch, which is the memory that the protocol reserves.
    max_resident_count: usize,
    pub(super) proofs: DropletProofs,
}

impl EpochDecoder {
    pub(super) fn open(
        context: &Context,
        epoch: u64,
        slice: Option<SliceId>,
        is_on_disk: bool,
    ) -> Result<Self, HostError> {
        let layout = context.load_layout(epoch)?;
        let (symbol_count, symbol_bytes) =
            (usize::from(layout.get_symbol_count()), layout.get_symbol_bytes());
        let is_oversized = (symbol_count * symbol_bytes) as u64 > context.options.decode_budget_bytes;
        let max_resident_count =
            if is_oversized || is_on_disk { 0 } else { symbol_count + EXTRA_RESIDENT_COUNT };
        let scratch = Arc::new(ScratchFile::new(
            context.options.scratch_directory.clone(),
            symbol_bytes,
            context.store.get_pending_calls().clone(),
        ));
        scratch.check_space(symbol_count.saturating_sub(max_resident_count)).map_err(HostError::Scratch)?;
        // The partition holds only this epoch, so that an output pipe can take whole slabs by reference.
        let pool = context.pool.select_partition(epoch);
        let mut decoder = Decoder::new(layout.get_graph().clone(), layout.clone(), &pool);
        decoder.set_spill_storage(scratch.clone(), max_resident_count);
        if let Some(slice) = slice {
            decoder.set_encoder(SliceEncoder::new(
                layout.get_graph(),
                DropletId::list_slice(slice),
                &context.pool,
            ));
        }
        Ok(Self { layout, decoder, slice, scratch, max_resident_count, proofs: DropletProofs::default() })
    }

    /// Adds the unknown symbols that the stored raw bodies fill. `events` are valid after a failure too.
    pub(super) fn add_raw_symbols(
        &mut self,
        context: &Context,
        epoch: u64,
        events: &mut Vec<DecodeEvent>,
    ) -> Result<(), HostError> {
        let (layout, raw_heights) = (self.layout.clone(), context.store.get_raw_heights());
        let mut builder = SymbolBuilder::new(layout.clone(), &context.pool.select_partition(epoch));
        let mut next_height = 0;
        for index in 0..layout.get_symbol_count() {
            if self.get_symbol(index).is_some()
                || !layout.is_symbol_filled(index, |height| raw_heights.contains(&height))
            {
                continue;
            }
            for height in layout.iter_symbol_heights(index).filter(move |&height| height >= next_height) {
                builder.add_body(height, context.read_exclusive_body(height)?.as_ref(), |symbol| {
                    if self.get_symbol(symbol.get_index()).is_none() {
                        events.push(DecodeEvent::Resolved { symbol: symbol.get_index(), origin: None });
                    }
                    let symbol_events = self.decoder.add_symbol(symbol);
                    // As in `add_droplet`.
                    events.extend(symbol_events.into_iter().filter(|_| layout.check_headers().is_ok()));
                })?;
                next_height = height + 1;
            }
        }
        self.check_scratch()
    }

    /// Fails if the decoder has lost a payload in its scratch file, or could not read the headers of a symbol.
    pub(super) fn check_scratch(&self) -> Result<(), HostError> {
        self.layout.check_headers()?;
        let failure = self.decoder.get_failure().map(|error| io::Error::new(error.kind(), error.to_string()));
        failure.map_or(Ok(()), |error| Err(HostError::Scratch(error)))
    }

    pub(super) fn describe_state(&self) -> OpenedDecoder {
        let symbols = 0..self.layout.get_symbol_count();
        OpenedDecoder {
            symbol_bytes: self.layout.get_symbol_bytes() as u64,
            known_symbols: symbols.filter(|&index| self.get_symbol(index).is_some()).collect(),
        }
    }

    pub(super) fn get_symbol(&self, index: SymbolIndex) -> Option<&KnownSymbol> {
        self.decoder.get_known_symbol(index)
    }

    pub(super) fn find_pooled_droplet(&self, droplet: DropletId) -> Option<cistern_code::ProvenDroplet<'_>> {
        self.proofs.find_droplet(&self.decoder, droplet)
    }

    /// Returns whether every body is verified and no slice write will record that.
    pub(super) fn needs_verified_mark(&self) -> bool {
        self.slice.is_none() && self.decoder.is_complete()
    }

    pub(super) fn add_droplet(
        &mut self,
        droplet: DropletId,
        source: SourceId,
        payload: &[u8],
    ) -> Vec<DecodeEvent> {
        // Receiving straight into the partition would put its page faults on the I/O thread, which is the
        // bottleneck (`journal/fast-path.md`).
        let events = self.decoder.add_droplet_copy(droplet, source, payload);
        // Without its headers, a true symbol is refused too, and the events would blame an honest source.
        if self.layout.check_headers().is_ok() { events } else { Vec::new() }
    }

    /// Fails unless the scratch file has room for the droplets that the solver asks for.
    pub(super) fn solve(&mut self, context: &Context, offers: &[Offer]) -> Result<SolveResult, HostError> {
        let result = self.decoder.solve_until(offers, &|| context.is_stopping.load(Ordering::Relaxed));
        self.check_scratch()?;
        let symbol_count = usize::from(self.layout.get_symbol_count());
        let droplet_count = self.decoder.get_retained_count() + result.needed.len();
        // The protocol requests none of these, and closes the decoder.
        if droplet_count > get_max_unverified_count(self.layout.get_symbol_count()) {
            return Ok(result);
        }
        let payload_count = droplet_count + symbol_count - self.decoder.get_unknown_count();
        self.scratch
            .check_space(payload_count.saturating_sub(self.max_resident_count))
            .map_err(HostError::Scratch)?;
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
        let symbols = indices.filter_map(|index| Some((index, self.get_symbol(index)?.clone()))).collect();
        DecodedSymbols { layout: self.layout.clone(), symbols, last_symbol: Mutex::default() }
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
    symbols: FxHashMap<SymbolIndex, KnownSymbol>,
    /// Lets consecutive small bodies share one read of a spilled symbol.
    last_symbol: Mutex<Option<VerifiedSymbol>>,
}

impl DecodedSymbols {
    pub(super) fn new(
        layout: Arc<EpochLayout>,
        symbols: impl Iterator<Item = (SymbolIndex, KnownSymbol)>,
    ) -> Self {
        Self { layout, symbols: symbols.collect(), last_symbol: Mutex::default() }
    }

    fn load_symbol(&self, symbol: &KnownSymbol, pool: &BufferPool) -> Result<VerifiedSymbol, HostError> {
        let height = self.layout.get_heights().start;
        symbol.load_symbol(pool).map_err(|cause| HostError::LostSymbol { height, cause })
    }

    pub(super) fn encode_droplets(
        &self,
        droplets: impl IntoIterator<Item = DropletId>,
        pool: &BufferPool,
    ) -> Result<Vec<VerifiedDroplet>, HostError> {
        let mut encoder = SliceEncoder::new(self.layout.get_graph(), droplets, pool);
        for symbol in self.symbols.values() {
            encoder.add_symbol(&self.load_symbol(symbol, pool)?);
        }
        Ok(encoder.finish()?)
    }

    /// Returns each sample's sender, and whether the sample is correct. It needs all symbols of the epoch.
    pub(super) fn check_samples(
        &self,
        context: &Context,
        samples: &[Sample],
    ) -> Result<Vec<(ConnectionId, bool)>, HostError> {
        let (_permit, pool) = (context.acquire_body_permit(), &context.pool);
        let bodies = self.layout.get_heights().map(|height| self.copy_body(height, pool));
        let read_range =
            |height, offset, output: &mut [u8]| self.copy_body_range(height, offset, output, pool);
        compare_samples(
            self.layout.clone(),
            samples,
            context.options.decode_budget_bytes,
            pool,
            bodies,
            read_range,
        )
    }

    /// Fills `output` from `offset` in the body at `height`. That range must lie within one symbol.
    fn copy_body_range(
        &self,
        height: u64,
        offset: u64,
        output: &mut [u8],
        pool: &BufferPool,
    ) -> Result<(), HostError> {
        let piece = self.layout.list_pieces(height).find(|piece| piece.body_range.contains(&offset));
        let piece = piece.ok_or(HostError::UndecodedBody { height })?;
        let mut last_symbol = self.last_symbol.lock();
        let symbol = self.load_cached_symbol(&mut last_symbol, height, piece.symbol, pool)?;
        output.copy_from_slice(
            &symbol[piece.data_range][(offset - piece.body_range.start) as usize..][..output.len()],
        );
        Ok(())
    }

    /// Returns the symbol `index`, which has a piece of the body at `height`, and leaves it in `last_symbol`.
    fn load_cached_symbol<'a>(
        &self,
        last_symbol: &'a mut Option<VerifiedSymbol>,
        height: u64,
        index: SymbolIndex,
        pool: &BufferPool,
    ) -> Result<&'a VerifiedSymbol, HostError> {
        let known = self.symbols.get(&index).ok_or(HostError::UndecodedBody { height })?;
        let symbol = match last_symbol.take().filter(|symbol| symbol.get_index() == index) {
            Some(symbol) => symbol,
            None => self.load_symbol(known, pool)?,
        };
        Ok(last_symbol.insert(symbol))
    }

    /// Stores the bodies of the epoch that are not held raw.
    pub(super) fn store_missing_bodies(&self, context: &Context) -> Result<(), HostError> {
        for heights in context.store.get_raw_heights().gaps(&self.layout.get_heights()) {
            for height in heights {
                let header = self.layout.load_header(height)?;
                let _permit = context.acquire_body_permit();
                let bytes = Bytes::from_owner(self.copy_body(header.height, &context.pool)?);
                let body = VerifiedBody::verify(&*context.genesis.ledger, &header, bytes);
                context
                    .store
                    .write_body(&body.map_err(|_| HostError::UndecodedBody { height: header.height })?)?;
            }
        }
        Ok(())
    }

    /// Returns a copy of the body at `height`. Only one spilled symbol is in memory at a time.
    pub(super) fn copy_body(&self, height: u64, pool: &BufferPool) -> Result<Buffer, HostError> {
        let pieces = self.iter_body_pieces(height, false, pool)?;
        let mut body = pool.take(self.get_body_length(height));
        let mut unwritten = &mut body[..];
        for piece in pieces {
            unwritten.put_slice(&piece?.bytes);
        }
        Ok(body)
    }

    /// Returns the length of the body at `height`, or 0 if it is in another epoch.
    pub(super) fn get_body_length(&self, height: u64) -> usize {
        if self.layout.get_heights().contains(&height) {
            self.layout.get_body_length(height) as usize
        } else {
            0
        }
    }

    /// Returns the body at `height` in pieces that share the memory of the symbols.
    pub(super) fn iter_body_pieces(
        &self,
        height: u64,
        can_splice: bool,
        pool: &BufferPool,
    ) -> Result<impl Iterator<Item = Result<OutputPiece, HostError>>, HostError> {
        if !self.layout.get_heights().contains(&height) {
            return Err(HostError::UndecodedBody { height });
        }
        let mut last_symbol = self.last_symbol.lock();
        Ok(self.layout.list_pieces(height).map(move |piece| {
            let symbol = self.load_cached_symbol(&mut last_symbol, height, piece.symbol, pool)?;
            Ok(OutputPiece::from_symbol(symbol, piece.data_range, can_splice))
        }))
    }
}
