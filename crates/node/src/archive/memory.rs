//! Divides the memory that an archive node has beyond that of an ordinary node.

use cistern_code::{BufferPool, MAX_STREAMED_DROPLETS, SLICE_DROPLET_COUNT, get_max_symbol_bytes};

use crate::config::NodeConfig;
use crate::error::NodeError;

/// A pass of this many slices needs no memory for the epoch itself.
const STREAMED_SLICE_COUNT: u64 = MAX_STREAMED_DROPLETS as u64 / SLICE_DROPLET_COUNT as u64;
/// The graph of a slice in the encoder, for each symbol of the epoch.
const GRAPH_BYTES_PER_SYMBOL: u64 = 16;

#[derive(Debug)]
pub(crate) struct ArchiveMemory {
    /// The encoded slices and the pass in progress.
    pub(crate) byte_count: u64,
    pub(crate) slice_count: usize,
    /// The most slices of one pass.
    pub(crate) pass_slice_count: usize,
}

impl ArchiveMemory {
    pub(super) fn new(config: &NodeConfig, index_bytes: u64) -> Result<Self, NodeError> {
        let (genesis, limit_bytes) = (&config.genesis, config.memory_limit_bytes);
        let (block_bytes, symbol_count) =
            (genesis.ledger.get_max_block_bytes(), u64::from(genesis.coding.symbol_count));
        let symbol_bytes = get_max_symbol_bytes(genesis, genesis.coding.epoch_bytes + block_bytes);
        let symbol_bytes = BufferPool::get_capacity(symbol_bytes as usize) as u64;
        let slice_bytes =
            u64::from(SLICE_DROPLET_COUNT) * symbol_bytes + GRAPH_BYTES_PER_SYMBOL * symbol_count;
        let fixed_bytes = index_bytes + block_bytes + 2 * symbol_bytes;
        let byte_count = config.get_archive_bytes().saturating_sub(fixed_bytes);
        if byte_count < STREAMED_SLICE_COUNT * slice_bytes {
            let mut config = NodeConfig { memory_limit_bytes: limit_bytes >> 20 << 20, ..config.clone() };
            while config.get_archive_bytes() < fixed_bytes + STREAMED_SLICE_COUNT * slice_bytes {
                config.memory_limit_bytes += 1 << 20;
            }
            return Err(NodeError::InvalidConfig(format!(
                "the memory limit of {limit_bytes} bytes is too low for --archive; set --memory-limit to at least {}MiB",
                config.memory_limit_bytes >> 20
            )));
        }
        let (slice_count, pass_slice_count) =
            match byte_count.saturating_sub(symbol_count * symbol_bytes) / slice_bytes {
                count if count > 2 * STREAMED_SLICE_COUNT => (count, count),
                _ => (byte_count / slice_bytes, STREAMED_SLICE_COUNT),
            };
        Ok(Self {
            byte_count,
            slice_count: slice_count as usize,
            pass_slice_count: pass_slice_count as usize,
        })
    }
}
