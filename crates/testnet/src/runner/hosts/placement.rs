//! Assigns the nodes of a scenario to machines and ports.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::plan::{NodePlan, list_addresses, sample_plans};
use cistern_scenario::shared::{AddressList, SharedDirectory};
use cistern_scenario::spec::Scenario;
use cistern_scenario::text_file::read_text_file;

/// A node has two consecutive ports, for peers and for the API. All are below the ephemeral range.
const FIRST_PEER_PORT: u16 = 7600;
const MAX_NODES_PER_HOST: u16 = 2000;
/// Nothing listens from here on, so liars may list these ports as made-up peers.
const FIRST_UNUSED_PORT: u16 = FIRST_PEER_PORT + 2 * MAX_NODES_PER_HOST;

/// The distinct IP addresses of a run's machines, in an order that all of them share.
#[derive(Clone, Debug)]
pub struct HostList(Vec<IpAddr>);

impl HostList {
    /// Reads a file with one host name or IP address on each line.
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = read_text_file(path)?;
        let mut addresses = Vec::new();
        for name in text.split_whitespace() {
            let resolved = (name, 0).to_socket_addrs().ok().and_then(|addresses| addresses.min());
            let ip = resolved.with_context(|| format!("cannot resolve host {name:?}"))?.ip();
            ensure!(!addresses.contains(&ip), "{} lists {ip} twice", path.display());
            addresses.push(ip);
        }
        ensure!(!addresses.is_empty(), "{} lists no host", path.display());
        Ok(Self(addresses))
    }

    /// Returns the addresses by host index.
    pub fn get_addresses(&self) -> &[IpAddr] {
        &self.0
    }

    /// Returns the address of the machine at `host_index`.
    pub fn get_address(&self, host_index: usize) -> Result<IpAddr> {
        let address = self.0.get(host_index).copied();
        address
            .with_context(|| format!("host index {host_index} is outside a list of {} hosts", self.0.len()))
    }
}

/// Every node of a run on several machines.
pub struct Placement {
    /// Each node's host index and plan, in the order of the groups.
    pub nodes: Vec<(usize, NodePlan)>,
    /// What the liars know.
    pub addresses: AddressList,
}

impl Placement {
    /// Samples the nodes, and distributes each group over its `hosts` in rotation.
    pub fn compute(
        scenario: &Scenario,
        chain: &TrueChain,
        hosts: &HostList,
        directory: &Path,
    ) -> Result<Self> {
        let ips = hosts.get_addresses();
        let slots = assign_ports(scenario, ips.len())?;
        let get_address = |index: usize| match slots.get(index) {
            Some(&(host_index, port)) => SocketAddr::new(ips[host_index], port),
            None => SocketAddr::new(ips[index % ips.len()], FIRST_UNUSED_PORT + (index / ips.len()) as u16),
        };
        let plans = sample_plans(scenario, chain, get_address, directory, &SharedDirectory(directory.into()));
        let addresses = list_addresses(&plans, get_address);
        Ok(Self { nodes: slots.iter().map(|slot| slot.0).zip(plans).collect(), addresses })
    }
}

/// Refuses the parts of a scenario that need a runner with a view of all nodes.
pub fn validate_for_hosts(scenario: &Scenario) -> Result<()> {
    let mut behaviors = scenario.groups.iter().flat_map(|group| &group.behaviors);
    let unsupported_keys = [
        ("[[event]]", !scenario.events.is_empty()),
        ("state = \"archive\"", scenario.groups.iter().any(|group| group.is_archive())),
        ("[churn]", scenario.churn.is_some()),
        ("after_progress", behaviors.any(|behavior| behavior.after_progress.get_max() > 0.0)),
    ];
    unsupported_keys.iter().try_for_each(|(key, is_used)| {
        ensure!(!is_used, "a run on several machines does not support {key}");
        Ok(())
    })
}

/// Returns the host index and the peer port of each node.
fn assign_ports(scenario: &Scenario, host_count: usize) -> Result<Vec<(usize, u16)>> {
    let (mut slots, mut node_counts) = (Vec::new(), vec![0; host_count]);
    for group in &scenario.groups {
        let [first, last] = group.hosts.unwrap_or([0, host_count - 1]);
        ensure!(
            first <= last && last < host_count,
            "group {:?} has hosts = [{first}, {last}], expected ascending indices below {host_count}",
            group.name
        );
        for host_index in (first..=last).cycle().take(group.count) {
            let node_count = &mut node_counts[host_index];
            ensure!(
                *node_count < MAX_NODES_PER_HOST,
                "host {host_index} has over {MAX_NODES_PER_HOST} nodes"
            );
            slots.push((host_index, FIRST_PEER_PORT + 2 * *node_count));
            *node_count += 1;
        }
    }
    Ok(slots)
}
