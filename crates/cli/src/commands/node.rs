//! `cistern node`.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;
use cistern_node::internal::restore_hidden_blocks;
use cistern_node::{NodeConfig, NodeError, NodeHandle, NodeHooks};
use cistern_store::StoreError;

use crate::options::{DEFAULT_LISTEN_ADDRESS, NodeOptions};
use crate::runner::NodeRunner;
use crate::signals::is_stop_requested;
use crate::units::format_height;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A node that stays not ready logs the reason this long after its start, and then at `REASON_LOG_INTERVAL`.
const FIRST_REASON_DELAY: Duration = Duration::from_secs(5);
const REASON_LOG_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) fn run_node(mut options: NodeOptions, hooks: NodeHooks) -> Result<()> {
    options.listen.get_or_insert(DEFAULT_LISTEN_ADDRESS);
    let config = options.create_node_config()?;
    let runner =
        NodeRunner { config, hooks, api_address: options.api, api_config: options.create_api_config() };
    while let Err(error) = runner.clone().run_until(log_health) {
        let Some(&NodeError::Store(StoreError::DirectoryDetached { durable_header_count, .. })) =
            error.downcast_ref()
        else {
            return Err(error);
        };
        let NodeConfig { data_directory, genesis, output, .. } = &runner.config;
        if output.is_none() && !is_stop_requested() {
            tracing::warn!("{error}; the node reopens it once it is available");
            if !runner.wait_for_directory()? {
                break;
            }
        }
        // The node has copied any hidden blocks. After a failure of the device, only their count is known.
        restore_hidden_blocks(data_directory, genesis, durable_header_count, None)?;
        // A reopened node would repeat blocks within one output stream.
        if output.is_some() {
            return Err(error);
        }
        if is_stop_requested() {
            break;
        }
    }
    Ok(())
}

/// Logs each change of readiness and of the tail alarm, so that the log alone tells whether the node works.
async fn log_health(node: NodeHandle) -> Result<Infallible> {
    let (mut was_ready, mut tail_alarm) = (false, None);
    let mut next_reason_time = Instant::now() + FIRST_REASON_DELAY;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        // Once the node is stopping, its own result ends the process.
        let Ok(status) = node.get_status().await else { return std::future::pending().await };
        let status = status.protocol;
        let delivered_height = format_height(status.delivered_height);
        if status.ready && !was_ready {
            tracing::info!(%delivered_height, "ready");
        } else if !status.ready && (was_ready || Instant::now() >= next_reason_time) {
            next_reason_time = Instant::now() + REASON_LOG_INTERVAL;
            tracing::info!(%delivered_height, "not ready: {}", super::status::explain_not_ready(&status));
        }
        if status.tail_alarm != tail_alarm {
            match &status.tail_alarm {
                Some(alarm) => tracing::warn!("tail alarm: {alarm}"),
                None => tracing::info!("the tail alarm has ended"),
            }
        }
        (was_ready, tail_alarm) = (status.ready, status.tail_alarm);
    }
}
