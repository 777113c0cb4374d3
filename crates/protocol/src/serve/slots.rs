//! Upload slots: how many bytes of history and of new bodies may be under way (`journal/serving-policy.md`).
//!
//! TCP controls congestion. Slots only keep the other requests in the fair queue, where they can be ordered and
//! cancelled. They grow whenever an echo finds the uplink idle while a request waits, whatever the cause, and shrink
//! slowly while it finds a queue. The uplink is thus rarely idle, with a buffer of any depth.

use std::time::Duration;

use super::load_limit::{LoadLimit, MAX_NEEDED_RESPONSE_COUNT, MAX_SLOT_TIME_S};
use super::queue_delay::QueueDelay;
use super::responses::Responses;

const INITIAL_BYTES: f64 = (128 << 10) as f64;
const MIN_BYTES: f64 = (16 << 10) as f64;
/// A delay below this is jitter.
const IDLE_DELAY_S: f64 = 0.01;
/// The relative growth per second on an uplink that is always idle, and on one that rarely is.
const MAX_GROWTH_PER_S: f64 = 1.6;
const MIN_GROWTH_PER_S: f64 = 0.8;
/// The relative decline per second grows with the square of the delay, up to this value at `MAX_DECLINE_DELAY_S`.
const MAX_DECLINE_PER_S: f64 = 0.8;
const MAX_DECLINE_DELAY_S: f64 = 0.25;
/// The decline once the queue has not emptied for several time constants. A short buffer shows overload only so.
const STANDING_DECLINE_PER_S: f64 = 0.06;
const STANDING_EXPONENT: i32 = 8;
const BUSY_TIME_CONSTANT_S: f64 = 1.0;
/// The longest time for which one echo counts. A long queue makes echoes rare.
const MAX_BUSY_SAMPLE_S: f64 = 0.5;
const MAX_IDLE_SAMPLE_S: f64 = 0.1;
/// Below this busy fraction, the capacity is unknown.
const MAX_SLOW_START_BUSY_FRACTION: f64 = 0.1;
/// Above this one, echoes evidently wait in the uplink's queue.
const MIN_VISIBLE_BUSY_FRACTION: f64 = 0.5;
/// The decline drains this node's own queue sooner than this. A delay that remains is that of a longer route or of
/// another upload, and becomes part of the base delays.
const MAX_QUEUE_LIFETIME: Duration = Duration::from_secs(30);
/// Slots are excessive if they hold more than any uplink needs to stay full, at this fraction of the full rate.
const FULL_RATE_FRACTION: f64 = 0.8;
const EXCESS_DECLINE_PER_S: f64 = 0.3;
const RATE_TIME_CONSTANT_S: f64 = 2.0;
/// New blocks are late from this lag on. Each response then has this much of the uplink's rate for each block of the lag, up to
/// the maximum, so that a piece takes a half to a quarter of a second.
pub(super) const MIN_LATE_BLOCK_COUNT: u64 = 4;
const MAX_COUNTED_BLOCK_COUNT: u64 = 8;
const RESPONSE_BYTES_PER_S_PER_BLOCK: u64 = 32 << 10;
/// Fewer responses leave an uplink idle between them.
const MIN_RESPONSE_COUNT: usize = 4;
/// Responses may always take this long.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct Slots {
    byte_count: f64,
    sampled_at: Duration,
    /// The moving average of the fraction of time in which echoes find a queue.
    busy_fraction: f64,
    /// When one last found none.
    pub(super) idle_at: Duration,
    queue_visible_until: Duration,
    /// The least duration of a response to the current clients.
    base_duration: Option<Duration>,
    /// Since when responses take over twice as long.
    overloaded_since: Option<Duration>,
    /// [`Responses::total_sent_bytes`] at `sampled_at`.
    total_sent_bytes: u64,
    /// The moving average of the rate at which sockets take responses, and its value when the uplink was last mostly busy.
    bytes_per_s: f64,
    full_bytes_per_s: f64,
    load_limit: LoadLimit,
}

impl Slots {
    pub(super) fn new() -> Self {
        Self { byte_count: INITIAL_BYTES, ..Self::default() }
    }

    /// A response starts while fewer bytes than this are under way, so one always does.
    pub(super) fn get_byte_count(&self) -> u64 {
        self.byte_count as u64
    }

    /// The responses that may share the uplink while new blocks are late. A link that queues each connection separately hides
    /// its load from echoes, and gives a piece only the share of one connection.
    pub(super) fn get_max_response_count(&self, lag_block_count: u64) -> usize {
        let response_bytes_per_s =
            RESPONSE_BYTES_PER_S_PER_BLOCK * lag_block_count.min(MAX_COUNTED_BLOCK_COUNT);
        ((self.bytes_per_s / response_bytes_per_s as f64).ceil() as usize).max(MIN_RESPONSE_COUNT)
    }

    /// Whether the [`LoadLimit`] admits another response. It applies only while echoes show no queue.
    pub(super) fn is_below_load_limit(
        &self,
        now: Duration,
        responses: &Responses,
        counts_overtaken: bool,
    ) -> bool {
        now < self.queue_visible_until
            || self.load_limit.has_capacity(
                now,
                responses.compute_slot_load(self.idle_at, counts_overtaken),
                self.bytes_per_s,
            )
    }

    /// Whether the uplink is full, by its echoes or by its rate. One slow client can cause the latter.
    pub(super) fn may_be_full(&self, now: Duration) -> bool {
        self.was_recently_full(now) || self.load_limit.is_saturated(now)
    }

    pub(super) fn is_in_slow_start(&self) -> bool {
        self.busy_fraction < MAX_SLOW_START_BUSY_FRACTION
    }

    pub(super) fn is_mostly_busy(&self) -> bool {
        self.busy_fraction > MIN_VISIBLE_BUSY_FRACTION
    }

    /// Whether echoes have lately shown a queue. With a short buffer, single ones also find a full uplink idle. Slow responses
    /// do not count, since one client can cause them.
    pub(super) fn was_recently_full(&self, now: Duration) -> bool {
        !self.is_in_slow_start() || now < self.queue_visible_until
    }

    /// Records that a client has got a response while a request waited for a slot.
    pub(super) fn record_delivery(&mut self, byte_count: u64) {
        if self.is_in_slow_start() && self.overloaded_since.is_none() {
            self.byte_count += byte_count as f64;
        }
    }

    /// Takes the delay in `queue` after an echo. `is_limiting` tells whether a request waits for a slot.
    pub(super) fn add_sample(
        &mut self,
        now: Duration,
        echo_interval: Duration,
        queue: &mut QueueDelay,
        responses: &Responses,
        is_limiting: bool,
    ) {
        if now > self.idle_at + MAX_QUEUE_LIFETIME {
            queue.reset_bases();
        }
        let delay_s = queue.get_delay_s(now);
        let is_busy = delay_s >= IDLE_DELAY_S;
        let max_elapsed_s =
            if is_busy { MAX_BUSY_SAMPLE_S } else { MAX_IDLE_SAMPLE_S.max(echo_interval.as_secs_f64()) };
        let elapsed_s = (now - std::mem::replace(&mut self.sampled_at, now)).as_secs_f64();
        self.busy_fraction += elapsed_s.min(MAX_BUSY_SAMPLE_S) / BUSY_TIME_CONSTANT_S
            * (f64::from(is_busy) - self.busy_fraction);
        self.update_rate(now, elapsed_s, responses);
        let is_excessive = self.is_excessive(now, responses);
        if !is_busy && !is_excessive {
            self.idle_at = now;
        }
        self.detect_hidden_overload(now, responses);
        let queue_decline_per_s = MAX_DECLINE_PER_S * (delay_s / MAX_DECLINE_DELAY_S).min(1.0).powi(2);
        let change_per_s = match (is_busy, is_limiting, self.overloaded_since) {
            // Whole bodies or the household cause a queue that no slot holds.
            (true, ..) if responses.entries.values().all(|response| response.classified.tier.is_none()) => {
                0.0
            }
            _ if is_excessive => -EXCESS_DECLINE_PER_S.max(queue_decline_per_s),
            (true, ..) => -f64::max(
                queue_decline_per_s,
                STANDING_DECLINE_PER_S * self.busy_fraction.powi(STANDING_EXPONENT),
            ),
            (false, false, _) => 0.0,
            (false, true, Some(_)) => -MAX_DECLINE_PER_S,
            (false, true, None) => (MAX_GROWTH_PER_S * (1.0 - self.busy_fraction)).max(MIN_GROWTH_PER_S),
        };
        self.byte_count =
            (self.byte_count * (change_per_s * elapsed_s.min(max_elapsed_s)).exp()).max(MIN_BYTES);
    }

    fn update_rate(&mut self, now: Duration, elapsed_s: f64, responses: &Responses) {
        let added_bytes = responses.total_sent_bytes
            - std::mem::replace(&mut self.total_sent_bytes, responses.total_sent_bytes);
        self.bytes_per_s = (self.bytes_per_s * RATE_TIME_CONSTANT_S + added_bytes as f64)
            / (RATE_TIME_CONSTANT_S + elapsed_s);
        self.load_limit.add_sample(
            now,
            elapsed_s,
            added_bytes,
            responses.compute_slot_load(self.idle_at, true),
        );
        if self.is_mostly_busy() {
            self.full_bytes_per_s = self.bytes_per_s;
        }
    }

    /// Many connections overflow a short buffer, and their losses empty it so often that echoes find no queue. Further slots
    /// would only add connections, and lengthen each response.
    fn is_excessive(&self, now: Duration, responses: &Responses) -> bool {
        now < self.queue_visible_until
            && self.bytes_per_s >= FULL_RATE_FRACTION * self.full_bytes_per_s
            && self.byte_count > MAX_SLOT_TIME_S * self.bytes_per_s
            && responses.entries.len() > MAX_NEEDED_RESPONSE_COUNT
    }

    /// Echoes pass the queue of an upload limit, and of a router with fair queueing. Only longer responses then show
    /// that the uplink is full. If fewer slots do not shorten them, their clients are the cause.
    fn detect_hidden_overload(&mut self, now: Duration, responses: &Responses) {
        if self.is_mostly_busy() {
            self.queue_visible_until = now + MAX_QUEUE_LIFETIME;
        }
        let Some(duration) = responses.typical_duration else { return };
        let is_base_valid =
            self.overloaded_since.is_none_or(|since| now < since + 2 * responses.get_stall_timeout());
        let base_duration = self.base_duration.filter(|_| is_base_valid).unwrap_or(duration).min(duration);
        self.base_duration = Some(base_duration);
        let is_overloaded =
            now >= self.queue_visible_until && duration > (2 * base_duration).max(MIN_OVERLOAD_DURATION);
        self.overloaded_since = is_overloaded.then(|| self.overloaded_since.unwrap_or(now));
    }
}
