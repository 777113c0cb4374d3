//! Starts a node and waits for its end.

use std::io;
use std::net::SocketAddr;

use tokio::task::JoinHandle;

use crate::config::NodeConfig;
use crate::handle::NodeHandle;
use crate::hooks::NodeHooks;

/// Why a node did not start, or stopped without being asked to.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum NodeError {
    /// The listen address is in use or does not belong to this host.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The configured listen address.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The node cannot continue: certified headers conflict, or the output was closed.
    #[error("{0}")]
    Fatal(String),
}

/// A running node. Dropping it stops the node without waiting.
pub struct Node {
    handle: NodeHandle,
    task: JoinHandle<Result<(), NodeError>>,
}

impl Node {
    /// Opens the store and the output, listens, and spawns the node's tasks on the current tokio runtime,
    /// which needs I/O and timers enabled. A current-thread runtime is the most efficient.
    pub async fn start(_config: NodeConfig, _hooks: NodeHooks) -> Result<Self, NodeError> {
        unimplemented!()
    }

    /// Returns a handle for queries, submissions, streams and shutdown.
    pub fn get_handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// Waits until the node has stopped, synced its data and released its directory and port. It returns
    /// `Ok` after [`NodeHandle::shutdown`].
    pub async fn wait(mut self) -> Result<(), NodeError> {
        (&mut self.task).await.map_err(|error| NodeError::Fatal(error.to_string()))?
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.handle.shutdown();
    }
}
