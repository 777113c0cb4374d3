//! One audit: sampling the dialable holders of one epoch, by peeling a part of it.
//!
//! A plain copy verifies against the headers, but shows little: a liar could keep that one droplet of twelve.
//! A soliton droplet verifies once all its neighbors but one are known, and then makes that one known. So a few
//! plain copies start a peel that passes through one soliton droplet of almost every holder.

mod findings;
mod visits;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::{
    DegreeClass, DropletGraph, DropletId, SLICE_DROPLET_COUNT, SPARSE_SLOT_COUNT, SliceId, SymbolIndex,
};
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use self::visits::AuditVisits;
use super::estimate::{LiveHolder, Tallies, list_retained_epochs};
use super::policy::{get_alarm_slice_count, get_audit_target_count};
use super::report::{AuditResult, AuditSummary};
use super::schedule::AuditKind;
use crate::durability::drain::{are_shards_claimed, list_guarded_slices};
use crate::durability::transfer_durations::TransferDurations;
use crate::fetch::{Need, PendingRequest, Priority, Requester};
use crate::history::reads::PeelSession;
use crate::peers::Peering;
use crate::saved_rule::{Holder, Response, Verdict};
use crate::state::fetcher::Fetcher;
use crate::state::holders::{
    CongestedHolders, MAX_CHALLENGE_DURATION, create_branch_filter, describe_claim, describe_reached_peer,
    is_dialable, is_permanent,
};
use crate::state::node::NodeState;
use crate::state::overlaps::{select_epochs, sum_overlaps};
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey, RequestId};
use crate::wire::message::Request;
use crate::wire::read_job::ReadStep;
use crate::witnesses::Quota;

/// The requests that may be on time or arriving at once. It keeps the queue in front of new blocks short.
const MAX_ACTIVE_REQUEST_COUNT: usize = 8;
/// A response that has begun holds one of those for at least this long.
const MIN_SAMPLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The end of the audit waits this many such timeouts for a response that has begun.
const FINAL_TIMEOUT_COUNT: u32 = 6;
/// The audit ends once no holder has appeared or answered for this long.
const QUIET_TIME: Duration = Duration::from_secs(5);
/// It also ends once its candidates have grown by less than `MIN_GROWTH_PERCENT` in this time. Nodes that keep
/// joining would else prolong it, and holders that have left meanwhile would still count.
const GROWTH_TIME: Duration = Duration::from_secs(10);
const MIN_GROWTH_PERCENT: usize = 20;
/// For this long it also waits for the announcement of every known peer. Made-up ones cannot prolong it further.
const MAX_DIAL_WAIT: Duration = Duration::from_secs(60);
/// Bounds the requests and the candidates, as a multiple of the number of slices to verify.
const LIMIT_PER_TARGET_SLICE: usize = 4;
/// Bounds the requests in a network that is too small for the peel to reach every holder.
const MAX_REQUESTS_PER_CANDIDATE: usize = 3;
/// A holder is no longer asked after this many requests that were refused as busy or cancelled as late.
const MAX_BUSY_COUNT: u8 = 4;
/// A background audit dials no holder for this long, in which the connected ones show whether the network is busy.
const BACKGROUND_DIAL_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SampleState {
    /// It was not asked, was busy or was late. A slow local link makes every holder late.
    Pending,
    /// Its sample verified, and no other request failed.
    Passed,
    /// It lied or refused as unavailable.
    Failed,
}

/// A dialable peer that announces the epoch.
struct Candidate {
    connection: ConnectionId,
    key: PeerKey,
    /// Whether it was known to be a node, and no `rebuild` of release 0.1.0, when it became a candidate.
    is_permanent: bool,
    /// Whether its tip has always been one that may be of an abandoned branch.
    may_be_abandoned: bool,
    /// Below this epoch, only manifest keys may vouch for its other droplets.
    copied_epoch_end: u64,
    /// Whether it announced as many certificates as this node has shards of.
    claims_shards: bool,
    holder: Holder,
    /// How it counts if it passes.
    live: LiveHolder,
    state: SampleState,
    /// When it was last connected as a holder of its slice. `None` once it has declared that it is none.
    seen_at: Option<Duration>,
    /// The soliton droplet that decides the state. It is drawn once, or a holder with a part of its slice could
    /// refuse as busy until it is asked for that part.
    sample: Option<DropletId>,
    busy_count: u8,
    /// The droplet that is requested or being verified.
    attempt: Option<(RequestId, DropletId)>,
    requested_at: Duration,
    /// The plain copy and then the soliton droplets, each with its neighbors.
    droplets: Vec<(DropletId, Vec<SymbolIndex>)>,
}

impl Candidate {
    /// How it counts once it has passed. It may have begun to leave since.
    fn get_passed_response(&self) -> Response {
        if self.seen_at.is_some() { Response::Verified } else { Response::Unconfirmed }
    }

    /// Whether its droplet is on time, arriving or being verified, within `timeout` of the request.
    fn has_live_attempt(&self, node: &NodeState, fetcher: &Fetcher, timeout: Duration) -> bool {
        let is_live =
            |pending: &PendingRequest| node.get_time() < self.requested_at + timeout && pending.is_live();
        self.attempt.is_some_and(|(id, _)| fetcher.requests.get(id).is_none_or(is_live))
    }
}

pub(super) struct Audit {
    pub(super) epoch: u64,
    pub(super) kind: AuditKind,
    /// Whether a loaded holder refuses its requests.
    pub(super) is_background: bool,
    /// Whether it is a census that only [`Departures`](super::departures::Departures) takes.
    pub(super) is_recount: bool,
    /// Whether it has run beside a fetch, which then decides how many holders the node dials.
    pub(super) has_shared_dials: bool,
    /// Whether it has started beside a fetch, after waiting for its end.
    pub(super) has_waited: bool,
    epoch_count: u64,
    /// The other epochs that were wholly raw here at some time during the audit.
    pub(super) raw_epochs: RangeSet<u64>,
    graph: DropletGraph,
    candidates: Vec<Candidate>,
    /// The dialable holders that lack the audited epoch, and the epochs that they claim.
    other_holders: BTreeMap<PeerKey, (Holder, RangeSet<u64>)>,
    /// During a drain, the first epoch for which copies under manifest keys do not count, or else `u64::MAX`.
    drain_epoch: Option<u64>,
    /// The slices of the holders that have passed, and count toward the target. Other candidates with those are skipped.
    passed_slices: BTreeSet<SliceId>,
    keys: BTreeSet<PeerKey>,
    congested_holders: CongestedHolders,
    /// The requests that were not refused as busy.
    request_count: usize,
    received_bytes: u64,
    /// The time from request to verdict of each correct droplet.
    sample_durations: TransferDurations,
    pub(super) started_at: Duration,
    timeout: Duration,
    visits: AuditVisits,
    progress_at: Duration,
    /// When the candidates had last grown by `MIN_GROWTH_PERCENT`, and their number then.
    last_growth: (Duration, usize),
    /// Whether a droplet may be selectable. A search costs as much as the candidates are many.
    is_selection_due: bool,
    /// Whether enough slices of every epoch are verified.
    pub(super) has_reached_target: bool,
}

impl Audit {
    pub(super) fn new(
        node: &NodeState,
        epoch: u64,
        graph: DropletGraph,
        kind: AuditKind,
        is_background: bool,
        timeout: Duration,
    ) -> Self {
        Self {
            epoch,
            kind,
            is_background,
            is_recount: false,
            has_shared_dials: false,
            has_waited: false,
            epoch_count: node.local.get_epoch_count(),
            raw_epochs: RangeSet::new(),
            graph,
            candidates: Vec::new(),
            other_holders: BTreeMap::new(),
            drain_epoch: (node.proofs.is_draining())
                .then(|| list_guarded_slices(node).first().map_or(u64::MAX, |epochs| epochs.start)),
            passed_slices: BTreeSet::new(),
            keys: BTreeSet::new(),
            congested_holders: CongestedHolders::default(),
            request_count: 0,
            received_bytes: 0,
            sample_durations: TransferDurations::default(),
            started_at: node.get_time(),
            timeout,
            visits: AuditVisits::default(),
            progress_at: node.get_time(),
            last_growth: (node.get_time(), 0),
            is_selection_due: false,
            has_reached_target: false,
        }
    }

    pub(super) fn needs_holders(&self, now: Duration) -> bool {
        !self.is_background || now >= self.started_at + BACKGROUND_DIAL_DELAY
    }

    /// The sum of the response times of its correct droplets. It grows with the holders' load, and omits waits for liars.
    pub(super) fn sum_sample_durations(&self) -> Duration {
        self.sample_durations.get_sum()
    }

    /// A paused audit requests nothing, so the silence of its holders must not end it.
    pub(super) fn reset_quiet_time(&mut self, now: Duration) {
        self.progress_at = now;
    }

    /// Whether a background audit must end with no result, since far more holders are busy than may lie.
    pub(super) fn must_yield(&self) -> bool {
        let busy_holders = self.candidates.iter().filter(|candidate| candidate.busy_count > 0);
        self.is_background && busy_holders.count() >= MAX_ACTIVE_REQUEST_COUNT.max(2 * self.request_count)
    }

    fn find_requested_candidate(&self, id: RequestId) -> Option<usize> {
        self.candidates.iter().position(|candidate| candidate.attempt.is_some_and(|attempt| attempt.0 == id))
    }

    /// Returns the droplet of a response, if this audit has requested it.
    pub(super) fn accept_response(&mut self, id: RequestId, byte_count: u64) -> Option<DropletId> {
        let (_, droplet) = self.candidates[self.find_requested_candidate(id)?].attempt?;
        self.received_bytes += byte_count;
        Some(droplet)
    }

    /// Ends a request with no data. Unless `is_failure`, the holder was busy or has left.
    pub(super) fn handle_failure(&mut self, id: RequestId, is_failure: bool) {
        let Some(index) = self.find_requested_candidate(id) else { return };
        let candidate = &mut self.candidates[index];
        (candidate.attempt, self.is_selection_due) = (None, true);
        if is_failure {
            self.fail_candidate(index);
        } else {
            candidate.busy_count += 1;
            self.request_count -= 1;
        }
    }

    pub(super) fn handle_verdict(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        ReadStep { source, droplet, .. }: ReadStep,
        is_correct: bool,
    ) {
        let is_sender = |candidate: &Candidate| {
            Some(candidate.connection) == source
                && candidate.attempt.is_some_and(|attempt| attempt.1 == droplet)
        };
        let Some(index) = self.candidates.iter().position(is_sender) else { return };
        let candidate = &mut self.candidates[index];
        (candidate.attempt, self.is_selection_due, self.progress_at) = (None, true, node.get_time());
        if is_correct {
            self.sample_durations.insert(node.get_time() - candidate.requested_at);
        }
        if !is_correct {
            self.fail_candidate(index);
        } else if droplet.slot >= SLICE_DROPLET_COUNT {
            candidate.live.repair_droplets =
                fetcher.repair_lists.get_droplets(self.epoch, candidate.connection).to_vec();
        } else if candidate.sample == Some(droplet) {
            candidate.state = SampleState::Passed;
            // Liars that pass, but do not count for a drain, must not end its audit.
            if self
                .drain_epoch
                .is_none_or(|epoch| candidate.copied_epoch_end <= epoch && candidate.claims_shards)
            {
                self.passed_slices.insert(candidate.holder.slice);
            }
            self.has_reached_target = self.has_enough_slices(node, peering, fetcher);
        }
    }

    fn fail_candidate(&mut self, index: usize) {
        let candidate = &mut self.candidates[index];
        if std::mem::replace(&mut candidate.state, SampleState::Failed) == SampleState::Passed {
            self.passed_slices.remove(&candidate.holder.slice);
        }
    }

    fn has_enough_slices(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        let coding = &node.config.coding;
        let target_count = get_audit_target_count(coding);
        self.passed_slices.len() >= target_count as usize
            && self.count_holders(node, peering, fetcher, Candidate::get_passed_response).0.iter().all(
                |(_, tally)| {
                    tally.verified_count >= target_count && tally.get_verdict(coding) == Verdict::Saved
                },
            )
    }

    /// Follows the holdings of this node and of the candidates. After a seal, the slices of the new epoch appear over seconds.
    pub(super) fn update_holdings(&mut self, node: &NodeState, fetcher: &Fetcher) {
        self.raw_epochs.extend(list_retained_epochs(node));
        self.raw_epochs.remove(self.epoch..self.epoch + 1);
        for Candidate { connection, live, .. } in &mut self.candidates {
            if let Some(peer) = fetcher.peers.get(*connection)
                && peer.announcement.slice == live.slice
                && peer.announcement.slice_epochs != live.epochs
                && peer.has_durable_slice(self.epoch)
            {
                live.epochs = peer.announcement.slice_epochs.clone();
            }
        }
    }

    /// Adds the peers that have become candidates, and checks whether the other claimants can be dialed.
    pub(super) fn add_candidates(&mut self, node: &NodeState, peering: &mut Peering, fetcher: &Fetcher) {
        self.congested_holders.record_peers(peering, fetcher);
        self.update_candidates(node, peering, fetcher);
        self.update_other_holders(node, peering, fetcher);
        let (dialable, undialed): (Vec<_>, Vec<_>) = (fetcher.peers.iter())
            .filter(|(_, peer)| peer.has_durable_slice(self.epoch) && !self.keys.contains(&peer.info.key))
            .partition(|(_, peer)| is_dialable(peering, peer));
        undialed.iter().for_each(|(_, peer)| peering.request_dial(node.now, peer.info.key));
        let claims: Vec<Holder> = dialable.iter().map(|(_, peer)| describe_claim(peering, peer)).collect();
        // A group has no more candidates than it may count, or a holder that fails could try again under a new key.
        let mut quota = Quota::new(node.config.max_holders_per_subnet);
        if !claims.is_empty() {
            self.candidates.iter().for_each(|candidate| _ = quota.admit_peer(candidate.holder.ip));
        }
        let may_be_abandoned = create_branch_filter(node, fetcher);
        for ((connection, peer), holder) in dialable.into_iter().zip(claims) {
            if self.candidates.len() >= get_size_limit(node) || !quota.admit_peer(holder.ip) {
                continue;
            }
            self.keys.insert(peer.info.key);
            let droplets = DropletId::list_slice(holder.slice).take(SPARSE_SLOT_COUNT as usize);
            let live = LiveHolder {
                slice: holder.slice,
                epochs: peer.announcement.slice_epochs.clone(),
                repair_droplets: Vec::new(),
            };
            let state = SampleState::Pending;
            self.candidates.push(Candidate {
                connection,
                key: peer.info.key,
                is_permanent: is_permanent(peering, peer),
                may_be_abandoned: may_be_abandoned(peer),
                copied_epoch_end: peer.key_claims.copied_epoch_end,
                claims_shards: are_shards_claimed(&node.local, peer),
                holder,
                live,
                state,
                seen_at: Some(node.get_time()),
                sample: None,
                busy_count: 0,
                attempt: None,
                requested_at: Duration::ZERO,
                droplets: droplets.map(|id| (id, self.graph.get_neighbors(id))).collect(),
            });
            self.progress_at = node.get_time();
        }
        if self.candidates.len() * 100 > self.last_growth.1 * (100 + MIN_GROWTH_PERCENT) {
            self.last_growth = (node.get_time(), self.candidates.len());
        }
        self.is_selection_due = true;
    }

    pub(super) fn request_droplets(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        session: &PeelSession,
    ) {
        if !self.is_selection_due || self.has_reached_target {
            return;
        }
        let priority = if self.is_background { Priority::Background } else { Priority::Bulk };
        let max_request_count = self.get_max_request_count(node);
        for active_count in self.count_live_attempts(node, fetcher, 1)..MAX_ACTIVE_REQUEST_COUNT {
            if self.request_count >= max_request_count
                || !fetcher.requests.is_admitted(Requester::Audit, priority)
            {
                return;
            }
            let Some((index, droplet)) = self.select_droplet(node, fetcher, session, active_count) else {
                return self.is_selection_due = false;
            };
            let candidate = &mut self.candidates[index];
            candidate.sample =
                candidate.sample.or(Some(droplet).filter(|id| id.get_class() == DegreeClass::Soliton));
            let request = Request::Droplet { epoch: self.epoch, droplet };
            let need = Need::new(Requester::Audit, priority, request, session.map.symbol_bytes);
            candidate.attempt =
                fetcher.get_engine(node, actions).fetch_from(need, candidate.connection).zip(Some(droplet));
            candidate.requested_at = node.get_time();
            self.request_count += 1;
        }
    }

    fn get_max_request_count(&self, node: &NodeState) -> usize {
        get_size_limit(node)
            .min((MAX_REQUESTS_PER_CANDIDATE + self.visits.repeat_count) * self.candidates.len())
    }

    /// Prefers a sample of a slice, then one of repair droplets, then a droplet that makes a sample verifiable.
    /// Returns the candidate's index too.
    fn select_droplet(
        &self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        session: &PeelSession,
        active_count: usize,
    ) -> Option<(usize, DropletId)> {
        let (now, peers, rng) = (node.get_time(), &fetcher.peers, &mut fetcher.rng);
        let count_unknown = |neighbors: &[SymbolIndex]| session.iter_unknown(neighbors).take(3).count();
        let available = self.candidates.iter().enumerate().filter(|(_, candidate)| {
            candidate.attempt.is_none()
                && candidate.state != SampleState::Failed
                && candidate.busy_count < MAX_BUSY_COUNT
                && peers
                    .get(candidate.connection)
                    .is_some_and(|peer| peer.is_responsive(now) && peer.has_credit())
        });
        let pending = available.clone().filter(|(_, candidate)| {
            candidate.state == SampleState::Pending && !self.passed_slices.contains(&candidate.holder.slice)
        });
        let sample = pending.clone().find_map(|(index, candidate)| {
            let verifiable =
                candidate.droplets[1..].iter().filter(|(_, neighbors)| count_unknown(neighbors) <= 1);
            Some((index, candidate.sample.or_else(|| Some(verifiable.choose(rng)?.0))?))
        });
        let draw_repair_sample = || {
            let mut unchecked = available.clone().filter(|(_, candidate)| {
                candidate.state == SampleState::Passed && candidate.live.repair_droplets.is_empty()
            });
            unchecked.find_map(|(index, candidate)| {
                let droplets = fetcher.repair_lists.get_droplets(self.epoch, candidate.connection).iter();
                Some((
                    index,
                    *droplets.filter(|&&id| count_unknown(&self.graph.get_neighbors(id)) <= 1).choose(rng)?,
                ))
            })
        };
        sample.or_else(draw_repair_sample).or_else(|| {
            // The symbols that are about to arrive may make these requests unnecessary.
            pending.clone().next().filter(|_| active_count < MAX_ACTIVE_REQUEST_COUNT / 4)?;
            // How many samples each symbol would make verifiable.
            let mut sample_counts = vec![0_u32; self.graph.get_symbol_count().into()];
            for (_, neighbors) in pending.flat_map(|(_, candidate)| &candidate.droplets[1..]) {
                if count_unknown(neighbors) == 2 {
                    session
                        .iter_unknown(neighbors)
                        .for_each(|symbol| sample_counts[usize::from(symbol)] += 1);
                }
            }
            let droplets =
                available.flat_map(|(index, candidate)| std::iter::repeat(index).zip(&candidate.droplets));
            let (index, &(droplet, _)) = (droplets
                .filter(|(_, (_, neighbors))| count_unknown(neighbors) == 1))
            .max_by_key(|(_, (_, neighbors))| {
                session.iter_unknown(neighbors).next().map(|symbol| sample_counts[usize::from(symbol)])
            })?;
            Some((index, droplet))
        })
    }

    /// Counts the droplets that are on time, arriving or being verified. A holder that keeps a request in its queue,
    /// while it answers others, counts as busy and cannot prolong the audit.
    /// So does one whose response is incomplete after `timeout_count` timeouts.
    fn count_live_attempts(&self, node: &NodeState, fetcher: &Fetcher, timeout_count: u32) -> usize {
        let timeout = timeout_count * self.get_sample_timeout(node);
        self.candidates.iter().filter(|candidate| candidate.has_live_attempt(node, fetcher, timeout)).count()
    }

    fn get_sample_timeout(&self, node: &NodeState) -> Duration {
        self.sample_durations.get_timeout(node.get_time() - self.started_at).max(MIN_SAMPLE_TIMEOUT)
    }

    /// Returns the tally of each epoch, and the verified holders that count. `get_passed_response` says how a candidate
    /// with a correct sample counts, or any candidate of a recount.
    fn count_holders(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        get_passed_response: impl Fn(&Candidate) -> Response,
    ) -> (Tallies, Vec<&LiveHolder>) {
        let candidates = (self.candidates.iter())
            .filter(|candidate| candidate.state != SampleState::Failed && !peering.is_banned(candidate.key));
        let describe_candidate = |candidate: &Candidate| {
            let peer = fetcher.peers.get(candidate.connection);
            let response = match candidate.state {
                state if state == SampleState::Passed || self.is_recount => get_passed_response(candidate),
                _ => (peer.map(|peer| describe_claim(peering, peer)))
                    .or_else(|| self.get_visited_claims().get(&candidate.key).copied())
                    .map_or(Response::Unresponsive, |holder| holder.response),
            };
            Holder { response, ..candidate.holder }
        };
        let mut holders: Vec<Holder> = candidates.clone().map(describe_candidate).collect();
        let (candidate_count, all_epochs) = (holders.len(), RangeSet::from_iter(Some(0..self.epoch_count)));
        holders.extend(self.congested_holders.list_holders(node, peering));
        let peer_count = holders.len();
        // Every other node counts this one, so its verdict would else differ from theirs.
        let own_ip = peering.find_holder_ip().filter(|_| !node.is_provisional());
        holders.extend(
            own_ip
                .map(|ip| Holder { slice: node.slice, ip, response: Response::Verified })
                .filter(|_| node.local.has_slice(self.epoch)),
        );
        let rule = node.config.get_saved_rule();
        let other_holders = (self.other_holders.iter())
            .filter(|&(&key, _)| !self.keys.contains(&key) && !peering.is_banned(key))
            .map(|(_, claim)| claim);
        let all_holders = holders.iter().copied().chain(other_holders.clone().map(|(holder, _)| *holder));
        let mut tallies = rule.list_contributions(&Vec::from_iter(all_holders));
        let other_terms = other_holders.map(|(_, epochs)| epochs).zip(tallies.split_off(holders.len()));
        let own_terms = tallies
            .split_off(peer_count)
            .into_iter()
            .map(|tally| (&node.local.get_inventory().slice_epochs, tally));
        // An audit deletes nothing and confirms no former peer, so an expired announcement must not raise the alarm.
        let reached_peers = peering.iter_reached_peers(node.now, self.epoch);
        holders.extend(
            (reached_peers.filter(|peer| !self.keys.contains(&peer.record.key)))
                .map(|peer| describe_reached_peer(&peer, peer.is_announced)),
        );
        let contributions = tallies.iter().copied().chain(own_terms.clone().map(|term| term.1));
        tallies.push(rule.count_excess(&holders, contributions.map(|tally| tally.duplicate_count).sum()));
        let congested_terms =
            tallies.split_off(candidate_count).into_iter().map(|tally| (&all_epochs, tally));
        let terms = candidates.zip(tallies);
        let counted = terms.clone().filter(|(_, tally)| tally.verified_count > 0);
        let terms = terms
            .map(|(candidate, tally)| (&candidate.live.epochs, tally))
            .chain(congested_terms)
            .chain(own_terms)
            .chain(other_terms);
        (sum_overlaps(terms, self.epoch_count), counted.map(|(candidate, _)| &candidate.live).collect())
    }

    /// The epochs that are saved by the holders which a challenge would count too. One true droplet shows little of a
    /// slice that was copied under manifest keys, so such holders count only if `trusts_keys`.
    pub(super) fn list_saved_epochs(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        trusts_keys: bool,
    ) -> RangeSet<u64> {
        let is_trusted = |candidate: &Candidate| trusts_keys || candidate.copied_epoch_end <= self.epoch;
        let tallies = self.count_recent_holders(node, peering, fetcher, is_trusted);
        select_epochs(&tallies, |tally| tally.get_verdict(&node.config.coding) == Verdict::Saved)
    }

    /// Whether the audited epoch has too few claims, but would be saved with the holders that a fetch has left undialed.
    pub(super) fn depends_on_undialed_holders(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
    ) -> bool {
        let undialed = (peering.iter_reached_peers(node.now, self.epoch)).filter(|peer| {
            self.has_shared_dials
                && !self.keys.contains(&peer.record.key)
                && !self.other_holders.contains_key(&peer.record.key)
        });
        let tallies = self.count_recent_holders(node, peering, fetcher, |_| true);
        let tally = tallies.get(&self.epoch).copied().unwrap_or_default();
        let (coding, undialed_count) = (&node.config.coding, undialed.count() as u32);
        let required_count = tally.get_required_count(coding);
        let alarm_count = if self.is_recount { 0 } else { get_alarm_slice_count(coding) };
        undialed_count > 0
            && tally.claimed_count < required_count.max(alarm_count)
            && tally.claimed_count + undialed_count >= required_count
    }

    /// Counts as verified only the passed candidates that `is_trusted` accepts, and that were connected recently. An audit
    /// can last hours, in which samples accumulate from a network that never has enough holders at one time.
    fn count_recent_holders(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        is_trusted: impl Fn(&Candidate) -> bool,
    ) -> Tallies {
        let is_recent = |seen_at| node.get_time() <= seen_at + MAX_CHALLENGE_DURATION;
        let (tallies, _) = self.count_holders(node, peering, fetcher, |candidate| {
            let is_durable = candidate.is_permanent && !candidate.may_be_abandoned;
            match (candidate.seen_at.is_some_and(is_recent), is_durable && is_trusted(candidate)) {
                (true, true) => Response::Verified,
                (true, false) => Response::Claimed,
                (false, _) => Response::Unconfirmed,
            }
        });
        tallies
    }

    pub(super) fn is_finished(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        let now = node.get_time();
        let is_exhausted = now >= self.last_growth.0 + GROWTH_TIME && !self.is_selection_due;
        let is_quiet = (is_exhausted || now >= self.progress_at + QUIET_TIME)
            && self.count_live_attempts(node, fetcher, FINAL_TIMEOUT_COUNT) == 0
            && now >= self.visits.refill_until
            && (now >= self.started_at + MAX_DIAL_WAIT
                || self.visits.repeat_count > 0 && !self.needs_further_samples(node, peering, fetcher)
                || !self.has_unvisited_peer(peering, fetcher) && !self.has_deferred_candidate(now, fetcher));
        self.has_reached_target || is_quiet || self.has_timed_out(node)
    }

    /// Whether a holder was never asked, because another request has failed and its retry time has not come.
    fn has_deferred_candidate(&self, now: Duration, fetcher: &Fetcher) -> bool {
        let mut unasked = self.candidates.iter().filter(|candidate| candidate.requested_at.is_zero());
        self.kind == AuditKind::Sampling
            && unasked.any(|candidate| {
                fetcher.peers.get(candidate.connection).is_some_and(|peer| !peer.is_responsive(now))
            })
    }

    pub(super) fn has_timed_out(&self, node: &NodeState) -> bool {
        node.get_time() >= self.started_at + self.timeout
    }

    pub(super) fn summarize(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> AuditResult {
        let (tallies, holders) = self.count_holders(node, peering, fetcher, Candidate::get_passed_response);
        let holders: Vec<LiveHolder> = holders.into_iter().cloned().collect();
        let count_candidates = |predicate: &dyn Fn(&Candidate) -> bool| {
            self.candidates.iter().filter(|candidate| predicate(candidate)).count() as u32
        };
        let summary = AuditSummary {
            epoch: self.epoch,
            epoch_count: self.epoch_count,
            finished_unix_ms: node.now.unix_ms,
            has_reached_target: self.has_reached_target,
            claimed_holder_count: self.candidates.len() as u32,
            failed_holder_count: count_candidates(&|candidate| candidate.state == SampleState::Failed),
            busy_holder_count: count_candidates(&|candidate| {
                candidate.state == SampleState::Pending
                    && (candidate.busy_count > 0 || candidate.attempt.is_some())
            }),
            live_slice_count: holders.len() as u32,
            repair_droplet_count: holders.iter().map(|holder| holder.repair_droplets.len() as u32).sum(),
            downloaded_bytes: self.received_bytes,
        };
        AuditResult { summary, holders, tallies }
    }
}

fn get_size_limit(node: &NodeState) -> usize {
    let coding = &node.config.coding;
    // With a low `min_saved_slices`, the peel needs more holders than the target does.
    (LIMIT_PER_TARGET_SLICE * get_audit_target_count(coding) as usize).max(coding.symbol_count.into())
}
