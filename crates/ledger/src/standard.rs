//! The standard ledger: the reference ledger's bodies and range proofs, with validators that change.
//!
//! ```text
//! header       = the 84 bytes of a reference header | handover | replacements
//! compact      = the 44 bytes of its compact form   | handover | replacements
//! handover     = u16 key_count | key_count × 32-byte key
//! replacements = u8 count | count × (u16 index | 32-byte key)          indices ascending
//! record       = header | certificate | body
//! state        = replacements of the last header | keys of the last handover
//! ```
//!
//! A header with `key_count > 0` is a handover, whose certificate every node keeps. With
//! [`GenesisFile::allow_key_replacements`], up to a sixth of the keys can be replaced between two handovers: each header lists all
//! its validators that the last handover did not name. A quorum then has only over half of that handover's keys.

use std::ops::Range;

use bytes::Buf;

use crate::{
    BlockId, BodyError, Certificate, ChainId, Declarations, FormatError, GenesisError, GenesisFile, Header,
    Ledger, Parsed, QuorumError, RecordPrefix, Validator, ValidatorSignature, ValidatorState,
    quorum::{self, KEY_BYTES, ValidatorSetParser},
    reference::{self, COMPACT_BYTES, HEADER_BYTES, ReferenceLedger},
};

/// The value of the `ledger` key that selects this ledger.
pub const LEDGER_NAME: &str = "standard";
/// The default of `max_validator_count`, unless the genesis file lists more validators.
pub const DEFAULT_MAX_VALIDATOR_COUNT: u16 = 255;
const COUNT_BYTES: usize = 2;
const REPLACEMENT_BYTES: usize = 2 + KEY_BYTES;
const NO_REPLACEMENTS: &[u8] = &[0];

/// Returns how many keys of a handover with `key_count` keys a header may replace.
pub fn get_max_replacement_count(key_count: usize) -> usize {
    (key_count / 6).min(u8::MAX.into())
}

/// Returns the length of the replacements at the start of `bytes`, or a lower bound if it is empty.
fn get_replacements_length(bytes: &[u8]) -> usize {
    1 + bytes.first().map_or(0, |&count| usize::from(count) * REPLACEMENT_BYTES)
}

/// Returns the keys that `header` hands over to, and its replacements.
fn split_suffix(header: &Header) -> (&[u8], &[u8]) {
    let mut suffix = &header.compact[COMPACT_BYTES..];
    let key_count = usize::from(suffix.get_u16_le());
    suffix.split_at(key_count * KEY_BYTES)
}

/// Returns the replacements and the keys of `validators`.
fn split_state(validators: &ValidatorState) -> (&[u8], &[u8]) {
    validators.0.split_at_checked(get_replacements_length(&validators.0)).unwrap_or_default()
}

fn build_state(replacements: &[u8], keys: &[u8]) -> ValidatorState {
    ValidatorState([replacements, keys].concat().into())
}

/// Returns the concatenated `keys` after `replacements`, or `None` if those are too many, unordered or out of range.
fn replace_keys(keys: &[u8], replacements: &[u8]) -> Option<ValidatorState> {
    let (mut keys, mut min_index) = (keys.as_chunks::<KEY_BYTES>().0.to_vec(), 0);
    let entries = replacements.get(1..)?.as_chunks::<REPLACEMENT_BYTES>().0;
    for [low, high, key @ ..] in entries {
        let index = usize::from(u16::from_le_bytes([*low, *high]));
        *keys.get_mut(index).filter(|_| index >= min_index)? = *key;
        min_index = index + 1;
    }
    (entries.len() <= get_max_replacement_count(keys.len()))
        .then(|| ValidatorState(keys.into_flattened().into()))
}

/// Returns the concatenated keys in force; none if `validators` is malformed.
fn build_present_keys(validators: &ValidatorState) -> ValidatorState {
    let (replacements, keys) = split_state(validators);
    replace_keys(keys, replacements).unwrap_or_default()
}

#[derive(Debug)]
pub(crate) struct StandardLedger {
    /// Has this chain's id and genesis values, and verifies its bodies.
    base: ReferenceLedger,
    max_validator_count: usize,
    allow_key_replacements: bool,
    initial_validators: ValidatorState,
    parser: ValidatorSetParser,
}

impl StandardLedger {
    pub(crate) fn new(file: &GenesisFile) -> Result<Self, GenesisError> {
        let public_keys = file.decode_validators()?;
        let initial_count = u16::try_from(public_keys.len()).unwrap_or(u16::MAX);
        let limit = file.max_validator_count.unwrap_or(initial_count.max(DEFAULT_MAX_VALIDATOR_COUNT));
        let prefix = match file.allow_key_replacements {
            true => "cistern/standard-chain-with-replacements/v1",
            false => "cistern/standard-chain/v1",
        };
        let domain = [prefix.as_bytes(), &limit.to_le_bytes()].concat();
        let base = ReferenceLedger::new(file, &domain, limit)?;
        Ok(Self {
            parser: ValidatorSetParser::new(base.get_chain_id(), limit.into()),
            base,
            max_validator_count: limit.into(),
            allow_key_replacements: file.allow_key_replacements,
            initial_validators: build_state(NO_REPLACEMENTS, public_keys.as_flattened()),
        })
    }

    /// Returns the concatenated keys that certify `header`; none if its replacements are invalid.
    fn build_signing_keys(&self, validators: &ValidatorState, header: &Header) -> ValidatorState {
        Some(split_suffix(header).1)
            .filter(|replacements| self.allow_key_replacements || *replacements == NO_REPLACEMENTS)
            .and_then(|replacements| replace_keys(split_state(validators).1, replacements))
            .unwrap_or_default()
    }

    /// Returns the length of the handover and the replacements at the start of `bytes`, or a lower bound if `bytes` is shorter.
    fn get_suffix_length(&self, height: u64, bytes: &[u8]) -> Result<usize, FormatError> {
        let (key_count, limit) = (
            bytes.first_chunk().map_or(0, |count| u16::from_le_bytes(*count).into()),
            self.max_validator_count,
        );
        if key_count > limit {
            let reason = format!("key_count {key_count} exceeds max_validator_count {limit}");
            return Err(FormatError::MalformedHeader { height, reason });
        }
        let handover_length = COUNT_BYTES + key_count * KEY_BYTES;
        let replacements_length = get_replacements_length(bytes.get(handover_length..).unwrap_or_default());
        if replacements_length > NO_REPLACEMENTS.len() && !self.allow_key_replacements {
            let reason = "it replaces keys without a handover, but the genesis file does not set allow_key_replacements";
            return Err(FormatError::MalformedHeader { height, reason: reason.into() });
        }
        if replacements_length > 1 + get_max_replacement_count(limit) * REPLACEMENT_BYTES {
            let reason = format!("it replaces over a sixth of max_validator_count {limit}");
            return Err(FormatError::MalformedHeader { height, reason });
        }
        Ok(handover_length + replacements_length)
    }
}

/// Turns the reference `header` into one of this ledger, which hands over to `next_keys` unless they are empty.
/// `replacements` are the index and the key of each validator of this block that the last handover did not name, by index.
///
/// # Panics
///
/// If there are over 65,535 keys or 255 replacements.
pub fn extend_header(
    header: Header,
    next_keys: &[[u8; KEY_BYTES]],
    replacements: &[(u16, [u8; KEY_BYTES])],
) -> Header {
    let key_count = u16::try_from(next_keys.len()).expect("key_count fits in 16 bits");
    let mut compact = [&header.compact[..], &key_count.to_le_bytes(), next_keys.as_flattened()].concat();
    compact.push(u8::try_from(replacements.len()).expect("the count of replacements fits in 8 bits"));
    for (index, key) in replacements {
        compact.extend_from_slice(&index.to_le_bytes());
        compact.extend_from_slice(key);
    }
    reference::decode_compact(header.height, header.parent_id, &compact)
}

impl Ledger for StandardLedger {
    fn get_chain_id(&self) -> ChainId {
        self.base.get_chain_id()
    }

    fn get_block_interval_ms(&self) -> u64 {
        self.base.get_block_interval_ms()
    }

    fn get_max_block_bytes(&self) -> u64 {
        self.base.get_max_block_bytes()
    }

    fn get_max_prefix_bytes(&self) -> u64 {
        let max_header_bytes = HEADER_BYTES
            + COUNT_BYTES
            + self.max_validator_count * KEY_BYTES
            + 1
            + get_max_replacement_count(self.max_validator_count) * REPLACEMENT_BYTES;
        (max_header_bytes + quorum::get_certificate_length(self.max_validator_count)) as u64
    }

    fn get_declarations(&self) -> &Declarations {
        self.base.get_declarations()
    }

    fn describe(&self) -> Vec<(String, String)> {
        let mut values = self.base.describe();
        values.push(("max_validator_count".into(), self.max_validator_count.to_string()));
        values.push(("allow_key_replacements".into(), self.allow_key_replacements.to_string()));
        values
    }

    fn expand_header(&self, height: u64, parent_id: BlockId, bytes: &[u8]) -> Result<Header, FormatError> {
        let suffix_length = self.get_suffix_length(height, bytes.get(COMPACT_BYTES..).unwrap_or_default())?;
        let compact =
            bytes.get(..COMPACT_BYTES + suffix_length).ok_or(FormatError::TruncatedHeader { height })?;
        let header = reference::decode_compact(height, parent_id, compact);
        FormatError::check_body_length(height, header.body_length, self.get_max_block_bytes())?;
        Ok(header)
    }

    fn parse_record_prefix(&self, bytes: &[u8]) -> Result<Parsed<RecordPrefix>, FormatError> {
        let report_incomplete =
            |length| Ok(Parsed::Incomplete { min_length: length + quorum::get_certificate_length(0) });
        let Some((encoding, suffix)) = bytes.split_first_chunk() else {
            return report_incomplete(HEADER_BYTES + COUNT_BYTES + NO_REPLACEMENTS.len());
        };
        let (height, parent_id, mut compact) = reference::split_header(encoding);
        let header_length = HEADER_BYTES + self.get_suffix_length(height, suffix)?;
        let Some(suffix) = bytes.get(HEADER_BYTES..header_length) else {
            return report_incomplete(header_length);
        };
        compact.extend_from_slice(suffix);
        let header = self.expand_header(height, parent_id, &compact)?;
        quorum::parse_certificate(header, bytes, header_length, self.max_validator_count)
    }

    fn write_record_prefix(&self, header: &Header, certificate: Option<&Certificate>, output: &mut Vec<u8>) {
        self.base.write_record_prefix(header, certificate, output);
    }

    fn get_initial_validators(&self) -> ValidatorState {
        self.initial_validators.clone()
    }

    fn get_handover(&self, header: &Header) -> Option<ValidatorState> {
        let next_keys = split_suffix(header).0;
        (!next_keys.is_empty()).then(|| build_state(NO_REPLACEMENTS, next_keys))
    }

    fn get_term_validators(&self, validators: &ValidatorState) -> ValidatorState {
        build_state(NO_REPLACEMENTS, split_state(validators).1)
    }

    fn advance_validators(&self, validators: &ValidatorState, header: &Header) -> Option<ValidatorState> {
        let ((old_replacements, keys), replacements) = (split_state(validators), split_suffix(header).1);
        self.get_handover(header)
            .or_else(|| (replacements != old_replacements).then(|| build_state(replacements, keys)))
    }

    fn verify_transition(&self, validators: &ValidatorState, header: &Header) -> Result<(), FormatError> {
        self.get_suffix_length(header.height, &header.compact[COMPACT_BYTES..])?;
        if split_suffix(header).1 == split_state(validators).0
            || self.parser.parse_state(&self.build_signing_keys(validators, header)).is_ok()
        {
            return Ok(());
        }
        let reason = "expected replacements of at most a sixth of the last handover's keys, by ascending index, that leave \
                      distinct valid keys";
        Err(FormatError::MalformedHeader { height: header.height, reason: reason.into() })
    }

    fn list_validators(&self, validators: &ValidatorState) -> Vec<Validator> {
        quorum::list_validators(&build_present_keys(validators))
    }

    fn list_signers(
        &self,
        validators: &ValidatorState,
        header: &Header,
        certificate: &Certificate,
    ) -> Vec<Vec<u8>> {
        quorum::list_signers(&self.build_signing_keys(validators, header), certificate)
    }

    /// A handover always has a certificate, so its keys are checked here and not each time a header is read.
    fn verify_certificate(
        &self,
        validators: &ValidatorState,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<(), QuorumError> {
        self.parser
            .parse_state(&self.build_signing_keys(validators, header))?
            .verify_certificate(header.id, certificate)?;
        self.get_handover(header)
            .map_or(Ok(()), |next| self.parser.check_handover(&build_present_keys(&next)))
    }

    fn verify_body(&self, header: &Header, body: &[u8]) -> Result<(), BodyError> {
        self.base.verify_body(header, body)
    }

    fn get_split_alignment(&self) -> Option<u64> {
        self.base.get_split_alignment()
    }

    fn get_proof_length(&self, body_length: u64, range: Range<u64>) -> u64 {
        self.base.get_proof_length(body_length, range)
    }

    fn prove_ranges(
        &self,
        header: &Header,
        body: &[u8],
        ranges: &[Range<u64>],
    ) -> Result<Vec<Vec<u8>>, BodyError> {
        self.base.prove_ranges(header, body, ranges)
    }

    fn verify_range(
        &self,
        header: &Header,
        range: Range<u64>,
        data: &[u8],
        proof: &[u8],
    ) -> Result<(), BodyError> {
        self.base.verify_range(header, range, data, proof)
    }

    fn find_validator(&self, validators: &ValidatorState, public_key: &[u8]) -> Option<u16> {
        self.parser.parse_state(&build_present_keys(validators)).ok()?.find_validator(public_key)
    }

    fn is_quorum(&self, validators: &ValidatorState, validator_indices: &[u16]) -> bool {
        self.parser
            .parse_state(&build_present_keys(validators))
            .is_ok_and(|set| set.is_quorum(validator_indices))
    }

    fn verify_manifest_signature(
        &self,
        validators: &ValidatorState,
        digest: &[u8; 32],
        signature: &ValidatorSignature,
    ) -> Result<(), QuorumError> {
        self.parser.parse_state(&build_present_keys(validators))?.verify_manifest_signature(digest, signature)
    }
}
