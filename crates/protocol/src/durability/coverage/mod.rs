//! Auditing how many distinct slices are live, raising the alarm, and repairing. See `journal/audit.md`.

mod audit;
mod departures;
mod estimate;
mod imports;
mod policy;
mod repair;
mod report;
mod schedule;
mod stored_alarm;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cistern_code::Buffer;
use cistern_ledger::CodingParameters;
use rand::RngExt;
use rangemap::RangeSet;

pub use policy::*;
pub use report::{
    AuditSummary, CoverageReport, CoverageRow, CoverageSnapshot, CoverageStatus, CoverageVerdict,
    MAX_COVERAGE_ROW_COUNT,
};

pub use crate::state::config::CoverageConfig;
pub use crate::state::repair_lists::MAX_REPAIR_DROPLET_COUNT;

use self::audit::Audit;
use self::departures::Departures;
use self::estimate::{Tallies, find_lowest, list_retained_epochs};
use self::imports::ImportRetention;
pub(crate) use self::repair::RepairCheck;
use self::repair::Repairer;
use self::report::AuditResult;
use self::schedule::{AuditKind, AuditSchedule, iter_unconfirmed_epochs};
use self::stored_alarm::{MAX_RUN_COUNT, StoredAlarm};
use super::SUBNET_CAP_CAUSE;
use super::deferral::Deferral;
use crate::fetch::{PendingRequest, Requester};
use crate::history::manifests::{JoinCause, SliceJoin};
use crate::history::reads::Reads;
use crate::history::rebuild::Rebuild;
use crate::history::streams::Streams;
use crate::peers::{Peering, TourProgress, VisitNeeds};
use crate::ranges::subtract_ranges;
use crate::saved_rule::{Tally, Verdict};
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::holders::{are_holders_loaded, is_limited_by_subnet_cap};
use crate::state::node::NodeState;
use crate::state::overlaps::select_epochs;
use crate::sync::needs::Needs;
use crate::wire::event::Actions;
use crate::wire::job::Job;
use crate::wire::read_job::{ReadOutcome, ReadStep};

/// The rebuild of a read ends a paused audit after this time without progress, since it then needs other peers.
const MAX_PAUSED_STALL_TIME: Duration = Duration::from_secs(3);
/// A requested or periodic audit waits this long for the end of all fetches. It then runs beside them.
const MAX_FETCH_WAIT: Duration = Duration::from_secs(30);

/// At most one audit or repair runs at a time.
pub(crate) struct Coverage {
    audit: Option<Audit>,
    /// Whether `audit` waits for an epoch that a read rebuilds.
    is_audit_paused: bool,
    /// Whether `audit` continues beside an urgent fetch.
    has_audit_precedence: bool,
    /// Whether the latest audit that loaded holders may not refuse has ended with no result, so that `result` is outdated.
    was_interrupted: bool,
    /// Since when fetches have kept a requested or periodic audit from starting.
    waiting_since: Option<Duration>,
    schedule: AuditSchedule,
    /// Exists from when an early audit is due until an audit starts.
    deferral: Option<Deferral>,
    /// An audit that the operator asked for, with its epoch if one was named.
    requested_audit: Option<Option<u64>>,
    /// The `requested_audit` that the running audit serves.
    running_request: Option<Option<u64>>,
    /// Whether a slice join waits for `requested_audit`, which therefore must not wait for the join.
    is_join_waiting: bool,
    audit_count: u64,
    result: Option<Arc<AuditResult>>,
    /// The tallies of `result`, without the epochs that were raw during its audit. Those are pruned only on a newer proof.
    coded_tallies: Tallies,
    /// The low tallies of the latest audit or census, and its kind.
    alarm: Option<(Tallies, AuditKind)>,
    /// The epochs that earlier audits have found at risk, and that none has found saved since. Claims do not remove them.
    at_risk_epochs: RangeSet<u64>,
    /// The epoch of the latest audit and its tally, if it is raw here and was not saved. It outlasts a restart.
    raw_tally: Option<(u64, Tally)>,
    /// The content of the last `Job::SaveCoverageAlarm`.
    stored_alarm: Vec<u8>,
    is_limited_by_subnet_cap: bool,
    audited_epoch_count: u64,
    pub(crate) repairer: Repairer,
    pub(crate) imports: ImportRetention,
    pub(crate) departures: Departures,
}

impl Coverage {
    pub(crate) fn new(node: &NodeState, fetcher: &mut Fetcher, stored_alarm: Vec<u8>) -> Self {
        let mut schedule = AuditSchedule::new(node, fetcher);
        let alarm = StoredAlarm::decode(&stored_alarm);
        let raw_tally = alarm.as_ref().and_then(|alarm| alarm.raw_tally);
        let at_risk_epochs = alarm.iter().flat_map(|alarm| alarm.at_risk_epochs.clone());
        let at_risk_epochs = at_risk_epochs.filter(|epochs| !epochs.is_empty()).collect();
        let departures = Departures::new(node, &mut fetcher.rng, alarm.as_ref());
        let alarm = alarm.filter(StoredAlarm::has_audit_result).map(|alarm| {
            schedule.restore_alarm(node, fetcher, alarm.is_shortfall_persistent);
            (alarm.get_tallies(), alarm.kind)
        });
        let mut coverage = Self {
            audit: None,
            is_audit_paused: false,
            has_audit_precedence: false,
            was_interrupted: false,
            waiting_since: None,
            schedule,
            deferral: None,
            requested_audit: None,
            running_request: None,
            is_join_waiting: false,
            audit_count: 0,
            result: None,
            coded_tallies: Tallies::new(),
            alarm,
            at_risk_epochs,
            raw_tally,
            stored_alarm,
            is_limited_by_subnet_cap: false,
            audited_epoch_count: 0,
            repairer: Repairer::default(),
            imports: ImportRetention::default(),
            departures,
        };
        coverage.publish_alarm(node, false);
        coverage
    }

    /// Notes that a holder may have left.
    pub(crate) fn record_loss(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        if self.departures.record_loss(node, peering, fetcher) {
            self.save_alarm(node, actions);
        }
    }

    pub(crate) fn request_audit(&mut self, epoch: Option<u64>) {
        self.requested_audit = Some(epoch);
    }

    /// Schedules a census `interval` after the last audit, if a raw offer may show an epoch that the network has not saved.
    pub(crate) fn review_offer_census(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        interval: Option<Duration>,
    ) {
        self.schedule.review_offer_census(node, fetcher, interval);
    }

    pub(crate) fn follow_join(&mut self, join: &mut SliceJoin) {
        self.is_join_waiting = join.cause == JoinCause::NotSaved;
        if let Some(epoch) = join.audit_request.take().filter(|_| self.audit.is_none()) {
            self.requested_audit.get_or_insert(Some(epoch));
        }
    }

    /// The epoch whose holders an audit or a repair needs.
    pub(crate) fn get_epoch(&self, node: &NodeState) -> Option<u64> {
        let audit = self.audit.as_ref().filter(|audit| audit.needs_holders(node.get_time()));
        audit.map(|audit| audit.epoch).or_else(|| self.repairer.get_epoch())
    }

    pub(crate) fn is_visit_review_due(&self, now: Duration) -> bool {
        self.audit.as_ref().is_some_and(|audit| audit.is_visit_review_due(now))
    }

    pub(crate) fn review_visits(
        &mut self,
        node: &NodeState,
        peering: &mut Peering,
        fetcher: &Fetcher,
    ) -> Option<VisitNeeds> {
        match self.audit.as_mut().filter(|audit| audit.needs_holders(node.get_time())) {
            Some(audit) => Some(audit.review_visits(node, peering, fetcher)),
            None => self.repairer.review_visits(node, peering),
        }
    }

    pub(crate) fn record_visits(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &Fetcher,
        progress: &TourProgress,
    ) {
        self.audit.iter_mut().for_each(|audit| audit.record_visits(node, peering, fetcher, progress));
    }

    /// Whether an audit is in progress or requested.
    pub(crate) fn is_auditing(&self) -> bool {
        self.audit.is_some() || self.requested_audit.is_some()
    }

    /// Whether the periodic audit is in progress, which visits all holders whatever their load.
    pub(crate) fn is_auditing_periodically(&self) -> bool {
        self.running_request.is_none()
            && self
                .audit
                .as_ref()
                .is_some_and(|audit| audit.kind == AuditKind::Sampling && !audit.is_background)
    }

    /// Whether an audit outlasts the current urgent fetch.
    pub(crate) fn is_auditing_during_fetch(&self) -> bool {
        self.is_audit_paused || self.has_audit_precedence
    }

    /// Whether an audit or a repair is in progress.
    pub(crate) fn is_running(&self) -> bool {
        self.audit.is_some() || self.repairer.is_repairing()
    }

    /// When to call [`Self::review_needs`] if no input changes.
    pub(crate) fn get_next_timeout(&self) -> Duration {
        if self.is_running() || self.requested_audit.is_some() {
            Duration::ZERO
        } else {
            (self.schedule.get_next_timeout().min(self.imports.get_next_timeout()))
                .min(self.departures.get_recount_time())
        }
    }

    /// The number of audits that have started, without censuses.
    pub(crate) fn count_started_audits(&self) -> u64 {
        self.audit_count
            + u64::from(self.audit.as_ref().is_some_and(|audit| audit.kind == AuditKind::Sampling))
    }

    /// The number of epochs for which an audit has sought holders.
    pub(crate) fn get_audited_epoch_count(&self) -> u64 {
        self.audited_epoch_count
    }

    pub(crate) fn handle_response(
        &mut self,
        actions: &mut Actions,
        reads: &mut Reads,
        pending: &PendingRequest,
        payload: Buffer,
    ) {
        if let Some(audit) = &mut self.audit
            && let Some(session) = reads.sessions.get_mut(&audit.epoch)
            && let Some(droplet) = audit.accept_response(pending.id, payload.len() as u64)
        {
            session.verify_droplet(actions, droplet, Some((pending.connection, payload)));
        }
    }

    /// Ends a request with no data. Unless `is_failure`, the holder was busy or has left.
    pub(crate) fn handle_failure(&mut self, pending: &PendingRequest, is_failure: bool) {
        if let Some(audit) = &mut self.audit {
            audit.handle_failure(pending.id, is_failure);
        }
    }

    pub(crate) fn handle_read_outcome(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        outcome: &ReadOutcome,
    ) {
        let (ReadOutcome::Opened { epoch, .. } | ReadOutcome::Resolved { step: ReadStep { epoch, .. }, .. }) =
            *outcome;
        let Some(audit) = self.audit.as_mut().filter(|audit| audit.epoch == epoch) else { return };
        match *outcome {
            ReadOutcome::Opened { result: Ok(_), .. } => {}
            ReadOutcome::Resolved { step, result: Ok(is_correct) } => {
                audit.handle_verdict(node, peering, fetcher, step, is_correct)
            }
            _ => self.end_audit(node, peering, fetcher, actions),
        }
    }

    /// Starts or interrupts background work according to the node's other `needs`, and adds its own.
    pub(crate) fn review_needs(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        needs: &mut Needs,
        streams: &Streams,
        rebuild: &Rebuild,
    ) {
        let local = &node.local;
        // A node that has stored no slice has nothing to repair, and keeps searching for its first epoch.
        let lacks_only_idle_slices = local.get_missing_slices().iter().all(|epochs| {
            needs.idle_epochs.gaps(epochs).next().is_none()
                && (!local.get_inventory().slice_epochs.is_empty() || peering.is_leaving())
        });
        let is_read =
            |epoch| streams.iter_windows(local).any(|window| window.is_read && window.next_epoch == epoch);
        let is_stalled = |epoch| {
            rebuild.get_stall_time(node.get_time(), epoch).is_some_and(|time| time >= MAX_PAUSED_STALL_TIME)
        };
        let mut urgent_epochs =
            needs.coded_epochs.iter().copied().filter(|epoch| !needs.idle_epochs.contains(epoch));
        let is_any_urgent = needs.is_any_urgent(&needs.coded_epochs);
        let is_fetching = is_any_urgent || needs.is_any_urgent(&needs.raw_epochs) || !lacks_only_idle_slices;
        if is_fetching {
            self.start_beside_fetch(node, peering, fetcher, lacks_only_idle_slices);
        } else {
            self.waiting_since = None;
        }
        // A recount requests nothing, so no fetch pauses or ends it.
        let is_recounting = self.audit.as_ref().is_some_and(|audit| audit.is_recount);
        let can_continue =
            self.audit.as_ref().is_some_and(|audit| !is_recounting && !audit.has_timed_out(node));
        // Streams stall when holders are lost, so their retries must not interrupt every audit that would show it.
        let was_delayed = self.was_interrupted || self.audit.as_ref().is_some_and(|audit| audit.has_waited);
        self.has_audit_precedence = is_any_urgent && can_continue && was_delayed && lacks_only_idle_slices;
        // Reads may follow each other faster than an audit ends, so they only pause it.
        self.is_audit_paused = is_any_urgent
            && can_continue
            && !self.has_audit_precedence
            && urgent_epochs.all(|epoch| is_read(epoch) && !is_stalled(epoch));
        if is_any_urgent && !self.is_audit_paused && !self.has_audit_precedence {
            if !is_recounting {
                self.interrupt_audit(node, peering, fetcher, actions);
            }
            self.repairer.end_repair();
        } else if self.is_join_waiting && self.requested_audit.is_some() && !self.is_running() {
            self.start_audit(node, fetcher, AuditKind::Sampling, None);
        } else if !is_fetching && !self.is_running() {
            // A drain requests the audits that it needs. Any other would take the connections of its drawn successors.
            let due_kind = self.schedule.poll_due(node, peering, fetcher).filter(|_| !peering.is_leaving());
            let recounted_epoch = (self.departures.poll_recount(node, &mut fetcher.rng))
                .filter(|_| !peering.is_leaving() && due_kind.is_none() && self.requested_audit.is_none());
            let due_kind = due_kind.or(recounted_epoch.map(|_| AuditKind::Census));
            let due_kind = due_kind.filter(|_| !self.review_deferral(node, peering, fetcher));
            match self.requested_audit.map(|_| AuditKind::Sampling).or(due_kind) {
                Some(kind) => self.start_audit(node, fetcher, kind, recounted_epoch),
                None => {
                    let holders = self.result.as_ref().map_or(&[][..], |result| &result.holders);
                    self.repairer.start_repair(node, fetcher, holders)
                }
            }
        }
        self.audit.iter_mut().for_each(|audit| audit.has_shared_dials |= is_fetching);
        needs.reads.audit_epoch =
            self.audit.as_ref().filter(|audit| audit.kind == AuditKind::Sampling).map(|audit| audit.epoch);
        self.repairer.add_needs(node, needs);
    }

    pub(crate) fn poll(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        rebuild: &Rebuild,
        reads: &mut Reads,
        is_tick: bool,
    ) {
        self.repairer.poll(node, fetcher, actions, rebuild, reads);
        let Some(audit) = &mut self.audit else { return };
        if audit.must_yield() {
            tracing::info!(epoch = audit.epoch, "postponed an audit: most holders are busy");
            return self.end_audit(node, peering, fetcher, actions);
        }
        if is_tick {
            audit.update_holdings(node, fetcher);
            audit.add_candidates(node, peering, fetcher);
        }
        if self.is_audit_paused {
            return audit.reset_quiet_time(node.get_time());
        }
        if let Some(session) = reads.sessions.get(&audit.epoch).filter(|_| audit.kind == AuditKind::Sampling)
        {
            audit.request_droplets(node, fetcher, actions, session);
        }
        if (is_tick || audit.has_reached_target) && audit.is_finished(node, peering, fetcher) {
            if audit.is_recount {
                if audit.depends_on_undialed_holders(node, peering, fetcher) {
                    self.departures.schedule_recount(node, &mut fetcher.rng);
                } else {
                    let claimed_epochs = audit.list_saved_epochs(node, peering, fetcher, true);
                    self.departures.record_recount(node, &mut fetcher.rng, &claimed_epochs);
                }
                self.save_alarm(node, actions);
                return self.end_audit(node, peering, fetcher, actions);
            }
            if audit.has_waited && audit.depends_on_undialed_holders(node, peering, fetcher) {
                return self.end_audit(node, peering, fetcher, actions);
            }
            let result = audit.summarize(node, peering, fetcher);
            if let Some(audit) = self.take_audit(node, peering, fetcher, actions) {
                self.apply_result(node, peering, fetcher, actions, result, &audit);
                self.save_alarm(node, actions);
            }
        }
    }

    /// Starts a due recount, or an audit that has waited. Fetches fail and repeat without a pause exactly when holders are lost.
    fn start_beside_fetch(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        can_audit: bool,
    ) {
        let now = node.get_time();
        let is_due = self.requested_audit.is_some() || self.schedule.is_periodic_due(now);
        let can_start = !self.is_running() && !peering.is_leaving();
        self.waiting_since = (can_start && can_audit && is_due).then(|| self.waiting_since.unwrap_or(now));
        if self.waiting_since.take_if(|since| now >= *since + MAX_FETCH_WAIT).is_some() {
            self.start_audit(node, fetcher, AuditKind::Sampling, None);
            self.audit.iter_mut().for_each(|audit| audit.has_waited = true);
        } else if can_start
            && let Some(epoch) = self.departures.poll_recount(node, &mut fetcher.rng)
            && !self.review_deferral(node, peering, fetcher)
        {
            self.start_audit(node, fetcher, AuditKind::Census, Some(epoch));
        }
    }

    /// Returns whether the due audit waits for loaded holders. Each joiner needs one, and would dial them all.
    fn review_deferral(&mut self, node: &NodeState, peering: &Peering, fetcher: &Fetcher) -> bool {
        let now = node.get_time();
        node.local.role == Role::Full
            && !self.schedule.is_periodic_due(now)
            && (self.deferral.get_or_insert(Deferral::new(now)))
                .review_load(now, are_holders_loaded(node, peering, fetcher))
    }

    fn start_audit(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        kind: AuditKind,
        recounted_epoch: Option<u64>,
    ) {
        self.deferral = None;
        if node.local.get_epoch_count() == 0 {
            return;
        }
        let is_background = self.requested_audit.is_none()
            && kind == AuditKind::Sampling
            && !self.schedule.is_periodic_due(node.get_time());
        // Periodic audits stay random, or holders could keep only the epoch that is next.
        self.running_request = self.requested_audit.take_if(|_| recounted_epoch.is_none());
        let epoch = (self.running_request.flatten().or(recounted_epoch))
            .or_else(|| find_estimated_epoch(node).filter(|_| is_background))
            .unwrap_or_else(|| self.draw_epoch(node, fetcher));
        let Some(graph) = node.local.get_epoch(epoch).map(|summary| node.create_graph(summary)) else {
            return;
        };
        let audit = Audit::new(node, epoch, graph, kind, is_background, self.schedule.audit_timeout);
        self.audit.insert(audit).is_recount = recounted_epoch.is_some();
    }

    /// Draws uniformly, except that half of the audits check an epoch with an alarming estimate.
    fn draw_epoch(&self, node: &NodeState, fetcher: &mut Fetcher) -> u64 {
        let alarm_count = get_alarm_slice_count(&node.config.coding);
        let audited_count = self.result.as_ref().map_or(0, |result| result.summary.live_slice_count);
        match self.find_lowest_epoch(node) {
            Some((epoch, tally))
                if tally.verified_count < alarm_count.min(audited_count) && fetcher.rng.random() =>
            {
                epoch
            }
            _ => fetcher.rng.random_range(0..node.local.get_epoch_count()),
        }
    }

    /// Ends the audit, if one runs, in favor of other work. A requested one is repeated afterwards, and a periodic one soon.
    pub(crate) fn interrupt_audit(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        let Some(audit) = self.take_audit(node, peering, fetcher, actions) else { return };
        self.requested_audit = self.requested_audit.or(self.running_request);
        if audit.kind == AuditKind::Sampling && !audit.is_background {
            self.schedule.expedite_periodic_audit(node, fetcher);
        }
    }

    fn end_audit(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) {
        self.take_audit(node, peering, fetcher, actions);
    }

    /// Ends the audit, if one runs, and returns it.
    fn take_audit(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
    ) -> Option<Audit> {
        let audit = self.audit.take()?;
        fetcher.requests.cancel_claims(Requester::Audit, |_| true, actions);
        self.audit_count += u64::from(audit.kind == AuditKind::Sampling);
        if !audit.is_recount {
            self.schedule.record_end(node, audit.kind, audit.is_finished(node, peering, fetcher));
        }
        if audit.kind == AuditKind::Sampling && !audit.is_background {
            self.was_interrupted = true;
            self.schedule.postpone_periodic_audit(node, fetcher);
        }
        Some(audit)
    }

    fn apply_result(
        &mut self,
        node: &mut NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        result: AuditResult,
        audit: &Audit,
    ) {
        let kind = audit.kind;
        let AuditSummary { epoch, epoch_count, live_slice_count, busy_holder_count, .. } = result.summary;
        let coding = node.config.coding;
        let select_verdict =
            |verdict| select_epochs(&result.tallies, |tally| tally.get_verdict(&coding) == verdict);
        if self.alarm.as_ref().is_some_and(|(_, kind)| *kind == AuditKind::Sampling) {
            self.at_risk_epochs = self.list_epochs_at_risk(node);
        }
        self.at_risk_epochs = subtract_ranges(&self.at_risk_epochs, &select_verdict(Verdict::Saved));
        let is_unknown = select_verdict(Verdict::Unknown).contains(&epoch);
        self.schedule.has_enough_claims = !select_verdict(Verdict::NotSaved).contains(&epoch);
        let mut coded_tallies = result.tallies.clone();
        let retained_epochs = list_retained_epochs(node);
        retained_epochs.union(&audit.raw_epochs).for_each(|epochs| coded_tallies.remove(epochs));
        // A third of the peers cannot cause this, but a crowd of newcomers can, and repair would add to it.
        let refusal_count = peering.iter_refusing_addresses(node.now).count() as u32;
        if is_unknown && busy_holder_count + refusal_count > live_slice_count {
            tracing::info!(epoch, busy_holder_count, "most holders did not answer an audit");
            // Loaded holders refuse a background audit, so it shows nothing.
            if kind == AuditKind::Sampling && !audit.is_background {
                self.set_result(node, result, coded_tallies);
                self.report_unanswered_audit(node, fetcher, audit);
            }
            return;
        }
        if kind == AuditKind::Sampling || !is_unknown {
            self.audited_epoch_count = epoch_count;
        }
        if kind == AuditKind::Sampling {
            let alarm_count = get_alarm_slice_count(&coding);
            let has_enough_claims = is_unknown
                || result.tallies.get(&epoch).is_some_and(|tally| tally.claimed_count >= alarm_count);
            let has_shortfall = has_enough_claims && live_slice_count < alarm_count;
            self.schedule.record_shortfall(node, fetcher, has_shortfall, true, audit);
        }
        let is_shortfall_persistent = self.schedule.is_answered_shortfall_persistent();
        node.proofs.unsaved_epochs = select_verdict(Verdict::NotSaved);
        node.proofs.judged_epoch_count = epoch_count;
        if is_shortfall_persistent {
            node.proofs.unsaved_epochs.extend(select_verdict(Verdict::Unknown));
        }
        let had_alarm = self.describe_alarm(node).is_some();
        let low_tallies = coded_tallies.clone().into_iter().filter(|(_, tally)| match kind {
            AuditKind::Sampling => is_coverage_low(&coding, tally, is_shortfall_persistent),
            AuditKind::Census => tally.get_verdict(&coding) == Verdict::NotSaved,
        });
        let mut low_tallies: Tallies = low_tallies.collect();
        // Claims raise no alarm, but neither do they end one that samples have raised.
        let sampled_alarm = self.alarm.take_if(|(_, kind)| had_alarm && *kind == AuditKind::Sampling);
        let mut is_inconclusive = false;
        self.alarm = Some(match sampled_alarm {
            Some(alarm) if kind == AuditKind::Census => alarm,
            Some((previous_tallies, _)) => {
                let unverified_tallies = select_unverified(&coding, &coded_tallies, &previous_tallies);
                is_inconclusive = low_tallies.is_empty() && !unverified_tallies.is_empty();
                low_tallies.extend(unverified_tallies);
                (low_tallies, kind)
            }
            None => (low_tallies, kind),
        });
        self.is_limited_by_subnet_cap =
            is_limited_by_subnet_cap(node, peering, fetcher, epoch, audit.get_visited_claims().clone());
        // Peers' repair droplets do not count here, since liars and release 0.2.0 mint them for unsaved history too.
        let once_saved_epochs = self.repairer.list_once_saved_epochs(node, 0);
        if let Some(census_at) = self.imports.record_audit(
            node,
            peering,
            fetcher,
            &result.tallies,
            &once_saved_epochs,
            audit.started_at,
        ) {
            self.schedule.repeat_census(census_at);
        }
        if kind == AuditKind::Sampling {
            tracing::info!(epoch, live_slice_count, "audited an epoch");
            if !select_verdict(Verdict::Saved).contains(&epoch) {
                node.proofs.estimated_epochs.remove(epoch..epoch + 1);
            }
            self.record_saved_epochs(node, peering, fetcher, actions, audit);
            if node.proofs.is_draining() {
                let findings = audit.collect_findings(node, peering, fetcher);
                node.proofs.record_findings(node.now.monotonic, findings);
            }
            // The repairs of the last conclusive audit continue. More would add to the load of busy holders.
            if !is_inconclusive {
                self.repairer.plan_repairs(
                    node,
                    fetcher,
                    &result.summary,
                    &coded_tallies,
                    is_shortfall_persistent,
                );
            }
            self.set_result(node, result, coded_tallies);
            self.report_persistent_shortfall(node);
        }
        self.publish_alarm(node, had_alarm);
    }

    fn set_result(&mut self, node: &NodeState, result: AuditResult, coded_tallies: Tallies) {
        let epoch = result.summary.epoch;
        self.raw_tally = (result.tallies.get(&epoch))
            .filter(|tally| {
                !coded_tallies.contains_key(&epoch)
                    && tally.get_verdict(&node.config.coding) != Verdict::Saved
            })
            .map(|&tally| (epoch, tally));
        (self.result, self.coded_tallies, self.was_interrupted) =
            (Some(Arc::new(result)), coded_tallies, false);
    }

    /// Whether `result` is that of the latest audit, and other work has not delayed the next one by a whole interval.
    fn is_result_current(&self, node: &NodeState) -> bool {
        let is_overdue = self.audit.is_none()
            && self
                .schedule
                .is_periodic_due(node.get_time().saturating_sub(node.config.coverage.audit_interval));
        self.result.is_some() && !self.was_interrupted && !is_overdue
    }

    /// Takes the latest result, in which most holders did not answer. It changes only the verdict and the alarm.
    fn report_unanswered_audit(&mut self, node: &NodeState, fetcher: &mut Fetcher, audit: &Audit) {
        let had_alarm = self.describe_alarm(node).is_some();
        self.schedule.record_shortfall(node, fetcher, true, false, audit);
        self.report_persistent_shortfall(node);
        self.publish_alarm(node, had_alarm);
    }

    /// Adds the epochs with too few verified slices in the latest result to the alarm, if earlier audits agree.
    fn report_persistent_shortfall(&mut self, node: &NodeState) {
        if self.schedule.is_shortfall_persistent() {
            let mut tallies = self.alarm.take().map(|(tallies, _)| tallies).unwrap_or_default();
            tallies.extend(select_low_tallies(&node.config.coding, &self.coded_tallies));
            self.alarm = Some((tallies, AuditKind::Sampling));
        }
    }

    fn save_alarm(&mut self, node: &NodeState, actions: &mut Actions) {
        // A reader audits only on request, so its alarm would never end.
        let mut alarm = match self.alarm.as_ref().filter(|_| node.config.role != Role::Reader) {
            Some((tallies, kind)) => {
                let mut alarm = StoredAlarm::new(tallies, *kind, self.schedule.is_shortfall_persistent());
                alarm.raw_tally = self.raw_tally;
                alarm
            }
            None => StoredAlarm::new(&Tallies::new(), AuditKind::Sampling, false),
        };
        alarm.unclaimed_epochs.extend(self.departures.unclaimed_epochs.iter().take(MAX_RUN_COUNT).cloned());
        alarm.at_risk_epochs.extend(self.at_risk_epochs.iter().take(MAX_RUN_COUNT).cloned());
        alarm.recount_unix_ms = self.departures.get_recount_unix_ms();
        let bytes = alarm.encode();
        if bytes != self.stored_alarm {
            self.stored_alarm = bytes.clone();
            actions.run_job(Job::SaveCoverageAlarm(bytes));
        }
    }

    /// Logs the alarm, and tells the schedule how many slices would end it.
    fn publish_alarm(&mut self, node: &NodeState, had_alarm: bool) {
        let coding = &node.config.coding;
        self.schedule.recovery_slice_count = self.alarm.as_ref().and_then(|(tallies, kind)| {
            let required_count = find_lowest_coded(node, tallies)?.1.get_required_count(coding);
            Some(match kind {
                AuditKind::Sampling => required_count.max(get_alarm_slice_count(coding)),
                AuditKind::Census => required_count,
            })
        });
        match self.describe_alarm(node) {
            Some(alarm) => tracing::warn!("coverage alarm: {alarm}"),
            None if had_alarm => tracing::info!("the coverage alarm has ended"),
            None => {}
        }
    }

    /// Marks only the epoch of `audit`. Its samples show nothing about the other saved epochs, which are estimates.
    /// The mark sets `saved_height`, by which a ledger deletes blocks, so it must not rest on manifest keys.
    fn record_saved_epochs(
        &mut self,
        node: &mut NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        audit: &Audit,
    ) {
        let saved_epochs = audit.list_saved_epochs(node, peering, fetcher, true);
        if saved_epochs.contains(&audit.epoch)
            && iter_unconfirmed_epochs(node).any(|epochs| epochs.contains(&audit.epoch))
        {
            self.schedule.record_confirmation(node, fetcher, audit);
            let epochs = audit.epoch..audit.epoch + 1;
            match audit.list_saved_epochs(node, peering, fetcher, false).contains(&audit.epoch) {
                true => actions.run_job(Job::MarkSaved(epochs)),
                false => node.proofs.key_confirmed_epochs.insert(epochs),
            }
        }
        node.proofs.record_audit(node.now.monotonic, &saved_epochs);
        self.departures.record_audit(&saved_epochs);
        self.repairer.once_estimated_epochs.extend(saved_epochs.iter().cloned());
        node.proofs.estimated_epochs.extend(saved_epochs);
    }

    fn find_lowest_epoch(&self, node: &NodeState) -> Option<(u64, Tally)> {
        find_lowest_coded(node, &self.coded_tallies)
    }

    fn describe_alarm(&self, node: &NodeState) -> Option<String> {
        let (coding, (tallies, kind)) = (&node.config.coding, self.alarm.as_ref()?);
        let (epoch, tally) = find_lowest_coded(node, tallies)?;
        let Tally { verified_count, claimed_count, .. } = tally;
        let required_count = tally.get_required_count(coding);
        let count = match kind {
            AuditKind::Sampling => {
                format!("{verified_count} verified distinct slices of {claimed_count} claimed")
            }
            AuditKind::Census => format!("{claimed_count} distinct slices on dialable nodes"),
        };
        let comparison = match tally.get_verdict(coding) {
            Verdict::NotSaved => format!("fewer than the {required_count} that the 60% guarantee needs"),
            _ => format!(
                "fewer than {}; the 60% guarantee needs {required_count}",
                get_alarm_slice_count(coding)
            ),
        };
        let alarm = format!("epoch {epoch} has {count}, {comparison}");
        Some(if self.is_limited_by_subnet_cap { format!("{alarm}; {SUBNET_CAP_CAUSE}") } else { alarm })
    }

    pub(crate) fn find_first_epoch_at_risk(&self, node: &NodeState) -> Option<u64> {
        self.list_epochs_at_risk(node).first().map(|epochs| epochs.start)
    }

    /// The epochs for which the alarm shows too few holders, whenever they were found saved. A holder that has failed
    /// the audit of one epoch may still have the others.
    fn list_epochs_at_risk(&self, node: &NodeState) -> RangeSet<u64> {
        let Some((tallies, kind)) =
            self.alarm.as_ref().filter(|_| self.get_verdict(node) == CoverageVerdict::AtRisk)
        else {
            return RangeSet::new();
        };
        let summary =
            self.result.as_ref().filter(|_| *kind == AuditKind::Sampling).map(|result| &result.summary);
        let coding = &node.config.coding;
        // A census, or an audit before a restart, names no epoch of its own.
        let mut epochs = select_epochs(tallies, |tally| match summary {
            Some(summary) => {
                tally.claimed_count + summary.failed_holder_count < tally.get_required_count(coding)
            }
            None => tally.get_verdict(coding) != Verdict::Saved,
        });
        let is_unsaved =
            |epoch: &u64| tallies.get(epoch).is_some_and(|tally| tally.get_verdict(coding) != Verdict::Saved);
        epochs.extend(summary.map(|summary| summary.epoch).filter(is_unsaved).map(|epoch| epoch..epoch + 1));
        subtract_ranges(&(&epochs | &self.at_risk_epochs), &list_retained_epochs(node))
    }

    /// Applies the rule for "saved" to the least covered epoch, as `cistern verify` does to each.
    fn get_verdict(&self, node: &NodeState) -> CoverageVerdict {
        if !subtract_ranges(&self.at_risk_epochs, &list_retained_epochs(node)).is_empty() {
            return CoverageVerdict::AtRisk;
        }
        let alarm_tally = self.alarm.as_ref().and_then(|(tallies, _)| find_lowest_coded(node, tallies));
        // Where every epoch is raw, the audited one shows whether the network could save it.
        let audited_tally = self.result.as_ref().and_then(|result| result.tallies.get(&result.summary.epoch));
        let restored_tally = self.raw_tally.filter(|(epoch, _)| list_retained_epochs(node).contains(epoch));
        let audited_tally = audited_tally.copied().or(restored_tally.map(|(_, tally)| tally));
        let tallies =
            [alarm_tally, self.find_lowest_epoch(node)].into_iter().flatten().map(|(_, tally)| tally);
        let get_verdict = |tally: Tally| tally.get_verdict(&node.config.coding);
        // The alarm may be older than the latest audit, and then show only a thin margin.
        let verdict = tallies
            .map(get_verdict)
            .reduce(|alarm, latest| if alarm == Verdict::Saved { latest } else { alarm });
        match verdict.or(audited_tally.map(get_verdict)) {
            Some(Verdict::Saved) if self.is_result_current(node) => CoverageVerdict::Safe,
            Some(Verdict::NotSaved) => CoverageVerdict::AtRisk,
            Some(Verdict::Unknown) if self.schedule.is_shortfall_persistent() => CoverageVerdict::AtRisk,
            Some(Verdict::Saved | Verdict::Unknown) | None => CoverageVerdict::NotChecked,
        }
    }

    pub(crate) fn get_status(&self, node: &NodeState) -> CoverageStatus {
        let tally = self.find_lowest_epoch(node).map(|(_, tally)| tally);
        let repair_epochs = node.local.get_inventory().repair_epochs.iter();
        CoverageStatus {
            coverage_verdict: self.get_verdict(node),
            audit_count: self.audit_count,
            is_auditing: self.is_auditing(),
            live_slice_count: tally.map(|tally| tally.verified_count),
            coverage_margin: tally.and_then(|tally| get_known_margin(&node.config.coding, &tally)),
            coverage_alarm: self.describe_alarm(node),
            repair_epoch_count: repair_epochs.map(|epochs| epochs.end - epochs.start).sum(),
        }
    }

    pub(crate) fn take_snapshot(&self, node: &NodeState, epochs: Range<u64>) -> CoverageSnapshot {
        CoverageSnapshot::new(node, self.get_status(node), self.result.clone(), epochs)
    }
}

/// The `tallies` with too few verified slices to end an alarm.
fn select_low_tallies(coding: &CodingParameters, tallies: &Tallies) -> Tallies {
    tallies.clone().into_iter().filter(|(_, tally)| is_coverage_low(coding, tally, true)).collect()
}

/// Those of [`select_low_tallies`] for the epochs of `alarm_tallies`.
fn select_unverified(coding: &CodingParameters, tallies: &Tallies, alarm_tallies: &Tallies) -> Tallies {
    let mut unverified = select_low_tallies(coding, tallies);
    alarm_tallies.gaps(&(0..u64::MAX)).for_each(|epochs| unverified.remove(epochs));
    unverified
}

/// The lowest unconfirmed epoch that an audit of another epoch has estimated to be saved.
fn find_estimated_epoch(node: &NodeState) -> Option<u64> {
    let unconfirmed_epochs = RangeSet::from_iter(iter_unconfirmed_epochs(node));
    unconfirmed_epochs.intersection(&node.proofs.estimated_epochs).next().map(|epochs| epochs.start)
}

/// The least covered epoch of `tallies` that is not retained.
fn find_lowest_coded(node: &NodeState, tallies: &Tallies) -> Option<(u64, Tally)> {
    find_lowest(tallies, list_retained_epochs(node).gaps(&(0..node.local.get_epoch_count())))
}
