//! One direction of a node's access link: a first-in first-out queue that drops at its tail.

use super::packet::Segment;
use super::tcp::PACKET_BYTES;
use crate::time::convert_to_ns;

/// That of the machines against which the model is calibrated. Home modems have 300 to 1,000.
pub const DEFAULT_QUEUE_MS: f64 = 55.0;
/// A buffer has room for a few segments, however slow the link is.
const MIN_BUFFER_BYTES: u64 = 32 << 10;

pub struct Link {
    /// Infinite for an unlimited link.
    pub bytes_per_s: f64,
    max_queue_delay_ns: u64,
    /// When the last queued byte has been transmitted.
    free_at_ns: u64,
}

impl Link {
    pub fn new(bytes_per_s: f64, max_queue_delay_ns: u64) -> Self {
        Self { bytes_per_s, max_queue_delay_ns, free_at_ns: 0 }
    }

    /// Returns how long a packet that arrives at `now_ns` waits.
    pub fn get_queue_delay_ns(&self, now_ns: u64) -> u64 {
        self.free_at_ns.saturating_sub(now_ns)
    }

    /// Queues `segment`, or marks it as dropped if the buffer is full.
    pub fn enqueue_segment(&mut self, now_ns: u64, segment: &mut Segment) {
        let max_delay_ns = self.max_queue_delay_ns.max(self.compute_transmission_ns(MIN_BUFFER_BYTES));
        // The limit is in bytes, so a short packet fits where a full one does not.
        segment.is_dropped |=
            self.get_queue_delay_ns(now_ns) > max_delay_ns && segment.byte_count >= PACKET_BYTES;
        if !segment.is_dropped {
            // The first packets of a segment are forwarded while its last ones still cross the previous link.
            let start_ns = self.free_at_ns.max(now_ns.saturating_sub(segment.transmission_ns));
            segment.transmission_ns = self.compute_transmission_ns(segment.byte_count);
            self.free_at_ns = start_ns + segment.transmission_ns;
        }
    }

    fn compute_transmission_ns(&self, byte_count: u64) -> u64 {
        convert_to_ns(byte_count as f64 / self.bytes_per_s)
    }
}
