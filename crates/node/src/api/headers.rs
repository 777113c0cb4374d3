//! `GET /v1/headers/{height}`.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use serde_json::{Value, json};

use super::error::ApiError;
use super::read::run_read;
use crate::handle::NodeHandle;

pub(super) async fn get_header(
    State(node): State<NodeHandle>,
    height: Result<Path<u64>, PathRejection>,
) -> Result<Json<Value>, ApiError> {
    let height = super::heights::parse_height(&node, height?.0)?;
    let header = run_read(&node, || node.read_header(height)).await?;
    Ok(Json(json!({
        "height": header.height,
        "id": header.id.to_string(),
        "parent_id": header.parent_id.to_string(),
        "timestamp_ms": header.timestamp_ms,
        "body_bytes": header.body_length,
        "compact_header": hex::encode(&header.compact),
    })))
}
