//! Decides when a leaving node can be retired. See `journal/drain.md`.
//!
//! The node serves until enough successors announce its [`Custody`]. It then serves nothing, and reads that data back from
//! them. An unsaved epoch of which it has only a slice, as after an import, needs a named successor with the same slice id.

mod audits;
mod custody;
mod handover;
mod missing;
mod quorum;
mod readback;
mod visits;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::Buffer;
use rand::Rng;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use self::audits::AuditTimer;
pub(crate) use self::custody::find_sync_end_height;
use self::custody::{Custody, count_missing};
pub(super) use self::custody::{are_shards_claimed, list_guarded_slices};
pub(crate) use self::handover::list_handover_heights;
use self::quorum::{is_draw_conclusive, is_majority_of_network};
use self::readback::Readback;
use self::visits::Visit;
use super::coverage::RepairCheck;
use crate::fetch::{Peer, PendingRequest};
use crate::peers::Peering;
use crate::ranges::subtract_ranges;
use crate::state::fetcher::Fetcher;
use crate::state::holders::is_dialable;
use crate::state::node::NodeState;
use crate::wire::drain_job::DrainOutcome;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, PeerKey};

/// The time between the dials to a successor, and between the scans of all intervals.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// The peers whose connections the drain has ended are dialed again within this time. Until then, the draw omits them.
const REDIAL_TIME: Duration = Duration::from_secs(2);

/// How far a drain has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainStatus {
    /// Whether the node is marked as leaving.
    pub is_leaving: bool,
    /// Whether the node can be retired with no loss.
    pub is_drained: bool,
    /// What is still missing, while the node is leaving and not drained.
    pub missing: Vec<String>,
    /// The addresses of each named successor of the running drain. It is empty for a quorum, and `None` if no drain runs.
    #[serde(default)]
    pub successors: Option<Vec<Vec<SocketAddr>>>,
}

#[derive(Debug, Default)]
pub(crate) struct Drain {
    /// The addresses of each successor that the operator has named. Without any, the node draws its successors.
    pub(crate) successors: Vec<Vec<SocketAddr>>,
    custody: Custody,
    readbacks: BTreeMap<ConnectionId, Readback>,
    visits: BTreeMap<PeerKey, Visit>,
    /// Whether a challenge runs, during which the node serves no request.
    pub(crate) is_challenging: bool,
    /// The drawn peers that are not connected, and count against a quorum.
    pub(crate) absent_count: usize,
    /// Whether the node was drained at the last review.
    pub(crate) was_drained: bool,
    /// Whether a named successor announced the node's slice at the last review.
    has_slice_successor: bool,
    audit_timer: AuditTimer,
    /// Selects the inbound peers that count in a quorum.
    salt: u64,
    started_at: Duration,
    review_at: Duration,
}

impl Drain {
    pub(crate) fn new(
        node: &mut NodeState,
        peering: &mut Peering,
        successors: Vec<Vec<SocketAddr>>,
        salt: u64,
    ) -> Self {
        peering.set_successors(successors.iter().flatten().copied());
        node.proofs.start_drain_evidence();
        let custody = Custody::new(node, node.local.get_next_height());
        Self { successors, custody, salt, started_at: node.get_time(), ..Self::default() }
    }

    fn update_custody(&mut self, node: &NodeState) {
        let custody = Custody::new(node, self.custody.end_height);
        for interval in custody.iter_extended_intervals(&self.custody) {
            self.readbacks.values_mut().for_each(|readback| readback.repeat_interval(interval));
        }
        if !self.custody.contains(&custody) {
            self.visits.clear();
        }
        self.custody = custody;
    }

    /// Whether the store has gained nothing, and no evidence has expired, since the last review.
    pub(crate) fn is_custody_current(&self, node: &NodeState) -> bool {
        self.custody.contains(&Custody::new(node, self.custody.end_height))
    }

    /// A sealed epoch with lost bodies, or one whose holders have only copies. The node rebuilds it, to prove it saved or
    /// else to restore its bodies.
    pub(crate) fn find_rebuilt_epoch(&self, node: &NodeState) -> Option<u64> {
        let lost_epoch =
            self.custody.lost_heights.first().map(|heights| node.local.find_epoch(heights.start));
        (lost_epoch.filter(|&epoch| epoch < node.local.get_epoch_count()))
            .or(self.custody.find_unproven_epoch().filter(|_| !self.has_slice_successor))
    }

    /// The intervals whose shards need a proof. It downloads a shard from each holder, so a named successor with the
    /// node's slice id is asked first.
    pub(crate) fn list_unproven_intervals(&self, node: &NodeState) -> RangeSet<u64> {
        match self.has_slice_successor && self.readbacks.values().all(|readback| !readback.has_failed) {
            true => RangeSet::new(),
            false => subtract_ranges(&self.custody.unproven_intervals, &node.proofs.list_proven_intervals()),
        }
    }

    /// The first repair droplets that a successor has listed, and that the node has yet to compute.
    pub(crate) fn find_repair_check(&self) -> Option<RepairCheck> {
        self.readbacks.iter().find_map(|(&source, readback)| {
            let (&epoch, droplets) = readback.listed_repairs.first_key_value()?;
            Some(RepairCheck { source, epoch, droplets: droplets.clone() })
        })
    }

    /// The missing slices that the drain does not need. An unfinished join or a full disk would delay its audits.
    pub(crate) fn list_abandoned_epochs(&self, node: &NodeState) -> RangeSet<u64> {
        let missing_epochs = RangeSet::from_iter(node.local.get_missing_slices());
        subtract_ranges(&missing_epochs, &self.custody.list_fetched_epochs(&node.local))
    }

    /// Makes the next audit due at once.
    pub(crate) fn reset_audit_delay(&mut self) {
        self.audit_timer = AuditTimer::default();
    }

    /// Returns the epoch to audit now. Call it while no audit runs.
    pub(crate) fn poll_audit(&mut self, node: &NodeState, rng: &mut impl Rng) -> Option<u64> {
        if self.audit_timer.is_awaiting_result() {
            self.update_custody(node);
        }
        self.audit_timer.poll_epoch(node.get_time(), &self.custody, rng)
    }

    /// Keeps a drawn peer in the total of the quorum unless it may have passed. The dialer prefers to keep useful peers.
    pub(crate) fn handle_left(
        &self,
        node: &NodeState,
        peering: &mut Peering,
        connection: ConnectionId,
        peer: &Peer,
    ) {
        let has_failed = self.readbacks.get(&connection).is_some_and(|readback| readback.has_failed);
        if self.successors.is_empty()
            && peer.info.is_outbound
            && !peer.is_temporary
            && (has_failed || peer.is_suspect() || !peer.is_idle() || !self.claims_custody(peer))
        {
            peering.record_silent_witness(node.now, peer.info.key, peer.info.address);
        }
    }

    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        let now = node.get_time();
        let is_sampled = self.is_sample_sufficient(peering, fetcher);
        if !is_sampled {
            self.readbacks.values_mut().for_each(Readback::discard_sample);
        }
        if now >= self.review_at {
            self.review_at = now + REVIEW_INTERVAL;
            self.update_custody(node);
            self.dial_successors(node, peering, fetcher, actions);
            self.has_slice_successor = !self.lacks_slice_successor(node, peering, fetcher);
            self.expire_visits(node, peering, fetcher);
            self.was_drained = self.is_drained(node, peering, fetcher);
            if !self.was_drained {
                self.replace_answered_peers(node, peering, fetcher, actions);
            }
            self.review_draw(node, peering, actions);
        }
        self.move_readbacks(peering, fetcher);
        let is_due = |connection, peer: &Peer| {
            self.claims_custody(peer)
                && (peer.is_responsive(now) || self.is_challenging && !peer.has_expired_request)
                && self.readbacks.get(&connection).is_none_or(|readback| now >= readback.retry_at)
        };
        let may_pass =
            |connection, peer: &Peer| is_due(connection, peer) || self.has_passed(node, connection, peer);
        let is_challenging = !self.is_drained(node, peering, fetcher)
            && (self.has_quorum(node, peering, fetcher, may_pass)
                || self.needs_visits(node, peering, fetcher, may_pass));
        let mut sources = self.list_candidates(peering, fetcher);
        sources.retain(|&(connection, peer)| is_challenging && is_due(connection, peer));
        for source in Vec::from_iter(sources.into_iter().map(|(connection, _)| connection)) {
            let readback = self
                .readbacks
                .entry(source)
                .or_insert_with(|| Readback::new(peering.get_record(source).cloned()));
            readback.send_requests(node, fetcher, actions, &self.custody, source, is_sampled);
        }
        if std::mem::replace(&mut self.is_challenging, is_challenging) && !is_challenging {
            self.readbacks.values_mut().for_each(Readback::void_open_requests);
        }
    }

    /// A sample misses most damage, so it suffices only if several peers make up the quorum.
    fn is_sample_sufficient(&self, peering: &Peering, fetcher: &Fetcher) -> bool {
        let claimants = (self.list_candidates(peering, fetcher).into_iter())
            .filter(|(_, peer)| !peer.has_storage_role && self.claims_custody(peer));
        self.successors.is_empty() && claimants.take(2).count() + self.visits.len() > 1
    }

    /// Continues the readback of a named successor that has reconnected, and ends the others of closed connections.
    ///
    /// A process that has restarted may have an older disk. It has then signed another record.
    fn move_readbacks(&mut self, peering: &Peering, fetcher: &Fetcher) {
        let closed = Vec::from_iter(
            self.readbacks.extract_if(.., |&connection, _| fetcher.peers.get(connection).is_none()),
        );
        let mut awaited_count = self.successors.len();
        for (connection, mut readback) in closed.into_iter().rev() {
            let Some(key) = readback.record.as_ref().map(|record| record.key) else { continue };
            let mut peers =
                self.successors.iter().filter_map(|addresses| find_named_peer(peering, fetcher, addresses));
            match peers.find(|(_, peer)| peer.info.key == key) {
                Some((source, _)) if peering.get_record(source) == readback.record.as_ref() => {
                    readback.discard_open_work();
                    self.readbacks.insert(source, readback);
                }
                None if awaited_count > 0 => {
                    awaited_count -= 1;
                    self.readbacks.insert(connection, readback);
                }
                _ => {}
            }
        }
    }

    fn dial_successors(
        &self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        actions: &mut Actions,
    ) {
        for addresses in &self.successors {
            if find_named_peer(peering, fetcher, addresses).is_none() {
                addresses.iter().for_each(|&address| peering.dial_successor(node.now, address, actions));
            }
        }
        let inbound = fetcher
            .peers
            .iter()
            .filter(|(_, peer)| self.successors.is_empty() && !is_dialable(peering, peer));
        for key in Vec::from_iter(inbound.map(|(_, peer)| peer.info.key)) {
            peering.request_dial(node.now, key);
        }
    }

    fn review_draw(&mut self, node: &NodeState, peering: &mut Peering, actions: &mut Actions) {
        if !self.successors.is_empty() || !self.custody.is_readable() || self.custody.needs_slice_successor()
        {
            return;
        }
        if self.was_drained {
            peering.record_quorum(node.now);
        }
        peering.await_quorum(node.now, actions);
        self.absent_count = peering.count_absent_witnesses();
    }

    fn list_candidates<'a>(
        &self,
        peering: &'a Peering,
        fetcher: &'a Fetcher,
    ) -> Vec<(ConnectionId, &'a Peer)> {
        if self.successors.is_empty() {
            return fetcher
                .peers
                .iter()
                .filter(|(_, peer)| !peer.is_temporary && is_dialable(peering, peer))
                .collect();
        }
        self.successors.iter().filter_map(|addresses| find_named_peer(peering, fetcher, addresses)).collect()
    }

    /// Whether `agrees` accepts every named successor or, without any, so many peers that one of them is honest.
    fn has_quorum(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        agrees: impl Fn(ConnectionId, &Peer) -> bool,
    ) -> bool {
        if !self.custody.is_readable() || self.lacks_slice_successor(node, peering, fetcher) {
            return false;
        }
        let candidates = self.list_candidates(peering, fetcher).into_iter();
        let mut answers =
            Vec::from_iter(candidates.map(|(connection, peer)| (peer, agrees(connection, peer))));
        let has_unknown_epochs = |peer| self.custody.are_unknown_epochs_claimed(&node.local, peer);
        if !self.successors.is_empty() {
            return answers.iter().filter(|(_, agrees)| *agrees).count() == self.successors.len()
                && answers.iter().any(|&(peer, _)| has_unknown_epochs(peer));
        }
        answers.iter_mut().for_each(|(peer, agrees)| *agrees = *agrees && has_unknown_epochs(peer));
        answers.retain(|(peer, _)| !self.visits.contains_key(&peer.info.key));
        node.get_time() >= self.started_at + REDIAL_TIME
            && is_draw_conclusive(node, peering, &answers, &self.visits, self.salt)
            || !peering.is_discovering() && is_majority_of_network(node, peering, &answers, &self.visits)
    }

    /// A drawn peer with the node's slice id is no successor for it, since one peer may be a liar.
    fn lacks_slice_successor(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        let mut named_peers =
            self.successors.iter().filter_map(|addresses| find_named_peer(peering, fetcher, addresses));
        self.custody.needs_slice_successor()
            && !named_peers.any(|(_, peer)| self.custody.is_slice_successor(&node.local, peer))
    }

    /// A leaving peer is temporary, so two nodes never drain to each other.
    fn claims_custody(&self, peer: &Peer) -> bool {
        !peer.is_temporary
            && peer.get_next_height() >= self.custody.end_height
            && count_missing(&self.custody.body_heights, &peer.announcement.raw_heights) == 0
    }

    fn has_passed(&self, node: &NodeState, connection: ConnectionId, peer: &Peer) -> bool {
        self.claims_custody(peer)
            && self
                .readbacks
                .get(&connection)
                .is_some_and(|readback| readback.has_passed(node, &self.custody, peer))
    }

    pub(crate) fn is_drained(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        self.custody.is_empty()
            || self.has_quorum(node, peering, fetcher, |connection, peer| {
                self.has_passed(node, connection, peer)
            })
    }

    /// `payload` is `None` for a refusal.
    pub(crate) fn handle_response(
        &mut self,
        node: &NodeState,
        actions: &mut Actions,
        pending: &PendingRequest,
        payload: Option<Buffer>,
    ) {
        if let Some(readback) = self.readbacks.get_mut(&pending.connection) {
            readback.handle_response(node, actions, pending, payload);
        }
    }

    pub(crate) fn handle_outcome(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        outcome: DrainOutcome,
    ) {
        if let Some(readback) = self.readbacks.get_mut(&outcome.source) {
            readback.handle_outcome(node, peering, fetcher, outcome);
        }
    }
}

fn find_named_peer<'a>(
    peering: &'a Peering,
    fetcher: &'a Fetcher,
    addresses: &[SocketAddr],
) -> Option<(ConnectionId, &'a Peer)> {
    let connection = addresses.iter().find_map(|&address| peering.find_successor(address))?;
    Some((connection, fetcher.peers.get(connection)?))
}
