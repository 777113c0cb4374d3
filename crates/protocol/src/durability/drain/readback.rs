//! The challenge of one successor, which must send the leaving node's data back.

use std::collections::VecDeque;
use std::time::Duration;

use cistern_code::Buffer;
use rand::RngExt;
use rangemap::RangeSet;

use super::custody::{Custody, count_missing};
use crate::fetch::{Need, Peer, PendingRequest, Priority, Requester};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::certificate_job::estimate_response_bytes;
use crate::wire::drain_job::{DrainJob, DrainOutcome, DrainResult};
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::job::Job;
use crate::wire::message::Request;
use crate::wire::record::PeerRecord;

/// After a failure, the node serves a successor for this long before it challenges it again.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// The most requests of one successor that have no verdict yet.
const MAX_OPEN_REQUEST_COUNT: usize = 4;
/// A drawn successor is asked for about this many runs of the bodies, and as many intervals of the certificates.
const SAMPLE_COUNT: u64 = 8;

#[derive(Debug, Default)]
pub(super) struct Readback {
    /// The bodies, intervals and slices that have entered `queue`, or that the sample omits.
    planned_heights: RangeSet<u64>,
    planned_intervals: RangeSet<u64>,
    planned_epochs: RangeSet<u64>,
    /// The requests that have not passed, each with the size of its response, and its id while it has no verdict.
    queue: VecDeque<(Request, u64, Option<RequestId>)>,
    is_planning: bool,
    /// A successor that has failed is asked for everything, or it could refuse until it gets a sample that it holds.
    pub has_failed: bool,
    pub retry_at: Duration,
    /// That of the successor's process.
    pub record: Option<PeerRecord>,
}

impl Readback {
    pub(super) fn new(record: Option<PeerRecord>) -> Self {
        Self { record, ..Self::default() }
    }

    /// The requests and jobs of a closed connection have no outcome here.
    pub(super) fn discard_open_work(&mut self) {
        self.is_planning = false;
        self.restart_requests(Duration::ZERO);
    }

    pub(super) fn has_passed(&self, custody: &Custody, peer: &Peer) -> bool {
        self.queue.is_empty()
            && self.count_unplanned(custody) == (0, 0)
            && self.count_unplanned_slices(custody, peer) == 0
    }

    /// Only a `peer` that claims the slice must send it back.
    pub(super) fn count_unplanned_slices(&self, custody: &Custody, peer: &Peer) -> u64 {
        if custody.is_slice_claimed(peer) {
            count_missing(&custody.slice_epochs, &self.planned_epochs)
        } else {
            0
        }
    }

    /// The numbers of bodies and of intervals of certificates that remain.
    pub(super) fn count_unplanned(&self, custody: &Custody) -> (u64, u64) {
        (
            count_missing(&custody.body_heights, &self.planned_heights),
            count_missing(&custody.certificate_intervals, &self.planned_intervals),
        )
    }

    /// The custody has gained certificates of `interval`.
    pub(super) fn repeat_interval(&mut self, interval: u64) {
        self.planned_intervals.remove(interval..interval + 1);
    }

    /// The successor could relay the open requests to this node once that serves again.
    pub(super) fn void_open_requests(&mut self) {
        self.queue.iter_mut().for_each(|(.., id)| *id = None);
    }

    pub(super) fn send_requests(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        custody: &Custody,
        source: ConnectionId,
        is_sampled: bool,
    ) {
        if self.queue.len() < MAX_OPEN_REQUEST_COUNT && !self.is_planning {
            self.plan_requests(node, fetcher, actions, custody, source, is_sampled && !self.has_failed);
        }
        let max_count = if is_sampled { 1 } else { MAX_OPEN_REQUEST_COUNT };
        for (request, byte_count, id) in self.queue.iter_mut().take(max_count).filter(|(.., id)| id.is_none())
        {
            let need = Need::new(Requester::Drain, Priority::Bulk, request.clone(), *byte_count);
            *id = fetcher.get_engine(node, actions).fetch_from(need, source);
        }
    }

    fn plan_requests(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        custody: &Custody,
        source: ConnectionId,
        is_sampled: bool,
    ) {
        // A sample only tests a claim, and only an equal weight claims these certificates.
        let has_same_certificates = (fetcher.peers.get(source))
            .is_some_and(|peer| peer.announcement.certificate_weight == node.local.certificates.total_weight);
        let (intervals, heights) = (&custody.certificate_intervals, &custody.body_heights);
        if let Some(gap) =
            select_gap(fetcher, intervals, &mut self.planned_intervals, is_sampled && has_same_certificates)
        {
            self.planned_intervals.insert(gap.start..gap.start + 1);
            let request = Request::Certificates {
                interval: gap.start,
                heights: custody.list_certificates(node, gap.start),
            };
            self.queue.push_back((request.clone(), estimate_response_bytes(&request), None));
        } else if let Some(gap) = select_gap(fetcher, heights, &mut self.planned_heights, is_sampled) {
            self.is_planning = true;
            actions.run_job(Job::Drain(source, DrainJob::Plan(gap)));
        } else if fetcher.peers.get(source).is_some_and(|peer| custody.is_slice_claimed(peer))
            && let Some(gap) = select_gap(fetcher, &custody.slice_epochs, &mut self.planned_epochs, false)
        {
            self.is_planning = true;
            actions.run_job(Job::Drain(source, DrainJob::PlanSlice(gap.start)));
        }
    }

    /// `payload` is `None` for a refusal.
    pub(super) fn handle_response(
        &mut self,
        node: &NodeState,
        actions: &mut Actions,
        pending: &PendingRequest,
        payload: Option<Buffer>,
    ) {
        match payload {
            _ if self.queue.iter().all(|(.., id)| *id != Some(pending.id)) => {}
            Some(payload) => actions
                .run_job(Job::Drain(pending.connection, DrainJob::Check(pending.request.clone(), payload))),
            None => self.restart_requests(node.get_time() + RETRY_DELAY),
        }
    }

    pub(super) fn handle_outcome(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        outcome: DrainOutcome,
    ) {
        match outcome.result {
            Ok(DrainResult::Planned(heights, requests)) => {
                self.planned_heights.insert(heights);
                self.add_requests(requests);
            }
            Ok(DrainResult::PlannedSlice(epoch, requests)) => {
                self.planned_epochs.insert(epoch..epoch + 1);
                self.add_requests(requests);
            }
            Ok(DrainResult::Checked(request, true)) => {
                self.queue.retain(|(queued, ..)| *queued != request);
                peering.note_useful(outcome.source);
            }
            Ok(DrainResult::Checked(_, false)) => self.restart_requests(node.get_time() + RETRY_DELAY),
            Err(error) => {
                self.is_planning = false;
                self.restart_requests(fetcher.record_local_error(node, error));
            }
        }
    }

    fn add_requests(&mut self, requests: Vec<(Request, u64)>) {
        self.is_planning = false;
        self.queue.extend(requests.into_iter().map(|(request, byte_count)| (request, byte_count, None)));
    }

    /// Plans the queued requests anew, since the network may save their data meanwhile.
    fn restart_requests(&mut self, retry_at: Duration) {
        (self.retry_at, self.has_failed) = (retry_at, true);
        for (request, ..) in self.queue.drain(..) {
            match request {
                Request::Bodies { heights } => self.planned_heights.remove(heights),
                Request::BodyPiece { height, .. } => self.planned_heights.remove(height..height + 1),
                Request::Certificates { interval, .. } => {
                    self.planned_intervals.remove(interval..interval + 1)
                }
                Request::Droplet { epoch, .. } => self.planned_epochs.remove(epoch..epoch + 1),
                request => unreachable!("{request:?} is no part of a readback"),
            }
        }
    }
}

/// The first run of `required` that is not `planned`. A sample first marks a random number of items as planned, but
/// never the last of a run.
fn select_gap(
    fetcher: &mut Fetcher,
    required: &RangeSet<u64>,
    planned: &mut RangeSet<u64>,
    is_sampled: bool,
) -> Option<std::ops::Range<u64>> {
    let gap = required.iter().find_map(|run| planned.gaps(run).next())?;
    let max_skipped_count =
        if is_sampled { 2 * count_missing(required, &RangeSet::new()) / SAMPLE_COUNT } else { 0 };
    let start = (gap.start + fetcher.rng.random_range(0..=max_skipped_count)).min(gap.end - 1);
    planned.extend((start > gap.start).then_some(gap.start..start));
    Some(start..gap.end)
}
