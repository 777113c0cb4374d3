//! The messages of the handshake and of peer exchange.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use cistern_code::SliceId;
use serde::{Deserialize, Serialize};

use super::record::{PeerRecord, RecordFilter};

/// The protocol versions that this build speaks.
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> = 2..=2;

/// The largest number of records in [`PeeringMessage::Records`].
pub const MAX_RECORDS_PER_MESSAGE: usize = 512;

/// An upper bound on the encoded length of a [`PeeringMessage`] from an honest peer.
pub const MAX_PEERING_MESSAGE_BYTES: usize = 72 << 10;

/// The handshake and peer exchange.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeeringMessage {
    /// The first message of each side. Its encoding is the same in every protocol version.
    Hello(Box<Hello>),
    /// The sender closes the connection for this reason. Its encoding is the same in every version.
    Goodbye(String),
    /// Asks for [`Self::Records`].
    Query(Query),
    /// Answers a query. The sender has not necessarily verified these records.
    /// They are shared with the address books, so that the nodes of a simulation hold each only once.
    Records(Vec<Arc<PeerRecord>>),
    /// The sender's own record changed.
    OwnRecord(Box<PeerRecord>),
    /// Asks for [`Self::Pong`].
    Ping,
    /// Shows that the connection is alive.
    Pong,
    /// Asks the receiver to dial this port at the IP address from which the connection comes.
    DialBack(u16),
    /// Tells whether the dial-back reached the key of the node that asked for it.
    DialBackResult(bool),
}

/// What a node says about itself when a connection opens.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The protocol versions that the sender speaks. Both sides use the highest one in common.
    pub versions: RangeInclusive<u16>,
    /// The names and values that all nodes of a network share.
    pub genesis_values: Vec<(String, String)>,
    /// The slice that the sender keeps.
    pub slice: SliceId,
    /// The sender's record; `None` if it does not know its address or cannot be dialed.
    pub record: Option<PeerRecord>,
    /// The receiver's IP address as the sender sees it.
    pub observed_ip: IpAddr,
    /// A first query, which saves a round trip.
    pub query: Option<Query>,
}

/// A request for the records of other nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    /// The largest number of records to return.
    pub max_count: u16,
    /// Restricts the response to the holders of this slice.
    pub slice: Option<SliceId>,
    /// Records to omit.
    pub known: RecordFilter,
}
