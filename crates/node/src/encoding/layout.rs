//! Builds the layout of an epoch from the stored headers.

use std::ops::Range;
use std::sync::Arc;

use cistern_code::{EpochLayout, LayoutError};
use cistern_ledger::Genesis;
use cistern_store::{Store, StoreError};

/// The layout of an epoch with more blocks reads its headers on demand. A default epoch of 16 KB blocks has fewer.
pub(crate) const MAX_RESIDENT_HEADER_COUNT: u64 = 20_000;

/// `heights` are those of one sealed epoch.
pub(crate) fn read_layout<E: From<StoreError> + From<LayoutError>>(
    genesis: &Genesis,
    store: &Arc<Store>,
    heights: Range<u64>,
) -> Result<Arc<EpochLayout>, E> {
    if heights.end - heights.start <= MAX_RESIDENT_HEADER_COUNT {
        return Ok(Arc::new(EpochLayout::new(genesis, store.read_headers(heights)?)?));
    }
    // A layout must not keep the store, and so the lock of its directory, after the node has stopped.
    let store = Arc::downgrade(store);
    let read_headers = move |heights| {
        store.upgrade().ok_or("the store is closed")?.read_headers(heights).map_err(|error| error.to_string())
    };
    Ok(Arc::new(EpochLayout::with_header_reader(genesis, heights, Box::new(read_headers))?))
}
