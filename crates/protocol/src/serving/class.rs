//! The class and the expected response size of a request.

use std::ops::Range;

use crate::certificates::estimate_response_bytes;
use crate::message::{
    MAX_BODIES_PER_REQUEST, MAX_HEADERS_PER_REQUEST, MAX_INTERVALS_PER_INDEX, MAX_INTERVALS_PER_SURVEY,
    Request,
};

/// The least that a request is charged, for its job and its read.
pub(super) const MIN_REQUEST_BYTES: u64 = 1 << 10;
const ESTIMATED_HEADER_BYTES: u64 = 48;
const ESTIMATED_MANIFEST_BYTES: u64 = 16 << 10;

/// Classes in the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    /// Headers, certificates, bodies, manifests and droplet samples.
    Priority,
    /// Whole droplets.
    Bulk,
}

/// Returns the class and the estimated response size, or `None` for a request past the limits.
pub(super) fn classify_request(
    request: &Request,
    [body_bytes, droplet_bytes]: [u64; 2],
) -> Option<(Class, u64)> {
    let count_items = |range: &Range<u64>, limit| {
        range.end.checked_sub(range.start).filter(|count| (1..=limit).contains(count))
    };
    let (class, byte_count) = match request {
        Request::Headers { heights } => {
            (Class::Priority, count_items(heights, MAX_HEADERS_PER_REQUEST)? * ESTIMATED_HEADER_BYTES)
        }
        Request::Bodies { heights } => {
            count_items(heights, MAX_BODIES_PER_REQUEST).map(|_| (Class::Priority, body_bytes))?
        }
        Request::CertificateIndex { intervals } => count_items(intervals, MAX_INTERVALS_PER_INDEX)
            .map(|_| (Class::Priority, estimate_response_bytes(request)))?,
        Request::CertificateShards { intervals, .. } => count_items(intervals, MAX_INTERVALS_PER_SURVEY)
            .map(|_| (Class::Priority, estimate_response_bytes(request)))?,
        Request::Certificates { .. } => (Class::Priority, estimate_response_bytes(request)),
        Request::Droplet { .. } => (Class::Bulk, droplet_bytes),
        Request::Manifest { .. } => (Class::Priority, ESTIMATED_MANIFEST_BYTES),
        Request::DropletHashes { .. } => (Class::Priority, MIN_REQUEST_BYTES),
        Request::RepairList { .. } => (Class::Priority, MIN_REQUEST_BYTES),
        Request::DropletRange { range, .. } => {
            (Class::Priority, count_items(range, u64::MAX)?.min(droplet_bytes))
        }
    };
    Some((class, byte_count.max(MIN_REQUEST_BYTES)))
}
