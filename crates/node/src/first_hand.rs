//! Records which blocks a node without a certificate schedule knows first-hand, and so returns as it got them.
//!
//! The loss of the record only makes the node refuse those of the blocks that have no certificate.

use std::ops::Range;

use cistern_store::{Store, StoreError};
use rangemap::RangeSet;

/// A postcard list of height ranges.
const FIRST_HAND_BLOB: &str = "first-hand-heights";

pub(crate) fn load_first_hand_heights(store: &Store) -> Result<RangeSet<u64>, StoreError> {
    let blob = match store.read_blob(FIRST_HAND_BLOB) {
        Err(StoreError::Damaged(_)) => None,
        result => result?,
    };
    let ranges = blob.and_then(|blob| postcard::from_bytes::<Vec<Range<u64>>>(&blob).ok());
    Ok(ranges.into_iter().flatten().filter(|range| !range.is_empty()).collect())
}

/// Durably adds `heights`, whose certificates must be durable. Calls for one store must not overlap.
pub(crate) fn add_first_hand_heights(store: &Store, heights: &RangeSet<u64>) -> Result<(), StoreError> {
    let stored_heights = load_first_hand_heights(store)?;
    let heights = &stored_heights | heights;
    if heights == stored_heights {
        return Ok(());
    }
    let blob = postcard::to_vec(&Vec::from_iter(heights)).expect("ranges always serialize");
    store.write_blob(FIRST_HAND_BLOB, &blob)
}
