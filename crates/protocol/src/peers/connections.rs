//! The open connections, and the choice of which to close.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use super::PeerInfo;
use super::entry::Source;
use super::exchange::QueryState;
use super::holdings::Holdings;
use super::introductions::IntroductionState;
use super::standing::StandingState;
use crate::address::Subnet;
use crate::wire::ids::{ConnectionId, PeerKey};
use crate::wire::peering_message::Release;
use crate::wire::record::PeerRecord;

/// A younger outbound connection is recent, and trimmed late, so that a rotation has time to take effect.
const TRIM_GRACE_PERIOD: Duration = Duration::from_secs(30);

/// Enough holders of 8 Mbit/s to fill a link of 100 Mbit/s.
pub(crate) const MAX_COPY_PEER_COUNT: usize = 16;

#[derive(Debug)]
pub(super) struct Connection {
    /// `slice` and `handshake_rtt` are meaningful only after the hello.
    pub info: PeerInfo,
    pub is_joined: bool,
    pub opened_at: Duration,
    /// For an outbound connection, how its address was known when it was dialed.
    pub source: Source,
    pub record: Option<PeerRecord>,
    pub record_update_count: u8,
    /// This node's IP address as the peer sees it.
    pub observed_ip: Option<IpAddr>,
    /// Whether this node has itself reached the peer's key in the connection's subnet.
    pub is_dialable: bool,
    /// For an inbound connection, when this node last drew its subnet.
    pub drawn_at: Option<Duration>,
    pub last_activity_at: Duration,
    pub ping_sent_at: Option<Duration>,
    pub next_reachability_check_at: Duration,
    /// Before this time, the peer ignores a further request of this node for a dial-back; 0 before the first.
    pub serves_dial_back_at: Duration,
    /// Orders peers by when they last supplied verified data; 0 if they never did.
    pub useful_sequence: u64,
    /// Until this time the peer counts as a joiner that this node serves.
    pub client_until: Duration,
    /// The capability bits of the peer's hello.
    pub capabilities: u64,
    pub release: Option<Release>,
    /// `None` before the peer's first announcement.
    pub holdings: Option<Holdings>,
    pub accepts_fork_evidence: bool,
    pub has_sent_fork_evidence: bool,
    /// Whether the peer announces this node's slice id, and one of the two lacks slices.
    pub is_copy_peer: bool,
    /// Whether a tour has opened it, and will close it.
    pub is_visit: bool,
    /// Whether it was dialed to a named successor of a drain.
    pub is_successor: bool,
    /// See `Peering::has_replaced_holder`.
    pub has_replaced_holder: bool,
    pub queries: QueryState,
    pub introductions: IntroductionState,
    pub standing: StandingState,
    /// For an introduced peer, the connection on which the introduction arrived.
    pub introducer: Option<ConnectionId>,
}

impl Connection {
    pub(super) fn new(
        now: Duration,
        key: PeerKey,
        address: SocketAddr,
        is_outbound: bool,
        introducer: Option<ConnectionId>,
    ) -> Self {
        let (subnet, is_introduced) = (Subnet::from_ip(address.ip()), introducer.is_some());
        Self {
            is_dialable: is_outbound,
            drawn_at: None,
            info: PeerInfo {
                key,
                address,
                subnet,
                is_outbound,
                is_introduced,
                slice: 0,
                handshake_rtt: Duration::ZERO,
            },
            is_joined: false,
            opened_at: now,
            source: Source::Inbound,
            record: None,
            record_update_count: 0,
            observed_ip: None,
            last_activity_at: now,
            ping_sent_at: None,
            next_reachability_check_at: now,
            serves_dial_back_at: Duration::ZERO,
            useful_sequence: 0,
            client_until: Duration::ZERO,
            capabilities: 0,
            release: None,
            holdings: None,
            accepts_fork_evidence: false,
            has_sent_fork_evidence: false,
            is_copy_peer: false,
            is_visit: false,
            is_successor: false,
            has_replaced_holder: false,
            queries: QueryState::new(now),
            introductions: IntroductionState::new(now),
            standing: StandingState::default(),
            introducer,
        }
    }

    /// Whether the peer claims an introduction that has not reached this node.
    pub(super) fn awaits_introduction(&self) -> bool {
        self.info.is_introduced && self.introducer.is_none()
    }

    /// The listening address that this connection stands for. A peer cannot claim that of another host.
    pub(super) fn get_listen_address(&self) -> Option<SocketAddr> {
        if self.info.is_outbound {
            return Some(self.info.address);
        }
        self.record
            .as_ref()
            .map(|record| record.address)
            .filter(|address| address.ip() == self.info.address.ip())
    }
}

/// At most one joined connection exists for each key.
#[derive(Debug, Default)]
pub(super) struct ConnectionTable {
    connections: BTreeMap<ConnectionId, Connection>,
    joined: BTreeMap<PeerKey, ConnectionId>,
    joined_outbound_count: usize,
}

impl ConnectionTable {
    pub(super) fn insert(&mut self, id: ConnectionId, connection: Connection) {
        self.connections.insert(id, connection);
    }

    pub(super) fn mark_joined(&mut self, id: ConnectionId) -> &mut Connection {
        let connection = self.connections.get_mut(&id).expect("the connection is open");
        connection.is_joined = true;
        assert!(self.joined.insert(connection.info.key, id).is_none(), "the key has a joined connection");
        self.joined_outbound_count += usize::from(connection.info.is_outbound);
        connection
    }

    pub(super) fn remove(&mut self, id: ConnectionId) -> Option<Connection> {
        let connection = self.connections.remove(&id)?;
        if connection.is_joined {
            self.joined.remove(&connection.info.key);
            self.joined_outbound_count -= usize::from(connection.info.is_outbound);
        }
        Some(connection)
    }

    pub(super) fn get(&self, id: ConnectionId) -> Option<&Connection> {
        self.connections.get(&id)
    }

    pub(super) fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.connections.get_mut(&id)
    }

    pub(super) fn find_joined(&self, key: PeerKey) -> Option<(ConnectionId, &Connection)> {
        self.joined.get(&key).map(|id| (*id, &self.connections[id]))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (ConnectionId, &Connection)> + Clone {
        self.connections.iter().map(|(id, connection)| (*id, connection))
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (ConnectionId, &mut Connection)> {
        self.connections.iter_mut().map(|(id, connection)| (*id, connection))
    }

    pub(super) fn iter_joined(&self) -> impl Iterator<Item = (ConnectionId, &Connection)> + Clone {
        self.iter().filter(|(_, connection)| connection.is_joined)
    }

    pub(super) fn get_joined_count(&self) -> usize {
        self.joined.len()
    }

    pub(super) fn get_joined_outbound_count(&self) -> usize {
        self.joined_outbound_count
    }

    /// Returns the joined outbound connections beyond `target_count`: the least useful, then the oldest. The most
    /// useful ones fill four fifths of the target, and recent ones have priority for the rest.
    pub(super) fn select_surplus(&self, now: Duration, target_count: usize) -> Vec<ConnectionId> {
        let protected_ids = self.list_copy_peers();
        let mut ranked: Vec<_> = self
            .iter_joined()
            .filter(|(id, connection)| {
                connection.info.is_outbound
                    && !connection.is_visit
                    && !connection.is_successor
                    && !protected_ids.contains(id)
            })
            .map(|(id, connection)| {
                let is_recent = now < connection.opened_at + TRIM_GRACE_PERIOD;
                (is_recent, connection.useful_sequence, connection.opened_at, id)
            })
            .collect();
        let surplus_count = ranked.len().saturating_sub(target_count);
        let useful_count = ranked.iter().filter(|(_, useful_sequence, ..)| *useful_sequence > 0).count();
        ranked.sort_by_key(|(_, useful_sequence, ..)| *useful_sequence);
        ranked.truncate(ranked.len() - useful_count.min(target_count * 4 / 5));
        ranked.sort_unstable();
        ranked.truncate(surplus_count);
        ranked.into_iter().map(|(.., id)| id).collect()
    }

    /// The peers of a slice copy. They count toward no target and are never trimmed, since they are hard to find again.
    pub(super) fn list_copy_peers(&self) -> Vec<ConnectionId> {
        let mut peers = Vec::from_iter(self.iter().filter(|(_, connection)| connection.is_copy_peer));
        peers.sort_by_key(|(_, connection)| (connection.useful_sequence, connection.opened_at));
        peers.into_iter().rev().take(MAX_COPY_PEER_COUNT).map(|(id, _)| id).collect()
    }
}
