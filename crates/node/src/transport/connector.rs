//! Accepts and dials sockets, and runs their handshakes.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use cistern_protocol::OpenMethod;
use cistern_protocol::memory::SocketBufferLimits;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, timeout};

use super::counters::TrafficCounters;
use super::descriptors::SocketLimits;
use super::hooks::{ConnectionHook, RemoteEndpoint, WrappedConnection};
use super::rate_limit::Pause;
use super::receive_buffer::lock_buffer;
use super::tls::{Session, TlsEndpoint};
use super::{TransportConfig, socket};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// After a simultaneous open, the TLS server waits this long for the client's first byte. If none comes, the peer's
/// listener has accepted the connection and is a server too, so this side becomes the client.
const CLIENT_HELLO_TIMEOUT: Duration = Duration::from_secs(3);

/// At the cap, a handshake this old gives way to a waiting socket, so half-open connections cannot hold the
/// cap. A younger one is kept, so the handshakes of a mass join do not evict each other.
const HANDSHAKE_EVICTION_AGE: Duration = Duration::from_secs(2);

/// The wait after a failed `accept`, which is usually a lack of descriptors or memory.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The end of one dial or one accepted socket's handshake.
pub(super) struct Attempt {
    pub(super) remote: RemoteEndpoint,
    /// Whether this node connected for an introduction.
    pub(super) is_introduced: bool,
    /// Whether the TCP handshake completed.
    pub(super) is_connected: bool,
    pub(super) result: io::Result<(WrappedConnection, Session)>,
}

/// What each handshake task needs.
struct Handshaker {
    tls: TlsEndpoint,
    buffer_limits: SocketBufferLimits,
    hook: Option<Arc<dyn ConnectionHook>>,
    counters: Arc<TrafficCounters>,
}

impl Handshaker {
    async fn establish(
        &self,
        stream: TcpStream,
        remote: RemoteEndpoint,
    ) -> io::Result<(WrappedConnection, Session)> {
        socket::configure_stream(&stream, self.buffer_limits.unsent_bytes)?;
        let mut wrapped = match &self.hook {
            Some(hook) => hook.wrap_connection(stream, remote)?,
            // The transport cannot resize the buffer of a socket that a hook has wrapped.
            None => {
                lock_buffer(&stream);
                WrappedConnection { stream: Box::new(stream), message_hook: None }
            }
        };
        let handshake = self.tls.run_handshake(&mut *wrapped.stream, remote, &self.counters);
        let session = run_with_timeout("TLS handshake", HANDSHAKE_TIMEOUT, handshake).await?;
        Ok((wrapped, session))
    }
}

async fn run_with_timeout<Output>(
    operation: &str,
    duration: Duration,
    future: impl Future<Output = io::Result<Output>>,
) -> io::Result<Output> {
    let result = timeout(duration, future).await.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()));
    result.map_err(|error| io::Error::new(error.kind(), format!("{operation} failed: {error}")))
}

/// The listener and the connections that are not established yet.
pub(super) struct Connector {
    listener: TcpListener,
    listen_address: SocketAddr,
    limits: SocketLimits,
    handshaker: Arc<Handshaker>,
    attempts: JoinSet<Attempt>,
    /// The start time and task of each inbound handshake, oldest first.
    inbound: VecDeque<(Instant, AbortHandle)>,
    /// Ends when the oldest inbound handshake may be evicted.
    eviction_pause: Pause,
    accept_pause: Pause,
}

impl Connector {
    pub(super) fn bind(config: &TransportConfig, counters: Arc<TrafficCounters>) -> io::Result<Self> {
        let listener = socket::bind_listener(config.listen, &config.buffer_limits)?;
        let tls = TlsEndpoint::new(&config.secret_key).map_err(io::Error::other)?;
        Ok(Self {
            listen_address: listener.local_addr()?,
            listener,
            limits: config.socket_limits,
            handshaker: Arc::new(Handshaker {
                tls,
                buffer_limits: config.buffer_limits,
                hook: config.connection_hook.clone(),
                counters,
            }),
            attempts: JoinSet::new(),
            inbound: VecDeque::new(),
            eviction_pause: Pause::default(),
            accept_pause: Pause::default(),
        })
    }

    pub(super) fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Starts a dial, which fails if the attempts and `connection_count` other sockets are at the cap.
    /// `method` is `None` unless the peer was introduced.
    pub(super) fn dial(&mut self, address: SocketAddr, method: Option<OpenMethod>, connection_count: usize) {
        let has_free_socket = self.has_free_socket(connection_count);
        let (handshaker, listen_address) = (self.handshaker.clone(), self.listen_address);
        let (is_introduced, buffer_limits) = (method.is_some(), handshaker.buffer_limits);
        let mut remote = RemoteEndpoint { address, is_outbound: true };
        let connect = async move {
            if !has_free_socket {
                return Err(io::Error::other("this node is at its limit of open sockets"));
            }
            let is_simultaneous = matches!(method, Some(OpenMethod::SimultaneousOpen { .. }));
            run_with_timeout(
                "connect",
                CONNECT_TIMEOUT,
                socket::connect(address, listen_address, is_simultaneous, &buffer_limits),
            )
            .await
        };
        self.attempts.spawn(async move {
            match connect.await {
                Ok(stream) => {
                    if method == Some(OpenMethod::SimultaneousOpen { is_tls_client: false }) {
                        remote.is_outbound =
                            timeout(CLIENT_HELLO_TIMEOUT, stream.peek(&mut [0])).await.is_err();
                    }
                    Attempt {
                        remote,
                        is_introduced,
                        is_connected: true,
                        result: handshaker.establish(stream, remote).await,
                    }
                }
                Err(error) => Attempt { remote, is_introduced, is_connected: false, result: Err(error) },
            }
        });
    }

    /// Accepts waiting sockets and returns the next attempt that has ended.
    pub(super) fn poll_attempt(
        &mut self,
        context: &mut Context<'_>,
        connection_count: usize,
    ) -> Poll<Attempt> {
        loop {
            while self.poll_accept(context, connection_count).is_ready() {}
            let Some(result) = ready!(self.attempts.poll_join_next_with_id(context)) else {
                return Poll::Pending;
            };
            // An error is an evicted handshake, which has already left `inbound`.
            if let Ok((task_id, attempt)) = result {
                self.inbound.retain(|(_, task)| task.id() != task_id);
                return Poll::Ready(attempt);
            }
        }
    }

    pub(super) async fn abort_attempts(&mut self) {
        self.attempts.shutdown().await;
    }

    fn has_free_socket(&self, connection_count: usize) -> bool {
        connection_count + self.attempts.len() < self.limits.max_socket_count
    }

    fn poll_accept(&mut self, context: &mut Context<'_>, connection_count: usize) -> Poll<()> {
        if !self.has_free_socket(connection_count) {
            // The transport polls again after any socket closes.
            return Poll::Pending;
        }
        let is_at_cap = self.inbound.len() >= self.limits.max_handshake_count;
        if is_at_cap && let Some((started_at, _)) = self.inbound.front() {
            let eviction_time = *started_at + HANDSHAKE_EVICTION_AGE;
            if Instant::now() < eviction_time {
                self.eviction_pause.extend_until(eviction_time);
                return self.eviction_pause.poll_end(context);
            }
        }
        ready!(self.accept_pause.poll_end(context));
        match ready!(self.listener.poll_accept(context)) {
            Ok(_) if self.handshaker.counters.is_quota_used_up() => {}
            Ok((stream, address)) => {
                if is_at_cap && let Some((_, oldest)) = self.inbound.pop_front() {
                    oldest.abort();
                }
                self.start_inbound_handshake(stream, address);
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection on {}: {error}", self.listen_address);
                self.accept_pause.extend_until(Instant::now() + ACCEPT_RETRY_DELAY);
            }
        }
        Poll::Ready(())
    }

    fn start_inbound_handshake(&mut self, stream: TcpStream, mut address: SocketAddr) {
        // A dual-stack listener reports an IPv4 peer as an IPv4-mapped IPv6 address.
        address.set_ip(address.ip().to_canonical());
        let remote = RemoteEndpoint { address, is_outbound: false };
        let handshaker = self.handshaker.clone();
        let handshake = async move {
            Attempt {
                remote,
                is_introduced: false,
                is_connected: true,
                result: handshaker.establish(stream, remote).await,
            }
        };
        self.inbound.push_back((Instant::now(), self.attempts.spawn(handshake)));
    }
}
