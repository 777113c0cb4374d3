//! What travels between two simulated transports.

use cistern_protocol::{ConnectionId, Control, PeerKey, RequestId};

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
    /// The server's half of the TLS handshake.
    Accept(PeerKey),
    /// The client's half of the TLS handshake.
    Finish(PeerKey),
    /// The sender has no such connection. This bypasses the links.
    Reset,
    /// The receiver has taken bytes off its downlink, and so allows the stream to advance to this offset.
    Window(u64),
    /// The next bytes of the stream.
    Segment(Segment),
}

pub struct Segment {
    /// The length on the wire.
    pub byte_count: u64,
    pub frame: Frame,
}

pub enum Frame {
    Control(Control),
    /// The bytes of `payload` up to `end_offset`.
    Part {
        id: RequestId,
        payload: Payload,
        end_offset: u64,
    },
    Close,
}
