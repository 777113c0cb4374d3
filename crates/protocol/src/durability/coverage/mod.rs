//! Auditing how many distinct slices are live, raising the alarm, and repairing. See `docs/coverage.md`.

mod audit;
mod decoder;
mod estimate;
mod fetch;
mod policy;
mod repair;
mod report;
mod sampling;
mod schedule;

use std::ops::Range;
use std::sync::Arc;

use cistern_code::{Buffer, DecodeEvent};
use rand::RngExt;
use rangemap::RangeSet;

pub use policy::*;
pub use report::{
    AuditSummary, CoverageReport, CoverageRow, CoverageSnapshot, CoverageStatus, MAX_COVERAGE_ROW_COUNT,
};

use self::audit::Audit;
use self::decoder::PartialDecoder;
use self::estimate::SliceCounts;
use self::repair::Repairer;
use self::report::AuditResult;
use self::schedule::{AuditSchedule, iter_unconfirmed_epochs};
use crate::context::Context;
use crate::ids::ConnectionId;
use crate::job::{Job, LocalError};
use crate::needs::Needs;
use crate::rebuild::Rebuild;
use crate::transfer::PendingRequest;

/// At most one audit or repair runs at a time, and it has `decoder` and the requests of `Requester::Coverage`.
pub(crate) struct Coverage {
    audit: Option<Audit>,
    decoder: PartialDecoder,
    schedule: AuditSchedule,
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
            decoder: PartialDecoder::default(),
            schedule: AuditSchedule::new(context),
            requested_audit: None,
            audit_count: 0,
            result: None,
            repairer: Repairer::default(),
        }
    }

    pub(crate) fn request_audit(&mut self, epoch: Option<u64>) {
        self.requested_audit = Some(epoch);
    }

    /// The epoch whose holders an audit or a repair needs.
    pub(crate) fn get_epoch(&self) -> Option<u64> {
        self.audit.as_ref().map(|audit| audit.epoch).or_else(|| self.repairer.get_epoch())
    }

    /// Whether the only epoch that the node rebuilds is one that it repairs.
    pub(crate) fn is_rebuilding(&self) -> bool {
        self.repairer.get_rebuilt_epoch().is_some()
    }

    /// Whether the next [`Outcome::DecoderOpened`](crate::Outcome::DecoderOpened) of `epoch` belongs here.
    pub(crate) fn expects_opened(&self, epoch: u64) -> bool {
        self.decoder.expects_opened(epoch)
    }

    /// Whether the next [`Outcome::Decoded`](crate::Outcome::Decoded) of `epoch` belongs here.
    pub(crate) fn expects_decoded(&self, epoch: u64) -> bool {
        self.decoder.expects_decoded(epoch)
    }

    pub(crate) fn handle_opened(&mut self, context: &mut Context, result: Result<u64, LocalError>) {
        self.decoder.handle_opened(result.as_ref().ok().copied());
        if let Err(error) = result {
            context.record_local_error(error);
            self.end_audit(context);
            self.repairer.cancel_repairs(context, &mut self.decoder);
        }
    }

    pub(crate) fn handle_response(
        &mut self,
        context: &mut Context,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        let is_expected = match &mut self.audit {
            Some(audit) => audit.accept_response(pending.id, payload.len() as u64),
            None => self.repairer.get_fetch_mut().is_some_and(|fetch| fetch.accept_response(pending)),
        };
        if is_expected {
            self.decoder.decode_response(context, pending, payload);
        }
    }

    /// Ends a request with no data. Unless `is_failure`, the holder was busy or has left.
    pub(crate) fn handle_failure(&mut self, context: &Context, pending: &PendingRequest, is_failure: bool) {
        if let Some(audit) = &mut self.audit {
            audit.handle_failure(context, pending.id, is_failure);
        } else if let Some(fetch) = self.repairer.get_fetch_mut() {
            fetch.handle_failure(pending);
        }
    }

    pub(crate) fn handle_decoded(
        &mut self,
        context: &mut Context,
        source: ConnectionId,
        events: &[DecodeEvent],
    ) {
        self.decoder.handle_decoded();
        if let Some(audit) = &mut self.audit {
            audit.handle_decoded(context, source, events);
        } else if let Some(fetch) = self.repairer.get_fetch_mut() {
            fetch.handle_decoded(context, source, events);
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
            self.repairer.end_repair(context, &mut self.decoder);
        } else if needs.raw_epochs.is_empty()
            && self.decoder.is_idle()
            && !self.repairer.is_repairing()
            && context.local.get_missing_slices().is_empty()
        {
            if self.schedule.poll_due(context) || self.requested_audit.is_some() {
                self.start_audit(context, rebuild);
            } else {
                self.repairer.start_repair(context, rebuild, &mut self.decoder);
            }
        }
        needs.coded_epochs.extend(self.repairer.get_rebuilt_epoch());
    }

    pub(crate) fn poll(&mut self, context: &mut Context, rebuild: &Rebuild, is_tick: bool) {
        self.repairer.poll(context, rebuild, &mut self.decoder);
        let Some(audit) = &mut self.audit else { return };
        if is_tick {
            audit.add_candidates(context);
        }
        if let Some(symbol_bytes) = self.decoder.get_symbol_bytes().filter(|_| !audit.has_reached_target) {
            audit.request_droplets(context, symbol_bytes);
        }
        if audit.is_finished(context.get_time()) {
            let (summary, holders) = audit.summarize(context);
            let slice_counts = SliceCounts::new(holders.iter(), summary.epoch_count);
            self.end_audit(context);
            self.apply_result(context, AuditResult { summary, holders, slice_counts });
        }
    }

    fn start_audit(&mut self, context: &mut Context, rebuild: &Rebuild) {
        if context.local.get_epoch_count() == 0 {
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
        self.decoder.open(context, epoch);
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
        self.decoder.close(context);
        self.audit_count += 1;
        self.schedule.record_end(context);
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

fn mark_saved_epochs(context: &mut Context, slice_counts: &SliceCounts) {
    let min_count = context.config.coding.min_saved_slices;
    let unconfirmed_epochs: RangeSet<u64> = iter_unconfirmed_epochs(context).collect();
    let epochs = &slice_counts.select_epochs(|count| count >= min_count) & &unconfirmed_epochs;
    epochs.into_iter().for_each(|epochs| context.actions.run_job(Job::MarkSaved(epochs)));
}
