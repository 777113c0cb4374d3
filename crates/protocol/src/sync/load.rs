//! The load that a node announces, so that the uplinks that history does not fill carry the new blocks.

use std::time::Duration;

use crate::fetch::Peers;
use crate::state::local::LocalChain;
use crate::wire::message::{Load, MAX_NEW_BLOCK_COUNT};

const TIME_CONSTANT_S: f64 = 3.0;
/// The backlog fractions above which a node becomes and stays `Serving`. Each change costs announcements.
const ENTRY_FRACTION: f64 = 0.4;
const EXIT_FRACTION: f64 = 0.1;

#[derive(Debug, Default)]
pub(crate) struct LoadMonitor {
    load: Load,
    /// The moving average of the fraction of time in which requests for history wait for the uplink.
    backlog_fraction: f64,
    updated_at: Duration,
}

impl LoadMonitor {
    pub(crate) fn get_load(&self) -> Load {
        self.load
    }

    /// Whether this node is idle and nobody has dialed it, while its peers are loaded.
    pub(crate) fn needs_clients(&self, peers: &Peers) -> bool {
        self.load == Load::Idle
            && peers.iter().all(|(_, peer)| peer.info.is_outbound || peer.info.is_introduced)
            && peers.are_loaded()
    }

    pub(crate) fn update(
        &mut self,
        now: Duration,
        local: &LocalChain,
        is_fetching_history: bool,
        has_backlog: bool,
    ) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        let weight = (elapsed.as_secs_f64() / TIME_CONSTANT_S).min(1.0);
        self.backlog_fraction += weight * (f64::from(u8::from(has_backlog)) - self.backlog_fraction);
        let threshold = if self.load == Load::Serving { EXIT_FRACTION } else { ENTRY_FRACTION };
        self.load = if is_fetching_history
            && local.get_first_missing_height() + MAX_NEW_BLOCK_COUNT < local.get_next_height()
        {
            Load::Syncing
        } else if self.backlog_fraction > threshold {
            Load::Serving
        } else {
            Load::Idle
        };
    }
}
