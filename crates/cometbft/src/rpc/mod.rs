//! A read-only CometBFT RPC on a Cistern node, as `GET /METHOD?NAME=VALUE` and as JSON-RPC.

mod block_reader;
mod limits;
mod methods;
mod priorities;
mod writer;

use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{BoxError, Extension, Router};
use bytes::Bytes;
use cistern_node::NodeHandle;
use cistern_node::api::Connection;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tokio::net::TcpListener;

use self::limits::Limits;
use self::methods::{Methods, Reply};
use self::priorities::PriorityCache;
use self::writer::ResponseWriter;
use crate::genesis::{GenesisError, GenesisFile};

/// The default rate limit.
pub const DEFAULT_CALLS_PER_S: NonZeroU32 = NonZeroU32::new(200).expect("it is not 0");
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// CometBFT's default.
const MAX_BATCH_CALL_COUNT: usize = 10;
/// The order of positional parameters.
const PARAMETER_NAMES: [&str; 3] = ["height", "page", "per_page"];

#[derive(Debug)]
enum RpcError {
    Malformed(String),
    UnknownMethod,
    InvalidParameter(String),
    /// The message has the chain's heights.
    Refused(String),
    /// The message has the node's heights.
    Failed(String),
    Overloaded(&'static str),
}

impl<Error: std::error::Error> From<Error> for RpcError {
    fn from(error: Error) -> Self {
        Self::Failed(error.to_string())
    }
}

#[derive(Default, Deserialize)]
#[serde(untagged)]
enum Parameters {
    Named(Map<String, Value>),
    Positional(Vec<Value>),
    #[default]
    None,
}

impl Parameters {
    /// Accepts a number, or a string of one with or without quotes.
    fn get_number(&self, name: &str) -> Result<Option<u64>, RpcError> {
        let value = match self {
            Self::Named(values) => values.get(name),
            Self::Positional(values) => {
                PARAMETER_NAMES.iter().zip(values).find(|entry| *entry.0 == name).map(|entry| entry.1)
            }
            Self::None => None,
        };
        let parse_value = |value: &Value| {
            (value.as_u64().or_else(|| value.as_str()?.trim_matches('"').parse().ok())).ok_or_else(|| {
                RpcError::InvalidParameter(format!("{name} is {value}; expected a non-negative integer"))
            })
        };
        value.filter(|value| !value.is_null() && *value != "").map(parse_value).transpose()
    }
}

#[derive(Deserialize)]
struct Call {
    #[serde(default)]
    id: Value,
    method: String,
    #[serde(default)]
    params: Parameters,
}

/// Serves the RPC until the future is dropped. `node` must run the chain of `file`. All clients share `calls_per_s`.
pub async fn serve_rpc(
    listener: TcpListener,
    node: NodeHandle,
    file: &GenesisFile,
    calls_per_s: NonZeroU32,
) -> Result<Infallible, GenesisError> {
    let ledger = Arc::new(file.build_ledger()?);
    let priorities = Arc::new(PriorityCache::new(&ledger).into());
    let methods = Methods { node: node.clone(), ledger, limits: Limits::new(calls_per_s), priorities };
    let router = Router::new()
        .route("/", post(handle_json_request))
        .route("/{method}", get(handle_uri_request))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(Arc::new(methods));
    Ok(cistern_node::api::serve_router(listener, &node, router).await)
}

/// Returns the text of the response, and its HTTP status for a URI request.
fn encode_error(methods: &Methods, id: &Value, error: RpcError) -> (StatusCode, String) {
    const INTERNAL: (StatusCode, i32, &str) = (StatusCode::INTERNAL_SERVER_ERROR, -32603, "Internal error");
    let ((status_code, code, message), data) = match error {
        RpcError::Malformed(data) => ((StatusCode::BAD_REQUEST, -32700, "Parse error. Invalid JSON"), data),
        RpcError::UnknownMethod => (
            (StatusCode::NOT_FOUND, -32601, "Method not found"),
            "this node has only block, header, commit, validators and status".to_owned(),
        ),
        RpcError::InvalidParameter(data) => ((StatusCode::BAD_REQUEST, -32602, "Invalid params"), data),
        RpcError::Refused(data) => (INTERNAL, data),
        RpcError::Failed(data) => (INTERNAL, methods.node.get_height_offset().convert_text(&data)),
        RpcError::Overloaded(data) => {
            ((StatusCode::TOO_MANY_REQUESTS, -32000, "Server error"), data.to_owned())
        }
    };
    (
        status_code,
        json!({ "jsonrpc": "2.0", "id": id, "error": { "code": code, "message": message, "data": data } })
            .to_string(),
    )
}

fn build_response((status_code, body): (StatusCode, impl Into<Body>)) -> Response {
    (status_code, [(CONTENT_TYPE, "application/json")], body.into()).into_response()
}

/// An error aborts the response, whose start may have been sent.
async fn write_reply(
    methods: &Methods,
    id: &Value,
    reply: Reply,
    writer: &mut ResponseWriter,
) -> Result<(), BoxError> {
    writer.text += &format!(r#"{{"jsonrpc":"2.0","id":{id},"result":"#);
    match reply {
        Reply::Value(result) => writer.text += &result.to_string(),
        Reply::Block(block) => methods.write_block(&block.0, block.1, writer).await?,
    }
    writer.text.push('}');
    Ok(())
}

async fn handle_uri_request(
    State(methods): State<Arc<Methods>>,
    Extension(connection): Extension<Connection>,
    Path(method): Path<String>,
    Query(parameters): Query<Map<String, Value>>,
) -> Response {
    match methods.call_method(&connection, &method, &Parameters::Named(parameters)).await {
        Ok(reply) => {
            let has_blocks = matches!(reply, Reply::Block(_));
            let write = async move |mut writer| {
                write_reply(&methods, &json!(-1), reply, &mut writer).await.map(|()| writer)
            };
            build_response((StatusCode::OK, ResponseWriter::create_body(connection, has_blocks, write).await))
        }
        Err(error) => build_response(encode_error(&methods, &json!(-1), error)),
    }
}

/// Returns the calls of a request, and whether they are a batch.
fn parse_calls(body: &[u8]) -> Result<(Vec<Call>, bool), String> {
    let is_batch = body.trim_ascii_start().starts_with(b"[");
    let calls = if is_batch {
        serde_json::from_slice(body)
    } else {
        serde_json::from_slice(body).map(|call| vec![call])
    };
    match calls.map_err(|error| error.to_string())? {
        calls if (1..=MAX_BATCH_CALL_COUNT).contains(&calls.len()) => Ok((calls, is_batch)),
        calls => Err(format!("the batch has {} calls; expected 1 to {MAX_BATCH_CALL_COUNT}", calls.len())),
    }
}

async fn handle_json_request(
    State(methods): State<Arc<Methods>>,
    Extension(connection): Extension<Connection>,
    body: Bytes,
) -> Response {
    let (calls, is_batch) = match parse_calls(&body) {
        Ok(request) => request,
        Err(cause) => {
            return build_response(encode_error(&methods, &Value::Null, RpcError::Malformed(cause)));
        }
    };
    // No budget counts a collected response, so it has at most one result.
    let is_streamed = calls.len() > 1 || calls[0].method == "block";
    let body_connection = connection.clone();
    let write = async move |mut writer: ResponseWriter| {
        let mut separator = if is_batch { "[" } else { "" };
        for Call { id, method, params } in calls {
            writer.send_full_piece().await?;
            writer.text += std::mem::replace(&mut separator, ",");
            match methods.call_method(&connection, &method, &params).await {
                Ok(reply) => write_reply(&methods, &id, reply, &mut writer).await?,
                Err(error) => writer.text += &encode_error(&methods, &id, error).1,
            }
        }
        writer.text += if is_batch { "]" } else { "" };
        Ok(writer)
    };
    build_response((StatusCode::OK, ResponseWriter::create_body(body_connection, is_streamed, write).await))
}
