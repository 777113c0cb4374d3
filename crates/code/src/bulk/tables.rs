//! Dense rows by the Method of Four Russians, for any processor.

use crate::SymbolIndex;
use crate::xor::xor_block;
use fearless_simd::{Level, dispatch};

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

/// Dense rows as table indices.
pub(super) struct TableRows {
    /// `selectors[pass * row_count + row]` holds that row's index into each table of that pass.
    selectors: Vec<[u8; TABLE_COUNT]>,
}

impl TableRows {
    /// A row costs one lookup for each table, and a direct XOR costs one load for each neighbor.
    pub(super) const SYMBOLS_PER_XOR: usize = TABLE_BITS;

    pub(super) fn new(rows: &[&[SymbolIndex]], symbol_count: usize) -> Self {
        let mut selectors = vec![[0; TABLE_COUNT]; symbol_count.div_ceil(PASS_SYMBOL_COUNT) * rows.len()];
        for (row, symbols) in rows.iter().enumerate() {
            for symbol in symbols.iter().map(|&symbol| usize::from(symbol)) {
                let (pass, bit) = (symbol / PASS_SYMBOL_COUNT, symbol % PASS_SYMBOL_COUNT);
                selectors[pass * rows.len() + row][bit / TABLE_BITS] |= 1 << (bit % TABLE_BITS);
            }
        }
        Self { selectors }
    }

    pub(super) fn multiply(&self, sources: &[&[u8]], outputs: &mut [&mut [u8]]) {
        dispatch!(Level::new(), _ => multiply_by_tables(self, sources, outputs));
    }
}

#[inline(always)]
fn multiply_by_tables(rows: &TableRows, sources: &[&[u8]], outputs: &mut [&mut [u8]]) {
    let row_count = outputs.len();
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
        for (sum, output) in sums.iter().zip(outputs.iter_mut()) {
            copy_lane(&mut output[offset..][..width], &sum.0[..width]);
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
