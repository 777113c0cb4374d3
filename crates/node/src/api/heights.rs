//! Converts the heights of requests and responses, for a chain whose first height is not 0.

use axum::body::to_bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use cistern_ledger::HeightOffset;
use serde_json::Value;

use super::error::ApiError;
use crate::handle::NodeHandle;

/// Converts a height of a request.
pub(super) fn parse_height(node: &NodeHandle, chain_height: u64) -> Result<u64, ApiError> {
    (node.get_height_offset().to_height(chain_height))
        .map_err(|error| ApiError::new(StatusCode::NOT_FOUND, error))
}

/// Converts the messages of a JSON response, and each number whose key ends in `height`.
pub(super) async fn convert_response(State(offset): State<HeightOffset>, response: Response) -> Response {
    if offset.0 == 0 || response.headers().get(CONTENT_TYPE).is_none_or(|name| name != "application/json") {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let bytes = to_bytes(body, usize::MAX).await.expect("a JSON body is in memory");
    let mut value = serde_json::from_slice(&bytes).expect("the content type is JSON");
    convert_value(offset, "", &mut value);
    parts.headers.remove(CONTENT_LENGTH);
    (parts, value.to_string()).into_response()
}

fn convert_value(offset: HeightOffset, key: &str, value: &mut Value) {
    match value {
        Value::Object(fields) => fields.iter_mut().for_each(|(key, value)| convert_value(offset, key, value)),
        Value::Array(items) => items.iter_mut().for_each(|item| convert_value(offset, key, item)),
        // The descriptions of the OpenAPI document are about no particular chain.
        Value::String(text) if key != "description" => *text = offset.convert_text(text),
        Value::Number(number) if key.ends_with("height") => {
            *value = number.as_u64().map(|height| offset.to_chain_height(height)).into();
        }
        _ => {}
    }
}
