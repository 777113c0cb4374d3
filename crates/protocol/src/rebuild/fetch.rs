//! The state of one epoch that is being rebuilt from droplets.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::{
    Buffer, DecodeEvent, DropletId, EpochSummary, SLICE_DROPLET_COUNT, SPARSE_SLOT_COUNT, SliceId,
    SymbolIndex,
};
use rand::RngExt;
use rustc_hash::FxHashSet;

use super::exploration::Explorer;
use super::policy::Reservations;
use super::ripple::Ripple;
use super::stall::Stall;
use crate::context::Context;
use crate::ids::{ConnectionId, RequestId};
use crate::job::Job;
use crate::message::Request;
use crate::transfer::Requester;

/// The most unverified droplets of former peers that a decoder keeps, as a multiple of the symbol count.
const MAX_DEPARTED_RETAINED_FACTOR: usize = 2;

/// One droplet from one peer.
pub(super) type Source = (ConnectionId, DropletId);

/// A droplet between its request and its decoding.
#[derive(Debug)]
pub(super) struct Attempt {
    /// The request; `None` once the response is with the decoder.
    pub(super) request: Option<RequestId>,
    /// The symbol that the droplet resolves; `None` if the solver asked for it.
    pub(super) symbol: Option<SymbolIndex>,
    pub(super) is_overdue: bool,
}

pub(super) struct EpochFetch {
    pub(super) epoch: u64,
    /// An estimate until `is_open`.
    pub(super) symbol_bytes: u64,
    pub(super) symbol_count: u16,
    /// Whether the executor has created the decoder.
    pub(super) is_open: bool,
    /// The slice that the decoder encodes as the symbols pass.
    pub(super) encoded_slice: Option<SliceId>,
    pub(super) ripple: Ripple,
    /// The slice that each connected holder offers.
    pub(super) holders: BTreeMap<ConnectionId, SliceId>,
    /// The repair droplets that connected holders offer, for those that have any.
    pub(super) repair_offers: BTreeMap<ConnectionId, Vec<DropletId>>,
    /// Some of the symbols that each other joiner offers.
    pub(super) symbol_offers: BTreeMap<ConnectionId, Vec<DropletId>>,
    /// Droplets that their holder refused as unavailable, or that the decoder already has.
    pub(super) excluded: FxHashSet<Source>,
    pub(super) attempts: BTreeMap<Source, Attempt>,
    /// For each symbol, the attempts that resolve it and are not overdue.
    pub(super) claim_counts: Vec<u8>,
    /// Droplets that the decoder keeps until they can be verified.
    pub(super) retained: FxHashSet<Source>,
    /// The droplets that were verified.
    pub(super) verified_sources: Vec<Source>,
    pub(super) stall: Stall,
    pub(super) explorer: Explorer,
    pub(super) reservations: Reservations,
    /// When a symbol was last verified.
    pub(super) progress_at: Duration,
}

impl EpochFetch {
    pub(super) fn new(context: &mut Context, summary: EpochSummary) -> Self {
        let symbol_count = context.config.coding.symbol_count;
        let graph = context.create_graph(&summary);
        let mut fetch = Self {
            epoch: summary.index,
            symbol_bytes: summary.body_bytes.div_ceil(symbol_count.into()),
            symbol_count,
            is_open: false,
            encoded_slice: (!context.local.has_slice(summary.index)).then_some(context.slice),
            ripple: Ripple::new(graph, symbol_count, context.rng.random()),
            holders: BTreeMap::new(),
            repair_offers: BTreeMap::new(),
            symbol_offers: BTreeMap::new(),
            excluded: FxHashSet::default(),
            attempts: BTreeMap::new(),
            claim_counts: vec![0; symbol_count.into()],
            retained: FxHashSet::default(),
            verified_sources: Vec::new(),
            stall: Stall::default(),
            explorer: Explorer::default(),
            reservations: Reservations::default(),
            progress_at: context.get_time(),
        };
        context.peers.iter().for_each(|(connection, _)| fetch.update_holder(context, connection));
        fetch
    }

    pub(super) fn is_complete(&self) -> bool {
        self.ripple.get_unknown_count() == 0
    }

    /// The memory that the epoch takes when it is complete.
    pub(super) fn get_total_bytes(&self) -> u64 {
        self.symbol_bytes * u64::from(self.symbol_count)
    }

    pub(super) fn get_unknown_bytes(&self) -> u64 {
        self.symbol_bytes * self.ripple.get_unknown_count() as u64
    }

    /// The memory that symbols and droplets take now, those requested included.
    pub(super) fn get_used_bytes(&self) -> u64 {
        let droplet_bytes = self.symbol_bytes * (self.attempts.len() + self.retained.len()) as u64;
        self.get_total_bytes() - self.get_unknown_bytes() + droplet_bytes
    }

    /// Whether the decoder must start again. It frees a droplet only by verifying it, so a succession of liars
    /// would grow that of a stalled epoch without limit.
    pub(super) fn has_excess_retained(&self, context: &Context) -> bool {
        let max_count = MAX_DEPARTED_RETAINED_FACTOR * usize::from(self.symbol_count);
        let departed =
            self.retained.iter().filter(|(connection, _)| context.peers.get(*connection).is_none());
        self.retained.len() > max_count && departed.count() > max_count
    }

    pub(super) fn has_active_attempt(&self) -> bool {
        self.attempts.values().any(|attempt| !attempt.is_overdue)
    }

    /// Applies a peer's announcement or departure.
    pub(super) fn update_holder(&mut self, context: &Context, connection: ConnectionId) {
        self.update_repair_offers(context, connection);
        if context.peers.get(connection).is_none() {
            self.remove_symbol_offer(connection);
        }
        let slice = (context.peers.get(connection))
            .filter(|peer| peer.has_slice(self.epoch))
            .map(|peer| peer.announcement.slice);
        if self.is_complete() || self.holders.get(&connection).copied() == slice {
            return;
        }
        // Dense droplets have half of all symbols as neighbors, so only the solver uses them.
        if let Some(slice) = self.holders.remove(&connection) {
            (0..SPARSE_SLOT_COUNT)
                .for_each(|slot| self.ripple.remove_offer(DropletId { slice, slot }, connection));
            (0..SLICE_DROPLET_COUNT)
                .for_each(|slot| _ = self.excluded.remove(&(connection, DropletId { slice, slot })));
        }
        if let Some(slice) = slice {
            self.holders.insert(connection, slice);
            (0..SPARSE_SLOT_COUNT)
                .for_each(|slot| self.ripple.add_offer(DropletId { slice, slot }, connection));
            self.stall.note_new_holder(context.get_time());
        }
    }

    /// Includes a peer's droplets in the next scan, since its window has room again.
    pub(super) fn note_free_holder(&mut self, connection: ConnectionId) {
        if let Some(&slice) = self.holders.get(&connection) {
            (0..SPARSE_SLOT_COUNT).for_each(|slot| self.ripple.note_free_droplet(DropletId { slice, slot }));
        }
        let offers = [&self.repair_offers, &self.symbol_offers].map(|offers| offers.get(&connection));
        offers.into_iter().flatten().flatten().for_each(|&droplet| self.ripple.note_free_droplet(droplet));
    }

    fn update_repair_offers(&mut self, context: &Context, connection: ConnectionId) {
        let droplets = context.repair_lists.get_droplets(self.epoch, connection);
        if self.repair_offers.get(&connection).map_or(&[][..], Vec::as_slice) == droplets {
            return;
        }
        for droplet in self.repair_offers.remove(&connection).unwrap_or_default() {
            self.ripple.remove_offer(droplet, connection);
        }
        if !droplets.is_empty() {
            droplets.iter().for_each(|&droplet| self.ripple.add_offer(droplet, connection));
            self.repair_offers.insert(connection, droplets.to_vec());
            self.stall.note_new_holder(context.get_time());
        }
    }

    /// Whether `source` is neither in flight nor excluded.
    pub(super) fn is_requestable(&self, source: &Source) -> bool {
        !self.attempts.contains_key(source)
            && !self.excluded.contains(source)
            && !self.retained.contains(source)
    }

    pub(super) fn send_request(
        &mut self,
        context: &mut Context,
        source: Source,
        symbol: Option<SymbolIndex>,
    ) {
        let (connection, droplet) = source;
        let request = Request::Droplet { epoch: self.epoch, droplet };
        let id = context.send_request(connection, Requester::Rebuild, request, self.symbol_bytes);
        self.attempts.insert(source, Attempt { request: Some(id), symbol, is_overdue: false });
        if let Some(symbol) = symbol {
            self.claim_counts[usize::from(symbol)] += 1;
        }
    }

    /// Whether `id` is this fetch's request for `source`, and not one of an earlier fetch of the epoch.
    pub(super) fn owns_request(&self, source: &Source, id: RequestId) -> bool {
        self.attempts.get(source).is_some_and(|attempt| attempt.request == Some(id))
    }

    pub(super) fn mark_overdue(&mut self, source: &Source) {
        if let Some(attempt) = self.attempts.get_mut(source)
            && !std::mem::replace(&mut attempt.is_overdue, true)
            && let Some(symbol) = attempt.symbol
        {
            self.claim_counts[usize::from(symbol)] -= 1;
        }
    }

    pub(super) fn remove_attempt(&mut self, source: &Source) {
        self.mark_overdue(source);
        self.attempts.remove(source);
    }

    pub(super) fn start_decode(&mut self, context: &mut Context, source: Source, payload: Buffer) {
        let (connection, droplet) = source;
        if let Some(attempt) = self.attempts.get_mut(&source) {
            attempt.request = None;
        }
        if let Some(peer) = context.peers.get_mut(connection) {
            peer.start_verification();
        }
        context.decoding_count += 1;
        context.actions.run_job(Job::Decode { epoch: self.epoch, droplet, source: connection, payload });
    }

    /// Applies one event of the decoder, and returns the bytes that it shows to have been fetched twice.
    pub(super) fn apply_event(&mut self, context: &mut Context, event: &DecodeEvent) -> u64 {
        match *event {
            DecodeEvent::Resolved { symbol, origin } => {
                self.ripple.mark_known(symbol);
                self.progress_at = context.get_time();
                self.cancel_requests(context, Some(symbol));
                if let Some((droplet, source)) = origin {
                    self.explorer.handle_resolved((ConnectionId(source), droplet));
                    self.credit_source(context, (ConnectionId(source), droplet), self.symbol_bytes);
                }
            }
            DecodeEvent::Redundant { droplet, source } => {
                self.credit_source(context, (ConnectionId(source), droplet), 0);
                return self.symbol_bytes;
            }
            DecodeEvent::Rejected { droplet, source } => {
                _ = self.retained.remove(&(ConnectionId(source), droplet))
            }
            DecodeEvent::Retained { droplet, source } => {
                _ = self.retained.insert((ConnectionId(source), droplet))
            }
        }
        0
    }

    fn credit_source(&mut self, context: &mut Context, source: Source, byte_count: u64) {
        self.retained.remove(&source);
        context.credit_peer(source.0, byte_count);
        self.verified_sources.push(source);
    }

    /// Cancels the requests for one symbol, or all requests.
    pub(super) fn cancel_requests(&self, context: &mut Context, symbol: Option<SymbolIndex>) {
        if symbol.is_some_and(|symbol| self.claim_counts[usize::from(symbol)] == 0) {
            return;
        }
        let attempts = self.attempts.values().filter(|attempt| symbol.is_none() || attempt.symbol == symbol);
        for id in attempts.filter_map(|attempt| attempt.request) {
            context.requests.cancel(id, &mut context.actions);
        }
    }
}
