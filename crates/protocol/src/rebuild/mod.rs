//! Rebuilding sealed epochs from droplets, several at once within one memory budget.

mod fetch;
mod ripple;
mod select;
mod stall;

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::{Buffer, DecodeEvent, DropletId, SolveResult};

use self::fetch::{EpochFetch, Source};
use self::select::{PeerFilter, Trust};
use crate::context::Context;
use crate::ids::ConnectionId;
use crate::job::{Job, LocalError};
use crate::message::Request;
use crate::saving::has_enough_holders;
use crate::transfer::PendingRequest;

/// The most decoders that are open at once, which bounds the time of a scheduling pass.
pub(crate) const MAX_OPEN_EPOCHS: usize = 16;
/// No epoch is opened while this many are complete and wait for a consumer or the disk. Running further ahead
/// of those would gain no time, and would only touch more memory.
const MAX_WAITING_EPOCHS: usize = 2;
/// Hedging stops when the bytes fetched twice exceed one part in this many verified bytes.
const VERIFIED_BYTES_PER_DUPLICATE_BYTE: u64 = 100;
/// New keys at addresses that have lied get requests while their false bytes stay under one part in this many
/// verified bytes, and otherwise only when the first epoch has no other source.
const VERIFIED_BYTES_PER_LIE_BYTE: u64 = 400;
/// The droplets that may be fetched twice before any are verified.
const INITIAL_DUPLICATE_DROPLETS: u64 = 16;

#[derive(Default)]
pub(crate) struct Rebuild {
    fetches: BTreeMap<u64, EpochFetch>,
    /// The bytes of droplets that arrived after their symbol was known.
    duplicate_bytes: u64,
    /// The bytes of false droplets from addresses that had lied before.
    repeated_lie_bytes: u64,
    retry_at: Duration,
}

impl Rebuild {
    pub(crate) fn is_active(&self) -> bool {
        self.fetches.values().any(|fetch| !fetch.is_complete())
    }

    pub(crate) fn has_fetch(&self, epoch: u64) -> bool {
        self.fetches.contains_key(&epoch)
    }

    pub(crate) fn iter_open_epochs(&self) -> impl Iterator<Item = u64> {
        self.fetches.keys().copied()
    }

    /// Whether every symbol of the epoch is verified and in its decoder.
    pub(crate) fn is_complete(&self, epoch: u64) -> bool {
        self.fetches.get(&epoch).is_some_and(EpochFetch::is_complete)
    }

    pub(crate) fn iter_complete_epochs(&self) -> impl Iterator<Item = u64> {
        self.fetches.values().filter(|fetch| fetch.is_complete()).map(|fetch| fetch.epoch)
    }

    /// For how long a stalled epoch has gained no symbol.
    pub(crate) fn get_stall_time(&self, now: Duration, epoch: u64) -> Option<Duration> {
        let fetch =
            self.fetches.get(&epoch).filter(|fetch| fetch.stall.is_stalled && !fetch.stall.is_busy())?;
        Some(now.saturating_sub(fetch.progress_at))
    }

    pub(crate) fn has_stalled_epoch(&self) -> bool {
        self.fetches.values().any(|fetch| fetch.stall.is_stalled)
    }

    /// The verified bytes that wait in decoders.
    pub(crate) fn get_decoded_bytes(&self) -> u64 {
        self.fetches.values().map(|fetch| fetch.get_total_bytes() - fetch.get_unknown_bytes()).sum()
    }

    /// Applies a peer's announcement or departure.
    pub(crate) fn update_holder(&mut self, context: &Context, connection: ConnectionId) {
        self.fetches.values_mut().for_each(|fetch| fetch.update_holder(context, connection));
    }

    fn find_owner(&mut self, pending: &PendingRequest) -> Option<(&mut EpochFetch, Source)> {
        let Request::Droplet { epoch, droplet } = pending.request else { return None };
        let source = (pending.connection, droplet);
        let fetch = self.fetches.get_mut(&epoch).filter(|fetch| fetch.owns_request(&source, pending.id))?;
        Some((fetch, source))
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        match self.find_owner(pending) {
            Some((fetch, source)) if !fetch.is_complete() => {
                return fetch.start_decode(context, source, payload);
            }
            Some((fetch, source)) => fetch.remove_attempt(&source),
            None => {}
        }
        self.duplicate_bytes += pending.byte_count;
    }

    pub(crate) fn handle_overdue(&mut self, pending: &PendingRequest) {
        if let Some((fetch, source)) = self.find_owner(pending) {
            fetch.mark_overdue(&source);
        }
    }

    /// Ends a request with no data. If `is_unavailable`, that peer is not asked for the droplet again soon.
    pub(crate) fn handle_failure(&mut self, pending: &PendingRequest, is_unavailable: bool) {
        if let Some((fetch, source)) = self.find_owner(pending) {
            fetch.remove_attempt(&source);
            if is_unavailable {
                fetch.excluded.insert(source);
            }
        }
    }

    pub(crate) fn handle_opened(
        &mut self,
        context: &mut Context,
        epoch: u64,
        result: Result<u64, LocalError>,
    ) {
        match (result, self.fetches.get_mut(&epoch)) {
            (Ok(symbol_bytes), Some(fetch)) => (fetch.symbol_bytes, fetch.is_open) = (symbol_bytes, true),
            (Ok(_), None) => {}
            (Err(error), _) => {
                self.fetches.remove(&epoch);
                self.retry_at = context.record_local_error(error);
            }
        }
    }

    pub(crate) fn handle_decoded(
        &mut self,
        context: &mut Context,
        epoch: u64,
        (source, droplet): (ConnectionId, DropletId),
        events: &[DecodeEvent],
    ) {
        context.decoding_count -= 1;
        if let Some(peer) = context.peers.get_mut(source) {
            peer.end_verification();
        }
        if let Some(fetch) = self.get_open_fetch(epoch) {
            fetch.remove_attempt(&(source, droplet));
        }
        self.apply_events(context, epoch, events);
    }

    pub(crate) fn handle_solved(&mut self, context: &mut Context, epoch: u64, result: SolveResult) {
        self.apply_events(context, epoch, &result.events);
        if let Some(fetch) = self.get_open_fetch(epoch) {
            fetch.stall.handle_solved(context.get_time(), !result.events.is_empty(), result.needed);
        }
    }

    /// The fetch that decoder outcomes belong to. Those that precede `DecoderOpened` are from an earlier
    /// decoder of the epoch, since a fetch is not closed before it is open.
    fn get_open_fetch(&mut self, epoch: u64) -> Option<&mut EpochFetch> {
        self.fetches.get_mut(&epoch).filter(|fetch| fetch.is_open)
    }

    fn apply_events(&mut self, context: &mut Context, epoch: u64, events: &[DecodeEvent]) {
        for event in events {
            if let DecodeEvent::Rejected { droplet: DropletId { slice, slot }, source } = *event {
                let reason = format!("sent a false droplet (epoch {epoch}, slice {slice}, slot {slot})");
                if context.peers.get(ConnectionId(source)).is_some_and(|peer| peer.count_address_lies() > 0) {
                    self.repeated_lie_bytes += self.fetches.get(&epoch).map_or(0, |fetch| fetch.symbol_bytes);
                }
                context.ban_sender(ConnectionId(source), reason);
            }
        }
        let Some(fetch) = self.get_open_fetch(epoch).filter(|fetch| !fetch.is_complete()) else { return };
        let duplicate_bytes: u64 = events.iter().map(|event| fetch.apply_event(context, event)).sum();
        if fetch.is_complete() {
            fetch.stall = Default::default();
            fetch.cancel_requests(context, None);
            if !context.local.is_saved(epoch) && has_enough_holders(context, fetch.verified_holders.values())
            {
                context.actions.run_job(Job::MarkSaved(epoch));
            }
        }
        self.duplicate_bytes += duplicate_bytes;
    }

    /// Works on `epochs`, which are in order of priority, and closes all other decoders.
    pub(crate) fn poll(&mut self, context: &mut Context, epochs: &[u64]) {
        self.fetches.retain(|epoch, fetch| {
            let is_kept = epochs.contains(epoch) || !fetch.is_open;
            if !is_kept {
                fetch.cancel_requests(context, None);
                context.actions.run_job(Job::CloseDecoder(*epoch));
            }
            is_kept
        });
        let allowances = self.divide_memory(context, epochs);
        self.request_droplets(context, &allowances);
        self.hedge_requests(context, &allowances);
        self.handle_stalls(context, &allowances);
    }

    /// Returns the memory that each incomplete epoch may use, and opens the next one if memory is left.
    ///
    /// Each epoch reserves its whole size before a later one gets any, so the first can always finish.
    fn divide_memory(&mut self, context: &mut Context, epochs: &[u64]) -> Vec<(u64, u64)> {
        let mut committed_bytes: u64 = self.fetches.values().map(EpochFetch::get_used_bytes).sum();
        let mut allowances = Vec::new();
        let mut may_open = self.retry_at <= context.get_time() && self.fetches.len() < MAX_OPEN_EPOCHS;
        may_open &= self.iter_complete_epochs().count() < MAX_WAITING_EPOCHS;
        for (position, &epoch) in epochs.iter().enumerate() {
            let free_bytes = context.config.decode_budget_bytes.saturating_sub(committed_bytes);
            let Some(fetch) = self.fetches.get(&epoch) else {
                if position == 0 && self.retry_at <= context.get_time() || may_open && free_bytes > 0 {
                    self.open_fetch(context, epoch);
                }
                may_open = false;
                continue;
            };
            let used_bytes = fetch.get_used_bytes();
            committed_bytes += fetch.get_total_bytes().saturating_sub(used_bytes);
            may_open &= used_bytes > 0 || fetch.stall.is_stalled;
            if fetch.is_open && !fetch.is_complete() {
                allowances.push((epoch, if position == 0 { u64::MAX } else { used_bytes + free_bytes }));
            }
        }
        allowances
    }

    fn open_fetch(&mut self, context: &mut Context, epoch: u64) {
        let Some(&summary) = context.local.get_epoch(epoch) else { return };
        self.fetches.insert(epoch, EpochFetch::new(context, summary));
        let slice = (!context.local.has_slice(epoch)).then_some(context.slice);
        context.actions.run_job(Job::OpenDecoder { epoch, slice });
    }

    /// Fills the link's window from clean peers, and then from suspects.
    fn request_droplets(&mut self, context: &mut Context, allowances: &[(u64, u64)]) {
        let has_lie_budget = self.repeated_lie_bytes <= context.verified_bytes / VERIFIED_BYTES_PER_LIE_BYTE;
        for trust in [Trust::Clean, if has_lie_budget { Trust::Any } else { Trust::CleanAddress }] {
            let mut preceding_bytes = 0;
            for (position, &(epoch, allowance_bytes)) in allowances.iter().enumerate() {
                let fetch = self.fetches.get_mut(&epoch).expect("allowances name open fetches");
                preceding_bytes += fetch.get_unknown_bytes();
                let filter = PeerFilter::with_horizon(context, fetch.symbol_bytes, preceding_bytes, trust);
                fetch.request_singletons(context, allowance_bytes, filter);
                if trust == Trust::Clean {
                    fetch.request_needed(context);
                    if position == 0 && !fetch.has_active_attempt() {
                        fetch.request_singletons(context, allowance_bytes, PeerFilter::ANY);
                    }
                }
            }
        }
    }

    /// Hedges in the first epoch if it has nothing else to request, and in any epoch if the link is idle.
    fn hedge_requests(&mut self, context: &mut Context, allowances: &[(u64, u64)]) {
        let earned_bytes = context.verified_bytes / VERIFIED_BYTES_PER_DUPLICATE_BYTE;
        let mut spent_bytes = self.duplicate_bytes;
        for (position, &(epoch, allowance_bytes)) in allowances.iter().enumerate() {
            let fetch = self.fetches.get_mut(&epoch).expect("allowances name open fetches");
            let is_blocking = position == 0 && fetch.get_used_bytes() >= fetch.get_total_bytes();
            if is_blocking || fetch.has_capacity(context, allowance_bytes) {
                let budget_bytes = earned_bytes + INITIAL_DUPLICATE_DROPLETS * fetch.symbol_bytes;
                spent_bytes +=
                    fetch.hedge_lagging_requests(context, budget_bytes.saturating_sub(spent_bytes));
            }
        }
    }

    fn handle_stalls(&mut self, context: &mut Context, allowances: &[(u64, u64)]) {
        for &(epoch, allowance_bytes) in allowances {
            let fetch = self.fetches.get_mut(&epoch).expect("allowances name open fetches");
            fetch.stall.is_stalled =
                !fetch.has_active_attempt() && fetch.has_capacity(context, allowance_bytes);
            // The solver may retain up to twice the epoch, so a later epoch waits until that much is free.
            if fetch.stall.is_stalled && allowance_bytes / 2 >= fetch.get_total_bytes() {
                fetch.start_solver(context);
            }
        }
    }
}
