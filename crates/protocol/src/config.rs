//! What the state machine starts from.

use std::ops::Range;

use cistern_code::{EpochSummary, SliceId};
use cistern_ledger::{ChainId, CodingParameters};

use crate::durability::coverage::CoverageConfig;
use crate::job::Inventory;
use crate::message::Tip;
use crate::peering::PeeringConfig;

/// The settings of one node.
#[derive(Clone, Debug)]
pub struct Config {
    /// The chain that the node follows.
    pub chain_id: ChainId,
    /// The least time between two block timestamps.
    pub block_interval_ms: u64,
    /// The result of `Ledger::get_split_alignment`.
    pub split_alignment: Option<u64>,
    /// The coding parameters from the genesis file.
    pub coding: CodingParameters,
    /// Identity, addresses and connection limits.
    pub peering: PeeringConfig,
    /// The heights whose epochs the node fetches for its store; normally `0..u64::MAX`.
    pub sync_heights: Range<u64>,
    /// Whether the operator named any seed address.
    pub has_seeds: bool,
    /// Whether the node verifies every body of history, even where it could copy its slice.
    pub is_full_rebuild: bool,
    /// Whether blocks are delivered without waiting for their optional certificates.
    pub allows_missing_certificates: bool,
    /// The memory for droplets and symbols. One epoch is always admitted, even if it is larger.
    pub decode_budget_bytes: u64,
    /// The memory for historic reads, in addition. They borrow from `decode_budget_bytes` while that is idle.
    pub read_budget_bytes: u64,
    /// How many holders in one subnet count toward `min_saved_slices`.
    pub max_holders_per_subnet: u32,
    /// Audit and repair.
    pub coverage: CoverageConfig,
    /// Seeds every random choice. Peers must not be able to guess it.
    pub random_seed: [u8; 32],
}

impl Config {
    /// The default of `max_holders_per_subnet`.
    pub const DEFAULT_MAX_HOLDERS_PER_SUBNET: u32 = 1;
}

/// The contents of the store when the node starts.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    /// The newest certified header.
    pub tip: Option<Tip>,
    /// Every sealed epoch, in order.
    pub epochs: Vec<EpochSummary>,
    /// Slices and raw bodies.
    pub inventory: Inventory,
    /// The slice that the operator named or the store holds. The node draws one if there is none.
    pub slice: Option<SliceId>,
    /// The bytes of the last `Job::SaveAddressBook`; empty if there was none.
    pub address_book: Vec<u8>,
}
