//! `cistern get`, from a running node or from the network.

use std::io::{self, Cursor, Read, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cistern_node::{NodeConfig, NodeHandle, NodeHooks, Role, StreamError};
use cistern_protocol::Status;
use futures_util::TryStreamExt;

use super::status::explain_not_ready;
use super::write_output;
use crate::Unavailable;
use crate::client::ClientOptions;
use crate::header_directory::HeaderDirectory;
use crate::options::NetworkSelection;
use crate::paths::create_path_parser;
use crate::runner::NodeRunner;
use crate::units::format_bytes;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("network").args(["config", "genesis", "peers"]).multiple(true).conflicts_with("api"))]
pub(crate) struct GetOptions {
    /// The block's height
    height: u64,

    /// Write the record as a proof, which `cistern verify-proof` checks
    #[arg(long)]
    proof: bool,

    #[command(flatten)]
    client: ClientOptions,

    #[command(flatten, next_help_heading = "Without a node")]
    network: NetworkSelection,

    /// Keep the headers here, so that the next call syncs only newer ones [default: a temporary directory]
    #[arg(long, value_name = "DIRECTORY", value_parser = create_path_parser(), requires = "network")]
    data_dir: Option<PathBuf>,
}

pub(crate) fn get_block(options: GetOptions, hooks: NodeHooks) -> Result<()> {
    let GetOptions { height, proof, client, network, data_dir } = options;
    if network.is_empty() {
        return match proof {
            true => write_stream(client.open_response(&format!("/v1/blocks/{height}/proof"))?),
            false => write_output(&client.fetch_block(&format!("/v1/blocks/{height}"))?),
        };
    }
    let directory = HeaderDirectory::create()?;
    let config =
        network.load_options()?.create_client_config(data_dir.as_deref().unwrap_or(directory.get_path()))?;
    let height = cistern_ledger::HeightOffset::from_ledger(&*config.genesis.ledger).to_height(height)?;
    let runner = NodeRunner::new_client(NodeConfig { role: Role::Reader, ..config }, hooks);
    let timeout = client.get_timeout();
    let output = runner.run_until(async |node| {
        wait_for_header(&node, height, timeout).await?;
        let result = tokio::time::timeout(timeout, read_block(&node, height, proof)).await;
        let output = result.map_err(|_| {
            Unavailable(format!(
                "the block at height {height} has not arrived within {timeout:?} (see --timeout-s)"
            ))
        })??;
        tracing::info!("{} downloaded", format_bytes(node.get_status().await?.downloaded_bytes));
        Ok(output)
    })?;
    write_stream(output.context("a signal stopped the read")?)
}

/// A proof grows with its distance from the pin and with the handovers, so it is never in memory whole.
fn write_stream(mut reader: impl Read) -> Result<()> {
    let mut output = io::stdout().lock();
    let result = io::copy(&mut reader, &mut output).and_then(|_| output.flush());
    result.context("cannot copy the response to standard output")
}

/// Waits for the headers through `height` and through the genesis file's pin. Each new one restarts `timeout`.
async fn wait_for_header(node: &NodeHandle, height: u64, timeout: Duration) -> Result<()> {
    let pin_height = node.get_genesis().get_declarations().pin.map_or(0, |pin| pin.height);
    let (mut previous_status, mut progress_at) = (Status::default(), Instant::now());
    loop {
        let status = node.get_status().await?.protocol;
        match status.header_height {
            Some(tip_height) if tip_height >= height.max(pin_height) => return Ok(()),
            Some(tip_height) if status.ready && !status.is_checking_tips => {
                bail!(StreamError::AboveTip { height, next_height: tip_height + 1 })
            }
            _ if status.has_header_progress(&previous_status) => progress_at = Instant::now(),
            _ => {}
        }
        ensure!(
            progress_at.elapsed() < timeout,
            Unavailable(format!(
                "no peer has supplied the header of height {height} within {timeout:?} (see --timeout-s): {}",
                explain_not_ready(&status)
            ))
        );
        previous_status = status;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn read_block(node: &NodeHandle, height: u64, is_proof: bool) -> Result<Box<dyn Read>> {
    let read_record =
        async { node.open_stream(height, Some(height), false).await?.try_collect::<Vec<_>>().await };
    let pieces = read_record.await.map_err(|error| Unavailable(error.to_string()))?;
    let record = Cursor::new(pieces.concat());
    Ok(if is_proof {
        Box::new(node.open_proof_prefix(height).await?.chain(record))
    } else {
        Box::new(record)
    })
}
