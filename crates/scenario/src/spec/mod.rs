//! The scenario file format. An unknown key is an error.

mod behavior;
mod churn;
mod distribution;
mod event;
mod validation;

use std::path::Path;

use anyhow::Context;
pub use behavior::*;
use bytesize::ByteSize;
pub use churn::{ChurnSpec, ChurnStep, Replacement};
use cistern_ledger::CodingParameters;
pub use distribution::{Distribution, Quantity};
pub use event::*;
use serde::Deserialize;

use crate::text_file::read_text_file;

const DEFAULT_HOLE_PUNCH_FRACTION: f64 = 0.5;

/// The reason why a scenario was refused.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The text is not TOML, or does not match the schema.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A value is out of range or contradicts another.
    #[error("{0}")]
    Invalid(String),
}

/// A network, its ledger, and the faults that it meets.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Determines the ledger and every sampled value.
    #[serde(default)]
    pub seed: u64,
    /// The time by which every joiner must be ready.
    pub timeout_s: f64,
    /// The length of the run. Without it, the run ends when all joiners are ready.
    pub duration_s: Option<f64>,
    /// The share of pairs of undialable nodes whose simultaneous open succeeds. Default: 0.5.
    pub hole_punch_fraction: Option<f64>,
    /// The `[ledger]` table.
    pub ledger: LedgerSpec,
    /// The `[[group]]` tables.
    #[serde(rename = "group")]
    pub groups: Vec<GroupSpec>,
    /// The `[[event]]` tables.
    #[serde(rename = "event", default)]
    pub events: Vec<EventSpec>,
    /// The `[churn]` table.
    pub churn: Option<ChurnSpec>,
    /// The `[reads]` table.
    pub reads: Option<ReadsSpec>,
}

impl Scenario {
    /// Reads and [parses](Self::parse) the file at `path`.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        Self::parse(&read_text_file(path)?).with_context(|| format!("invalid scenario {}", path.display()))
    }

    /// Parses and validates a scenario file, and adds the groups and events of its `[churn]`.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let mut scenario: Self = toml::from_str(text)?;
        validation::validate_scenario(&scenario).map_err(ScenarioError::Invalid)?;
        scenario.expand_churn().map_err(ScenarioError::Invalid)?;
        Ok(scenario)
    }

    /// Returns `hole_punch_fraction`, or its default.
    pub fn get_hole_punch_fraction(&self) -> f64 {
        self.hole_punch_fraction.unwrap_or(DEFAULT_HOLE_PUNCH_FRACTION)
    }

    /// Returns the index in `groups` of the group called `name`.
    pub fn find_group(&self, name: &str) -> Option<usize> {
        self.groups.iter().position(|group| group.name == name)
    }
}

/// The `[ledger]` table. Coding parameters that are `None` take the genesis defaults.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerSpec {
    /// Body bytes before the run, rounded down to whole sealed epochs. Default: none.
    #[serde(default)]
    pub history_bytes: ByteSize,
    /// Body bytes after the last epoch of `history_bytes`, which stored nodes hold raw.
    #[serde(default)]
    pub tail_bytes: ByteSize,
    /// The body size of history and tail blocks.
    #[serde(default)]
    pub block_bytes: Distribution<ByteSize>,
    /// `[height, size]` pairs in ascending order: from `height` on, `size` replaces `block_bytes`.
    #[serde(default)]
    pub block_bytes_from_height: Vec<(u64, Distribution<ByteSize>)>,
    /// The body size of blocks produced during the run. Default: as for history.
    pub live_block_bytes: Option<Distribution<ByteSize>>,
    /// The content of bodies.
    #[serde(default)]
    pub payload: PayloadPattern,
    /// The time between two blocks.
    pub block_interval_ms: u64,
    /// The body bytes that seal an epoch.
    pub epoch_bytes: Option<ByteSize>,
    /// The number of symbols in an epoch.
    pub symbol_count: Option<u16>,
    /// The number of slice ids.
    pub slice_count: Option<u32>,
    /// The number of distinct slices at which an epoch is saved.
    pub min_saved_slices: Option<u32>,
    /// The number of validators, of which the smallest quorum signs each certificate. Default: 4.
    pub validator_count: Option<u16>,
    /// Selects the standard ledger, in which one validator is replaced after each this many blocks. Default: the reference ledger.
    pub handover_interval: Option<std::num::NonZeroU64>,
    /// The multiples of this have a certificate, as do the tip and all live blocks. Default: 32 blocks of each epoch.
    pub certificate_interval: Option<std::num::NonZeroU64>,
    /// Whether validators sign manifests.
    #[serde(default)]
    pub manifests: bool,
    /// The number of manifest keys, of which a majority must sign. They have signed history before the run.
    #[serde(default)]
    pub manifest_key_count: usize,
    /// The group whose first nodes hold those keys. Default: the first honest one.
    pub signing_group: Option<String>,
    /// The epochs of history whose manifest the keys have forged for the slices of all stored liars.
    #[serde(default)]
    pub false_manifest_epochs: Vec<u64>,
    /// The droplets that differ in a forged slice.
    #[serde(default)]
    pub false_manifest_slots: Vec<u32>,
}

impl LedgerSpec {
    /// Returns the coding parameters of the genesis.
    pub fn get_coding_parameters(&self) -> CodingParameters {
        let defaults = CodingParameters::default();
        CodingParameters {
            epoch_bytes: self.epoch_bytes.map_or(defaults.epoch_bytes, |size| size.as_u64()),
            symbol_count: self.symbol_count.unwrap_or(defaults.symbol_count),
            slice_count: self.slice_count.unwrap_or(defaults.slice_count),
            min_saved_slices: self.min_saved_slices.unwrap_or(defaults.min_saved_slices),
        }
    }

    /// Returns the body size distribution of the history or tail block at `height`.
    pub fn get_block_bytes(&self, height: u64) -> &Distribution<ByteSize> {
        let phase = self.block_bytes_from_height.iter().rfind(|(first_height, _)| *first_height <= height);
        phase.map_or(&self.block_bytes, |(_, distribution)| distribution)
    }

    /// Returns an upper bound of every body size.
    pub fn get_max_block_bytes(&self) -> ByteSize {
        let phases = self.block_bytes_from_height.iter().map(|(_, distribution)| distribution);
        phases
            .chain(&self.live_block_bytes)
            .map(Distribution::get_max)
            .fold(self.block_bytes.get_max(), Ord::max)
    }
}

/// The content of block bodies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PayloadPattern {
    /// Every body has its own pseudo-random bytes.
    #[default]
    Random,
    /// Every body is a prefix of one pseudo-random sequence.
    Repeated,
    /// Every byte is zero.
    Zeros,
}

/// One `[[group]]` table: nodes that are configured alike.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupSpec {
    /// The name in events, reports and directory names.
    pub name: String,
    /// The number of nodes.
    pub count: usize,
    /// The content of each data directory before the run.
    pub state: InitialState,
    /// How a node obtains the history that it lacks.
    #[serde(default)]
    pub join: JoinMode,
    /// Seconds on the run's clock until a node starts. Default: stored nodes start before the clock, others at 0.
    pub start_s: Option<Distribution<f64>>,
    /// The sending rate. Default: unlimited.
    pub uplink_mbit: Option<Distribution<f64>>,
    /// The receiving rate. Default: unlimited.
    pub downlink_mbit: Option<Distribution<f64>>,
    /// The round-trip time that the node adds to each of its connections.
    #[serde(default)]
    pub rtt_ms: Distribution<f64>,
    /// The buffer of the uplink and of the downlink, as the time to empty it. Only the simulator uses it. Default: 55.
    pub queue_ms: Option<f64>,
    /// Whether a node accepts inbound connections.
    #[serde(default = "get_true")]
    pub inbound: bool,
    /// Whether all nodes listen on one IP address, as the identities of one host do.
    #[serde(default)]
    pub shared_address: bool,
    /// The value of `--min-saved-slices`. The checker still requires the ledger's value.
    pub min_saved_slices: Option<u32>,
    /// The number of cores to which each node is pinned. Default: no pinning.
    pub cores: Option<usize>,
    /// The indices of the first and the last machine that run the nodes. Default: all. One machine ignores it.
    pub hosts: Option<[usize; 2]>,
    /// The value of `--memory-limit`.
    pub memory_limit: Option<ByteSize>,
    /// The value of `--role`.
    #[serde(default)]
    pub role: cistern_protocol::Role,
    /// The value of `--max-connections`.
    pub max_connections: Option<usize>,
    /// The error of each node's wall clock; negative is slow.
    #[serde(default)]
    pub clock_offset_s: f64,
    /// Whether the nodes get `--trust-clock`.
    #[serde(default)]
    pub trust_clock: bool,
    /// The value of `--verify-history`, in Mbit/s.
    pub verify_history_mbit: Option<std::num::NonZeroU32>,
    /// The `--peer` addresses. Default: an archive that is up, or else a few random nodes that are, at least one of them honest.
    pub seed_peers: Option<SeedPeers>,
    /// A group with behaviors lies, and is not checked.
    #[serde(default)]
    pub behaviors: Vec<BehaviorSpec>,
    /// Lets a stored group choose its slices among those of all stored nodes.
    #[serde(default)]
    pub select: Selection,
    /// `false` states that these joiners are expected never to be ready.
    #[serde(default = "get_true")]
    pub expect_ready: bool,
    /// These nodes must be ready whenever they have run unimpaired for this long.
    pub recovery_timeout_s: Option<f64>,
    /// Set for the groups that `[churn]` adds.
    #[serde(skip)]
    pub replacement: Option<Replacement>,
}

impl GroupSpec {
    /// Returns `memory_limit`, whose default is the same on every machine.
    pub fn get_memory_limit_bytes(&self) -> u64 {
        self.memory_limit.map_or(cistern_protocol::memory::DEFAULT_MEMORY_LIMIT_BYTES, |size| size.as_u64())
    }

    /// Returns whether the group has no lying behavior.
    pub fn is_honest(&self) -> bool {
        self.behaviors.is_empty()
    }

    /// Returns whether the nodes lack history when they first start.
    pub fn is_joiner(&self) -> bool {
        matches!(self.state, InitialState::Empty | InitialState::Behind(_))
    }

    /// Returns whether the ledger may post blocks to the group's nodes.
    pub fn takes_posts(&self) -> bool {
        self.is_honest() && self.role == cistern_protocol::Role::Full
    }

    /// Returns the value of `--verify-history`.
    pub fn get_verification_bytes_per_s(&self) -> Option<std::num::NonZeroU64> {
        std::num::NonZeroU64::new(u64::from(self.verify_history_mbit?.get()) * 125_000)
    }

    /// Returns whether the node runs with `--archive`.
    pub fn is_archive(&self) -> bool {
        self.state == InitialState::Archive
    }
}

fn get_true() -> bool {
    true
}

/// The content of a data directory before the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InitialState {
    /// All headers, a slice of every epoch of history, and the raw tail.
    Stored,
    /// Nothing, beside a block stream of history and the tail, which the node serves with `--archive`.
    Archive,
    /// Nothing.
    Empty,
    /// As `Stored`, without the tail and without the newest whole epochs, so that at least this size is lacked.
    Behind(ByteSize),
}

/// How a node obtains history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JoinMode {
    /// Rebuilds and outputs every block.
    #[default]
    Rebuild,
    /// Copies its slice where manifests allow it.
    Slice,
}

/// The number of seed addresses of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeedPeers {
    /// Honest nodes that are up when the node starts.
    #[serde(default)]
    pub honest: usize,
    /// Lying nodes.
    #[serde(default)]
    pub liars: usize,
}
