//! Keeps a joiner from storing saved history raw. See `journal/raw-budget.md`.

use std::collections::{BTreeMap, BTreeSet};

use cistern_code::SLICE_DROPLET_COUNT;

use super::Claims;
use super::needs::{Needs, has_enough_droplets};
use crate::fetch::Peer;
use crate::peers::Peering;
use crate::saved_rule::Verdict;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::holders::{
    count_possible_holders, describe_claim, has_too_few_claims, has_too_few_holders, is_dialable, is_drawn,
    iter_reached_holders,
};
use crate::state::node::NodeState;
use crate::wire::message::MAX_NEW_BLOCK_COUNT;
use crate::witnesses::Votes;

/// A node that holds this many sealed epochs raw fetches no further one that the network may have saved.
pub const MAX_RETAINED_EPOCH_COUNT: usize = 8;

/// The disk space, in epochs, that a node keeps free of the unsaved epochs that it fetches from peers.
pub const RESERVED_EPOCH_COUNT: u64 = 4;

/// A joiner starts no further unsealed epoch while this many partly raw ones wait for their droplets.
const MAX_PARTIAL_EPOCH_COUNT: usize = 4;

/// Whether a joiner may store unsealed bodies that no consumer waits for. If it completes epochs more slowly than they
/// are sealed, each would else leave a part on its disk.
///
/// An epoch counts only if its claims may save it within the subnet caps, since one host can claim any number of slices.
///
/// While `needs.are_headers_pending`, the blocks may belong to a sealed epoch. The node would complete
/// that one even within its disk reserve, and instead of copying its slice from an archive.
pub(super) fn may_fetch_unsealed(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    needs: &Needs,
) -> bool {
    let local = &node.local;
    let may_exceed_reserve = needs.are_headers_pending
        && !has_spare_room(node, fetcher, local.get_epoch_count(), &needs.raw_epochs);
    let may_prevent_copy = needs.are_headers_pending && local.get_inventory().statements.can_attest();
    let waiting_epochs = (local.iter_partial_raw_epochs())
        .filter(|epoch| !node.get_window_epochs().contains(epoch))
        .filter(|&epoch| !local.has_slice(epoch) && has_enough_droplets(node, fetcher, epoch))
        .filter(|&epoch| {
            !has_too_few_claims(node, peering, fetcher, epoch, node.config.max_holders_per_subnet)
        });
    local.get_inventory().raw_heights.overlaps(&local.get_unsealed_sync_heights())
        || !may_exceed_reserve
            && !may_prevent_copy
            && waiting_epochs.take(MAX_PARTIAL_EPOCH_COUNT).count() < MAX_PARTIAL_EPOCH_COUNT
            && !is_join_budget_spent(node, peering, fetcher, needs)
}

/// Whether the node still lacks available history, and has `MAX_RETAINED_EPOCH_COUNT` whole, partial or requested raw
/// epochs, of which the network may have saved one.
///
/// A slow joiner has too few connections for a proof, so the peers that it has not dialed and the suspects count too.
fn is_join_budget_spent(node: &NodeState, peering: &Peering, fetcher: &Fetcher, needs: &Needs) -> bool {
    let local = &node.local;
    let mut raw_epochs = local.get_raw_epochs().clone();
    let claims = Claims::new(fetcher);
    let requested_epochs = claims.iter_heights().map(|height| local.find_epoch(height));
    raw_epochs.extend(requested_epochs.map(|epoch| epoch..epoch + 1));
    raw_epochs.remove(local.get_epoch_count()..u64::MAX);
    let newest_epochs = Vec::from_iter(
        node.exclude_window(&raw_epochs).into_iter().flatten().rev().take(MAX_RETAINED_EPOCH_COUNT),
    );
    let lacks_history = || {
        let missing_slices = local.get_missing_slices();
        (missing_slices.iter().flat_map(|epochs| needs.idle_epochs.gaps(epochs)).flatten())
            .any(|epoch| !local.has_all_bodies(epoch) && !local.lacks_only_new_bodies(epoch))
    };
    let may_be_saved = |epoch: u64| {
        !is_kept_raw_by_most_holders(node, fetcher, epoch, |peer| !peer.info.is_introduced)
            && !is_kept_raw_by_most_holders(node, fetcher, epoch, |peer| is_drawn(node, peering, peer))
            && !is_unsavable(node, peering, fetcher, epoch)
    };
    newest_epochs.len() == MAX_RETAINED_EPOCH_COUNT
        && lacks_history()
        && newest_epochs.into_iter().any(may_be_saved)
}

/// Whether the node may store bodies of `epoch` from peers, besides those of `fetched_epochs`.
///
/// Few connected holders do not make an epoch unsaved: discovery may be slow, and one peer with an archive would then
/// fill the disk. Past the budget, the node therefore waits for droplets or for a prune, unless the epoch is unsaved.
/// So it does if `is_queued`: its requests for droplets wait at loaded holders.
pub(crate) fn may_fetch_raw(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    epoch: u64,
    fetched_epochs: &[u64],
    is_queued: bool,
) -> bool {
    let mut raw_epochs = node.local.get_raw_epochs().clone();
    let is_started = raw_epochs.contains(&epoch);
    raw_epochs.extend(fetched_epochs.iter().map(|&epoch| epoch..epoch + 1));
    let is_within_budget = is_started
        || node.exclude_window(&raw_epochs).into_iter().flatten().count() < MAX_RETAINED_EPOCH_COUNT;
    is_within_budget && !is_queued
        || node.get_window_epochs().contains(&epoch)
        || is_kept_raw_by_most_holders(node, fetcher, epoch, |peer| !peer.info.is_introduced)
        || is_kept_raw_by_most_holders(node, fetcher, epoch, |peer| is_drawn(node, peering, peer))
        || !peering.is_discovering() && has_too_few_holders(node, peering, fetcher, epoch)
}

/// Whether starting `epoch` besides `fetched_epochs` would use the disk reserve for a join that cannot end even with it.
///
/// A join that needs no more epochs raw than the disk has room for may use the reserve. While `are_headers_pending`,
/// that number is unknown.
pub(super) fn is_reserve_exceeded(
    node: &NodeState,
    fetcher: &Fetcher,
    epoch: u64,
    fetched_epochs: &[u64],
    are_headers_pending: bool,
) -> bool {
    let local = &node.local;
    let Some(spare_count) = local.get_inventory().spare_epoch_count else { return false };
    if local.get_raw_epochs().contains(&epoch) || has_spare_room(node, fetcher, epoch, fetched_epochs) {
        return false;
    }
    let max_count =
        (spare_count + RESERVED_EPOCH_COUNT - local.get_inventory().reserve_deficit_epoch_count) as usize;
    let missing_epochs = local.get_missing_slices().into_iter().flatten();
    let next_epochs =
        missing_epochs.filter(|epoch| !local.get_raw_epochs().contains(epoch)).take(max_count + 1);
    are_headers_pending
        || next_epochs.filter(|&epoch| !has_enough_droplets(node, fetcher, epoch)).count() > max_count
}

/// Whether `epoch` fits outside the disk reserve, besides `fetched_epochs` and the other epochs in progress.
fn has_spare_room(node: &NodeState, fetcher: &Fetcher, epoch: u64, fetched_epochs: &[u64]) -> bool {
    let local = &node.local;
    let Some(spare_count) = local.get_inventory().spare_epoch_count else { return true };
    // These will take disk space that `spare_count` still includes.
    let mut started_epochs = BTreeSet::from_iter(fetched_epochs.iter().copied());
    started_epochs.extend(local.iter_partial_raw_epochs().filter(|&epoch| !local.has_slice(epoch)));
    started_epochs.extend(Claims::new(fetcher).iter_heights().map(|height| local.find_epoch(height)));
    started_epochs.retain(|&started| started != epoch && started < local.get_epoch_count());
    spare_count > started_epochs.len() as u64
}

/// Made-up addresses and slices cannot hide this. One subnet is no majority, since it may just have answered first.
///
/// A holder counts whatever its role. Otherwise a few raw peers would be the majority among storage nodes.
pub(crate) fn is_kept_raw_by_most_holders(
    node: &NodeState,
    fetcher: &Fetcher,
    epoch: u64,
    is_witness: impl Fn(&Peer) -> bool,
) -> bool {
    has_raw_majority(node, fetcher, epoch, is_witness, |peer| peer.has_slice(epoch))
}

/// What the raw offers of an old epoch mean to a storage node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OfferVerdict {
    /// There is none, or the reached holders may save the epoch.
    Saved,
    /// The node must keep the epoch raw.
    Unsaved,
    /// Only a count of the holders can tell. `has_full_majority` if most drawn full nodes offer the epoch.
    Unknown { has_full_majority: bool },
}

/// Storage nodes keep nothing raw and would all wait for each other, so they count only if the holders that this node has
/// itself reached may save the epoch. Undialable peers are never drawn, so any offer suffices once the node's own dials have
/// shown the epoch unsaved.
pub(crate) fn judge_raw_offers(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    epoch: u64,
    is_audited_unsaved: bool,
) -> OfferVerdict {
    let heights = node.local.get_heights(epoch);
    let is_offering = |peer: &Peer| !peer.info.is_introduced && peer.unsaved_heights.overlaps(&heights);
    if !fetcher.peers.iter().any(|(_, peer)| is_offering(peer)) {
        return OfferVerdict::Saved;
    }
    let is_witness = |peer: &Peer| is_drawn(node, peering, peer);
    let is_full_holder = |peer: &Peer| peer.has_slice(epoch) && !peer.has_storage_role;
    let has_full_majority = has_raw_majority(node, fetcher, epoch, is_witness, is_full_holder);
    if is_kept_raw_by_most_holders(node, fetcher, epoch, is_witness)
        || has_full_majority && is_audited_unsaved
    {
        return OfferVerdict::Unsaved;
    }
    if !has_too_few_reached_holders(node, peering, fetcher, epoch) {
        return OfferVerdict::Saved;
    }
    // A fetch restarts discovery, which must not end the role.
    let has_seen_network = node.local.role == Role::Full || peering.has_finished_discovery();
    let may_be_dialable = |peer: &Peer| {
        is_dialable(peering, peer)
            || peering
                .get_listen_address(peer.info.key)
                .is_some_and(|address| !peering.is_unreachable(address))
    };
    let has_too_few_addresses = || {
        let tally = count_possible_holders(node, peering, fetcher, epoch, may_be_dialable, true);
        tally.get_verdict(&node.config.coding) == Verdict::NotSaved
    };
    match is_audited_unsaved || has_seen_network && has_too_few_addresses() {
        true => OfferVerdict::Unsaved,
        false => OfferVerdict::Unknown { has_full_majority },
    }
}

/// Whether the connected holders of `epoch` that can be dialed are too few to save it. Those that this node has reached
/// before count only as duplicates.
fn has_too_few_reached_holders(node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> bool {
    let claimants =
        fetcher.peers.iter().filter(|(_, peer)| peer.has_durable_slice(epoch) && is_dialable(peering, peer));
    let claims =
        BTreeMap::from_iter(claimants.map(|(_, peer)| (peer.info.key, describe_claim(peering, peer))));
    let reached_holders = iter_reached_holders(node, peering, epoch, |key| claims.contains_key(key));
    let holders = Vec::from_iter(claims.values().copied().chain(reached_holders));
    node.config.get_saved_rule().count_holders(&holders).get_verdict(&node.config.coding) == Verdict::NotSaved
}

fn has_raw_majority(
    node: &NodeState,
    fetcher: &Fetcher,
    epoch: u64,
    is_witness: impl Fn(&Peer) -> bool,
    is_holder: impl Fn(&Peer) -> bool,
) -> bool {
    let heights = node.local.get_heights(epoch);
    // The old tail of a returning node is no sign that the epoch is unsaved. The newest bodies are still being relayed.
    let relayed_start = node.local.get_next_height().saturating_sub(MAX_NEW_BLOCK_COUNT);
    let old_heights = heights.start..relayed_start.clamp(heights.start, heights.end);
    let is_raw = |peer: &Peer| {
        peer.unsaved_heights.overlaps(&heights) && peer.unsaved_heights.gaps(&old_heights).next().is_none()
    };
    let witnesses =
        Vec::from_iter(fetcher.peers.iter().map(|(_, peer)| peer).filter(|peer| is_witness(peer)));
    let holders = witnesses.iter().filter(|peer| is_raw(peer) || is_holder(peer));
    let answers = Vec::from_iter(holders.map(|peer| (peer.info.address.ip(), is_raw(peer))));
    witnesses.iter().any(|peer| peer.info.subnet != witnesses[0].info.subnet)
        && Votes::count_answers(node.config.max_holders_per_subnet, answers.into_iter()).is_majority()
}

/// Whether it is not saved even if the suspects and the peers behind a partition are holders too. Their silence may have
/// a local cause.
pub(crate) fn is_unsavable(node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> bool {
    count_possible_holders(node, peering, fetcher, epoch, |_| true, true).get_verdict(&node.config.coding)
        == Verdict::NotSaved
}

/// Whether a partition would explain why `epoch` has too few holders.
pub(crate) fn may_be_partitioned(node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> bool {
    peering.iter_partitioned_records(node.now).next().is_some()
        && has_too_few_holders(node, peering, fetcher, epoch)
        && !is_unsavable(node, peering, fetcher, epoch)
}

/// Whether the peers that [`is_unsavable`] counts have fewer droplets of `epoch` than it has symbols.
///
/// A saturated local link makes every holder a suspect. An epoch that a low `min_saved_slices` saves is excluded, since
/// the node would prune it and fetch it again.
pub(crate) fn has_lost_holders(node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> bool {
    let (coding, tally) =
        (&node.config.coding, count_possible_holders(node, peering, fetcher, epoch, |_| true, true));
    tally.claimed_count < coding.min_saved_slices
        && tally.claimed_count * SLICE_DROPLET_COUNT < coding.symbol_count.into()
}
