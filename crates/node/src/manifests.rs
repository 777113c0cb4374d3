//! What a validator exchanges with its node: signed manifests, and which epochs still need them.

use cistern_code::{EpochSummary, Manifest};
use cistern_ledger::{Genesis, ValidatorKey};
use cistern_protocol::LocalError;
use cistern_store::Store;
use serde::{Deserialize, Serialize};

/// A manifest with the signatures of one or more validators: the body of `POST /v1/manifests`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManifestSubmission {
    /// The epoch's index.
    pub epoch: u64,
    /// The signers are the validators that certify this height.
    pub validator_height: u64,
    /// The result of [`cistern_code::compute_slice_hashes`].
    #[serde(with = "hex")]
    pub slice_hashes: Vec<u8>,
    /// At least one.
    pub signatures: Vec<SubmittedSignature>,
}

/// A signature of a manifest's digest. The node finds the signer's index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubmittedSignature {
    /// The validator's key, in the ledger's encoding.
    #[serde(with = "hex")]
    pub public_key: Vec<u8>,
    /// The signature, in the ledger's encoding.
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
}

impl ManifestSubmission {
    /// Signs `slice_hashes` for a built-in ledger, as validators of `min_validator_height` or of the epoch's last
    /// height, whichever is later.
    pub fn sign(
        genesis: &Genesis,
        epoch: &EpochSummary,
        slice_hashes: Vec<u8>,
        min_validator_height: u64,
        keys: &[ValidatorKey],
    ) -> Self {
        let validator_height = min_validator_height.max(epoch.last_height);
        let manifest = Manifest { validator_height, slice_hashes, signatures: Vec::new() };
        let digest = (manifest.compute_commitment().compute_digest(genesis, epoch))
            .expect("validator_height is not early");
        let sign = |key: &ValidatorKey| SubmittedSignature {
            public_key: key.get_public_key().into(),
            signature: key.sign_manifest(genesis.ledger.get_chain_id(), 0, &digest).signature.into(),
        };
        let signatures = keys.iter().map(sign).collect();
        Self { epoch: epoch.index, validator_height, slice_hashes: manifest.slice_hashes, signatures }
    }
}

/// Why a node did not accept a [`ManifestSubmission`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitManifestError {
    /// The submission can never be accepted.
    #[error("{0}")]
    Invalid(String),
    /// The node lacks headers that the submission depends on.
    #[error("{0}")]
    Early(String),
    /// The node has a fault.
    #[error(transparent)]
    Local(#[from] LocalError),
}

/// Where signing continues: the body of `GET /v1/manifests`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestProgress {
    /// The epochs that have a manifest, as half-open ranges.
    pub certified_epochs: Vec<(u64, u64)>,
    /// The epochs that have some signatures and no quorum, as half-open ranges.
    pub draft_epochs: Vec<(u64, u64)>,
    /// The epoch before the first one, from the requested epoch on, that has no manifest.
    pub previous_epoch: Option<EpochSummary>,
    /// The last height of the last sealed epoch.
    pub sealed_height: Option<u64>,
}

impl ManifestProgress {
    pub(crate) fn new(store: &Store, from_epoch: u64) -> Self {
        let (certified, epoch_count) = (store.get_manifest_epochs(), store.get_epoch_count());
        let next_epoch = certified.get(&from_epoch).map_or(from_epoch, |epochs| epochs.end).min(epoch_count);
        let get_previous = |epoch: u64| store.get_epoch(epoch.checked_sub(1)?);
        let list_ranges = |epochs: rangemap::RangeSet<u64>| {
            epochs.into_iter().map(|range| (range.start, range.end)).collect()
        };
        Self {
            certified_epochs: list_ranges(certified),
            draft_epochs: list_ranges(store.get_draft_epochs()),
            previous_epoch: get_previous(next_epoch),
            sealed_height: get_previous(epoch_count).map(|epoch| epoch.last_height),
        }
    }
}
