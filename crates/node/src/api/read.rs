//! `GET /v1/blocks/{height}` and `GET /v1/blocks`.

use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderName};
use axum::http::{StatusCode, Version};
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use super::error::{ApiError, check_range_order};
use crate::block_stream::StreamError;
use crate::handle::NodeHandle;

const OCTET_STREAM: [(HeaderName, &str); 1] = [(CONTENT_TYPE, "application/octet-stream")];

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

/// Collects the whole record before it responds, so that the status code tells whether the block is available.
pub(super) async fn get_block(
    State(node): State<NodeHandle>,
    height: Result<Path<u64>, PathRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Path(height) = height?;
    let pieces: Vec<Bytes> = node.open_stream(height, Some(height), false).await?.try_collect().await?;
    let byte_count: usize = pieces.iter().map(Bytes::len).sum();
    let body = Body::from_stream(stream::iter(pieces).map(Ok::<_, StreamError>));
    Ok((OCTET_STREAM, [(CONTENT_LENGTH, byte_count)], body))
}

/// An error in the body makes the server close the connection without the last chunk, which aborts the response.
pub(super) async fn stream_blocks(
    State(node): State<NodeHandle>,
    version: Version,
    query: Result<Query<StreamQuery>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Query(StreamQuery { from, until, follow }) = query?;
    check_range_order(from, until)?;
    if version < Version::HTTP_11 {
        let cause = "a block stream needs HTTP/1.1, since an aborted HTTP/1.0 response looks complete";
        return Err(ApiError::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, cause));
    }
    let pieces = node.open_stream(from, until, follow).await?.or_else(async |error| {
        tracing::warn!(%error, "aborting a block stream of the API");
        // The server flushes the pieces that it has buffered only while the body is pending.
        tokio::task::yield_now().await;
        Err(error)
    });
    Ok((OCTET_STREAM, Body::from_stream(pieces)))
}
