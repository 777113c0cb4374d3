//! Separates wrong droplets from correct ones by parity checks, for stalls that have only long combinations.
//!
//! Elimination over (neighbors, fingerprint) finds the sets of droplets that cancel in both. While the wrong
//! droplets in the basis have linearly independent errors, a correct droplet is a sum of correct ones only.
//! So correct droplets of the basis occur in about half of the checks, and wrong ones in few. Colluders
//! defeat this only with errors of a low rank `r`, and then about one long combination in `2^r` verifies.

use super::Candidate;
use super::basis::Basis;
use polyval::Polyval;
use polyval::universal_hash::UniversalHash;
use std::collections::BTreeMap;
use std::io;

const WORD_COUNT: usize = 4;
const FINGERPRINT_BITS: usize = WORD_COUNT * u128::BITS as usize;

/// A GF(2)-linear hash of a payload: the fingerprint of an XOR is the XOR of the fingerprints.
pub(crate) type Fingerprint = [u128; WORD_COUNT];

/// Fingerprints the payloads of `candidates` with POLYVAL. `read_payload` passes one of them to a callback. The
/// keys are a hash of the payloads, so no sender can choose an error that the fingerprint misses.
pub(crate) fn fingerprint_payloads(
    candidates: &[usize],
    read_payload: impl Fn(usize, &mut dyn FnMut(&[u8])) -> io::Result<()>,
) -> io::Result<BTreeMap<usize, Fingerprint>> {
    let mut hasher = blake3::Hasher::new();
    for &candidate in candidates {
        read_payload(candidate, &mut |payload| _ = hasher.update(payload))?;
    }
    let mut keys = [[0; polyval::KEY_SIZE]; WORD_COUNT];
    hasher.finalize_xof().fill(keys.as_flattened_mut());
    let compute_word = |key: [u8; polyval::KEY_SIZE], payload: &[u8]| {
        let mut polyval = Polyval::new(&key.into());
        polyval.update_padded(payload);
        u128::from_le_bytes(polyval.finalize().into())
    };
    let mut fingerprints = BTreeMap::new();
    for &candidate in candidates {
        read_payload(candidate, &mut |payload| {
            fingerprints.insert(candidate, keys.map(|key| compute_word(key, payload)));
        })?;
    }
    Ok(fingerprints)
}

/// Returns the fingerprinted candidates that occur in satisfied checks, most frequent first.
pub(super) fn order_by_consistency(
    candidates: &[Candidate],
    costs: &[f64],
    fingerprints: &BTreeMap<usize, Fingerprint>,
    symbol_count: usize,
) -> Vec<usize> {
    // Whole sources at a time, so that the basis holds the droplets of as few liars as possible.
    let mut order: Vec<usize> = fingerprints.keys().copied().collect();
    order.sort_by(|&left, &right| {
        costs[left].total_cmp(&costs[right]).then(candidates[left].source.cmp(&candidates[right].source))
    });
    let mut basis = Basis::new(symbol_count + FINGERPRINT_BITS);
    let mut scores = vec![0.0; candidates.len()];
    for &candidate in &order {
        let (fingerprint, word_bits) = (&fingerprints[&candidate], u128::BITS as usize);
        let set_bits =
            (0..FINGERPRINT_BITS).filter(|bit| fingerprint[bit / word_bits] >> (bit % word_bits) & 1 == 1);
        let neighbors = candidates[candidate].unknown.iter().map(|&symbol| usize::from(symbol));
        let check = basis.insert_vector(candidate, neighbors.chain(set_bits.map(|bit| symbol_count + bit)));
        // A check counts as much as the droplet that completed it is likely to be correct.
        for member in check.into_iter().flatten() {
            scores[member] += (-costs[candidate]).exp();
        }
    }
    order.retain(|&candidate| scores[candidate] > 0.0);
    order.sort_by(|&left, &right| scores[right].total_cmp(&scores[left]));
    order
}
