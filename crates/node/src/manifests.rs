//! The validator's side of manifests: computing and signing them from a block stream, and what it exchanges
//! with its node.

use std::sync::Arc;

use cistern_code::{
    BufferPool, EpochLayout, EpochSealer, EpochSummary, LayoutError, Manifest, ManifestSizeError,
    SymbolBuilder, check_manifest_size, compute_slice_hashes,
};
use cistern_ledger::{Genesis, Record, ValidatorKey};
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
    /// The result of [`compute_slice_hashes`].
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

/// Why a block stream has no manifests.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ManifestStreamError {
    #[error("the next record has height {height}; expected {expected_height}")]
    Gap { height: u64, expected_height: u64 },
    #[error("the block at height {height} is not the child of the block before it")]
    UnexpectedParent { height: u64 },
    #[error(transparent)]
    Layout(#[from] LayoutError),
}

/// Divides a block stream into epochs. It holds the records of one epoch.
///
/// It checks parent links and no certificates: a manifest's digest covers the id of the epoch's last block, so
/// the manifest of blocks that are not final is true too, and no node accepts it.
pub struct EpochCollector {
    sealer: EpochSealer,
    records: Vec<Record>,
}

impl EpochCollector {
    /// Creates a collector whose first epoch follows `previous_epoch`.
    pub fn new(genesis: &Genesis, previous_epoch: Option<&EpochSummary>) -> Result<Self, ManifestSizeError> {
        check_manifest_size(genesis)?;
        Ok(Self { sealer: EpochSealer::new(&genesis.coding, previous_epoch), records: Vec::new() })
    }

    /// Returns the height of the next record that is needed.
    pub fn get_next_height(&self) -> u64 {
        self.sealer.get_next_height()
    }

    /// Adds a record, and returns the epoch that it seals. A record below the next height is ignored.
    pub fn push_record(&mut self, record: Record) -> Result<Option<RawEpoch>, ManifestStreamError> {
        let (height, expected_height) = (record.header.height, self.get_next_height());
        if height < expected_height {
            return Ok(None);
        }
        if height > expected_height {
            return Err(ManifestStreamError::Gap { height, expected_height });
        }
        if self.records.last().is_some_and(|parent| parent.header.id != record.header.parent_id) {
            return Err(ManifestStreamError::UnexpectedParent { height });
        }
        let summary = self.sealer.push_header(&record.header);
        self.records.push(record);
        Ok(summary.map(|summary| RawEpoch { summary, records: std::mem::take(&mut self.records) }))
    }
}

/// The linked records of one epoch.
pub struct RawEpoch {
    summary: EpochSummary,
    records: Vec<Record>,
}

impl RawEpoch {
    /// Returns the epoch's index and heights.
    pub fn get_summary(&self) -> EpochSummary {
        self.summary
    }

    /// Verifies every body against its header, and encodes and hashes every slice.
    pub fn compute_slice_hashes(
        self,
        genesis: &Genesis,
        pool: &BufferPool,
    ) -> Result<Vec<u8>, ManifestStreamError> {
        let headers = self.records.iter().map(|record| record.header.clone()).collect();
        let mut builder = SymbolBuilder::new(Arc::new(EpochLayout::new(genesis, headers)?), pool);
        let mut symbols = Vec::new();
        for record in self.records {
            builder.add_body(record.header.height, &record.body, |symbol| symbols.push(symbol))?;
        }
        builder.finish(|symbol| symbols.push(symbol))?;
        let slice_hashes = compute_slice_hashes(genesis, &self.summary, &symbols, pool);
        Ok(slice_hashes.expect("a finished SymbolBuilder has produced every symbol"))
    }
}
