//! The HTTP API: status, block reads, block submission, metrics and the status page.

mod assets;
mod coverage;
mod error;
mod guard;
mod manifests;
mod metrics;
mod read;
mod status;
mod submit;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{Method, StatusCode, Uri};
use axum::routing::{get, post};
use axum::{Router, middleware};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use self::error::ApiError;
use self::guard::AllowedHosts;
use self::submit::Submitter;
use crate::handle::NodeHandle;

/// The default of [`ApiConfig::max_request_bytes`].
pub const DEFAULT_MAX_REQUEST_BYTES: u64 = 256 << 20;

/// Further clients wait in the listen backlog, so that they cannot use up the store's descriptors.
const MAX_CONNECTION_COUNT: usize = 128;
/// Closes idle connections too.
const HEADER_READ_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The settings of the API.
#[derive(Clone, Debug)]
pub struct ApiConfig {
    /// DNS names that requests may use in `Host`, besides `localhost` and the API's IP address.
    pub allowed_host_names: Vec<String>,
    /// The bound on one body of `POST /v1/blocks`, and on all such bodies in memory together.
    pub max_request_bytes: u64,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self { allowed_host_names: Vec::new(), max_request_bytes: DEFAULT_MAX_REQUEST_BYTES }
    }
}

/// Serves the API of `node` until the future is dropped, which aborts the responses in progress.
///
/// The API has no authentication. Submitted blocks are verified, but any client can make the node download.
pub async fn serve_api(listener: TcpListener, node: NodeHandle, config: ApiConfig) -> io::Result<Infallible> {
    let allowed_hosts =
        AllowedHosts { bound_ip: listener.local_addr()?.ip(), names: config.allowed_host_names };
    let router = create_router(node, config.max_request_bytes)
        .layer(middleware::from_fn_with_state(Arc::new(allowed_hosts), guard::refuse_other_sites));
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTION_COUNT => match accepted {
                Ok((stream, _)) => {
                    connections.spawn(serve_connection(stream, router.clone()));
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            },
        }
    }
}

fn create_router(node: NodeHandle, max_request_bytes: u64) -> Router {
    let submitter = Arc::new(Submitter::new(node.clone(), max_request_bytes));
    assets::create_asset_router()
        .route("/metrics", get(metrics::get_metrics))
        .route("/v1/status", get(status::get_status))
        .route("/v1/coverage", get(coverage::get_coverage))
        .route("/v1/audits", post(coverage::request_audit))
        .route("/v1/ready", get(status::get_readiness))
        .route(
            "/v1/blocks",
            get(read::stream_blocks).merge(post(submit::submit_blocks).with_state(submitter)),
        )
        .route("/v1/blocks/{height}", get(read::get_block))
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
        .with_state(node)
}

async fn serve_connection(stream: TcpStream, router: Router) {
    // Without this, a small record can wait for the acknowledgement of the previous one.
    if let Err(error) = stream.set_nodelay(true) {
        tracing::debug!(%error, "cannot set TCP_NODELAY on an API connection");
    }
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_READ_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    if let Err(error) = connection.await {
        tracing::debug!(%error, "an API connection failed");
    }
}
