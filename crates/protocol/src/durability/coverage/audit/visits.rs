//! Which visits an audit still needs, and what the closed ones have claimed. See `journal/holder-visits.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{
    Audit, Candidate, FINAL_TIMEOUT_COUNT, MAX_BUSY_COUNT, MIN_SAMPLE_TIMEOUT, QUIET_TIME, SampleState,
    get_size_limit,
};
use crate::durability::challenge::is_current;
use crate::durability::coverage::schedule::AuditKind;
use crate::fetch::Peer;
use crate::peers::{EXTRA_SOCKET_COUNT, Peering, TourProgress, VisitNeeds, VisitState};
use crate::saved_rule::{Holder, Response, get_checked_holder_count};
use crate::state::fetcher::Fetcher;
use crate::state::holders::{create_branch_filter, describe_claim};
use crate::state::node::NodeState;
use crate::wire::ids::{ConnectionId, PeerKey};

/// Each review may rank the whole address book.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct AuditVisits {
    /// When the next review is due. The first starts the tour.
    review_at: Option<Duration>,
    /// The peers whose visit the tour has closed.
    closed_keys: BTreeSet<PeerKey>,
    /// Those of them that announced the epoch.
    claims: BTreeMap<PeerKey, Holder>,
    /// The candidates that are due for a further visit, and the number of passed ones when they became so.
    repeated_keys: BTreeSet<PeerKey>,
    repeated_passed_count: usize,
    /// How often that has happened.
    pub(super) repeat_count: usize,
    /// The outbound peers that offer unsaved epochs which the node lacks. Any of them may have the only raw copy.
    raw_sources: BTreeSet<ConnectionId>,
    /// Whether a candidate keeps its socket for a sample.
    is_holding_candidate: bool,
    /// Until this time, further candidates may take the sockets of earlier ones.
    pub(super) refill_until: Duration,
}

impl Audit {
    pub(in crate::durability::coverage) fn is_visit_review_due(&self, now: Duration) -> bool {
        self.visits.review_at.map_or(self.needs_holders(now), |review_at| now >= review_at)
    }

    pub(in crate::durability::coverage) fn review_visits(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
    ) -> VisitNeeds {
        if self.visits.review_at.replace(node.get_time() + REVIEW_INTERVAL).is_none() {
            peering.start_tour(node.get_time());
        }
        let max_holder_count = get_checked_holder_count(&node.config.coding);
        self.update_raw_sources(
            node,
            fetcher,
            max_holder_count.min(node.config.peering.max_outbound_count) / 3,
        );
        // The symbols of further holders then make the remaining samples verifiable.
        let is_stalled = (!self.is_selection_due || node.get_time() >= self.progress_at + QUIET_TIME / 2)
            && self.count_live_attempts(node, fetcher, 1) == 0;
        let is_limited = self.request_count >= self.get_max_request_count(node);
        if (is_stalled || is_limited) && self.needs_repeated_visits(node, peering, fetcher) {
            self.repeat_visits(peering);
        }
        let timeout = self.get_sample_timeout(node);
        let mut states = BTreeMap::from_iter(self.candidates.iter().filter_map(|candidate| {
            let peer = fetcher.peers.get(candidate.connection)?;
            let is_response_due = candidate.attempt.is_some()
                && (node.get_time() < candidate.requested_at + MIN_SAMPLE_TIMEOUT
                    || candidate.has_live_attempt(node, fetcher, FINAL_TIMEOUT_COUNT * timeout));
            let is_request_due = candidate.attempt.is_none() && candidate.busy_count < MAX_BUSY_COUNT;
            match self.needs_sample(candidate, peer) {
                _ if is_response_due => Some((candidate.connection, VisitState::Held)),
                true if is_request_due && !is_stalled => Some((candidate.connection, VisitState::Held)),
                true => None,
                false if !is_stalled && self.visits.repeated_keys.contains(&candidate.key) => {
                    Some((candidate.connection, VisitState::Held))
                }
                false => Some((candidate.connection, VisitState::Finished)),
            }
        }));
        self.visits.is_holding_candidate = states.values().any(|&state| state == VisitState::Held);
        states.extend(self.visits.raw_sources.iter().map(|&source| (source, VisitState::Held)));
        // Where most holders are busy, further dials would add to their load.
        let unsampled = self.candidates.iter().filter(|candidate| {
            candidate.state == SampleState::Pending && !self.passed_slices.contains(&candidate.holder.slice)
        });
        VisitNeeds {
            states,
            default_state: VisitState::Awaited,
            since: Duration::ZERO,
            extra_socket_count: EXTRA_SOCKET_COUNT + self.visits.raw_sources.len(),
            needs_dials: unsampled.count() < max_holder_count
                && self.candidates.len().max(self.request_count) < get_size_limit(node),
        }
    }

    /// The symbols that make the remaining samples verifiable are with the holders whose visits have ended.
    fn needs_repeated_visits(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        self.visits.repeated_passed_count < self.count_passed_candidates()
            && !self.visits.closed_keys.is_empty()
            && !self.has_unvisited_peer(peering, fetcher)
            && self.needs_further_samples(node, peering, fetcher)
    }

    /// Whether the verdict depends on holders that were never asked for a sample, and a request may follow.
    pub(super) fn needs_further_samples(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
    ) -> bool {
        if self.request_count >= get_size_limit(node) {
            return false;
        }
        let unasked = self.candidates.iter().filter(|candidate| {
            (candidate.state, candidate.sample, candidate.busy_count) == (SampleState::Pending, None, 0)
                && !self.passed_slices.contains(&candidate.holder.slice)
        });
        let (tallies, _) = self.count_holders(node, peering, fetcher, |_| Response::Verified);
        let missing_count =
            tallies.get(&self.epoch).map_or(0, |tally| -tally.get_margin(&node.config.coding));
        (1..=unasked.count() as i64).contains(&missing_count)
    }

    fn count_passed_candidates(&self) -> usize {
        self.candidates.iter().filter(|candidate| candidate.state == SampleState::Passed).count()
    }

    fn repeat_visits(&mut self, peering: &mut Peering) {
        self.visits.repeated_passed_count = self.count_passed_candidates();
        let visits = &mut self.visits;
        visits.repeat_count += 1;
        let responsive = (self.candidates.iter())
            .filter(|candidate| candidate.state != SampleState::Failed && candidate.busy_count == 0);
        let keys = responsive.map(|candidate| candidate.key);
        visits.repeated_keys = keys.filter(|key| visits.closed_keys.remove(key)).collect();
        peering.repeat_visits(&visits.repeated_keys);
    }

    fn needs_sample(&self, candidate: &Candidate, peer: &Peer) -> bool {
        self.kind == AuditKind::Sampling
            && match candidate.state {
                SampleState::Pending => !self.passed_slices.contains(&candidate.holder.slice),
                SampleState::Passed => {
                    candidate.live.repair_droplets.is_empty()
                        && peer.announcement.repair_epochs.contains(&self.epoch)
                }
                SampleState::Failed => false,
            }
    }

    fn update_raw_sources(&mut self, node: &NodeState, fetcher: &Fetcher, max_count: usize) {
        let (local, sources) = (&node.local, &mut self.visits.raw_sources);
        let is_source = |peer: &Peer| {
            peer.info.is_outbound
                && (local.iter_contained_epochs(&peer.unsaved_heights))
                    .any(|epochs| local.get_complete_raw_epochs().gaps(&epochs).next().is_some())
        };
        sources.retain(|&source| fetcher.peers.get(source).is_some_and(is_source));
        for (source, _) in fetcher.peers.iter().filter(|(_, peer)| is_source(peer)) {
            if sources.len() < max_count {
                sources.insert(source);
            }
        }
    }

    pub(in crate::durability::coverage) fn record_visits(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        progress: &TourProgress,
    ) {
        let visits = &mut self.visits;
        let mut is_refilling = progress.is_waiting_for_socket && visits.is_holding_candidate;
        for (_, peer) in fetcher.peers.iter_listed(&progress.closed_connections) {
            visits.closed_keys.insert(peer.info.key);
            visits.repeated_keys.remove(&peer.info.key);
            if peer.has_durable_slice(self.epoch) {
                visits.claims.insert(peer.info.key, describe_claim(peering, peer));
            }
            is_refilling |= self.keys.contains(&peer.info.key);
        }
        if is_refilling {
            visits.refill_until = node.get_time() + QUIET_TIME;
        }
    }

    pub(in crate::durability::coverage) fn get_visited_claims(&self) -> &BTreeMap<PeerKey, Holder> {
        &self.visits.claims
    }

    /// Records which candidates still declare their slice, and moves each that has reconnected to its new connection. It
    /// keeps its sample and its refusals.
    pub(super) fn update_candidates(&mut self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) {
        let peers = fetcher.peers.iter().filter(|(_, peer)| self.keys.contains(&peer.info.key));
        let peers = BTreeMap::from_iter(peers.map(|(connection, peer)| (peer.info.key, (connection, peer))));
        let may_be_abandoned = create_branch_filter(node, fetcher);
        for candidate in &mut self.candidates {
            let Some(&(connection, peer)) = peers.get(&candidate.key) else { continue };
            candidate.may_be_abandoned =
                peer.is_conflicting() || candidate.may_be_abandoned && may_be_abandoned(peer);
            // A repeated visit declares nothing but its hello until its announcement has arrived.
            if !peer.is_temporary
                && peer.info.slice == candidate.holder.slice
                && !peering.is_permanent(candidate.key)
            {
                continue;
            }
            if !is_current(peer, &candidate.holder) {
                candidate.seen_at = None;
            } else if peer.has_durable_slice(self.epoch)
                && super::is_dialable(peering, peer)
                && peer.info.address.ip() == candidate.holder.ip
            {
                candidate.seen_at = Some(node.get_time());
                if candidate.attempt.is_none() {
                    candidate.connection = connection;
                }
            }
        }
    }

    /// Records the claims of the holders that cannot be sampled, since they lack the audited epoch. Without them, an epoch
    /// that few nodes have would show every other as not saved.
    pub(super) fn update_other_holders(&mut self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) {
        for (_, peer) in fetcher.peers.iter().filter(|(_, peer)| !self.keys.contains(&peer.info.key)) {
            let epochs = &peer.announcement.slice_epochs;
            self.other_holders.remove(&peer.info.key);
            if epochs.first().is_some_and(|epochs| peer.has_durable_slice(epochs.start))
                && !peer.has_slice(self.epoch)
                && super::is_dialable(peering, peer)
                && self.other_holders.len() < get_size_limit(node)
            {
                // It is then no duplicate, and takes no slice id and no quota from a holder of the audited epoch.
                let holder = Holder { response: Response::Unresponsive, ..describe_claim(peering, peer) };
                self.other_holders.insert(peer.info.key, (holder, epochs.clone()));
            }
        }
    }

    /// Whether a known peer has yet to announce its holdings, or has disconnected before its sample.
    pub(super) fn has_unvisited_peer(&self, peering: &Peering, fetcher: &Fetcher) -> bool {
        let is_sampling = self.kind == AuditKind::Sampling;
        let interrupted = self.candidates.iter().filter(|candidate| {
            is_sampling && candidate.state == SampleState::Pending && candidate.busy_count < MAX_BUSY_COUNT
        });
        let interrupted_keys = BTreeSet::from_iter(interrupted.map(|candidate| candidate.key));
        let mut unannounced = fetcher.peers.iter().filter(|(_, peer)| peer.announcement.tip.is_none());
        unannounced.any(|(_, peer)| !self.keys.contains(&peer.info.key))
            || peering.iter_undialed_records().any(|record| {
                !self.visits.closed_keys.contains(&record.key)
                    && (!self.keys.contains(&record.key)
                        || interrupted_keys.contains(&record.key)
                        || self.visits.repeated_keys.contains(&record.key))
            })
    }
}
