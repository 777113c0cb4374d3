//! The kernel's part of a connection: the send buffer, pacing, ACKs, retransmission and reassembly.
//!
//! A segment stands for several packets, and has one ACK.

mod bbr;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use self::bbr::{Bbr, RateSample};
use super::packet::{Frame, Segment};
use crate::time::{MILLISECOND_NS, convert_to_ns, convert_to_s};

/// The payload of a packet at an MTU of 1500.
pub const PACKET_BYTES: u64 = 1448;
/// A segment has what its connection sends in this part of its least round trip, and in at least this time.
const SEGMENTS_PER_RTT: u64 = 4;
const MIN_SEGMENT_DURATION_NS: u64 = 8 * MILLISECOND_NS;
const MIN_SEGMENT_PACKETS: u64 = 4;
const MAX_SEGMENT_PACKETS: u64 = 45;
/// The real transport's `TCP_NOTSENT_LOWAT`.
const MAX_UNSENT_BYTES: u64 = 64 << 10;
/// Linux wakes a blocked writer below half of `TCP_NOTSENT_LOWAT`.
const WAKE_UNSENT_BYTES: u64 = 32 << 10;
/// Linux compares the unsent bytes with those limits only before it allocates another buffer of this size.
const ALLOCATION_BYTES: u64 = MAX_SEGMENT_PACKETS * PACKET_BYTES;
/// The default maximum of `net.ipv4.tcp_wmem`.
const SEND_BUFFER_BYTES: u64 = 4 << 20;

/// The sender's state at a transmission. The segment's ACK gives the delivery rate since then.
#[derive(Clone, Copy, Default)]
pub struct DeliveryState {
    delivered_packets: u64,
    /// When the last ACK arrived, and when its segment was sent.
    delivered_ns: u64,
    delivered_sent_ns: u64,
    /// Segments are application-limited until more packets than this are delivered.
    app_limited_packets: Option<u64>,
}

pub struct Sender {
    /// The bytes that were written and are not acknowledged, whether sent or not.
    pub unacked_bytes: u64,
    /// Whether the transport has a timer for [`Self::take_segment`].
    pub has_timer: bool,
    bbr: Bbr,
    /// Each frame with the bytes of it that are not sent.
    unsent_frames: VecDeque<(u64, Frame)>,
    unsent_bytes: u64,
    free_allocation_bytes: u64,
    is_writer_blocked: bool,
    lost_segments: VecDeque<Box<Segment>>,
    next_sequence_number: u64,
    /// The segments that were dropped and have not been delivered since.
    missing_segment_count: u64,
    next_send_ns: u64,
    in_flight_packets: u64,
    delivery: DeliveryState,
}

impl Sender {
    /// `rtt_ns` is the round trip of the handshake.
    pub fn new(now_ns: u64, rtt_ns: u64) -> Self {
        Self {
            unacked_bytes: 0,
            has_timer: false,
            bbr: Bbr::new(now_ns, rtt_ns),
            unsent_frames: VecDeque::new(),
            unsent_bytes: 0,
            free_allocation_bytes: 0,
            is_writer_blocked: false,
            lost_segments: VecDeque::new(),
            next_sequence_number: 0,
            missing_segment_count: 0,
            next_send_ns: 0,
            in_flight_packets: 0,
            delivery: DeliveryState::default(),
        }
    }

    /// Returns whether the socket takes a frame of `byte_count` bytes. If not, the writer counts as blocked.
    pub fn poll_writable(&mut self, byte_count: u64) -> bool {
        let limit_bytes = if self.is_writer_blocked { WAKE_UNSENT_BYTES } else { MAX_UNSENT_BYTES };
        let is_writable = self.unacked_bytes < SEND_BUFFER_BYTES
            && (byte_count <= self.free_allocation_bytes || self.unsent_bytes < limit_bytes);
        self.is_writer_blocked |= !is_writable;
        is_writable
    }

    pub fn write_frame(&mut self, byte_count: u64, frame: Frame) {
        if self.unsent_bytes < PACKET_BYTES
            && !self.is_writer_blocked
            && self.in_flight_packets < self.bbr.get_window_packets()
            && self.lost_segments.is_empty()
        {
            self.mark_app_limited();
        }
        self.unsent_frames.push_back((byte_count, frame));
        self.free_allocation_bytes +=
            byte_count.saturating_sub(self.free_allocation_bytes).next_multiple_of(ALLOCATION_BYTES);
        self.free_allocation_bytes -= byte_count;
        self.unsent_bytes += byte_count;
        self.unacked_bytes += byte_count;
        self.is_writer_blocked = false;
    }

    /// Returns when pacing allows the next segment; `None` if there is none, or the congestion window is full.
    pub fn get_send_time_ns(&self) -> Option<u64> {
        let byte_count =
            self.lost_segments.front().map_or_else(|| self.compute_segment_bytes(), |lost| lost.byte_count);
        // The window is rounded to the nearest segment.
        let has_capacity = self.in_flight_packets == 0
            || self.in_flight_packets + count_packets(byte_count).div_ceil(2)
                <= self.bbr.get_window_packets();
        (byte_count > 0 && has_capacity).then_some(self.next_send_ns)
    }

    /// Returns a segment whose send time is before `now_ns + tick_ns`.
    pub fn take_segment(&mut self, now_ns: u64, tick_ns: u64) -> Option<Box<Segment>> {
        let send_ns = self.get_send_time_ns().filter(|&send_ns| send_ns < now_ns + tick_ns)?;
        if self.in_flight_packets == 0 {
            (self.delivery.delivered_ns, self.delivery.delivered_sent_ns) = (now_ns, now_ns);
            if self.delivery.app_limited_packets.is_some() {
                self.bbr.restart_after_idle(now_ns);
            }
        }
        let mut segment = self.lost_segments.pop_front().unwrap_or_else(|| self.create_segment());
        (segment.sent_ns, segment.delivery) = (now_ns, self.delivery);
        self.in_flight_packets += count_packets(segment.byte_count);
        let bytes_per_s = self.bbr.pacing_packets_per_s * PACKET_BYTES as f64;
        self.next_send_ns = send_ns.max(now_ns) + convert_to_ns(segment.byte_count as f64 / bytes_per_s);
        Some(segment)
    }

    /// Sends no further segment before `time_ns`.
    pub fn pause_until(&mut self, time_ns: u64) {
        self.next_send_ns = self.next_send_ns.max(time_ns);
    }

    /// Takes a segment back from the receiver. A dropped one is thus retransmitted after one round trip.
    pub fn handle_ack(&mut self, now_ns: u64, mut segment: Box<Segment>) {
        let packet_count = count_packets(segment.byte_count);
        self.in_flight_packets -= packet_count;
        if segment.is_dropped {
            self.bbr.handle_loss(packet_count, self.in_flight_packets, self.delivery.delivered_packets);
            self.missing_segment_count += u64::from(!segment.is_retransmitted);
            (segment.is_dropped, segment.was_held, segment.transmission_ns) = (false, false, 0);
            segment.is_retransmitted = true;
            return self.lost_segments.push_back(segment);
        }
        self.missing_segment_count -= u64::from(segment.is_retransmitted);
        if self.missing_segment_count == 0 {
            self.bbr.end_recovery();
        }
        self.unacked_bytes -= segment.byte_count;
        let (prior, delivered_packets) = (segment.delivery, self.delivery.delivered_packets + packet_count);
        self.delivery = DeliveryState {
            delivered_packets,
            delivered_ns: now_ns,
            delivered_sent_ns: segment.sent_ns,
            app_limited_packets: self.delivery.app_limited_packets.filter(|&end| delivered_packets <= end),
        };
        if segment.was_held {
            return;
        }
        let interval_ns = (segment.sent_ns - prior.delivered_sent_ns).max(now_ns - prior.delivered_ns);
        let sample = RateSample {
            packets_per_s: (delivered_packets - prior.delivered_packets) as f64 / convert_to_s(interval_ns),
            is_app_limited: prior.app_limited_packets.is_some(),
            rtt_ns: now_ns - segment.sent_ns,
            acked_packets: packet_count,
            prior_delivered_packets: prior.delivered_packets,
            delivered_packets,
            in_flight_packets: self.in_flight_packets,
        };
        self.bbr.handle_sample(now_ns, &sample);
        if self.bbr.is_probing_rtt() {
            self.mark_app_limited();
        }
    }

    fn mark_app_limited(&mut self) {
        self.delivery.app_limited_packets = Some(self.delivery.delivered_packets + self.in_flight_packets);
    }

    fn compute_segment_bytes(&self) -> u64 {
        let duration_ns = (self.bbr.min_rtt_ns / SEGMENTS_PER_RTT).max(MIN_SEGMENT_DURATION_NS);
        let packet_count = ((self.bbr.pacing_packets_per_s * convert_to_s(duration_ns)) as u64)
            .min(self.bbr.get_window_packets() / 2)
            .clamp(MIN_SEGMENT_PACKETS, MAX_SEGMENT_PACKETS);
        self.unsent_bytes.min(packet_count * PACKET_BYTES)
    }

    fn create_segment(&mut self) -> Box<Segment> {
        let (byte_count, sequence_number) = (self.compute_segment_bytes(), self.next_sequence_number);
        self.next_sequence_number += 1;
        self.unsent_bytes -= byte_count;
        if self.unsent_bytes == 0 {
            self.free_allocation_bytes = 0;
        }
        let (mut frames, mut remaining_bytes) = (Vec::new(), byte_count);
        while let Some((frame_bytes, frame)) =
            self.unsent_frames.pop_front_if(|(frame_bytes, _)| *frame_bytes <= remaining_bytes)
        {
            remaining_bytes -= frame_bytes;
            frames.push(frame);
        }
        if let Some((frame_bytes, _)) = self.unsent_frames.front_mut() {
            *frame_bytes -= remaining_bytes;
        }
        Box::new(Segment { sequence_number, byte_count, frames, ..Segment::default() })
    }
}

fn count_packets(byte_count: u64) -> u64 {
    byte_count.div_ceil(PACKET_BYTES)
}

/// Restores the order of the stream after a loss.
#[derive(Default)]
pub struct Reassembler {
    next_sequence_number: u64,
    /// The frames of each segment that follows a missing one.
    out_of_order_frames: BTreeMap<u64, Vec<Frame>>,
}

impl Reassembler {
    /// Takes the frames out of `segment`, and returns those that can now be read.
    pub fn insert_segment(&mut self, segment: &mut Segment) -> Vec<Frame> {
        let mut frames = std::mem::take(&mut segment.frames);
        if segment.sequence_number != self.next_sequence_number {
            self.out_of_order_frames.insert(segment.sequence_number, frames);
            return Vec::new();
        }
        self.next_sequence_number += 1;
        while let Some(later_frames) = self.out_of_order_frames.remove(&self.next_sequence_number) {
            frames.extend(later_frames);
            self.next_sequence_number += 1;
        }
        frames
    }
}
