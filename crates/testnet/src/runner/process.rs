//! One operating system process of a node.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};

use anyhow::{Context, Result};
use cistern_scenario::outcome::ResourceUse;
use cistern_scenario::plan::NodePlan;
use rustix::process::{Pid, Signal, kill_process};

use crate::node_process::{NodeLaunch, SUBCOMMAND_NAME};

/// A child process, which is killed on drop. It holds no descriptor except the pipe of a node with output.
#[derive(Debug)]
pub struct NodeProcess(Child);

impl NodeProcess {
    /// Starts `testnet_binary` with the hidden subcommand.
    ///
    /// The kernel kills the child when the calling *thread* ends, so that thread must outlive the run.
    pub fn spawn(testnet_binary: &Path, plan: &NodePlan, launch: &NodeLaunch) -> Result<Self> {
        let launch_path = plan.directory.join("launch.json");
        fs::write(&launch_path, serde_json::to_vec(launch)?)?;
        let child = Command::new(testnet_binary)
            .arg0("cistern-testnet")
            .arg(SUBCOMMAND_NAME)
            .arg(launch_path)
            .env("CISTERN_PORT_MAPPING", "false")
            .stdin(Stdio::null())
            .stdout(if plan.has_output() { Stdio::piped() } else { Stdio::null() })
            .stderr(File::options().create(true).append(true).open(plan.get_log_path())?)
            // Ctrl-C must reach only the runner, which would else report the exits as violations.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot execute {}", testnet_binary.display()))?;
        Ok(Self(child))
    }

    /// Takes the read end of the node's standard output.
    pub fn take_output(&mut self) -> Option<ChildStdout> {
        self.0.stdout.take()
    }

    /// Sends `signal`. The process must not have been reaped by [`poll_exit`](Self::poll_exit).
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), signal)?)
    }

    /// Returns the exit status once the process has ended.
    pub fn poll_exit(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.0.try_wait()?)
    }

    /// Reads the process's use from `/proc`, or returns `None` if the process has been reaped.
    pub fn read_resource_use(&self) -> Option<ResourceUse> {
        let process = procfs::process::Process::new(self.0.id() as i32).ok()?;
        let stat = process.stat().ok()?;
        Some(ResourceUse {
            cpu_s: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
            peak_rss_bytes: process.status().ok()?.vmhwm.unwrap_or(0) * 1024,
        })
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        // Both calls succeed for a child of this process, also after it has ended.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
