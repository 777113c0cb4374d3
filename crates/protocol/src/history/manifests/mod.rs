//! Manifests and the slice join. `journal/provisional-copy.md` describes the design.
//!
//! In a network without manifests nothing here sends a message.

mod attempt;
mod checks;
mod copy;
mod gossip;
mod join;
mod seal_wait;
mod stall;
mod statements;
mod sync;
mod verification;

use cistern_code::Buffer;
use rangemap::RangeSet;

use self::checks::ManifestChecker;
pub(crate) use self::checks::describe_key_alarm;
use self::gossip::SignatureGossip;
pub(crate) use self::join::{ARCHIVE_OUTAGE_TIME, JoinCause, SliceJoin};
pub(crate) use self::statements::{StatementSync, list_unfetched_indices};
pub(crate) use self::sync::expects_manifests;
use self::verification::HistoryVerifier;
use super::slices::SliceKeeper;
use crate::fetch::{PendingRequest, Requester};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::Job;
use crate::wire::manifest_job::{CopyId, ManifestJob, ManifestOutcome};
use crate::wire::manifest_keys::{KeyJob, KeyOutcome};
use crate::wire::message::Request;

/// Routes the events of `Requester::Manifests` and of [`ManifestJob`]s.
#[derive(Debug, Default)]
pub(crate) struct Manifests {
    pub(crate) gossip: SignatureGossip,
    pub(crate) statements: StatementSync,
    pub(crate) checker: ManifestChecker,
    pub(crate) join: SliceJoin,
    pub(crate) verifier: HistoryVerifier,
}

impl Manifests {
    /// The epochs whose slice is not announced: copies under test, and all archived ones until the node has them all. The
    /// archive serves those, and the audits of earlier volunteers would else fill the uplink of each later one.
    pub(crate) fn list_withheld_epochs(&self, node: &NodeState) -> RangeSet<u64> {
        let mut epochs =
            RangeSet::from_iter(self.checker.list_tested_epochs().into_iter().map(|epoch| epoch..epoch + 1));
        if self.join.is_copying_archive(node) {
            epochs.extend(node.list_archived_epochs());
        }
        epochs
    }

    pub(crate) fn handle_response(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        self.join.handle_response(node.get_time(), pending.id);
        let source = pending.connection;
        let job = match pending.request {
            Request::Statement(ref request) => {
                let job = KeyJob::StoreStatement { source, request: request.clone(), payload };
                return fetcher.start_verification(actions, pending, Job::Key(job));
            }
            Request::SliceHashes { epoch }
                if !node.local.get_inventory().manifest_epochs.contains(&epoch) =>
            {
                let job = KeyJob::StoreSliceHashes { source, epoch, payload };
                return fetcher.start_verification(actions, pending, Job::Key(job));
            }
            Request::Manifest { epoch }
                if !node.local.get_inventory().get_validator_manifest_epochs().contains(&epoch) =>
            {
                ManifestJob::StoreManifest { source, epoch, payload }
            }
            _ if !self.join.copier.is_needed(&pending.request) => return,
            Request::DropletHashes { epoch, slice } => {
                ManifestJob::OpenCopy { source, copy: CopyId { epoch, slice }, payload }
            }
            Request::Droplet { epoch, droplet } => {
                ManifestJob::CopyDroplet { source, epoch, droplet, payload }
            }
            _ => return,
        };
        fetcher.start_verification(actions, pending, Job::Manifest(job));
    }

    pub(crate) fn handle_outcome(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        slices: &mut SliceKeeper,
        outcome: ManifestOutcome,
    ) {
        let copier = &mut self.join.copier;
        match outcome {
            // The peer may be ahead of this node, or may name a height that will never exist.
            ManifestOutcome::ManifestStored { source, epoch, result: Ok(false) } => {
                discard_response(node, fetcher, source, &Request::Manifest { epoch })
            }
            ManifestOutcome::ManifestStored { source, epoch, result } => {
                let request = Request::Manifest { epoch };
                if fetcher
                    .end_verification(
                        node,
                        peering,
                        actions,
                        (Requester::Manifests, source),
                        &request,
                        result,
                    )
                    .is_some()
                {
                    self.join.record_manifest(node);
                }
            }
            ManifestOutcome::SignatureChecked { source, signature, result } => {
                self.gossip.handle_checked(node, peering, fetcher, actions, source, signature, result)
            }
            ManifestOutcome::SignaturesLoaded(signatures) => {
                self.gossip.send_own_signatures(node, fetcher, actions, signatures)
            }
            ManifestOutcome::CopyOpened { source, copy, result } => {
                copier.handle_opened(node, peering, fetcher, actions, source, copy, result)
            }
            ManifestOutcome::DropletCopied { source, epoch, droplet, result } => {
                copier.handle_copied(node, peering, fetcher, actions, source, epoch, droplet, result)
            }
            ManifestOutcome::SliceSet(result) => {
                let slice = node.slice;
                slices.handle_id_changed(node, peering, fetcher, result);
                self.join.handle_id_changed(node.slice != slice)
            }
            ManifestOutcome::CopyStored { copy, result } => copier.handle_stored(node, fetcher, copy, result),
        }
    }

    pub(crate) fn handle_key_outcome(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        outcome: KeyOutcome,
    ) {
        match outcome {
            // The newest statement is a correct answer to a request for a superseded one.
            KeyOutcome::Stored {
                source,
                request: ref request @ Request::Statement(ref page),
                result: Ok(false),
            } if statements::holds_newer_version(node, page) => {
                fetcher.requests.end_verification(
                    &mut fetcher.peers,
                    (Requester::Statements, source),
                    request,
                );
            }
            KeyOutcome::Stored { source, request, result: Ok(false) } => {
                discard_response(node, fetcher, source, &request)
            }
            KeyOutcome::Stored { source, request, result } => {
                if fetcher
                    .end_verification(
                        node,
                        peering,
                        actions,
                        (get_requester(&request), source),
                        &request,
                        result,
                    )
                    .is_some()
                {
                    self.join.record_manifest(node);
                }
            }
            KeyOutcome::ManifestChecked { epoch, slice, result } => {
                self.checker.handle_checked(node, peering, fetcher, actions, CopyId { epoch, slice }, result)
            }
        }
    }

    /// `is_review_due` is set at each tick, and when the chain or the inventory has changed.
    pub(crate) fn poll(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        slices: &mut SliceKeeper,
        is_review_due: bool,
    ) {
        self.statements.poll(node, fetcher, actions);
        if is_review_due {
            self.gossip.poll(node, fetcher, actions);
            self.join.review(node, peering, fetcher, actions, slices);
        }
        self.join.poll(node, peering, fetcher, actions, slices);
    }
}

fn run_job(actions: &mut Actions, job: ManifestJob) {
    actions.run_job(Job::Manifest(job));
}

/// Ends the verification of a response that is of no use, and no lie.
fn discard_response(node: &NodeState, fetcher: &mut Fetcher, source: ConnectionId, request: &Request) {
    let (now, Fetcher { peers, requests, .. }) = (node.now, fetcher);
    requests.end_verification(peers, (get_requester(request), source), request);
    peers.get_mut(source).into_iter().for_each(|peer| peer.record_failure(now.monotonic));
}

fn get_requester(request: &Request) -> Requester {
    if matches!(request, Request::Statement(_)) { Requester::Statements } else { Requester::Manifests }
}
