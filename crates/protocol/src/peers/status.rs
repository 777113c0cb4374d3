//! What operators see of peer discovery.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::Peering;
use crate::wire::seeds::UnresolvedSeed;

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
    /// The addresses in all of its records, at most one of each family.
    #[serde(default)]
    pub advertised_addresses: Vec<SocketAddr>,
    /// The external port that the gateway forwards to this node by UPnP, NAT-PMP or PCP.
    pub mapped_port: Option<u16>,
    /// Whether peers can dial this node; `None` until that is known.
    pub is_dialable: Option<bool>,
    /// Why the latest attempt to resolve or connect to a seed failed, until one succeeds.
    pub last_seed_error: Option<String>,
    /// The seeds whose latest resolution gave no usable address.
    #[serde(default)]
    pub unresolved_seeds: Vec<UnresolvedSeed>,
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

impl Peering {
    pub(crate) fn get_status(&self) -> PeeringStatus {
        let banned_peers = self.bans.get_reports();
        PeeringStatus {
            node_key: self.key.to_string(),
            connected_peer_count: self.connections.get_joined_count(),
            outbound_peer_count: self.get_outbound_count(),
            known_address_count: self.book.len(),
            banned_peer_count: banned_peers.len(),
            banned_peers,
            dropped_peers: self.dropped_peers.iter().cloned().collect(),
            advertised_address: self.reachability.get_record().map(|record| record.address),
            advertised_addresses: self.reachability.list_advertised_addresses(),
            mapped_port: self.reachability.ports.get_mapped_port(),
            is_dialable: self.reachability.get_reported_dialability(),
            last_seed_error: (self.unresolved_seeds.first().map(ToString::to_string)).or_else(|| {
                self.last_seed_error.as_ref().map(|(address, cause)| format!("{address}: {cause}"))
            }),
            unresolved_seeds: self.unresolved_seeds.clone(),
        }
    }
}
