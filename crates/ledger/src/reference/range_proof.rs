//! Proofs for chunk-aligned byte ranges in the BLAKE3 tree of a body.
//!
//! A proof is the chaining values of the maximal subtrees outside the range, from left to right. The
//! body length, which the header states, fixes the shape of the tree, so a proof needs no structure.
//!
//! The tree is computed level by level, which keeps the SIMD lanes full: nodes `2i` and `2i + 1` have the
//! parent `i`, and a last node without a sibling moves up unchanged.
//!
//! All functions require provable ranges, and data and proofs of the matching lengths.

use std::{collections::VecDeque, ops::Range};

use blake3::{CHUNK_LEN, OUT_LEN, hazmat::ChainingValue};

use super::node_hasher::{Node, hash_nodes};

pub(super) const CHUNK_BYTES: u64 = CHUNK_LEN as u64;

/// The nodes on one level of a body's tree that contain part of a range.
#[derive(Clone, Copy)]
pub(super) struct Span {
    start: usize,
    end: usize,
    /// The number of nodes on the level.
    level_width: usize,
}

impl Span {
    /// Returns the chunks of `range`. An empty body has one chunk.
    pub(super) fn new(body_length: u64, range: &Range<u64>) -> Self {
        let count_chunks = |byte_count: u64| byte_count.div_ceil(CHUNK_BYTES).max(1) as usize;
        let start = (range.start / CHUNK_BYTES) as usize;
        Self { start, end: count_chunks(range.end), level_width: count_chunks(body_length) }
    }

    /// Returns the span's chunks, given the position of the range's bytes in a buffer.
    pub(super) fn list_chunks(self, data_range: Range<usize>) -> impl Iterator<Item = Node> {
        (self.start..self.end).map(move |index| {
            let offset = data_range.start + (index - self.start) * CHUNK_LEN;
            Node::new_chunk(offset, CHUNK_LEN.min(data_range.end - offset), index as u32, self.is_root())
        })
    }

    fn is_root(self) -> bool {
        self.level_width == 1
    }

    fn has_left_sibling(self) -> bool {
        self.start % 2 == 1
    }

    fn has_right_sibling(self) -> bool {
        self.end % 2 == 1 && self.end < self.level_width
    }

    fn get_parents(self) -> Self {
        Self { start: self.start / 2, end: self.end.div_ceil(2), level_width: self.level_width.div_ceil(2) }
    }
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
    u64::from(left_count + right_count) * OUT_LEN as u64
}

/// A range whose chunks are being merged into its body's hash.
struct Fold<'a> {
    range_index: usize,
    span: Span,
    /// The proof's unused siblings on each side.
    left_siblings: &'a [ChainingValue],
    right_siblings: &'a [ChainingValue],
    /// The span's last node, if it moved up unchanged.
    unpaired: Option<ChainingValue>,
}

/// Returns the body hash that each of `ranges`, a span of chunks with its proof, implies. `values` holds the
/// chaining values of all those chunks, in order.
pub(super) fn compute_roots<'a>(
    ranges: impl Iterator<Item = (Span, &'a [u8])>,
    mut values: Vec<ChainingValue>,
) -> Vec<ChainingValue> {
    let start_fold = |(range_index, (span, proof)): (usize, (Span, &'a [u8]))| {
        let (left_siblings, right_siblings) = proof.as_chunks().0.split_at(span.start.count_ones() as usize);
        Fold { range_index, span, left_siblings, right_siblings, unpaired: None }
    };
    let mut folds: Vec<Fold> = ranges.enumerate().map(start_fold).collect();
    let mut roots = vec![[0; OUT_LEN]; folds.len()];
    let (mut children, mut parents) =
        (Vec::with_capacity(values.len() + 2), Vec::with_capacity(values.len()));
    while !folds.is_empty() {
        let mut unread_values = &values[..];
        folds.retain_mut(|fold| {
            let span = fold.span;
            let value_count = span.end - span.start - usize::from(fold.unpaired.is_some());
            let span_values = unread_values.split_off(..value_count).expect("each node has a value");
            if span.is_root() {
                roots[fold.range_index] = span_values[0];
                return false;
            }
            let first_child = children.len();
            if span.has_left_sibling() {
                children.extend(fold.left_siblings.split_off_last());
            }
            children.extend_from_slice(span_values);
            children.extend(fold.unpaired);
            if span.has_right_sibling() {
                children.extend(fold.right_siblings.split_off_first());
            }
            fold.unpaired = if children.len() % 2 == 1 { children.pop() } else { None };
            fold.span = span.get_parents();
            parents.extend(list_parents(first_child..children.len(), fold.span.is_root()));
            true
        });
        values = hash_nodes(&parents, &mut children.as_flattened());
        children.clear();
        parents.clear();
    }
    roots
}

/// Returns the parent of each whole pair of `children`, which are indices in an array of chaining values.
fn list_parents(children: Range<usize>, is_root: bool) -> impl Iterator<Item = Node> {
    (0..children.len() / 2).map(move |pair| Node::new_parent((children.start + 2 * pair) * OUT_LEN, is_root))
}

/// Returns the hash of `body` and the proof of each of `ranges`. Each byte is hashed once.
pub(super) fn prove_ranges(mut body: &[u8], ranges: &[Range<u64>]) -> (ChainingValue, Vec<Vec<u8>>) {
    let body_length = body.len() as u64;
    let chunks: Vec<Node> = Span::new(body_length, &(0..body_length)).list_chunks(0..body.len()).collect();
    let mut level = hash_nodes(&chunks, &mut body);
    let mut spans: Vec<Span> = ranges.iter().map(|range| Span::new(body_length, range)).collect();
    let mut proofs = vec![VecDeque::new(); ranges.len()];
    while level.len() > 1 {
        for (span, proof) in spans.iter_mut().zip(&mut proofs) {
            if span.has_left_sibling() {
                proof.push_front(level[span.start - 1]);
            }
            if span.has_right_sibling() {
                proof.push_back(level[span.end]);
            }
            *span = span.get_parents();
        }
        let parents: Vec<Node> = list_parents(0..level.len(), level.len() == 2).collect();
        let mut next_level = hash_nodes(&parents, &mut level.as_flattened());
        next_level.extend_from_slice(level.as_chunks::<2>().1);
        level = next_level;
    }
    (level[0], proofs.into_iter().map(|proof| Vec::from(proof).into_flattened()).collect())
}
