//! Errors of parsing and verification.

use std::ops::Range;

use thiserror::Error;

use crate::{BlockId, ValidatorSetError};

/// Bytes are not a well-formed header or record.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum FormatError {
    #[error("height {height}: the compact header is truncated")]
    TruncatedHeader { height: u64 },
    #[error("height {height}: body_length {body_length} exceeds max_block_bytes {max_block_bytes}")]
    BodyTooLong { height: u64, body_length: u64, max_block_bytes: u64 },
    #[error("height {height}: the certificate has {signature_count} signatures; the limit is {limit}")]
    TooManySignatures { height: u64, signature_count: usize, limit: usize },
    #[error("height {height}: malformed header: {reason}")]
    MalformedHeader { height: u64, reason: String },
    #[error("the block stream is truncated: it ends {byte_count} bytes into the record at offset {offset}")]
    TruncatedRecord { offset: u64, byte_count: usize },
}

impl FormatError {
    /// Fails if `body_length` exceeds `max_block_bytes`.
    pub fn check_body_length(height: u64, body_length: u64, max_block_bytes: u64) -> Result<(), Self> {
        if body_length <= max_block_bytes {
            Ok(())
        } else {
            Err(Self::BodyTooLong { height, body_length, max_block_bytes })
        }
    }
}

/// Signatures do not prove the agreement of the validators.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum QuorumError {
    #[error("{byte_count} bytes are not a well-formed certificate")]
    MalformedCertificate { byte_count: usize },
    #[error("the validator state does not belong to this ledger")]
    MalformedValidatorState,
    #[error("validator indices {validator_indices:?} are not an ascending quorum")]
    NoQuorum { validator_indices: Vec<u16> },
    #[error("validator index {validator_index} is outside the set of {validator_count} validators")]
    UnknownValidator { validator_index: u16, validator_count: usize },
    #[error("invalid signature of validator {validator_index}")]
    InvalidSignature { validator_index: u16 },
    #[error("the handover does not name a valid set: {0}")]
    InvalidHandover(ValidatorSetError),
}

/// Headers do not extend the verified chain.
///
/// Every variant except `Gap`, `Conflict` and `UnboundField` proves that the input is invalid; see
/// [`is_proven_lie`](Self::is_proven_lie).
#[derive(Clone, Debug, Error, PartialEq, Eq)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ChainError {
    /// The input may be valid, but the headers that precede it are not held.
    #[error("the input starts at height {first_height}, but the next height is {next_height}")]
    Gap { first_height: u64, next_height: u64 },
    /// A validator quorum certified two different chains. The node must halt.
    #[error("conflicting certified headers at height {height}: held {held_id}, received {received_id}")]
    Conflict { height: u64, held_id: BlockId, received_id: BlockId },
    /// The [`Ledger`](crate::Ledger) is faulty, and not the input.
    #[error(
        "this Ledger is unsafe: its block id does not cover {field}, so a peer could change that in a certified \
         header; expand_header must hash or verify it"
    )]
    UnboundField { field: &'static str },
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("the input contains no headers")]
    Empty,
    #[error("the batch has {byte_count} bytes after its last header")]
    TrailingBytes { byte_count: usize },
    #[error("the certificate for height {height} is out of order or outside the batch")]
    MisplacedCertificate { height: u64 },
    #[error("expected height {expected_height}, found height {height}")]
    UnexpectedHeight { height: u64, expected_height: u64 },
    #[error("height {height}: expected parent {expected_id}, found parent {parent_id}")]
    UnexpectedParent { height: u64, parent_id: BlockId, expected_id: BlockId },
    #[error(
        "height {height}: timestamp_ms {timestamp_ms} is less than block_interval_ms {block_interval_ms} \
         after the parent's timestamp_ms {parent_timestamp_ms}"
    )]
    EarlyTimestamp { height: u64, timestamp_ms: u64, parent_timestamp_ms: u64, block_interval_ms: u64 },
    #[error("height {height}: a checkpoint or validator handover requires a certificate")]
    MissingCertificate { height: u64 },
    #[error("height {height} has no certificate, but the genesis file's [certificates] table schedules one")]
    MissingScheduledCertificate { height: u64 },
    #[error("height {height}: the last header requires a certificate")]
    UncertifiedEnd { height: u64 },
    #[error("height {height}: invalid certificate: {reason}")]
    InvalidCertificate { height: u64, reason: QuorumError },
}

impl ChainError {
    /// Returns whether no honest node could have sent the input.
    pub fn is_proven_lie(&self) -> bool {
        !matches!(self, Self::Gap { .. } | Self::Conflict { .. } | Self::UnboundField { .. })
    }
}

/// Bytes are not the body, or a range of the body, that a header commits to.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum BodyError {
    #[error("height {height}: expected {expected_length} bytes of body or proof, found {length}")]
    LengthMismatch { height: u64, length: u64, expected_length: u64 },
    #[error("height {height}: the body does not match the header's body hash")]
    HashMismatch { height: u64 },
    /// The caller's error, not the sender's.
    #[error("height {height}: bytes {range:?} of a {body_length}-byte body are not a provable range")]
    InvalidRange { height: u64, range: Range<u64>, body_length: u64 },
}

impl BodyError {
    /// Fails unless `length` is `expected_length`.
    pub fn check_length(height: u64, length: usize, expected_length: u64) -> Result<(), Self> {
        let length = length as u64;
        if length == expected_length {
            Ok(())
        } else {
            Err(Self::LengthMismatch { height, length, expected_length })
        }
    }
}
