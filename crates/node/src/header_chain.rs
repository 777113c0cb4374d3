//! Reads the verified headers of a running node.

use std::ops::Range;
use std::sync::Weak;

use cistern_ledger::{Certificate, Header, ValidatorState};
use cistern_protocol::LocalError;
use cistern_store::{Store, StoreError};

use crate::error::NodeStopped;

/// The header chain of a node, which every node holds whole. Its methods block on the disk, and fetch nothing from peers.
#[derive(Clone)]
pub struct HeaderChain(pub(crate) Weak<Store>);

impl HeaderChain {
    /// Returns the number of headers.
    pub fn get_next_height(&self) -> Result<u64, LocalError> {
        self.call_store(|store| Ok(store.get_next_height()))
    }

    /// Fails if the chain is known to continue beyond the stored headers: later ones were lost, or a pin is not reached.
    pub fn check_tip(&self) -> Result<(), LocalError> {
        self.check_pins()?;
        let fault = self.call_store(|store| {
            Ok(store.find_fault().filter(|fault| fault.unreadable_heights.contains(&store.get_next_height())))
        })?;
        fault.map_or(Ok(()), |fault| {
            Err(LocalError(format!("the newest blocks are unavailable: {}", fault.cause)))
        })
    }

    fn check_pins(&self) -> Result<(), LocalError> {
        let pin = self.call_store(|store| Ok(store.find_unlinked_pin()))?;
        pin.map_or(Ok(()), |pin| {
            Err(LocalError(format!("the headers do not reach the pinned block {pin} yet")))
        })
    }

    /// Returns the headers of `heights`, once they are durable.
    pub fn read_headers(&self, heights: Range<u64>) -> Result<Vec<Header>, LocalError> {
        self.read_durable(heights.end, |store| store.read_headers(heights))
    }

    /// Returns the validators that certify `height`, which may follow the last header.
    pub fn read_validators(&self, height: u64) -> Result<ValidatorState, LocalError> {
        self.read_durable(height, |store| Ok(store.read_cursor(height)?.validators))
    }

    /// Returns the certificate of `height`, if the node holds it whole. It does for the tip, checkpoints and handovers.
    pub fn read_certificate(&self, height: u64) -> Result<Option<Certificate>, LocalError> {
        let end_height = height.saturating_add(1);
        self.read_durable(end_height, |store| {
            Ok(store.read_certificates(height..end_height)?.pop().map(|entry| entry.1))
        })
    }

    /// Like a delivery, a read must not show a header that a restart or a pin could replace by that of another branch.
    fn read_durable<T>(
        &self,
        end_height: u64,
        read: impl FnOnce(&Store) -> Result<T, StoreError>,
    ) -> Result<T, LocalError> {
        self.check_pins()?;
        self.call_store(|store| {
            let result = read(store)?;
            end_height.checked_sub(1).map_or(Ok(()), |height| store.sync_header(height))?;
            Ok(result)
        })
    }

    fn call_store<T>(&self, call: impl FnOnce(&Store) -> Result<T, StoreError>) -> Result<T, LocalError> {
        let store = self.0.upgrade().ok_or_else(|| LocalError(NodeStopped.to_string()))?;
        call(&store).map_err(|error| LocalError(error.to_string()))
    }
}
