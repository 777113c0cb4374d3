//! The phase of a run on several machines in which one machine's nodes are running.

use std::net::TcpListener;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use cistern_scenario::chain::get_unix_ms;
use cistern_scenario::report::ReadSample;
use cistern_scenario::shared::{RunProgress, SharedDirectory};
use cistern_scenario::spec::Scenario;

use super::HostOptions;
use super::checkpoint::Checkpoint;
use super::host_report::HostReport;
use super::workload::{HostShare, issue_assigned_reads, sign_assigned_manifests, submit_assigned_blocks};
use crate::checker::DropletDigests;
use crate::link_log_file::LinkLogFile;
use crate::runner::api::ApiClient;
use crate::runner::network::Network;
use crate::runner::outcome::finish_network;
use crate::runner::producer::{append_due_blocks, produce_blocks};
use crate::runner::sampler::sample_status;
use crate::runner::session::{Session, StopGuard, read_host_ticks};
use crate::runner::timeline::Timeline;
use crate::runner::{RunOptions, StopFlag};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the observations that a power loss discards.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);

/// The measurements that belong to no node.
struct HostSummary {
    /// The run's clock at the end.
    run_s: f64,
    /// The busy fraction of the machine's cores while this process ran nodes.
    host_cpu_fraction: f64,
}

/// One machine's nodes with their scenario.
pub struct HostSession<'a> {
    session: Session<'a>,
    host: &'a HostOptions,
    checkpoint: Checkpoint,
}

impl<'a> HostSession<'a> {
    /// Creates the session of a `network` whose nodes have not started, continuing from `checkpoint`.
    pub fn new(
        scenario: &'a Scenario,
        options: &'a RunOptions,
        host: &'a HostOptions,
        network: &'a Network,
        shared_directory: &'a SharedDirectory,
        checkpoint: Checkpoint,
    ) -> Self {
        checkpoint.restore_network(network);
        Self { session: Session { scenario, options, network, shared_directory }, host, checkpoint }
    }

    /// Waits for the start time, runs the nodes to the end of the run, and stops and checks them.
    pub fn run_nodes(&mut self, digests: &DropletDigests) -> Result<HostReport> {
        let Session { options, network, shared_directory, .. } = self.session;
        let start_unix_ms = self.checkpoint.start_unix_s.saturating_mul(1000);
        while get_unix_ms() < start_unix_ms {
            options.interrupt.ensure_unset()?;
            thread::sleep(TICK_INTERVAL);
        }
        // The nodes of a killed runner take a moment to exit. After the timeout, a node reports the conflict.
        let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
        for address in
            network.nodes.iter().flat_map(|node| [node.plan.profile.address, node.plan.get_api_address()])
        {
            while TcpListener::bind(address).is_err() && Instant::now() < deadline {
                thread::sleep(TICK_INTERVAL);
            }
        }
        self.save_checkpoint()?;
        // Resumed nodes hold live blocks, which the checker must know before its first sample.
        append_due_blocks(&network.chain, start_unix_ms);
        shared_directory.write(&RunProgress { start_unix_ms: Some(start_unix_ms), ..Default::default() })?;

        let producer_stop = StopFlag::default();
        thread::scope(|scope| {
            // Other machines go on, so the true chain must grow for as long as a node can receive a block.
            let _guard = StopGuard(&producer_stop);
            scope.spawn(|| produce_blocks(&network.chain, start_unix_ms, &producer_stop));
            let (summary, reads) = self.observe_nodes(start_unix_ms)?;
            self.check_nodes(digests, summary, reads)
        })
    }

    fn observe_nodes(&mut self, start_unix_ms: u64) -> Result<(HostSummary, Vec<ReadSample>)> {
        let Session { scenario, network, .. } = self.session;
        let (stop, reads_stop) = (&StopFlag::default(), &StopFlag::default());
        let observations = thread::scope(|scope| {
            let _guard = StopGuard(stop);
            if let Some(share) = HostShare::compute(network, self.host) {
                scope.spawn(move || submit_assigned_blocks(network, scenario.seed, share, stop));
                if scenario.ledger.manifests {
                    scope.spawn(move || sign_assigned_manifests(network, scenario.seed, share, stop));
                }
            }
            self.session.spawn_samplers(scope, stop);
            let reader =
                scope.spawn(move || issue_assigned_reads(network, scenario, start_unix_ms, reads_stop));
            let summary = {
                let _guard = StopGuard(reads_stop);
                self.run_timeline(start_unix_ms)?
            };
            anyhow::Ok((summary, reader.join().expect("the reader does not panic")))
        })?;
        let client = ApiClient::new();
        network.list_honest_nodes().for_each(|node| sample_status(network, &client, node));
        Ok(observations)
    }

    fn check_nodes(
        &mut self,
        digests: &DropletDigests,
        summary: HostSummary,
        reads: Vec<ReadSample>,
    ) -> Result<HostReport> {
        let Session { scenario, network, .. } = self.session;
        let (start_time, block_count) = (Instant::now(), network.chain.get_block_count());
        let nodes = finish_network(network, digests, scenario.timeout_s)?;
        Ok(HostReport {
            host_index: self.host.host_index,
            seed: scenario.seed,
            setup_s: 0.0,
            run_s: summary.run_s,
            check_s: start_time.elapsed().as_secs_f64(),
            host_cpu_fraction: summary.host_cpu_fraction,
            block_count,
            reads,
            nodes: nodes.iter().map(|node| (node.plan.name.clone(), node.into())).collect(),
            link_log: LinkLogFile::open(self.session.shared_directory)?.read_log()?,
            checkpoint: self.save_checkpoint()?,
        })
    }

    /// Makes the current observations durable, and returns them.
    fn save_checkpoint(&mut self) -> Result<Checkpoint> {
        self.checkpoint.update_from(self.session.network);
        self.checkpoint.save(&self.session.shared_directory.0)?;
        Ok(self.checkpoint.clone())
    }

    /// No machine knows when all joiners are ready, so only the clock or a signal ends the run.
    fn run_timeline(&mut self, start_unix_ms: u64) -> Result<HostSummary> {
        let Session { scenario, options, network, shared_directory } = self.session;
        let start_ticks = read_host_ticks()?;
        let mut published_block_count = self.session.publish_coding_state()?;
        for node in network.nodes.iter().filter(|node| node.plan.start_s.is_none()) {
            network.start_node(node)?;
        }
        let mut timeline = Timeline::new(scenario, network, shared_directory);
        let (mut checkpoint_time, mut logged_violation_count) = (Instant::now(), 0);
        loop {
            let now_s = get_unix_ms().saturating_sub(start_unix_ms) as f64 / 1000.0;
            if options.interrupt.is_set() || now_s >= scenario.duration_s.unwrap_or(scenario.timeout_s) {
                let (busy_ticks, total_ticks) = read_host_ticks()?;
                let host_cpu_fraction = (busy_ticks - start_ticks.0) / (total_ticks - start_ticks.1).max(1.0);
                return Ok(HostSummary { run_s: now_s, host_cpu_fraction });
            }
            timeline.advance_to(now_s, 0.0)?;
            network.nodes.iter().try_for_each(|node| network.check_exit(node))?;
            if network.chain.get_sealed_block_count() != published_block_count {
                published_block_count = self.session.publish_coding_state()?;
            }
            if checkpoint_time.elapsed() >= CHECKPOINT_INTERVAL {
                for violation in self.save_checkpoint()?.violations.iter().skip(logged_violation_count) {
                    eprintln!("{now_s:6.1} s  violation: {violation}");
                    logged_violation_count += 1;
                }
                log_joiners(network, now_s);
                checkpoint_time = Instant::now();
            }
            thread::sleep(TICK_INTERVAL);
        }
    }
}

/// Logs one line for each started joiner that is not ready, as the only live view of a run.
fn log_joiners(network: &Network, now_s: f64) {
    for node in network.list_honest_nodes() {
        let state = node.state.lock();
        let (Some(progress), Some(status), None) =
            (node.progress.get(), &state.last_status, state.first_ready)
        else {
            continue;
        };
        let resources = state.running.as_ref().and_then(|running| running.process.read_resource_use());
        let resources = resources.unwrap_or_default();
        eprintln!(
            "{now_s:6.1} s  {}: {:.1}%, {} MB received, {} peers, {} banned, CPU {:.1} s, peak {} MiB",
            node.plan.name,
            progress.get_fraction(&network.chain) * 100.0,
            status.downloaded_bytes / 1_000_000,
            status.connected_peer_count,
            status.banned_peer_count,
            resources.cpu_s,
            resources.peak_rss_bytes >> 20
        );
    }
}
