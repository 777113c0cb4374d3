//! The optional certificates that a node stores raw, and symbolic responses about them.
//!
//! They are simulated only in a scenario with `certificate_interval`. Any other has those of the checkpoints alone.

use std::collections::BTreeSet;
use std::ops::Range;

use cistern_code::certificates::{HeightMask, IntervalSummary, get_interval, get_interval_heights};
use cistern_protocol::{CertificateOutcome, CertificateResponse, IntervalClaim, Request};
use rangemap::RangeSet;

use crate::certificates::EMPTY_RESPONSE;
use crate::chain::Chain;
use crate::payload::{CONTENT_BYTES, Payload, derive_content};

/// The encoded size of an `IntervalClaim`.
const CLAIM_BYTES: u64 = 7;
/// A payload has the four bounds of two runs of heights, and then a checksum.
const HEIGHT_BITS: usize = 24;

#[derive(Clone, Default, PartialEq)]
pub struct RawCertificates {
    /// The heights whose certificate the node has, if the chain has one.
    pub heights: RangeSet<u64>,
}

impl RawCertificates {
    pub fn add_heights(&mut self, heights: Range<u64>) {
        self.heights.extend(Some(heights).filter(|heights| !heights.is_empty()));
    }

    /// Returns the first of `heights` whose scheduled certificate the node lacks.
    pub fn find_missing_height(&self, chain: &Chain, heights: &Range<u64>) -> Option<u64> {
        self.heights.gaps(heights).flatten().find(|&height| chain.has_optional_certificate(height))
    }

    fn get_summary(&self, chain: &Chain, interval: u64) -> IntervalSummary {
        let heights = get_interval_heights(interval);
        let runs = self
            .heights
            .overlapping(&heights)
            .map(|run| run.start.max(heights.start)..run.end.min(heights.end));
        let raw_heights = runs.flatten().filter(|&height| chain.has_optional_certificate(height)).collect();
        IntervalSummary { raw_heights, ..Default::default() }
    }

    /// A response covers only the first and the last run of the requested heights.
    pub fn encode_response(&self, chain: &Chain, request: &Request) -> Payload {
        match *request {
            _ if !chain.has_optional_certificates => EMPTY_RESPONSE,
            Request::CertificateIndex { .. } => self.encode_runs(chain, request),
            Request::Certificates { interval, heights } => {
                let is_sent = |&height: &u64| {
                    self.heights.contains(&height)
                        && (heights.contains(height) || !chain.has_optional_certificate(height))
                };
                let runs = RangeSet::from_iter(
                    get_interval_heights(interval).filter(is_sent).map(|height| height..height + 1),
                );
                let has_certificate =
                    |run: &Range<u64>| run.clone().any(|height| chain.has_optional_certificate(height));
                Self { heights: runs.into_iter().filter(has_certificate).collect() }
                    .encode_runs(chain, request)
            }
            _ => EMPTY_RESPONSE,
        }
    }

    fn encode_runs(&self, chain: &Chain, request: &Request) -> Payload {
        let Some((first, last)) = self.heights.first().zip(self.heights.last()) else {
            return EMPTY_RESPONSE;
        };
        assert!(last.end < 1 << HEIGHT_BITS, "certificate_interval supports heights of {HEIGHT_BITS} bits");
        let (byte_count, request_name) = match request {
            Request::CertificateIndex { intervals } => {
                let end = intervals.end.min(get_interval(last.end) + 1);
                (end.saturating_sub(intervals.start) * CLAIM_BYTES, None)
            }
            Request::Certificates { interval, .. } => {
                let heights = first
                    .clone()
                    .chain(last.clone())
                    .filter(|&height| chain.has_optional_certificate(height));
                (
                    u64::from(HeightMask::from_iter(heights).count_heights()) * chain.certificate_bytes,
                    Some(interval),
                )
            }
            _ => return EMPTY_RESPONSE,
        };
        let bounds = [first.start, first.end, last.start, last.end];
        let content = (bounds.iter().rev())
            .fold(derive_content((request_name, bounds)), |content, &bound| {
                content << HEIGHT_BITS | u128::from(bound)
            });
        Payload::new(byte_count.max(CONTENT_BYTES as u64), content)
    }

    /// Stores the certificates of `payload`. Returns `None` unless it is a true response that has any height.
    pub fn apply_response(
        &mut self,
        chain: &Chain,
        request: &Request,
        payload: Payload,
    ) -> Option<CertificateResponse> {
        let get_bound = |index: usize| (payload.content >> (index * HEIGHT_BITS)) as u64 % (1 << HEIGHT_BITS);
        let mut sent = Self::default();
        for index in [0, 2] {
            sent.add_heights(get_bound(index)..get_bound(index + 1).min(chain.blocks.get_block_count()));
        }
        if sent.heights.is_empty() || sent.encode_runs(chain, request) != payload {
            return None;
        }
        Some(if let Request::CertificateIndex { intervals } = request {
            let end = intervals.end.min(get_interval(get_bound(3)) + 1);
            let claims = (intervals.start..end).map(|interval| {
                let weight = sent.get_summary(chain, interval).compute_weight(interval);
                IntervalClaim { weight, has_raw: weight > 0, has_pruned: false }
            });
            CertificateResponse::Index(claims.collect())
        } else {
            let has_changed = sent.heights.iter().any(|run| self.find_missing_height(chain, run).is_some());
            self.heights.extend(sent.heights);
            CertificateResponse::Stored { has_changed }
        })
    }
}

/// What the protocol last heard of a node's certificates.
#[derive(Default)]
pub struct PublishedCertificates {
    held: RawCertificates,
    first_missing_height: Option<u64>,
}

impl PublishedCertificates {
    /// Returns the outcomes that report how `held` differs from the last call.
    pub fn list_changes(
        &mut self,
        chain: &Chain,
        held: &RawCertificates,
        header_count: u64,
    ) -> Vec<CertificateOutcome> {
        let mut outcomes = Vec::new();
        if chain.has_optional_certificates && *held != self.held {
            let new_runs = held.heights.iter().flat_map(|run| self.held.heights.gaps(run));
            let intervals = BTreeSet::from_iter(
                new_runs.flat_map(|run| get_interval(run.start)..=get_interval(run.end - 1)),
            );
            let summaries =
                intervals.into_iter().map(|interval| (interval, held.get_summary(chain, interval)));
            outcomes.push(CertificateOutcome::Changed(summaries.collect()));
            self.held.clone_from(held);
        }
        let first_height = held.find_missing_height(chain, &(0..header_count));
        if std::mem::replace(&mut self.first_missing_height, first_height) != first_height {
            outcomes.push(CertificateOutcome::MissingChanged { first_height });
            outcomes.push(CertificateOutcome::LossChanged { has_lost: first_height.is_some() });
        }
        outcomes
    }
}
