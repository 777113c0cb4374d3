//! Manifests and the slice join. `docs/slice-join.md` describes the design.
//!
//! In a network without manifests nothing here sends a message.

mod copy;
mod gossip;
mod join;
mod sync;

use cistern_code::Buffer;

use self::gossip::SignatureGossip;
pub use self::join::MAX_SLICE_REDRAW_COUNT;
pub(crate) use self::join::SliceJoin;
use self::sync::ManifestSync;
use super::slices::SliceKeeper;
use crate::fetch::PendingRequest;
use crate::state::context::Context;
use crate::wire::ids::ConnectionId;
use crate::wire::job::Job;
use crate::wire::manifest_job::{ManifestJob, ManifestOutcome, ManifestSignature};
use crate::wire::message::Request;

/// Routes the events of `Requester::Manifests` and of [`ManifestJob`]s.
#[derive(Debug, Default)]
pub(crate) struct Manifests {
    gossip: SignatureGossip,
    sync: ManifestSync,
    pub(crate) join: SliceJoin,
}

impl Manifests {
    pub(crate) fn handle_announcement(&mut self, context: &Context, connection: ConnectionId) {
        self.join.handle_announcement(context);
        if context.peers.get(connection).is_some_and(|peer| !peer.announcement.manifest_epochs.is_empty()) {
            self.sync.request_poll();
        }
    }

    pub(crate) fn handle_signature(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        signature: ManifestSignature,
    ) {
        self.gossip.handle_signature(context, source, signature);
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        let source = pending.connection;
        let job = match pending.request {
            Request::Manifest { epoch } => self.sync.handle_response(context, source, epoch, payload),
            _ => self.join.copier.handle_response(pending, payload),
        };
        if let Some(job) = job {
            context.peers.get_mut(source).into_iter().for_each(|peer| peer.start_verification());
            run_job(context, job);
        }
    }

    /// Schedules a poll, since a request has failed.
    pub(crate) fn request_poll(&mut self) {
        self.sync.request_poll();
        self.join.copier.request_poll();
    }

    pub(crate) fn handle_outcome(&mut self, context: &mut Context, outcome: ManifestOutcome) {
        if let ManifestOutcome::ManifestStored { source, .. }
        | ManifestOutcome::CopyOpened { source, .. }
        | ManifestOutcome::DropletCopied { source, .. } = outcome
            && let Some(peer) = context.peers.get_mut(source)
        {
            peer.end_verification();
        }
        let copier = &mut self.join.copier;
        match outcome {
            ManifestOutcome::ManifestStored { source, epoch, result } => {
                if result == Ok(true) {
                    self.join.record_manifest(context);
                }
                self.sync.handle_stored(context, source, epoch, result);
            }
            ManifestOutcome::SignatureChecked { source, signature, result } => {
                self.gossip.handle_checked(context, source, signature, result)
            }
            ManifestOutcome::SignaturesLoaded(signatures) => {
                self.gossip.send_own_signatures(context, signatures)
            }
            ManifestOutcome::CopyOpened { source, copy, result } => {
                copier.handle_opened(context, source, copy, result)
            }
            ManifestOutcome::DropletCopied { source, epoch, droplet, result } => {
                copier.handle_copied(context, source, epoch, droplet, result)
            }
            ManifestOutcome::CopyStored { copy, result } => copier.handle_stored(context, copy, result),
        }
    }

    /// `is_review_due` is set at each tick, and when the chain or the inventory has changed.
    pub(crate) fn poll(&mut self, context: &mut Context, slices: &mut SliceKeeper, is_review_due: bool) {
        self.sync.poll(context, is_review_due);
        if is_review_due {
            self.gossip.poll(context);
            self.join.review(context, slices);
        }
        self.join.poll(context, slices);
    }
}

fn run_job(context: &mut Context, job: ManifestJob) {
    context.actions.run_job(Job::Manifest(job));
}
