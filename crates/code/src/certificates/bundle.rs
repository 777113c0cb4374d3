//! The Reed-Solomon code for the certificates of an interval that exceed the storage cap.
//!
//! ```text
//! bundle  postcard (height, certificate)*, padded with zeros to 64 shards of equal, even length
//! shards  those 64, and 960 recovery shards of `reed-solomon-simd` 3
//! root    hash(Merkle root of the shards, height mask)
//! ```
//!
//! Any 64 shards of one root give the bundle. An epoch needs over 66 slices, so the nodes that can rebuild the
//! blocks can also recover their certificates. A false shard has another root, and so spoils no decoding.

use std::collections::BTreeMap;

use cistern_ledger::Certificate;
use serde::{Deserialize, Serialize};

use super::{HeightMask, get_interval};

/// The number of distinct shards that recover a bundle.
pub const DATA_SHARD_COUNT: usize = 64;
const TREE_DEPTH: usize = 10;
const SHARD_COUNT: usize = 1 << TREE_DEPTH;
const RECOVERY_SHARD_COUNT: usize = SHARD_COUNT - DATA_SHARD_COUNT;

/// Commits to the heights and to every shard of a bundle.
pub type BundleRoot = [u8; 32];

/// One node's part of a bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateShard {
    /// The heights of the bundle's certificates.
    pub heights: HeightMask,
    /// Only the low [`TREE_DEPTH`] bits count.
    index: u16,
    data: Vec<u8>,
    /// The sibling of each node from the leaf upwards. Its fixed length separates leaves from inner nodes.
    merkle_path: [[u8; 32]; TREE_DEPTH],
}

impl CertificateShard {
    /// Returns the shard's position in the code word.
    pub fn get_index(&self) -> usize {
        usize::from(self.index) % SHARD_COUNT
    }

    /// Returns the root of the only bundle that the shard can belong to.
    pub fn compute_root(&self) -> BundleRoot {
        let mut node = blake3::hash(&self.data).into();
        for (level, sibling) in self.merkle_path.iter().enumerate() {
            let is_left = (self.index >> level) & 1 == 0;
            node = if is_left { hash_pair(&node, sibling) } else { hash_pair(sibling, &node) };
        }
        hash_pair(&node, &self.heights.0)
    }
}

/// Shards with one root are not the encoding of any certificates of their interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the shards do not encode certificates of interval {interval}")]
pub struct InvalidBundle {
    interval: u64,
}

/// Certificates of one interval with all of their shards, which take 16 times their size.
#[derive(Debug)]
pub struct CertificateBundle {
    /// The certificates by height. The bundle does not verify them.
    pub certificates: BTreeMap<u64, Certificate>,
    shards: Vec<Vec<u8>>,
    /// Node `n` has the children `2n` and `2n + 1`. The root is node 1.
    tree: Vec<[u8; 32]>,
}

impl CertificateBundle {
    /// Encodes `certificates`, which lie in one interval.
    pub fn encode(certificates: BTreeMap<u64, Certificate>) -> Self {
        let mut bytes = postcard::to_vec(&certificates).expect("these fields always serialize");
        bytes.resize(bytes.len().next_multiple_of(2 * DATA_SHARD_COUNT), 0);
        let mut shards = Vec::from_iter(bytes.chunks(bytes.len() / DATA_SHARD_COUNT).map(<[u8]>::to_vec));
        let recovery_shards = reed_solomon_simd::encode(DATA_SHARD_COUNT, RECOVERY_SHARD_COUNT, &shards);
        shards.extend(recovery_shards.expect("the shards have one even, nonzero length"));
        let mut tree = vec![[0; 32]; SHARD_COUNT];
        tree.extend(shards.iter().map(|shard| <[u8; 32]>::from(blake3::hash(shard))));
        for node in (1..SHARD_COUNT).rev() {
            tree[node] = hash_pair(&tree[2 * node], &tree[2 * node + 1]);
        }
        Self { certificates, shards, tree }
    }

    /// Decodes at least [`DATA_SHARD_COUNT`] distinct `shards` of one root. The result is encoded again and
    /// compared with that root, so it does not depend on which shards were given.
    pub fn decode(interval: u64, shards: &[CertificateShard]) -> Result<Self, InvalidBundle> {
        let error = InvalidBundle { interval };
        let mut data_shards: BTreeMap<usize, &[u8]> =
            shards.iter().map(|shard| (shard.get_index(), &shard.data[..])).collect();
        let recovery_shards = data_shards.split_off(&DATA_SHARD_COUNT);
        let restored_shards = reed_solomon_simd::decode(
            DATA_SHARD_COUNT,
            RECOVERY_SHARD_COUNT,
            data_shards.clone(),
            recovery_shards.into_iter().map(|(index, data)| (index - DATA_SHARD_COUNT, data)),
        )
        .map_err(|_| error)?;
        data_shards.extend(restored_shards.iter().map(|(&index, data)| (index, &data[..])));
        let bytes = Vec::from_iter(data_shards.into_values()).concat();
        let bundle = Self::encode(postcard::take_from_bytes(&bytes).map_err(|_| error)?.0);
        let is_valid = bundle.certificates.keys().all(|&height| get_interval(height) == interval)
            && shards.first().is_some_and(|shard| shard.compute_root() == bundle.get_root());
        if is_valid { Ok(bundle) } else { Err(error) }
    }

    /// Returns the heights of the certificates.
    pub fn get_heights(&self) -> HeightMask {
        self.certificates.keys().copied().collect()
    }

    /// Returns what [`CertificateShard::compute_root`] gives for each shard.
    pub fn get_root(&self) -> BundleRoot {
        hash_pair(&self.tree[1], &self.get_heights().0)
    }

    /// Returns the shard at `index` modulo the number of shards.
    pub fn create_shard(&self, index: u16) -> CertificateShard {
        let index = usize::from(index) % SHARD_COUNT;
        CertificateShard {
            heights: self.get_heights(),
            index: index as u16,
            data: self.shards[index].clone(),
            merkle_path: std::array::from_fn(|level| self.tree[((SHARD_COUNT + index) >> level) ^ 1]),
        }
    }
}

fn hash_pair(left: &[u8; 32], right: &[u8; 32]) -> [u8; 32] {
    blake3::Hasher::new().update(left).update(right).finalize().into()
}
