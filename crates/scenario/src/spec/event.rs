//! Faults and load that a scenario applies to a running network.

use serde::Deserialize;

/// One `[[event]]` table. Exactly one of `at_s` and `at_progress` is set.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EventSpec {
    /// Seconds since the start of the run's clock.
    pub at_s: Option<f64>,
    /// Mean progress of the honest joiners, from 0 to 1.
    pub at_progress: Option<f64>,
    /// What happens to the selected nodes.
    pub action: Action,
    /// The group whose running nodes are candidates.
    pub group: String,
    /// The number of nodes to select. Default: all candidates.
    pub count: Option<usize>,
    /// How the nodes are selected.
    #[serde(default)]
    pub select: Selection,
    /// Seconds until the action is undone; for `restart`, `wipe` and `damage`, the downtime.
    pub duration_s: Option<f64>,
    /// For `throttle`: the rate in each direction. Default: 1.
    pub rate_mbit: Option<f64>,
}

impl EventSpec {
    /// Returns the time until the action is undone; `None` if it never is.
    pub fn get_duration_s(&self) -> Option<f64> {
        self.duration_s
            .or(matches!(self.action, Action::Restart | Action::Wipe | Action::Damage).then_some(0.0))
    }

    /// Returns `rate_mbit` or its default.
    pub fn get_throttle_mbit(&self) -> f64 {
        self.rate_mbit.unwrap_or(1.0)
    }
}

/// What an event does to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Sends `SIGKILL`. The node starts again only if the event has a duration.
    Kill,
    /// Sends `SIGKILL` and starts the node again.
    Restart,
    /// Kills an archive and deletes its file. It waits until the archive has found history saved and all started
    /// joiners have been ready, and so do the events and starts that are not earlier.
    Retire,
    /// Sends `SIGSTOP`.
    Pause,
    /// Restarts the node with an empty data directory.
    Wipe,
    /// Restarts the node with flipped bytes in its data directory.
    Damage,
    /// Limits the node's link to `rate_mbit`.
    Throttle,
    /// Blocks all traffic of each selected node.
    Isolate,
    /// Blocks the traffic between the selected nodes and all others.
    Partition,
}

impl Action {
    /// Returns whether the action is applied by the link shaper inside the node process.
    pub fn is_link_fault(self) -> bool {
        matches!(self, Self::Throttle | Self::Isolate | Self::Partition)
    }
}

/// How nodes are selected from the candidates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    /// Uniformly at random.
    #[default]
    Random,
    /// Earliest first start.
    Oldest,
    /// Highest uplink rate.
    Fastest,
    /// Greedy attack on one epoch: every holder of the symbol with the fewest holders, repeatedly.
    RarestSymbol,
    /// Searched attack on one epoch: the nodes without which peeling resolves the fewest symbols.
    StoppingSet,
}

/// The `[reads]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadsSpec {
    /// The group that receives the reads.
    pub group: String,
    /// Reads issued each second, open loop.
    pub rate_per_s: f64,
    /// The exponent of the Zipf distribution over heights.
    pub zipf_exponent: f64,
    /// The time after which a read counts as failed.
    pub deadline_s: f64,
}
