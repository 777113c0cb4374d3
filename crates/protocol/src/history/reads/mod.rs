//! Historic reads and repairs: a few symbols of a sealed epoch, from only the droplets that they depend on.
//!
//! A read plans over every peer in the address book, and dials the holders that its plan names.
//! `journal/historic-reads.md` has the measurements.

mod cache;
mod fetch;
mod holders;
mod planner;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cistern_code::Buffer;

use self::cache::SymbolCache;
pub(crate) use self::cache::SymbolKey;
use self::fetch::SymbolFetch;
use crate::fetch::{PendingRequest, Requester};
use crate::state::context::Context;
use crate::wire::job::LocalError;
use crate::wire::message::Request;
use crate::wire::read_job::{ReadOutcome, ReadStep};

/// The most epochs that are read at once. Each has a graph of up to about 500 KB.
const MAX_ACTIVE_EPOCHS: usize = 32;
/// While no epoch is rebuilt, reads also use one part in this many of the decode budget.
const BORROWED_BUDGET_DIVISOR: u64 = 4;

/// What to fetch without the rest of its epoch, in order of priority.
#[derive(Debug, Default)]
pub(crate) struct ReadNeeds {
    /// Each lies in one sealed epoch.
    pub(crate) ranges: Vec<Range<u64>>,
    /// All lie in one epoch.
    pub(crate) repair_symbols: Vec<SymbolKey>,
}

impl ReadNeeds {
    fn get_repair_epoch(&self) -> Option<u64> {
        self.repair_symbols.first().map(|&(epoch, _)| epoch)
    }
}

#[derive(Default)]
pub(crate) struct Reads {
    cache: SymbolCache,
    fetches: BTreeMap<u64, SymbolFetch>,
    /// The bytes requested in the epoch of a repair, until the repair takes them.
    pub(crate) repair_bytes: u64,
}

impl Reads {
    pub(crate) fn is_active(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// Whether the executor can deliver `heights`, which lie in `epoch`, from its cache.
    pub(crate) fn has_blocks(&self, epoch: u64, heights: &Range<u64>) -> bool {
        (self.cache.get_map(epoch))
            .is_some_and(|map| map.iter_symbols(heights).all(|symbol| self.cache.contains((epoch, symbol))))
    }

    pub(crate) fn has_symbols(&self, keys: &[SymbolKey]) -> bool {
        keys.iter().all(|&key| self.cache.contains(key))
    }

    /// Ends a request, with `payload` if it was answered.
    pub(crate) fn handle_response(&mut self, pending: &PendingRequest, payload: Option<Buffer>) {
        if let Request::Droplet { epoch, .. } = pending.request
            && let Some(fetch) = self.fetches.get_mut(&epoch)
        {
            fetch.handle_response(pending.id, payload);
        }
    }

    pub(crate) fn handle_outcome(&mut self, context: &mut Context, outcome: ReadOutcome) {
        context.requests.polls.schedule_poll(Requester::Reads);
        match outcome {
            ReadOutcome::Opened { epoch, result } => {
                let map = result.map_err(|error| context.pause_requester(Requester::Reads, error)).ok();
                self.cache.handle_opened(epoch, map);
            }
            ReadOutcome::Resolved { step, result } => self.handle_resolved(context, step, result),
        }
    }

    fn handle_resolved(&mut self, context: &mut Context, step: ReadStep, result: Result<bool, LocalError>) {
        let ReadStep { epoch, droplet, symbol, source } = step;
        self.cache.resolving.remove(&(epoch, symbol));
        if let Some(fetch) = self.fetches.get_mut(&epoch) {
            if result == Ok(true) { fetch.note_progress(context.get_time()) } else { fetch.note_failure() }
        }
        match (result, source) {
            (Ok(true), _) => {
                self.cache.touch_symbol((epoch, symbol));
                if let Some(source) = source {
                    context.credit_peer(source, self.cache.get_symbol_bytes(epoch));
                }
            }
            (Ok(false), Some(source)) => context.ban_droplet_sender(source, epoch, droplet),
            (Ok(false), None) => {
                let error = LocalError(format!("the stored droplet ({droplet}) of epoch {epoch} is false"));
                context.pause_requester(Requester::Reads, error);
            }
            (Err(error), _) => context.pause_requester(Requester::Reads, error),
        }
    }

    /// Fetches the symbols of `needs`. Returns the epochs in which that has failed.
    pub(crate) fn poll(&mut self, context: &mut Context, needs: &ReadNeeds, is_rebuilding: bool) -> Vec<u64> {
        if !context.take_poll(Requester::Reads) {
            return Vec::new();
        }
        let borrowed_bytes = context.config.decode_budget_bytes / BORROWED_BUDGET_DIVISOR;
        let budget_bytes = context.config.read_budget_bytes + if is_rebuilding { 0 } else { borrowed_bytes };
        let (epochs, targets) = self.collect_targets(context, needs);
        self.update_fetches(context, &epochs, &targets);
        self.advance_fetches(context, needs, &epochs, &targets, budget_bytes);
        let pinned = self.collect_pinned_symbols(&targets);
        let limit_bytes = budget_bytes.saturating_sub(self.count_attempt_bytes());
        self.cache.evict_symbols(limit_bytes, &pinned, &mut context.actions);
        self.cache.close_empty_epochs(|epoch| epochs.contains(&epoch), &mut context.actions);
        self.fetches.iter().filter(|(_, fetch)| fetch.has_failed(context)).map(|(&epoch, _)| epoch).collect()
    }

    /// Returns the active epochs and the symbols to fetch or keep, both in order of priority.
    fn collect_targets(&mut self, context: &mut Context, needs: &ReadNeeds) -> (Vec<u64>, Vec<SymbolKey>) {
        let reads = needs.ranges.iter().map(|heights| (context.local.find_epoch(heights.start), heights));
        let mut epochs = Vec::new();
        for epoch in reads.clone().map(|(epoch, _)| epoch).chain(needs.get_repair_epoch()) {
            if !epochs.contains(&epoch) && epochs.len() < MAX_ACTIVE_EPOCHS {
                epochs.push(epoch);
                self.cache.open_epoch(epoch, &mut context.actions);
            }
        }
        let read_symbols = reads.filter_map(|(epoch, heights)| {
            Some(self.cache.get_map(epoch)?.iter_symbols(heights).map(move |symbol| (epoch, symbol)))
        });
        let repair_symbols = needs.repair_symbols.iter().filter(|key| self.cache.get_map(key.0).is_some());
        let targets = Vec::from_iter(read_symbols.flatten().chain(repair_symbols.copied()));
        for &key in &targets {
            if self.cache.contains(key) {
                self.cache.touch_symbol(key);
            }
        }
        (epochs, targets)
    }

    /// Keeps a fetch for exactly the epochs that lack a target.
    fn update_fetches(&mut self, context: &mut Context, epochs: &[u64], targets: &[SymbolKey]) {
        let mut previous = std::mem::take(&mut self.fetches);
        for &epoch in epochs {
            let keys = targets.iter().filter(|key| key.0 == epoch);
            let missing: Vec<_> = keys.filter(|&&key| !self.cache.contains(key)).map(|key| key.1).collect();
            let Some(summary) = context.local.get_epoch(epoch).filter(|_| !missing.is_empty()) else {
                continue;
            };
            let mut fetch = previous.remove(&epoch).unwrap_or_else(|| {
                let graph = context.create_graph(summary);
                SymbolFetch::new(context.get_time(), epoch, self.cache.get_symbol_bytes(epoch), graph)
            });
            fetch.set_targets(context.get_time(), missing);
            self.fetches.insert(epoch, fetch);
        }
        previous.values().for_each(|fetch| fetch.cancel_requests(context));
    }

    /// The first fetch may exceed the memory that is free, so that one read always finishes.
    fn advance_fetches(
        &mut self,
        context: &mut Context,
        needs: &ReadNeeds,
        epochs: &[u64],
        targets: &[SymbolKey],
        budget_bytes: u64,
    ) {
        let pinned = self.collect_pinned_symbols(targets).into_iter();
        let held = pinned.filter(|&key| self.cache.contains(key)).chain(self.cache.resolving.iter().copied());
        let held_bytes: u64 = held.map(|key| self.cache.get_symbol_bytes(key.0)).sum();
        let mut free_bytes = budget_bytes.saturating_sub(held_bytes + self.count_attempt_bytes());
        let mut is_first = true;
        for epoch in epochs {
            let Some(fetch) = self.fetches.get_mut(epoch) else { continue };
            let allowance_bytes = if std::mem::take(&mut is_first) { u64::MAX } else { free_bytes };
            let requested_bytes = fetch.request_droplets(context, &self.cache, allowance_bytes, budget_bytes);
            free_bytes = free_bytes.saturating_sub(requested_bytes);
            if needs.get_repair_epoch() == Some(*epoch) {
                self.repair_bytes += requested_bytes;
            }
            fetch.resolve_droplets(context, &mut self.cache);
        }
    }

    fn collect_pinned_symbols(&self, targets: &[SymbolKey]) -> BTreeSet<SymbolKey> {
        let planned = (self.fetches.iter())
            .flat_map(|(&epoch, fetch)| fetch.iter_pinned_symbols().map(move |symbol| (epoch, symbol)));
        planned.chain(targets.iter().copied()).collect()
    }

    fn count_attempt_bytes(&self) -> u64 {
        self.fetches.values().map(SymbolFetch::get_attempt_bytes).sum()
    }
}
