//! The standard ledger: the reference ledger's bodies and range proofs, with validators that change.
//!
//! ```text
//! header  = the 84 bytes of a reference header | u16 key_count | key_count × 32-byte key
//! compact = the 44 bytes of its compact form   | u16 key_count | key_count × 32-byte key
//! record  = header | certificate | body
//! ```
//!
//! A header with `key_count > 0` is a handover. The validator state is the concatenated keys.

use std::ops::Range;

use bytes::Bytes;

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

#[derive(Debug)]
pub(crate) struct StandardLedger {
    /// Has this chain's id and genesis values, and verifies its bodies.
    base: ReferenceLedger,
    max_validator_count: usize,
    initial_validators: ValidatorState,
    parser: ValidatorSetParser,
}

impl StandardLedger {
    pub(crate) fn new(file: &GenesisFile) -> Result<Self, GenesisError> {
        let public_keys = file.decode_validators()?;
        let initial_count = u16::try_from(public_keys.len()).unwrap_or(u16::MAX);
        let limit = file.max_validator_count.unwrap_or(initial_count.max(DEFAULT_MAX_VALIDATOR_COUNT));
        let domain = [&b"cistern/standard-chain/v1"[..], &limit.to_le_bytes()].concat();
        let base = ReferenceLedger::new(file, &domain, limit)?;
        Ok(Self {
            parser: ValidatorSetParser::new(base.get_chain_id(), limit.into()),
            base,
            max_validator_count: limit.into(),
            initial_validators: ValidatorState(public_keys.concat().into()),
        })
    }

    /// Returns the length of `key_count` and the keys at the start of `bytes`, or a lower bound if `bytes` is shorter.
    fn get_handover_length(&self, height: u64, bytes: &[u8]) -> Result<usize, FormatError> {
        let (key_count, limit) = (
            bytes.first_chunk().map_or(0, |count| u16::from_le_bytes(*count).into()),
            self.max_validator_count,
        );
        if key_count > limit {
            let reason = format!("key_count {key_count} exceeds max_validator_count {limit}");
            return Err(FormatError::MalformedHeader { height, reason });
        }
        Ok(COUNT_BYTES + key_count * KEY_BYTES)
    }
}

/// Turns the reference `header` into one of this ledger, which hands over to `next_keys` unless they are empty.
///
/// # Panics
///
/// If there are over 65,535 keys.
pub fn extend_header(header: Header, next_keys: &[[u8; KEY_BYTES]]) -> Header {
    let key_count = u16::try_from(next_keys.len()).expect("key_count fits in 16 bits");
    let compact = [&header.compact[..], &key_count.to_le_bytes(), next_keys.as_flattened()].concat();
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
        let max_header_bytes = HEADER_BYTES + COUNT_BYTES + self.max_validator_count * KEY_BYTES;
        (max_header_bytes + quorum::get_certificate_length(self.max_validator_count)) as u64
    }

    fn get_declarations(&self) -> &Declarations {
        self.base.get_declarations()
    }

    fn describe(&self) -> Vec<(String, String)> {
        let mut values = self.base.describe();
        values.push(("max_validator_count".into(), self.max_validator_count.to_string()));
        values
    }

    fn expand_header(&self, height: u64, parent_id: BlockId, bytes: &[u8]) -> Result<Header, FormatError> {
        let handover_length =
            self.get_handover_length(height, bytes.get(COMPACT_BYTES..).unwrap_or_default())?;
        let compact =
            bytes.get(..COMPACT_BYTES + handover_length).ok_or(FormatError::TruncatedHeader { height })?;
        let header = reference::decode_compact(height, parent_id, compact);
        FormatError::check_body_length(height, header.body_length, self.get_max_block_bytes())?;
        Ok(header)
    }

    fn parse_record_prefix(&self, bytes: &[u8]) -> Result<Parsed<RecordPrefix>, FormatError> {
        let report_incomplete =
            |length| Ok(Parsed::Incomplete { min_length: length + quorum::get_certificate_length(0) });
        let Some((encoding, suffix)) = bytes.split_first_chunk() else {
            return report_incomplete(HEADER_BYTES + COUNT_BYTES);
        };
        let (height, parent_id, mut compact) = reference::split_header(encoding);
        let header_length = HEADER_BYTES + self.get_handover_length(height, suffix)?;
        let Some(handover) = bytes.get(HEADER_BYTES..header_length) else {
            return report_incomplete(header_length);
        };
        compact.extend_from_slice(handover);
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
        let next_keys = &header.compact[COMPACT_BYTES + COUNT_BYTES..];
        (!next_keys.is_empty()).then(|| ValidatorState(Bytes::copy_from_slice(next_keys)))
    }

    fn list_validators(&self, validators: &ValidatorState) -> Vec<Validator> {
        quorum::list_validators(validators)
    }

    /// A handover always has a certificate, so its keys are checked here and not each time a header is read.
    fn verify_certificate(
        &self,
        validators: &ValidatorState,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<(), QuorumError> {
        self.parser.parse_state(validators)?.verify_certificate(header.id, certificate)?;
        self.get_handover(header).map_or(Ok(()), |next| self.parser.check_handover(&next))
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
        self.parser.parse_state(validators).ok()?.find_validator(public_key)
    }

    fn is_quorum(&self, validators: &ValidatorState, validator_indices: &[u16]) -> bool {
        self.parser.parse_state(validators).is_ok_and(|set| set.is_quorum(validator_indices))
    }

    fn verify_manifest_signature(
        &self,
        validators: &ValidatorState,
        digest: &[u8; 32],
        signature: &ValidatorSignature,
    ) -> Result<(), QuorumError> {
        self.parser.parse_state(validators)?.verify_manifest_signature(digest, signature)
    }
}
