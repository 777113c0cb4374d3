//! Receives request bodies into unnamed files, so that a slow client occupies neither memory nor a worker thread.

use std::future::ready;
use std::io::{self, Read, Seek, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::StatusCode;
use cistern_protocol::LocalError;
use cistern_store::PendingCalls;
use crc_fast::{CrcAlgorithm, Digest};
use futures_util::future::{Either, OptionFuture};
use futures_util::stream::Fuse;
use futures_util::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tempfile::SpooledTempFile;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use super::BUFFER_BYTES;
use super::body_space::{BodyReservation, BodySpace};
use super::connections::{Connection, ConnectionGuard};
use super::error::ApiError;
use crate::handle::NodeHandle;
use crate::running_time::run_with_client_timeout;

const BODY_READ_TIMEOUT: Duration = Duration::from_secs(10);
const CHECKSUM_ALGORITHM: CrcAlgorithm = CrcAlgorithm::Crc32Iscsi;
/// Each write to a file takes two thread switches.
const WRITE_BYTES: usize = 128 << 10;
/// One upload at a time makes larger writes, and receives its next buffer during each, if the memory limit has a
/// reserve for that.
const LARGE_WRITE_BYTES: usize = 1 << 20;
/// While the space is full and another body waits, one whose client has lagged by this much is refused. See
/// [`BodySpace::compute_client_lag`].
const MIN_HOLD_TIME: Duration = Duration::from_secs(2);

pub(super) struct BodyReceiver {
    node: NodeHandle,
    space: Arc<BodySpace>,
    large_buffer: Semaphore,
}

/// A whole request body, positioned at its start. Clones share the position.
#[derive(Clone)]
pub(super) struct ReceivedBody(Arc<BufferedBody>);

struct BufferedBody {
    file: Mutex<SpooledTempFile>,
    /// Of the bytes as they arrived.
    checksum: u64,
    pending_calls: Arc<PendingCalls>,
    _reservation: Option<BodyReservation>,
    _guard: ConnectionGuard,
}

impl ReceivedBody {
    pub(super) async fn into_bytes(self) -> Result<Vec<u8>, ApiError> {
        self.copy_into(Vec::new()).await
    }

    /// Fails if the disk has changed the body, so that the client is not blamed for it.
    pub(super) async fn check_buffer(self) -> Result<(), ApiError> {
        self.copy_into(io::sink()).await.map(drop)
    }

    async fn copy_into<W: Write + Send + 'static>(self, mut writer: W) -> Result<W, ApiError> {
        let pending_calls = self.0.pending_calls.clone();
        let copy = move || {
            copy_checked_bytes(&mut self.0.file.lock(), self.0.checksum, &mut writer).map(|()| writer)
        };
        run_file_operation(&pending_calls, copy).await.map_err(|error| {
            ApiError::new(
                StatusCode::SERVICE_UNAVAILABLE,
                format!("cannot read the buffered request body: {error}"),
            )
        })
    }
}

impl Read for ReceivedBody {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.pending_calls.run_call("read", || self.0.file.lock().read(buffer))
    }
}

impl Seek for ReceivedBody {
    fn seek(&mut self, position: io::SeekFrom) -> io::Result<u64> {
        self.0.file.lock().seek(position)
    }
}

fn copy_checked_bytes(file: &mut SpooledTempFile, checksum: u64, writer: &mut impl Write) -> io::Result<()> {
    let (mut digest, mut buffer) = (Digest::new(CHECKSUM_ALGORITHM), vec![0; WRITE_BYTES]);
    file.rewind()?;
    while let byte_count @ 1.. = file.read(&mut buffer)? {
        digest.update(&buffer[..byte_count]);
        writer.write_all(&buffer[..byte_count])?;
    }
    if digest.finalize() == checksum { Ok(()) } else { Err(io::Error::other("checksum mismatch")) }
}

/// The bound on one body, and what a client that exceeds it should do.
#[derive(Clone, Copy)]
pub(super) struct BodyLimit {
    pub(super) max_bytes: u64,
    pub(super) advice: &'static str,
}

impl BodyLimit {
    fn check_length(self, byte_count: u64) -> Result<(), ApiError> {
        let Self { max_bytes, advice } = self;
        if byte_count <= max_bytes {
            return Ok(());
        }
        let cause = format!(
            "the request body has {byte_count} bytes or more, and the limit is {max_bytes} bytes; {advice}"
        );
        Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, cause))
    }
}

impl BodyReceiver {
    pub(super) fn new(node: NodeHandle, max_body_bytes: u64) -> Self {
        Self {
            space: Arc::new(BodySpace::new(max_body_bytes.saturating_mul(2))),
            large_buffer: Semaphore::new(node.has_submit_reserve.into()),
            node,
        }
    }

    pub(super) async fn receive_body(
        &self,
        connection: &Connection,
        body: Body,
        limit: BodyLimit,
    ) -> Result<ReceivedBody, ApiError> {
        limit.check_length(body.size_hint().lower())?;
        let declared_bytes = body.size_hint().exact();
        let (max_bytes, is_chunked) = (declared_bytes.unwrap_or(limit.max_bytes), declared_bytes.is_none());
        let pieces = body.into_data_stream().fuse();
        let mut reader = BodyReader { pieces, byte_count: 0, max_bytes, is_chunked, limit, connection };
        let error = match self.write_file(&mut reader).await? {
            Ok(body) => return Ok(body),
            Err(error) => error,
        };
        // Most clients read no response until they have sent the whole body.
        let discard_result = reader.discard_remainder().await;
        let cause = self.report_buffer_fault(&error, reader.byte_count);
        discard_result.and(Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, cause)))
    }

    /// Returns the description of `error`.
    fn report_buffer_fault(&self, error: &io::Error, request_bytes: u64) -> String {
        let cause = format!("cannot buffer the request body in the data directory: {error}");
        // Contention for the budget is no fault of this host.
        if error.kind() != io::ErrorKind::Other {
            self.node.report_fault(LocalError(cause.clone()), request_bytes);
        }
        cause
    }

    /// Reserves space for the bytes that have arrived, and never for those that the client only announces. The outer
    /// error is the client's, and the inner one is this host's.
    async fn write_file(&self, reader: &mut BodyReader<'_>) -> Result<io::Result<ReceivedBody>, ApiError> {
        let file = tempfile::spooled_tempfile_in(BUFFER_BYTES, &self.node.data_directory);
        // It yields the file once the last write has ended.
        let mut last_write = Either::Left(ready(Ok(file)));
        let (mut reservation, mut client_lag) = (None::<BodyReservation>, Duration::ZERO);
        let create_refusal = || Ok(Err(io::Error::other("other requests need the space; try again later")));
        let mut digest = Digest::new(CHECKSUM_ALGORITHM);
        let large_buffer = self.large_buffer.try_acquire();
        let write_bytes = if large_buffer.is_ok() { LARGE_WRITE_BYTES } else { WRITE_BYTES };
        let connection = reader.connection;
        let mut receive_buffer = connection.start_upload();
        loop {
            receive_buffer.resize_buffer();
            let (has_space, start_time) = (reservation.is_some(), connection.read_running_time());
            let preemption = OptionFuture::from(
                reservation
                    .as_ref()
                    .map(|body| body.wait_for_preemption(MIN_HOLD_TIME.saturating_sub(client_lag))),
            );
            let buffer = tokio::select! {
                buffer = reader.read_buffer(if has_space { write_bytes } else { BUFFER_BYTES }) => buffer,
                Some(()) = preemption => return create_refusal(),
            };
            let buffer = match buffer {
                Ok(buffer) => buffer,
                Err(client_error) => {
                    if let Err(error) = last_write.await {
                        self.report_buffer_fault(&error, reader.byte_count);
                    }
                    return Err(client_error);
                }
            };
            client_lag += connection.read_running_time() - start_time;
            client_lag = self.space.compute_client_lag(client_lag, buffer.len());
            if buffer.is_empty() {
                break;
            }
            // A body that fits in one buffer stays in memory.
            if reader.byte_count > BUFFER_BYTES as u64 {
                let current = match reservation.take() {
                    Some(current) => current,
                    None => self.space.reserve_file(reader.max_bytes).await,
                };
                let _waiter = reader.is_chunked.then(|| self.space.register_chunked_waiter());
                if !reservation.insert(current).reserve_bytes(reader.byte_count).await {
                    return create_refusal();
                }
            }
            digest.update(&buffer);
            let mut file = match last_write.await {
                Ok(file) => file,
                Err(error) => return Ok(Err(error)),
            };
            let write =
                run_file_operation(&self.node.pending_calls, move || file.write_all(&buffer).map(|()| file));
            last_write = match large_buffer.is_ok() && has_space {
                true => Either::Right(write),
                false => Either::Left(ready(write.await)),
            };
        }
        let mut file = match last_write.await {
            Ok(file) => file,
            Err(error) => return Ok(Err(error)),
        };
        reservation.iter().for_each(BodyReservation::release_unused_claim);
        let guard = reader.connection.create_guard();
        Ok(file.rewind().map(|()| {
            let (file, checksum) = (Mutex::new(file), digest.finalize());
            ReceivedBody(Arc::new(BufferedBody {
                file,
                checksum,
                pending_calls: self.node.pending_calls.clone(),
                _reservation: reservation,
                _guard: guard,
            }))
        }))
    }
}

struct BodyReader<'a> {
    pieces: Fuse<BodyDataStream>,
    byte_count: u64,
    /// The declared length, or else that of `limit`.
    max_bytes: u64,
    /// Whether the body has no declared length.
    is_chunked: bool,
    limit: BodyLimit,
    connection: &'a Connection,
}

impl BodyReader<'_> {
    async fn discard_remainder(&mut self) -> Result<(), ApiError> {
        while !self.read_buffer(BUFFER_BYTES).await?.is_empty() {}
        Ok(())
    }

    /// Returns fewer than `min_bytes` only at the end of the body. Only a filled buffer, or `WRITE_BYTES` of
    /// it, counts as activity.
    async fn read_buffer(&mut self, min_bytes: usize) -> Result<Vec<u8>, ApiError> {
        let mut buffer = Vec::with_capacity(min_bytes + BUFFER_BYTES);
        while buffer.len() < min_bytes {
            let piece = run_with_client_timeout(BODY_READ_TIMEOUT, self.pieces.try_next()).await.ok_or_else(
                || {
                    let cause = format!("no byte of the request body arrived for {BODY_READ_TIMEOUT:?}");
                    ApiError::new(StatusCode::REQUEST_TIMEOUT, cause)
                },
            )?;
            let Some(piece) = piece.map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, error))? else {
                break;
            };
            self.byte_count += piece.len() as u64;
            self.limit.check_length(self.byte_count)?;
            buffer.extend_from_slice(&piece);
            if buffer.len() % WRITE_BYTES < piece.len() {
                self.connection.record_activity();
            }
        }
        self.connection.record_activity();
        Ok(buffer)
    }
}

/// Starts `operation` at once, whether or not the result is polled.
pub(super) fn run_file_operation<T: Send + 'static>(
    pending_calls: &Arc<PendingCalls>,
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> impl Future<Output = io::Result<T>> {
    let pending_calls = pending_calls.clone();
    let task = spawn_blocking(move || pending_calls.run_call("temporary file", operation));
    async { task.await? }
}
