//! Signed address records, and a filter that summarizes a set of them.

use std::net::{IpAddr, SocketAddr};

use cistern_code::SliceId;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;
use serde::{Deserialize, Serialize};

use super::ids::PeerKey;

const SIGNATURE_CONTEXT: &str = "cistern/peer/v1";

/// With one byte of filter for each record, five hash functions give about 2% false positives.
const FILTER_HASH_COUNT: usize = 5;
const MAX_FILTER_BYTES: usize = 8192;

/// A node's statement of where it can be dialed. Holding one does not mean that it was verified.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeerRecord {
    /// The signer.
    pub key: PeerKey,
    /// The address to dial.
    pub address: SocketAddr,
    /// The slice that the node keeps.
    pub slice: SliceId,
    /// A record replaces those of the same key and address that have a lower number.
    pub sequence: u64,
    /// The `R` and `s` components of an ed25519 signature over the other fields.
    pub signature: [[u8; 32]; 2],
}

impl PeerRecord {
    /// Creates the record of the node that owns `signing_key`.
    pub fn sign(signing_key: &SigningKey, address: SocketAddr, slice: SliceId, sequence: u64) -> Self {
        let key = PeerKey(signing_key.verifying_key().to_bytes());
        let mut record = Self { key, address, slice, sequence, signature: [[0; 32]; 2] };
        let signature = signing_key.sign(&record.encode_signed_fields());
        record.signature = [*signature.r_bytes(), *signature.s_bytes()];
        record
    }

    /// Verifies the signature, which is far more expensive than any other operation on a record.
    pub fn has_valid_signature(&self) -> bool {
        let signature = Signature::from_components(self.signature[0], self.signature[1]);
        VerifyingKey::from_bytes(&self.key.0)
            .is_ok_and(|key| key.verify_strict(&self.encode_signed_fields(), &signature).is_ok())
    }

    fn encode_signed_fields(&self) -> Vec<u8> {
        postcard::to_vec(&(SIGNATURE_CONTEXT, self.key, self.address, self.slice, self.sequence))
            .expect("these fields always serialize")
    }
}

/// A Bloom filter of the records that the sender of a query has. The default contains nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordFilter {
    /// Differs for each query, so that false positives do not repeat.
    salt: u64,
    bits: Vec<u8>,
}

impl RecordFilter {
    pub(crate) fn new(salt: u64, record_count: usize) -> Self {
        Self { salt, bits: vec![0; record_count.clamp(8, MAX_FILTER_BYTES)] }
    }

    pub(crate) fn insert(&mut self, record: &PeerRecord) {
        for index in self.get_bit_indices(record) {
            self.bits[index / 8] |= 1 << (index % 8);
        }
    }

    pub(crate) fn contains(&self, record: &PeerRecord) -> bool {
        !self.bits.is_empty()
            && self.get_bit_indices(record).all(|index| self.bits[index / 8] & (1 << (index % 8)) != 0)
    }

    /// The hash covers the address: a copied signature on another address must not hide the real record.
    fn get_bit_indices(&self, record: &PeerRecord) -> impl Iterator<Item = usize> + use<> {
        let ip_bits = match record.address.ip() {
            IpAddr::V4(ip) => u128::from(ip.to_bits()),
            IpAddr::V6(ip) => ip.to_bits(),
        };
        let signature_prefix = u64::from_le_bytes(std::array::from_fn(|index| record.signature[0][index]));
        let words = [ip_bits as u64, (ip_bits >> 64) as u64, record.address.port().into(), signature_prefix];
        let hash =
            words.iter().fold(self.salt, |hash, word| SplitMix64::seed_from_u64(hash ^ word).next_u64());
        let mut generator = SplitMix64::seed_from_u64(hash);
        let bit_count = self.bits.len() as u64 * 8;
        (0..FILTER_HASH_COUNT).map(move |_| (((generator.next_u64() >> 32) * bit_count) >> 32) as usize)
    }
}
