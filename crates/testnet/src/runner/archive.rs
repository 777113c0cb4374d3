//! Writes the file of an archive node, and retires that node as `docs/starting-a-network.md` says.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::checks::ViolationKind;
use cistern_scenario::plan::NodePlan;

use super::network::Network;
use super::node::Node;
use super::process::NodeProcess;
use super::stop::StopFlag;
use crate::node_process::NodeLaunch;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Writes history and the tail as the block stream of each archive among `plans`.
pub fn write_archives(chain: &TrueChain, plans: &[NodePlan], interrupt: &StopFlag) -> Result<()> {
    for path in plans.iter().filter_map(NodePlan::get_archive_path) {
        let (mut file, mut record) = (File::create(&path)?, Vec::new());
        for height in 0..chain.get_initial_block_count() {
            interrupt.ensure_unset()?;
            record.clear();
            chain.write_record(height, &mut record);
            file.write_all(&record).with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    Ok(())
}

/// Returns whether every archive has found history saved, and every honest node that runs has been ready.
pub fn can_retire(network: &Network) -> bool {
    let last_height = network.chain.get_history_block_count().checked_sub(1);
    network.list_honest_nodes().all(|node| {
        let state = node.state.lock();
        if node.plan.group.is_archive() {
            state.is_responsive()
                && state.last_status.as_ref().is_some_and(|status| status.saved_height >= last_height)
        } else {
            state.running.is_none() || state.first_ready.is_some()
        }
    })
}

/// Runs `cistern verify --archive`, which must exit with 0, and then kills `node` and deletes its file.
pub fn retire_archive(network: &Network, node: &Node) -> Result<()> {
    let (plan, address) = (&node.plan, node.plan.profile.address);
    let path = plan.get_archive_path().context("only an archive is retired")?;
    let mut arguments =
        Vec::from(["verify", "--peer", &address.to_string(), "--genesis"].map(OsString::from));
    arguments.extend([network.genesis_path.clone().into(), "--archive".into(), path.clone().into()]);
    let launch = NodeLaunch {
        runner_pid: std::process::id(),
        cores: plan.cores.clone(),
        node_binary: network.node_binary.clone(),
        arguments,
        profile: plan.profile.clone(),
    };
    let mut process = NodeProcess::spawn(&network.testnet_binary, plan, &launch)?;
    let exit_status = loop {
        match process.poll_exit()? {
            Some(exit_status) => break exit_status,
            None => thread::sleep(POLL_INTERVAL),
        }
    };
    let message = format!("verify --archive ended with {exit_status}");
    eprintln!("          {message}");
    if !exit_status.success() {
        network.violations.record_result(&plan.name, Err(ViolationKind::FalseSaved.describe(message)));
    }
    network.kill_nodes([node])?;
    Ok(fs::remove_file(path)?)
}
