//! Who got the capacity of the honest uplinks, and for what.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use cistern_scenario::profile::get_bytes_per_s;
use cistern_scenario::spec::Scenario;
use serde::Serialize;

use crate::counters::Counter;
use crate::node::Node;
use crate::traffic::{Traffic, TrafficBytes};
use crate::world::World;

/// The text omits rows with a smaller share of the capacity.
const MIN_PRINTED_FRACTION: f64 = 0.002;

/// What the limited uplinks of honest groups could have sent during the run. Each map is by sending group.
#[derive(Clone, Debug, Serialize)]
pub struct UplinkAccount {
    /// The sum of the rates times the length of the run.
    pub capacity_bytes: BTreeMap<String, f64>,
    /// The part that no receiver acknowledged: idle time, and segments that a downlink dropped.
    pub idle_bytes: BTreeMap<String, f64>,
    /// The part that was acknowledged and is in no row: handshakes, framing, and bytes for closed connections.
    pub overhead_bytes: BTreeMap<String, f64>,
    /// The rest, largest first.
    pub rows: Vec<UplinkRow>,
}

/// The bytes of one kind that one group has received.
#[derive(Clone, Debug, Serialize)]
pub struct UplinkRow {
    /// The receiving group.
    pub receiver: String,
    /// What the bytes were for.
    pub traffic: Traffic,
    /// By sending group.
    pub bytes: BTreeMap<String, f64>,
}

impl UplinkAccount {
    pub(super) fn measure(scenario: &Scenario, world: &World, nodes: &[Node], run_s: f64) -> Self {
        let sum_group = |group_index, get_value: &dyn Fn(&Node) -> f64| -> f64 {
            nodes.iter().filter(|node| world.group_indices[node.index] == group_index).map(get_value).sum()
        };
        let get_capacity = |node: &Node| get_bytes_per_s(world.plans[node.index].profile.uplink_mbit) * run_s;
        let senders = Vec::from_iter(
            (scenario.groups.iter().enumerate())
                .filter(|&(index, group)| group.is_honest() && sum_group(index, &get_capacity).is_normal()),
        );
        let map_senders = |get_bytes: &dyn Fn(usize, &str) -> f64| {
            BTreeMap::from_iter(
                senders.iter().map(|&(index, group)| (group.name.clone(), get_bytes(index, &group.name))),
            )
        };
        let mut rows = Vec::new();
        for (receiver_index, receiver) in scenario.groups.iter().enumerate() {
            for (traffic, _) in TrafficBytes::default() {
                let bytes = map_senders(&|index, _| {
                    sum_group(receiver_index, &|node| node.transport.received_bytes[index][traffic] as f64)
                });
                rows.push(UplinkRow { receiver: receiver.name.clone(), traffic, bytes });
            }
        }
        rows.retain(|row| sum_bytes(&row.bytes) > 0.0);
        rows.sort_by(|left, right| sum_bytes(&right.bytes).total_cmp(&sum_bytes(&left.bytes)));
        let sum_sent_bytes = |index| sum_group(index, &|node| node.counters[Counter::UploadedBytes] as f64);
        Self {
            capacity_bytes: map_senders(&|index, _| sum_group(index, &get_capacity)),
            idle_bytes: map_senders(&|index, _| sum_group(index, &get_capacity) - sum_sent_bytes(index)),
            overhead_bytes: map_senders(&|index, name| {
                sum_sent_bytes(index) - rows.iter().map(|row| row.bytes[name]).sum::<f64>()
            }),
            rows,
        }
    }

    /// Returns the bytes of `traffic` that the group `receiver` got from all senders.
    pub fn sum_received_bytes(&self, receiver: &str, traffic: Traffic) -> f64 {
        let rows = self.rows.iter().filter(|row| row.receiver == receiver && row.traffic == traffic);
        rows.map(|row| sum_bytes(&row.bytes)).sum()
    }
}

fn sum_bytes(bytes: &BTreeMap<String, f64>) -> f64 {
    bytes.values().sum()
}

impl Display for UplinkAccount {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let capacity_bytes = sum_bytes(&self.capacity_bytes);
        if capacity_bytes == 0.0 {
            return Ok(());
        }
        write!(formatter, "{:<40} {:>8} {:>5}", "honest uplinks; % of each sending group", "MB", "all")?;
        self.capacity_bytes.keys().try_for_each(|name| write!(formatter, " {name:>5}"))?;
        let rows = self.rows.iter().map(|row| (format!("{:?} to {}", row.traffic, row.receiver), &row.bytes));
        let rows = (rows.filter(|(_, bytes)| sum_bytes(bytes) >= MIN_PRINTED_FRACTION * capacity_bytes))
            .chain([("Overhead".into(), &self.overhead_bytes), ("Idle".into(), &self.idle_bytes)]);
        for (label, bytes) in rows {
            let (total_mb, percent) = (sum_bytes(bytes) / 1e6, 100.0 * sum_bytes(bytes) / capacity_bytes);
            write!(formatter, "\n  {label:<38} {total_mb:8.0} {percent:5.1}")?;
            for (name, byte_count) in bytes {
                let (percent, width) = (100.0 * byte_count / self.capacity_bytes[name], name.len().max(5));
                write!(formatter, " {percent:width$.1}")?;
            }
        }
        writeln!(formatter)
    }
}
