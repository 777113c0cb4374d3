//! Computes the manifest of an epoch from its bodies, within a part of the node's memory limit.

use std::num::NonZeroUsize;
use std::sync::Arc;

use cistern_code::{BufferPool, EpochSummary, Manifest, SymbolBuilder, compute_slice_hashes};
use cistern_ledger::Genesis;
use cistern_protocol::memory::get_largest_symbol_bytes;
use cistern_store::Store;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

use super::SignerError;
use crate::executor::layout::read_layout;

/// The stripes of dense droplets that one thread holds, and its tables.
const THREAD_BYTES: u64 = 80 << 20;
/// Threads after the first take at most one part in this many of the memory limit.
const THREAD_MEMORY_DIVISOR: u64 = 4;

fn count_threads(memory_limit_bytes: u64) -> u64 {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    (memory_limit_bytes / THREAD_MEMORY_DIVISOR / THREAD_BYTES).clamp(1, core_count as u64)
}

/// Returns the part of `memory_limit_bytes` that signing takes: the symbols of an epoch, and the threads.
pub(crate) fn compute_signing_bytes(genesis: &Genesis, memory_limit_bytes: u64) -> u64 {
    let symbol_bytes = u64::from(genesis.coding.symbol_count) * get_largest_symbol_bytes(genesis);
    symbol_bytes + count_threads(memory_limit_bytes.saturating_sub(symbol_bytes)) * THREAD_BYTES
}

pub(super) struct ManifestEncoder {
    genesis: Genesis,
    threads: ThreadPool,
}

impl ManifestEncoder {
    pub(super) fn new(genesis: &Genesis, memory_limit_bytes: u64) -> Result<Self, ThreadPoolBuildError> {
        let thread_bytes =
            compute_signing_bytes(genesis, memory_limit_bytes) - compute_signing_bytes(genesis, 0);
        let builder = ThreadPoolBuilder::new().num_threads(1 + (thread_bytes / THREAD_BYTES) as usize);
        Ok(Self {
            genesis: genesis.clone(),
            threads: builder.thread_name(|_| "manifest".to_owned()).build()?,
        })
    }

    /// Calls `read_body` for each height in order, and verifies the result against the stored header.
    pub(super) fn compute_manifest<Body: AsRef<[u8]>>(
        &self,
        store: &Arc<Store>,
        epoch: &EpochSummary,
        mut read_body: impl FnMut(u64) -> Result<Body, SignerError>,
    ) -> Result<Manifest, SignerError> {
        let layout = read_layout::<SignerError>(&self.genesis, store, epoch.get_heights())?;
        let (pool, mut symbols) = (BufferPool::new(), Vec::new());
        let mut builder = SymbolBuilder::new(layout, &pool);
        for height in epoch.get_heights() {
            builder.add_body(height, read_body(height)?.as_ref(), |symbol| symbols.push(symbol))?;
        }
        builder.finish(|symbol| symbols.push(symbol))?;
        let slice_hashes =
            self.threads.install(|| compute_slice_hashes(&self.genesis, epoch, &symbols, &pool));
        Ok(Manifest::new_unsigned(
            epoch,
            slice_hashes.expect("a finished SymbolBuilder has produced every symbol"),
        ))
    }
}
