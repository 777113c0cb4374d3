//! The hidden subcommand that each node process runs.

use std::ffi::OsString;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use cistern_scenario::profile::NodeProfile;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use crate::hooks::run_node;
use crate::runner::pin_thread;

/// The name of the subcommand, whose only argument is the path of a [`NodeLaunch`] in JSON.
pub const SUBCOMMAND_NAME: &str = "node-process";

/// The instructions for one start of one node.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeLaunch {
    /// The process id of the runner.
    pub runner_pid: u32,
    /// The cores that the node may use; `None` keeps those of the runner.
    pub cores: Option<Vec<usize>>,
    /// A `cistern` binary to execute instead of the linked code.
    pub node_binary: Option<PathBuf>,
    /// The arguments of `cistern`, without the program name.
    pub arguments: Vec<OsString>,
    /// The node's link, clock and behaviors.
    pub profile: NodeProfile,
}

/// Runs the node that the file at `launch_path` describes, until it stops.
pub fn run_node_process(launch_path: &Path) -> Result<ExitCode> {
    let text = fs::read(launch_path).with_context(|| format!("cannot read {}", launch_path.display()))?;
    let launch: NodeLaunch = serde_json::from_slice(&text)?;

    // The signal survives `exec`. The comparison covers a runner that ended before the signal was set.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(getppid() == Pid::from_raw(launch.runner_pid as i32), "runner {} has ended", launch.runner_pid);
    if let Some(cores) = &launch.cores {
        pin_thread(cores)?;
    }
    if let Some(node_binary) = launch.node_binary {
        let error = Command::new(&node_binary).args(launch.arguments).exec();
        return Err(error).with_context(|| format!("cannot execute {}", node_binary.display()));
    }
    run_node(&launch.arguments, &launch.profile).context("cannot read the addresses of the run")
}
