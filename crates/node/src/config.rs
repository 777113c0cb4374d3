//! The settings of a node.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU64;
use std::path::PathBuf;

use cistern_code::SliceId;
use cistern_ledger::Genesis;

use crate::executor::OutputConfig;

/// The default of [`NodeConfig::memory_limit_bytes`].
pub const DEFAULT_MEMORY_LIMIT_BYTES: u64 = 1 << 30;

/// The least [`NodeConfig::memory_limit_bytes`] that a node accepts.
pub const MIN_MEMORY_LIMIT_BYTES: u64 = 64 << 20;

/// The default of [`NodeConfig::max_holders_per_subnet`].
pub const DEFAULT_MAX_HOLDERS_PER_SUBNET: u32 = 8;

/// The settings of one node. [`NodeConfig::new`] gives the defaults.
#[derive(Clone)]
pub struct NodeConfig {
    /// The chain to follow.
    pub genesis: Genesis,
    /// Where the node keeps its identity, headers, raw blocks and slice. It is created if it is missing.
    pub data_directory: PathBuf,
    /// Where peers connect. A specific IP address is also the source of outbound connections, and port 0
    /// picks a free port. The default is `0.0.0.0:0`.
    pub listen: SocketAddr,
    /// The address that peers are told to dial. The default is `listen` if its IP address is specific, and
    /// else the address that peers observe.
    pub advertise: Option<SocketAddr>,
    /// The first peers to dial, each as `host:port` with an IPv4 address, an IPv6 address or a DNS name.
    pub seeds: Vec<String>,
    /// The slice to keep. The default is the stored one, or else a random one.
    pub slice_id: Option<SliceId>,
    /// The bound on the process's peak resident memory.
    pub memory_limit_bytes: u64,
    /// The bound on bytes written to peer sockets per second. The default is no bound.
    pub upload_limit: Option<NonZeroU64>,
    /// The bound on bytes read from peer sockets per second. The default is no bound.
    pub download_limit: Option<NonZeroU64>,
    /// How many holders in one subnet count toward `min_saved_slices`.
    pub max_holders_per_subnet: u32,
    /// Where the node writes the block stream. The default is nowhere.
    pub output: Option<OutputConfig>,
    /// The last height that is written to `output`. The default is to follow the tip.
    pub until_height: Option<u64>,
}

impl NodeConfig {
    /// Returns the default settings, with which a node dials no one.
    pub fn new(genesis: Genesis, data_directory: impl Into<PathBuf>) -> Self {
        Self {
            genesis,
            data_directory: data_directory.into(),
            listen: (Ipv4Addr::UNSPECIFIED, 0).into(),
            advertise: None,
            seeds: Vec::new(),
            slice_id: None,
            memory_limit_bytes: DEFAULT_MEMORY_LIMIT_BYTES,
            upload_limit: None,
            download_limit: None,
            max_holders_per_subnet: DEFAULT_MAX_HOLDERS_PER_SUBNET,
            output: None,
            until_height: None,
        }
    }
}
