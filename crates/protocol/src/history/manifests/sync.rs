//! Fetches each manifest that a peer announces and this node lacks.
//!
//! Every node keeps whole manifests. Any one peer can thus supply any other, and a slice that nobody holds
//! yet has its proof too.

use std::collections::BTreeSet;

use cistern_code::SLICE_HASH_BYTES;
use rangemap::RangeSet;

use crate::fetch::{Need, Priority, Requester};
use crate::state::context::Context;
use crate::wire::message::Request;

/// A peer is asked only for this many of the first manifests that it claims. A slice copy then waits for none of them.
const MAX_ACTIVE_COUNT: usize = 16;

pub(super) fn request_manifests(context: &mut Context) {
    // The size of a manifest without its signatures.
    let byte_count = u64::from(context.config.coding.slice_count) * SLICE_HASH_BYTES as u64;
    let missing = find_missing_manifests(context);
    if missing.is_empty() {
        return;
    }
    // The bound applies to each peer, so that false claims of early epochs cannot hide the true ones.
    let sources = context.peers.iter().filter(|(_, peer)| peer.can_take_request(context.get_time()));
    let epochs = BTreeSet::from_iter(sources.flat_map(|(_, peer)| {
        missing.intersection(&peer.announcement.manifest_epochs).flatten().take(MAX_ACTIVE_COUNT)
    }));
    for epoch in epochs {
        request_data(context, Request::Manifest { epoch }, byte_count);
    }
}

pub(super) fn request_data(context: &mut Context, request: Request, byte_count: u64) {
    context.get_engine().fetch_announced(Need::new(
        Requester::Manifests,
        Priority::Bulk,
        request,
        byte_count,
    ));
}

/// The sealed epochs whose manifest this node lacks and a peer claims.
///
/// The claims of peers that wait for a retry are left out, so that false ones cannot hide the true ones.
pub(super) fn find_offered_manifests(context: &Context) -> RangeSet<u64> {
    let missing = find_missing_manifests(context);
    if missing.is_empty() {
        return missing;
    }
    let claims = (context.peers.iter().map(|(_, peer)| peer))
        .filter(|peer| !peer.announcement.manifest_epochs.is_empty())
        .filter(|peer| !peer.is_suspect() || peer.is_responsive(context.get_time()))
        .map(|peer| &peer.announcement.manifest_epochs);
    claims.flat_map(|claimed| missing.intersection(claimed)).collect()
}

fn find_missing_manifests(context: &Context) -> RangeSet<u64> {
    let local = &context.local;
    local.get_inventory().manifest_epochs.gaps(&(0..local.get_epoch_count())).collect()
}
