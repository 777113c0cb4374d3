//! Applies a scenario's start times and events, and undoes the events, as the run's clock advances.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use cistern_scenario::link_log::{LinkRecord, Outage};
use cistern_scenario::random::derive_rng;
use cistern_scenario::selection::select_nodes;
use cistern_scenario::shared::{LinkFaults, SharedDirectory};
use cistern_scenario::spec::{Action, EventSpec, Scenario};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::archive::{can_retire, retire_archive};
use super::network::Network;
use super::node::Node;
use crate::checker::list_files;
use crate::link_log_file::LinkLogFile;

const DAMAGED_BYTE_COUNT: usize = 8;

/// An event that has been applied and not undone.
struct ActiveEvent<'a> {
    spec: &'a EventSpec,
    nodes: Vec<&'a Node>,
    /// `None` for an event that is never undone.
    end_s: Option<f64>,
}

/// What remains to be done in a run.
pub struct Timeline<'a> {
    network: &'a Network,
    shared_directory: &'a SharedDirectory,
    seed: u64,
    pending_starts: Vec<(f64, &'a Node)>,
    pending_events: Vec<(u64, &'a EventSpec)>,
    active_events: Vec<ActiveEvent<'a>>,
}

impl<'a> Timeline<'a> {
    /// Creates the timeline of a run whose clock is at 0.
    pub fn new(scenario: &'a Scenario, network: &'a Network, shared_directory: &'a SharedDirectory) -> Self {
        Self {
            network,
            shared_directory,
            seed: scenario.seed,
            pending_starts: network
                .nodes
                .iter()
                .filter_map(|node| Some((node.plan.start_s?, node)))
                .collect(),
            pending_events: (0..).zip(&scenario.events).collect(),
            active_events: Vec::new(),
        }
    }

    /// Returns the number of events whose trigger has not been reached.
    pub fn get_pending_event_count(&self) -> usize {
        self.pending_events.len()
    }

    /// Does everything that is due at `now_s` and at the joiners' mean `progress`.
    pub fn advance_to(&mut self, now_s: f64, progress: f64) -> Result<()> {
        let is_due = |time_s: Option<f64>| time_s.is_some_and(|time_s| time_s <= now_s);
        let retirements = self.pending_events.iter().filter(|(_, spec)| spec.action == Action::Retire);
        let blocked_from_s = (retirements.filter_map(|(_, spec)| spec.at_s))
            .filter(|&at_s| at_s <= now_s && !can_retire(self.network))
            .fold(f64::INFINITY, f64::min);
        let can_start = |time_s: f64| time_s <= now_s && time_s < blocked_from_s;
        let is_triggered = |spec: &EventSpec| {
            spec.at_s.is_some_and(can_start) || spec.at_progress.is_some_and(|at| at <= progress)
        };
        // Events precede starts, so that a joiner's seed peers are up after the events of the same instant.
        while let Some(position) = self.pending_events.iter().position(|(_, spec)| is_triggered(spec)) {
            let (event_index, spec) = self.pending_events.remove(position);
            self.apply_event(event_index, spec, now_s)?;
        }
        while let Some(position) = self.active_events.iter().position(|event| is_due(event.end_s)) {
            let event = self.active_events.remove(position);
            self.undo_event(&event)?;
        }
        for (_, node) in self.pending_starts.extract_if(.., |(start_s, _)| can_start(*start_s)) {
            self.network.start_node(node)?;
        }
        Ok(())
    }

    fn apply_event(&mut self, event_index: u64, spec: &'a EventSpec, now_s: f64) -> Result<()> {
        let network = self.network;
        let mut rng = derive_rng(self.seed, "event", event_index);
        // A link fault can also be in place before a node's first start.
        let is_candidate = |node: &&Node| {
            let state = node.state.lock();
            state.is_responsive() || (spec.action.is_link_fault() && state.start_count == 0)
        };
        let candidates = network.list_group(&spec.group).filter(is_candidate).collect();
        let nodes =
            select_nodes(&network.chain, candidates, spec.select, spec.count.unwrap_or(usize::MAX), &mut rng);
        eprintln!("{now_s:6.1} s  {:?}: {} nodes of {}", spec.action, nodes.len(), spec.group);

        if matches!(spec.action, Action::Kill | Action::Restart | Action::Wipe | Action::Damage) {
            network.kill_nodes(nodes.iter().copied())?;
        }
        for node in &nodes {
            match spec.action {
                Action::Kill | Action::Restart => {}
                Action::Retire => retire_archive(network, node)?,
                Action::Pause => network.set_paused(node, true)?,
                Action::Wipe | Action::Damage => {
                    let (data_directory, mut state) = (node.plan.get_data_directory(), node.state.lock());
                    state.disk_fault_count += 1;
                    if spec.action == Action::Damage {
                        damage_directory(&data_directory, &mut rng)?;
                    } else if data_directory.exists() {
                        fs::remove_dir_all(data_directory)?;
                    }
                }
                Action::Throttle | Action::Isolate | Action::Partition => {
                    node.state.lock().link_fault_count += 1
                }
            }
        }
        if let Some(outage) = Outage::from_event(spec, now_s) {
            let link_log = LinkLogFile::open(self.shared_directory)?;
            for node in &nodes {
                link_log.append_record(node.plan.profile.address, LinkRecord::Outage(outage))?;
            }
        }
        let end_s = spec.get_duration_s().map(|duration_s| now_s + duration_s);
        self.active_events.push(ActiveEvent { spec, nodes, end_s });
        self.publish_link_faults()
    }

    fn undo_event(&self, event: &ActiveEvent) -> Result<()> {
        for node in &event.nodes {
            match event.spec.action {
                Action::Kill | Action::Restart | Action::Wipe | Action::Damage => {
                    self.network.start_node(node)?
                }
                Action::Retire => {}
                Action::Pause => self.network.set_paused(node, false)?,
                Action::Throttle | Action::Isolate | Action::Partition => {
                    let mut state = node.state.lock();
                    state.link_fault_count -= 1;
                    state.last_recovery = Some(Instant::now());
                }
            }
        }
        self.publish_link_faults()
    }

    fn publish_link_faults(&self) -> Result<()> {
        let mut faults = LinkFaults::default();
        for ActiveEvent { spec, nodes, .. } in &self.active_events {
            faults.add_event(spec, nodes.iter().map(|node| node.plan.profile.address.ip()));
        }
        Ok(self.shared_directory.write(&faults)?)
    }
}

/// Inverts random bytes, each byte of the directory being equally likely.
fn damage_directory(directory: &Path, rng: &mut impl Rng) -> Result<()> {
    let files = list_files(directory);
    for _ in 0..DAMAGED_BYTE_COUNT {
        // The choice fails only for a node that was killed before it wrote anything.
        let Ok((path, byte_count)) = files.choose_weighted(rng, |(_, byte_count)| *byte_count) else { break };
        let file = File::options().read(true).write(true).open(path)?;
        let (mut byte, offset) = ([0], rng.random_range(0..*byte_count));
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[!byte[0]], offset)?;
    }
    Ok(())
}
