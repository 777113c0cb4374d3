//! Keeps every certificate that any node was given. See `docs/certificates.md`.
//!
//! A certificate proves itself, so any claim is a reason to ask for it. Nothing proves that a block has none, so that
//! takes the denials of [witnesses](crate::witnesses).

mod adoption;
mod backlog;
mod catch_up;
mod coded;
mod new_batches;
mod offers;
mod omission;
mod omitted;
mod requests;
mod restoration;
mod survey;
mod sync;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use cistern_code::Buffer;
use cistern_code::certificates::{HeightMask, IntervalSummary, get_interval, get_interval_heights};
use rangemap::RangeSet;

use self::catch_up::CatchUp;
use self::coded::CodedCertificates;
pub(crate) use self::omission::Consumer;
use self::omission::Omissions;
use self::omitted::OmittedCertificates;
use self::restoration::Restoration;
use self::sync::{CertificateSync, claims_more};
use crate::fetch::{ForkCheck, Need, Peer, PendingRequest, Priority, Requester};
use crate::state::context::Context;
use crate::state::holders::is_dialable;
use crate::wire::certificate_job::{
    CertificateJob, CertificateOutcome, CertificateResponse, estimate_response_bytes,
};
use crate::wire::ids::ConnectionId;
use crate::wire::job::Job;
use crate::wire::message::Request;
use crate::witnesses::draw_by_subnet;

/// The intervals from a stream's next block on that are recovered for it and not pruned.
const READ_AHEAD_INTERVAL_COUNT: u64 = 8;
/// There are fewer if their certificates exceed both this and the budget for reads.
const MIN_READ_AHEAD_BYTES: u64 = 4 << 20;
/// Blocks are reported unavailable once no awaited certificate has arrived for this long. They are still awaited.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// Liars can keep a survey throttled, so only this much of that time is added to `DELIVERY_TIMEOUT`.
const MAX_THROTTLED_TIME: Duration = Duration::from_secs(320);
/// A node that lacks at most this many blocks or certificates only follows the tip.
const MAX_FOLLOWING_LAG: u64 = 20;
/// A query that takes longer makes the node dial hundreds of witnesses.
const WITNESS_SEARCH_DELAY: Duration = Duration::from_secs(2);

/// Blocks that wait for their certificates, or for the denial that they have any.
#[derive(Clone, Debug)]
pub(crate) struct CertificateWait {
    pub(crate) heights: Range<u64>,
    pub(crate) is_stalled: bool,
}

impl std::fmt::Display for CertificateWait {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "the peers neither supply nor deny certificates of heights {} to {}; --allow-missing-certificates \
             delivers blocks without them",
            self.heights.start,
            self.heights.end - 1
        )
    }
}

#[derive(Debug, Default)]
pub(crate) struct Certificates {
    sync: CertificateSync,
    coded: CodedCertificates,
    omissions: Omissions,
    omitted: OmittedCertificates,
    catch_up: CatchUp,
    restoration: Restoration,
    /// The number of headers that were stored at the start.
    initial_next_height: Option<u64>,
    /// Whether the scan of an output file needs certificates. It reads those of several intervals at once.
    pub(crate) is_scanning: bool,
    /// The heights that the streams of each consumer are about to need.
    needed_heights: [RangeSet<u64>; 2],
    /// The handovers of each queried interval, and the height below which they were looked up.
    handovers: BTreeMap<u64, (HeightMask, u64)>,
    /// Since when the next block of each stream has waited with no awaited certificate arriving.
    wait_start_times: BTreeMap<(Consumer, u64), Duration>,
    /// The part of each of those waits for which the local link's cap has delayed a survey.
    throttled_times: BTreeMap<(Consumer, u64), Duration>,
    polled_at: Duration,
}

impl Certificates {
    pub(crate) fn set_archived_heights(&mut self, heights: BTreeMap<u64, HeightMask>) {
        self.coded.archived_heights = heights;
    }

    pub(crate) fn find_unsaved_archived_height(&self) -> Option<u64> {
        let (&interval, heights) = self.coded.archived_heights.first_key_value()?;
        heights.find_next_height(get_interval_heights(interval).start)
    }

    /// Whether the node must not count as a witness, since it is still receiving certificates.
    pub(crate) fn is_catching_up(&self, now: Duration) -> bool {
        self.sync.backlog.is_open(now) || self.catch_up.is_receiving(now, &self.sync)
    }

    /// Takes the `heights` of headers that a peer has supplied. A few new ones carry their certificates.
    pub(crate) fn handle_fetched_headers(&mut self, context: &Context, heights: Range<u64>) {
        if heights.end > heights.start + MAX_FOLLOWING_LAG {
            self.sync.new_batches.add_headers(context, heights.clone());
            self.sync.backlog.add_headers(context, heights);
            self.sync.clear_index_delays();
        } else if !heights.is_empty() {
            self.sync.new_batches.add_small_batch(context, heights);
        }
    }

    /// Whether the node has the certificates of its peers, as far as it can tell.
    pub(crate) fn is_complete(&self, context: &Context) -> bool {
        !self.sync.backlog.is_open(context.get_time()) && self.catch_up.is_complete(context)
    }

    /// The first record of the output that lacks a held certificate, unless it was written near the live tip.
    pub(crate) fn get_omitted_height(&self) -> Option<u64> {
        self.omitted.get_first_height()
    }

    /// Whether a peer with waiting time left claims certificates that the output may lack.
    pub(crate) fn is_output_disputed(&self, context: &Context) -> bool {
        let is_claimant =
            |peer: &Peer| claims_more(context, peer) && self.omissions.has_waiting_time(peer.info.subnet);
        self.omitted.has_uncertified_record() && context.peers.iter().any(|(_, peer)| is_claimant(peer))
    }

    pub(crate) fn needs_witnesses(&self) -> bool {
        self.omissions.iter_open_queries().any(|(_, query)| !query.is_suspended)
    }

    /// An epoch of which many holders are needed, if any.
    pub(crate) fn find_surveyed_epoch(&self, context: &Context) -> Option<u64> {
        let mut queries = self.omissions.iter_open_queries();
        let slow_query =
            queries.find(|(_, query)| context.get_time() >= query.started_at + WITNESS_SEARCH_DELAY);
        let interval = self.coded.find_surveyed_interval(context).or(slow_query.map(|entry| entry.0))?;
        let epoch = context.local.find_epoch(get_interval_heights(interval).start);
        Some(epoch.min(context.local.get_epoch_count().saturating_sub(1)))
    }

    pub(crate) fn handle_response(context: &mut Context, pending: &PendingRequest, payload: Buffer) {
        let job =
            CertificateJob::Verify { source: pending.connection, request: pending.request.clone(), payload };
        context.start_verification(pending, Job::Certificate(job));
    }

    pub(crate) fn handle_outcome(&mut self, context: &mut Context, outcome: CertificateOutcome) {
        context.requests.polls.schedule_poll(Requester::Certificates);
        match outcome {
            CertificateOutcome::Changed(summaries) => {
                for (interval, summary) in summaries {
                    let held = context.local.certificates.get_summary(interval);
                    let added_heights =
                        (summary.raw_heights | summary.coded_heights) - held.raw_heights - held.coded_heights;
                    self.sync.new_batches.add_certificates(context.get_time(), interval, added_heights);
                    if self.coded.busy_intervals.contains(&interval)
                        && self.find_needed_height(interval, added_heights).is_some()
                    {
                        self.restore_shard_holder_budgets(context, interval);
                    }
                    if context.local.certificates.set_summary(interval, summary) {
                        // Each denial was relative to the certificates that the node held then.
                        (self.sync, self.catch_up) = Default::default();
                        self.omissions.clear_denials();
                    }
                    self.omitted.check_interval(context, interval);
                    self.sync.remove_met_claims(interval, context.local.certificates.get_weight(interval));
                    self.coded.remove_offers(interval);
                }
            }
            CertificateOutcome::LossChanged { has_lost } => context.local.certificates.has_lost = has_lost,
            CertificateOutcome::Handovers { interval, heights } => {
                self.handovers.entry(interval).and_modify(|entry| entry.0 = entry.0 | heights);
            }
            CertificateOutcome::Omitted(heights) if !context.config.allows_missing_certificates => {
                self.omitted.add_records(context, &heights)
            }
            CertificateOutcome::Omitted(_) => {}
            CertificateOutcome::Verified { source, request, result } => {
                // A response that is only well-formed earns no trust.
                let byte_count = context.requests.end_verification(
                    &mut context.peers,
                    (Requester::Certificates, source),
                    &request,
                );
                match result.map_err(|error| context.handle_job_error(source, error)) {
                    Ok(response) => self.handle_verified(context, source, request, response, byte_count),
                    Err(retry_at) => context.requests.polls.pause_polls(Requester::Certificates, retry_at),
                }
            }
            CertificateOutcome::Recovered { interval, liars, result } => {
                let cached_heights = self.coded.get_cached_heights(interval);
                self.coded.handle_recovered(context, interval, liars, result);
                // Streams share one survey, so its progress renews the wait of those that have not had their turn.
                if self
                    .find_needed_height(interval, self.coded.get_cached_heights(interval) - cached_heights)
                    .is_some()
                {
                    self.wait_start_times
                        .retain(|&(_, height), _| !self.coded.is_read_queued(context, get_interval(height)));
                }
                let raw_heights = self.get_deliverable_heights(context, interval);
                let summary =
                    IntervalSummary { raw_heights, ..context.local.certificates.get_summary(interval) };
                self.sync.remove_met_claims(interval, summary.compute_weight(interval));
            }
        }
    }

    fn find_needed_height(&self, interval: u64, heights: HeightMask) -> Option<u64> {
        get_interval_heights(interval)
            .find(|&height| heights.contains(height) && is_needed(&self.needed_heights, height))
    }

    /// Outvoted claimants have supplied a new bundle of `interval`, so their further claims of shards are awaited anew.
    fn restore_shard_holder_budgets(&mut self, context: &Context, interval: u64) {
        if self.omissions.has_spent_budget(interval) {
            for peer in self
                .sync
                .iter_coded_claimants(interval..u64::MAX)
                .filter_map(|source| context.peers.get(source))
            {
                self.omissions.restore_budget(
                    peer.info.subnet,
                    get_interval_heights(interval).start,
                    context.get_time(),
                );
            }
        }
    }

    fn handle_verified(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        request: Request,
        response: CertificateResponse,
        byte_count: u64,
    ) {
        match (request, response) {
            (Request::CertificateIndex { intervals }, CertificateResponse::Index(claims)) => {
                let mut claims = Vec::from_iter(intervals.clone().zip(claims));
                self.restoration.add_index(context, source, &claims);
                let local = &context.local.certificates;
                claims.retain(|(interval, claim)| claim.may_add_to(local.get_weight(*interval)));
                let coded_claims = claims.iter().filter(|(interval, claim)| {
                    claim.has_pruned && claim.weight > local.get_weight(*interval)
                });
                let offered_intervals = coded_claims.map(|&(interval, _)| interval..interval + 1).collect();
                self.coded.add_offer(context, source, offered_intervals);
                self.sync.add_index(context, source, intervals, claims);
            }
            (Request::Certificates { interval, heights }, CertificateResponse::Stored { has_changed }) => {
                let supply =
                    self.sync.handle_stored(context, source, (interval, heights), byte_count, has_changed);
                if let Some((requested_at, added_heights)) = supply
                    && let Some(height) = self.find_needed_height(interval, added_heights)
                    && let Some(info) = context.peers.find_sender(source)
                {
                    self.omissions.restore_budget(info.subnet, height, requested_at);
                    self.wait_start_times.retain(|&(_, height), _| get_interval(height) < interval);
                }
                if has_changed {
                    context.credit_peer(source, 0);
                }
            }
            (request, CertificateResponse::Shards(reports)) => {
                self.coded.add_response(context, source, &request, &reports)
            }
            (request, response) => unreachable!("{response:?} is no response to {request:?}"),
        }
    }

    /// `stream_heights` are the blocks that each stream still needs.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context,
        stream_heights: impl Iterator<Item = (Consumer, Range<u64>)>,
        is_review_due: bool,
    ) {
        let initial_next_height = *self.initial_next_height.get_or_insert(context.local.get_next_height());
        self.omissions.has_resumed = context.config.is_follower && initial_next_height > 0;
        if is_review_due {
            context.requests.polls.schedule_poll(Requester::Certificates);
            self.catch_up.update(context, &self.sync, self.coded.is_adopting());
            self.omissions.is_isolated = self.catch_up.is_isolated(context);
            self.sync.new_batches.update(context);
        }
        if !context.take_poll(Requester::Certificates) {
            return;
        }
        self.sync.backlog.close_if_settled(context);
        self.set_stream_heights(stream_heights, self.count_read_ahead_intervals(context));
        let output_heights = self.needed_heights[Consumer::Output as usize].first();
        self.omissions.has_reached_tip |=
            output_heights.is_some_and(|heights| is_live(context, heights.start));
        self.remove_unneeded_queries(context);
        self.request_handovers(context);
        self.remove_coded_subsets(context);
        let Self { coded, omissions, sync, needed_heights, wait_start_times, .. } = self;
        let shard_time = omissions.poll(context, sync, coded.get_shard_wait_budget(context.get_time()));
        // Neither this time nor a suspension counts toward `DELIVERY_TIMEOUT`, which only exceeds the other budgets.
        // Nor does a delay by the local link's cap, which a read of a pruned certificate charges to no budget.
        let now = context.get_time();
        let elapsed = now - std::mem::replace(&mut self.polled_at, now);
        self.throttled_times.retain(|key, _| wait_start_times.contains_key(key));
        for (&key, started_at) in wait_start_times.iter_mut() {
            let throttled_time = self.throttled_times.entry(key).or_default();
            if *throttled_time < MAX_THROTTLED_TIME && coded.is_read_throttled(context, get_interval(key.1)) {
                *throttled_time += elapsed;
                *started_at += elapsed;
            } else {
                *started_at += shard_time;
            }
        }
        wait_start_times.retain(|&(consumer, height), _| {
            omissions.queries.get(&(get_interval(height), consumer)).is_none_or(|query| !query.is_suspended)
        });
        let queries = omissions.iter_open_queries();
        coded.claimed_intervals =
            queries.clone().map(|entry| entry.0).filter(|&interval| sync.has_coded_claim(interval)).collect();
        let last_heights = Vec::from_iter(queries.map(|(_, query)| query.end_height - 1));
        if !last_heights.is_empty() {
            check_dialability(context);
        }
        sync.poll(context, &last_heights, |height| is_needed(needed_heights, height));
        coded.poll(context);
        self.restoration.poll(context);
    }

    /// A weight cannot show that a peer's fewer heights are among those of the node, but its shards list them.
    fn remove_coded_subsets(&mut self, context: &Context) {
        for &interval in &self.coded.claimed_intervals {
            let held = context.local.certificates.get_summary(interval);
            let raw_heights = self.get_deliverable_heights(context, interval);
            let weight = IntervalSummary { raw_heights, ..held }.compute_weight(interval);
            for (source, listed_weight) in
                self.coded.iter_subset_holders(interval, raw_heights | held.coded_heights)
            {
                self.sync.remove_coded_subset(source, interval, listed_weight, weight);
            }
        }
    }

    fn count_read_ahead_intervals(&self, context: &Context) -> u64 {
        let max_bytes = context.config.read_budget_bytes.max(MIN_READ_AHEAD_BYTES);
        (max_bytes.checked_div(self.coded.max_interval_bytes as u64).filter(|_| !self.is_scanning))
            .map_or(READ_AHEAD_INTERVAL_COUNT, |count| count.clamp(1, READ_AHEAD_INTERVAL_COUNT))
    }

    fn set_stream_heights(
        &mut self,
        stream_heights: impl Iterator<Item = (Consumer, Range<u64>)>,
        interval_count: u64,
    ) {
        let mut next_heights = BTreeSet::new();
        (self.needed_heights, self.coded.read_intervals) = Default::default();
        for (consumer, heights) in stream_heights.filter(|entry| !entry.1.is_empty()) {
            let intervals = get_read_intervals(heights.clone(), interval_count);
            let end_height = heights.end.min(get_interval_heights(intervals.end).start);
            self.needed_heights[consumer as usize].insert(heights.start..end_height);
            self.coded.read_intervals.insert(intervals);
            next_heights.insert((consumer, heights.start));
        }
        self.wait_start_times.retain(|key, _| next_heights.contains(key));
        self.handovers.retain(|interval, _| self.coded.read_intervals.contains(interval));
    }

    /// An open query dials witnesses and spends budgets, so it ends once no block waits for it.
    fn remove_unneeded_queries(&mut self, context: &Context) {
        let mut queries = std::mem::take(&mut self.omissions.queries);
        queries.retain(|&(interval, consumer), query| {
            let heights = get_interval_heights(interval).start + 1..query.end_height;
            let needed_heights = &self.needed_heights[consumer as usize];
            if query.is_denied {
                return needed_heights.overlaps(&heights);
            }
            let known_heights = self.get_settled_heights(context, interval)
                | context.local.certificates.get_summary(interval).coded_heights;
            heights
                .into_iter()
                .any(|height| !known_heights.contains(height) && needed_heights.contains(&height))
        });
        self.omissions.queries = queries;
    }

    /// The certificate of a handover is part of the header chain, so no summary lists it.
    fn request_handovers(&mut self, context: &mut Context) {
        for (interval, query) in self.omissions.iter_open_queries() {
            let first_height = get_interval_heights(interval).start;
            let (_, end_height) =
                self.handovers.entry(interval).or_insert((HeightMask::default(), first_height));
            let heights = *end_height..query.end_height.min(context.local.get_next_height());
            if !heights.is_empty() {
                *end_height = heights.end;
                run_job(context, CertificateJob::FindHandovers(heights));
            }
        }
    }

    /// The heights of `interval` for which a delivery finds a certificate, other than its checkpoint.
    fn get_settled_heights(&self, context: &Context, interval: u64) -> HeightMask {
        let handover_heights = self.handovers.get(&interval).map(|entry| entry.0).unwrap_or_default();
        self.get_deliverable_heights(context, interval) | handover_heights
    }

    /// The heights of `interval` whose optional certificate a delivery finds.
    fn get_deliverable_heights(&self, context: &Context, interval: u64) -> HeightMask {
        context.local.certificates.get_summary(interval).raw_heights | self.coded.get_cached_heights(interval)
    }

    /// Those of `heights` that a delivery must not write without a certificate.
    pub(crate) fn list_certified_heights(&self, context: &Context, heights: Range<u64>) -> Vec<u64> {
        let intervals = get_read_intervals(heights.clone(), READ_AHEAD_INTERVAL_COUNT)
            .filter(|_| !context.config.allows_missing_certificates);
        let certified_heights = intervals.flat_map(|interval| {
            let mask = self.get_deliverable_heights(context, interval);
            get_interval_heights(interval).filter(move |&height| mask.contains(height))
        });
        certified_heights.filter(|height| heights.contains(height)).collect()
    }

    /// Returns the prefix of `heights` that waits for no certificate, unless it is empty. The later blocks of the stream,
    /// below `end_height`, are queried at the same time.
    pub(crate) fn limit_delivery(
        &mut self,
        context: &mut Context,
        heights: Range<u64>,
        end_height: u64,
        consumer: Consumer,
    ) -> Result<Range<u64>, CertificateWait> {
        if context.config.allows_missing_certificates {
            return Ok(heights);
        }
        let interval_count = self.count_read_ahead_intervals(context);
        let end_interval = get_read_intervals(heights.clone(), interval_count).end;
        let heights = heights.start..heights.end.min(get_interval_heights(end_interval).start);
        let known_heights = heights.start..end_height.min(context.local.get_next_height()).max(heights.end);
        let awaited_heights = get_read_intervals(known_heights.clone(), interval_count)
            .filter_map(|interval| self.find_awaited_heights(context, interval, &known_heights, consumer));
        match awaited_heights.reduce(|first, last| first.start..last.end) {
            Some(awaited) if awaited.start == heights.start => {
                let now = context.get_time();
                let started_at = *self.wait_start_times.entry((consumer, heights.start)).or_insert(now);
                Err(CertificateWait { heights: awaited, is_stalled: now >= started_at + DELIVERY_TIMEOUT })
            }
            awaited => {
                Ok(heights.start..awaited.map_or(heights.end, |awaited| awaited.start.min(heights.end)))
            }
        }
    }

    /// Returns the range from the first to the last of `heights` in `interval` whose certificate must be awaited.
    fn find_awaited_heights(
        &mut self,
        context: &mut Context,
        interval: u64,
        heights: &Range<u64>,
        consumer: Consumer,
    ) -> Option<Range<u64>> {
        let Range { start: checkpoint, end } = get_interval_heights(interval);
        let deliverable_heights = self.get_settled_heights(context, interval);
        let coded_heights = context.local.certificates.get_summary(interval).coded_heights;
        let heights = heights.start.max(checkpoint + 1)..heights.end.min(end);
        if self.coded.busy_intervals.contains(&interval) {
            return Some(heights).filter(|heights| !heights.is_empty());
        }
        let missing_heights = heights.filter(|&height| !deliverable_heights.contains(height));
        let denied_end = (missing_heights.clone().find(|&height| !coded_heights.contains(height)))
            .map_or(0, |height| {
                self.omissions.find_denied_end(context, &mut self.sync, (interval, height), consumer)
            });
        let mut awaited =
            missing_heights.filter(|&height| height >= denied_end || coded_heights.contains(height));
        awaited.next().map(|first| first..awaited.next_back().unwrap_or(first) + 1)
    }
}

/// Whether `height` is near a tip that is itself recent.
fn is_live(context: &Context, height: u64) -> bool {
    let max_age_ms = MAX_FOLLOWING_LAG.saturating_mul(context.config.block_interval_ms);
    context.local.get_tip().is_some_and(|tip| {
        height.saturating_add(MAX_FOLLOWING_LAG) >= tip.height
            && context.now.unix_ms <= tip.timestamp_ms.saturating_add(max_age_ms)
    })
}

fn is_needed(needed_heights: &[RangeSet<u64>], height: u64) -> bool {
    needed_heights.iter().any(|heights| heights.contains(&height))
}

fn get_read_intervals(heights: Range<u64>, max_count: u64) -> Range<u64> {
    let first_interval = get_interval(heights.start);
    first_interval..(get_interval(heights.end - 1) + 1).min(first_interval + max_count)
}

/// Whether `peer` would have the certificates of `interval`: it holds the blocks, and is not catching up.
fn is_witness(context: &Context, peer: &Peer, interval: u64) -> bool {
    let height = get_interval_heights(interval).start;
    shares_branch(peer)
        && !peer.is_syncing()
        && (peer.announcement.raw_heights.contains(&height)
            || peer.has_slice(context.local.find_epoch(height)))
}

/// Whether the claims of `peer` concern the held chain. A peer on another certified branch gets no requests.
fn shares_branch(peer: &Peer) -> bool {
    peer.fork_check != ForkCheck::Conflicting
}

/// The dialable peers that `is_eligible` accepts, or if there is none, those that dialed in.
fn list_voters(context: &Context, is_eligible: impl Fn(&Peer) -> bool) -> Vec<&Peer> {
    let peers = context.peers.iter().map(|entry| entry.1);
    let mut voters = Vec::from_iter(
        peers.filter(|peer| !peer.info.is_introduced && shares_branch(peer) && is_eligible(peer)),
    );
    if voters.iter().any(|peer| is_dialable(context, peer)) {
        voters.retain(|peer| is_dialable(context, peer));
    }
    voters
}

/// Checks which inbound peers can be dialed.
fn check_dialability(context: &mut Context) {
    let inbound_peers = context.peers.iter().filter(|(_, peer)| !peer.info.is_outbound);
    inbound_peers.for_each(|(_, peer)| context.peering.request_dial(context.now, peer.info.key));
}

/// Orders the eligible, responsive peers with [`draw_by_subnet`].
fn draw_peers(
    context: &mut Context,
    is_eligible: impl Fn(&Context, ConnectionId, &Peer) -> bool,
) -> Vec<ConnectionId> {
    let peers = (context.peers.iter()).filter(|(connection, peer)| {
        is_eligible(context, *connection, peer) && peer.is_responsive(context.get_time())
    });
    let peers = Vec::from_iter(peers.map(|(connection, peer)| (peer.info.subnet, connection)));
    draw_by_subnet(peers.into_iter(), &mut context.rng)
}

fn create_need(request: Request) -> Need {
    let byte_count = estimate_response_bytes(&request);
    Need::new(Requester::Certificates, Priority::Urgent, request, byte_count)
}

fn run_job(context: &mut Context, job: CertificateJob) {
    context.actions.run_job(Job::Certificate(job));
}
