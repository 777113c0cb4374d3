//! Which epochs need their own [deliveries](super::deliveries). See `journal/bugs/one_delivery_covers_withheld_epoch.md`.
//!
//! Those cost over a fifth of an epoch, so all epochs get them only while that fits a budget. Beyond it, one epoch in each
//! *stride* does, at a random offset. Each node draws its own, so some nodes keep an epoch that holders withhold.

use std::collections::BTreeSet;

use cistern_ledger::CodingParameters;
use rand::{Rng, RngExt};

/// Bounds the own deliveries of concurrent challenges, so that a slow link can fetch them before they expire. It also is
/// the budget of a node, which proves its raw epochs at the cost of the holders' uplinks.
const MAX_CONCURRENT_BYTES: u64 = 128 << 20;
/// Any number of raw epochs has at most this stride.
const MAX_RAW_STRIDE: u64 = 16;
/// The budget of a check against manifests. The samples of 55,000 epochs take three times as much.
const MAX_CHECK_BYTES: u64 = 8 << 30;

#[derive(Debug, Default)]
pub(super) struct DeliveryScopes {
    offset: Option<u64>,
    /// The epochs whose challenge has failed with own deliveries, and that have had no proof since.
    pub failed_epochs: BTreeSet<u64>,
    /// The epochs of a check against manifests. It is 0 for an archive, whose deletion nothing can undo.
    pub checked_epoch_count: u64,
}

impl DeliveryScopes {
    /// The stride of a node whose `unproven_epochs` need a proof.
    pub(super) fn compute_raw_stride(
        coding: &CodingParameters,
        unproven_epochs: impl Iterator<Item = u64>,
    ) -> u64 {
        let max_count = (MAX_RAW_STRIDE * MAX_CONCURRENT_BYTES).div_ceil(count_delivery_bytes(coding));
        let epoch_count = unproven_epochs.take(max_count as usize).count() as u64;
        compute_stride(coding, epoch_count, MAX_CONCURRENT_BYTES).min(MAX_RAW_STRIDE)
    }

    pub(super) fn compute_check_stride(&self, coding: &CodingParameters) -> u64 {
        compute_stride(coding, self.checked_epoch_count, MAX_CHECK_BYTES)
    }

    pub(super) fn needs_own_deliveries(&mut self, rng: &mut impl Rng, epoch: u64, stride: u64) -> bool {
        stride == 1
            || self.failed_epochs.contains(&epoch)
            || epoch % stride == *self.offset.get_or_insert_with(|| rng.random()) % stride
    }
}

/// The most concurrent challenges that need their own deliveries.
pub(super) fn count_concurrent_epochs(coding: &CodingParameters) -> usize {
    (MAX_CONCURRENT_BYTES / count_delivery_bytes(coding)).max(1) as usize
}

/// A power of two, so that a smaller stride selects every epoch that a larger one does. The budget covers at least one epoch.
fn compute_stride(coding: &CodingParameters, epoch_count: u64, budget_bytes: u64) -> u64 {
    epoch_count.div_ceil((budget_bytes / count_delivery_bytes(coding)).max(1)).next_power_of_two()
}

fn count_delivery_bytes(coding: &CodingParameters) -> u64 {
    let symbol_bytes = coding.epoch_bytes / u64::from(coding.symbol_count);
    symbol_bytes.saturating_mul(coding.min_saved_slices.into()).max(1)
}
