//! Finishing an epoch by Gaussian elimination, where peeling would stall or would wait for slow peers.
//!
//! Peeling can use about 8 of a slice's 12 droplets, and elimination all of them, at a cost in CPU time. The
//! scheduler first collects droplets of full rank. If some are false, the decoder's solver chooses further ones.

use std::time::Duration;

use cistern_code::{DropletId, Offer, SLICE_DROPLET_COUNT, SourceId};
use rustc_hash::FxHashMap;

use super::fetch::{Attempt, EpochFetch, Role, Source, Stage};
use super::progress::SuspicionPrior;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::ids::ConnectionId;
use crate::wire::job::Job;

/// The droplets of a slice that each method can use: a peel of 1,024 symbols needs about 125 slices.
const PEELED_DROPLETS_PER_SLICE: f64 = 8.2;
const ELIMINATED_DROPLETS_PER_SLICE: f64 = SLICE_DROPLET_COUNT as f64;
/// The rate at which one core finishes an epoch by elimination.
const ELIMINATION_BYTES_PER_S: f64 = 100e6;
/// Elimination must be expected to be this much faster, since noise in the peers' speeds looks like a gain.
const MIN_SPEEDUP: f64 = 1.2;
/// More holders are expected until none has appeared for this long plus the round trips of a dial.
const DISCOVERY_TIME_S: f64 = 0.5;
const DIAL_ROUND_TRIP_COUNT: f64 = 4.0;
const COMPARISON_INTERVAL: Duration = Duration::from_millis(250);
/// An exhausted solver runs again after this long, and refused droplets are requested again.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A replaced holder is dialed again within this time.
const ROTATION_TIME: Duration = Duration::from_secs(20);
/// The suspicion that a [`SuspicionPrior`] adds. It exceeds that of withholding and of the requests for a whole slice.
const PRIOR_SUSPICION: u32 = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Peeling,
    /// The scheduler counts the rank of its droplets.
    Collecting,
    /// A `Job::Solve` runs.
    Solving,
    /// The droplets that the solver asked for are under way.
    Fetching,
    /// The solver found nothing to do at this time.
    Exhausted(Duration),
}

/// What follows a run of the solver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Sequel {
    /// The solver chooses all further droplets.
    #[default]
    Search,
    /// It ran only because holders were lacking, so the scheduler continues once there are further holders or droplets.
    Collect,
    /// It had only the retained droplets, since the holders are loaded. If those fail, it runs again with the offers.
    Retry,
}

#[derive(Debug, Default)]
pub(super) struct Elimination {
    phase: Phase,
    /// Whether to request droplets that peeling cannot use.
    pub(super) is_preferred: bool,
    /// The droplets that the solver asked for and that are not requested yet.
    needed: Vec<Source>,
    /// The largest number of holders so far, and when it was reached.
    max_holder_count: (usize, Duration),
    compare_at: Duration,
    /// Whether the holders sufficed for a peel at the last comparison.
    can_peel: bool,
    was_reset: bool,
    sequel: Sequel,
}

impl Elimination {
    pub(super) fn tracks_rank(&self) -> bool {
        self.phase == Phase::Collecting
    }

    /// Drops the solver's plan, once. A joiner that starts with few holders has one, which the crowd cannot divide.
    pub(super) fn reset_for_crowd(&mut self) {
        if !self.is_solving() && !std::mem::replace(&mut self.was_reset, true) && !self.may_collect() {
            self.phase = Phase::Peeling;
            self.needed.clear();
        }
    }

    /// Whether the solver has not run yet.
    pub(super) fn may_collect(&self) -> bool {
        matches!(self.phase, Phase::Peeling | Phase::Collecting)
    }

    pub(super) fn is_solving(&self) -> bool {
        self.phase == Phase::Solving
    }

    /// Whether the solver runs or has work outstanding.
    pub(super) fn is_busy(&self) -> bool {
        matches!(self.phase, Phase::Solving | Phase::Fetching)
    }

    pub(super) fn handle_solved(
        &mut self,
        now: Duration,
        has_events: bool,
        needed: Vec<(DropletId, SourceId)>,
    ) {
        let has_work = has_events || !needed.is_empty() || self.sequel == Sequel::Retry;
        self.phase = if has_work { Phase::Fetching } else { Phase::Exhausted(now) };
        self.needed = needed.into_iter().map(|(droplet, source)| (ConnectionId(source), droplet)).collect();
    }
}

impl EpochFetch {
    /// Decides whether elimination would finish sooner than peeling.
    pub(super) fn compare_methods(&mut self, node: &NodeState, fetcher: &Fetcher) {
        let (now, state) = (node.get_time(), &mut self.elimination);
        if now < state.compare_at && !self.is_stalled {
            return;
        }
        state.compare_at = now + COMPARISON_INTERVAL;
        let holders = self.offers.iter_claims().filter(|(_, claim)| claim.slice.is_some());
        let holders = holders.filter_map(|(connection, _)| fetcher.peers.get(connection));
        // The backlog of a peer that has sent nothing yet is the only sign of its speed.
        let mut times_s: Vec<f64> = (holders.filter(|peer| !peer.is_on_probation() || !peer.is_suspect()))
            .map(|peer| {
                peer.speed.get_service_time_s(self.symbol_bytes)
                    + if peer.is_on_probation() { peer.get_backlog_s(now) } else { 0.0 }
            })
            .collect();
        if times_s.len() > state.max_holder_count.0 {
            state.max_holder_count = (times_s.len(), now);
        }
        let discovery_s = DISCOVERY_TIME_S + DIAL_ROUND_TRIP_COUNT * fetcher.peers.typical.round_trip_s;
        if (now - state.max_holder_count.1).as_secs_f64() < discovery_s {
            return state.is_preferred = false;
        }
        times_s.sort_unstable_by(f64::total_cmp);
        let [peel_s, elimination_s] = [PEELED_DROPLETS_PER_SLICE, ELIMINATED_DROPLETS_PER_SLICE]
            .map(|max_count| estimate_supply_time_s(&times_s, max_count, self.symbol_count.into()));
        let cpu_s = (self.symbol_bytes * u64::from(self.symbol_count)) as f64 / ELIMINATION_BYTES_PER_S
            + fetcher.requests.link_state.estimate_starvation_s();
        // A preference that stems from a lack of holders ends with it.
        state.is_preferred &=
            std::mem::replace(&mut state.can_peel, peel_s.is_finite()) || peel_s.is_infinite();
        let is_faster = if peel_s.is_infinite() {
            // Other joiners may supply what the holders lack.
            elimination_s.is_finite() || !self.symbol_offers.is_empty()
        } else {
            MIN_SPEEDUP * elimination_s + cpu_s < peel_s && !fetcher.requests.is_link_limited()
        };
        match state.phase {
            Phase::Peeling if is_faster || self.is_stalled => self.start_collecting(),
            Phase::Exhausted(time)
                if fetcher.rotation.epoch == Some(self.epoch)
                    && (state.sequel == Sequel::Collect || now >= time + RETRY_INTERVAL) =>
            {
                self.refused.clear();
                self.start_collecting();
            }
            Phase::Exhausted(time) if now >= time + RETRY_INTERVAL || state.max_holder_count.1 > time => {
                state.phase = Phase::Fetching;
                self.refused.clear();
                if state.max_holder_count.1 > time {
                    self.resume_collecting();
                }
            }
            _ => {}
        }
        let state = &mut self.elimination;
        state.is_preferred =
            state.phase == Phase::Collecting && (is_faster || self.is_stalled || state.is_preferred);
    }

    /// Makes the plan count the rank of all droplets, the dense ones included.
    pub(super) fn start_collecting(&mut self) {
        (self.elimination.phase, self.selection.is_plan_current) = (Phase::Collecting, false);
        self.offers.add_dense_droplets(&mut self.plan);
    }

    /// Requests what the solver asked for, and runs it once nothing that it could use is under way.
    pub(super) fn advance_solver(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        if !self.elimination.needed.is_empty() {
            self.request_needed(node, fetcher, actions);
            self.resume_collecting();
        }
        let is_under_way = |attempt: &Attempt| match attempt.stage {
            Stage::Requested(_) => attempt.role != Role::Replaceable,
            stage => stage == Stage::Decoding,
        };
        let mut under_way = self.attempts.values().filter(|attempt| is_under_way(attempt));
        let is_due = match self.elimination.phase {
            Phase::Collecting if self.plan.is_complete() && self.selection.is_plan_current => {
                under_way.all(|attempt| attempt.role != Role::Member)
            }
            // The solver plans only with the connected holders, and would ask them for nothing.
            Phase::Collecting
                if fetcher.rotation.epoch == Some(self.epoch)
                    && !self.plan.is_complete()
                    && self
                        .progress
                        .get_stall_time(node.get_time())
                        .is_none_or(|time| time < ROTATION_TIME) =>
            {
                false
            }
            Phase::Collecting if self.progress.is_expired => {
                under_way.all(|attempt| attempt.role == Role::Tentative)
            }
            Phase::Collecting => self.is_stalled && under_way.next().is_none(),
            Phase::Fetching => {
                self.elimination.needed.is_empty() && under_way.all(|attempt| attempt.symbol.is_some())
            }
            _ => false,
        };
        // The solver's plan yields few symbols until all of it has arrived, so it must fit in memory.
        if is_due && self.allowance_bytes >= self.get_total_bytes() {
            self.elimination.sequel = self.select_sequel(fetcher);
            (self.elimination.phase, self.elimination.is_preferred) = (Phase::Solving, false);
            self.selection.is_plan_current = false;
            // With offers, the solver would fetch again what came from holders that have since left or become late.
            let offers = if self.pool.is_active() || self.elimination.sequel == Sequel::Retry {
                Vec::new()
            } else {
                self.list_offers(node, fetcher)
            };
            self.end_pool(fetcher, actions);
            actions.run_job(Job::Solve { epoch: self.epoch, offers });
        }
    }

    fn resume_collecting(&mut self) {
        let Elimination { phase, sequel, needed, .. } = &self.elimination;
        if *phase == Phase::Fetching && *sequel == Sequel::Collect && needed.is_empty() {
            self.start_collecting();
        }
    }

    fn select_sequel(&self, fetcher: &Fetcher) -> Sequel {
        if self.progress.has_expired_before() {
            Sequel::Search
        } else if !self.elimination.tracks_rank() {
            if self.elimination.sequel == Sequel::Collect { Sequel::Collect } else { Sequel::Search }
        } else if !self.plan.is_complete() {
            Sequel::Collect
        } else if fetcher.peers.are_loaded() {
            Sequel::Retry
        } else {
            Sequel::Search
        }
    }

    fn request_needed(&mut self, node: &NodeState, fetcher: &mut Fetcher, actions: &mut Actions) {
        while self.has_capacity(node, fetcher)
            && let Some(source @ (connection, droplet)) = self.elimination.needed.pop()
        {
            if let Some(attempt) = self.attempts.get_mut(&source) {
                attempt.symbol = None;
            } else if self.can_request(node, fetcher, &source)
                && let Some(index) = self.plan.find_index(droplet)
            {
                self.start_attempt(node, fetcher, actions, (connection, index), None, Role::Member);
            }
        }
    }

    fn can_request(&self, node: &NodeState, fetcher: &Fetcher, source: &Source) -> bool {
        !self.attempts.contains_key(source)
            && !self.refused.contains(source)
            && fetcher
                .peers
                .get(source.0)
                .is_some_and(|peer| peer.has_credit() && peer.is_responsive(node.get_time()))
    }

    fn list_offers(&self, node: &NodeState, fetcher: &Fetcher) -> Vec<Offer> {
        let (mut offers, mut holder_counts) = (Vec::new(), FxHashMap::<_, u32>::default());
        for peer in self.offers.iter_claims().filter_map(|(connection, _)| fetcher.peers.get(connection)) {
            *holder_counts.entry(peer.group).or_default() += 1;
        }
        for (connection, claim) in self.offers.iter_claims() {
            let Some(peer) = fetcher.peers.get(connection) else { continue };
            let prior_weight = match self.progress.prior {
                SuspicionPrior::Uniform => 0,
                SuspicionPrior::Inbound => u32::from(!peer.info.is_outbound),
                SuspicionPrior::SharedGroup => holder_counts[&peer.group] - 1,
            };
            let suspicion = PRIOR_SUSPICION * prior_weight
                + 2 * (peer.get_suspicion() + u32::from(peer.has_expired_request))
                + u32::from(peer.is_on_probation())
                + self.progress.count_unproductive_requests(peer);
            let is_obtainable = |&droplet: &DropletId| {
                let attempt = self.attempts.get(&(connection, droplet));
                attempt.is_some_and(|attempt| attempt.role != Role::Replaceable)
                    || self.can_request(node, fetcher, &(connection, droplet))
            };
            let droplets = claim.iter_droplets(SLICE_DROPLET_COUNT).filter(is_obtainable);
            offers.extend(droplets.map(|droplet| Offer { droplet, source: connection.0, suspicion }));
        }
        offers
    }
}

/// The least time in which peers supply `droplet_count` droplets, with at most `max_count` from each. `times_s` has
/// the time that each takes for one, in ascending order.
fn estimate_supply_time_s(times_s: &[f64], max_count: f64, mut droplet_count: f64) -> f64 {
    let mut droplets_per_s: f64 = times_s.iter().map(|time_s| time_s.recip()).sum();
    for time_s in times_s {
        if droplet_count <= max_count * time_s * droplets_per_s {
            return droplet_count / droplets_per_s;
        }
        droplet_count -= max_count;
        droplets_per_s -= time_s.recip();
    }
    f64::INFINITY
}
