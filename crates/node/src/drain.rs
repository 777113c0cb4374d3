//! The calls of [`NodeHandle`] that retire a node.

use cistern_protocol::{DrainStatus, LocalError};
use futures_util::future::try_join_all;

use crate::error::NodeStopped;
use crate::handle::{Command, NodeHandle};
use crate::seeds::resolve_seed;

/// Each successor is dialed, and sends back all that the node holds raw.
const MAX_SUCCESSOR_COUNT: usize = 16;

/// Why a drain did not start, or was not cancelled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum DrainError {
    /// The successors are too many, or one has no address. The node is unchanged.
    #[error("{0}")]
    InvalidSuccessor(String),
    /// The mark could not be written.
    #[error(transparent)]
    Local(#[from] LocalError),
    /// The node has stopped.
    #[error(transparent)]
    Stopped(#[from] NodeStopped),
}

impl NodeHandle {
    /// Durably marks the node as leaving, and starts to hand its raw data over to all `successors`, each as `host:port`,
    /// or else to a quorum of its peers. Poll [`get_drain_status`](Self::get_drain_status) until `is_drained`.
    pub async fn start_drain(&self, successors: &[String]) -> Result<DrainStatus, DrainError> {
        if successors.len() > MAX_SUCCESSOR_COUNT {
            let count = successors.len();
            return Err(DrainError::InvalidSuccessor(format!(
                "{count} successors exceed the limit of {MAX_SUCCESSOR_COUNT}"
            )));
        }
        let lookups = successors.iter().cloned().map(|successor| async move {
            let result = resolve_seed(&successor).await;
            result.map_err(|cause| {
                DrainError::InvalidSuccessor(format!(
                    "cannot resolve the successor {successor:?} as host:port: {cause}"
                ))
            })
        });
        let addresses =
            self.runtime.spawn(try_join_all(Vec::from_iter(lookups))).await.map_err(|_| NodeStopped)??;
        Ok(self.call_driver(|reply| Command::SetDrain(Some(addresses), reply)).await??)
    }

    /// Clears the mark, so that the node accepts blocks and counts as a holder again.
    pub async fn cancel_drain(&self) -> Result<DrainStatus, DrainError> {
        Ok(self.call_driver(|reply| Command::SetDrain(None, reply)).await??)
    }

    /// Returns whether the node can be retired, or what is still missing.
    pub async fn get_drain_status(&self) -> Result<DrainStatus, NodeStopped> {
        self.call_driver(Command::GetDrainStatus).await
    }
}
