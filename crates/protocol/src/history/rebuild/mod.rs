//! Rebuilding sealed epochs from droplets, several at once within one memory budget.

mod closing;
mod crowd;
mod elimination;
mod endgame;
mod fetch;
mod holders;
mod offers;
mod plan;
mod pool;
mod progress;
mod raw_symbols;
mod schedule;
mod select;
mod sharing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cistern_code::statement::Refutation;
use cistern_code::{Buffer, DecodeEvent, DropletId, SliceId, SolveResult};
use indexmap::IndexSet;
use rangemap::RangeSet;

use self::fetch::{EpochFetch, Source};
use self::holders::Holders;
use self::progress::ProgressWatch;
use crate::fetch::PendingRequest;
pub(crate) use crate::memory::MAX_OPEN_EPOCHS;
use crate::memory::get_max_unverified_count;
use crate::peers::Peering;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::holders::{record_rebuild, record_rebuild_deliveries};
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::{LocalError, OpenedDecoder};
use crate::wire::message::Request;

/// A change to raw bodies may discard one downloaded droplet for this many symbols.
const DISCARDED_SYMBOL_DIVISOR: usize = 16;

#[derive(Default)]
pub(crate) struct Rebuild {
    /// Whether the last pass left room in the link's window, the decoders' queue and memory.
    pub(crate) is_peer_limited: bool,
    /// The epochs whose decoders have failed, until the streams take them.
    pub(crate) epoch_failures: Vec<(u64, LocalError)>,
    /// The bytes of all symbols that combinations of droplets have resolved. No peer is credited with those.
    pub(crate) eliminated_bytes: u64,
    fetches: BTreeMap<u64, EpochFetch>,
    /// The epochs whose decoders the executor has yet to close, with the memory of each.
    closing: Vec<(u64, u64)>,
    /// The progress of the epochs whose decoders start again because of unverified droplets.
    restarted: BTreeMap<u64, ProgressWatch>,
    retry_at: Duration,
    /// Why a decoder failed, until `retry_at`.
    failure: Option<LocalError>,
    /// The extra delay after the next failure of a decoder.
    failure_delay: Duration,
    next_offer_at: Duration,
    next_answer_at: Duration,
    /// The sender and the epoch of the last offer with far fewer symbols than this node has.
    lagging_joiner: Option<(ConnectionId, u64)>,
    holders: Holders,
    /// The joiners that have sent an offer or a symbol since the last pass.
    free_joiners: IndexSet<ConnectionId>,
    /// The droplets that partners have forwarded to each epoch's decoder, until that is closed. Only a manifest vouches
    /// for them, so their senders are never banned for what the headers reject.
    forwarded: BTreeSet<(u64, Source)>,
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

    /// The epochs that are complete here, partly raw, and not proven saved.
    pub(crate) fn iter_unproven_partial_epochs(&self, node: &NodeState) -> impl Iterator<Item = u64> {
        (node.local.iter_partial_raw_epochs())
            .filter(|&epoch| self.is_complete(epoch) && node.get_proof(epoch).is_none())
            .filter(|_| node.local.role != Role::Reader)
    }

    /// Whether every symbol of the epoch is verified and in its decoder.
    pub(crate) fn is_complete(&self, epoch: u64) -> bool {
        self.fetches.get(&epoch).is_some_and(EpochFetch::is_complete)
    }

    /// The slice that the epoch's decoder encodes as the symbols pass.
    pub(crate) fn get_encoded_slice(&self, epoch: u64) -> Option<SliceId> {
        self.fetches.get(&epoch)?.encoded_slice
    }

    pub(crate) fn iter_complete_epochs(&self) -> impl Iterator<Item = u64> {
        self.fetches.values().filter(|fetch| fetch.is_complete()).map(|fetch| fetch.epoch)
    }

    /// For how long a stalled epoch has gained no symbol.
    pub(crate) fn get_stall_time(&self, now: Duration, epoch: u64) -> Option<Duration> {
        let Some(fetch) = self.fetches.get(&epoch).filter(|fetch| fetch.is_open) else {
            return self.restarted.get(&epoch)?.get_stall_time(now);
        };
        let idle_time = fetch.is_idle.then(|| now.saturating_sub(fetch.progress_at));
        idle_time.filter(|_| !fetch.elimination.is_busy()).max(fetch.progress.get_stall_time(now))
    }

    pub(crate) fn has_stalled_epoch(&self) -> bool {
        self.fetches.values().any(|fetch| fetch.is_stalled)
    }

    /// The verified bytes that wait in the decoders of `epochs`.
    pub(crate) fn count_decoded_bytes(&self, epochs: &RangeSet<u64>) -> u64 {
        let fetches = self.fetches.values().filter(|fetch| epochs.contains(&fetch.epoch));
        fetches.map(|fetch| fetch.get_total_bytes() - fetch.get_unknown_bytes()).sum()
    }

    pub(crate) fn iter_epochs(&self) -> impl Iterator<Item = u64> {
        self.fetches.keys().copied()
    }

    /// The droplets that have arrived and cannot be verified yet, up to the bytes that their epochs lack.
    pub(crate) fn count_retained_bytes(&self) -> u64 {
        self.fetches.values().map(|fetch| fetch.get_retained_bytes().min(fetch.get_unknown_bytes())).sum()
    }

    /// Whether the decoder of `epoch` is complete, or has downloaded so much that a change to raw bodies must not close it.
    pub(crate) fn is_worth_keeping(&self, epoch: u64) -> bool {
        self.fetches.get(&epoch).is_some_and(|fetch| {
            let droplet_count = fetch.verified_sources.len() + fetch.retained_count;
            fetch.is_complete() || droplet_count > usize::from(fetch.symbol_count) / DISCARDED_SYMBOL_DIVISOR
        })
    }

    pub(crate) fn is_mostly_decoded(&self, epoch: u64) -> bool {
        self.fetches.get(&epoch).is_some_and(|fetch| 2 * fetch.get_unknown_bytes() < fetch.get_total_bytes())
    }

    /// Applies a peer's announcement or departure.
    pub(crate) fn update_holder(&mut self, fetcher: &Fetcher, connection: ConnectionId) {
        self.fetches.values_mut().for_each(|fetch| fetch.update_holder(fetcher, connection));
    }

    fn find_owner(&mut self, pending: &PendingRequest) -> Option<(&mut EpochFetch, Source)> {
        let (Request::Droplet { epoch, droplet } | Request::ProvenDroplet { epoch, droplet, .. }) =
            pending.request
        else {
            return None;
        };
        let source = (pending.connection, droplet);
        let fetch = self.fetches.get_mut(&epoch).filter(|fetch| fetch.owns_request(&source, pending.id))?;
        Some((fetch, source))
    }

    pub(crate) fn handle_response(
        &mut self,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        match self.find_owner(pending) {
            Some((fetch, source)) if !fetch.is_complete() => {
                fetch.start_decode(fetcher, actions, source, payload);
                if let Request::ProvenDroplet { epoch, is_forwarded: true, .. } = pending.request {
                    self.forwarded.insert((epoch, source));
                }
            }
            Some((fetch, source)) => fetch.fail_attempt(&source),
            None => {}
        }
    }

    /// Ends a request with no data. If `is_unavailable`, that peer is not asked for the droplet again soon.
    pub(crate) fn handle_failure(&mut self, pending: &PendingRequest, is_unavailable: bool) {
        if let Some((fetch, source)) = self.find_owner(pending) {
            fetch.fail_attempt(&source);
            match pending.request {
                Request::ProvenDroplet { .. } if is_unavailable => fetch.pool.exclude_peer(source.0),
                _ if is_unavailable => _ = fetch.refused.insert(source),
                _ => {}
            }
        }
    }

    pub(crate) fn handle_opened(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        epoch: u64,
        result: Result<OpenedDecoder, LocalError>,
    ) {
        match (result, self.fetches.get_mut(&epoch)) {
            (Ok(decoder), Some(fetch)) => {
                (fetch.symbol_bytes, fetch.is_open) = (decoder.symbol_bytes, true);
                fetch.progress = self.restarted.remove(&epoch).unwrap_or_default();
                decoder.known_symbols.into_iter().for_each(|symbol| fetch.plan.mark_verified(symbol));
            }
            (Ok(_), None) => {}
            (Err(error), _) => {
                self.fetches.remove(&epoch);
                self.epoch_failures.push((epoch, error.clone()));
                self.retry_at = fetcher.record_local_error(node, error);
            }
        }
    }

    pub(crate) fn handle_decoded(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        epoch: u64,
        (source, droplet): (ConnectionId, DropletId),
        events: &[DecodeEvent],
    ) {
        fetcher.decoding_count -= 1;
        if let Some(peer) = fetcher.peers.get_mut(source) {
            peer.end_verification();
        }
        if let Some(fetch) = self.get_open_fetch(epoch).filter(|fetch| fetch.is_complete()) {
            fetch.fail_attempt(&(source, droplet));
        }
        self.fetches.values_mut().for_each(|fetch| fetch.note_free_holder(source));
        let is_forwarded = self.forwarded.contains(&(epoch, (source, droplet)));
        if droplet.get_symbol().is_some() || is_forwarded {
            self.free_joiners.insert(source);
        }
        if is_forwarded && matches!(events, [DecodeEvent::Retained { .. }, ..]) {
            self.holders.crowd.record_symbol(node.get_time(), source, true);
        }
        self.apply_events(node, peering, fetcher, actions, epoch, events);
    }

    pub(crate) fn handle_solved(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        epoch: u64,
        result: Result<SolveResult, LocalError>,
    ) {
        let result = match result {
            Ok(result) => result,
            Err(error) => return self.handle_decoder_failure(node, fetcher, actions, epoch, error),
        };
        self.get_open_fetch(epoch).into_iter().for_each(|fetch| fetch.progress.record_solver_run());
        self.apply_events(node, peering, fetcher, actions, epoch, &result.events);
        let Some(fetch) = self.get_open_fetch(epoch) else { return };
        if !fetch.is_complete()
            && (!result.needed.is_empty() || fetch.progress.is_expired)
            && fetch.retained_count + result.needed.len() > get_max_unverified_count(fetch.symbol_count)
        {
            return self.restart_fetch(fetcher, actions, epoch);
        }
        if result.events.is_empty() && result.needed.is_empty() {
            fetch.progress.record_exhausted_search();
        }
        fetch.elimination.handle_solved(node.get_time(), !result.events.is_empty(), result.needed);
    }

    /// The fetch that decoder outcomes belong to. Those that precede `DecoderOpened` are from an earlier
    /// decoder of the epoch, since a fetch is not closed before it is open.
    fn get_open_fetch(&mut self, epoch: u64) -> Option<&mut EpochFetch> {
        self.fetches.get_mut(&epoch).filter(|fetch| fetch.is_open)
    }

    /// Counts a false droplet of `epoch` if the address of `source` has lied before.
    fn record_lie_bytes(&self, fetcher: &mut Fetcher, epoch: u64, source: ConnectionId) {
        fetcher
            .peers
            .record_false_response(source, self.fetches.get(&epoch).map_or(0, |fetch| fetch.symbol_bytes));
    }

    fn apply_events(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        epoch: u64,
        events: &[DecodeEvent],
    ) {
        for event in events {
            if let DecodeEvent::Resolved { origin: Some((droplet, source)), .. } = *event {
                let source = ConnectionId(source);
                let is_shared =
                    droplet.get_symbol().is_some() || self.forwarded.contains(&(epoch, (source, droplet)));
                self.holders.crowd.record_symbol(node.get_time(), source, is_shared);
            }
            if let DecodeEvent::Rejected { droplet, source } = *event {
                if self.forwarded.contains(&(epoch, (ConnectionId(source), droplet))) {
                    fetcher.blame.suspected_slice = Some(Refutation { epoch, slice: droplet.slice });
                    continue;
                }
                self.record_lie_bytes(fetcher, epoch, ConnectionId(source));
                fetcher.blame_droplet_sender(node, peering, actions, ConnectionId(source), epoch, droplet);
            }
        }
        let Some(fetch) = self.get_open_fetch(epoch).filter(|fetch| !fetch.is_complete()) else { return };
        let previous_count = fetch.verified_sources.len();
        let is_eliminated = |event: &&DecodeEvent| {
            matches!(event, DecodeEvent::Resolved { origin: None, .. }) && !fetch.raw_symbols.is_applying
        };
        let eliminated_bytes = fetch.symbol_bytes * events.iter().filter(is_eliminated).count() as u64;
        events.iter().for_each(|event| fetch.apply_event(node, peering, fetcher, event));
        record_rebuild_deliveries(node, fetcher, epoch, &fetch.verified_sources[previous_count..]);
        if fetch.is_complete() {
            (fetch.is_stalled, fetch.is_idle) = (false, false);
            fetch.cancel_requests(fetcher, actions, |_| true);
            record_rebuild(node, peering, fetcher, actions, epoch, &fetch.verified_sources);
            self.failure_delay = Duration::ZERO;
        }
        self.eliminated_bytes += eliminated_bytes;
    }
}
