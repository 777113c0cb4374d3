//! What a liar knows about its run, which real processes and the simulator supply differently.

use std::io;
use std::sync::Arc;

use super::tip;
use crate::chain::get_unix_ms;
use crate::shared::{AddressList, CodingState, RunProgress, SharedDirectory};
use crate::shared_cache::SharedCache;

/// The clock, the published state and the payload encoding of a run.
pub trait LiarEnvironment: Send + Sync {
    /// Returns the true time.
    fn get_unix_ms(&self) -> u64;

    /// Returns the addresses of the run. The `honest` and `liars` lists are sorted.
    fn get_addresses(&self) -> Arc<AddressList>;

    /// Returns the inputs of behavior triggers.
    fn get_progress(&self) -> Arc<RunProgress>;

    /// Returns the inputs of the droplet graphs.
    fn get_coding_state(&self) -> Arc<CodingState>;

    /// Returns the length on the wire of a true payload.
    fn get_wire_bytes(&self, payload: &[u8]) -> u64;

    /// Changes a header batch into one of an uncertified fork.
    fn fork_headers(&self, payload: &mut Vec<u8>);
}

/// The environment of a node process: the wall clock, and the files that the runner publishes.
pub(super) struct ProcessEnvironment {
    addresses: Arc<AddressList>,
    progress: SharedCache<RunProgress>,
    coding_state: SharedCache<CodingState>,
}

impl ProcessEnvironment {
    pub(super) fn open(directory: &SharedDirectory) -> io::Result<Self> {
        let mut addresses: AddressList = directory.read()?;
        addresses.honest.sort_unstable();
        addresses.liars.sort_unstable();
        Ok(Self {
            addresses: Arc::new(addresses),
            progress: SharedCache::new(directory.clone()),
            coding_state: SharedCache::new(directory.clone()),
        })
    }
}

impl LiarEnvironment for ProcessEnvironment {
    fn get_unix_ms(&self) -> u64 {
        get_unix_ms()
    }

    fn get_addresses(&self) -> Arc<AddressList> {
        self.addresses.clone()
    }

    fn get_progress(&self) -> Arc<RunProgress> {
        self.progress.get_state()
    }

    fn get_coding_state(&self) -> Arc<CodingState> {
        self.coding_state.get_state()
    }

    fn get_wire_bytes(&self, payload: &[u8]) -> u64 {
        payload.len() as u64
    }

    fn fork_headers(&self, payload: &mut Vec<u8>) {
        tip::fork_headers(payload);
    }
}
