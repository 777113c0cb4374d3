//! The observations that must survive a power loss of the machine that made them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cistern_scenario::chain::get_unix_ms;
use cistern_scenario::checks::Violation;
use cistern_scenario::outcome::ReadyObservation;
use serde::{Deserialize, Serialize};

use crate::runner::network::Network;

const FILE_NAME: &str = "checkpoint.json";

/// What all runner processes of one machine have observed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The start time, which determines the live blocks that the nodes hold.
    pub start_unix_s: u64,
    /// The number of runner processes after the first.
    pub resume_count: usize,
    /// The violations so far.
    pub violations: Vec<Violation>,
    /// The honest nodes by name.
    pub nodes: BTreeMap<String, NodeHistory>,
}

/// The observations of one node that a new process cannot repeat.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeHistory {
    /// The origin of `ready_s`.
    pub first_start_unix_ms: Option<u64>,
    /// The first sample in which the node was ready.
    pub first_ready: Option<ReadyObservation>,
    /// The most connections in any sample before that one.
    pub peak_peer_count: u64,
    /// Every public key that the node has reported.
    pub keys: BTreeSet<String>,
    /// The reason of every ban that the node has reported, by the peer's key.
    pub bans: BTreeMap<String, String>,
}

impl Checkpoint {
    /// Reads the checkpoint in `directory`, or returns an empty one for a first run.
    pub fn load(directory: &Path, start_unix_s: u64) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let Some(bytes) = read_if_present(&path)? else {
            return Ok(Self { start_unix_s, ..Self::default() });
        };
        let checkpoint: Self =
            serde_json::from_slice(&bytes).with_context(|| format!("{} is invalid", path.display()))?;
        ensure!(
            checkpoint.start_unix_s == start_unix_s,
            "--start-time is {start_unix_s}, but the nodes in {} hold the blocks of --start-time {}",
            directory.display(),
            checkpoint.start_unix_s
        );
        Ok(Self { resume_count: checkpoint.resume_count + 1, ..checkpoint })
    }

    /// Copies the observations to a network whose nodes have not started.
    pub fn restore_network(&self, network: &Network) {
        for violation in &self.violations {
            network.violations.record_result(&violation.node, Err(violation.finding.clone()));
        }
        for node in network.list_honest_nodes() {
            let Some(history) = self.nodes.get(&node.plan.name) else { continue };
            let mut state = node.state.lock();
            state.first_start = history.first_start_unix_ms.and_then(|unix_ms| {
                Instant::now().checked_sub(Duration::from_millis(get_unix_ms().saturating_sub(unix_ms)))
            });
            state.first_ready = history.first_ready;
            (state.keys, state.bans) = (history.keys.clone(), history.bans.clone());
        }
    }

    /// Copies the current observations from `network`.
    pub fn update_from(&mut self, network: &Network) {
        self.violations = network.violations.get_violations();
        for node in network.list_honest_nodes() {
            let (history, state) = (self.nodes.entry(node.plan.name.clone()).or_default(), node.state.lock());
            let first_start_unix_ms =
                state.first_start.map(|time| get_unix_ms() - time.elapsed().as_millis() as u64);
            history.first_start_unix_ms = history.first_start_unix_ms.or(first_start_unix_ms);
            if let Some(status) = state.last_status.as_ref().filter(|_| history.first_ready.is_none()) {
                history.peak_peer_count = history.peak_peer_count.max(status.connected_peer_count);
            }
            history.first_ready = state.first_ready;
            history.keys.clone_from(&state.keys);
            history.bans.clone_from(&state.bans);
        }
    }

    /// Replaces the checkpoint in `directory`.
    pub fn save(&self, directory: &Path) -> Result<()> {
        replace_durably(&directory.join(FILE_NAME), &serde_json::to_vec(self)?)
    }
}

/// Returns the content of the file at `path`, or `None` if it does not exist.
pub fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Writes `bytes` so that a power loss leaves either the old or the new file at `path`.
pub fn replace_durably(path: &Path, bytes: &[u8]) -> Result<()> {
    let temporary_path = path.with_extension("tmp");
    let write_file = || {
        let mut file = File::create(&temporary_path)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&temporary_path, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
