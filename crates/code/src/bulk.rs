//! Multiplies a GF(2) matrix by the symbols of an epoch, in column stripes that stay in cache. Dense rows
//! use the Method of Four Russians. The constants are measured in `journal/encoder.md`.

use crate::xor::{write_xor, xor_block};
use crate::{Buffer, SymbolIndex};
use multiversion::multiversion;
#[cfg(feature = "parallel")]
use rayon::prelude::*;

/// Bytes of each symbol in one unit of work.
const STRIPE_BYTES: usize = 4096;
/// Bytes of each table entry.
const LANE_BYTES: usize = 128;
/// Symbols per table, which holds the XOR of each of their subsets.
const TABLE_BITS: usize = 6;
const TABLE_SIZE: usize = 1 << TABLE_BITS;
/// Tables applied per pass over the accumulators; together they fit the L1 cache.
const TABLE_COUNT: usize = 4;
const PASS_SYMBOL_COUNT: usize = TABLE_BITS * TABLE_COUNT;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Lane([u8; LANE_BYTES]);

const ZERO_LANE: Lane = Lane([0; LANE_BYTES]);

/// The dense rows of the matrix, as table indices.
struct DenseRows {
    row_indices: Vec<usize>,
    /// `selectors[pass * row_indices.len() + row]` holds that row's index into each table of that pass.
    selectors: Vec<[u8; TABLE_COUNT]>,
}

impl DenseRows {
    fn new(rows: &[&[SymbolIndex]], row_indices: Vec<usize>, symbol_count: usize) -> Self {
        let mut selectors =
            vec![[0; TABLE_COUNT]; symbol_count.div_ceil(PASS_SYMBOL_COUNT) * row_indices.len()];
        for (row, &row_index) in row_indices.iter().enumerate() {
            for symbol in rows[row_index].iter().map(|&symbol| usize::from(symbol)) {
                let (pass, bit) = (symbol / PASS_SYMBOL_COUNT, symbol % PASS_SYMBOL_COUNT);
                selectors[pass * row_indices.len() + row][bit / TABLE_BITS] |= 1 << (bit % TABLE_BITS);
            }
        }
        Self { row_indices, selectors }
    }
}

/// Sets `outputs[i]` to the XOR of the `sources` that `rows[i]` lists. All buffers have one length.
pub(crate) fn encode_striped(sources: &[&[u8]], rows: &[&[SymbolIndex]], outputs: &mut [Buffer]) {
    // A row costs one lookup per table, or one XOR per neighbor.
    let (dense_indices, sparse_indices): (Vec<usize>, Vec<usize>) =
        (0..rows.len()).partition(|&index| rows[index].len() > sources.len() / TABLE_BITS);
    let dense_rows = DenseRows::new(rows, dense_indices, sources.len());

    let mut stripes: Vec<Vec<&mut [u8]>> = sources[0].chunks(STRIPE_BYTES).map(|_| Vec::new()).collect();
    for output in outputs {
        stripes
            .iter_mut()
            .zip(output.chunks_mut(STRIPE_BYTES))
            .for_each(|(stripe, chunk)| stripe.push(chunk));
    }
    #[cfg(feature = "parallel")]
    let stripes = stripes.into_par_iter();
    #[cfg(not(feature = "parallel"))]
    let stripes = stripes.into_iter();
    stripes.enumerate().for_each(|(stripe_index, mut outputs)| {
        let width = outputs[0].len();
        let sources: Vec<&[u8]> =
            sources.iter().map(|source| &source[stripe_index * STRIPE_BYTES..][..width]).collect();
        let mut neighbors = Vec::new();
        for &index in &sparse_indices {
            neighbors.clear();
            neighbors.extend(rows[index].iter().map(|&symbol| sources[usize::from(symbol)]));
            write_xor(outputs[index], &neighbors);
        }
        if !dense_rows.row_indices.is_empty() {
            encode_dense_stripe(&sources, &dense_rows, &mut outputs);
        }
    });
}

#[multiversion(targets("x86_64+avx512f+avx512bw", "x86_64+avx2"))]
fn encode_dense_stripe(sources: &[&[u8]], rows: &DenseRows, outputs: &mut [&mut [u8]]) {
    let row_count = rows.row_indices.len();
    let mut tables = Box::new([[ZERO_LANE; TABLE_SIZE]; TABLE_COUNT]);
    let mut lanes = vec![ZERO_LANE; sources.len()];
    let mut sums = vec![ZERO_LANE; row_count];
    for offset in (0..sources[0].len()).step_by(LANE_BYTES) {
        let width = LANE_BYTES.min(sources[0].len() - offset);
        for (lane, source) in lanes.iter_mut().zip(sources) {
            copy_lane(&mut lane.0[..width], &source[offset..][..width]);
        }
        sums.fill(ZERO_LANE);
        for (pass_lanes, selectors) in lanes.chunks(PASS_SYMBOL_COUNT).zip(rows.selectors.chunks(row_count)) {
            for (table, table_lanes) in tables.iter_mut().zip(pass_lanes.chunks(TABLE_BITS)) {
                fill_table(table, table_lanes);
            }
            for (sum, selector) in sums.iter_mut().zip(selectors) {
                let mut value = sum.0;
                for table_index in 0..TABLE_COUNT {
                    xor_block(
                        &mut value,
                        &tables[table_index][usize::from(selector[table_index]) % TABLE_SIZE].0,
                    );
                }
                sum.0 = value;
            }
        }
        for (sum, &row_index) in sums.iter().zip(&rows.row_indices) {
            copy_lane(&mut outputs[row_index][offset..][..width], &sum.0[..width]);
        }
    }
}

/// Entry 0 stays zero, so the unused tables of the last pass contribute nothing.
#[inline(always)]
fn fill_table(table: &mut [Lane; TABLE_SIZE], lanes: &[Lane]) {
    for (bit, &lane) in lanes.iter().enumerate() {
        let (lower, upper) = table.split_at_mut(1 << bit);
        for (entry, base) in upper.iter_mut().zip(lower) {
            let mut value = base.0;
            xor_block(&mut value, &lane.0);
            entry.0 = value;
        }
    }
}

/// A full lane is copied with vector moves instead of a call to `memcpy`.
#[inline(always)]
fn copy_lane(target: &mut [u8], source: &[u8]) {
    match (target.first_chunk_mut::<LANE_BYTES>(), source.first_chunk()) {
        (Some(target), Some(source)) => *target = *source,
        _ => target.copy_from_slice(source),
    }
}
