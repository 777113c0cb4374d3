//! Tells new blocks from a download of old ones, without a wall clock.
//!
//! Peers that a partition separates from the ledger deliver all their blocks at once. New blocks arrive as far apart
//! as their timestamps are. A ledger may post them in bursts, and then that holds for the last block of each.

use super::CLOCK_ALLOWANCE_BLOCKS;
use super::clocks::Sample;

/// One increment also results if a second stale peer with a slightly later tip connects.
const MIN_INCREMENT_COUNT: u8 = 2;

#[derive(Debug, Default)]
pub(super) struct ChainGrowth {
    last_tip: Option<Sample>,
    /// The last tip of the previous burst, until the current burst is counted.
    previous_burst_tip: Option<Sample>,
    /// The bursts of tips that followed their predecessor in real time.
    increment_count: u8,
}

impl ChainGrowth {
    /// Takes the timestamp of a received `tip`, which is later than all earlier ones.
    pub(super) fn observe_tip(&mut self, tip: Sample, block_interval_ms: u64) {
        let Some(last_tip) = self.last_tip.replace(tip) else { return };
        let interval_ms = u128::from(block_interval_ms);
        let elapsed_ms = tip.observed_at.monotonic.saturating_sub(last_tip.observed_at.monotonic).as_millis();
        if elapsed_ms >= interval_ms / 2 {
            self.previous_burst_tip = Some(last_tip);
        }
        let has_same_delay = |previous: &mut Sample| {
            let jitter_ms = tip.get_origin_unix_ms().abs_diff(previous.get_origin_unix_ms());
            jitter_ms <= u128::from(CLOCK_ALLOWANCE_BLOCKS) * interval_ms
        };
        if self.previous_burst_tip.take_if(has_same_delay).is_some() {
            self.increment_count = self.increment_count.saturating_add(1);
        }
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.increment_count >= MIN_INCREMENT_COUNT
    }
}
