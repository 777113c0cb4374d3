//! Closing decoders, and the memory that they hold until the executor has done so.

use std::time::Duration;

use super::Rebuild;
use super::fetch::EpochFetch;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::job::{Job, LocalError};

/// Later epochs may exceed their share by one part in this many of an epoch, since that share rests on estimates.
const TOLERANCE_DIVISOR: u64 = 32;
/// A failed decoder wastes its download, so the delay before the next one doubles up to this limit.
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(150);
/// The limit while a stream other than the output waits. That stream ends after a few further failures.
const MAX_AWAITED_FAILURE_DELAY: Duration = Duration::from_secs(10);
/// How long a complete epoch waits for the partners of a crowd to request its symbols.
const LINGER_TIME: Duration = Duration::from_secs(5);
/// How long it waits after such a request from any peer, and how long requests can keep it in memory.
const REQUEST_LINGER_TIME: Duration = Duration::from_secs(30);
const MAX_LINGER_TIME: Duration = Duration::from_mins(10);

impl Rebuild {
    /// The complete epochs whose symbols other joiners still need, latest first. Those would otherwise wait for the
    /// slowest holders, to get what this node has just discarded.
    pub(crate) fn iter_demanded_epochs(&self, now: Duration) -> impl Iterator<Item = u64> {
        let is_demanded = move |fetch: &&EpochFetch| {
            now < fetch.progress_at + LINGER_TIME && self.holders.crowd.iter_partners().next().is_some()
                || now < fetch.progress_at + MAX_LINGER_TIME
                    && fetch.requested_at.is_some_and(|requested_at| now < requested_at + REQUEST_LINGER_TIME)
        };
        let fetches = self.fetches.values().rev().filter(|fetch| fetch.is_complete() && !fetch.is_on_disk);
        fetches.filter(is_demanded).map(|fetch| fetch.epoch)
    }

    /// Closes the decoders that are not among `epochs` or `lingering_epochs`, that must start again, or that the first
    /// epoch displaces.
    pub(super) fn close_unneeded_fetches(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        epochs: &[u64],
        lingering_epochs: &[u64],
        disk_epoch: Option<u64>,
    ) {
        // The status names the cause for the whole delay.
        self.failure.take_if(|_| node.get_time() >= self.retry_at);
        if let Some(error) = &self.failure {
            fetcher.record_local_error(node, error.clone());
        }
        let overfull = self.fetches.values().filter(|fetch| fetch.has_excess_retained(fetcher));
        for epoch in Vec::from_iter(overfull.map(|fetch| fetch.epoch)) {
            self.restart_fetch(fetcher, actions, epoch);
        }
        self.restarted.retain(|epoch, _| epochs.contains(epoch));
        let displaced_epoch =
            self.find_displaced_epoch(node, epochs).filter(|_| epochs.first() != disk_epoch.as_ref());
        let is_unneeded = |fetch: &&EpochFetch| {
            !epochs.contains(&fetch.epoch) && !lingering_epochs.contains(&fetch.epoch)
                || displaced_epoch == Some(fetch.epoch)
                || disk_epoch == Some(fetch.epoch) && !fetch.is_on_disk
        };
        let unneeded = self.fetches.values().filter(|fetch| fetch.is_open).filter(is_unneeded);
        for epoch in unneeded.map(|fetch| fetch.epoch).collect::<Vec<_>>() {
            self.close_fetch(fetcher, actions, epoch);
        }
    }

    /// Frees the unverified droplets of `epoch`. Peers sent them, so this is no local fault and delays no other epoch.
    pub(super) fn restart_fetch(&mut self, fetcher: &mut Fetcher, actions: &mut Actions, epoch: u64) {
        if let Some(fetch) = self.fetches.get_mut(&epoch) {
            fetch.progress.restart_decoder();
            self.restarted.insert(epoch, std::mem::take(&mut fetch.progress));
            self.close_fetch(fetcher, actions, epoch);
        }
    }

    /// The job waits behind the decoder's other jobs, while other epochs decode on other threads. So its memory
    /// stays committed until [`handle_closed`](Self::handle_closed).
    pub(super) fn close_fetch(&mut self, fetcher: &mut Fetcher, actions: &mut Actions, epoch: u64) {
        let Some(fetch) = self.fetches.remove(&epoch) else { return };
        fetch.cancel_requests(fetcher, actions, |_| true);
        self.closing.push((epoch, fetch.get_resident_bytes()));
        actions.run_job(Job::CloseDecoder(epoch));
    }

    /// Starts the epoch again later. Its peers are not blamed, and it does not count as stalled.
    pub(crate) fn handle_decoder_failure(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        epoch: u64,
        error: LocalError,
    ) {
        let retry_at = fetcher.record_local_error(node, error.clone());
        if self.get_open_fetch(epoch).is_some() {
            self.epoch_failures.push((epoch, error.clone()));
            (self.retry_at, self.failure) = (retry_at + self.failure_delay, Some(error));
            self.failure_delay = (self.failure_delay * 2 + Duration::from_secs(1)).min(MAX_FAILURE_DELAY);
            self.close_fetch(fetcher, actions, epoch);
        }
    }

    /// Shortens the delay after a failed decoder for a stream that waits. The fault may have ended.
    pub(crate) fn limit_retry_delay(&mut self, now: Duration) {
        self.retry_at = self.retry_at.min(now + MAX_AWAITED_FAILURE_DELAY);
    }

    pub(crate) fn handle_closed(&mut self, epoch: u64) {
        self.forwarded.retain(|forwarded| forwarded.0 != epoch);
        if let Some(index) = self.closing.iter().position(|&(closing_epoch, _)| closing_epoch == epoch) {
            self.closing.remove(index);
        }
    }

    /// Returns the last of `epochs` that holds memory, if the first cannot be completed beside the later ones.
    /// That happens when a new stream ranks before epochs that are already fetched.
    fn find_displaced_epoch(&self, node: &NodeState, epochs: &[u64]) -> Option<u64> {
        let (&first_epoch, later_epochs) = epochs.split_first()?;
        let first_bytes = node.local.get_epoch(first_epoch)?.body_bytes;
        let share_bytes = node.config.decode_budget_bytes.saturating_sub(first_bytes);
        let holdings = later_epochs.iter().filter_map(|epoch| {
            let fetch = self.fetches.get(epoch).filter(|fetch| !fetch.is_on_disk)?;
            let held_bytes = fetch.get_total_bytes() - fetch.get_missing_bytes();
            (held_bytes > 0).then_some((*epoch, held_bytes))
        });
        let held_bytes: u64 = holdings.clone().map(|(_, held_bytes)| held_bytes).sum();
        let is_displacing = !self.is_complete(first_epoch)
            && held_bytes.saturating_sub(first_bytes / TOLERANCE_DIVISOR) > share_bytes;
        holdings.filter(|_| is_displacing).map(|(epoch, _)| epoch).next_back()
    }
}
