//! Computes `[s]B − [k]A` for eight signatures at once, from tables of affine points. `curve25519-dalek` exports neither
//! coordinates nor vector additions. The formulas are those of RFC 8032, section 5.1, and are complete.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::array;
use std::sync::OnceLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::field::{Elements, LANE_COUNT, Limbs, decode_limbs, encode_limbs};
use super::{ROW_COUNT, Table, iter_digits};

const ZERO: Limbs = [0; 5];
const ONE: Limbs = [1, 0, 0, 0, 0];
/// The curve's constant, −121665/121666.
const D: Limbs = [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
const SQRT_MINUS_ONE: Limbs =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

static BASE_TABLE: OnceLock<LaneTable> = OnceLock::new();

/// `y + x`, `y − x` and `2dxy` of a point, in two cache lines.
#[derive(Debug)]
#[repr(align(64))]
struct Entry([Limbs; 3]);

static IDENTITY: Entry = Entry([ONE, ONE, ZERO]);

/// The points of a [`Table`], row by row. It exists only if the CPU has AVX-512 IFMA.
#[derive(Debug)]
pub(super) struct LaneTable(Vec<Entry>);

/// The table of `−A`, `k` and `s` of a signature.
pub(super) type Operands<'a> = (&'a LaneTable, Scalar, Scalar);

impl LaneTable {
    /// Returns `None` if the CPU lacks the instructions.
    pub(super) fn new<const MAX_DIGIT: usize>(table: &Table<MAX_DIGIT>) -> Option<Self> {
        // SAFETY: the CPU has the function's target feature.
        is_x86_feature_detected!("avx512ifma").then(|| unsafe { convert_points(table.0.as_flattened()) })
    }

    fn get_entry(&self, row: usize, digit: i16) -> &Entry {
        let index = usize::from(digit.unsigned_abs()).checked_sub(1);
        index.map_or(&IDENTITY, |index| &self.0[row * (self.0.len() / ROW_COUNT) + index])
    }
}

/// Returns the encoding of `[s]B − [k]A` for each of `signatures`.
pub(super) fn compute_commitments(signatures: &[Operands]) -> Vec<[u8; 32]> {
    if signatures.is_empty() {
        return Vec::new();
    }
    // SAFETY: a `LaneTable` exists, so the CPU has the target feature of both functions.
    let mut encodings = unsafe {
        encode_points(&Vec::from_iter(signatures.chunks(LANE_COUNT).map(|chunk| compute_chunk(chunk))))
    };
    encodings.truncate(signatures.len());
    encodings
}

fn build_mask(is_set: impl Fn(usize) -> bool) -> u8 {
    (0..LANE_COUNT).map(|lane| u8::from(is_set(lane)) << lane).sum()
}

/// Recovers the coordinates from the encodings of `points`, whose count is a multiple of 8.
#[target_feature(enable = "avx512ifma")]
fn convert_points(points: &[EdwardsPoint]) -> LaneTable {
    let (one, d, mut entries) =
        (Elements::broadcast(ONE), Elements::broadcast(D), Vec::with_capacity(points.len()));
    for encodings in EdwardsPoint::compress_batch_alloc(points).as_chunks::<LANE_COUNT>().0 {
        let y = Elements::from_lanes(encodings.map(|encoding| decode_limbs(&encoding.0)).each_ref());
        // x² is u/v, so x is u(uv)^((p − 5)/8), or that times the square root of −1.
        let (u, v) = (y.multiply(y).subtract(one), y.multiply(y).multiply(d).add(one));
        let x = u.multiply(v).raise_to_root_exponent().multiply(u);
        let errors = x.multiply(x).multiply(v).subtract(u).to_lanes().map(encode_limbs);
        let x = x.blend(
            build_mask(|lane| errors[lane] != [0; 32]),
            x.multiply(Elements::broadcast(SQRT_MINUS_ONE)),
        );
        let signs = x.to_lanes().map(|limbs| encode_limbs(limbs)[0] & 1);
        let mask = build_mask(|lane| signs[lane] != encodings[lane].0[31] >> 7);
        let x = x.blend(mask, Elements::broadcast(ZERO).subtract(x));
        let columns =
            [y.add(x), y.subtract(x), x.multiply(y).multiply(d.add(d))].map(|column| column.to_lanes());
        entries.extend((0..LANE_COUNT).map(|lane| Entry(columns.map(|column| column[lane]))));
    }
    LaneTable(entries)
}

/// Eight points in extended coordinates.
struct Points {
    x: Elements,
    y: Elements,
    z: Elements,
    t: Elements,
}

/// An entry for each lane, and the mask of those to subtract.
type Terms<'a> = ([&'a Entry; LANE_COUNT], u8);

impl Points {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn from_factors([e, f, g, h]: [Elements; 4]) -> Self {
        Self { x: e.multiply(f), y: g.multiply(h), z: f.multiply(g), t: e.multiply(h) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_terms(&self, (entries, mask): Terms) -> Self {
        let load_column = |index: usize| Elements::from_lanes(entries.map(|entry| &entry.0[index]));
        // Negation swaps `y + x` with `y − x`, and negates `c`.
        let (sum, difference) = (load_column(0), load_column(1));
        let a = self.y.subtract(self.x).multiply(difference.blend(mask, sum));
        let b = self.y.add(self.x).multiply(sum.blend(mask, difference));
        let (c, d) = (self.t.multiply(load_column(2)), self.z.add(self.z));
        let (f, g) = (d.subtract(c), d.add(c));
        Self::from_factors([b.subtract(a), f.blend(mask, g), g.blend(mask, f), b.add(a)])
    }

    #[target_feature(enable = "avx512ifma")]
    fn double(&self) -> Self {
        let [a, b, c, sum] =
            [self.x, self.y, self.z, self.x.add(self.y)].map(|value| value.square_repeatedly(1));
        let (g, h) = (a.subtract(b), a.add(b));
        Self::from_factors([h.subtract(sum), c.add(c).add(g), g, h])
    }
}

/// The lanes beyond the non-empty `signatures` repeat them.
#[target_feature(enable = "avx512ifma")]
fn compute_chunk(signatures: &[Operands]) -> Points {
    let base_table = BASE_TABLE
        .get_or_init(|| convert_points(Table::<128>::new(ED25519_BASEPOINT_POINT).0.as_flattened()));
    // The high 4 bits of each byte of `k`, which share a row with the low ones; then those; then the bytes of `s`.
    let mut steps: [Terms; 3 * ROW_COUNT] = [([&IDENTITY; LANE_COUNT], 0); _];
    for (lane, (table, k, s)) in signatures.iter().cycle().take(LANE_COUNT).enumerate() {
        let mut set_term = |step: usize, table, digit: i16| {
            steps[step].0[lane] = LaneTable::get_entry(table, step % ROW_COUNT, digit);
            steps[step].1 |= u8::from(digit < 0) << lane;
        };
        for (index, digit) in iter_digits(k, 4).enumerate() {
            set_term((1 - index % 2) * ROW_COUNT + index / 2, *table, digit);
        }
        iter_digits(s, 8)
            .enumerate()
            .for_each(|(row, digit)| set_term(2 * ROW_COUNT + row, base_table, digit));
    }
    let (zero, one) = (Elements::broadcast(ZERO), Elements::broadcast(ONE));
    let mut sum = Points { x: zero, y: one, z: one, t: zero };
    for (step, &terms) in steps.iter().enumerate() {
        // The tables of a validator set exceed the cache.
        for entry in steps.get(step + 2).iter().flat_map(|terms| terms.0) {
            _mm_prefetch::<_MM_HINT_T0>(entry.0[0].as_ptr().cast());
            _mm_prefetch::<_MM_HINT_T0>(entry.0[2].as_ptr().cast());
        }
        if step == ROW_COUNT {
            sum = sum.double().double().double().double();
        }
        sum = sum.add_terms(terms);
    }
    sum
}

/// One field inversion, of the product of their `z`, serves all `chunks`. No `z` is zero, since the formulas are complete.
#[target_feature(enable = "avx512ifma")]
fn encode_points(chunks: &[Points]) -> Vec<[u8; 32]> {
    let (mut product, mut prefix_products) = (Elements::broadcast(ONE), Vec::with_capacity(chunks.len()));
    for points in chunks {
        prefix_products.push(product);
        product = product.multiply(points.z);
    }
    let (mut product_inverse, mut encodings) = (product.invert(), vec![[[0; 32]; LANE_COUNT]; chunks.len()]);
    for (index, points) in chunks.iter().enumerate().rev() {
        let inverse = product_inverse.multiply(prefix_products[index]);
        product_inverse = product_inverse.multiply(points.z);
        let [x, y] = [points.x, points.y].map(|value| value.multiply(inverse).to_lanes().map(encode_limbs));
        encodings[index] = array::from_fn(|lane| {
            let mut encoding = y[lane];
            encoding[31] |= x[lane][0] << 7;
            encoding
        });
    }
    encodings.into_flattened()
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn commitments_are_those_of_curve25519_dalek(seeds: [[u8; 32]; 9], torsion in 0..8usize) {
            let scalars = [&seeds.map(Scalar::from_bytes_mod_order)[..], &[Scalar::ZERO, Scalar::ZERO, Scalar::ONE, -Scalar::ONE]].concat();
            let points = [0, 1].map(|index| EdwardsPoint::mul_base(&scalars[index]) + EIGHT_TORSION[torsion * index]);
            let [Some(first), Some(second)] = points.map(|point| LaneTable::new(&Table::<8>::new(point))) else { return Ok(()) };
            let (mut signatures, mut expected) = (Vec::new(), Vec::new());
            for (index, &[k, s]) in scalars.array_windows().enumerate() {
                signatures.push(([&first, &second][index % 2], k, s));
                expected.push(EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &points[index % 2], &s).compress().0);
            }
            prop_assert_eq!(compute_commitments(&signatures), expected);
        }
    }
}
