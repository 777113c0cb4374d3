//! Starts and stops the node processes of a run.

use std::ffi::OsString;
use std::io::Read;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ChildStdout;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::Instant;
use std::{fs, io};

use anyhow::{Context, Result};
use cistern_node::internal::PipeRelay;
use cistern_scenario::chain::TrueChain;
use cistern_scenario::checks::{DurabilityMonitor, ViolationKind, ViolationLog, must_be_saved};
use cistern_scenario::outcome::Totals;
use cistern_scenario::plan::{DEFAULT_SEED_PEERS, NodePlan};
use cistern_scenario::random::derive_rng;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rangemap::RangeSet;
use rustix::process::Signal;

use super::node::{Node, RunningProcess};
use super::process::NodeProcess;
use crate::checker::{OutputProgress, check_output};
use crate::node_process::NodeLaunch;

/// A run with more outputs than this reads them directly, to save descriptors and pipe pages.
const MAX_RELAY_COUNT: usize = 32;

/// The nodes of a run and the ledger that they store.
///
/// Any thread may observe the nodes. Only the thread that owns the run may start them (see
/// [`NodeProcess::spawn`]).
pub struct Network {
    /// The true ledger.
    pub chain: Arc<TrueChain>,
    /// The nodes in the order of their groups.
    pub nodes: Vec<Node>,
    /// The nodes on the run's other machines.
    pub remote_plans: Vec<NodePlan>,
    /// Whether the nodes use the addresses of their machines, and so share subnets.
    pub uses_host_addresses: bool,
    /// What the checker has found so far.
    pub violations: Arc<ViolationLog>,
    /// `None` on several machines, none of which can see all holders.
    pub durability: Option<Mutex<DurabilityMonitor>>,
    /// When the run's clock started.
    pub start_time: OnceLock<Instant>,
    /// The value of `--genesis`.
    pub genesis_path: PathBuf,
    /// The `cistern-testnet` executable.
    pub testnet_binary: PathBuf,
    /// The `cistern` executable for nodes that need no hooks.
    pub node_binary: Option<PathBuf>,
}

impl Network {
    /// Returns the nodes that do not lie, which are the ones that are checked.
    pub fn list_honest_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.plan.group.is_honest())
    }

    /// Returns the plans of the nodes on all machines.
    pub fn list_plans(&self) -> impl Iterator<Item = &NodePlan> {
        self.nodes.iter().map(|node| &node.plan).chain(&self.remote_plans)
    }

    /// Returns the nodes of the group called `name`, and those that `[churn]` adds to it.
    pub fn list_group(&self, name: &str) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.plan.group.is_selected_by(name))
    }

    /// Returns the blocks of history that `node` may hold raw: exactly its old tail if enough holders have run
    /// without a fault for history to be saved, and else the unsaved epochs of which any node has a part.
    pub fn list_old_tails(&self, node: &Node) -> RangeSet<u64> {
        let is_unimpaired = |node: &&Node| {
            let (is_up, state) = (node.is_up(), node.state.lock());
            is_up && state.last_recovery == state.first_start
        };
        let plans = self.nodes.iter().filter(is_unimpaired).map(|node| &node.plan).chain(&self.remote_plans);
        let holders =
            plans.filter(|plan| plan.group.is_honest() && plan.group.inbound && !plan.group.is_joiner());
        let is_saved =
            must_be_saved(&self.chain.get_genesis().coding, holders.filter_map(|plan| plan.slice_id));
        if is_saved {
            return node.plan.get_old_tail(&self.chain).into_iter().collect();
        }
        let old_tails: RangeSet<u64> =
            self.list_plans().filter_map(|plan| plan.get_old_tail(&self.chain)).collect();
        let epochs = self.chain.get_epochs();
        epochs
            .iter()
            .map(|epoch| epoch.summary.get_heights())
            .filter(|heights| old_tails.overlaps(heights))
            .collect()
    }

    /// Starts a process for `node`, unless it has one.
    pub fn start_node(&self, node: &Node) -> Result<()> {
        let plan = &node.plan;
        if node.state.lock().running.is_some() {
            return Ok(());
        }
        if plan.group.is_joiner() {
            let lacked_heights = plan.held_block_count..self.chain.get_block_count();
            node.progress.get_or_init(|| Arc::new(OutputProgress::new(lacked_heights)));
        }
        let launch = NodeLaunch {
            runner_pid: std::process::id(),
            cores: plan.cores.clone(),
            node_binary: self.node_binary.clone().filter(|_| !plan.profile.needs_hooks()),
            arguments: self.build_arguments(node),
            profile: plan.profile.clone(),
        };
        let start_time = Instant::now();
        let mut process = NodeProcess::spawn(&self.testnet_binary, plan, &launch)
            .with_context(|| format!("cannot start node {}", plan.name))?;
        let output_thread = match process.take_output().zip(node.progress.get()) {
            Some((output, progress)) => {
                Some(self.spawn_output_check(&plan.name, output, progress.clone())?)
            }
            None => None,
        };

        let mut state = node.state.lock();
        let totals = Totals::default();
        state.running = Some(RunningProcess {
            process,
            output_thread,
            is_paused: false,
            totals,
            claimed_delivered_count: 0,
        });
        state.start_count += 1;
        state.first_start.get_or_insert(start_time);
        state.last_recovery = Some(start_time);
        Ok(())
    }

    /// Kills the processes of `nodes`, and waits until they have ended and their output is checked.
    pub fn kill_nodes<'a>(&self, nodes: impl IntoIterator<Item = &'a Node>) -> Result<()> {
        // All signals precede the first wait, so that the nodes fail together and exit in parallel.
        let mut killed = Vec::new();
        for node in nodes {
            self.check_exit(node)?;
            if let Some(running) = &mut node.state.lock().running {
                running.update_resource_use();
                running.process.send_signal(Signal::KILL)?;
                killed.push(node);
            }
        }
        killed.into_iter().for_each(|node| self.finish_process(node));
        Ok(())
    }

    /// Stops or continues the process of `node`, if it has one.
    pub fn set_paused(&self, node: &Node, is_paused: bool) -> Result<()> {
        let mut state = node.state.lock();
        if let Some(running) = &mut state.running {
            running.process.send_signal(if is_paused { Signal::STOP } else { Signal::CONT })?;
            running.is_paused = is_paused;
            state.last_recovery = Some(Instant::now());
        }
        Ok(())
    }

    /// Records a violation if the process of `node` has ended by itself. That includes a liar's, since the run
    /// would else be weaker than its scenario states.
    pub fn check_exit(&self, node: &Node) -> Result<()> {
        let exit_status = match &mut node.state.lock().running {
            Some(running) => running.process.poll_exit()?,
            None => None,
        };
        if let Some(exit_status) = exit_status {
            self.finish_process(node);
            node.state.lock().has_crashed = true;
            let last_lines = read_last_messages(&node.plan.get_log_path())?;
            let message = format!("the process ended ({exit_status}); its log ends with {last_lines:?}");
            self.violations
                .record_result(&node.plan.name, Err(ViolationKind::UnexpectedExit.describe(message)));
        }
        Ok(())
    }

    /// Reaps a process that is ending. Its pipe is then drained, so each block that it claimed must be seen.
    fn finish_process(&self, node: &Node) {
        let mut state = node.state.lock();
        let Some(running) = state.running.take() else { return };
        state.ended_totals = state.ended_totals.combine(running.totals);
        drop((state, running.process));

        let Some((output_thread, progress)) = running.output_thread.zip(node.progress.get()) else { return };
        let is_output_correct = output_thread.join().expect("the output check does not panic");
        let (claimed_count, output_count) = (running.claimed_delivered_count, progress.get_next_height());
        if is_output_correct && claimed_count > output_count {
            let message =
                format!("status has {claimed_count} blocks delivered, but the output has {output_count}");
            self.violations.record_result(&node.plan.name, Err(ViolationKind::Gap.describe(message)));
        }
    }

    fn spawn_output_check(
        &self,
        name: &str,
        output: ChildStdout,
        progress: Arc<OutputProgress>,
    ) -> io::Result<JoinHandle<bool>> {
        let is_relayed = self.nodes.iter().filter(|node| node.plan.has_output()).count() <= MAX_RELAY_COUNT;
        let mut output: Box<dyn Read + Send> =
            if is_relayed { Box::new(PipeRelay::new(output)?) } else { Box::new(output) };
        let (name, chain, violations) = (name.to_owned(), self.chain.clone(), self.violations.clone());
        thread::Builder::new().name("check-output".into()).spawn(move || {
            let result = check_output(&chain, &progress, &mut output);
            let is_correct = result.is_ok();
            violations.record_result(&name, result);
            // Closing the pipe after a fault would end the node, and add a second violation.
            io::copy(&mut output, &mut io::sink()).is_ok() && is_correct
        })
    }

    fn build_arguments(&self, node: &Node) -> Vec<OsString> {
        let plan = &node.plan;
        let mut arguments: Vec<OsString> = vec!["node".into()];
        let mut add_option = |name: &str, value: OsString| arguments.extend([name.into(), value]);
        add_option("--genesis", self.genesis_path.clone().into());
        add_option("--data-dir", plan.get_data_directory().into());
        add_option("--listen", plan.profile.address.to_string().into());
        add_option("--api", plan.get_api_address().to_string().into());
        for seed in self.draw_seed_peers(node) {
            add_option("--peer", seed.to_string().into());
        }
        if let Some(path) = plan.get_archive_path() {
            add_option("--archive", path.into());
        }
        if let Some(slice_id) = plan.slice_id {
            add_option("--slice-id", slice_id.to_string().into());
        }
        for key_index in &plan.manifest_key_indices {
            add_option(
                "--manifest-key",
                self.genesis_path.with_file_name(format!("manifest-{key_index}.key")).into(),
            );
        }
        if let Some(coverage) = plan.coverage {
            add_option("--audit-interval-s", coverage.audit_interval.as_secs().to_string().into());
            add_option("--repair", coverage.is_repair_enabled.to_string().into());
        }
        if let Some(count) = plan.group.min_saved_slices {
            add_option("--min-saved-slices", count.to_string().into());
        }
        if let Some(count) = plan.group.max_connections {
            add_option("--max-connections", count.to_string().into());
        }
        if self.uses_host_addresses {
            add_option("--max-holders-per-subnet", self.list_plans().count().to_string().into());
        }
        add_option("--memory-limit", plan.group.get_memory_limit_bytes().to_string().into());
        if let Some(progress) = node.progress.get().filter(|_| plan.has_output()) {
            add_option("--output", "-".into());
            add_option("--from-height", progress.get_next_height().to_string().into());
        } else if plan.is_rebuilding() {
            arguments.push("--full-rebuild".into());
        }
        match plan.group.role {
            cistern_protocol::Role::Full => {}
            cistern_protocol::Role::Storage => arguments.push("--role=storage".into()),
            cistern_protocol::Role::Reader => arguments.push("--role=reader".into()),
        }
        if let Some(bytes_per_s) = plan.group.get_verification_bytes_per_s() {
            arguments.push(format!("--verify-history={bytes_per_s}B/s").into());
        }
        if plan.group.trust_clock {
            arguments.push("--trust-clock".into());
        }
        arguments
    }

    /// Prefers nodes that are up. The first nodes of a run have too few of those, and get later ones as well.
    ///
    /// A node on another machine is assumed to be up if it starts before the run's clock.
    fn draw_seed_peers(&self, node: &Node) -> Vec<SocketAddr> {
        let mut rng = derive_rng(node.plan.profile.seed, "seed peers", node.state.lock().start_count.into());
        let local_nodes = self.nodes.iter().map(|other| (&other.plan, other.is_up()));
        let remote_nodes = self.remote_plans.iter().map(|plan| (plan, plan.start_s.is_none()));
        let mut candidates: Vec<(&NodePlan, bool)> = local_nodes
            .chain(remote_nodes)
            .filter(|(plan, _)| plan.group.inbound && !std::ptr::eq(*plan, &node.plan))
            .collect();
        candidates.shuffle(&mut rng);
        if let Some((archive, _)) = candidates.iter().find(|(plan, is_up)| *is_up && plan.group.is_archive())
            && node.plan.group.seed_peers.is_none()
        {
            return vec![archive.profile.address];
        }
        candidates.sort_by_key(|(plan, is_up)| (!is_up).then_some(plan.start_s.is_some()));

        let counts = node.plan.group.seed_peers.unwrap_or(DEFAULT_SEED_PEERS);
        let list_seeds = |is_honest: bool, count: usize| {
            candidates.iter().filter(move |(plan, _)| plan.group.is_honest() == is_honest).take(count)
        };
        let seeds = list_seeds(true, counts.honest).chain(list_seeds(false, counts.liars));
        seeds.map(|(plan, _)| plan.profile.address).collect()
    }
}

/// Returns the last lines of a log, without those of a backtrace.
fn read_last_messages(log_path: &Path) -> io::Result<Vec<String>> {
    let log = fs::read(log_path)?;
    let is_backtrace =
        |line: &str| [" ", "stack backtrace", "note:"].iter().any(|prefix| line.starts_with(prefix));
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<&str> = log.lines().filter(|line| !line.is_empty() && !is_backtrace(line)).collect();
    Ok(lines[lines.len().saturating_sub(2)..].iter().map(|line| line.to_string()).collect())
}
