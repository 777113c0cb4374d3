//! Divides the chain into epochs.

use cistern_ledger::BlockId;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A sealed epoch: a run of whole blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochSummary {
    /// Position among the chain's epochs, from 0.
    pub index: u64,
    /// Height of the first block.
    pub first_height: u64,
    /// Height of the block that sealed the epoch.
    pub last_height: u64,
    /// Total length of the bodies.
    pub body_bytes: u64,
    /// Identifier of the block at `last_height`, which keys the droplet graph.
    pub last_block_id: BlockId,
}

impl EpochSummary {
    /// Returns the heights of the epoch's blocks.
    pub fn get_heights(&self) -> Range<u64> {
        self.first_height..self.last_height + 1
    }
}
