//! Extension points through which a test network shapes links and changes messages.

use std::any::Any;
use std::io;
use std::net::SocketAddr;

use cistern_protocol::{Message, PeerKey};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};

/// The transport under TLS.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin + Any {}

impl<Stream: AsyncRead + AsyncWrite + Send + Unpin + Any> ByteStream for Stream {}

/// The other end of a TCP connection.
#[derive(Clone, Copy, Debug)]
pub struct RemoteEndpoint {
    /// The socket address; for an outbound connection, the one that was dialed.
    pub address: SocketAddr,
    /// Whether this node dialed. After a simultaneous open, this is true only for the TLS client.
    pub is_outbound: bool,
}

/// The result of [`ConnectionHook::wrap_connection`].
pub struct WrappedConnection {
    /// The stream that TLS runs on.
    pub stream: Box<dyn ByteStream>,
    /// Sees the connection's messages.
    pub message_hook: Option<Box<dyn MessageHook>>,
}

/// Accepts, refuses and wraps TCP connections. It runs on the node's I/O thread, so it must not block.
pub trait ConnectionHook: Send + Sync {
    /// Called for each accepted or dialed socket. An error closes the socket, and fails the dial.
    fn wrap_connection(&self, stream: TcpStream, remote: RemoteEndpoint) -> io::Result<WrappedConnection>;
}

/// Sees and changes the messages of one connection. It runs on the node's I/O thread, so it must not block.
pub trait MessageHook: Send {
    /// Called once, after the TLS handshake and before any message. The hook may keep `sender`.
    fn handle_connected(&mut self, _peer: PeerKey, _sender: &MessageSender) {}

    /// Called for each inbound message before the node handles it.
    fn observe_inbound(&mut self, _message: &Message, _sender: &MessageSender) {}

    /// Called for each outbound message in order. Only what the hook gives to `sender` is sent.
    ///
    /// The returned futures run concurrently until the connection ends. The node counts a data message as
    /// sent when its future completes, whether or not the hook sent it.
    fn intercept_outbound(&mut self, message: Message, sender: &MessageSender) -> BoxFuture<'static, ()> {
        Box::pin(sender.send(message))
    }
}

/// Lets a [`MessageHook`] send messages on its connection.
#[derive(Clone)]
pub struct MessageSender(pub(super) mpsc::UnboundedSender<(Message, oneshot::Sender<()>)>);

impl MessageSender {
    /// Queues `message` at once. The future only waits until the message is written to the stream or the
    /// connection ends, so it may be dropped.
    ///
    /// The response to a `Control::Request` that the hook made up goes to the hook only.
    pub fn send(&self, message: Message) -> impl Future<Output = ()> + Send + use<> {
        let (completion, completed) = oneshot::channel();
        // A closed channel drops `completion`, which completes the future.
        let _ = self.0.send((message, completion));
        completed.map(drop)
    }

    /// Returns whether the connection has ended.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}
