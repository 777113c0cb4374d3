//! Dense rows by GFNI and AVX-512. One affine instruction applies 8 rows to 8 symbols in 8 byte columns.
//!
//! The data is the instruction's matrix operand: a quadword holds one column of 8 symbols as 8 bit planes. The
//! other operand holds one selector byte for each of 8 rows, so the result has one output byte for each row.
#![expect(unsafe_code, reason = "a kernel with target features, and the conversion of its vectors")]

use std::arch::is_x86_feature_detected;
use std::arch::x86_64::*;
use std::{array, mem};

use crate::SymbolIndex;

/// The rows, symbols and columns of one instruction.
const GROUP_SIZE: usize = 8;
/// A tile of 4 × 4 accumulators stays in registers, and its columns of 1,024 symbols in the L1 cache.
const TILE_VECTOR_COUNT: usize = 4;
const TILE_GROUP_COUNT: usize = 4;
const TILE_ROW_COUNT: usize = TILE_GROUP_COUNT * GROUP_SIZE;
const TILE_BYTES: usize = TILE_VECTOR_COUNT * GROUP_SIZE;
/// As the affine instruction's first operand, it transposes the 8 × 8 bits of each quadword.
const BIT_TRANSPOSITION: i64 = 0x0102_0408_1020_4080;

/// Proves that the processor can run the kernel.
#[derive(Clone, Copy)]
pub(super) struct Support(());

impl Support {
    pub(super) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("gfni") && is_x86_feature_detected!("avx512vbmi")).then_some(Self(()))
    }
}

/// Dense rows as selector bytes.
pub(super) struct GfniRows {
    /// By tile of rows, then by group of symbols, then by group of rows. Symbol `s` of a group is bit `7 - s`.
    selectors: Vec<[[u8; GROUP_SIZE]; TILE_GROUP_COUNT]>,
}

impl GfniRows {
    /// A row costs as much as a direct XOR of this share of the symbols.
    pub(super) const SYMBOLS_PER_XOR: usize = 64;

    pub(super) fn new(_: Support, rows: &[&[SymbolIndex]], symbol_count: usize) -> Self {
        let group_count = symbol_count.div_ceil(GROUP_SIZE);
        let mut selectors =
            vec![<[[u8; _]; _]>::default(); rows.len().div_ceil(TILE_ROW_COUNT) * group_count];
        for (row, symbols) in rows.iter().enumerate() {
            for symbol in symbols.iter().map(|&symbol| usize::from(symbol)) {
                let tile = &mut selectors[row / TILE_ROW_COUNT * group_count + symbol / GROUP_SIZE];
                tile.as_flattened_mut()[row % TILE_ROW_COUNT] |= 0x80 >> (symbol % GROUP_SIZE);
            }
        }
        Self { selectors }
    }

    pub(super) fn multiply(&self, sources: &[&[u8]], outputs: &mut [&mut [u8]]) {
        // SAFETY: `new` took a `Support`, so the processor has the features.
        unsafe { self.multiply_tiles(sources, outputs) }
    }

    #[target_feature(enable = "gfni,avx512vbmi")]
    fn multiply_tiles(&self, sources: &[&[u8]], outputs: &mut [&mut [u8]]) {
        let mut planes = Vec::with_capacity(sources.len().div_ceil(GROUP_SIZE));
        for offset in (0..sources[0].len()).step_by(TILE_BYTES) {
            planes.clear();
            planes.extend(sources.chunks(GROUP_SIZE).map(|group| load_bit_planes(group, offset)));
            for (selectors, outputs) in
                self.selectors.chunks(planes.len()).zip(outputs.chunks_mut(TILE_ROW_COUNT))
            {
                // The product hides the cache misses of its own stores.
                outputs.iter().for_each(|output| prefetch_line(output, offset));
                let mut sums = [[_mm512_setzero_si512(); TILE_VECTOR_COUNT]; TILE_GROUP_COUNT];
                for (planes, selectors) in planes.iter().zip(selectors) {
                    for (sums, &selector) in sums.iter_mut().zip(selectors) {
                        let selector = _mm512_set1_epi64(i64::from_le_bytes(selector));
                        for (sum, &plane) in sums.iter_mut().zip(planes) {
                            *sum =
                                _mm512_xor_si512(*sum, _mm512_gf2p8affine_epi64_epi8::<0>(selector, plane));
                        }
                    }
                }
                for (sums, outputs) in sums.into_iter().zip(outputs.chunks_mut(GROUP_SIZE)) {
                    store_rows(sums, outputs, offset);
                }
            }
        }
    }
}

/// Reads a tile's columns of up to 8 symbols. Missing symbols and columns are zero.
#[target_feature(enable = "gfni,avx512vbmi")]
fn load_bit_planes(group: &[&[u8]], offset: usize) -> [__m512i; TILE_VECTOR_COUNT] {
    let mut tiles = [[0; TILE_BYTES]; GROUP_SIZE];
    for (tile, source) in tiles.iter_mut().zip(group) {
        prefetch_line(source, offset + 2 * TILE_BYTES);
        match source[offset..].first_chunk() {
            Some(bytes) => *tile = *bytes,
            None => copy_last_tile(tile, &source[offset..]),
        }
    }
    array::from_fn(|vector| {
        let mut pieces = [[0; GROUP_SIZE]; GROUP_SIZE];
        pieces.iter_mut().zip(&tiles).for_each(|(piece, tile)| *piece = tile.as_chunks().0[vector]);
        let columns = transpose_bytes(convert_to_vector(pieces));
        _mm512_gf2p8affine_epi64_epi8::<0>(_mm512_set1_epi64(BIT_TRANSPOSITION), columns)
    })
}

/// Writes a tile's columns of up to 8 rows.
#[inline]
#[target_feature(enable = "avx512vbmi")]
fn store_rows(sums: [__m512i; TILE_VECTOR_COUNT], outputs: &mut [&mut [u8]], offset: usize) {
    let vectors = sums.map(|sum| convert_to_bytes(transpose_bytes(sum)));
    for (row, output) in outputs.iter_mut().enumerate() {
        let (tile, output) = (vectors.each_ref().map(|vector| vector[row]), &mut output[offset..]);
        match output.first_chunk_mut::<TILE_BYTES>() {
            Some(bytes) => bytes.copy_from_slice(tile.as_flattened()),
            None => copy_last_tile(output, tile.as_flattened()),
        }
    }
}

/// If this were inlined, the copy of a whole tile would be merged with it into one call to `memcpy`.
#[cold]
#[inline(never)]
fn copy_last_tile(target: &mut [u8], source: &[u8]) {
    let width = target.len().min(source.len());
    target[..width].copy_from_slice(&source[..width]);
}

#[target_feature(enable = "sse")]
fn prefetch_line(bytes: &[u8], offset: usize) {
    _mm_prefetch::<_MM_HINT_T1>(bytes.as_ptr().wrapping_add(offset).cast());
}

#[inline]
#[target_feature(enable = "avx512vbmi")]
fn transpose_bytes(vector: __m512i) -> __m512i {
    let indices = array::from_fn(|row| array::from_fn(|column| (column * GROUP_SIZE + row) as u8));
    _mm512_permutexvar_epi8(convert_to_vector(indices), vector)
}

#[inline(always)]
fn convert_to_vector(bytes: [[u8; GROUP_SIZE]; GROUP_SIZE]) -> __m512i {
    // SAFETY: both types are 64 bytes with no invalid value.
    unsafe { mem::transmute(bytes) }
}

#[inline(always)]
fn convert_to_bytes(vector: __m512i) -> [[u8; GROUP_SIZE]; GROUP_SIZE] {
    // SAFETY: both types are 64 bytes with no invalid value.
    unsafe { mem::transmute(vector) }
}
