//! What operators see of peer discovery.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// Connections, bans and reachability.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeeringStatus {
    /// This node's public key, in hex.
    pub node_key: String,
    /// The peers whose handshake is complete.
    pub connected_peer_count: usize,
    /// The connected peers that this node dialed.
    pub outbound_peer_count: usize,
    /// The addresses in the address book.
    pub known_address_count: usize,
    /// The length of `banned_peers`.
    pub banned_peer_count: usize,
    /// The keys that are refused for a proven lie, oldest first.
    pub banned_peers: Vec<PeerReport>,
    /// The latest connections that either side closed with a reason, oldest first.
    pub dropped_peers: Vec<PeerReport>,
    /// The address in this node's record.
    pub advertised_address: Option<SocketAddr>,
    /// Whether peers can dial this node; `None` until that is known.
    pub is_dialable: Option<bool>,
    /// Why the latest attempt to connect to a seed failed, until one succeeds.
    pub last_seed_error: Option<String>,
}

/// A peer, and why its connection ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerReport {
    /// The peer's public key, in hex.
    pub key: String,
    /// The remote address of the connection.
    pub address: SocketAddr,
    /// The cause. It may quote the peer, so treat it as untrusted text.
    pub reason: String,
}
