//! The phases of a run in which nodes are running.

use std::collections::BTreeMap;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cistern_scenario::chain::get_unix_ms;
use cistern_scenario::plan::SUBMITTER_COUNT;
use cistern_scenario::random::derive_rng;
use cistern_scenario::report::ReadsReport;
use cistern_scenario::shared::{CodingState, RunProgress, SharedDirectory};
use cistern_scenario::spec::Scenario;
use procfs::{CurrentSI, KernelStats};
use rand::seq::SliceRandom;

use super::api::ApiClient;
use super::display::{JoinerSummary, ProgressDisplay};
use super::holdings::watch_holdings;
use super::network::Network;
use super::node::Node;
use super::producer::{produce_blocks, submit_blocks};
use super::reads::issue_reads;
use super::sampler::{sample_nodes, sample_status};
use super::stop::StopFlag;
use super::timeline::Timeline;
use super::validators::sign_live_epochs;
use super::{RunMode, RunOptions};

const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// The interval for the work that visits every node: exits, published progress and the display.
const SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// The run's clock starts anyway once no further node has connected for this long.
const CONNECT_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A node counts as connected with this many peers, which is more than its seeds.
const CONNECTED_PEER_COUNT: usize = 6;
/// For joiners and for stored nodes each, so that a slow stored node cannot delay a `ready_s`.
const SAMPLER_THREAD_COUNT: usize = 3;

/// The measurements that belong to no group.
#[derive(Clone, Debug)]
pub struct SessionSummary {
    /// The time until the stored nodes had connected.
    pub connect_s: f64,
    /// The run's clock at the end.
    pub run_s: f64,
    /// The busy fraction of all of the machine's cores while the clock ran.
    pub host_cpu_fraction: f64,
    /// The number of events whose trigger was never reached.
    pub pending_event_count: usize,
    /// The result of the scenario's `[reads]`.
    pub reads: Option<ReadsReport>,
}

/// A network with its scenario.
pub struct Session<'a> {
    /// The scenario.
    pub scenario: &'a Scenario,
    /// The options of the run.
    pub options: &'a RunOptions,
    /// The nodes, none of which has started.
    pub network: &'a Network,
    /// The state that the nodes read.
    pub shared_directory: &'a SharedDirectory,
}

/// Ends the background threads on every path out of their scope, a panic included.
pub struct StopGuard<'a>(pub &'a StopFlag);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.set();
    }
}

impl<'a> Session<'a> {
    /// Runs the scenario to its end, and leaves the nodes running.
    pub fn run_phases(&self) -> Result<SessionSummary> {
        let (stop, reads_stop) = (StopFlag::default(), StopFlag::default());
        let summary = thread::scope(|scope| {
            let _guard = StopGuard(&stop);
            self.spawn_threads(scope, &stop);
            let start_time = Instant::now();
            self.connect_stored_nodes()?;
            let reader = (self.scenario.reads.as_ref()).map(|spec| {
                scope.spawn(|| {
                    issue_reads(self.network, spec, self.scenario.seed, Duration::ZERO, &reads_stop)
                })
            });
            let summary = {
                let _guard = StopGuard(&reads_stop);
                self.run_timeline(start_time.elapsed().as_secs_f64())?
            };
            let reads = reader.map(|reader| {
                ReadsReport::measure(&self.network.chain, reader.join().expect("the reader does not panic"))
            });
            anyhow::Ok(SessionSummary { reads, ..summary })
        })?;
        // The last sample has the bans of the last period.
        let client = ApiClient::new();
        self.network.list_honest_nodes().for_each(|node| sample_status(self.network, &client, node));
        Ok(summary)
    }

    fn spawn_threads<'scope>(&self, scope: &'scope Scope<'scope, '_>, stop: &'scope StopFlag)
    where
        'a: 'scope,
    {
        let (network, seed) = (self.network, self.scenario.seed);
        scope.spawn(move || produce_blocks(&network.chain, get_unix_ms(), stop));
        if self.scenario.ledger.manifests {
            scope.spawn(move || sign_live_epochs(network, |_| true, seed, stop));
        }
        for submitter_index in 0..SUBMITTER_COUNT {
            scope.spawn(move || submit_blocks(network, seed, submitter_index, stop));
        }
        scope.spawn(move || watch_holdings(network, stop));
        self.spawn_samplers(scope, stop);
    }

    /// Starts the threads that sample the honest nodes until `stop` is set.
    pub fn spawn_samplers<'scope>(&self, scope: &'scope Scope<'scope, '_>, stop: &'scope StopFlag)
    where
        'a: 'scope,
    {
        let network = self.network;
        let (joiners, stored_nodes): (Vec<_>, Vec<_>) =
            network.list_honest_nodes().partition(|node| node.plan.group.is_joiner());
        for nodes in [joiners, stored_nodes] {
            for chunk in nodes.chunks(nodes.len().div_ceil(SAMPLER_THREAD_COUNT).max(1)) {
                let chunk = chunk.to_vec();
                scope.spawn(move || sample_nodes(network, &chunk, stop));
            }
        }
    }

    /// Starts the nodes that have no start time, and waits until the honest ones are ready and have peers.
    fn connect_stored_nodes(&self) -> Result<()> {
        let mut nodes: Vec<&Node> =
            self.network.nodes.iter().filter(|node| node.plan.start_s.is_none()).collect();
        nodes.shuffle(&mut derive_rng(self.scenario.seed, "start order", 0));
        let mut display = ProgressDisplay::new("connecting");
        for (index, node) in nodes.iter().enumerate() {
            self.options.interrupt.ensure_unset()?;
            self.network.start_node(node)?;
            display.show_progress(0.0, format!("{} of {} processes started", index + 1, nodes.len()));
        }

        // A node with a wrong clock may never be ready, and the others may refuse inbound connections.
        let honest_nodes: Vec<_> = nodes.iter().filter(|node| node.plan.group.is_honest()).collect();
        let dialable_count = honest_nodes.iter().filter(|node| node.plan.group.inbound).count();
        let min_peer_count = CONNECTED_PEER_COUNT.min(dialable_count.saturating_sub(1)) as u64;
        let is_connected = |node: &Node| {
            node.state.lock().last_status.as_ref().is_some_and(|status| {
                status.connected_peer_count >= min_peer_count
                    && (status.ready || node.plan.group.clock_offset_s != 0.0)
            })
        };
        let (mut max_connected_count, mut last_progress_time) = (0, Instant::now());
        loop {
            self.options.interrupt.ensure_unset()?;
            for node in &nodes {
                self.network.check_exit(node)?;
                let violations = || self.network.violations.get_violations();
                ensure!(!node.state.lock().has_crashed, "the network did not start: {}", violations()[0]);
            }
            let connected_count = honest_nodes.iter().filter(|node| is_connected(node)).count();
            let message =
                format!("{connected_count} of {} honest nodes are ready with peers", honest_nodes.len());
            if connected_count == honest_nodes.len() {
                return Ok(());
            } else if connected_count > max_connected_count {
                (max_connected_count, last_progress_time) = (connected_count, Instant::now());
            } else if last_progress_time.elapsed() >= CONNECT_STALL_TIMEOUT {
                eprintln!("warning: the run starts although only {message}");
                return Ok(());
            }
            display.show_progress(connected_count as f64 / honest_nodes.len() as f64, message);
            thread::sleep(SCAN_INTERVAL);
        }
    }

    fn run_timeline(&self, connect_s: f64) -> Result<SessionSummary> {
        if self.options.mode == RunMode::UntilInterrupted {
            self.print_endpoints();
        }
        let mut timeline = Timeline::new(self.scenario, self.network, self.shared_directory);
        let mut display = (self.options.mode == RunMode::ToEnd).then(|| ProgressDisplay::new("running"));
        let (start_time, start_unix_ms, start_ticks) =
            (*self.network.start_time.get_or_init(Instant::now), get_unix_ms(), read_host_ticks()?);
        let (mut published, mut progress, mut next_scan_time) = (RunProgress::default(), 0.0, start_time);
        let mut published_block_count = 0;
        loop {
            let now_s = start_time.elapsed().as_secs_f64();
            if Instant::now() >= next_scan_time {
                next_scan_time = Instant::now() + SCAN_INTERVAL;
                self.network.nodes.iter().try_for_each(|node| self.network.check_exit(node))?;
                let current =
                    RunProgress { start_unix_ms: Some(start_unix_ms), joiners: self.list_progress() };
                if current != published {
                    self.shared_directory.write(&current)?;
                    published = current;
                }
                let (joiners, chain) = (self.summarize_joiners(), &self.network.chain);
                if chain.get_sealed_block_count() != published_block_count {
                    published_block_count = self.publish_coding_state()?;
                }
                progress = joiners.progress;
                if let Some(display) = &mut display {
                    display.show_joiners(
                        now_s,
                        &joiners,
                        chain.get_block_count() - chain.get_initial_block_count(),
                    );
                }
            }
            timeline.advance_to(now_s, progress)?;
            if self.is_finished(now_s)? {
                let (busy_ticks, total_ticks) = read_host_ticks()?;
                let host_cpu_fraction = (busy_ticks - start_ticks.0) / (total_ticks - start_ticks.1).max(1.0);
                let pending_event_count = timeline.get_pending_event_count();
                return Ok(SessionSummary {
                    connect_s,
                    run_s: now_s,
                    host_cpu_fraction,
                    pending_event_count,
                    reads: None,
                });
            }
            thread::sleep(TICK_INTERVAL);
        }
    }

    /// Tells the liars the sealed epochs, and returns the number of blocks in them.
    pub fn publish_coding_state(&self) -> Result<u64> {
        let (chain, genesis) = (&self.network.chain, self.network.chain.get_genesis());
        let sealed_block_count = chain.get_sealed_block_count();
        self.shared_directory.write(&CodingState {
            chain_id: Some(genesis.ledger.get_chain_id()),
            symbol_count: genesis.coding.symbol_count,
            epochs: chain.get_epochs().iter().map(|epoch| epoch.summary).collect(),
            honest_slices: self
                .network
                .list_plans()
                .filter(|plan| plan.group.is_honest())
                .filter_map(|plan| plan.slice_id)
                .collect(),
        })?;
        Ok(sealed_block_count)
    }

    fn is_finished(&self, now_s: f64) -> Result<bool> {
        if self.options.mode == RunMode::UntilInterrupted {
            return Ok(self.options.interrupt.is_set());
        }
        self.options.interrupt.ensure_unset()?;
        let is_settled = |node: &Node| {
            let state = node.state.lock();
            state.first_ready.is_some() || state.has_crashed
        };
        Ok(match self.scenario.duration_s {
            Some(duration_s) => now_s >= duration_s,
            None => now_s >= self.scenario.timeout_s || self.list_joiners().all(is_settled),
        })
    }

    fn list_joiners(&self) -> impl Iterator<Item = &Node> {
        self.network.list_honest_nodes().filter(|node| node.plan.group.is_joiner())
    }

    fn list_progress(&self) -> BTreeMap<std::net::IpAddr, f64> {
        let get_fraction =
            |node: &Node| node.progress.get().map_or(0.0, |p| p.get_fraction(&self.network.chain));
        self.list_joiners().map(|node| (node.plan.profile.address.ip(), get_fraction(node))).collect()
    }

    fn summarize_joiners(&self) -> JoinerSummary {
        let chain = &self.network.chain;
        let mut summary = JoinerSummary::default();
        for node in self.list_joiners() {
            summary.count += 1;
            if let Some(progress) = node.progress.get() {
                summary.progress += progress.get_fraction(chain);
                summary.delivered_bytes +=
                    chain.get_body_bytes(node.plan.held_block_count..progress.get_next_height());
            }
            let state = node.state.lock();
            summary.ready_count += usize::from(state.first_ready.is_some());
            if let Some(status) = &state.last_status {
                summary.peer_count += status.connected_peer_count;
                summary.banned_count += status.banned_peer_count;
            }
        }
        summary.progress /= summary.count.max(1) as f64;
        summary
    }

    fn print_endpoints(&self) {
        println!("genesis {}", self.network.genesis_path.display());
        for node in
            self.network.list_honest_nodes().filter(|node| node.plan.group.inbound && node.is_up()).take(3)
        {
            println!("seed {} api {}", node.plan.profile.address, node.plan.get_api_address());
        }
        eprintln!("The network is up. Press Ctrl-C to stop it.");
    }
}

/// Returns the busy and the total clock ticks of all cores.
pub fn read_host_ticks() -> Result<(f64, f64)> {
    let time = KernelStats::current()?.total;
    let busy_ticks = time.user + time.nice + time.system + time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
    Ok((busy_ticks as f64, (busy_ticks + time.idle + time.iowait.unwrap_or(0)) as f64))
}
