//! The priority and the expected response size of a request.

use std::ops::Range;

use crate::wire::certificate_job::estimate_response_bytes;
use crate::wire::message::{
    MAX_BODIES_PER_REQUEST, MAX_HEADERS_PER_REQUEST, MAX_INTERVALS_PER_INDEX, MAX_INTERVALS_PER_SURVEY,
    MAX_NEW_BLOCK_COUNT, Request,
};

/// The least that a request is charged, for its job and its read.
pub(super) const MIN_REQUEST_BYTES: u64 = 1 << 10;
const ESTIMATED_HEADER_BYTES: u64 = 48;
const ESTIMATED_MANIFEST_BYTES: u64 = 16 << 10;

/// Classes in the order in which they are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    /// New blocks, and responses that are small or that all others depend on.
    Urgent,
    /// Droplets and older bodies.
    Bulk,
}

/// Classifies requests, and learns the size of the responses whose request does not state it.
#[derive(Debug)]
pub(super) struct Classifier {
    /// The height after the node's tip.
    pub(super) next_height: u64,
    body_bytes: u64,
    piece_bytes: u64,
    droplet_bytes: u64,
}

impl Classifier {
    pub(super) fn new() -> Self {
        Self { next_height: 0, body_bytes: 256 << 10, piece_bytes: 64 << 10, droplet_bytes: 256 << 10 }
    }

    /// Returns the class and the estimated response size, or `None` for a request past the limits.
    pub(super) fn classify_request(&self, request: &Request) -> Option<(Class, u64)> {
        let count_items = |range: &Range<u64>, limit| {
            range.end.checked_sub(range.start).filter(|count| (1..=limit).contains(count))
        };
        let (class, byte_count) = match request {
            Request::Headers { heights } => {
                (Class::Urgent, count_items(heights, MAX_HEADERS_PER_REQUEST)? * ESTIMATED_HEADER_BYTES)
            }
            Request::Bodies { heights } => {
                count_items(heights, MAX_BODIES_PER_REQUEST)?;
                (self.classify_body(heights.end - 1), self.body_bytes)
            }
            Request::BodyPiece { height, .. } => (self.classify_body(*height), self.piece_bytes),
            Request::Droplet { .. } => (Class::Bulk, self.droplet_bytes),
            Request::CertificateIndex { intervals } => count_items(intervals, MAX_INTERVALS_PER_INDEX)
                .map(|_| (Class::Urgent, estimate_response_bytes(request)))?,
            Request::CertificateShards { intervals, .. } => count_items(intervals, MAX_INTERVALS_PER_SURVEY)
                .map(|_| (Class::Urgent, estimate_response_bytes(request)))?,
            Request::Certificates { .. } => (Class::Urgent, estimate_response_bytes(request)),
            Request::Manifest { .. } => (Class::Urgent, ESTIMATED_MANIFEST_BYTES),
            Request::DropletHashes { .. } | Request::RepairList { .. } => (Class::Urgent, 0),
            Request::DropletRange { range, .. } => {
                (Class::Urgent, count_items(range, u64::MAX)?.min(self.droplet_bytes))
            }
        };
        Some((class, byte_count.max(MIN_REQUEST_BYTES)))
    }

    fn classify_body(&self, height: u64) -> Class {
        if height >= self.next_height.saturating_sub(MAX_NEW_BLOCK_COUNT) {
            Class::Urgent
        } else {
            Class::Bulk
        }
    }

    pub(super) fn record_response(&mut self, request: &Request, byte_count: u64) {
        match request {
            Request::Bodies { .. } => self.body_bytes = byte_count,
            Request::BodyPiece { .. } => self.piece_bytes = byte_count,
            Request::Droplet { .. } => self.droplet_bytes = byte_count,
            _ => {}
        }
    }
}
