//! Records which blocks a node without a certificate schedule knows first-hand, and so returns as it got them.
//!
//! The loss of the record only makes the node refuse those of the blocks that have no certificate.

use std::ops::Range;

use cistern_protocol::peers::is_seedless_book;
use cistern_store::{Store, StoreError};
use rangemap::RangeSet;

use crate::seeds::ADDRESS_BOOK_BLOB;

/// A postcard list of height ranges.
const FIRST_HAND_BLOB: &str = "first-hand-heights";
/// Empty. It outlasts the address book from which it was concluded.
const HAD_SEED_BLOB: &str = "may-have-had-seed";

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
    update_first_hand_heights(store, |stored_heights| stored_heights | heights)
}

/// The inverse of [`add_first_hand_heights`].
pub(crate) fn remove_first_hand_heights(store: &Store, heights: &RangeSet<u64>) -> Result<(), StoreError> {
    update_first_hand_heights(store, |stored_heights| {
        stored_heights.iter().flat_map(|range| heights.gaps(range)).collect()
    })
}

fn update_first_hand_heights(
    store: &Store,
    update: impl FnOnce(&RangeSet<u64>) -> RangeSet<u64>,
) -> Result<(), StoreError> {
    let stored_heights = load_first_hand_heights(store)?;
    let heights = update(&stored_heights);
    if heights == stored_heights {
        return Ok(());
    }
    let blob = postcard::to_vec(&Vec::from_iter(heights)).expect("ranges always serialize");
    store.write_blob(FIRST_HAND_BLOB, &blob)
}

/// Returns false only if the address book records no seed, or if there is none and no epoch was found saved: a node
/// that has never had a peer writes no book. Call it before the book is first saved.
pub(crate) fn may_have_had_seed(store: &Store) -> bool {
    if !matches!(store.read_blob(HAD_SEED_BLOB), Ok(None)) {
        return true;
    }
    let is_seedless = match store.read_blob(ADDRESS_BOOK_BLOB) {
        Ok(Some(address_book)) => is_seedless_book(&address_book),
        Ok(None) => store.get_saved_epochs().is_empty(),
        Err(_) => false,
    };
    if !is_seedless && let Err(error) = store.write_blob(HAD_SEED_BLOB, &[]) {
        tracing::warn!("{error}");
    }
    !is_seedless
}
