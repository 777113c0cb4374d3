//! The settings of a node.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use cistern_code::{BufferPool, SliceId, check_storage_cap, get_promised_block_bytes, validate_coding};
use cistern_ledger::Genesis;
use cistern_protocol::coverage::CoverageConfig;
pub use cistern_protocol::memory::{DEFAULT_MEMORY_LIMIT_BYTES, MIN_MEMORY_LIMIT_BYTES};
use cistern_protocol::memory::{MemoryBudget, PayloadLimits, compute_min_memory_limit};
use cistern_protocol::peers::{PeeringConfig, Release, Scope};
use cistern_protocol::{Config, JoinConfig, Role};

use crate::error::NodeError;
use crate::machine_memory::MachineMemory;
use crate::output_config::OutputConfig;
use crate::seeds::{is_valid_seed, iter_literal_scopes};
use crate::signing::{ManifestSigner, compute_signing_bytes, validate_signers};
use crate::transport::hooks::ConnectionHook;
use crate::transport::{SocketLimits, Transport, TransportConfig};
use crate::worker::count_parallel_decoders;

/// The sockets of a node that only follows the chain.
const MIN_CONNECTION_COUNT: usize = 64;

/// The default of [`NodeConfig::max_holders_per_subnet`].
pub const DEFAULT_MAX_HOLDERS_PER_SUBNET: u32 = Config::DEFAULT_MAX_HOLDERS_PER_SUBNET;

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
    /// Whether to ask the gateway to forward a port to `listen`, by PCP, NAT-PMP or UPnP, unless `advertise` is set.
    /// Only a dialable node counts as a holder, so `cistern node` turns it on. It is off here, so that a program
    /// changes its host's router only by choice (`journal/port-mapping.md`).
    pub maps_port: bool,
    /// The first peers to dial, each as `host:port` with an IPv4 address, an IPv6 address or a DNS name.
    pub seeds: Vec<String>,
    /// What the node downloads and keeps. The default is [`Role::Full`], since only those nodes relay blocks.
    pub role: Role,
    /// The slice to keep. The default is the stored one, or else a random one.
    pub slice_id: Option<SliceId>,
    /// The bound on the process's resident memory and its socket buffers. The default follows [`MachineMemory`].
    pub memory_limit_bytes: u64,
    /// The bound on bytes written to peer sockets per second. The default is no bound.
    pub upload_limit: Option<NonZeroU64>,
    /// The bound on bytes written to peer sockets in any 31 days. Near it the node serves nothing, and counts as no holder.
    /// The default is no bound.
    pub monthly_upload_limit_bytes: Option<u64>,
    /// The disk space for blocks that reads have fetched, so that a repeated read downloads nothing. It is 0 because it is
    /// beyond the 1.5%. Set it where clients read the same old blocks often (`journal/roles.md`).
    pub cache_limit_bytes: u64,
    /// The bound on bytes read from peer sockets per second. The default is no bound.
    pub download_limit: Option<NonZeroU64>,
    /// How many holders in one subnet count toward `min_saved_slices`.
    pub max_holders_per_subnet: u32,
    /// The bound on known addresses, and on inbound connections, in one subnet. The default is that of
    /// [`PeeringConfig`], which differs between public and local subnets.
    pub max_peers_per_subnet: Option<usize>,
    /// The bound on peer connections, dials included. Default: what descriptors and memory allow.
    pub max_connection_count: Option<usize>,
    /// The address scopes that may be dialed besides those of `seeds`, `listen` and `advertise`.
    pub allowed_scopes: Vec<Scope>,
    /// Whether to verify every body of history, even where manifests allow a slice join. `output` implies it.
    pub is_full_rebuild: bool,
    /// Whether to wait for manifests and holders where the node would else download all history. It is off because a
    /// network loses its slice ids if no joiner mints one. Turn it on for a metered link (`journal/provisional-copy.md`).
    pub requires_slice_copy: bool,
    /// The bytes of history a second at which a node that has joined verifies what it has copied, until it has the
    /// assurance of a rebuild. It is off because it downloads all history, 85 times the slice. Turn it on where that
    /// traffic is free (`journal/provisional-copy.md`).
    pub history_verification_rate: Option<NonZeroU64>,
    /// Whether the node fetches only what the `join_plan` of its status needs. It counts as no holder.
    pub is_dry_run: bool,
    /// Whether the process exits once it has its blocks, as `cistern rebuild` does. Peers then count it as no holder.
    /// It is off because a network prunes only if its nodes count (`journal/bugs/rebuilds_count_as_holders.md`).
    pub is_temporary: bool,
    /// Whether to deliver blocks without waiting for their scheduled certificates. It is off because an output then
    /// lacks some. Turn it on to read blocks whose certificates are lost (`journal/certificate-schedule.md`).
    pub allows_missing_certificates: bool,
    /// The manifest keys with which the node signs. Signing takes an epoch's bytes of the memory limit.
    pub manifest_signers: Vec<ManifestSigner>,
    /// Whether the operator confirms the local clock for readiness, so that no quorum of seeds or peers is needed. It is
    /// off because a slow clock can then make a stale tip look recent. Turn it on where the clock is right, most seeds
    /// are retired, and the kernel does not report synchronization (`journal/clock-quorum.md`).
    pub trusts_clock: bool,
    /// Block streams in chain order, from which the node serves bodies and any slice. It never changes them.
    pub archive_paths: Vec<PathBuf>,
    /// Audit and repair.
    pub coverage: CoverageConfig,
    /// Where the node writes the block stream. The default is nowhere.
    pub output: Option<OutputConfig>,
    /// Whether a start verifies all records of an unchanged `output` file, and not only those of its first 3 s. It is
    /// off because the node appends nothing meanwhile. Turn it on to call the file complete, as `cistern rebuild` does
    /// (`journal/bugs/decayed_output_exit_zero.md`).
    pub verifies_whole_output: bool,
    /// The last height that is written to `output`. The node then fetches only the epochs from the output's
    /// `from_height` to this height. The default is to follow the tip.
    pub until_height: Option<u64>,
}

impl NodeConfig {
    /// Returns the default settings, with which a node dials no one.
    pub fn new(genesis: Genesis, data_directory: impl Into<PathBuf>) -> Self {
        // `validate` reports invalid coding parameters.
        let min_limit_bytes = validate_coding(&genesis).map_or(0, |()| compute_min_memory_limit(&genesis));
        Self {
            genesis,
            data_directory: data_directory.into(),
            listen: (Ipv4Addr::UNSPECIFIED, 0).into(),
            advertise: None,
            maps_port: false,
            seeds: Vec::new(),
            role: Role::Full,
            slice_id: None,
            memory_limit_bytes: MachineMemory::read().compute_node_limit(min_limit_bytes),
            upload_limit: None,
            monthly_upload_limit_bytes: None,
            cache_limit_bytes: 0,
            download_limit: None,
            max_holders_per_subnet: DEFAULT_MAX_HOLDERS_PER_SUBNET,
            max_peers_per_subnet: None,
            max_connection_count: None,
            allowed_scopes: Vec::new(),
            is_full_rebuild: false,
            requires_slice_copy: false,
            history_verification_rate: None,
            is_dry_run: false,
            is_temporary: false,
            allows_missing_certificates: false,
            manifest_signers: Vec::new(),
            trusts_clock: false,
            archive_paths: Vec::new(),
            coverage: CoverageConfig::default(),
            output: None,
            verifies_whole_output: false,
            until_height: None,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), NodeError> {
        validate_coding(&self.genesis)?;
        if let Err(error) = check_storage_cap(&self.genesis, get_promised_block_bytes(&self.genesis)) {
            tracing::warn!("{error}");
        }
        let slice_count = self.genesis.coding.slice_count;
        validate_signers(&self.genesis, &self.manifest_signers).map_err(NodeError::InvalidConfig)?;
        let min_limit_bytes = compute_min_memory_limit(&self.genesis);
        let signing_limit_bytes = min_limit_bytes + self.get_signing_bytes();
        let cause = if self.memory_limit_bytes < min_limit_bytes {
            format!(
                "the memory limit of {} bytes is below {min_limit_bytes}, the least for a max_block_bytes of {} and a \
                 coding.epoch_bytes of {}; set --memory-limit to at least {}MiB",
                self.memory_limit_bytes,
                self.genesis.ledger.get_max_block_bytes(),
                self.genesis.coding.epoch_bytes,
                min_limit_bytes >> 20
            )
        } else if self.memory_limit_bytes < signing_limit_bytes {
            let limit_mib = signing_limit_bytes.div_ceil(1 << 20);
            format!(
                "signing manifests keeps an epoch in memory; set --memory-limit to at least {limit_mib}MiB"
            )
        } else if let Some(count) = self.max_connection_count.filter(|&count| count < MIN_CONNECTION_COUNT) {
            format!("--max-connections is {count}; expected at least {MIN_CONNECTION_COUNT}")
        } else if let Some(slice_id) = self.slice_id.filter(|&slice_id| slice_id >= slice_count) {
            format!("slice id {slice_id} is not below the slice_count of {slice_count}")
        } else if self.requires_slice_copy && (self.is_full_rebuild || self.output.is_some()) {
            "--join slice excludes a full rebuild and --output, which need every body".to_owned()
        } else if self.role == Role::Storage && self.output.is_some() {
            "--role storage excludes --output, which needs every new block; use --role full or reader"
                .to_owned()
        } else if self.role != Role::Full
            && !(self.archive_paths.is_empty() && self.manifest_signers.is_empty())
        {
            "--archive and the signing of manifests need --role full".to_owned()
        } else if self.role == Role::Reader && self.is_full_rebuild && self.output.is_none() {
            "--role reader keeps no slice, so a rebuild needs --output".to_owned().to_owned()
        } else if let Some(seed) = self.seeds.iter().find(|seed| !is_valid_seed(seed)) {
            format!("the peer address {seed:?} is not of the form host:port or [IPv6 address]:port")
        } else if let Some(address) =
            self.advertise.filter(|address| address.ip().is_unspecified() || address.port() == 0)
        {
            format!("the advertised address {address} needs a specific IP address and port")
        } else {
            return Ok(());
        };
        Err(NodeError::InvalidConfig(cause))
    }

    pub(crate) fn get_sync_heights(&self) -> Range<u64> {
        let from_height = self.output.as_ref().and_then(|output| output.from_height).unwrap_or(0);
        self.until_height.map_or(0..u64::MAX, |height| from_height..height.saturating_add(1))
    }

    /// Returns the memory for droplets and symbols.
    pub fn get_decode_budget_bytes(&self) -> u64 {
        self.get_memory_budget().decode_bytes
    }

    pub(crate) fn get_memory_budget(&self) -> MemoryBudget {
        MemoryBudget::new(
            self.memory_limit_bytes.saturating_sub(self.get_signing_bytes() + self.get_archive_bytes()),
            &self.genesis,
        )
    }

    fn get_signing_bytes(&self) -> u64 {
        if self.manifest_signers.is_empty() {
            0
        } else {
            compute_signing_bytes(&self.genesis, self.memory_limit_bytes)
        }
    }

    /// Returns the part of the memory limit that holds an archive's index and encoded slices.
    pub(crate) fn get_archive_bytes(&self) -> u64 {
        let free_bytes = if self.archive_paths.is_empty() {
            0
        } else {
            self.memory_limit_bytes.saturating_sub(self.get_signing_bytes())
        };
        (free_bytes / 4 * 3).min(free_bytes.saturating_sub(compute_min_memory_limit(&self.genesis)))
    }

    /// Returns the bound on open streams of more than one block. A stuck one keeps 8 MiB, or two large blocks.
    pub(crate) fn get_max_stream_count(&self) -> usize {
        // The memory budget reserves the blocks of the first stream.
        let affordable_count =
            1 + self.get_decode_budget_bytes() / (2 * self.genesis.ledger.get_max_block_bytes());
        let stream_count = (self.memory_limit_bytes / (32 << 20)).clamp(4, 128);
        let has_large_blocks = self.genesis.ledger.get_max_block_bytes() > 4 << 20;
        (if has_large_blocks { stream_count.min(affordable_count) } else { stream_count }) as usize
    }

    pub(crate) fn bind_transport(
        &self,
        secret_key: [u8; 32],
        socket_limits: SocketLimits,
        connection_hook: Option<Arc<dyn ConnectionHook>>,
        pool: BufferPool,
    ) -> Result<Transport, NodeError> {
        let Self { listen, upload_limit, download_limit, .. } = *self;
        let config = TransportConfig {
            listen,
            secret_key,
            socket_limits,
            buffer_limits: self.get_memory_budget().buffer_limits,
            upload_limit,
            download_limit,
            connection_hook,
        };
        Transport::bind(&config, pool).map_err(|cause| NodeError::Listen { address: listen, cause })
    }

    pub(crate) fn create_protocol_config(
        &self,
        secret_key: [u8; 32],
        listen_address: SocketAddr,
        limits: SocketLimits,
    ) -> Config {
        let budget = self.get_memory_budget();
        Config {
            chain_id: self.genesis.ledger.get_chain_id(),
            block_interval_ms: cistern_ledger::get_readiness_interval_ms(&*self.genesis.ledger),
            compact_header_bytes: self.genesis.ledger.estimate_compact_bytes(),
            split_alignment: self.genesis.ledger.get_split_alignment(),
            coding: self.genesis.coding,
            peering: self.create_peering_config(secret_key, listen_address, limits),
            decode_budget_bytes: budget.decode_bytes,
            parallel_decoder_count: count_parallel_decoders() as u64,
            read_budget_bytes: budget.read_bytes,
            payload_limits: PayloadLimits {
                download_bytes_per_s: self.download_limit,
                ..budget.payload_limits
            },
            max_holders_per_subnet: self.max_holders_per_subnet,
            role: self.role,
            sync_heights: self.get_sync_heights(),
            coverage: self.coverage,
            has_seeds: !self.seeds.is_empty(),
            trusts_clock: self.trusts_clock,
            is_full_rebuild: self.is_full_rebuild || self.output.is_some(),
            certificate_schedule: self.genesis.get_declarations().certificates.clone(),
            join: JoinConfig {
                requires_copy: self.requires_slice_copy,
                is_dry_run: self.is_dry_run,
                free_disk_bytes: None,
                verification_bytes_per_s: self.history_verification_rate,
                is_signer: !self.manifest_signers.is_empty(),
            },
            allows_missing_certificates: self.allows_missing_certificates,
            random_seed: rand::random(),
        }
    }

    pub(crate) fn create_peering_config(
        &self,
        secret_key: [u8; 32],
        listen_address: SocketAddr,
        limits: SocketLimits,
    ) -> PeeringConfig {
        let defaults = PeeringConfig::new(secret_key, self.genesis.describe(), Some(listen_address));
        let mut config = PeeringConfig {
            // Every volunteer of a new network dials its archive.
            max_inbound_count: if self.archive_paths.is_empty() {
                defaults.max_inbound_count
            } else {
                usize::MAX
            },
            advertise: self.advertise,
            release: Some(get_release()),
            is_temporary: self.is_temporary || self.is_dry_run,
            allowed_scopes: self
                .allowed_scopes
                .iter()
                .copied()
                .chain(iter_literal_scopes(&self.seeds))
                .collect(),
            max_peers_per_public_subnet: self
                .max_peers_per_subnet
                .unwrap_or(defaults.max_peers_per_public_subnet),
            max_peers_per_local_subnet: self
                .max_peers_per_subnet
                .unwrap_or(defaults.max_peers_per_local_subnet),
            ..defaults
        };
        let connection_count =
            limits.get_max_connection_count().min(self.get_memory_budget().connection_count);
        config.limit_connections(connection_count.min(self.max_connection_count.unwrap_or(usize::MAX)));
        config
    }
}

pub(crate) fn get_release() -> Release {
    let numbers =
        [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
    Release(numbers.map(|number| number.parse().expect("each number of the version is below 65,536")))
}
