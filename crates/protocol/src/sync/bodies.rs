//! Fetching raw bodies: new blocks, the tail, and sealed epochs that too few peers have encoded.

use std::ops::Range;
use std::time::Duration;

use cistern_code::Buffer;
use rangemap::RangeSet;

use super::assignment::Claims;
use super::body_lengths::BodyLengths;
use super::needs::Needs;
use super::offer_probe::OfferProbe;
use super::partial_bodies::PartialBodies;
use super::raw_budget::may_fetch_unsealed;
use super::read_buffer::ReadBuffer;
use super::scarce_bodies::retract_requests;
use crate::fetch::{PendingRequest, Priority, Requester};
use crate::history::streams::Streams;
use crate::peers::Peering;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId, StreamId};
use crate::wire::job::{Job, JobError, LocalError};
use crate::wire::message::{Load, MAX_NEW_BLOCK_COUNT, Request};
use crate::wire::piece::PieceMask;

#[derive(Debug, Default)]
pub(crate) struct BodyFetcher {
    pub(super) lengths: BodyLengths,
    pub(super) partial_bodies: PartialBodies,
    pub(crate) probe: OfferProbe,
    pub(super) read_buffer: ReadBuffer,
    /// The blocks that have appeared while the node was following the headers.
    new_heights: Range<u64>,
    /// One more than the greatest height of which a peer has supplied a verified body or piece.
    pub(crate) supplied_end_height: u64,
    /// What the last poll has left to [`Self::poll_deferred`].
    deferred_heights: Vec<Range<u64>>,
    /// All heights that the last poll has tried to request.
    needed_heights: Vec<Range<u64>>,
    /// Whether the budget had no room for one of `needed_heights`.
    pub(super) is_budget_exhausted: bool,
    /// The requests for bodies that only their source offered.
    pub(super) scarce_request_ids: Vec<RequestId>,
    /// The memory that the fetch of the raw window and of the tail has beyond the limit for bodies.
    pub(super) window_body_bytes: u64,
    /// See [`BodyBudget::peak_bytes`](super::body_budget::BodyBudget::peak_bytes).
    pub(super) peak_body_bytes: u64,
    /// Whether the node is far behind and fetches droplets, and nothing waits for a body. It then leaves them the loaded
    /// uplinks (`journal/joiner-bodies.md`).
    pub(super) is_rebuilding: bool,
}

impl BodyFetcher {
    /// The verified pieces of the incomplete bodies at `heights`.
    pub(crate) fn count_pieces(&self, heights: Range<u64>) -> u32 {
        self.partial_bodies.count_pieces(heights)
    }

    /// The time since the incomplete body at `height` last gained a piece.
    pub(crate) fn get_piece_age(&self, now: Duration, height: u64) -> Option<Duration> {
        Some(now - self.partial_bodies.get_updated_at(height)?)
    }

    /// The new bodies from this height on, and the one before it, can only have been posted. A single posted body does
    /// not count: its node still depends on its own requests, which an unpaced upload would delay.
    pub(crate) fn get_first_fed_height(&self) -> u64 {
        self.supplied_end_height.max(self.new_heights.start + 1) + 1
    }

    fn is_request_buffered(&self, request: &Request) -> bool {
        get_first_height(request).is_some_and(|height| self.read_buffer.contains(height))
    }

    pub(crate) fn handle_response(
        &self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        if pending.is_cancelled && is_request_released(node, &pending.request) {
            return;
        }
        let source = pending.connection;
        let is_buffered = self.is_request_buffered(&pending.request);
        let job = match pending.request.clone() {
            Request::Bodies { heights } if self.probe.is_probe_request(&pending.request) => {
                Job::VerifyBody { source, height: heights.start, payload }
            }
            Request::Bodies { heights } => Job::StoreBodies { source, heights, payload, is_buffered },
            Request::BodyPiece { height, index } => {
                Job::StorePiece { source, height, index, payload, is_buffered }
            }
            request => unreachable!("{request:?} is no request for bodies"),
        };
        fetcher.start_verification(actions, pending, job);
    }

    /// Takes the outcome of the job for a response. The mask in `result` matters only for a piece.
    pub(crate) fn handle_stored(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        source: ConnectionId,
        request: &Request,
        result: Result<PieceMask, JobError>,
    ) {
        if result.is_ok() {
            self.probe.record_verified_response(source, request);
            self.read_buffer.response_count += u64::from(self.is_request_buffered(request));
            self.supplied_end_height = self.supplied_end_height.max(match request {
                Request::Bodies { heights } => heights.end,
                Request::BodyPiece { height, .. } => height + 1,
                _ => 0,
            });
        }
        if let Some((pieces, byte_count)) =
            fetcher.end_verification(node, peering, actions, (Requester::Bodies, source), request, result)
            && let Request::BodyPiece { height, .. } = *request
        {
            self.partial_bodies.set_pieces(node.get_time(), height, pieces, byte_count);
        }
    }

    pub(crate) fn handle_lengths(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        first_height: u64,
        result: Result<Vec<u64>, LocalError>,
    ) {
        fetcher.requests.polls.schedule_poll(Requester::Bodies);
        let result = result.map_err(|error| fetcher.pause_requester(node, Requester::Bodies, error));
        self.lengths.insert(first_height, result.unwrap_or_default());
    }

    /// Requests the missing bodies of `needs.raw_epochs` and of the unsealed blocks. `load` is this node's.
    pub(crate) fn poll(
        &mut self,
        node: &mut NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        streams: &Streams,
        needs: &Needs,
        load: Load,
        is_tick: bool,
    ) {
        if is_tick {
            let is_fetching = |fetcher: &Fetcher, height| Claims::new(fetcher).contains(height);
            self.partial_bodies.evict_bodies(node, fetcher, actions, is_fetching, |height| {
                self.is_budget_exhausted
                    && !self.needed_heights.iter().any(|heights| heights.contains(&height))
            });
            self.read_buffer.evict_bodies(node, actions, streams);
        }
        let node = &*node;
        if load != Load::Syncing {
            self.partial_bodies.offer_pieces(node, fetcher, actions, load, &self.read_buffer);
        }
        let Range { start, end } = node.local.get_unsealed_sync_heights();
        if end > std::mem::replace(&mut self.new_heights.end, end) + MAX_NEW_BLOCK_COUNT {
            self.new_heights.start = end - 1;
        }
        if !fetcher.take_poll(node, Requester::Bodies) {
            return;
        }
        retract_requests(node, fetcher, actions, &mut self.scarce_request_ids);
        // A read may need unsealed blocks above `sync_heights`.
        let read_heights = (streams.iter_heights())
            .filter(|(id, heights)| {
                (*id != StreamId::OUTPUT || node.local.role == Role::Reader)
                    && heights.start >= end
                    && node.local.role != Role::Storage
            })
            .map(|(_, heights)| heights.start..heights.end.min(node.local.get_next_height()));
        let read_heights = RangeSet::from_iter(read_heights.filter(|heights| !heights.is_empty()));
        let is_tail_needed = may_fetch_unsealed(node, peering, fetcher, needs)
            || streams.iter_heights().any(|(_, heights)| heights.start >= start);
        let end = if is_tail_needed { end } else { start };
        let is_awaited = streams
            .iter_heights()
            .any(|(_, heights)| (start..self.new_heights.start).contains(&heights.start));
        let middle = if load == Load::Syncing && !is_awaited {
            self.new_heights.start.clamp(start, end)
        } else {
            start
        };
        self.is_rebuilding = load == Load::Syncing
            && needs.is_any_urgent(&needs.coded_epochs)
            && streams.iter_heights().all(|(_, heights)| heights.start < start)
            && needs.raw_epochs.iter().all(|epoch| needs.window.epochs.contains(epoch))
            // The raw fetch of a sealed epoch ends if it makes no progress.
            && (needs.raw_epochs.is_empty() || fetcher.requests.iter_claims(Requester::Bodies).next().is_some());
        self.deferred_heights = needs.window.list_heights(node, start..middle);
        self.window_body_bytes = needs.window.get_body_bytes(
            node,
            !needs.coded_epochs.is_empty() || !needs.lingering_epochs.is_empty(),
            needs.reads.spare_bytes,
        );
        // The last bodies of an epoch that has just been sealed come first.
        let local = &node.local;
        // An epoch of the window that stayed deferred would wait for every later raw one, which takes the same sources.
        let is_in_window = |epoch: &u64| needs.window.epochs.contains(epoch);
        let last_urgent_epoch = (needs.raw_epochs.iter())
            .filter(|&epoch| !is_in_window(epoch) && !needs.buffered_epochs.contains(epoch))
            .filter(|&&epoch| !local.lacks_only_new_bodies(epoch))
            .max();
        let iter_heights = |are_new: bool| {
            let epochs = needs.raw_epochs.iter().filter(move |&&epoch| {
                local.lacks_only_new_bodies(epoch) == are_new
                    && (!is_in_window(&epoch) || Some(&epoch) < last_urgent_epoch)
                    && !needs.buffered_epochs.contains(&epoch)
            });
            epochs.map(|&epoch| local.get_heights(epoch))
        };
        let mut ranges =
            Vec::from_iter(iter_heights(true).chain(Some(middle..end)).chain(iter_heights(false)));
        if node.local.role == Role::Reader {
            // It needs no whole epoch, since it encodes no slice.
            let needed_heights = RangeSet::from_iter(
                streams.iter_heights().map(|entry| entry.1).filter(|heights| !heights.is_empty()),
            );
            let intersect = |range: &Range<u64>| {
                Vec::from_iter(
                    needed_heights
                        .overlapping(range)
                        .map(|heights| heights.start.max(range.start)..heights.end.min(range.end)),
                )
            };
            ranges = ranges.iter().flat_map(intersect).collect();
        }
        // A leaving node stores no further block, of which it could become the only holder.
        ranges.extend(read_heights.into_iter().filter(|_| !peering.is_leaving()));
        ranges.extend(needs.handover_heights.iter().cloned());
        ranges.extend(local.iter_lost_unsealed_heights().filter(|_| local.role != Role::Full));
        let stored_ranges = [&ranges[..], &self.deferred_heights].concat();
        let buffered_ranges = self.read_buffer.list_missing_heights(
            node,
            actions,
            &mut self.lengths,
            streams,
            &needs.buffered_epochs,
            &stored_ranges,
        );
        ranges.extend(buffered_ranges);
        if let Some(height) = self.probe.get_active_height()
            && !ranges.iter().any(|heights| heights.contains(&height))
        {
            ranges.push(height..height + 1);
        }
        // Droplets have overtaken these. One that arrived after the prune would make its epoch partly raw again.
        let is_obsolete = |claim: &PendingRequest| {
            get_first_height(&claim.request).is_some_and(|height| {
                let epoch = local.find_epoch(height);
                local.has_slice(epoch)
                    && !needs.raw_epochs.contains(&epoch)
                    && !ranges.iter().any(|heights| heights.contains(&height))
            })
        };
        fetcher.requests.cancel_claims(Requester::Bodies, is_obsolete, actions);
        (self.needed_heights, self.is_budget_exhausted) =
            ([&ranges[..], &self.deferred_heights].concat(), false);
        self.request_bodies(node, fetcher, actions, &ranges, load, Priority::Urgent);
    }

    /// Requests a joiner's raw window and older unsealed bodies, with what the rebuild has left of the link.
    pub(crate) fn poll_deferred(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        let ranges = std::mem::take(&mut self.deferred_heights);
        if !ranges.is_empty() {
            self.request_bodies(node, fetcher, actions, &ranges, Load::Syncing, Priority::Bulk);
        }
    }
}

fn get_first_height(request: &Request) -> Option<u64> {
    match *request {
        Request::Bodies { heights: Range { start: height, .. } } | Request::BodyPiece { height, .. } => {
            Some(height)
        }
        _ => None,
    }
}

/// Whether `request` is for a saved epoch that is pruned, or may be pruned before the response is stored. One stored body
/// would make that epoch partly raw, and only a rebuild and a new proof could delete it again.
fn is_request_released(node: &NodeState, request: &Request) -> bool {
    let Some(height) = get_first_height(request) else { return false };
    let (local, epoch) = (&node.local, node.local.find_epoch(height));
    node.get_proof(epoch).is_some()
        || local.is_saved(epoch) && (local.has_all_bodies(epoch) || !local.get_raw_epochs().contains(&epoch))
}
