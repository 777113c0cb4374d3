//! Decides when a leaving node can be retired. See `journal/drain.md`.
//!
//! The node serves until enough successors announce all that it holds raw without a proof. It then serves nothing, and
//! reads that data back from them. An unsaved epoch of which it has only a slice, as after an import, needs a named
//! successor with the same slice id.

mod readback;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cistern_code::Buffer;
use cistern_code::certificates::get_interval;
use rand::Rng;
use rand::seq::IteratorRandom;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use self::readback::{Custody, Readback, count_missing};
use crate::fetch::{Peer, PendingRequest};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::holders::is_dialable;
use crate::state::node::NodeState;
use crate::wire::drain_job::DrainOutcome;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::witnesses::Votes;

/// The time between the dials to a successor, and between the scans of all intervals.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

/// How far a drain has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainStatus {
    /// Whether the node is marked as leaving.
    pub is_leaving: bool,
    /// Whether the node can be retired with no loss.
    pub is_drained: bool,
    /// What is still missing, while the node is leaving and not drained.
    pub missing: Vec<String>,
}

#[derive(Debug, Default)]
pub(crate) struct Drain {
    /// The addresses of each successor that the operator has named. Without any, the node draws its successors.
    pub(crate) successors: Vec<Vec<SocketAddr>>,
    custody: Custody,
    readbacks: BTreeMap<ConnectionId, Readback>,
    /// Whether a challenge runs, during which the node serves no request.
    pub(crate) is_challenging: bool,
    review_at: Duration,
}

impl Drain {
    pub(crate) fn new(node: &mut NodeState, peering: &mut Peering, successors: Vec<Vec<SocketAddr>>) -> Self {
        peering.set_successors(successors.iter().flatten().copied());
        // An earlier proof may count holders that have begun to leave since.
        Vec::from_iter(node.proofs.iter_epochs()).into_iter().for_each(|epoch| node.proofs.remove(epoch));
        let custody = Custody { end_height: node.local.get_next_height(), ..Custody::default() };
        let mut drain = Self { successors, custody, ..Self::default() };
        drain.update_custody(node);
        drain
    }

    fn update_custody(&mut self, node: &NodeState) {
        let (local, end_height) = (&node.local, self.custody.end_height);
        let mut body_heights = local.get_inventory().raw_heights.clone();
        body_heights.remove(end_height..u64::MAX);
        for epoch in node.proofs.iter_epochs().filter(|&epoch| node.get_proof(epoch).is_some()) {
            local.get_epoch(epoch).into_iter().for_each(|epoch| body_heights.remove(epoch.get_heights()));
        }
        let intervals = (0..=get_interval(end_height))
            .filter(|&interval| !local.certificates.get_summary(interval).raw_heights.is_empty());
        let certificate_intervals = intervals.map(|interval| interval..interval + 1).collect();
        let mut slice_epochs = local.get_inventory().slice_epochs.clone();
        slice_epochs.remove(local.find_epoch(end_height)..u64::MAX);
        let covered_sets = [
            local.get_complete_raw_epochs(),
            &local.get_inventory().saved_epochs,
            &node.proofs.estimated_epochs,
        ];
        for epochs in covered_sets.into_iter().flat_map(RangeSet::iter) {
            slice_epochs.remove(epochs.clone());
        }
        let slice = node.slice;
        self.custody = Custody { end_height, body_heights, certificate_intervals, slice, slice_epochs };
    }

    /// Draws one of the epochs whose slice needs a successor, unless an audit finds them saved.
    pub(crate) fn draw_slice_epoch(&self, rng: &mut impl Rng) -> Option<u64> {
        self.custody.slice_epochs.iter().cloned().flatten().choose(rng)
    }

    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        let now = node.get_time();
        if now >= self.review_at {
            self.review_at = now + REVIEW_INTERVAL;
            self.update_custody(node);
            self.dial_successors(node, peering, fetcher, actions);
        }
        self.readbacks.retain(|&connection, _| fetcher.peers.get(connection).is_some());
        let is_due = |connection, peer: &Peer| {
            self.claims_custody(peer)
                && (peer.is_responsive(now) || self.is_challenging && !peer.has_expired_request)
                && self.readbacks.get(&connection).is_none_or(|readback| now >= readback.retry_at)
        };
        let may_pass =
            |connection, peer: &Peer| is_due(connection, peer) || self.has_passed(connection, peer);
        let is_challenging =
            !self.is_drained(node, peering, fetcher) && self.has_quorum(node, peering, fetcher, may_pass);
        let mut sources = self.list_candidates(peering, fetcher);
        sources.retain(|&(connection, peer)| is_challenging && is_due(connection, peer));
        for source in Vec::from_iter(sources.into_iter().map(|(connection, _)| connection)) {
            let readback = self.readbacks.entry(source).or_default();
            readback.send_requests(node, fetcher, actions, &self.custody, source, self.successors.is_empty());
        }
        if std::mem::replace(&mut self.is_challenging, is_challenging) && !is_challenging {
            self.readbacks.values_mut().for_each(Readback::void_open_requests);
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
        if self.lacks_slice_successor(peering, fetcher) {
            return false;
        }
        let candidates = self.list_candidates(peering, fetcher).into_iter();
        let answers =
            Vec::from_iter(candidates.map(|(connection, peer)| (&peer.info, agrees(connection, peer))));
        if !self.successors.is_empty() {
            return answers.iter().filter(|(_, agrees)| *agrees).count() == self.successors.len();
        }
        let subnet_cap = node.config.max_holders_per_subnet;
        let drawn = answers
            .iter()
            .filter(|(info, _)| info.is_outbound)
            .map(|(info, agrees)| (info.address.ip(), *agrees));
        let is_majority_of_network = || {
            // The peers that remain during an outage may all lie, so a failed dial removes no voter.
            let absent = peering.iter_unconnected_records().map(|record| (record.address.ip(), false));
            let known = Vec::from_iter(
                answers.iter().map(|(info, agrees)| (info.address.ip(), *agrees)).chain(absent),
            );
            Votes::count_answers(subnet_cap, known.into_iter()).is_majority()
        };
        Votes::count_answers(subnet_cap, drawn).is_conclusive()
            || !peering.is_discovering() && is_majority_of_network()
    }

    /// A drawn peer with the node's slice id is no successor for it, since one peer may be a liar.
    fn lacks_slice_successor(&self, peering: &Peering, fetcher: &Fetcher) -> bool {
        let mut named_peers =
            self.successors.iter().filter_map(|addresses| find_named_peer(peering, fetcher, addresses));
        !self.custody.slice_epochs.is_empty()
            && !named_peers.any(|(_, peer)| self.custody.is_slice_claimed(peer))
    }

    /// A leaving peer is temporary, so two nodes never drain to each other.
    fn claims_custody(&self, peer: &Peer) -> bool {
        !peer.is_temporary
            && peer.get_next_height() >= self.custody.end_height
            && count_missing(&self.custody.body_heights, &peer.announcement.raw_heights) == 0
    }

    fn has_passed(&self, connection: ConnectionId, peer: &Peer) -> bool {
        self.claims_custody(peer)
            && self
                .readbacks
                .get(&connection)
                .is_some_and(|readback| readback.has_passed(&self.custody, peer))
    }

    pub(crate) fn is_drained(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        self.custody.end_height == 0
            || self.has_quorum(node, peering, fetcher, |connection, peer| self.has_passed(connection, peer))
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

    pub(crate) fn list_missing(&self, peering: &Peering, fetcher: &Fetcher) -> Vec<String> {
        let mut missing = self.describe_successors(peering, fetcher);
        if self.lacks_slice_successor(peering, fetcher) {
            missing.push(format!(
                "the node holds only a slice of {} epochs that it has not found saved: name a --successor that has them \
                 with --slice-id {}, or add nodes until they are saved",
                count_missing(&self.custody.slice_epochs, &RangeSet::new()),
                self.custody.slice,
            ));
        }
        missing
    }

    fn describe_successors(&self, peering: &Peering, fetcher: &Fetcher) -> Vec<String> {
        if self.successors.is_empty() {
            let candidates = self.list_candidates(peering, fetcher);
            return vec![format!(
                "{} bodies and {} intervals of certificates need a quorum of peers, or a --successor: of {} dialable peers, {} announce \
                 them and {} have passed the challenge",
                count_missing(&self.custody.body_heights, &RangeSet::new()),
                count_missing(&self.custody.certificate_intervals, &RangeSet::new()),
                candidates.len(),
                candidates.iter().filter(|(_, peer)| self.claims_custody(peer)).count(),
                candidates.iter().filter(|(connection, peer)| self.has_passed(*connection, peer)).count(),
            )];
        }
        let describe = |addresses: &Vec<SocketAddr>| {
            Some(format!("{} {}", addresses.first()?, self.describe_successor(peering, fetcher, addresses)?))
        };
        self.successors.iter().filter_map(describe).collect()
    }

    fn describe_successor(
        &self,
        peering: &Peering,
        fetcher: &Fetcher,
        addresses: &[SocketAddr],
    ) -> Option<String> {
        let Some((connection, peer)) = find_named_peer(peering, fetcher, addresses) else {
            return Some(
                "is not connected; it must be the peer address of another node of this network".to_owned(),
            );
        };
        let body_count = count_missing(&self.custody.body_heights, &peer.announcement.raw_heights);
        let header_count = self.custody.end_height.saturating_sub(peer.get_next_height());
        Some(match self.readbacks.get(&connection) {
            _ if peer.is_temporary => {
                "is no successor: it is leaving, temporary, an archive, or of release 0.1.0".to_owned()
            }
            _ if !self.claims_custody(peer) => {
                format!("lacks {body_count} bodies and {header_count} headers")
            }
            Some(readback) if readback.has_passed(&self.custody, peer) => return None,
            Some(readback) => {
                let (body_count, interval_count) = readback.count_unplanned(&self.custody);
                let slice_count = readback.count_unplanned_slices(&self.custody, peer);
                format!(
                    "has yet to send back {body_count} bodies, {slice_count} slices and {interval_count} intervals of \
                     certificates"
                )
            }
            None => "awaits its challenge".to_owned(),
        })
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
