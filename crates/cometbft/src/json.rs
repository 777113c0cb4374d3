//! CometBFT's JSON. `tendermint-proto` has most of it, and this module corrects where that differs from what nodes write.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::Serialize;
use serde::de::{DeserializeOwned, Error as _};
use serde_json::{Error, Value, json};

use crate::proto::{Block, Data};
use crate::validators::Validator;

const ED25519_KEY_TYPE: &str = "tendermint/PubKeyEd25519";
/// The keys of evidence in `tendermint-proto`, and as CometBFT up to 0.38 writes them.
const EVIDENCE_KEYS: [(&str, &str); 6] = [
    ("total_voting_power", "TotalVotingPower"),
    ("validator_power", "ValidatorPower"),
    ("timestamp", "Timestamp"),
    ("conflicting_block", "ConflictingBlock"),
    ("common_height", "CommonHeight"),
    ("byzantine_validators", "ByzantineValidators"),
];

/// Calls `visit` for each field of each object in `value`, outer ones first.
fn visit_fields(value: &mut Value, visit: &impl Fn(&str, &mut Value)) {
    match value {
        Value::Object(fields) => fields.iter_mut().for_each(|(key, value)| {
            visit(key, value);
            visit_fields(value, visit);
        }),
        Value::Array(items) => items.iter_mut().for_each(|item| visit_fields(item, visit)),
        _ => {}
    }
}

fn rename_keys(value: &mut Value, renamings: [(&str, &str); EVIDENCE_KEYS.len()]) {
    let Some(fields) = value.as_object_mut() else { return };
    for (old_key, new_key) in renamings {
        fields.remove(old_key).and_then(|value| fields.insert(new_key.to_owned(), value));
    }
}

pub(crate) fn decode_value<T: DeserializeOwned>(mut value: Value) -> Result<T, Error> {
    visit_fields(&mut value, &|key, value| match (key, &mut *value) {
        ("value", _) => rename_keys(value, EVIDENCE_KEYS.map(|(proto_key, key)| (key, proto_key))),
        // Releases before 0.38 have no vote extensions.
        ("vote_a" | "vote_b", Value::Object(vote)) => {
            for key in ["extension", "extension_signature"] {
                let bytes = vote.get(key).and_then(|text| BASE64_STANDARD.decode(text.as_str()?).ok());
                vote.insert(key.to_owned(), json!(bytes));
            }
        }
        ("byzantine_validators", Value::Null) => *value = json!([]),
        _ => {}
    });
    serde_json::from_value(value)
}

pub(crate) fn encode_value(value: &impl Serialize) -> Result<Value, Error> {
    let mut value = serde_json::to_value(value)?;
    visit_fields(&mut value, &|key, value| match (key, &mut *value) {
        ("value", _) => rename_keys(value, EVIDENCE_KEYS),
        ("version", Value::Object(version)) => version.retain(|_, number| number != "0"),
        ("evidence" | "signatures", Value::Null) => *value = json!([]),
        ("signature", Value::String(text)) if text.is_empty() => *value = Value::Null,
        ("extension" | "extension_signature", Value::Array(bytes)) => {
            let bytes = Vec::from_iter(bytes.iter().filter_map(Value::as_u64).map(|byte| byte as u8));
            *value = BASE64_STANDARD.encode(bytes).into();
        }
        _ => {}
    });
    Ok(value)
}

/// Parses the `block` of a response to `/block`.
pub fn decode_block(mut value: Value) -> Result<Block, Error> {
    // The constant-time base64 of `tendermint-proto` is too slow for transactions.
    let texts: Option<Vec<String>> =
        serde_json::from_value(value.pointer_mut("/data/txs").map(Value::take).unwrap_or_default())?;
    let txs = texts
        .iter()
        .flatten()
        .map(|text| BASE64_STANDARD.decode(text))
        .collect::<Result<_, _>>()
        .map_err(Error::custom)?;
    Ok(Block { data: Some(Data { txs }), ..decode_value(value)? })
}

/// The inverse of [`decode_block`].
pub fn encode_block(mut block: Block) -> Result<Value, Error> {
    let txs = block.data.take().unwrap_or_default().txs;
    let mut value = encode_value(&block)?;
    value["data"]["txs"] = txs.into_iter().map(|bytes| BASE64_STANDARD.encode(bytes)).collect();
    Ok(value)
}

/// Parses an entry of the response to `/validators`, and returns its proposer priority too.
pub(crate) fn decode_validator(value: &Value) -> Result<(Validator, i64), Error> {
    let key = &value["pub_key"];
    if key["type"] != ED25519_KEY_TYPE {
        return Err(Error::custom(format!(
            "a validator's key has type {}; only ed25519 is supported",
            key["type"]
        )));
    }
    let parse_fields = || {
        let public_key = BASE64_STANDARD.decode(key["value"].as_str()?).ok()?.try_into().ok()?;
        let power = value["voting_power"].as_str()?.parse().ok()?;
        Some((Validator { public_key, power }, value["proposer_priority"].as_str()?.parse().ok()?))
    };
    parse_fields()
        .ok_or_else(|| Error::custom("a validator lacks a key, a voting_power or a proposer_priority"))
}

pub(crate) fn encode_validator(validator: &Validator, priority: i64) -> Value {
    json!({
        "address": hex::encode_upper(validator.compute_address()),
        "pub_key": { "type": ED25519_KEY_TYPE, "value": BASE64_STANDARD.encode(validator.public_key) },
        "voting_power": validator.power.to_string(),
        "proposer_priority": priority.to_string(),
    })
}
