//! Deleting raw epochs that have a proof, and completing partial ones that have none.

use std::time::Duration;

use crate::history::rebuild::Rebuild;
use crate::history::streams::Streams;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::job::{Job, LocalError};

/// Runs one job at a time, so that no epoch is pruned while it is being completed.
#[derive(Debug, Default)]
pub(crate) struct Pruner {
    is_job_running: bool,
    retry_at: Duration,
}

impl Pruner {
    /// Deletes a reader's bodies of one sealed epoch that no stream needs. They came from peers, which never count on them.
    pub(crate) fn discard_read_epoch(&mut self, node: &NodeState, actions: &mut Actions, streams: &Streams) {
        let local = &node.local;
        let is_needed = |epoch| streams.is_epoch_awaited(local, epoch) || streams.is_epoch_next(local, epoch);
        if !self.is_job_running
            && node.get_time() >= self.retry_at
            && let Some(epoch) = local
                .get_raw_epochs()
                .union(&local.list_lost_epochs())
                .flatten()
                .find(|&epoch| !is_needed(epoch))
        {
            self.is_job_running = true;
            actions.run_job(Job::Discard(epoch));
        }
    }

    /// Consumes the proof, so that it cannot delete bodies that are stored later.
    pub(crate) fn handle_pruned(
        &mut self,
        node: &mut NodeState,
        fetcher: &mut Fetcher,
        epoch: u64,
        result: Result<(), LocalError>,
    ) {
        node.proofs.remove(epoch);
        self.handle_result(node, fetcher, result);
    }

    /// Takes the result of a [`Job::Prune`] or a [`Job::StoreDecodedBodies`].
    pub(crate) fn handle_result(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        result: Result<(), LocalError>,
    ) {
        self.is_job_running = false;
        if let Err(error) = result {
            self.retry_at = fetcher.record_local_error(node, error);
        }
    }

    /// `partial_epoch` is completed from its decoder: a part may be all that damage has left of the only raw copy.
    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        actions: &mut Actions,
        rebuild: &Rebuild,
        streams: &Streams,
        partial_epoch: Option<u64>,
    ) {
        let (now, local) = (node.get_time(), &node.local);
        if self.is_job_running || now < self.retry_at {
            return;
        }
        let is_prunable = |&epoch: &u64| {
            local.get_raw_epochs().contains(&epoch)
                && local.has_slice(epoch)
                && !node.is_kept_in_window(epoch)
                && (rebuild.is_complete(epoch) || !streams.is_epoch_awaited(local, epoch))
        };
        let mut prunable_epochs = node.proofs.iter_epochs().filter(is_prunable);
        let proof = prunable_epochs.find_map(|epoch| node.get_proof(epoch));
        if let Some(job) = proof.map(Job::Prune).or(partial_epoch.map(Job::StoreDecodedBodies)) {
            self.is_job_running = true;
            actions.run_job(job);
        }
    }
}
