//! Fetches pruned certificates that a leaving peer has raw, in a network that is too small to save them.
//!
//! That peer cannot prune them, and a shard does not replace them. Their weight equals the node's, so no sync asks for them.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::certificates::get_interval_heights;
use rand::seq::IteratorRandom;
use rangemap::RangeSet;

use super::{create_need, draw_peers, shares_branch};
use crate::peers::{DRAIN_CAPABILITY, Peering};
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::holders::has_too_few_holders;
use crate::state::node::NodeState;
use crate::wire::certificate_job::IntervalClaim;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::message::{MAX_INTERVALS_PER_INDEX, Request};

/// One drawn leaving peer is asked for its index in this time.
const INDEX_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct CertificateHandover {
    /// The pruned intervals of which each leaving peer claims raw certificates.
    offers: BTreeMap<ConnectionId, RangeSet<u64>>,
    /// The peer that is asked for its index, and that request. A leaving peer refuses it during its challenges.
    index_request: Option<(ConnectionId, Request)>,
    index_at: Duration,
}

impl CertificateHandover {
    /// Takes the `claims` of any index of `source`.
    pub(super) fn add_index(
        &mut self,
        node: &NodeState,
        source: ConnectionId,
        claims: &[(u64, IntervalClaim)],
    ) {
        if self.index_request.take_if(|(connection, _)| *connection == source).is_some() {
            let raw_claims = claims.iter().filter(|(_, claim)| claim.has_raw);
            let intervals = RangeSet::from_iter(raw_claims.map(|&(interval, _)| interval..interval + 1));
            self.offers.insert(source, &intervals & &node.local.certificates.pruned_intervals);
        }
    }

    /// `source` has sent no further certificate of `interval`.
    pub(super) fn record_denial(&mut self, source: ConnectionId, interval: u64) {
        self.offers.entry(source).and_modify(|intervals| intervals.remove(interval..interval + 1));
    }

    pub(super) fn poll(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        let local = &node.local.certificates;
        self.offers.retain(|&source, intervals| {
            *intervals = &*intervals & &local.pruned_intervals;
            fetcher.peers.get(source).is_some()
                && intervals.first().is_some_and(|run| is_unsaved(node, peering, fetcher, run.start))
        });
        if node.get_time() >= self.index_at && !local.pruned_intervals.is_empty() {
            self.index_at = node.get_time() + INDEX_INTERVAL;
            self.index_request = self.select_index_request(node, peering, fetcher);
        }
        let requests = self.offers.iter().filter_map(|(&source, intervals)| {
            let interval = intervals.first()?.start;
            Some((
                source,
                Request::Certificates { interval, heights: local.get_summary(interval).get_pruned_heights() },
            ))
        });
        for (source, request) in requests.chain(self.index_request.clone()) {
            if fetcher.peers.get(source).is_some_and(|peer| peer.is_responsive(node.get_time())) {
                fetcher.get_engine(node, actions).fetch_from(create_need(request), source);
            }
        }
    }

    fn select_index_request(
        &self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
    ) -> Option<(ConnectionId, Request)> {
        if node.local.role == Role::Reader || peering.is_leaving() || !peering.has_finished_discovery() {
            return None;
        }
        let sources = draw_peers(node, fetcher, |connection, peer| {
            peering.has_capability(connection, DRAIN_CAPABILITY)
                && !peer.info.is_introduced
                && shares_branch(peer)
                && !self.offers.contains_key(&connection)
        });
        let source = *sources.first()?;
        let pruned_intervals = node.local.certificates.pruned_intervals.iter().cloned().flatten();
        let interval = pruned_intervals.choose(&mut fetcher.rng)?;
        let start = interval / MAX_INTERVALS_PER_INDEX * MAX_INTERVALS_PER_INDEX;
        let end = node.local.certificates.pruned_intervals.last()?.end.min(start + MAX_INTERVALS_PER_INDEX);
        is_unsaved(node, peering, fetcher, interval)
            .then_some((source, Request::CertificateIndex { intervals: start..end }))
    }
}

/// A liar must not undo a prune that the node could repeat, so the known peers must be too few for one.
fn is_unsaved(node: &NodeState, peering: &Peering, fetcher: &Fetcher, interval: u64) -> bool {
    has_too_few_holders(node, peering, fetcher, node.local.find_epoch(get_interval_heights(interval).start))
}
