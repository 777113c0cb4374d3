//! Measures real node processes on the header chain of a 14 TB ledger: `long-chain PATH_OF_CISTERN`.
//!
//! The chain has no bodies. On the server each epoch gets a slice file of 16-byte droplets, so that
//! node's indexes have their real size and the scrub reads less than it would.

mod directory;

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs::process::Process;

use self::directory::{HEADER_COUNT, store_headers, store_slices};

const NEWCOMER_CORES: &str = "0,1";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const SYNC_TIMEOUT: Duration = Duration::from_secs(120);
const IDLE_DURATION: Duration = Duration::from_secs(12);

/// A `cistern node` on loopback, which is killed on drop.
struct NodeProcess {
    child: Child,
    listen_address: SocketAddr,
    api_address: SocketAddr,
    started_at: Instant,
}

impl NodeProcess {
    fn spawn(mut command: Command, directory: &Path, name: &str, seed: Option<SocketAddr>) -> Result<Self> {
        let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
        let (listen_address, api_address) = (listeners[0].local_addr()?, listeners[1].local_addr()?);
        drop(listeners);
        command.current_dir(directory).args(["node", "--genesis", "genesis.toml", "--data-dir", name]);
        command.args([format!("--listen={listen_address}"), format!("--api={api_address}")]);
        // A full newcomer exits unless its volume has 174 GB free for a slice, which this chain cannot supply.
        command.args(seed.iter().flat_map(|seed| [format!("--peer={seed}"), "--role=reader".to_owned()]));
        command.env("RUST_LOG", "error");
        Ok(Self { started_at: Instant::now(), child: command.spawn()?, listen_address, api_address })
    }

    /// Returns the time from the node's start until its status has a header at `height`.
    fn wait_for_header(&self, height: u64) -> Result<Duration> {
        let agent = ureq::Agent::new_with_config(ureq::Agent::config_builder().proxy(None).build());
        let fetch_height = || {
            let mut response = agent.get(format!("http://{}/v1/status", self.api_address)).call().ok()?;
            response.body_mut().read_json::<serde_json::Value>().ok()?["header_height"].as_u64()
        };
        while fetch_height() < Some(height) {
            ensure!(
                self.started_at.elapsed() < SYNC_TIMEOUT,
                "no header at height {height} in {SYNC_TIMEOUT:?}"
            );
            sleep(POLL_INTERVAL);
        }
        Ok(self.started_at.elapsed())
    }

    /// Returns the CPU seconds so far and the peak resident MiB.
    fn read_resource_use(&self) -> Result<(f64, f64)> {
        let process = Process::new(self.child.id() as i32)?;
        let stat = process.stat()?;
        let cpu_s = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        Ok((cpu_s, process.status()?.vmhwm.context("the node has ended")? as f64 / 1024.0))
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        // Both calls succeed for a child of this process, also after it has ended.
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn spawn_newcomer(binary: &Path, directory: &Path, name: &str, server: &NodeProcess) -> Result<NodeProcess> {
    let mut command = Command::new("taskset");
    command.args(["-c", NEWCOMER_CORES]).arg(binary);
    NodeProcess::spawn(command, directory, name, Some(server.listen_address))
}

fn measure_header_sync(binary: &Path, directory: &Path) -> Result<()> {
    let server = NodeProcess::spawn(Command::new(binary), directory, "server", None)?;
    server.wait_for_header(HEADER_COUNT - 1)?;
    let newcomer = spawn_newcomer(binary, directory, "newcomer", &server)?;
    let elapsed = newcomer.wait_for_header(HEADER_COUNT - 1)?;
    let (cpu_s, peak_mib) = newcomer.read_resource_use()?;
    println!("header sync: {elapsed:.2?}, {cpu_s:.2} CPU s, peak {peak_mib:.1} MiB");
    Ok(())
}

fn measure_idle_node(binary: &Path, directory: &Path) -> Result<()> {
    let server = NodeProcess::spawn(Command::new(binary), directory, "server", None)?;
    server.wait_for_header(HEADER_COUNT - 1)?;
    spawn_newcomer(binary, directory, "client", &server)?.wait_for_header(0)?;
    println!("start until a peer has verified served headers: {:.2?}", server.started_at.elapsed());
    let (start_cpu_s, _) = server.read_resource_use()?;
    sleep(IDLE_DURATION);
    let (cpu_s, peak_mib) = server.read_resource_use()?;
    let cpu_percent = 100.0 * (cpu_s - start_cpu_s) / IDLE_DURATION.as_secs_f64();
    println!("idle: {cpu_percent:.2}% of a core, peak {peak_mib:.1} MiB");
    Ok(())
}

fn main() -> Result<()> {
    let binary = std::env::args_os().nth(1).context("usage: long-chain PATH_OF_CISTERN")?;
    let (binary, directory) = (PathBuf::from(binary).canonicalize()?, tempfile::tempdir()?);
    let genesis = store_headers(directory.path(), "server")?;
    store_slices(&directory.path().join("server"), &genesis)?;
    measure_header_sync(&binary, directory.path())?;
    measure_idle_node(&binary, directory.path())
}
