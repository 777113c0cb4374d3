//! The state that all components share, and the operations that each of them needs.

use std::time::Duration;

use cistern_code::{DropletGraph, DropletId, EpochSummary, SliceId};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::config::Config;
use super::local::LocalChain;
use super::proofs::Proofs;
use super::repair_lists::RepairLists;
use super::slice_backlog::SliceBacklog;
use crate::fetch::{Peer, Peers, Requester, Requests};
use crate::peers::Peering;
use crate::saved_rule::SavedProof;
use crate::wire::event::{Action, Actions};
use crate::wire::ids::{ConnectionId, Now, RequestId};
use crate::wire::job::{JobError, LocalError};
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
    pub(crate) peering: Peering,
    pub(crate) peers: Peers,
    pub(crate) requests: Requests,
    pub(crate) repair_lists: RepairLists,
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

    /// The proof that `epoch` is saved, unless there is none or it has expired.
    pub(crate) fn get_proof(&self, epoch: u64) -> Option<SavedProof> {
        self.proofs.get(self.get_time(), epoch)
    }

    pub(crate) fn create_graph(&self, summary: &EpochSummary) -> DropletGraph {
        DropletGraph::new(self.config.chain_id, summary.last_block_id, self.config.coding.symbol_count)
    }

    pub(crate) fn send_request(
        &mut self,
        connection: ConnectionId,
        requester: Requester,
        request: Request,
        byte_count: u64,
    ) -> RequestId {
        self.requests.send_request(
            self.now.monotonic,
            &mut self.peers,
            (connection, requester),
            request,
            byte_count,
            &mut self.actions,
        )
    }

    /// Sends `request` to its best holder, unless it is under way or no holder can take it. A consumer calls this
    /// at each poll until it has the data.
    pub(crate) fn request_data(&mut self, requester: Requester, request: Request, byte_count: u64) {
        if self.requests.has_capacity()
            && self.requests.iter_claims().all(|claim| claim.request != request)
            && let Some(connection) =
                self.select_peer(byte_count, |peer| peer.announcement.offers_response(&request).then_some(0))
        {
            self.send_request(connection, requester, request, byte_count);
        }
    }

    /// See [`Peers::select_source`].
    pub(crate) fn select_peer(
        &mut self,
        request_bytes: u64,
        get_rank: impl Fn(&Peer) -> Option<u64>,
    ) -> Option<ConnectionId> {
        self.peers.select_source(self.now.monotonic, &mut self.rng, request_bytes, get_rank)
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
        if let Some(info) = self.peers.find_sender(connection) {
            self.peering.ban_peer(self.now, info, reason, &mut self.actions);
        }
    }

    pub(crate) fn ban_droplet_sender(&mut self, connection: ConnectionId, epoch: u64, droplet: DropletId) {
        let DropletId { slice, slot } = droplet;
        self.ban_sender(
            connection,
            format!("sent a false droplet (epoch {epoch}, slice {slice}, slot {slot})"),
        );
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
            JobError::Lie(reason) => self.ban_sender(source, reason),
            JobError::Conflict(reason) => self.actions.push(Action::Halt(reason)),
            JobError::Local(error) => return self.record_local_error(error),
        }
        self.get_time()
    }
}
