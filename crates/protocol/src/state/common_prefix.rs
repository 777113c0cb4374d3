//! Finds the height at which the branch of a peer leaves the pinned chain, and restricts its offers to the blocks below.
//!
//! The nodes of an abandoned branch may have the only copies of common history. Their operators will delete them, so they count
//! as no holder. See `journal/bugs/abandoned_branch_withholds_common_history.md`.

use std::time::Duration;

use super::local::LocalChain;
use super::node::NodeState;
use crate::fetch::Peer;
use crate::wire::job::JobError;
use crate::wire::message::{Announcement, JoinState, MAX_OUTSTANDING_REQUESTS};

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most requests at once to a peer without a verified response.
const PROBATION_REQUEST_COUNT: u32 = 2;

/// Takes the verdict on the headers of the conflicting `peer` from `first_height` on.
pub(super) fn record_verdict(
    node: &NodeState,
    peer: &mut Peer,
    first_height: u64,
    result: &Result<(), JobError>,
) {
    let request_count =
        if peer.is_on_probation() { PROBATION_REQUEST_COUNT } else { MAX_OUTSTANDING_REQUESTS };
    let prefix = &mut peer.common_prefix;
    let is_probe = prefix.probe.is_some_and(|(height, _)| height == first_height);
    let end_height = match *result {
        // The timeout repeats a probe.
        Err(JobError::Local(_)) => return,
        Ok(()) if is_probe => first_height + 1,
        Err(JobError::ClearedConflict { common_end_height, .. }) => {
            if prefix.max_end_height.is_none() {
                (prefix.max_end_height, prefix.max_false_response_count) = (Some(u64::MAX), request_count);
            }
            // The descent links by hash, so it continues with a peer whose batch has lowered the anchor.
            let is_anchor_lower =
                node.local.get_inventory().anchor_height.is_some_and(|height| height < first_height);
            prefix.lacks_last_certificate |=
                !is_probe && !is_anchor_lower && first_height < prefix.end_height;
            common_end_height
        }
        _ => 0,
    };
    prefix.end_height = prefix.end_height.max(end_height);
    if prefix.probe.take_if(|_| is_probe).is_some() && end_height <= first_height {
        prefix.max_end_height = Some(first_height);
    }
}

/// Returns the height whose header the conflicting `peer` is asked for now. Only a block whose id the node knows can decide.
pub(super) fn find_probe_height(node: &NodeState, peer: &Peer) -> Option<u64> {
    let prefix = &peer.common_prefix;
    let announcement = prefix.full_announcement.as_ref().map_or(&peer.announcement, |full| &full.0);
    let has_offers = [&announcement.raw_heights, &announcement.slice_epochs, &announcement.archived_epochs]
        .iter()
        .any(|offers| !offers.is_empty());
    if !has_offers || prefix.is_exhausted() || peer.pending_ban.is_some() {
        return None;
    }
    // A response above the anchor is not verified until the chain reaches it, so a lower anchor replaces the probe.
    let anchor_height = node.local.get_inventory().anchor_height;
    if let Some((height, deadline)) = prefix.probe
        && anchor_height.is_none_or(|anchor_height| anchor_height >= height)
    {
        return (node.get_time() >= deadline).then_some(height);
    }
    let heights = prefix.end_height..prefix.max_end_height?.min(announcement.tip?.height.saturating_add(1));
    let stored_end = heights.end.min(node.local.get_next_height());
    (anchor_height.filter(|height| heights.contains(height)))
        .or_else(|| (heights.start < stored_end).then(|| heights.start.midpoint(stored_end)))
}

/// A probe that could not be sent is repeated at the next review.
pub(super) fn record_probe(node: &NodeState, peer: &mut Peer, height: u64, is_sent: bool) {
    let timeout = if is_sent { PROBE_TIMEOUT } else { Duration::ZERO };
    peer.common_prefix.probe = Some((height, node.get_time() + timeout));
}

fn get_shared_ends(local: &LocalChain, peer: &Peer) -> [u64; 2] {
    [peer.get_shared_end(), local.find_contained_epochs(&(0..peer.get_shared_end())).end]
}

/// Removes from the `announcement` of the conflicting `peer` all that is not wholly below the fork.
pub(crate) fn restrict_announcement(local: &LocalChain, peer: &mut Peer, announcement: &mut Announcement) {
    let [end_height, end_epoch] = get_shared_ends(local, peer);
    peer.common_prefix.full_announcement = Some(Box::new((announcement.clone(), [end_height, end_epoch])));
    let Announcement { raw_heights, slice_epochs, archived_epochs, manifest_epochs, repair_epochs, .. } =
        announcement;
    for epochs in [slice_epochs, archived_epochs, manifest_epochs, repair_epochs] {
        epochs.remove(end_epoch..u64::MAX);
    }
    raw_heights.remove(end_height..u64::MAX);
    peer.unsaved_heights = raw_heights.iter().flat_map(|heights| peer.window_heights.gaps(heights)).collect();
    announcement.join_state = JoinState::Provisional;
    peer.key_claims.withdraw_offers();
    peer.page_claims.clear();
}

/// Returns the full announcement of `peer`, if it is conflicting and its restriction is missing or outdated.
pub(crate) fn find_outdated_announcement(local: &LocalChain, peer: &Peer) -> Option<Announcement> {
    match peer.common_prefix.full_announcement.as_deref() {
        None => peer.is_conflicting().then(|| peer.announcement.clone()),
        Some((announcement, ends)) => (*ends != get_shared_ends(local, peer)).then(|| announcement.clone()),
    }
}
