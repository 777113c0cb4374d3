//! The challenge of one successor, which must send the leaving node's data back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cistern_code::{Buffer, DropletId, SLICE_DROPLET_COUNT};
use rand::RngExt;
use rangemap::RangeSet;

use super::custody::{Custody, count_missing};
use crate::fetch::{Need, Peer, PendingRequest, Priority, Requester};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::state::repair_lists::{MAX_REPAIR_LIST_BYTES, parse_repair_list};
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

/// What a successor has yet to be asked for.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Remainder {
    pub body_count: u64,
    pub slice_count: u64,
    pub repair_epoch_count: u64,
    /// Of raw certificates and of shards.
    pub interval_count: u64,
}

#[derive(Debug, Default)]
pub(super) struct Readback {
    /// The bodies, intervals, slices, repair droplets and shards that have entered `queue`, or that the sample omits.
    planned_heights: RangeSet<u64>,
    planned_intervals: RangeSet<u64>,
    planned_epochs: RangeSet<u64>,
    planned_repair_epochs: RangeSet<u64>,
    planned_shard_intervals: RangeSet<u64>,
    /// The successor's repair droplets by epoch, until the node has computed them. The request for each list stays queued.
    pub listed_repairs: BTreeMap<u64, Vec<DropletId>>,
    /// The hash of each queued repair droplet, by epoch and id.
    repair_hashes: BTreeMap<(u64, DropletId), Vec<u8>>,
    /// The requests that have not passed, each with the size of its response, and its id while it has no verdict.
    queue: VecDeque<(Request, u64, Option<RequestId>)>,
    is_planning: bool,
    /// Whether the planned bodies and intervals may include omitted ones.
    has_sampled: bool,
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

    pub(super) fn has_passed(&self, node: &NodeState, custody: &Custody, peer: &Peer) -> bool {
        self.queue.is_empty() && self.count_unplanned(node, custody, peer) == Remainder::default()
    }

    pub(super) fn count_unplanned(&self, node: &NodeState, custody: &Custody, peer: &Peer) -> Remainder {
        let share = custody.list_share(&node.local, peer);
        Remainder {
            body_count: count_missing(&share.body_heights, &self.planned_heights),
            slice_count: count_missing(&share.slice_epochs, &self.planned_epochs),
            repair_epoch_count: count_missing(&share.repair_epochs, &self.planned_repair_epochs),
            interval_count: count_missing(&custody.certificate_intervals, &self.planned_intervals)
                + count_missing(&share.shard_intervals, &self.planned_shard_intervals),
        }
    }

    /// The custody has gained certificates of `interval`.
    pub(super) fn repeat_interval(&mut self, interval: u64) {
        self.planned_intervals.remove(interval..interval + 1);
    }

    /// Makes the bodies and certificates that a sample has omitted due again.
    pub(super) fn discard_sample(&mut self) {
        if std::mem::take(&mut self.has_sampled) {
            (self.planned_heights, self.planned_intervals) = Default::default();
        }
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
        let Some(peer) = fetcher.peers.get(source) else { return };
        self.has_sampled |= is_sampled;
        // A sample only tests a claim, and only an equal weight claims these certificates.
        let has_same_certificates =
            peer.announcement.certificate_weight == node.local.certificates.total_weight;
        let share = custody.list_share(&node.local, peer);
        let (intervals, heights) = (&custody.certificate_intervals, &share.body_heights);
        if let Some(gap) =
            select_gap(fetcher, intervals, &mut self.planned_intervals, is_sampled && has_same_certificates)
        {
            self.planned_intervals.insert(gap.start..gap.start + 1);
            let heights = custody.list_certificates(node, gap.start);
            self.add_certificate_request(Request::Certificates { interval: gap.start, heights });
        } else if let Some(gap) = select_gap(fetcher, heights, &mut self.planned_heights, is_sampled) {
            self.is_planning = true;
            actions.run_job(Job::Drain(source, DrainJob::Plan(gap)));
        } else if let Some(gap) = select_gap(fetcher, &share.slice_epochs, &mut self.planned_epochs, false) {
            self.is_planning = true;
            actions.run_job(Job::Drain(source, DrainJob::PlanSlice(gap.start)));
        } else if let Some(interval) =
            plan_next_item(&share.shard_intervals, &mut self.planned_shard_intervals)
        {
            self.add_certificate_request(create_shard_request(interval));
        } else if let Some(epoch) = plan_next_item(&share.repair_epochs, &mut self.planned_repair_epochs) {
            self.queue.push_back((Request::RepairList { epoch }, MAX_REPAIR_LIST_BYTES, None));
        }
    }

    fn add_certificate_request(&mut self, request: Request) {
        self.queue.push_back((request.clone(), estimate_response_bytes(&request), None));
    }

    /// Returns whether `request` was queued.
    fn remove_request(&mut self, request: &Request) -> bool {
        let index = self.queue.iter().position(|(queued, ..)| queued == request);
        index.and_then(|index| self.queue.remove(index)).is_some()
    }

    /// `payload` is `None` for a refusal.
    pub(super) fn handle_response(
        &mut self,
        node: &NodeState,
        actions: &mut Actions,
        pending: &PendingRequest,
        payload: Option<Buffer>,
    ) {
        if self.queue.iter().all(|(.., id)| *id != Some(pending.id)) {
            return;
        }
        let Some(payload) = payload else { return self.restart_requests(node.get_time() + RETRY_DELAY) };
        let job = match pending.request.clone() {
            Request::RepairList { epoch } => {
                return match parse_repair_list(node.slice, &payload) {
                    droplets if droplets.is_empty() => self.restart_requests(node.get_time() + RETRY_DELAY),
                    droplets => _ = self.listed_repairs.entry(epoch).or_insert(droplets),
                };
            }
            Request::CertificateShards { intervals, .. } => DrainJob::CheckShards(intervals.start, payload),
            request @ Request::Droplet { epoch, droplet } if droplet.slot >= SLICE_DROPLET_COUNT => {
                DrainJob::CheckHash(request, payload, self.repair_hashes[&(epoch, droplet)].clone())
            }
            request => DrainJob::Check(request, payload),
        };
        actions.run_job(Job::Drain(pending.connection, job));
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
            Ok(DrainResult::PlannedRepairs(epoch, droplets)) => {
                if self.listed_repairs.remove(&epoch).is_some() {
                    self.remove_request(&Request::RepairList { epoch });
                    for (droplet, byte_count, hash) in droplets {
                        self.repair_hashes.insert((epoch, droplet), hash);
                        self.queue.push_front((Request::Droplet { epoch, droplet }, byte_count, None));
                    }
                }
            }
            Ok(DrainResult::CheckedShards(interval, heights)) => {
                if self.remove_request(&create_shard_request(interval)) && !heights.is_empty() {
                    self.add_certificate_request(Request::Certificates { interval, heights });
                }
            }
            Ok(DrainResult::Checked(request, true)) => {
                if let Request::Droplet { epoch, droplet } = request {
                    self.repair_hashes.remove(&(epoch, droplet));
                }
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
        (self.listed_repairs, self.repair_hashes) = Default::default();
        for (request, ..) in self.queue.drain(..) {
            match request {
                Request::Bodies { heights } => self.planned_heights.remove(heights),
                Request::BodyPiece { height, .. } => self.planned_heights.remove(height..height + 1),
                Request::Certificates { interval, .. } => {
                    self.planned_intervals.remove(interval..interval + 1);
                    self.planned_shard_intervals.remove(interval..interval + 1)
                }
                Request::CertificateShards { intervals, .. } => {
                    self.planned_shard_intervals.remove(intervals)
                }
                Request::Droplet { epoch, droplet } if droplet.slot < SLICE_DROPLET_COUNT => {
                    self.planned_epochs.remove(epoch..epoch + 1)
                }
                Request::Droplet { epoch, .. } | Request::RepairList { epoch } => {
                    self.planned_repair_epochs.remove(epoch..epoch + 1)
                }
                request => unreachable!("{request:?} is no part of a readback"),
            }
        }
    }
}

fn create_shard_request(interval: u64) -> Request {
    Request::CertificateShards { intervals: interval..interval + 1, sample_offset: None }
}

/// Adds the first item of `required` that `planned` lacks to it, and returns that item.
fn plan_next_item(required: &RangeSet<u64>, planned: &mut RangeSet<u64>) -> Option<u64> {
    let item = required.iter().find_map(|run| planned.gaps(run).next())?.start;
    planned.insert(item..item + 1);
    Some(item)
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
