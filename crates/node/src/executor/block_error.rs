//! Why headers or bodies were refused, and whom that blames.

use cistern_ledger::{BlockPin, BodyError, ChainError};
use cistern_protocol::peers::ForkEvidence;
use cistern_protocol::{JobError, LocalError};
use cistern_store::StoreError;

/// Why blocks were not stored.
#[derive(Debug, thiserror::Error)]
pub(super) enum BlockError {
    #[error("{0}")]
    Malformed(String),
    #[error("the staged headers were discarded: {0}")]
    Contradicted(ChainError),
    #[error("cannot stage the headers in the data directory: {0}")]
    Staging(#[from] std::io::Error),
    #[error(
        "the headers are on another branch, and do not show that it contains block {pin}, which the genesis file or \
         `cistern clear-fork` has pinned"
    )]
    ClearedFork { pin: BlockPin, probe_height: Option<u64>, common_end_height: u64 },
    #[error("{reason}")]
    UncertifiedFork { reason: String, held_headers: Option<Box<ForkEvidence>>, probe_height: u64 },
    #[error("the verified pieces of a body changed in memory: {0}")]
    Misassembled(BodyError),
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error(transparent)]
    Body(#[from] BodyError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<BlockError> for JobError {
    fn from(error: BlockError) -> Self {
        let message = error.to_string();
        match error {
            BlockError::Chain(ChainError::Conflict { .. }) => Self::Conflict(message),
            BlockError::ClearedFork { probe_height, common_end_height, .. } => {
                Self::ClearedConflict { probe_height, common_end_height }
            }
            BlockError::Store(StoreError::LostTipConflict { .. }) => {
                tracing::warn!("{message}");
                Self::ClearedConflict { probe_height: None, common_end_height: 0 }
            }
            BlockError::UncertifiedFork { reason, held_headers, probe_height } => {
                Self::UncertifiedConflict { reason, held_headers, probe_height }
            }
            BlockError::Chain(error) if error.is_proven_lie() => Self::Lie(message),
            BlockError::Malformed(_) | BlockError::Body(_) => Self::Lie(message),
            _ => Self::Local(LocalError(message)),
        }
    }
}
