//! Rebuilds the epochs whose slice the node has copied, one at a time and at a mean rate.
//!
//! A rebuilt epoch gets its verified mark, and its copy is compared with the bodies. So a restart needs no other record.

use std::time::Duration;

use rangemap::RangeSet;

use super::checks::{STALL_TIMEOUT, is_rebuildable};
use crate::history::rebuild::Rebuild;
use crate::ranges::subtract_ranges;
use crate::state::node::NodeState;

#[derive(Debug, Default)]
pub(crate) struct HistoryVerifier {
    /// The epoch to rebuild.
    pub(crate) epoch: Option<u64>,
    pub(crate) has_epochs_left: bool,
    /// Epochs take turns, so that one that is unavailable holds back no other.
    next_epoch: u64,
    next_start_at: Duration,
}

impl HistoryVerifier {
    pub(crate) fn review_epochs(&mut self, node: &NodeState, rebuild: &Rebuild, has_joined: bool) {
        let Some(bytes_per_s) = node.config.join.verification_bytes_per_s.filter(|_| has_joined) else {
            return;
        };
        let (now, local) = (node.get_time(), &node.local);
        let mut epochs =
            subtract_ranges(&local.get_inventory().key_copy_epochs, local.get_complete_raw_epochs());
        epochs.extend(local.get_unverified_slices());
        self.has_epochs_left = !epochs.is_empty();
        self.epoch.take_if(|epoch| {
            !epochs.contains(epoch)
                || rebuild.get_stall_time(now, *epoch).is_some_and(|time| time >= STALL_TIMEOUT)
        });
        if self.epoch.is_some() || now < self.next_start_at {
            return;
        }
        let later_epochs = RangeSet::from_iter(Some(self.next_epoch..u64::MAX));
        let mut candidates = epochs.intersection(&later_epochs).chain(epochs.iter().cloned()).flatten();
        self.epoch = candidates.find(|&epoch| is_rebuildable(node, epoch));
        if let Some(epoch) = self.epoch.and_then(|epoch| local.get_epoch(epoch)) {
            self.next_epoch = epoch.index + 1;
            self.next_start_at =
                now + Duration::from_secs_f64(epoch.body_bytes as f64 / bytes_per_s.get() as f64);
        }
    }
}
