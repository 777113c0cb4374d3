//! The bytes that a joiner has to download.

use std::ops::Range;

use cistern_code::{EpochSummary, SLICE_DROPLET_COUNT};

use crate::chain::TrueChain;
use crate::checks::MAX_READY_LAG;
use crate::outcome::FinishedNode;
use crate::spec::JoinMode;

/// Lacked bytes, by the form in which peers hold them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// Served as droplets, of which a peer holds one slice.
    pub coded_bytes: f64,
    /// The part of `coded_bytes` in epochs of which the joiner holds no block.
    pub whole_epoch_bytes: f64,
    /// The full size of the epochs that `coded_bytes` lie in.
    pub spanned_epoch_bytes: f64,
    /// Served by every peer, or by a holder of the joiner's own slice.
    pub raw_bytes: f64,
}

impl Demand {
    pub(crate) fn get_total_bytes(&self) -> f64 {
        self.coded_bytes + self.raw_bytes
    }
}

/// The sizes of a run's ledger.
pub(crate) struct LedgerSizes<'a> {
    pub chain: &'a TrueChain,
    /// The part of an epoch that one slice holds.
    pub slice_fraction: f64,
    epochs: Vec<EpochSummary>,
    block_interval_s: f64,
    mean_live_block_bytes: f64,
}

impl<'a> LedgerSizes<'a> {
    pub(crate) fn new(chain: &'a TrueChain) -> Self {
        let (genesis, live_heights) =
            (chain.get_genesis(), chain.get_initial_block_count()..chain.get_block_count());
        let live_block_count = (live_heights.end - live_heights.start).max(1);
        Self {
            chain,
            slice_fraction: f64::from(SLICE_DROPLET_COUNT) / f64::from(genesis.coding.symbol_count),
            epochs: chain.get_epochs().iter().map(|epoch| epoch.summary).collect(),
            block_interval_s: genesis.ledger.get_block_interval_ms() as f64 / 1000.0,
            mean_live_block_bytes: chain.get_body_bytes(live_heights) as f64 / live_block_count as f64,
        }
    }

    pub(super) fn get_growth_bytes_per_s(&self) -> f64 {
        self.mean_live_block_bytes / self.block_interval_s
    }

    /// Returns what `joiner` lacked of the blocks below `end_height`.
    pub(crate) fn compute_demand(&self, joiner: &FinishedNode, end_height: u64) -> Demand {
        let (chain, start_height) = (self.chain, joiner.lacked_heights.start);
        let coded_end = match joiner.plan.group.join {
            JoinMode::Rebuild => chain.get_history_block_count(),
            // The epochs that were sealed at the joiner's first start. Later blocks are its tail.
            JoinMode::Slice => self.find_epoch_bounds(joiner.lacked_heights.end).start,
        };
        let get_coded_bytes =
            |start_height| chain.get_body_bytes(start_height..coded_end.min(end_height)) as f64;
        let coded_bytes = get_coded_bytes(start_height);
        let raw_bytes = chain.get_record_bytes(start_height..end_height) as f64 - coded_bytes;
        let first_epoch = self.find_epoch_bounds(start_height);
        match joiner.plan.group.join {
            JoinMode::Rebuild => Demand {
                coded_bytes,
                whole_epoch_bytes: get_coded_bytes(first_epoch.end),
                spanned_epoch_bytes: get_coded_bytes(first_epoch.start),
                raw_bytes,
            },
            JoinMode::Slice => {
                Demand { raw_bytes: raw_bytes + coded_bytes * self.slice_fraction, ..Demand::default() }
            }
        }
    }

    /// Returns what `joiner` needs in order to be ready `elapsed_s` after its start: all but the newest
    /// [`MAX_READY_LAG`] blocks of that time. An epoch of history decodes only as a whole.
    pub(super) fn compute_ready_demand(&self, joiner: &FinishedNode, elapsed_s: f64) -> Demand {
        let block_count = joiner.lacked_heights.end + (elapsed_s / self.block_interval_s) as u64;
        let mut end_height = block_count.saturating_sub(MAX_READY_LAG);
        if (joiner.lacked_heights.start + 1..self.chain.get_history_block_count()).contains(&end_height) {
            end_height = self.find_epoch_bounds(end_height).end;
        }
        let mut demand = self.compute_demand(joiner, end_height);
        let unproduced_count = end_height.saturating_sub(self.chain.get_block_count());
        demand.raw_bytes += unproduced_count as f64 * self.mean_live_block_bytes;
        demand
    }

    /// Rounds `height` down and up to the first height of an epoch.
    fn find_epoch_bounds(&self, height: u64) -> Range<u64> {
        match self.epochs.get(self.epochs.partition_point(|epoch| epoch.last_height < height)) {
            Some(epoch) if epoch.first_height == height => height..height,
            Some(epoch) => epoch.first_height..epoch.last_height + 1,
            None => self.epochs.last().map_or(0, |epoch| epoch.last_height + 1)..u64::MAX,
        }
    }
}
