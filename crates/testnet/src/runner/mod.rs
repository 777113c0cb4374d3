//! Runs a scenario on real processes, sockets and disks.
//!
//! A run generates the ledger, fills the stored nodes' directories, starts those nodes and lets them connect.
//! Its clock then starts, and with it the joiners and the events. At the end all nodes are killed and their
//! directories are checked.

mod address;
mod api;
mod archive;
mod bundles;
mod cores;
mod display;
mod holdings;
pub mod hosts;
mod network;
mod node;
mod outcome;
mod plan;
mod process;
mod producer;
mod reads;
mod sampler;
mod session;
mod setup;
mod stop;
mod timeline;
mod validators;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use std::{fs, path};

use anyhow::{Context, Result, ensure};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::checks::{DurabilityMonitor, ViolationLog};
use cistern_scenario::limit::FinishedRun;
use cistern_scenario::plan::NODES_DIRECTORY_NAME;
use cistern_scenario::report::{ChurnReport, Report, measure_groups};
use cistern_scenario::shared::{LinkFaults, RunProgress, SharedDirectory};
use cistern_scenario::spec::Scenario;
pub(crate) use cores::pin_thread;
use rayon::iter::{ParallelBridge, ParallelIterator};
pub use stop::StopFlag;

use self::address::AddressRange;
use self::cores::CoreAllocator;
use self::network::Network;
use self::node::Node;
use self::session::{Session, SessionSummary};
use crate::link_log_file::LinkLogFile;

/// When a run ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunMode {
    /// As its scenario states. An interrupt is an error.
    ToEnd,
    /// At an interrupt. The genesis path and seed addresses are printed once the network is up.
    UntilInterrupted,
}

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// When the run ends.
    pub mode: RunMode,
    /// A new or empty directory that is kept; `None` for a temporary one.
    pub work_directory: Option<PathBuf>,
    /// The `cistern-testnet` executable, which every node process starts as.
    pub testnet_binary: PathBuf,
    /// The `cistern` executable for nodes that need no hooks; `None` runs the linked code.
    pub node_binary: Option<PathBuf>,
    /// Set by another thread or by a signal to end the run.
    pub interrupt: StopFlag,
}

/// Runs and checks `scenario`. No node process exists when this returns, or after the calling thread has ended.
///
/// If a group sets `cores`, the calling thread stays restricted to the other cores.
pub fn run_scenario(scenario: &Scenario, options: &RunOptions) -> Result<Report> {
    match &options.work_directory {
        Some(directory) => {
            fs::create_dir_all(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            ensure!(
                directory.read_dir()?.next().is_none(),
                "--work-dir {} is not empty",
                directory.display()
            );
            run_in_directory(scenario, options, &path::absolute(directory)?)
        }
        None => {
            let directory = tempfile::Builder::new().prefix("cistern-testnet-").tempdir()?;
            let result = run_in_directory(scenario, options, directory.path());
            remove_node_directories(directory.path());
            result
        }
    }
}

/// Frees gigabytes of page cache on all cores. The drop of the temporary directory removes whatever remains.
fn remove_node_directories(directory: &Path) {
    let entries = directory.join(NODES_DIRECTORY_NAME).read_dir().into_iter().flatten().flatten();
    entries.par_bridge().for_each(|entry| drop(fs::remove_dir_all(entry.path())));
}

fn run_in_directory(scenario: &Scenario, options: &RunOptions, directory: &Path) -> Result<Report> {
    let start_time = Instant::now();
    let chain = TrueChain::generate(scenario.seed, &scenario.ledger)?;
    let genesis_path = setup::write_genesis_and_keys(&chain, directory)?;
    let shared_directory = SharedDirectory(directory.to_owned());
    shared_directory.write(&RunProgress::default())?;
    shared_directory.write(&LinkFaults::default())?;

    let addresses = AddressRange::reserve()?;
    let mut cores = CoreAllocator::new(addresses.get_run_index())?;
    let plans = plan::plan_nodes(scenario, &chain, &addresses, &mut cores, directory, &shared_directory)?;
    archive::write_archives(&chain, &plans, &options.interrupt)?;
    let digests = setup::store_history(&chain, &plans, &[], &options.interrupt)?;
    let setup_s = start_time.elapsed().as_secs_f64();

    pin_thread(cores.get_shared_cores())?;
    let network = Network {
        chain: Arc::new(chain),
        durability: Some(DurabilityMonitor::new(&scenario.ledger, &plans).into()),
        nodes: plans.into_iter().map(Node::new).collect(),
        remote_plans: Vec::new(),
        uses_host_addresses: false,
        violations: Arc::default(),
        start_time: OnceLock::new(),
        genesis_path,
        testnet_binary: options.testnet_binary.clone(),
        node_binary: options.node_binary.clone(),
    };
    let session = Session { scenario, options, network: &network, shared_directory: &shared_directory };
    session.publish_coding_state()?;
    let summary = session.run_phases()?;
    let check_start_time = Instant::now();
    let nodes = outcome::finish_network(&network, &digests, scenario.timeout_s)?;
    let check_s = check_start_time.elapsed().as_secs_f64();
    let (plans, link_log) =
        (&Vec::from_iter(network.list_plans()), &LinkLogFile::open(&shared_directory)?.read_log()?);
    let run = FinishedRun { chain: &network.chain, plans, nodes: &nodes, link_log, run_s: summary.run_s };
    let mut report = build_report(scenario, run, &network.violations, setup_s, summary, check_s);
    if options.mode == RunMode::UntilInterrupted {
        // A joiner has not failed if the interrupt precedes its timeout.
        for plan in network.list_plans() {
            if plan.start_s.is_some_and(|start_s| report.run_s < start_s + scenario.timeout_s) {
                report.never_ready.remove(&plan.name);
            }
        }
    }
    Ok(report)
}

fn build_report(
    scenario: &Scenario,
    run: FinishedRun,
    violations: &ViolationLog,
    setup_s: f64,
    summary: SessionSummary,
    check_s: f64,
) -> Report {
    let FinishedRun { chain, nodes, .. } = run;
    let never_ready = nodes.iter().filter(|node| node.has_missed_readiness()).map(|node| {
        (node.plan.name.clone(), node.not_ready_reason.clone().unwrap_or("no reason sampled".into()))
    });
    Report {
        violations: violations.get_violations(),
        never_ready: never_ready.collect(),
        host_cpu_fraction: summary.host_cpu_fraction,
        seed: scenario.seed,
        node_count: scenario.groups.iter().map(|group| group.count).sum(),
        liar_count: scenario.groups.iter().filter(|group| !group.is_honest()).map(|group| group.count).sum(),
        history_bytes: chain.get_body_bytes(0..chain.get_history_block_count()),
        live_block_count: chain.get_block_count() - chain.get_initial_block_count(),
        pending_event_count: summary.pending_event_count,
        checked_droplet_count: nodes.iter().map(|node| node.checked_droplet_count).sum(),
        setup_s,
        connect_s: summary.connect_s,
        run_s: summary.run_s,
        check_s,
        reads: summary.reads,
        churn: ChurnReport::compute(scenario, nodes, summary.run_s),
        groups: measure_groups(scenario, run),
    }
}
