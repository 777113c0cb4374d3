//! `cistern drain`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cistern_protocol::DrainStatus;

use super::write_output;
use crate::Unavailable;
use crate::client::ClientOptions;

const DRAIN_PATH: &str = "/v1/drain";
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Args)]
pub(crate) struct DrainOptions {
    /// A trusted node, as its peer HOST:PORT, that must hold all unsaved data; repeatable [default: a quorum of peers]
    #[arg(long = "successor", value_name = "ADDRESS")]
    successors: Vec<String>,

    /// End the drain, so that the node accepts blocks and counts as a holder again
    #[arg(long, conflicts_with = "successors")]
    cancel: bool,

    #[command(flatten)]
    client: ClientOptions,
}

pub(crate) fn drain_node(options: &DrainOptions) -> Result<()> {
    let client = &options.client;
    if options.cancel {
        client.send_delete(DRAIN_PATH)?;
        return write_output(b"the node is not leaving\n");
    }
    let deadline = Instant::now() + client.get_timeout();
    let mut status: DrainStatus =
        client.post_json(DRAIN_PATH, &serde_json::json!({ "successors": options.successors }))?;
    let (mut missing, successors) = (Vec::new(), status.successors.clone());
    while !status.is_drained {
        ensure!(status.is_leaving, "the drain was cancelled");
        if missing != status.missing {
            missing = status.missing;
            tracing::info!("draining: {}", missing.join("; "));
        }
        ensure!(
            Instant::now() < deadline,
            Unavailable(format!(
                "the node is not drained after {:?} (see --timeout-s): {}; it continues until `cistern drain --cancel`",
                client.get_timeout(),
                missing.join("; ")
            ))
        );
        std::thread::sleep(POLL_INTERVAL);
        status = serde_json::from_slice(&client.fetch(DRAIN_PATH)?)
            .context("the response is not the status of a drain")?;
        ensure!(
            status.successors.is_none() || status.successors == successors,
            "another call has replaced the drain by one to {}",
            describe_successors(&status)
        );
    }
    write_output(b"the node is drained, and can be retired\n")
}

fn describe_successors(status: &DrainStatus) -> String {
    let addresses = status.successors.iter().flatten().filter_map(|addresses| addresses.first());
    match Vec::from_iter(addresses.map(ToString::to_string)) {
        addresses if addresses.is_empty() => "a quorum of peers".to_owned(),
        addresses => addresses.join(", "),
    }
}
