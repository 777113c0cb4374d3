//! `GET`, `POST` and `DELETE /v1/drain`.

use axum::Json;
use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::http::StatusCode;
use cistern_protocol::DrainStatus;
use serde::Deserialize;

use super::error::ApiError;
use crate::drain::DrainError;
use crate::handle::NodeHandle;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct DrainRequest {
    #[serde(default)]
    successors: Vec<String>,
}

impl From<DrainError> for ApiError {
    fn from(error: DrainError) -> Self {
        match error {
            DrainError::InvalidSuccessor(_) => Self::new(StatusCode::BAD_REQUEST, error),
            _ => Self::new(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }
}

pub(super) async fn get_status(State(node): State<NodeHandle>) -> Result<Json<DrainStatus>, ApiError> {
    Ok(Json(node.get_drain_status().await?))
}

pub(super) async fn start_drain(
    State(node): State<NodeHandle>,
    request: Result<Json<DrainRequest>, JsonRejection>,
) -> Result<Json<DrainStatus>, ApiError> {
    Ok(Json(node.start_drain(&request?.successors).await?))
}

pub(super) async fn cancel_drain(State(node): State<NodeHandle>) -> Result<Json<DrainStatus>, ApiError> {
    Ok(Json(node.cancel_drain().await?))
}
