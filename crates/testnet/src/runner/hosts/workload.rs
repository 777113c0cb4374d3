//! One machine's share of the blocks, signatures and reads that enter a run from outside.

use std::thread;
use std::time::Duration;

use cistern_scenario::chain::get_unix_ms;
use cistern_scenario::plan::SUBMITTER_COUNT;
use cistern_scenario::random::derive_rng;
use cistern_scenario::report::ReadSample;
use cistern_scenario::spec::Scenario;
use rand::RngExt;

use super::HostOptions;
use crate::runner::StopFlag;
use crate::runner::api::ApiClient;
use crate::runner::network::Network;
use crate::runner::node::Node;
use crate::runner::producer::submit_block;
use crate::runner::reads::issue_reads;
use crate::runner::validators::sign_live_epochs;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A block is submitted this late, so that a machine whose clock is behind by less knows it before its nodes do.
const SUBMIT_DELAY: Duration = Duration::from_millis(400);

/// This machine's position among those with honest stored nodes.
#[derive(Clone, Copy)]
pub struct HostShare {
    index: usize,
    host_count: usize,
}

impl HostShare {
    /// Returns `None` if this machine has no honest stored node.
    pub fn compute(network: &Network, host: &HostOptions) -> Option<Self> {
        let plans = network.list_plans().filter(|plan| plan.group.is_honest() && !plan.group.is_joiner());
        let mut ips = Vec::from_iter(plans.map(|plan| plan.profile.address.ip()));
        ips.sort();
        ips.dedup();
        let index = ips.binary_search(&host.hosts.get_addresses()[host.host_index]).ok()?;
        Some(Self { index, host_count: ips.len() })
    }
}

/// Posts each block for which this machine is drawn to a local node. The other machines depend on gossip.
///
/// A block whose machines are all down enters the network with the next one, whose receiver reports the gap.
pub fn submit_assigned_blocks(network: &Network, seed: u64, share: HostShare, stop: &StopFlag) {
    let (client, mut target_rng) = (ApiClient::new(), derive_rng(seed, "submitter", share.index as u64));
    let mut next_height = network.chain.get_block_count() - 1;
    while !stop.is_set() {
        let block_count = network.chain.get_block_count();
        for height in next_height..block_count {
            let mut rng = derive_rng(seed, "submitting hosts", height);
            if (0..SUBMITTER_COUNT).any(|_| rng.random_range(0..share.host_count) == share.index) {
                thread::sleep(SUBMIT_DELAY);
                submit_block(network, &client, height, &mut target_rng);
            }
        }
        next_height = block_count;
        thread::sleep(POLL_INTERVAL);
    }
}

/// Signs live epochs as this machine's validators. They are distributed over the machines in rotation.
pub fn sign_assigned_manifests(network: &Network, seed: u64, share: HostShare, stop: &StopFlag) {
    if share.index < network.chain.get_validator_keys(0).len() {
        sign_live_epochs(network, |index| index % share.host_count == share.index, seed, stop);
    }
}

/// Issues the reads of this machine's nodes. As on one machine, they begin once its stored nodes are ready.
pub fn issue_assigned_reads(
    network: &Network,
    scenario: &Scenario,
    start_unix_ms: u64,
    stop: &StopFlag,
) -> Vec<ReadSample> {
    let Some(spec) = &scenario.reads else { return Vec::new() };
    let is_starting = |node: &Node| {
        let is_ready = node.state.lock().last_status.as_ref().is_some_and(|status| status.ready);
        node.plan.start_s.is_none() && node.plan.group.clock_offset_s == 0.0 && !is_ready
    };
    while network.list_group(&spec.group).any(is_starting) && !stop.is_set() {
        thread::sleep(POLL_INTERVAL);
    }
    let run_time = Duration::from_millis(get_unix_ms().saturating_sub(start_unix_ms));
    issue_reads(network, spec, scenario.seed, run_time, stop)
}
