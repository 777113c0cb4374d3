//! Turns connected peers and verified responses into the [`Holder`]s that the rule judges.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::{DropletId, SLICE_DROPLET_COUNT};

use super::fetcher::Fetcher;
use super::local::LocalChain;
use super::node::NodeState;
use crate::address::Subnet;
use crate::fetch::Peer;
use crate::peers::Peering;
use crate::peers::ReachedPeer;
use crate::saved_rule::{Holder, Response, SavedRule, Tally, Verdict};
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::wire::job::Job;
use crate::wire::message::{Announcement, Load};
use crate::wire::record::PeerRecord;

/// A holder counts toward a proof for at most this long after its visit.
pub(crate) const MAX_CHALLENGE_DURATION: Duration = Duration::from_mins(10);
/// The newest epochs, whose rebuilds supply their own deliveries.
const MAX_RECENT_EPOCH_COUNT: u64 = 32;

/// The holders that sent a correct sample of one epoch.
pub(crate) type VerifiedHolders = BTreeMap<PeerKey, Holder>;

pub(crate) fn is_dialable(peering: &Peering, peer: &Peer) -> bool {
    peer.info.is_outbound || peering.is_dialable(peer.info.key)
}

/// Whether this node drew the address of `peer`, whichever side dialed.
pub(crate) fn is_drawn(node: &NodeState, peering: &Peering, peer: &Peer) -> bool {
    peer.info.is_outbound || peering.get_draw_time(node.get_time(), peer.info.key).is_some()
}

/// Whether more of the dialed subnets than can be liars have no free uplink or inbound slot. Other joiners do not count.
pub(crate) fn are_holders_loaded(node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
    let addresses = peering.iter_refusing_addresses(node.now);
    let mut loads = BTreeMap::from_iter(addresses.map(|address| (Subnet::from_ip(address.ip()), true)));
    for (_, peer) in fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound && !peer.is_syncing()) {
        *loads.entry(peer.info.subnet).or_default() |= peer.announcement.load == Load::Serving;
    }
    3 * loads.values().filter(|&&is_loaded| is_loaded).count() > loads.len()
}

/// The holder that `peer` claims to be.
pub(crate) fn describe_claim(peering: &Peering, peer: &Peer) -> Holder {
    let is_responsive = is_dialable(peering, peer) && !peer.is_suspect();
    let response = if is_responsive { Response::Claimed } else { Response::Unresponsive };
    Holder { slice: peer.announcement.slice, ip: peer.info.address.ip(), response }
}

/// The holder that the owner of `record` may be, although it has announced no epoch to this node.
pub(crate) fn describe_record(record: &PeerRecord) -> Holder {
    Holder { slice: record.slice, ip: record.address.ip(), response: Response::Unresponsive }
}

/// The peers whose announcement a saturated link or their full inbound slots kept from an audit. They
/// count against the alarm for every epoch.
#[derive(Debug, Default)]
pub(crate) struct CongestedHolders {
    /// The dialable peers that were connected during the audit, with `None` for those that have announced.
    peers: BTreeMap<PeerKey, Option<Holder>>,
}

impl CongestedHolders {
    pub(crate) fn record_peers(&mut self, peering: &Peering, fetcher: &Fetcher) {
        for (_, peer) in fetcher.peers.iter().filter(|(_, peer)| is_dialable(peering, peer)) {
            let holder = Holder {
                slice: peer.info.slice,
                ip: peer.info.address.ip(),
                response: Response::Unresponsive,
            };
            self.peers
                .entry(peer.info.key)
                .or_insert(Some(holder))
                .take_if(|_| peer.announcement != Announcement::default());
        }
    }

    pub(crate) fn list_holders(&self, node: &NodeState, peering: &Peering) -> Vec<Holder> {
        let records = peering.iter_congested_records(node.now).chain(peering.iter_refusing_records(node.now));
        let mut holders =
            BTreeMap::from_iter(records.map(|record| (record.key, Some(describe_record(record)))));
        holders.extend(&self.peers);
        holders.into_values().flatten().collect()
    }
}

/// Whether `peer` may count toward a deletion: it is known to be a node, and no `rebuild`.
pub(crate) fn is_permanent(peering: &Peering, peer: &Peer) -> bool {
    !peer.is_provisional() && peering.is_permanent(peer.info.key)
}

/// Returns a test for the peers that may yet turn out to be on an abandoned branch, whose directories will be deleted.
/// A tip above the local one cannot be compared, and is suspect only beside a peer that is known to be on another branch.
pub(crate) fn create_branch_filter(node: &NodeState, fetcher: &Fetcher) -> impl Fn(&Peer) -> bool + use<> {
    let has_fork = fetcher.peers.iter().any(|(_, peer)| peer.is_conflicting());
    let next_height = node.local.get_next_height();
    move |peer| peer.is_comparing_branch() || has_fork && peer.get_next_height() > next_height
}

/// Takes the announcement that has arrived on `connection`.
pub(crate) fn record_holdings(
    node: &NodeState,
    peering: &mut Peering,
    fetcher: &Fetcher,
    connection: ConnectionId,
) {
    let Some(peer) = fetcher.peers.get(connection) else { return };
    let epoch_end = find_held_epoch_end(&node.local, peer);
    peering.record_holdings(connection, epoch_end);
    // An announcement can precede this node's headers.
    let does_either_lack_slices = peer.is_syncing()
        || peer.announcement.slice_epochs.gaps(&(0..node.local.get_epoch_count())).next().is_some()
        || node.local.get_tip().is_none()
        || !node.local.get_missing_slices().is_empty();
    peering.record_slice(connection, peer.announcement.slice, does_either_lack_slices);
}

/// The end of the epochs for which `peer` counts as a holder once it is disconnected.
fn find_held_epoch_end(local: &LocalChain, peer: &Peer) -> u64 {
    let Announcement { slice_epochs, raw_heights, .. } = &peer.announcement;
    let end = slice_epochs.last().map_or(0, |epochs| epochs.end);
    if peer.is_provisional() {
        0
    } else if peer.is_syncing() {
        // A joiner has the newest epochs before the older ones.
        slice_epochs.get(&0).map_or(0, |epochs| epochs.end)
    } else if end > 0 && end >= local.get_epoch_count() || raw_heights.contains(&local.get_heights(end).start)
    {
        // It follows the chain, and so encodes the later epochs too.
        u64::MAX
    } else {
        end
    }
}

/// The former peers that are or may be holders of `epoch`, and that `is_listed` does not accept.
pub(crate) fn iter_reached_holders(
    node: &NodeState,
    peering: &Peering,
    epoch: u64,
    is_listed: impl Fn(&PeerKey) -> bool,
) -> impl Iterator<Item = Holder> {
    let peers = peering.iter_reached_peers(node.now, epoch);
    (peers.filter(move |peer| !is_listed(&peer.record.key)))
        .map(|peer| describe_reached_peer(&peer, peer.is_confirmed))
}

/// The holder that a former peer is if `is_holder`, and else may be.
pub(crate) fn describe_reached_peer(peer: &ReachedPeer, is_holder: bool) -> Holder {
    let response = if is_holder { Response::Reached } else { Response::Unconfirmed };
    Holder { response, ..describe_record(peer.record) }
}

/// Lists those of `verified` that are not banned, the other connected peers that announce `epoch`, and, if those may
/// suffice, the former peers.
pub(crate) fn list_holders(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    epoch: u64,
    verified: &VerifiedHolders,
) -> Vec<Holder> {
    list_holders_with(node, peering, fetcher, epoch, verified, BTreeMap::new())
}

/// Like [`list_holders`], with the `claims` of peers that were visited.
pub(crate) fn list_holders_with(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    epoch: u64,
    verified: &VerifiedHolders,
    mut claims: BTreeMap<PeerKey, Holder>,
) -> Vec<Holder> {
    let claimants =
        fetcher.peers.iter().filter(|(_, peer)| peer.has_durable_slice(epoch) && !peer.info.is_introduced);
    claims.extend(claimants.map(|(_, peer)| (peer.info.key, describe_claim(peering, peer))));
    claims.extend(
        verified.iter().map(|(&key, &holder)| (key, Holder { response: Response::Verified, ..holder })),
    );
    let unbanned = claims.iter().filter(|(key, _)| !peering.is_banned(**key));
    let mut holders = Vec::from_iter(unbanned.map(|(_, &holder)| holder));
    if holders.len() >= node.config.coding.min_saved_slices as usize {
        holders.extend(iter_reached_holders(node, peering, epoch, |key| claims.contains_key(key)));
    }
    holders
}

/// Whether the connected peers would not save `epoch` even if all of their claims were true.
pub(crate) fn has_too_few_claims(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    epoch: u64,
    max_holders_per_subnet: u32,
) -> bool {
    let rule = SavedRule { max_holders_per_subnet, ..node.config.get_saved_rule() };
    let tally = rule.count_holders(&list_holders(node, peering, fetcher, epoch, &VerifiedHolders::new()));
    tally.get_verdict(&rule.coding) == Verdict::NotSaved
}

/// Whether only `max_holders_per_subnet` makes the claims of `epoch` too few, those of visited peers included.
pub(crate) fn is_limited_by_subnet_cap(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    epoch: u64,
    claims: BTreeMap<PeerKey, Holder>,
) -> bool {
    let holders = list_holders_with(node, peering, fetcher, epoch, &VerifiedHolders::new(), claims);
    let is_too_few =
        |rule: SavedRule| rule.count_holders(&holders).get_verdict(&rule.coding) == Verdict::NotSaved;
    let rule = node.config.get_saved_rule();
    !is_too_few(SavedRule { max_holders_per_subnet: u32::MAX, ..rule }) && is_too_few(rule)
}

/// Returns whether `holders` prove that `epoch` is saved, and if so records the proof.
pub(crate) fn record_holders(
    node: &mut NodeState,
    actions: &mut Actions,
    epoch: u64,
    holders: &[Holder],
) -> bool {
    let Some(proof) = node.config.get_saved_rule().prove_saved(epoch, holders) else { return false };
    node.proofs.record_drain_proof(node.now.monotonic, epoch);
    // Bodies that arrive later may restore an epoch that was lost meanwhile, and need a new proof.
    if node.local.get_raw_epochs().contains(&epoch) {
        node.proofs.insert(node.now.monotonic, proof);
    }
    if !node.local.is_saved(epoch) {
        actions.run_job(Job::MarkSaved(epoch..epoch + 1));
    }
    true
}

/// One stored symbol would pass as the plain copy, or as a repair droplet, which its holder chooses.
fn iter_samples(sources: &[(ConnectionId, DropletId)]) -> impl Iterator<Item = &(ConnectionId, DropletId)> {
    sources.iter().filter(|(_, droplet)| (1..SLICE_DROPLET_COUNT).contains(&droplet.slot))
}

/// Takes droplets of `epoch` that a rebuild has just verified, so that no challenge asks their senders for another.
pub(crate) fn record_rebuild_deliveries(
    node: &mut NodeState,
    fetcher: &Fetcher,
    epoch: u64,
    sources: &[(ConnectionId, DropletId)],
) {
    // A joiner rebuilds thousands of epochs, and stores only the newest raw.
    let is_recent = epoch + MAX_RECENT_EPOCH_COUNT >= node.local.get_epoch_count();
    for scope in [None].into_iter().chain(is_recent.then_some(Some(epoch))) {
        let senders = iter_samples(sources).filter_map(|&(connection, _)| fetcher.peers.get(connection));
        node.proofs.record_deliveries(node.now.monotonic, scope, senders.map(|peer| peer.info.key));
    }
}

/// Takes the verified droplets of a complete rebuild of `epoch` as evidence. A rebuild can take hours, so only
/// senders that are still connected, and still announce their slice of it, count.
pub(crate) fn record_rebuild(
    node: &mut NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    actions: &mut Actions,
    epoch: u64,
    sources: &[(ConnectionId, DropletId)],
) {
    let may_be_abandoned = create_branch_filter(node, fetcher);
    let verified = iter_samples(sources).filter_map(|&(connection, droplet)| {
        let peer = fetcher
            .peers
            .get(connection)
            // One true droplet of a copy shows nothing of the other eleven, which only manifest keys vouch for.
            .filter(|peer| {
                is_dialable(peering, peer)
                    && is_permanent(peering, peer)
                    && !peer.may_have_key_copy(epoch)
                    && !may_be_abandoned(peer)
            })?;
        (peer.announcement.slice == droplet.slice && peer.has_slice(epoch))
            .then(|| (peer.info.key, describe_claim(peering, peer)))
    });
    let holders = list_holders(node, peering, fetcher, epoch, &verified.collect());
    record_holders(node, actions, epoch, &holders);
}

/// Whether `epoch` is not saved even if every address that remains to be dialed is a holder.
pub(crate) fn has_too_few_holders(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    epoch: u64,
) -> bool {
    let tally = count_possible_holders(node, peering, fetcher, epoch, |peer| !peer.is_suspect(), false);
    tally.get_verdict(&node.config.coding) == Verdict::NotSaved
}

/// Counts the connected holders of `epoch` that `is_counted` accepts, every address that remains to be dialed, and, if
/// `counts_partitioned`, the former peers whose dials have begun to time out.
pub(crate) fn count_possible_holders(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
    epoch: u64,
    is_counted: impl Fn(&Peer) -> bool,
    counts_partitioned: bool,
) -> Tally {
    let claimants = fetcher
        .peers
        .iter()
        .filter(|(_, peer)| peer.has_durable_slice(epoch) && is_counted(peer) && !peer.info.is_introduced);
    let mut holders = Vec::from_iter(claimants.map(|(_, peer)| describe_claim(peering, peer)));
    let records = peering.iter_undialed_records().chain(peering.iter_congested_records(node.now));
    let records = records.chain(peering.iter_partitioned_records(node.now).filter(|_| counts_partitioned));
    holders.extend(
        BTreeMap::from_iter(records.map(|record| (record.key, describe_record(record)))).into_values(),
    );
    node.config.get_saved_rule().count_holders(&holders)
}
