//! The slices that wait for the disk after their decoders are closed.

use std::collections::BTreeMap;

use cistern_code::{EpochSummary, SLICE_DROPLET_COUNT};

use super::config::Config;

/// Bounds the epochs that a crash makes the node fetch again.
const MAX_SLICE_COUNT: usize = 16;
/// The backlog is full at one part in this many of the decode budget.
const BUDGET_DIVISOR: u64 = 16;

/// The memory of each waiting slice, by epoch. It counts toward the decode budget.
#[derive(Debug, Default)]
pub(crate) struct SliceBacklog(BTreeMap<u64, u64>);

impl SliceBacklog {
    pub(crate) fn insert(&mut self, config: &Config, epoch: &EpochSummary) {
        let symbol_bytes = epoch.body_bytes.div_ceil(config.coding.symbol_count.into());
        self.0.insert(epoch.index, symbol_bytes * u64::from(SLICE_DROPLET_COUNT));
    }

    pub(crate) fn remove(&mut self, epoch: u64) {
        self.0.remove(&epoch);
    }

    pub(crate) fn contains(&self, epoch: u64) -> bool {
        self.0.contains_key(&epoch)
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.0.values().sum()
    }

    /// Whether new epochs must wait for the disk. Open ones continue, since a slice is smaller than its epoch.
    pub(crate) fn is_full(&self, config: &Config) -> bool {
        self.0.len() >= MAX_SLICE_COUNT || self.count_bytes() > config.decode_budget_bytes / BUDGET_DIVISOR
    }
}
