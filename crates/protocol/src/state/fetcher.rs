//! The connected peers, the requests that they owe, and the verdicts on their responses.

use std::time::Duration;

use cistern_code::DropletId;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::blame::{self, Blame};
use super::config::Config;
use super::forks;
use super::node::NodeState;
use super::repair_lists::RepairLists;
use super::rotation::HolderRotation;
use crate::fetch::{Engine, Peers, PendingRequest, Requester, Requests};
use crate::peers::Peering;
use crate::wire::event::{Action, Actions};
use crate::wire::ids::ConnectionId;
use crate::wire::job::{Job, JobError, LocalError};
use crate::wire::message::Request;

/// How long a job that failed locally waits before it runs again.
const LOCAL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a local fault stays in the status after its last occurrence.
const LOCAL_ERROR_LIFETIME: Duration = Duration::from_secs(5);

pub(crate) struct Fetcher {
    pub(crate) peers: Peers,
    pub(crate) requests: Requests,
    pub(crate) repair_lists: RepairLists,
    pub(crate) blame: Blame,
    pub(crate) rng: Xoshiro256PlusPlus,
    /// The droplets that are with the executor and have no outcome yet.
    pub(crate) decoding_count: u64,
    pub(crate) rotation: HolderRotation,
    pub(crate) last_local_error: Option<(Duration, LocalError)>,
}

impl Fetcher {
    pub(crate) fn new(now: Duration, config: &Config, rng: Xoshiro256PlusPlus) -> Self {
        let symbol_bytes = config.coding.epoch_bytes.div_ceil(config.coding.symbol_count.into());
        Self {
            peers: Peers::default(),
            requests: Requests::new(now, symbol_bytes, config.payload_limits),
            repair_lists: RepairLists::default(),
            blame: Blame::default(),
            rng,
            decoding_count: 0,
            rotation: HolderRotation::default(),
            last_local_error: None,
        }
    }

    pub(crate) fn get_engine<'a>(&'a mut self, node: &NodeState, actions: &'a mut Actions) -> Engine<'a> {
        let Self { peers, requests, rng, .. } = self;
        Engine { now: node.get_time(), peers, requests, rng, actions }
    }

    /// Returns whether `requester` must state its needs now.
    pub(crate) fn take_poll(&mut self, node: &NodeState, requester: Requester) -> bool {
        self.requests.polls.take_poll(node.now.monotonic, requester)
    }

    /// Runs `job`, the verifier of the response to `pending`. The need is not requested again before the verdict.
    pub(crate) fn start_verification(&mut self, actions: &mut Actions, pending: &PendingRequest, job: Job) {
        if self.requests.start_verification(&mut self.peers, pending) {
            actions.run_job(job);
        }
    }

    /// Takes a verdict: credits or bans `source`, or pauses `requester` after a local fault. For a correct response,
    /// returns the job's value and the response's size.
    pub(crate) fn end_verification<T>(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        actions: &mut Actions,
        (requester, source): (Requester, ConnectionId),
        request: &Request,
        result: Result<T, JobError>,
    ) -> Option<(T, u64)> {
        let byte_count = self.requests.end_verification(&mut self.peers, (requester, source), request);
        if matches!(result, Err(JobError::Lie(_))) {
            self.peers.record_false_response(source, byte_count);
        }
        let result = result.map_err(|error| self.handle_job_error(node, peering, actions, source, error));
        let value = result.map_err(|retry_at| self.requests.polls.pause_polls(requester, retry_at)).ok()?;
        self.requests.finish_need(requester, request, actions);
        self.credit_peer(peering, source, byte_count);
        Some((value, byte_count))
    }

    /// Records a fault of this host, and polls `requester` again only after a delay.
    pub(crate) fn pause_requester(&mut self, node: &NodeState, requester: Requester, error: LocalError) {
        let retry_at = self.record_local_error(node, error);
        self.requests.polls.pause_polls(requester, retry_at);
    }

    pub(crate) fn credit_peer(&mut self, peering: &mut Peering, connection: ConnectionId, byte_count: u64) {
        self.peers.verified_bytes += byte_count;
        if let Some(peer) = self.peers.get_mut(connection) {
            peer.record_verified_response();
            peer.supplied_bytes += byte_count;
            peering.note_useful(connection);
        }
    }

    /// Bans the sender of a response that is provably false. Nothing else earns a ban.
    pub(crate) fn ban_sender(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        actions: &mut Actions,
        connection: ConnectionId,
        reason: String,
    ) {
        if !forks::defer_ban(node, peering, self, actions, connection, &reason)
            && let Some(info) = self.peers.find_sender(connection)
        {
            peering.ban_peer(node.now, info, reason, actions);
        }
    }

    pub(crate) fn blame_droplet_sender(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        actions: &mut Actions,
        connection: ConnectionId,
        epoch: u64,
        droplet: DropletId,
    ) {
        let DropletId { slice, slot } = droplet;
        let reason = format!("sent a false droplet (epoch {epoch}, slice {slice}, slot {slot})");
        blame::blame_false_droplet(node, peering, self, actions, (connection, epoch), Some(droplet), reason);
    }

    /// Records a fault of this host, and returns when to try again.
    pub(crate) fn record_local_error(&mut self, node: &NodeState, error: LocalError) -> Duration {
        if self.get_local_error(node.get_time()) != Some(&error) {
            tracing::error!(%error, "local fault; retrying");
        }
        self.last_local_error = Some((node.get_time(), error));
        node.get_time() + LOCAL_RETRY_DELAY
    }

    pub(crate) fn get_local_error(&self, now: Duration) -> Option<&LocalError> {
        let (occurred_at, error) = self.last_local_error.as_ref()?;
        (now < *occurred_at + LOCAL_ERROR_LIFETIME).then_some(error)
    }

    /// Acts on a response that was not stored, and returns when to request its data again.
    pub(crate) fn handle_job_error(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        actions: &mut Actions,
        source: ConnectionId,
        error: JobError,
    ) -> Duration {
        match error {
            // The search for the fork requests headers of the other branch.
            JobError::UncertifiedConflict { .. }
                if self.peers.get(source).is_some_and(|peer| peer.is_conflicting()) => {}
            JobError::Lie(reason) | JobError::UncertifiedConflict { reason, .. } => {
                self.ban_sender(node, peering, actions, source, reason)
            }
            JobError::Conflict(reason) => actions.push(Action::Halt(reason)),
            JobError::ClearedConflict { .. } => {}
            JobError::Mismatch { copy, slot } => {
                blame::record_mismatch(node, peering, self, actions, source, copy, slot)
            }
            JobError::Local(error) => return self.record_local_error(node, error),
        }
        node.get_time()
    }
}
