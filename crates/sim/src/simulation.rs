//! The phases of a run, and the loop that advances virtual time.
//!
//! A packet takes its sender's latency to the core of the network, and its receiver's latency from there. So a node
//! can run ahead of the others by its own latency and fall behind by as much, and handles that many events at once,
//! while its state is in the cache. Nodes run in parallel. Blocks, faults and the checks of the whole network happen
//! while all nodes are at the same time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use cistern_scenario::checks::DurabilityMonitor;
use cistern_scenario::shared::{CodingState, RunProgress};
use cistern_scenario::spec::Scenario;
use rayon::prelude::*;

use crate::archive::sign_archived_epochs;
use crate::checks::{check_durability, classify_slice_supply, find_missing_progress, is_chain_recoverable};
use crate::counters::Counters;
use crate::manifest_keys::sign_sealed_epochs;
use crate::manifests::Validators;
use crate::node::Node;
use crate::producer::Producer;
use crate::reads::Reader;
use crate::report::{SeriesRecorder, SimulationReport, build_report};
use crate::time::{NEVER_NS, SECOND_NS, STEP_NS, convert_to_ns, get_unix_ms};
use crate::timeline::{Timeline, start_nodes};
use crate::world::{NodeIndex, Options, World};

/// The stored nodes start evenly over this time.
const START_SPREAD_NS: u64 = SECOND_NS;
/// The run's clock starts when the stored nodes are ready and have this many peers, or else at the timeout.
const CONNECTED_PEER_COUNT: usize = 6;
const CONNECT_TIMEOUT_NS: u64 = 20 * SECOND_NS;
/// Fewer nodes than this finish a window sooner on one thread.
const MIN_PARALLEL_NODE_COUNT: usize = 64;

struct Simulation<'a> {
    scenario: &'a Scenario,
    world: World,
    nodes: Vec<Node>,
    now_ns: u64,
    lookahead_ns: u64,
    producer: Producer,
    validators: Option<Validators>,
    /// The nodes that have manifest keys.
    signers: Vec<NodeIndex>,
    durability: DurabilityMonitor,
}

/// Runs and checks `scenario` on the current rayon thread pool.
///
/// # Panics
/// If the protocol panics, spins, or gives the executor a job that breaks its contract.
pub fn run_simulation(scenario: &Scenario, options: &Options) -> Result<SimulationReport> {
    let mut simulation = Simulation::new(scenario, World::new(scenario, options)?);
    let mut timeline = Timeline::new(scenario, &simulation.world);
    simulation.connect_stored_nodes();
    let mut reader = scenario.reads.as_ref().map(|spec| Reader::new(&simulation.world, spec, scenario.seed));
    let series = simulation.run_timeline(&mut timeline, reader.as_mut());
    simulation.check_statuses();
    let Simulation { world, nodes, now_ns, .. } = &simulation;
    let mut report = build_report(scenario, world, nodes, *now_ns, series, timeline.pending_events.len());
    report.summary.reads = reader.map(|reader| reader.build_report(world));
    if let Some(timeout_s) = options.heal_timeout_s {
        let stalled_nodes = simulation.heal_network(&mut timeline, convert_to_ns(timeout_s));
        report.record_healing(stalled_nodes, is_chain_recoverable(&simulation.world, &simulation.nodes));
    }
    report.record_findings(&simulation.world, &simulation.nodes);
    Ok(report)
}

impl<'a> Simulation<'a> {
    fn new(scenario: &'a Scenario, world: World) -> Self {
        let blocks = &world.chain.blocks;
        let holders =
            world.plans.iter().filter(|plan| plan.held_block_count >= blocks.get_history_block_count());
        let slices: std::collections::BTreeSet<_> = holders.filter_map(|plan| plan.slice_id).collect();
        let is_history_saved = slices.len() >= blocks.get_genesis().coding.min_saved_slices as usize;
        let simulation = Self {
            scenario,
            nodes: (0..world.plans.len()).map(|index| Node::new(&world, index, is_history_saved)).collect(),
            now_ns: 0,
            lookahead_ns: world.get_lookahead_ns(),
            producer: Producer::new(&world, scenario.seed),
            validators: scenario.ledger.manifests.then(|| Validators::new(&world, scenario.seed)),
            signers: (0..world.plans.len())
                .filter(|&index| !world.plans[index].manifest_key_indices.is_empty())
                .collect(),
            durability: DurabilityMonitor::new(&scenario.ledger, &world.plans),
            world,
        };
        simulation.publish_coding_state();
        simulation
    }

    /// Starts the nodes that have no start time, and waits until the honest ones are ready and have peers.
    fn connect_stored_nodes(&mut self) {
        let mut starting: Vec<NodeIndex> =
            (0..self.nodes.len()).filter(|&index| self.world.plans[index].start_s.is_none()).collect();
        starting.sort_by_key(|&index| self.world.plans[index].profile.seed);
        for indices in starting.chunks(
            starting.len().div_ceil((START_SPREAD_NS / STEP_NS) as usize).max(CONNECTED_PEER_COUNT * 4),
        ) {
            start_nodes(&self.world, &mut self.nodes, self.now_ns, indices);
            self.advance_step();
        }
        starting.retain(|&index| self.world.plans[index].group.is_honest());
        let dialable_count = starting.iter().filter(|&&index| self.world.plans[index].group.inbound).count();
        let min_peer_count = CONNECTED_PEER_COUNT.min(dialable_count.saturating_sub(1));
        while !starting.is_empty() && self.now_ns < CONNECT_TIMEOUT_NS {
            self.advance_step();
            starting.retain(|&index| {
                let node = &self.nodes[index];
                let is_ready = node.observer.ready_state.is_some()
                    || self.world.plans[index].profile.clock_offset_s != 0.0;
                !is_ready || node.transport.list_peers().len() < min_peer_count
            });
        }
    }

    fn run_timeline(&mut self, timeline: &mut Timeline, mut reader: Option<&mut Reader>) -> SeriesRecorder {
        self.world.start_ns = self.now_ns;
        for node in &mut self.nodes {
            node.counters = Counters::default();
            node.transport.received_bytes.fill(Default::default());
        }
        let joiners: Vec<NodeIndex> = (0..self.nodes.len())
            .filter(|&index| {
                self.world.plans[index].group.is_joiner() && self.world.plans[index].group.is_honest()
            })
            .collect();
        let end_ns = self.now_ns + convert_to_ns(self.scenario.duration_s.unwrap_or(self.scenario.timeout_s));
        let mut series = SeriesRecorder::new(self.scenario, &self.world);
        loop {
            let progress = self.publish_progress(&joiners);
            timeline.advance_to(&mut self.world, &mut self.nodes, self.now_ns, progress);
            if let Some(reader) = &mut reader {
                reader.finish_reads(&self.world, &mut self.nodes, self.now_ns);
                if self.now_ns < end_ns {
                    reader.start_reads(&self.world, &mut self.nodes, self.now_ns);
                }
            }
            let is_ready = |&index: &NodeIndex| self.nodes[index].observer.ready_state.is_some();
            let is_reading = reader.as_ref().is_some_and(|reader| reader.has_pending_reads());
            if (self.now_ns >= end_ns && !is_reading)
                || (self.scenario.duration_s.is_none() && joiners.iter().all(is_ready))
            {
                return series;
            }
            self.advance_step();
            series.record_sample(&self.world, &self.nodes, self.now_ns);
        }
    }

    /// Returns the honest nodes that did not catch up within `timeout_ns`, each with what it lacks.
    fn heal_network(&mut self, timeline: &mut Timeline, timeout_ns: u64) -> BTreeMap<String, String> {
        self.world.options.disk_error_rate = 0.0;
        timeline.heal_faults(&mut self.world, &mut self.nodes, self.now_ns);
        let (end_ns, block_count) = (self.now_ns + timeout_ns, self.world.chain.blocks.get_block_count());
        let mut stalled: Vec<(NodeIndex, String)> = (0..self.nodes.len())
            .filter(|&index| self.world.plans[index].group.is_honest())
            .map(|index| (index, "not checked within the timeout".to_owned()))
            .collect();
        while !stalled.is_empty() && self.now_ns < end_ns {
            (0..SECOND_NS / STEP_NS).for_each(|_| self.advance_step());
            let supply = classify_slice_supply(&self.world, &self.nodes);
            let check_node = |(index, _): &(NodeIndex, _)| {
                Some((
                    *index,
                    find_missing_progress(
                        &self.world,
                        &self.nodes[*index],
                        self.now_ns,
                        block_count,
                        supply,
                    )?,
                ))
            };
            stalled = stalled.iter().filter_map(check_node).collect();
        }
        self.check_statuses();
        stalled.into_iter().map(|(index, reason)| (self.world.plans[index].name.clone(), reason)).collect()
    }

    fn advance_step(&mut self) {
        let end_ns = self.now_ns + STEP_NS;
        self.world.environment.unix_ms.store(get_unix_ms(self.now_ns), Ordering::Relaxed);
        while self.now_ns < end_ns {
            while self.now_ns >= self.producer.next_block_ns {
                let nodes = self.nodes.par_iter_mut().with_min_len(MIN_PARALLEL_NODE_COUNT);
                nodes.for_each(|node| node.record_tip_lag(&self.world, self.now_ns));
                if self.producer.append_block(&mut self.world) {
                    self.publish_coding_state();
                }
                // A lag grows only now, and a node checks itself whenever its delivered height changes.
                self.check_statuses();
            }
            self.producer.submit_blocks(&self.world, &mut self.nodes, self.now_ns);
            sign_archived_epochs(&self.world, &mut self.nodes, &self.signers, self.now_ns);
            sign_sealed_epochs(&self.world, &mut self.nodes, &self.signers, self.now_ns);
            if let Some(validators) = &mut self.validators {
                validators.submit_signatures(&self.world, &mut self.nodes, self.now_ns);
            }
            self.run_windows(end_ns.min(self.producer.next_block_ns.next_multiple_of(self.world.tick_ns)));
        }
        check_durability(&mut self.durability, &self.world, &mut self.nodes, self.now_ns);
        if self.world.options.progress && self.now_ns.is_multiple_of(SECOND_NS) {
            let ready_count = self.nodes.iter().filter(|node| node.observer.ready_state.is_some()).count();
            eprintln!(
                "{} s: {ready_count} of {} nodes have been ready",
                self.now_ns / SECOND_NS,
                self.nodes.len()
            );
        }
    }

    fn run_windows(&mut self, end_ns: u64) {
        let world = &self.world;
        loop {
            let iter_arrivals =
                || (0..world.plans.len()).map(|index| world.get_core_arrival_ns(index, end_ns));
            let core_ns = iter_arrivals().min().unwrap_or(NEVER_NS);
            if core_ns == NEVER_NS {
                return self.now_ns = end_ns;
            }
            let due_nodes = self
                .nodes
                .iter_mut()
                .zip(iter_arrivals())
                .filter(|(_, time_ns)| *time_ns < core_ns + self.lookahead_ns);
            let due_nodes: Vec<&mut Node> = due_nodes.map(|(node, _)| node).collect();
            let run_node = |node: &mut Node| {
                node.run_until(world, end_ns.min(world.get_horizon_ns(node.index, core_ns)))
            };
            if due_nodes.len() < MIN_PARALLEL_NODE_COUNT {
                due_nodes.into_iter().for_each(run_node);
            } else {
                due_nodes.into_par_iter().with_max_len(16).for_each(run_node);
            }
        }
    }

    fn check_statuses(&mut self) {
        let nodes = self.nodes.par_iter_mut().with_min_len(MIN_PARALLEL_NODE_COUNT);
        nodes.for_each(|node| node.check_status(&self.world, self.now_ns));
    }

    /// Tells the liars each joiner's progress, and returns the mean.
    fn publish_progress(&self, joiners: &[NodeIndex]) -> f64 {
        let get_entry = |&index: &NodeIndex| {
            (self.world.get_address(index).ip(), self.nodes[index].observer.get_progress(&self.world))
        };
        let joiners: BTreeMap<_, _> = joiners.iter().map(get_entry).collect();
        let mean = joiners.values().sum::<f64>() / joiners.len().max(1) as f64;
        let start_unix_ms = Some(get_unix_ms(self.world.start_ns));
        *self.world.environment.progress.write() = Arc::new(RunProgress { start_unix_ms, joiners });
        mean
    }

    fn publish_coding_state(&self) {
        let World { chain, plans, environment, .. } = &self.world;
        let genesis = chain.blocks.get_genesis();
        *environment.coding_state.write() = Arc::new(CodingState {
            chain_id: Some(genesis.ledger.get_chain_id()),
            symbol_count: genesis.coding.symbol_count,
            epochs: chain.summaries.clone(),
            honest_slices: plans
                .iter()
                .filter(|plan| plan.group.is_honest())
                .filter_map(|plan| plan.slice_id)
                .collect(),
        });
    }
}
