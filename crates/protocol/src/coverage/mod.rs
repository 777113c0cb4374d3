//! Auditing how many distinct slices are live, raising the alarm, and repairing. See `docs/coverage.md`.

mod audit;
mod estimate;
mod policy;
mod repair;
mod report;
mod sampling;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::{Buffer, DecodeEvent};
use rand::RngExt;

pub use policy::*;
pub use report::{
    AuditSummary, CoverageReport, CoverageRow, CoverageSnapshot, CoverageStatus, MAX_COVERAGE_ROW_COUNT,
};

use self::audit::Audit;
use self::estimate::SliceCounts;
use self::repair::Repairer;
use self::report::AuditResult;
use crate::context::Context;
use crate::ids::{ConnectionId, RequestId};
use crate::job::{Job, LocalError};
use crate::needs::Needs;
use crate::rebuild::Rebuild;
use crate::transfer::PendingRequest;

/// The delay of the first audit in audit intervals. Nodes that start together audit at different times, and
/// not while they still catch up.
const FIRST_DELAY_FACTORS: Range<f64> = 0.05..0.5;
const DELAY_FACTORS: Range<f64> = 0.5..1.5;

/// The outcomes that the audit's decoder still owes. They precede those of a later decoder of the same epoch.
#[derive(Clone, Copy, Debug, Default)]
struct PendingOutcomes {
    epoch: u64,
    is_opening: bool,
    decode_count: u32,
}

pub(crate) struct Coverage {
    audit: Option<Audit>,
    pending_outcomes: PendingOutcomes,
    next_audit_at: Duration,
    /// An audit that the operator asked for, with its epoch if one was named.
    requested_audit: Option<Option<u64>>,
    audit_count: u64,
    result: Option<Arc<AuditResult>>,
    repairer: Repairer,
}

impl Coverage {
    pub(crate) fn new(context: &mut Context) -> Self {
        Self {
            audit: None,
            pending_outcomes: PendingOutcomes::default(),
            next_audit_at: draw_audit_time(context, FIRST_DELAY_FACTORS),
            requested_audit: None,
            audit_count: 0,
            result: None,
            repairer: Repairer::default(),
        }
    }

    pub(crate) fn request_audit(&mut self, epoch: Option<u64>) {
        self.requested_audit = Some(epoch);
    }

    /// The epoch whose holders an audit needs.
    pub(crate) fn get_audited_epoch(&self) -> Option<u64> {
        self.audit.as_ref().map(|audit| audit.epoch)
    }

    /// Whether the next [`Outcome::DecoderOpened`](crate::Outcome::DecoderOpened) of `epoch` is the audit's.
    pub(crate) fn expects_opened(&self, epoch: u64) -> bool {
        self.pending_outcomes.is_opening && self.pending_outcomes.epoch == epoch
    }

    /// Whether the next [`Outcome::Decoded`](crate::Outcome::Decoded) of `epoch` is the audit's.
    pub(crate) fn expects_decoded(&self, epoch: u64) -> bool {
        self.pending_outcomes.decode_count > 0 && self.pending_outcomes.epoch == epoch
    }

    pub(crate) fn handle_opened(&mut self, context: &mut Context, result: Result<u64, LocalError>) {
        self.pending_outcomes.is_opening = false;
        match (result, &mut self.audit) {
            (Ok(symbol_bytes), Some(audit)) => audit.symbol_bytes = Some(symbol_bytes),
            (Ok(_), None) => {}
            (Err(error), _) => {
                context.record_local_error(error);
                self.end_audit(context);
            }
        }
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        let is_decoding =
            self.audit.as_mut().is_some_and(|audit| audit.handle_response(context, pending, payload));
        self.pending_outcomes.decode_count += u32::from(is_decoding);
    }

    /// Ends a request with no data. Unless `is_failure`, the holder was busy or has left.
    pub(crate) fn handle_failure(&mut self, id: RequestId, is_failure: bool) {
        if let Some(audit) = &mut self.audit {
            audit.handle_failure(id, is_failure);
        }
    }

    pub(crate) fn handle_decoded(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        events: &[DecodeEvent],
    ) {
        self.pending_outcomes.decode_count -= 1;
        if let Some(audit) = &mut self.audit {
            audit.handle_decoded(context, source, events);
        }
    }

    pub(crate) fn handle_repair_stored(
        &mut self,
        context: &mut Context,
        epoch: u64,
        result: Result<usize, LocalError>,
    ) {
        self.repairer.handle_stored(context, epoch, result);
    }

    /// Starts or interrupts background work according to the node's other `needs`, and adds its own.
    pub(crate) fn review_needs(&mut self, context: &mut Context, rebuild: &Rebuild, needs: &mut Needs) {
        if !needs.coded_epochs.is_empty() {
            self.end_audit(context);
            self.repairer.interrupt();
        } else if needs.raw_epochs.is_empty()
            && self.audit.is_none()
            && context.local.get_missing_slices().is_empty()
        {
            self.repairer.start_repair(context);
            if self.repairer.get_epoch().is_none() {
                self.start_audit(context, rebuild);
            }
        }
        let repair_epoch = self.repairer.get_epoch().filter(|epoch| !needs.coded_epochs.contains(epoch));
        needs.coded_epochs.extend(repair_epoch);
    }

    pub(crate) fn poll(&mut self, context: &mut Context, rebuild: &Rebuild, is_tick: bool) {
        if let Some(result) = &self.result {
            self.repairer.poll(context, rebuild, result);
        }
        let Some(audit) = &mut self.audit else { return };
        if is_tick {
            audit.add_candidates(context);
        }
        if !audit.has_reached_target {
            audit.request_droplets(context);
        }
        if audit.is_finished(context.get_time()) {
            let (summary, holders) = audit.summarize(context);
            let slice_counts = SliceCounts::new(holders.iter(), summary.epoch_count);
            self.end_audit(context);
            self.apply_result(context, AuditResult { summary, holders, slice_counts });
        }
    }

    fn start_audit(&mut self, context: &mut Context, rebuild: &Rebuild) {
        let is_due = self.requested_audit.is_some() || context.get_time() >= self.next_audit_at;
        let has_pending_outcomes = self.pending_outcomes.is_opening || self.pending_outcomes.decode_count > 0;
        if !is_due || has_pending_outcomes || context.local.get_epoch_count() == 0 {
            return;
        }
        let epoch = self.requested_audit.flatten().unwrap_or_else(|| self.draw_epoch(context));
        if rebuild.has_fetch(epoch) {
            return;
        }
        self.requested_audit = None;
        let Some(graph) = context.local.get_epoch(epoch).map(|summary| context.create_graph(summary)) else {
            return;
        };
        context.actions.run_job(Job::OpenDecoder { epoch, slice: None, uses_raw_bodies: false });
        self.pending_outcomes = PendingOutcomes { epoch, is_opening: true, decode_count: 0 };
        self.audit = Some(Audit::new(context, epoch, graph));
    }

    /// Draws uniformly, except that half of the audits check an epoch with an alarming estimate.
    fn draw_epoch(&self, context: &mut Context) -> u64 {
        let alarm_count = get_alarm_slice_count(&context.config.coding);
        let audited_count = self.result.as_ref().map_or(0, |result| result.summary.live_slice_count);
        match self.find_lowest_epoch(context) {
            Some((epoch, count)) if count < alarm_count.min(audited_count) && context.rng.random() => epoch,
            _ => context.rng.random_range(0..context.local.get_epoch_count()),
        }
    }

    fn end_audit(&mut self, context: &mut Context) {
        let Some(audit) = self.audit.take() else { return };
        audit.cancel_requests(context);
        context.actions.run_job(Job::CloseDecoder(audit.epoch));
        self.audit_count += 1;
        self.next_audit_at = draw_audit_time(context, DELAY_FACTORS);
    }

    fn apply_result(&mut self, context: &mut Context, result: AuditResult) {
        let AuditSummary { epoch, live_slice_count, busy_holder_count, .. } = result.summary;
        // A third of the peers cannot cause this, but a crowd of newcomers can, and repair would add to it.
        if busy_holder_count > live_slice_count {
            return tracing::info!(epoch, busy_holder_count, "discarded an audit: most holders were busy");
        }
        tracing::info!(epoch, live_slice_count, "audited an epoch");
        mark_saved_epochs(context, &result.slice_counts);
        self.repairer.plan_repairs(context, &result);
        let had_alarm = self.describe_alarm(context).is_some();
        self.result = Some(Arc::new(result));
        match self.describe_alarm(context) {
            Some(alarm) => tracing::warn!("coverage alarm: {alarm}"),
            None if had_alarm => tracing::info!("the coverage alarm has ended"),
            None => {}
        }
    }

    /// The least covered epoch that is not held raw, and its count. A raw epoch is not at risk.
    fn find_lowest_epoch(&self, context: &Context) -> Option<(u64, u32)> {
        let sealed_epochs = 0..context.local.get_epoch_count();
        self.result.as_ref()?.slice_counts.find_lowest(context.local.get_raw_epochs().gaps(&sealed_epochs))
    }

    fn describe_alarm(&self, context: &Context) -> Option<String> {
        let coding = &context.config.coding;
        let (alarm_count, min_count) = (get_alarm_slice_count(coding), coding.min_saved_slices);
        let (epoch, count) = self.find_lowest_epoch(context).filter(|(_, count)| *count < alarm_count)?;
        let comparison = match count < min_count {
            true => format!("fewer than the {min_count} that the 60% guarantee needs"),
            false => format!("fewer than {alarm_count}; the 60% guarantee needs {min_count}"),
        };
        Some(format!("epoch {epoch} has {count} verified distinct slices, {comparison}"))
    }

    pub(crate) fn get_status(&self, context: &Context) -> CoverageStatus {
        let live_slice_count = self.find_lowest_epoch(context).map(|(_, count)| count);
        let min_count = i64::from(context.config.coding.min_saved_slices);
        let repair_epochs = context.local.get_inventory().repair_epochs.iter();
        CoverageStatus {
            audit_count: self.audit_count,
            is_auditing: self.audit.is_some() || self.requested_audit.is_some(),
            live_slice_count,
            coverage_margin: live_slice_count.map(|count| i64::from(count) - min_count),
            coverage_alarm: self.describe_alarm(context),
            repair_epoch_count: repair_epochs.map(|epochs| epochs.end - epochs.start).sum(),
        }
    }

    pub(crate) fn take_snapshot(&self, context: &Context, epochs: Range<u64>) -> CoverageSnapshot {
        CoverageSnapshot::new(context, self.get_status(context), self.result.clone(), epochs)
    }
}

fn draw_audit_time(context: &mut Context, factors: Range<f64>) -> Duration {
    context.get_time() + context.config.coverage.audit_interval.mul_f64(context.rng.random_range(factors))
}

/// An estimate must delete nothing, so epochs with raw bodies are left to the challenge in `saving.rs`.
fn mark_saved_epochs(context: &mut Context, slice_counts: &SliceCounts) {
    let (local, min_count) = (&context.local, context.config.coding.min_saved_slices);
    let inventory = local.get_inventory();
    let mut epochs = &slice_counts.select_epochs(|count| count >= min_count) & &inventory.slice_epochs;
    inventory.saved_epochs.union(local.get_raw_epochs()).for_each(|range| epochs.remove(range));
    epochs.into_iter().for_each(|epochs| context.actions.run_job(Job::MarkSaved(epochs)));
}
