//! The rotating ledger: a flat SHA-256 body hash, and validators that change through handover headers.
//!
//! It shares neither header layout nor hash with the reference ledger, so it exercises every part of
//! the [`Ledger`] trait. Header integers are big-endian.
//!
//! ```text
//! compact = body_hash | u64 timestamp_ms | u32 body_length | u8 key_count | key_count × 32-byte key
//! header  = parent_id | u64 height | compact
//! record  = header | certificate | body
//! ```
//!
//! A header with `key_count > 0` is a handover. The validator state is the concatenated keys.

mod builder;

pub use builder::ChainBuilder;
use bytes::{Buf, BufMut, Bytes};
use sha2::{Digest, Sha256};

use crate::{
    BlockId, BodyError, Certificate, ChainId, CompactHeader, Declarations, FormatError, GenesisError,
    GenesisFile, Header, Ledger, Parsed, QuorumError, RecordPrefix, Validator, ValidatorSignature,
    ValidatorState,
    quorum::{self, KEY_BYTES, ValidatorSet, ValidatorSetParser},
};

/// The value of the `ledger` key that selects this ledger.
pub const LEDGER_NAME: &str = "rotating";
const MAX_VALIDATOR_COUNT: usize = u8::MAX as usize;
const HASH_BYTES: usize = 32;
/// The length of `parent_id` and `height`.
const LINK_BYTES: usize = 40;
/// The length of a compact header up to and including `key_count`.
const FIXED_BYTES: usize = 45;

#[derive(Debug)]
pub(crate) struct RotatingLedger {
    chain_id: ChainId,
    block_interval_ms: u64,
    max_block_bytes: u64,
    initial_validators: ValidatorState,
    parser: ValidatorSetParser,
    description: Vec<(String, String)>,
    declarations: Declarations,
}

impl RotatingLedger {
    pub(crate) fn new(file: &GenesisFile) -> Result<Self, GenesisError> {
        let public_keys = file.decode_validators()?;
        let chain_id = file.compute_chain_id(b"cistern/rotating-chain/v1", &public_keys);
        ValidatorSet::new(chain_id, &public_keys, MAX_VALIDATOR_COUNT)?;
        Ok(Self {
            chain_id,
            block_interval_ms: file.block_interval_ms,
            max_block_bytes: file.max_block_bytes.into(),
            initial_validators: ValidatorState(public_keys.concat().into()),
            parser: ValidatorSetParser::new(chain_id, MAX_VALIDATOR_COUNT),
            description: file.describe(&public_keys),
            declarations: file.build_declarations()?,
        })
    }
}

/// Returns the length of the compact header at the start of `bytes`, or a lower bound if `bytes` ends
/// before `key_count`.
fn get_compact_length(bytes: &[u8]) -> usize {
    FIXED_BYTES + bytes.get(FIXED_BYTES - 1).map_or(0, |&key_count| usize::from(key_count) * KEY_BYTES)
}

fn encode_compact(timestamp_ms: u64, body: &[u8], next_keys: &[[u8; KEY_BYTES]]) -> Vec<u8> {
    let mut compact = Sha256::digest(body).to_vec();
    compact.put_u64(timestamp_ms);
    compact.put_u32(body.len().try_into().expect("body_length fits in 32 bits"));
    compact.put_u8(next_keys.len().try_into().expect("the genesis file limits the validator count"));
    compact.put_slice(next_keys.as_flattened());
    compact
}

/// Parses a whole compact header without applying any limit.
fn decode_compact(height: u64, parent_id: BlockId, compact: &[u8]) -> Header {
    let id = Sha256::new().chain_update(parent_id.0).chain_update(height.to_be_bytes()).chain_update(compact);
    let mut fields = &compact[HASH_BYTES..];
    Header {
        height,
        timestamp_ms: fields.get_u64(),
        body_length: fields.get_u32().into(),
        id: BlockId(id.finalize().into()),
        parent_id,
        compact: CompactHeader::from_slice(compact),
    }
}

impl Ledger for RotatingLedger {
    fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    fn get_block_interval_ms(&self) -> u64 {
        self.block_interval_ms
    }

    fn get_max_block_bytes(&self) -> u64 {
        self.max_block_bytes
    }

    fn get_max_prefix_bytes(&self) -> u64 {
        let max_header_bytes = LINK_BYTES + FIXED_BYTES + MAX_VALIDATOR_COUNT * KEY_BYTES;
        (max_header_bytes + quorum::get_certificate_length(MAX_VALIDATOR_COUNT)) as u64
    }

    fn get_declarations(&self) -> &Declarations {
        &self.declarations
    }

    fn describe(&self) -> Vec<(String, String)> {
        self.description.clone()
    }

    fn expand_header(&self, height: u64, parent_id: BlockId, bytes: &[u8]) -> Result<Header, FormatError> {
        let compact =
            bytes.get(..get_compact_length(bytes)).ok_or(FormatError::TruncatedHeader { height })?;
        let header = decode_compact(height, parent_id, compact);
        FormatError::check_body_length(height, header.body_length, self.max_block_bytes)?;
        let (next_keys, _) = compact[FIXED_BYTES..].as_chunks();
        if !next_keys.is_empty() {
            ValidatorSet::new(self.chain_id, next_keys, MAX_VALIDATOR_COUNT)
                .map_err(|error| FormatError::MalformedHeader { height, reason: error.to_string() })?;
        }
        Ok(header)
    }

    fn parse_record_prefix(&self, bytes: &[u8]) -> Result<Parsed<RecordPrefix>, FormatError> {
        let header_length = LINK_BYTES + get_compact_length(bytes.get(LINK_BYTES..).unwrap_or_default());
        let Some(mut fields) = bytes.get(..header_length) else {
            return Ok(Parsed::Incomplete { min_length: header_length + quorum::get_certificate_length(0) });
        };
        let mut parent_id = BlockId::default();
        fields.copy_to_slice(&mut parent_id.0);
        let header = self.expand_header(fields.get_u64(), parent_id, fields)?;
        quorum::parse_certificate(header, bytes, header_length, MAX_VALIDATOR_COUNT)
    }

    fn write_record_prefix(&self, header: &Header, certificate: Option<&Certificate>, output: &mut Vec<u8>) {
        output.put_slice(&header.parent_id.0);
        output.put_u64(header.height);
        output.put_slice(&header.compact);
        quorum::write_certificate(certificate, output);
    }

    fn get_initial_validators(&self) -> ValidatorState {
        self.initial_validators.clone()
    }

    fn get_handover(&self, header: &Header) -> Option<ValidatorState> {
        let next_keys = &header.compact[FIXED_BYTES..];
        (!next_keys.is_empty()).then(|| ValidatorState(Bytes::copy_from_slice(next_keys)))
    }

    fn list_validators(&self, validators: &ValidatorState) -> Vec<Validator> {
        quorum::list_validators(validators)
    }

    fn verify_certificate(
        &self,
        validators: &ValidatorState,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<(), QuorumError> {
        self.parser.parse_state(validators)?.verify_certificate(header.id, certificate)
    }

    fn verify_body(&self, header: &Header, body: &[u8]) -> Result<(), BodyError> {
        BodyError::check_length(header.height, body.len(), header.body_length)?;
        if Sha256::digest(body)[..] == header.compact[..HASH_BYTES] {
            Ok(())
        } else {
            Err(BodyError::HashMismatch { height: header.height })
        }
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
