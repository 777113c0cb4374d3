//! What the chain builders of the built-in ledgers share.

use crate::{CodingParameters, Declarations, GenesisFile, ValidatorKey};

/// The inputs of a chain builder. Equal parameters give equal keys and an equal genesis file.
#[derive(Clone, Debug)]
pub struct ChainParameters {
    /// Determines the network name and the validator keys, which therefore are not secret. Default: 0.
    pub seed: u64,
    /// Default: 4.
    pub validator_count: u16,
    /// Default: 5,000.
    pub block_interval_ms: u64,
    /// Default: 2,000,000.
    pub max_block_bytes: u32,
    /// Copied to the genesis file.
    pub coding: CodingParameters,
    /// Copied to the genesis file. Default: none.
    pub declarations: Declarations,
}

impl Default for ChainParameters {
    fn default() -> Self {
        let coding = CodingParameters::default();
        Self {
            seed: 0,
            validator_count: 4,
            block_interval_ms: 5000,
            max_block_bytes: 2_000_000,
            coding,
            declarations: Declarations::default(),
        }
    }
}

impl ChainParameters {
    /// Derives the keys of the validator set that is in force after `handover_count` handovers.
    pub(crate) fn derive_keys(&self, handover_count: u64) -> Vec<ValidatorKey> {
        (0..self.validator_count).map(|index| self.derive_key(handover_count, index)).collect()
    }

    /// Derives the key that the validator at `index` has after it was replaced `replacement_count` times.
    pub(crate) fn derive_key(&self, replacement_count: u64, index: u16) -> ValidatorKey {
        let material = [self.seed, replacement_count, index.into()].map(u64::to_le_bytes);
        ValidatorKey::from_secret(&blake3::derive_key("cistern test validator v1", material.as_flattened()))
    }

    pub(crate) fn build_genesis_file(&self, ledger_name: &str) -> GenesisFile {
        GenesisFile {
            ledger: ledger_name.to_owned(),
            network: format!("test-{}", self.seed),
            block_interval_ms: self.block_interval_ms,
            max_block_bytes: self.max_block_bytes,
            validators: self.derive_keys(0).iter().map(|key| hex::encode(key.get_public_key())).collect(),
            max_validator_count: None,
            allow_key_replacements: false,
            pin: self.declarations.pin.map(|pin| pin.to_string()),
            trusting_period_s: self.declarations.trusting_period_s,
            coding: self.coding,
            certificates: self.declarations.certificates.clone(),
            manifests: self.declarations.manifests.clone(),
        }
    }
}
