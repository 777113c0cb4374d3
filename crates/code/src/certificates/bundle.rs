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
use std::ops::Range;

use bytes::Bytes;
use cistern_ledger::{BlockId, CHECKPOINT_INTERVAL, Certificate, CodingParameters};
use parking_lot::Mutex;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use serde::{Deserialize, Serialize};

use super::{HeightMask, get_interval};
use crate::{SLICE_DROPLET_COUNT, SliceId};

/// The number of distinct shards that recover a bundle.
pub const DATA_SHARD_COUNT: usize = 64;
const TREE_DEPTH: usize = 10;
const SHARD_COUNT: usize = 1 << TREE_DEPTH;
const RECOVERY_SHARD_COUNT: usize = SHARD_COUNT - DATA_SHARD_COUNT;
/// The bytes of each shard that are coded at a time, since all shards together take 16 times the bundle. The library
/// codes each 64 bytes of a shard independently, so every multiple of 64 gives the same shards.
const STRIPE_BYTES: usize = 1024;
/// The encoded height and length of a certificate, and its share of the entry count and the padding.
const MAX_ENTRY_OVERHEAD_BYTES: u64 = 21;

/// Commits to the heights and to every shard of a bundle.
pub type BundleRoot = [u8; 32];

/// Returns what manifest keys sign for the bundle with `root`, given the id of the last block of its interval.
pub fn compute_bundle_digest(root: &BundleRoot, last_block_id: BlockId) -> [u8; 32] {
    blake3::derive_key("cistern bundle digest v1", &[*root, last_block_id.0].concat())
}

/// The indices of the shards that the holders of one slice keep: those that are congruent to its id.
///
/// If a joiner copied any index, its sources could make all nodes converge on one. Tied to the slice id, the shards are
/// at least as distinct as the slices.
#[derive(Clone, Copy, Debug)]
pub struct ShardIndices {
    modulus: usize,
    remainder: usize,
}

impl ShardIndices {
    /// Every index.
    pub const ALL: Self = Self { modulus: 1, remainder: 0 };

    /// Returns `None` unless the slices that rebuild an epoch imply [`DATA_SHARD_COUNT`] indices. Each node then draws
    /// among all, and copies no shard.
    pub fn from_slice(coding: &CodingParameters, slice: SliceId) -> Option<Self> {
        let (slice_count, modulus) =
            (coding.slice_count as usize, SHARD_COUNT.min(coding.slice_count as usize));
        let needed_slice_count = usize::from(coding.symbol_count) / SLICE_DROPLET_COUNT as usize;
        (needed_slice_count.min(slice_count) >= DATA_SHARD_COUNT * slice_count.div_ceil(SHARD_COUNT).max(1))
            .then(|| Self { modulus, remainder: slice as usize % modulus })
    }

    /// Returns whether the index of `shard` is one of these.
    pub fn contains(self, shard: &CertificateShard) -> bool {
        shard.get_index() % self.modulus == self.remainder
    }

    /// Returns the index that `random_value` selects.
    pub fn select_index(self, random_value: u16) -> u16 {
        let index_count = (SHARD_COUNT - self.remainder).div_ceil(self.modulus);
        (self.remainder + usize::from(random_value) % index_count * self.modulus) as u16
    }
}

/// One node's part of a bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateShard {
    /// The heights of the bundle's certificates.
    pub heights: HeightMask,
    /// Only the low [`TREE_DEPTH`] bits count.
    index: u16,
    data: Bytes,
    /// The sibling of each node from the leaf upwards. Its fixed length separates leaves from inner nodes.
    merkle_path: Box<[[u8; 32]; TREE_DEPTH]>,
}

impl CertificateShard {
    /// Returns the shard's position in the code word.
    pub fn get_index(&self) -> usize {
        usize::from(self.index) % SHARD_COUNT
    }

    /// Returns the length of the data, which is a 64th of the bundle.
    pub fn count_data_bytes(&self) -> usize {
        self.data.len()
    }

    /// Returns whether the data is too long for a bundle whose certificates have at most `max_certificate_bytes` each.
    pub fn is_oversized(&self, max_certificate_bytes: u64) -> bool {
        let max_entry_bytes = max_certificate_bytes.saturating_add(MAX_ENTRY_OVERHEAD_BYTES);
        (self.data.len() * DATA_SHARD_COUNT) as u64 > max_entry_bytes.saturating_mul(CHECKPOINT_INTERVAL)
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

/// Certificates of one interval, and the Merkle tree of their shards.
#[derive(Debug)]
pub struct CertificateBundle {
    /// The certificates by height. The bundle does not verify them.
    pub certificates: BTreeMap<u64, Certificate>,
    /// The concatenated data shards.
    bytes: Bytes,
    /// Node `n` has the children `2n` and `2n + 1`. The root is node 1.
    tree: Vec<[u8; 32]>,
}

impl CertificateBundle {
    /// Encodes `certificates`, which lie in one interval.
    pub fn encode(certificates: BTreeMap<u64, Certificate>) -> Self {
        let mut bytes = postcard::to_vec(&certificates).expect("these fields always serialize");
        bytes.resize(bytes.len().next_multiple_of(2 * DATA_SHARD_COUNT), 0);
        Self::build_tree(certificates, bytes.into())
    }

    /// `bytes` is the padded encoding of `certificates`.
    fn build_tree(certificates: BTreeMap<u64, Certificate>, bytes: Bytes) -> Self {
        /// These 2 MB are over-aligned, and glibc rarely reuses a freed block for an aligned one of the same size.
        static SPARE_HASHERS: Mutex<Vec<blake3::Hasher>> = Mutex::new(Vec::new());
        let mut hashers = std::mem::take(&mut *SPARE_HASHERS.lock());
        hashers.clear();
        hashers.resize(SHARD_COUNT, blake3::Hasher::new());
        encode_stripes(&bytes, |index, stripe| _ = hashers[index].update(stripe));
        let mut tree = vec![[0; 32]; SHARD_COUNT];
        tree.extend(hashers.iter().map(|hasher| <[u8; 32]>::from(hasher.finalize())));
        *SPARE_HASHERS.lock() = hashers;
        for node in (1..SHARD_COUNT).rev() {
            tree[node] = hash_pair(&tree[2 * node], &tree[2 * node + 1]);
        }
        Self { certificates, bytes, tree }
    }

    /// Decodes at least [`DATA_SHARD_COUNT`] distinct `shards` of one root. The result is encoded again and
    /// compared with that root, so it does not depend on which shards were given.
    pub fn decode(interval: u64, shards: &[CertificateShard]) -> Result<Self, InvalidBundle> {
        let error = InvalidBundle { interval };
        let bytes = decode_stripes(shards).ok_or(error)?;
        let bundle = Self::build_tree(parse_certificates(interval, &bytes).ok_or(error)?, bytes);
        let is_valid = shards.first().is_some_and(|shard| shard.compute_root() == bundle.get_root());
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
        self.create_shards([index]).remove(0)
    }

    /// Returns the distinct shards at `indices` in ascending order, for the cost of one.
    pub fn create_shards(&self, indices: impl IntoIterator<Item = u16>) -> Vec<CertificateShard> {
        let create_entry = |index| {
            (usize::from(index) % SHARD_COUNT, Vec::with_capacity(self.bytes.len() / DATA_SHARD_COUNT))
        };
        let mut shards = BTreeMap::from_iter(indices.into_iter().map(create_entry));
        encode_stripes(&self.bytes, |index, stripe| {
            _ = shards.entry(index).and_modify(|data| data.extend_from_slice(stripe))
        });
        let create_shard = |(index, data): (usize, Vec<u8>)| CertificateShard {
            heights: self.get_heights(),
            index: index as u16,
            data: data.into(),
            merkle_path: Box::new(std::array::from_fn(|level| {
                self.tree[((SHARD_COUNT + index) >> level) ^ 1]
            })),
        };
        shards.into_iter().map(create_shard).collect()
    }
}

fn list_stripes(shard_bytes: usize) -> impl Iterator<Item = Range<usize>> {
    (0..shard_bytes).step_by(STRIPE_BYTES).map(move |start| start..shard_bytes.min(start + STRIPE_BYTES))
}

/// Calls `on_stripe` with the index and the next bytes of each shard of the padded bundle `bytes`.
fn encode_stripes(bytes: &[u8], mut on_stripe: impl FnMut(usize, &[u8])) {
    let shard_bytes = bytes.len() / DATA_SHARD_COUNT;
    let result = list_stripes(shard_bytes).try_for_each(|stripe| {
        let mut encoder = ReedSolomonEncoder::new(DATA_SHARD_COUNT, RECOVERY_SHARD_COUNT, stripe.len())?;
        for (index, shard) in bytes.chunks(shard_bytes).enumerate() {
            on_stripe(index, &shard[stripe.clone()]);
            encoder.add_original_shard(&shard[stripe.clone()])?;
        }
        let recovery = encoder.encode()?;
        (DATA_SHARD_COUNT..).zip(recovery.recovery_iter()).for_each(|(index, data)| on_stripe(index, data));
        Ok::<_, reed_solomon_simd::Error>(())
    });
    result.expect("the shards have one even, nonzero length");
}

/// Returns the concatenated data shards, or `None` if `shards` are too few or have no common even length.
fn decode_stripes(shards: &[CertificateShard]) -> Option<Bytes> {
    let shard_bytes = shards.first()?.data.len();
    let shards = BTreeMap::from_iter(shards.iter().map(|shard| (shard.get_index(), &shard.data)));
    if shards.values().any(|data| data.len() != shard_bytes) {
        return None;
    }
    let mut bytes = vec![0; DATA_SHARD_COUNT * shard_bytes];
    for stripe in list_stripes(shard_bytes) {
        let mut decoder =
            ReedSolomonDecoder::new(DATA_SHARD_COUNT, RECOVERY_SHARD_COUNT, stripe.len()).ok()?;
        for (&index, data) in &shards {
            match index.checked_sub(DATA_SHARD_COUNT) {
                None => decoder.add_original_shard(index, &data[stripe.clone()]).ok()?,
                Some(index) => decoder.add_recovery_shard(index, &data[stripe.clone()]).ok()?,
            }
        }
        let restored = decoder.decode().ok()?;
        for (index, target) in bytes.chunks_mut(shard_bytes).enumerate() {
            let received = shards.get(&index).map(|data| &data[stripe.clone()]);
            target[stripe.clone()].copy_from_slice(received.or_else(|| restored.restored_original(index))?);
        }
    }
    Some(bytes.into())
}

/// Returns `None` unless `bytes` is exactly what [`CertificateBundle::encode`] gives for certificates of `interval`.
/// The certificates share the memory of `bytes`.
fn parse_certificates(interval: u64, bytes: &Bytes) -> Option<BTreeMap<u64, Certificate>> {
    let (entry_count, mut rest) = take_canonical::<u64>(bytes)?;
    let mut certificates = BTreeMap::new();
    for _ in 0..entry_count {
        let (height, certificate);
        ((height, certificate), rest) = take_canonical::<(u64, &[u8])>(rest)?;
        if get_interval(height) != interval || certificates.keys().next_back() >= Some(&height) {
            return None;
        }
        certificates.insert(height, Certificate(bytes.slice_ref(certificate)));
    }
    (rest.len() < 2 * DATA_SHARD_COUNT && rest.iter().all(|&byte| byte == 0)).then_some(certificates)
}

/// Like [`postcard::take_from_bytes`], but refuses an integer with an overlong encoding.
fn take_canonical<'a, Value: Serialize + Deserialize<'a>>(bytes: &'a [u8]) -> Option<(Value, &'a [u8])> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    (postcard::serialized_size(&value).ok()? == bytes.len() - rest.len()).then_some((value, rest))
}

fn hash_pair(left: &[u8; 32], right: &[u8; 32]) -> [u8; 32] {
    blake3::Hasher::new().update(left).update(right).finalize().into()
}
