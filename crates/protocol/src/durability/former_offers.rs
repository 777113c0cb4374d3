//! The raw offers that a joiner waits for. They outlast their connections, so that a restart of the raw holders does
//! not end the wait.

use std::collections::BTreeMap;

use rangemap::RangeSet;

use crate::address::Subnet;
use crate::fetch::Peer;
use crate::state::context::Context;
use crate::sync::raw_budget::has_too_few_holders;
use crate::wire::ids::PeerKey;
use crate::wire::message::Announcement;

/// Keys are free, so further peers are not recorded.
const MAX_PEER_COUNT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct FormerOffers {
    /// The subnet of each peer, and the epochs that it offered while they were awaited.
    peers: BTreeMap<PeerKey, (Subnet, RangeSet<u64>)>,
}

impl FormerOffers {
    pub(super) fn iter_offers(&self) -> impl Iterator<Item = &(Subnet, RangeSet<u64>)> {
        self.peers.values()
    }

    /// Records the offers of `awaited_epochs` by the peers that `is_witness` accepts.
    pub(super) fn record_offers(
        &mut self,
        context: &Context,
        awaited_epochs: &RangeSet<u64>,
        is_witness: impl Fn(&Peer) -> bool,
    ) {
        for (_, peer) in context.peers.iter().filter(|(_, peer)| is_witness(peer)) {
            let epochs = &collect_raw_epochs(context, peer) & awaited_epochs;
            if !epochs.is_empty()
                && (self.peers.len() < MAX_PEER_COUNT || self.peers.contains_key(&peer.info.key))
            {
                self.peers.insert(peer.info.key, (peer.info.subnet, epochs));
            }
        }
    }

    /// Forgets every offer of an epoch that one of the peers has pruned since. The others have likely done so too.
    /// Where the known peers are too few to save it, that peer withdraws only its own offer.
    pub(super) fn remove_pruned_epochs(&mut self, context: &Context) {
        for (_, peer) in context.peers.iter().filter(|(_, peer)| peer.announcement != Announcement::default())
        {
            let Some((_, mut pruned_epochs)) = self.peers.get(&peer.info.key).cloned() else { continue };
            collect_raw_epochs(context, peer).into_iter().for_each(|epochs| pruned_epochs.remove(epochs));
            for pruned in pruned_epochs {
                let may_be_saved = !has_too_few_holders(context, pruned.start);
                let offers = self.peers.iter_mut().filter(|(key, _)| may_be_saved || **key == peer.info.key);
                offers.for_each(|(_, (_, epochs))| epochs.remove(pruned.clone()));
            }
        }
        self.peers.retain(|_, (_, epochs)| !epochs.is_empty());
    }
}

fn collect_raw_epochs(context: &Context, peer: &Peer) -> RangeSet<u64> {
    context.local.iter_contained_epochs(&peer.announcement.raw_heights).collect()
}
