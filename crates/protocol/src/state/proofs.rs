//! The recent proofs and estimates that epochs are saved.

use std::collections::BTreeMap;
use std::time::Duration;

use rangemap::RangeSet;

use crate::saved_rule::SavedProof;

/// Holders leave, so an older proof deletes nothing. Neither does the stored mark of a saved epoch.
const PROOF_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(crate) struct Proofs {
    /// The recent proofs by epoch, each with the time at which it expires.
    proofs: BTreeMap<u64, (SavedProof, Duration)>,
    /// The epochs that enough holders announce which passed an audit of any epoch. They are no proof, and only keep
    /// the node from fetching those epochs raw.
    pub(crate) estimated_epochs: RangeSet<u64>,
    /// The epochs for which the latest audit met too few claims, or for which audits persistently verify too few.
    pub(crate) unsaved_epochs: RangeSet<u64>,
    /// The epochs that the manifest keys have stopped calling archived since the node's start, as they do once those are saved.
    pub(crate) retracted_epochs: RangeSet<u64>,
    /// Whether the last challenge ended without a proof, or found too few holders to start.
    pub(crate) has_failed: bool,
}

impl Proofs {
    pub(super) fn insert(&mut self, now: Duration, proof: SavedProof) {
        self.proofs.insert(proof.get_epoch(), (proof, now + PROOF_LIFETIME));
    }

    pub(crate) fn get(&self, now: Duration, epoch: u64) -> Option<SavedProof> {
        self.proofs.get(&epoch).filter(|(_, expires_at)| now < *expires_at).map(|&(proof, _)| proof)
    }

    pub(crate) fn remove(&mut self, epoch: u64) {
        self.proofs.remove(&epoch);
    }

    /// The epochs that have a proof, which may have expired.
    pub(crate) fn iter_epochs(&self) -> impl Iterator<Item = u64> {
        self.proofs.keys().copied()
    }
}
