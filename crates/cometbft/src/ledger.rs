//! The [`Ledger`] of a CometBFT chain. A body is the protobuf `Block`.
//!
//! ```text
//! record = u32 length | compact header, and parent_id after first_height | u32 length | certificate, if any | body
//! ```

use std::ops::Range;

use bytes::{Buf, Bytes};
use cistern_ledger::{
    BlockId, BodyError, CHECKPOINT_INTERVAL, Certificate, ChainId, Declarations, FormatError, Header, Ledger,
    Parsed, QuorumError, RecordPrefix, Validator, ValidatorSignature, ValidatorState, check_range,
};

use crate::header::{
    CompactFields, MAX_HEADER_BYTES, build_block_id, get_timestamp_ms, hash_block_id, put_section,
};
use crate::merkle::{self, HASH_BYTES, Hash};
use crate::parts::{MAX_LENGTH_PROOF_BYTES, PART_BYTES, get_part_range, hash_parts};
use crate::transition::{EMPTY_TRANSITION, HANDOVER_TAG, Validators};
use crate::validators::{MAX_CHANGE_BYTES, ValidatorSet};
use crate::{certificate, proto};

const LENGTH_BYTES: usize = 4;

#[derive(Debug)]
pub(crate) struct CometLedger {
    pub(crate) chain_id: ChainId,
    /// CometBFT's `chain_id`.
    pub(crate) network: String,
    pub(crate) first_height: u64,
    pub(crate) block_interval_ms: u64,
    pub(crate) max_block_bytes: u64,
    pub(crate) max_validator_count: usize,
    pub(crate) initial_validators: ValidatorSet,
    /// The proposer priority of each initial validator.
    pub(crate) initial_priorities: Vec<i64>,
    pub(crate) declarations: Declarations,
}

/// Appends a record's prefix to `output`. The first record has no `parent_id`.
pub(crate) fn write_prefix(
    compact: &[u8],
    parent_id: Option<BlockId>,
    certificate: Option<&Certificate>,
    output: &mut Vec<u8>,
) {
    put_section(output, &[compact, parent_id.as_ref().map_or(&[], |id| &id.0)].concat());
    put_section(output, certificate.map_or(&[], |certificate| &certificate.0));
}

impl CometLedger {
    fn get_max_compact_bytes(&self) -> usize {
        MAX_LENGTH_PROOF_BYTES
            + 2 * LENGTH_BYTES
            + MAX_HEADER_BYTES
            + 1
            + self.max_validator_count * MAX_CHANGE_BYTES
    }

    fn get_max_certificate_bytes(&self) -> usize {
        certificate::FIXED_BYTES + self.max_validator_count * (MAX_CHANGE_BYTES + certificate::MAX_VOTE_BYTES)
    }

    /// Parses the compact header at the start of `bytes`, with the height that it states. Errors name `height`. The first
    /// header has the chain id in place of `parent_id`.
    fn parse_compact(&self, height: u64, parent_id: BlockId, bytes: &[u8]) -> Result<Header, FormatError> {
        let mut suffix = bytes;
        let fields = CompactFields::take(&mut suffix).ok_or(FormatError::TruncatedHeader { height })?;
        let compact = &bytes[..bytes.len() - suffix.len()];
        let refuse =
            |height, reason: &str| FormatError::MalformedHeader { height, reason: reason.to_owned() };
        let header = (fields.header_bytes.len() <= MAX_HEADER_BYTES).then(|| fields.parse_header()).flatten();
        let header =
            header.ok_or_else(|| refuse(height, "it is not a protobuf Header of at most 1,024 bytes"))?;
        if header.chain_id != self.network {
            return Err(refuse(
                height,
                &format!("chain_id is {:?}; expected {:?}", header.chain_id, self.network),
            ));
        }
        let height = (u64::try_from(header.height).ok())
            .and_then(|chain_height| chain_height.checked_sub(self.first_height))
            .ok_or_else(|| refuse(height, "it precedes first_height of the genesis file"))?;
        let body_length = fields.parts.body_length.into();
        FormatError::check_body_length(height, body_length, self.max_block_bytes)?;
        if compact.len() > self.get_max_compact_bytes() {
            return Err(refuse(height, "its transition exceeds max_validator_count"));
        }
        check_transition(height, &header, fields.transition).map_err(|reason| refuse(height, reason))?;
        if header.last_block_id.is_some() != (height == 0) {
            return Err(refuse(height, "it must have last_block_id exactly at first_height"));
        }
        Ok(Header {
            height,
            timestamp_ms: get_timestamp_ms(&header)
                .ok_or_else(|| refuse(height, "its time precedes 1970"))?,
            body_length,
            id: hash_block_id(&build_block_id(&header, parent_id, &fields.parts)),
            parent_id: if height == 0 { BlockId(self.chain_id.0) } else { parent_id },
            compact: compact.into(),
        })
    }

    /// Fails unless the transition of `header` is the only valid one after `validators`.
    fn check_changes(&self, validators: &ValidatorState, header: &Header) -> Result<(), String> {
        let fields = CompactFields::from_header(header);
        if fields.transition == EMPTY_TRANSITION {
            return Ok(());
        }
        let validators = Validators::from_state(validators).ok_or("the validator state is malformed")?;
        let next =
            validators.apply_transition(fields.transition).ok_or("its transition is malformed")?.present;
        let proto_header = fields.parse_header().expect("expand_header has parsed the header");
        let (count, limit) = (next.get_validators().len(), self.max_validator_count);
        if proto_header.validators_hash != validators.present.compute_hash() {
            let source = if header.height == 0 { "genesis file" } else { "previous header" };
            Err(format!(
                "validators_hash is not that of the {source}'s validators, so it is of another chain or branch"
            ))
        } else if count > limit {
            Err(format!("the next set has {count} validators, over max_validator_count {limit}"))
        } else if proto_header.next_validators_hash != next.compute_hash()
            || fields.transition != validators.encode_transition(header.height, &next)
        {
            Err("its transition is not the one to next_validators_hash".into())
        } else {
            Ok(())
        }
    }
}

/// Checks what needs no state. A proof of a block has no other check of its handovers.
fn check_transition(height: u64, header: &proto::Header, transition: &[u8]) -> Result<(), &'static str> {
    match transition {
        [HANDOVER_TAG, set @ ..] => match ValidatorSet::parse(set) {
            Some(set) if header.next_validators_hash == set.compute_hash() => Ok(()),
            _ => Err("its handover does not match next_validators_hash"),
        },
        _ if height.is_multiple_of(CHECKPOINT_INTERVAL) => Err("it is a checkpoint, but no handover"),
        _ if (transition == EMPTY_TRANSITION) != (header.validators_hash == header.next_validators_hash) => {
            Err("it must have changes exactly if next_validators_hash differs from validators_hash")
        }
        _ => Ok(()),
    }
}

/// Checks the parts from `start_index` on, whose hashes are `leaves`. `proof` has the right length.
fn check_parts(header: &Header, start_index: usize, leaves: &[Hash], proof: &[u8]) -> Result<(), BodyError> {
    let parts = CompactFields::from_header(header).parts;
    let root = merkle::fold_proof(0..parts.part_count, start_index, leaves, &mut proof.as_chunks().0);
    if root == parts.root { Ok(()) } else { Err(BodyError::HashMismatch { height: header.height }) }
}

impl Ledger for CometLedger {
    fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    fn get_block_interval_ms(&self) -> u64 {
        self.block_interval_ms
    }

    fn get_min_block_interval_ms(&self) -> u64 {
        0
    }

    fn get_first_height(&self) -> u64 {
        self.first_height
    }

    fn get_max_block_bytes(&self) -> u64 {
        self.max_block_bytes
    }

    fn get_max_prefix_bytes(&self) -> u64 {
        (2 * LENGTH_BYTES + HASH_BYTES + self.get_max_compact_bytes() + self.get_max_certificate_bytes())
            as u64
    }

    /// With 150 validators, 240 bytes of it are the header, and the rest a checkpoint's set and commit.
    fn estimate_stored_header_bytes(&self) -> u64 {
        240 + self.initial_validators.get_validators().len() as u64 / 2
    }

    fn estimate_compact_bytes(&self) -> u64 {
        460
    }

    /// The expected interval is left out, so that nodes can follow a change of the pace one at a time.
    fn describe(&self) -> Vec<(String, String)> {
        let values = [
            ("ledger", crate::LEDGER_NAME.to_owned()),
            ("network", self.network.clone()),
            ("first_height", self.first_height.to_string()),
            ("max_block_bytes", self.max_block_bytes.to_string()),
            ("max_validator_count", self.max_validator_count.to_string()),
            ("validators", hex::encode_upper(self.initial_validators.compute_hash())),
        ];
        values.map(|(key, value)| (key.to_owned(), value)).into()
    }

    fn get_declarations(&self) -> &Declarations {
        &self.declarations
    }

    fn expand_header(&self, height: u64, parent_id: BlockId, bytes: &[u8]) -> Result<Header, FormatError> {
        let header = self.parse_compact(height, parent_id, bytes)?;
        if (header.height, header.parent_id) != (height, parent_id) {
            return Err(FormatError::MalformedHeader {
                height,
                reason: "it names another height or parent".into(),
            });
        }
        Ok(header)
    }

    fn parse_record_prefix(&self, bytes: &[u8]) -> Result<Parsed<RecordPrefix>, FormatError> {
        let refuse =
            |height, reason: &str| Err(FormatError::MalformedHeader { height, reason: reason.to_owned() });
        let read_length = |offset: usize| {
            bytes.get(offset..).and_then(|mut bytes| bytes.try_get_u32_le().ok()).unwrap_or(0) as usize
        };
        let header_length = read_length(0);
        if header_length > self.get_max_compact_bytes() + HASH_BYTES {
            return refuse(0, "the input is not a CometBFT record, or it exceeds max_validator_count");
        }
        let certificate_offset = 2 * LENGTH_BYTES + header_length;
        if bytes.len() < certificate_offset {
            return Ok(Parsed::Incomplete { min_length: certificate_offset });
        }
        let section = &bytes[LENGTH_BYTES..][..header_length];
        let header =
            self.parse_compact(0, BlockId(section.last_chunk().copied().unwrap_or_default()), section)?;
        let parent_length = if header.height == 0 { 0 } else { HASH_BYTES };
        let certificate_length = read_length(LENGTH_BYTES + header_length);
        if header.compact.len() + parent_length != header_length
            || certificate_length > self.get_max_certificate_bytes()
        {
            return refuse(header.height, "the header or the certificate has a wrong length");
        }
        let byte_count = certificate_offset + certificate_length;
        let Some(encoding) = bytes.get(certificate_offset..byte_count) else {
            return Ok(Parsed::Incomplete { min_length: byte_count });
        };
        let certificate = (certificate_length > 0).then(|| Certificate(Bytes::copy_from_slice(encoding)));
        Ok(Parsed::Complete(RecordPrefix { header, certificate, byte_count }))
    }

    fn write_record_prefix(&self, header: &Header, certificate: Option<&Certificate>, output: &mut Vec<u8>) {
        write_prefix(&header.compact, (header.height > 0).then_some(header.parent_id), certificate, output);
    }

    fn get_initial_validators(&self) -> ValidatorState {
        Validators::new(self.initial_validators.clone()).to_state()
    }

    fn get_handover(&self, header: &Header) -> Option<ValidatorState> {
        let set = CompactFields::from_header(header).transition.strip_prefix(&[HANDOVER_TAG])?;
        Some(Validators::new(ValidatorSet::parse_unchecked(set)).to_state())
    }

    fn get_term_validators(&self, validators: &ValidatorState) -> ValidatorState {
        Validators::from_state(validators)
            .map(|state| Validators::new(state.trusted).to_state())
            .unwrap_or_default()
    }

    fn advance_validators(&self, validators: &ValidatorState, header: &Header) -> Option<ValidatorState> {
        let transition =
            Some(CompactFields::from_header(header).transition).filter(|bytes| *bytes != EMPTY_TRANSITION)?;
        Some(Validators::from_state(validators)?.apply_transition(transition)?.to_state())
    }

    fn verify_transition(&self, validators: &ValidatorState, header: &Header) -> Result<(), FormatError> {
        self.check_changes(validators, header)
            .map_err(|reason| FormatError::MalformedHeader { height: header.height, reason })
    }

    fn list_validators(&self, validators: &ValidatorState) -> Vec<Validator> {
        let validators = Validators::from_state(validators);
        let members = validators.iter().flat_map(|validators| validators.present.get_validators());
        members
            .map(|member| Validator { public_key: member.public_key.into(), voting_power: member.power })
            .collect()
    }

    fn list_signers(
        &self,
        validators: &ValidatorState,
        header: &Header,
        certificate: &Certificate,
    ) -> Vec<Vec<u8>> {
        let validators = Validators::from_state(validators);
        let commit =
            validators.and_then(|state| certificate::decode_certificate(&state.trusted, header, certificate));
        let votes =
            commit.iter().flat_map(|(set, commit)| set.get_validators().iter().zip(&commit.signatures));
        (votes.filter(|(_, vote)| vote.block_id_flag() == proto::BlockIdFlag::Commit))
            .map(|(validator, _)| validator.public_key.into())
            .collect()
    }

    fn verify_certificate(
        &self,
        validators: &ValidatorState,
        header: &Header,
        certificate: &Certificate,
    ) -> Result<(), QuorumError> {
        if certificate.0.len() > self.get_max_certificate_bytes() {
            return Err(QuorumError::MalformedCertificate { byte_count: certificate.0.len() });
        }
        let validators = Validators::from_state(validators).ok_or(QuorumError::MalformedValidatorState)?;
        certificate::verify_certificate(&validators.trusted, header, certificate)
    }

    fn verify_body(&self, header: &Header, body: &[u8]) -> Result<(), BodyError> {
        self.verify_range(header, 0..header.body_length, body, &[])
    }

    fn get_split_alignment(&self) -> Option<u64> {
        Some(PART_BYTES as u64)
    }

    fn get_proof_length(&self, body_length: u64, range: Range<u64>) -> u64 {
        if range == (0..body_length) {
            return 0;
        }
        (merkle::list_siblings(get_part_range(&(0..body_length)), &get_part_range(&range)).len() * HASH_BYTES)
            as u64
    }

    fn prove_ranges(
        &self,
        header: &Header,
        body: &[u8],
        ranges: &[Range<u64>],
    ) -> Result<Vec<Vec<u8>>, BodyError> {
        ranges.iter().try_for_each(|range| check_range(header, range, self.get_split_alignment()))?;
        BodyError::check_length(header.height, body.len(), header.body_length)?;
        let leaves = hash_parts(body);
        check_parts(header, 0, &leaves, &[])?;
        Ok(ranges.iter().map(|range| merkle::prove_range(&leaves, &get_part_range(range))).collect())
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
        BodyError::check_length(
            header.height,
            proof.len(),
            self.get_proof_length(header.body_length, range.clone()),
        )?;
        check_parts(header, get_part_range(&range).start, &hash_parts(data), proof)
    }

    // A validator's signer signs only votes and proposals, so manifests need the keys of the genesis file.

    fn find_validator(&self, _validators: &ValidatorState, _public_key: &[u8]) -> Option<u16> {
        None
    }

    fn is_quorum(&self, _validators: &ValidatorState, _validator_indices: &[u16]) -> bool {
        false
    }

    fn verify_manifest_signature(
        &self,
        _validators: &ValidatorState,
        _digest: &[u8; 32],
        signature: &ValidatorSignature,
    ) -> Result<(), QuorumError> {
        Err(QuorumError::InvalidSignature { validator_index: signature.validator_index })
    }
}
