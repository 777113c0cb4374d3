//! Proofs for chunk-aligned byte ranges in the BLAKE3 tree of a body.
//!
//! A proof is the chaining values of the maximal subtrees outside the range, from left to right. The
//! body length, which the header states, fixes the shape of the tree, so a proof needs no structure.
//!
//! A node of the tree is named by the bytes below it. All functions require provable ranges, and data and proofs of the
//! matching lengths.

use std::{collections::VecDeque, ops::Range, slice};

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use blake3::{CHUNK_LEN, OUT_LEN};

pub(super) const CHUNK_BYTES: u64 = CHUNK_LEN as u64;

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
    u64::from(left_count + right_count) * OUT_LEN as u64
}

/// Returns the hash that `data`, which is `range` of a body of `body_length` bytes, and its `proof` imply.
pub(super) fn compute_root(body_length: u64, range: &Range<u64>, data: &[u8], proof: &[u8]) -> ChainingValue {
    if *range == (0..body_length) {
        return blake3::hash(data).into();
    }
    let [left, right] = fold_children(&(0..body_length), range, data, &mut proof.as_chunks().0.iter());
    hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into()
}

/// Returns the values of the children of `node`, which lies partly in `range`.
fn fold_children(
    node: &Range<u64>,
    range: &Range<u64>,
    data: &[u8],
    proof: &mut slice::Iter<ChainingValue>,
) -> [ChainingValue; 2] {
    split_node(node).map(|child| {
        if !overlaps(range, &child) {
            *proof.next().expect("the proof has a value for each maximal subtree outside the range")
        } else if contains(range, &child) {
            hash_subtree(&child, data, range.start)
        } else {
            let [left, right] = fold_children(&child, range, data, proof);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

/// Returns the hash of `body` and the proof of each of `ranges`. Each byte is hashed once.
pub(super) fn prove_ranges(body: &[u8], ranges: &[Range<u64>]) -> (ChainingValue, Vec<Vec<u8>>) {
    let root = 0..body.len() as u64;
    let mut prover = Prover { body, ranges, proofs: vec![VecDeque::new(); ranges.len()] };
    let indices = Vec::from_iter((0..ranges.len()).filter(|&index| ranges[index] != root));
    let hash = if indices.is_empty() {
        blake3::hash(body)
    } else {
        let [left, right] = prover.prove_children(&root, &indices);
        hazmat::merge_subtrees_root(&left, &right, Mode::Hash)
    };
    (hash.into(), prover.proofs.into_iter().map(|proof| Vec::from(proof).into_flattened()).collect())
}

struct Prover<'a> {
    body: &'a [u8],
    ranges: &'a [Range<u64>],
    proofs: Vec<VecDeque<ChainingValue>>,
}

impl Prover<'_> {
    /// Returns the values of the children of `node`, which lies partly in each of the ranges `indices`, and extends their proofs.
    fn prove_children(&mut self, node: &Range<u64>, indices: &[usize]) -> [ChainingValue; 2] {
        let (children, ranges) = (split_node(node), self.ranges);
        let values = children.each_ref().map(|child| {
            let is_partial =
                |&index: &usize| overlaps(&ranges[index], child) && !contains(&ranges[index], child);
            let indices = Vec::from_iter(indices.iter().copied().filter(is_partial));
            if indices.is_empty() {
                return hash_subtree(child, self.body, 0);
            }
            let [left, right] = self.prove_children(child, &indices);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        });
        for &index in indices {
            if !overlaps(&ranges[index], &children[0]) {
                self.proofs[index].push_front(values[0]);
            } else if !overlaps(&ranges[index], &children[1]) {
                self.proofs[index].push_back(values[1]);
            }
        }
        values
    }
}

fn split_node(node: &Range<u64>) -> [Range<u64>; 2] {
    let middle = node.start + hazmat::left_subtree_len(node.end - node.start);
    [node.start..middle, middle..node.end]
}

/// `data` starts at `data_offset` of the body. `node` is not the root.
fn hash_subtree(node: &Range<u64>, data: &[u8], data_offset: u64) -> ChainingValue {
    let bytes = &data[(node.start - data_offset) as usize..(node.end - data_offset) as usize];
    blake3::Hasher::new().set_input_offset(node.start).update(bytes).finalize_non_root()
}

fn overlaps(range: &Range<u64>, node: &Range<u64>) -> bool {
    range.start < node.end && node.start < range.end
}

fn contains(range: &Range<u64>, node: &Range<u64>) -> bool {
    range.start <= node.start && node.end <= range.end
}
