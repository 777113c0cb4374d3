//! One direction of a node's access link: a first-in first-out queue that drops at its tail.

use std::collections::VecDeque;

use super::packet::Segment;
use crate::time::{NEVER_NS, convert_to_ns};

/// That of the machines against which the model is calibrated. Home modems have 300 to 1,000.
pub const DEFAULT_QUEUE_MS: f64 = 55.0;
/// A buffer has room for a few segments, however slow the link is.
const MIN_BUFFER_BYTES: u64 = 32 << 10;

pub struct Link<T> {
    /// Infinite for an unlimited link.
    bytes_per_s: f64,
    max_queue_delay_ns: u64,
    /// When the last queued byte has been transmitted.
    free_at_ns: u64,
    /// Each packet with the time at which it leaves.
    packets: VecDeque<(u64, T)>,
}

impl<T> Link<T> {
    pub fn new(bytes_per_s: f64, max_queue_delay_ns: u64) -> Self {
        Self { bytes_per_s, max_queue_delay_ns, free_at_ns: 0, packets: VecDeque::new() }
    }

    /// Changes the rate, for the queued bytes too.
    pub fn set_rate(&mut self, now_ns: u64, bytes_per_s: f64) {
        if bytes_per_s == self.bytes_per_s {
            return;
        }
        let factor = std::mem::replace(&mut self.bytes_per_s, bytes_per_s) / bytes_per_s;
        let times_ns = self.packets.iter_mut().map(|(time_ns, _)| time_ns).chain([&mut self.free_at_ns]);
        for time_ns in times_ns.filter(|time_ns| **time_ns > now_ns) {
            *time_ns = now_ns + (((*time_ns - now_ns) as f64 * factor) as u64).min(NEVER_NS);
        }
    }

    /// Returns how long a packet that arrives at `now_ns` waits.
    pub fn get_queue_delay_ns(&self, now_ns: u64) -> u64 {
        self.free_at_ns.saturating_sub(now_ns)
    }

    /// Reserves the time to transmit `segment`, or marks it as dropped if the buffer is full.
    pub fn admit_segment(&mut self, now_ns: u64, segment: &mut Segment) {
        let max_delay_ns = self.max_queue_delay_ns.max(self.compute_transmission_ns(MIN_BUFFER_BYTES));
        segment.is_dropped |= self.get_queue_delay_ns(now_ns) > max_delay_ns && segment.is_bulk();
        if !segment.is_dropped {
            // The first packets of a segment are forwarded while its last ones still cross the previous link.
            let start_ns = self.free_at_ns.max(now_ns.saturating_sub(segment.transmission_ns));
            segment.transmission_ns = self.compute_transmission_ns(segment.byte_count);
            self.free_at_ns = (start_ns + segment.transmission_ns).min(NEVER_NS);
        }
    }

    /// Queues `packet` to leave with the last admitted byte.
    pub fn push_packet(&mut self, now_ns: u64, packet: T) {
        self.packets.push_back((self.free_at_ns.max(now_ns), packet));
    }

    /// Returns the next packet that leaves before `end_ns`, with its time.
    pub fn pop_packet(&mut self, end_ns: u64) -> Option<(u64, T)> {
        self.packets.pop_front_if(|(time_ns, _)| *time_ns < end_ns)
    }

    /// Returns when the next packet leaves; [`NEVER_NS`] if there is none.
    pub fn get_due_ns(&self) -> u64 {
        self.packets.front().map_or(NEVER_NS, |(time_ns, _)| *time_ns)
    }

    fn compute_transmission_ns(&self, byte_count: u64) -> u64 {
        convert_to_ns(byte_count as f64 / self.bytes_per_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::MILLISECOND_NS;

    #[test]
    fn packets_leave_in_order_at_the_current_rate() {
        let mut link = Link::new(1e6, 45 * MILLISECOND_NS);
        for _ in 0..4 {
            let mut segment = Segment { byte_count: 20_000, ..Segment::default() };
            link.admit_segment(0, &mut segment);
            link.push_packet(0, segment.is_dropped);
        }
        link.set_rate(30 * MILLISECOND_NS, 2e6);
        let departures = std::iter::from_fn(|| link.pop_packet(NEVER_NS));
        let departures_ms = departures.map(|(time_ns, is_dropped)| (time_ns / MILLISECOND_NS, is_dropped));
        assert_eq!(Vec::from_iter(departures_ms), [(20, false), (35, false), (45, false), (45, true)]);
    }
}
