//! A client for the HTTP API of a running node.

use std::io::Read;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use cistern_cometbft::FallbackResolver;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use ureq::http::{Response, StatusCode};
use ureq::unversioned::transport::DefaultConnector;
use ureq::{Agent, Body};

use crate::Unavailable;
use crate::input::{check_size, read_bytes};
use crate::keepalive::KeepaliveConnector;
use crate::options::DEFAULT_API_ADDRESS;

/// `Body::read_json` has the same limit.
const MAX_JSON_SIZE: ByteSize = ByteSize::mib(10);
const MAX_BLOCK_SIZE: ByteSize = ByteSize::mib(512);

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
        self.fetch_bounded(path, MAX_JSON_SIZE)
    }

    /// Like [`fetch`](Self::fetch), for a response that holds a block.
    pub(crate) fn fetch_block(&self, path: &str) -> Result<Vec<u8>> {
        self.fetch_bounded(path, MAX_BLOCK_SIZE)
    }

    /// Like [`fetch`](Self::fetch), for a response of any length.
    pub(crate) fn open_response(&self, path: &str) -> Result<impl Read + use<>> {
        Ok(self
            .send_request(path, Some(self.get_timeout()), |agent, url| agent.get(url).call())?
            .into_reader())
    }

    fn fetch_bounded(&self, path: &str, max_size: ByteSize) -> Result<Vec<u8>> {
        let body = self.send_request(path, Some(self.get_timeout()), |agent, url| agent.get(url).call())?;
        check_size(body.content_length().unwrap_or(0), max_size)
            .and_then(|()| read_bytes(body.into_reader(), max_size))
            .with_context(|| format!("cannot read the response to {path}"))
    }

    /// Like [`fetch`](Self::fetch), for a response whose body may take any time, while the node's host answers.
    pub(crate) fn open_stream(&self, path: &str) -> Result<impl Read + use<>> {
        Ok(self.send_request(path, None, |agent, url| agent.get(url).call())?.into_reader())
    }

    /// Like [`fetch`](Self::fetch), for a POST request and its response in JSON.
    pub(crate) fn post_json<Reply: DeserializeOwned>(
        &self,
        path: &str,
        value: &impl Serialize,
    ) -> Result<Reply> {
        let mut body =
            self.send_request(path, Some(self.get_timeout()), |agent, url| agent.post(url).send_json(value))?;
        body.read_json().with_context(|| format!("the response to {path} is not that of a Cistern node"))
    }

    /// Posts `bytes`, and returns the status and the JSON body of any response. The 413 of a proxy need not have one.
    pub(crate) fn post_bytes<Reply: DeserializeOwned + Default>(
        &self,
        path: &str,
        bytes: &[u8],
    ) -> Result<(StatusCode, Reply)> {
        let (url, mut response) =
            self.fetch_response(path, Some(self.get_timeout()), |agent, url| agent.post(url).send(bytes))?;
        let reply = match response.body_mut().read_json() {
            Err(_) if response.status() == StatusCode::PAYLOAD_TOO_LARGE => Reply::default(),
            result => result.with_context(|| format!("{url} is not a Cistern API"))?,
        };
        Ok((response.status(), reply))
    }

    pub(crate) fn send_delete(&self, path: &str) -> Result<()> {
        self.send_request(path, Some(self.get_timeout()), |agent, url| agent.delete(url).call()).map(drop)
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_s.into())
    }

    fn send_request(
        &self,
        path: &str,
        timeout: Option<Duration>,
        send: impl FnOnce(&Agent, &str) -> Result<Response<Body>, ureq::Error>,
    ) -> Result<Body> {
        let (url, response) = self.fetch_response(path, timeout, send)?;
        match response.status() {
            StatusCode::OK => Ok(response.into_body()),
            status_code => Err(read_error(&url, status_code, response.into_body())),
        }
    }

    /// Returns the URL, and the response of any status.
    fn fetch_response(
        &self,
        path: &str,
        timeout: Option<Duration>,
        send: impl FnOnce(&Agent, &str) -> Result<Response<Body>, ureq::Error>,
    ) -> Result<(String, Response<Body>)> {
        let scheme = if self.api.contains("://") { "" } else { "http://" };
        let url = format!("{scheme}{}{path}", self.api.trim_end_matches('/'));
        // The request goes only to the address that the operator named: no proxy and no redirect.
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_global(timeout)
            .timeout_connect(Some(self.get_timeout()))
            .timeout_recv_response(Some(self.get_timeout()))
            .build();
        let agent = match timeout {
            Some(_) => Agent::with_parts(config, DefaultConnector::default(), FallbackResolver::default()),
            None => Agent::with_parts(
                config,
                KeepaliveConnector { timeout: self.get_timeout() },
                FallbackResolver::default(),
            ),
        };
        let response = send(&agent, &url)
            .with_context(|| format!("no response from a node's API at {} (see --api)", self.api))?;
        Ok((url, response))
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
