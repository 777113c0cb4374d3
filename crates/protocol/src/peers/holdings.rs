//! What each peer last announced of its slices, and whether it is a node or a command that will exit.

use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::entry::{Entry, Source};
use super::{PeerInfo, Peering};
use crate::wire::ids::{ConnectionId, Now, PeerKey};
use crate::wire::peering_message::{TEMPORARY_PEER_FLAG, TEMPORARY_PEERS_CAPABILITY};
use crate::wire::record::PeerRecord;

/// A disconnected holder may have left the network, so its announcement supports a deletion only for this long.
const HOLDINGS_LIFETIME: Duration = Duration::from_hours(1);

/// At most `CONFIRMATION_DIAL_COUNT` unconfirmed holders are dialed in each `CONFIRMATION_INTERVAL`.
const CONFIRMATION_DIAL_COUNT: usize = 4;
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(250);

/// The summary of a peer's announcements since this node started.
#[derive(Clone, Copy, Debug)]
pub(super) struct Holdings {
    /// The peer is a holder of the epochs below this one.
    epoch_end: u64,
    is_temporary: bool,
    pub(super) is_leaving: bool,
}

/// A peer that the last dial reached, and that has no connection with an announcement.
pub(crate) struct ReachedPeer<'a> {
    pub record: &'a PeerRecord,
    /// Whether it has announced the epoch, or followed the chain, since this node started.
    pub is_announced: bool,
    /// Whether it did so as a node, and within `HOLDINGS_LIFETIME`.
    pub is_confirmed: bool,
}

impl Peering {
    /// Records that the peer on connection `id` is a holder of the epochs below `epoch_end`.
    pub(crate) fn record_holdings(&mut self, id: ConnectionId, epoch_end: u64) {
        let is_temporary = self.is_temporary(id);
        let is_leaving = is_temporary && self.has_capability(id, super::DRAIN_CAPABILITY);
        let Some(connection) = self.connections.get_mut(id) else { return };
        connection.holdings = Some(Holdings { epoch_end, is_temporary, is_leaving });
        // A peer that has cancelled its drain may stay connected for good.
        if let Some(address) = connection.get_listen_address()
            && !is_leaving
            && self.book.get(address).is_some_and(Entry::is_leaving)
        {
            self.book.update_entry(address, |entry| entry.last_holdings = None);
            self.book.is_dirty = true;
        }
    }

    /// Whether the hello on connection `id` does not declare a node that stays.
    pub(crate) fn is_temporary(&self, id: ConnectionId) -> bool {
        self.has_capability(id, TEMPORARY_PEER_FLAG) || !self.has_capability(id, TEMPORARY_PEERS_CAPABILITY)
    }

    /// Whether `key` is connected, and has announced its holdings as a node that stays.
    pub(crate) fn is_permanent(&self, key: PeerKey) -> bool {
        let holdings = self.connections.find_joined(key).and_then(|(_, connection)| connection.holdings);
        holdings.is_some_and(|holdings| !holdings.is_temporary)
    }

    /// Whether the last dial to `address` has reached a peer that is not known to be temporary.
    pub(crate) fn has_reached_node(&self, now: Now, address: SocketAddr) -> bool {
        self.book
            .get(address)
            .is_some_and(|entry| self.describe_reached_peer(now.monotonic, entry, 0).is_some())
    }

    /// Compares the hello on connection `id`, which has `record`, with the node that the last dial has reached at that address.
    pub(super) fn review_replaced_holder(
        &mut self,
        now: Duration,
        id: ConnectionId,
        record: Option<&PeerRecord>,
    ) {
        let Some(PeerInfo { key, slice, address, is_outbound, .. }) =
            self.connections.get(id).map(|found| &found.info)
        else {
            return;
        };
        let listen_address = match is_outbound {
            true => Some(*address),
            false => record.map(|record| record.address).filter(|claimed| claimed.ip() == address.ip()),
        };
        let is_replaced = (listen_address.and_then(|address| self.book.get(address)))
            .and_then(|entry| self.describe_reached_peer(now, entry, 0))
            .is_some_and(|peer| {
                self.is_temporary(id) || (peer.record.key, peer.record.slice) != (*key, *slice)
            });
        if let Some(connection) = self.connections.get_mut(id) {
            connection.has_replaced_holder = is_replaced;
        }
    }

    /// Whether the hello on connection `id` has shown that a dialable node now is temporary, or has another key or slice.
    pub(crate) fn has_replaced_holder(&self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|connection| connection.has_replaced_holder)
    }

    /// The peers that are or may be holders of `epoch`, and that no announcement on a connection describes.
    pub(crate) fn iter_reached_peers(&self, now: Now, epoch: u64) -> impl Iterator<Item = ReachedPeer<'_>> {
        self.book.iter().filter_map(move |(address, entry)| {
            self.describe_reached_peer(now.monotonic, entry, epoch).filter(|_| self.book.is_allowed(address))
        })
    }

    /// Dials a few of those that are not confirmed. Each then announces its holdings, or no longer counts.
    pub(crate) fn dial_unconfirmed_holders(&mut self, now: Now, epoch: u64) {
        if now.monotonic < self.next_confirmation_at {
            return;
        }
        self.next_confirmation_at = now.monotonic + CONFIRMATION_INTERVAL;
        self.dial_reached_peers(now, epoch, CONFIRMATION_DIAL_COUNT, |peer| !peer.is_confirmed);
    }

    /// Dials up to `max_count` random ones of those, to see whether they have left.
    pub(crate) fn probe_holders(&mut self, now: Now, max_count: usize) {
        let count = max_count.min(self.count_free_sockets(now.monotonic));
        self.dial_reached_peers(now, 0, count, |_| true);
    }

    fn dial_reached_peers(
        &mut self,
        now: Now,
        epoch: u64,
        count: usize,
        is_selected: impl Fn(&ReachedPeer) -> bool,
    ) {
        let addresses = (self.iter_reached_peers(now, epoch))
            .filter(|peer| is_selected(peer) && self.connections.find_joined(peer.record.key).is_none())
            .map(|peer| peer.record.address)
            .filter(|&address| {
                self.book.get(address).is_some_and(|entry| entry.get_next_dial_time(false) <= now.monotonic)
            });
        for address in Vec::from_iter(addresses).into_iter().sample(&mut self.random, count) {
            self.dialer.queue_dial(address, CONFIRMATION_DIAL_COUNT);
        }
    }

    fn describe_reached_peer<'a>(
        &self,
        now: Duration,
        entry: &'a Entry,
        epoch: u64,
    ) -> Option<ReachedPeer<'a>> {
        let record = entry.record.as_deref()?;
        if entry.source != Source::Reached
            || entry.failure_count > 0
            || entry.ban_count > 0
            || self.connections.find_joined(record.key).is_some_and(|(_, found)| found.holdings.is_some())
        {
            return None;
        }
        let Some(&(holdings, seen_at)) = entry.last_holdings.as_deref() else {
            return Some(ReachedPeer { record, is_announced: false, is_confirmed: false });
        };
        let is_announced = epoch < holdings.epoch_end;
        let is_confirmed = is_announced && now < seen_at + HOLDINGS_LIFETIME;
        (!holdings.is_temporary).then_some(ReachedPeer { record, is_announced, is_confirmed })
    }
}
