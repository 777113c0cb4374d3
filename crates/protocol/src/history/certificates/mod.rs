//! Keeps every certificate that any node was given. See `docs/certificates.md`.
//!
//! A certificate proves itself, but nothing proves that a block has none. Whatever depends on that uses the claims of
//! *witnesses*, the dialable peers that hold the blocks, of which at most 40% are assumed to lie.

mod coded;
mod survey;
mod sync;
mod witnesses;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cistern_code::Buffer;
use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};
use rand::seq::IteratorRandom;

use self::coded::CodedCertificates;
use self::sync::{CertificateSync, MAX_SOURCE_LEAD_BLOCKS};
use self::witnesses::{count_claims, do_witnesses_claim_more, exceeds_liar_share};
use super::availability::has_unknown_peer;
use crate::fetch::{Lateness, Peer, PendingRequest, Requester};
use crate::state::context::Context;
use crate::wire::certificate_job::{CertificateJob, CertificateOutcome, estimate_response_bytes};
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::job::{Job, JobError};
use crate::wire::message::Request;

/// The intervals from a stream's next block on that are recovered for it and not pruned.
const READ_AHEAD_INTERVAL_COUNT: u64 = 8;
/// Certificates that have not come closer for this long are unavailable, unless only a minority claims them.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long after its start a node waits for the first claims of the peers that it dials.
const FIRST_CLAIM_TIMEOUT: Duration = Duration::from_secs(5);

/// Why blocks cannot be delivered with their certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CertificateWait {
    Pending,
    /// A certificate exists, and the peers do not supply it.
    Stalled,
}

/// The wait of an interval's blocks for their certificates.
#[derive(Clone, Copy, Debug)]
struct IntervalWait {
    started_at: Duration,
    /// The most witnesses among which a majority claimed more. A claimant that disconnects refutes nothing.
    witness_count: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Certificates {
    sync: CertificateSync,
    coded: CodedCertificates,
    waits: BTreeMap<u64, IntervalWait>,
    /// Headers come before certificates, so each batch of a header sync restarts the waits.
    header_count: u64,
    started_at: Option<Duration>,
    retry_at: Duration,
    is_poll_due: bool,
}

impl Certificates {
    pub(crate) fn set_archived_heights(&mut self, heights: BTreeMap<u64, HeightMask>) {
        self.coded.archived_heights = heights;
        self.is_poll_due = true;
    }

    pub(crate) fn find_unsaved_archived_height(&self) -> Option<u64> {
        let (&interval, heights) = self.coded.archived_heights.first_key_value()?;
        heights.find_next_height(get_interval_heights(interval).start)
    }

    /// An epoch whose holders are needed, if any.
    pub(crate) fn find_surveyed_epoch(&self, context: &Context) -> Option<u64> {
        let height = get_interval_heights(self.coded.find_surveyed_interval(context)?).start;
        Some(context.local.find_epoch(height)).filter(|&epoch| epoch < context.local.get_epoch_count())
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        let (source, id) = (pending.connection, pending.id);
        let job = match pending.request.clone() {
            Request::CertificateIndex { intervals } => {
                CertificateJob::ParseIndex { source, intervals, payload }
            }
            Request::Certificates { interval, .. } => CertificateJob::Store { source, interval, payload },
            Request::CertificateShards { intervals, sample_offset }
                if self.coded.find_survey(source, id).is_some() =>
            {
                CertificateJob::CheckShards { source, id, intervals, sample_offset, payload }
            }
            _ => return,
        };
        run_job(context, job);
    }

    /// Stops waiting for a request that is late. Its response is still used.
    pub(crate) fn handle_lateness(&mut self, pending: &PendingRequest) {
        self.release_claim(pending, false);
        if pending.lateness == Lateness::Overdue {
            self.sync.suspend_source(pending.connection);
        }
    }

    pub(crate) fn handle_failure(
        &mut self,
        context: &Context,
        pending: &PendingRequest,
        is_unavailable: bool,
    ) {
        self.release_claim(pending, !is_unavailable);
        if is_unavailable {
            self.sync.end_source(context, pending.connection);
        }
    }

    fn release_claim(&mut self, pending: &PendingRequest, should_retry: bool) {
        self.is_poll_due = true;
        if !matches!(pending.request, Request::CertificateShards { .. }) {
            self.sync.release_claim(pending.connection, &pending.request);
        } else if let Some(survey) = self.coded.find_survey(pending.connection, pending.id) {
            survey.release_claim(pending.connection, should_retry);
        }
    }

    pub(crate) fn handle_outcome(&mut self, context: &mut Context, outcome: CertificateOutcome) {
        self.is_poll_due = true;
        match outcome {
            CertificateOutcome::Changed(summaries) => {
                for (interval, summary) in summaries {
                    context.local.certificates.set_summary(interval, summary);
                    self.coded.offered_intervals.remove(interval..interval + 1);
                }
            }
            CertificateOutcome::IndexParsed { source, first_interval, result } => {
                let mut claims =
                    Vec::from_iter((first_interval..).zip(self.unwrap_result(context, source, result)));
                claims.retain(|(interval, claim)| {
                    claim.weight > context.local.certificates.get_weight(*interval)
                });
                let pruned_claims = claims.iter().filter(|(_, claim)| claim.has_pruned);
                self.coded
                    .offered_intervals
                    .extend(pruned_claims.map(|&(interval, _)| interval..interval + 1));
                self.sync.add_source(source, &claims);
            }
            CertificateOutcome::Stored { source, interval, result } => {
                let has_changed = self.unwrap_result(context, source, result);
                self.sync.handle_stored(context, source, interval, has_changed);
                if has_changed {
                    context.credit_peer(source, 0);
                    self.waits.clear();
                }
            }
            CertificateOutcome::ShardsChecked { source, id, result } => {
                let reports = self.unwrap_result(context, source, result);
                if let Some(survey) = self.coded.find_survey(source, id) {
                    survey.add_response(source, reports);
                }
            }
            CertificateOutcome::Recovered { interval, liars, result } => {
                self.coded.busy_intervals.remove(&interval);
                for liar in liars {
                    context.ban_sender(
                        liar,
                        format!("sent a shard of false certificates (interval {interval})"),
                    );
                }
                match result {
                    Ok(certificates) if certificates.is_empty() => {}
                    Ok(certificates) => self.coded.cache_certificates(context, interval, certificates),
                    Err(error) => self.retry_at = context.record_local_error(error),
                }
            }
        }
    }

    /// Acts on an error, and treats it as an empty response.
    fn unwrap_result<T: Default>(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        result: Result<T, JobError>,
    ) -> T {
        result.map_err(|error| self.retry_at = context.handle_job_error(source, error)).unwrap_or_default()
    }

    /// `stream_heights` are the blocks that each stream still needs.
    pub(crate) fn poll(
        &mut self,
        context: &mut Context,
        stream_heights: impl Iterator<Item = Range<u64>>,
        is_review_due: bool,
    ) {
        if !(std::mem::take(&mut self.is_poll_due) || is_review_due) {
            return;
        }
        let coded = &mut self.coded;
        coded.read_intervals =
            stream_heights.filter(|heights| !heights.is_empty()).map(get_read_intervals).collect();
        self.started_at.get_or_insert(context.get_time());
        let previous_count = std::mem::replace(&mut self.header_count, context.local.get_next_height());
        let is_syncing = self.header_count > previous_count + MAX_SOURCE_LEAD_BLOCKS;
        self.waits.retain(|interval, _| !is_syncing && coded.read_intervals.contains(interval));
        if coded
            .offered_intervals
            .first()
            .is_some_and(|offered| !do_witnesses_claim_more(context, offered.start))
        {
            coded.offered_intervals.clear();
        }
        if self.retry_at <= context.get_time() {
            let raw_sources = coded.poll(context);
            if context.local.get_tip().is_some() {
                raw_sources
                    .into_iter()
                    .for_each(|(source, interval)| self.sync.add_full_fetch(source, interval));
                self.sync.poll(context);
            }
        }
    }

    /// Returns the prefix of `heights` that waits for no certificate, unless it is empty.
    pub(crate) fn limit_delivery(
        &mut self,
        context: &Context,
        heights: Range<u64>,
    ) -> Result<Range<u64>, CertificateWait> {
        if context.config.allows_missing_certificates {
            return Ok(heights);
        }
        let (now, mut end) = (context.get_time(), heights.start);
        for interval in get_read_intervals(heights.clone()) {
            let part = end..heights.end.min(get_interval_heights(interval).end);
            let is_expired =
                self.waits.get(&interval).is_some_and(|wait| now >= wait.started_at + DELIVERY_TIMEOUT);
            end = self.find_awaited_height(context, part.clone(), is_expired).unwrap_or(part.end);
            if end == heights.start {
                let wait =
                    self.waits.entry(interval).or_insert(IntervalWait { started_at: now, witness_count: 0 });
                let (claim_count, witness_count) = count_claims(context, interval, |_| true);
                if 2 * claim_count > witness_count {
                    let lasting_count = witness_count.min(context.config.peering.idle_outbound_count);
                    wait.witness_count = wait.witness_count.max(lasting_count);
                }
                return Err(if is_expired { CertificateWait::Stalled } else { CertificateWait::Pending });
            } else if end < part.end {
                break;
            }
        }
        Ok(heights.start..end)
    }

    /// Returns the first of `heights`, which lie in one interval, whose certificate must be awaited.
    ///
    /// Liars can be over 40% of one node's peers by chance. So once the wait `is_expired`, a claim needs a majority.
    fn find_awaited_height(&self, context: &Context, heights: Range<u64>, is_expired: bool) -> Option<u64> {
        let interval = get_interval(heights.start);
        if self.coded.busy_intervals.contains(&interval) {
            return Some(heights.start);
        } else if self.coded.cached_intervals.contains(&interval) {
            return None;
        }
        let (summary, checkpoint) =
            (context.local.certificates.get_summary(interval), get_interval_heights(interval).start);
        let mut missing_heights = heights
            .filter(|&height| height != checkpoint && !summary.raw_heights.contains(height))
            .peekable();
        missing_heights.peek()?;
        // A holder of shards supplies no raw certificate, which is no failure of its claim.
        let is_coded = self.coded.offered_intervals.contains(&interval);
        let (claim_count, witness_count) =
            count_claims(context, interval, |connection| is_coded || !self.sync.has_failed(connection));
        let earlier_count = self.waits.get(&interval).map_or(0, |wait| wait.witness_count);
        let has_majority = 2 * (witness_count - claim_count) < witness_count.max(earlier_count);
        let is_plausible = is_coded
            || exceeds_liar_share(claim_count, witness_count)
            || witness_count == 0 && self.awaits_first_claim(context);
        let may_exist = has_majority || is_plausible && !is_expired;
        missing_heights.find(|&height| may_exist || summary.coded_heights.contains(height))
    }

    /// A node that was stopped during a sync can hold bodies, and not yet their certificates.
    fn awaits_first_claim(&self, context: &Context) -> bool {
        let is_dialing =
            || context.config.has_seeds && context.peering.is_resolving_seeds() || has_unknown_peer(context);
        self.started_at.is_none_or(|started_at| context.get_time() < started_at + FIRST_CLAIM_TIMEOUT)
            && is_dialing()
    }
}

fn get_read_intervals(heights: Range<u64>) -> Range<u64> {
    let first_interval = get_interval(heights.start);
    first_interval..(get_interval(heights.end - 1) + 1).min(first_interval + READ_AHEAD_INTERVAL_COUNT)
}

/// Draws up to `count` responsive peers uniformly.
fn draw_peers(
    context: &mut Context,
    count: usize,
    is_eligible: impl Fn(&Context, ConnectionId, &Peer) -> bool,
) -> Vec<ConnectionId> {
    let peers = (context.peers.iter()).filter(|(connection, peer)| {
        is_eligible(context, *connection, peer) && peer.is_responsive(context.get_time())
    });
    Vec::from_iter(peers.map(|entry| entry.0)).into_iter().sample(&mut context.rng, count)
}

fn send_request(context: &mut Context, connection: ConnectionId, request: Request) -> RequestId {
    let byte_count = estimate_response_bytes(&request);
    context.send_request(connection, Requester::Certificates, request, byte_count)
}

fn run_job(context: &mut Context, job: CertificateJob) {
    context.actions.run_job(Job::Certificate(job));
}
