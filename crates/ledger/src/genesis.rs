//! The genesis file, which selects the ledger and the coding parameters of a network.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::{
    CertificateSchedule, ChainId, Declarations, Ledger, ManifestKeys, PinError, ValidatorSetError,
    reference::{self, ReferenceLedger},
    rotating::{self, RotatingLedger},
    standard::{self, StandardLedger},
};

/// The `[coding]` table of a genesis file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CodingParameters {
    /// The body bytes at which an epoch is sealed. Default: 256 MiB.
    pub epoch_bytes: u64,
    /// The number of symbols of an epoch. Default: 1,024.
    pub symbol_count: u16,
    /// The number of distinct slice ids. Default: 1,024.
    pub slice_count: u32,
    /// The distinct slices at which an epoch counts as saved. Local policy. Default: 200.
    pub min_saved_slices: u32,
}

impl Default for CodingParameters {
    fn default() -> Self {
        Self { epoch_bytes: 256 << 20, symbol_count: 1024, slice_count: 1024, min_saved_slices: 200 }
    }
}

impl CodingParameters {
    /// Returns the defaults, scaled to `symbol_count`. More symbols make a slice smaller, and need more nodes.
    pub fn with_symbol_count(symbol_count: u16) -> Self {
        let default = Self::default();
        let scale_count =
            |count: u32| (count * u32::from(symbol_count)).div_ceil(default.symbol_count.into());
        let (slice_count, min_saved_slices) =
            (scale_count(default.slice_count), scale_count(default.min_saved_slices));
        Self { symbol_count, slice_count, min_saved_slices, ..default }
    }

    /// Returns the keys of the table with their values, each of which must be at least 1.
    pub fn list_values(&self) -> [(&'static str, u64); 4] {
        [
            ("coding.epoch_bytes", self.epoch_bytes),
            ("coding.symbol_count", self.symbol_count.into()),
            ("coding.slice_count", self.slice_count.into()),
            ("coding.min_saved_slices", self.min_saved_slices.into()),
        ]
    }
}

/// A genesis file is not valid.
#[derive(Debug, Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum GenesisError {
    #[error("{0}")]
    Syntax(toml::de::Error),
    #[error(
        "unknown ledger {name:?}; the built-in ledgers are \"standard\", \"reference\" and \"rotating\", and the cistern command also has \"cometbft\""
    )]
    UnknownLedger { name: String },
    #[error("{key} is 0; expected at least 1")]
    ZeroValue { key: &'static str },
    #[error("{key} is set, but only the standard ledger has that key")]
    UnexpectedKey { key: &'static str },
    #[error("validators[{index}] is not 64 hexadecimal digits: {reason}")]
    InvalidHex { index: usize, reason: hex::FromHexError },
    #[error(transparent)]
    Validators(#[from] ValidatorSetError),
    #[error(transparent)]
    Pin(#[from] PinError),
}

/// The unvalidated content of the genesis file of a built-in ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisFile {
    /// `"standard"`, `"reference"` (the default) or `"rotating"`.
    #[serde(default = "get_default_ledger")]
    pub ledger: String,
    /// A name that distinguishes networks with otherwise equal values.
    pub network: String,
    /// The minimum difference between the timestamps of a block and its parent.
    pub block_interval_ms: u64,
    /// The maximum body length.
    pub max_block_bytes: u32,
    /// The ed25519 public keys of the validators at height 0, in hexadecimal.
    pub validators: Vec<String>,
    /// The most validators that a handover of the standard ledger may name. Default: 255, or the initial count if it is more.
    pub max_validator_count: Option<u16>,
    /// Lets headers of the standard ledger replace up to a sixth of the validators without a handover. With 150 validators and a
    /// new key in every second block, a node then keeps 215 bytes a block instead of 5,800. It is off by default, because it lowers
    /// the forging threshold from two thirds to half of the last handover's keys, and revokes no replaced key. Turn it on only if
    /// frequent handovers would exceed the storage cap. See `journal/cometbft.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_key_replacements: bool,
    /// A block that the chain must contain, as `HEIGHT:ID`.
    pub pin: Option<String>,
    /// See [`Declarations::trusting_period_s`].
    pub trusting_period_s: Option<u64>,
    /// The `[coding]` table.
    #[serde(default)]
    pub coding: CodingParameters,
    /// The `[certificates]` table.
    pub certificates: Option<CertificateSchedule>,
    /// The `[manifests]` table.
    pub manifests: Option<ManifestKeys>,
}

fn get_default_ledger() -> String {
    reference::LEDGER_NAME.to_owned()
}

impl GenesisFile {
    /// Returns the text of the file.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("strings and integers serialize to TOML")
    }

    /// Validates the values and constructs the ledger.
    pub fn build_genesis(&self) -> Result<Genesis, GenesisError> {
        let values =
            [("block_interval_ms", self.block_interval_ms), ("max_block_bytes", self.max_block_bytes.into())];
        if let Some((key, _)) =
            values.into_iter().chain(self.coding.list_values()).find(|(_, value)| *value == 0)
        {
            return Err(GenesisError::ZeroValue { key });
        }
        let ledger: Arc<dyn Ledger> = match self.ledger.as_str() {
            standard::LEDGER_NAME => Arc::new(StandardLedger::new(self)?),
            reference::LEDGER_NAME | rotating::LEDGER_NAME if self.max_validator_count.is_some() => {
                return Err(GenesisError::UnexpectedKey { key: "max_validator_count" });
            }
            reference::LEDGER_NAME | rotating::LEDGER_NAME if self.allow_key_replacements => {
                return Err(GenesisError::UnexpectedKey { key: "allow_key_replacements" });
            }
            reference::LEDGER_NAME => Arc::new(ReferenceLedger::new(self, b"cistern/chain/v1", u16::MAX)?),
            rotating::LEDGER_NAME => Arc::new(RotatingLedger::new(self)?),
            _ => return Err(GenesisError::UnknownLedger { name: self.ledger.clone() }),
        };
        Ok(Genesis { ledger, coding: self.coding })
    }

    pub(crate) fn build_declarations(&self) -> Result<Declarations, GenesisError> {
        Ok(Declarations {
            certificates: self.certificates.clone(),
            pin: self.pin.as_deref().map(str::parse).transpose()?,
            trusting_period_s: self.trusting_period_s,
            manifests: self.manifests.clone(),
        })
    }

    pub(crate) fn decode_validators(&self) -> Result<Vec<[u8; 32]>, GenesisError> {
        let decode_key = |(index, text)| {
            hex::FromHex::from_hex(text).map_err(|reason| GenesisError::InvalidHex { index, reason })
        };
        self.validators.iter().enumerate().map(decode_key).collect()
    }

    /// Hashes the ledger's values. Each built-in ledger has its own `domain`.
    pub(crate) fn compute_chain_id(&self, domain: &[u8], public_keys: &[[u8; 32]]) -> ChainId {
        let mut hasher = blake3::Hasher::new();
        hasher
            .update(domain)
            .update(&(self.network.len() as u32).to_le_bytes())
            .update(self.network.as_bytes());
        hasher.update(&self.block_interval_ms.to_le_bytes()).update(&self.max_block_bytes.to_le_bytes());
        hasher.update(&(public_keys.len() as u16).to_le_bytes()).update(public_keys.as_flattened());
        ChainId(hasher.finalize().into())
    }

    /// Lists the ledger's values. The validators appear as a digest, so that the list stays short.
    pub(crate) fn describe(&self, public_keys: &[[u8; 32]]) -> Vec<(String, String)> {
        let digest = blake3::hash(public_keys.as_flattened());
        vec![
            ("ledger".into(), self.ledger.clone()),
            ("network".into(), self.network.clone()),
            ("block_interval_ms".into(), self.block_interval_ms.to_string()),
            ("max_block_bytes".into(), self.max_block_bytes.to_string()),
            ("validators".into(), format!("{} keys with digest {digest}", public_keys.len())),
        ]
    }
}

/// The definition of a network. An application with its own [`Ledger`] constructs it directly.
#[derive(Clone, Debug)]
pub struct Genesis {
    /// The chain's formats and cryptography.
    pub ledger: Arc<dyn Ledger>,
    /// How the chain's history is encoded.
    pub coding: CodingParameters,
}

impl Genesis {
    /// Parses and validates the genesis file of a built-in ledger.
    pub fn parse(text: &str) -> Result<Self, GenesisError> {
        toml::from_str::<GenesisFile>(text).map_err(GenesisError::Syntax)?.build_genesis()
    }

    /// Returns what the genesis file declares about the chain.
    pub fn get_declarations(&self) -> &Declarations {
        self.ledger.get_declarations()
    }

    /// Returns the (key, value) pairs that peers must share. The chain id is last, so that the first
    /// difference between two lists names the cause.
    pub fn describe(&self) -> Vec<(String, String)> {
        let mut values = self.ledger.describe();
        values.extend([
            ("coding.epoch_bytes".into(), self.coding.epoch_bytes.to_string()),
            ("coding.symbol_count".into(), self.coding.symbol_count.to_string()),
            ("coding.slice_count".into(), self.coding.slice_count.to_string()),
            ("chain_id".into(), self.ledger.get_chain_id().to_string()),
        ]);
        values
    }
}
