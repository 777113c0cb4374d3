//! Proofs for chunk-aligned byte ranges in the BLAKE3 tree of a body.
//!
//! A proof is the chaining values of the maximal subtrees outside the range, from left to right. The
//! body length, which the header states, fixes the shape of the tree, so a proof needs no structure.
//! A subtree is identified by the byte range that it covers.
//!
//! All functions require provable ranges, and data and proofs of the matching lengths.

use std::{collections::BTreeMap, ops::Range};

use blake3::{
    Hash, Hasher,
    hazmat::{self, ChainingValue, HasherExt, Mode},
};

pub(super) const CHUNK_BYTES: u64 = blake3::CHUNK_LEN as u64;

/// Returns the children of a `subtree` of more than one chunk.
fn split_subtree(subtree: &Range<u64>) -> [Range<u64>; 2] {
    let middle = subtree.start + hazmat::left_subtree_len(subtree.end - subtree.start);
    [subtree.start..middle, middle..subtree.end]
}

fn is_disjoint(subtree: &Range<u64>, range: &Range<u64>) -> bool {
    subtree.end <= range.start || range.end <= subtree.start
}

fn is_inside(subtree: &Range<u64>, range: &Range<u64>) -> bool {
    range.start <= subtree.start && subtree.end <= range.end
}

/// Hashes a whole subtree in one call, which lets BLAKE3 use its full SIMD width. `data` starts at the
/// body offset `data_offset`.
fn hash_subtree(subtree: &Range<u64>, data: &[u8], data_offset: u64) -> ChainingValue {
    let bytes = &data[(subtree.start - data_offset) as usize..(subtree.end - data_offset) as usize];
    Hasher::new().set_input_offset(subtree.start).update(bytes).finalize_non_root()
}

/// Counts the siblings on the paths from the root to the first and the last chunk of `range`.
pub(super) fn get_proof_length(body_length: u64, range: &Range<u64>) -> u64 {
    // Each set bit of the first chunk's index is a right turn, which has a sibling on its left.
    let left_count = (range.start / CHUNK_BYTES).count_ones();
    // The path to the range's last chunk turns left where it leaves the path to the body's last chunk.
    // Below that node the tree is complete, so each further zero bit is a left turn.
    let last_chunk = range.end.saturating_sub(1) / CHUNK_BYTES;
    let differing_bits = last_chunk ^ (body_length.saturating_sub(1) / CHUNK_BYTES);
    let right_count =
        differing_bits.checked_ilog2().map_or(0, |level| 1 + (!last_chunk & ((1 << level) - 1)).count_ones());
    u64::from(left_count + right_count) * blake3::OUT_LEN as u64
}

/// Returns the body hash that `data` at `range` and `proof` imply.
pub(super) fn compute_root(body_length: u64, range: &Range<u64>, data: &[u8], proof: &[u8]) -> Hash {
    if *range == (0..body_length) {
        return blake3::hash(data);
    }
    let mut siblings = proof.as_chunks().0.iter();
    let [left, right] =
        split_subtree(&(0..body_length)).map(|child| fold_subtree(&child, range, data, &mut siblings));
    hazmat::merge_subtrees_root(&left, &right, Mode::Hash)
}

fn fold_subtree(
    subtree: &Range<u64>,
    range: &Range<u64>,
    data: &[u8],
    siblings: &mut std::slice::Iter<'_, ChainingValue>,
) -> ChainingValue {
    if is_disjoint(subtree, range) {
        *siblings.next().expect("the proof has the length that get_proof_length returns")
    } else if is_inside(subtree, range) {
        hash_subtree(subtree, data, range.start)
    } else {
        let [left, right] = split_subtree(subtree).map(|child| fold_subtree(&child, range, data, siblings));
        hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
    }
}

/// Returns the hash of `body` and the proof of each of `ranges`. Each byte is hashed once.
pub(super) fn prove_ranges(body: &[u8], ranges: &[Range<u64>]) -> (Hash, Vec<Vec<u8>>) {
    let root = 0..body.len() as u64;
    let mut boundaries: Vec<u64> = ranges.iter().flat_map(|range| [range.start, range.end]).collect();
    boundaries.sort_unstable();
    let mut tree = PartialTree { body, boundaries, values: BTreeMap::new() };
    let body_hash = if tree.has_boundary_inside(&root) {
        let [left, right] = split_subtree(&root).map(|child| tree.compute_value(&child));
        hazmat::merge_subtrees_root(&left, &right, Mode::Hash)
    } else {
        blake3::hash(body)
    };
    let build_proof = |range| {
        let mut proof = Vec::with_capacity(get_proof_length(root.end, range) as usize);
        tree.append_siblings(&root, range, &mut proof);
        proof
    };
    (body_hash, ranges.iter().map(build_proof).collect())
}

/// The children of every subtree that a range boundary cuts. They include every sibling of every proof.
struct PartialTree<'a> {
    body: &'a [u8],
    /// The starts and ends of all ranges, in ascending order.
    boundaries: Vec<u64>,
    /// Chaining values by the (start, end) of their subtree.
    values: BTreeMap<(u64, u64), ChainingValue>,
}

impl PartialTree<'_> {
    fn has_boundary_inside(&self, subtree: &Range<u64>) -> bool {
        let index = self.boundaries.partition_point(|&offset| offset <= subtree.start);
        self.boundaries.get(index).is_some_and(|&offset| offset < subtree.end)
    }

    fn compute_value(&mut self, subtree: &Range<u64>) -> ChainingValue {
        let value = if self.has_boundary_inside(subtree) {
            let [left, right] = split_subtree(subtree).map(|child| self.compute_value(&child));
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        } else {
            hash_subtree(subtree, self.body, 0)
        };
        self.values.insert((subtree.start, subtree.end), value);
        value
    }

    fn append_siblings(&self, subtree: &Range<u64>, range: &Range<u64>, proof: &mut Vec<u8>) {
        if is_inside(subtree, range) {
            return;
        }
        if is_disjoint(subtree, range) {
            proof.extend_from_slice(&self.values[&(subtree.start, subtree.end)]);
        } else {
            split_subtree(subtree).iter().for_each(|child| self.append_siblings(child, range, proof));
        }
    }
}
