//! Keeps slow peers from setting the time of an epoch when their droplets have no single substitute.
//!
//! That is so for the droplets of the solver's plan, and for the singletons of a narrow ripple. Neither can be
//! hedged. Instead the solver plans with the late peers ranked lower, and keeps only those that it needs.

use std::collections::BTreeMap;
use std::time::Duration;

use cistern_code::SLICE_DROPLET_COUNT;

use super::fetch::EpochFetch;
use crate::context::Context;
use crate::ids::ConnectionId;
use crate::transfer::Peer;

/// A peer is slow if one droplet takes it this many typical latencies.
const SLOW_FACTOR: f64 = 3.0;
/// A request that takes this long is slow in any case, since late peers can raise the typical latency.
const MAX_SLOW_TIME_S: f64 = 3.0;
/// A service time below this earns no penalty. On a full link it is noise, and the penalty favors hidden liars.
const MIN_PENALIZED_TIME_S: f64 = 1.0;
/// The interval over which the rate of a peel is measured.
const PEEL_RATE_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive slow intervals after which a peel is replaced. Every peel starts with a narrow ripple.
const MIN_SLOW_SAMPLE_COUNT: u32 = 3;
/// A plan runs for at least this long. The time doubles with each replacement, up to 2 to the power below.
const MIN_PLAN_TIME: Duration = Duration::from_millis(500);
const MAX_BACKOFF_EXPONENT: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct PlanDelays {
    pub(super) planned_at: Duration,
    replacement_count: u32,
    /// How often the epoch has waited for each peer.
    late_counts: BTreeMap<ConnectionId, u32>,
    peel_sample: PeelSample,
}

#[derive(Clone, Copy, Debug, Default)]
struct PeelSample {
    taken_at: Duration,
    unknown_count: usize,
    /// The consecutive slow intervals that ended with this sample.
    slow_count: u32,
}

impl PlanDelays {
    pub(super) fn is_late(&self, connection: ConnectionId) -> bool {
        self.late_counts.contains_key(&connection)
    }

    fn record_late_peers(&mut self, connections: impl Iterator<Item = ConnectionId>) {
        connections.for_each(|connection| *self.late_counts.entry(connection).or_default() += 1);
    }
}

/// What a plan still needs from one peer.
#[derive(Default)]
struct Backlog {
    unrequested_count: u32,
    /// The expected time of its slowest open request, from the start and from now.
    latency_s: f64,
    remaining_s: f64,
}

impl EpochFetch {
    /// What a peer's speed adds to the suspicion of its offers.
    pub(super) fn get_delay_penalty(&self, context: &Context, connection: ConnectionId, peer: &Peer) -> u32 {
        let slow_time_s = SLOW_FACTOR * context.requests.get_typical_latency_s(self.symbol_bytes);
        let is_slow =
            peer.get_service_time_s(self.symbol_bytes) > Some(slow_time_s.max(MIN_PENALIZED_TIME_S));
        self.stall.delays.late_counts.get(&connection).copied().unwrap_or(is_slow.into())
    }

    fn get_slow_time_s(&self, context: &Context) -> f64 {
        (SLOW_FACTOR * context.requests.get_typical_latency_s(self.symbol_bytes)).min(MAX_SLOW_TIME_S)
    }

    /// Runs the solver if the epoch waits for slow peers. The caller has found the link's window open.
    pub(super) fn bypass_late_peers(&mut self, context: &mut Context) {
        match (self.stall.is_solving, self.stall.has_plan) {
            (true, _) => {}
            (false, true) => self.replace_slow_plan(context),
            (false, false) => self.replace_slow_peel(context),
        }
    }

    /// Runs the solver if a narrow ripple needs late peers, and would take longer than a slow peer's whole slice.
    fn replace_slow_peel(&mut self, context: &mut Context) {
        let (now, unknown_count) = (context.get_time(), self.ripple.get_unknown_count());
        let sample = self.stall.delays.peel_sample;
        if now < sample.taken_at + PEEL_RATE_INTERVAL {
            return;
        }
        let gained_count = sample.unknown_count.saturating_sub(unknown_count);
        let symbols_per_s = gained_count as f64 / (now - sample.taken_at).as_secs_f64();
        let slow_time_s = self.get_slow_time_s(context);
        let is_slow = unknown_count as f64 > symbols_per_s * slow_time_s * f64::from(SLICE_DROPLET_COUNT)
            && self.has_idle_holders(context);
        let slow_count = if is_slow { sample.slow_count + 1 } else { 0 };
        self.stall.delays.peel_sample = PeelSample { taken_at: now, unknown_count, slow_count };
        if slow_count < MIN_SLOW_SAMPLE_COUNT {
            return;
        }
        let mut backlogs = self.collect_backlogs(context);
        backlogs.retain(|_, backlog| backlog.latency_s > slow_time_s);
        let has_late_peer = !backlogs.is_empty();
        self.stall.delays.record_late_peers(backlogs.into_keys());
        if has_late_peer && self.stall.may_plan(now) && self.check_peelable(context) == Some(false) {
            self.run_solver(context);
        }
    }

    /// Whether most holders could answer at once, and have a droplet for each unknown symbol between them.
    /// Otherwise the peers' uplinks are the limit, and a plan would only add droplets that cannot be verified.
    fn has_idle_holders(&self, context: &Context) -> bool {
        let holders = self.holders.keys().filter_map(|&connection| context.peers.get(connection));
        let idle_count =
            holders.filter(|peer| peer.is_idle() && peer.is_responsive(context.get_time())).count();
        2 * idle_count > self.holders.len()
            && idle_count * SLICE_DROPLET_COUNT as usize >= self.ripple.get_unknown_count()
    }

    /// Runs the solver again if slow peers would more than double the time of its plan.
    fn replace_slow_plan(&mut self, context: &mut Context) {
        let delays = &self.stall.delays;
        let plan_time = context.get_time().saturating_sub(delays.planned_at);
        let min_plan_time = MIN_PLAN_TIME * (1 << delays.replacement_count.min(MAX_BACKOFF_EXPONENT));
        if plan_time < min_plan_time {
            return;
        }
        let slow_time_s = self.get_slow_time_s(context);
        let mut backlogs = self.collect_backlogs(context);
        backlogs.retain(|_, backlog| {
            let finish_s = backlog.remaining_s + backlog.latency_s * f64::from(backlog.unrequested_count);
            backlog.latency_s > slow_time_s && finish_s > plan_time.as_secs_f64().min(slow_time_s)
        });
        if backlogs.is_empty() {
            return;
        }
        self.stall.delays.record_late_peers(backlogs.into_keys());
        self.stall.delays.replacement_count += 1;
        self.stall.needed.clear();
        self.run_solver(context);
    }

    fn collect_backlogs(&self, context: &Context) -> BTreeMap<ConnectionId, Backlog> {
        let now = context.get_time();
        let mut backlogs = BTreeMap::<ConnectionId, Backlog>::new();
        let attempts = self.attempts.values().filter(|attempt| !attempt.is_overdue);
        for pending in attempts.filter_map(|attempt| context.requests.get(attempt.request?)) {
            let backlog = backlogs.entry(pending.connection).or_default();
            let (age_s, remaining_s) = (pending.get_age_s(now), pending.estimate_remaining_s(now));
            backlog.latency_s = backlog.latency_s.max(age_s + remaining_s.min(age_s));
            backlog.remaining_s = backlog.remaining_s.max(remaining_s);
        }
        for (connection, _) in &self.stall.needed {
            backlogs.entry(*connection).and_modify(|backlog| backlog.unrequested_count += 1);
        }
        backlogs
    }

    /// Stops waiting for the droplets of late peers that the solver's new plan does without.
    pub(super) fn cancel_replaced_requests(&mut self, context: &mut Context) {
        let stall = &self.stall;
        let replaced: Vec<_> = (self.attempts.iter())
            .filter(|(source, _)| stall.delays.is_late(source.0))
            .filter(|(source, _)| stall.has_plan && !stall.needed.contains(source))
            .filter_map(|(source, attempt)| Some((*source, attempt.request?)))
            .collect();
        for (source, id) in replaced {
            self.mark_overdue(&source);
            context.requests.cancel(id, &mut context.actions);
        }
    }
}
