//! Expands the groups of a scenario into nodes with sampled values.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cistern_code::SliceId;
use cistern_protocol::coverage::CoverageConfig;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use crate::chain::TrueChain;
use crate::profile::NodeProfile;
use crate::random::derive_rng;
use crate::selection::order_by_attack;
use crate::shared::{AddressList, SharedDirectory};
use crate::spec::{Distribution, GroupSpec, InitialState, JoinMode, Scenario, SeedPeers, Selection};

/// The subdirectory of the work directory that has a directory for each node.
pub const NODES_DIRECTORY_NAME: &str = "nodes";
/// The number of addresses that liars may list as made-up peers.
pub const UNUSED_ADDRESS_COUNT: usize = 1024;
/// For a group without `seed_peers`. The liars make a third of the seeds, and connect the honest nodes to them.
pub const DEFAULT_SEED_PEERS: SeedPeers = SeedPeers { honest: 2, liars: 1 };
/// The number of nodes that receive each block from the ledger. The others depend on gossip.
pub const SUBMITTER_COUNT: u64 = 3;

/// Everything about a node that is decided before the run.
#[derive(Clone, Debug)]
pub struct NodePlan {
    /// The group name and the index within the group.
    pub name: String,
    /// The node's group.
    pub group: GroupSpec,
    /// What the node's process is told.
    pub profile: NodeProfile,
    /// Holds the data directory, the log and the launch file.
    pub directory: PathBuf,
    /// `None` for an empty node, which draws its own.
    pub slice_id: Option<SliceId>,
    /// The number of blocks that the node holds before the run.
    pub held_block_count: u64,
    /// `None` for a node that starts before the run's clock.
    pub start_s: Option<f64>,
    /// `None` for a node that is not pinned.
    pub cores: Option<Vec<usize>>,
    /// The settings of `[churn]`; `None` for the defaults.
    pub coverage: Option<CoverageConfig>,
    /// The manifest keys with which the node signs.
    pub manifest_key_indices: Vec<usize>,
}

impl NodePlan {
    /// Returns the blocks of history that the node starts with raw, since it stopped before they were sealed.
    pub fn get_old_tail(&self, chain: &TrueChain) -> Option<Range<u64>> {
        let held_count = self.held_block_count.min(chain.get_history_block_count());
        Some(chain.get_coded_block_count(held_count)..held_count).filter(|tail| !tail.is_empty())
    }

    /// Returns the value of `--archive`.
    pub fn get_archive_path(&self) -> Option<PathBuf> {
        self.group.is_archive().then(|| self.directory.join("archive.blocks"))
    }

    /// Returns the value of `--data-dir`.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns the file that receives the node's standard error.
    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    /// Returns the value of `--api`, which is always on loopback.
    pub fn get_api_address(&self) -> SocketAddr {
        let peer_address = self.profile.address;
        let ip = if peer_address.ip().is_loopback() { peer_address.ip() } else { Ipv4Addr::LOCALHOST.into() };
        SocketAddr::new(ip, peer_address.port() + 1)
    }

    /// Returns whether the node rebuilds the history that it lacks.
    pub fn is_rebuilding(&self) -> bool {
        self.group.is_joiner() && self.group.join == JoinMode::Rebuild
    }

    /// Returns whether the node writes a block stream to the checker.
    pub fn has_output(&self) -> bool {
        self.is_rebuilding() && self.group.is_honest()
    }
}

/// Samples every node. It touches no file and pins no node. `get_address` maps a node's index to its address.
pub fn sample_plans(
    scenario: &Scenario,
    chain: &TrueChain,
    get_address: impl Fn(usize) -> SocketAddr,
    work_directory: &Path,
    shared_directory: &SharedDirectory,
) -> Vec<NodePlan> {
    let coverage = scenario.churn.as_ref().map(|churn| CoverageConfig {
        audit_interval: Duration::from_secs(churn.get_audit_interval_s().into()),
        is_repair_enabled: churn.is_repair_enabled(),
        ..CoverageConfig::default()
    });
    let first_honest_group = scenario.groups.iter().find(|group| group.is_honest()).map(|group| &group.name);
    let signing_group = scenario.ledger.signing_group.as_ref().or(first_honest_group);
    let mut plans: Vec<NodePlan> = Vec::new();
    for (group_index, group) in (0..).zip(&scenario.groups) {
        let group_seed = derive_rng(scenario.seed, "group", group_index).next_u64();
        let held_block_count = get_held_block_count(chain, group.state);
        let has_link_faults = scenario
            .events
            .iter()
            .any(|event| group.is_selected_by(&event.group) && event.action.is_link_fault());
        for member_index in 0..group.count {
            let mut rng = derive_rng(group_seed, "node", member_index as u64);
            let mut sample = |value: &Option<Distribution<f64>>| value.as_ref().map(|v| v.sample(&mut rng));
            let join_s = group.replacement.as_ref().map(|joined| joined.start_times_s[member_index]);
            let start_s = join_s.or(sample(&group.start_s)).or(group.is_joiner().then_some(0.0));
            let identity_index = if group.shared_address { member_index } else { 0 };
            let mut address = get_address(plans.len() - identity_index);
            // The port after a node's peer port is that of its API.
            address.set_port(address.port() + 2 * identity_index as u16);
            let profile = NodeProfile {
                group: group.name.clone(),
                group_seed,
                address,
                uplink_mbit: sample(&group.uplink_mbit),
                downlink_mbit: sample(&group.downlink_mbit),
                rtt_ms: group.rtt_ms.sample(&mut rng),
                inbound: group.inbound,
                hole_punch_fraction: scenario.get_hole_punch_fraction(),
                scenario_seed: scenario.seed,
                has_link_faults,
                clock_offset_s: group.clock_offset_s,
                is_minting: join_s.is_none() || scenario.churn.as_ref().is_some_and(|churn| churn.minting),
                seed: rng.random(),
                behaviors: group.behaviors.iter().map(|behavior| behavior.sample(&mut rng)).collect(),
                shared_directory: shared_directory.clone(),
            };
            let name = format!("{}.{member_index}", group.name);
            let directory = work_directory.join(NODES_DIRECTORY_NAME).join(&name);
            let key_count =
                if signing_group == Some(&group.name) { scenario.ledger.manifest_key_count } else { 0 };
            let manifest_key_indices = (member_index..key_count).step_by(group.count).collect();
            let group = group.clone();
            plans.push(NodePlan {
                name,
                group,
                profile,
                directory,
                slice_id: None,
                held_block_count,
                start_s,
                cores: None,
                coverage,
                manifest_key_indices,
            });
        }
    }
    assign_slice_ids(&mut plans, scenario.seed, chain.get_genesis().coding.slice_count);
    for (group_index, group) in
        (0..).zip(&scenario.groups).filter(|(_, group)| group.select != Selection::Random)
    {
        choose_slices(&mut plans, chain, group, &mut derive_rng(scenario.seed, "chosen slices", group_index));
    }
    plans
}

/// Exchanges slice ids between `group` and the stored groups that do not choose, as `group.select` prefers.
fn choose_slices(plans: &mut [NodePlan], chain: &TrueChain, group: &GroupSpec, rng: &mut impl Rng) {
    let is_member = |plan: &NodePlan| plan.group.name == group.name;
    let mut holders: Vec<&mut NodePlan> = (plans.iter_mut())
        .filter(|plan| is_member(plan) || !plan.group.is_joiner() && plan.group.select == Selection::Random)
        .collect();
    holders.sort_by_key(|plan| !is_member(plan));
    let slice_ids: Vec<_> = holders.iter().map(|plan| plan.slice_id).collect();
    let order = order_by_attack(chain, &slice_ids, group.select, group.count, rng);
    holders.into_iter().zip(order).for_each(|(plan, index)| plan.slice_id = slice_ids[index]);
}

/// Lists the addresses of `plans`, and those of the indices after them as unused.
pub fn list_addresses(plans: &[NodePlan], get_address: impl Fn(usize) -> SocketAddr) -> AddressList {
    let list_members = |is_honest: bool| {
        plans
            .iter()
            .filter(|plan| plan.group.is_honest() == is_honest)
            .map(|plan| plan.profile.address)
            .collect()
    };
    AddressList {
        honest: list_members(true),
        liars: list_members(false),
        unused: (plans.len()..plans.len() + UNUSED_ADDRESS_COUNT).map(get_address).collect(),
    }
}

fn get_held_block_count(chain: &TrueChain, state: InitialState) -> u64 {
    let initial_block_count = chain.get_initial_block_count();
    match state {
        InitialState::Stored | InitialState::Archive => initial_block_count,
        InitialState::Empty => 0,
        InitialState::Behind(size) => (1..=initial_block_count)
            .filter(|&end| chain.get_block(end - 1).is_some_and(|block| block.certificate.is_some()))
            .rfind(|&end| chain.get_body_bytes(end..initial_block_count) >= size.as_u64())
            .unwrap_or(0),
    }
}

/// Ids are distinct while any are left, and evenly repeated after that.
fn assign_slice_ids(plans: &mut [NodePlan], seed: u64, slice_count: u32) {
    let mut rng = derive_rng(seed, "slice ids", 0);
    let distinct_count = plans.len().min(slice_count as usize);
    let mut slice_ids = rand::seq::index::sample(&mut rng, slice_count as usize, distinct_count).into_vec();
    slice_ids.shuffle(&mut rng);
    let holders = plans.iter_mut().filter(|plan| plan.group.state != InitialState::Empty);
    for (plan, &slice_id) in holders.zip(slice_ids.iter().cycle()) {
        plan.slice_id = Some(slice_id as SliceId);
    }
}
