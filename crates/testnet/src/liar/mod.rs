//! Connects a liar to a node process: its sockets, the wall clock and the published files.

mod delivery;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use cistern_scenario::chain::get_unix_ms;
use cistern_scenario::liar::{LiarEnvironment, fork_headers};
use cistern_scenario::link_log::LinkRecord;
use cistern_scenario::shared::{AddressList, CodingState, RunProgress, SharedDirectory};

pub use self::delivery::wrap_session;
use crate::link_log_file::LinkLogFile;
use crate::shared_cache::SharedCache;

/// The environment of a node process: the wall clock, and the files that the runner publishes.
pub struct ProcessEnvironment {
    addresses: Arc<AddressList>,
    link_log: LinkLogFile,
    progress: SharedCache<RunProgress>,
    coding_state: SharedCache<CodingState>,
}

impl ProcessEnvironment {
    pub fn open(directory: &SharedDirectory) -> io::Result<Self> {
        let mut addresses: AddressList = directory.read()?;
        addresses.honest.sort_unstable();
        addresses.liars.sort_unstable();
        Ok(Self {
            addresses: Arc::new(addresses),
            link_log: LinkLogFile::open(directory)?,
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

    fn record_link(&self, address: SocketAddr, record: LinkRecord) {
        if let Err(error) = self.link_log.append_record(address, record) {
            tracing::warn!("cannot append to the link log: {error}");
        }
    }

    fn fork_headers(&self, payload: &mut Vec<u8>) {
        fork_headers(payload);
    }
}
