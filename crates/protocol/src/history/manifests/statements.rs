//! Fetches each statement of a manifest key of which a peer claims a newer version.

use std::collections::BTreeSet;

use cistern_code::certificates::get_interval;
use cistern_code::statement::{MAX_STATEMENT_BYTES, PageId, Topic};
use rangemap::RangeSet;

use crate::fetch::{Need, Priority, Requester};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::manifest_keys::{KeyClaims, StatementClaim, StatementRequest};
use crate::wire::message::Request;

/// A peer is asked only for this many of the first pages that it claims of one key and topic.
const MAX_ACTIVE_COUNT: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct StatementSync {
    /// The peers that may claim an entry which this node lacks.
    sources: BTreeSet<ConnectionId>,
}

impl StatementSync {
    pub(crate) fn handle_claims(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        connection: ConnectionId,
        mut claims: KeyClaims,
    ) {
        let Some(peer) = fetcher.peers.get_mut(connection) else { return };
        peer.may_have_shard_copy |=
            claims.has_shard_copy || claims.statements.iter().any(|claim| claim.topic == Topic::BundleRoot);
        // A node keeps one claim for each of its own keys and each topic, which bounds the memory of a connection.
        let (index, mut seen) = (&node.local.get_inventory().statements, BTreeSet::new());
        claims
            .statements
            .retain(|claim| index.is_enabled(&claim.key) && seen.insert((claim.key, Some(claim.topic))));
        claims.reports.retain(|(key, _)| index.is_enabled(key) && seen.insert((*key, None)));
        claims.statements.shrink_to_fit();
        claims.reports.shrink_to_fit();
        // A droplet may be verified after its sender has replaced the copy.
        claims.copied_epoch_end = claims.copied_epoch_end.max(peer.key_claims.copied_epoch_end);
        if peer.is_conflicting() {
            claims.withdraw_offers();
        }
        peer.key_claims = claims;
        self.sources.insert(connection);
    }

    pub(super) fn poll(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        if !fetcher.take_poll(node, Requester::Statements) {
            return;
        }
        let mut requests = BTreeSet::new();
        self.sources.retain(|&connection| {
            let Some(peer) = fetcher.peers.get(connection) else { return false };
            let mut claims =
                peer.key_claims.statements.iter().filter(|claim| is_ahead(node, claim)).peekable();
            let is_source = claims.peek().is_some();
            if peer.can_take_request(node.get_time()) {
                requests.extend(claims.flat_map(|claim| iter_requests(node, claim).take(MAX_ACTIVE_COUNT)));
            }
            is_source
        });
        for request in requests {
            let request = Request::Statement(Box::new(request));
            fetcher.get_engine(node, actions).fetch_announced(Need::new(
                Requester::Statements,
                Priority::Bulk,
                request,
                MAX_STATEMENT_BYTES,
            ));
        }
    }
}

/// The indices of the statements on `topic` that peers other than suspects claim, and that this node lacks.
pub(crate) fn list_unfetched_indices(node: &NodeState, fetcher: &Fetcher, topic: Topic) -> RangeSet<u64> {
    let peers = fetcher.peers.iter().filter(|(_, peer)| !peer.is_suspect());
    (peers.flat_map(|(_, peer)| &peer.key_claims.statements))
        .filter(|claim| claim.topic == topic && is_ahead(node, claim))
        .flat_map(|claim| claim.signed.indices.iter().cloned())
        .collect()
}

fn is_ahead(node: &NodeState, StatementClaim { key, topic, signed }: &StatementClaim) -> bool {
    let index = &node.local.get_inventory().statements;
    index.get_signed(key, *topic).filter(|_| index.is_enabled(key)).is_some_and(|held| {
        let has_other_entry =
            signed.indices.iter().any(|indices| held.indices.gaps(indices).next().is_some());
        (signed.generation, has_other_entry) > (held.generation, false)
    })
}

/// Pages beyond the local chain are left out, so that a stolen key cannot fill the disk.
fn iter_requests(node: &NodeState, claim: &StatementClaim) -> impl Iterator<Item = StatementRequest> {
    let (&StatementClaim { key, topic, .. }, local) = (claim, &node.local);
    let next_index = match topic {
        Topic::Manifest | Topic::Archived => local.get_epoch_count(),
        Topic::BundleRoot => get_interval(local.get_next_height()),
    };
    let held = local.get_inventory().statements.get_signed(&key, topic);
    let pages =
        (0..=PageId::from_index(topic, next_index).number).map(move |number| PageId { topic, number });
    pages
        .filter_map(move |page| Some(StatementRequest { key, page, held_version: held?.get_version(page) }))
        .filter(|request| claim.offers_statement(request))
}
