//! The connected peers, as operators see them.

use std::net::{IpAddr, SocketAddr};

use cistern_code::SliceId;
use serde::{Deserialize, Serialize};

use super::Peering;
use crate::wire::ids::{ConnectionId, Now};
use crate::wire::message::Announcement;
use crate::wire::peering_message::TEMPORARY_PEER_FLAG;

/// How a connection was opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// This node drew the peer's address and dialed it.
    Outbound,
    /// The peer dialed this node.
    Inbound,
    /// A third node introduced the two.
    Introduced,
}

/// A connected peer. Its version, slice, heights and `observed_ip` are its own claims.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerSummary {
    /// The peer's public key, in hex.
    pub key: String,
    /// The remote address of the connection.
    pub address: SocketAddr,
    /// How the connection was opened.
    pub direction: Direction,
    /// Whether this node has itself reached the peer by a dial.
    pub is_dialable: bool,
    /// Whether the peer asks not to count as a holder.
    pub is_temporary: bool,
    /// The peer's release; `None` for one before 0.3.0.
    pub version: Option<String>,
    /// The slice that the peer keeps; `None` if it announces no epoch of any.
    pub slice_id: Option<SliceId>,
    /// The number of epochs of which it announces that slice.
    pub slice_epoch_count: u64,
    /// Its newest header.
    pub header_height: Option<u64>,
    /// This node's IP address as the peer sees it.
    pub observed_ip: Option<IpAddr>,
    /// The age of the connection.
    pub connected_s: u64,
    /// The round trip of the handshake.
    pub round_trip_ms: u64,
}

impl Peering {
    /// The address at which peers count this node as a holder, if they do.
    pub(crate) fn find_holder_ip(&self) -> Option<IpAddr> {
        let is_temporary = self.config.is_temporary || self.is_leaving || self.is_upload_paused();
        let address = self.reachability.get_address().filter(|_| self.is_node_dialable() && !is_temporary)?;
        Some(address.ip())
    }

    pub(crate) fn count_known_addresses(&self) -> usize {
        self.book.len()
    }

    pub(crate) fn describe_peer(
        &self,
        now: Now,
        id: ConnectionId,
        announcement: &Announcement,
        slice_count: u32,
    ) -> Option<PeerSummary> {
        let connection = self.connections.get(id)?;
        let info = &connection.info;
        let (slice_id, slice_epoch_count) = announcement.count_slice_epochs(slice_count).unzip();
        Some(PeerSummary {
            key: info.key.to_string(),
            address: info.address,
            direction: match (info.is_introduced, info.is_outbound) {
                (true, _) => Direction::Introduced,
                (false, true) => Direction::Outbound,
                (false, false) => Direction::Inbound,
            },
            is_dialable: connection.is_dialable,
            is_temporary: connection.capabilities & TEMPORARY_PEER_FLAG != 0,
            version: connection.release.map(|release| release.to_string()),
            slice_id,
            slice_epoch_count: slice_epoch_count.unwrap_or(0),
            header_height: announcement.tip.map(|tip| tip.height),
            observed_ip: connection.observed_ip,
            connected_s: now.monotonic.saturating_sub(connection.opened_at).as_secs(),
            round_trip_ms: info.handshake_rtt.as_millis() as u64,
        })
    }
}
