//! What the runner tells one node process about its link, clock and behaviors.

use std::net::SocketAddr;

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::random::derive_rng;
use crate::shared::SharedDirectory;
use crate::spec::Behavior;

/// The sampled values of one node. They stay the same across its restarts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeProfile {
    /// The name of the node's group.
    pub group: String,
    /// Seeds the node's own random choices.
    pub seed: u64,
    /// Equal within a group, so that its nodes can derive shared state without communication.
    pub group_seed: u64,
    /// The listen address, whose IP address is also the source of outgoing connections.
    pub address: SocketAddr,
    /// The sending rate over all connections; `None` is unlimited.
    pub uplink_mbit: Option<f64>,
    /// The receiving rate over all connections; `None` is unlimited.
    pub downlink_mbit: Option<f64>,
    /// The round-trip time that this node adds to each of its connections.
    pub rtt_ms: f64,
    /// Whether the node accepts inbound connections.
    pub inbound: bool,
    /// The probability of [`Self::can_punch_hole`].
    pub hole_punch_fraction: f64,
    /// Equal for all nodes, so that both ends of a connection make the same draw.
    pub scenario_seed: u64,
    /// Whether an event may list this node in [`LinkFaults`](crate::shared::LinkFaults).
    pub has_link_faults: bool,
    /// The error of the node's wall clock; negative is slow.
    pub clock_offset_s: f64,
    /// `false` if the node offers no slice; see [`hide_slice`](crate::liar::hide_slice).
    pub is_minting: bool,
    /// Empty for an honest node.
    pub behaviors: Vec<Behavior>,
    /// The state that the runner publishes to all nodes.
    pub shared_directory: SharedDirectory,
}

impl NodeProfile {
    /// Creates the profile of an honest node with an unlimited link and a correct clock.
    pub fn new(address: SocketAddr, shared_directory: SharedDirectory) -> Self {
        Self {
            group: String::new(),
            seed: 0,
            group_seed: 0,
            address,
            uplink_mbit: None,
            downlink_mbit: None,
            rtt_ms: 0.0,
            inbound: true,
            hole_punch_fraction: 0.0,
            scenario_seed: 0,
            has_link_faults: false,
            clock_offset_s: 0.0,
            is_minting: true,
            behaviors: Vec::new(),
            shared_directory,
        }
    }

    /// Returns whether a simultaneous open succeeds with the undialable node that listens at `address`.
    pub fn can_punch_hole(&self, address: SocketAddr) -> bool {
        self.hole_punch_fraction > 0.0 && {
            let purpose = format!("hole punch {} {}", self.address.min(address), self.address.max(address));
            derive_rng(self.scenario_seed, &purpose, 0).random_bool(self.hole_punch_fraction)
        }
    }

    /// Returns whether the node's connections pass through the link shaper.
    pub fn is_shaped(&self) -> bool {
        self.uplink_mbit.is_some()
            || self.downlink_mbit.is_some()
            || self.rtt_ms > 0.0
            || !self.inbound
            || self.has_link_faults
    }

    /// Returns whether the node differs in any way from a plain `cistern node`.
    pub fn needs_hooks(&self) -> bool {
        self.is_shaped() || self.clock_offset_s != 0.0 || !self.is_minting || !self.behaviors.is_empty()
    }
}

/// Converts a link rate. `None` is an unlimited rate.
pub fn get_bytes_per_s(rate_mbit: Option<f64>) -> f64 {
    rate_mbit.map_or(f64::INFINITY, |rate_mbit| rate_mbit * 1e6 / 8.0)
}
