//! The partial peel of one epoch, which its reads, its repair and its audit share.
//!
//! Each droplet is checked against verified symbols only, so a false one names its sender exactly.

use std::time::Duration;

use cistern_code::{Buffer, DropletGraph, DropletId, SymbolIndex};
use rustc_hash::{FxHashMap, FxHashSet};

use super::fetch::SymbolFetch;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::Job;
use crate::wire::read_job::{ReadJob, ReadStep, SymbolMap};

/// The memory that an open epoch's layout takes for each block, and for each symbol boundary.
const LAYOUT_BYTES_PER_BLOCK: u64 = 256;
const LAYOUT_BASE_BYTES: u64 = 16 << 10;

pub(crate) struct PeelSession {
    pub(super) epoch: u64,
    graph: DropletGraph,
    pub(crate) map: SymbolMap,
    /// The symbols that the executor has cached, each with the time of its last use; `None` if only an audit used it.
    pub(super) symbols: FxHashMap<SymbolIndex, Option<Duration>>,
    /// Those of `symbols` that an audit has moved to disk. They never get a time of use, and so end with the audit.
    pub(super) spilled_symbols: FxHashSet<SymbolIndex>,
    /// The symbols of jobs that have no outcome yet. Such a job could outlast an eviction, so they are pinned.
    pub(super) resolving: Vec<SymbolIndex>,
    /// The symbols to fetch or keep.
    targets: Vec<SymbolIndex>,
    /// It exists while a target is missing.
    pub(super) fetch: Option<SymbolFetch>,
}

impl PeelSession {
    pub(super) fn new(epoch: u64, graph: DropletGraph, map: SymbolMap) -> Self {
        let (symbols, spilled_symbols, resolving, targets, fetch) = Default::default();
        Self { epoch, graph, map, symbols, spilled_symbols, resolving, targets, fetch }
    }

    pub(crate) fn iter_unknown(&self, symbols: &[SymbolIndex]) -> impl Iterator<Item = SymbolIndex> {
        symbols.iter().copied().filter(|symbol| !self.symbols.contains_key(symbol))
    }

    /// Replaces the targets, which are in order of priority.
    pub(super) fn set_targets(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        targets: Vec<SymbolIndex>,
    ) {
        let (now, missing) = (node.get_time(), Vec::from_iter(self.iter_unknown(&targets)));
        targets
            .iter()
            .filter(|symbol| !self.spilled_symbols.contains(symbol))
            .for_each(|&symbol| _ = self.symbols.entry(symbol).and_modify(|used_at| *used_at = Some(now)));
        if !missing.is_empty() {
            self.fetch
                .get_or_insert_with(|| SymbolFetch::new(now, self.graph.clone()))
                .set_targets(now, missing);
        } else if let Some(mut fetch) = self.fetch.take() {
            fetch.cancel_attempts(fetcher, actions, |_| true);
        }
        self.targets = targets;
    }

    /// Starts to verify a droplet that has at most one unknown neighbor. `response` is `None` for the node's own.
    pub(crate) fn verify_droplet(
        &mut self,
        actions: &mut Actions,
        droplet: DropletId,
        response: Option<(ConnectionId, Buffer)>,
    ) {
        let (neighbors, (source, payload)) = (self.graph.get_neighbors(droplet), response.unzip());
        let symbol = self.iter_unknown(&neighbors).next().unwrap_or(neighbors[0]);
        self.resolving.push(symbol);
        let step = ReadStep { epoch: self.epoch, droplet, symbol, source };
        actions.run_job(Job::Read(ReadJob::Resolve { step, payload }));
    }

    /// Moves the symbols that only an audit has used to disk, until the others take at most `max_bytes`.
    pub(super) fn spill_audit_symbols(&mut self, actions: &mut Actions, max_bytes: u64) {
        let max_count = (max_bytes / self.map.symbol_bytes.max(1)) as usize;
        let excess_count = (self.symbols.len() - self.spilled_symbols.len()).saturating_sub(max_count);
        let resident =
            self.symbols.iter().filter(|entry| entry.1.is_none() && !self.spilled_symbols.contains(entry.0));
        for symbol in Vec::from_iter(resident.take(excess_count).map(|entry| *entry.0)) {
            self.spilled_symbols.insert(symbol);
            actions.run_job(Job::Read(ReadJob::Spill { epoch: self.epoch, symbol }));
        }
    }

    /// The cached symbols that no target, job or planned droplet needs, each after the time of its last use.
    pub(super) fn iter_unpinned(&self) -> impl Iterator<Item = (Option<Duration>, SymbolIndex)> {
        let planned = self.fetch.iter().flat_map(SymbolFetch::iter_planned_symbols);
        let pinned = FxHashSet::from_iter(planned.chain(self.targets.iter().chain(&self.resolving).copied()));
        self.symbols
            .iter()
            .filter(move |entry| !pinned.contains(entry.0))
            .map(|(&symbol, &used_at)| (used_at, symbol))
    }

    /// The memory of the symbols, and of the droplets that are requested or wait for verification.
    pub(super) fn count_payload_bytes(&self) -> u64 {
        let attempt_count = self.fetch.as_ref().map_or(0, SymbolFetch::count_attempts);
        (self.symbols.len() + self.resolving.len() + attempt_count) as u64 * self.map.symbol_bytes
    }

    pub(super) fn count_layout_bytes(&self) -> u64 {
        LAYOUT_BASE_BYTES + LAYOUT_BYTES_PER_BLOCK * self.map.block_symbols.len() as u64
    }
}
