//! `GET` and `POST /v1/manifests`.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequest, Query, Request, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Limits;
use super::connections::Connection;
use super::error::ApiError;
use super::upload::BodyLimit;
use crate::handle::NodeHandle;
use crate::manifests::{ManifestProgress, ManifestSubmission, SubmitManifestError};

pub(super) const BODY_LIMIT: BodyLimit =
    BodyLimit { max_bytes: 2 << 20, advice: "send the signatures in several requests" };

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
    Extension(limits): Extension<Arc<Limits>>,
    Extension(connection): Extension<Connection>,
    request: Request,
) -> Result<Json<Value>, ApiError> {
    let (head, body) = request.into_parts();
    let body = limits.body_receiver.receive_body(&connection, body, BODY_LIMIT).await?;
    let _guards = (connection.create_guard(), limits.manifest_lock.lock().await);
    let bytes = body.into_bytes().await?;
    let Json(mut submission) =
        Json::<ManifestSubmission>::from_request(Request::from_parts(head, bytes.into()), &()).await?;
    submission.validator_height = super::heights::parse_height(&node, submission.validator_height)?;
    Ok(Json(json!({ "certified": node.submit_manifest(submission).await? })))
}
