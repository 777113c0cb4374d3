//! Extension points through which a test network shapes links and changes messages.

use std::any::Any;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use cistern_protocol::{Message, PeerKey};
use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::handle::NodeHandle;
use crate::transport::MessageSender;

/// The test network's changes to a node's environment. Applications pass the default, which changes nothing.
#[derive(Clone, Default)]
pub struct NodeHooks {
    /// Added to every reading of the wall clock.
    #[doc(hidden)]
    pub clock_offset_ms: i64,
    /// An ed25519 secret key to use instead of the stored one. It is not written to the store.
    #[doc(hidden)]
    pub secret_key: Option<[u8; 32]>,
    /// Sees every TCP connection before its TLS handshake.
    #[doc(hidden)]
    pub connection_hook: Option<Arc<dyn ConnectionHook>>,
    /// Called with the handle once the node has started. After [`NodeHandle::shutdown`] and
    /// [`crate::Node::wait`], the same process can start a node on the same directory and port.
    #[doc(hidden)]
    pub on_start: Option<Arc<dyn Fn(NodeHandle) + Send + Sync>>,
}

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
