//! How a leaving or paused node appears to its peers, and how a leaving one reaches its successors.

use std::net::SocketAddr;

use super::Peering;
use super::connections::Connection;
use crate::address::canonicalize_address;
use crate::wire::event::{Action, Actions};
use crate::wire::ids::{ConnectionId, Now};
use crate::wire::record::PeerRecord;

impl Peering {
    pub(crate) fn is_leaving(&self) -> bool {
        self.is_leaving
    }

    /// A drain overrides the upload limit, since only this node may have what it hands over.
    pub(crate) fn is_upload_paused(&self) -> bool {
        self.is_at_upload_limit && !self.is_leaving
    }

    pub(crate) fn set_leaving(&mut self, now: Now, is_leaving: bool, actions: &mut Actions) {
        if std::mem::replace(&mut self.is_leaving, is_leaving) != is_leaving {
            self.successor_keys.clear();
            self.end_connections(now, actions);
        }
    }

    pub(crate) fn set_at_upload_limit(&mut self, now: Now, is_at_limit: bool, actions: &mut Actions) {
        if std::mem::replace(&mut self.is_at_upload_limit, is_at_limit) != is_at_limit && !self.is_leaving {
            self.end_connections(now, actions);
        }
    }

    /// Only a hello tells every release whether a peer is a holder, so a change of that ends all connections.
    fn end_connections(&mut self, now: Now, actions: &mut Actions) {
        for id in Vec::from_iter(self.connections.iter().map(|(id, _)| id)) {
            self.remove_connection(now.monotonic, id, None);
            actions.push(Action::Disconnect(id));
        }
    }

    pub(crate) fn set_successors(&mut self, addresses: impl Iterator<Item = SocketAddr>) {
        self.successor_keys = addresses.map(|address| (canonicalize_address(address), None)).collect();
        // The next dial replaces a connection that is open already.
        self.connections.iter_mut().for_each(|(_, connection)| connection.is_successor = false);
    }

    /// The connection that was dialed to the successor's `address`. Another node may have the same key, so any other
    /// connection stands for it only if that shows it to be no successor.
    pub(crate) fn find_successor(&self, address: SocketAddr) -> Option<ConnectionId> {
        let (id, connection) = self.find_successor_key(address)?;
        let is_dialed = connection.is_successor && connection.info.address == canonicalize_address(address);
        (is_dialed || self.is_temporary(id)).then_some(id)
    }

    /// The connected successor that has the key which a dial to `address` has found.
    pub(crate) fn find_successor_with_same_key(&self, address: SocketAddr) -> Option<SocketAddr> {
        let (_, connection) = self.find_successor_key(address)?;
        connection.is_successor.then_some(connection.info.address)
    }

    fn find_successor_key(&self, address: SocketAddr) -> Option<(ConnectionId, &Connection)> {
        self.connections.find_joined((*self.successor_keys.get(&canonicalize_address(address))?)?)
    }

    /// The record that the peer on connection `id` has signed for itself.
    pub(crate) fn get_record(&self, id: ConnectionId) -> Option<&PeerRecord> {
        self.connections.get(id)?.record.as_ref()
    }

    /// Whether connection `id` was dialed to a named successor. Its end would restart the readback.
    pub(crate) fn is_successor(&self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|connection| connection.is_successor)
    }

    /// Returns whether a new `connection` may continue. One that was dialed to a named successor precedes all others with
    /// its key, unless that peer is temporary: two leaving nodes would close each other's.
    pub(super) fn admit_successor_key(&mut self, connection: &mut Connection, actions: &mut Actions) -> bool {
        let (key, address) = (connection.info.key, connection.info.address);
        let existing = self.connections.find_joined(key).filter(|&(id, _)| !self.is_temporary(id));
        let existing = existing.map(|(id, open)| (id, open.is_successor));
        let Some(successor_key) =
            self.successor_keys.get_mut(&address).filter(|_| connection.info.is_outbound)
        else {
            return connection.info.is_outbound || existing.is_none_or(|(_, is_successor)| !is_successor);
        };
        (*successor_key, connection.is_successor, connection.is_visit) = (Some(key), true, false);
        if let Some((id, false)) = existing {
            self.close_connection(
                connection.opened_at,
                id,
                "replaced by a dial to a named successor",
                actions,
            );
        }
        true
    }

    pub(crate) fn dial_successor(&mut self, now: Now, address: SocketAddr, actions: &mut Actions) {
        let address = canonicalize_address(address);
        let is_open = self
            .connections
            .iter()
            .any(|(_, open)| open.info.is_outbound && !open.is_joined && open.info.address == address);
        if !is_open && !self.dialer.pending.contains_key(&address) && self.count_free_descriptors() > 0 {
            self.start_dial(now.monotonic, address, actions);
        }
    }
}
