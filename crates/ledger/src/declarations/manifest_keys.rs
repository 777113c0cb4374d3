//! The keys that may sign manifests beside the validators.

use ed25519_dalek::{Signature, VerifyingKey};
use serde::{Deserialize, Serialize};

/// The unvalidated `[manifests]` table of a genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManifestsTable {
    /// Ed25519 public keys in hexadecimal.
    pub keys: Vec<String>,
    /// The number of keys that must sign. Default: a majority.
    pub threshold: Option<usize>,
}

/// A `[manifests]` table is not valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ManifestKeysError {
    #[error("manifests.keys has {key_count} keys; expected 1 to {}", ManifestKeys::MAX_KEY_COUNT)]
    InvalidCount { key_count: usize },
    #[error("manifests.keys[{index}] is not an ed25519 public key of 64 hexadecimal digits")]
    InvalidKey { index: usize },
    #[error("manifests.keys[{index}] duplicates an earlier key")]
    DuplicateKey { index: usize },
    #[error("manifests.threshold is {threshold}; expected 1 to {key_count}")]
    InvalidThreshold { threshold: usize, key_count: usize },
}

/// Distinct public keys, of which a threshold must sign a manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "ManifestsTable", into = "ManifestsTable")]
pub struct ManifestKeys {
    keys: Vec<VerifyingKey>,
    threshold: usize,
}

impl ManifestKeys {
    /// The largest number of keys.
    pub const MAX_KEY_COUNT: usize = 64;

    /// Returns the public keys.
    pub fn iter_keys(&self) -> impl Iterator<Item = [u8; 32]> {
        self.keys.iter().map(VerifyingKey::to_bytes)
    }

    /// Returns the number of keys that must sign.
    pub fn get_threshold(&self) -> usize {
        self.threshold
    }

    /// Returns whether `key` is one of the keys, and `signature` is its signature of `message`.
    pub fn is_signed_by(&self, key: &[u8; 32], message: &[u8], signature: &[u8]) -> bool {
        let key = self.keys.iter().find(|listed| listed.as_bytes() == key);
        (key.zip(Signature::from_slice(signature).ok()))
            .is_some_and(|(key, signature)| key.verify_strict(message, &signature).is_ok())
    }
}

impl TryFrom<ManifestsTable> for ManifestKeys {
    type Error = ManifestKeysError;

    fn try_from(table: ManifestsTable) -> Result<Self, ManifestKeysError> {
        let key_count = table.keys.len();
        if !(1..=Self::MAX_KEY_COUNT).contains(&key_count) {
            return Err(ManifestKeysError::InvalidCount { key_count });
        }
        let mut keys = Vec::new();
        for (index, text) in table.keys.iter().enumerate() {
            // Anyone can forge signatures for a weak (small-order) key.
            let key = (hex::FromHex::from_hex(text).ok())
                .and_then(|bytes| VerifyingKey::from_bytes(&bytes).ok())
                .filter(|key| !key.is_weak())
                .ok_or(ManifestKeysError::InvalidKey { index })?;
            if keys.contains(&key) {
                return Err(ManifestKeysError::DuplicateKey { index });
            }
            keys.push(key);
        }
        let threshold = table.threshold.unwrap_or(key_count / 2 + 1);
        if !(1..=key_count).contains(&threshold) {
            return Err(ManifestKeysError::InvalidThreshold { threshold, key_count });
        }
        Ok(Self { keys, threshold })
    }
}

impl From<ManifestKeys> for ManifestsTable {
    fn from(ManifestKeys { keys, threshold }: ManifestKeys) -> Self {
        Self { keys: keys.iter().map(hex::encode).collect(), threshold: Some(threshold) }
    }
}
