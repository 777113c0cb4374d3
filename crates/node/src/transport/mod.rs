//! Authenticated connections that carry protocol messages: TCP, TLS 1.3 and framing.
//!
//! One task polls every established connection in turn and takes their events directly. No queue lies between
//! a socket and the protocol, so a peer can only send as fast as it is read, and all connections share one
//! buffer that stays in the CPU cache. An idle connection holds no buffer.

mod cipher;
mod connection;
mod connector;
mod counters;
mod descriptors;
pub(crate) mod hooks;
mod interceptor;
mod io_threads;
mod rate_limit;
mod reader;
mod ready_queue;
pub(crate) mod receive_buffer;
mod record;
mod socket;
mod socket_option;
mod tls;
mod wake_threshold;
mod writer;

use std::collections::BinaryHeap;
use std::io;
use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::task::{Context, Poll};

use cistern_code::BufferPool;
use cistern_protocol::memory::SocketBufferLimits;
use cistern_protocol::wire::WireError;
use cistern_protocol::{ConnectionId, Control, DialFailure, Event, Message, OpenMethod, Request, RequestId};
use memmap2::MmapMut;
use rustc_hash::FxHashMap;
use tokio::task::JoinSet;

use self::connection::{Call, Connection};
use self::connector::{Attempt, Connector};
pub use self::counters::{TrafficCounters, UploadQuota};
pub use self::descriptors::SocketLimits;
use self::hooks::ConnectionHook;
use self::io_threads::{FinishedTurn, IoThreads};
use self::rate_limit::RateLimit;
use self::ready_queue::ReadyQueue;
use self::receive_buffer::ReceiveBudget;
use self::record::RecordError;
pub use self::tls::TlsEndpoint;
use self::writer::MAX_QUEUED_CONTROL_BYTES;

/// A batch ends after the turn that reaches either bound. Its payloads are then still in the CPU cache when
/// the workers get them, and the protocol's action queue stays short.
const MAX_BATCH_BYTES: usize = 2 << 20;
const MAX_BATCH_EVENT_COUNT: usize = 256;

/// What a turn counts toward `MAX_BATCH_BYTES` at least, so that a batch of empty turns ends too.
const MIN_TURN_COST_BYTES: usize = 4 << 10;

/// Below this download rate, the I/O thread has spare time, and a handover of turns would only cost 0.2 CPU s/GB.
const MIN_SHARED_BYTES_PER_S: u64 = 800_000_000;
const MAX_IO_THREAD_COUNT: usize = 4;

/// The settings of a [`Transport`].
#[derive(Clone)]
pub struct TransportConfig {
    /// Where peers connect. A specific IP address is also the source of outbound connections.
    pub listen: SocketAddr,
    /// The ed25519 key that identifies the node.
    pub secret_key: [u8; 32],
    /// The caps on open sockets.
    pub socket_limits: SocketLimits,
    /// The bounds on the bytes that wait in sockets, or for them.
    pub buffer_limits: SocketBufferLimits,
    /// The bound on bytes written per second.
    pub upload_limit: Option<NonZeroU64>,
    /// The bound on bytes read per second.
    pub download_limit: Option<NonZeroU64>,
    /// Sees every socket before its handshake.
    pub connection_hook: Option<Arc<dyn ConnectionHook>>,
}

/// Why an established connection ended.
#[derive(Debug, thiserror::Error)]
enum ConnectionError {
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer left more than {MAX_QUEUED_CONTROL_BYTES} bytes of control frames unread")]
    NotReading,
    #[error("unread control frames exceed {0} bytes in total, and this peer has left the most")]
    LongestQueue(u64),
    #[error(
        "the peer has sent {0} bytes beyond its receive buffer, and the memory for such bytes is used up"
    )]
    UnrequestedBytes(u64),
    #[error("the upload quota is used up")]
    QuotaUsedUp,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Wire(#[from] WireError),
}

/// What the connections use in turn. The buffer holds nothing from one turn to the next.
struct SharedIo {
    /// The records of one read or one write. It must start at a page: the kernel copies with `rep movsb`, which
    /// on AMD Zen 3 is three times slower at the page offset 16 of a large `Vec` (journal/fast-path.md).
    ciphertext: MmapMut,
    upload_limit: RateLimit,
    download_limit: RateLimit,
    receive_budget: ReceiveBudget,
    counters: Arc<TrafficCounters>,
}

impl SharedIo {
    /// Has no rate limits.
    fn new(receive_budget: ReceiveBudget, counters: Arc<TrafficCounters>) -> io::Result<Self> {
        Ok(Self {
            ciphertext: MmapMut::map_anon(writer::MAX_WRITE_BYTES)?,
            upload_limit: RateLimit::new(None),
            download_limit: RateLimit::new(None),
            receive_budget,
            counters,
        })
    }
}

/// A node's listener and connections. It needs a tokio runtime, and works only while it is polled.
pub struct Transport {
    connector: Connector,
    connections: FxHashMap<ConnectionId, Connection>,
    closing: JoinSet<()>,
    /// The dials that wait for the upload quota. Failures would make the protocol forget their addresses.
    deferred_dials: Vec<SocketAddr>,
    ready: Arc<ReadyQueue>,
    /// The connections that were given messages since the last poll. They write before any turn, so that a
    /// request does not wait for a round of reads.
    unflushed: Vec<ConnectionId>,
    /// At least the control frames of all connections that are not written yet.
    queued_control_bytes: u64,
    max_queued_control_bytes: u64,
    events: Vec<Event>,
    shared: SharedIo,
    threads: IoThreads,
    pool: BufferPool,
    next_id: u64,
}

impl Transport {
    /// Listens on `config.listen`. Received payloads are taken from `pool`.
    pub fn bind(config: &TransportConfig, pool: BufferPool) -> io::Result<Self> {
        let counters = Arc::new(TrafficCounters::default());
        Ok(Self {
            connector: Connector::bind(config, counters.clone())?,
            connections: FxHashMap::default(),
            closing: JoinSet::new(),
            deferred_dials: Vec::new(),
            ready: Arc::default(),
            unflushed: Vec::new(),
            queued_control_bytes: 0,
            max_queued_control_bytes: config.buffer_limits.queued_control_bytes,
            events: Vec::new(),
            shared: SharedIo {
                upload_limit: RateLimit::new(config.upload_limit),
                download_limit: RateLimit::new(config.download_limit),
                ..SharedIo::new(ReceiveBudget::new(config.buffer_limits), counters)?
            },
            threads: IoThreads::new(count_io_threads(), MIN_SHARED_BYTES_PER_S),
            pool,
            next_id: 0,
        })
    }

    /// Replaces the threads that receive from a download rate of `min_bytes_per_s` on. Call it before any connection.
    pub fn set_io_threads(&mut self, thread_count: usize, min_bytes_per_s: u64) {
        self.threads = IoThreads::new(thread_count, min_bytes_per_s);
    }

    /// Returns the listen address with the actual port.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.connector.get_listen_address()
    }

    /// Returns the totals of bytes read and written.
    pub fn get_counters(&self) -> &TrafficCounters {
        &self.shared.counters
    }

    /// Lets the receive buffer hold `byte_count` of the response to a request that was just sent, since the caller has
    /// reserved that much memory for it.
    pub fn add_reservation(&mut self, id: ConnectionId, request_id: RequestId, byte_count: u64) {
        self.apply_call(id, Call::AddReservation(request_id, byte_count));
    }

    /// Replaces the quota, and resumes what has waited for it.
    pub fn set_upload_quota(&mut self, quota: UploadQuota) {
        if self.shared.counters.set_quota(quota) {
            self.connections.values_mut().for_each(|connection| connection.schedule_turn());
        }
        if !self.shared.counters.is_quota_used_up() {
            std::mem::take(&mut self.deferred_dials).into_iter().for_each(|address| self.dial(address));
        }
    }

    /// Connects to `address`. [`Event::Connected`] or [`Event::DialFailed`] follows.
    pub fn dial(&mut self, address: SocketAddr) {
        if self.shared.counters.is_quota_used_up() {
            return self.deferred_dials.push(address);
        }
        self.connector.dial(address, None, self.get_socket_count());
    }

    /// Connects to an introduced peer. [`Event::IntroducedOpened`] follows if that succeeds.
    pub fn open_introduced(&mut self, address: SocketAddr, method: OpenMethod) {
        if !self.shared.counters.is_quota_used_up() {
            self.connector.dial(address, Some(method), self.get_socket_count());
        }
    }

    /// Queues `message`, unless the connection has ended. [`Event::DataSent`] follows for data.
    pub fn send_message(&mut self, id: ConnectionId, message: Message) {
        self.apply_call(id, Call::Send(message));
    }

    /// Sends `request`, and accepts one response with a payload of at most `max_payload_bytes`.
    pub fn send_request(
        &mut self,
        id: ConnectionId,
        request_id: RequestId,
        request: Request,
        max_payload_bytes: u64,
    ) {
        self.apply_call(id, Call::ExpectResponse(request_id, max_payload_bytes));
        self.send_message(id, Message::Control(Control::Request { id: request_id, request }));
    }

    /// Sends the queued control messages and closes. [`Event::Disconnected`] is its next event.
    pub fn disconnect(&mut self, id: ConnectionId) {
        self.apply_call(id, Call::Disconnect);
    }

    /// Does one batch of I/O and returns its events.
    ///
    /// The batch is empty if bytes moved but completed nothing. The caller should yield to the runtime often,
    /// since that is when the runtime learns which sockets are ready.
    pub fn poll_events(&mut self, context: &mut Context<'_>) -> Poll<Vec<Event>> {
        self.finish_turns(context);
        self.flush_queues();
        self.limit_control_queues();
        self.threads.measure_rate(&self.shared.counters);
        self.run_turns();
        // This also registers the task for the turns that have just been lent.
        self.finish_turns(context);
        self.shared.download_limit.wake_waiters(context);
        while let Poll::Ready(Some(_)) = self.closing.poll_join_next(context) {}
        while let Poll::Ready(attempt) = self.connector.poll_attempt(context, self.get_socket_count()) {
            self.handle_attempt(attempt);
        }
        if self.events.is_empty() && self.ready.register_if_empty(context.waker()) {
            return Poll::Pending;
        }
        Poll::Ready(std::mem::take(&mut self.events))
    }

    /// Closes the listener and every socket, and waits until the tasks that held sockets have ended.
    pub async fn shutdown(mut self) {
        self.connector.abort_attempts().await;
        self.closing.shutdown().await;
        self.threads.close_connections().await;
    }

    fn get_socket_count(&self) -> usize {
        self.connections.len() + self.closing.len() + self.threads.get_lent_count()
    }

    fn apply_call(&mut self, id: ConnectionId, call: Call) {
        let Some(connection) = self.connections.get_mut(&id) else {
            return self.threads.defer_call(id, call);
        };
        match call {
            Call::ExpectResponse(request_id, byte_count) => {
                connection.expect_response(request_id, byte_count)
            }
            Call::AddReservation(request_id, byte_count) => {
                connection.add_reservation(request_id, byte_count)
            }
            Call::Send(message) => {
                let previous_bytes = connection.count_control_bytes();
                if let Err(error) = connection.queue_message(message) {
                    return self.abort_connection(id, &error);
                }
                self.queued_control_bytes += connection.count_control_bytes() - previous_bytes;
                self.unflushed.push(id);
            }
            Call::Disconnect => {
                self.events.push(Event::Disconnected(id));
                match self.connections.remove(&id).expect("it was found above").close(&mut self.shared) {
                    Ok(linger) => _ = self.closing.spawn(linger),
                    Err(error) => tracing::debug!(connection = id.0, "cannot close cleanly: {error}"),
                }
            }
        }
    }

    /// Takes back the connections whose turns on other threads have ended.
    fn finish_turns(&mut self, context: &mut Context<'_>) {
        while let Some((FinishedTurn { connection, events, result }, calls)) = self.threads.poll_turn(context)
        {
            let id = connection.id;
            if !calls.iter().any(|call| matches!(call, Call::Disconnect)) {
                self.events.extend(events);
            }
            // A wake-up during the turn has found no connection.
            connection.schedule_turn();
            self.connections.insert(id, connection);
            if let Err(error) = result {
                self.abort_connection(id, &error);
            }
            calls.into_iter().for_each(|call| self.apply_call(id, call));
        }
    }

    fn flush_queues(&mut self) {
        let mut unflushed = std::mem::take(&mut self.unflushed);
        unflushed.sort_unstable();
        unflushed.dedup();
        for id in unflushed {
            if let Some(connection) = self.connections.get_mut(&id)
                && let Err(error) = connection.flush_queue(&mut self.shared, &mut self.events)
            {
                self.abort_connection(id, &error);
            }
        }
    }

    /// Disconnects the peers that leave the most control frames unread, until half of the limit is free.
    fn limit_control_queues(&mut self) {
        let max_bytes = self.max_queued_control_bytes;
        if self.queued_control_bytes <= max_bytes {
            return;
        }
        let queues = self.connections.iter().map(|(&id, connection)| (connection.count_control_bytes(), id));
        let mut queues = BinaryHeap::from_iter(queues.filter(|queue| queue.0 > 0));
        self.queued_control_bytes = queues.iter().map(|queue| queue.0).sum();
        while self.queued_control_bytes > max_bytes / 2
            && let Some((byte_count, id)) = queues.pop()
        {
            self.queued_control_bytes -= byte_count;
            self.abort_connection(id, &ConnectionError::LongestQueue(max_bytes / 2));
        }
    }

    fn run_turns(&mut self) {
        let (mut batch_bytes, mut allocated_bytes) = (0, 0);
        // The connections of a rate limit take turns in order.
        let may_lend = self.shared.upload_limit.is_unlimited() && self.shared.download_limit.is_unlimited();
        while let Some(id) = self.ready.pop() {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            if may_lend && self.threads.has_capacity() && connection.has_bulk_input() {
                let connection = self.connections.remove(&id).expect("it was found above");
                self.threads.lend_connection(connection, &self.shared);
                continue;
            }
            let first_event_index = self.events.len();
            match connection.run_turn(&mut self.shared, &mut self.events) {
                Ok(byte_count) => batch_bytes += byte_count.max(MIN_TURN_COST_BYTES),
                Err(error) => self.abort_connection(id, &error),
            }
            // One byte of a payload makes a huge page resident, and the protocol bounds payloads only between batches.
            for event in &self.events[first_event_index..] {
                if let Event::DataStarted { payload_bytes, .. } = *event {
                    allocated_bytes += payload_bytes as usize;
                }
            }
            if batch_bytes.max(allocated_bytes) >= MAX_BATCH_BYTES
                || self.events.len() >= MAX_BATCH_EVENT_COUNT
            {
                return;
            }
        }
    }

    fn handle_attempt(&mut self, Attempt { remote, is_introduced, is_connected, result }: Attempt) {
        let (address, is_outbound) = (remote.address, remote.is_outbound);
        match result {
            Ok((wrapped, session)) => {
                let id = ConnectionId(self.next_id);
                self.next_id += 1;
                self.events.push(match is_introduced {
                    true => Event::IntroducedOpened { connection: id, key: session.peer, address },
                    false => Event::Connected { connection: id, key: session.peer, address, is_outbound },
                });
                let waker = self.ready.create_waker(id);
                let receive_buffer = self.shared.receive_budget.create_buffer();
                let connection =
                    Connection::new(id, wrapped, session, self.pool.clone(), receive_buffer, waker);
                self.connections.insert(id, connection);
            }
            Err(error) if is_introduced => tracing::debug!(%address, "introduced peer not reached: {error}"),
            Err(error) if is_outbound => {
                let kind = match error.kind() {
                    io::ErrorKind::TimedOut if is_connected => DialFailure::HandshakeTimeout,
                    io::ErrorKind::TimedOut => DialFailure::ConnectTimeout,
                    _ => DialFailure::Rejected,
                };
                self.events.push(Event::DialFailed { address, kind, cause: error.to_string() })
            }
            Err(error) => tracing::debug!(%address, "inbound connection not established: {error}"),
        }
    }

    fn abort_connection(&mut self, id: ConnectionId, error: &ConnectionError) {
        tracing::debug!(connection = id.0, "connection ended: {error}");
        self.connections.remove(&id);
        self.events.push(Event::Disconnected(id));
    }
}

/// Two cores are left to the I/O thread and the output, and half of the others to the decoders.
fn count_io_threads() -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    (core_count.saturating_sub(2) / 2).min(MAX_IO_THREAD_COUNT)
}
