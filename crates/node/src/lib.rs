//! A Cistern node as a library. [`Node::start`] runs one on the caller's tokio runtime, and its [`NodeHandle`]
//! submits and streams blocks. `docs/integrating.md` is the guide, and `examples/payments.rs` a complete program.

pub mod api;
mod archive;
mod archive_check;
mod block_stream;
mod budget;
mod clock;
mod config;
mod directory;
mod drain;
mod driver;
mod epoch_collector;
mod executor;
mod first_hand;
mod fork;
mod handle;
mod hooks;
mod import;
mod machine_memory;
pub mod manifests;
mod node;
mod pending_copies;
mod read_spool;
mod seeds;
mod signer;
mod single_read;
mod transport;

pub use block_stream::{BlockStream, StreamError};
pub use cistern_protocol::DrainStatus;
pub use config::{
    DEFAULT_MAX_HOLDERS_PER_SUBNET, DEFAULT_MEMORY_LIMIT_BYTES, MIN_MEMORY_LIMIT_BYTES, NodeConfig,
};
pub use drain::DrainError;
pub use executor::{OutputConfig, OutputError, OutputTarget, SubmitError};
pub use fork::ForkError;
pub use handle::{NodeHandle, NodeStatus, NodeStopped};
pub use hooks::NodeHooks;
pub use machine_memory::MachineMemory;
pub use node::{Node, NodeError};
pub use signer::ManifestSigner;

/// The release of this library.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// What this workspace's commands, test network, benchmarks and tests need. It may change in any release.
#[doc(hidden)]
pub mod internal {
    pub use crate::archive_check::{ArchiveCheckConfig, ArchiveVerdict, check_archive};
    pub use crate::directory::record_detached_directory;
    pub use crate::epoch_collector::{EpochCollector, RawEpoch};
    pub use crate::executor::{
        Executor, ExecutorOptions, Report, create_channel_sink, load_stored_state, open_output,
    };
    pub use crate::fork::{ClearedHalt, check_not_halted, clear_halt};
    pub use crate::hooks::{ByteStream, ConnectionHook, MessageHook, RemoteEndpoint, WrappedConnection};
    pub use crate::import::{
        ArchiveReader, BlockRun, ImportConfig, ImportError, ImportInput, ImportProgress, ImportSummary,
        PipeRelay, RecordFault, Spool, StopFlag, import_blocks, import_blocks_until,
        scan_stored_certificates, scan_stream_certificates,
    };
    pub use crate::pending_copies::{has_hidden_blocks, has_pending_copy, run_pending_copies};
    pub use crate::transport::{MessageSender, SocketLimits, TlsEndpoint, Transport, TransportConfig};
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/integrating.md")]
struct IntegrationGuide;
