//! Writes the data directory of a node that has followed the long chain.

use std::fs;
use std::path::Path;

use anyhow::Result;
use cistern_code::{
    BufferPool, DropletGraph, DropletId, SliceEncoder, SymbolIndex, SymbolVerifier, VerifiedSymbol,
};
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{BlockId, CHECKPOINT_INTERVAL, ChainId, ChainParameters, ChainVerifier, Genesis};
use cistern_store::{AccessMode, Store, StoreOptions};

pub const HEADER_COUNT: u64 = 7_000_000;
const HEADERS_PER_APPEND: u64 = 4096;
/// Gives epochs of 127 blocks, so 55,118 of them.
const BLOCK_BYTES: u32 = 2_115_000;
const DROPLET_BYTES: usize = 16;

/// Accepts any symbol; the store does not look inside droplets.
struct PlaceholderVerifier;

impl SymbolVerifier for PlaceholderVerifier {
    fn get_symbol_bytes(&self) -> usize {
        DROPLET_BYTES
    }

    fn verify_symbol(&self, _index: SymbolIndex, _bytes: &[u8]) -> bool {
        true
    }
}

fn open_store(data_directory: &Path, genesis: &Genesis) -> Result<Store> {
    let options = StoreOptions { mode: AccessMode::Bulk, slice_id: Some(0), ..Default::default() };
    Ok(Store::open_with(data_directory, genesis, options)?)
}

/// Writes `genesis.toml` and the data directory `name` into `directory`.
pub fn store_headers(directory: &Path, name: &str) -> Result<Genesis> {
    let parameters = ChainParameters { max_block_bytes: BLOCK_BYTES, ..Default::default() };
    let mut builder = ChainBuilder::new(&parameters)?;
    fs::write(directory.join("genesis.toml"), builder.get_genesis_text())?;
    let genesis = builder.get_genesis().clone();
    let store = open_store(&directory.join(name), &genesis)?;
    let mut verifier = ChainVerifier::new(store.get_cursor());
    for height in 0..HEADER_COUNT {
        let header = builder.append_header(height * parameters.block_interval_ms, BLOCK_BYTES, &[1; 32]);
        let is_last = height + 1 == HEADER_COUNT;
        let is_certified = is_last || height.is_multiple_of(CHECKPOINT_INTERVAL);
        let certificate = is_certified.then(|| builder.certify_header(&header));
        verifier.push_header(&*genesis.ledger, header, certificate)?;
        if is_last || height.is_multiple_of(HEADERS_PER_APPEND) {
            store.append_headers(&verifier.take_verified())?;
        }
    }
    store.sync()?;
    Ok(genesis)
}

/// Stores a placeholder slice for each epoch, and marks all epochs as verified and saved.
pub fn store_slices(data_directory: &Path, genesis: &Genesis) -> Result<()> {
    let graph = DropletGraph::new(ChainId::default(), BlockId::default(), 4);
    let mut encoder = SliceEncoder::new(&graph, DropletId::list_slice(0), &BufferPool::new());
    for index in 0..graph.get_symbol_count() {
        let symbol = VerifiedSymbol::verify(&PlaceholderVerifier, index, vec![0; DROPLET_BYTES].into());
        encoder.add_symbol(&symbol.expect("the verifier accepts any symbol of DROPLET_BYTES"));
    }
    let (droplets, store) = (encoder.finish()?, open_store(data_directory, genesis)?);
    let epochs = 0..store.get_epoch_count();
    epochs.clone().try_for_each(|epoch| store.write_slice(epoch, &droplets))?;
    store.mark_epochs_verified(epochs.clone())?;
    store.mark_epochs_saved(epochs)?;
    Ok(store.sync()?)
}
