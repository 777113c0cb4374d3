//! Raw bodies that are stored while their epoch's decoder is open become its symbols, so that no droplet repeats them.

use cistern_code::DecodeEvent;

use super::Rebuild;
use super::fetch::EpochFetch;
use crate::peers::Peering;
use crate::state::fetcher::Fetcher;
use crate::state::node::NodeState;
use crate::wire::event::Actions;
use crate::wire::job::Job;

#[derive(Debug)]
pub(super) struct RawSymbols {
    /// The bodies that the store lacked when the decoder last took its bodies.
    missing_body_count: u64,
    is_job_running: bool,
    /// Whether the events of the job are being applied. They are no progress of the peel, since the bodies are
    /// requested only for as long as that is stalled.
    pub(super) is_applying: bool,
}

impl RawSymbols {
    pub(super) fn new(node: &NodeState, epoch: u64) -> Self {
        let missing_body_count = node.local.count_missing_bodies(epoch);
        Self { missing_body_count, is_job_running: false, is_applying: false }
    }
}

impl EpochFetch {
    /// Starts a job if the store has gained bodies, and the whole epoch fits in memory. An epoch that is wholly raw needs no decoder.
    pub(super) fn add_raw_symbols(&mut self, node: &NodeState, actions: &mut Actions) {
        let missing_body_count = node.local.count_missing_bodies(self.epoch);
        if (1..self.raw_symbols.missing_body_count).contains(&missing_body_count)
            && !self.raw_symbols.is_job_running
            && self.allowance_bytes >= self.get_total_bytes()
        {
            self.raw_symbols = RawSymbols { missing_body_count, is_job_running: true, is_applying: false };
            actions.run_job(Job::AddRawSymbols(self.epoch));
        }
    }
}

impl Rebuild {
    pub(crate) fn handle_raw_symbols(
        &mut self,
        node: &mut NodeState,
        peering: &mut Peering,
        fetcher: &mut Fetcher,
        actions: &mut Actions,
        epoch: u64,
        events: &[DecodeEvent],
    ) {
        let Some(fetch) = self.get_open_fetch(epoch) else { return };
        (fetch.raw_symbols.is_job_running, fetch.raw_symbols.is_applying) = (false, true);
        fetch.selection.is_plan_current &= events.is_empty();
        self.apply_events(node, peering, fetcher, actions, epoch, events);
        self.get_open_fetch(epoch).into_iter().for_each(|fetch| fetch.raw_symbols.is_applying = false);
    }
}
