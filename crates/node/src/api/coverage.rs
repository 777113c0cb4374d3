//! `GET /v1/coverage` and `POST /v1/audits`.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use cistern_protocol::coverage::CoverageReport;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Limits;
use super::error::{ApiError, check_range_order};
use crate::handle::NodeHandle;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CoverageQuery {
    #[serde(default)]
    from: u64,
    until: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AuditQuery {
    epoch: Option<u64>,
}

pub(super) async fn get_coverage(
    State(node): State<NodeHandle>,
    Extension(limits): Extension<Arc<Limits>>,
    query: Result<Query<CoverageQuery>, QueryRejection>,
) -> Result<Json<CoverageReport>, ApiError> {
    let Query(CoverageQuery { from, until }) = query?;
    check_range_order(from, until)?;
    let _guard = limits.coverage_lock.lock().await;
    Ok(Json(node.get_coverage(from..until.map_or(u64::MAX, |epoch| epoch.saturating_add(1))).await?))
}

pub(super) async fn request_audit(
    State(node): State<NodeHandle>,
    query: Result<Query<AuditQuery>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let Query(AuditQuery { epoch }) = query?;
    let epoch_count = node.get_status().await?.protocol.sealed_epoch_count;
    if epoch.unwrap_or(0) >= epoch_count {
        let message =
            format!("epoch {} is not sealed; the node knows {epoch_count} sealed epochs", epoch.unwrap_or(0));
        return Err(ApiError::new(StatusCode::NOT_FOUND, message));
    }
    node.request_audit(epoch).await?;
    Ok(Json(json!({ "is_auditing": true })))
}
