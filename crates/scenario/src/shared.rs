//! State that the runner publishes to its node processes through files.
//!
//! Each file is JSON and is replaced by a rename, so a reader never sees a partial write. All files exist
//! before the first node starts. Readers poll them; the runner holds no descriptor for a node.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::{fs, io};

use cistern_code::{EpochSummary, SliceId};
use cistern_ledger::ChainId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::spec::{Action, EventSpec};

/// A value that has its own file in a [`SharedDirectory`].
pub trait SharedState: Serialize + DeserializeOwned {
    /// The name of the file.
    const FILE_NAME: &str;
}

/// The directory that holds the published state of one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharedDirectory(pub PathBuf);

impl SharedDirectory {
    /// Reads the current value of `T`.
    pub fn read<T: SharedState>(&self) -> io::Result<T> {
        Ok(serde_json::from_slice(&fs::read(self.0.join(T::FILE_NAME))?)?)
    }

    /// Replaces the value of `T`. Only one process may write a given `T`.
    pub fn write<T: SharedState>(&self, state: &T) -> io::Result<()> {
        let path = self.0.join(T::FILE_NAME);
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(state)?)?;
        fs::rename(temporary_path, path)
    }
}

/// Every address of the run. Written once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AddressList {
    /// The listen addresses of honest nodes.
    pub honest: Vec<SocketAddr>,
    /// The listen addresses of lying nodes.
    pub liars: Vec<SocketAddr>,
    /// Addresses that are reserved for the run and where nothing listens, for made-up peers.
    pub unused: Vec<SocketAddr>,
}

impl SharedState for AddressList {
    const FILE_NAME: &str = "addresses.json";
}

/// What liars need to compute droplet graphs. Rewritten when an epoch is sealed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CodingState {
    /// `None` only in the default value.
    pub chain_id: Option<ChainId>,
    /// The number of symbols in an epoch.
    pub symbol_count: u16,
    /// Every sealed epoch, in order.
    pub epochs: Vec<EpochSummary>,
    /// The slices of the honest nodes that hold history before the run.
    pub honest_slices: Vec<SliceId>,
}

impl SharedState for CodingState {
    const FILE_NAME: &str = "coding.json";
}

/// The inputs of behavior triggers. Rewritten when it changes, at most every 50 ms.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunProgress {
    /// The Unix time at which the run's clock started; `None` while the network is connecting.
    pub start_unix_ms: Option<u64>,
    /// The delivered fraction, from 0 to 1, of the history that each joiner lacked, by its IP address.
    pub joiners: BTreeMap<IpAddr, f64>,
}

impl RunProgress {
    /// Returns whether a joiner still lacks history, or none is listed, as in a run on several machines.
    pub fn has_unfinished_joiner(&self) -> bool {
        self.joiners.is_empty() || self.joiners.values().any(|&progress| progress < 1.0)
    }
}

impl SharedState for RunProgress {
    const FILE_NAME: &str = "progress.json";
}

/// The active `throttle`, `isolate` and `partition` events. The listed nodes enforce them on both directions
/// of their own connections, so other nodes need not read this state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkFaults {
    /// The rate of each throttled node, in each direction.
    pub throttles_mbit: BTreeMap<IpAddr, f64>,
    /// Sets of nodes that exchange no traffic with nodes outside the set. An isolated node is a set of one.
    pub partitions: Vec<BTreeSet<IpAddr>>,
}

impl LinkFaults {
    /// Adds the fault of an active event that selected the nodes at `addresses`, if it is a link fault.
    pub fn add_event(&mut self, spec: &EventSpec, addresses: impl Iterator<Item = IpAddr>) {
        let rate_mbit = spec.get_throttle_mbit();
        match spec.action {
            Action::Throttle => self.throttles_mbit.extend(addresses.map(|address| (address, rate_mbit))),
            Action::Isolate => self.partitions.extend(addresses.map(|address| [address].into())),
            Action::Partition => self.partitions.push(addresses.collect()),
            _ => {}
        }
    }

    /// Returns whether a partition separates the two addresses.
    pub fn is_blocked(&self, first: IpAddr, second: IpAddr) -> bool {
        self.partitions.iter().any(|side| side.contains(&first) != side.contains(&second))
    }
}

impl SharedState for LinkFaults {
    const FILE_NAME: &str = "link-faults.json";
}
