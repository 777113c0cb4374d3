//! Fetching raw bodies: new blocks, the tail, and sealed epochs that too few peers have encoded.

use std::ops::Range;
use std::time::Duration;

use cistern_code::Buffer;

use super::assignment::{Assignment, Claims};
use super::body_lengths::BodyLengths;
use super::partial_bodies::PartialBodies;
use crate::history::streams::Streams;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::job::{Job, JobError, LocalError};
use crate::wire::message::{Load, MAX_NEW_BLOCK_COUNT, Request};
use crate::wire::piece::PieceMask;

/// A response that is with the executor.
#[derive(Debug)]
struct Response {
    source: ConnectionId,
    request: Request,
    byte_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct BodyFetcher {
    responses: Vec<Response>,
    lengths: BodyLengths,
    partial_bodies: PartialBodies,
    /// The blocks that have appeared while the node was following the headers.
    new_heights: Range<u64>,
    retry_at: Duration,
    is_poll_due: bool,
    /// What the last poll has left to [`Self::poll_deferred`].
    deferred_heights: Option<Range<u64>>,
}

impl BodyFetcher {
    /// Schedules a poll, since a request has failed or a peer's holdings have changed.
    pub(crate) fn request_poll(&mut self) {
        self.is_poll_due = true;
    }

    pub(crate) fn is_fetching(&self, context: &Context, height: u64) -> bool {
        collect_claims(context, &self.responses).contains(height)
    }

    /// The verified pieces of the incomplete bodies at `heights`.
    pub(crate) fn count_pieces(&self, heights: Range<u64>) -> u32 {
        self.partial_bodies.count_pieces(heights)
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        request: Request,
        payload: Buffer,
    ) {
        if let Some(peer) = context.peers.get_mut(source) {
            peer.start_verification();
        }
        self.responses.push(Response { source, request: request.clone(), byte_count: payload.len() as u64 });
        context.actions.run_job(match request {
            Request::Bodies { heights } => Job::StoreBodies { source, heights, payload },
            Request::BodyPiece { height, index } => Job::StorePiece { source, height, index, payload },
            _ => unreachable!("{request:?} is no request for bodies"),
        });
    }

    /// Takes the outcome of the job for a response. The mask in `result` matters only for a piece.
    pub(crate) fn handle_stored(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        request: &Request,
        result: Result<PieceMask, JobError>,
    ) {
        let index = self
            .responses
            .iter()
            .position(|response| response.source == source && response.request == *request);
        let byte_count = self.responses.swap_remove(index.expect("each job has one outcome")).byte_count;
        self.is_poll_due = true;
        if let Some(peer) = context.peers.get_mut(source) {
            peer.end_verification();
        }
        match result {
            Ok(held_pieces) => {
                context.credit_peer(source, byte_count);
                if let Request::BodyPiece { height, .. } = *request {
                    self.partial_bodies.set_pieces(context.get_time(), height, held_pieces, byte_count);
                }
            }
            Err(error) => self.retry_at = self.retry_at.max(context.handle_job_error(source, error)),
        }
    }

    pub(crate) fn handle_lengths(
        &mut self,
        context: &mut Context,
        first_height: u64,
        result: Result<Vec<u64>, LocalError>,
    ) {
        self.is_poll_due = true;
        let result = result.map_err(|error| self.retry_at = context.record_local_error(error));
        self.lengths.insert(first_height, result.unwrap_or_default());
    }

    /// Requests the missing bodies of `epochs` and of the unsealed blocks. `load` is this node's.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context,
        streams: &Streams,
        epochs: &[u64],
        load: Load,
        is_tick: bool,
    ) {
        if is_tick {
            let is_fetching =
                |context: &Context, height| collect_claims(context, &self.responses).contains(height);
            self.partial_bodies.evict_bodies(context, is_fetching);
        }
        if load != Load::Syncing {
            self.partial_bodies.offer_pieces(context);
        }
        let Range { start, end } = context.local.get_unsealed_sync_heights();
        if end > std::mem::replace(&mut self.new_heights.end, end) + MAX_NEW_BLOCK_COUNT {
            self.new_heights.start = end - 1;
        }
        if !(std::mem::take(&mut self.is_poll_due) || is_tick) || context.get_time() < self.retry_at {
            return;
        }
        let is_awaited =
            streams.iter_heights().any(|heights| (start..self.new_heights.start).contains(&heights.start));
        let middle = if load == Load::Syncing && !is_awaited {
            self.new_heights.start.clamp(start, end)
        } else {
            start
        };
        self.deferred_heights = Some(start..middle);
        // The last bodies of an epoch that has just been sealed come first.
        let local = &context.local;
        let iter_heights = |are_new: bool| {
            let epochs = epochs.iter().filter(move |&&epoch| local.lacks_only_new_bodies(epoch) == are_new);
            epochs.map(|&epoch| local.get_heights(epoch))
        };
        let ranges = Vec::from_iter(iter_heights(true).chain(Some(middle..end)).chain(iter_heights(false)));
        self.request_bodies(context, &ranges, load, true);
    }

    /// Requests a joiner's older unsealed bodies, which it needs last, with what the rebuild has left of the window.
    pub(crate) fn poll_deferred(&mut self, context: &mut Context) {
        if let Some(heights) = self.deferred_heights.take() {
            self.request_bodies(context, &[heights], Load::Syncing, false);
        }
    }

    fn request_bodies(&mut self, context: &mut Context, ranges: &[Range<u64>], load: Load, is_urgent: bool) {
        let raw_heights = &context.local.get_inventory().raw_heights;
        let missing = Vec::from_iter(ranges.iter().flat_map(|heights| raw_heights.gaps(heights)));
        if missing.is_empty() {
            return;
        }
        let claims = collect_claims(context, &self.responses);
        let gaps = Vec::from_iter(missing.iter().flat_map(|heights| claims.whole_heights.gaps(heights)));
        let mut assignment =
            Assignment { context, claims, partial_bodies: &self.partial_bodies, load, is_urgent };
        gaps.into_iter().for_each(|gap| assignment.request_gap(&mut self.lengths, gap));
    }
}

fn collect_claims(context: &Context, responses: &[Response]) -> Claims {
    let mut claims = Claims::default();
    context.requests.iter_claims().for_each(|pending| claims.insert(&pending.request, pending.byte_count));
    responses.iter().for_each(|response| claims.insert(&response.request, response.byte_count));
    claims
}
