//! Proofs of one chunk of any bytes against their BLAKE3 hash, in the form of a body's range proofs.

use std::ops::Range;

use super::range_proof::{self, CHUNK_BYTES};

/// One chunk of 1 KiB, or the shorter last one, of some bytes.
#[derive(Clone, Debug)]
pub struct Chunk {
    total_bytes: u64,
    range: Range<u64>,
}

impl Chunk {
    /// Returns the chunk that contains the byte at `offset` of `total_bytes`, if that byte exists.
    pub fn new(total_bytes: u64, offset: u64) -> Option<Self> {
        let start = offset - offset % CHUNK_BYTES;
        (offset < total_bytes)
            .then(|| Self { total_bytes, range: start..total_bytes.min(start + CHUNK_BYTES) })
    }

    /// Returns the length of the result of [`encode`](Self::encode).
    pub fn count_encoded_bytes(&self) -> u64 {
        self.range.end - self.range.start + range_proof::get_proof_length(self.total_bytes, &self.range)
    }

    /// Returns the chunk of `bytes`, which must have the total length, followed by its proof.
    pub fn encode(&self, bytes: &[u8]) -> Vec<u8> {
        let (_, proofs) = range_proof::prove_ranges(bytes, std::slice::from_ref(&self.range));
        [&bytes[self.range.start as usize..self.range.end as usize], &proofs[0]].concat()
    }

    /// Returns the BLAKE3 hash that `encoded` implies, unless its length is wrong.
    pub fn compute_hash(&self, encoded: &[u8]) -> Option<[u8; 32]> {
        if encoded.len() as u64 != self.count_encoded_bytes() {
            return None;
        }
        let (data, proof) = encoded.split_at((self.range.end - self.range.start) as usize);
        Some(range_proof::compute_root(self.total_bytes, &self.range, data, proof))
    }
}
