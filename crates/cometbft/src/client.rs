//! A client for the RPC of a CometBFT node.

use std::time::Duration;

use serde::Deserialize;
use serde::de::Error as _;
use serde_json::Value;
use ureq::Agent;
use ureq::unversioned::transport::DefaultConnector;

use crate::backoff::Backoff;
use crate::convert::{Source, SourceError};
use crate::json::{decode_block, decode_validator, decode_value};
use crate::proto::{Block, BlockId, Commit, Header};
use crate::resolver::FallbackResolver;
use crate::validators::{Validator, ValidatorSet};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// CometBFT's largest block has 100 MiB, and grows by a third in base64.
const MAX_RESPONSE_BYTES: u64 = 256 << 20;
/// The largest page that CometBFT returns.
const PAGE_VALIDATOR_COUNT: usize = 100;
/// CometBFT's `MaxVotesCount`.
const MAX_VALIDATOR_COUNT: usize = 10_000;

#[derive(Deserialize)]
struct Response {
    result: Option<Value>,
    error: Option<Value>,
}

/// Sends requests only to the address that it is given: through no proxy, and after no redirect.
#[derive(Clone, Debug)]
pub struct RpcClient {
    url: String,
    agent: Agent,
    retry_timeout: Duration,
}

/// Parses a number that the RPC writes as a string.
pub(crate) fn parse_number<T: std::str::FromStr>(value: &Value, pointer: &str) -> serde_json::Result<T> {
    let number = value.pointer(pointer).and_then(|text| text.as_str()?.parse().ok());
    number.ok_or_else(|| serde_json::Error::custom(format!("{pointer} is not a number")))
}

fn take_field(value: &mut Value, pointer: &str) -> Value {
    value.pointer_mut(pointer).map(Value::take).unwrap_or_default()
}

impl RpcClient {
    /// `address` is `HOST:PORT`, or an `http://` or `tcp://` URL.
    pub fn new(address: &str) -> Result<Self, SourceError> {
        let url = match address.split_once("://") {
            None => format!("http://{address}"),
            Some(("http" | "tcp", suffix)) => format!("http://{suffix}"),
            Some((scheme, _)) => {
                return Err(SourceError::Unsupported(format!(
                    "the RPC's URL has the scheme {scheme}; expected http"
                )));
            }
        };
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .max_idle_connections_per_host(8)
            .timeout_global(Some(REQUEST_TIMEOUT));
        Ok(Self {
            url: url.trim_end_matches('/').to_owned(),
            agent: Agent::with_parts(
                config.build(),
                DefaultConnector::default(),
                FallbackResolver::default(),
            ),
            retry_timeout: Duration::ZERO,
        })
    }

    /// Returns a client that repeats each [unavailable](SourceError::Unavailable) request until it has failed for
    /// `retry_timeout`, so that one failure does not discard the results of the others.
    pub fn with_retry_timeout(&self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self.clone() }
    }

    /// Returns the height of the node's newest block.
    pub fn fetch_latest_height(&self) -> Result<u64, SourceError> {
        self.call("/status", |status| parse_number(&status, "/sync_info/latest_block_height"))
    }

    /// Returns the validators of `height` from all pages, each with its proposer priority.
    pub(crate) fn fetch_priorities(&self, height: u64) -> Result<Vec<(Validator, i64)>, SourceError> {
        let mut validators = Vec::new();
        for page in 1.. {
            let path = format!("/validators?height={height}&page={page}&per_page={PAGE_VALIDATOR_COUNT}");
            let is_complete = self.call(&path, |result| {
                let total: usize = parse_number(&result, "/total")?;
                let entries = result["validators"]
                    .as_array()
                    .filter(|entries| !entries.is_empty() && total <= MAX_VALIDATOR_COUNT);
                for entry in entries
                    .ok_or_else(|| serde_json::Error::custom("the page is empty, or total is too large"))?
                {
                    validators.push(decode_validator(entry)?);
                }
                Ok(validators.len() >= total)
            })?;
            if is_complete {
                break;
            }
        }
        Ok(validators)
    }

    /// Requests `path`, and parses the `result` of the response.
    pub(crate) fn call<T>(
        &self,
        path: &str,
        parse: impl FnOnce(Value) -> serde_json::Result<T>,
    ) -> Result<T, SourceError> {
        let (url, mut backoff) = (format!("{}{path}", self.url), Backoff::default());
        let result = loop {
            match self.fetch_result(&url) {
                Err(SourceError::Unavailable(cause))
                    if !self.retry_timeout.is_zero()
                        && backoff.wait_after_failure(&cause) < self.retry_timeout => {}
                result => break result?,
            }
        };
        parse(result).map_err(|error| {
            SourceError::Unsupported(format!(
                "{url}: unexpected result: {}",
                error.to_string().escape_debug()
            ))
        })
    }

    fn fetch_result(&self, url: &str) -> Result<Value, SourceError> {
        let fail = |cause: String| SourceError::Unavailable(format!("{url}: {cause}"));
        let mut response = self.agent.get(url).call().map_err(|error| fail(error.to_string()))?;
        let bytes = response.body_mut().with_config().limit(MAX_RESPONSE_BYTES).read_to_vec();
        match serde_json::from_slice(&bytes.map_err(|error| fail(error.to_string()))?) {
            Ok(Response { result: Some(result), .. }) => Ok(result),
            Ok(Response { error: Some(error), .. }) => {
                Err(parse_pruning_error(&error).unwrap_or_else(|| fail(error.to_string())))
            }
            _ => Err(fail(format!("the response has status {}, and is not JSON-RPC", response.status()))),
        }
    }
}

fn parse_pruning_error(error: &Value) -> Option<SourceError> {
    let (height, lowest_height) = error["data"]
        .as_str()?
        .strip_prefix("height ")?
        .split_once(" is not available, lowest height is ")?;
    Some(SourceError::Pruned { height: height.parse().ok()?, lowest_height: lowest_height.parse().ok()? })
}

impl Source for RpcClient {
    fn fetch_block(&self, height: u64) -> Result<(BlockId, Block), SourceError> {
        self.call(&format!("/block?height={height}"), |mut result| {
            Ok((
                decode_value(take_field(&mut result, "/block_id"))?,
                decode_block(take_field(&mut result, "/block"))?,
            ))
        })
    }

    fn fetch_commit(&self, height: u64) -> Result<(Header, Commit), SourceError> {
        self.call(&format!("/commit?height={height}"), |mut result| {
            let header = decode_value(take_field(&mut result, "/signed_header/header"))?;
            Ok((header, decode_value(take_field(&mut result, "/signed_header/commit"))?))
        })
    }

    fn fetch_validators(&self, height: u64) -> Result<ValidatorSet, SourceError> {
        ValidatorSet::new(self.fetch_priorities(height)?.into_iter().map(|entry| entry.0).collect())
            .ok_or_else(|| {
                SourceError::Unsupported(format!("the validators of height {height} are not a valid set"))
            })
    }
}
