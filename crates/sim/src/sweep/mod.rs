//! Rebuilds on random networks, measured against their limits (journal/sweep.md).

mod network;
mod report;

use std::path::Path;

use anyhow::{Context, Result};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::limit::{FinishedRun, SupplyModel};
use cistern_scenario::link_log::{LinkLog, LinkRecord};
use cistern_scenario::outcome::FinishedNode;
use cistern_scenario::plan::{NodePlan, sample_plans};
use cistern_scenario::profile::get_bytes_per_s;
use cistern_scenario::shared::SharedDirectory;
use cistern_scenario::spec::{BehaviorKind, Scenario};

use self::network::{BLOCK_BYTES, BLOCK_INTERVAL_S, EPOCH_BYTES, Network, Workload};
pub use self::report::{SeedResult, SweepReport};
use crate::time::get_unix_ms;
use crate::world::derive_address;

/// History is long enough for a limit of both this time and this many of the longest round trips.
const MIN_LIMIT_S: f64 = 60.0;
const MIN_LIMIT_ROUND_TRIP_COUNT: f64 = 200.0;
/// Joiners are removed while the limit or their downloads exceed these.
const MAX_LIMIT_S: f64 = 400.0;
const MAX_JOINER_BYTES: u64 = 80_000_000_000;
/// The timeout over the limit that is predicted if liars send no true byte.
const TIMEOUT_FACTOR: f64 = 5.0;
/// Live blocks shrink where their relay would take more than this part of the honest uplinks.
const MAX_RELAY_FRACTION: f64 = 0.5;
/// The connections of an idle node, outbound and inbound.
const GREEDY_PEER_COUNT: usize = 20;
/// Simulating a node costs as much as moving this many bytes.
const NODE_COST_BYTES: f64 = 10e6;

/// The scenario of one seed.
#[derive(Clone, Debug)]
pub struct SweepCase {
    /// The seed.
    pub seed: u64,
    /// The scenario file.
    pub scenario_text: String,
    /// The main values of the scenario, on one line.
    pub description: String,
    /// The gigabytes that a run at the limit moves, and 0.01 for each node.
    pub cost: f64,
}

impl SweepCase {
    /// Draws the network of `seed`, and fits the live blocks, the history and the number of joiners to it.
    pub fn generate(seed: u64) -> Result<Self> {
        let network = Network::draw(seed);
        let mut workload = Workload {
            joiner_count: network.max_joiner_count,
            epoch_count: 1,
            live_block_bytes: 0,
            timeout_s: 0.0,
        };
        workload.live_block_bytes = PlannedRun::new(&network, workload)?.compute_live_block_bytes();
        let min_limit_s = MIN_LIMIT_S.max(MIN_LIMIT_ROUND_TRIP_COUNT * network.max_rtt_ms / 1000.0);
        loop {
            let run = PlannedRun::new(&network, workload)?;
            let limit_s = run.predict_limit_s(true)?;
            let max_epoch_count = MAX_JOINER_BYTES / EPOCH_BYTES / workload.joiner_count as u64;
            if limit_s < min_limit_s && workload.epoch_count < max_epoch_count {
                let epoch_count = (workload.epoch_count as f64 * min_limit_s / limit_s).ceil() as u64;
                workload.epoch_count = epoch_count.min(max_epoch_count);
                continue;
            }
            let honest_limit_s = run.predict_limit_s(false)?;
            if (limit_s < min_limit_s || honest_limit_s > MAX_LIMIT_S) && workload.joiner_count > 1 {
                workload.joiner_count = workload.joiner_count * 3 / 4;
                continue;
            }
            let Workload { joiner_count, epoch_count, live_block_bytes, .. } = workload;
            return Ok(Self {
                seed,
                scenario_text: network
                    .write_scenario(Workload { timeout_s: TIMEOUT_FACTOR * honest_limit_s, ..workload }),
                description: format!(
                    "{epoch_count} epochs, live {} KB; {joiner_count} joiners, {}",
                    live_block_bytes / 1000,
                    network.description
                ),
                cost: run.estimate_cost(workload, limit_s),
            });
        }
    }
}

/// The nodes that a scenario draws.
struct PlannedRun {
    chain: TrueChain,
    plans: Vec<NodePlan>,
}

impl PlannedRun {
    fn new(network: &Network, workload: Workload) -> Result<Self> {
        let scenario = Scenario::parse(&network.write_scenario(workload))?;
        let chain = TrueChain::generate_without_bodies(scenario.seed, &scenario.ledger)?;
        chain.append_live_block(get_unix_ms(0));
        let plans =
            sample_plans(&scenario, &chain, derive_address, Path::new(""), &SharedDirectory("".into()));
        Ok(Self { chain, plans })
    }

    /// Honest stored nodes relay to all nodes, and only the dialable ones reach an undialable node.
    fn compute_live_block_bytes(&self) -> u64 {
        let senders = self.plans.iter().filter(|plan| plan.group.is_honest() && !plan.group.is_joiner());
        let dialable_bytes_per_s: f64 =
            senders.clone().filter(|plan| plan.group.inbound).map(get_uplink_rate).sum();
        let undialable_count = self.plans.iter().filter(|plan| !plan.group.inbound).count();
        let bytes_per_s = (senders.map(get_uplink_rate).sum::<f64>() / self.plans.len() as f64)
            .min(dialable_bytes_per_s / undialable_count as f64);
        BLOCK_BYTES.min((bytes_per_s * BLOCK_INTERVAL_S * MAX_RELAY_FRACTION) as u64)
    }

    /// With `has_true_liars`, the liars that lie only about tips and peers, or are only greedy, serve as honest
    /// nodes do.
    fn predict_limit_s(&self, has_true_liars: bool) -> Result<f64> {
        let (honest, liars): (Vec<_>, Vec<_>) = self.plans.iter().partition(|plan| plan.group.is_honest());
        let nodes: Vec<_> = honest.iter().map(|plan| FinishedNode::predict(plan, &self.chain)).collect();
        let joiners: Vec<_> = nodes.iter().filter(|node| node.plan.group.is_joiner()).collect();
        let mut servers = honest.iter().filter(|plan| plan.group.inbound && !plan.group.is_joiner()).cycle();
        let mut link_log = LinkLog::default();
        for liar in liars {
            let mut add_record = |record| link_log.add_record(liar.profile.address, record);
            if has_true_liars && serves_true_bytes(liar) {
                add_record(LinkRecord::TruePayload(joiners[0].plan.profile.address.ip(), u64::MAX));
            }
            let bytes_per_s = get_greedy_rate(liar) as u64 / GREEDY_PEER_COUNT as u64;
            for server in servers.by_ref().take(if bytes_per_s > 0 { GREEDY_PEER_COUNT } else { 0 }) {
                add_record(LinkRecord::GreedyPayload(server.profile.address.ip(), bytes_per_s));
            }
        }
        let plans = &Vec::from_iter(&self.plans);
        let run = FinishedRun { chain: &self.chain, plans, nodes: &nodes, link_log: &link_log, run_s: 1.0 };
        // The workload must fit even if joiners get history from dialable holders alone.
        let mut model = SupplyModel::new(run);
        model.has_undialable_holders = false;
        model.compute_limit_s(&joiners).context("the drawn network cannot supply its joiners")
    }

    fn estimate_cost(&self, workload: Workload, limit_s: f64) -> f64 {
        let honest = self.plans.iter().filter(|plan| plan.group.is_honest());
        let greedy_bytes_per_s =
            self.plans.iter().map(get_greedy_rate).sum::<f64>().min(honest.map(get_uplink_rate).sum());
        let node_bytes = NODE_COST_BYTES + workload.live_block_bytes as f64 * limit_s / BLOCK_INTERVAL_S;
        let joiner_bytes = workload.joiner_count as f64 * self.chain.get_body_bytes(0..u64::MAX) as f64;
        (joiner_bytes + greedy_bytes_per_s * limit_s + self.plans.len() as f64 * node_bytes) / 1e9
    }
}

fn serves_true_bytes(plan: &NodePlan) -> bool {
    use BehaviorKind::{Greedy, PeerLie, TipLie};
    plan.profile
        .behaviors
        .iter()
        .all(|behavior| matches!(behavior.kind, Greedy { .. } | PeerLie { .. } | TipLie { .. }))
}

fn get_uplink_rate(plan: &NodePlan) -> f64 {
    get_bytes_per_s(plan.profile.uplink_mbit)
}

/// Returns the bytes per second of the node's downlink if it is greedy, and else 0.
fn get_greedy_rate(plan: &NodePlan) -> f64 {
    let is_greedy =
        plan.profile.behaviors.iter().any(|behavior| matches!(behavior.kind, BehaviorKind::Greedy { .. }));
    if is_greedy { get_bytes_per_s(plan.profile.downlink_mbit) } else { 0.0 }
}
