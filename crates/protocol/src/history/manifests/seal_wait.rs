//! How long a storage node waits for a copy of its newest slice before it fetches that epoch.

use std::time::Duration;

use rand::{Rng, RngExt};
use rangemap::RangeSet;

use crate::state::config::Role;
use crate::state::node::NodeState;

/// The longest wait, on a chain whose epochs take longer than this.
const MAX_WAIT_TIME: Duration = Duration::from_secs(600);
/// The least share of the longest wait. It leaves the signers and the full holders of the id time to encode the epoch.
const MIN_WAIT_FRACTION: f64 = 0.25;

/// The wait is random, so that one of an id's storage nodes fetches the epoch, and the others copy its slice.
#[derive(Debug, Default)]
pub(super) struct SealWait {
    /// The newest sealed epoch, and the end of its wait.
    current: Option<(u64, Duration)>,
}

impl SealWait {
    /// Ends the wait if one of `rebuilt_epochs` is older than the two newest. Every holder of the id would have its slice.
    pub(super) fn review_rebuilds(&mut self, node: &NodeState, rebuilt_epochs: &RangeSet<u64>) {
        let epoch_count = node.local.get_epoch_count();
        if rebuilt_epochs.first().is_some_and(|epochs| epochs.start + 2 < epoch_count) {
            self.current = Some((epoch_count - 1, Duration::ZERO));
        }
    }

    /// Returns the newest sealed epoch while its copy is awaited. Only a chain with manifests has copies.
    pub(super) fn find_awaited_epoch(&mut self, node: &NodeState, rng: &mut impl Rng) -> Option<u64> {
        let local = &node.local;
        let epoch = local.get_epoch_count().checked_sub(1).filter(|_| local.role == Role::Storage)?;
        self.current.take_if(|(awaited_epoch, _)| *awaited_epoch != epoch);
        let (_, deadline) = *self.current.get_or_insert_with(|| {
            let heights = local.get_heights(epoch);
            let epoch_ms = (heights.end - heights.start).saturating_mul(node.config.block_interval_ms);
            let max_time = Duration::from_millis(epoch_ms).min(MAX_WAIT_TIME);
            let wait_time = max_time.mul_f64(rng.random_range(MIN_WAIT_FRACTION..1.0));
            // The wait starts at the seal, which a node that has just started learns of later.
            let age_ms =
                (local.get_next_height() - heights.end).saturating_mul(node.config.block_interval_ms);
            (epoch, node.get_time() + wait_time.saturating_sub(Duration::from_millis(age_ms)))
        });
        let has_manifests =
            local.get_inventory().manifest_epochs.overlaps(&(epoch.saturating_sub(2)..epoch + 1));
        (has_manifests && node.get_time() < deadline).then_some(epoch)
    }
}
