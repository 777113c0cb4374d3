//! The state of one epoch that is being rebuilt from droplets.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::{
    Buffer, DROPLET_HASHES_BYTES, DecodeEvent, DropletId, DropletIndex, EpochSummary, SliceId, SymbolIndex,
};
use fixedbitset::FixedBitSet;
use rustc_hash::{FxHashMap, FxHashSet};

use super::elimination::Elimination;
use super::offers::{Claim, Offers};
use super::plan::PeelPlan;
use super::pool::Pool;
use super::progress::{ProgressWatch, is_drawn_or_proven};
use super::raw_symbols::RawSymbols;
use super::select::{Selection, SymbolClaim};
use crate::fetch::{Need, Priority, Requester};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::{ConnectionId, RequestId};
use crate::wire::job::Job;
use crate::wire::message::Request;

/// The most unverified droplets of former peers that a decoder keeps, as a multiple of the symbol count.
const MAX_DEPARTED_RETAINED_FACTOR: usize = 2;

/// One droplet from one peer.
pub(super) type Source = (ConnectionId, DropletId);

/// A droplet between its request and its verification.
#[derive(Debug)]
pub(super) struct Attempt {
    pub(super) index: DropletIndex,
    /// The symbol for which it was requested; `None` if it was requested for elimination.
    pub(super) symbol: Option<SymbolIndex>,
    pub(super) stage: Stage,
    pub(super) role: Role,
    pub(super) transfer: Transfer,
    /// Whether it waits in its peer's queue during the [endgame](super::endgame), so that the plan ignores it.
    pub(super) is_tied: bool,
}

impl Attempt {
    pub(super) fn is_in_plan(&self) -> bool {
        self.role == Role::Member && !self.is_tied
    }

    pub(super) fn cancel_unstarted(&self, fetcher: &mut Fetcher, actions: &mut Actions) {
        if let Stage::Requested(id) = self.stage
            && fetcher.requests.get(id).is_some_and(|pending| !pending.has_started())
        {
            fetcher.requests.cancel(id, actions);
        }
    }
}

/// The form in which a droplet is requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Transfer {
    Plain,
    /// From its holder, with the proof for the manifest.
    Proven,
    /// The same from another joiner.
    Forwarded,
}

/// From the most advanced to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// The decoder keeps it until at most one of its neighbors is unknown.
    Retained,
    Decoding,
    Requested(RequestId),
}

/// How the plan treats an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// Later requests may depend on it.
    Member,
    /// Its peer has proven nothing. Nothing depends on it, but its symbol is not requested again.
    Tentative,
    /// It is late, or its peer has lied. Any faster droplet replaces it.
    Replaceable,
}

pub(super) struct EpochFetch {
    pub(super) epoch: u64,
    /// An estimate until `is_open`.
    pub(super) symbol_bytes: u64,
    pub(super) symbol_count: u16,
    /// Whether the executor has created the decoder.
    pub(super) is_open: bool,
    /// Whether it was opened by [`Job::OpenDiskDecoder`].
    pub(super) is_on_disk: bool,
    /// The slice that the decoder encodes as the symbols pass.
    pub(super) encoded_slice: Option<SliceId>,
    pub(super) plan: PeelPlan,
    pub(super) offers: Offers,
    pub(super) pool: Pool,
    pub(super) raw_symbols: RawSymbols,
    /// The symbols that each other joiner claims to have verified.
    pub(super) symbol_offers: BTreeMap<ConnectionId, FixedBitSet>,
    /// The memory that the epoch may use.
    pub(super) allowance_bytes: u64,
    pub(super) attempts: FxHashMap<Source, Attempt>,
    /// The number of each peer's attempts that are retained.
    pub(super) retained_counts: FxHashMap<ConnectionId, u32>,
    /// The sum of those.
    pub(super) retained_count: usize,
    /// Droplets that their holder refused as unavailable.
    pub(super) refused: FxHashSet<Source>,
    /// The droplets that were verified.
    pub(super) verified_sources: Vec<Source>,
    pub(super) selection: Selection,
    pub(super) elimination: Elimination,
    /// Whether the epoch is incomplete, and nothing is under way although the link and memory have room.
    pub(super) is_idle: bool,
    /// Whether it is idle, or has missed the deadline of `progress`.
    pub(super) is_stalled: bool,
    pub(super) progress: ProgressWatch,
    /// When a symbol was last verified.
    pub(super) progress_at: Duration,
    /// When the partners of a crowd were last told of the symbols.
    pub(super) offered_at: Duration,
    /// When a peer last requested a symbol.
    pub(super) requested_at: Option<Duration>,
}

impl EpochFetch {
    pub(super) fn new(node: &NodeState, fetcher: &Fetcher, summary: EpochSummary) -> Self {
        let symbol_count = node.config.coding.symbol_count;
        let mut fetch = Self {
            epoch: summary.index,
            symbol_bytes: summary.body_bytes.div_ceil(symbol_count.into()),
            symbol_count,
            is_open: false,
            is_on_disk: false,
            encoded_slice: (!node.local.has_slice(summary.index)).then_some(node.slice),
            plan: PeelPlan::new(node.create_graph(&summary)),
            offers: Offers::default(),
            pool: Pool::default(),
            raw_symbols: RawSymbols::new(node, summary.index),
            symbol_offers: BTreeMap::new(),
            allowance_bytes: 0,
            attempts: FxHashMap::default(),
            retained_counts: FxHashMap::default(),
            retained_count: 0,
            refused: FxHashSet::default(),
            verified_sources: Vec::new(),
            selection: Selection::default(),
            elimination: Elimination::default(),
            is_idle: false,
            is_stalled: false,
            progress: ProgressWatch::default(),
            progress_at: node.get_time(),
            offered_at: node.get_time(),
            requested_at: None,
        };
        fetcher.peers.iter().for_each(|(connection, _)| fetch.update_holder(fetcher, connection));
        fetch
    }

    pub(super) fn is_complete(&self) -> bool {
        self.plan.get_graph().get_unknown_count() == 0
    }

    /// The memory that the epoch takes when it is complete.
    pub(super) fn get_total_bytes(&self) -> u64 {
        self.symbol_bytes * u64::from(self.symbol_count)
    }

    pub(super) fn get_unknown_bytes(&self) -> u64 {
        self.symbol_bytes * self.plan.get_graph().get_unknown_count() as u64
    }

    /// The memory that symbols and droplets take now, those requested included.
    pub(super) fn get_used_bytes(&self) -> u64 {
        self.get_total_bytes() - self.get_unknown_bytes() + self.symbol_bytes * self.attempts.len() as u64
    }

    /// The part of [`Self::get_used_bytes`] that counts against the decode budget.
    pub(super) fn get_resident_bytes(&self) -> u64 {
        let pending_bytes =
            self.symbol_bytes * self.attempts.len().saturating_sub(self.retained_count) as u64;
        if self.is_on_disk { pending_bytes } else { self.get_used_bytes() }
    }

    pub(super) fn get_retained_bytes(&self) -> u64 {
        self.symbol_bytes * self.retained_count as u64
    }

    /// The bytes that have yet to arrive.
    pub(super) fn get_missing_bytes(&self) -> u64 {
        self.get_unknown_bytes().saturating_sub(self.get_retained_bytes())
    }

    /// Whether the decoder must start again. It frees a droplet only by verifying it, so a succession of liars
    /// would grow that of a stalled epoch without limit.
    pub(super) fn has_excess_retained(&self, fetcher: &Fetcher) -> bool {
        let max_count = MAX_DEPARTED_RETAINED_FACTOR * usize::from(self.symbol_count);
        let departed =
            self.retained_counts.iter().filter(|(connection, _)| fetcher.peers.get(**connection).is_none());
        self.retained_count > max_count
            && departed.map(|(_, &count)| count as usize).sum::<usize>() > max_count
    }

    /// Counts the time since the last tick against the deadline, if `may_wait` and the epoch waits only for peers.
    pub(super) fn update_stall(&mut self, node: &NodeState, fetcher: &Fetcher, may_wait: bool) {
        // Requests to new inbound keys can fill the link's window while nothing arrives.
        let has_only_unproven_requests = || {
            let requested = self.attempts.iter().filter(|(_, attempt)| {
                matches!(attempt.stage, Stage::Requested(id) if fetcher.requests.get(id).is_some_and(|pending| !pending.is_expired))
            });
            let mut sources = requested.filter_map(|(source, _)| fetcher.peers.get(source.0)).peekable();
            sources.peek().is_some() && !sources.any(is_drawn_or_proven)
        };
        let is_waiting = may_wait && (self.has_capacity(node, fetcher) || has_only_unproven_requests());
        let timeout = fetcher.requests.get_progress_timeout(&fetcher.peers, self.symbol_bytes);
        self.progress.update(node.get_time(), is_waiting, self.elimination.is_solving(), timeout);
        self.is_stalled = self.is_idle || self.progress.is_expired;
    }

    /// Replaces the plan by one without the repair droplets that are no longer offered or attempted.
    fn compact_plan(&mut self) {
        let mut plan = self.plan.clone_verified();
        for attempt in self.attempts.values_mut() {
            attempt.index = plan.add_droplet(self.plan.get_id(attempt.index));
        }
        self.offers.index_claims(&mut plan);
        plan.reset_repair_count();
        (self.plan, self.selection) = (plan, Selection::default());
    }

    /// Applies a peer's announcement or departure.
    pub(super) fn update_holder(&mut self, fetcher: &Fetcher, connection: ConnectionId) {
        let claim = fetcher.peers.get(connection).map(|peer| Claim {
            slice: peer.has_slice(self.epoch).then_some(peer.announcement.slice),
            repair_droplets: fetcher.repair_lists.get_droplets(self.epoch, connection).to_vec(),
        });
        if claim.is_none() {
            self.symbol_offers.remove(&connection);
            self.pool.remove_peer(connection);
        }
        if !self.is_complete() && self.offers.set_claim(&mut self.plan, connection, claim.unwrap_or_default())
        {
            self.refused.retain(|source| source.0 != connection);
            self.note_free_holder(connection);
            if self.plan.needs_compaction() {
                self.compact_plan();
            }
        }
    }

    /// Includes a peer's droplets in the next pass, since it may take another request.
    pub(super) fn note_free_holder(&mut self, connection: ConnectionId) {
        if !self.plan.is_complete() && self.selection.free_holders.last() != Some(&connection) {
            self.selection.free_holders.push(connection);
        }
    }

    /// Returns `false`, and requests nothing, if the droplet is a sum of members or the engine declines it.
    pub(super) fn start_attempt(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        source: (ConnectionId, DropletIndex),
        symbol: Option<SymbolIndex>,
        role: Role,
    ) -> bool {
        self.start_transfer(node, fetcher, actions, source, symbol, role, Transfer::Plain)
    }

    /// Like [`Self::start_attempt`], in any form.
    pub(super) fn start_transfer(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        (connection, index): (ConnectionId, DropletIndex),
        symbol: Option<SymbolIndex>,
        role: Role,
        transfer: Transfer,
    ) -> bool {
        if role == Role::Member && !self.plan.try_add_member(index) && !self.elimination.is_busy() {
            return false;
        }
        let droplet = self.plan.get_id(index);
        let (epoch, is_forwarded) = (self.epoch, transfer == Transfer::Forwarded);
        let (request, proof_bytes) = match transfer {
            Transfer::Plain => (Request::Droplet { epoch, droplet }, 0),
            _ => (Request::ProvenDroplet { epoch, droplet, is_forwarded }, DROPLET_HASHES_BYTES as u64),
        };
        let need = Need::new(Requester::Rebuild, Priority::Bulk, request, self.symbol_bytes + proof_bytes);
        let Some(id) = fetcher.get_engine(node, actions).fetch_from(need, connection) else {
            self.selection.is_plan_current = false;
            return false;
        };
        fetcher.peers.get(connection).inspect(|peer| self.progress.record_request(peer));
        if let Some(claim) = symbol.and_then(|symbol| self.selection.claims.get_mut(usize::from(symbol))) {
            *claim = SymbolClaim { is_shared: droplet.get_symbol().is_some(), ..SymbolClaim::default() };
        }
        self.attempts.insert(
            (connection, droplet),
            Attempt { index, symbol, stage: Stage::Requested(id), role, transfer, is_tied: false },
        );
        true
    }

    /// Whether `id` is this fetch's request for `source`, and not one of an earlier fetch of the epoch.
    pub(super) fn owns_request(&self, source: &Source, id: RequestId) -> bool {
        self.attempts.get(source).is_some_and(|attempt| attempt.stage == Stage::Requested(id))
    }

    /// Ends an attempt that yields nothing.
    pub(super) fn fail_attempt(&mut self, source: &Source) {
        self.selection.is_plan_current &=
            self.remove_attempt(source).is_none_or(|attempt| !attempt.is_in_plan());
    }

    fn remove_attempt(&mut self, source: &Source) -> Option<Attempt> {
        let attempt = self.attempts.remove(source)?;
        if attempt.stage == Stage::Retained {
            self.retained_counts.entry(source.0).and_modify(|count| *count -= 1);
            self.retained_count -= 1;
        }
        self.note_free_holder(source.0);
        Some(attempt)
    }

    pub(super) fn start_decode(
        &mut self,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        source: Source,
        payload: Buffer,
    ) {
        let (connection, droplet) = source;
        let attempt = self.attempts.get_mut(&source).expect("the response has an attempt");
        attempt.stage = Stage::Decoding;
        self.selection.is_plan_current &= !std::mem::take(&mut attempt.is_tied);
        // Computing the plan's rank again for each arrival would take more time than the decoder does.
        if self.pool.is_active() && attempt.role != Role::Member && self.plan.try_add_member(attempt.index) {
            attempt.role = Role::Member;
        }
        if let Some(peer) = fetcher.peers.get_mut(connection) {
            peer.start_verification();
        }
        fetcher.decoding_count += 1;
        actions.run_job(match attempt.transfer {
            Transfer::Plain => Job::Decode { epoch: self.epoch, droplet, source: connection, payload },
            _ => Job::DecodeProven { epoch: self.epoch, droplet, source: connection, payload },
        });
    }

    pub(super) fn apply_event(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        event: &DecodeEvent,
    ) {
        match *event {
            DecodeEvent::Resolved { symbol, origin } => {
                self.plan.mark_verified(symbol);
                if !self.raw_symbols.is_applying {
                    self.progress_at = node.get_time();
                    let sender = origin.and_then(|(_, source)| fetcher.peers.get(ConnectionId(source)));
                    let unknown_count = self.plan.get_graph().get_unknown_count();
                    self.progress.record_symbol(sender, usize::from(self.symbol_count) - unknown_count);
                }
                if let Some((droplet, source)) = origin {
                    self.credit_source(peering, fetcher, (ConnectionId(source), droplet), self.symbol_bytes);
                }
            }
            DecodeEvent::Redundant { droplet, source } => {
                self.credit_source(peering, fetcher, (ConnectionId(source), droplet), 0)
            }
            DecodeEvent::Rejected { droplet, source } => {
                // The headers have refuted a droplet that the manifest has verified.
                if (self.attempts.get(&(ConnectionId(source), droplet)))
                    .is_some_and(|attempt| attempt.transfer != Transfer::Plain)
                {
                    self.pool.end();
                }
                self.fail_attempt(&(ConnectionId(source), droplet));
                for (_, attempt) in self.attempts.iter_mut().filter(|(other, _)| other.0.0 == source) {
                    (attempt.role, self.selection.is_plan_current) = (Role::Replaceable, false);
                }
            }
            DecodeEvent::Retained { droplet, source } => {
                if let Some(attempt) = self.attempts.get_mut(&(ConnectionId(source), droplet)) {
                    attempt.stage = Stage::Retained;
                    self.selection.is_plan_current &=
                        std::mem::replace(&mut attempt.role, Role::Member) == Role::Member;
                }
                *self.retained_counts.entry(ConnectionId(source)).or_default() += 1;
                self.retained_count += 1;
                if let Some(sender) = fetcher.peers.get(ConnectionId(source)) {
                    self.progress.record_retained(sender);
                }
            }
        }
    }

    fn credit_source(
        &mut self,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        source: Source,
        byte_count: u64,
    ) {
        let attempt = self.remove_attempt(&source);
        let was_member = attempt.as_ref().is_some_and(|attempt| attempt.role == Role::Member);
        self.selection.is_plan_current &= was_member || !self.elimination.tracks_rank();
        fetcher.credit_peer(peering, source.0, byte_count);
        // A forwarded droplet is no sample of what its sender stores.
        if attempt.is_none_or(|attempt| attempt.transfer != Transfer::Forwarded) {
            self.verified_sources.push(source);
        }
    }

    /// Cancels those of the requests that `is_obsolete` accepts whose response has not started.
    pub(super) fn cancel_unstarted_requests(
        &self,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        is_obsolete: impl Fn(&Attempt) -> bool,
    ) {
        let obsolete = self.attempts.values().filter(|attempt| is_obsolete(attempt));
        obsolete.for_each(|attempt| attempt.cancel_unstarted(fetcher, actions));
    }

    /// Cancels the requests that `is_obsolete` accepts.
    pub(super) fn cancel_requests(
        &self,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        is_obsolete: impl Fn(&Attempt) -> bool,
    ) {
        for attempt in self.attempts.values() {
            if let Stage::Requested(id) = attempt.stage
                && is_obsolete(attempt)
            {
                fetcher.requests.cancel(id, actions);
            }
        }
    }
}
