//! The calls of [`NodeHandle`] that retire a node.

use cistern_protocol::{DrainStatus, LocalError};
use cistern_store::Store;
use futures_util::future::try_join_all;

use crate::error::NodeStopped;
use crate::handle::{Command, NodeHandle};
use crate::pending_copies::has_pending_copy;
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

/// Adds what can hide data that a leaving node holds. No successor has been asked for that data.
pub(crate) fn add_store_faults(mut status: DrainStatus, store: &Store) -> DrainStatus {
    if !status.is_leaving {
        return status;
    }
    let path = store.get_directory_path();
    let faults = [
        store.find_fault().map(|fault| fault.cause),
        has_pending_copy(path)
            .then(|| format!("blocks that a mount has hidden await their copy to {}", path.display())),
        (store.find_unlinked_pin().filter(|_| store.get_next_height() > 0)).map(|pin| {
            format!("no peer has linked the stored headers to the pin at height {} yet", pin.height)
        }),
        store.find_lost_certificate(0..u64::MAX).map(|height| {
            format!("certificates from height {height} on in {} are damaged or missing", path.display())
        }),
    ];
    let causes = Vec::from_iter(faults.into_iter().flatten());
    status.is_drained &= causes.is_empty();
    status.missing.splice(0..0, causes);
    status
}

#[cfg(test)]
mod tests {
    use cistern_ledger::{ChainParameters, reference};
    use cistern_store::StoreError;

    use super::*;
    use crate::pending_copies::add_pending_copy;

    #[test]
    fn pending_copy_keeps_an_empty_store_from_being_drained() {
        let builder = reference::ChainBuilder::new(&ChainParameters::default()).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(&directory, builder.get_genesis()).unwrap();
        let status = DrainStatus { is_leaving: true, is_drained: true, ..DrainStatus::default() };
        assert_eq!(add_store_faults(status.clone(), &store), status);
        let StoreError::DirectoryDetached { hidden: Some(hidden), .. } = store.create_detached_error(true)
        else {
            panic!("a readable directory stays open");
        };
        add_pending_copy(store.get_directory_path(), 0, hidden);
        let status = add_store_faults(status, &store);
        assert!(!status.is_drained && status.missing[0].contains("await their copy"), "{status:?}");
    }
}
