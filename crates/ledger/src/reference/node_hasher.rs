//! Computes BLAKE3 chaining values of unrelated tree nodes, one node in each SIMD lane.
//!
//! The `blake3` crate fills its lanes only within an aligned subtree of one input, so it hashes the ends of a
//! range, and small bodies, at a fraction of its speed (`journal/decoder.md`). The tests compare with that crate.

use std::hint::black_box;

use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN, hazmat::ChainingValue, platform::Platform};
use fearless_simd::{Level, dispatch, prelude::*};
use smallvec::SmallVec;

use crate::LazyBytes;

const MAX_LANE_COUNT: usize = 16;
const WORD_BYTES: usize = size_of::<u32>();
const BLOCK_WORD_COUNT: usize = BLOCK_LEN / WORD_BYTES;

// The constants of the BLAKE3 specification.
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;
const IV: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
/// The order of the message words in each round.
const MESSAGE_SCHEDULE: [[usize; BLOCK_WORD_COUNT]; 7] = [
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
    [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8],
    [3, 4, 10, 12, 13, 2, 7, 14, 6, 5, 9, 0, 11, 15, 8, 1],
    [10, 7, 12, 9, 14, 3, 13, 15, 4, 0, 11, 2, 5, 8, 1, 6],
    [12, 13, 9, 11, 15, 10, 14, 8, 7, 2, 5, 3, 0, 1, 6, 4],
    [9, 14, 11, 5, 8, 12, 15, 1, 13, 3, 0, 10, 2, 6, 4, 7],
    [11, 15, 5, 0, 1, 9, 8, 6, 14, 10, 2, 12, 3, 4, 7, 13],
];

/// A chunk or a parent, whose input is `byte_count` bytes at `offset` of a buffer.
#[derive(Clone, Copy, Default)]
pub(super) struct Node {
    offset: usize,
    byte_count: u32,
    /// A body has fewer than 2^32 bytes, so the counter's high word is zero.
    counter: u32,
    first_block_flags: u32,
    last_block_flags: u32,
}

impl Node {
    /// Describes the chunk `index` of a body. `byte_count` is at most [`CHUNK_LEN`].
    pub(super) fn new_chunk(offset: usize, byte_count: usize, index: u32, is_root: bool) -> Self {
        let last_block_flags = CHUNK_END | if is_root { ROOT } else { 0 };
        let byte_count = byte_count as u32;
        Self { offset, byte_count, counter: index, first_block_flags: CHUNK_START, last_block_flags }
    }

    /// Describes the parent of the two chaining values at `offset`.
    pub(super) fn new_parent(offset: usize, is_root: bool) -> Self {
        let last_block_flags = PARENT | if is_root { ROOT } else { 0 };
        Self { offset, byte_count: 2 * OUT_LEN as u32, last_block_flags, ..Self::default() }
    }
}

/// Returns the chaining value of each of `nodes`, which for a root is its hash. `nodes` must be in ascending
/// order of their offsets in `bytes`.
pub(super) fn hash_nodes(nodes: &[Node], bytes: &mut dyn LazyBytes) -> Vec<ChainingValue> {
    hash_nodes_at_level(Level::new(), nodes, bytes)
}

fn hash_nodes_at_level(level: Level, nodes: &[Node], bytes: &mut dyn LazyBytes) -> Vec<ChainingValue> {
    let mut values = vec![[0; OUT_LEN]; nodes.len()];
    dispatch!(level, simd => hash_batches(simd, nodes, bytes, &mut values));
    values
}

#[inline(always)]
fn hash_batches<S: Simd>(simd: S, nodes: &[Node], bytes: &mut dyn LazyBytes, values: &mut [ChainingValue]) {
    let shuffles = &ByteRotations::new(simd);
    for (batch, batch_values) in nodes.chunks(S::u32s::LEN).zip(values.chunks_mut(S::u32s::LEN)) {
        if S::u32s::LEN < MAX_LANE_COUNT && hash_uniform_batch(batch, bytes, batch_values) {
            continue;
        }
        let words = hash_batch(simd, shuffles, batch, bytes);
        for (lane, value) in batch_values.iter_mut().enumerate() {
            for (word_bytes, word) in value.as_chunks_mut().0.iter_mut().zip(&words) {
                *word_bytes = word.as_slice()[lane].to_le_bytes();
            }
        }
    }
}

/// Hashes parents, or consecutive whole chunks, with the `blake3` crate's assembly, and returns `false` for any other
/// batch. With only 16 vector registers that code is faster than the compiler's (`journal/decoder.md`).
fn hash_uniform_batch(batch: &[Node], bytes: &mut dyn LazyBytes, values: &mut [ChainingValue]) -> bool {
    let (first, last) = (batch[0], batch[batch.len() - 1]);
    let is_parent = first.last_block_flags & PARENT != 0;
    let is_uniform = batch.iter().zip(first.counter..).all(|(node, counter)| {
        node.last_block_flags == first.last_block_flags
            && (is_parent || node.byte_count as usize == CHUNK_LEN && node.counter == counter)
    });
    if is_uniform {
        let input = bytes.get_prefix(last.offset + last.byte_count as usize);
        match is_parent {
            true => hash_equal_inputs::<BLOCK_LEN>(batch, input, IncrementCounter::No, values),
            false => hash_equal_inputs::<CHUNK_LEN>(batch, input, IncrementCounter::Yes, values),
        }
    }
    is_uniform
}

fn hash_equal_inputs<const BYTE_COUNT: usize>(
    batch: &[Node],
    input: &[u8],
    increment: IncrementCounter,
    values: &mut [ChainingValue],
) {
    let inputs: SmallVec<[&[u8; BYTE_COUNT]; MAX_LANE_COUNT]> =
        batch.iter().map(|node| &input[node.offset..].as_chunks().0[0]).collect();
    let Node { counter, first_block_flags, last_block_flags, .. } = batch[0];
    let (start_flags, end_flags) = (first_block_flags as u8, last_block_flags as u8);
    Platform::detect().hash_many(
        &inputs,
        &IV,
        counter.into(),
        increment,
        0,
        start_flags,
        end_flags,
        values.as_flattened_mut(),
    );
}

/// Hashes at most one node for each lane, and returns the words of their chaining values.
#[inline(always)]
fn hash_batch<S: Simd>(
    simd: S,
    shuffles: &ByteRotations<S>,
    batch: &[Node],
    bytes: &mut dyn LazyBytes,
) -> [S::u32s; 8] {
    let mut nodes = [Node::default(); MAX_LANE_COUNT];
    nodes[..batch.len()].copy_from_slice(batch);
    let batch_end = batch.last().map_or(0, |node| node.offset + node.byte_count as usize);
    // A lane reads its padded block once it has no whole block left.
    let mut padded_blocks = [[0; BLOCK_LEN]; MAX_LANE_COUNT];
    let input = bytes.get_prefix(batch_end);
    for (node, block) in batch.iter().zip(&mut padded_blocks) {
        let remainder = input[node.offset..][..node.byte_count as usize].as_chunks::<BLOCK_LEN>().1;
        if !remainder.is_empty() {
            block[..remainder.len()].copy_from_slice(remainder);
        }
    }
    let (zero, block_bytes) = (S::u32s::splat(simd, 0), S::u32s::splat(simd, BLOCK_LEN as u32));
    let counters = S::u32s::from_fn(simd, |lane| nodes[lane].counter);
    let last_block_flags = S::u32s::from_fn(simd, |lane| nodes[lane].last_block_flags);
    let mut flags = S::u32s::from_fn(simd, |lane| nodes[lane].first_block_flags);
    let mut remaining_bytes = S::u32s::from_fn(simd, |lane| nodes[lane].byte_count);
    // An empty chunk has one block too.
    let mut is_active = zero.simd_eq(zero);
    let mut words = [zero; 8];
    for (word, initial_word) in words.iter_mut().zip(IV) {
        *word = S::u32s::splat(simd, initial_word);
    }
    for block_start in (0..CHUNK_LEN).step_by(BLOCK_LEN) {
        // Each step also requests its share of the next batch, whose memory accesses then overlap the rounds.
        let input = bytes.get_prefix(batch_end + (block_start + BLOCK_LEN) * S::u32s::LEN);
        let mut blocks = [&padded_blocks[0]; MAX_LANE_COUNT];
        for lane in 0..S::u32s::LEN {
            blocks[lane] = match nodes[lane].byte_count as usize >= block_start + BLOCK_LEN {
                true => &input[nodes[lane].offset + block_start..].as_chunks().0[0],
                false => &padded_blocks[lane],
            };
        }
        let block_length = remaining_bytes.min(block_bytes);
        remaining_bytes -= block_length;
        let has_next_block = remaining_bytes.simd_ne(zero);
        flags |= has_next_block.select(zero, last_block_flags);
        let output = compress_blocks(
            simd,
            &words,
            &load_message(simd, &blocks),
            shuffles,
            [counters, block_length, flags],
        );
        for (word, output_word) in words.iter_mut().zip(output) {
            *word = is_active.select(output_word, *word);
        }
        (flags, is_active) = (zero, has_next_block);
        if is_active.all_false() {
            break;
        }
    }
    words
}

/// Transposes one block for each lane, so that vector `i` holds word `i` of every block.
#[inline(always)]
fn load_message<S: Simd>(
    simd: S,
    blocks: &[&[u8; BLOCK_LEN]; MAX_LANE_COUNT],
) -> [S::u32s; BLOCK_WORD_COUNT] {
    let lane_count = S::u32s::LEN;
    let mut message = [S::u32s::splat(simd, 0); BLOCK_WORD_COUNT];
    for first_word in (0..BLOCK_WORD_COUNT).step_by(lane_count) {
        let mut rows = [S::u32s::splat(simd, 0); MAX_LANE_COUNT];
        for lane in 0..lane_count {
            let row_bytes = &blocks[lane][first_word * WORD_BYTES..][..lane_count * WORD_BYTES];
            let row = S::u32s::from_bytes(S::u8s::from_slice(simd, row_bytes));
            rows[lane] = if cfg!(target_endian = "big") { row.swap_bytes() } else { row };
        }
        // log2(n) perfect shuffles transpose an n × n matrix.
        for _ in 0..lane_count.ilog2() {
            let previous = rows;
            for row in 0..lane_count / 2 {
                (rows[2 * row], rows[2 * row + 1]) = previous[row].interleave(previous[row + lane_count / 2]);
            }
        }
        message[first_word..][..lane_count].copy_from_slice(&rows[..lane_count]);
    }
    message
}

/// The compression function, truncated to the chaining value.
#[inline(always)]
fn compress_blocks<S: Simd>(
    simd: S,
    chaining_value: &[S::u32s; 8],
    message: &[S::u32s; BLOCK_WORD_COUNT],
    shuffles: &ByteRotations<S>,
    [counter, block_length, flags]: [S::u32s; 3],
) -> [S::u32s; 8] {
    let mut state = [S::u32s::splat(simd, 0); 16];
    state[..8].copy_from_slice(chaining_value);
    for index in 0..4 {
        state[8 + index] = S::u32s::splat(simd, IV[index]);
    }
    (state[12], state[14], state[15]) = (counter, block_length, flags);
    // The compiler does not unroll a loop of this size, and would then look up each message index at run time.
    run_round::<S>(&mut state, message, shuffles, MESSAGE_SCHEDULE[0]);
    run_round::<S>(&mut state, message, shuffles, MESSAGE_SCHEDULE[1]);
    run_round::<S>(&mut state, message, shuffles, MESSAGE_SCHEDULE[2]);
    run_round::<S>(&mut state, message, shuffles, MESSAGE_SCHEDULE[3]);
    run_round::<S>(&mut state, message, shuffles, MESSAGE_SCHEDULE[4]);
    run_round::<S>(&mut state, message, shuffles, MESSAGE_SCHEDULE[5]);
    run_round::<S>(&mut state, message, shuffles, MESSAGE_SCHEDULE[6]);
    let mut output = *chaining_value;
    for index in 0..8 {
        output[index] = state[index] ^ state[index + 8];
    }
    output
}

#[inline(always)]
fn run_round<S: Simd>(
    state: &mut [S::u32s; 16],
    message: &[S::u32s; BLOCK_WORD_COUNT],
    shuffles: &ByteRotations<S>,
    order: [usize; BLOCK_WORD_COUNT],
) {
    mix_words::<S>(state, shuffles, [0, 4, 8, 12], message[order[0]], message[order[1]]);
    mix_words::<S>(state, shuffles, [1, 5, 9, 13], message[order[2]], message[order[3]]);
    mix_words::<S>(state, shuffles, [2, 6, 10, 14], message[order[4]], message[order[5]]);
    mix_words::<S>(state, shuffles, [3, 7, 11, 15], message[order[6]], message[order[7]]);
    mix_words::<S>(state, shuffles, [0, 5, 10, 15], message[order[8]], message[order[9]]);
    mix_words::<S>(state, shuffles, [1, 6, 11, 12], message[order[10]], message[order[11]]);
    mix_words::<S>(state, shuffles, [2, 7, 8, 13], message[order[12]], message[order[13]]);
    mix_words::<S>(state, shuffles, [3, 4, 9, 14], message[order[14]], message[order[15]]);
}

/// The specification's function G.
#[inline(always)]
fn mix_words<S: Simd>(
    state: &mut [S::u32s; 16],
    shuffles: &ByteRotations<S>,
    [a, b, c, d]: [usize; 4],
    first: S::u32s,
    second: S::u32s,
) {
    state[a] = state[a] + first + state[b];
    state[d] = shuffles.rotate_right(state[d] ^ state[a], 2);
    state[c] += state[d];
    state[b] = rotate_right::<S>(state[b] ^ state[c], 12);
    state[a] = state[a] + second + state[b];
    state[d] = shuffles.rotate_right(state[d] ^ state[a], 1);
    state[c] += state[d];
    state[b] = rotate_right::<S>(state[b] ^ state[c], 7);
}

/// The shuffles that rotate each word by one and by two bytes, for vectors that have no rotate instruction.
struct ByteRotations<S: Simd>([S::u8s; 2]);

impl<S: Simd> ByteRotations<S> {
    /// Without `black_box`, LLVM shuffles both operands of the preceding XOR, and spills to an unaligned stack.
    #[inline(always)]
    fn new(simd: S) -> Self {
        let get_index = |index: usize, shift: usize| {
            let shift = if cfg!(target_endian = "big") { WORD_BYTES - shift } else { shift };
            (index % 16 / WORD_BYTES * WORD_BYTES + (index + shift) % WORD_BYTES) as u8
        };
        black_box(Self([
            S::u8s::from_fn(simd, |index| get_index(index, 1)),
            S::u8s::from_fn(simd, |index| get_index(index, 2)),
        ]))
    }

    #[inline(always)]
    fn rotate_right(&self, words: S::u32s, byte_count: usize) -> S::u32s {
        if S::u32s::LEN == MAX_LANE_COUNT {
            rotate_right::<S>(words, 8 * byte_count as u32)
        } else {
            words.swizzle_dyn_within_blocks(self.0[byte_count - 1])
        }
    }
}

#[inline(always)]
fn rotate_right<S: Simd>(words: S::u32s, bit_count: u32) -> S::u32s {
    (words >> bit_count) | (words << (u32::BITS - bit_count))
}

#[cfg(test)]
mod tests {
    use blake3::hazmat::{self, HasherExt, Mode};

    use super::*;

    /// Returns one level for each vector width that this processor has.
    fn list_levels() -> Vec<Level> {
        #[cfg(target_arch = "x86_64")]
        let narrower = [Level::new().as_avx2().map(Level::Avx2), Level::new().as_sse4_2().map(Level::Sse4_2)];
        #[cfg(not(target_arch = "x86_64"))]
        let narrower = [None; 0];
        [Level::new(), Level::baseline()].into_iter().chain(narrower.into_iter().flatten()).collect()
    }

    #[test]
    fn uniform_batches_match_the_blake3_crate() {
        let mut bytes = vec![0; 37 * CHUNK_LEN];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let (mut nodes, mut expected) = (Vec::new(), Vec::new());
        for (position, chunk) in bytes.chunks(CHUNK_LEN).enumerate() {
            // The indices start again within a batch, as they do at a new body.
            let index = (position as u32 + 3) % 22;
            nodes.push(Node::new_chunk(position * CHUNK_LEN, CHUNK_LEN, index, false));
            let offset = u64::from(index) * CHUNK_LEN as u64;
            expected.push(blake3::Hasher::new().set_input_offset(offset).update(chunk).finalize_non_root());
        }
        let pairs = expected.as_chunks::<2>().0.iter().enumerate();
        let (parents, expected_parents): (Vec<_>, Vec<ChainingValue>) = pairs
            .map(|(index, [left, right])| match index >= 14 {
                true => (
                    Node::new_parent(index * BLOCK_LEN, true),
                    hazmat::merge_subtrees_root(left, right, Mode::Hash).into(),
                ),
                false => (
                    Node::new_parent(index * BLOCK_LEN, false),
                    hazmat::merge_subtrees_non_root(left, right, Mode::Hash),
                ),
            })
            .unzip();
        for level in list_levels() {
            assert!(hash_nodes_at_level(level, &nodes, &mut &bytes[..]) == expected, "{level:?}");
            assert!(
                hash_nodes_at_level(level, &parents, &mut expected.as_flattened()) == expected_parents,
                "{level:?}"
            );
        }
    }

    #[test]
    fn mixed_nodes_of_every_length_match_the_blake3_crate() {
        let (mut bytes, mut nodes, mut expected) = (Vec::new(), Vec::new(), Vec::<ChainingValue>::new());
        // The stride visits every length, and gives adjacent lanes different block counts.
        for byte_count in (0..=CHUNK_LEN).map(|index| index * 331 % (CHUNK_LEN + 1)) {
            let mut input = [0; CHUNK_LEN];
            blake3::Hasher::new().update(&byte_count.to_le_bytes()).finalize_xof().fill(&mut input);
            let (chunk, children) = (&input[..byte_count], input.as_chunks().0);
            nodes.push(Node::new_chunk(bytes.len(), byte_count, 0, true));
            expected.push(blake3::hash(chunk).into());
            if byte_count > 0 {
                let index = byte_count as u32 * 4093;
                nodes.push(Node::new_chunk(bytes.len(), byte_count, index, false));
                let mut hasher = blake3::Hasher::new();
                hasher.set_input_offset(u64::from(index) * CHUNK_LEN as u64);
                expected.push(hasher.update(chunk).finalize_non_root());
            }
            bytes.extend_from_slice(chunk);
            nodes.extend([false, true].map(|is_root| Node::new_parent(bytes.len(), is_root)));
            expected.push(hazmat::merge_subtrees_non_root(&children[0], &children[1], Mode::Hash));
            expected.push(hazmat::merge_subtrees_root(&children[0], &children[1], Mode::Hash).into());
            bytes.extend_from_slice(&input[..2 * OUT_LEN]);
        }
        for level in list_levels() {
            assert!(hash_nodes_at_level(level, &nodes, &mut &bytes[..]) == expected, "{level:?}");
        }
    }
}
