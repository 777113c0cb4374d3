//! The scheduling pass of a rebuild: which epochs are open, and how they share memory and the link.

use super::fetch::{EpochFetch, Role, Stage};
use super::select::Limits;
use super::{MAX_OPEN_EPOCHS, Rebuild};
use crate::fetch::{LAG_MARGIN_S, Lateness};
use crate::state::context::Context;
use crate::wire::job::Job;

/// No epoch is opened while this many are complete and wait for a consumer or the disk. Running further ahead
/// of those would gain no time, and would only touch more memory.
const MAX_WAITING_EPOCHS: usize = 2;
/// New keys at addresses that have lied get requests while their false bytes stay under one part in this many
/// verified bytes, and otherwise only when the first epoch has no other source.
const VERIFIED_BYTES_PER_LIE_BYTE: u64 = 400;
/// An epoch is due when its missing bytes, and those of earlier epochs, have arrived at the current rate. A new
/// request must end within this fraction of that time.
const DEADLINE_FRACTION: f64 = 0.7;
/// A request is replaced if it ends after a multiple of that time plus a fraction of the slack, which is the time for
/// the bytes of later epochs that fit in memory, and after the latency of a fast peer.
const LATE_DEADLINE_FACTOR: f64 = 2.0;
const LATE_SLACK_FRACTION: f64 = 0.6;
const MIN_LATE_LATENCIES: f64 = 1.0;
/// A replaced response may still arrive. On a full link that makes others late, so a request is replaced only if such
/// responses take at most this share of its remaining time.
const MAX_REPLACED_LINK_SHARE: f64 = 0.02;
/// An epoch is stalled if no droplet is expected within this time beyond the typical latency.
const MAX_WAIT_S: f64 = 3.0;

impl Rebuild {
    /// Works on `epochs`, which are in order of priority, and closes all other decoders.
    pub(crate) fn poll(&mut self, context: &mut Context, epochs: &[u64], is_tick: bool) {
        self.close_unneeded_fetches(context, epochs);
        let allowances = self.divide_memory(context, epochs);
        let (mut missing_bytes, mut later_bytes) = (0, self.count_requestable_bytes(&allowances));
        if is_tick && !allowances.is_empty() {
            self.are_servers_loaded = context.peers.are_loaded();
        }
        let is_sharing = self.are_servers_loaded && context.get_time() < self.sharing_until;
        // Where joiners fill the servers, requests are spread over the open epochs. A symbol requested from a storing
        // node cannot come from a joiner, so requests that crowd into one epoch leave little to share.
        let open_count: usize =
            allowances.iter().map(|(epoch, _)| self.fetches[epoch].count_open_attempts()).sum();
        let limits = Limits {
            allowance_bytes: 0,
            max_open_count: if is_sharing { 1 + open_count / (allowances.len() + 1) } else { usize::MAX },
            may_ask_lying_addresses: self.repeated_lie_bytes
                <= context.verified_bytes / VERIFIED_BYTES_PER_LIE_BYTE,
        };
        for &(epoch, allowance_bytes) in &allowances {
            let limits = Limits { allowance_bytes, ..limits };
            later_bytes -= self.count_requestable_bytes(&[(epoch, allowance_bytes)]);
            let fetch = self.fetches.get_mut(&epoch).expect("allowances name open fetches");
            if is_tick {
                missing_bytes += fetch.get_missing_bytes();
                let due_s = context.requests.estimate_transfer_time_s(missing_bytes);
                let slack_s = context.requests.estimate_transfer_time_s(later_bytes);
                let fast_s = context.peers.fast.get_latency_s(fetch.symbol_bytes);
                let late_s = (LATE_DEADLINE_FACTOR * due_s + LATE_SLACK_FRACTION * slack_s)
                    .max(fetch.estimate_replaced_time_s(context) / MAX_REPLACED_LINK_SHARE)
                    .max(MIN_LATE_LATENCIES * fast_s + LAG_MARGIN_S);
                fetch.compare_methods(context);
                fetch.review_plan(context, limits, DEADLINE_FRACTION * due_s, late_s);
                fetch.is_stalled = fetch.has_capacity(context, allowance_bytes)
                    && !fetch.selection.has_candidate
                    && !fetch.has_live_attempt(context);
            } else {
                fetch.request_droplets(context, limits);
            }
        }
        for &(epoch, allowance_bytes) in &allowances {
            let fetch = self.fetches.get_mut(&epoch).expect("allowances name open fetches");
            fetch.request_droplets(context, Limits { allowance_bytes, max_open_count: usize::MAX, ..limits });
            fetch.advance_solver(context, allowance_bytes);
            self.is_peer_limited = fetch.has_capacity(context, allowance_bytes);
        }
    }

    /// The bytes that memory allows and that are not requested yet.
    fn count_requestable_bytes(&self, allowances: &[(u64, u64)]) -> u64 {
        let count_bytes = |&(epoch, allowance_bytes): &(u64, u64)| {
            let fetch = &self.fetches[&epoch];
            fetch.get_total_bytes().min(allowance_bytes).saturating_sub(fetch.get_used_bytes())
        };
        allowances.iter().map(count_bytes).sum()
    }

    /// Returns the memory that each incomplete epoch may use, and opens the next one if memory is left.
    ///
    /// Each epoch reserves its whole size before a later one gets any, so the first can always finish once
    /// the closed decoders are freed.
    fn divide_memory(&mut self, context: &mut Context, epochs: &[u64]) -> Vec<(u64, u64)> {
        let mut committed_bytes: u64 = self.fetches.values().map(EpochFetch::get_used_bytes).sum();
        committed_bytes += context.slice_backlog.count_bytes();
        committed_bytes += self.closing.iter().map(|(_, byte_count)| byte_count).sum::<u64>();
        let mut allowances = Vec::new();
        let is_store_ready =
            self.retry_at <= context.get_time() && !context.slice_backlog.is_full(&context.config);
        let mut may_open = is_store_ready && self.fetches.len() < MAX_OPEN_EPOCHS;
        may_open &= self.iter_complete_epochs().count() < MAX_WAITING_EPOCHS;
        for (position, &epoch) in epochs.iter().enumerate() {
            let free_bytes = context.config.decode_budget_bytes.saturating_sub(committed_bytes);
            let is_unlimited = position == 0 && self.closing.is_empty();
            let Some(fetch) = self.fetches.get(&epoch) else {
                // Raw bodies become symbols as soon as the decoder opens.
                let has_bodies = context.local.get_raw_epochs().contains(&epoch);
                let initial_bytes =
                    context.local.get_epoch(epoch).filter(|_| has_bodies).map_or(0, |epoch| epoch.body_bytes);
                if is_unlimited && is_store_ready || may_open && free_bytes > initial_bytes {
                    self.open_fetch(context, epoch);
                }
                may_open = false;
                continue;
            };
            let used_bytes = fetch.get_used_bytes();
            committed_bytes += fetch.get_total_bytes().saturating_sub(used_bytes);
            may_open &= used_bytes > 0 || fetch.is_stalled;
            if fetch.is_open && !fetch.is_complete() {
                allowances.push((epoch, if is_unlimited { u64::MAX } else { used_bytes + free_bytes }));
            }
        }
        allowances
    }

    fn open_fetch(&mut self, context: &mut Context, epoch: u64) {
        let Some(&summary) = context.local.get_epoch(epoch) else { return };
        let fetch = EpochFetch::new(context, summary);
        context.actions.run_job(Job::OpenDecoder {
            epoch,
            slice: fetch.encoded_slice,
            uses_raw_bodies: true,
        });
        self.fetches.insert(epoch, fetch);
    }
}

impl EpochFetch {
    fn estimate_replaced_time_s(&self, context: &Context) -> f64 {
        context.requests.estimate_link_time_s(self.attempts.values().filter_map(|attempt| {
            match (attempt.role, attempt.stage) {
                (Role::Replaceable, Stage::Requested(id)) => Some(id),
                _ => None,
            }
        }))
    }

    /// Whether a droplet is with the decoder, or is expected to arrive.
    fn has_live_attempt(&self, context: &Context) -> bool {
        let max_remaining_s = MAX_WAIT_S + context.peers.typical.get_latency_s(self.symbol_bytes);
        self.attempts.values().any(|attempt| match attempt.stage {
            Stage::Requested(id) => context.requests.get(id).is_some_and(|pending| {
                pending.lateness != Lateness::Overdue
                    && pending.estimate_remaining_s(context.get_time()) < max_remaining_s
            }),
            stage => stage == Stage::Decoding,
        })
    }
}
