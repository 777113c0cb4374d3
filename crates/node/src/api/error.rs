//! The JSON body of every response that is not a success.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Serialize;

use crate::error::NodeStopped;

/// A status code and its cause.
#[derive(Debug, Serialize)]
pub(super) struct ApiError {
    #[serde(skip)]
    status_code: StatusCode,
    error: String,
    /// The first height that the node has no header for, where the request went beyond it.
    #[serde(skip_serializing_if = "Option::is_none")]
    next_height: Option<u64>,
}

impl ApiError {
    pub(super) fn new(status_code: StatusCode, cause: impl ToString) -> Self {
        Self { status_code, error: cause.to_string(), next_height: None }
    }

    pub(super) fn with_next_height(self, next_height: u64) -> Self {
        Self { next_height: Some(next_height), ..self }
    }
}

/// Checks the query parameters of an inclusive range.
pub(super) fn check_range_order(from: u64, until: Option<u64>) -> Result<(), ApiError> {
    match until.filter(|&until| until < from) {
        Some(until) => {
            Err(ApiError::new(StatusCode::BAD_REQUEST, format!("until={until} is below from={from}")))
        }
        None => Ok(()),
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.status_code, Json(self)).into_response()
    }
}

impl From<NodeStopped> for ApiError {
    fn from(error: NodeStopped) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }
}

impl From<JsonRejection> for ApiError {
    fn from(rejection: JsonRejection) -> Self {
        Self::new(rejection.status(), rejection.body_text())
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::new(rejection.status(), rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::new(rejection.status(), rejection.body_text())
    }
}
