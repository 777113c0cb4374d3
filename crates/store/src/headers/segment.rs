//! A segment: the headers after one checkpoint, up to and including the next.
//!
//! Segment 0 is height 0, and segment n is heights 256(n − 1) + 1 to 256n. A segment is a postcard value:
//!
//! ```text
//! | cursor before the first header | header count | compact headers | (height, certificate, kind)* |
//! ```
//!
//! It carries its own cursor, so it can be read when its neighbors are damaged.

use std::ops::Range;

use bytes::Bytes;
use cistern_code::certificates::get_interval;
use cistern_ledger::{
    CHECKPOINT_INTERVAL, Certificate, ChainCursor, Declarations, Header, HeaderBatch, Ledger, VerifiedHeaders,
};
use serde::{Deserialize, Serialize};

use crate::format::{self, FormatError};

pub(crate) fn get_segment_index(height: u64) -> u64 {
    height.div_ceil(CHECKPOINT_INTERVAL)
}

/// Returns the heights of the complete `segments`.
pub(crate) fn get_segment_heights(segments: Range<u64>) -> Range<u64> {
    let get_start = |index: u64| index.checked_sub(1).map_or(0, |index| index * CHECKPOINT_INTERVAL + 1);
    get_start(segments.start)..get_start(segments.end)
}

/// Splits `heights` at segment boundaries into (segment index, heights) pairs.
pub(crate) fn split_heights(heights: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
    // The start of an empty range may be too large for segment arithmetic.
    let first_index = if heights.is_empty() { 0 } else { get_segment_index(heights.start) };
    (first_index..).map_while(move |index| {
        let segment = get_segment_heights(index..index + 1);
        let part = segment.start.max(heights.start)..segment.end.min(heights.end);
        (!part.is_empty()).then_some((index, part))
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum CertificateKind {
    /// It moves to the file of its interval once the segment is complete.
    Optional,
    /// That of a checkpoint or a handover, which stays in the segment.
    Required,
    /// It is outside the schedule, and is dropped once one of another kind follows it.
    Unscheduled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StoredCertificate {
    height: u64,
    certificate: Certificate,
    kind: CertificateKind,
}

/// Consecutive compact headers of one segment, with their certificates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderSegment {
    start_cursor: ChainCursor,
    header_count: u16,
    compact_headers: Bytes,
    certificates: Vec<StoredCertificate>,
}

/// What a segment has gained since an earlier state.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SegmentSuffix {
    header_count: u16,
    compact_headers: Bytes,
    certificates: Vec<StoredCertificate>,
}

impl HeaderSegment {
    /// Parses the payload of a pack's frame. It allocates in proportion to the length of `bytes`.
    pub fn parse(bytes: &[u8]) -> Result<Self, FormatError> {
        format::parse_value(bytes)
    }

    /// Recomputes the headers.
    pub fn expand_headers(&self, ledger: &dyn Ledger) -> Result<Vec<Header>, FormatError> {
        self.to_batch().expand_headers(ledger).map_err(|_| FormatError::Malformed)
    }

    pub(crate) fn new(start_cursor: ChainCursor) -> Self {
        Self { start_cursor, header_count: 0, compact_headers: Bytes::new(), certificates: Vec::new() }
    }

    pub(crate) fn get_start_cursor(&self) -> &ChainCursor {
        &self.start_cursor
    }

    pub(crate) fn get_index(&self) -> u64 {
        get_segment_index(self.start_cursor.next_height)
    }

    pub(crate) fn get_heights(&self) -> Range<u64> {
        self.start_cursor.next_height..self.start_cursor.next_height.saturating_add(self.header_count.into())
    }

    pub(crate) fn count_header_bytes(&self) -> u64 {
        self.compact_headers.len() as u64
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.get_heights() == get_segment_heights(self.get_index()..self.get_index() + 1)
    }

    /// Appends `heights` of `source`, which continue this segment and end in a certificate. Returns the
    /// cursor after the last header.
    pub(crate) fn extend(
        &mut self,
        source: &VerifiedHeaders,
        heights: Range<u64>,
        declarations: &Declarations,
    ) -> ChainCursor {
        let first_height = source.get_heights().start;
        let headers = &source.get_headers()[(heights.start - first_height) as usize..]
            [..(heights.end - heights.start) as usize];
        let added_bytes: usize = headers.iter().map(|header| header.compact.len()).sum();
        let mut compact_headers = Vec::with_capacity(self.compact_headers.len() + added_bytes);
        compact_headers.extend_from_slice(&self.compact_headers);
        headers.iter().for_each(|header| compact_headers.extend_from_slice(&header.compact));
        self.compact_headers = compact_headers.into();
        self.header_count += headers.len() as u16;

        let certificates = source.get_certificates();
        let find_index = |height| certificates.partition_point(|certificate| certificate.height < height);
        let certificates = &certificates[find_index(heights.start)..find_index(heights.end)];
        self.certificates.extend(certificates.iter().map(|verified| StoredCertificate {
            height: verified.height,
            // A copy, so that the certificate does not keep a whole request's buffer alive.
            certificate: Certificate(Bytes::copy_from_slice(&verified.certificate.0)),
            kind: match declarations.requires_certificate(verified.height) {
                _ if verified.is_required() => CertificateKind::Required,
                true => CertificateKind::Optional,
                false => CertificateKind::Unscheduled,
            },
        }));
        self.remove_covered_certificates();
        certificates.last().expect("checkpoints and the last verified header are certified").cursor.clone()
    }

    fn remove_covered_certificates(&mut self) {
        let is_scheduled = |stored: &StoredCertificate| stored.kind != CertificateKind::Unscheduled;
        let covered_height =
            self.certificates.iter().rfind(|stored| is_scheduled(stored)).map(|stored| stored.height);
        self.certificates.retain(|stored| is_scheduled(stored) || Some(stored.height) > covered_height);
    }

    /// Returns the new headers that make `prefix` equal to this segment, or `None` if no headers do.
    pub(crate) fn get_suffix(&self, prefix: &Self) -> Option<SegmentSuffix> {
        let suffix = SegmentSuffix {
            header_count: self.header_count.checked_sub(prefix.header_count).filter(|&count| count > 0)?,
            compact_headers: Bytes::copy_from_slice(
                self.compact_headers.get(prefix.compact_headers.len()..)?,
            ),
            certificates: (self.certificates.iter())
                .filter(|stored| stored.height >= prefix.get_heights().end)
                .cloned()
                .collect(),
        };
        let mut extended = prefix.clone();
        extended.append_suffix(suffix.clone()).ok()?;
        (extended == *self).then_some(suffix)
    }

    pub(crate) fn append_suffix(&mut self, suffix: SegmentSuffix) -> Result<(), FormatError> {
        self.header_count =
            self.header_count.checked_add(suffix.header_count).ok_or(FormatError::Malformed)?;
        self.compact_headers = [&self.compact_headers[..], &suffix.compact_headers].concat().into();
        self.certificates.extend(suffix.certificates);
        self.remove_covered_certificates();
        Ok(())
    }

    /// Keeps the unscheduled certificates that `declarations` has gained since they were stored.
    pub(crate) fn apply_schedule(&mut self, declarations: &Declarations) {
        for stored in &mut self.certificates {
            if stored.kind == CertificateKind::Unscheduled && declarations.requires_certificate(stored.height)
            {
                stored.kind = CertificateKind::Optional;
            }
        }
    }

    pub(crate) fn list_certificates(&self, heights: Range<u64>) -> impl Iterator<Item = (u64, Certificate)> {
        let certificates = self.certificates.iter().filter(move |stored| heights.contains(&stored.height));
        certificates.map(|stored| (stored.height, stored.certificate.clone()))
    }

    pub(crate) fn list_optional_certificates(
        &self,
        interval: u64,
    ) -> impl Iterator<Item = (u64, Certificate)> {
        let certificates = self.certificates.iter().filter(move |stored| {
            stored.kind == CertificateKind::Optional && get_interval(stored.height) == interval
        });
        certificates.map(|stored| (stored.height, stored.certificate.clone()))
    }

    pub(crate) fn add_optional_certificates<'a>(
        &mut self,
        certificates: impl Iterator<Item = (&'a u64, &'a Certificate)>,
    ) {
        let heights = self.get_heights();
        for (&height, certificate) in certificates.filter(|entry| heights.contains(entry.0)) {
            if let Err(index) = self.certificates.binary_search_by_key(&height, |stored| stored.height) {
                self.certificates.insert(
                    index,
                    StoredCertificate {
                        height,
                        certificate: certificate.clone(),
                        kind: CertificateKind::Optional,
                    },
                );
            }
        }
    }

    pub(crate) fn remove_optional_certificates(&mut self) {
        self.certificates.retain(|stored| stored.kind == CertificateKind::Required);
    }

    pub(crate) fn to_batch(&self) -> HeaderBatch {
        HeaderBatch {
            first_height: self.start_cursor.next_height,
            parent_id: self.start_cursor.parent_id,
            header_count: self.header_count.into(),
            compact_headers: self.compact_headers.clone(),
            certificates: self.list_certificates(self.get_heights()).collect(),
        }
    }
}
