//! Fetches each manifest that a peer announces and this node lacks.
//!
//! Every node keeps whole manifests. Any one peer can thus supply any other, and a slice that nobody holds
//! yet has its proof too.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::{Buffer, SLICE_HASH_BYTES};
use rangemap::RangeSet;

use crate::fetch::Requester;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::job::JobError;
use crate::wire::manifest_job::ManifestJob;
use crate::wire::message::Request;

/// The most manifests that are requested or being stored. A slice copy then waits for none of them.
const MAX_ACTIVE_COUNT: usize = 16;

#[derive(Debug, Default)]
pub(super) struct ManifestSync {
    storing_epochs: BTreeSet<u64>,
    retry_at: Duration,
    is_poll_due: bool,
}

impl ManifestSync {
    pub(super) fn request_poll(&mut self) {
        self.is_poll_due = true;
    }

    pub(super) fn handle_response(
        &mut self,
        context: &Context,
        source: ConnectionId,
        epoch: u64,
        payload: Buffer,
    ) -> Option<ManifestJob> {
        let is_needed = !context.local.get_inventory().manifest_epochs.contains(&epoch)
            && self.storing_epochs.insert(epoch);
        is_needed.then_some(ManifestJob::StoreManifest { source, epoch, payload })
    }

    pub(super) fn handle_stored(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        epoch: u64,
        result: Result<bool, JobError>,
    ) {
        self.storing_epochs.remove(&epoch);
        self.is_poll_due = true;
        match result {
            Ok(true) => context.credit_peer(source, get_manifest_bytes(context)),
            // The peer may be ahead of this node, or may name a height that will never exist.
            Ok(false) => {
                let now = context.get_time();
                context.peers.get_mut(source).into_iter().for_each(|peer| peer.record_failure(now));
            }
            Err(error) => self.retry_at = context.handle_job_error(source, error),
        }
    }

    pub(super) fn poll(&mut self, context: &mut Context, is_review_due: bool) {
        if !(std::mem::take(&mut self.is_poll_due) || is_review_due) || context.get_time() < self.retry_at {
            return;
        }
        for epoch in find_offered_manifests(context).into_iter().flatten().take(MAX_ACTIVE_COUNT) {
            if !self.storing_epochs.contains(&epoch) {
                context.request_data(
                    Requester::Manifests,
                    Request::Manifest { epoch },
                    get_manifest_bytes(context),
                );
            }
        }
    }
}

/// The sealed epochs whose manifest this node lacks and a peer claims.
///
/// The claims of peers that wait for a retry are left out, so that false ones cannot hide the true ones.
pub(super) fn find_offered_manifests(context: &Context) -> RangeSet<u64> {
    let local = &context.local;
    let missing: RangeSet<u64> =
        local.get_inventory().manifest_epochs.gaps(&(0..local.get_epoch_count())).collect();
    if missing.is_empty() {
        return missing;
    }
    let claims = (context.peers.iter().map(|(_, peer)| peer))
        .filter(|peer| !peer.is_suspect() || peer.is_responsive(context.get_time()))
        .map(|peer| &peer.announcement.manifest_epochs);
    claims.flat_map(|claimed| missing.intersection(claimed)).collect()
}

/// The size of a manifest without its signatures.
fn get_manifest_bytes(context: &Context) -> u64 {
    u64::from(context.config.coding.slice_count) * SLICE_HASH_BYTES as u64
}
