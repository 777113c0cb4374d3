//! Encodes droplets of the true ledger with the product's bulk encoder.

use std::sync::Arc;

use anyhow::Result;
use cistern_code::{
    Buffer, BufferPool, DropletId, EpochLayout, EpochSummary, ProvenBody, SliceEncoder, SymbolBuilder,
    VerifiedDroplet, VerifiedSymbol, compute_slice_hashes,
};
use cistern_ledger::{Genesis, Header};
use rayon::prelude::*;

use super::TrueChain;

/// The bound on the droplets of one pass, so that memory does not grow with the number of nodes.
const MAX_BATCH_BYTES: usize = 512 << 20;

/// The symbols of one epoch. It holds about `epoch_bytes` of memory, and twice that while it is built.
pub struct EpochEncoder<'a> {
    layout: Arc<EpochLayout>,
    symbols: Vec<VerifiedSymbol>,
    pool: &'a BufferPool,
}

impl<'a> EpochEncoder<'a> {
    /// Regenerates the bodies of `epoch` and builds its symbols.
    pub fn new(chain: &TrueChain, epoch: &EpochSummary, pool: &'a BufferPool) -> Result<Self> {
        let layout = build_layout(chain, epoch)?;
        let generate_body = |height| Ok((height, generate_body(chain, &*layout.load_header(height)?, pool)));
        let bodies: Vec<(u64, Buffer)> =
            layout.get_heights().into_par_iter().map(generate_body).collect::<Result<_>>()?;
        let proven_bodies: Vec<ProvenBody> = (bodies.par_iter())
            .map(|(height, body)| ProvenBody::new(&layout, *height, body))
            .collect::<Result<_, _>>()?;

        let mut symbols = Vec::new();
        let mut builder = SymbolBuilder::new(layout.clone(), pool);
        proven_bodies.iter().for_each(|body| builder.add_proven_body(body, |symbol| symbols.push(symbol)));
        builder.finish(|symbol| symbols.push(symbol))?;
        Ok(Self { layout, symbols, pool })
    }

    /// Returns the number of droplets to pass to one call of [`encode_droplets`](Self::encode_droplets).
    pub fn get_batch_droplet_count(&self) -> usize {
        MAX_BATCH_BYTES.div_ceil(self.layout.get_symbol_bytes())
    }

    /// Returns the slice hashes of the manifest of `epoch`, which is the one given to [`new`](Self::new).
    pub fn compute_slice_hashes(&self, genesis: &Genesis, epoch: &EpochSummary) -> Result<Vec<u8>> {
        Ok(compute_slice_hashes(genesis, epoch, &self.symbols, self.pool)?)
    }

    /// Returns the droplets in the order of `ids`.
    pub fn encode_droplets(&self, ids: impl IntoIterator<Item = DropletId>) -> Result<Vec<VerifiedDroplet>> {
        let mut encoder = SliceEncoder::new(self.layout.get_graph(), ids, self.pool);
        self.symbols.iter().for_each(|symbol| encoder.add_symbol(symbol));
        Ok(encoder.finish()?)
    }
}

/// Returns the droplets in the order of `ids`, on one thread. For up to [`cistern_code::MAX_STREAMED_DROPLETS`] droplets each body
/// is used while it is in cache, and the epoch is never in memory (`journal/scale-runs.md`).
pub fn encode_streamed(
    chain: &TrueChain,
    epoch: &EpochSummary,
    ids: impl IntoIterator<Item = DropletId>,
    pool: &BufferPool,
) -> Result<Vec<VerifiedDroplet>> {
    let layout = build_layout(chain, epoch)?;
    let mut encoder = SliceEncoder::new(layout.get_graph(), ids, pool);
    let mut builder = SymbolBuilder::new(layout.clone(), pool);
    for height in layout.get_heights() {
        builder.add_body(height, &generate_body(chain, &*layout.load_header(height)?, pool), |symbol| {
            encoder.add_symbol(&symbol)
        })?;
    }
    builder.finish(|symbol| encoder.add_symbol(&symbol))?;
    Ok(encoder.finish()?)
}

fn build_layout(chain: &TrueChain, epoch: &EpochSummary) -> Result<Arc<EpochLayout>> {
    let headers = epoch.get_heights().filter_map(|height| Some(chain.get_block(height)?.header)).collect();
    Ok(Arc::new(EpochLayout::new(chain.get_genesis(), headers)?))
}

fn generate_body(chain: &TrueChain, header: &Header, pool: &BufferPool) -> Buffer {
    let mut body = pool.take(header.body_length as usize);
    chain.get_bodies().open_body(header.height).fill_bytes(&mut body);
    body
}
