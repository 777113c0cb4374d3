//! The chain rules that all ledgers share, applied header by header.

use std::{mem, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{BlockId, Certificate, ChainError, Header, Ledger, ValidatorState};

/// Every height that is a multiple of this value has a certificate.
pub const CHECKPOINT_INTERVAL: u64 = 256;

/// All state that is needed to verify the header at `next_height`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainCursor {
    /// The height of the next header, which is also the number of headers before the cursor.
    pub next_height: u64,
    /// The id that the next header must name as its parent.
    pub parent_id: BlockId,
    /// `None` at height 0.
    pub parent_timestamp_ms: Option<u64>,
    /// The validators that certify the next header.
    pub validators: ValidatorState,
}

impl ChainCursor {
    /// Returns the cursor of an empty chain.
    pub fn new(ledger: &dyn Ledger) -> Self {
        Self {
            next_height: 0,
            parent_id: BlockId(ledger.get_chain_id().0),
            parent_timestamp_ms: None,
            validators: ledger.get_initial_validators(),
        }
    }

    /// Moves the cursor past `header` without checking it, to replay headers that were verified earlier.
    pub fn advance(&mut self, ledger: &dyn Ledger, header: &Header) {
        self.next_height = header.height + 1;
        self.parent_id = header.id;
        self.parent_timestamp_ms = Some(header.timestamp_ms);
        if let Some(validators) = ledger.advance_validators(&self.validators, header) {
            self.validators = validators;
        }
    }
}

/// Checks that `header` has `expected_height` and the parent `expected_id`.
pub(crate) fn check_link(
    header: &Header,
    expected_height: u64,
    expected_id: BlockId,
) -> Result<(), ChainError> {
    let Header { height, parent_id, .. } = *header;
    if height != expected_height {
        return Err(ChainError::UnexpectedHeight { height, expected_height });
    }
    if parent_id != expected_id {
        return Err(ChainError::UnexpectedParent { height, parent_id, expected_id });
    }
    Ok(())
}

/// A certificate of a header in [`VerifiedHeaders`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCertificate {
    /// The height of the certified header.
    pub height: u64,
    /// The certificate as it was received.
    pub certificate: Certificate,
    /// Whether the certified header hands over to new validators.
    pub is_handover: bool,
    /// The cursor after the certified header.
    pub cursor: ChainCursor,
}

impl VerifiedCertificate {
    /// Checks `certificate` against `header` and `validators`, which must be those in force at its height.
    pub fn verify(
        ledger: &dyn Ledger,
        validators: &ValidatorState,
        header: &Header,
        certificate: Certificate,
    ) -> Result<Self, ChainError> {
        let height = header.height;
        (ledger.verify_certificate(validators, header, &certificate))
            .map_err(|reason| ChainError::InvalidCertificate { height, reason })?;
        let mut cursor = ChainCursor { validators: validators.clone(), ..ChainCursor::new(ledger) };
        cursor.advance(ledger, header);
        Ok(Self { height, certificate, is_handover: ledger.get_handover(header).is_some(), cursor })
    }

    /// Returns whether every batch and block stream that contains the header needs this certificate.
    pub fn is_required(&self) -> bool {
        self.is_handover || self.height.is_multiple_of(CHECKPOINT_INTERVAL)
    }
}

/// Consecutive headers that extend a cursor. The last one is certified; there may be none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHeaders {
    start_cursor: ChainCursor,
    headers: Vec<Header>,
    certificates: Vec<VerifiedCertificate>,
}

impl VerifiedHeaders {
    /// Returns the headers in height order.
    pub fn get_headers(&self) -> &[Header] {
        &self.headers
    }

    /// Returns the header at `height`, if it is one of these headers.
    pub fn get_header(&self, height: u64) -> Option<&Header> {
        self.headers.get(usize::try_from(height.checked_sub(self.start_cursor.next_height)?).ok()?)
    }

    /// Returns the headers without copying them.
    pub fn into_headers(self) -> Vec<Header> {
        self.headers
    }

    /// Returns every certificate of the input, in height order.
    pub fn get_certificates(&self) -> &[VerifiedCertificate] {
        &self.certificates
    }

    /// Returns the heights of the headers.
    pub fn get_heights(&self) -> Range<u64> {
        self.start_cursor.next_height..self.get_end_cursor().next_height
    }

    /// Returns whether the input had no header beyond the start cursor.
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    /// Keeps the headers through the last certificate below `end_height`, and returns the others.
    pub fn split_off(&mut self, end_height: u64) -> Self {
        let certificates =
            self.certificates.split_off(self.certificates.partition_point(|entry| entry.height < end_height));
        let headers =
            self.headers.split_off((self.get_heights().end - self.start_cursor.next_height) as usize);
        Self { start_cursor: self.get_end_cursor().clone(), headers, certificates }
    }

    /// Returns the cursor that the headers were verified against.
    pub fn get_start_cursor(&self) -> &ChainCursor {
        &self.start_cursor
    }

    /// Returns the cursor after the last header.
    pub fn get_end_cursor(&self) -> &ChainCursor {
        self.certificates.last().map_or(&self.start_cursor, |certificate| &certificate.cursor)
    }
}

/// Verifies headers one at a time, and releases them once a certificate covers them.
///
/// Fewer than [`CHECKPOINT_INTERVAL`] headers are ever uncertified.
#[derive(Clone, Debug)]
pub struct ChainVerifier {
    /// The cursor before `headers`.
    start_cursor: ChainCursor,
    /// The cursor after `headers`.
    cursor: ChainCursor,
    headers: Vec<Header>,
    certificates: Vec<VerifiedCertificate>,
}

impl ChainVerifier {
    /// Creates a verifier that expects the header at `cursor`.
    pub fn new(cursor: ChainCursor) -> Self {
        Self::with_capacity(cursor, 0)
    }

    pub(crate) fn with_capacity(cursor: ChainCursor, header_count: usize) -> Self {
        let headers = Vec::with_capacity(header_count);
        Self { start_cursor: cursor.clone(), cursor, headers, certificates: Vec::new() }
    }

    /// Checks the next header and its certificate. An error leaves the verifier unchanged.
    pub fn push_header(
        &mut self,
        ledger: &dyn Ledger,
        header: Header,
        certificate: Option<Certificate>,
    ) -> Result<(), ChainError> {
        check_link(&header, self.cursor.next_height, self.cursor.parent_id)?;
        let Header { height, timestamp_ms, .. } = header;
        let block_interval_ms = ledger.get_min_block_interval_ms();
        if let Some(parent_timestamp_ms) = self.cursor.parent_timestamp_ms
            && timestamp_ms.checked_sub(parent_timestamp_ms).is_none_or(|gap_ms| gap_ms < block_interval_ms)
        {
            return Err(ChainError::EarlyTimestamp {
                height,
                timestamp_ms,
                parent_timestamp_ms,
                block_interval_ms,
            });
        }
        ledger.verify_transition(&self.cursor.validators, &header)?;
        match certificate {
            Some(certificate) => {
                let verified =
                    VerifiedCertificate::verify(ledger, &self.cursor.validators, &header, certificate)?;
                if height == 0 {
                    check_bound_fields(ledger, &header)?;
                }
                self.certificates.push(verified);
            }
            // Without its own certificate, a handover would let the incoming set certify itself.
            None if ledger.get_handover(&header).is_some() || height.is_multiple_of(CHECKPOINT_INTERVAL) => {
                return Err(ChainError::MissingCertificate { height });
            }
            None => {}
        }
        self.cursor.advance(ledger, &header);
        self.headers.push(header);
        Ok(())
    }

    /// Returns the height that [`push_header`](Self::push_header) expects.
    pub fn get_next_height(&self) -> u64 {
        self.cursor.next_height
    }

    /// Returns the validators that certify the next header.
    pub fn get_validators(&self) -> &ValidatorState {
        &self.cursor.validators
    }

    /// Returns the heights of the pushed headers that no certificate covers yet.
    pub fn get_uncertified_heights(&self) -> Range<u64> {
        self.get_certified_cursor().next_height..self.cursor.next_height
    }

    /// Removes and returns the headers up to the newest certificate. Later headers stay pending.
    pub fn take_verified(&mut self) -> VerifiedHeaders {
        let end_cursor = self.get_certified_cursor().clone();
        let certified_count = (end_cursor.next_height - self.start_cursor.next_height) as usize;
        let uncertified_headers = self.headers.split_off(certified_count);
        VerifiedHeaders {
            start_cursor: mem::replace(&mut self.start_cursor, end_cursor),
            headers: mem::replace(&mut self.headers, uncertified_headers),
            certificates: mem::take(&mut self.certificates),
        }
    }

    fn get_certified_cursor(&self) -> &ChainCursor {
        self.certificates.last().map_or(&self.start_cursor, |certificate| &certificate.cursor)
    }
}

/// Fails if a change of one byte in the certified `header` changes a field, but not the id. This is a test of `ledger`
/// that finds a field which its hash omits; it is no proof.
fn check_bound_fields(ledger: &dyn Ledger, header: &Header) -> Result<(), ChainError> {
    let mut bytes = header.compact.to_vec();
    for index in 0..bytes.len() {
        bytes[index] ^= 1;
        match ledger
            .expand_header(header.height, header.parent_id, &bytes)
            .ok()
            .filter(|other| other.id == header.id)
        {
            Some(other) if other.body_length != header.body_length => {
                return Err(ChainError::UnboundField { field: "body_length" });
            }
            Some(other) if other.timestamp_ms != header.timestamp_ms => {
                return Err(ChainError::UnboundField { field: "timestamp_ms" });
            }
            _ => bytes[index] ^= 1,
        }
    }
    Ok(())
}
