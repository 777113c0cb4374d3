//! One end of an established connection: its send queues, flow control and expected responses.

use std::collections::VecDeque;

use cistern_protocol::{Control, Request, RequestId};
use cistern_scenario::liar::{Session, Timing};

use super::packet::{Frame, Segment, Socket};
use crate::counters::Counter;
use crate::payload::Payload;
use crate::time::MILLISECOND_NS;

/// The unsent bytes that a socket takes, as in the real transport.
const MAX_UNSENT_BYTES: u64 = 64 << 10;
/// The flow control window is this plus twice the bytes of the last round trip, as on the testnet's links.
const MIN_WINDOW_BYTES: u64 = 256 << 10;
/// The receiver opens the window once it can do so by this much.
const WINDOW_STEP_BYTES: u64 = 64 << 10;
/// The header and tag of a TLS record.
pub const RECORD_OVERHEAD_BYTES: u64 = 22;
const MAX_RECORD_BYTES: u64 = 16 << 10;
/// The time between two `DataProgress` events, and between two parts of a dripped payload.
pub const PROGRESS_INTERVAL_NS: u64 = 50 * MILLISECOND_NS;

pub struct QueuedPayload {
    pub id: RequestId,
    pub payload: Payload,
    pub timing: Timing,
    /// Whether the protocol waits for `DataSent`, which it does for only one copy of a duplicated payload.
    pub is_awaited: bool,
    pub sent_bytes: u64,
}

pub struct ExpectedResponse {
    pub id: RequestId,
    pub max_payload_bytes: u64,
    pub counter: Counter,
}

pub struct Endpoint {
    pub remote: Socket,
    pub session: Option<Box<Session>>,
    /// Each message with its length on the wire. They are sent before the next part of a payload.
    pub controls: VecDeque<(u64, Control)>,
    pub payloads: VecDeque<QueuedPayload>,
    /// The bytes that wait for the uplink.
    pub unsent_bytes: u64,
    /// The stream offset up to which the receiver allows segments to start.
    pub send_limit: u64,
    /// Whether a dripped payload waits for a timer.
    pub is_pausing: bool,
    pub expected: Vec<ExpectedResponse>,
    pub next_progress_ns: u64,
    send_offset: u64,
    receive_offset: u64,
    receive_limit: u64,
    /// The bytes received up to `received_at_ns`, decayed with the round-trip time as the time constant.
    recent_bytes: f64,
    received_at_ns: u64,
}

impl Endpoint {
    pub fn new(remote: Socket, session: Option<Session>) -> Self {
        Self {
            remote,
            session: session.map(Box::new),
            controls: VecDeque::new(),
            payloads: VecDeque::new(),
            unsent_bytes: 0,
            send_limit: MIN_WINDOW_BYTES,
            is_pausing: false,
            expected: Vec::new(),
            next_progress_ns: 0,
            send_offset: 0,
            receive_offset: 0,
            receive_limit: MIN_WINDOW_BYTES,
            recent_bytes: 0.0,
            received_at_ns: 0,
        }
    }

    pub fn expect_response(&mut self, id: RequestId, request: &Request, max_payload_bytes: u64) {
        let counter = match request {
            Request::Headers { .. } => Counter::HeaderBytes,
            Request::Bodies { .. } | Request::BodyPiece { .. } => Counter::BodyBytes,
            Request::Droplet { .. } => Counter::DropletBytes,
            _ => Counter::OtherPayloadBytes,
        };
        self.expected.push(ExpectedResponse { id, max_payload_bytes, counter });
    }

    pub fn find_expected(&self, id: RequestId) -> Option<usize> {
        self.expected.iter().position(|expected| expected.id == id)
    }

    /// Returns the next segment if the socket takes one, and the request whose `DataSent` is then due.
    pub fn take_segment(&mut self, max_part_bytes: u64) -> Option<(Segment, Option<RequestId>)> {
        if self.unsent_bytes >= MAX_UNSENT_BYTES || self.send_offset >= self.send_limit {
            return None;
        }
        let (segment, sent_id) = match self.controls.pop_front() {
            Some((byte_count, control)) => (Segment { byte_count, frame: Frame::Control(control) }, None),
            None => self.take_part(max_part_bytes)?,
        };
        self.unsent_bytes += segment.byte_count;
        self.send_offset += segment.byte_count;
        Some((segment, sent_id))
    }

    /// Counts received bytes, and returns the sender's new limit if it should be told.
    pub fn advance_window(&mut self, now_ns: u64, round_trip_ns: u64, byte_count: u64) -> Option<u64> {
        let round_trip_count = (now_ns - self.received_at_ns) as f64 / round_trip_ns as f64;
        self.recent_bytes = self.recent_bytes * (-round_trip_count).exp() + byte_count as f64;
        self.received_at_ns = now_ns;
        self.receive_offset += byte_count;
        let limit = self.receive_offset + MIN_WINDOW_BYTES + 2 * self.recent_bytes as u64;
        (limit >= self.receive_limit + WINDOW_STEP_BYTES).then(|| {
            self.receive_limit = limit;
            limit
        })
    }

    fn take_part(&mut self, max_part_bytes: u64) -> Option<(Segment, Option<RequestId>)> {
        let queued = self.payloads.front_mut().filter(|_| !self.is_pausing)?;
        let (id, payload) = (queued.id, queued.payload);
        let mut part_bytes = max_part_bytes.min(payload.byte_count - queued.sent_bytes);
        match queued.timing {
            Timing::Immediate | Timing::Delay(_) => {}
            Timing::Drip(duration) => {
                let step_count = (duration.as_nanos() as u64 / PROGRESS_INTERVAL_NS).max(1);
                part_bytes = part_bytes.min(payload.byte_count.div_ceil(step_count));
                self.is_pausing = true;
            }
            Timing::Truncate if queued.sent_bytes + part_bytes < payload.byte_count => {}
            Timing::Truncate => {
                self.send_offset = u64::MAX;
                return None;
            }
        }
        queued.sent_bytes += part_bytes;
        let (end_offset, is_awaited) = (queued.sent_bytes, queued.is_awaited);
        let is_last = end_offset == payload.byte_count;
        if is_last {
            self.payloads.pop_front();
        }
        let byte_count = part_bytes + (part_bytes / MAX_RECORD_BYTES + 1) * RECORD_OVERHEAD_BYTES;
        let segment = Segment { byte_count, frame: Frame::Part { id, payload, end_offset } };
        Some((segment, (is_last && is_awaited).then_some(id)))
    }
}
