//! Runs one scenario on several machines.
//!
//! The runners never communicate. Each derives every node's plan from the scenario and the host list, and the
//! live blocks from the start time, and then runs and checks its own nodes. Faults come from outside.

mod checkpoint;
mod host_report;
mod loss;
mod merge;
mod placement;
mod preparation;
mod session;
mod transfer;
mod workload;

use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use cistern_scenario::shared::SharedDirectory;
use cistern_scenario::spec::Scenario;
pub use host_report::HostReport;
pub use loss::select_lost_hosts;
pub use merge::{MeasuredRates, MergedReport, merge_reports};
pub use placement::HostList;
pub use transfer::{TransferOptions, measure_transfer};

use self::checkpoint::Checkpoint;
use self::preparation::PreparedHost;
use self::session::HostSession;
use super::network::Network;
use super::node::Node;
use super::{RunOptions, StopFlag, pin_thread};

/// One machine's part in a run.
#[derive(Clone, Debug)]
pub struct HostOptions {
    /// All machines of the run.
    pub hosts: HostList,
    /// This machine's index in `hosts`.
    pub host_index: usize,
    /// Holds the body hashes of history, and is written if it is missing. Default: in the work directory.
    pub hash_cache_path: Option<PathBuf>,
}

/// Fills the directories of this machine's nodes, unless an earlier call has.
pub fn prepare_host(
    scenario: &Scenario,
    host: &HostOptions,
    work_directory: &Path,
    interrupt: &StopFlag,
) -> Result<()> {
    PreparedHost::prepare(scenario, host, &path::absolute(work_directory)?, interrupt).map(drop)
}

/// Runs and checks this machine's nodes, until the scenario's time is over or `options.interrupt` is set.
///
/// The run's clock and the live blocks start at `start_unix_s`. A later call with the same arguments resumes the
/// nodes from their directories.
pub fn run_host(
    scenario: &Scenario,
    options: &RunOptions,
    host: &HostOptions,
    start_unix_s: u64,
) -> Result<HostReport> {
    let directory = options.work_directory.as_ref().context("a run on several machines needs --work-dir")?;
    let directory = path::absolute(directory)?;
    let prepared = PreparedHost::prepare(scenario, host, &directory, &options.interrupt)?;
    let checkpoint = Checkpoint::load(&directory, start_unix_s)?;

    pin_thread(&prepared.shared_cores)?;
    let network = Network {
        durability: None,
        start_time: Default::default(),
        chain: Arc::new(prepared.chain),
        nodes: prepared.local_plans.into_iter().map(Node::new).collect(),
        remote_plans: prepared.remote_plans,
        uses_host_addresses: true,
        violations: Arc::default(),
        genesis_path: prepared.genesis_path,
        testnet_binary: options.testnet_binary.clone(),
        node_binary: options.node_binary.clone(),
    };
    let shared_directory = SharedDirectory(directory);
    let mut session = HostSession::new(scenario, options, host, &network, &shared_directory, checkpoint);
    Ok(HostReport { setup_s: prepared.setup_s, ..session.run_nodes(&prepared.digests)? })
}
