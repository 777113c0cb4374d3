//! Ed25519 validator sets and the certificate encoding that the built-in ledgers share.
//!
//! ```text
//! certificate = u16 count | count × (u16 validator index | 64-byte signature)    indices ascending
//! ```

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use ed25519_dalek::{Signature, Signer, SigningKey, ed25519::SignatureBytes};

use crate::public_key::{PublicKey, find_invalid_signature};
use crate::{
    BlockId, Certificate, ChainId, FormatError, Header, Parsed, QuorumError, RecordPrefix, Validator,
    ValidatorSignature, ValidatorState,
};

const BLOCK_DOMAIN: &[u8] = b"cistern/block/v1";
const MANIFEST_DOMAIN: &[u8] = b"cistern/manifest/v1";
pub(crate) const KEY_BYTES: usize = 32;
/// The cached keys outside the last set, beyond which the unused ones are dropped.
const MAX_RETIRED_KEY_COUNT: usize = 32;
const COUNT_BYTES: usize = 2;
const ENTRY_BYTES: usize = 2 + Signature::BYTE_SIZE;

fn build_message(domain: &[u8], chain_id: ChainId, digest: &[u8; 32]) -> Vec<u8> {
    [domain, &chain_id.0, digest].concat()
}

/// Returns the least number of signers that is over two thirds of `validator_count`.
pub(crate) fn get_quorum_size(validator_count: usize) -> usize {
    validator_count * 2 / 3 + 1
}

pub(crate) fn get_certificate_length(signature_count: usize) -> usize {
    COUNT_BYTES + signature_count * ENTRY_BYTES
}

/// The secret key of a validator of a built-in ledger.
#[derive(Clone, Debug)]
pub struct ValidatorKey(SigningKey);

impl ValidatorKey {
    /// Creates the key from a 32-byte ed25519 secret.
    pub fn from_secret(secret: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(secret))
    }

    /// Returns the 32-byte ed25519 secret.
    pub fn get_secret(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the key that a genesis file lists for this validator.
    pub fn get_public_key(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    /// Signs a manifest `digest` as the validator at `validator_index`.
    pub fn sign_manifest(
        &self,
        chain_id: ChainId,
        validator_index: u16,
        digest: &[u8; 32],
    ) -> ValidatorSignature {
        let signature = self.0.sign(&build_message(MANIFEST_DOMAIN, chain_id, digest));
        ValidatorSignature { validator_index, signature: Bytes::copy_from_slice(&signature.to_bytes()) }
    }

    /// Certifies `block_id` with the smallest quorum of `keys`, the whole validator set in index order.
    pub fn certify_block(keys: &[Self], chain_id: ChainId, block_id: BlockId) -> Certificate {
        let message = build_message(BLOCK_DOMAIN, chain_id, &block_id.0);
        let signature_count = get_quorum_size(keys.len()) as u16;
        let mut bytes = signature_count.to_le_bytes().to_vec();
        for (validator_index, key) in (0..signature_count).zip(keys) {
            bytes.extend(validator_index.to_le_bytes());
            bytes.extend(key.0.sign(&message).to_bytes());
        }
        Certificate(bytes.into())
    }
}

/// Why a list of public keys is not a validator set.
#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ValidatorSetError {
    #[error("validators has {key_count} keys; expected 1 to {limit}")]
    InvalidCount { key_count: usize, limit: usize },
    #[error("validators[{index}] is not a valid ed25519 public key")]
    InvalidKey { index: usize },
    #[error("validators[{index}] duplicates validators[{first_index}]")]
    DuplicateKey { index: usize, first_index: usize },
}

/// Distinct public keys of equal weight, decompressed once.
#[derive(Clone, Debug)]
pub(crate) struct ValidatorSet {
    chain_id: ChainId,
    keys: Vec<Arc<PublicKey>>,
}

impl ValidatorSet {
    pub(crate) fn new(
        chain_id: ChainId,
        public_keys: &[[u8; 32]],
        limit: usize,
    ) -> Result<Self, ValidatorSetError> {
        Self::with_cache(chain_id, public_keys, limit, &mut KeyCache::new())
    }

    fn with_cache(
        chain_id: ChainId,
        public_keys: &[[u8; 32]],
        limit: usize,
        cache: &mut KeyCache,
    ) -> Result<Self, ValidatorSetError> {
        if !(1..=limit).contains(&public_keys.len()) {
            return Err(ValidatorSetError::InvalidCount { key_count: public_keys.len(), limit });
        }
        let mut indices = BTreeMap::new();
        let parse_key = |(index, bytes): (usize, &[u8; KEY_BYTES])| {
            if let Some(first_index) = indices.insert(*bytes, index) {
                return Err(ValidatorSetError::DuplicateKey { index, first_index });
            }
            if let Some(key) = cache.get(bytes) {
                return Ok(key.clone());
            }
            let key = Arc::new(PublicKey::parse(bytes).ok_or(ValidatorSetError::InvalidKey { index })?);
            cache.insert(*bytes, key.clone());
            Ok(key)
        };
        Ok(Self { chain_id, keys: public_keys.iter().enumerate().map(parse_key).collect::<Result<_, _>>()? })
    }

    pub(crate) fn get_count(&self) -> usize {
        self.keys.len()
    }

    pub(crate) fn list_validators(&self) -> Vec<Validator> {
        self.keys.iter().map(|key| describe_validator(key.as_bytes())).collect()
    }

    pub(crate) fn find_validator(&self, public_key: &[u8]) -> Option<u16> {
        self.keys.iter().position(|key| key.as_bytes() == public_key).map(|index| index as u16)
    }

    pub(crate) fn is_quorum(&self, validator_indices: &[u16]) -> bool {
        validator_indices.len() >= get_quorum_size(self.keys.len())
            && validator_indices.is_sorted_by(|left, right| left < right)
            && validator_indices.iter().all(|&index| usize::from(index) < self.keys.len())
    }

    pub(crate) fn verify_certificate(
        &self,
        block_id: BlockId,
        certificate: &Certificate,
    ) -> Result<(), QuorumError> {
        let message = build_message(BLOCK_DOMAIN, self.chain_id, &block_id.0);
        let (indices, signatures): (Vec<_>, Vec<_>) = (self.list_quorum_signatures(certificate)?)
            .map(|(index, signature)| (index, (&*self.keys[usize::from(index)], signature)))
            .unzip();
        find_invalid_signature(&message, &signatures)
            .map_or(Ok(()), |index| Err(QuorumError::InvalidSignature { validator_index: indices[index] }))
    }

    /// Returns each signer's index and unverified signature, if the signers form a quorum.
    fn list_quorum_signatures<'a>(
        &self,
        certificate: &'a Certificate,
    ) -> Result<impl Iterator<Item = (u16, &'a SignatureBytes)>, QuorumError> {
        let bytes = &certificate.0;
        if read_signature_count(bytes).map(get_certificate_length) != Some(bytes.len()) {
            return Err(QuorumError::MalformedCertificate { byte_count: bytes.len() });
        }
        let entries = bytes[COUNT_BYTES..].as_chunks::<ENTRY_BYTES>().0.iter();
        let entries =
            entries.map(|[low, high, signature @ ..]| (u16::from_le_bytes([*low, *high]), signature));
        let validator_indices: Vec<u16> = entries.clone().map(|(index, _)| index).collect();
        if self.is_quorum(&validator_indices) {
            Ok(entries)
        } else {
            Err(QuorumError::NoQuorum { validator_indices })
        }
    }

    pub(crate) fn verify_manifest_signature(
        &self,
        digest: &[u8; 32],
        entry: &ValidatorSignature,
    ) -> Result<(), QuorumError> {
        let (message, validator_index) =
            (build_message(MANIFEST_DOMAIN, self.chain_id, digest), entry.validator_index);
        let validator_count = self.keys.len();
        let key = self.keys.get(usize::from(validator_index));
        let key = key.ok_or(QuorumError::UnknownValidator { validator_index, validator_count })?;
        match entry.signature.as_array() {
            Some(signature) if find_invalid_signature(&message, &[(key, signature)]).is_none() => Ok(()),
            _ => Err(QuorumError::InvalidSignature { validator_index }),
        }
    }
}

type KeyCache = BTreeMap<[u8; KEY_BYTES], Arc<PublicKey>>;

/// Parses validator states that are concatenated keys. Consecutive sets share most keys, so it caches them with their tables.
#[derive(Debug)]
pub(crate) struct ValidatorSetParser {
    chain_id: ChainId,
    max_validator_count: usize,
    cache: Mutex<ParserCache>,
}

#[derive(Debug, Default)]
struct ParserCache {
    keys: KeyCache,
    /// The last valid state and its set, which most certificates share with the previous one.
    last_set: Option<(ValidatorState, Arc<ValidatorSet>)>,
}

impl ValidatorSetParser {
    pub(crate) fn new(chain_id: ChainId, max_validator_count: usize) -> Self {
        Self { chain_id, max_validator_count, cache: Mutex::default() }
    }

    pub(crate) fn parse_state(&self, validators: &ValidatorState) -> Result<Arc<ValidatorSet>, QuorumError> {
        if !validators.0.len().is_multiple_of(KEY_BYTES) {
            return Err(QuorumError::MalformedValidatorState);
        }
        self.parse_keys(validators).map_err(|_| QuorumError::MalformedValidatorState)
    }

    pub(crate) fn check_handover(&self, validators: &ValidatorState) -> Result<(), QuorumError> {
        self.parse_keys(validators).map(drop).map_err(QuorumError::InvalidHandover)
    }

    fn parse_keys(&self, validators: &ValidatorState) -> Result<Arc<ValidatorSet>, ValidatorSetError> {
        let ParserCache { keys, last_set } = &mut *self.cache.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, set)) = last_set.as_ref().filter(|(state, _)| state == validators) {
            return Ok(set.clone());
        }
        let public_keys = validators.0.as_chunks().0;
        let result = ValidatorSet::with_cache(self.chain_id, public_keys, self.max_validator_count, keys)
            .map(|set| last_set.insert((validators.clone(), Arc::new(set))).1.clone());
        if keys.len() > public_keys.len() + MAX_RETIRED_KEY_COUNT {
            // Only the cache refers to the keys of the sets that are not in use.
            keys.retain(|_, key| Arc::strong_count(key) > 1);
        }
        result
    }
}

fn describe_validator(public_key: &[u8; KEY_BYTES]) -> Validator {
    Validator { public_key: public_key.to_vec(), voting_power: 1 }
}

/// Lists a state that is concatenated keys.
pub(crate) fn list_validators(validators: &ValidatorState) -> Vec<Validator> {
    validators.0.as_chunks().0.iter().map(describe_validator).collect()
}

/// Returns the keys, of the concatenated `validators`, that `certificate` names.
pub(crate) fn list_signers(validators: &ValidatorState, certificate: &Certificate) -> Vec<Vec<u8>> {
    let keys = validators.0.as_chunks::<KEY_BYTES>().0;
    let entries = certificate.0.get(COUNT_BYTES..).unwrap_or_default().as_chunks::<ENTRY_BYTES>().0.iter();
    entries
        .filter_map(|[low, high, ..]| {
            Some(keys.get(usize::from(u16::from_le_bytes([*low, *high])))?.to_vec())
        })
        .collect()
}

fn read_signature_count(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk().map(|count| u16::from_le_bytes(*count).into())
}

/// Completes the prefix of the record `bytes`, whose first `header_length` bytes parsed as `header`.
pub(crate) fn parse_certificate(
    header: Header,
    bytes: &[u8],
    header_length: usize,
    limit: usize,
) -> Result<Parsed<RecordPrefix>, FormatError> {
    let signature_count = read_signature_count(&bytes[header_length..]).unwrap_or(0);
    if signature_count > limit {
        return Err(FormatError::TooManySignatures { height: header.height, signature_count, limit });
    }
    let byte_count = header_length + get_certificate_length(signature_count);
    let Some(encoding) = bytes.get(header_length..byte_count) else {
        return Ok(Parsed::Incomplete { min_length: byte_count });
    };
    let certificate = (signature_count > 0).then(|| Certificate(Bytes::copy_from_slice(encoding)));
    Ok(Parsed::Complete(RecordPrefix { header, certificate, byte_count }))
}

pub(crate) fn write_certificate(certificate: Option<&Certificate>, output: &mut Vec<u8>) {
    output.extend_from_slice(certificate.map_or(&[0; COUNT_BYTES], |certificate| &certificate.0));
}
