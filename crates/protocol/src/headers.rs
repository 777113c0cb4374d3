//! Header sync: ranges are fetched from many peers at once and verified in chain order.
//!
//! In-order verification needs no assumption about the validator set of a later range, so every failure
//! is a proven lie. A peer's claimed tip only selects it for a request.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cistern_code::Buffer;
use cistern_ledger::CHECKPOINT_INTERVAL;
use rangemap::RangeSet;

use crate::context::Context;
use crate::ids::{ConnectionId, RequestId};
use crate::job::{Job, JobError};
use crate::message::{MAX_HEADERS_PER_REQUEST, Request};
use crate::transfer::Requester;

/// How far past the tip headers are requested.
const LOOKAHEAD_HEIGHTS: u64 = 32 * MAX_HEADERS_PER_REQUEST;
/// The most payload bytes that wait for earlier headers. Beyond it, such responses are discarded.
const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// The assumed size of a compact header, used only for timing.
const ESTIMATED_HEADER_BYTES: u64 = 44;

#[derive(Debug)]
struct Response {
    heights: Range<u64>,
    source: ConnectionId,
    payload: Buffer,
}

#[derive(Debug, Default)]
pub(crate) struct HeaderSync {
    /// The requests that are on time and went to a peer that is not suspect.
    claims: BTreeMap<RequestId, Range<u64>>,
    responses: Vec<Response>,
    /// The heights requested and the size of the response that is being verified.
    appending: Option<(Range<u64>, u64)>,
    retry_at: Duration,
    is_poll_due: bool,
}

impl HeaderSync {
    pub(crate) fn handle_announcement(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(peer) = context.peers.get(connection) else { return };
        self.is_poll_due |= peer.get_next_height() > context.local.get_next_height();
        // A longer conflicting chain shows in the next range; one of equal length shows only here.
        if let (Some(claimed), Some(tip)) = (peer.announcement.tip, context.local.get_tip())
            && claimed.height == tip.height
            && claimed.id != tip.id
            && peer.estimate_latency_s(context.get_time(), 0, 0.0).is_some()
        {
            send_request(context, connection, tip.height..tip.height + 1);
        }
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &Context,
        id: RequestId,
        source: ConnectionId,
        heights: Range<u64>,
        payload: Buffer,
    ) {
        self.release_claim(id);
        let buffered_bytes: usize = self.responses.iter().map(|response| response.payload.len()).sum();
        if buffered_bytes < MAX_BUFFERED_BYTES || heights.start == context.local.get_next_height() {
            self.responses.push(Response { heights, source, payload });
        }
    }

    /// Lets a request's heights be requested from another peer.
    pub(crate) fn release_claim(&mut self, id: RequestId) {
        self.claims.remove(&id);
        self.is_poll_due = true;
    }

    pub(crate) fn handle_appended(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        result: Result<(), JobError>,
    ) {
        let payload_bytes = self.appending.take().map_or(0, |(_, payload_bytes)| payload_bytes);
        self.is_poll_due = true;
        match result {
            Ok(()) => context.credit_peer(source, payload_bytes),
            Err(error) => {
                self.responses.retain(|response| response.source != source);
                self.retry_at = context.handle_job_error(source, error);
            }
        }
    }

    pub(crate) fn poll(&mut self, context: &mut Context, is_tick: bool) {
        if (std::mem::take(&mut self.is_poll_due) || is_tick) && self.retry_at <= context.get_time() {
            self.append_next_response(context);
            self.request_missing_ranges(context);
        }
    }

    fn append_next_response(&mut self, context: &mut Context) {
        let next_height = context.local.get_next_height();
        let index = self.responses.iter().position(|response| response.heights.start <= next_height);
        if let (None, Some(index)) = (&self.appending, index) {
            let Response { heights, source, payload } = self.responses.remove(index);
            self.appending = Some((heights.clone(), payload.len() as u64));
            context.actions.run_job(Job::AppendHeaders { source, first_height: heights.start, payload });
        }
    }

    fn request_missing_ranges(&mut self, context: &mut Context) {
        let covered: RangeSet<u64> = (self.claims.values())
            .chain(self.responses.iter().map(|response| &response.heights))
            .chain(self.appending.iter().map(|(heights, _)| heights))
            .cloned()
            .collect();
        let next_height = context.local.get_next_height();
        let window_end = (next_height + LOOKAHEAD_HEIGHTS) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL + 1;
        for gap in covered.gaps(&(next_height..window_end)) {
            let mut start = gap.start;
            while start < gap.end {
                let last_checkpoint =
                    (start + MAX_HEADERS_PER_REQUEST - 1) / CHECKPOINT_INTERVAL * CHECKPOINT_INTERVAL;
                let Some(end) = self.request_range(context, start..gap.end.min(last_checkpoint + 1)) else {
                    return;
                };
                start = end;
            }
        }
    }

    /// Requests a prefix of `heights`, and returns the prefix's end.
    fn request_range(&mut self, context: &mut Context, heights: Range<u64>) -> Option<u64> {
        let byte_count = (heights.end - heights.start) * ESTIMATED_HEADER_BYTES;
        if !self.claims.is_empty() && !context.requests.has_capacity(byte_count) {
            return None;
        }
        // Ranking by claimed height would prefer the peers that inflate it.
        let connection =
            context.select_peer(byte_count, |peer| (peer.get_next_height() > heights.start).then_some(0))?;
        let peer = context.peers.get(connection)?;
        let (end, is_suspect) = (heights.end.min(peer.get_next_height()), peer.is_suspect());
        let id = send_request(context, connection, heights.start..end);
        if !is_suspect {
            self.claims.insert(id, heights.start..end);
        }
        Some(end)
    }
}

fn send_request(context: &mut Context, connection: ConnectionId, heights: Range<u64>) -> RequestId {
    let byte_count = (heights.end - heights.start) * ESTIMATED_HEADER_BYTES;
    context.send_request(connection, Requester::Headers, Request::Headers { heights }, byte_count)
}
