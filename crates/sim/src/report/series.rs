//! Each group's link utilization and progress over time.

use std::ops::Range;

use cistern_scenario::profile::get_bytes_per_s;
use cistern_scenario::spec::Scenario;
use serde::Serialize;

use crate::counters::{Counter, Counters};
use crate::node::Node;
use crate::time::{SECOND_NS, convert_to_s};
use crate::world::{NodeIndex, World};

/// The state of a group at the end of one second. Rates and counts are means over its nodes.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sample {
    /// The end of the second, on the run's clock.
    pub time_s: f64,
    /// All received bytes.
    pub download_bytes_per_s: f64,
    /// The bytes of droplets that resolved a symbol.
    pub resolving_bytes_per_s: f64,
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

struct GroupSeries {
    members: Range<NodeIndex>,
    /// The sums over the members at the last sample.
    totals: Counters,
    samples: Vec<Sample>,
}

pub(crate) struct SeriesRecorder {
    next_sample_ns: u64,
    groups: Vec<GroupSeries>,
}

impl SeriesRecorder {
    pub(crate) fn new(scenario: &Scenario, start_ns: u64) -> Self {
        let groups = scenario.groups.iter().scan(0, |end, group| {
            *end += group.count;
            Some(GroupSeries {
                members: *end - group.count..*end,
                totals: Counters::default(),
                samples: Vec::new(),
            })
        });
        Self { next_sample_ns: start_ns + SECOND_NS, groups: groups.collect() }
    }

    /// Adds a sample if one is due.
    pub(crate) fn record_sample(&mut self, world: &World, nodes: &[Node], now_ns: u64) {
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
            let get_mean = |get_value: &dyn Fn(&Node) -> f64| {
                members.iter().map(get_value).sum::<f64>() / members.len() as f64
            };
            let get_profile = |node: &Node| &world.plans[node.index].profile;
            group.samples.push(Sample {
                time_s: convert_to_s(now_ns - world.start_ns),
                download_bytes_per_s: get_rate(Counter::DownloadedBytes),
                resolving_bytes_per_s: get_rate(Counter::ResolvingBytes),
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

    /// Returns the members and the samples of each group, in the scenario's order.
    pub(crate) fn into_groups(self) -> impl Iterator<Item = (Range<NodeIndex>, Vec<Sample>)> {
        self.groups.into_iter().map(|group| (group.members, group.samples))
    }
}
