//! The inputs and outputs of the state machine.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;

use super::ids::{ConnectionId, PeerKey, RequestId, StreamId};
use super::job::{Job, LocalError, Outcome};
use super::message::{Control, Message, Request};
use super::seeds::SeedResolution;

/// Why a dial failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialFailure {
    /// It was refused or reset, or met another error that a slow link does not cause.
    Rejected,
    /// The TCP handshake timed out: the host is down or behind a firewall, or a link is saturated.
    ConnectTimeout,
    /// The host accepted the TCP connection, and a later handshake timed out.
    HandshakeTimeout,
}

/// How to connect to an introduced peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMethod {
    /// The peer accepts connections.
    Dial,
    /// Both sides connect at once from their listening ports, so that each router takes the other SYN as a reply.
    SimultaneousOpen {
        /// True on exactly one side.
        is_tls_client: bool,
    },
}

/// Something that happened outside the state machine.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most events are outcomes, and a box would allocate for each")]
pub enum Event {
    /// The operator's seed names resolved to these addresses.
    SeedsResolved(SeedResolution),
    /// The kernel reports that a time service keeps the wall clock synchronized.
    ClockSynchronized {
        /// The bound on the error of [`Now::unix_ms`](crate::Now::unix_ms).
        max_error_ms: u64,
    },
    /// A TLS handshake completed.
    Connected {
        /// The new connection.
        connection: ConnectionId,
        /// The authenticated key of the other side.
        key: PeerKey,
        /// The other side's socket address; for an outbound connection, the one that was dialed.
        address: SocketAddr,
        /// Whether this answers an [`Action::Dial`].
        is_outbound: bool,
    },
    /// The TLS handshake of an [`Action::OpenIntroduced`] completed.
    IntroducedOpened {
        /// The new connection.
        connection: ConnectionId,
        /// The authenticated key of the other side.
        key: PeerKey,
        /// The address of the action.
        address: SocketAddr,
    },
    /// An [`Action::Dial`] did not lead to a connection.
    DialFailed {
        /// The address that was dialed.
        address: SocketAddr,
        /// What the failure shows about the address.
        kind: DialFailure,
        /// The cause, for logs and status.
        cause: String,
    },
    /// A connection ended, by either side's choice or by an error. It is the connection's last event.
    Disconnected(ConnectionId),
    /// A whole message arrived.
    Received {
        /// The connection on which it arrived.
        connection: ConnectionId,
        /// The message.
        message: Message,
    },
    /// The driver has allocated the buffer of a [`Message::Data`] that is not complete yet.
    DataStarted {
        /// The connection on which it arrives.
        connection: ConnectionId,
        /// The request that it answers.
        id: RequestId,
        /// The size that the sender has declared.
        payload_bytes: u64,
    },
    /// Part of a [`Message::Data`] arrived. Drivers report this about every 50 ms while bytes arrive.
    DataProgress {
        /// The connection on which it arrives.
        connection: ConnectionId,
        /// The request that it answers.
        id: RequestId,
        /// The payload bytes received so far.
        received_bytes: u64,
    },
    /// The socket has taken part of a [`Message::Data`] of an [`Action::Send`]. Without this event, a client that reads
    /// slowly counts as one that does not read.
    SendProgress {
        /// The connection on which it is sent.
        connection: ConnectionId,
        /// The request that it answers.
        id: RequestId,
        /// The payload bytes taken so far.
        sent_bytes: u64,
    },
    /// A [`Message::Data`] of an [`Action::Send`] has left the driver's queue for the socket.
    DataSent {
        /// The connection on which it was sent.
        connection: ConnectionId,
        /// The request that it answers.
        id: RequestId,
    },
    /// A job finished, or the store changed.
    Outcome(Outcome),
    /// A consumer asks for blocks, which it gets through [`Job::Deliver`].
    StreamOpened {
        /// The consumer.
        stream: StreamId,
        /// The blocks requested. The range may extend past the tip.
        heights: Range<u64>,
    },
    /// A consumer needs no more blocks.
    StreamClosed(StreamId),
}

/// Something that the driver must do.
#[derive(Debug)]
pub enum Action {
    /// Resolve the operator's seed names, and reply with [`Event::SeedsResolved`].
    ResolveSeeds,
    /// Connect, and reply with [`Event::Connected`] or [`Event::DialFailed`].
    Dial(SocketAddr),
    /// Make one attempt to connect, and reply with [`Event::IntroducedOpened`]. A failure has no event.
    OpenIntroduced {
        /// The address that an introducer named.
        address: SocketAddr,
        /// How to connect.
        method: OpenMethod,
    },
    /// Flush queued control messages, close, and reply with [`Event::Disconnected`].
    Disconnect(ConnectionId),
    /// Send a message. It is dropped if the connection has ended.
    Send {
        /// The connection to send it on.
        connection: ConnectionId,
        /// The message.
        message: Message,
    },
    /// Send a [`Control::Request`], and accept one response to it.
    Request {
        /// The connection to send it on.
        connection: ConnectionId,
        /// Names the request.
        id: RequestId,
        /// The data requested.
        request: Request,
        /// The driver closes a connection on which data is unsolicited or longer than this.
        max_payload_bytes: u64,
    },
    /// Run a job off the I/O thread.
    Run(Job),
    /// A stream's next block is unavailable. The node keeps trying until the stream is closed.
    ReportUnavailable {
        /// The consumer that waits.
        stream: StreamId,
        /// The first block that it cannot get.
        height: u64,
    },
    /// A lasting fault of this host withholds the next block of a stream other than the node's own output.
    ReportLocalFault {
        /// The consumer that waits.
        stream: StreamId,
        /// The first block that it cannot get.
        height: u64,
        /// The fault.
        error: LocalError,
    },
    /// Stop the node with this error: two certified headers conflict.
    Halt(String),
}

/// The actions that the driver has not taken yet.
#[derive(Debug, Default)]
pub(crate) struct Actions(VecDeque<Action>);

impl Actions {
    pub(crate) fn push(&mut self, action: Action) {
        self.0.push_back(action);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn pop(&mut self) -> Option<Action> {
        self.0.pop_front()
    }

    pub(crate) fn send_control(&mut self, connection: ConnectionId, control: Control) {
        self.push(Action::Send { connection, message: Message::Control(control) });
    }

    pub(crate) fn run_job(&mut self, job: Job) {
        self.push(Action::Run(job));
    }
}
