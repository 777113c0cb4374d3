//! Computes the manifest of an epoch from its bodies, within a part of the node's memory limit.

use std::sync::Arc;

use cistern_code::{BufferPool, EpochSummary, Manifest, SymbolBuilder, compute_slice_hashes};
use cistern_ledger::Genesis;
use cistern_store::Store;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

use super::error::SignerError;
use crate::encoding::read_layout;
use crate::signing::{THREAD_BYTES, compute_signing_bytes};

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
