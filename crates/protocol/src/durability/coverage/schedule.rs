//! When the next audit starts.
//!
//! Besides the periodic audits, a node audits early while it has *unconfirmed* epochs: it holds their slice, got
//! it without their raw bodies, and does not know yet that the network has saved them. If the known peers claim too few
//! slices for that, it runs one *census* instead: an audit that dials the holders and requests nothing. A storage
//! node runs one to check a raw offer of an old epoch, since made-up addresses can hide that the holders are too few.
//!
//! Early audits follow a mass join, so they run in the background: a loaded holder refuses them. Periodic ones take
//! their fair share, or greedy peers could prevent every audit and so every repair.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::audit::Audit;
use crate::peers::Peering;
use crate::ranges::subtract_ranges;
use crate::state::config::Role;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;

/// The delay of the first periodic audit in audit intervals. Nodes that start together audit at different times.
const FIRST_DELAY_FACTORS: Range<f64> = 0.05..0.5;
const DELAY_FACTORS: Range<f64> = 0.5..1.5;

/// The least delay of an early audit, in which a new node becomes ready and learns addresses.
const MIN_EARLY_DELAY: Duration = Duration::from_secs(5);
/// Early audits are spread over the time that an epoch takes at this rate: 134 s by default. Each downloads 0.4
/// epochs, so if every node starts at once, each uploads 6.4 Mbit/s for that time.
const EARLY_SPREAD_BYTES_PER_S: f64 = 2e6;
/// The spread grows by this factor with each audit that confirms no epoch, which bounds the audits that
/// false claims can cause.
const EARLY_BACKOFF_FACTOR: f64 = 4.0;
/// An audit confirms only its own epoch. With more unconfirmed epochs than this, an estimate ends the early audits, or
/// every joiner would download 40% of history for them.
const MAX_EARLY_EPOCH_COUNT: u64 = 16;
/// A shortfall of verified slices raises the alarm once this many audits in a row have found it.
const PERSISTENT_SHORTFALL_COUNT: u8 = 3;
/// Those must span this long, since frequent audits can saturate slow uplinks themselves.
const MIN_SHORTFALL_DURATION: Duration = Duration::from_mins(3);
/// The delay of the audits that confirm a shortfall, in audit intervals: 22 to 68 minutes by default.
const SHORTFALL_DELAY_FACTORS: Range<f64> = 0.0625..0.1875;
/// The timeout of an audit doubles after each that reached it with a shortfall, so that a slow link finishes one too.
const MIN_AUDIT_TIMEOUT: Duration = Duration::from_mins(15);
const MAX_AUDIT_TIMEOUT: Duration = Duration::from_hours(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum AuditKind {
    Sampling,
    Census,
}

/// Consecutive audits that verified fewer slices than the alarm's threshold.
#[derive(Debug, Default)]
struct Shortfall {
    /// The start of the first.
    since: Option<Duration>,
    audit_count: u8,
    /// It changes only at the end of an audit, as the alarm does. A restart keeps it.
    is_persistent: bool,
}

impl Shortfall {
    fn add_audit(&mut self, now: Duration, audit: &Audit) {
        let since = *self.since.get_or_insert(audit.started_at);
        self.audit_count = self.audit_count.saturating_add(1);
        self.is_persistent |=
            self.audit_count >= PERSISTENT_SHORTFALL_COUNT && now >= since + MIN_SHORTFALL_DURATION;
    }
}

#[derive(Debug)]
pub(super) struct AuditSchedule {
    /// `Duration::MAX` once an audit of either kind has covered the unconfirmed epochs.
    census_at: Option<Duration>,
    /// When a storage node checks a raw offer.
    offer_census_at: Option<Duration>,
    /// The end of the last finished audit of either kind. The interval after it bounds the dials that false offers cause.
    finished_at: Option<Duration>,
    /// Whether the latest audit or census met enough claims to confirm its epoch.
    pub(super) has_enough_claims: bool,
    periodic_at: Duration,
    pub(super) audit_timeout: Duration,
    early_at: Option<Duration>,
    /// The audits that have ended since one last confirmed an epoch, or none was needed.
    attempt_count: u8,
    /// The one that the verdict and the alarm report.
    shortfall: Shortfall,
    /// The part of it in which most holders answered. Only that makes the node repair or fetch.
    answered_shortfall: Shortfall,
    /// While the alarm is raised: the distinct slices that would end it.
    pub(super) recovery_slice_count: Option<u32>,
    /// When to audit because the known peers claim that many.
    recovery_at: Option<Duration>,
    /// Whether they have, and no audit has finished since. Dials that time out under load lower their number again.
    is_recovery_pending: bool,
    /// The audits of that kind since the alarm began. Their backoff bounds what false claims cost.
    recovery_attempt_count: u8,
}

impl AuditSchedule {
    pub(super) fn new(node: &NodeState, fetcher: &mut Fetcher) -> Self {
        let periodic_at = draw_periodic_time(node, fetcher, FIRST_DELAY_FACTORS);
        Self {
            census_at: None,
            offer_census_at: None,
            finished_at: None,
            has_enough_claims: false,
            periodic_at,
            audit_timeout: MIN_AUDIT_TIMEOUT,
            early_at: None,
            attempt_count: 0,
            shortfall: Shortfall::default(),
            answered_shortfall: Shortfall::default(),
            recovery_slice_count: None,
            recovery_at: None,
            is_recovery_pending: false,
            recovery_attempt_count: 0,
        }
    }

    /// Returns the audit that is due. The node must have all its slices and fetch no history.
    pub(super) fn poll_due(
        &mut self,
        node: &NodeState,
        peering: &Peering,
        fetcher: &mut Fetcher,
    ) -> Option<AuditKind> {
        let now = node.get_time();
        if !needs_early_audit(node) {
            (self.early_at, self.census_at, self.attempt_count) = (None, None, 0);
        } else {
            if self.early_at.is_none_or(|early_at| {
                now >= early_at && !self.has_enough_claims && !can_confirm_epochs(node, peering)
            }) {
                self.early_at = Some(draw_early_time(node, fetcher, self.attempt_count));
            }
            if self.census_at.is_none_or(|census_at| now >= census_at && can_confirm_epochs(node, peering)) {
                self.census_at = Some(now + MIN_EARLY_DELAY);
            }
        }
        match self.recovery_slice_count {
            None => {
                (self.recovery_at, self.is_recovery_pending, self.recovery_attempt_count) = (None, false, 0)
            }
            Some(slice_count) if !self.is_recovery_pending && peering.count_live_slices() < slice_count => {}
            Some(_) => {
                self.is_recovery_pending = true;
                _ = self
                    .recovery_at
                    .get_or_insert_with(|| draw_early_time(node, fetcher, self.recovery_attempt_count))
            }
        }
        if self.is_periodic_due(now)
            || [self.early_at, self.recovery_at].iter().flatten().any(|&due_at| now >= due_at)
        {
            return Some(AuditKind::Sampling);
        }
        let mut census_times = [self.census_at, self.offer_census_at].into_iter().flatten();
        census_times.any(|census_at| now >= census_at).then_some(AuditKind::Census)
    }

    pub(super) fn review_offer_census(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        interval: Option<Duration>,
    ) {
        let is_due = |interval| self.finished_at.is_none_or(|time| node.get_time() >= time + interval);
        self.offer_census_at = interval
            .is_some_and(is_due)
            .then(|| self.offer_census_at.unwrap_or_else(|| draw_early_time(node, fetcher, 0)));
    }

    /// When [`Self::poll_due`] must be called next. During an alarm it watches the known peers.
    pub(super) fn get_next_timeout(&self) -> Duration {
        let recovery_time = self.recovery_slice_count.map(|_| Duration::ZERO);
        let times = [self.early_at, self.census_at, self.offer_census_at, recovery_time];
        times.into_iter().flatten().fold(self.periodic_at, Duration::min)
    }

    pub(super) fn is_periodic_due(&self, now: Duration) -> bool {
        now >= self.periodic_at
    }

    pub(super) fn postpone_periodic_audit(&mut self, node: &NodeState, fetcher: &mut Fetcher) {
        self.periodic_at = draw_periodic_time(node, fetcher, DELAY_FACTORS);
    }

    /// Moves the periodic audit forward, since the last one was inconclusive.
    pub(super) fn expedite_periodic_audit(&mut self, node: &NodeState, fetcher: &mut Fetcher) {
        self.periodic_at = self.periodic_at.min(draw_periodic_time(node, fetcher, SHORTFALL_DELAY_FACTORS));
    }

    /// Takes the state of an alarm from before the restart, which an audit then checks soon.
    pub(super) fn restore_alarm(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        is_shortfall_persistent: bool,
    ) {
        self.shortfall.is_persistent = is_shortfall_persistent;
        self.expedite_periodic_audit(node, fetcher);
    }

    pub(super) fn is_shortfall_persistent(&self) -> bool {
        self.shortfall.is_persistent
    }

    pub(super) fn is_answered_shortfall_persistent(&self) -> bool {
        self.answered_shortfall.is_persistent
    }

    /// Takes the result of a sampling audit. Loaded holders refuse a background one, so it shows no shortfall.
    pub(super) fn record_shortfall(
        &mut self,
        node: &NodeState,
        fetcher: &mut Fetcher,
        has_shortfall: bool,
        is_answered: bool,
        audit: &Audit,
    ) {
        if !has_shortfall {
            return (self.shortfall, self.answered_shortfall) = Default::default();
        }
        // A slow local link ends an audit before it has asked every holder. Liars can prolong one too, so it refutes
        // no earlier shortfall.
        if audit.has_timed_out(node) {
            if self.audit_timeout < MAX_AUDIT_TIMEOUT {
                self.audit_timeout = (2 * self.audit_timeout).min(MAX_AUDIT_TIMEOUT);
                self.expedite_periodic_audit(node, fetcher);
            }
            return;
        }
        if !audit.is_background {
            self.shortfall.add_audit(node.get_time(), audit);
            if is_answered {
                self.answered_shortfall.add_audit(node.get_time(), audit);
            }
        }
        if !self.answered_shortfall.is_persistent {
            self.expedite_periodic_audit(node, fetcher);
        }
    }

    /// Ends the backoff, since `audit` has confirmed a further epoch. The pause before the next one keeps the mean
    /// number of open requests under one.
    pub(super) fn record_confirmation(&mut self, node: &NodeState, fetcher: &mut Fetcher, audit: &Audit) {
        let pause = audit.sum_sample_durations().saturating_sub(MIN_EARLY_DELAY);
        (self.early_at, self.attempt_count) = (Some(draw_early_time(node, fetcher, 0) + pause), 0);
    }

    pub(super) fn repeat_census(&mut self, census_at: Duration) {
        self.census_at = Some(census_at);
    }

    pub(super) fn record_end(&mut self, node: &NodeState, kind: AuditKind, is_finished: bool) {
        self.offer_census_at = None;
        if is_finished {
            self.finished_at = Some(node.get_time());
        }
        self.census_at = is_finished.then_some(Duration::MAX);
        if kind == AuditKind::Census {
            return;
        }
        (self.early_at, self.attempt_count) = (None, self.attempt_count.saturating_add(1));
        // An audit that yields to loaded holders costs a few requests, and shows no false claim.
        let is_recovery_attempt = self.recovery_at.take().is_some() && is_finished;
        self.is_recovery_pending &= !is_finished;
        self.recovery_attempt_count = self.recovery_attempt_count.saturating_add(is_recovery_attempt.into());
    }
}

/// Whole raw epochs are left to the challenge.
pub(super) fn iter_unconfirmed_epochs(node: &NodeState) -> impl Iterator<Item = Range<u64>> {
    let (local, inventory) = (&node.local, node.local.get_inventory());
    let unsaved = subtract_ranges(
        &inventory.slice_epochs,
        &(&inventory.saved_epochs | &node.proofs.key_confirmed_epochs),
    );
    unsaved.into_iter().flat_map(|epochs| local.get_complete_raw_epochs().gaps(&epochs).collect::<Vec<_>>())
}

/// Archived epochs need none: their archive challenges the holders, and retracts its statement once they suffice. A storage
/// node gets every epoch without its bodies, and would download 40% of each for its audit.
fn needs_early_audit(node: &NodeState) -> bool {
    if node.local.role != Role::Full {
        return false;
    }
    let mut unconfirmed_epochs = RangeSet::from_iter(iter_unconfirmed_epochs(node));
    node.list_archived_epochs().into_iter().for_each(|epochs| unconfirmed_epochs.remove(epochs));
    let epoch_count: u64 = unconfirmed_epochs.iter().map(|epochs| epochs.end - epochs.start).sum();
    (1..=MAX_EARLY_EPOCH_COUNT).contains(&epoch_count)
        || unconfirmed_epochs.iter().any(|epochs| node.proofs.estimated_epochs.gaps(epochs).next().is_some())
}

/// Whether known peers claim enough distinct slices. In a smaller network an early audit would confirm nothing.
fn can_confirm_epochs(node: &NodeState, peering: &Peering) -> bool {
    peering.count_known_slices() >= node.config.coding.min_saved_slices
}

fn draw_periodic_time(node: &NodeState, fetcher: &mut Fetcher, factors: Range<f64>) -> Duration {
    if node.config.role == Role::Reader {
        return Duration::MAX;
    }
    node.get_time() + node.config.coverage.audit_interval.mul_f64(fetcher.rng.random_range(factors))
}

pub(super) fn draw_early_time(node: &NodeState, fetcher: &mut Fetcher, attempt_count: u8) -> Duration {
    let spread_s = node.config.coding.epoch_bytes as f64 / EARLY_SPREAD_BYTES_PER_S
        * EARLY_BACKOFF_FACTOR.powi(attempt_count.into());
    // The upper half of a spread that has grown, so that the backoff holds for every draw.
    let min_factor = if attempt_count == 0 { 0.0 } else { 0.5 };
    let max_spread_s = 2.0 * node.config.coverage.audit_interval.as_secs_f64();
    let delay_s = spread_s.min(max_spread_s) * fetcher.rng.random_range(min_factor..1.0);
    node.get_time() + MIN_EARLY_DELAY + Duration::from_secs_f64(delay_s)
}
