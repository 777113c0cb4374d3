//! XOR of many sources in one pass over the target, compiled for each SIMD level and selected at run time.

use fearless_simd::{Level, dispatch};

/// Bytes held in registers while the sources are folded in: 4 AVX-512 or 8 AVX2 registers.
pub(crate) const BLOCK_BYTES: usize = 256;
/// Sources per pass. More concurrent streams than this defeat the hardware prefetcher.
pub(crate) const GROUP_SIZE: usize = 8;

/// XORs every source into `target`.
///
/// # Panics
/// If a source is shorter than `target`.
pub fn xor_into(target: &mut [u8], sources: &[&[u8]]) {
    sources.chunks(GROUP_SIZE).for_each(|group| xor_group(target, group, true));
}

/// Overwrites `target` with the XOR of `sources`, without reading it.
pub(crate) fn write_xor(target: &mut [u8], sources: &[&[u8]]) {
    let (first_group, rest) = sources.split_at(sources.len().min(GROUP_SIZE));
    xor_group(target, first_group, false);
    xor_into(target, rest);
}

pub(crate) fn is_zero(bytes: &[u8]) -> bool {
    bytes.chunks(BLOCK_BYTES).all(|block| block.iter().fold(0, |union, byte| union | byte) == 0)
}

#[inline(always)]
pub(crate) fn xor_block<const N: usize>(target: &mut [u8; N], source: &[u8; N]) {
    for index in 0..N {
        target[index] ^= source[index];
    }
}

fn xor_group(target: &mut [u8], sources: &[&[u8]], includes_target: bool) {
    dispatch!(Level::new(), _ => xor_group_inline(target, sources, includes_target));
}

#[inline(always)]
fn xor_group_inline(target: &mut [u8], sources: &[&[u8]], includes_target: bool) {
    let (blocks, remainder) = target.as_chunks_mut::<BLOCK_BYTES>();
    for (index, block) in blocks.iter_mut().enumerate() {
        let mut sum = if includes_target { *block } else { [0; BLOCK_BYTES] };
        for source in sources {
            xor_block(&mut sum, &source.as_chunks().0[index]);
        }
        *block = sum;
    }
    if !includes_target {
        remainder.fill(0);
    }
    for source in sources {
        let source = &source[blocks.len() * BLOCK_BYTES..][..remainder.len()];
        remainder.iter_mut().zip(source).for_each(|(byte, other)| *byte ^= other);
    }
}
