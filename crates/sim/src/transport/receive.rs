//! The path of a segment from the downlink to the protocol.

use cistern_protocol::{ConnectionId, Control, Event, Message, Refusal};

use super::endpoint::PROGRESS_INTERVAL_NS;
use super::packet::{Body, Frame, Segment, Socket};
use super::{Context, Timer, Transport};
use crate::counters::Counter;
use crate::traffic::Traffic;

impl Transport {
    /// Acknowledges a segment of a closed connection too, so that a sender that has also closed can finish.
    pub(super) fn receive_segment(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        remote: Socket,
        mut segment: Box<Segment>,
    ) {
        if let Some(endpoint) = self.endpoints.get_mut(&connection).filter(|_| !segment.is_dropped) {
            context.counters[Counter::DownloadedBytes] += segment.byte_count;
            for frame in endpoint.reassembler.insert_segment(&mut segment) {
                self.receive_frame(context, connection, frame);
            }
        }
        self.send_packet(context, connection, remote, Body::Ack(segment));
    }

    pub(super) fn report_progress(&mut self, connection: ConnectionId) {
        let progress =
            self.endpoints.get_mut(&connection).and_then(|endpoint| endpoint.unreported_progress.take());
        self.events.extend(progress.map(|(id, received_bytes)| Event::DataProgress {
            connection,
            id,
            received_bytes,
        }));
    }

    /// Closes the connection after a response that is unsolicited or too long, as the real transport does.
    fn receive_frame(&mut self, context: &mut Context, connection: ConnectionId, frame: Frame) {
        let Some(endpoint) = self.endpoints.get_mut(&connection) else { return };
        let received_bytes = &mut self.received_bytes[context.world.group_indices[endpoint.remote.node]];
        let message = match frame {
            Frame::Close => return drop(self.remove_endpoint(context, connection)),
            Frame::Control(byte_count, control) => {
                context.counters[Counter::ControlBytes] += byte_count;
                received_bytes[Traffic::Control] += byte_count;
                if let Control::Refuse { id, refusal } = control {
                    let Some(index) = endpoint.find_expected(id) else {
                        return self.disconnect(context, connection);
                    };
                    endpoint.expected.remove(index);
                    context.counters[Counter::BusyCount] +=
                        u64::from(matches!(refusal, Refusal::Busy { .. }));
                    context.counters[Counter::UnavailableCount] += u64::from(refusal == Refusal::Unavailable);
                }
                Message::Control(control)
            }
            Frame::Part { id, payload, end_offset } => {
                let is_within_limit =
                    |&index: &usize| payload.byte_count <= endpoint.expected[index].max_payload_bytes;
                let Some(index) = endpoint.find_expected(id).filter(is_within_limit) else {
                    return self.disconnect(context, connection);
                };
                let expected = &mut endpoint.expected[index];
                received_bytes[expected.traffic] +=
                    end_offset - std::mem::replace(&mut expected.received_bytes, end_offset);
                if end_offset < payload.byte_count {
                    // The real transport reads all incomplete payloads at the same multiples of the interval.
                    if endpoint.unreported_progress.replace((id, end_offset)).is_none() {
                        let due_ns = context.now_ns.next_multiple_of(PROGRESS_INTERVAL_NS);
                        self.timers.push(due_ns, Timer::ReportProgress(connection));
                    }
                    return;
                }
                endpoint.unreported_progress = None;
                context.counters[endpoint.expected.remove(index).counter] += payload.byte_count;
                Message::Data { id, payload: payload.to_buffer() }
            }
        };
        let deliveries = endpoint.session.as_mut().map(|session| session.handle_inbound(&message));
        self.events.push_back(Event::Received { connection, message });
        for delivery in deliveries.into_iter().flatten() {
            self.send_delivery(context, connection, delivery, None);
        }
    }
}
