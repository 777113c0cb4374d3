//! Divides the chain into epochs.

use cistern_ledger::{BlockId, CodingParameters, Header};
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

/// Finds epoch boundaries in consecutive headers. Serialize it to resume in the middle of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochSealer {
    epoch_bytes: u64,
    open_index: u64,
    open_first_height: u64,
    open_body_bytes: u64,
    next_height: u64,
}

impl EpochSealer {
    /// Creates a sealer that expects the header after `last_epoch`, or height 0 if there is none.
    pub fn new(coding: &CodingParameters, last_epoch: Option<&EpochSummary>) -> Self {
        let (open_index, next_height) =
            last_epoch.map_or((0, 0), |epoch| (epoch.index + 1, epoch.last_height + 1));
        Self {
            epoch_bytes: coding.epoch_bytes,
            open_index,
            open_first_height: next_height,
            open_body_bytes: 0,
            next_height,
        }
    }

    /// Adds the next verified header, and returns the epoch that it seals, if any.
    ///
    /// # Panics
    /// If `header.height` is not [`get_next_height`](Self::get_next_height).
    pub fn push_header(&mut self, header: &Header) -> Option<EpochSummary> {
        assert_eq!(header.height, self.next_height, "headers must be consecutive");
        self.next_height += 1;
        self.open_body_bytes += header.body_length;
        if self.open_body_bytes < self.epoch_bytes {
            return None;
        }
        let epoch = EpochSummary {
            index: self.open_index,
            first_height: std::mem::replace(&mut self.open_first_height, self.next_height),
            last_height: header.height,
            body_bytes: std::mem::take(&mut self.open_body_bytes),
            last_block_id: header.id,
        };
        self.open_index += 1;
        Some(epoch)
    }

    /// Returns the height of the next header.
    pub fn get_next_height(&self) -> u64 {
        self.next_height
    }

    /// Returns the heights after the last sealed epoch.
    pub fn get_open_heights(&self) -> Range<u64> {
        self.open_first_height..self.next_height
    }

    /// Returns the total body length after the last sealed epoch.
    pub fn get_open_body_bytes(&self) -> u64 {
        self.open_body_bytes
    }
}
