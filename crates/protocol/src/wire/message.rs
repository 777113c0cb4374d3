//! The messages that peers exchange.

use std::ops::Range;

use cistern_code::certificates::HeightMask;
use cistern_code::{Buffer, DropletId, SliceId};
use cistern_ledger::BlockId;
use rangemap::RangeSet;
use serde::{Deserialize, Deserializer, Serialize};

use super::ids::RequestId;
use super::manifest_job::ManifestSignature;
use super::manifest_keys::{KeyClaims, PageClaim, StatementRequest};
use super::peering_message::PeeringMessage;
use super::piece::PieceMask;

/// The largest number of headers that one request may name.
pub const MAX_HEADERS_PER_REQUEST: u64 = 4096;

/// The payload limit of a response to [`Request::Headers`].
pub const MAX_HEADER_PAYLOAD_BYTES: u64 = 4 << 20;

/// The largest number of bodies that one request may name.
pub const MAX_BODIES_PER_REQUEST: u64 = 1024;

/// The largest total length of the bodies in a request that names more than one.
pub const MAX_BODY_BATCH_BYTES: u64 = 256 << 10;

/// The largest number of intervals that a [`Request::CertificateIndex`] may name.
pub const MAX_INTERVALS_PER_INDEX: u64 = 1 << 18;

/// The largest number of intervals that a [`Request::CertificateShards`] may name.
pub const MAX_INTERVALS_PER_SURVEY: u64 = 16;

/// The payload limit of a response to [`Request::CertificateIndex`] or [`Request::Certificates`].
pub const MAX_CERTIFICATE_PAYLOAD_BYTES: u64 = 4 << 20;

/// The payload limit of a response to [`Request::CertificateShards`], of which a node holds hundreds at a time.
pub const MAX_SHARD_PAYLOAD_BYTES: u64 = 256 << 10;

/// A server queues this many requests of one connection, so a client that keeps within it is not refused for load.
pub const MAX_OUTSTANDING_REQUESTS: u32 = 32;

/// The bodies of this many newest blocks are served and requested before history.
pub(crate) const MAX_NEW_BLOCK_COUNT: u64 = 20;

/// The largest number of ranges in each set of an [`Announcement`].
pub const MAX_ANNOUNCED_RANGES: usize = 256;

/// The slice id under which an archive announces itself. It is out of range, so no release counts it as a holder.
pub const ARCHIVE_SLICE: SliceId = SliceId::MAX - 1;

/// One frame on a connection. Either side may send any of them.
#[derive(Debug)]
pub enum Message {
    /// A message with no bulk payload.
    Control(Control),
    /// The successful response to a request. The protocol never reads `payload`.
    Data {
        /// The request that this answers.
        id: RequestId,
        /// Unverified bytes, in the form that the [`Request`] variant describes.
        payload: Buffer,
    },
}

/// A message with no bulk payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Control {
    /// The handshake and peer exchange.
    Peering(PeeringMessage),
    /// Replaces the sender's previous announcement.
    Announce(Box<Announcement>),
    /// Asks for data. It gets exactly one response: [`Message::Data`] or [`Control::Refuse`].
    Request {
        /// Names the request in its response.
        id: RequestId,
        /// The data requested.
        request: Request,
    },
    /// Withdraws a request. The data still arrives if the server has started to send it.
    Cancel {
        /// The request to withdraw.
        id: RequestId,
    },
    /// The unsuccessful response to a request.
    Refuse {
        /// The request that this answers.
        id: RequestId,
        /// Why there is no data.
        refusal: Refusal,
    },
    /// A validator's signature of a manifest, which the sender has verified.
    Signature(Box<ManifestSignature>),
    /// Follows a response, so that the server learns of its arrival, or measures the queue in the sender's uplink.
    Echo {
        /// The request of that response, or `u64::MAX`.
        id: RequestId,
    },
    /// Answers [`Control::Echo`] at once.
    EchoReply {
        /// The value of the echo.
        id: RequestId,
        /// When it arrived, in milliseconds since an origin that is fixed for the connection.
        received_at_ms: u64,
    },
    /// Replaces the sender's previous offer for the same epoch.
    Symbols(SymbolOffer),
    /// Offers a subscriber part of a new body. It replaces the sender's previous offer for the same height.
    Pieces {
        /// The block's height.
        height: u64,
        /// The pieces that the sender has verified.
        pieces: PieceMask,
    },
    /// Replaces the sender's previous claims. It precedes the announcement of the same state.
    KeyClaims(Box<KeyClaims>),
    /// The further heights that the sender holds raw, and does not take for unsaved. It replaces the previous ones from
    /// the next announcement on, and proves nothing.
    RawWindow(#[serde(deserialize_with = "crate::wire::deserialize_range_set")] RangeSet<u64>),
    /// Adds to the sender's offers for the same epoch, and asks for the receiver's. It needs `POOLED_DROPLETS_CAPABILITY`.
    Droplets(DropletOffer),
    /// Replaces the sender's previous one of that key and topic, from the next [`Control::KeyClaims`] on. It needs
    /// `PAGE_CLAIMS_CAPABILITY`.
    PageClaim(Box<PageClaim>),
}

/// The droplets that a rebuilding node has verified against a manifest, and cannot peel yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropletOffer {
    /// The epoch's index.
    pub epoch: u64,
    /// Each can be requested as a forwarded [`Request::ProvenDroplet`].
    pub droplets: Vec<DropletId>,
    /// Those that holders are sending to it now. They replace the previous ones.
    pub arriving: Vec<DropletId>,
}

/// The symbols that a rebuilding node has verified. Each can be requested as [`DropletId::new_symbol`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SymbolOffer {
    /// The epoch's index.
    pub epoch: u64,
    /// One bit for each symbol, least significant first.
    pub bitmap: Vec<u8>,
}

/// Data that a peer can ask for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// An encoded `HeaderBatch` that starts at `heights.start`. It ends at a certificate near
    /// `heights.end`, or earlier if the server's chain or the payload limit ends first.
    Headers {
        /// At most [`MAX_HEADERS_PER_REQUEST`] heights.
        heights: Range<u64>,
    },
    /// The concatenated raw bodies of all of `heights`.
    Bodies {
        /// At most [`MAX_BODIES_PER_REQUEST`] heights.
        heights: Range<u64>,
    },
    /// One whole droplet.
    Droplet {
        /// The epoch's index.
        epoch: u64,
        /// The droplet.
        droplet: DropletId,
    },
    /// Part of a droplet, which a holder of the raw epoch can check.
    DropletRange {
        /// The epoch's index.
        epoch: u64,
        /// The droplet.
        droplet: DropletId,
        /// Byte offsets in the droplet.
        range: Range<u64>,
    },
    /// The encoded `Manifest` of an epoch, with a quorum of signatures.
    Manifest {
        /// The epoch's index.
        epoch: u64,
    },
    /// The hashes of the droplets of the server's slice, which a manifest verifies.
    DropletHashes {
        /// The epoch's index.
        epoch: u64,
        /// The server's slice.
        slice: SliceId,
    },
    /// The slots of the server's repair droplets, as at most three little-endian `u32`.
    RepairList {
        /// The epoch's index.
        epoch: u64,
    },
    /// An encoded [`IntervalClaim`](crate::IntervalClaim) for each interval, up to the server's tip.
    CertificateIndex {
        /// At most [`MAX_INTERVALS_PER_INDEX`] intervals.
        intervals: Range<u64>,
    },
    /// The encoded (height, certificate) pairs that the server holds raw and that fit the payload limit.
    Certificates {
        /// The interval of the heights.
        interval: u64,
        /// The heights requested.
        heights: HeightMask,
    },
    /// The server's raw heights and shards of the first interval, and of further ones while the response is small.
    CertificateShards {
        /// At most [`MAX_INTERVALS_PER_SURVEY`] intervals.
        intervals: Range<u64>,
        /// Asks also for each interval's first raw certificate from this offset on.
        sample_offset: Option<u8>,
    },
    /// One piece of a raw body, followed by the ledger's proof of its range.
    BodyPiece {
        /// The block's height.
        height: u64,
        /// The piece's index in the body's [`PieceLayout`](crate::PieceLayout).
        index: u8,
    },
    /// An encoded `Statement` of a manifest key.
    Statement(Box<StatementRequest>),
    /// The slice hashes of a manifest that manifest keys have signed.
    SliceHashes {
        /// The epoch's index.
        epoch: u64,
    },
    /// An encoded `DropletSample`, which a manifest or the epoch verifies. Only a peer with `DROPLET_SAMPLES_CAPABILITY` gets this.
    DropletSample {
        /// The epoch's index.
        epoch: u64,
        /// A droplet of the server's slice.
        droplet: DropletId,
        /// Any byte of the sampled chunk.
        offset: u64,
    },
    /// As `CertificateShards`, with the shard that the holders of a slice id keep. Only an archive gets this.
    ArchivedShard {
        /// An interval within the archive.
        interval: u64,
        /// The client's slice id.
        slice: SliceId,
    },
    /// An encoded `ProvenDroplet`, which a manifest verifies. Only a peer with `POOLED_DROPLETS_CAPABILITY` gets this.
    ProvenDroplet {
        /// The epoch's index.
        epoch: u64,
        /// The droplet.
        droplet: DropletId,
        /// Whether it is from the server's [`DropletOffer`], for which only a manifest vouches, and not from its slice.
        is_forwarded: bool,
    },
}

/// Why a request gets no data. No refusal is a lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The server's queue is full, or it has a local fault.
    Busy {
        /// When the server expects to have capacity.
        retry_after_ms: u32,
    },
    /// The server does not hold the data.
    Unavailable,
    /// The client sent [`Control::Cancel`].
    Cancelled,
}

/// What a node claims to hold. Claims only choose whom to ask; they never move the sync target.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// The sender's wall clock.
    pub clock_unix_ms: u64,
    /// The sender's newest certified header.
    pub tip: Option<Tip>,
    /// The sender's slice.
    pub slice: SliceId,
    /// The epochs for which the sender holds its slice.
    #[serde(deserialize_with = "crate::wire::deserialize_range_set")]
    pub slice_epochs: RangeSet<u64>,
    /// The epochs of which the sender serves every slice. They travel as the `slice_epochs` of [`ARCHIVE_SLICE`].
    #[serde(skip)]
    pub archived_epochs: RangeSet<u64>,
    /// The heights for which the sender holds the raw body. The receiver adds those of [`Control::RawWindow`].
    #[serde(deserialize_with = "crate::wire::deserialize_range_set")]
    pub raw_heights: RangeSet<u64>,
    /// Whether the sender asks to be told of each change at once, and not every few blocks.
    pub is_subscribed: bool,
    /// The epochs of which the sender holds the validators' manifest.
    #[serde(deserialize_with = "crate::wire::deserialize_range_set")]
    pub manifest_epochs: RangeSet<u64>,
    /// A superset of the epochs for which the sender holds repair droplets.
    #[serde(deserialize_with = "crate::wire::deserialize_range_set")]
    pub repair_epochs: RangeSet<u64>,
    /// The sum of `IntervalSummary::compute_weight` over the sender's intervals.
    pub certificate_weight: u64,
    /// What the sender's link is needed for, besides new blocks.
    pub load: Load,
    /// Absent if `Unknown`, which is also the value if the announcement ends before this field.
    #[serde(skip_serializing_if = "JoinState::is_unknown", deserialize_with = "deserialize_join_state")]
    pub join_state: JoinState,
}

/// Whether a node that holds a slice without its bodies has decided that it need not wait for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinState {
    /// The sender is of an earlier release, or holds no manifest.
    #[default]
    Unknown,
    /// It has not been ready since its start, or has no disk space for the bodies of a copied slice.
    Joining,
    /// It has been ready.
    Joined,
    /// Like `Joining`, and it may still discard its slices. Only a peer with `SLICE_INTRODUCTIONS_CAPABILITY` gets this.
    Provisional,
}

impl JoinState {
    fn is_unknown(&self) -> bool {
        *self == Self::Unknown
    }
}

fn deserialize_join_state<'de, D: Deserializer<'de>>(deserializer: D) -> Result<JoinState, D::Error> {
    Ok(JoinState::deserialize(deserializer).unwrap_or_default())
}

impl Announcement {
    /// Removes every offer of data. A syncing sender is no witness, so its refusals deny no certificate.
    pub(crate) fn withdraw_offers(&mut self) {
        (self.slice_epochs, self.raw_heights, self.manifest_epochs, self.repair_epochs) = Default::default();
        self.load = Load::Syncing;
    }

    /// The sender's slice and its number of epochs, if it has any and its id is below `slice_count`.
    pub fn count_slice_epochs(&self, slice_count: u32) -> Option<(SliceId, u64)> {
        let epoch_count = self.slice_epochs.iter().map(|epochs| epochs.end - epochs.start).sum();
        (self.slice < slice_count && epoch_count > 0).then_some((self.slice, epoch_count))
    }

    /// The epochs for which the sender claims to serve `slice`, as its holder or as an archive.
    pub(crate) fn get_offered_epochs(&self, slice: SliceId) -> &RangeSet<u64> {
        if self.slice == slice { &self.slice_epochs } else { &self.archived_epochs }
    }

    /// Whether the sender claims to hold the response to `request`, where that is the same from every holder.
    pub(crate) fn offers_response(&self, request: &Request) -> bool {
        match *request {
            Request::Headers { ref heights } => self.tip.is_some_and(|tip| tip.height >= heights.start),
            Request::Bodies { ref heights } => self.raw_heights.gaps(heights).next().is_none(),
            Request::Manifest { epoch } => self.manifest_epochs.contains(&epoch),
            Request::Droplet { epoch, droplet: DropletId { slice, .. } }
            | Request::DropletHashes { epoch, slice } => self.get_offered_epochs(slice).contains(&epoch),
            _ => false,
        }
    }
}

/// The load of history on a node's link, lowest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Load {
    /// History does not fill the uplink.
    #[default]
    Idle,
    /// Requests for history wait for the uplink.
    Serving,
    /// The node is far behind the tip, or is still receiving older certificates.
    Syncing,
}

/// The newest header of a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// The header's height.
    pub height: u64,
    /// The header's identifier.
    pub id: BlockId,
    /// The header's timestamp.
    pub timestamp_ms: u64,
}
