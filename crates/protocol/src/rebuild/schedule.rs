//! The scheduling pass of a rebuild: which epochs are open, and how they share memory and the link.

use super::fetch::EpochFetch;
use super::select::{PeerFilter, Trust};
use super::{MAX_OPEN_EPOCHS, Rebuild};
use crate::context::Context;
use crate::job::Job;

/// No epoch is opened while this many are complete and wait for a consumer or the disk. Running further ahead
/// of those would gain no time, and would only touch more memory.
const MAX_WAITING_EPOCHS: usize = 2;
/// Hedging stops when the bytes fetched twice exceed one part in this many verified bytes.
const VERIFIED_BYTES_PER_DUPLICATE_BYTE: u64 = 100;
/// New keys at addresses that have lied get requests while their false bytes stay under one part in this many
/// verified bytes, and otherwise only when the first epoch has no other source.
const VERIFIED_BYTES_PER_LIE_BYTE: u64 = 400;
/// The droplets that may be fetched twice before any are verified.
const INITIAL_DUPLICATE_DROPLETS: u64 = 32;
/// The part of the remaining work's time for which a slow request may be left alone. Other symbols may
/// depend on it, so it must end earlier than they do.
const SLACK_FRACTION: f64 = 0.5;

impl Rebuild {
    /// Works on `epochs`, which are in order of priority, and closes all other decoders.
    pub(crate) fn poll(&mut self, context: &mut Context, epochs: &[u64], is_tick: bool) {
        self.close_unneeded_fetches(context, epochs);
        let allowances = self.divide_memory(context, epochs);
        self.request_droplets(context, &allowances, is_tick);
        self.is_peer_limited = (allowances.last()).is_some_and(|(epoch, allowance_bytes)| {
            self.fetches[epoch].has_capacity(context, *allowance_bytes)
        });
        if is_tick {
            self.handle_slow_requests(context, &allowances);
        }
        self.handle_stalls(context, &allowances, is_tick);
    }

    fn handle_slow_requests(&mut self, context: &mut Context, allowances: &[(u64, u64)]) {
        let Some((first_epoch, _)) = allowances.first() else { return };
        context.peers.expire_records(context.get_time());
        if let Some(get_deadline_s) = self.policy.get_deadline_s {
            return self
                .fetches
                .values_mut()
                .for_each(|fetch| fetch.cancel_expired_requests(context, get_deadline_s));
        }
        self.hedge_requests(context, allowances);
        self.fetches.get_mut(first_epoch).expect("allowances name open fetches").send_exploration(context);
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
            may_open &= used_bytes > 0 || fetch.stall.is_stalled;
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

    /// Fills the link's window from clean peers and, at a tick, the rest of it from suspects.
    fn request_droplets(&mut self, context: &mut Context, allowances: &[(u64, u64)], is_tick: bool) {
        let has_lie_budget = self.repeated_lie_bytes <= context.verified_bytes / VERIFIED_BYTES_PER_LIE_BYTE;
        let suspect_trust = if has_lie_budget { Trust::Any } else { Trust::CleanAddress };
        for trust in std::iter::once(Trust::Clean).chain(is_tick.then_some(suspect_trust)) {
            let mut preceding_bytes = 0;
            for (position, &(epoch, allowance_bytes)) in allowances.iter().enumerate() {
                let fetch = self.fetches.get_mut(&epoch).expect("allowances name open fetches");
                preceding_bytes += fetch.get_unknown_bytes();
                let filter = PeerFilter::with_horizon(context, fetch.symbol_bytes, preceding_bytes, trust);
                if is_tick {
                    if let Some(planner) = self.policy.planner {
                        fetch.update_reservations(context, planner);
                    }
                    fetch.ripple.require_full_scan();
                }
                fetch.request_singletons(context, allowance_bytes, filter);
                if trust == Trust::Clean {
                    fetch.request_needed(context, allowance_bytes);
                    if position == 0 && !fetch.has_active_attempt() {
                        fetch.ripple.require_full_scan();
                        fetch.request_singletons(context, allowance_bytes, PeerFilter::ANY);
                    }
                }
            }
        }
    }

    /// Hedges the requests that would still be open when nothing else is left to request.
    fn hedge_requests(&mut self, context: &mut Context, allowances: &[(u64, u64)]) {
        let count_requestable_bytes = |&(epoch, allowance_bytes): &(u64, u64)| {
            let fetch = &self.fetches[&epoch];
            fetch.get_total_bytes().min(allowance_bytes).saturating_sub(fetch.get_used_bytes())
        };
        let requestable_bytes: u64 = allowances.iter().map(count_requestable_bytes).sum();
        // Open requests block whatever an idle link has left to fetch, so they have no slack.
        let is_link_idle =
            context.requests.link.is_underused(context.get_time()) && context.has_link_capacity(0);
        let remaining_bytes = if is_link_idle { 0 } else { requestable_bytes };
        let slack_s = SLACK_FRACTION * context.requests.link.get_transfer_time_s(remaining_bytes);
        let accrued_bytes = context.verified_bytes / VERIFIED_BYTES_PER_DUPLICATE_BYTE;
        let mut spent_bytes = self.duplicate_bytes;
        for (position, &(epoch, allowance_bytes)) in allowances.iter().enumerate() {
            let fetch = self.fetches.get_mut(&epoch).expect("allowances name open fetches");
            if position == 0 || fetch.get_used_bytes() < allowance_bytes {
                let budget_bytes = accrued_bytes + INITIAL_DUPLICATE_DROPLETS * fetch.symbol_bytes;
                // With nothing else to request, one hedge in each tick displaces no other droplet.
                let min_bytes = if is_link_idle { fetch.symbol_bytes } else { 0 };
                spent_bytes += fetch.hedge_slow_requests(
                    context,
                    slack_s,
                    budget_bytes.saturating_sub(spent_bytes).max(min_bytes),
                );
            }
        }
    }

    fn handle_stalls(&mut self, context: &mut Context, allowances: &[(u64, u64)], is_tick: bool) {
        for &(epoch, allowance_bytes) in allowances {
            let fetch = self.fetches.get_mut(&epoch).expect("allowances name open fetches");
            fetch.drop_outdated_plan(context);
            fetch.stall.is_stalled =
                !fetch.has_active_attempt() && fetch.has_capacity(context, allowance_bytes);
            // The solver's plan yields few symbols until all of it has arrived, so it must fit in memory.
            if allowance_bytes < fetch.get_total_bytes() {
                continue;
            }
            if fetch.stall.is_stalled {
                fetch.start_solver(context);
            } else if is_tick && fetch.has_capacity(context, allowance_bytes) {
                fetch.bypass_late_peers(context);
            }
        }
    }
}
