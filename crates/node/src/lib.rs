//! A Cistern node as a library: driver, transport and HTTP API.

pub mod api;
pub mod archive_check;
mod block_stream;
mod clock;
mod config;
mod driver;
pub mod executor;
pub mod fork;
mod handle;
mod hooks;
pub mod import;
pub mod manifests;
mod node;
mod seeds;
pub mod transport;

pub use block_stream::{BlockStream, StreamError};
pub use config::{
    DEFAULT_MAX_HOLDERS_PER_SUBNET, DEFAULT_MEMORY_LIMIT_BYTES, MIN_MEMORY_LIMIT_BYTES, NodeConfig,
};
pub use executor::{OutputConfig, OutputTarget, SubmitError};
pub use handle::{NodeHandle, NodeStatus, NodeStopped};
pub use hooks::{ByteStream, ConnectionHook, MessageHook, NodeHooks, RemoteEndpoint, WrappedConnection};
pub use node::{Node, NodeError};
pub use transport::MessageSender;
