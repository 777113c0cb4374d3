//! The HTTP API: status, block reads, block submission, metrics and the status page.

mod assets;
mod block_range;
mod body_space;
mod connections;
mod coverage;
mod drain;
mod error;
mod guard;
mod headers;
mod heights;
mod manifests;
mod metrics;
mod proof;
mod read;
mod socket;
mod status;
mod submit;
mod upload;
mod upload_buffer;

use std::convert::Infallible;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::http::{Method, StatusCode, Uri};
use axum::routing::{get, post};
use axum::{Extension, Router, middleware};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

pub use self::connections::{Connection, ConnectionGuard};
use self::error::ApiError;
use self::guard::AllowedHosts;
pub use self::read::spawn_body;
use self::upload::BodyReceiver;
use crate::budget::Budget;
use crate::handle::NodeHandle;
pub use crate::running_time::run_with_client_timeout;

/// The default of [`ApiConfig::max_request_bytes`].
pub const DEFAULT_MAX_REQUEST_BYTES: u64 = 256 << 20;

/// The size of a connection's buffers, and so the bound on a request's line and headers.
const BUFFER_BYTES: usize = 32 << 10;

/// Another interface has the connections of an API with one part in this many of the memory limit. The API's own take much
/// of the rest, and an unread response of CometBFT's RPC takes up to 330 KB with its socket.
const ROUTER_MEMORY_DIVISOR: u64 = 4;

/// The settings of the API.
#[derive(Clone, Debug)]
pub struct ApiConfig {
    /// DNS names that requests may use in `Host`, besides `localhost` and the API's IP address.
    pub allowed_host_names: Vec<String>,
    /// The bound on one body of `POST /v1/blocks`. Bodies are buffered in the data directory.
    pub max_request_bytes: u64,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self { allowed_host_names: Vec::new(), max_request_bytes: DEFAULT_MAX_REQUEST_BYTES }
    }
}

/// What all requests share, so that their number does not multiply the node's use of memory and disk.
struct Limits {
    max_request_bytes: u64,
    body_receiver: BodyReceiver,
    /// The disk space of the proofs that wait for their clients.
    proof_budget: Budget,
    /// One proof at a time is computed, or waits for `proof_budget`.
    proof_lock: Mutex<()>,
    /// One submitted manifest is in memory at a time.
    manifest_lock: Mutex<()>,
    /// One coverage report is computed at a time.
    coverage_lock: Mutex<()>,
}

/// Serves the API of `node` until the future is dropped, which aborts the responses in progress.
///
/// The API has no authentication. Submitted blocks are verified, but any client can make the node download.
pub async fn serve_api(listener: TcpListener, node: NodeHandle, config: ApiConfig) -> io::Result<Infallible> {
    let memory_limit_bytes = node.memory_limit_bytes;
    let router = create_router(node.clone(), config.max_request_bytes)
        .layer(middleware::map_response_with_state(node.get_height_offset(), heights::convert_response));
    let router = add_guard(router, &listener, config)?;
    let server = connections::serve_connections(listener, router, memory_limit_bytes);
    Ok(tokio::join!(server, node.record_first_readiness()).0)
}

/// Answers each request with 503 and `cause` until the future is dropped. It is for a node that has not started yet.
pub async fn serve_unavailable(
    listener: &TcpListener,
    config: ApiConfig,
    cause: &'static str,
    memory_limit_bytes: u64,
) -> io::Result<Infallible> {
    let listener = TcpListener::from_std(listener.as_fd().try_clone_to_owned()?.into())?;
    let router = Router::new().fallback(async move || ApiError::new(StatusCode::SERVICE_UNAVAILABLE, cause));
    let router = add_guard(router, &listener, config)?;
    Ok(connections::serve_connections(listener, router, memory_limit_bytes).await)
}

fn add_guard(router: Router, listener: &TcpListener, config: ApiConfig) -> io::Result<Router> {
    let allowed_hosts =
        AllowedHosts { bound_ip: listener.local_addr()?.ip(), names: config.allowed_host_names };
    Ok(router.layer(middleware::from_fn_with_state(Arc::new(allowed_hosts), guard::refuse_other_sites)))
}

/// Serves another interface to `node` until the future is dropped, with limits on connections and on headers.
///
/// At that limit, a new client replaces an inactive one, so a handler that waits needs a guard of its [`Connection`].
pub async fn serve_router(listener: TcpListener, node: &NodeHandle, router: Router) -> Infallible {
    connections::serve_connections(listener, router, node.memory_limit_bytes / ROUTER_MEMORY_DIVISOR).await
}

fn create_router(node: NodeHandle, max_request_bytes: u64) -> Router {
    let max_body_bytes = max_request_bytes.max(manifests::BODY_LIMIT.max_bytes);
    let limits = Limits {
        max_request_bytes,
        body_receiver: BodyReceiver::new(node.clone(), max_body_bytes),
        proof_budget: Budget::new(DEFAULT_MAX_REQUEST_BYTES, proof::MAX_FILE_COUNT),
        proof_lock: Mutex::default(),
        manifest_lock: Mutex::default(),
        coverage_lock: Mutex::default(),
    };
    assets::create_asset_router()
        .route("/metrics", get(metrics::get_metrics))
        .route("/v1/status", get(status::get_status))
        .route("/v1/peers", get(status::list_peers))
        .route("/v1/coverage", get(coverage::get_coverage))
        .route("/v1/audits", post(coverage::request_audit))
        .route(
            "/v1/drain",
            get(drain::get_status)
                .post(drain::start_drain)
                .delete(drain::cancel_drain)
                .layer(DefaultBodyLimit::max(BUFFER_BYTES)),
        )
        .route("/v1/ready", get(status::get_readiness))
        .route("/v1/blocks", get(read::stream_blocks).post(submit::submit_blocks))
        .route("/v1/blocks/{height}", get(read::get_block))
        .route("/v1/blocks/{height}/proof", get(proof::get_proof))
        .route("/v1/headers/{height}", get(headers::get_header))
        .route("/v1/manifests", get(manifests::get_progress).post(manifests::submit_manifest))
        .fallback(async |uri: Uri| {
            ApiError::new(
                StatusCode::NOT_FOUND,
                format!("no such path: {}; see /v1/openapi.json", uri.path()),
            )
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, format!("{} does not accept {method}", uri.path()))
        })
        .layer(Extension(Arc::new(limits)))
        .with_state(node)
}
