//! Builds one sealed epoch of either built-in ledger. The benchmarks compile this file too.

use bytes::Bytes;
use cistern_code::{BufferPool, DropletId, EpochLayout, SymbolBuilder, VerifiedSymbol};
use cistern_ledger::{ChainParameters, CodingParameters, Genesis, Header, reference, rotating};
use std::num::NonZeroU64;
use std::sync::Arc;

/// Returns `length` pseudo-random bytes that depend only on `seed`.
pub fn generate_body(seed: u64, length: usize) -> Bytes {
    let mut body = vec![0; length];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut body);
    body.into()
}

/// Returns the genesis and the headers of a chain of `bodies`.
pub fn build_chain(is_flat: bool, coding: CodingParameters, bodies: &[Bytes]) -> (Genesis, Vec<Header>) {
    let max_block_bytes = bodies.iter().map(Bytes::len).fold(1, usize::max) as u32;
    let parameters = ChainParameters { max_block_bytes, coding, ..ChainParameters::default() };
    let blocks = (0..).step_by(parameters.block_interval_ms as usize).zip(bodies.iter().cloned());
    if is_flat {
        let mut chain = rotating::ChainBuilder::new(&parameters, NonZeroU64::new(1000).unwrap()).unwrap();
        let headers =
            blocks.map(|(timestamp_ms, body)| chain.append_block(timestamp_ms, body, false).header).collect();
        (chain.get_genesis().clone(), headers)
    } else {
        let mut chain = reference::ChainBuilder::new(&parameters).unwrap();
        let headers =
            blocks.map(|(timestamp_ms, body)| chain.append_block(timestamp_ms, body, false).header).collect();
        (chain.get_genesis().clone(), headers)
    }
}

pub struct TestEpoch {
    pub genesis: Genesis,
    pub bodies: Vec<Bytes>,
    pub layout: Arc<EpochLayout>,
    /// In index order.
    pub symbols: Vec<VerifiedSymbol>,
}

impl TestEpoch {
    /// The last body, which must not be empty, seals the epoch.
    pub fn new(is_flat: bool, symbol_count: u16, bodies: Vec<Bytes>) -> Self {
        let epoch_bytes = bodies[..bodies.len() - 1].iter().map(|body| body.len() as u64).sum::<u64>() + 1;
        let coding = CodingParameters { epoch_bytes, symbol_count, ..CodingParameters::default() };
        let (genesis, headers) = build_chain(is_flat, coding, &bodies);
        let layout = Arc::new(EpochLayout::new(&genesis, headers).unwrap());
        let (mut builder, mut symbols) = (SymbolBuilder::new(layout.clone(), &BufferPool::new()), Vec::new());
        for (height, body) in (0..).zip(&bodies) {
            builder.add_body(height, body, |symbol| symbols.push(symbol)).unwrap();
        }
        builder.finish(|symbol| symbols.push(symbol)).unwrap();
        Self { genesis, bodies, layout, symbols }
    }

    /// Returns an epoch of the reference ledger with distinct bodies of the given lengths.
    pub fn from_lengths(symbol_count: u16, lengths: &[usize]) -> Self {
        Self::new(
            false,
            symbol_count,
            (0..).zip(lengths).map(|(seed, &length)| generate_body(seed, length)).collect(),
        )
    }

    /// Computes a droplet byte by byte, independently of the encoder.
    pub fn compute_droplet(&self, droplet: DropletId) -> Vec<u8> {
        let mut payload = vec![0; self.layout.get_symbol_bytes()];
        for index in self.layout.get_graph().get_neighbors(droplet) {
            payload
                .iter_mut()
                .zip(&*self.symbols[usize::from(index)])
                .for_each(|(byte, other)| *byte ^= other);
        }
        payload
    }
}
