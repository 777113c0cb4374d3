//! Rebuilding epochs of low coverage, one at a time, to mint repair droplets from them.

use std::collections::VecDeque;
use std::time::Duration;

use cistern_code::DropletId;
use rand::RngExt;
use rangemap::RangeSet;

use super::policy::{
    MAX_REPAIRS_PER_AUDIT, compute_repair_probability, get_alarm_slice_count, select_repair_droplets,
};
use super::report::AuditResult;
use crate::context::Context;
use crate::job::{Job, LocalError};
use crate::rebuild::Rebuild;

/// A rebuild that gains no symbol for this long ends the repairs until the next audit.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    Rebuilding(u64),
    Storing(u64),
}

#[derive(Debug, Default)]
pub(super) struct Repairer {
    queue: VecDeque<u64>,
    state: State,
    next_start_at: Duration,
}

impl Repairer {
    /// The epoch that must be rebuilt, and then stay in its decoder.
    pub(super) fn get_epoch(&self) -> Option<u64> {
        match self.state {
            State::Idle => None,
            State::Rebuilding(epoch) | State::Storing(epoch) => Some(epoch),
        }
    }

    /// Decides whether this node is among those that repair, and which epochs.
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
        let (local, alarm_count) = (&context.local, get_alarm_slice_count(coding));
        let low_epochs = result.slice_counts.select_epochs(|count| count < alarm_count);
        let mut epochs: RangeSet<u64> = &low_epochs & &local.get_inventory().slice_epochs;
        let excluded = local.get_inventory().repair_epochs.union(local.get_raw_epochs());
        excluded.for_each(|range| epochs.remove(range));
        let all_epochs = epochs.into_iter().flatten();
        let (earlier, later): (Vec<u64>, Vec<u64>) = all_epochs.partition(|&epoch| epoch < summary.epoch);
        self.queue.extend(later.into_iter().chain(earlier).take(MAX_REPAIRS_PER_AUDIT));
    }

    /// Ends the current repair, because the node needs its memory and link for a rebuild of its own.
    pub(super) fn interrupt(&mut self) {
        if let State::Rebuilding(_) = self.state {
            self.state = State::Idle;
        }
    }

    pub(super) fn start_repair(&mut self, context: &Context) {
        if self.state != State::Idle || context.get_time() < self.next_start_at {
            return;
        }
        let Some(epoch) = self.queue.pop_front() else { return };
        if !context.local.get_inventory().repair_epochs.contains(&epoch) {
            self.state = State::Rebuilding(epoch);
            // The queue takes half of the mean interval, which is the least time to the next audit.
            let pause = context.config.coverage.audit_interval / (2 * MAX_REPAIRS_PER_AUDIT as u32);
            self.next_start_at = context.get_time() + pause;
        }
    }

    /// Mints the droplets once the rebuild is complete.
    pub(super) fn poll(&mut self, context: &mut Context, rebuild: &Rebuild, result: &AuditResult) {
        let State::Rebuilding(epoch) = self.state else { return };
        let is_stalled =
            rebuild.get_stall_time(context.get_time(), epoch).is_some_and(|time| time > STALL_TIMEOUT);
        if is_stalled || context.local.get_epoch(epoch).is_none() {
            tracing::warn!(epoch, "cannot rebuild an epoch for repair");
            *self = Self::default();
        } else if rebuild.is_complete(epoch)
            && let Some(summary) = context.local.get_epoch(epoch)
        {
            let graph = context.create_graph(summary);
            let holders = result.holders.iter().filter(|holder| holder.epochs.contains(&epoch));
            let slices = holders.map(|holder| holder.slice).chain([context.slice]);
            let live_droplets =
                slices.flat_map(DropletId::list_slice).chain(context.repair_lists.iter_droplets(epoch));
            let droplets = select_repair_droplets(&graph, context.slice, live_droplets, &mut context.rng);
            context.actions.run_job(Job::StoreRepairDroplets { epoch, droplets });
            self.state = State::Storing(epoch);
        }
    }

    pub(super) fn handle_stored(
        &mut self,
        context: &mut Context,
        epoch: u64,
        result: Result<usize, LocalError>,
    ) {
        self.state = State::Idle;
        match result {
            Ok(0) => tracing::warn!(epoch, "no repair droplet fits under the storage cap"),
            Ok(droplet_count) => return tracing::info!(epoch, droplet_count, "minted repair droplets"),
            Err(error) => _ = context.record_local_error(error),
        }
        self.queue.clear();
    }
}
