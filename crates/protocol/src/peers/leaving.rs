//! How a leaving or paused node appears to its peers, and how a leaving one reaches its successors.

use std::net::SocketAddr;

use super::Peering;
use crate::address::canonicalize_address;
use crate::wire::event::{Action, Actions};
use crate::wire::ids::{ConnectionId, Now};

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
    }

    /// The connection of the node that a dial to the successor's `address` has found.
    pub(crate) fn find_successor(&self, address: SocketAddr) -> Option<ConnectionId> {
        let key = (*self.successor_keys.get(&canonicalize_address(address))?)?;
        Some(self.connections.find_joined(key)?.0)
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
