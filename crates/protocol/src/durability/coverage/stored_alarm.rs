//! The alarm across a restart, which must not end it: the first audit after a start can be hours away.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::estimate::Tallies;
use super::schedule::AuditKind;
use crate::saved_rule::Tally;

/// Peers' announcements decide how many runs of epochs an alarm has. Only this many, the least covered, are stored.
const MAX_RUN_COUNT: usize = 256;

/// The content of `Job::SaveCoverageAlarm`, in postcard. That is empty if there is no alarm.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct StoredAlarm {
    runs: Vec<(Range<u64>, Tally)>,
    pub(super) kind: AuditKind,
    pub(super) is_shortfall_persistent: bool,
}

impl StoredAlarm {
    pub(super) fn new(tallies: &Tallies, kind: AuditKind, is_shortfall_persistent: bool) -> Self {
        let mut runs = Vec::from_iter(tallies.clone());
        runs.sort_by_key(|(_, tally)| (tally.verified_count, tally.claimed_count));
        runs.truncate(MAX_RUN_COUNT);
        Self { runs, kind, is_shortfall_persistent }
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        postcard::to_vec(self).expect("integers always serialize")
    }

    pub(super) fn get_tallies(&self) -> Tallies {
        self.runs.iter().filter(|(epochs, _)| !epochs.is_empty()).cloned().collect()
    }
}
