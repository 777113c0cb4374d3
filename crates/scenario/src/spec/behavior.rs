//! The `behaviors` of a lying group, as written in a scenario and as sampled for one node.

use bytesize::ByteSize;
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::Distribution;

/// One entry of a group's `behaviors`, whose triggers are still distributions.
#[derive(Clone, Debug, Deserialize)]
pub struct BehaviorSpec {
    /// The `kind` and `mode` keys. It receives, and refuses, every key that is not a field below.
    #[serde(flatten)]
    pub kind: BehaviorKind,
    /// See [`Behavior::rate`]. Default: 1.
    pub rate: Option<f64>,
    /// See [`Behavior::after_s`].
    #[serde(default)]
    pub after_s: Distribution<f64>,
    /// See [`Behavior::after_bytes`].
    #[serde(default)]
    pub after_bytes: Distribution<ByteSize>,
    /// See [`Behavior::after_progress`].
    #[serde(default)]
    pub after_progress: Distribution<f64>,
    /// See [`Behavior::droplets`].
    pub droplets: Option<Vec<DropletClass>>,
    /// See [`Behavior::epochs`].
    pub epochs: Option<Vec<u64>>,
    /// See [`Behavior::requests`].
    pub requests: Option<Vec<RequestClass>>,
}

/// A behavior of one node. It applies to a request once every trigger has passed and every filter matches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Behavior {
    /// What the node does.
    pub kind: BehaviorKind,
    /// The probability, from 0 to 1, that a matching request is affected.
    pub rate: f64,
    /// Seconds since the start of the run's clock.
    pub after_s: f64,
    /// Bytes that this node has served to the peer.
    pub after_bytes: u64,
    /// Progress, from 0 to 1, of the joiner being served.
    pub after_progress: f64,
    /// The affected droplets; `None` matches all.
    pub droplets: Option<Vec<DropletClass>>,
    /// The affected epoch indices; `None` matches all.
    pub epochs: Option<Vec<u64>>,
    /// The affected requests; `None` matches all.
    pub requests: Option<Vec<RequestClass>>,
}

impl BehaviorSpec {
    /// Draws the triggers for one node.
    pub fn sample(&self, rng: &mut impl Rng) -> Behavior {
        Behavior {
            kind: self.kind,
            rate: self.rate.unwrap_or(1.0),
            after_s: self.after_s.sample(rng),
            after_bytes: self.after_bytes.sample(rng).as_u64(),
            after_progress: self.after_progress.sample(rng),
            droplets: self.droplets.clone(),
            epochs: self.epochs.clone(),
            requests: self.requests.clone(),
        }
    }
}

/// A kind of lie. A node draws among the modes where `mode` is `None`.
///
/// Kinds without modes are empty struct variants because serde ignores unknown keys of a unit variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "each `mode` field is documented by its type")]
pub enum BehaviorKind {
    /// Changes payload bytes at any position, padding and proofs included.
    Corrupt {},
    /// Sends errors that are coordinated within the group.
    Collude { mode: Option<ColludeMode> },
    /// Answers with a true payload that belongs to another droplet or block.
    Mislabel {},
    /// Repeats data that it has already sent.
    Duplicate {},
    /// Accepts a request and does not complete it in time.
    Stall { mode: Option<StallMode> },
    /// Advertises data that it does not serve.
    Withhold { mode: Option<WithholdMode> },
    /// Misrepresents the tip of the chain.
    TipLie { mode: Option<TipLieMode> },
    /// Misrepresents the set of peers.
    PeerLie { mode: Option<PeerLieMode> },
    /// Asks each introducer for matches without end, and makes no attempt for any.
    IntroductionLie { mode: IntroductionLieMode },
    /// Claims certificates that do not exist.
    CertificateLie { mode: Option<CertificateLieMode> },
    /// Requests as much data as its peers will send. Without a mode, it requests droplets.
    Greedy { mode: Option<GreedyMode> },
    /// Returns under a new identity key after a ban.
    Reidentify {},
    /// Restarts under a new identity key at a fixed interval, and dials its honest peers again.
    RotateKeys {},
}

/// How the nodes of a group coordinate their errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ColludeMode {
    /// Errors cancel when droplets are combined.
    Cancel,
    /// All droplets encode one consistent false epoch.
    FalseEpoch,
}

/// How a response is held back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StallMode {
    /// No response.
    Silence,
    /// The response is sent a few bytes at a time.
    Drip,
    /// The response stops before its end.
    Truncate,
    /// The response is complete but late.
    Delay,
    /// The response is `busy`.
    Busy,
    /// Each response drips for 4 s, also after a cancellation. This mode and the later ones are never drawn.
    SteadyDrip,
    /// Each response drips for 10 minutes.
    SlowDrip,
    /// The response is sent at once except for its last bytes, which drip for minutes.
    TailDrip,
    /// No response until the client cancels the request. The refusal then makes the node eligible for a hedge.
    AwaitCancel,
}

/// Which advertised data is not served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WithholdMode {
    /// Claims holdings and answers that the data is missing.
    FalseHoldings,
    /// Answers audits and no other request.
    AuditOnly,
    /// Serves its slice of epoch 0, and refuses the droplets of all others. This mode is never drawn.
    FirstEpochOnly,
}

/// How the tip is misrepresented.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TipLieMode {
    /// The announced tip never advances.
    Frozen,
    /// The announced tip stays behind the true tip.
    Lagging,
    /// The announced tip is above the true tip.
    Inflated,
    /// Headers belong to an uncertified fork.
    Forked,
    /// Headers are true but served slowly.
    SlowHeaders,
    /// The first byte of a batch's headers is changed, which on CometBFT is part of a body length. It is never the default.
    FirstHeaderByte,
}

/// How the set of peers is misrepresented.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerLieMode {
    /// Lists only liars.
    OnlyLiars,
    /// Lists peers that do not exist.
    MadeUp,
    /// Claims another node's identity.
    Impersonate,
}

/// Which side of a standing request is feigned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IntroductionLieMode {
    /// A joiner. Holders then connect to a dialable liar, and fail to connect to another.
    StandingRequest,
    /// A holder with a spare uplink.
    SpareCapacity,
}

/// What backs a false claim of certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CertificateLieMode {
    /// Nothing: the node claims them raw, and refuses them.
    RawClaims,
    /// The same false shard on every node, which never decodes.
    OneShard,
    /// Distinct shards that decode to false certificates.
    ForgedBundle,
}

/// A droplet filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DropletClass {
    /// The slot of degree one.
    DegreeOne,
    /// The robust soliton slots.
    Soliton,
    /// The dense slots.
    Dense,
    /// Slots beyond the slice.
    Repair,
    /// Droplets of the epoch that the joiner must deliver next.
    Blocking,
    /// Droplets that would restart peeling where the honest slices alone stall.
    Peelable,
    /// Droplets with two or more symbols that are unknown where the honest slices alone stall.
    Unpeelable,
}

/// What a greedy node requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GreedyMode {
    /// Whole droplets.
    Droplets,
    /// The first 250,000 bytes of droplets, as if for an audit.
    DropletRanges,
    /// The newest headers, as many as a request may name.
    Headers,
    /// The newest body.
    Bodies,
    /// The first pieces of the newest body.
    Pieces,
    /// Certificate shards.
    Certificates,
}

/// A request filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestClass {
    /// Header batches.
    Headers,
    /// Whole droplets.
    Droplets,
    /// Raw block bodies.
    Blocks,
    /// Byte ranges of a droplet, as used by challenges and audits.
    Audits,
    /// Peer records.
    Peers,
}
