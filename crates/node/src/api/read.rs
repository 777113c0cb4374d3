//! `GET /v1/blocks/{height}`, its proof, and `GET /v1/blocks`.

use std::sync::atomic::Ordering;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderName};
use axum::http::request::Parts;
use axum::http::{StatusCode, Version};
use axum::response::IntoResponse;
use axum::{BoxError, Extension};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::mpsc;

use super::block_range::{open_stream, send_cached_range, send_pieces};
use super::connections::{Connection, ConnectionGuard};
use super::error::{ApiError, check_range_order};
use super::heights::parse_height;
use crate::handle::NodeHandle;
use crate::handle::single_read::LoadedRecord;
use crate::stream_request::StreamError;

/// With a cache, a range of up to this many old blocks uses it.
const MAX_CACHED_RANGE_COUNT: u64 = 32;

pub(super) const OCTET_STREAM: [(HeaderName, &str); 1] = [(CONTENT_TYPE, "application/octet-stream")];
/// Without the second header, nginx withholds the end of a block until the next one fills its buffer.
const STREAM_HEADERS: [(HeaderName, &str); 2] =
    [(CONTENT_TYPE, "application/octet-stream"), (HeaderName::from_static("x-accel-buffering"), "no")];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StreamQuery {
    from: u64,
    until: Option<u64>,
    #[serde(default)]
    follow: bool,
}

/// Runs `read`. Only a node that was ready before it declares a block absent. Any other may be catching up on a replaced
/// or outdated disk.
pub(super) async fn run_read<T, Read>(node: &NodeHandle, read: impl Fn() -> Read) -> Result<T, ApiError>
where
    Read: Future<Output = Result<T, StreamError>>,
{
    let mut has_caught_up = node.has_been_ready.load(Ordering::Relaxed);
    let mut result = read().await;
    if !has_caught_up && matches!(result, Err(StreamError::AboveTip { .. })) && node.has_caught_up().await? {
        // The block may have arrived between `result` and the readiness.
        (has_caught_up, result) = (true, read().await);
    }
    result.map_err(|error| match error {
        StreamError::AboveTip { next_height, .. } if has_caught_up => {
            ApiError::new(StatusCode::NOT_FOUND, error).with_next_height(next_height)
        }
        StreamError::AboveTip { next_height, .. } => {
            ApiError::new(StatusCode::SERVICE_UNAVAILABLE, format!("the node is not ready, and {error}"))
                .with_next_height(next_height)
        }
        error => ApiError::new(StatusCode::SERVICE_UNAVAILABLE, error),
    })
}

/// A request for the block at the `{height}` of its path, with its record loaded.
pub(super) struct RecordRequest {
    pub(super) record: LoadedRecord,
    pub(super) connection: Connection,
    _guard: ConnectionGuard,
}

impl FromRequestParts<NodeHandle> for RecordRequest {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, node: &NodeHandle) -> Result<Self, ApiError> {
        let height = parse_height(node, Path::from_request_parts(parts, node).await?.0)?;
        let connection: Connection = parts.extensions.get().cloned().expect("serve_connection adds it");
        let guard = connection.create_reader_guard()?;
        let record = run_read(node, || LoadedRecord::load(node.clone(), height)).await?;
        Ok(Self { record, connection, _guard: guard })
    }
}

/// Returns a response body with the pieces that `produce` sends. An error makes the server close the connection
/// before the response's end, which aborts the response.
pub fn spawn_body<Producer>(produce: impl FnOnce(mpsc::Sender<Bytes>) -> Producer) -> Body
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
pub(super) async fn get_block(request: RecordRequest) -> impl IntoResponse {
    let RecordRequest { record, connection, .. } = request;
    let byte_count = record.count_bytes();
    let body = spawn_body(async move |sender| {
        Ok(record.send_bytes(&sender, || connection.record_activity()).await?)
    });
    (OCTET_STREAM, [(CONTENT_LENGTH, byte_count)], body)
}

pub(super) async fn stream_blocks(
    State(node): State<NodeHandle>,
    Extension(connection): Extension<Connection>,
    version: Version,
    query: Result<Query<StreamQuery>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Query(StreamQuery { from, until, follow }) = query?;
    check_range_order(from, until)?;
    let (from, until) =
        (parse_height(&node, from)?, until.map(|until| parse_height(&node, until)).transpose()?);
    if version < Version::HTTP_11 {
        let cause = "a block stream needs HTTP/1.1, since an aborted HTTP/1.0 response looks complete";
        return Err(ApiError::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, cause));
    }
    let guard = connection.create_reader_guard()?;
    if let Some(until) =
        until.filter(|&until| node.read_cache.is_some() && until - from < MAX_CACHED_RANGE_COUNT)
        && until > from
        && node.load_body_info(until).await.is_ok_and(|info| !info.is_stored)
    {
        run_read(&node, || node.load_body_info(from)).await?;
        let body = spawn_body(async move |sender| {
            let _guard = guard;
            send_cached_range(&node, &connection, from..until + 1, &sender).await
        });
        return Ok((STREAM_HEADERS, body));
    }
    if until == Some(from) {
        if !follow {
            run_read(&node, || node.load_body_info(from)).await?;
        }
        let body = spawn_body(async move |sender| {
            let record = LoadedRecord::wait_for_record(node, from).await?;
            drop(guard);
            Ok(record.send_bytes(&sender, || connection.record_activity()).await?)
        });
        return Ok((STREAM_HEADERS, body));
    }
    let pieces = run_read(&node, || open_stream(&node, from, until, follow)).await?;
    let body = spawn_body(async move |sender| {
        let _guard = guard;
        send_pieces(&node, &connection, pieces, &sender).await
    });
    Ok((STREAM_HEADERS, body))
}
