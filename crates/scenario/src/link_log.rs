//! What the limit needs to know of a run beyond its plan: outages, and the bytes of conditional sources.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::spec::{Action, EventSpec};

/// A time in which a node's link is down or throttled.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    /// On the run's clock.
    pub start_s: f64,
    /// `None` if it never ends.
    pub duration_s: Option<f64>,
    /// The rate that remains in each direction.
    pub rate_mbit: f64,
}

impl Outage {
    /// Returns `None` for a partition, within whose sides nodes still serve.
    pub fn from_event(spec: &EventSpec, start_s: f64) -> Option<Self> {
        let rate_mbit = match spec.action {
            Action::Partition => return None,
            Action::Throttle => spec.get_throttle_mbit(),
            _ => 0.0,
        };
        Some(Self { start_s, duration_s: spec.get_duration_s(), rate_mbit })
    }
}

/// A response that a liar's node received for a request of its own, and so not as a greedy client.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayPayload {
    /// The peer that sent it.
    pub sender: IpAddr,
    /// When it was complete, on the run's clock.
    pub time_s: f64,
    /// Its length.
    pub byte_count: u64,
}

/// One observation of a node's link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkRecord {
    /// A liar sent a true payload of this length to this peer.
    TruePayload(IpAddr, u64),
    /// A greedy node received a payload of this length from this peer, while a joiner lacked history.
    GreedyPayload(IpAddr, u64),
    /// A liar received a payload while a joiner lacked history.
    RelayPayload(RelayPayload),
    /// An event impaired the node.
    Outage(Outage),
}

/// The sums of one node's records.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkHistory {
    /// By receiver.
    pub true_bytes: BTreeMap<IpAddr, u64>,
    /// By sender.
    pub greedy_bytes: BTreeMap<IpAddr, u64>,
    /// In the order of their arrival.
    #[serde(default)]
    pub relay_payloads: Vec<RelayPayload>,
    /// They may overlap.
    pub outages: Vec<Outage>,
}

/// The histories of a run, by listen address.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkLog(pub BTreeMap<SocketAddr, LinkHistory>);

impl LinkLog {
    /// Adds `record` to the history of the node at `address`.
    pub fn add_record(&mut self, address: SocketAddr, record: LinkRecord) {
        let history = self.0.entry(address).or_default();
        match record {
            LinkRecord::TruePayload(peer, bytes) => *history.true_bytes.entry(peer).or_default() += bytes,
            LinkRecord::GreedyPayload(peer, bytes) => *history.greedy_bytes.entry(peer).or_default() += bytes,
            LinkRecord::RelayPayload(payload) => history.relay_payloads.push(payload),
            LinkRecord::Outage(outage) => history.outages.push(outage),
        }
    }
}
