//! Keeps the certificates that the chain's schedule declares. See `docs/certificates.md`.
//!
//! A certificate proves itself, so any claim is a reason to ask for it. No peer is asked whether a block has none.

mod backlog;
mod catch_up;
mod delivery;
mod handover;
mod inherited;
mod requests;
mod shards;
mod sizes;
mod sync;
mod visits;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use cistern_code::Buffer;
use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};
use rangemap::RangeSet;

use self::catch_up::CatchUp;
pub(crate) use self::delivery::CertificateWait;
use self::delivery::Deliveries;
use self::handover::CertificateHandover;
use self::inherited::InheritedBlocks;
use self::shards::Shards;
use self::sizes::CertificateSizes;
use self::sync::CertificateSync;
use crate::fetch::{Need, Peer, PendingRequest, Priority, Requester};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::holders::is_dialable;
use crate::state::node::NodeState;
use crate::wire::certificate_job::{
    CertificateJob, CertificateOutcome, CertificateResponse, estimate_response_bytes,
};
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::Job;
use crate::wire::message::Request;
use crate::witnesses::draw_by_subnet;

/// A node that lacks at most this many blocks or certificates only follows the tip.
const MAX_FOLLOWING_LAG: u64 = 20;
/// A node stops catching up on the claims of its peers once they have supplied nothing for this long.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Debug, Default)]
pub(crate) struct Certificates {
    sync: CertificateSync,
    shards: Shards,
    deliveries: Deliveries,
    catch_up: CatchUp,
    handover: CertificateHandover,
    inherited: Option<InheritedBlocks>,
    /// Whether the scan of an output file needs certificates. It reads those of several intervals at once.
    pub(crate) is_scanning: bool,
    /// Whether the node copies its slice, and so can expect the holders of its shards.
    pub(crate) is_copying_slice: bool,
    sizes: CertificateSizes,
    /// The certificates and shards that the node has stored from responses.
    pub(crate) fetched_bytes: u64,
}

impl Certificates {
    pub(crate) fn set_archived_heights(&mut self, heights: BTreeMap<u64, HeightMask>) {
        self.shards.archived_heights = heights;
    }

    /// Seeks a proof for the pruned certificates of `intervals`. Returns whether those differ from the last ones.
    pub(crate) fn set_drained_intervals(&mut self, intervals: RangeSet<u64>) -> bool {
        std::mem::replace(&mut self.shards.drained_intervals, intervals) != self.shards.drained_intervals
    }

    /// Returns the intervals that have had such a proof since the last call.
    pub(crate) fn take_proven_intervals(&mut self) -> RangeSet<u64> {
        std::mem::take(&mut self.shards.proven_intervals)
    }

    /// Discards the responses for those proofs, whose senders may begin to leave before the next drain.
    pub(crate) fn end_drain_proofs(&mut self) {
        self.shards.end_drain_proofs();
    }

    pub(crate) fn set_audit_count(&mut self, audit_count: u64) {
        self.shards.audit_count = audit_count;
    }

    pub(crate) fn find_unsaved_archived_height(&self) -> Option<u64> {
        let (&interval, heights) = self.shards.archived_heights.first_key_value()?;
        heights.find_next_height(get_interval_heights(interval).start)
    }

    /// Whether the node must not count as a witness, since it is still receiving certificates.
    pub(crate) fn is_catching_up(&self, node: &NodeState) -> bool {
        let now = node.get_time();
        node.local.certificates.first_missing_height.is_some()
            && (self.sync.backlog.is_open(now) || self.catch_up.is_receiving(now, &self.sync))
    }

    /// Takes the `heights` of headers that a peer has supplied. A few new ones carry their certificates.
    pub(crate) fn handle_fetched_headers(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        heights: Range<u64>,
    ) {
        if heights.end > heights.start + MAX_FOLLOWING_LAG {
            self.sync.backlog.add_headers(node, fetcher, heights);
            self.sync.clear_index_delays();
        }
    }

    /// Whether the node has all scheduled certificates or, without a schedule, those of its peers as far as it can tell.
    pub(crate) fn is_complete(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        node.local.certificates.first_missing_height.is_none()
            || !node.config.enforces_schedule()
                && !self.sync.backlog.is_open(node.get_time())
                && self.catch_up.is_complete(node, peering, fetcher)
    }

    /// Estimates the bytes of missing certificates that the node will download, and those that it will keep.
    pub(crate) fn estimate_missing_bytes(&self, node: &NodeState) -> (u64, u64) {
        self.sizes.estimate_missing_bytes(node, &self.shards.copier.deferred_intervals)
    }

    pub(crate) fn handle_response(
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        let job =
            CertificateJob::Verify { source: pending.connection, request: pending.request.clone(), payload };
        fetcher.start_verification(actions, pending, Job::Certificate(job));
    }

    pub(crate) fn handle_outcome(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        outcome: CertificateOutcome,
    ) {
        fetcher.requests.polls.schedule_poll(Requester::Certificates);
        match outcome {
            CertificateOutcome::Changed(summaries) => {
                for (interval, summary) in summaries {
                    let previous = node.local.certificates.get_summary(interval);
                    let added_heights = summary.get_held_heights() - previous.get_held_heights();
                    if let Some(height) = added_heights.find_next_height(get_interval_heights(interval).start)
                    {
                        self.handle_added_certificate(actions, height);
                    }
                    if node.local.certificates.set_summary(interval, summary) {
                        // Each claim was relative to the certificates that the node held then.
                        (self.sync, self.catch_up) = Default::default();
                    }
                    self.sync.remove_met_claims(interval, node.local.certificates.get_weight(interval));
                    self.shards.handle_change(node, fetcher, interval, previous);
                }
            }
            CertificateOutcome::LossChanged { has_lost } => node.local.certificates.has_lost = has_lost,
            CertificateOutcome::Handovers { checked_heights, heights } => {
                self.deliveries.add_handovers(checked_heights, heights);
            }
            CertificateOutcome::MissingChanged { first_height } => {
                node.local.certificates.first_missing_height = first_height;
            }
            CertificateOutcome::BundlesVerified(intervals) => {
                node.local.certificates.set_verified_intervals(intervals)
            }
            CertificateOutcome::FirstHand(heights) => self.deliveries.first_hand_heights.extend(heights),
            CertificateOutcome::Inherited { next_height, may_have_had_seed } => {
                let is_first_hand =
                    self.deliveries.first_hand_heights.gaps(&(0..next_height)).next().is_none();
                self.inherited = Some(InheritedBlocks::new(next_height, may_have_had_seed, is_first_hand))
            }
            CertificateOutcome::Unscheduled { certificate_count } => {
                node.local.certificates.status.unscheduled_certificate_count += certificate_count;
            }
            CertificateOutcome::Verified { source, request, result } => {
                // A response that is only well-formed earns no trust.
                let byte_count = fetcher.requests.end_verification(
                    &mut fetcher.peers,
                    (Requester::Certificates, source),
                    &request,
                );
                match result.map_err(|error| fetcher.handle_job_error(node, peering, actions, source, error))
                {
                    Ok(response) => {
                        self.handle_verified(node, peering, fetcher, source, request, response, byte_count)
                    }
                    Err(retry_at) => fetcher.requests.polls.pause_polls(Requester::Certificates, retry_at),
                }
            }
            CertificateOutcome::Recovered { interval, valid_roots, liars, result } => {
                self.shards.record_valid_bundles(interval, &valid_roots);
                let certificates = result.iter().flatten();
                self.fetched_bytes +=
                    certificates.map(|(_, certificate)| certificate.0.len() as u64).sum::<u64>();
                self.shards.handle_recovered(node, peering, fetcher, actions, interval, liars, result)
            }
            CertificateOutcome::Described { interval, description } => {
                self.sizes.set_description(interval, &description);
                self.shards.set_description(interval, description)
            }
        }
    }

    fn handle_verified(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        source: ConnectionId,
        request: Request,
        response: CertificateResponse,
        byte_count: u64,
    ) {
        match (request, response) {
            (Request::CertificateIndex { intervals }, CertificateResponse::Index(claims)) => {
                let mut claims = Vec::from_iter(intervals.clone().zip(claims));
                self.handover.add_index(node, source, &claims);
                let local = &node.local.certificates;
                claims.retain(|(interval, claim)| claim.may_add_to(local.get_weight(*interval)));
                let shared_end = fetcher.peers.get(source).map_or(u64::MAX, Peer::get_shared_end);
                claims.retain(|entry| get_interval_heights(entry.0).start < shared_end);
                let whole_count =
                    claims.partition_point(|entry| get_interval_heights(entry.0).end <= shared_end);
                self.shards.add_claims(node, fetcher, source, &claims[..whole_count]);
                self.sync.add_index(node, fetcher, source, intervals, claims);
            }
            (Request::Certificates { interval, heights }, CertificateResponse::Stored { has_changed }) => {
                let added_heights =
                    self.sync.handle_stored(node, source, (interval, heights), byte_count, has_changed);
                if added_heights.is_some_and(|heights| self.deliveries.needs_any_height(interval, heights)) {
                    self.deliveries.restart_waits(|awaited_interval| awaited_interval >= interval);
                }
                if has_changed {
                    fetcher.credit_peer(peering, source, 0);
                    self.fetched_bytes += byte_count;
                } else {
                    self.handover.record_denial(source, interval);
                }
            }
            (request, CertificateResponse::Shards(reports)) => {
                if self.shards.add_response(node, peering, fetcher, source, &request, reports) {
                    fetcher.credit_peer(peering, source, 0);
                    self.fetched_bytes += byte_count;
                }
            }
            (request, response) => unreachable!("{response:?} is no response to {request:?}"),
        }
    }

    /// `stream_heights` are the blocks that each stream still needs.
    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        stream_heights: impl Iterator<Item = Range<u64>>,
        is_review_due: bool,
    ) {
        if is_review_due {
            fetcher.requests.polls.schedule_poll(Requester::Certificates);
            self.catch_up.update(node, peering, fetcher, &self.sync, self.shards.is_adopting());
            self.review_inherited_blocks(node, peering, fetcher, actions);
        }
        if !fetcher.take_poll(node, Requester::Certificates) {
            return;
        }
        self.sync.backlog.close_if_settled(node, fetcher);
        let last_heights = self.update_deliveries(node, actions, stream_heights);
        let intervals = last_heights.iter().map(|&height| get_interval(height));
        self.shards.claimed_intervals =
            intervals.filter(|&interval| self.sync.has_coded_claim(interval)).collect();
        self.sizes.poll(node, actions);
        let copier = &mut self.shards.copier;
        copier.poll(node, fetcher, actions, self.sizes.get_shard_bytes(), self.is_copying_slice);
        let is_awaited = |height| self.deliveries.needed_heights.contains(&height);
        self.sync.poll(node, fetcher, actions, &last_heights, is_awaited, &copier.deferred_intervals);
        self.handover.poll(node, peering, fetcher, actions);
        self.shards.poll(node, peering, fetcher, actions);
    }
}

/// Whether `peer` would have the certificates of `interval`: it holds the blocks, and is not catching up.
fn is_witness(node: &NodeState, peer: &Peer, interval: u64) -> bool {
    let height = get_interval_heights(interval).start;
    shares_branch(peer)
        && !peer.is_syncing()
        && (peer.announcement.raw_heights.contains(&height) || peer.has_slice(node.local.find_epoch(height)))
}

/// Whether the claims of `peer` concern the held chain. A peer on another certified branch is only a source of common history.
fn shares_branch(peer: &Peer) -> bool {
    !peer.is_conflicting()
}

/// The dialable peers that `is_eligible` accepts, or if there is none, those that dialed in.
fn list_voters<'a>(
    peering: &Peering,
    fetcher: &'a Fetcher,
    is_eligible: impl Fn(&Peer) -> bool,
) -> Vec<&'a Peer> {
    let peers = fetcher.peers.iter().map(|entry| entry.1);
    let mut voters = Vec::from_iter(
        peers.filter(|peer| !peer.info.is_introduced && shares_branch(peer) && is_eligible(peer)),
    );
    if voters.iter().any(|peer| is_dialable(peering, peer)) {
        voters.retain(|peer| is_dialable(peering, peer));
    }
    voters
}

/// Orders the eligible, responsive peers with [`draw_by_subnet`].
fn draw_peers(
    node: &NodeState,
    fetcher: &mut Fetcher,
    is_eligible: impl Fn(ConnectionId, &Peer) -> bool,
) -> Vec<ConnectionId> {
    let peers = (fetcher.peers.iter())
        .filter(|(connection, peer)| is_eligible(*connection, peer) && peer.is_responsive(node.get_time()));
    let peers = Vec::from_iter(peers.map(|(connection, peer)| (peer.info.subnet, connection)));
    draw_by_subnet(peers.into_iter(), &mut fetcher.rng)
}

fn create_need(request: Request) -> Need {
    let byte_count = estimate_response_bytes(&request);
    Need::new(Requester::Certificates, Priority::Urgent, request, byte_count)
}

fn run_job(actions: &mut Actions, job: CertificateJob) {
    actions.run_job(Job::Certificate(job));
}
