//! Decides whether the node still lacks certificates that its peers hold.
//!
//! The majority of the witnesses decides. A minority only extends a bounded wait, by supplying certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::certificates::IntervalSummary;

use super::sync::{CertificateSync, claims_more};
use super::{CATCH_UP_TIMEOUT, MAX_FOLLOWING_LAG, is_witness, list_voters};
use crate::address::Subnet;
use crate::fetch::Peer;
use crate::peers::PeerInfo;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::witnesses::Votes;

/// Over 60% of the connections of a rebuild.
const MAX_REMEMBERED_WITNESS_COUNT: usize = 256;

#[derive(Debug, Default)]
pub(super) struct CatchUp {
    /// Whether most witnesses claim certificates that the node lacks.
    is_behind: bool,
    /// A dialed witness of each subnet since `is_behind` was set, and its last announced weight.
    dialed_witnesses: BTreeMap<Subnet, (PeerInfo, u64)>,
    /// Whether the node is adopting shards, which extends `claim_deadline` like a supplied certificate.
    is_adopting: bool,
    /// Any peer's claim counts until this time. It is `None` until the node has had a witness.
    claim_deadline: Option<Duration>,
    /// A majority that claims only a few certificates sets `is_behind` until this time.
    start_deadline: Duration,
    /// Unreached seeds count as claimants until this time. It is `None` until the node has had a witness.
    seed_deadline: Option<Duration>,
    next_height: u64,
}

impl CatchUp {
    pub(super) fn update(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        sync: &CertificateSync,
        is_adopting: bool,
    ) {
        self.is_adopting = is_adopting;
        let (now, next_height) = (node.get_time(), node.local.get_next_height());
        // The certificates of a batch of headers are fetched after it.
        if next_height > std::mem::replace(&mut self.next_height, next_height) + MAX_FOLLOWING_LAG {
            self.claim_deadline = None;
        }
        // The vote visits every peer, and decides nothing for a node that lacks no certificate.
        if node.local.certificates.first_missing_height.is_none()
            && !self.is_behind
            && self.seed_deadline.is_some()
        {
            return;
        }
        let witnesses = list_witnesses(node, peering, fetcher);
        if witnesses.is_empty() {
            return;
        }
        self.seed_deadline.get_or_insert(now + CATCH_UP_TIMEOUT);
        if self.claim_deadline.is_none() {
            self.start_deadline = now + CATCH_UP_TIMEOUT;
        }
        let is_majority = |agrees: &dyn Fn(&Peer) -> bool| {
            let answers = witnesses.iter().map(|peer| (peer.info.address.ip(), agrees(peer)));
            Votes::count_answers(node.config.max_holders_per_subnet, answers).is_majority()
        };
        let max_weight = node.local.certificates.total_weight
            + MAX_FOLLOWING_LAG * u64::from(IntervalSummary::HEIGHT_WEIGHT);
        let supply_deadline =
            sync.find_last_supply_time().map_or(Duration::ZERO, |time| time + CATCH_UP_TIMEOUT);
        self.is_behind = is_majority(&|peer| claims_more(node, peer))
            && (self.is_behind
                || now < self.start_deadline
                || (now < supply_deadline || is_adopting)
                    && is_majority(&|peer| peer.announcement.certificate_weight > max_weight))
            || self.is_behind && self.is_behind_departed_witnesses(node, peering, fetcher, &witnesses);
        self.remember_witnesses(fetcher, &witnesses);
        self.claim_deadline = Some(match self.claim_deadline.filter(|_| !self.is_behind) {
            None => now + CATCH_UP_TIMEOUT,
            Some(deadline) if now < deadline && is_adopting => now + CATCH_UP_TIMEOUT,
            Some(deadline) if now < deadline => deadline.max(supply_deadline),
            Some(deadline) => deadline,
        });
    }

    /// Whether most witnesses claim more if those that left vote too. Deniers do as well, or liars would accumulate.
    fn is_behind_departed_witnesses(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        witnesses: &[&Peer],
    ) -> bool {
        let keys = BTreeSet::from_iter(fetcher.peers.iter().map(|(_, peer)| peer.info.key));
        let departed_answers = (self.dialed_witnesses.values())
            .filter(|(info, _)| !keys.contains(&info.key) && !peering.is_banned(info.key))
            .map(|(info, weight)| (info.address.ip(), *weight > node.local.certificates.total_weight));
        let answers = witnesses.iter().map(|peer| (peer.info.address.ip(), claims_more(node, peer)));
        Votes::count_answers(node.config.max_holders_per_subnet, answers.chain(departed_answers))
            .is_majority()
    }

    fn remember_witnesses(&mut self, fetcher: &Fetcher, witnesses: &[&Peer]) {
        if !self.is_behind {
            return self.dialed_witnesses.clear();
        }
        for (_, peer) in fetcher.peers.iter().filter(|(_, peer)| peer.info.is_outbound) {
            self.dialed_witnesses.remove(&peer.info.subnet);
        }
        for peer in witnesses.iter().filter(|peer| peer.info.is_outbound) {
            if self.dialed_witnesses.len() < MAX_REMEMBERED_WITNESS_COUNT {
                self.dialed_witnesses
                    .insert(peer.info.subnet, (peer.info.clone(), peer.announcement.certificate_weight));
            }
        }
    }

    /// Whether the node must not count as a witness. Bare claims and a minority's certificates never cause that.
    pub(super) fn is_receiving(&self, now: Duration, sync: &CertificateSync) -> bool {
        self.is_behind && sync.find_last_supply_time().is_some_and(|time| now < time + CATCH_UP_TIMEOUT)
    }

    /// Whether the node has the certificates of its peers, as far as it can tell.
    pub(super) fn is_complete(&self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        !self.is_behind
            && !self.awaits_seeds(node, peering)
            && (self.claim_deadline.is_some_and(|deadline| node.get_time() >= deadline)
                || !self.is_adopting && !fetcher.peers.iter().any(|(_, peer)| claims_more(node, peer)))
    }

    /// Whether the node has peers, of which none has announced its certificates yet.
    pub(super) fn awaits_announcement(&self, fetcher: &Fetcher) -> bool {
        self.seed_deadline.is_none() && fetcher.peers.iter().next().is_some()
    }

    /// No claim is stored, so after a start the node does not know what it lacks until its seeds have answered.
    fn awaits_seeds(&self, node: &NodeState, peering: &Peering) -> bool {
        node.config.has_seeds
            && self.seed_deadline.is_none_or(|deadline| node.get_time() < deadline)
            && (peering.is_resolving_seeds() || has_unreached_seed(peering))
    }
}

fn has_unreached_seed(peering: &Peering) -> bool {
    peering.count_unresolved_seeds() > 0 || !peering.list_unreached_seeds().is_empty()
}

/// The voters that claim more certificates or have caught up.
fn list_witnesses<'a>(node: &NodeState, peering: &Peering, fetcher: &'a Fetcher) -> Vec<&'a Peer> {
    list_voters(peering, fetcher, |peer| claims_more(node, peer) || is_witness(node, peer, 0))
}
