//! Fills one machine's node directories once, durably, so that a run can start on time and can resume.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use cistern_code::SliceId;
use cistern_ledger::BlockId;
use cistern_scenario::chain::TrueChain;
use cistern_scenario::plan::{NODES_DIRECTORY_NAME, NodePlan};
use cistern_scenario::shared::{LinkFaults, RunProgress, SharedDirectory};
use cistern_scenario::spec::Scenario;
use serde::{Deserialize, Serialize};

use super::HostOptions;
use super::checkpoint::{read_if_present, replace_durably};
use super::placement::{Placement, validate_for_hosts};
use crate::checker::DropletDigests;
use crate::runner::cores::CoreAllocator;
use crate::runner::{StopFlag, setup};

const SETUP_FILE_NAME: &str = "setup.bin";
const HASH_CACHE_FILE_NAME: &str = "body-hashes.bin";

/// What the node directories depend on.
#[derive(PartialEq, Serialize, Deserialize)]
struct SetupInputs {
    tip_id: Option<BlockId>,
    /// The name, slice id and held block count of each node.
    nodes: Vec<(String, Option<SliceId>, u64)>,
}

/// Written last, so its presence proves that the setup is complete.
#[derive(Serialize, Deserialize)]
struct SetupRecord {
    inputs: SetupInputs,
    digests: DropletDigests,
    setup_s: f64,
}

/// A machine whose nodes can start.
pub struct PreparedHost {
    pub chain: TrueChain,
    pub local_plans: Vec<NodePlan>,
    pub remote_plans: Vec<NodePlan>,
    pub digests: DropletDigests,
    pub genesis_path: PathBuf,
    /// The cores for the checker and for unpinned nodes.
    pub shared_cores: Vec<usize>,
    /// The time that the call which filled the directories took.
    pub setup_s: f64,
}

impl PreparedHost {
    /// Plans the run, and fills the directories unless they are complete.
    pub fn prepare(
        scenario: &Scenario,
        host: &HostOptions,
        directory: &Path,
        interrupt: &StopFlag,
    ) -> Result<Self> {
        let start_time = Instant::now();
        validate_for_hosts(scenario)?;
        host.hosts.get_address(host.host_index)?;
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let cache_path = host.hash_cache_path.clone().unwrap_or(directory.join(HASH_CACHE_FILE_NAME));
        let chain = TrueChain::generate_with_cache(scenario.seed, &scenario.ledger, &cache_path)?;

        let placement = Placement::compute(scenario, &chain, &host.hosts, directory)?;
        let (mut local_plans, mut remote_plans) = (Vec::new(), Vec::new());
        let mut cores = CoreAllocator::new(0)?;
        for (host_index, mut plan) in placement.nodes {
            if host_index == host.host_index {
                plan.cores = plan.group.cores.map(|count| cores.allocate_cores(count));
                local_plans.push(plan);
            } else {
                remote_plans.push(plan);
            }
        }

        let inputs = SetupInputs {
            tip_id: chain.get_block(chain.get_block_count().saturating_sub(1)).map(|block| block.header.id),
            nodes: (local_plans.iter())
                .map(|plan| (plan.name.clone(), plan.slice_id, plan.held_block_count))
                .collect(),
        };
        let setup_path = directory.join(SETUP_FILE_NAME);
        let record = match read_if_present(&setup_path)? {
            Some(bytes) => {
                let record: SetupRecord = postcard::from_bytes(&bytes)
                    .with_context(|| format!("{} is invalid", setup_path.display()))?;
                ensure!(
                    record.inputs == inputs,
                    "--work-dir {} was prepared for another scenario, seed or host index",
                    directory.display()
                );
                record
            }
            None => {
                let digests = fill_directories(&chain, &local_plans, &remote_plans, directory, interrupt)?;
                let record = SetupRecord { inputs, digests, setup_s: start_time.elapsed().as_secs_f64() };
                replace_durably(&setup_path, &postcard::to_vec(&record)?)?;
                record
            }
        };

        let genesis_path = setup::write_genesis_and_keys(&chain, directory)?;
        let shared_directory = SharedDirectory(directory.to_owned());
        shared_directory.write(&placement.addresses)?;
        shared_directory.write(&RunProgress::default())?;
        shared_directory.write(&LinkFaults::default())?;
        Ok(Self {
            chain,
            local_plans,
            remote_plans,
            digests: record.digests,
            genesis_path,
            shared_cores: cores.get_shared_cores().to_vec(),
            setup_s: record.setup_s,
        })
    }
}

fn fill_directories(
    chain: &TrueChain,
    local_plans: &[NodePlan],
    remote_plans: &[NodePlan],
    directory: &Path,
    interrupt: &StopFlag,
) -> Result<DropletDigests> {
    let nodes_directory = directory.join(NODES_DIRECTORY_NAME);
    ensure!(
        !nodes_directory.exists(),
        "{} is from an incomplete setup or from another run; remove it",
        nodes_directory.display()
    );
    local_plans.iter().try_for_each(|plan| fs::create_dir_all(&plan.directory))?;
    let digests = setup::store_history(chain, local_plans, remote_plans, interrupt)?;
    // The setup writes without `fsync`, and the machine may lose power at any time from now on.
    rustix::fs::syncfs(File::open(directory)?)?;
    Ok(digests)
}
