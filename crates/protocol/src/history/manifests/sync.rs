//! Fetches each manifest that a peer announces and this node lacks.
//!
//! Every node keeps whole manifests. Any one peer can thus supply any other, and a slice that nobody holds
//! yet has its proof too.

use std::collections::BTreeSet;

use cistern_code::SLICE_HASH_BYTES;
use cistern_code::statement::Topic;
use rangemap::RangeSet;

use crate::fetch::{Need, Peer, Priority, Requester};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::message::Request;

/// A peer is asked only for this many of the first manifests that it claims. A slice copy then waits for none of them.
const MAX_ACTIVE_COUNT: usize = 16;

pub(super) fn request_manifests(node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
    let inventory = node.local.get_inventory();
    let missing = find_missing_epochs(node, &inventory.get_validator_manifest_epochs());
    let attested = &find_missing_epochs(node, &inventory.manifest_epochs)
        & inventory.statements.get_attested(Topic::Manifest);
    request_claimed(
        node,
        fetcher,
        actions,
        &missing,
        |peer| &peer.announcement.manifest_epochs,
        |epoch| Request::Manifest { epoch },
    );
    request_claimed(
        node,
        fetcher,
        actions,
        &attested,
        |peer| &peer.key_claims.manifest_epochs,
        |epoch| Request::SliceHashes { epoch },
    );
}

fn request_claimed(
    node: &NodeState,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    missing: &RangeSet<u64>,
    get_claims: fn(&Peer) -> &RangeSet<u64>,
    create_request: fn(u64) -> Request,
) {
    // The size of a manifest without its signatures.
    let byte_count = u64::from(node.config.coding.slice_count) * SLICE_HASH_BYTES as u64;
    if missing.is_empty() {
        return;
    }
    // The bound applies to each peer, so that false claims of early epochs cannot hide the true ones.
    let sources = fetcher.peers.iter().filter(|(_, peer)| peer.can_take_request(node.get_time()));
    let epochs = BTreeSet::from_iter(
        sources.flat_map(|(_, peer)| missing.intersection(get_claims(peer)).flatten().take(MAX_ACTIVE_COUNT)),
    );
    for epoch in epochs {
        request_data(node, fetcher, actions, create_request(epoch), byte_count);
    }
}

fn request_data(
    node: &NodeState,
    fetcher: &mut Fetcher,
    actions: &mut Actions,
    request: Request,
    byte_count: u64,
) {
    fetcher.get_engine(node, actions).fetch_announced(Need::new(
        Requester::Manifests,
        Priority::Bulk,
        request,
        byte_count,
    ));
}

/// The sealed epochs whose manifest this node lacks and a peer claims.
///
/// The claims of peers that wait for a retry are left out, so that false ones cannot hide the true ones.
pub(super) fn find_offered_manifests(node: &NodeState, fetcher: &Fetcher) -> RangeSet<u64> {
    let inventory = node.local.get_inventory();
    let missing = find_missing_epochs(node, &inventory.manifest_epochs);
    if missing.is_empty() {
        return missing;
    }
    let claims = (fetcher.peers.iter().map(|(_, peer)| peer))
        .filter(|peer| !peer.is_suspect() || peer.is_responsive(node.get_time()))
        .flat_map(|peer| {
            // Only the claims of this node's own keys are kept.
            let key_claims = Some(&peer.key_claims).filter(|claims| !claims.statements.is_empty());
            key_claims
                .map(|claims| &claims.manifest_epochs)
                .into_iter()
                .chain([&peer.announcement.manifest_epochs])
        });
    claims.filter(|claimed| !claimed.is_empty()).flat_map(|claimed| missing.intersection(claimed)).collect()
}

/// Whether a missing manifest may still arrive. The claims of silent peers count, since the local link may be the cause.
pub(crate) fn expects_manifests(node: &NodeState, fetcher: &Fetcher) -> bool {
    let inventory = node.local.get_inventory();
    let missing = find_missing_epochs(node, &inventory.manifest_epochs);
    let has_missing = |epochs: &RangeSet<u64>| missing.intersection(epochs).next().is_some();
    let mut peers = fetcher.peers.iter().map(|(_, peer)| peer).peekable();
    !missing.is_empty()
        && (peers.peek().is_none()
            || has_missing(inventory.statements.get_attested(Topic::Manifest))
            || peers.any(|peer| {
                has_missing(&peer.announcement.manifest_epochs)
                    || !peer.key_claims.statements.is_empty() && has_missing(&peer.key_claims.manifest_epochs)
            }))
}

fn find_missing_epochs(node: &NodeState, held_epochs: &RangeSet<u64>) -> RangeSet<u64> {
    held_epochs.gaps(&(0..node.local.get_epoch_count())).collect()
}
