//! Multiplies a GF(2) matrix by the symbols of an epoch, in column stripes that stay in cache. The constants are
//! measured in `journal/encoder.md` and `journal/manifest-format.md`.

#[cfg(target_arch = "x86_64")]
mod gfni;
mod tables;

use std::ops::Range;

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
#[cfg(feature = "parallel")]
use rayon::prelude::*;

#[cfg(target_arch = "x86_64")]
use self::gfni::GfniRows;
use self::tables::TableRows;
use crate::xor::write_xor;
use crate::{Buffer, BufferPool, SymbolIndex};

/// Bytes of each symbol in one unit of work of [`encode_striped`].
const ENCODE_STRIPE_BYTES: usize = 4096;
/// The same for [`hash_striped`]: a BLAKE3 subtree with one chunk for each lane of AVX-512.
const HASH_STRIPE_BYTES: usize = 16 * blake3::CHUNK_LEN;
/// Added to the distance of rows in a scratch buffer, so that their columns fall into different cache sets.
const ROW_PADDING_BYTES: usize = 64;

/// The rows that cost less by a matrix kernel than by one XOR for each neighbor.
enum DenseRows {
    #[cfg(target_arch = "x86_64")]
    Gfni(GfniRows),
    Tables(TableRows),
}

struct Matrix<'a> {
    rows: &'a [&'a [SymbolIndex]],
    /// A row with more neighbors is dense.
    max_sparse_degree: usize,
    dense_rows: DenseRows,
    dense_count: usize,
}

impl<'a> Matrix<'a> {
    fn new(rows: &'a [&'a [SymbolIndex]], symbol_count: usize) -> Self {
        let create_matrix = |symbols_per_xor: usize, create_rows: &dyn Fn(&[&[SymbolIndex]]) -> DenseRows| {
            let max_sparse_degree = symbol_count / symbols_per_xor;
            let dense = Vec::from_iter(rows.iter().copied().filter(|row| row.len() > max_sparse_degree));
            Self { rows, max_sparse_degree, dense_rows: create_rows(&dense), dense_count: dense.len() }
        };
        #[cfg(target_arch = "x86_64")]
        if let Some(support) = gfni::Support::detect() {
            let create_rows = |dense: &[&[_]]| DenseRows::Gfni(GfniRows::new(support, dense, symbol_count));
            return create_matrix(GfniRows::SYMBOLS_PER_XOR, &create_rows);
        }
        create_matrix(TableRows::SYMBOLS_PER_XOR, &|dense| {
            DenseRows::Tables(TableRows::new(dense, symbol_count))
        })
    }

    fn is_dense(&self, row: &[SymbolIndex]) -> bool {
        row.len() > self.max_sparse_degree
    }

    /// `outputs` has one entry for each dense row.
    fn multiply_dense_rows(&self, sources: &[&[u8]], outputs: &mut [&mut [u8]]) {
        match &self.dense_rows {
            _ if outputs.is_empty() => {}
            #[cfg(target_arch = "x86_64")]
            DenseRows::Gfni(rows) => rows.multiply(sources, outputs),
            DenseRows::Tables(rows) => rows.multiply(sources, outputs),
        }
    }
}

fn slice_stripe<'a>(sources: &[&'a [u8]], offset: usize, max_bytes: usize) -> Vec<&'a [u8]> {
    sources.iter().map(|source| &source[offset..source.len().min(offset + max_bytes)]).collect()
}

fn write_sparse_row(output: &mut [u8], sources: &[&[u8]], row: &[SymbolIndex]) {
    let neighbors: smallvec::SmallVec<[&[u8]; 32]> =
        row.iter().map(|&symbol| sources[usize::from(symbol)]).collect();
    write_xor(output, &neighbors);
}

/// Sets `outputs[i]` to the XOR of the `sources` that `rows[i]` lists. All buffers have one length.
pub(crate) fn encode_striped(sources: &[&[u8]], rows: &[&[SymbolIndex]], outputs: &mut [Buffer]) {
    let matrix = Matrix::new(rows, sources.len());
    let mut stripes: Vec<Vec<&mut [u8]>> =
        sources[0].chunks(ENCODE_STRIPE_BYTES).map(|_| Vec::new()).collect();
    for output in outputs {
        stripes
            .iter_mut()
            .zip(output.chunks_mut(ENCODE_STRIPE_BYTES))
            .for_each(|(stripe, chunk)| stripe.push(chunk));
    }
    #[cfg(feature = "parallel")]
    crate::prepare_thread_pool();
    #[cfg(feature = "parallel")]
    let stripes = stripes.into_par_iter();
    #[cfg(not(feature = "parallel"))]
    let stripes = stripes.into_iter();
    stripes.enumerate().for_each(|(stripe_index, outputs)| {
        let sources = slice_stripe(sources, stripe_index * ENCODE_STRIPE_BYTES, ENCODE_STRIPE_BYTES);
        let mut dense_outputs = Vec::new();
        for (output, row) in outputs.into_iter().zip(rows) {
            match matrix.is_dense(row) {
                true => dense_outputs.push(output),
                false => write_sparse_row(output, &sources, row),
            }
        }
        matrix.multiply_dense_rows(&sources, &mut dense_outputs);
    });
}

/// Returns the BLAKE3 hash of each output of [`encode_striped`], without ever holding a whole one.
pub(crate) fn hash_striped(sources: &[&[u8]], rows: &[&[SymbolIndex]], pool: &BufferPool) -> Vec<[u8; 32]> {
    let (matrix, symbol_bytes) = (Matrix::new(rows, sources.len()), sources[0].len());
    let stripe_indices = 0..symbol_bytes.div_ceil(HASH_STRIPE_BYTES);
    #[cfg(feature = "parallel")]
    crate::prepare_thread_pool();
    #[cfg(feature = "parallel")]
    let stripe_indices = stripe_indices.into_par_iter();
    let hash_stripe = |index| {
        let offset = index * HASH_STRIPE_BYTES;
        hash_stripe(&matrix, &slice_stripe(sources, offset, HASH_STRIPE_BYTES), offset, symbol_bytes, pool)
    };
    let stripes: Vec<Vec<ChainingValue>> = stripe_indices.map(hash_stripe).collect();
    let mut subtrees = SubtreeStack::default();
    stripes.into_iter().for_each(|values| subtrees.push_stripe(values));
    subtrees.finish()
}

/// Like [`hash_striped`] on one thread, for a caller that holds only one stripe of the sources at a time.
pub(crate) struct StripeHasher<'a> {
    matrix: Matrix<'a>,
    symbol_bytes: usize,
    /// A power of two, so that each stripe is a BLAKE3 subtree.
    stripe_bytes: usize,
    subtrees: SubtreeStack,
}

impl<'a> StripeHasher<'a> {
    /// One stripe of the sources and of the dense rows takes at most `max_bytes`, unless it is one BLAKE3 chunk wide.
    pub(crate) fn new(
        rows: &'a [&'a [SymbolIndex]],
        symbol_count: usize,
        symbol_bytes: usize,
        max_bytes: usize,
    ) -> Self {
        let matrix = Matrix::new(rows, symbol_count);
        let row_bytes =
            (max_bytes / (symbol_count + matrix.dense_count + 1)).saturating_sub(ROW_PADDING_BYTES);
        let stripe_bytes = 1 << row_bytes.clamp(blake3::CHUNK_LEN, HASH_STRIPE_BYTES).ilog2();
        Self { matrix, symbol_bytes, stripe_bytes, subtrees: SubtreeStack::default() }
    }

    /// The distance that the sources of a stripe should have in one buffer.
    pub(crate) fn get_row_stride(&self) -> usize {
        self.stripe_bytes + ROW_PADDING_BYTES
    }

    /// The bytes of each source that [`Self::add_stripe`] takes next, or `None` after the last stripe.
    pub(crate) fn get_next_columns(&self) -> Option<Range<usize>> {
        let start = self.subtrees.stripe_count * self.stripe_bytes;
        (start < self.symbol_bytes).then(|| start..self.symbol_bytes.min(start + self.stripe_bytes))
    }

    pub(crate) fn add_stripe(&mut self, sources: &[&[u8]], pool: &BufferPool) {
        let offset = self.subtrees.stripe_count * self.stripe_bytes;
        self.subtrees.push_stripe(hash_stripe(&self.matrix, sources, offset, self.symbol_bytes, pool));
    }

    pub(crate) fn finish(self) -> Vec<[u8; 32]> {
        self.subtrees.finish()
    }
}

/// Returns the chaining value of each row in the stripe `sources` at `offset`, or its hash if there is no other stripe.
fn hash_stripe(
    matrix: &Matrix,
    sources: &[&[u8]],
    offset: usize,
    symbol_bytes: usize,
    pool: &BufferPool,
) -> Vec<ChainingValue> {
    let width = sources[0].len();
    let (is_root, stride) =
        (width == symbol_bytes, width.next_multiple_of(blake3::CHUNK_LEN) + ROW_PADDING_BYTES);
    let mut scratch = pool.take((matrix.dense_count + 1) * stride);
    let mut outputs: Vec<&mut [u8]> = scratch.chunks_mut(stride).map(|output| &mut output[..width]).collect();
    let sparse_output = outputs.pop().expect("`scratch` has one more row than the dense ones");
    matrix.multiply_dense_rows(sources, &mut outputs);
    let hash_bytes = |bytes: &[u8]| match is_root {
        true => blake3::hash(bytes).into(),
        false => blake3::Hasher::new().set_input_offset(offset as u64).update(bytes).finalize_non_root(),
    };
    let mut values = vec![ChainingValue::default(); matrix.rows.len()];
    let (dense_indices, mut sparse_indices): (Vec<_>, Vec<_>) =
        (0..values.len()).partition(|&index| matrix.is_dense(matrix.rows[index]));
    dense_indices.into_iter().zip(outputs).for_each(|(index, output)| values[index] = hash_bytes(output));
    // Rows that share their first neighbor read it from memory once.
    sparse_indices.sort_unstable_by_key(|&index| matrix.rows[index].first());
    for index in sparse_indices {
        write_sparse_row(sparse_output, sources, matrix.rows[index]);
        values[index] = hash_bytes(sparse_output);
    }
    values
}

/// The BLAKE3 subtrees over the stripes so far, largest first, each with one chaining value for each row.
#[derive(Default)]
struct SubtreeStack {
    subtrees: Vec<Vec<ChainingValue>>,
    stripe_count: usize,
}

impl SubtreeStack {
    /// Two subtrees are merged only when a further stripe shows that their parent is not the root.
    fn push_stripe(&mut self, values: Vec<ChainingValue>) {
        while self.subtrees.len() > self.stripe_count.count_ones() as usize {
            self.merge_last_subtrees(hazmat::merge_subtrees_non_root);
        }
        self.subtrees.push(values);
        self.stripe_count += 1;
    }

    fn merge_last_subtrees(&mut self, merge: fn(&ChainingValue, &ChainingValue, Mode) -> ChainingValue) {
        let [.., left, right] = &mut self.subtrees[..] else { unreachable!("a merge has two subtrees") };
        left.iter_mut().zip(right).for_each(|(left, right)| *left = merge(left, right, Mode::Hash));
        self.subtrees.pop();
    }

    /// Returns the hash of each row. A sole stripe has the hashes already.
    fn finish(mut self) -> Vec<[u8; 32]> {
        while self.subtrees.len() > 2 {
            self.merge_last_subtrees(hazmat::merge_subtrees_non_root);
        }
        if self.subtrees.len() == 2 {
            self.merge_last_subtrees(|left, right, mode| {
                hazmat::merge_subtrees_root(left, right, mode).into()
            });
        }
        self.subtrees.pop().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::{Rng, RngExt, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(24))]

        /// The tables are checked directly, since a processor with GFNI uses them nowhere else.
        #[test]
        fn hashes_and_tables_match_the_direct_xor(
            symbol_count in 1..80_u16,
            symbol_bytes in prop_oneof![1..100_000_usize, Just(HASH_STRIPE_BYTES), Just(2 * HASH_STRIPE_BYTES + 1)],
            row_count in 1..70_usize,
            seed: u64,
        ) {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
            let mut bytes = vec![0; usize::from(symbol_count) * symbol_bytes];
            rng.fill_bytes(&mut bytes);
            let sources = Vec::from_iter(bytes.chunks(symbol_bytes));
            let mut draw_row = |_| {
                let density = rng.random::<f64>().powi(3);
                Vec::from_iter((0..symbol_count).filter(|_| rng.random_bool(density)))
            };
            let rows = Vec::from_iter((0..row_count).map(&mut draw_row));
            let rows = Vec::from_iter(rows.iter().map(Vec::as_slice));
            let mut expected = vec![vec![0; symbol_bytes]; row_count];
            expected.iter_mut().zip(&rows).for_each(|(output, row)| write_sparse_row(output, &sources, row));

            let expected_hashes = Vec::from_iter(expected.iter().map(|output| *blake3::hash(output).as_bytes()));
            prop_assert!(hash_striped(&sources, &rows, &BufferPool::new()) == expected_hashes);
            let mut outputs = vec![vec![0xff; symbol_bytes]; row_count];
            TableRows::new(&rows, sources.len())
                .multiply(&sources, &mut Vec::from_iter(outputs.iter_mut().map(Vec::as_mut_slice)));
            prop_assert!(outputs == expected);
        }
    }
}
