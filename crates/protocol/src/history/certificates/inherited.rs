//! Decides when the blocks of an earlier release's directory become first-hand on a chain without a schedule.
//!
//! That release did not record whether it had finished fetching certificates, so only peers can tell. Their announcements
//! count, and their silence does not: no timeout ends the wait. See `journal/bugs/upgraded_joiner_omits_certificates.md`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;

use super::sync::claims_more;
use super::{Certificates, run_job, shares_branch};
use crate::fetch::Peer;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::certificate_job::CertificateJob;
use crate::wire::event::Actions;
use crate::wire::ids::PeerKey;

const MAX_CLAIMANT_COUNT: usize = 256;

#[derive(Debug)]
pub(super) struct InheritedBlocks {
    heights: Range<u64>,
    may_have_had_seed: bool,
    is_first_hand: bool,
    /// The seeds whose last announcement was a confirmation.
    confirming_seeds: BTreeSet<SocketAddr>,
    /// The peers that have claimed further certificates at the node's height. Only their own announcement removes them.
    claimants: BTreeSet<PeerKey>,
}

impl InheritedBlocks {
    pub(super) fn new(next_height: u64, may_have_had_seed: bool, is_first_hand: bool) -> Self {
        let (confirming_seeds, claimants) = Default::default();
        Self { heights: 0..next_height, may_have_had_seed, is_first_hand, confirming_seeds, claimants }
    }

    /// Returns whether no peer claims a further certificate, and every seed confirms that. A directory that has never
    /// had a seed needs no confirmation.
    fn review_peers(&mut self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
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
                None => !self.may_have_had_seed,
            };
        self.claimants.iter().all(|&key| peering.is_banned(key))
            && !peers.iter().any(|peer| claims_more(node, peer))
            && is_confirmed_by_seeds
    }
}

impl Certificates {
    pub(super) fn review_inherited_blocks(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
    ) {
        let unconfirmed = self.inherited.as_mut().filter(|inherited| !inherited.is_first_hand);
        if unconfirmed.is_some_and(|inherited| inherited.review_peers(node, peering, fetcher))
            && self.is_complete(node, peering, fetcher)
            && !self.catch_up.awaits_announcement(fetcher)
        {
            self.record_inherited_blocks(actions, true);
        }
    }

    /// A new certificate of an inherited block proves that the confirmation was false, so a new one is required.
    pub(super) fn handle_added_certificate(&mut self, actions: &mut Actions, height: u64) {
        if self
            .inherited
            .as_ref()
            .is_some_and(|blocks| blocks.is_first_hand && blocks.heights.contains(&height))
        {
            self.record_inherited_blocks(actions, false);
        }
    }

    fn record_inherited_blocks(&mut self, actions: &mut Actions, is_first_hand: bool) {
        let Some(inherited) = &mut self.inherited else { return };
        let heights = inherited.heights.clone();
        *inherited = InheritedBlocks::new(heights.end, inherited.may_have_had_seed, is_first_hand);
        match is_first_hand {
            true => self.deliveries.first_hand_heights.insert(heights.clone()),
            false => self.deliveries.first_hand_heights.remove(heights.clone()),
        }
        run_job(actions, CertificateJob::RecordInherited { heights, is_first_hand });
    }
}
