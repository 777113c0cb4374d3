//! Proofs that a block is final, which need only the genesis file to verify.
//!
//! ```text
//! proof = [pin link] | "cistern/proof/v1" | u32 count | count × record prefix | record
//! ```
//!
//! The prefixes are the handovers that lead to the block's validators, and then the headers from the block to
//! the first certified one. If the block's header changes the validators relative to earlier changes, the headers since the
//! last handover lie between the two.

use bytes::{Buf, Bytes};

use crate::{
    BlockPin, BodyError, Certificate, ChainError, FormatError, Header, Ledger, MAX_PIN_LINK_HEADER_COUNT,
    Parsed, Record, RecordPrefix, VerifiedCertificate, chain::check_link, parse_record,
    pin_link::take_pin_link,
};

const MAGIC: &[u8] = b"cistern/proof/v1";

/// Bytes do not prove a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ProofError {
    #[error("the input does not start with \"cistern/proof/v1\"")]
    UnknownFormat,
    #[error("the proof is truncated")]
    Truncated,
    #[error("the proof has {byte_count} bytes after its record")]
    TrailingBytes { byte_count: usize },
    #[error("the certified headers of the proof do not include its block at height {height}")]
    UnprovenBlock { height: u64 },
    #[error(
        "the proof does not link block {block} to the pinned block {pin}; a node with that pin adds the link to the \
         proofs of blocks within {MAX_PIN_LINK_HEADER_COUNT} heights of it"
    )]
    UnlinkedBlock { block: BlockPin, pin: BlockPin },
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error(transparent)]
    Chain(#[from] ChainError),
    #[error(transparent)]
    Body(#[from] BodyError),
}

/// Returns the part of a proof that precedes its `header_count` record prefixes. Its length is constant.
pub fn encode_proof_start(header_count: u32) -> Vec<u8> {
    [MAGIC, &header_count.to_le_bytes()].concat()
}

/// Returns the part of a proof that precedes its record.
pub fn encode_proof_prefix(ledger: &dyn Ledger, headers: &[(Header, Option<Certificate>)]) -> Vec<u8> {
    let mut output = encode_proof_start(headers.len() as u32);
    for (header, certificate) in headers {
        ledger.write_record_prefix(header, certificate.as_ref(), &mut output);
    }
    output
}

/// Returns the record that `proof` proves to be final, given that no quorum of any validator set, past or
/// present, has signed another chain. If the ledger declares a pin, the record is on one chain with it in any case.
pub fn verify_proof(ledger: &dyn Ledger, mut proof: Bytes) -> Result<Record, ProofError> {
    let link_ends = take_pin_link(ledger, &mut proof)?;
    let (prefixes, record) = parse_proof(ledger, proof)?;
    let height = record.header.height;
    let block = BlockPin { height, id: record.header.id };
    if let Some(pin) = ledger.get_declarations().pin.filter(|&pin| pin != block)
        && !link_ends.is_some_and(|ends| ends.contains(&pin) && ends.contains(&block))
    {
        return Err(ProofError::UnlinkedBlock { block, pin });
    }
    let mut prefixes = prefixes.into_iter().peekable();
    let mut validators = ledger.get_initial_validators();
    // The state after the uncertified headers, which only the block's own transition authenticates.
    let mut changed_validators = None;
    let needs_changes = |validators: &_| ledger.verify_transition(validators, &record.header).is_err();
    while let Some(RecordPrefix { header, certificate, .. }) =
        prefixes.next_if(|prefix| prefix.header.height < height)
    {
        match certificate {
            Some(certificate) => {
                validators =
                    VerifiedCertificate::verify(ledger, &validators, &header, certificate)?.cursor.validators;
                changed_validators = None;
            }
            None if ledger.get_handover(&header).is_none() && needs_changes(&validators) => {
                let state = changed_validators.as_ref().unwrap_or(&validators);
                changed_validators = ledger.advance_validators(state, &header).or(changed_validators);
            }
            None => return Err(ChainError::MissingCertificate { height: header.height }.into()),
        }
    }
    ledger.verify_transition(changed_validators.as_ref().unwrap_or(&validators), &record.header)?;
    let first = prefixes.next().filter(|prefix| prefix.header == record.header);
    let mut last = first.ok_or(ProofError::UnprovenBlock { height })?;
    for prefix in prefixes {
        check_link(&prefix.header, last.header.height.saturating_add(1), last.header.id)?;
        if last.certificate.is_some() || ledger.get_handover(&last.header).is_some() {
            return Err(ChainError::MisplacedCertificate { height: last.header.height }.into());
        }
        last = prefix;
    }
    let certificate = last.certificate.ok_or(ChainError::UncertifiedEnd { height: last.header.height })?;
    VerifiedCertificate::verify(ledger, &validators, &last.header, certificate)?;
    if let Some(certificate) = record.certificate.clone() {
        VerifiedCertificate::verify(ledger, &validators, &record.header, certificate)?;
    }
    ledger.verify_body(&record.header, &record.body)?;
    Ok(record)
}

fn parse_proof(ledger: &dyn Ledger, mut bytes: Bytes) -> Result<(Vec<RecordPrefix>, Record), ProofError> {
    if !bytes.starts_with(MAGIC) {
        return Err(ProofError::UnknownFormat);
    }
    bytes.advance(MAGIC.len());
    let mut prefixes = Vec::new();
    for _ in 0..bytes.try_get_u32_le().map_err(|_| ProofError::Truncated)? {
        let Parsed::Complete(prefix) = ledger.parse_record_prefix(&bytes)? else {
            return Err(ProofError::Truncated);
        };
        bytes.advance(prefix.byte_count);
        prefixes.push(prefix);
    }
    match parse_record(ledger, &mut bytes)? {
        Parsed::Incomplete { .. } => Err(ProofError::Truncated),
        Parsed::Complete(record) if bytes.is_empty() => Ok((prefixes, record)),
        Parsed::Complete(_) => Err(ProofError::TrailingBytes { byte_count: bytes.len() }),
    }
}
