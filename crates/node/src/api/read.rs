//! `GET /v1/blocks/{height}`, its proof, and `GET /v1/blocks`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderName};
use axum::http::{StatusCode, Version};
use axum::response::IntoResponse;
use axum::{BoxError, Extension};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::{sleep, timeout};

use super::budget::Budget;
use super::connections::Connection;
use super::error::{ApiError, check_range_order};
use super::{BUFFER_BYTES, Limits};
use crate::block_stream::{BodyInfo, StreamError};
use crate::handle::NodeHandle;

/// While other reads wait for memory, a record stays in memory for its client for this long.
const MIN_RECORD_HOLD_TIME: Duration = Duration::from_millis(50);
/// The same for the first load of a stored record, when nothing shows yet that the client reads. It suffices to fill
/// the socket's buffer.
const FIRST_RECORD_HOLD_TIME: Duration = Duration::from_millis(2);
/// A record leaves memory if its client takes nothing for this long.
const READ_STALL_TIME: Duration = Duration::from_millis(250);
/// A stream whose client has read nothing for this long is aborted when another request needs its resources.
pub(super) const STREAM_STALL_TIME: Duration = Duration::from_secs(10);
/// The time that such streams get to close, and between the checks of a read that waits for its header.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) const OCTET_STREAM: [(HeaderName, &str); 1] = [(CONTENT_TYPE, "application/octet-stream")];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StreamQuery {
    from: u64,
    until: Option<u64>,
    #[serde(default)]
    follow: bool,
}

impl From<StreamError> for ApiError {
    fn from(error: StreamError) -> Self {
        match error {
            StreamError::AboveTip { next_height, .. } => {
                Self::new(StatusCode::NOT_FOUND, error).with_next_height(next_height)
            }
            _ => Self::new(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }
}

/// One whole record, and its share of the read budget.
pub(super) struct LoadedRecord {
    node: NodeHandle,
    limits: Arc<Limits>,
    height: u64,
    pieces: Vec<Bytes>,
    pub(super) body_bytes: usize,
    /// The time that the load took, unless the body is stored.
    fetch_time: Option<Duration>,
    budget: Budget,
    _reservation: OwnedSemaphorePermit,
}

impl LoadedRecord {
    pub(super) async fn load(
        node: NodeHandle,
        limits: Arc<Limits>,
        height: u64,
    ) -> Result<Self, StreamError> {
        let BodyInfo { byte_count, is_stored } = node.load_body_info(height).await?;
        let budget = if is_stored { &limits.stored_read_budget } else { &limits.fetched_read_budget }.clone();
        let reservation = budget.reserve_bytes(byte_count).await;
        let start_time = Instant::now();
        let mut collect = node.open_stream(height, Some(height), false).await?.try_collect();
        let pieces = loop {
            match timeout(STREAM_STALL_TIME, &mut collect).await {
                Ok(pieces) => break pieces?,
                // Under a low limit, stalled streams can hold the memory that the rebuild of its epoch needs.
                Err(_) => limits.stream_contention.notify_waiters(),
            }
        };
        Ok(Self {
            node,
            limits,
            height,
            pieces,
            body_bytes: byte_count as usize,
            fetch_time: (!is_stored).then(|| start_time.elapsed()),
            budget,
            _reservation: reservation,
        })
    }

    fn into_response(self, connection: Connection) -> impl IntoResponse {
        let byte_count = self.count_bytes();
        (
            OCTET_STREAM,
            [(CONTENT_LENGTH, byte_count)],
            spawn_body(|sender| self.send_bytes(sender, connection)),
        )
    }

    fn count_bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }

    /// Returns a copy, because a slice in the connection's buffer would keep the whole record in memory.
    fn copy_bytes(&self, mut offset: usize, byte_count: usize) -> Bytes {
        let mut bytes = Vec::with_capacity(byte_count);
        for piece in &self.pieces {
            let suffix = piece.get(offset..).unwrap_or_default();
            bytes.extend_from_slice(&suffix[..suffix.len().min(byte_count - bytes.len())]);
            offset = offset.saturating_sub(piece.len());
        }
        bytes.into()
    }

    /// Returns all that precedes the body. A later load may have another certificate.
    pub(super) fn copy_prefix(&self) -> Bytes {
        self.copy_bytes(0, self.count_bytes() - self.body_bytes)
    }

    async fn send_bytes(self, sender: mpsc::Sender<Bytes>, connection: Connection) -> Result<(), BoxError> {
        sender.send(self.copy_prefix()).await?;
        self.send_body(sender, connection).await
    }

    /// If the client stalls or other reads need the memory, the record is dropped, and loaded again when the client
    /// continues.
    pub(super) async fn send_body(
        mut self,
        sender: mpsc::Sender<Bytes>,
        connection: Connection,
    ) -> Result<(), BoxError> {
        let (node, limits, height) = (self.node.clone(), self.limits.clone(), self.height);
        let (mut remaining_bytes, mut is_first_load) = (self.body_bytes, true);
        loop {
            let hold_time = get_hold_time(self.fetch_time, is_first_load);
            tokio::select! {
                biased;
                result = self.send_suffix(&sender, &connection, &mut remaining_bytes) => result?,
                () = self.budget.wait_for_contention(hold_time) => {}
            }
            if remaining_bytes == 0 {
                return Ok(());
            }
            is_first_load = false;
            drop(self);
            drop(sender.reserve().await?);
            self = Self::load(node.clone(), limits.clone(), height).await?;
        }
    }

    /// Sends the last `remaining_bytes` of the record, and counts them down, until the client stalls.
    async fn send_suffix(
        &self,
        sender: &mpsc::Sender<Bytes>,
        connection: &Connection,
        remaining_bytes: &mut usize,
    ) -> Result<(), BoxError> {
        while *remaining_bytes > 0
            && let Ok(slot) = timeout(READ_STALL_TIME, sender.reserve()).await
        {
            let byte_count = BUFFER_BYTES.min(*remaining_bytes);
            slot?.send(self.copy_bytes(self.count_bytes() - *remaining_bytes, byte_count));
            *remaining_bytes -= byte_count;
            connection.record_activity();
        }
        Ok(())
    }
}

/// Returns how long a record stays in memory while other reads wait. Another load of a fetched record may download it
/// again, so it stays for at least its `fetch_time`.
fn get_hold_time(fetch_time: Option<Duration>, is_first_load: bool) -> Duration {
    match fetch_time {
        Some(fetch_time) => fetch_time.max(MIN_RECORD_HOLD_TIME),
        None if is_first_load => FIRST_RECORD_HOLD_TIME,
        None => MIN_RECORD_HOLD_TIME,
    }
}

/// Returns a response body with the pieces that `produce` sends. An error makes the server close the connection
/// before the response's end, which aborts the response.
pub(super) fn spawn_body<Producer>(produce: impl FnOnce(mpsc::Sender<Bytes>) -> Producer) -> Body
where
    Producer: Future<Output = Result<(), BoxError>> + Send + 'static,
{
    let (sender, mut receiver) = mpsc::channel(1);
    let producer = produce(sender.clone());
    // The server does not poll a body while its client does not read, so the producer's timers need a task.
    let task = tokio::spawn(async move {
        tokio::select! {
            result = producer => result,
            () = sender.closed() => Ok(()),
        }
    });
    let failure = stream::once(task).filter_map(async |result| {
        let error = result.unwrap_or_else(|error| Err(error.into())).err()?;
        tracing::warn!(%error, "aborting a response of the API");
        // The server flushes the pieces that it has buffered only while the body is pending.
        tokio::task::yield_now().await;
        Some(Err(error))
    });
    Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(failure))
}

/// Loads the whole record before it responds, so that the status code tells whether the block is available.
pub(super) async fn get_block(
    State(node): State<NodeHandle>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(connection): Extension<Connection>,
    height: Result<Path<u64>, PathRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Path(height) = height?;
    let _guard = connection.create_reader_guard()?;
    Ok(LoadedRecord::load(node, limits, height).await?.into_response(connection))
}

pub(super) async fn stream_blocks(
    State(node): State<NodeHandle>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(connection): Extension<Connection>,
    version: Version,
    query: Result<Query<StreamQuery>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Query(StreamQuery { from, until, follow }) = query?;
    check_range_order(from, until)?;
    if version < Version::HTTP_11 {
        let cause = "a block stream needs HTTP/1.1, since an aborted HTTP/1.0 response looks complete";
        return Err(ApiError::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, cause));
    }
    let guard = connection.create_reader_guard()?;
    if until == Some(from) {
        if !follow {
            node.load_body_info(from).await?;
        }
        let body = spawn_body(async move |sender| {
            while let Err(StreamError::AboveTip { .. }) = node.load_body_info(from).await {
                sleep(POLL_INTERVAL).await;
            }
            let record = LoadedRecord::load(node, limits, from).await?;
            drop(guard);
            record.send_bytes(sender, connection).await
        });
        return Ok((OCTET_STREAM, body));
    }
    let mut pieces = match node.open_stream(from, until, follow).await {
        Err(StreamError::LimitReached { .. }) => {
            limits.stream_contention.notify_waiters();
            sleep(POLL_INTERVAL).await;
            node.open_stream(from, until, follow).await?
        }
        result => result?,
    };
    let body = spawn_body(async move |sender| {
        let _guard = guard;
        while let Some(piece) = pieces.try_next().await? {
            let wait_for_replacement = async {
                sleep(STREAM_STALL_TIME).await;
                limits.stream_contention.notified().await;
            };
            tokio::select! {
                biased;
                result = sender.send(piece) => result?,
                () = wait_for_replacement => return Err("the client does not read, and another request needs its resources".into()),
            }
        }
        Ok(())
    });
    Ok((OCTET_STREAM, body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fetched_record_is_held_for_at_least_its_fetch_time() {
        let fetch_time = Duration::from_millis(700);
        for is_first_load in [true, false] {
            assert_eq!(get_hold_time(Some(fetch_time), is_first_load), fetch_time);
            assert_eq!(get_hold_time(Some(Duration::ZERO), is_first_load), MIN_RECORD_HOLD_TIME);
        }
        assert_eq!(get_hold_time(None, true), FIRST_RECORD_HOLD_TIME);
    }
}
