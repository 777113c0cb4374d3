//! The reference ledger: a fixed validator set, and BLAKE3 for headers and bodies.
//!
//! ```text
//! header  = u64 height | u64 timestamp_ms | u32 body_length | parent_hash | body_hash    84 bytes
//! compact =              u64 timestamp_ms | u32 body_length |               body_hash    44 bytes
//! record  = header | certificate | body
//! ```

mod builder;
pub mod chunk_proof;
mod range_proof;

use std::ops::Range;

pub use builder::ChainBuilder;
use bytes::Buf;
use smallvec::SmallVec;

use crate::{
    BlockId, BodyError, Certificate, ChainId, CompactHeader, Declarations, FormatError, GenesisError,
    GenesisFile, Header, Ledger, Parsed, QuorumError, RecordPrefix, Validator, ValidatorSignature,
    ValidatorState,
    ledger::check_range,
    quorum::{self, ValidatorSet},
};

/// The value of the `ledger` key that selects this ledger.
pub const LEDGER_NAME: &str = "reference";
pub(crate) const HEADER_BYTES: usize = 84;
pub(crate) const COMPACT_BYTES: usize = 44;
/// The offset of `body_hash` in a compact header.
const BODY_HASH_OFFSET: usize = 12;

#[derive(Debug)]
pub(crate) struct ReferenceLedger {
    chain_id: ChainId,
    block_interval_ms: u64,
    max_block_bytes: u64,
    validators: ValidatorSet,
    description: Vec<(String, String)>,
    declarations: Declarations,
}

impl ReferenceLedger {
    /// `domain` is the prefix of the chain id.
    pub(crate) fn new(
        file: &GenesisFile,
        domain: &[u8],
        max_validator_count: u16,
    ) -> Result<Self, GenesisError> {
        let public_keys = file.decode_validators()?;
        let chain_id = file.compute_chain_id(domain, &public_keys);
        Ok(Self {
            chain_id,
            block_interval_ms: file.block_interval_ms,
            max_block_bytes: file.max_block_bytes.into(),
            validators: ValidatorSet::new(chain_id, &public_keys, max_validator_count.into())?,
            description: file.describe(&public_keys),
            declarations: file.build_declarations()?,
        })
    }
}

/// The standard ledger's `compact` has a suffix, which ends its header too.
fn encode_header(height: u64, parent_id: BlockId, compact: &[u8]) -> SmallVec<[u8; 128]> {
    let mut encoding = SmallVec::from_slice(&height.to_le_bytes());
    encoding.extend_from_slice(&compact[..BODY_HASH_OFFSET]);
    encoding.extend_from_slice(&parent_id.0);
    encoding.extend_from_slice(&compact[BODY_HASH_OFFSET..]);
    encoding
}

/// Returns the height, the parent id and the compact form of a header.
pub(crate) fn split_header(encoding: &[u8; HEADER_BYTES]) -> (u64, BlockId, CompactHeader) {
    let parent_id = BlockId(encoding[20..52].try_into().expect("the range has 32 bytes"));
    let mut compact = CompactHeader::from_slice(&encoding[8..20]);
    compact.extend_from_slice(&encoding[52..]);
    ((&encoding[..8]).get_u64_le(), parent_id, compact)
}

/// Parses a whole compact header without applying any limit.
pub(crate) fn decode_compact(height: u64, parent_id: BlockId, compact: &[u8]) -> Header {
    let mut fields = compact;
    let (timestamp_ms, body_length) = (fields.get_u64_le(), fields.get_u32_le().into());
    let id = BlockId(blake3::hash(&encode_header(height, parent_id, compact)).into());
    Header { height, timestamp_ms, body_length, id, parent_id, compact: CompactHeader::from_slice(compact) }
}

/// Creates a header from its fields, without applying any limit.
pub fn build_header(
    height: u64,
    parent_id: BlockId,
    timestamp_ms: u64,
    body_length: u32,
    body_hash: &[u8; 32],
) -> Header {
    let mut compact = [0; COMPACT_BYTES];
    compact[..8].copy_from_slice(&timestamp_ms.to_le_bytes());
    compact[8..BODY_HASH_OFFSET].copy_from_slice(&body_length.to_le_bytes());
    compact[BODY_HASH_OFFSET..].copy_from_slice(body_hash);
    decode_compact(height, parent_id, &compact)
}

fn check_body_hash(header: &Header, body_hash: [u8; 32]) -> Result<(), BodyError> {
    if body_hash == header.compact[BODY_HASH_OFFSET..COMPACT_BYTES] {
        Ok(())
    } else {
        Err(BodyError::HashMismatch { height: header.height })
    }
}

/// Returns the chunks of `range`, if it is provable and the lengths of its data and its proof match.
impl Ledger for ReferenceLedger {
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
        (HEADER_BYTES + quorum::get_certificate_length(self.validators.get_count())) as u64
    }

    fn get_declarations(&self) -> &Declarations {
        &self.declarations
    }

    fn describe(&self) -> Vec<(String, String)> {
        self.description.clone()
    }

    fn expand_header(&self, height: u64, parent_id: BlockId, bytes: &[u8]) -> Result<Header, FormatError> {
        let compact = bytes.get(..COMPACT_BYTES).ok_or(FormatError::TruncatedHeader { height })?;
        let header = decode_compact(height, parent_id, compact);
        FormatError::check_body_length(height, header.body_length, self.max_block_bytes)?;
        Ok(header)
    }

    fn parse_record_prefix(&self, bytes: &[u8]) -> Result<Parsed<RecordPrefix>, FormatError> {
        let Some(encoding) = bytes.first_chunk::<HEADER_BYTES>() else {
            return Ok(Parsed::Incomplete { min_length: HEADER_BYTES + quorum::get_certificate_length(0) });
        };
        let (height, parent_id, compact) = split_header(encoding);
        let header = self.expand_header(height, parent_id, &compact)?;
        quorum::parse_certificate(header, bytes, HEADER_BYTES, self.validators.get_count())
    }

    fn write_record_prefix(&self, header: &Header, certificate: Option<&Certificate>, output: &mut Vec<u8>) {
        output.extend_from_slice(&encode_header(header.height, header.parent_id, &header.compact));
        quorum::write_certificate(certificate, output);
    }

    fn list_validators(&self, _validators: &ValidatorState) -> Vec<Validator> {
        self.validators.list_validators()
    }

    fn verify_certificate(
        &self,
        _validators: &ValidatorState,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<(), QuorumError> {
        self.validators.verify_certificate(header.id, certificate)
    }

    fn verify_body(&self, header: &Header, body: &[u8]) -> Result<(), BodyError> {
        BodyError::check_length(header.height, body.len(), header.body_length)?;
        check_body_hash(header, blake3::hash(body).into())
    }

    fn get_split_alignment(&self) -> Option<u64> {
        Some(range_proof::CHUNK_BYTES)
    }

    fn get_proof_length(&self, body_length: u64, range: Range<u64>) -> u64 {
        range_proof::get_proof_length(body_length, &range)
    }

    fn prove_ranges(
        &self,
        header: &Header,
        body: &[u8],
        ranges: &[Range<u64>],
    ) -> Result<Vec<Vec<u8>>, BodyError> {
        ranges.iter().try_for_each(|range| check_range(header, range, self.get_split_alignment()))?;
        BodyError::check_length(header.height, body.len(), header.body_length)?;
        let (body_hash, proofs) = range_proof::prove_ranges(body, ranges);
        check_body_hash(header, body_hash)?;
        Ok(proofs)
    }

    fn verify_range(
        &self,
        header: &Header,
        range: Range<u64>,
        data: &[u8],
        proof: &[u8],
    ) -> Result<(), BodyError> {
        check_range(header, &range, self.get_split_alignment())?;
        BodyError::check_length(header.height, data.len(), range.end - range.start)?;
        let expected_proof_length = range_proof::get_proof_length(header.body_length, &range);
        BodyError::check_length(header.height, proof.len(), expected_proof_length)?;
        check_body_hash(header, range_proof::compute_root(header.body_length, &range, data, proof))
    }

    fn find_validator(&self, _validators: &ValidatorState, public_key: &[u8]) -> Option<u16> {
        self.validators.find_validator(public_key)
    }

    fn is_quorum(&self, _validators: &ValidatorState, validator_indices: &[u16]) -> bool {
        self.validators.is_quorum(validator_indices)
    }

    fn verify_manifest_signature(
        &self,
        _validators: &ValidatorState,
        digest: &[u8; 32],
        signature: &ValidatorSignature,
    ) -> Result<(), QuorumError> {
        self.validators.verify_manifest_signature(digest, signature)
    }
}
