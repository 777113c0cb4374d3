//! The state that all components share, and the operations that each of them needs.

use std::time::Duration;

use cistern_code::{DropletGraph, DropletId, EpochSummary, SliceId};
use rand_xoshiro::Xoshiro256PlusPlus;
use rangemap::RangeSet;

use super::blame::{self, Blame};
use super::config::Config;
use super::forks;
use super::local::LocalChain;
use super::proofs::Proofs;
use super::repair_lists::RepairLists;
use super::slice_backlog::SliceBacklog;
use crate::fetch::{Engine, Peers, PendingRequest, Requester, Requests};
use crate::peers::Peering;
use crate::saved_rule::SavedProof;
use crate::wire::event::{Action, Actions};
use crate::wire::ids::{ConnectionId, Now};
use crate::wire::job::{Job, JobError, LocalError};
use crate::wire::message::Request;

/// How long a job that failed locally waits before it runs again.
const LOCAL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a local fault stays in the status after its last occurrence.
const LOCAL_ERROR_LIFETIME: Duration = Duration::from_secs(5);

pub(crate) struct Context {
    pub(crate) now: Now,
    pub(crate) config: Config,
    pub(crate) local: LocalChain,
    pub(crate) slice: SliceId,
    /// While `slice` is provisional, the number of ids that the node has drawn.
    pub(crate) slice_draw_count: Option<u32>,
    pub(crate) peering: Peering,
    pub(crate) peers: Peers,
    pub(crate) requests: Requests,
    pub(crate) repair_lists: RepairLists,
    pub(crate) blame: Blame,
    pub(crate) slice_backlog: SliceBacklog,
    pub(crate) proofs: Proofs,
    pub(crate) actions: Actions,
    pub(crate) rng: Xoshiro256PlusPlus,
    pub(crate) verified_bytes: u64,
    /// The droplets that are with the executor and have no outcome yet.
    pub(crate) decoding_count: u64,
    pub(crate) last_local_error: Option<(Duration, LocalError)>,
}

impl Context {
    /// The monotonic time.
    pub(crate) fn get_time(&self) -> Duration {
        self.now.monotonic
    }

    /// Whether the node may still discard its slices. Peers then count it as no holder.
    pub(crate) fn is_provisional(&self) -> bool {
        self.slice_draw_count.is_some()
    }

    /// The size of the node's slices of `epochs`.
    pub(crate) fn count_slice_bytes(&self, epochs: &RangeSet<u64>) -> u64 {
        self.config.get_slice_bytes(self.local.count_body_bytes(epochs))
    }

    /// The proof that `epoch` is saved, unless there is none or it has expired.
    pub(crate) fn get_proof(&self, epoch: u64) -> Option<SavedProof> {
        self.proofs.get(self.get_time(), epoch)
    }

    pub(crate) fn create_graph(&self, summary: &EpochSummary) -> DropletGraph {
        DropletGraph::new(self.config.chain_id, summary.last_block_id, self.config.coding.symbol_count)
    }

    pub(crate) fn get_engine(&mut self) -> Engine<'_> {
        let Self { now, peers, requests, rng, actions, .. } = self;
        Engine { now: now.monotonic, peers, requests, rng, actions }
    }

    /// Returns whether `requester` must state its needs now.
    pub(crate) fn take_poll(&mut self, requester: Requester) -> bool {
        self.requests.polls.take_poll(self.now.monotonic, requester)
    }

    /// Runs `job`, the verifier of the response to `pending`. The need is not requested again before the verdict.
    pub(crate) fn start_verification(&mut self, pending: &PendingRequest, job: Job) {
        if self.requests.start_verification(&mut self.peers, pending) {
            self.actions.run_job(job);
        }
    }

    /// Takes a verdict: credits or bans `source`, or pauses `requester` after a local fault. For a correct response,
    /// returns the job's value and the response's size.
    pub(crate) fn end_verification<T>(
        &mut self,
        (requester, source): (Requester, ConnectionId),
        request: &Request,
        result: Result<T, JobError>,
    ) -> Option<(T, u64)> {
        let byte_count = self.requests.end_verification(&mut self.peers, (requester, source), request);
        let result = result.map_err(|error| self.handle_job_error(source, error));
        let value = result.map_err(|retry_at| self.requests.polls.pause_polls(requester, retry_at)).ok()?;
        self.requests.finish_need(requester, request, &mut self.actions);
        self.credit_peer(source, byte_count);
        Some((value, byte_count))
    }

    /// Records a fault of this host, and polls `requester` again only after a delay.
    pub(crate) fn pause_requester(&mut self, requester: Requester, error: LocalError) {
        let retry_at = self.record_local_error(error);
        self.requests.polls.pause_polls(requester, retry_at);
    }

    pub(crate) fn credit_peer(&mut self, connection: ConnectionId, byte_count: u64) {
        self.verified_bytes += byte_count;
        if let Some(peer) = self.peers.get_mut(connection) {
            peer.record_verified_response();
            self.peering.note_useful(connection);
        }
    }

    /// Bans the sender of a response that is provably false. Nothing else earns a ban.
    pub(crate) fn ban_sender(&mut self, connection: ConnectionId, reason: String) {
        if !forks::defer_ban(self, connection, &reason)
            && let Some(info) = self.peers.find_sender(connection)
        {
            self.peering.ban_peer(self.now, info, reason, &mut self.actions);
        }
    }

    pub(crate) fn blame_droplet_sender(&mut self, connection: ConnectionId, epoch: u64, droplet: DropletId) {
        let DropletId { slice, slot } = droplet;
        let reason = format!("sent a false droplet (epoch {epoch}, slice {slice}, slot {slot})");
        blame::blame_false_droplet(self, (connection, epoch), Some(droplet), reason);
    }

    /// Records a fault of this host, and returns when to try again.
    pub(crate) fn record_local_error(&mut self, error: LocalError) -> Duration {
        if self.get_local_error(self.get_time()) != Some(&error) {
            tracing::error!(%error, "local fault; retrying");
        }
        self.last_local_error = Some((self.get_time(), error));
        self.get_time() + LOCAL_RETRY_DELAY
    }

    pub(crate) fn get_local_error(&self, now: Duration) -> Option<&LocalError> {
        let (occurred_at, error) = self.last_local_error.as_ref()?;
        (now < *occurred_at + LOCAL_ERROR_LIFETIME).then_some(error)
    }

    /// Acts on a response that was not stored, and returns when to request its data again.
    pub(crate) fn handle_job_error(&mut self, source: ConnectionId, error: JobError) -> Duration {
        match error {
            JobError::Lie(reason) | JobError::UncertifiedConflict { reason, .. } => {
                self.ban_sender(source, reason)
            }
            JobError::Conflict(reason) => self.actions.push(Action::Halt(reason)),
            JobError::ClearedConflict { .. } => {}
            JobError::Mismatch { copy, slot } => blame::record_mismatch(self, source, copy, slot),
            JobError::Local(error) => return self.record_local_error(error),
        }
        self.get_time()
    }
}
