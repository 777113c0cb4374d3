//! The genesis file of a CometBFT chain.

use std::sync::Arc;

use cistern_ledger::{
    BlockPin, CHECKPOINT_INTERVAL, CertificateSchedule, ChainId, CodingParameters, Declarations, Genesis,
    HeightOffset, ManifestKeys,
};
use prost::Message;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::client::{RpcClient, parse_number};
use crate::convert::{Source, SourceError};
use crate::header::{get_timestamp_ms, hash_block_id};
use crate::ledger::CometLedger;
use crate::validators::{Validator, ValidatorSet};

/// The value of the `ledger` key that selects this ledger.
pub const LEDGER_NAME: &str = "cometbft";
/// The default of CometBFT's `block.max_bytes`. Governance can raise a lower value, and a Cistern network cannot.
const DEFAULT_MAX_BLOCK_BYTES: u32 = 21 << 20;
/// What CometBFT means by a `block.max_bytes` of -1.
const UNLIMITED_BLOCK_BYTES: u32 = 100 << 20;
const DEFAULT_MAX_VALIDATOR_COUNT: u16 = 300;
/// The newest blocks over which the interval is measured.
const SAMPLE_BLOCK_COUNT: u64 = 1000;
/// The blocks by which a ready node may lag.
const READY_LAG_BLOCK_COUNT: usize = 20;
const SIZE_SAMPLE_COUNT: u64 = 100;

/// A genesis file is not valid.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct GenesisError(String);

/// A validator of the first block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisValidator {
    /// The ed25519 key, in hexadecimal.
    #[serde(with = "hex")]
    pub public_key: [u8; 32],
    /// Its weight in a quorum.
    pub voting_power: u64,
    /// Only the RPC's `validators` uses it.
    #[serde(default)]
    pub proposer_priority: i64,
}

/// The unvalidated content of the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisFile {
    /// [`LEDGER_NAME`].
    pub ledger: String,
    /// CometBFT's `chain_id`.
    pub network: String,
    /// The first block that the network stores.
    pub first_height: u64,
    /// The expected time between two blocks. Nodes may differ in it.
    pub block_interval_ms: u64,
    /// The largest protobuf `Block`.
    pub max_block_bytes: u32,
    /// The largest validator set.
    pub max_validator_count: u16,
    /// A block that the chain must contain, as `HEIGHT:ID`.
    pub pin: Option<String>,
    /// See [`Declarations::trusting_period_s`].
    pub trusting_period_s: Option<u64>,
    /// The `[coding]` table.
    #[serde(default)]
    pub coding: CodingParameters,
    /// The `[manifests]` table.
    pub manifests: Option<ManifestKeys>,
    /// The validators that sign the block at `first_height`.
    pub validators: Vec<GenesisValidator>,
}

/// The values that [`GenesisFile::fetch`] takes from the chain unless they are set.
#[derive(Clone, Copy, Debug, Default)]
pub struct GenesisOptions {
    /// Default: the chain's `initial_height`. If it is set, `/genesis` is not requested, which fails for a large one.
    pub first_height: Option<u64>,
    /// Default: the median of the newest 1,000 blocks, and at most twice the mean of the fastest 20.
    pub block_interval_ms: Option<u64>,
    /// Default: 21 MiB, or the chain's highest limit at 100 heights across history if that is more.
    pub max_block_bytes: Option<u32>,
    /// Default: 300, or twice the highest count at those heights if that is more.
    pub max_validator_count: Option<u16>,
    /// The height to pin. Default: none.
    pub pin_height: Option<u64>,
}

fn parse_max_bytes(result: &serde_json::Value) -> serde_json::Result<u32> {
    let max_bytes: i64 = parse_number(result, "/consensus_params/block/max_bytes")?;
    Ok(max_bytes.try_into().unwrap_or(UNLIMITED_BLOCK_BYTES))
}

impl RpcClient {
    /// Returns the validators that sign the block at `height`.
    pub fn fetch_genesis_validators(&self, height: u64) -> Result<Vec<GenesisValidator>, SourceError> {
        let describe_validator = |(validator, proposer_priority): (Validator, i64)| GenesisValidator {
            public_key: validator.public_key,
            voting_power: validator.power,
            proposer_priority,
        };
        Ok(Vec::from_iter(self.fetch_priorities(height)?.into_iter().map(describe_validator)))
    }

    /// Returns the highest value of `method` at heights that are spread evenly from `first_height` to the tip, both
    /// included. A source may have pruned its state, so a failure only ends the descent, with a warning that names `flag`.
    fn sample_maximum(
        &self,
        first_height: u64,
        (method, flag): (&str, &str),
        parse: impl Fn(serde_json::Value) -> serde_json::Result<u32>,
    ) -> Result<u32, SourceError> {
        let last_height = self.fetch_latest_height()?;
        let stride = last_height.saturating_sub(first_height).div_ceil(SIZE_SAMPLE_COUNT).max(1);
        let heights =
            Vec::from_iter((first_height..last_height).step_by(stride as usize).chain([last_height]));
        let mut maximum = 0;
        for height in heights.into_iter().rev() {
            match self.call(&format!("/{method}?height={height}"), &parse) {
                Ok(value) => maximum = maximum.max(value),
                Err(error) => {
                    let cause = error.to_string();
                    tracing::warn!(
                        "the default of {flag} may be too low for the chain's history: {}",
                        cause.escape_debug()
                    );
                    break;
                }
            }
        }
        Ok(maximum)
    }

    /// Returns `initial_height` and the initial `block.max_bytes`.
    pub fn fetch_initial_values(&self) -> Result<(u64, u32), SourceError> {
        let result = self.call("/genesis", |result| {
            let first_height: u64 = parse_number(&result, "/genesis/initial_height")?;
            Ok((first_height.max(1), parse_max_bytes(&result["genesis"])?))
        });
        result.map_err(|error| {
            SourceError::Unavailable(format!("{error}; with --first-height, /genesis is not needed"))
        })
    }

    /// Returns the mean length of blocks that are spread evenly from `first_height` to the tip.
    pub fn measure_block_bytes(&self, first_height: u64) -> Result<u64, SourceError> {
        let block_count = self.fetch_latest_height()?.saturating_sub(first_height) + 1;
        let sample_count = block_count.min(SIZE_SAMPLE_COUNT);
        let fetch_length = |index| {
            Ok(self.fetch_block(first_height + index * block_count / sample_count)?.1.encoded_len() as u64)
        };
        Ok((0..sample_count).map(fetch_length).sum::<Result<u64, SourceError>>()? / sample_count)
    }

    fn measure_interval_ms(&self, first_height: u64) -> Result<u64, SourceError> {
        let end_height = self.fetch_latest_height()?;
        // The first block has the genesis time, which may long precede the second.
        let start_height = end_height.saturating_sub(SAMPLE_BLOCK_COUNT).max(first_height + 1);
        if start_height >= end_height {
            return Err(SourceError::Unavailable(
                "the chain has too few blocks to show its pace; pass --block-interval-ms".into(),
            ));
        }
        let fetch_time_ms = |height| Ok(get_timestamp_ms(&self.fetch_commit(height)?.0).unwrap_or(0));
        let times_ms = (start_height..=end_height).map(fetch_time_ms);
        Ok(estimate_interval_ms(&times_ms.collect::<Result<Vec<_>, SourceError>>()?))
    }
}

/// Returns the pace of a chain from the timestamps of at least two consecutive blocks.
///
/// Too long an interval makes a lagging node ready. A halt must therefore not raise it, and neither must a slow period:
/// readiness holds only while no [`READY_LAG_BLOCK_COUNT`] blocks come at more than twice the declared pace.
fn estimate_interval_ms(times_ms: &[u64]) -> u64 {
    let list_intervals_ms = |block_count: usize| {
        let windows = times_ms.windows(block_count + 1);
        windows.map(move |window| window[block_count].saturating_sub(window[0]) / block_count as u64)
    };
    let mut intervals_ms = Vec::from_iter(list_intervals_ms(1));
    intervals_ms.sort_unstable();
    let fastest_ms = list_intervals_ms(READY_LAG_BLOCK_COUNT).min().unwrap_or(u64::MAX);
    intervals_ms[(intervals_ms.len() - 1) / 2].min(fastest_ms.saturating_mul(2)).max(1)
}

impl GenesisFile {
    /// Describes the chain of `client`, which it trusts.
    pub fn fetch(client: &RpcClient, options: GenesisOptions) -> Result<Self, SourceError> {
        let (first_height, max_block_bytes) =
            options.first_height.map_or_else(|| client.fetch_initial_values(), |height| Ok((height, 0)))?;
        // The application may have replaced the validators of `/genesis`.
        let validators = client.fetch_genesis_validators(first_height)?;
        let select_block_bytes = || {
            let parse = |result| parse_max_bytes(&result);
            let sampled_bytes =
                client.sample_maximum(first_height, ("consensus_params", "--max-block-bytes"), parse)?;
            Ok(sampled_bytes.max(max_block_bytes).max(DEFAULT_MAX_BLOCK_BYTES))
        };
        let select_validator_count = || {
            let parse = |result| parse_number(&result, "/total");
            let count =
                client.sample_maximum(first_height, ("validators", "--max-validator-count"), parse)?;
            let limit = u16::try_from(2 * validators.len().max(count as usize)).unwrap_or(u16::MAX);
            Ok(limit.max(DEFAULT_MAX_VALIDATOR_COUNT))
        };
        let fetch_pin = |height| {
            let id = hash_block_id(&client.fetch_commit(height)?.1.block_id.unwrap_or_default());
            Ok(BlockPin { height, id }.to_string())
        };
        Ok(Self {
            ledger: LEDGER_NAME.to_owned(),
            network: client.fetch_commit(first_height)?.0.chain_id,
            first_height,
            block_interval_ms: options
                .block_interval_ms
                .map_or_else(|| client.measure_interval_ms(first_height), Ok)?,
            max_block_bytes: options.max_block_bytes.map_or_else(select_block_bytes, Ok)?,
            max_validator_count: options.max_validator_count.map_or_else(select_validator_count, Ok)?,
            pin: options.pin_height.map(fetch_pin).transpose()?,
            trusting_period_s: None,
            coding: CodingParameters::default(),
            manifests: None,
            validators,
        })
    }

    /// Parses `text`, if its `ledger` key selects this ledger.
    pub fn parse(text: &str) -> Result<Option<Self>, GenesisError> {
        #[derive(Deserialize)]
        struct Selection {
            ledger: String,
        }
        let is_selected = toml::from_str(text)
            .is_ok_and(|selection: Selection| selection.ledger.eq_ignore_ascii_case(LEDGER_NAME));
        is_selected.then(|| toml::from_str(text)).transpose().map_err(|error| GenesisError(error.to_string()))
    }

    /// Returns the text of the file.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("strings and integers serialize to TOML")
    }

    /// Validates the values and constructs the ledger.
    pub fn build_genesis(&self) -> Result<Genesis, GenesisError> {
        Ok(Genesis { ledger: Arc::new(self.build_ledger()?), coding: self.coding })
    }

    pub(crate) fn build_ledger(&self) -> Result<CometLedger, GenesisError> {
        let values = [
            ("first_height", self.first_height),
            ("block_interval_ms", self.block_interval_ms),
            ("max_block_bytes", self.max_block_bytes.into()),
        ];
        if let Some((key, _)) =
            values.into_iter().chain(self.coding.list_values()).find(|(_, value)| *value == 0)
        {
            return Err(GenesisError(format!("{key} is 0; expected at least 1")));
        }
        let (count, limit) = (self.validators.len(), usize::from(self.max_validator_count));
        let validators = self
            .validators
            .iter()
            .map(|entry| Validator { public_key: entry.public_key, power: entry.voting_power });
        let set = ValidatorSet::new(validators.collect()).filter(|_| count <= limit).ok_or_else(|| {
            GenesisError(format!(
                "validators has {count} entries; expected 1 to max_validator_count ({limit}) distinct keys, whose \
                 voting_power is positive and totals under 2^60"
            ))
        })?;
        let find_priority = |validator: &Validator| {
            self.validators
                .iter()
                .find(|entry| entry.public_key == validator.public_key)
                .map_or(0, |entry| entry.proposer_priority)
        };
        let chain_id = Sha256::new()
            .chain_update(b"cistern/cometbft-chain/v1")
            .chain_update(self.first_height.to_le_bytes())
            .chain_update(self.max_block_bytes.to_le_bytes())
            .chain_update(self.max_validator_count.to_le_bytes())
            .chain_update(set.compute_hash())
            .chain_update(&self.network);
        Ok(CometLedger {
            chain_id: ChainId(chain_id.finalize().into()),
            network: self.network.clone(),
            first_height: self.first_height,
            block_interval_ms: self.block_interval_ms,
            max_block_bytes: self.max_block_bytes.into(),
            max_validator_count: limit,
            initial_priorities: set.get_validators().iter().map(find_priority).collect(),
            initial_validators: set,
            declarations: Declarations {
                // The next block holds each commit.
                certificates: CertificateSchedule::from_interval(CHECKPOINT_INTERVAL).ok(),
                pin: self.pin.as_deref().map(|text| self.parse_pin(text)).transpose()?,
                trusting_period_s: self.trusting_period_s,
                manifests: self.manifests.clone(),
            },
        })
    }

    fn parse_pin(&self, text: &str) -> Result<BlockPin, GenesisError> {
        let pin = text.parse::<BlockPin>().map_err(|error| GenesisError(error.to_string()))?;
        let height = HeightOffset(self.first_height).to_height(pin.height);
        Ok(BlockPin { height: height.map_err(|error| GenesisError(format!("invalid pin: {error}")))?, ..pin })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_ignores_halts_and_is_at_most_twice_the_fastest_pace() {
        let estimate = |periods: &[(usize, u64)]| {
            let gaps_ms = periods.iter().flat_map(|&(block_count, gap_ms)| vec![gap_ms; block_count]);
            let times_ms = std::iter::once(0).chain(gaps_ms).scan(0, |time_ms, gap_ms| {
                *time_ms += gap_ms;
                Some(*time_ms)
            });
            estimate_interval_ms(&Vec::from_iter(times_ms))
        };
        assert_eq!(estimate(&[(500, 200), (1, 1_200_000), (499, 200)]), 200);
        assert_eq!(estimate(&[(1, 1_200_000), (1, 200)]), 200);
        assert_eq!(estimate(&[(100, 200), (900, 5000)]), 400);
        assert_eq!(estimate(&[(503, 5000), (20, 200), (477, 5000)]), 400);
        assert_eq!(estimate(&[(5, 0)]), 1);
    }
}
