//! `cistern node`.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use cistern_node::internal::{
    has_hidden_blocks, has_pending_copy, record_detached_directory, run_pending_copies,
};
use cistern_node::{NodeConfig, NodeError, NodeHandle, NodeHooks, Role};
use cistern_protocol::JoinPlan;
use cistern_store::{Store, StoreError};

use crate::UsageError;
use crate::options::{NodeOptions, get_default_listen_address};
use crate::progress::{format_plan, format_time_left};
use crate::runner::{EPHEMERAL_API_ADDRESS, NodeRunner, wait_until};
use crate::signals::is_stop_requested;
use crate::units::format_height;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A node that stays not ready logs the reason this long after its start, and then at `REASON_LOG_INTERVAL`.
const FIRST_REASON_DELAY: Duration = Duration::from_secs(5);
const REASON_LOG_INTERVAL: Duration = Duration::from_secs(60);
/// The time between the attempts to copy hidden blocks while no node can run.
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const DRY_RUN_TIMEOUT: Duration = Duration::from_secs(30);
const DRY_RUN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Prints the plan of the join, and fails if the slice cannot fit.
fn print_plan(options: &NodeOptions, hooks: NodeHooks) -> Result<()> {
    ensure!(
        options.role != Some(Role::Reader),
        UsageError("--role reader has no join for --dry-run to plan".into())
    );
    let mut config = NodeConfig { is_dry_run: true, ..options.create_node_config()? };
    config.is_full_rebuild |= config.output.take().is_some();
    let runner = NodeRunner {
        config,
        hooks,
        api_address: Some(EPHEMERAL_API_ADDRESS),
        api_config: options.create_api_config(),
    };
    let plan = runner.run_until(wait_for_plan)?.context("a signal stopped the node before it had a plan")?;
    super::write_output(format!("{}\n", format_plan(&plan)).as_bytes())?;
    plan.check_disk_space().map_err(Error::msg)
}

async fn wait_for_plan(node: NodeHandle) -> Result<JoinPlan> {
    let mut connected_at = Instant::now();
    loop {
        let status = node.get_status().await?.protocol;
        if let Some(plan) = status.join_plan {
            return Ok(plan);
        }
        if status.header_height.is_some() && status.peering.connected_peer_count > 0 {
            connected_at = Instant::now();
        }
        ensure!(
            connected_at.elapsed() < DRY_RUN_TIMEOUT,
            "no peer supplied headers within {DRY_RUN_TIMEOUT:?}: {}",
            super::status::explain_not_ready(&status)
        );
        tokio::time::sleep(DRY_RUN_POLL_INTERVAL).await;
    }
}

pub(crate) fn run_node(mut options: NodeOptions, hooks: NodeHooks) -> Result<()> {
    if options.dry_run == Some(true) {
        return print_plan(&options, hooks);
    }
    options.listen.get_or_insert_with(get_default_listen_address);
    let config = NodeConfig {
        manifest_signers: options.load_manifest_signers()?,
        maps_port: options.port_mapping.unwrap_or(true),
        ..options.create_node_config()?
    };
    let runner =
        NodeRunner { config, hooks, api_address: options.api, api_config: options.create_api_config() };
    let NodeConfig { data_directory, genesis, output, .. } = &runner.config;
    let rpc_listener = options.create_rpc_listener()?;
    let run_tasks = async |node: NodeHandle| match &rpc_listener {
        Some(listener) => {
            tokio::try_join!(listener.serve_node(node.clone()), log_health(node)).map(|(never, _)| never)
        }
        None => log_health(node).await,
    };
    while let Err(error) = runner.clone().run_until(run_tasks) {
        let durable_header_count = match error.downcast_ref() {
            Some(&NodeError::Store(StoreError::DirectoryDetached { durable_header_count, .. })) => {
                durable_header_count
            }
            Some(NodeError::Store(_)) if has_pending_copy(data_directory) => {
                tracing::warn!("{error}");
                if !wait_for_pending_copies(&runner.config)? || is_stop_requested() {
                    break;
                }
                continue;
            }
            _ => return Err(error),
        };
        if output.is_none() && !is_stop_requested() {
            tracing::warn!("{error}; the node reopens it once it is available");
            let is_available =
                if has_pending_copy(data_directory) && !Store::is_data_directory(data_directory) {
                    wait_for_pending_copies(&runner.config)?
                } else {
                    runner.wait_for_directory()?
                };
            if !is_available {
                break;
            }
        }
        // The node has tried to copy any hidden blocks. After a failure of the device, only their count is known.
        let result = record_detached_directory(data_directory, genesis, durable_header_count);
        if !has_pending_copy(data_directory) {
            result?;
        } else if output.is_some() && !wait_for_pending_copies(&runner.config)? {
            break;
        }
        // A reopened node would repeat blocks within one output stream.
        if output.is_some() {
            return Err(error);
        }
        if is_stop_requested() {
            break;
        }
    }
    ensure!(
        !has_hidden_blocks(data_directory),
        "confirmed blocks stay hidden under the mount at {}, because it cannot take them",
        data_directory.display()
    );
    Ok(())
}

/// Repeats the copy of hidden blocks, which an exit would lose, until it ends or a restarted node can continue it.
/// Returns `false` if SIGINT or SIGTERM came first.
fn wait_for_pending_copies(config: &NodeConfig) -> Result<bool> {
    let NodeConfig { data_directory, genesis, output, .. } = config;
    tracing::warn!(
        "a mount hides confirmed blocks, and only this process can copy them; \
         it waits until {} is writable and has space for them",
        data_directory.display()
    );
    let (mut result, mut is_first_call, mut was_hidden) = (Ok(()), true, true);
    let mut retry_copies = || {
        result = run_pending_copies(data_directory, genesis);
        let can_restart = output.is_none() && result.is_ok() && Store::is_data_directory(data_directory);
        let is_done = can_restart || !has_pending_copy(data_directory);
        let is_hidden = has_hidden_blocks(data_directory);
        if was_hidden && !is_hidden && !is_done {
            tracing::warn!(
                "the volume of {} was unmounted; the node waits for the next mount, which would hide its confirmed \
                 blocks after an exit; restart it if no mount follows",
                data_directory.display()
            );
        }
        was_hidden = is_hidden;
        is_done
    };
    // The delay before the first attempt keeps a start that fails from being repeated in a busy loop.
    let is_done = wait_until(COPY_RETRY_INTERVAL, || !std::mem::take(&mut is_first_call) && retry_copies())?;
    if !is_done {
        retry_copies();
    }
    result?;
    Ok(is_done)
}

/// Logs each change of readiness and of the tail alarm, so that the log alone tells whether the node works.
async fn log_health(node: NodeHandle) -> Result<Infallible> {
    let (mut was_ready, mut tail_alarm) = (false, None);
    let (mut logged_reason, mut has_logged_time_left) = (String::new(), false);
    let mut next_reason_time = Instant::now() + FIRST_REASON_DELAY;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        // Once the node is stopping, its own result ends the process.
        let Ok(status) = node.get_status().await else { return std::future::pending().await };
        let status = status.protocol;
        let delivered_height = format_height(status.delivered_height);
        // Each plan is logged at once, and again when it first has a time left.
        if let Some(plan) = status.join_plan.as_ref().filter(|plan| plan.download_bytes > 0)
            && (plan.reason != logged_reason || plan.time_left_s.is_some() && !has_logged_time_left)
        {
            (logged_reason, has_logged_time_left) = (plan.reason.clone(), plan.time_left_s.is_some());
            tracing::info!("plan: {}", format_plan(plan));
        }
        if status.ready && !was_ready {
            tracing::info!(%delivered_height, "ready");
        } else if !status.ready && (was_ready || Instant::now() >= next_reason_time) {
            next_reason_time = Instant::now() + REASON_LOG_INTERVAL;
            let time_left = status.join_plan.as_ref().and_then(|plan| plan.time_left_s).map(format_time_left);
            tracing::info!(%delivered_height, time_left, "not ready: {}", super::status::explain_not_ready(&status));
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
