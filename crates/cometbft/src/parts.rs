//! The 64 KiB parts of a block, whose Merkle root validators sign, and the proof of the block's length.
//!
//! ```text
//! length proof = u32 body_length | 32-byte SHA-256 state | tail | Merkle proof of the last part
//! ```
//!
//! No header states the length, but the signed part count bounds it, and the SHA-256 padding of the last part holds the
//! rest. The proof has the inputs of that hash's last compression: the state before it, and the up to 55 bytes of data in its
//! block. The root is computed from them. A false length with the true root would be a collision of the compression
//! function, since the part count fixes the path to the last leaf.

use std::ops::Range;

use bytes::{Buf, BufMut};
use sha2::block_api::compress256;

use crate::merkle::{self, HASH_BYTES, Hash};
use crate::proto::PartSetHeader;

pub(crate) const PART_BYTES: usize = 65_536;
/// The length, the state, a tail, and the Merkle proof in a body of 4 GiB.
pub(crate) const MAX_LENGTH_PROOF_BYTES: usize = 4 + HASH_BYTES + MAX_TAIL_BYTES + 16 * HASH_BYTES;
const SHA256_BLOCK_BYTES: usize = 64;
/// A longer tail leaves no room for the padding, which then ends in a block without data.
const MAX_TAIL_BYTES: usize = 55;
const SHA256_INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

pub(crate) fn hash_parts(bytes: &[u8]) -> Vec<Hash> {
    bytes.chunks(PART_BYTES).map(merkle::hash_leaf).collect()
}

/// Returns the indices of the parts that hold the bytes `range`.
pub(crate) fn get_part_range(range: &Range<u64>) -> Range<usize> {
    range.start as usize / PART_BYTES..(range.end as usize).div_ceil(PART_BYTES)
}

fn encode_state(state: [u32; 8]) -> Hash {
    *state.map(u32::to_be_bytes).as_flattened().as_array().expect("8 words have 32 bytes")
}

/// Returns the length proof of the non-empty `body`, whose parts have the hashes `leaves`.
pub(crate) fn prove_length(body: &[u8], leaves: &[Hash]) -> Vec<u8> {
    let last_index = leaves.len() - 1;
    let mut message = [&[0], &body[last_index * PART_BYTES..]].concat();
    if message.len() % SHA256_BLOCK_BYTES > MAX_TAIL_BYTES {
        message.push(0x80);
        message.resize(message.len().next_multiple_of(SHA256_BLOCK_BYTES), 0);
    }
    let (mut state, (blocks, tail)) = (SHA256_INITIAL_STATE, message.as_chunks());
    compress256(&mut state, blocks);
    let path = merkle::prove_range(leaves, &(last_index..leaves.len()));
    [&(body.len() as u32).to_le_bytes()[..], &encode_state(state), tail, &path].concat()
}

/// What a length proof implies.
pub(crate) struct PartSet {
    pub(crate) body_length: u32,
    pub(crate) part_count: usize,
    pub(crate) root: Hash,
}

impl PartSet {
    /// Removes a length proof from the start of `bytes`. Returns `None` if it is truncated or states a length of 0.
    pub(crate) fn take_proof(bytes: &mut &[u8]) -> Option<Self> {
        let body_length = bytes.try_get_u32_le().ok()?;
        let last_offset = body_length.checked_sub(1)? as usize;
        // The message is the leaf's prefix byte and the last part.
        let (last_index, message_length) = (last_offset / PART_BYTES, last_offset % PART_BYTES + 2);
        let mut words = bytes.split_off(..HASH_BYTES)?;
        let mut state = std::array::from_fn(|_| words.get_u32());
        let mut block = [0; SHA256_BLOCK_BYTES];
        if let tail_length @ ..=MAX_TAIL_BYTES = message_length % SHA256_BLOCK_BYTES {
            block[..tail_length].copy_from_slice(bytes.split_off(..tail_length)?);
            block[tail_length] = 0x80;
        }
        (&mut block[MAX_TAIL_BYTES + 1..]).put_u64(message_length as u64 * 8);
        compress256(&mut state, &[block]);
        let mut path = bytes.split_off(..last_index.count_ones() as usize * HASH_BYTES)?.as_chunks().0;
        let root = merkle::fold_proof(0..last_index + 1, last_index, &[encode_state(state)], &mut path);
        Some(Self { body_length, part_count: last_index + 1, root })
    }

    pub(crate) fn to_proto(&self) -> PartSetHeader {
        PartSetHeader { total: self.part_count as u32, hash: self.root.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn length_proof_gives_the_root_only_for_the_true_length() {
        let bytes = Vec::from_iter((0..7 * PART_BYTES).map(|index| (index % 251) as u8));
        let boundaries =
            [1, 2, 3, 6].into_iter().flat_map(|count| count * PART_BYTES - 2..count * PART_BYTES + 3);
        for body_length in (1..200).chain(boundaries) {
            let leaves = hash_parts(&bytes[..body_length]);
            let (mut proof, root) =
                (prove_length(&bytes[..body_length], &leaves), merkle::compute_root(&leaves));
            let mut remaining = &proof[..];
            assert_eq!(PartSet::take_proof(&mut remaining).unwrap().root, root);
            assert!(remaining.is_empty());
            proof.resize(MAX_LENGTH_PROOF_BYTES, 0);
            for false_length in [body_length + 1, body_length + 64, body_length + PART_BYTES] {
                proof[..4].copy_from_slice(&(false_length as u32).to_le_bytes());
                let parts = PartSet::take_proof(&mut &proof[..]).unwrap();
                assert_ne!((parts.part_count, parts.root), (leaves.len(), root));
            }
        }
    }
}
