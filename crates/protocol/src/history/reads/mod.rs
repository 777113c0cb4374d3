//! Historic reads, repairs and audits: a few symbols of a sealed epoch, from only the droplets that they depend on.
//!
//! A read plans over every peer in the address book, and dials the holders that its plan names.
//! `journal/historic-reads.md` has the measurements.

mod fetch;
mod holders;
mod planner;
mod session;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Range;

use cistern_code::{Buffer, SymbolIndex};

pub(crate) use self::session::PeelSession;
use super::streams::CHUNK_BYTES;
use crate::fetch::{PendingRequest, Requester};
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::job::{Job, LocalError};
use crate::wire::message::Request;
use crate::wire::read_job::{ReadJob, ReadOutcome, ReadStep};

/// The most epochs that are read at once. Each has a graph of up to about 500 KB.
const MAX_ACTIVE_EPOCHS: usize = 32;
/// While no epoch is rebuilt, reads also use one part in this many of the decode budget.
const BORROWED_BUDGET_DIVISOR: u64 = 4;

/// What to fetch without the rest of its epoch, in order of priority.
#[derive(Debug, Default)]
pub(crate) struct ReadNeeds {
    /// Each lies in one sealed epoch. Only its first `CHUNK_BYTES` are fetched.
    pub(crate) ranges: Vec<Range<u64>>,
    /// An epoch and the symbols of its repair.
    pub(crate) repair: Option<(u64, Vec<SymbolIndex>)>,
    /// An epoch and the symbols that the test of a copied droplet needs.
    pub(crate) test: Option<(u64, Vec<SymbolIndex>)>,
    /// An epoch that keeps all its symbols.
    pub(crate) audit_epoch: Option<u64>,
    /// The part of the decode budget that no epoch takes. An audit's symbols beyond half of it are kept on disk, since
    /// reads and the droplets in flight need the rest.
    pub(crate) spare_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Reads {
    pub(crate) sessions: BTreeMap<u64, PeelSession>,
    /// The epochs whose layout the executor computes.
    opening_epochs: BTreeSet<u64>,
    /// The bytes requested in the epoch of a repair, until the repair takes them.
    pub(crate) repair_bytes: u64,
    /// The droplets that may still be requested for the test of a copied droplet.
    pub(crate) test_allowance_count: u64,
    pub(crate) is_active: bool,
    /// The epochs in which a job has failed, until the streams take them.
    pub(crate) epoch_failures: Vec<(u64, LocalError)>,
}

impl Reads {
    /// The first chunk of `heights`, which lie in `epoch`, if the executor can deliver it from its cache.
    pub(crate) fn find_cached_chunk(&self, epoch: u64, heights: &Range<u64>) -> Option<Range<u64>> {
        let session = self.sessions.get(&epoch)?;
        let chunk = session.map.limit_heights(heights, CHUNK_BYTES);
        let is_cached = session.map.iter_symbols(&chunk).all(|symbol| session.symbols.contains_key(&symbol));
        is_cached.then_some(chunk)
    }

    pub(crate) fn has_fetch(&self, epoch: u64) -> bool {
        self.sessions.get(&epoch).is_some_and(|session| session.fetch.is_some())
    }

    /// Ends a request, with `payload` if it was answered.
    pub(crate) fn handle_response(&mut self, pending: &PendingRequest, payload: Option<Buffer>) {
        if let Request::Droplet { epoch, .. } = pending.request
            && let Some(PeelSession { fetch: Some(fetch), .. }) = self.sessions.get_mut(&epoch)
        {
            fetch.handle_response(pending.id, payload);
        }
    }

    pub(crate) fn handle_outcome(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        outcome: ReadOutcome,
    ) {
        fetcher.requests.polls.schedule_poll(Requester::Reads);
        match outcome {
            ReadOutcome::Opened { epoch, result } => {
                self.opening_epochs.remove(&epoch);
                match (result, node.local.get_epoch(epoch)) {
                    (Ok(map), Some(summary)) => {
                        self.sessions.insert(epoch, PeelSession::new(epoch, node.create_graph(summary), map));
                    }
                    (Ok(_), None) => actions.run_job(Job::Read(ReadJob::Close(epoch))),
                    (Err(error), _) => self.handle_failure(node, fetcher, epoch, error),
                }
            }
            ReadOutcome::Resolved { step, result } => {
                self.handle_resolved(node, peering, fetcher, actions, step, result)
            }
        }
    }

    fn handle_resolved(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        step: ReadStep,
        result: Result<bool, LocalError>,
    ) {
        let ReadStep { epoch, droplet, symbol, source } = step;
        let session = self.sessions.get_mut(&epoch).expect("a session outlasts its jobs");
        session.resolving.extract_if(.., |resolving| *resolving == symbol).next();
        if let Some(fetch) = &mut session.fetch {
            fetch.handle_verdict(node.get_time(), result == Ok(true));
        }
        match (result, source) {
            (Ok(true), _) => {
                session.symbols.entry(symbol).or_insert(session.fetch.as_ref().map(|_| node.get_time()));
                source.inspect(|&source| fetcher.credit_peer(peering, source, session.map.symbol_bytes));
            }
            (Ok(false), Some(source)) => {
                session.fetch.iter_mut().for_each(|fetch| fetch.discard_responses(source));
                fetcher.blame_droplet_sender(node, peering, actions, source, epoch, droplet)
            }
            (Ok(false), None) => {
                let error = LocalError(format!("the stored droplet ({droplet}) of epoch {epoch} is false"));
                self.handle_failure(node, fetcher, epoch, error);
            }
            (Err(error), _) => self.handle_failure(node, fetcher, epoch, error),
        }
    }

    fn handle_failure(&mut self, node: &NodeState, fetcher: &mut Fetcher, epoch: u64, error: LocalError) {
        self.epoch_failures.push((epoch, error.clone()));
        fetcher.pause_requester(node, Requester::Reads, error);
    }

    /// Fetches the symbols of `needs`. Returns the epochs in which that has failed.
    pub(crate) fn poll(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        needs: &ReadNeeds,
        is_rebuilding: bool,
    ) -> Vec<u64> {
        if !fetcher.take_poll(node, Requester::Reads) {
            return Vec::new();
        }
        let borrowed_bytes = node.config.decode_budget_bytes / BORROWED_BUDGET_DIVISOR;
        let budget_bytes = node.config.read_budget_bytes + if is_rebuilding { 0 } else { borrowed_bytes };
        let mut epochs = self.set_targets(node, fetcher, actions, needs);
        let count_pinned_bytes = |session: &PeelSession| {
            session.count_payload_bytes() - session.iter_unpinned().count() as u64 * session.map.symbol_bytes
        };
        let mut free_bytes =
            budget_bytes.saturating_sub(self.sessions.values().map(count_pinned_bytes).sum());
        let tested_epoch = needs.test.as_ref().map(|test| test.0).filter(|&epoch| {
            needs.ranges.iter().all(|heights| node.local.find_epoch(heights.start) != epoch)
                && needs.repair.as_ref().is_none_or(|repair| repair.0 != epoch)
        });
        self.is_active = false;
        epochs.retain(|epoch| {
            let Some(session) = self.sessions.get_mut(epoch) else { return false };
            let Some(mut fetch) = session.fetch.take() else { return false };
            // The first fetch may exceed the memory that is free, so that one read always finishes.
            let allowance_bytes =
                if std::mem::replace(&mut self.is_active, true) { free_bytes } else { u64::MAX };
            let (is_test, symbol_bytes) = (tested_epoch == Some(*epoch), session.map.symbol_bytes.max(1));
            let max_bytes = if is_test { self.test_allowance_count * symbol_bytes } else { u64::MAX };
            let requested_bytes = fetch.request_droplets(
                node,
                peering,
                fetcher,
                actions,
                session,
                allowance_bytes.min(max_bytes),
                budget_bytes.min(max_bytes),
            );
            if is_test {
                self.test_allowance_count -= requested_bytes / symbol_bytes;
            }
            free_bytes = free_bytes.saturating_sub(requested_bytes);
            if needs.repair.as_ref().is_some_and(|repair| repair.0 == *epoch) {
                self.repair_bytes += requested_bytes;
            }
            fetch.resolve_droplets(fetcher, actions, session);
            session.fetch.insert(fetch).has_failed(node, fetcher, session.map.symbol_bytes)
        });
        self.evict_symbols(actions, needs.audit_epoch, budget_bytes);
        if let Some(session) = needs.audit_epoch.and_then(|epoch| self.sessions.get_mut(&epoch)) {
            session.spill_audit_symbols(actions, needs.spare_bytes / 2);
        }
        epochs
    }

    /// Opens and closes sessions, and gives each its targets. Returns the needed epochs in order of priority.
    fn set_targets(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        needs: &ReadNeeds,
    ) -> Vec<u64> {
        let reads = needs.ranges.iter().map(|heights| {
            let epoch = node.local.find_epoch(heights.start);
            (
                epoch,
                self.sessions.get(&epoch).map_or(Vec::new(), |session| {
                    session.map.iter_symbols(&session.map.limit_heights(heights, CHUNK_BYTES)).collect()
                }),
            )
        });
        let (mut epochs, mut targets) = (Vec::new(), BTreeMap::<u64, Vec<SymbolIndex>>::new());
        for (epoch, symbols) in reads
            .chain(needs.repair.clone())
            .chain(needs.test.clone())
            .chain(needs.audit_epoch.zip(Some(Vec::new())))
        {
            if let Some(earlier_symbols) = targets.get_mut(&epoch) {
                earlier_symbols.extend(symbols);
            } else if epochs.len() < MAX_ACTIVE_EPOCHS || needs.audit_epoch == Some(epoch) {
                epochs.push(epoch);
                targets.insert(epoch, symbols);
                if !self.sessions.contains_key(&epoch) && self.opening_epochs.insert(epoch) {
                    actions.run_job(Job::Read(ReadJob::Open(epoch)));
                }
            }
        }
        self.sessions.retain(|epoch, session| {
            session.set_targets(node, fetcher, actions, targets.remove(epoch).unwrap_or_default());
            let is_kept = epochs.contains(epoch) || session.count_payload_bytes() > 0;
            if !is_kept {
                actions.run_job(Job::Read(ReadJob::Close(*epoch)));
            }
            is_kept
        });
        epochs
    }

    /// Evicts the unpinned symbols of an ended audit, and then the least recently used until at most `budget_bytes` remain.
    fn evict_symbols(&mut self, actions: &mut Actions, audit_epoch: Option<u64>, budget_bytes: u64) {
        let (mut byte_count, mut unpinned) = (0, Vec::new());
        for (&epoch, session) in self.sessions.iter().filter(|entry| Some(*entry.0) != audit_epoch) {
            byte_count += session.count_payload_bytes() + session.count_layout_bytes();
            unpinned
                .extend(session.iter_unpinned().map(|(used_at, symbol)| Reverse((used_at, epoch, symbol))));
        }
        let mut unpinned = BinaryHeap::from(unpinned);
        while let Some(Reverse((used_at, epoch, symbol))) = unpinned.pop()
            && (byte_count > budget_bytes || used_at.is_none())
            && let Some(session) = self.sessions.get_mut(&epoch)
        {
            session.symbols.remove(&symbol);
            session.spilled_symbols.remove(&symbol);
            byte_count -= session.map.symbol_bytes;
            actions.run_job(Job::Read(ReadJob::Evict { epoch, symbol }));
        }
    }
}
