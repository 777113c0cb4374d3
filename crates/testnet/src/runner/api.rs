//! Requests to the HTTP API of the run's nodes.

use std::net::SocketAddr;
use std::time::Duration;

use cistern_node::manifests::ManifestSubmission;
use cistern_scenario::checks::StatusSample;
use serde::Deserialize;
use ureq::Agent;
use ureq::http::StatusCode;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// The reply to `POST /v1/blocks`.
pub enum SubmitReply {
    /// The blocks are durable.
    Accepted,
    /// The node needs the blocks from `next_height` on.
    Gap { next_height: u64 },
    /// The node refused true blocks, with this body.
    Refused(String),
}

/// An HTTP client that keeps no idle connection, since a run has more nodes than descriptors.
pub struct ApiClient(Agent);

impl ApiClient {
    /// Creates a client that ignores proxy settings.
    pub fn new() -> Self {
        Self::with_timeout(REQUEST_TIMEOUT)
    }

    /// Like [`new`](Self::new), with another bound on the time of each request.
    pub fn with_timeout(timeout: Duration) -> Self {
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .max_idle_connections(0)
            .http_status_as_error(false)
            .timeout_global(Some(timeout));
        Self(config.build().into())
    }

    /// Requests `/v1/status`.
    pub fn fetch_status(&self, address: SocketAddr) -> Result<StatusSample, ureq::Error> {
        self.0.get(format!("http://{address}/v1/status")).call()?.body_mut().read_json()
    }

    /// Requests the record at `height`. Any status but 200 is an error.
    pub fn fetch_block(&self, address: SocketAddr, height: u64) -> Result<Vec<u8>, ureq::Error> {
        let request = self.0.get(format!("http://{address}/v1/blocks/{height}"));
        request.config().http_status_as_error(true).build().call()?.body_mut().with_config().read_to_vec()
    }

    /// Posts a validator's signature of a manifest, and returns whether the node accepted it.
    pub fn submit_manifest(&self, address: SocketAddr, submission: &ManifestSubmission) -> bool {
        let response = self.0.post(format!("http://{address}/v1/manifests")).send_json(submission);
        response.is_ok_and(|response| response.status() == StatusCode::OK)
    }

    /// Posts the block stream `records`.
    pub fn submit_blocks(&self, address: SocketAddr, records: &[u8]) -> Result<SubmitReply, ureq::Error> {
        #[derive(Deserialize)]
        struct GapBody {
            next_height: u64,
        }

        let request =
            self.0.post(format!("http://{address}/v1/blocks")).content_type("application/octet-stream");
        let mut response = request.send(records)?;
        Ok(match response.status() {
            StatusCode::OK => SubmitReply::Accepted,
            StatusCode::CONFLICT => {
                SubmitReply::Gap { next_height: response.body_mut().read_json::<GapBody>()?.next_height }
            }
            status_code => {
                SubmitReply::Refused(format!("{status_code}: {}", response.body_mut().read_to_string()?))
            }
        })
    }
}
