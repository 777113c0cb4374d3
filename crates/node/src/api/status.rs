//! `GET /v1/status`, `GET /v1/peers` and `GET /v1/ready`.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde_json::{Value, json};

use super::error::ApiError;
use crate::handle::{NodeHandle, NodeStatus};

pub(super) async fn get_status(State(node): State<NodeHandle>) -> Result<Json<NodeStatus>, ApiError> {
    Ok(Json(node.get_status().await?))
}

pub(super) async fn list_peers(State(node): State<NodeHandle>) -> Result<Json<Value>, ApiError> {
    Ok(Json(json!({ "peers": node.list_peers().await? })))
}

pub(super) async fn get_readiness(State(node): State<NodeHandle>) -> Result<Json<Value>, ApiError> {
    let status = node.get_status().await?.protocol;
    if !status.ready {
        return Err(ApiError::new(
            StatusCode::SERVICE_UNAVAILABLE,
            status.not_ready_reason.unwrap_or_default(),
        ));
    }
    Ok(Json(json!({ "ready": true })))
}
