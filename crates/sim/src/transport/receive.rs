//! The path of a segment from the downlink to the protocol.

use cistern_protocol::{ConnectionId, Control, Event, Message, Refusal};

use super::endpoint::PROGRESS_INTERVAL_NS;
use super::packet::{Body, Frame, Segment};
use super::{Context, Transport};
use crate::counters::Counter;

impl Transport {
    /// Closes the connection after a response that is unsolicited or too long, as the real transport does.
    pub(super) fn receive_segment(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        segment: Segment,
    ) {
        let Some(endpoint) = self.endpoints.get_mut(&connection) else { return };
        let (now_ns, remote) = (context.now_ns, endpoint.remote);
        context.counters[Counter::DownloadedBytes] += segment.byte_count;
        let round_trip_ns = 2 * context.world.get_latency_ns(self.node, remote.node);
        let window_limit = endpoint.advance_window(now_ns, round_trip_ns, segment.byte_count);
        let message = match segment.frame {
            Frame::Close => return drop(self.remove_endpoint(context, connection)),
            Frame::Control(control) => {
                context.counters[Counter::ControlBytes] += segment.byte_count;
                if let Control::Refuse { id, refusal } = control {
                    let Some(index) = endpoint.find_expected(id) else {
                        return self.disconnect(context, connection);
                    };
                    endpoint.expected.remove(index);
                    context.counters[Counter::BusyCount] +=
                        u64::from(matches!(refusal, Refusal::Busy { .. }));
                    context.counters[Counter::UnavailableCount] += u64::from(refusal == Refusal::Unavailable);
                }
                Some(Message::Control(control))
            }
            Frame::Part { id, payload, end_offset } => {
                let is_within_limit =
                    |&index: &usize| payload.byte_count <= endpoint.expected[index].max_payload_bytes;
                let Some(index) = endpoint.find_expected(id).filter(is_within_limit) else {
                    return self.disconnect(context, connection);
                };
                if end_offset == payload.byte_count {
                    context.counters[endpoint.expected.remove(index).counter] += payload.byte_count;
                    Some(Message::Data { id, payload: payload.to_buffer() })
                } else {
                    if now_ns >= endpoint.next_progress_ns {
                        endpoint.next_progress_ns = now_ns + PROGRESS_INTERVAL_NS;
                        self.events.push_back(Event::DataProgress {
                            connection,
                            id,
                            received_bytes: end_offset,
                        });
                    }
                    None
                }
            }
        };
        if let Some(message) = message {
            let deliveries = endpoint.session.as_mut().map(|session| session.handle_inbound(&message));
            self.events.push_back(Event::Received { connection, message });
            for delivery in deliveries.into_iter().flatten() {
                self.send_delivery(context, connection, delivery, None);
            }
        }
        if let Some(limit) = window_limit {
            self.send_packet(context, connection, remote, Body::Window(limit));
        }
    }
}
