//! The state that all nodes share. While nodes run, only the inboxes change.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use cistern_scenario::plan::{NodePlan, list_addresses, sample_plans};
use cistern_scenario::shared::{LinkFaults, SharedDirectory};
use cistern_scenario::spec::Scenario;
use parking_lot::Mutex;

use crate::chain::Chain;
use crate::liar::SimulatedEnvironment;
use crate::time::{MILLISECOND_NS, NEVER_NS, STEP_NS, TimerQueue, convert_to_ns};
use crate::transport::Packet;

/// Each node has its own /24 in `127.0.0.0/8`, and some are left for made-up peers.
const MAX_NODE_COUNT: usize = 64_000;
const DEFAULT_TICK_MS: f64 = 0.5;
const PEER_PORT: u16 = 17_600;

/// The position of a node in [`World::plans`].
pub type NodeIndex = usize;

/// The settings of a run that a scenario file does not have.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// The probability that a job fails with a local disk error
    #[arg(long, value_name = "PROBABILITY", default_value_t = 0.0, value_parser = parse_probability)]
    pub disk_error_rate: f64,

    /// Delay each job by a random time of up to this many milliseconds
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub max_job_delay_ms: u32,

    /// After the run, undo every fault and require all honest nodes to catch up within this time
    #[arg(long, value_name = "SECONDS")]
    pub heal_timeout_s: Option<f64>,

    /// Require each honest node to verify data that it lacks within this time, and to report no block as unavailable
    #[arg(long, value_name = "SECONDS")]
    pub progress_timeout_s: Option<f64>,

    /// Require each honest stored node to hold at most this many outbound sockets at one time, dials included
    #[arg(long, value_name = "N")]
    pub max_socket_count: Option<u64>,

    /// Post live blocks only to the nodes of this group [default: all honest full nodes]
    #[arg(long, value_name = "GROUP")]
    pub fed_group: Option<String>,

    /// Post no block in this many first seconds of the run, and then the backlog at once
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0)]
    pub ledger_outage_s: f64,

    /// Let each uplink serve its connections in turn, as a fair-queueing router and --upload-limit do
    #[arg(long)]
    pub fair_queueing: bool,

    /// The resolution of time, which must divide 50. A longer tick runs faster and adds latency [default: 0.5]
    #[arg(long, value_name = "MS")]
    pub tick_ms: Option<f64>,

    /// Limit the address book of each stored node, to fit a large network in memory [default: as in a real node]
    #[arg(long, value_name = "N")]
    pub max_address_count: Option<usize>,

    /// Print a line to standard error for each virtual second
    #[arg(long)]
    pub progress: bool,

    /// Print the events and actions of this node, such as `newcomer.0`, to standard error
    #[arg(long, value_name = "NAME")]
    pub trace_node: Option<String>,
}

fn parse_probability(text: &str) -> Result<f64> {
    let value = text.parse()?;
    ensure!((0.0..=1.0).contains(&value), "{value} is not between 0 and 1");
    Ok(value)
}

pub struct World {
    pub options: Options,
    pub chain: Chain,
    pub plans: Vec<NodePlan>,
    /// For each node, the index of its group in the scenario.
    pub group_indices: Vec<usize>,
    pub group_count: usize,
    pub faults: LinkFaults,
    pub environment: Arc<SimulatedEnvironment>,
    /// A node handles one batch of events at each multiple of this time. It is also the least latency.
    pub tick_ns: u64,
    /// The start of the run's clock; [`NEVER_NS`] while the stored nodes connect.
    pub start_ns: u64,
    /// What each node adds to the one-way latency of its connections.
    latencies_ns: Vec<u64>,
    inboxes: Vec<Mutex<TimerQueue<Packet>>>,
    /// When each node has its next event. An element is written only under the lock of its inbox.
    due_times_ns: Vec<AtomicU64>,
}

impl World {
    pub fn new(scenario: &Scenario, options: &Options) -> Result<Self> {
        let node_count = scenario.groups.iter().map(|group| group.count).fold(0, usize::saturating_add);
        ensure!(
            node_count <= MAX_NODE_COUNT,
            "the scenario has {node_count} nodes; the limit is {MAX_NODE_COUNT}"
        );
        if let Some(name) = &options.fed_group {
            ensure!(
                scenario.groups.iter().any(|group| group.name == *name && group.takes_posts()),
                "--fed-group {name} is no group of honest full nodes"
            );
        }
        let tick_ms = options.tick_ms.unwrap_or(DEFAULT_TICK_MS);
        let tick_ns = (tick_ms * MILLISECOND_NS as f64) as u64;
        ensure!(
            STEP_NS.is_multiple_of(tick_ns),
            "--tick-ms {tick_ms} does not divide {} ms",
            STEP_NS / MILLISECOND_NS
        );
        let mut chain = Chain::generate(scenario)?;
        let plans = sample_plans(
            scenario,
            &chain.blocks,
            derive_address,
            Path::new(""),
            &SharedDirectory(PathBuf::new()),
        );
        let liars = plans.iter().filter(|plan| !plan.group.is_honest());
        chain.statements.forged_slices = liars.filter_map(|plan| plan.slice_id).collect();
        if let Some(name) = &options.trace_node {
            ensure!(plans.iter().any(|plan| plan.name == *name), "the scenario has no node called {name:?}");
        }
        Ok(Self {
            options: options.clone(),
            chain,
            group_indices: (scenario.groups.iter().enumerate())
                .flat_map(|(index, group)| std::iter::repeat_n(index, group.count))
                .collect(),
            group_count: scenario.groups.len(),
            faults: LinkFaults::default(),
            environment: Arc::new(SimulatedEnvironment::new(list_addresses(&plans, derive_address))),
            tick_ns,
            start_ns: NEVER_NS,
            latencies_ns: plans
                .iter()
                .map(|plan| convert_to_ns(plan.profile.rtt_ms / 2000.0).min(NEVER_NS / 16))
                .collect(),
            inboxes: plans.iter().map(|_| Mutex::default()).collect(),
            due_times_ns: plans.iter().map(|_| AtomicU64::new(NEVER_NS)).collect(),
            plans,
        })
    }

    /// Returns the first node that has the address `ip`.
    pub fn find_node(&self, ip: IpAddr) -> Option<NodeIndex> {
        let IpAddr::V4(ipv4) = ip else { return None };
        let [_, high, low, _] = ipv4.octets();
        let index = usize::from(u16::from_be_bytes([high, low]));
        (index < self.plans.len() && self.get_address(index).ip() == ip).then_some(index)
    }

    /// Returns the node that listens on `address`. Nodes that share an IP address are consecutive.
    pub fn find_listener(&self, address: SocketAddr) -> Option<NodeIndex> {
        (self.find_node(address.ip())?..self.plans.len())
            .take_while(|&node| self.get_address(node).ip() == address.ip())
            .find(|&node| self.get_address(node) == address)
    }

    pub fn get_address(&self, node: NodeIndex) -> SocketAddr {
        self.plans[node].profile.address
    }

    /// Returns the one-way latency, which is a positive multiple of the tick.
    pub fn get_latency_ns(&self, first: NodeIndex, second: NodeIndex) -> u64 {
        self.round_latency(self.latencies_ns[first] + self.latencies_ns[second])
    }

    /// Returns the least latency.
    pub fn get_lookahead_ns(&self) -> u64 {
        self.round_latency(2 * self.latencies_ns.iter().min().unwrap_or(&0))
    }

    /// Returns when the node's next packet can reach the core; [`NEVER_NS`] if it has no event before `end_ns`.
    pub fn get_core_arrival_ns(&self, node: NodeIndex, end_ns: u64) -> u64 {
        let due_ns = self.get_due_ns(node);
        // The first nanosecond is borrowed from the receiver's side, so that nodes without latency advance.
        if due_ns < end_ns { due_ns + self.latencies_ns[node].max(1) } else { NEVER_NS }
    }

    /// Returns the time before which no packet that reaches the core from `core_ns` on can reach `node`.
    pub fn get_horizon_ns(&self, node: NodeIndex, core_ns: u64) -> u64 {
        core_ns + self.latencies_ns[node].saturating_sub(1)
    }

    /// `rank` orders packets that arrive together, so that the order of the calls does not matter.
    pub fn post_packet(&self, receiver: NodeIndex, arrival_ns: u64, rank: u64, packet: Packet) {
        let mut inbox = self.inboxes[receiver].lock();
        inbox.push_ranked(arrival_ns, rank, packet);
        self.due_times_ns[receiver].fetch_min(arrival_ns, Ordering::Relaxed);
    }

    pub fn take_packet(&self, receiver: NodeIndex, now_ns: u64) -> Option<Packet> {
        self.inboxes[receiver].lock().pop_due(now_ns)
    }

    /// Records and returns the earlier of `timer_ns` and the arrival of the node's next packet.
    pub fn schedule_node(&self, node: NodeIndex, timer_ns: u64) -> u64 {
        let inbox = self.inboxes[node].lock();
        let due_ns = inbox.get_due_ns().min(timer_ns.min(NEVER_NS).next_multiple_of(self.tick_ns));
        self.due_times_ns[node].store(due_ns, Ordering::Relaxed);
        due_ns
    }

    pub fn get_due_ns(&self, node: NodeIndex) -> u64 {
        self.due_times_ns[node].load(Ordering::Relaxed)
    }

    fn round_latency(&self, latency_ns: u64) -> u64 {
        latency_ns.max(1).next_multiple_of(self.tick_ns)
    }
}

/// Returns the listen address of a node that shares none. Addresses ascend with the index. On loopback, each /24 counts
/// as an independent holder.
pub fn derive_address(node: NodeIndex) -> SocketAddr {
    let [high, low] = (node as u16).to_be_bytes();
    (Ipv4Addr::new(127, high, low, 1), PEER_PORT).into()
}
