//! Fetching raw bodies: new blocks, the tail, and sealed epochs that too few peers have encoded.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cistern_code::Buffer;

use crate::context::Context;
use crate::ids::ConnectionId;
use crate::job::{Job, JobError, LocalError};
use crate::message::{MAX_BODIES_PER_REQUEST, MAX_BODY_BATCH_BYTES, Request};
use crate::transfer::{Peer, Requester};

/// How many body lengths one job loads.
const LENGTHS_PER_JOB: u64 = 4 * MAX_BODIES_PER_REQUEST;
/// How many loaded runs of body lengths are kept.
const MAX_LENGTH_RUNS: usize = 32;
/// The requests that are sent even if the link's window is full, so that a rebuild cannot starve the tip.
const RESERVED_REQUEST_COUNT: usize = 2;
/// The most bytes that are requested or wait to be stored, which bounds memory on a slow disk.
const MAX_CLAIMED_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug)]
struct Claim {
    source: ConnectionId,
    heights: Range<u64>,
    byte_count: u64,
}

#[derive(Debug, Default)]
pub(crate) struct BodyFetcher {
    storing: Vec<Claim>,
    /// Runs of body lengths, by first height.
    length_runs: BTreeMap<u64, Vec<u64>>,
    is_loading_lengths: bool,
    retry_at: Duration,
    is_poll_due: bool,
}

impl BodyFetcher {
    /// Schedules a poll, since a request has failed or a peer's holdings have changed.
    pub(crate) fn request_poll(&mut self) {
        self.is_poll_due = true;
    }

    pub(crate) fn is_fetching(&self, context: &Context, heights: &Range<u64>) -> bool {
        self.iter_claims(context)
            .any(|claim| claim.heights.start < heights.end && heights.start < claim.heights.end)
    }

    /// The bodies that are requested or being stored.
    fn iter_claims(&self, context: &Context) -> impl Iterator<Item = Claim> {
        let requested = context.requests.iter_claims().filter_map(|pending| {
            let Request::Bodies { heights } = pending.request.clone() else { return None };
            Some(Claim { source: pending.connection, heights, byte_count: pending.byte_count })
        });
        requested.chain(self.storing.iter().cloned())
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        heights: Range<u64>,
        payload: Buffer,
    ) {
        if let Some(peer) = context.peers.get_mut(source) {
            peer.start_verification();
        }
        self.storing.push(Claim { source, heights: heights.clone(), byte_count: payload.len() as u64 });
        context.actions.run_job(Job::StoreBodies { source, heights, payload });
    }

    pub(crate) fn handle_stored(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        heights: Range<u64>,
        result: Result<(), JobError>,
    ) {
        let index = self.storing.iter().position(|claim| claim.source == source && claim.heights == heights);
        let claim = self.storing.swap_remove(index.expect("each StoreBodies job has one outcome"));
        self.is_poll_due = true;
        if let Some(peer) = context.peers.get_mut(source) {
            peer.end_verification();
        }
        match result {
            Ok(()) => context.credit_peer(source, claim.byte_count),
            Err(error) => self.retry_at = self.retry_at.max(context.handle_job_error(source, error)),
        }
    }

    pub(crate) fn handle_lengths(
        &mut self,
        context: &mut Context,
        first_height: u64,
        result: Result<Vec<u64>, LocalError>,
    ) {
        self.is_loading_lengths = false;
        self.is_poll_due = true;
        match result {
            Ok(lengths) => {
                if self.length_runs.len() == MAX_LENGTH_RUNS {
                    self.length_runs.clear();
                }
                self.length_runs.insert(first_height, lengths);
            }
            Err(error) => self.retry_at = context.record_local_error(error),
        }
    }

    /// Requests the missing bodies of the unsealed blocks, then those of `epochs`.
    pub(crate) fn poll(&mut self, context: &mut Context, epochs: &[u64], is_tick: bool) {
        if !(std::mem::take(&mut self.is_poll_due) || is_tick) || context.get_time() < self.retry_at {
            return;
        }
        let mut covered = context.local.get_inventory().raw_heights.clone();
        covered.extend(self.iter_claims(context).map(|claim| claim.heights.clone()));
        let needed_ranges: Vec<Range<u64>> = std::iter::once(context.local.get_unsealed_sync_heights())
            .chain(epochs.iter().map(|&epoch| context.local.get_heights(epoch)))
            .collect();
        for mut gap in needed_ranges.iter().flat_map(|heights| covered.gaps(heights)) {
            while !gap.is_empty() && self.has_capacity(context) {
                let Some(end) = self.request_batch(context, &gap) else { break };
                gap.start = end;
            }
        }
    }

    fn has_capacity(&self, context: &Context) -> bool {
        self.iter_claims(context).count() < RESERVED_REQUEST_COUNT
            || (context.requests.has_capacity()
                && self.iter_claims(context).map(|claim| claim.byte_count).sum::<u64>() < MAX_CLAIMED_BYTES)
    }

    /// Requests the first bodies in `gap` that an available peer offers, and returns their end.
    fn request_batch(&mut self, context: &mut Context, gap: &Range<u64>) -> Option<u64> {
        let source = context.select_peer(MAX_BODY_BATCH_BYTES, |peer| Some(find_offer(peer, gap)?.start))?;
        let offer = find_offer(context.peers.get(source)?, gap)?;
        let Some(lengths) = self.find_lengths(offer.start) else {
            if !std::mem::replace(&mut self.is_loading_lengths, true) {
                let end = context.local.get_next_height().min(offer.start + LENGTHS_PER_JOB);
                context.actions.run_job(Job::LoadBodyLengths(offer.start..end));
            }
            return None;
        };
        let mut heights = offer.start..offer.start;
        let mut byte_count = 0;
        for length in lengths.iter().take((offer.end - offer.start).min(MAX_BODIES_PER_REQUEST) as usize) {
            if !heights.is_empty() && byte_count + length > MAX_BODY_BATCH_BYTES {
                break;
            }
            byte_count += length;
            heights.end += 1;
        }
        let end = heights.end;
        context.send_request(source, Requester::Bodies, Request::Bodies { heights }, byte_count);
        Some(end)
    }

    /// The loaded body lengths from `height` on.
    fn find_lengths(&self, height: u64) -> Option<&[u64]> {
        self.length_runs.range(..=height).rev().find_map(|(first_height, lengths)| {
            lengths.get((height - first_height) as usize..).filter(|lengths| !lengths.is_empty())
        })
    }
}

/// The first run of heights in `gap` that `peer` claims to hold raw.
pub(crate) fn find_offer(peer: &Peer, gap: &Range<u64>) -> Option<Range<u64>> {
    let held = peer.announcement.raw_heights.overlapping(gap).next()?;
    Some(held.start.max(gap.start)..held.end.min(gap.end))
}
