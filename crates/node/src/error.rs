//! The errors of a node as a whole.

use std::io;
use std::net::SocketAddr;

use cistern_code::CodingError;
use cistern_store::StoreError;
use tokio::task::JoinError;

use crate::fork::ForkError;
use crate::output_config::OutputError;

/// Why a node did not start, or stopped without being asked to.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum NodeError {
    /// A setting is out of range.
    #[error("{0}")]
    InvalidConfig(String),
    /// The coding parameters of the genesis cannot meet the storage cap.
    #[error(transparent)]
    Coding(#[from] CodingError),
    /// The data directory cannot be used.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A file of the archive is unreadable or invalid.
    #[error("cannot serve the archive: {0}")]
    Archive(Box<dyn std::error::Error + Send + Sync>),
    /// The output cannot be used.
    #[error(transparent)]
    Output(#[from] OutputError),
    /// The listen address is in use or does not belong to this host.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The configured listen address.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The validators certified a fork.
    #[error(transparent)]
    Fork(#[from] ForkError),
    /// The node cannot continue, for example because its output was closed or is invalid.
    #[error("{0}")]
    Fatal(String),
    /// One of the node's tasks panicked, or its runtime shut down.
    #[error(transparent)]
    Task(#[from] JoinError),
}

/// The node has stopped or is stopping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node has stopped")]
pub struct NodeStopped;
