//! Gives each planned node an address, a directory and cores.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::plan::{NodePlan, UNUSED_ADDRESS_COUNT, list_addresses, sample_plans};
use cistern_scenario::shared::SharedDirectory;
use cistern_scenario::spec::Scenario;

use super::address::{AddressRange, MAX_ADDRESS_COUNT};
use super::cores::CoreAllocator;

/// Samples every node, creates its directory under `work_directory`, and publishes the address list.
pub fn plan_nodes(
    scenario: &Scenario,
    chain: &TrueChain,
    addresses: &AddressRange,
    cores: &mut CoreAllocator,
    work_directory: &Path,
    shared_directory: &SharedDirectory,
) -> Result<Vec<NodePlan>> {
    let node_count = scenario.groups.iter().map(|group| group.count).fold(0, usize::saturating_add);
    let max_node_count = MAX_ADDRESS_COUNT - UNUSED_ADDRESS_COUNT;
    ensure!(
        node_count <= max_node_count,
        "the scenario has {node_count} nodes; the limit is {max_node_count}"
    );

    let get_address = |index| addresses.get_peer_address(index);
    let mut plans = sample_plans(scenario, chain, get_address, work_directory, shared_directory);
    for plan in &mut plans {
        fs::create_dir_all(&plan.directory)
            .with_context(|| format!("cannot create {}", plan.directory.display()))?;
        plan.cores = plan.group.cores.map(|count| cores.allocate_cores(count));
    }
    shared_directory.write(&list_addresses(&plans, get_address))?;
    Ok(plans)
}
