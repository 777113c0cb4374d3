//! Counts the peers that offer history raw, by subnet.

use std::collections::BTreeMap;

use rangemap::RangeSet;

use super::fetcher::Fetcher;
use super::holders::is_drawn;
use super::node::NodeState;
use super::overlaps::{select_epochs, sum_overlaps};
use crate::address::Subnet;
use crate::fetch::Peer;
use crate::peers::Peering;
use crate::witnesses::share_vote_units;

pub(crate) type Offers = BTreeMap<Subnet, RangeSet<u64>>;

/// Liars choose to connect, so inbound peers make a majority only on a node that has dialed none.
pub(crate) fn create_witness_filter(node: &NodeState, peering: &Peering) -> impl Fn(&Peer) -> bool {
    let has_outbound_peer = peering.get_outbound_count() > 0;
    let is_chosen = move |peer: &Peer| is_drawn(node, peering, peer) || peering.is_seed(peer.info.key);
    move |peer| !peer.info.is_introduced && (is_chosen(peer) || !has_outbound_peer)
}

/// Returns the epochs that most holders other than archives keep raw.
pub(crate) fn find_raw_majority_epochs(
    node: &NodeState,
    peering: &Peering,
    fetcher: &Fetcher,
) -> RangeSet<u64> {
    let is_witness = create_witness_filter(node, peering);
    find_majority_epochs(node, fetcher, |peer| {
        is_witness(peer) && peer.announcement.archived_epochs.is_empty()
    })
    .0
}

/// Pairs each of `peers` with its share of the votes of its subnet. One raw copy must not speak for a whole subnet.
fn list_voters<'a>(node: &NodeState, peers: impl Iterator<Item = &'a Peer>) -> Vec<(&'a Peer, i64)> {
    let peers = Vec::from_iter(peers);
    let ips = peers.iter().map(|peer| peer.info.address.ip());
    peers.iter().copied().zip(share_vote_units(node.config.max_holders_per_subnet, ips)).collect()
}

/// The epochs that most of their holders keep raw, and those of them that several subnets do.
pub(crate) fn find_majority_epochs(
    node: &NodeState,
    fetcher: &Fetcher,
    is_witness: impl Fn(&Peer) -> bool,
) -> (RangeSet<u64>, RangeSet<u64>) {
    let find_epochs =
        |heights: &RangeSet<u64>| RangeSet::from_iter(node.local.iter_contained_epochs(heights));
    // A suspect counts, since a slow local link makes every holder one.
    let holders = fetcher.peers.iter().map(|(_, peer)| peer).filter(|peer| {
        is_witness(peer) && !(peer.announcement.slice_epochs.is_empty() && peer.unsaved_heights.is_empty())
    });
    // For each holder: the epochs that it keeps raw, and those that it holds in either form.
    let votes = Vec::from_iter(list_voters(node, holders).into_iter().flat_map(|(peer, vote)| {
        let raw_epochs = find_epochs(&peer.unsaved_heights);
        [(&raw_epochs | &peer.announcement.slice_epochs, -vote), (raw_epochs, 2 * vote)]
    }));
    let epoch_count = node.local.get_epoch_count();
    let margins = sum_overlaps(votes.iter().map(|(epochs, vote)| (epochs, *vote)), epoch_count);
    let majority_epochs = select_epochs(&margins, |&margin| margin > 0);
    let offers = Vec::from_iter(collect_offers(fetcher, &is_witness, |_| true).values().map(find_epochs));
    let raw_counts = sum_overlaps(offers.iter().map(|epochs| (epochs, 1)), epoch_count);
    let shared_epochs = &majority_epochs & &select_epochs(&raw_counts, |&count| count > 1);
    (majority_epochs, shared_epochs)
}

/// The heights that most connected peers offer raw. A suspect's offer does not count.
pub(crate) fn find_common_heights(node: &NodeState, fetcher: &Fetcher) -> RangeSet<u64> {
    let voters =
        list_voters(node, fetcher.peers.iter().map(|(_, peer)| peer).filter(|peer| !peer.info.is_introduced));
    let total: i64 = voters.iter().map(|(_, vote)| vote).sum();
    let offers = voters.iter().filter(|(peer, _)| !peer.is_suspect());
    let votes = sum_overlaps(offers.map(|(peer, vote)| (&peer.unsaved_heights, *vote)), u64::MAX);
    select_epochs(&votes, |&vote| 2 * vote > total)
}

/// The heights that the witnesses of each connected subnet offer raw, of those that `is_trusted` accepts.
pub(crate) fn collect_offers(
    fetcher: &Fetcher,
    is_witness: impl Fn(&Peer) -> bool,
    is_trusted: fn(&Peer) -> bool,
) -> Offers {
    let mut offers = Offers::new();
    for (_, peer) in fetcher.peers.iter().filter(|(_, peer)| is_witness(peer)) {
        let heights = peer.unsaved_heights.iter().filter(|_| is_trusted(peer));
        offers.entry(peer.info.subnet).or_default().extend(heights.cloned());
    }
    offers
}
