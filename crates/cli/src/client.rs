//! A client for the HTTP API of a running node.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::Deserialize;
use ureq::http::StatusCode;
use ureq::{Agent, Body};

use crate::Unavailable;
use crate::options::DEFAULT_API_ADDRESS;

/// Selects the node that a command queries.
#[derive(Debug, clap::Args)]
pub(crate) struct ClientOptions {
    /// The node's API, as HOST:PORT or as an http:// URL
    #[arg(long, value_name = "ADDRESS", default_value_t = DEFAULT_API_ADDRESS.to_string())]
    api: String,

    /// Give up if the response is not complete after this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout_s: u32,
}

#[derive(Deserialize)]
struct ErrorBody {
    error: String,
}

impl ClientOptions {
    /// Sends a GET request and returns the body of a 200 response. A 503 becomes [`Unavailable`].
    pub(crate) fn fetch(&self, path: &str) -> Result<Vec<u8>> {
        let scheme = if self.api.contains("://") { "" } else { "http://" };
        let url = format!("{scheme}{}{path}", self.api.trim_end_matches('/'));
        // The request goes only to the address that the operator named: no proxy and no redirect.
        let agent: Agent = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_global(Some(Duration::from_secs(self.timeout_s.into())))
            .build()
            .into();
        let response = agent
            .get(&url)
            .call()
            .with_context(|| format!("no response from a node's API at {} (see --api)", self.api))?;
        let status_code = response.status();
        let mut body = response.into_body();
        if status_code != StatusCode::OK {
            return Err(read_error(&url, status_code, body));
        }
        body.with_config().read_to_vec().with_context(|| format!("the response from {url} is incomplete"))
    }
}

fn read_error(url: &str, status_code: StatusCode, mut body: Body) -> anyhow::Error {
    match body.read_json::<ErrorBody>() {
        Ok(ErrorBody { error }) if status_code == StatusCode::SERVICE_UNAVAILABLE => {
            Unavailable(error).into()
        }
        Ok(ErrorBody { error }) => anyhow!(error),
        Err(_) => anyhow!("{url} responded with {status_code}, and is not a Cistern API"),
    }
}
