//! The settings of a node, from flags and from the configuration file.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use cistern_ledger::Genesis;
use cistern_node::api::{ApiConfig, DEFAULT_MAX_REQUEST_BYTES};
use cistern_node::{ManifestSigner, NodeConfig, OutputConfig, OutputTarget, Role};
use cistern_protocol::coverage::CoverageConfig;
use cistern_protocol::peers::Scope;
use clap::{ArgMatches, FromArgMatches};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde::de::value::{self, StrDeserializer};

use crate::UsageError;
use crate::commands::cometbft::RpcListener;
use crate::genesis::read_genesis;
use crate::input::read_text_file;
use crate::keys::{deserialize_key_paths, read_secret_key};
use crate::paths::{create_path_parser, resolve_path};
use crate::units::{Rate, Size};

const MAX_CONFIG_SIZE: ByteSize = ByteSize::mib(1);

const DEFAULT_PEER_PORT: u16 = 7410;
pub(crate) const DEFAULT_API_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7411);

/// Returns the wildcard address of both families, or that of IPv4 if the kernel has no IPv6.
pub(crate) fn get_default_listen_address() -> SocketAddr {
    match UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)) {
        Ok(_) => (Ipv6Addr::UNSPECIFIED, DEFAULT_PEER_PORT).into(),
        Err(_) => (Ipv4Addr::UNSPECIFIED, DEFAULT_PEER_PORT).into(),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "snake_case")]
enum JoinMode {
    Auto,
    Slice,
    Rebuild,
}

/// Every field is both a flag and a key of the configuration file. None has a clap default, because a default
/// would override the file.
#[derive(Debug, Default, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct NodeOptions {
    /// A TOML file whose keys are these flags with `_` for `-`. Flags override it
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    #[serde(skip)]
    config: Option<PathBuf>,

    /// The network's genesis file [required]
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    genesis: Option<PathBuf>,

    /// Where the node keeps its data; created if missing [required]
    #[arg(long, value_name = "DIRECTORY", value_parser = create_path_parser())]
    data_dir: Option<PathBuf>,

    /// What to keep. `storage` copies each new slice instead of following the blocks. `reader` fetches only what it
    /// reads or outputs [default: full]
    #[arg(long, value_name = "full|storage|reader", value_parser = parse_name::<Role>)]
    pub(crate) role: Option<Role>,

    /// The slice to keep [default: the stored one, or else a random one]
    #[arg(long, value_name = "ID")]
    pub(crate) slice_id: Option<u32>,

    /// How to get the slice. `slice` only copies it, and waits where `auto` would download all history. `rebuild`
    /// downloads and verifies all history [default: auto]
    #[arg(
        long,
        value_name = "auto|slice|rebuild",
        hide_possible_values = true,
        conflicts_with = "full_rebuild"
    )]
    join: Option<JoinMode>,

    /// The same as `--join rebuild`
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    full_rebuild: Option<bool>,

    /// After a slice join, download and verify all history at this mean rate, such as `10Mbit/s`; it resumes after a
    /// restart [default: none]
    #[arg(long, value_name = "RATE")]
    verify_history: Option<Rate>,

    /// Serve history and any slice from these block streams, which are in chain order and are never changed
    #[arg(long = "archive", value_name = "FILE", num_args = 1.., value_parser = create_path_parser())]
    #[serde(alias = "archive")]
    pub(crate) archives: Vec<PathBuf>,

    /// For `node`: sync the headers into the data directory, print the plan of the join, and exit
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    pub(crate) dry_run: Option<bool>,

    /// Write the block stream to a file, which is verified, repaired and continued, or to `-`
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    output: Option<PathBuf>,

    /// The first height that the output must hold [default: the chain's first, or the start of a file that this node wrote]
    #[arg(long, value_name = "HEIGHT")]
    pub(crate) from_height: Option<u64>,

    /// Deliver blocks without waiting for their optional certificates, for a network that has lost some
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    allow_missing_certificates: Option<bool>,

    /// Confirm the local clock for readiness, where neither the kernel, half of the seeds nor enough peers can
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    trust_clock: Option<bool>,

    /// A seed peer as HOST:PORT; repeatable
    #[arg(long = "peer", value_name = "ADDRESS", help_heading = "Peers")]
    #[serde(alias = "peer")]
    peers: Vec<String>,

    /// The IP:PORT for peers; port 0 picks a free port [default: port 7410 of all IPv4 and IPv6 addresses for node, 0.0.0.0:0 for rebuild]
    #[arg(long, value_name = "ADDRESS", help_heading = "Peers")]
    pub(crate) listen: Option<SocketAddr>,

    /// The IP:PORT that peers should dial [default: a specific --listen address, or else what peers observe]
    #[arg(long, value_name = "ADDRESS", help_heading = "Peers")]
    advertise: Option<SocketAddr>,

    /// Whether `node` asks its router to forward a port, by PCP, NAT-PMP or UPnP, unless --advertise is set [default: true]
    #[arg(
        long,
        value_name = "BOOL",
        env = "CISTERN_PORT_MAPPING",
        hide_env_values = true,
        help_heading = "Peers"
    )]
    pub(crate) port_mapping: Option<bool>,

    /// An address scope that may be dialed: loopback, private or public; repeatable. The scopes of --peer,
    /// --listen and --advertise are always allowed
    #[arg(long = "allow-scope", value_name = "SCOPE", value_parser = parse_name::<Scope>, help_heading = "Peers")]
    #[serde(alias = "allow_scope")]
    allow_scopes: Vec<Scope>,

    /// The bound on known addresses, and on inbound connections, in one IPv4 /24 or IPv6 /48 [default: 32 in
    /// a public subnet, 1024 in a private or loopback one]
    #[arg(long, value_name = "COUNT", help_heading = "Peers")]
    max_peers_per_subnet: Option<NonZeroUsize>,

    /// The bound on peer connections, dials included, for a router that tracks few flows; at least 64 [default: by
    /// descriptors and memory, up to 2880]
    #[arg(long, value_name = "COUNT", help_heading = "Peers")]
    max_connections: Option<usize>,

    /// How many distinct slices peers must hold before an epoch's raw blocks are deleted, and more if holders share
    /// ids. A lower value than the genesis default of 200 weakens the guarantee against loss [default: the
    /// genesis file's value]
    #[arg(long, value_name = "COUNT", help_heading = "Peers")]
    min_saved_slices: Option<NonZeroU32>,

    /// How many holders in one subnet count toward --min-saved-slices; 8 times as many count in one IPv4 /16 or
    /// IPv6 /32 [default: 1]
    #[arg(long, value_name = "COUNT", help_heading = "Peers")]
    max_holders_per_subnet: Option<NonZeroU32>,

    /// Sign manifests with this secret key, whose public key is in the genesis file; repeatable
    #[arg(long = "manifest-key", value_name = "FILE", value_parser = create_path_parser(), help_heading = "Manifests")]
    #[serde(alias = "manifest_key", deserialize_with = "deserialize_key_paths")]
    manifest_keys: Vec<PathBuf>,

    /// Sign manifests with this shell command, which reads a message and prints its ed25519 signature in hexadecimal
    #[arg(long, value_name = "CMD", help_heading = "Manifests")]
    signer_command: Option<String>,

    /// The mean time between audits, each of which downloads about a third of an epoch [default: 21600]
    #[arg(long, value_name = "SECONDS", help_heading = "Coverage")]
    audit_interval_s: Option<NonZeroU32>,

    /// Whether to mint more droplets of the epochs in which an audit finds low coverage [default: true]
    #[arg(long, value_name = "BOOL", help_heading = "Coverage")]
    repair: Option<bool>,

    /// The mean download rate of repair, which peers must upload [default: 4Mbit/s]
    #[arg(long, value_name = "RATE", help_heading = "Coverage")]
    repair_limit: Option<Rate>,

    /// Whether to rebuild imported history that the network cannot save, at --repair-limit, and keep it raw. Without it,
    /// only the archive protects that history [default: true]
    #[arg(
        long,
        value_name = "BOOL",
        env = "CISTERN_RAW_IMPORTS",
        hide_env_values = true,
        help_heading = "Coverage"
    )]
    raw_imports: Option<bool>,

    /// The bound on resident memory and socket buffers, such as `512MiB` [default: by machine and cgroup, up to 4GiB]
    #[arg(long, value_name = "SIZE", help_heading = "Limits")]
    pub(crate) memory_limit: Option<Size>,

    /// The bound on the upload rate, such as `20Mbit/s` or `2.5MB/s` [default: none]
    #[arg(long, value_name = "RATE", help_heading = "Limits")]
    upload_limit: Option<Rate>,

    /// The bound on the uploads of any 31 days. Near it, the node serves nothing and counts as no holder [default: none]
    #[arg(long, value_name = "SIZE", help_heading = "Limits")]
    monthly_upload_limit: Option<Size>,

    /// The disk space, beyond the 1.5%, for old blocks that reads have fetched [default: none]
    #[arg(long, value_name = "SIZE", help_heading = "Limits")]
    cache_limit: Option<Size>,

    /// The bound on the download rate [default: none]
    #[arg(long, value_name = "RATE", help_heading = "Limits")]
    download_limit: Option<Rate>,

    /// The IP:PORT of the HTTP API, which has no authentication [default: 127.0.0.1:7411 for node, or a free
    /// port with a warning if that is in use; 127.0.0.1:0 for rebuild]
    #[arg(long, value_name = "ADDRESS", help_heading = "HTTP API")]
    pub(crate) api: Option<SocketAddr>,

    /// A DNS name by which clients may reach the API, besides `localhost`; repeatable
    #[arg(long = "api-host", value_name = "NAME", help_heading = "HTTP API")]
    #[serde(alias = "api_host")]
    api_hosts: Vec<String>,

    /// The bound on the body of POST /v1/blocks [default: 256MiB]
    #[arg(long, value_name = "SIZE", help_heading = "HTTP API")]
    api_request_limit: Option<Size>,

    /// For `node` on a CometBFT chain: the IP:PORT of a read-only CometBFT RPC [default: none]
    #[arg(long, value_name = "ADDRESS", help_heading = "HTTP API")]
    cometbft_rpc: Option<SocketAddr>,

    /// The calls a second that all clients of --cometbft-rpc share [default: 200]
    #[arg(long, value_name = "COUNT", help_heading = "HTTP API")]
    cometbft_rpc_limit: Option<NonZeroU32>,
}

impl NodeOptions {
    /// Reads a configuration file. Relative paths in it are relative to the file's directory.
    fn read_file(path: &Path) -> Result<Self, UsageError> {
        let text = read_text_file(path, MAX_CONFIG_SIZE).map_err(|error| {
            UsageError(format!("cannot read the config file {}: {error}", path.display()))
        })?;
        let mut options: Self = toml::from_str(&text)
            .map_err(|error| UsageError(format!("invalid config file {}: {error}", path.display())))?;
        let output = options.output.as_mut().filter(|output| !is_standard_stream(output));
        for file_path in [options.genesis.as_mut(), options.data_dir.as_mut(), output]
            .into_iter()
            .flatten()
            .chain(&mut options.manifest_keys)
            .chain(&mut options.archives)
        {
            *file_path = resolve_path(&path.with_file_name(""), file_path)
                .map_err(|error| UsageError(format!("invalid config file {}: {error}", path.display())))?;
        }
        Ok(options)
    }

    /// Returns the settings of `--config`, overridden by the flags in `matches`, from which `self` was parsed.
    pub(crate) fn merge_config_file(self, matches: &ArgMatches) -> Result<Self> {
        let Some(path) = &self.config else { return Ok(self) };
        let mut options = Self::read_file(path)?;
        // Both keys are one setting, so either flag overrides the file.
        options.join.take_if(|_| self.full_rebuild.is_some());
        options.update_from_arg_matches(matches)?;
        Ok(options)
    }

    /// Returns the parsed genesis file and the data directory, which every command with a store requires.
    pub(crate) fn load_genesis_and_directory(&self) -> Result<(Genesis, &Path)> {
        require_path(&self.genesis, "genesis")?;
        let data_directory = require_path(&self.data_dir, "data-dir")?;
        Ok((self.load_genesis()?, data_directory))
    }

    pub(crate) fn load_genesis(&self) -> Result<Genesis> {
        let mut genesis = read_genesis(require_path(&self.genesis, "genesis")?)?;
        if let Some(count) = self.min_saved_slices {
            genesis.coding.min_saved_slices = count.get();
        }
        Ok(genesis)
    }

    /// Checks the settings and reads the genesis file.
    pub(crate) fn create_node_config(&self) -> Result<NodeConfig> {
        let mut output = self.create_output_config()?;
        let (genesis, data_directory) = self.load_genesis_and_directory()?;
        if let Some(output) = &mut output {
            output.from_height = crate::heights::parse_height("from-height", output.from_height)?;
        }
        let defaults = NodeConfig::new(genesis, data_directory);
        Ok(NodeConfig {
            listen: self.listen.unwrap_or(defaults.listen),
            advertise: self.advertise,
            seeds: self.peers.clone(),
            role: self.role.unwrap_or_default(),
            monthly_upload_limit_bytes: self.monthly_upload_limit.map(|size| size.byte_count),
            cache_limit_bytes: self.cache_limit.map_or(0, |size| size.byte_count),
            slice_id: self.slice_id,
            memory_limit_bytes: self.memory_limit.map_or(defaults.memory_limit_bytes, |size| size.byte_count),
            upload_limit: self.upload_limit.map(|rate| rate.bytes_per_s),
            download_limit: self.download_limit.map(|rate| rate.bytes_per_s),
            max_holders_per_subnet: self
                .max_holders_per_subnet
                .map_or(defaults.max_holders_per_subnet, NonZeroU32::get),
            max_peers_per_subnet: self.max_peers_per_subnet.map(NonZeroUsize::get),
            max_connection_count: self.max_connections,
            allowed_scopes: self.allow_scopes.clone(),
            is_full_rebuild: self
                .join
                .map_or(self.full_rebuild == Some(true), |mode| mode == JoinMode::Rebuild),
            history_verification_rate: self.verify_history.map(|rate| rate.bytes_per_s),
            requires_slice_copy: self.join == Some(JoinMode::Slice),
            allows_missing_certificates: self.allow_missing_certificates.unwrap_or(false),
            trusts_clock: self.trust_clock.unwrap_or(false),
            archive_paths: self.archives.clone(),
            coverage: CoverageConfig {
                audit_interval: (self.audit_interval_s).map_or(defaults.coverage.audit_interval, |seconds| {
                    Duration::from_secs(seconds.get().into())
                }),
                is_repair_enabled: self.repair.unwrap_or(defaults.coverage.is_repair_enabled),
                keeps_imports_raw: self.raw_imports.unwrap_or(defaults.coverage.keeps_imports_raw),
                repair_bytes_per_s: self
                    .repair_limit
                    .map_or(defaults.coverage.repair_bytes_per_s, |rate| rate.bytes_per_s),
            },
            output,
            ..defaults
        })
    }

    /// Reads the keys with which `cistern node` signs. No other command does, although it may share the file.
    pub(crate) fn load_manifest_signers(&self) -> Result<Vec<ManifestSigner>> {
        let keys =
            self.manifest_keys.iter().map(|path| read_secret_key(path, "manifest").map(ManifestSigner::Key));
        keys.chain(self.signer_command.clone().map(|command| Ok(ManifestSigner::Command(command)))).collect()
    }

    /// Returns the settings of a client that uses `directory` and a free port, whatever a node's file says.
    pub(crate) fn create_client_config(self, directory: &Path) -> Result<NodeConfig> {
        let data_dir = Some(directory.to_owned());
        let listen = self.listen.map(|address| SocketAddr::new(address.ip(), 0));
        let Self {
            genesis, peers, allow_scopes, max_peers_per_subnet, max_connections, memory_limit, ..
        } = self;
        let network = Self {
            genesis,
            peers,
            allow_scopes,
            max_peers_per_subnet,
            max_connections,
            memory_limit,
            ..Self::default()
        };
        let Self {
            min_saved_slices, max_holders_per_subnet, allow_missing_certificates, trust_clock, ..
        } = self;
        let rules = Self {
            min_saved_slices,
            max_holders_per_subnet,
            allow_missing_certificates,
            trust_clock,
            ..network
        };
        let Self { upload_limit, download_limit, .. } = self;
        Self { data_dir, listen, upload_limit, download_limit, ..rules }.create_node_config()
    }

    /// Replaces the seeds by `peers`, unless that is empty. `subject` names what needs any.
    pub(crate) fn require_peers(self, peers: Vec<String>, subject: &str) -> Result<Self, UsageError> {
        match (peers.is_empty(), self.peers.is_empty()) {
            (true, true) => {
                Err(UsageError(format!("{subject} needs --peer, or `peers` in the --config file")))
            }
            (true, false) => Ok(self),
            (false, _) => Ok(Self { peers, ..self }),
        }
    }

    pub(crate) fn create_rpc_listener(&self) -> Result<Option<RpcListener>> {
        let path = require_path(&self.genesis, "genesis")?;
        self.cometbft_rpc.map(|address| RpcListener::new(address, self.cometbft_rpc_limit, path)).transpose()
    }

    pub(crate) fn create_api_config(&self) -> ApiConfig {
        ApiConfig {
            allowed_host_names: self.api_hosts.clone(),
            max_request_bytes: self
                .api_request_limit
                .map_or(DEFAULT_MAX_REQUEST_BYTES, |size| size.byte_count),
        }
    }

    fn create_output_config(&self) -> Result<Option<OutputConfig>, UsageError> {
        let target = match (&self.output, self.from_height) {
            (None, None) => return Ok(None),
            (None, Some(height)) => return Err(UsageError(format!("--from-height {height} needs --output"))),
            (Some(path), _) if is_standard_stream(path) => OutputTarget::StandardOutput,
            (Some(path), _) => OutputTarget::Path(path.clone()),
        };
        Ok(Some(OutputConfig { target, from_height: self.from_height }))
    }
}

/// The flags that select a data directory, for the commands that run no node.
#[derive(Debug, clap::Args)]
pub(crate) struct StoreSelection {
    /// A node's configuration file. Flags override it
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    config: Option<PathBuf>,

    /// The network's genesis file [required]
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    genesis: Option<PathBuf>,

    /// The node's data directory [required]
    #[arg(long, value_name = "DIRECTORY", value_parser = create_path_parser())]
    data_dir: Option<PathBuf>,
}

impl StoreSelection {
    /// Returns the settings of `--config`, overridden by the other flags.
    pub(crate) fn load_options(self) -> Result<NodeOptions> {
        let file = self.config.as_deref().map(NodeOptions::read_file).transpose()?.unwrap_or_default();
        Ok(NodeOptions {
            genesis: self.genesis.or(file.genesis),
            data_dir: self.data_dir.or(file.data_dir),
            ..file
        })
    }
}

/// The flags that select a network, for the commands that reach it without a data directory.
#[derive(Debug, clap::Args)]
pub(crate) struct NetworkSelection {
    /// A node's configuration file. Flags override it
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    config: Option<PathBuf>,

    /// The network's genesis file
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    genesis: Option<PathBuf>,

    /// A seed peer as HOST:PORT; repeatable
    #[arg(long = "peer", value_name = "ADDRESS")]
    peers: Vec<String>,
}

impl NetworkSelection {
    pub(crate) fn is_empty(&self) -> bool {
        self.config.is_none() && self.genesis.is_none() && self.peers.is_empty()
    }

    /// Returns the settings of `--config`, overridden by the other flags.
    pub(crate) fn load_options(self) -> Result<NodeOptions> {
        let Self { config, genesis, peers } = self;
        Ok(StoreSelection { config, genesis, data_dir: None }
            .load_options()?
            .require_peers(peers, "this command")?)
    }
}

/// Returns whether `path` is `-`, which names standard input or standard output.
pub(crate) fn is_standard_stream(path: &Path) -> bool {
    path == Path::new("-")
}

/// Parses a variant by the name that the configuration file gives it.
fn parse_name<Value: DeserializeOwned>(text: &str) -> Result<Value, value::Error> {
    Value::deserialize(StrDeserializer::new(text))
}

fn require_path<'a>(path: &'a Option<PathBuf>, flag: &str) -> Result<&'a Path, UsageError> {
    path.as_deref().ok_or_else(|| {
        UsageError(format!("--{flag} is required, or `{}` in the --config file", flag.replace('-', "_")))
    })
}
