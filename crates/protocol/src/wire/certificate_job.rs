//! The jobs and outcomes of certificates.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::Buffer;
use cistern_code::certificates::{
    BundleRoot, CertificateShard, DATA_SHARD_COUNT, HeightMask, IntervalSummary,
};
use cistern_ledger::{CHECKPOINT_INTERVAL, Certificate};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::ids::ConnectionId;
use super::job::{JobError, LocalError};
use super::message::{MAX_SHARD_PAYLOAD_BYTES, Request};

/// What a peer claims of one interval in its response to a `Request::CertificateIndex`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntervalClaim {
    /// The result of [`IntervalSummary::compute_weight`], to which a loss adds [`Self::LOSS_WEIGHT`].
    pub weight: u32,
    /// Whether the peer holds any certificate raw.
    pub has_raw: bool,
    /// Whether it holds any only as a shard.
    pub has_pruned: bool,
}

impl IntervalClaim {
    /// Added to `weight` while a certificate of the interval is lost, unless `has_pruned` is set. It exceeds the weight of
    /// every summary, so neither the peer's newer headers nor the receiver's other certificates explain such a claim.
    pub const LOSS_WEIGHT: u32 = 256 * IntervalSummary::HEIGHT_WEIGHT;

    /// Whether the peer may supply a certificate to a node whose own have `held_weight`.
    pub(crate) fn may_add_to(&self, held_weight: u32) -> bool {
        (self.has_raw || self.has_pruned) && self.weight != held_weight && !self.is_met_loss(held_weight)
    }

    /// Whether `weight` includes [`Self::LOSS_WEIGHT`].
    pub(crate) fn has_loss(&self) -> bool {
        self.weight >= Self::LOSS_WEIGHT
    }

    /// Whether the peer has a loss, and claims the same heights as a node whose own have `held_weight`. A loss is of
    /// at least one height, so a `held_weight` of 0 meets none.
    pub(crate) fn is_met_loss(&self, held_weight: u32) -> bool {
        held_weight > 0 && self.weight.checked_sub(Self::LOSS_WEIGHT) == Some(held_weight)
    }
}

/// What a peer has shown of one interval in its response to a `Request::CertificateShards`.
#[derive(Clone, Debug, Default)]
pub struct IntervalReport {
    /// The heights that it claims to hold raw. If a sample was requested, it is verified.
    pub raw_heights: HeightMask,
    /// Its shards, by the root that each has.
    pub shards: BTreeMap<BundleRoot, CertificateShard>,
}

/// Enough distinct shards of one root to decode it.
#[derive(Debug)]
pub struct ShardSet {
    /// The senders.
    pub sources: Vec<ConnectionId>,
    /// Their shards.
    pub shards: Vec<CertificateShard>,
    /// What the store keeps of the bundle if it is valid.
    pub retention: BundleRetention,
}

/// What the store keeps of a decoded bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BundleRetention {
    /// Nothing, since it holds all of its heights.
    None,
    /// Its certificates, or only a shard if manifest keys have signed its root and the interval is empty.
    Raw,
    /// One shard, which replaces the raw certificates of its heights. The network has saved the bundle.
    Shard,
}

/// What the store knows of an interval whose shards are to be fetched.
#[derive(Clone, Debug, Default)]
pub struct IntervalDescription {
    /// The size of its certificates if each is as long as that of its checkpoint.
    pub bundle_bytes: u64,
    /// The roots of the stored shards.
    pub held_roots: Vec<BundleRoot>,
}

impl IntervalDescription {
    /// The size of a response with one shard.
    pub(crate) fn estimate_response_bytes(&self) -> u64 {
        /// The Merkle path and two sets of heights.
        const OVERHEAD_BYTES: u64 = 400;
        (self.bundle_bytes / DATA_SHARD_COUNT as u64 + OVERHEAD_BYTES).min(MAX_SHARD_PAYLOAD_BYTES)
    }
}

/// Work on certificates. `Cache` and `Evict` take effect before any later job; the others run in any order.
#[derive(Debug)]
#[expect(missing_docs, reason = "`source` sent `payload`, and the other fields name what was requested")]
pub enum CertificateJob {
    /// Check the response to a request, and store its certificates or an attested shard. Gives [`CertificateOutcome::Verified`].
    Verify { source: ConnectionId, request: Request, payload: Buffer },
    /// Read what the store knows of an interval. Gives [`CertificateOutcome::Described`].
    Describe(u64),
    /// Decode, verify and store bundles. Gives [`CertificateOutcome::Recovered`].
    Recover { interval: u64, shard_sets: Vec<ShardSet> },
    /// Let deliveries use recovered certificates. It has no outcome.
    Cache { interval: u64, certificates: BTreeMap<u64, Certificate> },
    /// Free the cached certificates of an interval. It has no outcome.
    Evict(u64),
    /// List the handovers among these heights of one interval. Gives [`CertificateOutcome::Handovers`].
    FindHandovers(Range<u64>),
    /// Record whether these inherited blocks are first-hand. The last such job decides. It has no outcome.
    RecordInherited { heights: Range<u64>, is_first_hand: bool },
}

/// A response with no proven lie.
#[derive(Debug)]
pub enum CertificateResponse {
    /// The claims of a prefix of the intervals of a `Request::CertificateIndex`.
    Index(Vec<IntervalClaim>),
    /// The response to a `Request::Certificates` is stored.
    Stored {
        /// Whether any certificate was new.
        has_changed: bool,
    },
    /// The reports of a prefix of the intervals of a `Request::CertificateShards`.
    Shards(Vec<IntervalReport>),
}

/// The result of a [`CertificateJob`]. Fields repeat those of the job.
#[derive(Debug)]
#[expect(missing_docs, reason = "the fields are documented on `CertificateJob`")]
pub enum CertificateOutcome {
    /// The store holds this of these intervals now. It arrives unasked, and at the start for all intervals.
    Changed(Vec<(u64, IntervalSummary)>),
    /// Whether the store lacks certificates that it once held, or that the schedule declares. It arrives unasked,
    /// before the `Changed` of a loss and after that of its end.
    LossChanged { has_lost: bool },
    /// The first stored header whose certificate is held neither raw nor coded, although the schedule has it or there is
    /// no schedule. It arrives unasked, after `Changed` and before the tip.
    MissingChanged { first_height: Option<u64> },
    /// The intervals whose pruned bundle the node has verified itself. It arrives unasked, and replaces earlier ones.
    BundlesVerified(RangeSet<u64>),
    /// These blocks were posted or imported to a node without a schedule. It arrives unasked, and adds to earlier ones.
    FirstHand(Vec<Range<u64>>),
    /// An earlier release stored the blocks below `next_height`, and there is no schedule. It arrives at the start,
    /// after `Changed` and `FirstHand`. `may_have_had_seed` is false only if the directory shows that it had none.
    Inherited { next_height: u64, may_have_had_seed: bool },
    /// A submission had this many certificates outside the schedule. It arrives unasked.
    Unscheduled { certificate_count: u64 },
    /// The handovers among `checked_heights` whose headers are readable.
    Handovers { checked_heights: Range<u64>, heights: HeightMask },
    /// The variant of the response is that of the request.
    Verified { source: ConnectionId, request: Request, result: Result<CertificateResponse, JobError> },
    /// It omits what the store cannot read.
    Described { interval: u64, description: IntervalDescription },
    /// The result has the certificates of the valid bundles. `liars` sent the shards of false ones. A bundle that manifest
    /// keys have signed, or whose headers are not stored, may be in neither `valid_roots` nor `liars`.
    Recovered {
        interval: u64,
        valid_roots: Vec<BundleRoot>,
        liars: Vec<ConnectionId>,
        result: Result<BTreeMap<u64, Certificate>, LocalError>,
    },
}

/// Returns the intervals that lie wholly within `heights`.
pub fn list_whole_intervals(heights: &RangeSet<u64>) -> RangeSet<u64> {
    let intervals =
        heights.iter().map(|run| run.start.div_ceil(CHECKPOINT_INTERVAL)..run.end / CHECKPOINT_INTERVAL);
    intervals.filter(|intervals| !intervals.is_empty()).collect()
}

/// The size of the response to a request about certificates if each has three signatures. It is used only for timing.
pub(crate) fn estimate_response_bytes(request: &Request) -> u64 {
    match request {
        Request::CertificateIndex { intervals } => (intervals.end - intervals.start) * 7,
        Request::CertificateShards { intervals, .. } => (intervals.end - intervals.start) * 1200,
        Request::ArchivedShard { .. } => 1200,
        _ => 52 << 10,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_without_certificates_meets_no_claim_of_raw_ones() {
        let claim = IntervalClaim { weight: IntervalClaim::LOSS_WEIGHT, has_raw: true, has_pruned: false };
        assert!(claim.may_add_to(0));
    }
}
