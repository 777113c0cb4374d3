//! What the roles other than [`Role::Full`] do instead of following and pruning. See `journal/roles.md`.

use std::time::Duration;

use crate::protocol::Protocol;
use crate::state::config::Role;
use crate::state::holders::is_dialable;
use crate::sync::raw_budget::{OfferVerdict, judge_raw_offers};

/// A network that saves its epochs keeps fewer than this many of them unsaved.
const MAX_UNSAVED_EPOCH_COUNT: u64 = 3;
/// The least time between the censuses that the raw offers of most drawn full nodes cause. One liar can be that majority.
const CENSUS_INTERVAL: Duration = Duration::from_mins(10);
/// Those offers need no census once the dialable peers have been at most half of `idle_outbound_count` for this long.
const FEW_PEERS_DELAY: Duration = Duration::from_secs(2);

impl Protocol {
    pub(super) fn is_reader(&self) -> bool {
        self.node.local.role == Role::Reader
    }

    /// Makes a storage node act as a full one while the network cannot save. A wrong decision deletes nothing.
    pub(super) fn review_role(&mut self) {
        let Self { node, peering, fetcher, coverage, few_peers_since, .. } = self;
        if node.config.role != Role::Storage {
            return;
        }
        let has_few_addresses =
            peering.count_known_addresses() < node.config.coding.min_saved_slices as usize;
        let is_network_small =
            has_few_addresses && (node.local.role == Role::Full || peering.has_finished_discovery());
        let dialable_count = fetcher.peers.iter().filter(|(_, peer)| is_dialable(peering, peer)).count();
        let has_few_peers = 2 * dialable_count <= node.config.peering.idle_outbound_count;
        *few_peers_since = has_few_peers.then(|| few_peers_since.unwrap_or(node.get_time()));
        let lacks_peers = few_peers_since.is_some_and(|since| node.get_time() >= since + FEW_PEERS_DELAY);
        // The two newest epochs of an audit may have been saved since. The third stands for all later ones.
        let is_audited_unsaved = (node.proofs.judged_epoch_count.checked_sub(MAX_UNSAVED_EPOCH_COUNT))
            .is_some_and(|epoch| node.proofs.unsaved_epochs.contains(&epoch));
        let verdict = (node.local.get_epoch_count().checked_sub(MAX_UNSAVED_EPOCH_COUNT))
            .map_or(OfferVerdict::Saved, |epoch| {
                judge_raw_offers(node, peering, fetcher, epoch, is_audited_unsaved)
            });
        let audit_interval = node.config.coverage.audit_interval;
        let census_interval = match verdict {
            OfferVerdict::Unknown { has_full_majority: true } => Some(CENSUS_INTERVAL.min(audit_interval)),
            OfferVerdict::Unknown { has_full_majority: false } => Some(audit_interval),
            // The network may have grown since that audit.
            OfferVerdict::Unsaved
                if is_audited_unsaved && node.proofs.judged_epoch_count < node.local.get_epoch_count() =>
            {
                Some(CENSUS_INTERVAL.min(audit_interval))
            }
            OfferVerdict::Saved | OfferVerdict::Unsaved => None,
        };
        coverage.review_offer_census(node, fetcher, census_interval.filter(|_| !is_network_small));
        let has_unsaved_epoch = verdict == OfferVerdict::Unsaved
            || lacks_peers && verdict == OfferVerdict::Unknown { has_full_majority: true };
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
