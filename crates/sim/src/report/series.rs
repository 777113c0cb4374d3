//! Each group's link utilization and progress over time.

use std::ops::Range;

use cistern_scenario::profile::get_bytes_per_s;
use cistern_scenario::spec::Scenario;
use enum_map::EnumMap;
use serde::Serialize;

use crate::counters::{Counter, Counters};
use crate::node::Node;
use crate::time::{MILLISECOND_NS, SECOND_NS, STEP_NS, convert_to_ns, convert_to_s};
use crate::traffic::{Traffic, TrafficBytes};
use crate::world::{NodeIndex, World};

/// A node's queues are sampled once in this many steps. It is prime, so that samples fall in every phase of a block.
const QUEUE_SAMPLE_STEP_COUNT: usize = 7;

/// The state of a group at the end of one second. Rates and counts are means over its nodes.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sample {
    /// The end of the second, on the run's clock.
    pub time_s: f64,
    /// All received bytes.
    pub download_bytes_per_s: f64,
    /// The bytes of droplets that resolved a symbol.
    pub resolving_bytes_per_s: f64,
    /// The bytes that honest nodes sent, by purpose.
    pub traffic_bytes_per_s: EnumMap<Traffic, f64>,
    /// The used fraction of the group's downlinks; 0 if they are unlimited.
    pub downlink_utilization: f64,
    /// The used fraction of the group's uplinks; 0 if they are unlimited.
    pub uplink_utilization: f64,
    /// The delivered fraction of the lacked bytes.
    pub progress: f64,
    /// Open connections.
    pub connection_count: f64,
    /// Requests without a complete response.
    pub request_count: f64,
    /// The number of nodes that have been ready.
    pub ready_count: usize,
}

pub(crate) struct GroupSeries {
    pub members: Range<NodeIndex>,
    pub samples: Vec<Sample>,
    /// The delays in the uplink and the downlink of running members, from the start of the first joiner, if any.
    pub queue_delays_ms: Vec<[u32; 2]>,
    /// The sums over the members at the last sample.
    totals: Counters,
    traffic_totals: TrafficBytes,
}

pub(crate) struct SeriesRecorder {
    next_sample_ns: u64,
    first_queue_sample_ns: u64,
    groups: Vec<GroupSeries>,
    honest_group_indices: Vec<usize>,
}

impl SeriesRecorder {
    pub(crate) fn new(scenario: &Scenario, world: &World) -> Self {
        let groups = scenario.groups.iter().scan(0, |end, group| {
            *end += group.count;
            Some(GroupSeries {
                members: *end - group.count..*end,
                totals: Counters::default(),
                traffic_totals: TrafficBytes::default(),
                samples: Vec::new(),
                queue_delays_ms: Vec::new(),
            })
        });
        let joiners = world.plans.iter().filter(|plan| plan.group.is_joiner());
        let first_join_s = joiners.filter_map(|plan| plan.start_s).reduce(f64::min).unwrap_or(0.0);
        Self {
            next_sample_ns: world.start_ns + SECOND_NS,
            first_queue_sample_ns: world.start_ns + convert_to_ns(first_join_s),
            groups: groups.collect(),
            honest_group_indices: (0..scenario.groups.len())
                .filter(|&index| scenario.groups[index].is_honest())
                .collect(),
        }
    }

    /// Adds a sample if one is due.
    pub(crate) fn record_sample(&mut self, world: &World, nodes: &[Node], now_ns: u64) {
        if now_ns >= self.first_queue_sample_ns {
            self.sample_queues(nodes, now_ns);
        }
        if now_ns < self.next_sample_ns {
            return;
        }
        self.next_sample_ns += SECOND_NS;
        for group in self.groups.iter_mut().filter(|group| !group.members.is_empty()) {
            let members = &nodes[group.members.clone()];
            let totals = Counters::from_fn(|counter| members.iter().map(|node| node.counters[counter]).sum());
            let previous_totals = std::mem::replace(&mut group.totals, totals);
            let get_rate =
                |counter| (totals[counter] - previous_totals[counter]) as f64 / members.len() as f64;
            let traffic_totals = TrafficBytes::from_fn(|traffic| {
                let sum_members = |&sender_index: &usize| -> u64 {
                    members.iter().map(|node| node.transport.received_bytes[sender_index][traffic]).sum()
                };
                self.honest_group_indices.iter().map(sum_members).sum()
            });
            let previous_traffic = std::mem::replace(&mut group.traffic_totals, traffic_totals);
            let get_mean = |get_value: &dyn Fn(&Node) -> f64| {
                members.iter().map(get_value).sum::<f64>() / members.len() as f64
            };
            let get_profile = |node: &Node| &world.plans[node.index].profile;
            group.samples.push(Sample {
                time_s: convert_to_s(now_ns - world.start_ns),
                download_bytes_per_s: get_rate(Counter::DownloadedBytes),
                resolving_bytes_per_s: get_rate(Counter::ResolvingBytes),
                traffic_bytes_per_s: traffic_totals.map(|traffic, byte_count| {
                    (byte_count - previous_traffic[traffic]) as f64 / members.len() as f64
                }),
                downlink_utilization: get_rate(Counter::DownloadedBytes)
                    / get_mean(&|node| get_bytes_per_s(get_profile(node).downlink_mbit)),
                uplink_utilization: get_rate(Counter::UploadedBytes)
                    / get_mean(&|node| get_bytes_per_s(get_profile(node).uplink_mbit)),
                progress: get_mean(&|node| node.observer.get_progress(world)),
                connection_count: get_mean(&|node| node.transport.list_peers().len() as f64),
                request_count: get_mean(&|node| node.transport.count_outstanding_requests() as f64),
                ready_count: members.iter().filter(|node| node.observer.ready_state.is_some()).count(),
            });
        }
    }

    /// Returns the groups in the scenario's order.
    pub(crate) fn into_groups(self) -> Vec<GroupSeries> {
        self.groups
    }

    fn sample_queues(&mut self, nodes: &[Node], now_ns: u64) {
        let first_index = (now_ns / STEP_NS) as usize % QUEUE_SAMPLE_STEP_COUNT;
        for group in &mut self.groups {
            let members =
                nodes[group.members.clone()].iter().skip(first_index).step_by(QUEUE_SAMPLE_STEP_COUNT);
            group.queue_delays_ms.extend(members.filter(|node| node.is_running()).map(|node| {
                node.transport.get_queue_delays_ns(now_ns).map(|delay_ns| (delay_ns / MILLISECOND_NS) as u32)
            }));
        }
    }
}
