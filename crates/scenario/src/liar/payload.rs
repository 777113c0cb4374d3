//! False payloads: `corrupt`, `collude` and `mislabel`.

use cistern_code::{DROPLET_HASHES_BYTES, SymbolIndex, hash_droplets, xor_into};
use cistern_protocol::Request;
use rand::{Rng, RngExt};

use super::trigger::get_request_class;
use crate::random::derive_rng;

/// The size of the regions at both ends of a symbol in which its proofs and padding lie.
const EDGE_BYTES: usize = 512;
/// The size of a colluder's error. Errors that are meant to differ are equal with probability 2^-128.
const ERROR_BYTES: usize = 16;
/// The number of true payloads that a node keeps to answer other requests with.
const MAX_SERVED_COUNT: usize = 4;

/// Changes one bit or the length. A small error is the hardest one to detect.
pub(super) fn corrupt_payload(payload: &mut Vec<u8>, rng: &mut impl Rng) {
    let length = payload.len();
    if length == 0 {
        return payload.push(0);
    }
    let edge_offset = rng.random_range(..length.min(EDGE_BYTES));
    let offset = match rng.random_range(0..16) {
        0 => return payload.push(0),
        1 => return payload.truncate(length - 1),
        2 => return payload.truncate(rng.random_range(..length)),
        3 => length - 1,
        4..7 => length - 1 - edge_offset,
        7..9 => edge_offset,
        _ => rng.random_range(..length),
    };
    payload[offset] ^= 1 << rng.random_range(0..8);
}

/// Like [`corrupt_payload`], and lists the hash of the false droplet in `slot`, so that only a manifest refutes it.
pub(super) fn corrupt_proven_droplet(response: &mut Vec<u8>, slot: u32, rng: &mut impl Rng) {
    corrupt_payload(response, rng);
    if let Some((droplet, hashes)) = response.split_last_chunk_mut::<DROPLET_HASHES_BYTES>() {
        let hash = hash_droplets(&[&*droplet]);
        hashes
            .chunks_mut(hash.len())
            .nth(slot as usize)
            .into_iter()
            .for_each(|listed| listed.copy_from_slice(&hash));
    }
}

/// XORs the group's error for each of `symbols` into a droplet of `epoch`.
///
/// With the droplet's neighbors, the result is a correct droplet of an epoch in which every symbol is false,
/// so every parity check among the group's droplets holds. With one fixed symbol, all droplets get the same
/// error, which cancels in every combination of an even number of them.
pub(super) fn add_errors(payload: &mut [u8], group_seed: u64, epoch: u64, symbols: &[SymbolIndex]) {
    let mut rng = derive_rng(group_seed, "collusion", epoch);
    let error_bytes = ERROR_BYTES.min(payload.len());
    let offset = rng.random_range(..=payload.len() - error_bytes);
    let epoch_seed = rng.next_u64();
    for &symbol in symbols {
        let error: [u8; ERROR_BYTES] = derive_rng(epoch_seed, "symbol error", symbol.into()).random();
        xor_into(&mut payload[offset..][..error_bytes], &[&error[..error_bytes]]);
    }
}

/// The true payloads that were served last, oldest first.
#[derive(Default)]
pub(super) struct ServedPayloads(Vec<(Request, Vec<u8>)>);

impl ServedPayloads {
    pub(super) fn insert(&mut self, request: &Request, payload: &[u8]) {
        self.0.retain(|(served, _)| served != request);
        if self.0.len() == MAX_SERVED_COUNT {
            self.0.remove(0);
        }
        self.0.push((request.clone(), payload.to_vec()));
    }

    /// Replaces `payload` with that of another request of the same class, if one was served. The length
    /// stays, so that only the content tells the difference.
    pub(super) fn replace_payload(&self, request: &Request, payload: &mut Vec<u8>) {
        let class = get_request_class(Some(request));
        let substitute = (self.0.iter())
            .filter(|(served, _)| served != request && get_request_class(Some(served)) == class)
            .min_by_key(|(_, served_payload)| served_payload.len().abs_diff(payload.len()));
        if let Some((_, substitute)) = substitute {
            let length = payload.len();
            payload.clone_from(substitute);
            payload.resize(length, 0);
        }
    }
}
