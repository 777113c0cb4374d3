//! Batches of compact headers, and their verification against the chain that a node holds.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BlockId, Certificate, ChainCursor, ChainError, ChainVerifier, Header, Ledger, Record, VerifiedHeaders,
    chain::check_link,
};

/// Consecutive unverified headers without their derivable fields: the form on the wire and on disk.
///
/// A valid batch has a certificate for its last header, for each checkpoint and for each handover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderBatch {
    /// The height of the first header.
    pub first_height: u64,
    /// The parent of the first header.
    pub parent_id: BlockId,
    /// The number of headers in `compact_headers`.
    pub header_count: u32,
    /// The concatenation of each header's [`Header::compact`].
    pub compact_headers: Bytes,
    /// (height, certificate) pairs in ascending height order.
    pub certificates: Vec<(u64, Certificate)>,
}

impl HeaderBatch {
    /// Packs `headers`, which must be non-empty and linked to each other.
    pub fn from_headers<'a>(
        headers: impl IntoIterator<Item = &'a Header>,
        certificates: Vec<(u64, Certificate)>,
    ) -> Result<Self, ChainError> {
        let mut headers = headers.into_iter();
        let first = headers.next().ok_or(ChainError::Empty)?;
        let (mut parent, mut header_count, mut compact_headers) = (first, 1, first.compact.to_vec());
        for header in headers {
            check_link(header, parent.height.saturating_add(1), parent.id)?;
            compact_headers.extend_from_slice(&header.compact);
            (parent, header_count) = (header, header_count + 1);
        }
        Ok(Self {
            first_height: first.height,
            parent_id: first.parent_id,
            header_count,
            compact_headers: compact_headers.into(),
            certificates,
        })
    }

    /// Packs the headers and certificates of `records`, which must be non-empty and linked to each other.
    pub fn from_records(records: &[Record]) -> Result<Self, ChainError> {
        let certificates =
            records.iter().filter_map(|record| Some((record.header.height, record.certificate.clone()?)));
        Self::from_headers(records.iter().map(|record| &record.header), certificates.collect())
    }

    /// Returns the heights that the batch claims to contain.
    pub fn get_heights(&self) -> Range<u64> {
        self.first_height..self.first_height.saturating_add(self.header_count.into())
    }

    /// Parses the headers and computes their ids. It checks neither chain rules nor certificates.
    pub fn expand_headers(&self, ledger: &dyn Ledger) -> Result<Vec<Header>, ChainError> {
        let mut headers = Vec::with_capacity(self.estimate_header_count());
        self.visit_headers(ledger, |header| {
            headers.push(header);
            Ok(())
        })?;
        Ok(headers)
    }

    /// Bounds the untrusted `header_count` by the input size: a header commits to a 32-byte body hash.
    fn estimate_header_count(&self) -> usize {
        (self.header_count as usize).min(self.compact_headers.len() / 32)
    }

    fn visit_headers(
        &self,
        ledger: &dyn Ledger,
        mut on_header: impl FnMut(Header) -> Result<(), ChainError>,
    ) -> Result<(), ChainError> {
        let (mut parent_id, mut remaining) = (self.parent_id, &self.compact_headers[..]);
        for height in self.get_heights() {
            let header = ledger.expand_header(height, parent_id, remaining)?;
            (parent_id, remaining) = (header.id, &remaining[header.compact.len()..]);
            on_header(header)?;
        }
        if remaining.is_empty() {
            Ok(())
        } else {
            Err(ChainError::TrailingBytes { byte_count: remaining.len() })
        }
    }

    /// Checks the positions of the certificates, and returns the height of the last header.
    fn check_structure(&self) -> Result<u64, ChainError> {
        let mut allowed_heights = self.get_heights();
        let last_height = allowed_heights.clone().next_back().ok_or(ChainError::Empty)?;
        for &(height, _) in &self.certificates {
            if !allowed_heights.contains(&height) {
                return Err(ChainError::MisplacedCertificate { height });
            }
            allowed_heights.start = height + 1;
        }
        if allowed_heights.is_empty() {
            Ok(last_height)
        } else {
            Err(ChainError::UncertifiedEnd { height: last_height })
        }
    }
}

/// Verifies `batch` against the chain that ends at `cursor`, and returns the headers beyond `cursor`.
///
/// | The batch | Result |
/// | --- | --- |
/// | extends the chain, possibly after an overlap | the new headers |
/// | only repeats held headers | empty [`VerifiedHeaders`] |
/// | starts after `cursor` | [`ChainError::Gap`] |
/// | differs from the held chain and is certified by the validators of `cursor` | [`ChainError::Conflict`] |
/// | is anything else | an error for which [`ChainError::is_proven_lie`] holds |
///
/// `get_held_id` returns the id of the held header at a height. It is called only for a batch that ends
/// below the held tip; if it returns `None`, the batch counts as a repeat.
///
/// A fork that only retired validators certify is not a conflict here. The caller judges it by their trusting period.
pub fn verify_batch(
    ledger: &dyn Ledger,
    cursor: &ChainCursor,
    batch: &HeaderBatch,
    get_held_id: impl FnOnce(u64) -> Option<BlockId>,
) -> Result<VerifiedHeaders, ChainError> {
    let last_height = batch.check_structure()?;
    let (first_height, next_height) = (batch.first_height, cursor.next_height);
    if first_height > next_height {
        return Err(ChainError::Gap { first_height, next_height });
    }
    // An id commits to all ancestors, so one comparison at the end of the overlap covers all of it.
    let overlap_end = next_height.min(last_height + 1);
    let held_id = if overlap_end == next_height { Some(cursor.parent_id) } else { get_held_id(last_height) };
    let mut received_id = batch.parent_id;
    let mut certificates = batch.certificates.iter().peekable();
    let mut verifier = ChainVerifier::with_capacity(cursor.clone(), batch.estimate_header_count());
    batch.visit_headers(ledger, |header| {
        let height = header.height;
        let certificate = certificates.next_if(|entry| entry.0 == height).map(|entry| &entry.1);
        if height < overlap_end {
            received_id = header.id;
        }
        if height + 1 < overlap_end {
            return Ok(());
        }
        match (held_id.filter(|held_id| overlap_end > 0 && *held_id != received_id), certificate) {
            (None, _) if height < next_height => Ok(()),
            (None, _) => verifier.push_header(ledger, header, certificate.cloned()),
            // The batch is a fork. Its next certificate decides; `check_structure` guarantees one.
            (Some(_), None) => Ok(()),
            (Some(held_id), Some(certificate)) => {
                Err(match ledger.verify_certificate(&cursor.validators, &header, certificate) {
                    Ok(()) => ChainError::Conflict { height: overlap_end - 1, held_id, received_id },
                    Err(reason) => ChainError::InvalidCertificate { height, reason },
                })
            }
        }
    })?;
    Ok(verifier.take_verified())
}

/// Applies [`verify_batch`] to the headers and certificates of `records`. It does not check bodies.
pub fn verify_records(
    ledger: &dyn Ledger,
    cursor: &ChainCursor,
    records: &[Record],
    get_held_id: impl FnOnce(u64) -> Option<BlockId>,
) -> Result<VerifiedHeaders, ChainError> {
    verify_batch(ledger, cursor, &HeaderBatch::from_records(records)?, get_held_id)
}
