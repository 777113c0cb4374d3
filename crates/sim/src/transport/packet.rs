//! What travels between two simulated transports.

use cistern_protocol::{ConnectionId, Control, PeerKey, RequestId};

use super::tcp::{DeliveryState, PACKET_BYTES};
use crate::payload::Payload;
use crate::world::NodeIndex;

/// One end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Socket {
    pub node: NodeIndex,
    pub connection: ConnectionId,
}

pub struct Packet {
    pub sender: Socket,
    /// The receiver's name for the connection; meaningless in [`Body::Connect`].
    pub connection: ConnectionId,
    pub body: Body,
}

pub enum Body {
    /// The TCP handshake and the TLS client hello, which take three one-way latencies.
    Connect,
    /// The same for the TLS client of a simultaneous open.
    SimultaneousConnect,
    /// The server's half of the TLS handshake.
    Accept(PeerKey),
    /// The client's half of the TLS handshake.
    Finish(PeerKey),
    /// The sender has no such connection.
    Reset,
    /// Bytes of the stream. Other packets wait in the queues of the links too, but take no time on them.
    Segment(Box<Segment>),
    /// Returns a segment to its sender, with its frames if it was dropped.
    Ack(Box<Segment>),
}

#[derive(Default)]
pub struct Segment {
    pub sequence_number: u64,
    /// The length without TCP and IP headers.
    pub byte_count: u64,
    /// The frames that end in this segment.
    pub frames: Vec<Frame>,
    pub sent_ns: u64,
    pub delivery: DeliveryState,
    /// The time that it took on the last link.
    pub transmission_ns: u64,
    /// A dropped segment travels on with no length, so that its sender learns of the loss.
    pub is_dropped: bool,
    pub is_retransmitted: bool,
    /// Whether a partition or a pause delayed it or its ACK, so that it measures nothing.
    pub was_held: bool,
}

impl Segment {
    /// Whether it fills a packet. A shorter one fits into a full buffer, and passes a fair queue.
    pub fn is_bulk(&self) -> bool {
        self.byte_count >= PACKET_BYTES
    }
}

pub enum Frame {
    /// A message with its length on the wire.
    Control(u64, Control),
    /// The bytes of `payload` up to `end_offset`.
    Part {
        id: RequestId,
        payload: Payload,
        end_offset: u64,
    },
    Close,
}
