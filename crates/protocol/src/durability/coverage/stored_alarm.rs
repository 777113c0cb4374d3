//! The alarm across a restart, which must not end it: the first audit after a start can be hours away.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::estimate::Tallies;
use super::schedule::AuditKind;
use crate::saved_rule::Tally;

/// Peers' announcements decide how many runs of epochs an alarm has. Only this many, the least covered, are stored.
pub(super) const MAX_RUN_COUNT: usize = 256;

/// The content of `Job::SaveCoverageAlarm`, in postcard. That is empty if it would have no entry.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct StoredAlarm {
    runs: Vec<(Range<u64>, Tally)>,
    pub(super) kind: AuditKind,
    pub(super) is_shortfall_persistent: bool,
    /// The audited epoch, if it is raw here and was not saved. It follows the other fields, and earlier releases ignore it.
    #[serde(skip)]
    pub(super) raw_tally: Option<(u64, Tally)>,
    /// The lowest runs of epochs for which a recount has found too few holders. They follow `raw_tally`.
    #[serde(skip)]
    pub(super) unclaimed_epochs: Vec<Range<u64>>,
    /// When the next recount is due. It follows `unclaimed_epochs`.
    #[serde(skip)]
    pub(super) recount_unix_ms: Option<u64>,
    /// The lowest runs of epochs that audits before the latest have found at risk. They follow `recount_unix_ms`.
    #[serde(skip)]
    pub(super) at_risk_epochs: Vec<Range<u64>>,
}

impl StoredAlarm {
    pub(super) fn new(tallies: &Tallies, kind: AuditKind, is_shortfall_persistent: bool) -> Self {
        let mut runs = Vec::from_iter(tallies.clone());
        runs.sort_by_key(|(_, tally)| (tally.verified_count, tally.claimed_count));
        runs.truncate(MAX_RUN_COUNT);
        Self {
            runs,
            kind,
            is_shortfall_persistent,
            raw_tally: None,
            unclaimed_epochs: Vec::new(),
            recount_unix_ms: None,
            at_risk_epochs: Vec::new(),
        }
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (alarm, rest) = postcard::take_from_bytes(bytes).ok()?;
        let (raw_tally, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let (unclaimed_epochs, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let (recount_unix_ms, at_risk_epochs) = postcard::from_bytes(rest).unwrap_or_default();
        Some(Self { raw_tally, unclaimed_epochs, recount_unix_ms, at_risk_epochs, ..alarm })
    }

    pub(super) fn has_audit_result(&self) -> bool {
        !self.runs.is_empty() || self.raw_tally.is_some()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        if !self.has_audit_result() && self.unclaimed_epochs.is_empty() && self.recount_unix_ms.is_none() {
            return Vec::new();
        }
        postcard::to_vec(&(
            self,
            self.raw_tally,
            &self.unclaimed_epochs,
            self.recount_unix_ms,
            &self.at_risk_epochs,
        ))
        .expect("integers always serialize")
    }

    pub(super) fn get_tallies(&self) -> Tallies {
        self.runs.iter().filter(|(epochs, _)| !epochs.is_empty()).cloned().collect()
    }
}
