//! One end of an established connection: its send queues and expected responses.

use std::collections::VecDeque;

use cistern_protocol::{ConnectionId, Control, Event, Request, RequestId};
use cistern_scenario::liar::{Session, Timing};

use super::packet::{Frame, Socket};
use super::tcp::{Reassembler, Sender};
use crate::counters::Counter;
use crate::payload::Payload;
use crate::time::MILLISECOND_NS;
use crate::traffic::Traffic;
use crate::world::World;

/// The header and tag of a TLS record.
pub const RECORD_OVERHEAD_BYTES: u64 = 22;
const MAX_RECORD_BYTES: u64 = 16 << 10;
/// The payload bytes between two `SendProgress` events.
const SEND_PROGRESS_BYTES: u64 = 32 << 10;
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
    pub traffic: Traffic,
    pub received_bytes: u64,
}

pub struct Endpoint {
    pub remote: Socket,
    pub session: Option<Box<Session>>,
    /// Each message with its length on the wire. They are sent before the next part of a payload.
    pub controls: VecDeque<(u64, Control)>,
    pub payloads: VecDeque<QueuedPayload>,
    pub sender: Sender,
    pub reassembler: Reassembler,
    /// Whether a dripped payload waits for a timer.
    pub is_pausing: bool,
    pub expected: Vec<ExpectedResponse>,
    /// The received bytes of an incomplete payload, if the protocol has not been told of them.
    pub unreported_progress: Option<(RequestId, u64)>,
    /// Whether a liar has stopped writing in the middle of a payload.
    is_truncated: bool,
}

impl Endpoint {
    pub fn new(remote: Socket, session: Option<Session>, sender: Sender) -> Self {
        Self {
            remote,
            session: session.map(Box::new),
            controls: VecDeque::new(),
            payloads: VecDeque::new(),
            sender,
            reassembler: Reassembler::default(),
            is_pausing: false,
            expected: Vec::new(),
            unreported_progress: None,
            is_truncated: false,
        }
    }

    pub fn expect_response(
        &mut self,
        world: &World,
        id: RequestId,
        request: &Request,
        max_payload_bytes: u64,
    ) {
        let counter = match request {
            Request::Headers { .. } => Counter::HeaderBytes,
            Request::Bodies { .. } | Request::BodyPiece { .. } => Counter::BodyBytes,
            Request::Droplet { .. } | Request::ProvenDroplet { .. } => Counter::DropletBytes,
            _ => Counter::OtherPayloadBytes,
        };
        let traffic = Traffic::classify_request(world, request);
        self.expected.push(ExpectedResponse { id, max_payload_bytes, counter, traffic, received_bytes: 0 });
    }

    pub fn find_expected(&self, id: RequestId) -> Option<usize> {
        self.expected.iter().position(|expected| expected.id == id)
    }

    /// Writes queued messages while the socket takes them, and passes on each `SendProgress` and `DataSent` that is due.
    pub fn write_messages(&mut self, connection: ConnectionId, mut handle_event: impl FnMut(Event)) {
        while !self.is_truncated {
            if let Some((byte_count, control)) =
                self.controls.pop_front_if(|(byte_count, _)| self.sender.poll_writable(*byte_count))
            {
                self.sender.write_frame(byte_count, Frame::Control(byte_count, control));
                continue;
            }
            let is_next = self.controls.is_empty() && !self.is_pausing;
            let Some(queued) = self.payloads.front_mut().filter(|_| is_next) else { return };
            let (id, payload) = (queued.id, queued.payload);
            let remaining_bytes = payload.byte_count - queued.sent_bytes;
            let max_part_bytes = match queued.timing {
                Timing::Drip(duration) => {
                    payload.byte_count.div_ceil((duration.as_nanos() as u64 / PROGRESS_INTERVAL_NS).max(1))
                }
                Timing::DripTail(tail_bytes) => {
                    remaining_bytes.saturating_sub(tail_bytes).clamp(1, MAX_RECORD_BYTES)
                }
                Timing::Truncate if remaining_bytes <= MAX_RECORD_BYTES => return self.is_truncated = true,
                _ => MAX_RECORD_BYTES,
            };
            let part_bytes = remaining_bytes.min(max_part_bytes);
            if !self.sender.poll_writable(part_bytes + RECORD_OVERHEAD_BYTES) {
                return;
            }
            self.is_pausing = match queued.timing {
                Timing::DripTail(tail_bytes) => remaining_bytes <= tail_bytes,
                timing => matches!(timing, Timing::Drip(_)),
            };
            queued.sent_bytes += part_bytes;
            let frame = Frame::Part { id, payload, end_offset: queued.sent_bytes };
            self.sender.write_frame(part_bytes + RECORD_OVERHEAD_BYTES, frame);
            let sent_bytes = queued.sent_bytes;
            if part_bytes < remaining_bytes {
                if sent_bytes % SEND_PROGRESS_BYTES < part_bytes {
                    handle_event(Event::SendProgress { connection, id, sent_bytes });
                }
            } else if self.payloads.pop_front().is_some_and(|sent| sent.is_awaited) {
                handle_event(Event::DataSent { connection, id });
            }
        }
    }
}
