//! What the state machine starts from.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use cistern_code::{EpochSummary, SLICE_DROPLET_COUNT, SliceId};
use cistern_ledger::{CertificateSchedule, ChainId, CodingParameters};
use serde::{Deserialize, Serialize};

use super::timing::Timing;
use crate::memory::PayloadLimits;
use crate::peers::PeeringConfig;
use crate::saved_rule::{SavedRule, get_checked_holder_count};
use crate::wire::job::Inventory;
use crate::wire::message::Tip;

/// The settings of one node.
#[derive(Clone, Debug)]
pub struct Config {
    /// The chain that the node follows.
    pub chain_id: ChainId,
    /// The least time between two block timestamps.
    pub block_interval_ms: u64,
    /// The result of `Ledger::estimate_compact_bytes`.
    pub compact_header_bytes: u64,
    /// The result of `Ledger::get_split_alignment`.
    pub split_alignment: Option<u64>,
    /// The coding parameters from the genesis file.
    pub coding: CodingParameters,
    /// Identity, addresses and connection limits.
    pub peering: PeeringConfig,
    /// What the node keeps.
    pub role: Role,
    /// The heights whose epochs the node fetches for its store; normally `0..u64::MAX`.
    pub sync_heights: Range<u64>,
    /// Whether the operator named any seed address.
    pub has_seeds: bool,
    /// Whether the operator confirms the local clock.
    pub trusts_clock: bool,
    /// Whether the node verifies every body of history, even where it could copy its slice.
    pub is_full_rebuild: bool,
    /// The heights that have a certificate. Without it, each block needs one unless the node knows it first-hand.
    pub certificate_schedule: Option<CertificateSchedule>,
    /// How the node gets the slices that it lacks.
    pub join: JoinConfig,
    /// Whether blocks are delivered without waiting for their certificates.
    pub allows_missing_certificates: bool,
    /// The memory for droplets and symbols. One epoch is always admitted, even if it is larger.
    pub decode_budget_bytes: u64,
    /// The decoders that can run at once without slowing each other; at least 1.
    pub parallel_decoder_count: u64,
    /// The memory for historic reads, in addition. They borrow from `decode_budget_bytes` while that is idle.
    pub read_budget_bytes: u64,
    /// The bounds on payloads in transit.
    pub payload_limits: PayloadLimits,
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

    pub(crate) fn enforces_schedule(&self) -> bool {
        self.certificate_schedule.is_some() && !self.allows_missing_certificates
    }

    /// The size of a slice of epochs with `body_bytes`, without its proofs.
    pub(crate) fn get_slice_bytes(&self, body_bytes: u64) -> u64 {
        body_bytes.div_ceil(self.coding.symbol_count.into()) * u64::from(SLICE_DROPLET_COUNT)
    }

    pub(crate) fn get_timing(&self) -> Timing {
        Timing::new(self.block_interval_ms)
    }

    /// Whether the limit on connections lets the node stay connected to all holders of a proof. It must else visit them in turn.
    pub(crate) fn has_sockets_for_holders(&self) -> bool {
        self.peering.max_outbound_count >= get_checked_holder_count(&self.coding)
    }

    pub(crate) fn get_saved_rule(&self) -> SavedRule {
        SavedRule { coding: self.coding, max_holders_per_subnet: self.max_holders_per_subnet }
    }
}

/// What a node downloads and keeps. Every role follows the headers, and serves reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It relays new blocks, keeps them raw until they are saved, and keeps a slice.
    #[default]
    Full,
    /// It keeps a slice, which it copies after each seal. It acts as `Full` while the network cannot save.
    Storage,
    /// It fetches only what its consumers read, and counts as no holder.
    Reader,
}

/// The settings of a join.
#[derive(Clone, Copy, Debug, Default)]
pub struct JoinConfig {
    /// Whether the node waits for manifests and holders where it would else download all history.
    pub requires_copy: bool,
    /// Whether the node fetches only what its plan needs: headers and manifests.
    pub is_dry_run: bool,
    /// The free space of the data directory's volume at the start, if it is known.
    pub free_disk_bytes: Option<u64>,
    /// The mean rate at which the node verifies the history that it has copied, if it does.
    pub verification_bytes_per_s: Option<NonZeroU64>,
    /// Whether the node has a manifest key. It then verifies the copied shards whose root needs new signatures.
    pub is_signer: bool,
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
    /// The `draw_count` of the last `ManifestJob::SetSlice`.
    pub slice_draw_count: Option<u32>,
    /// The bytes of the last `Job::SaveAddressBook`; empty if there was none.
    pub address_book: Vec<u8>,
    /// The bytes of the last `Job::SaveCoverageAlarm`; empty if there was none.
    pub coverage_alarm: Vec<u8>,
    /// The value of the last `Job::SaveClockOrigin` since the host booted.
    pub clock_origin_unix_ms: Option<i128>,
}

/// The settings of audit and repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoverageConfig {
    /// The mean time between audits. Each downloads about a third of an epoch. Default: 6 hours.
    pub audit_interval: Duration,
    /// Whether the node mints repair droplets when an audit finds low coverage. Default: true.
    pub is_repair_enabled: bool,
    /// The mean download rate of repairs, whatever peers do. Default: 4 Mbit/s.
    pub repair_bytes_per_s: NonZeroU64,
    /// Whether the node rebuilds the imported epochs that the network cannot save, and stores them raw. Default: true.
    pub keeps_imports_raw: bool,
}

impl Default for CoverageConfig {
    fn default() -> Self {
        let repair_bytes_per_s = NonZeroU64::new(500_000).expect("the rate is positive");
        Self {
            audit_interval: Duration::from_hours(6),
            is_repair_enabled: true,
            repair_bytes_per_s,
            keeps_imports_raw: true,
        }
    }
}
