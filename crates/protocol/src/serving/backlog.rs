//! Bounds the bytes that have left the serve queue but not the uplink.
//!
//! The driver reports a response as sent once a socket has taken it, and each socket takes 64 KiB. With a hundred
//! clients that hides seconds of a home uplink, in an order that the serve queue does not control. So the server
//! sends a probe after some of its responses. The reply shows that the uplink has carried the earlier responses to
//! all clients, and its delay shows how long that took. A client that replies late is overtaken by the next one.

use std::collections::VecDeque;
use std::time::Duration;

use crate::ids::ConnectionId;

const INITIAL_WINDOW_BYTES: f64 = (256 << 10) as f64;
const MIN_WINDOW_BYTES: f64 = (64 << 10) as f64;
const MAX_WINDOW_BYTES: f64 = (256 << 20) as f64;
const PROBES_PER_WINDOW: f64 = 4.0;

const MAX_BASE_BACKLOG_BYTES: f64 = 1.5 * MIN_WINDOW_BYTES;

/// A probe with no reply counts as answered after twice the last reply's delay, within these bounds, and the window
/// grows. Clients that are silent can thus cost the order of service, and not its rate.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_EXPIRED_COUNT: usize = 64;
const TIMEOUT_GROWTH_FACTOR: f64 = 1.25;
const MIN_PROBE_DELAY: Duration = Duration::from_micros(100);

#[derive(Debug)]
struct Probe {
    connection: ConnectionId,
    /// The value of `sent_bytes` that the reply confirms.
    offset: u64,
    /// The unconfirmed bytes up to `offset` at `sent_at`.
    backlog_bytes: u64,
    sent_at: Duration,
    target_delay: Duration,
}

/// A window on the unconfirmed bytes, sized so that a reply behind all of them takes the target delay.
#[derive(Debug)]
pub(super) struct UplinkBacklog {
    sent_bytes: u64,
    confirmed_bytes: u64,
    /// The unconfirmed probes, oldest first.
    probes: VecDeque<Probe>,
    /// The latest probes that timed out. Their replies extend the timeout, or a queue longer than the timeout
    /// would pass for silent clients and grow without limit.
    expired_probes: VecDeque<Probe>,
    timeout: Duration,
    window_bytes: f64,
    /// The mean delay of replies behind a minimal backlog, which no smaller window would remove.
    base_delay: Option<Duration>,
    bytes_per_s: Option<f64>,
}

impl UplinkBacklog {
    pub(super) fn new() -> Self {
        Self {
            sent_bytes: 0,
            confirmed_bytes: 0,
            probes: VecDeque::new(),
            expired_probes: VecDeque::new(),
            timeout: MIN_PROBE_TIMEOUT,
            window_bytes: INITIAL_WINDOW_BYTES,
            base_delay: None,
            bytes_per_s: None,
        }
    }

    /// Adds a response that the driver has taken, and returns the offset of the probe that must follow it, if any.
    pub(super) fn add_response(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        byte_count: u64,
        target_delay: Duration,
    ) -> Option<u64> {
        self.sent_bytes += byte_count;
        let probed_bytes = self.probes.back().map_or(self.confirmed_bytes, |probe| probe.offset);
        if ((self.sent_bytes - probed_bytes) as f64) < self.window_bytes / PROBES_PER_WINDOW {
            return None;
        }
        let (offset, backlog_bytes) = (self.sent_bytes, self.sent_bytes - self.confirmed_bytes);
        self.probes.push_back(Probe { connection, offset, backlog_bytes, sent_at: now, target_delay });
        Some(offset)
    }

    /// Takes a reply. One that matches no unconfirmed or expired probe is ignored.
    pub(super) fn handle_reply(&mut self, now: Duration, connection: ConnectionId, offset: u64) {
        let is_match = |probe: &Probe| (probe.connection, probe.offset) == (connection, offset);
        let take_probe = |probes: &mut VecDeque<Probe>| {
            let index = probes.iter().position(is_match)?;
            probes.drain(..=index).next_back()
        };
        let Some(probe) = take_probe(&mut self.probes).or_else(|| take_probe(&mut self.expired_probes))
        else {
            return;
        };
        let delay = now.saturating_sub(probe.sent_at).max(MIN_PROBE_DELAY);
        self.timeout = (2 * delay).clamp(MIN_PROBE_TIMEOUT, MAX_PROBE_TIMEOUT);
        if offset <= self.confirmed_bytes {
            return;
        }
        self.confirmed_bytes = offset;
        self.expired_probes.clear();
        let sample_bytes = probe.backlog_bytes as f64 * probe.target_delay.div_duration_f64(delay);
        if probe.backlog_bytes as f64 <= MAX_BASE_BACKLOG_BYTES {
            self.base_delay = Some((self.base_delay.unwrap_or(delay) + delay) / 2);
        }
        // A prompt reply behind a small backlog does not show the uplink's limit.
        if sample_bytes > self.window_bytes || delay > probe.target_delay {
            let mean_bytes = self.window_bytes.midpoint(sample_bytes.min(2.0 * self.window_bytes));
            self.window_bytes = mean_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
            self.bytes_per_s = Some(self.window_bytes / probe.target_delay.as_secs_f64());
        }
    }

    /// Gives up on the probes that have timed out, and returns whether there were any.
    pub(super) fn expire_probes(&mut self, now: Duration) -> bool {
        let previous_bytes = self.confirmed_bytes;
        while let Some(probe) = self.probes.pop_front_if(|probe| probe.sent_at + self.timeout <= now) {
            self.confirmed_bytes = probe.offset;
            self.window_bytes = (self.window_bytes * TIMEOUT_GROWTH_FACTOR).min(MAX_WINDOW_BYTES);
            self.bytes_per_s = Some(self.window_bytes / probe.target_delay.as_secs_f64());
            if self.expired_probes.len() == MAX_EXPIRED_COUNT {
                self.expired_probes.pop_front();
            }
            self.expired_probes.push_back(probe);
        }
        self.confirmed_bytes > previous_bytes
    }

    pub(super) fn get_next_timeout(&self) -> Option<Duration> {
        self.probes.front().map(|probe| probe.sent_at + self.timeout)
    }

    /// Whether another response may start while jobs read `reading_bytes`.
    pub(super) fn has_capacity(&self, reading_bytes: u64) -> bool {
        // With no probe and no job, no event would open a full window.
        (self.probes.is_empty() && reading_bytes == 0)
            || ((self.sent_bytes - self.confirmed_bytes + reading_bytes) as f64) < self.window_bytes
    }

    pub(super) fn get_base_delay(&self) -> Duration {
        self.base_delay.unwrap_or_default()
    }

    /// The rate of the uplink, once a probe has measured it.
    pub(super) fn get_bytes_per_s(&self) -> Option<f64> {
        self.bytes_per_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESPONSE_BYTES: u64 = 32 << 10;
    const ROUND_TRIP_TIME: Duration = Duration::from_millis(50);
    const TARGET_DELAY: Duration = Duration::from_millis(250);

    fn run_uplink(bytes_per_s: f64, is_replying: impl Fn(ConnectionId) -> bool) -> (f64, Duration) {
        run_queued_uplink(bytes_per_s, Duration::ZERO, is_replying)
    }

    /// Fills a first-in first-out uplink, which is busy until `free_at`, for 20 s and for 31 clients in turn. Returns
    /// the used fraction of the uplink and its longest queue in the last 10 s.
    fn run_queued_uplink(
        bytes_per_s: f64,
        mut free_at: Duration,
        is_replying: impl Fn(ConnectionId) -> bool,
    ) -> (f64, Duration) {
        let (mut backlog, mut replies) = (UplinkBacklog::new(), VecDeque::<(Duration, _, _)>::new());
        let (mut max_queue_time, mut response_count) = (Duration::ZERO, 0);
        for now in (0..20_000).map(Duration::from_millis) {
            while let Some((_, connection, offset)) =
                replies.pop_front_if(|(arrives_at, ..)| *arrives_at <= now)
            {
                backlog.handle_reply(now, connection, offset);
            }
            backlog.expire_probes(now);
            while backlog.has_capacity(0) {
                response_count += 1;
                let connection = ConnectionId(response_count * 7 % 31);
                free_at = free_at.max(now) + Duration::from_secs_f64(RESPONSE_BYTES as f64 / bytes_per_s);
                let offset = backlog.add_response(now, connection, RESPONSE_BYTES, TARGET_DELAY);
                let offset = offset.filter(|_| is_replying(connection));
                replies.extend(offset.map(|offset| (free_at + ROUND_TRIP_TIME, connection, offset)));
            }
            if now.as_secs() >= 10 {
                max_queue_time = max_queue_time.max(free_at.saturating_sub(now));
            }
        }
        ((response_count * RESPONSE_BYTES) as f64 / bytes_per_s / 20.0, max_queue_time)
    }

    #[test]
    fn window_fills_any_uplink_with_a_short_queue() {
        for bytes_per_s in [300e3, 3e6, 100e6] {
            let (utilization, max_queue_time) = run_uplink(bytes_per_s, |_| true);
            assert!(utilization > 0.95, "{utilization} at {bytes_per_s} B/s");
            assert!(max_queue_time < 2 * TARGET_DELAY, "{max_queue_time:?} at {bytes_per_s} B/s");
        }
    }

    #[test]
    fn queue_that_is_longer_than_the_timeout_drains() {
        let (utilization, max_queue_time) = run_queued_uplink(300e3, Duration::from_secs(2), |_| true);
        assert!(utilization > 0.8 && max_queue_time < 2 * TARGET_DELAY, "{utilization}, {max_queue_time:?}");
    }

    #[test]
    fn clients_that_do_not_reply_do_not_close_the_window() {
        let (utilization, _) = run_uplink(3e6, |connection| connection.0 % 3 != 0);
        assert!(utilization > 0.9, "{utilization} with a third of the clients silent");
        let (utilization, _) = run_uplink(3e6, |_| false);
        assert!(utilization > 0.7, "{utilization} with every client silent");
    }

    #[test]
    fn reply_must_match_the_connection_and_the_offset() {
        let mut backlog = UplinkBacklog::new();
        let offset = backlog.add_response(Duration::ZERO, ConnectionId(1), 1 << 20, TARGET_DELAY).unwrap();
        backlog.handle_reply(TARGET_DELAY, ConnectionId(2), offset);
        backlog.handle_reply(TARGET_DELAY, ConnectionId(1), u64::MAX);
        assert!(!backlog.has_capacity(0));
        backlog.handle_reply(TARGET_DELAY, ConnectionId(1), offset);
        assert!(backlog.has_capacity(0));
    }
}
