//! The joiners that a node serves. See `journal/stampede-matching.md`.

use std::time::Duration;

use super::Peering;
use super::introductions::IDLE_PEER_COUNT;
use super::standing::MAX_OFFER_COUNT;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;

/// A joiner keeps its slot for this long after its introduction, and after each request for history.
pub(super) const CLIENT_TIMEOUT: Duration = Duration::from_secs(15);
/// The same at a holder whose uplink idles for lack of a free socket, while other joiners wait.
const IDLE_CLIENT_TIMEOUT: Duration = Duration::from_secs(3);

impl Peering {
    /// Notes that a peer fetches history, so that idle connections are evicted before its own.
    pub(crate) fn note_client(&mut self, id: ConnectionId) {
        if let Some(connection) = self.connections.get_mut(id) {
            connection.useful_sequence = connection.useful_sequence.max(1);
            connection.client_until = connection.last_activity_at + CLIENT_TIMEOUT;
        }
    }

    /// Whether the connection `id` serves no client, tour, drain or slice copy.
    pub(crate) fn is_releasable(&self, now: Duration, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|peer| {
            now >= peer.client_until && !peer.is_visit && !peer.is_successor && !peer.is_copy_peer
        })
    }

    /// Restarts the timeout of the clients among `ids`, to which responses are under way.
    pub(crate) fn renew_clients(&mut self, now: Duration, ids: impl Iterator<Item = ConnectionId>) {
        for id in ids {
            if let Some(connection) = self.connections.get_mut(id).filter(|peer| now < peer.client_until) {
                connection.client_until = now + CLIENT_TIMEOUT;
            }
        }
    }

    pub(super) fn count_introduced_clients(&self, now: Duration) -> usize {
        self.connections
            .iter()
            .filter(|(_, peer)| peer.introducer.is_some() && now < peer.client_until)
            .count()
    }

    /// Frees the sockets for this node's offers. A slice has only a few useful droplets for each joiner, so a fast uplink
    /// needs several new clients a second.
    pub(super) fn release_idle_clients(&mut self, now: Duration, actions: &mut Actions) {
        if self.demand.is_joiner || !self.demand.are_peers_loaded || self.is_node_dialable() {
            return;
        }
        let (idle_times, copy_ids) =
            (now..now + CLIENT_TIMEOUT - IDLE_CLIENT_TIMEOUT, self.connections.list_copy_peers());
        let idle = self.connections.iter().filter(|(id, peer)| {
            peer.introducer.is_some() && idle_times.contains(&peer.client_until) && !copy_ids.contains(id)
        });
        let mut ranked = Vec::from_iter(idle.map(|(id, peer)| (peer.client_until, id)));
        ranked.sort_unstable();
        // New clients first displace the other introduced peers, down to `IDLE_PEER_COUNT`.
        let release_count = (self.count_introduced_clients(now) + IDLE_PEER_COUNT + MAX_OFFER_COUNT)
            .saturating_sub(self.get_introduced_limit());
        for (_, id) in ranked.into_iter().take(release_count) {
            self.close_connection(now, id, "requests no history, and other joiners need its slot", actions);
        }
    }
}
