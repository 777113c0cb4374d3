//! Applies a scenario's start times and events, and undoes the events, as the run's clock advances.

use std::net::SocketAddr;

use cistern_scenario::liar::LiarEnvironment;
use cistern_scenario::link_log::{LinkRecord, Outage};
use cistern_scenario::plan::DEFAULT_SEED_PEERS;
use cistern_scenario::random::derive_rng;
use cistern_scenario::selection::select_nodes;
use cistern_scenario::shared::LinkFaults;
use cistern_scenario::spec::{Action, EventSpec, Scenario};
use rand::seq::IndexedRandom;

use crate::archive::can_retire;
use crate::node::Node;
use crate::store::Store;
use crate::time::{NEVER_NS, TimerQueue, convert_to_ns, convert_to_s};
use crate::world::{NodeIndex, World};

/// An event that has been applied and not undone.
struct ActiveEvent<'a> {
    spec: &'a EventSpec,
    nodes: Vec<NodeIndex>,
    end_ns: u64,
}

/// What remains to be done in a run. Its own times are on the run's clock.
pub struct Timeline<'a> {
    seed: u64,
    pending_starts: TimerQueue<NodeIndex>,
    pub pending_events: Vec<(u64, &'a EventSpec)>,
    active_events: Vec<ActiveEvent<'a>>,
}

impl<'a> Timeline<'a> {
    pub fn new(scenario: &'a Scenario, world: &World) -> Self {
        let mut pending_starts = TimerQueue::default();
        for (index, plan) in world.plans.iter().enumerate() {
            plan.start_s.inspect(|&start_s| pending_starts.push(convert_to_ns(start_s), index));
        }
        let pending_events = (0..).zip(&scenario.events).collect();
        Self { seed: scenario.seed, pending_starts, pending_events, active_events: Vec::new() }
    }

    /// Does everything that is due at `now_ns` and at the joiners' mean `progress`.
    pub fn advance_to(&mut self, world: &mut World, nodes: &mut [Node], now_ns: u64, progress: f64) {
        let run_ns = now_ns - world.start_ns;
        let retirements = self.pending_events.iter().filter(|(_, spec)| spec.action == Action::Retire);
        let end_ns = (retirements.filter_map(|(_, spec)| spec.at_s.map(convert_to_ns)))
            .filter(|&at_ns| at_ns <= run_ns && !can_retire(world, nodes))
            .fold(run_ns + 1, u64::min);
        let is_triggered = |spec: &EventSpec| {
            spec.at_s.is_some_and(|at_s| convert_to_ns(at_s) < end_ns)
                || spec.at_progress.is_some_and(|at| at <= progress)
        };
        // Events precede starts, so that a joiner's seed peers are up after the events of the same instant.
        while let Some(position) = self.pending_events.iter().position(|(_, spec)| is_triggered(spec)) {
            let (event_index, spec) = self.pending_events.remove(position);
            self.apply_event(world, nodes, now_ns, event_index, spec);
        }
        self.finish_due_work(world, nodes, now_ns, run_ns, end_ns);
    }

    /// Undoes every event, starts every node, and cancels the events that have not happened.
    pub fn heal_faults(&mut self, world: &mut World, nodes: &mut [Node], now_ns: u64) {
        self.pending_events.clear();
        self.finish_due_work(world, nodes, now_ns, NEVER_NS, NEVER_NS);
    }

    /// Undoes the events that end by `run_ns`, and starts the nodes whose time is before `end_ns`.
    fn finish_due_work(
        &mut self,
        world: &mut World,
        nodes: &mut [Node],
        now_ns: u64,
        run_ns: u64,
        end_ns: u64,
    ) {
        let mut starting = Vec::new();
        while let Some(position) = self.active_events.iter().position(|event| event.end_ns <= run_ns) {
            let event = self.active_events.remove(position);
            for index in event.nodes {
                match event.spec.action {
                    Action::Kill | Action::Restart | Action::Wipe | Action::Damage => starting.push(index),
                    Action::Retire => {}
                    Action::Pause => nodes[index].is_paused = false,
                    Action::Throttle | Action::Isolate | Action::Partition => {
                        nodes[index].link_fault_count -= 1
                    }
                }
            }
            self.apply_link_faults(world, nodes, now_ns);
        }
        starting.extend(std::iter::from_fn(|| self.pending_starts.pop_due(end_ns.checked_sub(1)?)));
        start_nodes(world, nodes, now_ns, &starting);
    }

    fn apply_event(
        &mut self,
        world: &mut World,
        nodes: &mut [Node],
        now_ns: u64,
        event_index: u64,
        spec: &'a EventSpec,
    ) {
        // A link fault can also be in place before a node's first start.
        let is_candidate = |node: &&Node| {
            world.plans[node.index].group.is_selected_by(&spec.group)
                && (node.is_responsive()
                    || (spec.action.is_link_fault() && node.observer.first_start_ns.is_none()))
        };
        let (candidates, count) =
            (nodes.iter().filter(is_candidate).collect(), spec.count.unwrap_or(usize::MAX));
        let mut rng = derive_rng(self.seed, "event", event_index);
        let selected = select_nodes(&world.chain.blocks, candidates, spec.select, count, &mut rng);
        let selected: Vec<NodeIndex> = selected.iter().map(|node| node.index).collect();
        for &index in &selected {
            let node = &mut nodes[index];
            match spec.action {
                Action::Kill | Action::Restart | Action::Retire | Action::Wipe | Action::Damage => {
                    node.kill_process(world, now_ns)
                }
                Action::Pause => node.is_paused = true,
                Action::Throttle | Action::Isolate | Action::Partition => node.link_fault_count += 1,
            }
            if matches!(spec.action, Action::Wipe | Action::Damage) {
                node.is_damaged = spec.action == Action::Damage;
            }
            if spec.action == Action::Wipe {
                node.observer.disk_fault_count += 1;
                node.store = Store::create_empty(&world.plans[index], &mut node.rng);
                node.store.add_key_history(&world.chain, true);
            }
        }
        if let Some(outage) = Outage::from_event(spec, convert_to_s(now_ns - world.start_ns)) {
            for &index in &selected {
                world.environment.record_link(world.get_address(index), LinkRecord::Outage(outage));
            }
        }
        let duration_s = spec.get_duration_s();
        let end_ns =
            duration_s.map_or(NEVER_NS, |duration_s| now_ns - world.start_ns + convert_to_ns(duration_s));
        self.active_events.push(ActiveEvent { spec, nodes: selected, end_ns: end_ns.min(NEVER_NS) });
        self.apply_link_faults(world, nodes, now_ns);
    }

    fn apply_link_faults(&self, world: &mut World, nodes: &mut [Node], now_ns: u64) {
        world.faults = LinkFaults::default();
        for event in &self.active_events {
            world.faults.add_event(
                event.spec,
                event.nodes.iter().map(|&index| world.plans[index].profile.address.ip()),
            );
        }
        nodes.iter_mut().for_each(|node| node.apply_faults(world, now_ns));
    }
}

/// Starts those of `starting` that have no process. Their seeds are nodes that are up or, if there are too few
/// of those, nodes that start now, and then any.
pub fn start_nodes(world: &World, nodes: &mut [Node], now_ns: u64, starting: &[NodeIndex]) {
    if starting.is_empty() {
        return;
    }
    let up: Vec<NodeIndex> = nodes.iter().filter(|node| node.is_up()).map(|node| node.index).collect();
    let is_archive =
        |&index: &NodeIndex| world.plans[index].group.is_archive() && world.plans[index].group.inbound;
    let archive = up.iter().copied().find(is_archive);
    let all: Vec<NodeIndex> = (0..nodes.len()).collect();
    let list_candidates = |is_honest: bool| {
        [&up[..], starting, &all].map(|indices| {
            let is_candidate = |&index: &NodeIndex| {
                let group = &world.plans[index].group;
                group.inbound && group.is_honest() == is_honest
            };
            indices.iter().copied().filter(is_candidate).collect::<Vec<_>>()
        })
    };
    let (honest_candidates, lying_candidates) = (list_candidates(true), list_candidates(false));
    for &index in starting {
        let node = &mut nodes[index];
        if node.is_running() {
            continue;
        }
        if let Some(archive) = archive.filter(|_| world.plans[index].group.seed_peers.is_none()) {
            node.start_process(world, now_ns, vec![world.get_address(archive)]);
            continue;
        }
        let counts = world.plans[index].group.seed_peers.unwrap_or(DEFAULT_SEED_PEERS);
        let mut seeds: Vec<SocketAddr> = Vec::new();
        for (tiers, count) in [(&honest_candidates, counts.honest), (&lying_candidates, counts.liars)] {
            let drawn = tiers.iter().flat_map(|tier| tier.sample(&mut node.rng, count.saturating_add(1)));
            seeds.extend(
                drawn.filter(|&&other| other != index).take(count).map(|&other| world.get_address(other)),
            );
        }
        node.start_process(world, now_ns, seeds);
    }
}
