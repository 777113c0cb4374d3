//! The check of `--progress-timeout-s`, for runs in which honest peers can supply every block.

use cistern_protocol::Status;
use cistern_scenario::checks::{Finding, ViolationKind};

use crate::counters::{Counter, Counters};
use crate::time::convert_to_s;

/// Headers and blocks are checked separately, since new headers keep arriving while a body is withheld.
#[derive(Default)]
pub struct ProgressMonitor {
    /// For headers and for blocks, while some are missing: the amount of verified data, and when it was reached.
    stalls: [Option<(u64, u64)>; 2],
}

impl ProgressMonitor {
    /// Checks a node that has been unimpaired since `up_since_ns`, against a true chain of `block_count` blocks.
    pub fn check_progress(
        &mut self,
        (up_since_ns, now_ns): (u64, u64),
        status: &Status,
        counters: &Counters,
        block_count: u64,
        timeout_s: f64,
    ) -> Result<(), Finding> {
        if status.unavailable_height.is_some() || counters[Counter::UnavailableBlockCount] > 0 {
            return Err(ViolationKind::FalseUnavailable.describe(format!(
                "reported a block as unavailable by {:.1} s; unavailable_height is {:?}",
                convert_to_s(now_ns),
                status.unavailable_height
            )));
        }
        let count_blocks = |height: Option<u64>| height.map_or(0, |height| height + 1);
        let [header_count, held_count, delivered_count] =
            [status.header_height, status.held_height, status.delivered_height].map(count_blocks);
        let block_amount = held_count + delivered_count + counters[Counter::ResolvingBytes];
        let cursors = [
            ("header", header_count, header_count),
            ("block", held_count.min(delivered_count), block_amount),
        ];
        for ((name, height, amount), stall) in cursors.into_iter().zip(&mut self.stalls) {
            let unchanged = stall.filter(|&(last_amount, _)| last_amount == amount);
            *stall = (height < block_count).then(|| unchanged.unwrap_or((amount, now_ns)));
            let stall_s = stall.map_or(0.0, |(_, since_ns)| convert_to_s(now_ns - since_ns.max(up_since_ns)));
            if stall_s > timeout_s {
                return Err(ViolationKind::NoProgress.describe(format!(
                    "verified nothing toward {name} {height} in the {stall_s:.1} s before {:.1} s",
                    convert_to_s(now_ns)
                )));
            }
        }
        Ok(())
    }
}
