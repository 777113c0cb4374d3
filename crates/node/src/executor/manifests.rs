//! Verifies and stores manifests, and combines validators' signatures into them.
//!
//! Drafts are read, changed and written back, so all jobs on them run on the one `state` thread.

use std::sync::Arc;

use cistern_code::{
    Commitment, DropletId, EpochSummary, Manifest, ManifestError, ManifestSizeError, VerifiedManifest,
    check_manifest_size,
};
use cistern_ledger::{ValidatorSignature, ValidatorState};
use cistern_protocol::{
    CopyId, JobError, LocalError, ManifestJob, ManifestOutcome, ManifestSignature, Outcome,
};
use cistern_store::StoreError;
use rand::seq::SliceRandom;

use super::Executor;
use super::context::{Context, HostError};
use crate::manifests::{ManifestSubmission, SubmitManifestError};

/// Bounds the files that one validator can create for an epoch. It does not affect the drafts of the others.
const MAX_DRAFTS_PER_SIGNER: usize = 8;

/// Why a manifest, a signature or part of a copy was not accepted.
#[derive(Debug, thiserror::Error)]
pub(super) enum ManifestFault {
    #[error(transparent)]
    False(#[from] ManifestError),
    #[error("the response differs from the manifest of the manifest keys")]
    Mismatch { copy: CopyId, slot: Option<u32> },
    #[error("the droplet ({0}) does not match the headers")]
    FalseSymbol(DropletId),
    #[error("this node has no header at height {height} yet")]
    UnknownHeight { height: u64 },
    #[error("this node has not sealed epoch {epoch} yet")]
    UnsealedEpoch { epoch: u64 },
    #[error("the key {public_key} is not that of a validator at height {height}")]
    UnknownValidator { public_key: String, height: u64 },
    #[error("each signer has already signed {MAX_DRAFTS_PER_SIGNER} other manifests of epoch {epoch}")]
    ExcessDraft { epoch: u64 },
    #[error(transparent)]
    Size(#[from] ManifestSizeError),
    #[error("the manifest of epoch {epoch} is not stored")]
    MissingManifest { epoch: u64 },
    #[error("the stored manifest is not usable: {0}")]
    Stored(Box<Self>),
    #[error("epoch {epoch} has no open slice copy")]
    MissingCopy { epoch: u64 },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Host(#[from] HostError),
}

impl From<ManifestFault> for SubmitManifestError {
    fn from(fault: ManifestFault) -> Self {
        let cause = fault.to_string();
        match fault {
            ManifestFault::False(_)
            | ManifestFault::UnknownValidator { .. }
            | ManifestFault::ExcessDraft { .. }
            | ManifestFault::Size(_) => Self::Invalid(cause),
            ManifestFault::UnknownHeight { .. } | ManifestFault::UnsealedEpoch { .. } => Self::Early(cause),
            _ => Self::Local(LocalError(cause)),
        }
    }
}

impl Executor {
    pub(super) fn run_manifest_job(&self, job: ManifestJob) {
        let worker = match job {
            ManifestJob::CloseCopy(copy) => return self.copies.close_copy(copy),
            ManifestJob::OpenCopy { .. } | ManifestJob::CopyDroplet { .. } => &self.slice_worker,
            ManifestJob::StoreManifest { .. } | ManifestJob::StoreCopy(_) => &self.copy_worker,
            _ => &self.state_worker,
        };
        let copies = Arc::clone(&self.copies);
        self.context.spawn_task(worker, move |context| {
            let outcome = match job {
                ManifestJob::StoreManifest { source, epoch, payload } => {
                    let result = judge_response(epoch, store_manifest(context, epoch, &payload));
                    ManifestOutcome::ManifestStored { source, epoch, result }
                }
                ManifestJob::CheckSignature { source, signature } => {
                    let result = judge_response(signature.epoch, add_signature(context, &signature));
                    ManifestOutcome::SignatureChecked { source, signature, result }
                }
                ManifestJob::LoadSignatures(epoch) => {
                    let drafts = context.store.read_manifest_drafts(epoch);
                    let mut drafts =
                        drafts.inspect_err(|error| tracing::warn!("{error}")).unwrap_or_default();
                    // Of one validator's signatures for an epoch, a peer relays only the first that arrives.
                    drafts.shuffle(&mut rand::rng());
                    ManifestOutcome::SignaturesLoaded(
                        drafts.iter().flat_map(|draft| list_signatures(epoch, draft)).collect(),
                    )
                }
                ManifestJob::OpenCopy { source, copy, payload } => {
                    let result = copies
                        .open_copy(context, copy, &payload)
                        .map_err(|fault| assign_blame(copy.epoch, fault));
                    ManifestOutcome::CopyOpened { source, copy, result }
                }
                ManifestJob::CopyDroplet { source, epoch, droplet, payload } => {
                    let result = copies
                        .add_droplet(context, epoch, droplet, payload)
                        .map_err(|fault| assign_blame(epoch, fault));
                    ManifestOutcome::DropletCopied { source, epoch, droplet, result }
                }
                ManifestJob::StoreCopy(copy) => {
                    let result =
                        copies.store_copy(context, copy).map_err(|fault| LocalError(fault.to_string()));
                    ManifestOutcome::CopyStored { copy, result }
                }
                ManifestJob::SetSlice(choice) => ManifestOutcome::SliceSet(
                    context.finish_job(context.store.choose_slice_id(choice.slice, choice.draw_count)),
                ),
                ManifestJob::CloseCopy(_) => unreachable!("it ran on the caller's thread"),
            };
            context.publish_changes();
            context.report_outcome(Outcome::Manifest(outcome));
        });
    }

    /// Verifies and durably stores a validator's signatures and gossips them, then calls `reply` with whether
    /// the epoch has a manifest now.
    pub fn submit_manifest(
        &self,
        submission: ManifestSubmission,
        reply: impl FnOnce(Result<bool, SubmitManifestError>) + Send + 'static,
    ) {
        self.context.spawn_task(&self.state_worker, |context| {
            let result = submit_manifest(context, submission);
            context.publish_changes();
            reply(result.map_err(Into::into));
        });
    }
}

fn assign_blame(epoch: u64, fault: ManifestFault) -> JobError {
    match fault {
        ManifestFault::False(_) | ManifestFault::FalseSymbol(_) => {
            JobError::Lie(format!("epoch {epoch}: {fault}"))
        }
        ManifestFault::Mismatch { copy, slot } => JobError::Mismatch { copy, slot },
        _ => JobError::Local(LocalError(fault.to_string())),
    }
}

/// Returns false if the node lacks the headers that `result` needed.
fn judge_response(epoch: u64, result: Result<(), ManifestFault>) -> Result<bool, JobError> {
    match result {
        Ok(()) => Ok(true),
        Err(ManifestFault::UnknownHeight { .. } | ManifestFault::UnsealedEpoch { .. }) => Ok(false),
        Err(fault) => Err(assign_blame(epoch, fault)),
    }
}

/// Returns the sealed `epoch`, and the validators that certify `height`.
fn load_signers(
    context: &Context,
    epoch: u64,
    height: u64,
) -> Result<(EpochSummary, ValidatorState), ManifestFault> {
    let summary = context.store.get_epoch(epoch).ok_or(ManifestFault::UnsealedEpoch { epoch })?;
    if height >= context.store.get_next_height() {
        return Err(ManifestFault::UnknownHeight { height });
    }
    Ok((summary, context.store.read_cursor(height)?.validators))
}

pub(super) fn verify_manifest(
    context: &Context,
    epoch: u64,
    manifest: Manifest,
) -> Result<VerifiedManifest, ManifestFault> {
    let (summary, validators) = load_signers(context, epoch, manifest.validator_height)?;
    Ok(VerifiedManifest::verify(&context.genesis, summary, &validators, manifest)?)
}

/// Returns the stored manifest of the validators, or else that of the manifest keys.
pub(super) fn load_manifest(context: &Context, epoch: u64) -> Result<VerifiedManifest, ManifestFault> {
    match context.store.read_manifest(epoch)? {
        // No peer has supplied it for this job, so a failure of this check must blame none.
        Some(stored) => {
            verify_manifest(context, epoch, stored).map_err(|fault| ManifestFault::Stored(fault.into()))
        }
        None => context.store.read_key_manifest(epoch)?.ok_or(ManifestFault::MissingManifest { epoch }),
    }
}

fn store_manifest(context: &Context, epoch: u64, payload: &[u8]) -> Result<(), ManifestFault> {
    Ok(context.store.write_manifest(&verify_manifest(context, epoch, Manifest::parse(payload)?)?)?)
}

fn verify_signature(
    context: &Context,
    (summary, validators): &(EpochSummary, ValidatorState),
    commitment: &Commitment,
    signature: &ValidatorSignature,
) -> Result<(), ManifestError> {
    let digest = commitment.compute_digest(&context.genesis, summary)?;
    Ok(context.genesis.ledger.verify_manifest_signature(validators, &digest, signature)?)
}

fn add_signature(context: &Context, gossiped: &ManifestSignature) -> Result<(), ManifestFault> {
    let ManifestSignature { epoch, commitment, signature } = gossiped;
    let signers = load_signers(context, *epoch, commitment.validator_height)?;
    verify_signature(context, &signers, commitment, signature)?;
    if let Some(mut draft) = merge_drafts(context.store.read_manifest_drafts(*epoch)?, commitment)
        && draft.add_signature(signature.clone())
    {
        store_draft(context, &signers, draft)?;
    }
    Ok(())
}

fn submit_manifest(context: &Context, submission: ManifestSubmission) -> Result<bool, ManifestFault> {
    let ManifestSubmission { epoch, validator_height: height, slice_hashes, signatures } = submission;
    check_manifest_size(&context.genesis)?;
    let signers = load_signers(context, epoch, height)?;
    let mut draft = Manifest { validator_height: height, slice_hashes, signatures: Vec::new() };
    draft.check_length(&context.genesis)?;
    let commitment = draft.compute_commitment();
    for entry in signatures {
        let validator_index =
            (context.genesis.ledger.find_validator(&signers.1, &entry.public_key)).ok_or_else(|| {
                ManifestFault::UnknownValidator { public_key: hex::encode(&entry.public_key), height }
            })?;
        let signature = ValidatorSignature { validator_index, signature: entry.signature.into() };
        verify_signature(context, &signers, &commitment, &signature)?;
        draft.add_signature(signature);
    }
    if draft.signatures.is_empty() {
        return Err(ManifestError::Unsigned.into());
    }
    if context.store.get_manifest_epochs().contains(&epoch) {
        return Ok(true);
    }
    let submitted = list_signatures(epoch, &draft);
    let stored_drafts = context.store.read_manifest_drafts(epoch)?;
    let is_at_limit = draft.signatures.iter().all(|submitted| {
        let stored = stored_drafts.iter().flat_map(|stored| &stored.signatures);
        stored.filter(|stored| stored.validator_index == submitted.validator_index).count()
            >= MAX_DRAFTS_PER_SIGNER
    });
    match merge_drafts(stored_drafts, &commitment) {
        Some(stored) => {
            stored.signatures.into_iter().for_each(|signature| _ = draft.add_signature(signature))
        }
        None if is_at_limit => return Err(ManifestFault::ExcessDraft { epoch }),
        None => {}
    }
    let is_certified = store_draft(context, &signers, draft)?;
    if !is_certified {
        context.report_outcome(Outcome::Manifest(ManifestOutcome::SignaturesLoaded(submitted)));
    }
    Ok(is_certified)
}

/// Combines the signatures of those `drafts` that have this `commitment`.
fn merge_drafts(drafts: Vec<Manifest>, commitment: &Commitment) -> Option<Manifest> {
    drafts.into_iter().filter(|draft| draft.compute_commitment() == *commitment).reduce(
        |mut merged, draft| {
            draft.signatures.into_iter().for_each(|signature| _ = merged.add_signature(signature));
            merged
        },
    )
}

/// Stores `draft`, whose signatures are verified, and returns whether they made it a manifest.
fn store_draft(
    context: &Context,
    (summary, validators): &(EpochSummary, ValidatorState),
    draft: Manifest,
) -> Result<bool, ManifestFault> {
    let indices: Vec<u16> = draft.signatures.iter().map(|signature| signature.validator_index).collect();
    if !context.genesis.ledger.is_quorum(validators, &indices) {
        context.store.write_manifest_draft(summary.index, &draft)?;
        return Ok(false);
    }
    let manifest = VerifiedManifest::verify(&context.genesis, *summary, validators, draft);
    context
        .store
        .write_manifest(&manifest.map_err(|error| ManifestFault::Stored(Box::new(error.into())))?)?;
    tracing::info!("a quorum has signed the manifest of epoch {}", summary.index);
    Ok(true)
}

fn list_signatures(epoch: u64, draft: &Manifest) -> Vec<ManifestSignature> {
    let commitment = draft.compute_commitment();
    draft
        .signatures
        .iter()
        .map(|signature| ManifestSignature { epoch, commitment, signature: signature.clone() })
        .collect()
}
