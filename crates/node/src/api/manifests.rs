//! `GET` and `POST /v1/manifests`.

use axum::Json;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};

use super::error::ApiError;
use crate::handle::NodeHandle;
use crate::manifests::{ManifestProgress, ManifestSubmission, SubmitManifestError};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ProgressQuery {
    #[serde(default)]
    from: u64,
}

impl From<SubmitManifestError> for ApiError {
    fn from(error: SubmitManifestError) -> Self {
        let status_code = match error {
            SubmitManifestError::Invalid(_) => StatusCode::BAD_REQUEST,
            SubmitManifestError::Early(_) => StatusCode::CONFLICT,
            SubmitManifestError::Local(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status_code, error)
    }
}

pub(super) async fn get_progress(
    State(node): State<NodeHandle>,
    query: Result<Query<ProgressQuery>, QueryRejection>,
) -> Result<Json<ManifestProgress>, ApiError> {
    Ok(Json(node.get_manifest_progress(query?.from).await?))
}

pub(super) async fn submit_manifest(
    State(node): State<NodeHandle>,
    body: Result<Json<ManifestSubmission>, JsonRejection>,
) -> Result<Json<Value>, ApiError> {
    let Json(submission) = body?;
    Ok(Json(json!({ "certified": node.submit_manifest(submission).await? })))
}
