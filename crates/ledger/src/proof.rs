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
    Record, RecordPrefix, ValidatorState, VerifiedCertificate,
    chain::check_link,
    parse_record,
    pin_link::{HandoverDigest, PinLink},
    proof_input::ProofInput,
};

const MAGIC: &[u8] = b"cistern/proof/v1";
/// The most bytes of consecutive uncertified prefixes, which stay in memory until the record is parsed.
const MAX_PENDING_BYTES: usize = 320 << 20;

/// Bytes do not prove a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ProofError {
    #[error("the input does not start with \"cistern/proof/v1\"")]
    UnknownFormat,
    #[error("the proof is truncated")]
    Truncated,
    #[error("the proof has at least {byte_count} bytes after its record")]
    TrailingBytes { byte_count: usize },
    #[error("the certified headers of the proof do not include its block at height {height}")]
    UnprovenBlock { height: u64 },
    #[error(
        "the proof does not link block {block} to the pinned block {pin}; a node with that pin adds the link to the \
         proofs of blocks within {MAX_PIN_LINK_HEADER_COUNT} heights of it"
    )]
    UnlinkedBlock { block: BlockPin, pin: BlockPin },
    #[error(
        "the proof does not show which validators were in force at the pinned block {pin}; get it from a node of release \
         0.3.1 or later with that pin"
    )]
    UnknownValidators { pin: BlockPin },
    #[error("the certified handovers of the proof differ from those between the pinned block and its block")]
    UnlinkedHandovers,
    #[error("the proof has over {MAX_PENDING_BYTES} bytes of consecutive uncertified headers")]
    TooManyHeaders,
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
/// present, has signed another chain. If the ledger declares a pin, the record is on one chain with it in any case, and
/// validators that retired at or below the pin are not trusted.
pub fn verify_proof(ledger: &dyn Ledger, proof: Bytes) -> Result<Record, ProofError> {
    verify_proof_chunks(ledger, [proof])
}

/// Like [`verify_proof`], for the concatenation of `chunks`. Its memory does not grow with the link or the handovers.
pub fn verify_proof_chunks(
    ledger: &dyn Ledger,
    chunks: impl IntoIterator<Item = Bytes>,
) -> Result<Record, ProofError> {
    let mut chunks = chunks.into_iter().fuse();
    let mut input = ProofInput::new(&mut chunks);
    let link = PinLink::take(ledger, &mut input)?;
    if !input.take_magic(MAGIC) {
        return Err(ProofError::UnknownFormat);
    }
    let mut chain = HandoverChain::new(ledger, &link);
    let (mut prefixes, mut pending_bytes) = (Vec::<RecordPrefix>::new(), 0);
    for _ in 0..u32::from_le_bytes(input.take_array()?) {
        // A certified prefix that is not the last precedes the block.
        if let Some(RecordPrefix { header, certificate: Some(certificate), .. }) =
            prefixes.pop_if(|prefix| prefix.certificate.is_some())
        {
            if let Some(prefix) = prefixes.first() {
                return Err(ChainError::MissingCertificate { height: prefix.header.height }.into());
            }
            chain.push_header(&header, certificate)?;
            pending_bytes = 0;
        }
        let prefix = input.parse_value(|bytes| ledger.parse_record_prefix(bytes))?;
        input.buffer.advance(prefix.byte_count);
        pending_bytes += prefix.byte_count;
        if pending_bytes > MAX_PENDING_BYTES {
            return Err(ProofError::TooManyHeaders);
        }
        prefixes.push(prefix);
    }
    let record = input.parse_value(|bytes| parse_record(ledger, bytes))?;
    if input.fill_buffer(1) {
        return Err(ProofError::TrailingBytes { byte_count: input.buffer.len() });
    }
    let height = record.header.height;
    if let Some(pin) = ledger.get_declarations().pin {
        link.check_block(ledger, BlockPin { height, id: record.header.id }, pin)?;
    }
    verify_record(ledger, &chain.finish(height)?, prefixes, &record)?;
    Ok(record)
}

/// Follows the certified prefixes that precede the block.
struct HandoverChain<'a> {
    ledger: &'a dyn Ledger,
    link: &'a PinLink,
    validators: ValidatorState,
    max_height: Option<u64>,
    /// `None` until the prefixes pass the pin.
    digest: Option<HandoverDigest>,
}

impl<'a> HandoverChain<'a> {
    fn new(ledger: &'a dyn Ledger, link: &'a PinLink) -> Self {
        Self { ledger, link, validators: ledger.get_initial_validators(), max_height: None, digest: None }
    }

    fn push_header(&mut self, header: &Header, certificate: Certificate) -> Result<(), ProofError> {
        if self.ledger.get_declarations().pin.is_some_and(|pin| header.height > pin.height) {
            self.adopt_pinned_validators();
        }
        self.validators = VerifiedCertificate::verify(self.ledger, &self.validators, header, certificate)?
            .cursor
            .validators;
        self.digest.iter_mut().for_each(|digest| digest.push_header(self.ledger, header));
        self.max_height = self.max_height.max(Some(header.height));
        Ok(())
    }

    /// The link replaces the result of the handovers through the pin, which retired validators can omit or forge.
    fn adopt_pinned_validators(&mut self) {
        if let (None, Some([digest, _])) = (&self.digest, &self.link.handovers) {
            (self.validators, self.digest) = (digest.validators.clone(), Some(digest.clone()));
        }
    }

    /// Returns the validators of the block at `height`.
    fn finish(mut self, height: u64) -> Result<ValidatorState, ProofError> {
        self.adopt_pinned_validators();
        if let Some(max_height) = self.max_height.filter(|&max_height| max_height >= height) {
            return Err(ChainError::MisplacedCertificate { height: max_height }.into());
        }
        match (&self.digest, &self.link.handovers) {
            (Some(digest), Some([_, expected])) if !digest.is_equal(expected) => {
                Err(ProofError::UnlinkedHandovers)
            }
            _ => Ok(self.validators),
        }
    }
}

/// Checks `record` against the `prefixes` after the last handover, which gave `validators`. Only the last can be certified.
fn verify_record(
    ledger: &dyn Ledger,
    validators: &ValidatorState,
    prefixes: Vec<RecordPrefix>,
    record: &Record,
) -> Result<(), ProofError> {
    let (height, mut prefixes) = (record.header.height, prefixes.into_iter().peekable());
    // The state after the uncertified headers, which only the block's own transition authenticates.
    let mut changed_validators = None;
    let needs_changes = ledger.verify_transition(validators, &record.header).is_err();
    while let Some(RecordPrefix { header, .. }) =
        prefixes.next_if(|prefix| prefix.header.height < height && prefix.certificate.is_none())
    {
        if !needs_changes || ledger.get_handover(&header).is_some() {
            return Err(ChainError::MissingCertificate { height: header.height }.into());
        }
        let state = changed_validators.as_ref().unwrap_or(validators);
        changed_validators = ledger.advance_validators(state, &header).or(changed_validators);
    }
    ledger.verify_transition(changed_validators.as_ref().unwrap_or(validators), &record.header)?;
    let first = prefixes.next().filter(|prefix| prefix.header == record.header);
    let mut last = first.ok_or(ProofError::UnprovenBlock { height })?;
    for prefix in prefixes {
        check_link(&prefix.header, last.header.height.saturating_add(1), last.header.id)?;
        if ledger.get_handover(&last.header).is_some() {
            return Err(ChainError::MisplacedCertificate { height: last.header.height }.into());
        }
        last = prefix;
    }
    let certificate = last.certificate.ok_or(ChainError::UncertifiedEnd { height: last.header.height })?;
    VerifiedCertificate::verify(ledger, validators, &last.header, certificate)?;
    if let Some(certificate) = record.certificate.clone() {
        VerifiedCertificate::verify(ledger, validators, &record.header, certificate)?;
    }
    Ok(ledger.verify_body(&record.header, &record.body)?)
}
