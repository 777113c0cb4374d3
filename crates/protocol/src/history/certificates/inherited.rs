//! Decides when the blocks of an earlier release's directory become first-hand on a chain without a schedule.
//!
//! That release did not record whether it had finished fetching certificates, so only peers can tell. Their announcements
//! count, and their silence does not: no timeout ends the wait. See `journal/bugs/upgraded_joiner_omits_certificates.md`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;

use super::shares_branch;
use super::sync::claims_more;
use crate::fetch::Peer;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::ids::PeerKey;

const MAX_CLAIMANT_COUNT: usize = 256;

#[derive(Debug)]
pub(super) struct InheritedBlocks {
    pub(super) heights: Range<u64>,
    /// The seeds whose last announcement was a confirmation.
    confirming_seeds: BTreeSet<SocketAddr>,
    /// The peers that have claimed further certificates at the node's height. Only their own announcement removes them.
    claimants: BTreeSet<PeerKey>,
}

impl InheritedBlocks {
    pub(super) fn new(next_height: u64) -> Self {
        Self { heights: 0..next_height, confirming_seeds: BTreeSet::new(), claimants: BTreeSet::new() }
    }

    /// Returns whether no peer claims a further certificate, and every seed confirms that. A directory whose address book
    /// records no seed needs no confirmation.
    pub(super) fn review_peers(&mut self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        let confirms = |peer: &Peer| {
            shares_branch(peer)
                && !peer.is_syncing()
                && peer.get_next_height() >= self.heights.end
                && !claims_more(node, peer)
        };
        let peers = Vec::from_iter(fetcher.peers.iter().map(|(_, peer)| peer));
        for peer in &peers {
            if confirms(peer) {
                self.claimants.remove(&peer.info.key);
            } else if claims_more(node, peer)
                && peer.get_next_height() <= node.local.get_next_height()
                && self.claimants.len() < MAX_CLAIMANT_COUNT
            {
                self.claimants.insert(peer.info.key);
            }
            for address in peering.iter_seed_addresses(peer.info.key) {
                match confirms(peer) {
                    true => self.confirming_seeds.insert(address),
                    false => self.confirming_seeds.remove(&address),
                };
            }
        }
        let is_confirmed_by_seeds =
            match peering.compute_seed_share(|address, _| self.confirming_seeds.contains(&address)) {
                Some(share) => share >= 1.0,
                // Its only seed is this node.
                None if node.config.has_seeds => !peering.is_resolving_seeds(),
                None => !peering.has_ever_reached_seed(),
            };
        self.claimants.iter().all(|&key| peering.is_banned(key))
            && !peers.iter().any(|peer| claims_more(node, peer))
            && is_confirmed_by_seeds
    }
}
