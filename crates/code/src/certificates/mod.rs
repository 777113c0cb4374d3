//! Optional certificates: those of blocks that are neither a checkpoint nor a handover.
//!
//! No header commits to them, so they are kept apart from the epochs, by *interval*: interval `i` is the heights
//! `256 i` to `256 i + 255`. See `docs/certificates.md`.

mod bundle;

use std::ops::{BitOr, Not, Range, Sub};

use cistern_ledger::CHECKPOINT_INTERVAL;
use serde::{Deserialize, Serialize};

pub use self::bundle::{
    BundleRoot, CertificateBundle, CertificateShard, DATA_SHARD_COUNT, InvalidBundle, ShardIndices,
    compute_bundle_digest,
};

/// Nodes merge the bundles of an interval instead of pruning for more than this many. Older releases use only so many
/// shards of a response, but may have stored more.
pub const MAX_BUNDLES_PER_INTERVAL: usize = 4;

/// Returns the interval that contains `height`.
pub fn get_interval(height: u64) -> u64 {
    height / CHECKPOINT_INTERVAL
}

/// Returns the heights of `interval`.
pub fn get_interval_heights(interval: u64) -> Range<u64> {
    let start = interval.saturating_mul(CHECKPOINT_INTERVAL);
    start..start.saturating_add(CHECKPOINT_INTERVAL)
}

/// A set of heights of one interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeightMask([u8; CHECKPOINT_INTERVAL as usize / 8]);

impl HeightMask {
    /// Returns whether the set has `height`, which must lie in its interval.
    pub fn contains(&self, height: u64) -> bool {
        self.0[(height % CHECKPOINT_INTERVAL / 8) as usize] & (1 << (height % 8)) != 0
    }

    /// Returns whether the set has no height.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether the set has any height of `other`.
    pub fn overlaps(&self, other: Self) -> bool {
        *self - other != *self
    }

    /// Returns the size of the set.
    pub fn count_heights(&self) -> u32 {
        self.0.iter().map(|byte| byte.count_ones()).sum()
    }

    /// Returns the first height of the set from `height` on. After the end of the interval it continues at its start.
    pub fn find_next_height(&self, height: u64) -> Option<u64> {
        let heights = get_interval_heights(get_interval(height));
        (height..heights.end).chain(heights.start..height).find(|&height| self.contains(height))
    }
}

impl FromIterator<u64> for HeightMask {
    fn from_iter<Heights: IntoIterator<Item = u64>>(heights: Heights) -> Self {
        let mut mask = Self::default();
        for height in heights {
            mask.0[(height % CHECKPOINT_INTERVAL / 8) as usize] |= 1 << (height % 8);
        }
        mask
    }
}

impl BitOr for HeightMask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }
}

impl Not for HeightMask {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }
}

impl Sub for HeightMask {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        (!self).bitor(other).not()
    }
}

/// What a node holds of one interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IntervalSummary {
    /// The heights whose certificate is stored whole.
    pub raw_heights: HeightMask,
    /// The heights whose certificate is in a bundle of which a shard is stored.
    pub coded_heights: HeightMask,
    /// The bytes by which the raw certificates exceed their share of the storage cap.
    pub excess_bytes: u64,
}

impl IntervalSummary {
    /// The weight of one height, and the bound on the hash that is added to an interval's weight.
    pub const HEIGHT_WEIGHT: u32 = 1 << 20;

    /// Returns the heights whose certificate is stored whole or as a shard.
    pub fn get_held_heights(&self) -> HeightMask {
        self.raw_heights | self.coded_heights
    }

    /// Returns the heights whose certificate must be recovered from peers' shards.
    pub fn get_pruned_heights(&self) -> HeightMask {
        self.coded_heights - self.raw_heights
    }

    /// Returns a number that grows with each height held, and that differs between sets of equal size.
    ///
    /// Of two nodes with different sets, the one with the lower sum lacks a height that the other has. If each
    /// node fetches from peers with a higher sum, all therefore reach the union.
    pub fn compute_weight(&self, interval: u64) -> u32 {
        let heights = self.raw_heights | self.coded_heights;
        if heights.is_empty() {
            return 0;
        }
        let hash = blake3::Hasher::new().update(&interval.to_le_bytes()).update(&heights.0).finalize();
        let tie_breaker = u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
        heights.count_heights() * Self::HEIGHT_WEIGHT + tie_breaker % Self::HEIGHT_WEIGHT
    }
}
