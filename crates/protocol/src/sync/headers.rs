//! Header sync: ranges are fetched from many peers at once and verified in chain order.
//!
//! In-order verification needs no assumption about the validator set of a later range, so every failure
//! is a proven lie. A peer's claimed tip only selects it for a request.

use std::ops::Range;

use cistern_code::Buffer;
use cistern_ledger::CHECKPOINT_INTERVAL;
use rangemap::RangeSet;

use super::anchor::{TruncatingPeers, find_descending_range, get_anchor_height, get_distant_anchor_height};
use crate::fetch::{ForkCheck, Lateness, Need, Peer, PendingRequest, Priority, Requester};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::forks;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::{Job, JobError};
use crate::wire::message::{MAX_HEADERS_PER_REQUEST, Request};
use crate::wire::peering_message::ForkEvidence;

/// Headers are requested this far past the tip at first, and further only while full ranges verify. Peers
/// that inflate their height thus attract few requests.
const MIN_LOOKAHEAD_HEIGHTS: u64 = 2 * CHECKPOINT_INTERVAL;
const MAX_LOOKAHEAD_HEIGHTS: u64 = 32 * MAX_HEADERS_PER_REQUEST;
/// The lookahead that each verified header adds.
const LOOKAHEAD_GAIN: u64 = 8;
/// The most requests on time at peers that are suspect or claim an implausible tip.
const MAX_SPECULATIVE_COUNT: usize = 2;
/// The blocks by which a claimed tip may exceed what the local clock allows and still be plausible.
const PLAUSIBLE_EXCESS_BLOCKS: u64 = 5;
/// Fewer headers than this follow a peer's tip, and are no part of a bulk download.
const MAX_TIP_RANGE_LENGTH: u64 = CHECKPOINT_INTERVAL / 2;
/// The size of about one interval of headers with its certificate.
const MAX_SMALL_RESPONSE_BYTES: usize = 32 << 10;
/// Each new connection can cause a fork check. Beyond this many responses, those of closed connections are dropped.
const MAX_WAITING_RESPONSE_COUNT: usize = 256;

/// The kinds of input take turns, since peers can cause all but `MissingHeaders` at any rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum InputKind {
    #[default]
    MissingHeaders,
    /// The response to a fork check, or a duplicate.
    HeldHeaders,
    ForkEvidence,
}

impl InputKind {
    fn get_next(self) -> Self {
        match self {
            Self::MissingHeaders => Self::HeldHeaders,
            Self::HeldHeaders => Self::ForkEvidence,
            Self::ForkEvidence => Self::MissingHeaders,
        }
    }
}

#[derive(Debug)]
struct Response {
    heights: Range<u64>,
    source: ConnectionId,
    payload: Buffer,
}

impl Response {
    fn get_kind(&self, node: &NodeState) -> InputKind {
        if self.heights.end <= node.local.get_next_height() {
            InputKind::HeldHeaders
        } else {
            InputKind::MissingHeaders
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct HeaderSync {
    /// The lookahead beyond the minimum.
    extra_lookahead: u64,
    /// The mean size of a header with its certificates, in the last response of a bulk download.
    bytes_per_height: u64,
    responses: Vec<Response>,
    /// The heights requested and the size of the response that is being verified.
    appending: Option<(Range<u64>, u64)>,
    /// The kind of that response, or of the last one.
    appended_kind: InputKind,
    next_height_before_append: u64,
    anchor_height_before_append: Option<u64>,
    truncating_peers: TruncatingPeers,
}

impl HeaderSync {
    /// Whether headers are under way that may show a fork.
    pub(crate) fn is_checking_tips(&self, node: &NodeState, fetcher: &Fetcher) -> bool {
        self.appending.is_some()
            || (fetcher
                .requests
                .iter_claims(Requester::Headers)
                .filter_map(|claim| fetcher.peers.get(claim.connection)))
            .any(|peer| !is_speculative(peer, get_max_plausible_next_height(node)))
            || forks::is_comparing_branches(fetcher)
    }

    pub(crate) fn handle_response(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        source: ConnectionId,
        heights: Range<u64>,
        payload: Buffer,
    ) {
        if self.responses.len() >= MAX_WAITING_RESPONSE_COUNT {
            self.responses.retain(|response| {
                response.get_kind(node) == InputKind::MissingHeaders
                    || fetcher.peers.get(response.source).is_some()
            });
        }
        // Past the limit, a response that can be verified at once is kept if it is small or no other one waits.
        let is_exempt = is_verifiable(node, &heights)
            && (payload.len() <= MAX_SMALL_RESPONSE_BYTES
                || !self.responses.iter().any(|response| is_verifiable(node, &response.heights)));
        if self.has_capacity(node) || is_exempt {
            self.responses.push(Response { heights, source, payload });
            // The request may have been that of a fork check.
            fetcher.requests.polls.schedule_poll(Requester::Headers);
        } else if (fetcher.peers.get(source))
            .is_some_and(|peer| peer.fork_check == ForkCheck::Requested(heights.start))
        {
            forks::handle_refusal(node, fetcher, source);
        }
    }

    fn has_capacity(&self, node: &NodeState) -> bool {
        let buffered_bytes: usize = self.responses.iter().map(|response| response.payload.len()).sum();
        (buffered_bytes as u64) < node.config.payload_limits.body_bytes
    }

    /// The heights whose responses fit in the buffer. Any further ones would be dropped on arrival, and requested again.
    fn get_max_lookahead(&self, node: &NodeState) -> u64 {
        node.config.payload_limits.body_bytes
            / self.bytes_per_height.max(node.config.compact_header_bytes).max(1)
    }

    /// Returns whether `source` supplied the newest header.
    pub(crate) fn handle_appended(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        source: ConnectionId,
        result: Result<(), JobError>,
    ) -> bool {
        let (heights, payload_bytes) = self.appending.take().expect("each AppendHeaders job has one outcome");
        forks::handle_verdict(node, peering, fetcher, actions, source, heights.start, &result);
        fetcher.requests.polls.schedule_poll(Requester::Headers);
        let is_evidence = self.appended_kind == InputKind::ForkEvidence;
        let has_progressed = node.local.get_next_height() > self.next_height_before_append
            || get_anchor_height(node) != self.anchor_height_before_append;
        match result {
            Ok(()) if is_evidence && !has_progressed => false,
            Ok(()) => {
                if let Some(height) = self.anchor_height_before_append
                    && heights.contains(&height)
                    && get_anchor_height(node) == Some(height)
                {
                    self.truncating_peers.record_truncation(fetcher, source, height);
                }
                let verified_count = node.local.get_next_height().saturating_sub(heights.start);
                // A response below a distant anchor makes progress only if it is complete.
                let is_descending = heights.start > node.local.get_next_height();
                let received_count = if is_descending { heights.end - heights.start } else { verified_count };
                if has_progressed && received_count >= MAX_TIP_RANGE_LENGTH {
                    self.bytes_per_height = payload_bytes.div_ceil(received_count);
                }
                self.extra_lookahead = if verified_count < CHECKPOINT_INTERVAL / 2 {
                    self.extra_lookahead / 2
                } else {
                    (self.extra_lookahead + LOOKAHEAD_GAIN * verified_count).min(MAX_LOOKAHEAD_HEIGHTS)
                };
                let next_height = node.local.get_next_height();
                let is_obsolete = |claim: &PendingRequest| matches!(&claim.request, Request::Headers { heights } if heights.end <= next_height);
                fetcher.requests.cancel_claims(Requester::Headers, is_obsolete, actions);
                // A short response is correct, and a fast peer would otherwise get the rest again and again.
                if next_height < heights.end && self.anchor_height_before_append.is_none() {
                    let request = Request::Headers { heights: next_height..heights.end };
                    let (now, peer) = (node.get_time(), fetcher.peers.get(source));
                    fetcher.requests.expire_need(now, Requester::Headers, &request, peer);
                }
                // Headers are cheap to send, so they add at most one request to a peer's trust window.
                if (1..MAX_TIP_RANGE_LENGTH)
                    .contains(&next_height.saturating_sub(self.next_height_before_append))
                    && let Some(peer) = fetcher.peers.get_mut(source)
                {
                    peer.tip_response_count = peer.tip_response_count.saturating_add(1);
                }
                peering.note_useful(source);
                // Any peer can repeat held headers, and timeouts take these bytes for progress.
                fetcher.peers.verified_bytes += if has_progressed { payload_bytes } else { 0 };
                next_height > self.next_height_before_append
            }
            Err(error) => {
                // A fork check that continues does not repeat its request, so its response is kept.
                let fork_check = fetcher.peers.get(source).map(|peer| peer.fork_check);
                self.responses.retain(|response| {
                    response.source != source
                        || fork_check == Some(ForkCheck::Requested(response.heights.start))
                });
                let retry_at = fetcher.handle_job_error(node, peering, actions, source, error);
                if !is_evidence {
                    fetcher.requests.polls.pause_polls(Requester::Headers, retry_at);
                }
                false
            }
        }
    }

    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        if self.appending.is_none() && peering.has_received_evidence(|height| is_evidence_due(node, height)) {
            fetcher.requests.polls.schedule_poll(Requester::Headers);
        }
        if fetcher.take_poll(node, Requester::Headers) {
            self.append_next_response(node, peering, actions);
            self.request_missing_ranges(node, fetcher, actions);
        }
    }

    fn append_next_response(&mut self, node: &NodeState, peering: &mut Peering, actions: &mut Actions) {
        if self.appending.is_some() {
            return;
        }
        let next_kind = self.appended_kind.get_next();
        let next_input = [next_kind, next_kind.get_next(), self.appended_kind]
            .into_iter()
            .find_map(|kind| Some((kind, self.take_response(node, peering, kind)?)));
        let Some((kind, Response { heights, source, payload })) = next_input else { return };
        (self.appending, self.appended_kind) = (Some((heights.clone(), payload.len() as u64)), kind);
        self.next_height_before_append = node.local.get_next_height();
        self.anchor_height_before_append = get_anchor_height(node);
        actions.run_job(Job::AppendHeaders { source, first_height: heights.start, payload });
    }

    /// Returns the oldest input of `kind` that can be verified. The evidence of halted peers is verified like a response.
    fn take_response(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        kind: InputKind,
    ) -> Option<Response> {
        if kind == InputKind::ForkEvidence {
            let (source, ForkEvidence { first_height, payload }) =
                peering.take_received_evidence(|height| is_evidence_due(node, height))?;
            return Some(Response {
                heights: first_height..first_height + 1,
                source,
                payload: payload.into(),
            });
        }
        let index = (self.responses.iter())
            .position(|response| response.get_kind(node) == kind && is_verifiable(node, &response.heights))?;
        Some(self.responses.remove(index))
    }

    fn request_missing_ranges(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        let (max_next_height, anchor_height) = (get_max_plausible_next_height(node), get_anchor_height(node));
        let is_speculative = |connection, peer: &Peer| {
            is_speculative(peer, max_next_height)
                || anchor_height.is_some() && self.truncating_peers.contains(connection)
        };
        let reaches_anchor = |peer: &Peer| anchor_height.is_none_or(|height| peer.get_next_height() > height);
        let buffered = self.responses.iter().map(|response| &response.heights);
        let appending = self.appending.iter().filter(|_| self.appended_kind != InputKind::ForkEvidence);
        let mut covered = RangeSet::from_iter(buffered.chain(appending.map(|entry| &entry.0)).cloned());
        let (mut speculative_keys, mut speculative_count) = (Vec::new(), 0);
        for claim in fetcher.requests.iter_claims(Requester::Headers) {
            if let Some(peer) =
                fetcher.peers.get(claim.connection).filter(|peer| is_speculative(claim.connection, peer))
            {
                speculative_keys.push(peer.info.key);
                speculative_count += usize::from(claim.lateness == Lateness::OnTime);
            } else if let Request::Headers { heights } = &claim.request {
                covered.insert(heights.clone());
            }
        }
        let is_reliable = |connection, peer: &Peer| reaches_anchor(peer) && !is_speculative(connection, peer);
        let is_anchor_covered = anchor_height.is_some_and(|height| covered.contains(&height));
        let Some(mut gap) = self.request_gaps(node, fetcher, actions, covered, is_reliable) else { return };
        if is_anchor_covered || speculative_count >= MAX_SPECULATIVE_COUNT {
            return;
        }
        // A request behind a late one would be late at once, and so admit the next without limit.
        let is_source = |connection, peer: &Peer| {
            reaches_anchor(peer)
                && is_speculative(connection, peer)
                && !speculative_keys.contains(&peer.info.key)
        };
        let Some(anchor_height) = anchor_height else {
            request_prefix(node, fetcher, actions, &mut gap, is_source);
            return;
        };
        let sources = fetcher.peers.iter().filter(|&(connection, peer)| is_source(connection, peer));
        let get_range =
            |source| self.truncating_peers.get_range(source, node.local.get_next_height(), anchor_height);
        let mut ranges = Vec::from_iter(sources.map(|(source, _)| (source, get_range(source))));
        ranges.sort_by_key(|(_, heights)| heights.start);
        _ = ranges.into_iter().any(|(source, mut heights)| {
            request_prefix(node, fetcher, actions, &mut heights, |connection, _| connection == source)
        });
    }

    /// Requests the next heights that are not `covered`. Returns the first range for which no peer that `is_source`
    /// accepts was free.
    fn request_gaps(
        &self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        mut covered: RangeSet<u64>,
        is_source: impl Fn(ConnectionId, &Peer) -> bool,
    ) -> Option<Range<u64>> {
        let (next_height, max_lookahead) = (node.local.get_next_height(), self.get_max_lookahead(node));
        if let Some(anchor_height) = get_distant_anchor_height(node) {
            loop {
                let heights = find_descending_range(next_height, anchor_height, max_lookahead, &covered)?;
                if !request_prefix(node, fetcher, actions, &mut heights.clone(), &is_source) {
                    return Some(heights);
                }
                covered.insert(heights);
            }
        }
        let lookahead =
            (MIN_LOOKAHEAD_HEIGHTS + self.extra_lookahead).min(max_lookahead).max(MIN_LOOKAHEAD_HEIGHTS);
        let window_end = (next_height + lookahead) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL + 1;
        covered.gaps(&(next_height..window_end)).find_map(|mut gap| {
            while !gap.is_empty() && request_prefix(node, fetcher, actions, &mut gap, &is_source) {}
            (!gap.is_empty()).then_some(gap)
        })
    }
}

/// Whether a response with `heights` need not wait for other headers.
fn is_verifiable(node: &NodeState, heights: &Range<u64>) -> bool {
    match get_distant_anchor_height(node) {
        Some(anchor_height) => heights.end > anchor_height || heights.end <= node.local.get_next_height(),
        None => heights.start <= get_anchor_height(node).unwrap_or(node.local.get_next_height()),
    }
}

/// Whether the local chain has reached the evidence that starts at `first_height`.
fn is_evidence_due(node: &NodeState, first_height: u64) -> bool {
    first_height <= node.local.get_next_height() && is_verifiable(node, &(first_height..first_height + 1))
}

/// Whether a peer may be on a longer branch, since none of its tips has matched.
pub(crate) fn has_unmatched_longer_chain(node: &NodeState, fetcher: &Fetcher) -> bool {
    let next_heights = node.local.get_next_height() + 1..=get_max_plausible_next_height(node);
    fetcher.peers.iter().any(|(_, peer)| {
        matches!(peer.fork_check, ForkCheck::Idle { matched_tip: None, .. })
            && next_heights.contains(&peer.get_next_height())
    })
}

/// Requests a prefix of `gap` and removes it from `gap`. Returns false if no peer that `is_source` accepts was asked.
fn request_prefix(
    node: &NodeState,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    gap: &mut Range<u64>,
    is_source: impl Fn(ConnectionId, &Peer) -> bool,
) -> bool {
    let last_checkpoint =
        (gap.start + MAX_HEADERS_PER_REQUEST - 1) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL;
    let (start, end) = (gap.start, gap.end.min(last_checkpoint + 1));
    // If the round trip exceeds the block interval, new headers would take every request that the trust window admits.
    let takes_last_request = |connection: ConnectionId, peer: &Peer| {
        !peer.has_trust_capacity(1)
            && (peer.is_on_probation() || peer.get_next_height() - start < MAX_TIP_RANGE_LENGTH)
            && fetcher
                .requests
                .iter_source_claims(Requester::Headers, connection..=connection)
                .next()
                .is_some()
    };
    let sources = fetcher.peers.iter().filter(|&(connection, peer)| {
        peer.get_next_height() > start && is_source(connection, peer) && !takes_last_request(connection, peer)
    });
    let sources = Vec::from_iter(sources.map(|entry| entry.0));
    // For an overdue need the engine draws any peer, and one that cannot reach the anchor would be asked without end.
    if sources.is_empty() && get_anchor_height(node).is_some() {
        return false;
    }
    let narrow_need = |need: &mut Need, peer: &Peer| {
        gap.start = end.min(peer.get_next_height());
        *need = create_need(node, start..gap.start);
    };
    fetcher
        .get_engine(node, actions)
        .fetch_part(create_need(node, start..end), &sources, narrow_need)
        .is_some()
}

/// Whether a request to `peer` is too unlikely to succeed to keep its heights from being requested elsewhere.
fn is_speculative(peer: &Peer, max_next_height: u64) -> bool {
    peer.is_suspect() || peer.get_next_height() > max_next_height
}

/// The longest chain that the local clock allows. The clock may be slow, so this only ranks peers.
fn get_max_plausible_next_height(node: &NodeState) -> u64 {
    node.local.get_tip().map_or(u64::MAX, |tip| {
        let elapsed_blocks =
            node.now.unix_ms.saturating_sub(tip.timestamp_ms) / node.config.block_interval_ms;
        tip.height + 1 + elapsed_blocks + PLAUSIBLE_EXCESS_BLOCKS
    })
}

fn create_need(node: &NodeState, heights: Range<u64>) -> Need {
    let byte_count = (heights.end - heights.start) * node.config.compact_header_bytes;
    Need::new(Requester::Headers, Priority::Urgent, Request::Headers { heights }, byte_count)
}
