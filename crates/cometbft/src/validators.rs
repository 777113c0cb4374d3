//! Weighted ed25519 validator sets, and the changes between two of them.
//!
//! ```text
//! set     = (32-byte key | u64 power)*                        by descending power, then by address
//! changes = (u16 index | u64 power)* | (0xffff | u64 power | 32-byte key)*       a power of 0 removes a validator
//! ```

use std::cmp::Reverse;
use std::collections::HashMap;

use bytes::{Buf, BufMut};
use prost::Message;
use sha2::{Digest, Sha256};
use tendermint_proto::v0_38::crypto::{PublicKey, public_key::Sum};

use crate::merkle::{self, Hash};
use crate::proto::SimpleValidator;

const KEY_BYTES: usize = 32;
const VALIDATOR_BYTES: usize = KEY_BYTES + 8;
/// A removal and an addition.
pub(crate) const MAX_CHANGE_BYTES: usize = 2 * (2 + 8) + KEY_BYTES;
const NEW_VALIDATOR_INDEX: u16 = u16::MAX;
/// CometBFT's `MaxTotalVotingPower`.
const MAX_TOTAL_POWER: u64 = i64::MAX as u64 / 8;
/// A set is near another if at most the inverse of this share of the power has moved.
const DRIFT_DIVISOR: u128 = 6;

/// A member of a [`ValidatorSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validator {
    /// The ed25519 key.
    pub public_key: [u8; KEY_BYTES],
    /// The voting power, at least 1.
    pub power: u64,
}

impl Validator {
    /// Returns CometBFT's address of the key.
    pub fn compute_address(&self) -> [u8; 20] {
        *Sha256::digest(self.public_key).first_chunk().expect("a digest has 32 bytes")
    }
}

/// Distinct validators in CometBFT's order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorSet(Vec<Validator>);

impl ValidatorSet {
    /// Sorts `validators`. Returns `None` if there are none, a key repeats, a power is 0, or the total is above CometBFT's limit.
    pub fn new(mut validators: Vec<Validator>) -> Option<Self> {
        let total_power: u128 = validators.iter().map(|validator| u128::from(validator.power)).sum();
        validators.sort_by_cached_key(|validator| (Reverse(validator.power), validator.compute_address()));
        let set = Self(validators);
        let is_valid = set.0.last()?.power > 0 && set.index_powers().len() == set.0.len();
        (is_valid && total_power <= MAX_TOTAL_POWER.into()).then_some(set)
    }

    /// Returns the validators in index order.
    pub fn get_validators(&self) -> &[Validator] {
        &self.0
    }

    /// Returns the `validators_hash` of a header that this set signs.
    pub fn compute_hash(&self) -> Hash {
        let hash_validator = |validator: &Validator| {
            let pub_key = Some(PublicKey { sum: Some(Sum::Ed25519(validator.public_key.into())) });
            merkle::hash_leaf(
                &SimpleValidator { pub_key, voting_power: validator.power as i64 }.encode_to_vec(),
            )
        };
        merkle::compute_root(&Vec::from_iter(self.0.iter().map(hash_validator)))
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.0.len() * VALIDATOR_BYTES);
        for validator in &self.0 {
            bytes.put_slice(&validator.public_key);
            bytes.put_u64_le(validator.power);
        }
        bytes
    }

    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        Self::new(Self::parse_unchecked(bytes).0).filter(|set| set.encode() == bytes)
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub(crate) fn parse_unchecked(bytes: &[u8]) -> Self {
        let parse_validator = |entry: &[u8; VALIDATOR_BYTES]| Validator {
            public_key: *entry.first_chunk().expect("an entry starts with a key"),
            power: (&entry[KEY_BYTES..]).get_u64_le(),
        };
        Self(bytes.as_chunks().0.iter().map(parse_validator).collect())
    }

    pub(crate) fn get_total_power(&self) -> u64 {
        self.0.iter().map(|validator| validator.power).sum()
    }

    pub(crate) fn index_powers(&self) -> HashMap<&[u8; KEY_BYTES], u64> {
        self.0.iter().map(|validator| (&validator.public_key, validator.power)).collect()
    }

    /// Returns the changes that turn this set into `next`.
    pub(crate) fn encode_changes(&self, next: &Self) -> Vec<u8> {
        let (mut bytes, mut next_powers) = (Vec::new(), next.index_powers());
        for (index, validator) in self.0.iter().enumerate() {
            let power = next_powers.remove(&validator.public_key).unwrap_or(0);
            if power != validator.power {
                bytes.put_u16_le(index as u16);
                bytes.put_u64_le(power);
            }
        }
        for validator in next.0.iter().filter(|validator| next_powers.contains_key(&validator.public_key)) {
            bytes.put_u16_le(NEW_VALIDATOR_INDEX);
            bytes.put_u64_le(validator.power);
            bytes.put_slice(&validator.public_key);
        }
        bytes
    }

    /// Returns `None` if `changes` are malformed or leave no valid set. It also accepts some that no set is encoded as.
    pub(crate) fn apply_changes(&self, mut changes: &[u8]) -> Option<Self> {
        let mut validators = self.0.clone();
        while !changes.is_empty() {
            match (changes.try_get_u16_le().ok()?, changes.try_get_u64_le().ok()?) {
                (NEW_VALIDATOR_INDEX, power) => {
                    validators
                        .push(Validator { public_key: *changes.split_off(..KEY_BYTES)?.as_array()?, power });
                }
                (index, power) => validators.get_mut(usize::from(index))?.power = power,
            }
        }
        validators.retain(|validator| validator.power > 0);
        Self::new(validators)
    }

    /// Returns whether the shares of the power differ from those in `trusted` by at most a sixth in all. Any validators with
    /// over two thirds of this set's power then have over half of that of `trusted`.
    pub(crate) fn is_near(&self, trusted: &Self) -> bool {
        let [total, trusted_total] = [self, trusted].map(|set| u128::from(set.get_total_power()));
        let trusted_powers = trusted.index_powers();
        let compute_gain = |validator: &Validator| {
            let trusted_power = trusted_powers.get(&validator.public_key).copied().unwrap_or(0);
            (u128::from(validator.power) * trusted_total).saturating_sub(u128::from(trusted_power) * total)
        };
        DRIFT_DIVISOR * self.0.iter().map(compute_gain).sum::<u128>() <= total * trusted_total
    }
}
