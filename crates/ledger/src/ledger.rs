//! The interface between Cistern and a ledger.

use std::{fmt::Debug, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BlockId, BodyError, Certificate, ChainId, Declarations, FormatError, Header, Parsed, QuorumError,
    RecordPrefix,
};

/// A ledger's encoding of the validators in force at some height. It is empty if they never change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorState(pub Bytes);

/// A validator, as the status shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validator {
    /// The key in the ledger's encoding. It serializes in hexadecimal.
    #[serde(with = "hex")]
    pub public_key: Vec<u8>,
    /// Its weight in a quorum.
    pub voting_power: u64,
}

/// One validator's signature of a manifest digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorSignature {
    /// The signer's index in the validator set in force.
    pub validator_index: u16,
    /// The signature in the ledger's encoding.
    pub signature: Bytes,
}

/// The formats and cryptography of one chain.
///
/// The rules that all ledgers share (consecutive heights, parent links, timestamp spacing, where
/// certificates are required) are enforced by [`ChainVerifier`](crate::ChainVerifier). Every method
/// must be deterministic, and must not panic on any input bytes. [`check_ledger`](crate::conformance::check_ledger)
/// tests an implementation.
///
/// The default range methods describe a flat body hash, whose only provable range is the whole body.
/// A ledger with a tree hash overrides `get_split_alignment`, `get_proof_length`, `prove_ranges` and
/// `verify_range`.
pub trait Ledger: Debug + Send + Sync {
    /// Returns the id that separates this chain from all others.
    fn get_chain_id(&self) -> ChainId;

    /// Returns the expected difference between the timestamps of a block and its parent; at least 1.
    fn get_block_interval_ms(&self) -> u64;

    /// Returns the least such difference, which may be 0. Default: the expected one. See [`get_readiness_interval_ms`].
    fn get_min_block_interval_ms(&self) -> u64 {
        self.get_block_interval_ms()
    }

    /// Returns the chain's own number of its first block, which only commands, logs and the HTTP API use. The heights of
    /// this trait and of [`Declarations`] start at 0; see [`HeightOffset`](crate::HeightOffset).
    fn get_first_height(&self) -> u64 {
        0
    }

    /// Returns the maximum body length.
    fn get_max_block_bytes(&self) -> u64;

    /// Returns an upper bound on the bytes that precede the body in a record.
    fn get_max_prefix_bytes(&self) -> u64;

    /// Returns the bytes that a node typically stores for each block beside its slice: the compressed header, and its share of
    /// handovers and their certificates. It only serves a warning. Default: that of the reference ledger.
    fn estimate_stored_header_bytes(&self) -> u64 {
        48
    }

    /// Returns the typical length of a compact header, from which timeouts follow. Default: that of the reference ledger.
    fn estimate_compact_bytes(&self) -> u64 {
        crate::reference::COMPACT_BYTES as u64
    }

    /// Returns the genesis values as (key, value) pairs, so that a mismatch between peers can be named.
    fn describe(&self) -> Vec<(String, String)>;

    /// Returns what the network's genesis file declares about the chain. Default: nothing.
    fn get_declarations(&self) -> &Declarations {
        Declarations::NONE
    }

    /// Parses the compact header at the start of `bytes` and computes its id.
    ///
    /// The result's `compact` holds exactly the bytes consumed, at least one. A `body_length` above
    /// [`get_max_block_bytes`](Self::get_max_block_bytes) is an error.
    ///
    /// Two accepted inputs with one id must have the same `body_length`, `timestamp_ms`, body hash and handover, since
    /// a certificate proves only the id. Only the handover may be left to [`verify_transition`](Self::verify_transition).
    /// A node stores a header before its body, and bans the senders of bodies of
    /// another length. [`ChainVerifier`](crate::ChainVerifier) tests the first two fields on the header at height 0.
    /// If the chain's own header has no length, the compact header carries a proof of it, which this method verifies.
    fn expand_header(&self, height: u64, parent_id: BlockId, bytes: &[u8]) -> Result<Header, FormatError>;

    /// Parses the header and certificate at the start of a record, with the limits of
    /// [`expand_header`](Self::expand_header).
    fn parse_record_prefix(&self, bytes: &[u8]) -> Result<Parsed<RecordPrefix>, FormatError>;

    /// Appends to `output` the bytes that precede the body in a record.
    fn write_record_prefix(&self, header: &Header, certificate: Option<&Certificate>, output: &mut Vec<u8>);

    /// Returns the validators that certify height 0.
    fn get_initial_validators(&self) -> ValidatorState {
        ValidatorState::default()
    }

    /// Returns the validators of the blocks after `header`, if `header` hands over to a new set.
    /// The outgoing set must certify such a header.
    fn get_handover(&self, _header: &Header) -> Option<ValidatorState> {
        None
    }

    /// Returns the state that the last handover gave, without the changes that `advance_validators` has applied since.
    /// Fork detection identifies a term by it. Default: `validators`.
    fn get_term_validators(&self, validators: &ValidatorState) -> ValidatorState {
        validators.clone()
    }

    /// Returns the state after `header`, if it differs from `validators`. Default: the handover.
    ///
    /// Every node keeps the certificate of each handover. A ledger whose set changes slightly in most blocks can avoid that:
    /// other headers carry the changes, this method applies them, and `verify_transition` authenticates them. Certificates
    /// must still verify against the state after the last handover, which this method may also be given, and which
    /// `get_term_validators` must return.
    fn advance_validators(&self, _validators: &ValidatorState, header: &Header) -> Option<ValidatorState> {
        self.get_handover(header)
    }

    /// Checks the bytes of `header` that its id fixes only together with `validators`, the state before it. At most one
    /// header with a given id may pass. Default: there are no such bytes.
    fn verify_transition(&self, _validators: &ValidatorState, _header: &Header) -> Result<(), FormatError> {
        Ok(())
    }

    /// Returns the members of `validators` in index order, for the status. Default: none.
    fn list_validators(&self, _validators: &ValidatorState) -> Vec<Validator> {
        Vec::new()
    }

    /// Returns the distinct keys that signed `header` in `certificate`, which is valid for `validators`. If they hold over two
    /// thirds of a later set's power, that set counts as having certified a fork. Default: none, so only an equal set does.
    fn list_signers(
        &self,
        _validators: &ValidatorState,
        _header: &Header,
        _certificate: &Certificate,
    ) -> Vec<Vec<u8>> {
        Vec::new()
    }

    /// Checks that a quorum of `validators` made `header` final.
    fn verify_certificate(
        &self,
        validators: &ValidatorState,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<(), QuorumError>;

    /// Checks the length and the hash of `body` against `header`.
    fn verify_body(&self, header: &Header, body: &[u8]) -> Result<(), BodyError>;

    /// Returns the granularity in bytes at which a body can be split, or `None` for a flat hash.
    ///
    /// A *provable range* is the whole body, or a non-empty range whose start is a multiple of this
    /// value and whose end is such a multiple or the body length.
    fn get_split_alignment(&self) -> Option<u64> {
        None
    }

    /// Returns the length in bytes of the proof of a provable range; 0 for the whole body. O(1).
    fn get_proof_length(&self, _body_length: u64, _range: Range<u64>) -> u64 {
        0
    }

    /// Checks `body` against `header` and returns the proof of each of `ranges`, in one hashing pass.
    fn prove_ranges(
        &self,
        header: &Header,
        body: &[u8],
        ranges: &[Range<u64>],
    ) -> Result<Vec<Vec<u8>>, BodyError> {
        ranges.iter().try_for_each(|range| check_range(header, range, None))?;
        self.verify_body(header, body)?;
        Ok(vec![Vec::new(); ranges.len()])
    }

    /// Checks that `data` is the bytes `range` of the body of `header`. Exactly one `proof` is valid.
    fn verify_range(
        &self,
        header: &Header,
        range: Range<u64>,
        data: &[u8],
        proof: &[u8],
    ) -> Result<(), BodyError> {
        check_range(header, &range, None)?;
        BodyError::check_length(header.height, proof.len(), 0)?;
        self.verify_body(header, data)
    }

    /// Returns the index of the validator with `public_key` in `validators`.
    fn find_validator(&self, validators: &ValidatorState, public_key: &[u8]) -> Option<u16>;

    /// Returns whether `validator_indices` are strictly ascending and form a quorum of `validators`.
    fn is_quorum(&self, validators: &ValidatorState, validator_indices: &[u16]) -> bool;

    /// Checks one validator's signature of a manifest `digest`. It must never be valid as a block
    /// signature, or on another chain.
    fn verify_manifest_signature(
        &self,
        validators: &ValidatorState,
        digest: &[u8; 32],
        signature: &ValidatorSignature,
    ) -> Result<(), QuorumError>;

    /// Checks that `signatures`, in ascending index order, are valid and form a quorum of `validators`.
    fn verify_manifest_quorum(
        &self,
        validators: &ValidatorState,
        digest: &[u8; 32],
        signatures: &[ValidatorSignature],
    ) -> Result<(), QuorumError> {
        let validator_indices: Vec<u16> = signatures.iter().map(|entry| entry.validator_index).collect();
        if !self.is_quorum(validators, &validator_indices) {
            return Err(QuorumError::NoQuorum { validator_indices });
        }
        signatures.iter().try_for_each(|entry| self.verify_manifest_signature(validators, digest, entry))
    }
}

/// Returns whether the validators of `ledger` can change.
pub fn allows_handovers(ledger: &dyn Ledger) -> bool {
    ledger.get_initial_validators() != ValidatorState::default()
}

/// Returns the block interval from which a node derives its readiness and its timers: the least one, or half of the expected
/// one if that is more. `ready` then holds while no 20 blocks take less than 20 such intervals.
pub fn get_readiness_interval_ms(ledger: &dyn Ledger) -> u64 {
    ledger.get_min_block_interval_ms().max(ledger.get_block_interval_ms() / 2).max(1)
}

/// Checks that `range` is a provable range of the body of `header`, for a ledger with the split `alignment`.
pub fn check_range(header: &Header, range: &Range<u64>, alignment: Option<u64>) -> Result<(), BodyError> {
    let Header { height, body_length, .. } = *header;
    let is_split_point = |offset: u64| {
        offset == body_length
            || offset < body_length && alignment.is_some_and(|step| offset.is_multiple_of(step))
    };
    if *range == (0..body_length)
        || !range.is_empty() && is_split_point(range.start) && is_split_point(range.end)
    {
        Ok(())
    } else {
        Err(BodyError::InvalidRange { height, range: range.clone(), body_length })
    }
}
