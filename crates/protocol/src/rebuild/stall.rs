//! An epoch whose peel has stalled: wait for more peers, then fetch what the decoder's solver asks for.

use std::collections::BTreeSet;
use std::time::Duration;

use cistern_code::{DropletId, Offer, SourceId};

use super::fetch::{EpochFetch, Source};
use super::replan::PlanDelays;
use crate::context::Context;
use crate::ids::ConnectionId;
use crate::job::Job;

/// The solver starts once no new holder has appeared for this long: more peers are cheaper than solving.
const DISCOVERY_QUIET_TIME: Duration = Duration::from_millis(500);
/// The solver starts after this long with no progress, although holders still appear or are only busy.
const MAX_SOLVER_DELAY: Duration = Duration::from_secs(3);
/// The same delay if the droplets of peers that have withheld none would peel. Those peers are then most likely
/// overloaded, and a fixed plan would wait for the slowest of them.
const PEELABLE_SOLVER_DELAY: Duration = Duration::from_secs(15);
/// The time between two checks of whether the offers would peel.
const PEEL_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Giving up a plan can make its droplets redundant. That is done only if the holders have grown by one part in
/// this many since it started, or if it has long waited for at most this many droplets.
const HOLDERS_PER_NEW_HOLDER: usize = 4;
const MAX_BLOCKING_DROPLETS: usize = 64;
/// How long the solver waits for peers that have failed before. A liar can make it wait this long each time.
const SUSPECT_TIMEOUT: Duration = Duration::from_millis(250);
/// An exhausted solver runs again after this long, and refused droplets are requested again.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Stall {
    /// Whether the last scheduling pass left the epoch incomplete with no request in flight.
    pub(super) is_stalled: bool,
    last_new_holder_at: Duration,
    pub(super) is_solving: bool,
    /// Whether the solver chooses the epoch's droplets: until it is exhausted or none that it asked for is left
    /// unverified. It plans the whole rest of the epoch, so any other droplet would be redundant.
    pub(super) has_plan: bool,
    /// When the solver last found nothing to do, unless a holder has appeared since.
    exhausted_at: Option<Duration>,
    /// The droplets that the solver asked for and that are not requested yet.
    pub(super) needed: Vec<Source>,
    pub(super) delays: PlanDelays,
    /// Since when only unresponsive peers have kept `needed` from being requested.
    needed_at: Duration,
    /// The number of holders when the solver started its plan.
    planned_holder_count: usize,
    peel_check_at: Duration,
}

impl Stall {
    pub(super) fn note_new_holder(&mut self, now: Duration) {
        self.last_new_holder_at = now;
        self.exhausted_at = None;
    }

    /// Whether the solver has not been exhausted recently.
    pub(super) fn may_plan(&self, now: Duration) -> bool {
        self.exhausted_at.is_none_or(|exhausted_at| now >= exhausted_at + RETRY_INTERVAL)
    }

    /// Whether the solver runs or has work outstanding.
    pub(super) fn is_busy(&self) -> bool {
        self.is_solving || !self.needed.is_empty()
    }

    pub(super) fn handle_solved(
        &mut self,
        now: Duration,
        has_events: bool,
        needed: Vec<(DropletId, SourceId)>,
    ) {
        self.is_solving = false;
        self.has_plan = has_events || !needed.is_empty();
        self.exhausted_at = (!self.has_plan).then_some(now);
        self.needed = needed.into_iter().map(|(droplet, source)| (ConnectionId(source), droplet)).collect();
        self.needed_at = now;
        self.delays.planned_at = now;
    }
}

impl EpochFetch {
    /// Requests the droplets that the solver asked for, as their peers' windows and `allowance_bytes` allow.
    pub(super) fn request_needed(&mut self, context: &mut Context, allowance_bytes: u64) {
        let now = context.get_time();
        let typical_latency_s = context.requests.get_typical_latency_s(self.symbol_bytes);
        if self.has_active_attempt() || !self.has_capacity(context, allowance_bytes) {
            self.stall.needed_at = now;
        }
        let idle_time = now.saturating_sub(self.stall.needed_at);
        let mut needed = std::mem::take(&mut self.stall.needed);
        needed.retain(|source| {
            let Some(peer) = context.peers.get(source.0).filter(|_| self.is_requestable(source)) else {
                return false;
            };
            let timeout = if peer.is_suspect() { SUSPECT_TIMEOUT } else { MAX_SOLVER_DELAY };
            if idle_time > timeout && !peer.is_responsive(now) {
                // The solver must do without this droplet.
                self.excluded.insert(*source);
                return false;
            }
            let can_send = self.has_capacity(context, allowance_bytes)
                && peer.estimate_latency_s(now, self.symbol_bytes, typical_latency_s).is_some();
            if can_send {
                self.send_request(context, *source, None);
            }
            !can_send
        });
        self.stall.needed = needed;
    }

    /// Returns to peeling, if that can finish, from a plan that predates most holders or waits for a few peers.
    pub(super) fn drop_outdated_plan(&mut self, context: &Context) {
        let planned_count = self.stall.planned_holder_count;
        let has_grown = self.holders.len() > planned_count + planned_count / HOLDERS_PER_NEW_HOLDER;
        let is_blocked = self.attempts.len() + self.stall.needed.len() <= MAX_BLOCKING_DROPLETS
            && context.get_time() >= self.progress_at + MAX_SOLVER_DELAY;
        if self.stall.has_plan
            && !self.stall.is_solving
            && (has_grown || is_blocked)
            && self.check_peelable(context) == Some(true)
        {
            self.stall.has_plan = false;
            self.stall.needed.clear();
            self.ripple.require_full_scan();
        }
    }

    /// Whether the droplets of peers that have withheld and delayed none would peel; `None` if the last check is
    /// too recent.
    pub(super) fn check_peelable(&mut self, context: &Context) -> Option<bool> {
        if context.get_time() < self.stall.peel_check_at {
            return None;
        }
        let withholders: BTreeSet<ConnectionId> =
            self.excluded.iter().map(|(connection, _)| *connection).collect();
        // In an overloaded network honest peers miss deadlines too, so one that has sent data still counts.
        let is_eligible = |connection: &ConnectionId| {
            !withholders.contains(connection)
                && !self.stall.delays.is_late(*connection)
                && context
                    .peers
                    .get(*connection)
                    .is_some_and(|peer| !peer.is_suspect() || !peer.is_on_probation())
        };
        let is_peelable = self.ripple.can_peel(|droplet| droplet.holders.iter().any(is_eligible));
        self.stall.peel_check_at = context.get_time() + PEEL_CHECK_INTERVAL;
        Some(is_peelable)
    }

    /// Runs the solver of a stalled epoch when that is due.
    pub(super) fn start_solver(&mut self, context: &mut Context) {
        let now = context.get_time();
        if self.stall.is_busy() {
            return;
        }
        self.stall.has_plan &= !self.retained.is_empty();
        match self.stall.exhausted_at {
            Some(exhausted_at) if now < exhausted_at + RETRY_INTERVAL => return,
            Some(_) => {
                self.stall.exhausted_at = None;
                return self.excluded.clear();
            }
            None => {}
        }
        let is_quiet = now >= self.stall.last_new_holder_at + DISCOVERY_QUIET_TIME;
        let is_due = self.stall.has_plan
            || now >= self.progress_at + MAX_SOLVER_DELAY
            || (is_quiet && !self.has_offered_singleton(context));
        if !is_due {
            return;
        }
        if self.stall.has_plan
            || now >= self.progress_at + PEELABLE_SOLVER_DELAY
            || self.check_peelable(context) == Some(false)
        {
            self.run_solver(context);
        }
    }

    pub(super) fn run_solver(&mut self, context: &mut Context) {
        if !self.stall.has_plan {
            self.stall.planned_holder_count = self.holders.len();
        }
        let offers = self.collect_offers(context);
        if offers.is_empty() {
            self.stall.handle_solved(context.get_time(), false, Vec::new());
        } else {
            self.stall.is_solving = true;
            context.actions.run_job(Job::Solve { epoch: self.epoch, offers });
        }
    }

    fn collect_offers(&self, context: &Context) -> Vec<Offer> {
        let mut offers = Vec::new();
        for (&connection, &slice) in &self.holders {
            let Some(peer) = context.peers.get(connection) else { continue };
            let suspicion = 2 * peer.get_suspicion()
                + u32::from(peer.is_on_probation())
                + self.get_delay_penalty(context, connection, peer);
            let repair_droplets = self.repair_offers.get(&connection).into_iter().flatten().copied();
            for droplet in DropletId::list_slice(slice).chain(repair_droplets) {
                let source = (connection, droplet);
                let is_awaited = self.attempts.get(&source).is_some_and(|attempt| !attempt.is_overdue);
                if is_awaited || self.retained.contains(&source) || self.is_requestable(&source) {
                    offers.push(Offer { droplet, source: connection.0, suspicion });
                }
            }
        }
        offers
    }
}
