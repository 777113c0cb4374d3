//! The messages of the handshake and of peer exchange.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;

use cistern_code::SliceId;
use serde::{Deserialize, Deserializer, Serialize};

use super::ids::PeerKey;
use super::record::{PeerRecord, RecordFilter};

/// The protocol versions that this build speaks.
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> = 2..=2;

/// The bit of [`Hello::capabilities`] for [`PeeringMessage::RequestIntroduction`] and its response.
pub const INTRODUCTIONS_CAPABILITY: u64 = 1;

/// The bit of [`Hello::capabilities`] for [`PeeringMessage::ForkEvidence`].
pub const FORK_EVIDENCE_CAPABILITY: u64 = 2;

/// The bit of [`Hello::capabilities`] for a sender that obeys [`TEMPORARY_PEER_FLAG`].
pub const TEMPORARY_PEERS_CAPABILITY: u64 = 4;

/// The bit of [`Hello::capabilities`] for a sender that exits by design, and must not count as a holder.
pub const TEMPORARY_PEER_FLAG: u64 = 8;

/// The bit of [`Hello::capabilities`] for a sender that is leaving, and asks its peers to fetch what it holds raw.
/// It also sets [`TEMPORARY_PEER_FLAG`].
pub const DRAIN_CAPABILITY: u64 = 1 << 4;

/// The bit of [`Hello::capabilities`] for manifests that the genesis file's manifest keys have signed.
pub const MANIFEST_KEYS_CAPABILITY: u64 = 1 << 5;

/// The bit of [`Hello::capabilities`] for signed roots of certificate bundles.
pub const BUNDLE_ROOTS_CAPABILITY: u64 = 1 << 7;

/// The bit of [`Hello::capabilities`] for introductions that name a slice id, and for provisional slices.
pub const SLICE_INTRODUCTIONS_CAPABILITY: u64 = 1 << 8;

/// The sender understands [`Control::RawWindow`](crate::Control::RawWindow).
pub const RAW_WINDOW_CAPABILITY: u64 = 1 << 12;

/// The bit of [`Hello::capabilities`] for [`PeeringMessage::StandingRequest`] and [`PeeringMessage::UplinkOffer`].
pub const STANDING_REQUESTS_CAPABILITY: u64 = 1 << 13;

/// The bit of [`Hello::capabilities`] for a sender that dials again later if a full node refuses it.
pub const INBOUND_LEASES_CAPABILITY: u64 = 1 << 14;

/// The bit of [`Hello::capabilities`] for `Request::ProvenDroplet` and [`Control::Droplets`](crate::Control::Droplets).
pub const POOLED_DROPLETS_CAPABILITY: u64 = 1 << 15;

/// The bit of [`Hello::capabilities`] for `Request::DropletSample`.
pub const DROPLET_SAMPLES_CAPABILITY: u64 = 1 << 20;

/// The sender understands [`Control::PageClaim`](crate::Control::PageClaim).
pub const PAGE_CLAIMS_CAPABILITY: u64 = 1 << 9;

/// The bit of [`Hello::capabilities`] for a sender that keeps slices without fetching their bodies.
pub const STORAGE_ROLE_FLAG: u64 = 1 << 21;

/// The bit of [`Hello::capabilities`] for a connection that results from an introduction to the sender. The receiver's
/// own introduction may arrive later.
pub const INTRODUCED_PEER_FLAG: u64 = 1 << 24;

/// The largest number of records in [`PeeringMessage::Records`].
pub const MAX_RECORDS_PER_MESSAGE: usize = 512;

/// The largest useful length of [`StandingRequest::known_keys`].
pub const MAX_KNOWN_KEY_COUNT: usize = 512;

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
    /// Asks for one [`Self::Introduction`], now or later. It replaces the sender's waiting request.
    RequestIntroduction(IntroductionRequest),
    /// Names a node that is told about the receiver at the same time.
    Introduction(Box<Introduction>),
    /// The sender has halted on a certified fork. Unlike a response, this does not wait behind other payloads.
    ForkEvidence(Box<ForkEvidence>),
    /// Asks for one [`Self::HolderIntroduction`] at once. The sender's waiting request stays.
    RequestHolder(HolderRequest),
    /// Names a claimant of the requested slice, which is told about the receiver at the same time: by this message, or
    /// by an [`Self::Introduction`] if it lacks [`SLICE_INTRODUCTIONS_CAPABILITY`].
    HolderIntroduction(Option<Box<Introduction>>),
    /// Asks for one [`Self::UplinkIntroduction`], now or later. `None` withdraws the request.
    StandingRequest(Option<StandingRequest>),
    /// Asks for one [`Self::JoinerIntroduction`], now or later. `None` withdraws the offer.
    UplinkOffer(Option<StandingRequest>),
    /// Names the sender of an offer, which gets a [`Self::JoinerIntroduction`] at the same time.
    UplinkIntroduction(Box<Introduction>),
    /// Names the sender of a standing request.
    JoinerIntroduction(Box<Introduction>),
}

/// The headers of the sender's branch from a conflicting one to the next certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkEvidence {
    /// The height of the first header.
    pub first_height: u64,
    /// An encoded `HeaderBatch`.
    pub payload: Vec<u8>,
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
    /// A bit for each extension that the sender supports; 0 if the hello ends before this field.
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub capabilities: u64,
    /// The sender's release, for operators only; `None` if the hello ends before this field.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_appended_field")]
    pub release: Option<Release>,
}

fn deserialize_appended_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

/// The major, minor and patch numbers of a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub [u16; 3]);

impl std::fmt::Display for Release {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// The sender's consent to one connection with a node that the receiver chooses.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IntroductionRequest {
    /// The sender's advertised port if it is dialable, and otherwise its listening port.
    pub port: u16,
    /// Whether the sender can be dialed.
    pub is_dialable: bool,
    /// Whether the sender needs a peer. If not, the request only waits for a node that does.
    pub is_seeking: bool,
}

/// The sender's consent to one connection with a holder of `slice`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HolderRequest {
    /// The slice that the sender copies.
    pub slice: SliceId,
    /// As in [`IntroductionRequest`].
    pub port: u16,
    /// Whether the sender can be dialed.
    pub is_dialable: bool,
}

/// The consent of a joiner, or of a holder with a spare uplink, to one connection with a node of the other kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandingRequest {
    /// As in [`IntroductionRequest`].
    pub port: u16,
    /// Whether the sender can be dialed.
    pub is_dialable: bool,
    /// The first bytes of the keys that the sender has connected or tried. Only the first [`MAX_KNOWN_KEY_COUNT`] count.
    pub known_keys: Vec<[u8; 2]>,
}

/// An introducer's unverified description of a node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Introduction {
    /// The node's key.
    pub key: PeerKey,
    /// The IP address that the introducer observes, with the port of the node's request.
    pub address: SocketAddr,
    /// Whether the node waits for a dial. If not, it connects to the receiver itself.
    pub is_dialable: bool,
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
