//! The messages, jobs and outcomes of manifests and slice copies.

use cistern_code::{Buffer, Commitment, DropletId, SliceId};
use cistern_ledger::ValidatorSignature;
use serde::{Deserialize, Serialize};

use super::ids::ConnectionId;
use super::job::{JobError, LocalError};

/// One validator's signature of a manifest, as it is gossiped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestSignature {
    /// The epoch's index.
    pub epoch: u64,
    /// What the validator signed.
    pub commitment: Commitment,
    /// The signature.
    pub signature: ValidatorSignature,
}

/// Names the copy of one slice of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopyId {
    /// The epoch's index.
    pub epoch: u64,
    /// The slice.
    pub slice: SliceId,
}

/// A slice id, and whether the node may still give it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SliceChoice {
    /// The id.
    pub slice: SliceId,
    /// The ids drawn so far, this one included; `None` if it is final.
    pub draw_count: Option<u32>,
}

/// Work on manifests and slice copies. These jobs may run in any order.
#[derive(Debug)]
#[expect(missing_docs, reason = "`source` sent `payload`, and the other fields name what was requested")]
pub enum ManifestJob {
    /// Verify and store the response to a `Request::Manifest`. Gives [`ManifestOutcome::ManifestStored`].
    StoreManifest { source: ConnectionId, epoch: u64, payload: Buffer },
    /// Verify a signature, and add it to the draft that it signs if the store has one. A quorum turns the
    /// draft into a manifest. Gives [`ManifestOutcome::SignatureChecked`].
    CheckSignature { source: ConnectionId, signature: ManifestSignature },
    /// Read the signatures of the draft of this epoch. Gives [`ManifestOutcome::SignaturesLoaded`].
    LoadSignatures(u64),
    /// Verify the response to a `Request::DropletHashes` against the stored manifest, and start a copy.
    /// Gives [`ManifestOutcome::CopyOpened`].
    OpenCopy { source: ConnectionId, copy: CopyId, payload: Buffer },
    /// Verify a droplet and add it to its open copy. Gives [`ManifestOutcome::DropletCopied`].
    CopyDroplet { source: ConnectionId, epoch: u64, droplet: DropletId, payload: Buffer },
    /// Durably store a complete copy as the node's slice, and free it. Gives [`ManifestOutcome::CopyStored`].
    StoreCopy(CopyId),
    /// Free a copy. It has no outcome.
    CloseCopy(CopyId),
    /// Durably record the node's slice id, and first delete the slices of any other. Gives [`ManifestOutcome::SliceSet`].
    SetSlice(SliceChoice),
}

/// The result of a [`ManifestJob`]. Fields repeat those of the job.
#[derive(Debug)]
#[expect(missing_docs, reason = "the fields are documented on `ManifestJob`")]
pub enum ManifestOutcome {
    /// The result is false if the node lacks the header that names the signers, so that it cannot judge.
    ManifestStored { source: ConnectionId, epoch: u64, result: Result<bool, JobError> },
    /// The result is as for `ManifestStored`.
    SignatureChecked { source: ConnectionId, signature: ManifestSignature, result: Result<bool, JobError> },
    /// These verified signatures are to be gossiped. It also arrives unasked, when a validator submits some.
    SignaturesLoaded(Vec<ManifestSignature>),
    /// The result is the length of each droplet in bytes.
    CopyOpened { source: ConnectionId, copy: CopyId, result: Result<u64, JobError> },
    /// Answers [`ManifestJob::CopyDroplet`].
    DropletCopied { source: ConnectionId, epoch: u64, droplet: DropletId, result: Result<(), JobError> },
    /// Answers [`ManifestJob::SetSlice`].
    SliceSet(Result<(), LocalError>),
    /// Answers [`ManifestJob::StoreCopy`].
    CopyStored { copy: CopyId, result: Result<(), LocalError> },
}
