//! Accepts a bounded number of connections. At the bound, a new client replaces the one that has been inactive for
//! longest, or else the next one to get a response. So neither stalled nor busy clients can lock out the others.

use std::convert::Infallible;
use std::future::poll_fn;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Method, Request, StatusCode};
use http_body_util::BodyExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use super::BUFFER_BYTES;
use super::error::ApiError;
use super::socket::{HalfClosableSocket, drain_socket, read_send_stall_time};
use super::upload_buffer::{RETENTION_TIME, UploadBudget, UploadBuffer, UploadGuard};
use crate::running_time::{READ_INTERVAL, RunningClock, RunningTimer};
use crate::transport::receive_buffer::prepare_buffer;

const MAX_CONNECTION_COUNT: usize = 320;
/// Connections take at most one in this many of the process's file descriptors.
const DESCRIPTOR_DIVISOR: u64 = 6;
/// The buffers of a stalled upload take about a third of this.
const MEMORY_LIMIT_BYTES_PER_CONNECTION: u64 = 400 << 10;
/// The kernel takes no more of a response while this much is unsent. It would otherwise hold up to 4 MB for each client
/// that does not read.
const MAX_UNSENT_BYTES: u32 = 32 << 10;
/// One connection in this many is never used for reading blocks.
const RESERVED_DIVISOR: usize = 8;
/// A connection is replaced only after it has been inactive for this long.
const MIN_INACTIVE_TIME: Duration = Duration::from_millis(500);
/// Closes idle connections too.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The state of one connection, which each of its requests has as an extension.
#[derive(Clone)]
pub struct Connection {
    activity: Arc<Mutex<Activity>>,
    clock: Arc<RunningClock>,
    /// The socket, which stays open until the body of its last response is dropped.
    descriptor: RawFd,
    /// Shared by all connections.
    reader_slots: Arc<Semaphore>,
    upload_buffer: Arc<Mutex<UploadBuffer>>,
}

struct Activity {
    /// A time of the [`RunningClock`].
    last_active_at: Duration,
    guard_count: usize,
}

/// Keeps a connection from being replaced.
pub struct ConnectionGuard {
    connection: Connection,
    _reader_slot: Option<OwnedSemaphorePermit>,
}

impl Connection {
    /// Notes that the client has sent or taken bytes, which defers the replacement of the connection.
    pub fn record_activity(&self) {
        self.activity.lock().last_active_at = self.clock.read_time();
    }

    /// Returns the time on a clock that stops while the process is paused.
    pub(super) fn read_running_time(&self) -> Duration {
        self.clock.read_time()
    }

    /// For work whose duration does not depend on the client.
    pub fn create_guard(&self) -> ConnectionGuard {
        self.activity.lock().guard_count += 1;
        ConnectionGuard { connection: self.clone(), _reader_slot: None }
    }

    /// For work that can take any time. Returns `None` if only the connections that are reserved for other work remain.
    pub fn try_create_reader_guard(&self) -> Option<ConnectionGuard> {
        let slot = self.reader_slots.clone().try_acquire_owned().ok()?;
        let mut guard = self.create_guard();
        guard._reader_slot = Some(slot);
        Some(guard)
    }

    /// For reading blocks.
    pub(super) fn create_reader_guard(&self) -> Result<ConnectionGuard, ApiError> {
        self.try_create_reader_guard().ok_or_else(|| {
            let cause = "the limit on connections that read blocks is reached; try again later";
            ApiError::new(StatusCode::SERVICE_UNAVAILABLE, cause)
        })
    }

    /// Returns how long the client has accepted none of the bytes that wait for it, if the kernel reports any.
    pub(super) fn read_send_stall_time(&self) -> Option<Duration> {
        read_send_stall_time(self.descriptor).ok()?
    }

    /// For the handler of a request, while it receives the body.
    pub(super) fn start_upload(&self) -> UploadGuard<'_> {
        UploadGuard::new(&self.upload_buffer, self.borrow_socket())
    }

    async fn release_upload_buffer(&self) -> Infallible {
        loop {
            sleep(RETENTION_TIME / 10).await;
            self.upload_buffer.lock().release_expired_grant(self.borrow_socket(), Instant::now());
        }
    }

    #[expect(
        unsafe_code,
        reason = "the server owns the socket, and a duplicate would take another descriptor"
    )]
    fn borrow_socket(&self) -> BorrowedFd<'_> {
        // SAFETY: `serve_connection` closes the socket only after it has dropped the futures that call this.
        unsafe { BorrowedFd::borrow_raw(self.descriptor) }
    }
}

impl Activity {
    fn get_inactive_time(&self, now: Duration) -> Duration {
        if self.guard_count == 0 { now.saturating_sub(self.last_active_at) } else { Duration::ZERO }
    }
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.connection.record_activity();
        self.connection.activity.lock().guard_count -= 1;
    }
}

pub(super) async fn serve_connections(
    listener: TcpListener,
    router: Router,
    memory_limit_bytes: u64,
) -> Infallible {
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_count = (descriptor_limit / DESCRIPTOR_DIVISOR)
        .min(memory_limit_bytes / MEMORY_LIMIT_BYTES_PER_CONNECTION)
        .clamp(2, MAX_CONNECTION_COUNT as u64) as usize;
    let reader_slots = Arc::new(Semaphore::new(max_count - max_count.div_ceil(RESERVED_DIVISOR)));
    let upload_budget = UploadBudget::new(memory_limit_bytes, max_count);
    prepare_buffer(&listener, upload_budget.idle_bytes);
    let mut tasks = JoinSet::new();
    let mut connections: Vec<(Arc<Mutex<Activity>>, AbortHandle)> = Vec::new();
    let clock = Arc::new(RunningClock::start());
    let is_client_waiting = Arc::new(AtomicBool::new(false));
    loop {
        while tasks.try_join_next().is_some() {}
        clock.read_time();
        let result = tokio::select! {
            result = listener.accept() => result,
            () = sleep(READ_INTERVAL), if !tasks.is_empty() => continue,
        };
        let stream = match result {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::debug!(%error, "cannot accept an API connection");
                sleep(RETRY_DELAY).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        connections.retain(|(_, task)| !task.is_finished());
        while tasks.len() >= max_count {
            let candidates = connections
                .iter()
                .map(|(activity, task)| (activity.lock().get_inactive_time(clock.read_time()), task));
            if let Some((inactive_time, task)) = candidates.max_by_key(|(time, _)| *time)
                && inactive_time >= MIN_INACTIVE_TIME
            {
                task.abort();
            } else {
                is_client_waiting.store(true, Ordering::Relaxed);
            }
            _ = timeout(RETRY_DELAY, tasks.join_next()).await;
        }
        is_client_waiting.store(false, Ordering::Relaxed);
        let activity = Arc::new(Mutex::new(Activity { last_active_at: clock.read_time(), guard_count: 0 }));
        let connection = Connection {
            activity: activity.clone(),
            clock: clock.clone(),
            descriptor: stream.as_raw_fd(),
            reader_slots: reader_slots.clone(),
            upload_buffer: Arc::new(Mutex::new(upload_budget.create_buffer())),
        };
        let task = serve_connection(stream, connection, router.clone(), is_client_waiting.clone());
        connections.push((activity, tasks.spawn(task)));
    }
}

/// Lets the connection's task read the end of its input once this is dropped.
struct DeferralGuard {
    is_end_deferred: Arc<AtomicBool>,
    waker: Waker,
}

impl Drop for DeferralGuard {
    fn drop(&mut self) {
        self.is_end_deferred.store(false, Ordering::Relaxed);
        self.waker.wake_by_ref();
    }
}

/// A response that clears `is_client_waiting` is the connection's last.
async fn serve_connection(
    mut stream: TcpStream,
    connection: Connection,
    router: Router,
    is_client_waiting: Arc<AtomicBool>,
) {
    // Without this, a small record can wait for the acknowledgement of the previous one.
    if let Err(error) = stream.set_nodelay(true) {
        tracing::debug!(%error, "cannot set TCP_NODELAY on an API connection");
    }
    if let Err(error) = SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES) {
        tracing::debug!(%error, "cannot set TCP_NOTSENT_LOWAT on an API connection");
    }
    connection.upload_buffer.lock().apply_size(stream.as_fd());
    let timer_connection = connection.clone();
    let router = TowerToHyperService::new(router);
    let is_end_deferred = Arc::new(AtomicBool::new(false));
    let socket = HalfClosableSocket { stream: &mut stream, is_end_deferred: is_end_deferred.clone() };
    let service = service_fn(move |mut request: Request<_>| {
        connection.record_activity();
        request.extensions_mut().insert(connection.clone());
        let is_block_read =
            request.method() != Method::POST && request.uri().path().starts_with("/v1/blocks");
        is_end_deferred.store(!is_block_read, Ordering::Relaxed);
        let (response, is_end_deferred) = (router.call(request), is_end_deferred.clone());
        let is_client_waiting = is_client_waiting.clone();
        async move {
            let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
            let guard = DeferralGuard { is_end_deferred, waker };
            // The closure keeps the guard until the body is dropped.
            let keep_guard = move |error| {
                let _guard = &guard;
                error
            };
            let Ok(mut response) = response.await;
            if is_client_waiting.swap(false, Ordering::Relaxed) {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response.map(|body| body.map_err(keep_guard)))
        }
    });
    let mut builder = http1::Builder::new();
    builder.timer(RunningTimer).header_read_timeout(HEADER_READ_TIMEOUT).max_buf_size(BUFFER_BYTES);
    let result = tokio::select! {
        result = builder.serve_connection(TokioIo::new(socket), service) => result,
        never = timer_connection.release_upload_buffer() => match never {},
    };
    if let Err(error) = result {
        tracing::debug!(%error, "an API connection failed");
    }
    drain_socket(stream).await;
}
