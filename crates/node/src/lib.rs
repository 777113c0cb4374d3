//! A Cistern node as a library. [`Node::start`] runs one on the caller's tokio runtime, and its [`NodeHandle`]
//! submits and streams blocks. `docs/integrating.md` is the guide, and `examples/payments.rs` a complete program.
//!
//! A module imports only those below it in this table. `tests/layers.rs` reads the table and checks that.
//!
//! | Module | Contents |
//! | --- | --- |
//! | `api` | The HTTP API and the status page |
//! | `history_check` | Whether the network has saved each epoch |
//! | `node` | Start and stop |
//! | `census` | A crawl of the network |
//! | `port_mapping` | Keeps a port of the router forwarded |
//! | `signer` | The thread that signs manifests |
//! | `driver` | The loop between the protocol, the transport and the executor |
//! | `hooks` | A test network's changes to a node |
//! | `drain` | The calls that retire a node |
//! | `handle` | The interface of a running node, and its block streams |
//! | `upload_meter` | The uploads of the last month |
//! | `read_cache` | Fetched blocks on disk |
//! | `executor` | The protocol's jobs, on worker threads |
//! | `archive` | Archive files that a node serves |
//! | `import` | Reads and stores block streams |
//! | `config` | Settings |
//! | `transport` | TCP, TLS and framing |
//! | `pending_copies` | Blocks that a mount has hidden |
//! | `directory` | Opens a data directory |
//! | `stream_request` | The requests and errors of block streams |
//! | `header_chain` | Reads of the verified headers |
//! | `error` | [`NodeError`] |
//! | `fork` | Certified forks and halts |
//! | `output_config` | The settings and errors of the output |
//! | `signing` | Manifest keys |
//! | `manifests` | The submissions of validators |
//! | `encoding` | Passes over the bodies of an epoch |
//! | `epoch_collector` | Collects records into epochs |
//! | `first_hand` | The blocks that a node was given |
//! | `read_spool` | Records that wait on disk for a reader |
//! | `seeds` | Resolves seeds |
//! | `clock` | Reads clocks |
//! | `budget` | A shared bound on bytes |
//! | `running_time` | Timeouts that omit pauses of the process |
//! | `machine_memory` | The memory of the host |
//! | `wake_moderation` | Batches of wake-ups in a stampede |
//! | `worker` | A task queue with threads |
//! | `pipe` | The capacity of pipes |

pub mod api;
mod archive;
mod budget;
pub mod census;
mod clock;
mod config;
mod directory;
mod drain;
mod driver;
mod encoding;
mod epoch_collector;
mod error;
mod executor;
mod first_hand;
mod fork;
mod handle;
mod header_chain;
mod history_check;
mod hooks;
mod import;
mod machine_memory;
pub mod manifests;
mod node;
mod output_config;
mod pending_copies;
mod pipe;
mod port_mapping;
mod read_cache;
mod read_spool;
mod running_time;
mod seeds;
mod signer;
mod signing;
mod stream_request;
mod transport;
mod upload_meter;
mod wake_moderation;
mod worker;

pub use cistern_protocol::{DrainStatus, Role};
pub use config::{
    DEFAULT_MAX_HOLDERS_PER_SUBNET, DEFAULT_MEMORY_LIMIT_BYTES, MIN_MEMORY_LIMIT_BYTES, NodeConfig,
};
pub use drain::DrainError;
pub use error::{NodeError, NodeStopped};
pub use executor::SubmitError;
pub use fork::ForkError;
pub use handle::block_stream::BlockStream;
pub use handle::{NodeHandle, NodeStatus};
pub use header_chain::HeaderChain;
pub use hooks::NodeHooks;
pub use machine_memory::MachineMemory;
pub use node::Node;
pub use output_config::{OutputConfig, OutputError, OutputTarget};
pub use signing::ManifestSigner;
pub use stream_request::StreamError;
pub use wake_moderation::moderate_wake_ups;

/// The release of this library.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// What this workspace's commands, test network, benchmarks and tests need. It may change in any release.
#[doc(hidden)]
pub mod internal {
    pub use crate::directory::{check_not_halted, has_reader_mark, record_detached_directory};
    pub use crate::epoch_collector::{EpochCollector, RawEpoch};
    pub use crate::executor::{
        Executor, ExecutorOptions, Report, create_channel_sink, load_stored_state, open_output,
    };
    pub use crate::fork::{ClearedHalt, clear_halt};
    pub use crate::history_check::{
        ArchiveReport, CheckConfig, CheckError, CheckProgress, CheckReport, Shortfall, check_archive,
        check_network,
    };
    pub use crate::import::{
        ArchiveReader, BlockRun, ImportConfig, ImportError, ImportInput, ImportProgress, ImportSummary,
        PipeRelay, RecordFault, Spool, StopFlag, import_blocks, import_blocks_until,
        scan_stored_certificates, scan_stream_certificates,
    };
    pub use crate::pending_copies::{has_hidden_blocks, has_pending_copy, run_pending_copies};
    pub use crate::transport::hooks::{
        ByteStream, ConnectionHook, MessageHook, MessageSender, RemoteEndpoint, WrappedConnection,
    };
    pub use crate::transport::{SocketLimits, TlsEndpoint, Transport, TransportConfig, UploadQuota};
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/integrating.md")]
struct IntegrationGuide;
