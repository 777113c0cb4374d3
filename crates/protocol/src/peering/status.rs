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
    /// Why the latest attempt to resolve or connect to a seed failed, until one succeeds.
    pub last_seed_error: Option<String>,
    /// The seeds whose latest resolution gave no usable address.
    #[serde(default)]
    pub unresolved_seeds: Vec<UnresolvedSeed>,
}

/// A seed name that has no usable address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("cannot resolve the seed {seed}: {reason}")]
pub struct UnresolvedSeed {
    /// The seed as the operator wrote it.
    pub seed: String,
    /// The resolver's error, or the unusable address.
    pub reason: String,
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
