//! Selects the machines whose loss an adversary would choose.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::random::derive_rng;
use cistern_scenario::selection::select_nodes;
use cistern_scenario::spec::{Scenario, Selection};

use super::placement::{HostList, Placement};
use crate::runner::node::Node;

/// Returns the indices of `host_count` machines with honest stored nodes: those of the holders of an epoch's
/// rarest symbol, then those of the next. Liars and joiners are spared.
pub fn select_lost_hosts(
    scenario: &Scenario,
    hosts: &HostList,
    hash_cache_path: &Path,
    host_count: usize,
) -> Result<BTreeSet<usize>> {
    let chain = TrueChain::generate_with_cache(scenario.seed, &scenario.ledger, hash_cache_path)?;
    let plans =
        Placement::compute(scenario, &chain, hosts, Path::new(""))?.nodes.into_iter().map(|node| node.1);
    let holders: Vec<Node> =
        plans.filter(|plan| plan.group.is_honest() && !plan.group.is_joiner()).map(Node::new).collect();
    let mut rng = derive_rng(scenario.seed, "lost hosts", 0);
    let ranked =
        select_nodes(&chain, holders.iter().collect(), Selection::RarestSymbol, usize::MAX, &mut rng);

    let mut selected = BTreeSet::new();
    for node in ranked {
        if selected.len() < host_count {
            selected
                .extend(hosts.get_addresses().iter().position(|&ip| ip == node.plan.profile.address.ip()));
        }
    }
    ensure!(
        selected.len() == host_count,
        "--count is {host_count}, but only {} hosts have honest stored nodes",
        selected.len()
    );
    Ok(selected)
}
