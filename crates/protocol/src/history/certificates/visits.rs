//! The connections that certificates need. See `journal/holder-visits.md`.

use cistern_code::certificates::get_interval_heights;

use super::Certificates;
use crate::fetch::{Lateness, Requester};
use crate::peers::{EXTRA_SOCKET_COUNT, Peering, TourProgress, VisitNeeds, VisitState};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::ids::ConnectionId;

impl Certificates {
    /// An epoch whose holders are asked so often that they stay connected.
    pub(crate) fn find_backlog_epoch(&self, node: &NodeState) -> Option<u64> {
        let interval = (self.shards.find_fetched_interval(node))
            .or(self.deliveries.find_search(node).map(|(interval, _)| interval))
            .filter(|_| self.shards.has_backlog(node))?;
        let epoch = node.local.find_epoch(get_interval_heights(interval).start);
        Some(epoch.min(node.local.get_epoch_count().saturating_sub(1)))
    }

    pub(crate) fn is_fetching_shards(&self) -> bool {
        self.shards.is_fetching()
    }

    /// Call it while `fetcher` still has the peer and its requests.
    pub(crate) fn handle_left(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
        connection: ConnectionId,
    ) {
        if let Some(peer) = fetcher.peers.get(connection) {
            self.shards.record_departure(node, peering, fetcher, connection, peer);
        }
    }

    pub(crate) fn review_visits(&self, node: &NodeState, fetcher: &Fetcher) -> Option<VisitNeeds> {
        let search = self.deliveries.find_search(node);
        if search.is_none() && !self.shards.is_fetching() {
            return None;
        }
        let mut needs = VisitNeeds::new_search(node.get_time(), search.is_some());
        if let Some((_, started_at)) = search {
            (needs.extra_socket_count, needs.since) = (EXTRA_SOCKET_COUNT, needs.since.max(started_at));
            let claimants = (fetcher.peers.iter()).filter(|(_, peer)| {
                !node.local.certificates.has_had_weight(peer.announcement.certificate_weight)
            });
            needs.states.extend(claimants.map(|(connection, _)| (connection, VisitState::Awaited)));
        }
        self.shards.add_visit_needs(node, fetcher, &mut needs);
        // A full local link makes every response late.
        let is_link_limited = fetcher.requests.is_link_limited();
        let requests = fetcher.requests.iter_claims(Requester::Certificates).filter(|pending| {
            !pending.is_expired
                && (pending.lateness == Lateness::OnTime || is_link_limited && pending.has_started())
        });
        needs.states.extend(requests.map(|pending| (pending.connection, VisitState::Held)));
        Some(needs)
    }

    pub(crate) fn record_visits(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        progress: &TourProgress,
    ) {
        self.shards.record_visits(node, peering, fetcher, progress);
    }
}
