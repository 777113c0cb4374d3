//! Minting repair droplets for epochs of low coverage, one epoch at a time and within a mean download rate.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::{DropletGraph, DropletId, SymbolIndex};
use rand::RngExt;
use rangemap::RangeSet;

use super::estimate::{LiveHolder, Tallies};
use super::policy::{compute_repair_probability, is_coverage_low, select_repair_droplets};
use super::report::AuditSummary;
use crate::history::reads::Reads;
use crate::history::rebuild::Rebuild;
use crate::peers::{EXTRA_SOCKET_COUNT, Peering, VisitNeeds};
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::state::overlaps::select_epochs;
use crate::sync::needs::Needs;
use crate::wire::drain_job::DrainJob;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::{Job, LocalError};

/// A rebuild that gains no symbol for this long ends the repairs until the next audit.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The repair droplets of a successor. A leaving node computes them like its own, and so can verify them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RepairCheck {
    pub(crate) source: ConnectionId,
    pub(crate) epoch: u64,
    pub(crate) droplets: Vec<DropletId>,
}

#[derive(Debug)]
struct Repair {
    epoch: u64,
    /// The source of the [`RepairCheck`] that it serves. Its droplets are then not stored.
    checked_source: Option<ConnectionId>,
    droplets: Vec<DropletId>,
    /// The symbols of `droplets`; `None` if peeling cannot reach them, so that the whole epoch is rebuilt.
    symbols: Option<Vec<SymbolIndex>>,
}

impl Repair {
    fn new(
        graph: &DropletGraph,
        epoch: u64,
        droplets: Vec<DropletId>,
        checked_source: Option<ConnectionId>,
    ) -> Self {
        let symbols = Some(droplets.iter().flat_map(|&droplet| graph.get_neighbors(droplet)).collect());
        Self { epoch, checked_source, droplets, symbols }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Repairer {
    /// The epochs to repair before the next audit.
    queue: RangeSet<u64>,
    /// The epochs that any audit since the node's start has estimated to be saved.
    pub(super) once_estimated_epochs: RangeSet<u64>,
    /// The queue is taken in ascending order from this epoch on, and then from its start.
    first_epoch: u64,
    repair: Option<Repair>,
    is_storing: bool,
    /// It precedes the queue, and is exempt from the rate limit.
    check: Option<RepairCheck>,
    has_check_job: bool,
    /// When the downloads so far are within the rate limit.
    next_start_at: Duration,
}

impl Repairer {
    /// The epoch that is being repaired, or else the next one.
    pub(super) fn get_epoch(&self) -> Option<u64> {
        let epoch = self.repair.as_ref().map(|repair| repair.epoch);
        epoch.or(self.check.as_ref().map(|check| check.epoch)).or_else(|| self.find_next_epoch())
    }

    /// Takes the check that a drain awaits, and returns whether it has changed.
    pub(crate) fn set_check(&mut self, check: Option<RepairCheck>) -> bool {
        let has_changed = self.check != check;
        if has_changed {
            (self.check, self.has_check_job) = (check, false);
            self.repair.take_if(|repair| repair.checked_source.is_some());
        }
        has_changed
    }

    fn find_next_epoch(&self) -> Option<u64> {
        let later = self.queue.overlapping(self.first_epoch..u64::MAX).next();
        (later.map(|epochs| epochs.start.max(self.first_epoch)))
            .or(self.queue.first().map(|epochs| epochs.start))
    }

    pub(super) fn add_needs(&self, node: &NodeState, needs: &mut Needs) {
        needs.reads.repair = None;
        match &self.repair {
            Some(Repair { epoch, symbols: Some(symbols), .. }) => {
                needs.reads.repair = Some((*epoch, symbols.clone()))
            }
            Some(repair) => {
                // A paused output keeps the memory of its epoch.
                if !needs.coded_epochs.is_empty()
                    && !needs.coded_epochs.contains(&repair.epoch)
                    && needs.reads.spare_bytes < node.config.coding.epoch_bytes
                {
                    needs.disk_epoch = Some(repair.epoch);
                }
                needs.coded_epochs.retain(|&epoch| epoch != repair.epoch);
                needs.coded_epochs.insert(0, repair.epoch);
                needs.idle_epochs.remove(repair.epoch..repair.epoch + 1)
            }
            None => {}
        }
    }

    pub(super) fn is_repairing(&self) -> bool {
        self.repair.is_some()
    }

    /// Decides whether this node is among those that repair until its next audit, and which epochs.
    ///
    /// Epochs mostly have the same holders, so the audited one stands for those after it. Consecutive epochs
    /// also keep the announcement short.
    pub(super) fn plan_repairs(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        summary: &AuditSummary,
        tallies: &Tallies,
        is_shortfall_persistent: bool,
    ) {
        let coding = &node.config.coding;
        let probability =
            compute_repair_probability(coding, summary.live_slice_count, summary.repair_droplet_count);
        self.queue.clear();
        if !node.config.coverage.is_repair_enabled || !fetcher.rng.random_bool(probability) {
            return;
        }
        let local = &node.local;
        let low_epochs =
            select_epochs(tallies, |tally| is_coverage_low(coding, tally, is_shortfall_persistent));
        self.queue = &low_epochs & &local.get_inventory().slice_epochs;
        let excluded = local.get_inventory().repair_epochs.union(local.get_raw_epochs());
        excluded.for_each(|range| self.queue.remove(range));
        self.queue = &self.queue & &self.list_once_saved_epochs(node, summary.repair_droplet_count);
        self.first_epoch = summary.epoch;
    }

    /// History that was never saved is still raw or in an archive, and needs holders rather than repair droplets.
    ///
    /// Estimates do not outlast a restart, so a mark stands for the earlier epochs too, unless those are archived. A node
    /// that has joined after a loss has no mark, and follows the peers that hold repair droplets.
    pub(super) fn list_once_saved_epochs(
        &self,
        node: &NodeState,
        repair_droplet_count: u32,
    ) -> RangeSet<u64> {
        let marked_end = match repair_droplet_count {
            0 => node.local.get_inventory().saved_epochs.last().map_or(0, |epochs| epochs.end),
            _ => node.local.get_epoch_count(),
        };
        let mut epochs = self.once_estimated_epochs.clone();
        epochs.extend(node.list_archived_epochs().gaps(&(0..marked_end)));
        epochs
    }

    /// A peel dials the holders that it needs, but knows only the repair droplets of connected ones. So the visits of the
    /// audit stay open, which are all holders of a network that is too small for a peel without those droplets.
    pub(super) fn review_visits(&self, node: &NodeState, peering: &Peering) -> Option<VisitNeeds> {
        let needs_dials = peering.get_outbound_count() < EXTRA_SOCKET_COUNT;
        self.get_epoch().map(|_| VisitNeeds {
            extra_socket_count: EXTRA_SOCKET_COUNT,
            ..VisitNeeds::new_search(node.get_time(), needs_dials)
        })
    }

    /// Starts the next repair if the rate limit allows it. `live_holders` have passed the last audit.
    pub(super) fn start_repair(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        live_holders: &[LiveHolder],
    ) {
        if let Some(RepairCheck { source, epoch, droplets }) = self.check.clone() {
            let summary = node.local.get_epoch(epoch).filter(|_| !self.has_check_job);
            self.repair = summary
                .map(|summary| Repair::new(&node.create_graph(summary), epoch, droplets, Some(source)));
            return;
        }
        if self.is_storing || node.get_time() < self.next_start_at {
            return;
        }
        let Some(epoch) = self.find_next_epoch() else { return };
        self.queue.remove(epoch..epoch + 1);
        let is_repaired = node.local.get_inventory().repair_epochs.contains(&epoch);
        let Some(summary) = node.local.get_epoch(epoch).filter(|_| !is_repaired) else { return };
        let graph = node.create_graph(summary);
        let holders = fetcher
            .peers
            .iter()
            .filter(|(_, peer)| peer.has_durable_slice(epoch) && !peer.info.is_introduced);
        let live_slices = live_holders.iter().filter(|holder| holder.epochs.contains(&epoch));
        let slices = BTreeSet::from_iter(live_slices.map(|holder| holder.slice).chain([node.slice]));
        let repair_droplets =
            holders.flat_map(|(connection, _)| fetcher.repair_lists.get_droplets(epoch, connection));
        let live_droplets =
            slices.into_iter().flat_map(DropletId::list_slice).chain(repair_droplets.copied());
        let droplets = select_repair_droplets(&graph, node.slice, live_droplets, &mut fetcher.rng);
        (self.repair, self.next_start_at) =
            (Some(Repair::new(&graph, epoch, droplets, None)), node.get_time());
    }

    /// Mints the repair's droplets once the read cache or a decoder has their symbols.
    pub(super) fn poll(
        &mut self,
        node: &NodeState,
        fetcher: &Fetcher,
        actions: &mut Actions,
        rebuild: &Rebuild,
        reads: &mut Reads,
    ) {
        let Some(&Repair { epoch, ref symbols, .. }) = self.repair.as_ref() else { return };
        let has_symbols = symbols.as_ref().map_or(rebuild.is_complete(epoch), |symbols| {
            reads.sessions.get(&epoch).is_some_and(|session| session.iter_unknown(symbols).next().is_none())
        });
        self.charge_download(node, std::mem::take(&mut reads.repair_bytes));
        if let Some(Repair { droplets, symbols, checked_source, .. }) = self.repair.take_if(|_| has_symbols) {
            let uses_cache = symbols.is_some();
            if let Some(source) = checked_source {
                actions.run_job(Job::Drain(source, DrainJob::PlanRepairs { epoch, droplets, uses_cache }));
                self.has_check_job = true;
            } else {
                actions.run_job(Job::StoreRepairDroplets { epoch, droplets, uses_cache });
                self.is_storing = true;
            }
        } else if rebuild.get_stall_time(node.get_time(), epoch).is_some_and(|time| time > STALL_TIMEOUT)
            || fetcher.get_local_error(node.get_time()).is_some()
        {
            tracing::warn!(epoch, "cannot fetch the symbols of a repair");
            self.queue.clear();
            self.end_repair();
        }
    }

    /// Makes a repair in `epoch` rebuild it whole.
    pub(crate) fn handle_failed_peel(&mut self, node: &NodeState, epoch: u64) {
        if self.repair.as_mut().is_some_and(|repair| repair.epoch == epoch && repair.symbols.take().is_some())
        {
            self.charge_download(node, node.local.get_epoch(epoch).map_or(0, |summary| summary.body_bytes));
        }
    }

    /// Ends the current repair, if any. An unfinished epoch is queued again by a later audit.
    pub(super) fn end_repair(&mut self) {
        self.repair = None;
    }

    fn charge_download(&mut self, node: &NodeState, byte_count: u64) {
        let bytes_per_s = node.config.coverage.repair_bytes_per_s.get();
        self.next_start_at += Duration::from_secs_f64(byte_count as f64 / bytes_per_s as f64);
    }

    pub(crate) fn handle_stored(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        epoch: u64,
        result: Result<usize, LocalError>,
    ) {
        self.is_storing = false;
        match result {
            Ok(0) => tracing::warn!(epoch, "no repair droplet fits under the storage cap"),
            Ok(droplet_count) => return tracing::debug!(epoch, droplet_count, "minted repair droplets"),
            Err(error) => _ = fetcher.record_local_error(node, error),
        }
        self.queue.clear();
    }
}
