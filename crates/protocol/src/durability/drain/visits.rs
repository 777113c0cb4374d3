//! The draw of a default drain on a node whose sockets are too few for a conclusive one. It replaces the peers that have
//! answered, and keeps their answers.

use std::net::IpAddr;
use std::time::Duration;

use super::Drain;
use crate::fetch::Peer;
use crate::peers::{PeerInfo, Peering};
use crate::state::fetcher::Fetcher;
use crate::state::holders::MAX_CHALLENGE_DURATION;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::witnesses::Votes;

/// A peer has this long to announce the custody before it is replaced.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);

/// A drawn peer that has passed, and whose connection the node has then closed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Visit {
    pub ip: IpAddr,
    pub drawn_at: Duration,
    closed_at: Duration,
}

impl Drain {
    /// Whether the node can draw further peers only in place of the current ones, and so many of those may pass that this
    /// can end the drain.
    pub(super) fn needs_visits(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        may_pass: impl Fn(ConnectionId, &Peer) -> bool,
    ) -> bool {
        if !self.successors.is_empty()
            || !self.custody.is_readable()
            || self.custody.needs_slice_successor()
            || 8 * peering.get_outbound_count() < 7 * node.config.peering.max_outbound_count
            || peering.iter_undialed_records().next().is_none()
        {
            return false;
        }
        let drawn = fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound && !peer.is_temporary);
        let answers = (drawn.map(|(connection, peer)| (peer.info.address.ip(), may_pass(connection, peer))))
            .chain(self.visits.values().map(|visit| (visit.ip, true)));
        Votes::count_answers(node.config.max_holders_per_subnet, Vec::from_iter(answers).into_iter())
            .exceeds_liar_fraction()
    }

    /// Forgets the visits that have expired, and those whose peer has withdrawn its claim on a later connection.
    pub(super) fn expire_visits(&mut self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) {
        self.visits.retain(|&key, visit| {
            node.get_time() < visit.closed_at + MAX_CHALLENGE_DURATION && !peering.is_banned(key)
        });
        for (_, peer) in fetcher.peers.iter() {
            if peer.is_temporary || peer.announcement.tip.is_some() && !self.claims_custody(peer) {
                self.visits.remove(&peer.info.key);
            }
        }
    }

    /// Closes the connections of the drawn peers that have answered. Those that have not passed stay in the total.
    pub(super) fn replace_answered_peers(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
    ) {
        let now = node.get_time();
        let has_passed = |connection, peer: &Peer| {
            self.has_passed(node, connection, peer)
                && self.custody.are_unknown_epochs_claimed(&node.local, peer)
        };
        if !self.needs_visits(node, peering, fetcher, has_passed) {
            return;
        }
        let mut results = Vec::new();
        for (connection, peer) in fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound) {
            let PeerInfo { key, address, .. } = peer.info;
            if has_passed(connection, peer) {
                results.push((
                    key,
                    Some(Visit { ip: address.ip(), drawn_at: peer.connected_at, closed_at: now }),
                ));
                peering.drop_peer(node.now, connection, "has passed the challenge of a drain", actions);
            } else if peer.is_suspect()
                || self.readbacks.get(&connection).is_some_and(|readback| readback.has_failed)
                || !self.claims_custody(peer) && now >= peer.connected_at + CLAIM_TIMEOUT
            {
                results.push((key, None));
                peering.drop_peer(node.now, connection, "has not passed the challenge of a drain", actions);
                if !peer.is_temporary {
                    peering.record_silent_witness(node.now, key, address);
                }
            }
        }
        for (key, visit) in results {
            self.visits.remove(&key);
            self.visits.extend(visit.map(|visit| (key, visit)));
        }
    }
}
