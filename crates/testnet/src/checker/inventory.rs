//! Reads a stopped node's data directory.

use cistern_code::{BufferPool, DropletId, SliceId};
use cistern_scenario::chain::TrueChain;
use cistern_scenario::checks::{Finding, ViolationKind};
use cistern_store::{Store, StoreError};
use rangemap::RangeSet;

use super::StoredNode;

/// An epoch index and a droplet of that epoch.
pub type DropletKey = (u64, DropletId);

/// The content of one directory.
#[derive(Default)]
pub struct Inventory {
    pub slice_id: SliceId,
    /// The hash of each stored droplet.
    pub droplets: Vec<(DropletKey, blake3::Hash)>,
    pub slice_epochs: RangeSet<u64>,
    pub raw_heights: RangeSet<u64>,
    pub raw_bytes: u64,
    /// The faults in headers and raw bodies, and the read errors.
    pub findings: Vec<Finding>,
}

/// Reads the header tip, every droplet and every raw body of `node` without changing its directory.
pub fn read_inventory(chain: &TrueChain, node: &StoredNode, pool: &BufferPool) -> Inventory {
    let mut inventory = Inventory::default();
    let mut errors = Vec::new();
    match Store::open_read_only(&node.directory, chain.get_genesis()) {
        Ok(store) => {
            inventory.slice_id = store.get_slice_id();
            inventory.slice_epochs = store.get_slice_epochs();
            inventory.raw_heights = store.get_raw_heights();
            inventory.raw_bytes = store.get_usage().raw_bytes;
            match check_header_tip(chain, &store) {
                Ok(()) => read_payloads(chain, &store, pool, &mut inventory, &mut errors),
                Err(finding) => inventory.findings.push(finding),
            }
        }
        // The node never started, or was killed before it wrote anything.
        Err(StoreError::MissingDirectory { .. }) => {}
        Err(error) => errors.push(error),
    }
    if let Some(error) = errors.first().filter(|_| !node.may_be_damaged) {
        inventory
            .findings
            .push(ViolationKind::WrongStoredData.describe(format!("the store is unreadable: {error}")));
    }
    inventory
}

/// The id of the tip commits to all earlier headers, and so to the epochs.
fn check_header_tip(chain: &TrueChain, store: &Store) -> Result<(), Finding> {
    let cursor = store.get_cursor();
    let Some(height) = cursor.next_height.checked_sub(1) else { return Ok(()) };
    if chain.get_block(height).is_some_and(|block| block.header.id == cursor.parent_id) {
        return Ok(());
    }
    Err(ViolationKind::WrongStoredData
        .describe(format!("the stored header {height} is not in the true ledger")))
}

fn read_payloads(
    chain: &TrueChain,
    store: &Store,
    pool: &BufferPool,
    inventory: &mut Inventory,
    errors: &mut Vec<StoreError>,
) {
    for epoch in inventory.slice_epochs.iter().cloned().flatten() {
        let mut read_slice = || {
            for id in store.read_droplet_ids(epoch)? {
                let payload = store.read_droplet(epoch, id, pool)?;
                inventory.droplets.extend(payload.map(|payload| ((epoch, id), blake3::hash(&payload))));
            }
            Ok(())
        };
        errors.extend(read_slice().err());
    }
    for height in inventory.raw_heights.iter().cloned().flatten() {
        let is_true_body = |body: &[u8]| {
            chain.get_body_bytes(height..height + 1) == body.len() as u64
                && chain.get_bodies().open_body(height).compare_bytes(body)
        };
        match store.read_body(height, pool) {
            Ok(Some(body)) if !is_true_body(&body) => {
                let message = format!("the stored body of block {height} is wrong");
                inventory.findings.push(ViolationKind::WrongStoredData.describe(message));
            }
            result => errors.extend(result.err()),
        }
    }
}
