//! The intervals of the state machine's periodic work, derived from the block interval and the round trip.

use std::time::Duration;

/// The time between deadline checks of a download of history is half a round trip, within these bounds. No hedge of a
/// new block is due sooner than the upper one.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Where even the fast peers need longer for a droplet, it is this fraction of their latency, up to a bound. A tick
/// plans every open epoch again, and sooner ones would find the same requests under way.
const TICK_LATENCY_FRACTION: f64 = 0.25;
const MAX_SLOW_TICK_INTERVAL: Duration = Duration::from_millis(400);
/// A check visits every peer, so each adds this to the least interval. That bounds the checks' share of the CPU.
const TICK_INTERVAL_PER_PEER: Duration = Duration::from_micros(25);
/// Events are collected for this fraction of a request's latency. A shorter interval would merge few wake-ups, and a
/// longer one would look like a queue to the peers whose echoes this node answers.
const WAKE_LATENCY_FRACTION: f64 = 0.03;
const MIN_WAKE_INTERVAL: Duration = Duration::from_millis(5);
const MAX_WAKE_INTERVAL: Duration = Duration::from_millis(20);
const MAX_IDLE_REVIEW_INTERVAL: Duration = Duration::from_secs(10);
/// The block intervals between two reports of the clock to a peer that gets no other announcement.
const REPORT_INTERVAL_BLOCKS: u32 = 8;
const MIN_CLOCK_REPORT_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CLOCK_REPORT_INTERVAL: Duration = Duration::from_mins(10);
const MAX_HOLDINGS_REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// What a node is waiting for, which sets how often it must wake without an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Activity {
    /// The next block.
    Idle,
    /// A timer of one of its components, or the review of a change.
    Waiting,
    /// Responses.
    Fetching,
    /// Droplets, whose plan changes with every tick.
    FetchingHistory,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    block_interval: Duration,
}

impl Timing {
    pub(crate) fn new(block_interval_ms: u64) -> Self {
        Self { block_interval: Duration::from_millis(block_interval_ms) }
    }

    /// The time between checks of the requests' deadlines, if there are any.
    pub(crate) fn get_tick_interval(
        activity: Activity,
        round_trip_s: f64,
        droplet_latency_s: f64,
        peer_count: usize,
    ) -> Option<Duration> {
        match activity {
            Activity::Idle | Activity::Waiting => None,
            Activity::Fetching => Some(MAX_TICK_INTERVAL),
            Activity::FetchingHistory => Some(
                (Duration::from_secs_f64(round_trip_s / 2.0).max(TICK_INTERVAL_PER_PEER * peer_count as u32))
                    .clamp(MIN_TICK_INTERVAL, MAX_TICK_INTERVAL)
                    .max(
                        Duration::from_secs_f64(TICK_LATENCY_FRACTION * droplet_latency_s)
                            .min(MAX_SLOW_TICK_INTERVAL),
                    ),
            ),
        }
    }

    /// The time for which events may be collected, while a request for history takes `latency_s`.
    pub(crate) fn get_wake_interval(latency_s: f64) -> Duration {
        let interval = Duration::from_secs_f64(WAKE_LATENCY_FRACTION * latency_s);
        if interval < MIN_WAKE_INTERVAL { Duration::ZERO } else { interval.min(MAX_WAKE_INTERVAL) }
    }

    /// The longest time between two reviews. Each block causes one, so an idle node's timer fires only if that is late.
    pub(crate) fn get_review_interval(self, activity: Activity) -> Duration {
        let waiting_interval = 5 * MAX_TICK_INTERVAL;
        match activity {
            Activity::Idle => {
                (self.block_interval.saturating_mul(2)).clamp(waiting_interval, MAX_IDLE_REVIEW_INTERVAL)
            }
            Activity::Waiting => waiting_interval,
            Activity::Fetching | Activity::FetchingHistory => 2 * MAX_TICK_INTERVAL,
        }
    }

    /// The longest time between two announcements to a peer, which needs this node's clock.
    pub(crate) fn get_clock_report_interval(self) -> Duration {
        self.get_report_interval().clamp(MIN_CLOCK_REPORT_INTERVAL, MAX_CLOCK_REPORT_INTERVAL)
    }

    fn get_report_interval(self) -> Duration {
        self.block_interval.saturating_mul(REPORT_INTERVAL_BLOCKS)
    }

    /// The least time between announcements to a peer that has not subscribed. They name the other sources of a body that
    /// the subscriptions withhold.
    pub(crate) fn get_holdings_report_interval(self) -> Duration {
        self.get_report_interval().min(MAX_HOLDINGS_REPORT_INTERVAL)
    }
}
