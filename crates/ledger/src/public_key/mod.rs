//! Ed25519 verification for keys that sign many blocks, with the verdicts of `ed25519_dalek`'s `verify`.
//!
//! Both compute `[s]B − [k]A` exactly, and compare its encoding with `R`. Tables of the multiples of `B` and of each `A`
//! replace the 253 doublings. Batch verification would be as fast, but accepts signatures that released nodes refuse.
//! With AVX-512 IFMA, eight signatures share each instruction. `journal/signatures.md` has the measurements.

#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "calls functions that need AVX-512 IFMA")]
mod lanes;

use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::VerifyingKey;
use sha2::{Digest, Sha512};

/// A table costs about two signatures. A key with few uses is not worth its memory.
const USES_BEFORE_TABLE: usize = 16;
/// The tables of a process, 40 KiB each.
const MAX_TABLE_COUNT: usize = 192;
const ROW_COUNT: usize = 32;

static TABLE_COUNT: AtomicUsize = AtomicUsize::new(0);
/// 640 KiB, for digits of 8 bits.
static BASE_TABLE: LazyLock<Table<128>> = LazyLock::new(|| Table::new(ED25519_BASEPOINT_POINT));

/// Row `i` has 1 to `MAX_DIGIT` times `256^i` times a point.
#[derive(Debug)]
struct Table<const MAX_DIGIT: usize>(Vec<[EdwardsPoint; MAX_DIGIT]>);

impl<const MAX_DIGIT: usize> Table<MAX_DIGIT> {
    fn new(point: EdwardsPoint) -> Self {
        let build_row = |point: EdwardsPoint| {
            let mut sum = EdwardsPoint::default();
            std::array::from_fn(|_| {
                sum += point;
                sum
            })
        };
        let points = std::iter::successors(Some(point), |point| Some(shift_point(*point, 8)));
        Self(points.take(ROW_COUNT).map(build_row).collect())
    }

    /// Adds the point times the sum of `digits[i] × 256^i` to `sum`.
    fn add_multiple(&self, sum: &mut EdwardsPoint, mut digits: impl Iterator<Item = i16>) {
        let digits: [i16; ROW_COUNT] = std::array::from_fn(|_| digits.next().expect("each row has a digit"));
        // The tables of a validator set exceed the cache. Copying the terms first overlaps their misses.
        let terms: [_; ROW_COUNT] = black_box(std::array::from_fn(|index| {
            self.0[index][usize::from(digits[index].unsigned_abs()).saturating_sub(1)]
        }));
        for (term, digit) in terms.iter().zip(digits) {
            match digit {
                0 => {}
                1.. => *sum += term,
                _ => *sum -= term,
            }
        }
    }
}

fn shift_point(point: EdwardsPoint, bit_count: usize) -> EdwardsPoint {
    (0..bit_count).fold(point, |point, _| point + point)
}

/// Returns the signed digits of `scalar` in the base `2^bit_count`, lowest first. It is below 2^253, so no carry remains.
fn iter_digits(scalar: &Scalar, bit_count: usize) -> impl Iterator<Item = i16> + Clone {
    let base = 1 << bit_count;
    (0..256).step_by(bit_count).scan(0, move |carry, bit_index| {
        let digit = (i16::from(scalar[bit_index / 8]) >> (bit_index % 8)) % base + *carry;
        *carry = i16::from(digit >= base / 2);
        Some(digit - *carry * base)
    })
}

/// The multiples of a key, in the form that is fastest on this CPU.
#[derive(Debug)]
enum KeyTable {
    Points(Table<8>),
    #[cfg(target_arch = "x86_64")]
    Lanes(lanes::LaneTable),
}

impl KeyTable {
    fn new(point: EdwardsPoint) -> Self {
        let table = Table::new(point);
        #[cfg(target_arch = "x86_64")]
        if let Some(table) = lanes::LaneTable::new(&table) {
            return Self::Lanes(table);
        }
        Self::Points(table)
    }
}

/// A key that is not of small order.
#[derive(Debug)]
pub(crate) struct PublicKey {
    bytes: [u8; 32],
    /// `−A`.
    negated_point: EdwardsPoint,
    use_count: AtomicUsize,
    table: OnceLock<Option<KeyTable>>,
}

impl Drop for PublicKey {
    fn drop(&mut self) {
        if let Some(Some(_)) = self.table.get() {
            TABLE_COUNT.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

impl PublicKey {
    pub(crate) fn parse(bytes: &[u8; 32]) -> Option<Self> {
        // Anyone can forge signatures for a weak (small-order) key.
        let key = VerifyingKey::from_bytes(bytes).ok().filter(|key| !key.is_weak())?;
        Some(Self {
            bytes: *bytes,
            negated_point: -key.to_edwards(),
            use_count: 0.into(),
            table: OnceLock::new(),
        })
    }

    pub(crate) fn as_bytes(&self) -> &[u8; 32] {
        &self.bytes
    }

    fn get_table(&self) -> Option<&KeyTable> {
        if self.table.get().is_none() && self.use_count.fetch_add(1, Ordering::Relaxed) < USES_BEFORE_TABLE {
            return None;
        }
        let reserve_table = |count| (count < MAX_TABLE_COUNT).then_some(count + 1);
        let build_table = || {
            let reservation = TABLE_COUNT.fetch_update(Ordering::Relaxed, Ordering::Relaxed, reserve_table);
            reservation.ok().map(|_| KeyTable::new(self.negated_point))
        };
        self.table.get_or_init(build_table).as_ref()
    }

    /// Returns `k` and `s` of `signature`, or `None` if `s` is not reduced.
    fn compute_scalars(&self, message: &[u8], signature: &[u8; 64]) -> Option<(Scalar, Scalar)> {
        let s = Scalar::from_canonical_bytes(*signature.last_chunk()?).into_option()?;
        let hash =
            Sha512::new().chain_update(&signature[..32]).chain_update(self.bytes).chain_update(message);
        Some((Scalar::from_bytes_mod_order_wide(&hash.finalize().into()), s))
    }

    /// Returns the `R` with which `signature` would be valid, or `None` if its `s` is not reduced.
    fn compute_commitment(&self, message: &[u8], signature: &[u8; 64]) -> Option<EdwardsPoint> {
        let (k, s) = self.compute_scalars(message, signature)?;
        let Some(KeyTable::Points(table)) = self.get_table() else {
            return Some(EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &self.negated_point, &s));
        };
        // The high and the low 4 bits of each byte share a row.
        let (mut sum, digits) = (EdwardsPoint::default(), iter_digits(&k, 4));
        table.add_multiple(&mut sum, digits.clone().skip(1).step_by(2));
        sum = shift_point(sum, 4);
        table.add_multiple(&mut sum, digits.step_by(2));
        BASE_TABLE.add_multiple(&mut sum, iter_digits(&s, 8));
        Some(sum)
    }
}

/// Returns the indices of the `signatures` that remain to be verified, after those that lane tables show to be valid. So
/// only `curve25519-dalek`'s arithmetic ever refuses a signature.
#[cfg(target_arch = "x86_64")]
fn list_pending_indices(message: &[u8], signatures: &[(&PublicKey, &[u8; 64])]) -> Vec<usize> {
    let (mut indices, mut operands, mut is_valid) = (Vec::new(), Vec::new(), vec![false; signatures.len()]);
    for (index, (key, signature)) in signatures.iter().enumerate() {
        if let Some(Some(KeyTable::Lanes(table))) = key.table.get()
            && let Some((k, s)) = key.compute_scalars(message, signature)
        {
            indices.push(index);
            operands.push((table, k, s));
        }
    }
    for (index, commitment) in indices.into_iter().zip(lanes::compute_commitments(&operands)) {
        is_valid[index] = commitment == signatures[index].1[..32];
    }
    (0..signatures.len()).filter(|&index| !is_valid[index]).collect()
}

#[cfg(not(target_arch = "x86_64"))]
fn list_pending_indices(_message: &[u8], signatures: &[(&PublicKey, &[u8; 64])]) -> Vec<usize> {
    (0..signatures.len()).collect()
}

/// Returns the index of the first of `signatures` that is not its key's signature of `message`.
pub(crate) fn find_invalid_signature(
    message: &[u8],
    signatures: &[(&PublicKey, &[u8; 64])],
) -> Option<usize> {
    let indices = list_pending_indices(message, signatures);
    let compute_point = |&index: &usize| signatures[index].0.compute_commitment(message, signatures[index].1);
    // One field inversion serves all points.
    let encodings =
        EdwardsPoint::compress_batch_alloc(&Vec::from_iter(indices.iter().map_while(compute_point)));
    let mut encodings = encodings.iter();
    indices
        .into_iter()
        .find(|&index| encodings.next().is_none_or(|encoding| encoding.0 != signatures[index].1[..32]))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use ed25519_dalek::{Signature, Verifier};
    use proptest::prelude::*;

    use super::*;

    const MESSAGE: &[u8] = b"block";

    proptest! {
        /// A key or an `R` with a torsion component is where the cofactored equation of a batch has another verdict.
        #[test]
        fn verdicts_are_those_of_ed25519_dalek(secrets: [[u8; 32]; 2], has_point_table: bool, key_torsion in 0..8usize, flipped_bit in 0..512usize) {
            let [secret, nonce] = secrets.map(Scalar::from_bytes_mod_order);
            let key_bytes = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[key_torsion]).compress().0;
            let (expected_key, key) = (VerifyingKey::from_bytes(&key_bytes).unwrap(), PublicKey::parse(&key_bytes).unwrap());
            // Otherwise a CPU with AVX-512 IFMA would not test the other CPUs' tables.
            if has_point_table {
                TABLE_COUNT.fetch_add(1, Ordering::Relaxed);
                key.table.set(Some(KeyTable::Points(Table::new(key.negated_point)))).unwrap();
            }
            let sign_message = |torsion: EdwardsPoint| {
                let commitment = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
                let hash = Sha512::digest([&commitment, &key_bytes, MESSAGE].concat());
                let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
                Signature::from_components(commitment, s.to_bytes()).to_bytes()
            };
            let mut signatures = EIGHT_TORSION.map(sign_message).to_vec();
            signatures.push(signatures[0]);
            signatures[8][flipped_bit / 8] ^= 1 << (flipped_bit % 8);
            // The same s plus the group order, which is that of -1 plus 1.
            signatures.push(signatures[0]);
            let mut carry = 1;
            for (byte, addend) in signatures[9][32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
                carry += u16::from(*byte) + u16::from(addend);
                (*byte, carry) = (carry as u8, carry >> 8);
            }
            for signature in signatures.iter().cycle().take(USES_BEFORE_TABLE + 2 * signatures.len()) {
                let is_valid = expected_key.verify(MESSAGE, &Signature::from_bytes(signature)).is_ok();
                prop_assert_eq!(find_invalid_signature(MESSAGE, &[(&key, signature)]).is_none(), is_valid);
            }
            prop_assert!(matches!(key.table.get(), Some(Some(_))));
        }
    }
}
