//! The path of a message from the protocol, through a liar's session if there is one, to the uplink.

use cistern_protocol::{ConnectionId, Control, Event, Message, Request, RequestId, wire};
use cistern_scenario::liar::{Delivery, Timing};

use super::endpoint::{PROGRESS_INTERVAL_NS, QueuedPayload, RECORD_OVERHEAD_BYTES};
use super::packet::{Body, Frame, Segment};
use super::{Context, Timer, Transport};
use crate::counters::Counter;
use crate::liar::{compact_payload, expand_payload};
use crate::payload::Payload;
use crate::time::round_down_ns;

pub enum OutboundMessage {
    Control(Control),
    Data(QueuedPayload),
}

impl Transport {
    pub fn send_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        id: RequestId,
        request: Request,
        max_payload_bytes: u64,
    ) {
        let Some(endpoint) = self.endpoints.get_mut(&connection) else { return };
        context.counters[Counter::RequestCount] += 1;
        endpoint.expect_response(context.world, id, &request, max_payload_bytes);
        self.send_message(context, connection, Message::Control(Control::Request { id, request }));
    }

    pub fn send_message(&mut self, context: &mut Context, connection: ConnectionId, mut message: Message) {
        let Some(endpoint) = self.endpoints.get_mut(&connection) else { return };
        let mut original = None;
        match &mut message {
            Message::Data { id, payload } => {
                let symbolic = Payload::from_buffer(payload);
                (original, *payload) = (Some((*id, symbolic)), compact_payload(symbolic));
            }
            Message::Control(Control::Cancel { .. }) => context.counters[Counter::CancelCount] += 1,
            Message::Control(_) => {}
        }
        let delivery = match &mut endpoint.session {
            Some(session) => session.handle_outbound(message),
            None => Delivery { messages: vec![message], timing: Timing::Immediate },
        };
        self.send_delivery(context, connection, delivery, original);
    }

    /// Flushes the queued control messages, drops the queued payloads and closes.
    pub fn disconnect(&mut self, context: &mut Context, connection: ConnectionId) {
        let Some(mut endpoint) = self.remove_endpoint(context, connection) else { return };
        for (byte_count, control) in endpoint.controls.drain(..) {
            endpoint.sender.write_frame(byte_count, Frame::Control(byte_count, control));
        }
        endpoint.sender.write_frame(RECORD_OVERHEAD_BYTES, Frame::Close);
        endpoint.payloads.clear();
        self.closing_endpoints.insert(connection, endpoint);
        self.fill_socket(context, connection);
    }

    /// `original` is the response of the protocol from which the payloads of `delivery` derive.
    pub(super) fn send_delivery(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        Delivery { messages, timing }: Delivery,
        original: Option<(RequestId, Payload)>,
    ) {
        let mut awaited_id = original.map(|(id, _)| id);
        let convert_message = |message| match message {
            Message::Control(control) => OutboundMessage::Control(control),
            Message::Data { id, payload } => {
                let (_, true_payload) = original.expect("a liar sends data only in place of data");
                let (payload, is_awaited) =
                    (expand_payload(true_payload, &payload), awaited_id.take().is_some());
                OutboundMessage::Data(QueuedPayload { id, payload, timing, is_awaited, sent_bytes: 0 })
            }
        };
        let messages = messages.into_iter().map(convert_message).collect();
        self.events.extend(awaited_id.map(|id| Event::DataSent { connection, id }));
        match timing {
            Timing::Delay(delay) => {
                self.timers.push(
                    context.now_ns + delay.as_nanos() as u64,
                    Timer::QueueMessages(connection, messages),
                );
            }
            _ => self.queue_messages(context, connection, messages),
        }
    }

    pub(super) fn queue_messages(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        messages: Vec<OutboundMessage>,
    ) {
        let Some(endpoint) = self.endpoints.get_mut(&connection) else { return };
        for message in messages {
            match message {
                OutboundMessage::Data(payload) => endpoint.payloads.push_back(payload),
                OutboundMessage::Control(control) => {
                    // A greedy liar adds requests of its own.
                    if let Control::Request { id, request } = &control
                        && endpoint.find_expected(*id).is_none()
                    {
                        endpoint.expect_response(context.world, *id, request, u64::MAX);
                    }
                    let mut frame = Vec::new();
                    wire::encode_control(&control, &mut frame)
                        .expect("the protocol respects the frame limit");
                    endpoint.controls.push_back((frame.len() as u64 + RECORD_OVERHEAD_BYTES, control));
                }
            }
        }
        self.fill_socket(context, connection);
    }

    pub(super) fn resume_drip(&mut self, context: &mut Context, connection: ConnectionId) {
        if let Some(endpoint) = self.endpoints.get_mut(&connection) {
            endpoint.is_pausing = false;
            self.fill_socket(context, connection);
        }
    }

    pub(super) fn handle_ack(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        segment: Box<Segment>,
    ) {
        let counter = if segment.is_dropped { Counter::RetransmittedBytes } else { Counter::UploadedBytes };
        context.counters[counter] += segment.byte_count;
        if let Some(endpoint) = self.endpoints.get_mut(&connection) {
            endpoint.sender.handle_ack(context.now_ns, segment);
        } else if let Some(endpoint) = self.closing_endpoints.get_mut(&connection) {
            endpoint.sender.handle_ack(context.now_ns, segment);
            if endpoint.sender.unacked_bytes == 0 {
                self.closing_endpoints.remove(&connection);
            }
        }
        self.fill_socket(context, connection);
    }

    /// Moves a segment to the uplink, if pacing and the congestion window allow.
    pub(super) fn transmit_segment(&mut self, context: &mut Context, connection: ConnectionId) {
        let endpoint =
            self.endpoints.get_mut(&connection).or_else(|| self.closing_endpoints.get_mut(&connection));
        let Some(endpoint) = endpoint else { return };
        endpoint.sender.has_timer = false;
        if let Some(mut segment) = endpoint.sender.take_segment(context.now_ns, self.tick_ns) {
            self.uplink.admit_segment(context.now_ns, &mut segment);
            if context.world.options.fair_queueing && segment.is_bulk() {
                endpoint.sender.pause_until(context.now_ns + self.uplink.get_queue_delay_ns(context.now_ns));
            }
            let remote = endpoint.remote;
            self.send_packet(context, connection, remote, Body::Segment(segment));
        }
        self.fill_socket(context, connection);
    }

    /// Moves queued bytes to the socket. A timer transmits them, so the messages of one batch share a segment.
    fn fill_socket(&mut self, context: &mut Context, connection: ConnectionId) {
        let endpoint =
            self.endpoints.get_mut(&connection).or_else(|| self.closing_endpoints.get_mut(&connection));
        let Some(endpoint) = endpoint else { return };
        let was_pausing = endpoint.is_pausing;
        endpoint.write_messages(connection, |event| self.events.push_back(event));
        if endpoint.is_pausing && !was_pausing {
            self.timers.push(context.now_ns + PROGRESS_INTERVAL_NS, Timer::ResumeDrip(connection));
        }
        if !endpoint.sender.has_timer
            && let Some(send_ns) = endpoint.sender.get_send_time_ns()
        {
            endpoint.sender.has_timer = true;
            self.timers
                .push(round_down_ns(send_ns, self.tick_ns).max(context.now_ns), Timer::Transmit(connection));
        }
    }
}
