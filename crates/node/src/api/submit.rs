//! `POST /v1/blocks`.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde_json::{Value, json};

use super::Limits;
use super::connections::Connection;
use super::error::ApiError;
use super::upload::BodyLimit;
use crate::executor::SubmitError;
use crate::handle::NodeHandle;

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
            SubmitError::Leaving | SubmitError::Reader | SubmitError::Local(_) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
            }
        }
    }
}

pub(super) async fn submit_blocks(
    State(node): State<NodeHandle>,
    Extension(limits): Extension<Arc<Limits>>,
    Extension(connection): Extension<Connection>,
    body: Body,
) -> Result<Json<Value>, ApiError> {
    let advice = "split it after a certificate, or raise --api-request-limit";
    let limit = BodyLimit { max_bytes: limits.max_request_bytes, advice };
    let records = limits.body_receiver.receive_body(&connection, body, limit).await?;
    let result = node.submit_source(Box::new(records.clone())).await;
    if result.is_err() {
        records.check_buffer().await?;
    }
    let next_height = result?;
    Ok(Json(json!({ "next_height": next_height })))
}
