//! Decides which uploads of a leaving node are exempt from the limit.

use cistern_protocol::DrainStatus;
use cistern_store::{Store, StoreError};

use crate::transport::UploadQuota;

/// Not empty if the last status of a drain was finished. It ends the exemption, and is no evidence for any status.
const FINISHED_BLOB: &str = "finished-drain";

/// The progress of the drain of a leaving node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DrainProgress {
    Unfinished,
    Finished,
    /// It has finished in an earlier process, and has not been repeated.
    FinishedBeforeStart,
}

impl DrainProgress {
    /// Without a readable record, the handover takes precedence over the limit.
    pub(crate) fn load(store: &Store) -> Self {
        match store.read_blob(FINISHED_BLOB) {
            Ok(Some(bytes)) if !bytes.is_empty() => Self::FinishedBeforeStart,
            _ => Self::Unfinished,
        }
    }

    pub(crate) fn save(self, store: &Store) -> Result<(), StoreError> {
        store.write_blob(FINISHED_BLOB, if self.is_finished() { &[1] } else { &[] })
    }

    pub(crate) fn is_finished(self) -> bool {
        self != Self::Unfinished
    }

    /// Takes the current `status`, and returns whether [`Self::save`] must follow.
    pub(crate) fn record_status(&mut self, status: &DrainStatus) -> bool {
        let was_finished = self.is_finished();
        // After a restart, no drain runs until it is repeated.
        if status.successors.is_some() || !status.is_leaving {
            *self = if status.is_drained { Self::Finished } else { Self::Unfinished };
        }
        self.is_finished() != was_finished
    }

    /// Returns the quota of a leaving node, which would otherwise have `quota`.
    pub(crate) fn extend_quota(self, quota: UploadQuota) -> UploadQuota {
        match self {
            Self::Unfinished => UploadQuota::UNLIMITED,
            // The status depends on the connections to the successors.
            Self::Finished => UploadQuota { payloads_end: quota.payloads_end, ..UploadQuota::UNLIMITED },
            Self::FinishedBeforeStart => quota,
        }
    }
}
