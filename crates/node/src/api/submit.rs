//! `POST /v1/blocks`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::TryStreamExt;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use super::error::ApiError;
use crate::executor::SubmitError;
use crate::handle::NodeHandle;

/// A client that stops sending holds its share of the memory budget for this long.
const BODY_READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Reads request bodies within one memory budget, and passes them to the node.
pub(super) struct Submitter {
    node: NodeHandle,
    max_request_bytes: u64,
    /// One permit is 1 KiB of a request body.
    budget: Semaphore,
}

impl Submitter {
    pub(super) fn new(node: NodeHandle, max_request_bytes: u64) -> Self {
        Self { node, max_request_bytes, budget: Semaphore::new(count_permits(max_request_bytes) as usize) }
    }

    fn check_length(&self, byte_count: u64) -> Result<(), ApiError> {
        if byte_count <= self.max_request_bytes {
            return Ok(());
        }
        let cause = format!(
            "the request body has {byte_count} bytes or more, and the limit is {} bytes; \
             split it after a certificate, or raise --api-request-limit",
            self.max_request_bytes
        );
        Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, cause))
    }

    async fn read_body(&self, body: Body) -> Result<Bytes, ApiError> {
        let mut records = Vec::with_capacity(body.size_hint().lower() as usize);
        let mut pieces = body.into_data_stream();
        loop {
            let piece = tokio::time::timeout(BODY_READ_TIMEOUT, pieces.try_next())
                .await
                .map_err(|_| {
                    let cause = format!("no byte of the request body arrived for {BODY_READ_TIMEOUT:?}");
                    ApiError::new(StatusCode::REQUEST_TIMEOUT, cause)
                })?
                .map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, error))?;
            let Some(piece) = piece else { return Ok(records.into()) };
            self.check_length((records.len() + piece.len()) as u64)?;
            records.extend_from_slice(&piece);
        }
    }
}

fn count_permits(byte_count: u64) -> u32 {
    u32::try_from(byte_count.div_ceil(1024)).unwrap_or(u32::MAX)
}

impl From<SubmitError> for ApiError {
    fn from(error: SubmitError) -> Self {
        match error {
            SubmitError::Gap { next_height, .. } => {
                Self::new(StatusCode::CONFLICT, error).with_next_height(next_height)
            }
            // 409 is reserved for gaps, which a client handles by sending earlier blocks.
            SubmitError::Invalid(_) | SubmitError::Uncertified { .. } | SubmitError::Conflict(_) => {
                Self::new(StatusCode::BAD_REQUEST, error)
            }
            SubmitError::Local(_) => Self::new(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }
}

pub(super) async fn submit_blocks(
    State(submitter): State<Arc<Submitter>>,
    body: Body,
) -> Result<Json<Value>, ApiError> {
    let max_byte_count = body.size_hint().exact().unwrap_or(submitter.max_request_bytes);
    submitter.check_length(max_byte_count)?;
    let _permits = submitter
        .budget
        .acquire_many(count_permits(max_byte_count))
        .await
        .expect("the budget is never closed");
    let records = submitter.read_body(body).await?;
    let next_height = submitter.node.submit_blocks(records).await?;
    Ok(Json(json!({ "next_height": next_height })))
}
