//! The recent proofs that epochs are saved.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::saved_rule::SavedProof;

/// Holders leave, so an older proof deletes nothing. Neither does the stored mark of a saved epoch.
const PROOF_LIFETIME: Duration = Duration::from_secs(60);

/// The recent proofs by epoch, each with the time at which it expires.
#[derive(Debug, Default)]
pub(crate) struct Proofs(BTreeMap<u64, (SavedProof, Duration)>);

impl Proofs {
    pub(super) fn insert(&mut self, now: Duration, proof: SavedProof) {
        self.0.insert(proof.get_epoch(), (proof, now + PROOF_LIFETIME));
    }

    pub(crate) fn get(&self, now: Duration, epoch: u64) -> Option<SavedProof> {
        self.0.get(&epoch).filter(|(_, expires_at)| now < *expires_at).map(|&(proof, _)| proof)
    }

    pub(crate) fn remove(&mut self, epoch: u64) {
        self.0.remove(&epoch);
    }

    /// The epochs that have a proof, which may have expired.
    pub(crate) fn iter_epochs(&self) -> impl Iterator<Item = u64> {
        self.0.keys().copied()
    }
}
