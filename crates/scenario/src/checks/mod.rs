//! Violations, and the checks that need no files.

mod durability;
mod rebuildability;
mod status;

use std::fmt;

pub use durability::{DurabilityMonitor, Holdings};
use parking_lot::Mutex;
pub use rebuildability::must_be_saved;
use serde::{Deserialize, Serialize};
pub use status::{BannedPeer, CoverageSample, MAX_READY_LAG, StatusSample, check_readiness, check_recovery};

/// The promise that a [`Violation`] breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// An output record differs from the true ledger.
    WrongBlock,
    /// The output skipped or reordered blocks, or lacks a block that the status calls delivered.
    Gap,
    /// The node was ready more than 20 blocks behind the true tip, or in a group that must not be ready.
    FalseReady,
    /// The node was not ready although it had run unimpaired for its group's `recovery_timeout_s`.
    NoRecovery,
    /// The node lacked a header or a block, and verified nothing toward it for `--progress-timeout-s`.
    NoProgress,
    /// The node reported a block as unavailable in a run with `--progress-timeout-s`.
    FalseUnavailable,
    /// A stored droplet differs from the true one, or the store cannot be read.
    WrongStoredData,
    /// The node lost data although no event touched its directory.
    LostData,
    /// The node dropped raw blocks of an epoch that is not saved.
    UnsafePrune,
    /// The data directory exceeds its cap.
    DiskUse,
    /// The peak resident memory exceeds `--memory-limit`.
    MemoryUse,
    /// The node keeps raw blocks of a saved epoch.
    UnprunedEpoch,
    /// The node calls an epoch saved of which the run has too few distinct slices.
    FalseSaved,
    /// An honest node banned another.
    HonestBan,
    /// A node's process ended although no event stopped it.
    UnexpectedExit,
    /// A following node held more outbound sockets than the run allows.
    SocketCount,
}

impl ViolationKind {
    /// Returns a finding of this kind.
    pub fn describe(self, message: String) -> Finding {
        Finding { kind: self, message }
    }
}

/// The result of a failed check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// The broken promise.
    pub kind: ViolationKind,
    /// The values that prove it.
    pub message: String,
}

/// A failed check of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The node's name, which is also the name of its directory.
    pub node: String,
    /// What was found.
    #[serde(flatten)]
    pub finding: Finding,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.node, self.finding.message)
    }
}

/// The violations of a run: the first of each kind for each node.
#[derive(Debug, Default)]
pub struct ViolationLog(Mutex<Vec<Violation>>);

impl ViolationLog {
    /// Records the finding in `result`, if there is one.
    pub fn record_result(&self, node: &str, result: Result<(), Finding>) {
        let Err(finding) = result else { return };
        let mut violations = self.0.lock();
        if !violations
            .iter()
            .any(|violation| violation.node == node && violation.finding.kind == finding.kind)
        {
            violations.push(Violation { node: node.to_owned(), finding });
        }
    }

    /// Returns the violations in the order in which they were found.
    pub fn get_violations(&self) -> Vec<Violation> {
        self.0.lock().clone()
    }
}
