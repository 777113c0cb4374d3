//! What the roles other than [`Role::Full`] do instead of following and pruning. See `journal/roles.md`.

use crate::protocol::Protocol;
use crate::state::config::Role;
use crate::sync::raw_budget::needs_storage_nodes;

/// A network that saves its epochs keeps fewer than this many of them unsaved.
const MAX_UNSAVED_EPOCH_COUNT: u64 = 3;

impl Protocol {
    pub(super) fn is_reader(&self) -> bool {
        self.node.local.role == Role::Reader
    }

    /// Makes a storage node act as a full one while the network cannot save. A wrong decision deletes nothing.
    pub(super) fn review_role(&mut self) {
        let Self { node, peering, fetcher, coverage, .. } = self;
        if node.config.role != Role::Storage {
            return;
        }
        let has_few_addresses =
            peering.count_known_addresses() < node.config.coding.min_saved_slices as usize;
        let is_network_small =
            has_few_addresses && (node.local.role == Role::Full || peering.has_finished_discovery());
        let is_needed = (node.local.get_epoch_count().checked_sub(MAX_UNSAVED_EPOCH_COUNT))
            .map_or(Some(false), |epoch| needs_storage_nodes(node, peering, fetcher, epoch));
        coverage.review_offer_census(node, fetcher, is_needed.is_none() && !is_network_small);
        let has_unsaved_epoch = is_needed == Some(true);
        let role = if is_network_small || has_unsaved_epoch { Role::Full } else { Role::Storage };
        if std::mem::replace(&mut node.local.role, role) != role {
            tracing::info!(
                is_network_small,
                has_unsaved_epoch,
                "this storage node now acts in the role {role:?}"
            );
        }
    }
}
