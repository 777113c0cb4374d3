//! CometBFT's Merkle tree, that of RFC 6962, and proofs of ranges of its leaves.

use std::ops::Range;

use sha2::{Digest, Sha256};

pub(crate) const HASH_BYTES: usize = 32;
pub(crate) type Hash = [u8; HASH_BYTES];

pub(crate) fn hash_leaf(bytes: &[u8]) -> Hash {
    Sha256::new().chain_update([0]).chain_update(bytes).finalize().into()
}

fn hash_children(left: Hash, right: Hash) -> Hash {
    Sha256::new().chain_update([1]).chain_update(left).chain_update(right).finalize().into()
}

/// Returns the leaves of both children of the subtree `tree`, which has at least two.
fn split_tree(tree: &Range<usize>) -> [Range<usize>; 2] {
    let middle = tree.start + tree.len().next_power_of_two() / 2;
    [tree.start..middle, middle..tree.end]
}

pub(crate) fn compute_root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Sha256::digest([]).into(),
        [leaf] => *leaf,
        _ => {
            let [left, right] = split_tree(&(0..leaves.len())).map(|child| compute_root(&leaves[child]));
            hash_children(left, right)
        }
    }
}

/// Returns the maximal subtrees of `tree` outside `range`, from left to right. Their roots are the proof of `range`.
pub(crate) fn list_siblings(tree: Range<usize>, range: &Range<usize>) -> Vec<Range<usize>> {
    if tree.end <= range.start || range.end <= tree.start {
        vec![tree]
    } else if range.start <= tree.start && tree.end <= range.end {
        Vec::new()
    } else {
        split_tree(&tree).map(|child| list_siblings(child, range)).concat()
    }
}

pub(crate) fn prove_range(leaves: &[Hash], range: &Range<usize>) -> Vec<u8> {
    list_siblings(0..leaves.len(), range)
        .into_iter()
        .flat_map(|sibling| compute_root(&leaves[sibling]))
        .collect()
}

/// Returns the root of `tree`, given its `leaves` from index `start` on and their `proof`, which it consumes.
///
/// # Panics
///
/// If `proof` is shorter than [`list_siblings`].
pub(crate) fn fold_proof(tree: Range<usize>, start: usize, leaves: &[Hash], proof: &mut &[Hash]) -> Hash {
    let end = start + leaves.len();
    if tree.end <= start || end <= tree.start {
        *proof.split_off_first().expect("the proof has a hash for each sibling")
    } else if start <= tree.start && tree.end <= end {
        compute_root(&leaves[tree.start - start..tree.end - start])
    } else {
        let [left, right] = split_tree(&tree).map(|child| fold_proof(child, start, leaves, proof));
        hash_children(left, right)
    }
}
