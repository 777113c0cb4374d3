//! When the challenges visit the holders anew, and what the visited ones have claimed. See `journal/holder-visits.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::challenge::CHALLENGE_TIMEOUT;
use crate::peers::{Peering, TourProgress};
use crate::saved_rule::{Holder, Response, Verdict};
use crate::state::fetcher::Fetcher;
use crate::state::holders::{
    MAX_CHALLENGE_DURATION, VerifiedHolders, describe_claim, describe_record, list_holders_with,
};
use crate::state::node::NodeState;
use crate::wire::ids::PeerKey;

#[derive(Debug, Default)]
pub(super) struct HolderTour {
    /// The visited peers, each with the last run of its epochs. They count as they did while they were connected.
    claims: BTreeMap<PeerKey, (Holder, Range<u64>)>,
    pub started_at: Duration,
    /// The least time between two tours for the same epochs. It doubles with each one, until a challenge succeeds.
    retry_delay: Duration,
    /// The end of the epochs that have had a tour.
    epoch_end: u64,
    /// The epoch of the last challenge that expired with too few claims.
    unclaimed_epoch: Option<u64>,
    /// Whether holders remain to be visited.
    pub is_advancing: bool,
    /// Whether one of them waits for a socket.
    pub lacks_socket: bool,
    /// Whether the samples suffice for every challenge if they are correct.
    pub is_complete: bool,
}

impl HolderTour {
    pub(super) fn new(now: Duration, peering: &mut Peering) -> Self {
        peering.start_tour(now);
        Self { started_at: now, is_advancing: true, ..Self::default() }
    }

    /// Visits all holders again, unless that has failed recently. `epoch` is the last of the challenges that start now.
    pub(super) fn request_restart(&mut self, now: Duration, peering: &mut Peering, epoch: Option<u64>) {
        let epoch_end = epoch.map_or(0, |epoch| epoch + 1);
        if now >= self.started_at + self.retry_delay || epoch_end > self.epoch_end {
            self.epoch_end = self.epoch_end.max(epoch_end);
            self.retry_delay = (2 * self.retry_delay).clamp(CHALLENGE_TIMEOUT, MAX_CHALLENGE_DURATION);
            self.restart(now, peering);
        }
    }

    fn restart(&mut self, now: Duration, peering: &mut Peering) {
        (self.started_at, self.unclaimed_epoch) = (now, None);
        self.claims.clear();
        peering.start_tour(now);
    }

    pub(super) fn record_success(&mut self) {
        self.retry_delay = Duration::ZERO;
    }

    pub(super) fn record_failure(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        epoch: u64,
    ) {
        self.unclaimed_epoch = (!self.has_enough_claims(node, peering, fetcher, epoch)).then_some(epoch);
    }

    fn has_enough_claims(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher, epoch: u64) -> bool {
        may_save_epoch(node, &self.list_holders(node, peering, fetcher, epoch, &VerifiedHolders::new()))
    }

    /// Whether the claims would suffice for `epoch` if every peer that a dial has reached were a holder.
    pub(super) fn may_have_enough_holders(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        epoch: u64,
    ) -> bool {
        let mut holders = self.list_holders(node, peering, fetcher, epoch, &VerifiedHolders::new());
        let peers = peering
            .iter_reached_peers(node.now, epoch)
            .filter(|peer| !self.has_claim(peer.record.key, epoch));
        holders.extend(peers.map(|peer| describe_record(peer.record)));
        may_save_epoch(node, &holders)
    }

    pub(super) fn has_claim(&self, key: PeerKey, epoch: u64) -> bool {
        self.claims.get(&key).is_some_and(|(_, epochs)| epochs.contains(&epoch))
    }

    /// Lists the holders of `epoch` for the rule, those that were only visited included.
    pub(super) fn list_holders(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        epoch: u64,
        verified: &VerifiedHolders,
    ) -> Vec<Holder> {
        let claims = self.claims.iter().filter(|(_, (_, epochs))| epochs.contains(&epoch));
        let claims = claims.map(|(&key, &(holder, _))| (key, holder)).collect();
        list_holders_with(node, peering, fetcher, epoch, verified, claims)
    }

    /// Visits all holders again if the network has grown, since the samples of its earlier holders have expired.
    pub(super) fn review_growth(&mut self, node: &NodeState, peering: &mut Peering, fetcher: &Fetcher) {
        if self.unclaimed_epoch.is_some_and(|epoch| self.has_enough_claims(node, peering, fetcher, epoch)) {
            self.restart(node.get_time(), peering);
        }
    }

    pub(super) fn record_visits(&mut self, peering: &Peering, fetcher: &Fetcher, progress: &TourProgress) {
        // Dead addresses are dialed again for minutes, and only the next tour asks the holders that this one has missed.
        self.is_advancing = progress.is_advancing && !progress.is_retrying && !self.is_complete;
        self.lacks_socket = progress.is_waiting_for_socket;
        for (_, peer) in fetcher.peers.iter_listed(&progress.closed_connections) {
            let holder = describe_claim(peering, peer);
            if let Some(epochs) = peer.announcement.slice_epochs.last()
                && peer.has_durable_slice(epochs.start)
                && holder.response == Response::Claimed
            {
                self.claims.insert(peer.info.key, (holder, epochs.clone()));
            }
        }
    }
}

fn may_save_epoch(node: &NodeState, holders: &[Holder]) -> bool {
    node.config.get_saved_rule().count_holders(holders).get_verdict(&node.config.coding) != Verdict::NotSaved
}
