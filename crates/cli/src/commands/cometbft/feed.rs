//! `cistern cometbft feed`. It keeps no state: the node's `next_height` says where to continue.

use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow};
use cistern_cometbft::{Backoff, Converter, RpcClient, SourceError};
use cistern_node::NodeStatus;
use serde::Deserialize;
use ureq::http::StatusCode;

use super::{BATCH_BYTES, RETRY_TIMEOUT, SourceOptions};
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

#[derive(Default, Deserialize)]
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
    /// When the node last said where it stands. `None` if its status must be read.
    updated_at: Option<Instant>,
    /// Whether the last POST got 409, so that `next_height` may follow headers that are only staged below a pin.
    is_staging: bool,
    /// Whether the last POST has made `--until-height` durable, and the node needs no earlier block.
    is_confirmed: bool,
    batch_limit: BatchLimit,
}

/// Keeps batches below the node's `--api-request-limit`, which only a 413 reveals.
struct BatchLimit {
    max_block_count: u64,
    refused_bytes: usize,
}

impl BatchLimit {
    /// Returns whether a smaller batch exists.
    fn record_refusal(&mut self, block_count: u64, byte_count: usize) -> bool {
        (self.max_block_count, self.refused_bytes) = (block_count / 2, byte_count);
        block_count > 1
    }

    fn record_success(&mut self, block_count: u64, byte_count: usize) {
        if byte_count <= self.refused_bytes / 4 {
            self.max_block_count = self.max_block_count.max(2 * block_count);
        }
    }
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
        updated_at: None,
        is_staging: false,
        is_confirmed: false,
        batch_limit: BatchLimit { max_block_count: u64::MAX, refused_bytes: 0 },
    };
    let (mut backoff, mut logged_at) = (Backoff::default(), Instant::now());
    while !feed.is_confirmed {
        match feed.post_batch() {
            Ok(()) => backoff = Backoff::default(),
            Err(Failure::Fatal(error)) => return Err(error),
            Err(Failure::Transient(error)) => _ = backoff.wait_after_failure(&format!("{error:#}")),
        }
        if feed.updated_at.is_some() && logged_at.elapsed() >= LOG_INTERVAL {
            logged_at = Instant::now();
            let cause = if feed.is_staging {
                "; below its pin, it stores no block until the headers reach that"
            } else {
                ""
            };
            tracing::info!("the node needs height {} next{cause}", feed.next_height);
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

    fn load_node_position(&mut self) -> Result<(), Failure> {
        let NodeStatus { first_height, protocol: status, .. } = self.fetch_status()?;
        if first_height == 0 || self.end_height <= first_height {
            return Err(Failure::Fatal(anyhow!(
                "the node's chain starts at height {first_height}; expected a CometBFT chain that reaches --until-height"
            )));
        }
        // A node behind its pin reports no height. The reply to its anchor's block says which one it needs.
        let height = status.held_height.or(status.anchor_height.filter(|_| status.header_height.is_none()));
        self.next_height = height.map_or(first_height, |height| height + 1).max(self.lowest_height);
        (self.first_height, self.is_staging) = (first_height, false);
        Ok(())
    }

    /// Posts the next blocks, or else waits for one.
    fn post_batch(&mut self) -> Result<(), Failure> {
        let source_end_height = self.source.fetch_latest_height()? + 1;
        if self.updated_at.is_none() {
            self.load_node_position()?;
        }
        // Staged blocks are stored only once later ones have linked them to the pin.
        let needs_link = self.is_staging && self.next_height >= self.end_height;
        let goal_height = if needs_link { u64::MAX } else { self.end_height };
        let end_height = goal_height.min(source_end_height);
        let is_recent = self.updated_at.is_some_and(|time| time.elapsed() < RECHECK_INTERVAL);
        // Only the reply to a POST says that blocks are durable, so the last one is repeated if the node has them all. It is
        // never an earlier one, as a stale source would suggest: the node would then ask for all pruned blocks after it.
        let start_height = match self.next_height {
            height if height < end_height => height,
            height if height >= goal_height => goal_height - 1,
            height if !is_recent && height > self.first_height => height - 1,
            height => height,
        };
        if start_height >= end_height {
            // While the source is behind the node, only the status can show a loss.
            self.updated_at = self.updated_at.map_or(Some(Instant::now()), |time| is_recent.then_some(time));
            std::thread::sleep(POLL_INTERVAL);
            return Ok(());
        }
        let end_height = end_height.min(start_height.saturating_add(self.batch_limit.max_block_count));
        let (converter, records) = match self.convert_blocks(start_height, end_height) {
            Ok(batch) => batch,
            Err(error) => return self.handle_source_error(error),
        };
        let batch_end = converter.get_next_height();
        self.post_records(start_height, converter, &records)?;
        // After a repair, the node asks for every later block that it has pruned. If it has lost one, it names that again.
        if !self.is_staging && self.next_height == batch_end && batch_end < goal_height.min(source_end_height)
        {
            let held_height = self.fetch_status()?.protocol.held_height;
            self.next_height = held_height.map_or(batch_end, |height| batch_end.max(height + 1));
        }
        Ok(())
    }

    /// Returns a batch of records from `start_height` on, and the converter after it.
    fn convert_blocks(
        &mut self,
        start_height: u64,
        end_height: u64,
    ) -> Result<(Converter, Vec<u8>), SourceError> {
        let source = self.source.with_retry_timeout(RETRY_TIMEOUT);
        let converter = self.converter.take().filter(|converter| converter.get_next_height() == start_height);
        let mut converter = match converter.or_else(|| self.resume_converter(start_height)) {
            Some(converter) => converter,
            // The node's headers are missing, damaged, or only staged below a pin.
            None => Converter::start(&source, self.first_height, start_height)?,
        };
        let mut records = Vec::new();
        converter.write_records(&source, end_height, (BATCH_BYTES, true), &mut records)?;
        Ok((converter, records))
    }

    fn post_records(
        &mut self,
        start_height: u64,
        converter: Converter,
        records: &[u8],
    ) -> Result<(), Failure> {
        let (heights, updated_at) = (start_height..converter.get_next_height(), self.updated_at.take());
        let (status_code, reply): (_, PostReply) = self.node.post_bytes("/v1/blocks", records)?;
        let error = anyhow!("the node refused heights {heights:?}: {}", reply.error.unwrap_or_default());
        let block_count = heights.end - heights.start;
        self.next_height = match (status_code, reply.next_height) {
            (StatusCode::OK | StatusCode::CONFLICT, Some(height)) if height >= self.lowest_height => height,
            (StatusCode::OK, Some(_)) => heights.end,
            (StatusCode::PAYLOAD_TOO_LARGE, _)
                if self.batch_limit.record_refusal(block_count, records.len()) =>
            {
                self.updated_at = updated_at;
                return Ok(());
            }
            (StatusCode::BAD_REQUEST | StatusCode::FORBIDDEN | StatusCode::PAYLOAD_TOO_LARGE, _) => {
                return Err(Failure::Fatal(error));
            }
            _ => return Err(Failure::Transient(error)),
        };
        self.batch_limit.record_success(block_count, records.len());
        self.is_staging = status_code == StatusCode::CONFLICT;
        self.is_confirmed = !self.is_staging
            && heights.contains(&(self.end_height - 1))
            && self.next_height >= self.end_height;
        (self.converter, self.updated_at) = (Some(converter), Some(Instant::now()));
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
