//! How many bytes of responses may be under way, from the queueing delay that they meet (as in RFC 6817).
//!
//! A delay on the way to one client may be that client's. So only the least recent delay counts as the uplink's.

use std::collections::VecDeque;
use std::time::Duration;

/// The unsent bytes that a socket takes. A response that has left the driver counts as at most this many.
pub(super) const SOCKET_BUFFER_BYTES: u64 = 64 << 10;
const INITIAL_WINDOW_BYTES: f64 = (2 * SOCKET_BUFFER_BYTES + 1) as f64;
/// Bounds the memory in responses that are under way.
const MAX_WINDOW_BYTES: f64 = (16 << 20) as f64;
const TARGET_DELAY_S: f64 = 0.16;
/// Slow clients cannot extend the timeout beyond what this delay gives.
const MAX_DELAY_S: f64 = 1.5;
/// Bounds the rate that a client can feign by replying early.
const MIN_RESPONSE_S: f64 = 0.02;
/// The factor by which each sample lowers the known rate.
const RATE_DECAY: f64 = 0.98;
const MIN_SAMPLE_BYTES: f64 = (32 << 10) as f64;
/// The number of samples of which the least counts.
const FILTER_SAMPLE_COUNT: usize = 4;

/// The delays to one client without queueing.
#[derive(Clone, Copy, Debug)]
pub(super) enum PathDelay {
    /// The first echo, which no data precedes, was sent at this time.
    Requested(Duration),
    /// The least round trip, and the least one-way delay plus the offset of the client's clock, in seconds.
    Measured([f64; 2]),
}

impl PathDelay {
    /// Returns the queueing delay on the way to the client. The round trip also has that of the client's uplink, and the
    /// one-way delay has the drift of its clock, so the lesser counts.
    pub(super) fn measure_queueing_s(&mut self, times_s: [f64; 2]) -> f64 {
        let Self::Measured(least_s) = self else { return 0.0 };
        // A sample below the least one shows by how much a queue had inflated that.
        let delays_s = least_s
            .iter_mut()
            .zip(times_s)
            .map(|(least_s, time_s)| (time_s - std::mem::replace(least_s, least_s.min(time_s))).abs());
        delays_s.fold(f64::INFINITY, f64::min)
    }
}

#[derive(Debug)]
pub(super) struct UplinkWindow {
    window_bytes: f64,
    delays_s: VecDeque<f64>,
    /// A lower bound on the uplink's rate: the best rate of one response, round trip included. It decays.
    bytes_per_s: f64,
    /// The bytes of the sample that is being collected, and their sum weighted by delay.
    partial_sample: (f64, f64),
}

impl UplinkWindow {
    pub(super) fn new() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            delays_s: VecDeque::new(),
            bytes_per_s: 0.0,
            partial_sample: (0.0, 0.0),
        }
    }

    pub(super) fn get_window_bytes(&self) -> u64 {
        self.window_bytes as u64
    }

    /// The time after which a response of `byte_count` bytes is delayed by its client, and not by the uplink.
    pub(super) fn get_timeout(&self, byte_count: u64) -> Duration {
        let buffer_count = byte_count.div_ceil(SOCKET_BUFFER_BYTES) as f64;
        Duration::from_secs_f64(
            2.0 * TARGET_DELAY_S + 2.0 * self.get_delay_s().min(MAX_DELAY_S) * buffer_count,
        )
    }

    /// Records that a response of `byte_count` bytes took `total_s`, and that its last bytes queued for `delay_s`.
    pub(super) fn add_sample(&mut self, delay_s: f64, byte_count: u64, total_s: f64) {
        self.bytes_per_s = self.bytes_per_s.max(byte_count as f64 / total_s.max(MIN_RESPONSE_S));
        // A small response may pass the queue, so it counts in proportion to its size.
        self.partial_sample.0 += byte_count as f64;
        self.partial_sample.1 += byte_count as f64 * delay_s;
        if self.partial_sample.0 < MIN_SAMPLE_BYTES {
            return;
        }
        let (sample_bytes, weighted_delay_s) = std::mem::take(&mut self.partial_sample);
        self.delays_s.push_front(weighted_delay_s / sample_bytes);
        self.delays_s.truncate(FILTER_SAMPLE_COUNT);
        // The least delay lags behind a growing queue, so only a sample's own delay lets the window grow.
        let delay_s = self.delays_s[0].min(TARGET_DELAY_S).max(self.get_delay_s());
        let error = (1.0 - delay_s / TARGET_DELAY_S).clamp(-0.5, 0.5);
        // Slow clients delay most samples once they hold the window, so it keeps room for the known rate. And the next
        // response always starts while the end of the previous one is in its socket.
        self.bytes_per_s *= RATE_DECAY;
        let min_bytes =
            (1.0 + sample_bytes.min(SOCKET_BUFFER_BYTES as f64)).max(self.bytes_per_s * TARGET_DELAY_S);
        self.window_bytes = (self.window_bytes + error * sample_bytes).max(min_bytes).min(MAX_WINDOW_BYTES);
    }

    /// The part of a new client's first round trip that counts as this node's own queue. Without it, each new client
    /// would add to that queue. It is halved because a link with fair queueing does not delay the first echo.
    pub(super) fn get_standing_delay(&self) -> Duration {
        Duration::from_secs_f64(if self.delays_s.is_empty() {
            0.0
        } else {
            self.get_delay_s().min(TARGET_DELAY_S) / 2.0
        })
    }

    fn get_delay_s(&self) -> f64 {
        self.delays_s.iter().copied().reduce(f64::min).unwrap_or(3.0 * TARGET_DELAY_S)
    }
}

/// A server whose sockets drain at once into the first-in first-out queue of a modem, in virtual time.
#[cfg(test)]
mod tests {
    use super::super::tests::{DROPLET, PEER};
    use super::super::*;
    use super::VecDeque;

    const RESPONSE_BYTES: usize = 32 << 10;
    const CLIENT_COUNT: u64 = 31;
    const ROUND_TRIP_TIME: Duration = Duration::from_millis(50);
    const MAX_QUEUE_TIME: Duration = Duration::from_millis(500);

    /// Serves clients with 16 outstanding requests each for 20 s, through an uplink that is busy until `free_at`.
    /// Returns the used fraction of the uplink and its longest queue in the last 10 s.
    fn run_uplink(
        bytes_per_s: f64,
        mut free_at: Duration,
        is_replying: impl Fn(ConnectionId) -> bool,
    ) -> (f64, Duration) {
        let (mut server, actions) = (ServeQueue::new(), &mut Actions::default());
        let peer = PeerInfo { handshake_rtt: ROUND_TRIP_TIME, ..PEER };
        // Each entry is a request, or the reply to an echo.
        let mut arrivals: VecDeque<_> = (0..16 * CLIENT_COUNT)
            .map(|index| (Duration::ZERO, ConnectionId(index % CLIENT_COUNT), None))
            .collect();
        let (mut max_queue_time, mut sent_bytes, mut next_id) = (Duration::ZERO, 0, 0);
        for now in (0..20_000).map(Duration::from_millis) {
            while let Some((_, connection, echo_id)) = arrivals.pop_front_if(|arrival| arrival.0 <= now) {
                next_id += 1;
                match echo_id {
                    Some(id) => {
                        server.handle_echo_reply(now, (connection, id), now.as_millis() as u64, actions)
                    }
                    None => {
                        let id = RequestId::new(next_id, false);
                        server.handle_request(now, (connection, &peer), id, DROPLET, actions)
                    }
                }
            }
            server.poll(now, actions);
            free_at = free_at.max(now);
            while let Some(action) = actions.pop() {
                match action {
                    Action::Run(Job::Serve { connection, id, .. }) => server.handle_served(
                        now,
                        (connection, id),
                        Ok(vec![0; RESPONSE_BYTES].into()),
                        actions,
                    ),
                    Action::Send { connection, message: Message::Data { id, .. } } => {
                        sent_bytes += RESPONSE_BYTES;
                        free_at += Duration::from_secs_f64(RESPONSE_BYTES as f64 / bytes_per_s);
                        arrivals.push_back((free_at + ROUND_TRIP_TIME, connection, None));
                        server.handle_sent(now, (connection, id), actions);
                    }
                    Action::Send { connection, message: Message::Control(Control::Echo { id }) } => {
                        let reply = (free_at + ROUND_TRIP_TIME, connection, Some(id));
                        arrivals.extend(is_replying(connection).then_some(reply));
                    }
                    other => panic!("unexpected action {other:?}"),
                }
            }
            if now.as_secs() >= 10 {
                max_queue_time = max_queue_time.max(free_at - now);
            }
        }
        (sent_bytes as f64 / bytes_per_s / 20.0, max_queue_time)
    }

    #[test]
    fn window_fills_any_uplink_with_a_short_queue() {
        let results =
            [300e3, 3e6, 100e6].map(|bytes_per_s| run_uplink(bytes_per_s, Duration::ZERO, |_| true));
        for (utilization, max_queue_time) in results {
            assert!(utilization > 0.95 && max_queue_time < MAX_QUEUE_TIME, "{results:?}");
        }
    }

    #[test]
    fn queue_that_is_longer_than_the_timeout_drains() {
        let (utilization, max_queue_time) = run_uplink(300e3, Duration::from_secs(2), |_| true);
        assert!(utilization > 0.8 && max_queue_time < MAX_QUEUE_TIME, "{utilization}, {max_queue_time:?}");
    }

    #[test]
    fn clients_that_do_not_reply_do_not_close_the_window() {
        let (third_silent, _) = run_uplink(3e6, Duration::ZERO, |connection| connection.0 % 3 != 0);
        let (most_silent, _) = run_uplink(3e6, Duration::ZERO, |connection| connection.0 % 3 == 0);
        assert!(third_silent > 0.9 && most_silent > 0.7, "utilizations {third_silent} and {most_silent}");
    }
}
