//! The recent proofs and estimates that epochs are saved.

use std::collections::BTreeMap;
use std::time::Duration;

use rangemap::{RangeMap, RangeSet};

use super::holders::MAX_CHALLENGE_DURATION;
use crate::saved_rule::SavedProof;
use crate::wire::ids::PeerKey;

/// Holders leave, so an older proof deletes nothing. Neither does the stored mark of a saved epoch.
const PROOF_LIFETIME: Duration = Duration::from_secs(60);
/// For how long a proof or an audit lets a leaving node omit an epoch from its handover, or a joiner discard a slice.
const EVIDENCE_LIFETIME: Duration = Duration::from_mins(10);
/// A whole droplet counts for the challenges that start within this time.
const DELIVERY_LIFETIME: Duration = Duration::from_mins(10);

/// The epochs for which an audit has found what a leaving node needs beyond an estimate.
#[derive(Clone, Debug, Default)]
pub(crate) struct AuditFindings {
    /// Those that are saved without the copies under manifest keys.
    pub(crate) encoded_epochs: RangeSet<u64>,
    /// Those whose slices suffice for a rebuild without such copies and without repair droplets.
    pub(crate) rebuildable_epochs: RangeSet<u64>,
    /// Those that are saved by holders which also announce the coded certificates.
    pub(crate) shard_epochs: RangeSet<u64>,
}

/// What the proofs and audits that began after a drain have found.
#[derive(Debug, Default)]
struct DrainEvidence {
    /// The epochs that have had a [`SavedProof`]. An audit counts copies that a stolen manifest key can forge.
    proven_epochs: RangeSet<u64>,
    /// The same, without removal by a failed audit. Their copies have had the true hashes.
    compared_epochs: RangeSet<u64>,
    /// The intervals whose pruned certificates a count of their holders has found saved.
    proven_intervals: RangeSet<u64>,
    /// When each epoch was last proven or estimated to be saved.
    saved_times: RangeMap<u64, Duration>,
    /// Those of the last audit, and when that ended.
    findings: (AuditFindings, Duration),
}

#[derive(Debug, Default)]
pub(crate) struct Proofs {
    /// The recent proofs by epoch, each with the time at which it expires.
    proofs: BTreeMap<u64, (SavedProof, Duration)>,
    /// The epochs that enough holders announce which passed an audit of any epoch. They are no proof, and only keep
    /// the node from fetching those epochs raw.
    pub(crate) estimated_epochs: RangeSet<u64>,
    /// Those that the latest audit has estimated, and when that expires.
    latest_estimate: (RangeSet<u64>, Duration),
    /// The epochs whose own audit has passed only by counting copies under manifest keys. They get no mark, and no
    /// further early audit.
    pub(crate) key_confirmed_epochs: RangeSet<u64>,
    /// The epochs for which the latest audit met too few claims, or for which audits persistently verify too few.
    pub(crate) unsaved_epochs: RangeSet<u64>,
    /// The number of sealed epochs at that audit.
    pub(crate) judged_epoch_count: u64,
    /// The epochs that the manifest keys have stopped calling archived since the node's start, as they do once those are saved.
    pub(crate) retracted_epochs: RangeSet<u64>,
    /// Whether the last challenge ended without a proof, or found too few holders to start.
    pub(crate) has_failed: bool,
    drain_evidence: Option<DrainEvidence>,
    /// When each holder last sent a whole, correct droplet: of an epoch that needs its own, and under `None` of any.
    delivery_times: BTreeMap<Option<u64>, BTreeMap<PeerKey, Duration>>,
}

impl Proofs {
    pub(super) fn insert(&mut self, now: Duration, proof: SavedProof) {
        self.proofs.insert(proof.get_epoch(), (proof, now + PROOF_LIFETIME));
    }

    pub(crate) fn record_deliveries(
        &mut self,
        now: Duration,
        scope: Option<u64>,
        keys: impl Iterator<Item = PeerKey>,
    ) {
        let is_recent = |time: &Duration| now <= *time + DELIVERY_LIFETIME + MAX_CHALLENGE_DURATION;
        if !self.delivery_times.contains_key(&scope) {
            self.delivery_times.retain(|_, times| times.values().any(is_recent));
        }
        let times = self.delivery_times.entry(scope).or_default();
        let previous_count = times.len();
        times.extend(keys.map(|key| (key, now)));
        if times.len() > previous_count {
            times.retain(|_, time| is_recent(time));
        }
    }

    pub(crate) fn remove_deliveries(&mut self, epoch: u64) {
        self.delivery_times.remove(&Some(epoch));
    }

    /// Whether the owner of `key` has sent a whole droplet that counts for a challenge which has `scope` and began at `started_at`.
    pub(crate) fn has_delivery(&self, scope: Option<u64>, key: PeerKey, started_at: Duration) -> bool {
        self.delivery_times
            .get(&scope)
            .and_then(|times| times.get(&key))
            .is_some_and(|&time| started_at <= time + DELIVERY_LIFETIME)
    }

    /// Notes a proof for a running drain, also if the node has no raw body of `epoch`.
    pub(super) fn record_drain_proof(&mut self, now: Duration, epoch: u64) {
        if let Some(evidence) = &mut self.drain_evidence {
            evidence.proven_epochs.insert(epoch..epoch + 1);
            evidence.compared_epochs.insert(epoch..epoch + 1);
            evidence.saved_times.insert(epoch..epoch + 1, now);
        }
    }

    /// Takes the `saved_epochs` that an audit has estimated. They replace all earlier results, and renew their proofs.
    pub(crate) fn record_audit(&mut self, now: Duration, saved_epochs: &RangeSet<u64>) {
        self.latest_estimate = (saved_epochs.clone(), now + EVIDENCE_LIFETIME);
        if let Some(evidence) = &mut self.drain_evidence {
            evidence.proven_epochs = &evidence.proven_epochs & saved_epochs;
            evidence.saved_times = saved_epochs.iter().map(|epochs| (epochs.clone(), now)).collect();
        }
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.drain_evidence.is_some()
    }

    pub(crate) fn record_findings(&mut self, now: Duration, findings: AuditFindings) {
        if let Some(evidence) = &mut self.drain_evidence {
            evidence.findings = (findings, now);
        }
    }

    /// Those of a recent audit during the drain.
    pub(crate) fn get_findings(&self, now: Duration) -> AuditFindings {
        let result = self.drain_evidence.as_ref().map(|evidence| &evidence.findings);
        let recent = result.filter(|(_, time)| now < *time + EVIDENCE_LIFETIME);
        recent.map(|(findings, _)| findings.clone()).unwrap_or_default()
    }

    /// The epochs of which a proof during the drain has compared the copies with the bodies.
    pub(crate) fn list_compared_epochs(&self) -> RangeSet<u64> {
        self.drain_evidence.as_ref().map(|evidence| evidence.compared_epochs.clone()).unwrap_or_default()
    }

    pub(crate) fn record_proven_intervals(&mut self, intervals: RangeSet<u64>) {
        if let Some(evidence) = &mut self.drain_evidence {
            evidence.proven_intervals.extend(intervals);
        }
    }

    /// The intervals whose pruned certificates have had a proof during the drain.
    pub(crate) fn list_proven_intervals(&self) -> RangeSet<u64> {
        self.drain_evidence.as_ref().map(|evidence| evidence.proven_intervals.clone()).unwrap_or_default()
    }

    /// Discards the proofs so far, which may count holders that have begun to leave since.
    pub(crate) fn start_drain_evidence(&mut self) {
        self.proofs.clear();
        self.drain_evidence = Some(DrainEvidence::default());
    }

    pub(crate) fn end_drain_evidence(&mut self) {
        self.drain_evidence = None;
    }

    /// Returns the proven ones of the epochs that were recently found saved during the drain, and all of those.
    pub(crate) fn list_drain_evidence(&self, now: Duration) -> (RangeSet<u64>, RangeSet<u64>) {
        let Some(evidence) = &self.drain_evidence else { return Default::default() };
        let recent = evidence.saved_times.iter().filter(|&(_, &time)| now < time + EVIDENCE_LIFETIME);
        let saved_epochs = RangeSet::from_iter(recent.map(|(epochs, _)| epochs.clone()));
        (&evidence.proven_epochs & &saved_epochs, saved_epochs)
    }

    pub(crate) fn get(&self, now: Duration, epoch: u64) -> Option<SavedProof> {
        self.proofs.get(&epoch).filter(|(_, expires_at)| now < *expires_at).map(|&(proof, _)| proof)
    }

    /// The epochs that the latest audit has estimated to be saved, unless that has expired.
    pub(crate) fn get_recent_estimate(&self, now: Duration) -> Option<&RangeSet<u64>> {
        (now < self.latest_estimate.1).then_some(&self.latest_estimate.0)
    }

    pub(crate) fn remove(&mut self, epoch: u64) {
        self.proofs.remove(&epoch);
    }

    /// The epochs that have a proof, which may have expired.
    pub(crate) fn iter_epochs(&self) -> impl Iterator<Item = u64> {
        self.proofs.keys().copied()
    }
}
