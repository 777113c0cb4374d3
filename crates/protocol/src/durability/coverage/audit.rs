//! One audit: sampling the dialable holders of one epoch, with the requests and the decoder of a rebuild.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::{DecodeEvent, DegreeClass, DropletGraph, DropletId, SLICE_DROPLET_COUNT};
use rand::seq::IteratorRandom;

use super::estimate::{LiveHolder, SliceCounts};
use super::policy::get_audit_target_count;
use super::report::AuditSummary;
use super::sampling::{HolderIndex, SampleGraph};
use crate::context::Context;
use crate::durability::evidence::{Holder, HolderTally};
use crate::ids::{ConnectionId, PeerKey, RequestId};
use crate::message::Request;
use crate::peering::Subnet;
use crate::transfer::{Lateness, Requester};

/// The requests that may be on time at once. It keeps the queue in front of new blocks short.
const MAX_ACTIVE_REQUEST_COUNT: usize = 8;
/// The audit ends once no holder has appeared or answered for this long.
const QUIET_TIME: Duration = Duration::from_secs(5);
/// It also ends once its candidates have grown by less than `MIN_GROWTH_PERCENT` in this time. Nodes that keep
/// joining would else prolong it, and holders that have left meanwhile would still count.
const GROWTH_TIME: Duration = Duration::from_secs(10);
const MIN_GROWTH_PERCENT: usize = 20;
const AUDIT_TIMEOUT: Duration = Duration::from_mins(15);
/// Bounds the requests and the candidates, as a multiple of the number of slices to verify.
const LIMIT_PER_TARGET_SLICE: usize = 4;
/// Bounds the requests in a network that is too small for the peel to reach every holder.
const MAX_REQUESTS_PER_CANDIDATE: usize = 3;
/// A holder is no longer asked after this many `Busy` refusals.
const MAX_BUSY_COUNT: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Pending,
    /// Its sample verified, and no other request failed.
    Passed,
    /// It lied, refused as unavailable, or did not answer in time.
    Failed,
}

/// A dialable peer that announces the epoch.
struct Candidate {
    connection: ConnectionId,
    holder: Holder,
    /// How it counts if it passes.
    live: LiveHolder,
    verdict: Verdict,
    /// The soliton droplet that decides the verdict. It is drawn once, or a holder with a part of its slice could
    /// refuse as busy until it is asked for that part.
    sample: Option<DropletId>,
    busy_count: u8,
    /// Whether a droplet is requested or being verified.
    is_in_use: bool,
}

pub(super) struct Audit {
    pub(super) epoch: u64,
    epoch_count: u64,
    graph: SampleGraph,
    candidates: Vec<Candidate>,
    /// The holders that have passed. Candidates that would add nothing are skipped.
    tally: HolderTally,
    keys: BTreeSet<PeerKey>,
    /// A subnet has no more candidates than it may count, or a holder that fails could try again under a new key.
    subnet_counts: BTreeMap<Subnet, u32>,
    requests: BTreeMap<RequestId, HolderIndex>,
    /// The requests that were not refused as busy.
    request_count: usize,
    received_bytes: u64,
    started_at: Duration,
    progress_at: Duration,
    /// When the candidates had last grown by `MIN_GROWTH_PERCENT`, and their number then.
    last_growth: (Duration, usize),
    /// Whether a droplet may be selectable. A search costs as much as the candidates are many.
    is_selection_due: bool,
    /// Whether enough slices of every epoch are verified.
    pub(super) has_reached_target: bool,
}

impl Audit {
    pub(super) fn new(context: &Context, epoch: u64, graph: DropletGraph) -> Self {
        Self {
            epoch,
            epoch_count: context.local.get_epoch_count(),
            graph: SampleGraph::new(graph),
            candidates: Vec::new(),
            tally: HolderTally::new(context),
            keys: BTreeSet::new(),
            subnet_counts: BTreeMap::new(),
            requests: BTreeMap::new(),
            request_count: 0,
            received_bytes: 0,
            started_at: context.get_time(),
            progress_at: context.get_time(),
            last_growth: (context.get_time(), 0),
            is_selection_due: false,
            has_reached_target: false,
        }
    }

    /// Returns whether the response was still expected, and so must go to the decoder.
    pub(super) fn accept_response(&mut self, id: RequestId, byte_count: u64) -> bool {
        self.requests.remove(&id).inspect(|_| self.received_bytes += byte_count).is_some()
    }

    /// Ends a request with no data. Unless `is_failure`, the holder was busy or has left.
    pub(super) fn handle_failure(&mut self, context: &Context, id: RequestId, is_failure: bool) {
        let Some(index) = self.requests.remove(&id) else { return };
        let candidate = &mut self.candidates[index];
        (candidate.is_in_use, self.is_selection_due) = (false, true);
        if is_failure {
            self.fail_candidate(context, index);
        } else {
            candidate.busy_count += 1;
            self.request_count -= 1;
        }
    }

    pub(super) fn handle_decoded(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        events: &[DecodeEvent],
    ) {
        let Some(index) = self.candidates.iter().position(|candidate| candidate.connection == source) else {
            return;
        };
        let candidate = &mut self.candidates[index];
        (candidate.is_in_use, self.is_selection_due) = (false, true);
        self.progress_at = context.get_time();
        let droplet = match events.first() {
            Some(&DecodeEvent::Resolved { symbol, origin: Some((droplet, _)) }) => {
                self.graph.mark_known(symbol);
                droplet
            }
            Some(&DecodeEvent::Redundant { droplet, .. }) => droplet,
            Some(DecodeEvent::Rejected { droplet, .. }) => {
                self.fail_candidate(context, index);
                return context.ban_droplet_sender(source, self.epoch, *droplet);
            }
            _ => return,
        };
        if droplet.slot >= SLICE_DROPLET_COUNT {
            candidate.live.repair_droplets = context.repair_lists.get_droplets(self.epoch, source).to_vec();
        } else if candidate.sample == Some(droplet) {
            candidate.verdict = Verdict::Passed;
            self.tally.add_holder(&candidate.holder);
            self.has_reached_target = self.has_enough_slices(context);
        }
    }

    fn fail_candidate(&mut self, context: &Context, index: HolderIndex) {
        if std::mem::replace(&mut self.candidates[index].verdict, Verdict::Failed) == Verdict::Passed {
            self.tally = self.count_holders(context).0;
        }
    }

    fn has_enough_slices(&self, context: &Context) -> bool {
        let target_count = get_audit_target_count(&context.config.coding);
        let count_lowest = || {
            let counts = SliceCounts::new(self.count_holders(context).1.into_iter(), self.epoch_count);
            counts.find_lowest(Some(0..self.epoch_count)).map_or(0, |(_, count)| count)
        };
        self.tally.get_slice_count() >= target_count && count_lowest() >= target_count
    }

    /// Adds the peers that have become candidates, and checks whether the other claimants can be dialed.
    pub(super) fn add_candidates(&mut self, context: &mut Context) {
        let claimants: Vec<_> = (context.peers.iter())
            .filter(|(_, peer)| peer.has_slice(self.epoch) && !self.keys.contains(&peer.info.key))
            .map(|(connection, peer)| (connection, peer.info.key, peer.announcement.clone()))
            .collect();
        let max_subnet_count = context.config.max_holders_per_subnet;
        for (connection, key, announcement) in claimants {
            let Some(holder) = Holder::from_dialable_peer(context, connection, announcement.slice) else {
                context.peering.request_dial(context.now, key);
                continue;
            };
            let subnet_count = self.subnet_counts.entry(holder.subnet).or_default();
            if *subnet_count >= max_subnet_count || self.candidates.len() >= get_size_limit(context) {
                continue;
            }
            *subnet_count += 1;
            self.keys.insert(key);
            self.graph.add_holder(holder.slice);
            let live = LiveHolder {
                slice: holder.slice,
                epochs: announcement.slice_epochs,
                repair_droplets: Vec::new(),
            };
            let verdict = Verdict::Pending;
            self.candidates.push(Candidate {
                connection,
                holder,
                live,
                verdict,
                sample: None,
                busy_count: 0,
                is_in_use: false,
            });
            self.progress_at = context.get_time();
        }
        if self.candidates.len() * 100 > self.last_growth.1 * (100 + MIN_GROWTH_PERCENT) {
            self.last_growth = (context.get_time(), self.candidates.len());
        }
        self.is_selection_due = true;
    }

    pub(super) fn request_droplets(&mut self, context: &mut Context, symbol_bytes: u64) {
        if !self.is_selection_due {
            return;
        }
        let is_on_time = |id: &&RequestId| {
            context.requests.get(**id).is_some_and(|pending| pending.lateness == Lateness::OnTime)
        };
        let active_count = self.requests.keys().filter(is_on_time).count();
        let max_request_count =
            get_size_limit(context).min(MAX_REQUESTS_PER_CANDIDATE * self.candidates.len());
        for active_count in active_count..MAX_ACTIVE_REQUEST_COUNT {
            if self.request_count >= max_request_count || !context.has_link_capacity(symbol_bytes) {
                return;
            }
            let Some((index, droplet)) = self.select_droplet(context, active_count) else {
                return self.is_selection_due = false;
            };
            let candidate = &mut self.candidates[index];
            candidate.sample =
                candidate.sample.or(Some(droplet).filter(|id| id.get_class() == DegreeClass::Soliton));
            let request = Request::Droplet { epoch: self.epoch, droplet };
            let id = context.send_request(candidate.connection, Requester::Coverage, request, symbol_bytes);
            candidate.is_in_use = true;
            self.requests.insert(id, index);
            self.request_count += 1;
        }
    }

    /// Prefers a sample of a slice, then one of repair droplets, then a droplet that makes a sample verifiable.
    fn select_droplet(&self, context: &mut Context, active_count: usize) -> Option<(HolderIndex, DropletId)> {
        let (now, peers, rng) = (context.get_time(), &context.peers, &mut context.rng);
        let is_available = |index: HolderIndex| {
            let Candidate { connection, verdict, busy_count, is_in_use, .. } = self.candidates[index];
            !is_in_use
                && verdict != Verdict::Failed
                && busy_count < MAX_BUSY_COUNT
                && peers.get(connection).is_some_and(|peer| peer.is_responsive(now))
        };
        let iter_available = |verdict| {
            let candidates = self.candidates.iter().enumerate();
            candidates.filter(move |(index, candidate)| candidate.verdict == verdict && is_available(*index))
        };
        let pending: Vec<HolderIndex> = iter_available(Verdict::Pending)
            .filter(|(_, candidate)| self.tally.would_count(&candidate.holder))
            .map(|(index, _)| index)
            .collect();
        let sample = pending.iter().find_map(|&index| {
            Some((index, self.candidates[index].sample.or_else(|| self.graph.draw_sample(index, rng))?))
        });
        let draw_repair_sample = || {
            let mut unchecked = iter_available(Verdict::Passed)
                .filter(|(_, candidate)| candidate.live.repair_droplets.is_empty());
            unchecked.find_map(|(index, candidate)| {
                let droplets = context.repair_lists.get_droplets(self.epoch, candidate.connection).iter();
                Some((index, *droplets.filter(|&&droplet| self.graph.is_verifiable(droplet)).choose(rng)?))
            })
        };
        sample.or_else(draw_repair_sample).or_else(|| {
            // The symbols that are about to arrive may make these requests unnecessary.
            if pending.is_empty() || active_count >= MAX_ACTIVE_REQUEST_COUNT / 4 {
                return None;
            }
            let dependency =
                pending.iter().find_map(|&index| self.graph.find_dependency(index, is_available));
            dependency.or_else(|| self.graph.find_singleton(is_available))
        })
    }

    fn count_holders(&self, context: &Context) -> (HolderTally, Vec<&LiveHolder>) {
        let mut tally = HolderTally::new(context);
        let passed = self.candidates.iter().filter(|candidate| candidate.verdict == Verdict::Passed);
        let holders =
            passed.filter(|candidate| tally.add_holder(&candidate.holder)).map(|candidate| &candidate.live);
        let holders = holders.collect();
        (tally, holders)
    }

    pub(super) fn is_finished(&self, now: Duration) -> bool {
        let is_exhausted = now >= self.last_growth.0 + GROWTH_TIME && !self.is_selection_due;
        let is_quiet = (is_exhausted || now >= self.progress_at + QUIET_TIME)
            && !self.candidates.iter().any(|candidate| candidate.is_in_use);
        self.has_reached_target || is_quiet || now >= self.started_at + AUDIT_TIMEOUT
    }

    pub(super) fn cancel_requests(&self, context: &mut Context) {
        self.requests.keys().for_each(|&id| context.requests.cancel(id, &mut context.actions));
    }

    pub(super) fn summarize(&self, context: &Context) -> (AuditSummary, Vec<LiveHolder>) {
        let holders: Vec<LiveHolder> = self.count_holders(context).1.into_iter().cloned().collect();
        let count_candidates = |predicate: &dyn Fn(&Candidate) -> bool| {
            self.candidates.iter().filter(|candidate| predicate(candidate)).count() as u32
        };
        let summary = AuditSummary {
            epoch: self.epoch,
            epoch_count: self.epoch_count,
            finished_unix_ms: context.now.unix_ms,
            has_reached_target: self.has_reached_target,
            claimed_holder_count: self.candidates.len() as u32,
            failed_holder_count: count_candidates(&|candidate| candidate.verdict == Verdict::Failed),
            busy_holder_count: count_candidates(&|candidate| {
                candidate.verdict == Verdict::Pending && candidate.busy_count > 0
            }),
            live_slice_count: holders.len() as u32,
            repair_droplet_count: holders.iter().map(|holder| holder.repair_droplets.len() as u32).sum(),
            downloaded_bytes: self.received_bytes,
        };
        (summary, holders)
    }
}

fn get_size_limit(context: &Context) -> usize {
    let coding = &context.config.coding;
    // With a low `min_saved_slices`, the peel needs more holders than the target does.
    (LIMIT_PER_TARGET_SLICE * get_audit_target_count(coding) as usize).max(coding.symbol_count.into())
}
