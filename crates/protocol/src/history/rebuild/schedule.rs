//! The scheduling pass of a rebuild: which epochs are open, and how they share memory and the link.

use super::fetch::{EpochFetch, Role, Stage};
use super::{MAX_OPEN_EPOCHS, Rebuild};
use crate::fetch::{LAG_MARGIN_S, Lateness};
use crate::history::streams::Streams;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::job::Job;

/// No lookahead is opened while this many are complete and wait for a consumer or the disk. Running further ahead
/// of those would gain no time, and would only touch more memory.
const MAX_WAITING_EPOCHS: usize = 2;
/// An epoch is due when its missing bytes, and those of earlier epochs, have arrived at the current rate. A new
/// request must end within this fraction of that time, plus the latency of a fast peer.
const DEADLINE_FRACTION: f64 = 0.5;
/// A request is replaced if it ends after a multiple of that time plus a fraction of the slack, which is the time for
/// the bytes of later epochs that fit in memory, plus the latency of a fast peer.
const LATE_DEADLINE_FACTOR: f64 = 2.0;
const LATE_SLACK_FRACTION: f64 = 0.6;
/// Most estimates may date from an overload that has ended, so that latency is at most this many of the best peer's.
const BEST_PEER_LATENCIES: f64 = 2.0;
/// While joiners fill the servers, every duplicate delays one of them. A further multiple of the time then applies, up
/// to a number of typical latencies, so that only an epoch's last few requests are replaced early.
const LOADED_DEADLINE_FACTOR: f64 = 8.0;
const LOADED_HEDGE_LATENCIES: f64 = 1.5;
/// A replaced response may still arrive. On a full link that makes others late, so a request is replaced only if such
/// responses take at most this share of its remaining time.
const MAX_REPLACED_LINK_SHARE: f64 = 0.02;
/// An epoch is stalled if no droplet is expected within this time beyond the typical latency.
const MAX_WAIT_S: f64 = 3.0;

impl Rebuild {
    /// Works on `epochs`, which are in order of priority, and closes all other decoders but those of
    /// `lingering_epochs`. `disk_epoch` is the one of `epochs` that has no memory.
    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        epochs: &[u64],
        lingering_epochs: &[u64],
        disk_epoch: Option<u64>,
        streams: &Streams,
        is_tick: bool,
    ) {
        let free_joiners = Vec::from_iter(self.free_joiners.drain(..));
        self.close_unneeded_fetches(node, fetcher, actions, epochs, lingering_epochs, disk_epoch);
        let active_epochs = self.divide_memory(node, fetcher, actions, epochs, disk_epoch, streams);
        let Some(first_epoch) = active_epochs.first() else { return };
        if is_tick {
            self.holders.droplet_bytes = self.fetches[first_epoch].symbol_bytes;
            self.holders.crowd.update_division(node, fetcher, &self.fetches[first_epoch]);
            self.holders.rank_peers(node, fetcher);
        }
        let fast_s = fetcher.peers.fast.get_latency_s(self.holders.droplet_bytes);
        let hedge_s =
            if is_tick { estimate_hedge_time_s(node, fetcher, self.holders.droplet_bytes) } else { 0.0 };
        let typical_s = fetcher.peers.typical.get_latency_s(self.holders.droplet_bytes);
        let max_loaded_s =
            if is_tick && fetcher.peers.are_loaded() { LOADED_HEDGE_LATENCIES * typical_s } else { 0.0 };
        let (mut missing_bytes, mut are_earlier_stalled) = (0, true);
        let mut later_bytes: u64 =
            active_epochs.iter().map(|epoch| self.fetches[epoch].count_requestable_bytes()).sum();
        let is_endgame = later_bytes == 0 && !self.holders.crowd.is_divided();
        for epoch in &active_epochs {
            let fetch = self.fetches.get_mut(epoch).expect("active epochs are open");
            later_bytes -= fetch.count_requestable_bytes();
            fetch.add_raw_symbols(node, actions);
            if is_tick {
                missing_bytes += fetch.get_missing_bytes();
                fetch.update_ties(fetcher, is_endgame);
                fetch.review_pool(node, fetcher, actions, self.holders.crowd.is_divided());
            }
            if fetch.pool.is_active() && is_tick {
                fetch.review_pooled_plan(node, fetcher, actions, &self.holders);
                fetch.is_idle = false;
                fetch.update_stall(node, fetcher, are_earlier_stalled);
                are_earlier_stalled &= fetch.is_stalled;
            } else if fetch.pool.is_active() {
                fetch.request_pooled_droplets(node, fetcher, actions, &self.holders, &free_joiners);
            } else if is_tick {
                let due_s = fetcher.requests.estimate_transfer_time_s(missing_bytes);
                let slack_s = fetcher.requests.estimate_transfer_time_s(later_bytes);
                let attainable_s = fetcher.requests.estimate_attainable_time_s(missing_bytes);
                let late_s = LATE_DEADLINE_FACTOR * attainable_s
                    + LATE_SLACK_FRACTION * slack_s
                    + hedge_s
                    + fetcher.requests.link_state.estimate_starvation_s();
                let late_s =
                    (late_s + max_loaded_s.min(LOADED_DEADLINE_FACTOR * attainable_s) + LAG_MARGIN_S)
                        .max(fetch.estimate_replaced_time_s(fetcher) / MAX_REPLACED_LINK_SHARE);
                fetch.compare_methods(node, fetcher);
                fetch.review_plan(
                    node,
                    fetcher,
                    actions,
                    &self.holders,
                    DEADLINE_FRACTION * due_s + fast_s,
                    late_s,
                );
                fetch.is_idle = fetch.has_capacity(node, fetcher)
                    && !self.holders.crowd.is_divided()
                    // A starved node has not yet read the responses that prove the holders of later epochs.
                    && (are_earlier_stalled || !fetcher.requests.link_state.is_starved())
                    && !fetch.selection.has_candidate
                    && !fetch.has_live_attempt(node, fetcher);
                // Until the earlier epochs stall, a later one may wait for holders that work on those.
                fetch.update_stall(node, fetcher, are_earlier_stalled && !self.holders.crowd.is_divided());
                are_earlier_stalled &= fetch.is_stalled;
            } else {
                if !fetch.selection.is_plan_current && fetch.has_ties() {
                    fetch.rebuild_tied_plan(fetcher, actions);
                }
                fetch.request_symbols(node, fetcher, actions, &self.holders, &free_joiners);
                fetch.request_droplets(node, fetcher, actions, &self.holders);
            }
            fetch.advance_solver(node, fetcher, actions);
            self.is_peer_limited = fetch.has_capacity(node, fetcher);
        }
    }

    /// Returns the incomplete epochs, sets the memory that each may use, and opens the next one if memory is left.
    ///
    /// Each epoch reserves its whole size before a later one gets any, so the first can always finish once
    /// the closed decoders are freed.
    fn divide_memory(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        actions: &mut Actions,
        epochs: &[u64],
        disk_epoch: Option<u64>,
        streams: &Streams,
    ) -> Vec<u64> {
        let mut committed_bytes: u64 = self.fetches.values().map(EpochFetch::get_resident_bytes).sum();
        committed_bytes += node.slice_backlog.count_bytes();
        committed_bytes += self.closing.iter().map(|(_, byte_count)| byte_count).sum::<u64>();
        let mut active_epochs = Vec::new();
        let is_store_ready = self.retry_at <= node.get_time() && !node.slice_backlog.is_full(&node.config);
        let mut may_open =
            self.iter_complete_epochs().filter(|epoch| epochs.contains(epoch)).count() < MAX_WAITING_EPOCHS;
        for (position, &epoch) in epochs.iter().enumerate() {
            let free_bytes = node.config.decode_budget_bytes.saturating_sub(committed_bytes);
            let is_unlimited = position == 0 && self.closing.is_empty();
            let Some(fetch) = self.fetches.get_mut(&epoch) else {
                // Raw bodies become symbols as soon as the decoder opens.
                let has_bodies = node.local.get_raw_epochs().contains(&epoch);
                let initial_bytes =
                    node.local.get_epoch(epoch).filter(|_| has_bodies).map_or(0, |epoch| epoch.body_bytes);
                // The complete epochs may wait for another consumer, which need never read them.
                let is_due = may_open || streams.is_epoch_next(&node.local, epoch);
                let is_on_disk = disk_epoch == Some(epoch);
                let has_capacity =
                    self.fetches.len() < MAX_OPEN_EPOCHS && (is_on_disk || free_bytes > initial_bytes);
                if is_store_ready && (is_unlimited || is_due && has_capacity) {
                    self.open_fetch(node, fetcher, actions, epoch, is_on_disk);
                }
                may_open = false;
                continue;
            };
            let used_bytes = fetch.get_used_bytes();
            if !fetch.is_on_disk {
                committed_bytes += fetch.get_total_bytes().saturating_sub(used_bytes);
            }
            may_open &= used_bytes > 0 || fetch.is_stalled;
            if fetch.is_open && !fetch.is_complete() {
                fetch.allowance_bytes =
                    if is_unlimited || fetch.is_on_disk { u64::MAX } else { used_bytes + free_bytes };
                active_epochs.push(epoch);
            }
        }
        active_epochs
    }

    /// Whether `epoch` is being decoded on disk because others have its memory.
    pub(crate) fn is_on_disk(&self, epoch: u64) -> bool {
        self.fetches.get(&epoch).is_some_and(|fetch| fetch.is_on_disk)
    }

    fn open_fetch(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        actions: &mut Actions,
        epoch: u64,
        is_on_disk: bool,
    ) {
        let Some(&summary) = node.local.get_epoch(epoch) else { return };
        let fetch = EpochFetch { is_on_disk, ..EpochFetch::new(node, fetcher, summary) };
        let slice = fetch.encoded_slice;
        let job = if is_on_disk {
            Job::OpenDiskDecoder { epoch, slice }
        } else {
            Job::OpenDecoder { epoch, slice }
        };
        actions.run_job(job);
        self.fetches.insert(epoch, fetch);
    }
}

/// The remaining time below which no request is replaced.
fn estimate_hedge_time_s(node: &NodeState, fetcher: &Fetcher, droplet_bytes: u64) -> f64 {
    let reliable = fetcher.peers.iter().filter(|(_, peer)| peer.is_reliable(node.get_time()));
    let bounds_s = reliable.map(|(_, peer)| BEST_PEER_LATENCIES * peer.speed.get_latency_s(droplet_bytes));
    bounds_s.fold(fetcher.peers.fast.get_latency_s(droplet_bytes), f64::min)
}

impl EpochFetch {
    /// The bytes that memory allows and that are not requested yet.
    fn count_requestable_bytes(&self) -> u64 {
        self.get_total_bytes().min(self.allowance_bytes).saturating_sub(self.get_used_bytes())
    }

    fn estimate_replaced_time_s(&self, fetcher: &Fetcher) -> f64 {
        fetcher.requests.estimate_link_time_s(self.attempts.values().filter_map(|attempt| {
            match (attempt.role, attempt.stage) {
                (Role::Replaceable, Stage::Requested(id)) => Some(id),
                _ => None,
            }
        }))
    }

    /// Whether a droplet is with the decoder, or is expected to arrive.
    fn has_live_attempt(&self, node: &NodeState, fetcher: &Fetcher) -> bool {
        let max_remaining_s = MAX_WAIT_S + fetcher.peers.typical.get_latency_s(self.symbol_bytes);
        self.attempts.values().any(|attempt| match attempt.stage {
            Stage::Requested(id) => fetcher.requests.get(id).is_some_and(|pending| {
                pending.lateness != Lateness::Overdue
                    && pending.estimate_remaining_s(node.get_time()) < max_remaining_s
            }),
            stage => stage == Stage::Decoding,
        })
    }
}
