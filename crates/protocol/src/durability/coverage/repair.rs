//! Minting repair droplets for epochs of low coverage, one epoch at a time and within a mean download rate.

use std::time::Duration;

use cistern_code::DropletId;
use rand::RngExt;
use rangemap::RangeSet;

use super::decoder::PartialDecoder;
use super::fetch::{FetchProgress, SymbolFetch, list_offers};
use super::policy::{compute_repair_probability, is_coverage_low, select_repair_droplets};
use super::report::AuditResult;
use crate::context::Context;
use crate::durability::overlaps::select_epochs;
use crate::job::{Job, LocalError};
use crate::rebuild::Rebuild;

/// A rebuild that gains no symbol for this long ends the repairs until the next audit.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct Repair {
    epoch: u64,
    droplets: Vec<DropletId>,
    /// `None` if peeling cannot reach the symbols of `droplets`, so that the whole epoch is rebuilt.
    fetch: Option<SymbolFetch>,
}

#[derive(Debug, Default)]
pub(super) struct Repairer {
    /// The epochs to repair before the next audit.
    queue: RangeSet<u64>,
    /// The queue is taken in ascending order from this epoch on, and then from its start.
    first_epoch: u64,
    repair: Option<Repair>,
    is_storing: bool,
    /// When the downloads so far are within the rate limit.
    next_start_at: Duration,
}

impl Repairer {
    /// The epoch that is being repaired, or else the next one.
    pub(super) fn get_epoch(&self) -> Option<u64> {
        self.repair.as_ref().map(|repair| repair.epoch).or_else(|| self.find_next_epoch())
    }

    fn find_next_epoch(&self) -> Option<u64> {
        let later = self.queue.overlapping(self.first_epoch..u64::MAX).next();
        (later.map(|epochs| epochs.start.max(self.first_epoch)))
            .or(self.queue.first().map(|epochs| epochs.start))
    }

    /// The epoch that must be rebuilt whole.
    pub(super) fn get_rebuilt_epoch(&self) -> Option<u64> {
        self.repair.as_ref().filter(|repair| repair.fetch.is_none()).map(|repair| repair.epoch)
    }

    pub(super) fn get_fetch_mut(&mut self) -> Option<&mut SymbolFetch> {
        self.repair.as_mut()?.fetch.as_mut()
    }

    pub(super) fn is_repairing(&self) -> bool {
        self.repair.is_some()
    }

    /// Decides whether this node is among those that repair until its next audit, and which epochs.
    ///
    /// Epochs mostly have the same holders, so the audited one stands for those after it. Consecutive epochs
    /// also keep the announcement short.
    pub(super) fn plan_repairs(&mut self, context: &mut Context, result: &AuditResult) {
        let (coding, summary) = (&context.config.coding, &result.summary);
        let probability =
            compute_repair_probability(coding, summary.live_slice_count, summary.repair_droplet_count);
        self.queue.clear();
        if !context.config.coverage.is_repair_enabled || !context.rng.random_bool(probability) {
            return;
        }
        let local = &context.local;
        let low_epochs = select_epochs(&result.tallies, |tally| is_coverage_low(coding, tally));
        self.queue = &low_epochs & &local.get_inventory().slice_epochs;
        let excluded = local.get_inventory().repair_epochs.union(local.get_raw_epochs());
        excluded.for_each(|range| self.queue.remove(range));
        self.first_epoch = summary.epoch;
    }

    /// Starts the next repair if the rate limit allows it. `decoder` must be idle.
    pub(super) fn start_repair(
        &mut self,
        context: &mut Context,
        rebuild: &Rebuild,
        decoder: &mut PartialDecoder,
    ) {
        if self.is_storing || context.get_time() < self.next_start_at {
            return;
        }
        let Some(epoch) = self.find_next_epoch().filter(|&epoch| !rebuild.has_fetch(epoch)) else { return };
        self.queue.remove(epoch..epoch + 1);
        let is_repaired = context.local.get_inventory().repair_epochs.contains(&epoch);
        let Some(summary) = context.local.get_epoch(epoch).filter(|_| !is_repaired) else { return };
        let (graph, offers) = (context.create_graph(summary), list_offers(context, epoch));
        let live_droplets =
            offers.iter().map(|&(_, droplet)| droplet).chain(DropletId::list_slice(context.slice));
        let droplets = select_repair_droplets(&graph, context.slice, live_droplets, &mut context.rng);
        let targets = droplets.iter().flat_map(|&droplet| graph.get_neighbors(droplet)).collect();
        decoder.open(context, epoch);
        self.repair =
            Some(Repair { epoch, droplets, fetch: Some(SymbolFetch::new(epoch, &graph, offers, targets)) });
        self.next_start_at = context.get_time();
    }

    /// Continues the repair, and mints its droplets once a decoder has their symbols.
    pub(super) fn poll(&mut self, context: &mut Context, rebuild: &Rebuild, decoder: &mut PartialDecoder) {
        let Some(Repair { epoch, droplets, fetch }) = &mut self.repair else { return };
        let epoch = *epoch;
        let stall_time = rebuild.get_stall_time(context.get_time(), epoch);
        let Some(body_bytes) = (context.local.get_epoch(epoch).map(|summary| summary.body_bytes))
            .filter(|_| stall_time.is_none_or(|time| time <= STALL_TIMEOUT))
        else {
            tracing::warn!(epoch, "cannot rebuild an epoch for repair");
            return self.cancel_repairs(context, decoder);
        };
        let progress = match (fetch, decoder.get_symbol_bytes()) {
            (Some(fetch), Some(symbol_bytes)) => fetch.request_droplets(context, symbol_bytes),
            (None, _) if rebuild.is_complete(epoch) => FetchProgress::Complete,
            _ => FetchProgress::Running,
        };
        match progress {
            FetchProgress::Running => {}
            FetchProgress::Complete => {
                context
                    .actions
                    .run_job(Job::StoreRepairDroplets { epoch, droplets: std::mem::take(droplets) });
                self.is_storing = true;
                self.end_repair(context, decoder);
            }
            FetchProgress::Unreachable => {
                self.end_fetch(context, decoder);
                self.charge_download(context, body_bytes);
            }
        }
    }

    /// Ends the current repair, if any. An unfinished epoch is queued again by a later audit.
    pub(super) fn end_repair(&mut self, context: &mut Context, decoder: &mut PartialDecoder) {
        self.end_fetch(context, decoder);
        self.repair = None;
    }

    fn end_fetch(&mut self, context: &mut Context, decoder: &mut PartialDecoder) {
        if let Some(fetch) = self.repair.as_mut().and_then(|repair| repair.fetch.take()) {
            fetch.cancel_requests(context);
            decoder.close(context);
            self.charge_download(context, fetch.requested_bytes);
        }
    }

    fn charge_download(&mut self, context: &Context, byte_count: u64) {
        let bytes_per_s = context.config.coverage.repair_bytes_per_s.get();
        self.next_start_at += Duration::from_secs_f64(byte_count as f64 / bytes_per_s as f64);
    }

    pub(super) fn handle_stored(
        &mut self,
        context: &mut Context,
        epoch: u64,
        result: Result<usize, LocalError>,
    ) {
        self.is_storing = false;
        match result {
            Ok(0) => tracing::warn!(epoch, "no repair droplet fits under the storage cap"),
            Ok(droplet_count) => return tracing::debug!(epoch, droplet_count, "minted repair droplets"),
            Err(error) => _ = context.record_local_error(error),
        }
        self.queue.clear();
    }

    /// Ends the repairs until the next audit.
    pub(super) fn cancel_repairs(&mut self, context: &mut Context, decoder: &mut PartialDecoder) {
        self.queue.clear();
        self.end_repair(context, decoder);
    }
}
