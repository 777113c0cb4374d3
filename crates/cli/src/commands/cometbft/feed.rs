//! `cistern cometbft feed`. It keeps no state: the node's `next_height` says where to continue.

use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow};
use cistern_cometbft::{Converter, RpcClient, SourceError};
use cistern_node::NodeStatus;
use serde::Deserialize;
use ureq::http::StatusCode;

use super::{BATCH_BYTES, Backoff, SourceOptions};
use crate::client::ClientOptions;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// At a halted chain, the node is asked this often whether it has lost blocks.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub(crate) struct FeedOptions {
    #[command(flatten)]
    source: SourceOptions,

    #[command(flatten)]
    client: ClientOptions,

    /// Exit once the node has confirmed this height
    #[arg(long, value_name = "HEIGHT")]
    until_height: Option<u64>,
}

enum Failure {
    /// A restart of either side, or another fault that can pass.
    Transient(Error),
    Fatal(Error),
}

impl From<SourceError> for Failure {
    fn from(error: SourceError) -> Self {
        match error {
            SourceError::Unavailable(_) => Self::Transient(error.into()),
            _ => Self::Fatal(error.into()),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Transient(error)
    }
}

#[derive(Deserialize)]
struct PostReply {
    next_height: Option<u64>,
    error: Option<String>,
}

#[derive(Deserialize)]
struct HeaderReply {
    #[serde(with = "hex")]
    compact_header: Vec<u8>,
}

struct Feed<'a> {
    source: RpcClient,
    node: &'a ClientOptions,
    /// The height after `--until-height`.
    end_height: u64,
    first_height: u64,
    /// The first block that the node needs, as far as it has said.
    next_height: u64,
    /// The source has pruned the blocks below this, so the node must get those that it lacks from its peers.
    lowest_height: u64,
    converter: Option<Converter>,
    posted_at: Option<Instant>,
}

pub(super) fn feed_node(options: &FeedOptions) -> Result<()> {
    let mut feed = Feed {
        source: options.source.create_client()?,
        node: &options.client,
        end_height: options.until_height.map_or(u64::MAX, |height| height.saturating_add(1)),
        first_height: 0,
        next_height: 0,
        lowest_height: 0,
        converter: None,
        posted_at: None,
    };
    let (mut backoff, mut logged_at) = (Backoff::default(), Instant::now());
    while feed.posted_at.is_none() || feed.next_height < feed.end_height {
        match feed.post_batch() {
            Ok(()) => backoff = Backoff::default(),
            Err(Failure::Fatal(error)) => return Err(error),
            Err(Failure::Transient(error)) => {
                feed.posted_at = None;
                backoff.wait_after_failure(&format!("{error:#}"));
            }
        }
        if feed.posted_at.is_some() && logged_at.elapsed() >= LOG_INTERVAL {
            logged_at = Instant::now();
            tracing::info!("the node needs height {} next", feed.next_height);
        }
    }
    tracing::info!("the node has confirmed height {}", feed.end_height - 1);
    Ok(())
}

impl Feed<'_> {
    fn fetch_status(&self) -> Result<NodeStatus> {
        serde_json::from_slice(&self.node.fetch("/v1/status")?)
            .context("the status is not that of a Cistern node")
    }

    /// Posts the next blocks, or else waits for one.
    fn post_batch(&mut self) -> Result<(), Failure> {
        let end_height = self.end_height.min(self.source.fetch_latest_height()? + 1);
        if self.posted_at.is_none() {
            let status = self.fetch_status()?;
            self.first_height = status.first_height;
            self.next_height = status
                .protocol
                .held_height
                .map_or(0, |height| height + 1)
                .max(self.lowest_height)
                .max(self.first_height);
            if self.first_height == 0 || self.end_height <= self.first_height {
                return Err(Failure::Fatal(anyhow!(
                    "the node's chain starts at height {}; expected a CometBFT chain that reaches --until-height",
                    self.first_height
                )));
            }
        }
        let is_confirmed = self.posted_at.is_some_and(|time| time.elapsed() < RECHECK_INTERVAL);
        if end_height <= self.first_height || self.next_height >= end_height && is_confirmed {
            std::thread::sleep(POLL_INTERVAL);
            return Ok(());
        }
        // Only the reply to a POST says that blocks are durable, so the last one is repeated if the node has them all.
        let start_height = self.next_height.min(end_height - 1);
        match self.convert_blocks(start_height, end_height) {
            Ok((converter, records)) => self.post_records(start_height, converter, &records),
            Err(error) => self.handle_source_error(error),
        }
    }

    /// Returns a batch of records from `start_height` on, and the converter after it.
    fn convert_blocks(
        &mut self,
        start_height: u64,
        end_height: u64,
    ) -> Result<(Converter, Vec<u8>), SourceError> {
        let converter = self.converter.take().filter(|converter| converter.get_next_height() == start_height);
        let mut converter = match converter.or_else(|| self.resume_converter(start_height)) {
            Some(converter) => converter,
            // The node's headers are missing, damaged, or only staged below a pin.
            None => Converter::start(&self.source, self.first_height, start_height)?,
        };
        let mut records = Vec::new();
        converter.write_records(&self.source, end_height, (BATCH_BYTES, true), &mut records)?;
        Ok((converter, records))
    }

    fn post_records(
        &mut self,
        start_height: u64,
        converter: Converter,
        records: &[u8],
    ) -> Result<(), Failure> {
        let (status_code, reply): (_, PostReply) = self.node.post_bytes("/v1/blocks", records)?;
        let error = anyhow!(
            "the node refused heights {start_height}..{}: {}",
            converter.get_next_height(),
            reply.error.unwrap_or_default()
        );
        self.next_height = match (status_code, reply.next_height) {
            (StatusCode::OK | StatusCode::CONFLICT, Some(height)) if height >= self.lowest_height => height,
            (StatusCode::OK, Some(_)) => converter.get_next_height(),
            (StatusCode::BAD_REQUEST | StatusCode::FORBIDDEN | StatusCode::PAYLOAD_TOO_LARGE, _) => {
                return Err(Failure::Fatal(error));
            }
            _ => return Err(Failure::Transient(error)),
        };
        (self.converter, self.posted_at) = (Some(converter), Some(Instant::now()));
        Ok(())
    }

    /// Takes the validators from the node's headers, since the source may have pruned them.
    fn resume_converter(&self, next_height: u64) -> Option<Converter> {
        let fetch_header = |height| {
            let reply = serde_json::from_slice::<HeaderReply>(
                &self.node.fetch(&format!("/v1/headers/{height}")).ok()?,
            );
            Some(reply.ok()?.compact_header)
        };
        let heights = Converter::get_checkpoint(self.first_height, next_height)?..next_height;
        Converter::resume(
            self.first_height,
            next_height,
            &heights.map(fetch_header).collect::<Option<Vec<_>>>()?,
        )
    }

    /// Skips pruned blocks if the node has their headers, and so can take later ones.
    fn handle_source_error(&mut self, error: SourceError) -> Result<(), Failure> {
        match error {
            SourceError::Pruned { lowest_height, .. }
                if lowest_height > self.lowest_height
                    && self
                        .fetch_status()?
                        .protocol
                        .header_height
                        .is_some_and(|height| height + 1 >= lowest_height) =>
            {
                tracing::warn!("{error}; the node must get the earlier blocks from its peers");
                (self.lowest_height, self.next_height) = (lowest_height, lowest_height);
                Ok(())
            }
            error => Err(error.into()),
        }
    }
}
