//! When each kind of work is due. See "Scheduling" in `docs/architecture.md`.
//!
//! | Work | Cost | Runs |
//! | --- | --- | --- |
//! | A *pass* polls the components | Constant, apart from the consumers that the fetch engine has scheduled | After an event that concerns more than serving |
//! | A *tick* checks deadlines and plans droplets | Visits all peers and requests | Only while the node fetches |
//! | A *review* decides what to fetch, prove and dial | Visits all peers | When local state changes, and for other inputs at a bounded rate |

use std::time::Duration;

use crate::fetch::MAX_TICK_GAP;
use crate::protocol::Protocol;
use crate::protocol::demand::PeerNeed;
use crate::state::forks;
use crate::state::timing::{Activity, Timing};
use crate::wire::ids::Now;
use crate::wire::message::Load;

const SETTLE_TIME: Duration = Duration::from_millis(1500);

/// How often a state machine has done each kind of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WorkCounts {
    /// Polls of the components, which take constant time.
    pub pass_count: u64,
    /// Checks of all deadlines.
    pub tick_count: u64,
    /// Reviews of all components and peers.
    pub review_count: u64,
}

#[derive(Debug)]
pub(in crate::protocol) struct Schedule {
    is_pass_due: bool,
    /// Whether a droplet has arrived or was decoded since the rebuild was last polled.
    are_droplets_due: bool,
    /// Whether the chain, the inventory or a stream has changed since the last review.
    are_needs_outdated: bool,
    /// Whether another input has changed since then.
    has_new_input: bool,
    /// Reviews continue until this time, since components delay their reaction to an input by up to `SETTLE_TIME`.
    settled_at: Duration,
    /// The earliest timeout of a component at the last review.
    component_timeout: Duration,
    ticked_at: Duration,
    reviewed_at: Duration,
    /// The timeout that the last pass has set.
    timeout: Duration,
    counts: WorkCounts,
}

/// What one pass includes.
#[derive(Clone, Copy, Debug)]
pub(super) struct DueWork {
    pub(super) is_tick: bool,
    pub(super) is_review: bool,
}

impl Schedule {
    pub(in crate::protocol) fn new(now: Duration) -> Self {
        Self {
            is_pass_due: true,
            are_droplets_due: false,
            are_needs_outdated: true,
            has_new_input: true,
            settled_at: now,
            component_timeout: now,
            ticked_at: now,
            reviewed_at: now,
            timeout: now,
            counts: WorkCounts::default(),
        }
    }

    pub(in crate::protocol) fn request_pass(&mut self) {
        self.is_pass_due = true;
    }

    /// Lets the rebuild request further droplets, without a pass over the other components.
    pub(in crate::protocol) fn request_droplets(&mut self) {
        self.are_droplets_due = true;
    }

    /// Runs a review at once, since local state has changed.
    pub(in crate::protocol) fn invalidate_needs(&mut self) {
        (self.is_pass_due, self.are_needs_outdated) = (true, true);
    }

    /// Runs a review soon. Peers can cause this at any rate, so it keeps its distance from the last one.
    pub(in crate::protocol) fn request_review(&mut self) {
        self.has_new_input = true;
    }
}

impl Protocol {
    /// The work done so far.
    pub fn get_work_counts(&self) -> WorkCounts {
        self.schedule.counts
    }

    /// For how long the driver may collect events before it passes them on. It is zero unless requests for history, this
    /// node's or its clients', wait many times as long.
    pub fn get_wake_interval(&self) -> Duration {
        let latency_s = if self.rebuild.is_active() {
            self.fetcher.requests.get_fast_latency_s(&self.fetcher.peers)
        } else {
            0.0
        };
        Timing::get_wake_interval(latency_s.max(self.serving.estimate_wait_s()))
    }

    pub(in crate::protocol) fn run_due_work(&mut self, now: Now) {
        let are_droplets_due = std::mem::take(&mut self.schedule.are_droplets_due);
        if self.schedule.is_pass_due || now.monotonic >= self.get_next_pass() {
            self.node.now = now;
            self.run_pass();
        } else if are_droplets_due {
            self.node.now = now;
            self.poll_rebuild(false);
        }
    }

    /// The earliest timeout of all components except the server.
    pub(in crate::protocol) fn get_next_pass(&self) -> Duration {
        let timeout = self.get_work_timeout().min(self.peering.get_next_timeout());
        timeout.min(self.announcer.get_next_timeout().unwrap_or(Duration::MAX))
    }

    fn get_activity(&self) -> Activity {
        let is_fetching = self.fetcher.requests.get_busy_since().is_some();
        let is_auditing = is_fetching && self.coverage.is_running();
        if self.rebuild.is_active() || self.reads.is_active || self.is_copying() || is_auditing {
            Activity::FetchingHistory
        } else if is_fetching {
            Activity::Fetching
        } else {
            Activity::Waiting
        }
    }

    pub(super) fn is_copying(&self) -> bool {
        !self.manifests.join.get_deferred_epochs().is_empty()
    }

    /// Returns `None` while the node fetches nothing. A request that ends within one interval causes no tick.
    fn get_next_tick(&self, activity: Activity) -> Option<Duration> {
        let peers = &self.fetcher.peers;
        let latency_s = self.fetcher.requests.get_fast_latency_s(peers);
        let interval =
            Timing::get_tick_interval(activity, peers.typical.round_trip_s, latency_s, peers.get_count())?;
        let requested_at = self.fetcher.requests.get_busy_since().filter(|_| activity == Activity::Fetching);
        Some(self.schedule.ticked_at.max(requested_at.unwrap_or_default()) + interval)
    }

    fn get_next_review(&self, activity: Activity) -> Duration {
        self.schedule.reviewed_at + self.node.config.get_timing().get_review_interval(activity)
    }

    /// While the node fetches, its reviews are part of ticks. Short requests must not postpone them without end.
    fn get_work_timeout(&self) -> Duration {
        let Schedule { has_new_input, settled_at, reviewed_at, component_timeout, .. } = self.schedule;
        let is_outdated = has_new_input || self.announcer.has_outdated_weight(&self.node);
        let due_at = if is_outdated || reviewed_at < settled_at { reviewed_at } else { component_timeout };
        let review_at =
            due_at.clamp(self.get_next_review(Activity::Waiting), self.get_next_review(Activity::Idle));
        self.get_next_tick(self.get_activity()).map_or(review_at, |tick_at| tick_at.min(review_at))
    }

    pub(super) fn start_pass(&mut self) -> DueWork {
        let (now, activity) = (self.node.get_time(), self.get_activity());
        if now > self.schedule.timeout + MAX_TICK_GAP {
            self.fetcher.requests.link_state.record_disconnection(now);
        }
        if let Some(delay) = now.checked_sub(self.schedule.timeout) {
            let link_state = &mut self.fetcher.requests.link_state;
            link_state.record_timer_delay(delay);
            self.announcer.header_hold.is_starved = link_state.is_starved();
        }
        let is_timeout = now >= self.get_work_timeout();
        let is_review =
            self.schedule.are_needs_outdated || is_timeout && now >= self.get_next_review(activity);
        // A review needs current estimates of the peers and of the link.
        let max_tick_age = self.node.config.get_timing().get_review_interval(Activity::Waiting);
        let is_tick = is_timeout || is_review && now >= self.schedule.ticked_at + max_tick_age;

        let schedule = &mut self.schedule;
        (schedule.is_pass_due, schedule.are_needs_outdated) = (false, false);
        schedule.counts.pass_count += 1;
        if is_tick {
            schedule.ticked_at = now;
            schedule.counts.tick_count += 1;
        }
        if is_review {
            schedule.reviewed_at = now;
            if std::mem::take(&mut schedule.has_new_input) {
                schedule.settled_at = now + SETTLE_TIME;
            }
            schedule.counts.review_count += 1;
        }
        DueWork { is_tick, is_review }
    }

    pub(super) fn end_pass(&mut self, work: DueWork) {
        if work.is_review {
            self.schedule.component_timeout =
                if self.has_timed_work() { Duration::ZERO } else { self.coverage.get_next_timeout() };
        }
        self.schedule.timeout = self.get_work_timeout().max(self.node.get_time());
    }

    /// Whether a component waits for a time and not only for an event. Any other timer may be two block intervals late.
    fn has_timed_work(&self) -> bool {
        let Self { node, fetcher, .. } = self;
        let (local, now) = (&node.local, node.get_time());
        !self.retention.has_joined
            || self.peer_need != PeerNeed::Following
            || local.get_first_missing_height() < local.get_next_height()
            || self.streams.has_undelivered_blocks(local)
            || !(self.needs.coded_epochs.is_empty() && self.needs.raw_epochs.is_empty())
            || !self.needs.lingering_epochs.is_empty()
            || local.certificates.first_missing_height.is_some()
            || !local.get_inventory().draft_epochs.is_empty()
            || self.load.get_load() != Load::Idle
            || self.serving.is_contended()
            || self.drain.is_some()
            || self.manifests.verifier.has_epochs_left
            || self.saver.is_active()
            || self.peering.is_touring()
            || fetcher.get_local_error(now).is_some()
            || forks::is_comparing_branches(fetcher)
            || fetcher.peers.iter().any(|(_, peer)| {
                !peer.is_responsive(now) || peer.pending_ban.is_some() || peer.common_prefix.probe.is_some()
            })
    }
}
