//! The cache of verified symbols that historic reads are delivered from. The protocol decides what it holds.

use std::ops::Range;
use std::sync::{Arc, Weak};

use cistern_code::{Buffer, DropletId, EpochLayout, KnownSymbol, SymbolIndex, VerifiedSymbol, xor_into};
use cistern_protocol::{ReadJob, ReadOutcome, ReadStep, SymbolMap};
use rustc_hash::FxHashMap;

use super::context::{Context, HostError};
use super::decoding::DecodedSymbols;
use super::scratch::ScratchFile;

struct CachedEpoch {
    layout: Arc<EpochLayout>,
    symbols: FxHashMap<SymbolIndex, KnownSymbol>,
    /// The spilled symbols keep it open.
    scratch: Weak<ScratchFile>,
}

impl CachedEpoch {
    /// A symbol that cannot be written stays in memory, since a node with a full disk must still audit.
    fn spill_symbol(&mut self, context: &Context, index: SymbolIndex) {
        let Some(symbol) = self.symbols.get(&index).and_then(KnownSymbol::get_resident) else { return };
        let scratch = self.scratch.upgrade().unwrap_or_else(|| {
            Arc::new(ScratchFile::new(
                context.options.scratch_directory.clone(),
                self.layout.get_symbol_bytes(),
                context.store.get_pending_calls().clone(),
            ))
        });
        self.scratch = Arc::downgrade(&scratch);
        match KnownSymbol::spill_symbol(symbol, scratch) {
            Ok(spilled) => _ = self.symbols.insert(index, spilled),
            Err(error) => tracing::debug!(%error, index, "an audited symbol stays in memory"),
        }
    }
}

#[derive(Default)]
pub(super) struct SymbolCache(FxHashMap<u64, CachedEpoch>);

impl SymbolCache {
    pub(super) fn run_job(&mut self, context: &Context, job: ReadJob) -> Option<ReadOutcome> {
        match job {
            ReadJob::Open(epoch) => Some(ReadOutcome::Opened {
                epoch,
                result: context.finish_job(self.open_epoch(context, epoch)),
            }),
            ReadJob::Resolve { step, payload } => {
                let result = context.finish_job(self.resolve_symbol(context, step, payload));
                Some(ReadOutcome::Resolved { step, result })
            }
            ReadJob::Spill { epoch, symbol } => {
                self.0.get_mut(&epoch)?.spill_symbol(context, symbol);
                None
            }
            ReadJob::Evict { epoch, symbol } => {
                self.0.get_mut(&epoch)?.symbols.remove(&symbol);
                None
            }
            ReadJob::Close(epoch) => {
                self.0.remove(&epoch);
                None
            }
        }
    }

    /// Shares the symbols that hold the bodies of `heights` with another thread.
    pub(super) fn share_bodies(&self, epoch: u64, heights: Range<u64>) -> Result<DecodedSymbols, HostError> {
        self.share_symbols(epoch, |layout| {
            heights.flat_map(|height| layout.get_symbol_range(height)).collect()
        })
    }

    /// Shares the symbols that `droplets` contain with another thread.
    pub(super) fn share_neighbors(
        &self,
        epoch: u64,
        droplets: &[DropletId],
    ) -> Result<DecodedSymbols, HostError> {
        self.share_symbols(epoch, |layout| {
            droplets.iter().flat_map(|&droplet| layout.get_graph().get_neighbors(droplet)).collect()
        })
    }

    fn share_symbols(
        &self,
        epoch: u64,
        list_indices: impl FnOnce(&EpochLayout) -> Vec<SymbolIndex>,
    ) -> Result<DecodedSymbols, HostError> {
        let CachedEpoch { layout, symbols, .. } =
            self.0.get(&epoch).ok_or(HostError::MissingDecoder { epoch })?;
        let indices = list_indices(layout).into_iter();
        Ok(DecodedSymbols::new(
            layout.clone(),
            indices.filter_map(|index| Some((index, symbols.get(&index)?.clone()))),
        ))
    }

    fn open_epoch(&mut self, context: &Context, epoch: u64) -> Result<SymbolMap, HostError> {
        let layout = context.load_layout(epoch)?;
        let map = SymbolMap::new(&layout);
        self.0.insert(epoch, CachedEpoch { layout, symbols: FxHashMap::default(), scratch: Weak::new() });
        Ok(map)
    }

    /// Returns whether the droplet is correct. Data that this host lacks is an error, and never blames a peer.
    fn resolve_symbol(
        &mut self,
        context: &Context,
        ReadStep { epoch, droplet, symbol, source }: ReadStep,
        payload: Option<Buffer>,
    ) -> Result<bool, HostError> {
        let CachedEpoch { layout, symbols, .. } =
            self.0.get_mut(&epoch).ok_or(HostError::MissingDecoder { epoch })?;
        let missing_input = || HostError::MissingReadInput { epoch, droplet };
        let mut payload = match payload {
            Some(payload) => payload,
            None => context.store.read_droplet(epoch, droplet, &context.pool)?.ok_or_else(missing_input)?,
        };
        if payload.len() != layout.get_symbol_bytes() {
            return Ok(false);
        }
        let neighbors =
            layout.get_graph().get_neighbors(droplet).into_iter().filter(|&index| index != symbol);
        let mut resident: Vec<&[u8]> = Vec::new();
        for index in neighbors {
            let known = symbols.get(&index).ok_or_else(missing_input)?;
            if let Some(symbol) = known.get_resident() {
                resident.push(symbol);
            } else {
                xor_into(&mut payload, &[&known.load_symbol(&context.pool).map_err(HostError::Scratch)?]);
            }
        }
        xor_into(&mut payload, &resident);
        if layout.check_headers().is_err() {
            *layout = context.load_layout(epoch)?;
        }
        let verified = VerifiedSymbol::verify(&**layout, symbol, payload);
        layout.check_headers()?;
        if verified.is_err() && source.is_none() {
            context.store.refute_key_copy(epoch)?;
        }
        Ok(verified.map(|verified| symbols.insert(symbol, verified.into())).is_ok())
    }
}
