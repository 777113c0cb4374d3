//! Applies a peer's announcement, and wakes only the components whose inputs it changes.

use rangemap::RangeSet;

use super::Protocol;
use crate::fetch::Requester;
use crate::state::common_prefix::{find_outdated_announcement, restrict_announcement};
use crate::state::forks;
use crate::state::holders::record_holdings;
use crate::state::local::LocalChain;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{ARCHIVE_SLICE, Announcement};

impl Protocol {
    /// Takes constant time in the number of peers.
    pub(super) fn handle_announcement(&mut self, connection: ConnectionId, mut announcement: Announcement) {
        let Self { node, peering, fetcher, .. } = self;
        let Some(peer) = fetcher.peers.get_mut(connection) else { return };
        let is_dropped = fetcher.blame.is_dropped(node.now.monotonic, peer.info.key);
        if announcement.slice == ARCHIVE_SLICE && !is_dropped {
            announcement.archived_epochs = std::mem::take(&mut announcement.slice_epochs);
        } else if announcement.slice >= node.config.coding.slice_count || is_dropped {
            announcement.slice_epochs.clear();
        }
        if !peer.info.is_introduced {
            self.readiness.handle_announcement(node.now, peering, &peer.info, announcement.clock_unix_ms);
        }
        peer.unsaved_heights.clone_from(&announcement.raw_heights);
        announcement.raw_heights.extend(peer.window_heights.iter().cloned());
        peer.piece_offers.remove_complete(&announcement.raw_heights);
        self.apply_announcement(connection, announcement);
    }

    /// Follows the common prefix of a peer on another branch, and the epochs that the local chain has sealed in it.
    pub(super) fn update_restriction(&mut self, connection: ConnectionId) {
        let peer = self.fetcher.peers.get(connection);
        if let Some(announcement) = peer.and_then(|peer| find_outdated_announcement(&self.node.local, peer)) {
            self.apply_announcement(connection, announcement);
            self.fetcher.requests.polls.schedule_poll(Requester::Headers);
            self.fetcher.requests.polls.schedule_poll(Requester::Certificates);
        }
    }

    fn apply_announcement(&mut self, connection: ConnectionId, mut announcement: Announcement) {
        let Self { node, peering, fetcher, actions, .. } = self;
        let Some(peer) = fetcher.peers.get_mut(connection) else { return };
        if peer.is_conflicting() {
            restrict_announcement(&node.local, peer, &mut announcement);
        }
        let has_other_holdings = has_other_holdings(&peer.announcement, &announcement);
        for requester in iter_supplied_requesters(&node.local, &peer.announcement, &announcement) {
            fetcher.requests.polls.schedule_poll(requester);
            self.schedule.request_pass();
        }
        if offers_sealed_bodies(&node.local, &peer.announcement, &announcement) || has_other_holdings {
            self.schedule.request_review();
        }
        peer.announcement = announcement;
        self.saver.handle_announcement(peer);
        record_holdings(node, peering, fetcher, connection);
        self.announcer.handle_announcement(node, peering, fetcher, connection);
        forks::check_tip(node, peering, fetcher, actions, connection);
        if has_other_holdings {
            fetcher.requests.polls.schedule_poll(Requester::Reads);
            self.rebuild.update_holder(fetcher, connection);
            self.manifests.join.handle_announcement(node);
        }
        // The first peers' tips end the wait for readiness, and a drain waits for the bodies of its successors.
        if has_other_holdings || !self.retention.has_joined || self.drain.is_some() {
            self.schedule.request_pass();
        }
    }
}

/// Whether `current` is the first announcement, or differs from `previous` in more than its clock and its new blocks.
fn has_other_holdings(previous: &Announcement, current: &Announcement) -> bool {
    let get_first_raw_height = |announcement: &Announcement| Some(announcement.raw_heights.first()?.start);
    previous.clock_unix_ms == 0
        || (previous.slice, previous.load, previous.join_state)
            != (current.slice, current.load, current.join_state)
        || previous.slice_epochs != current.slice_epochs
        || previous.archived_epochs != current.archived_epochs
        || previous.manifest_epochs != current.manifest_epochs
        || previous.repair_epochs != current.repair_epochs
        || get_first_raw_height(previous) != get_first_raw_height(current)
}

/// The consumers for which `current` may offer something that `previous` did not.
fn iter_supplied_requesters(
    local: &LocalChain,
    previous: &Announcement,
    current: &Announcement,
) -> impl Iterator<Item = Requester> + use<> {
    let has_new_headers =
        current.tip != previous.tip && current.tip.is_some_and(|tip| tip.height >= local.get_next_height());
    let has_new_bodies =
        has_new_heights(local, &previous.raw_heights, &current.raw_heights, local.get_next_height());
    // A new header carries its certificate.
    let has_new_certificates = current.certificate_weight != previous.certificate_weight
        && !local.certificates.has_had_weight(current.certificate_weight)
        && (!has_new_headers || local.certificates.first_missing_height.is_some());
    [
        (Requester::Headers, has_new_headers),
        (Requester::Bodies, has_new_bodies),
        (Requester::Certificates, has_new_certificates),
        (Requester::Manifests, current.manifest_epochs != previous.manifest_epochs),
    ]
    .into_iter()
    .filter_map(|(requester, is_supplied)| is_supplied.then_some(requester))
}

fn offers_sealed_bodies(local: &LocalChain, previous: &Announcement, current: &Announcement) -> bool {
    has_new_heights(local, &previous.raw_heights, &current.raw_heights, local.get_unsealed_heights().start)
}

/// Whether `current` has a height below `end_height` that is neither in `previous` nor stored raw.
fn has_new_heights(
    local: &LocalChain,
    previous: &RangeSet<u64>,
    current: &RangeSet<u64>,
    end_height: u64,
) -> bool {
    (current.iter().flat_map(|heights| previous.gaps(heights)))
        .any(|heights| local.get_inventory().raw_heights.gaps(&heights).any(|gap| gap.start < end_height))
}
