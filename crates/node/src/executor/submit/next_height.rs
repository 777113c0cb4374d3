//! The height at which a ledger continues after a submission.

use std::ops::Range;

use cistern_protocol::SliceOffers;
use cistern_store::Store;

/// Returns the first height whose body the node needs from a ledger that has reached `ledger_height`.
///
/// A header shows only that a body once existed, so every body that is not stored raw is needed. The exception is an
/// epoch behind the ledger whose slice the node holds, or that was found saved. If part of it is raw, peers must also
/// still offer it, or that part may be the remainder of the only copy.
///
/// No epoch ahead of the ledger is skipped: it may have been lost since it was found saved, and offers may be lies.
pub(super) fn find_needed_height(
    store: &Store,
    offers: &SliceOffers,
    min_slice_count: u32,
    ledger_height: u64,
) -> u64 {
    let (raw_heights, header_count) = (store.get_raw_heights(), store.get_next_height());
    let (slice_epochs, saved_epochs) = (store.get_slice_epochs(), store.get_saved_epochs());
    let find_in_gap = |gap: Range<u64>| {
        let mut height = gap.start;
        while height < gap.end {
            let Some(epoch) = store.find_epoch(height) else { return Some(height) };
            let heights = epoch.get_heights();
            let is_coded = (saved_epochs.contains(&epoch.index) || slice_epochs.contains(&epoch.index))
                && (!raw_heights.overlaps(&heights) || offers.has_slices(epoch.index, min_slice_count));
            if height >= ledger_height || !is_coded {
                return Some(height);
            }
            height = heights.end.min(ledger_height);
        }
        None
    };
    raw_heights.gaps(&(0..header_count)).find_map(find_in_gap).unwrap_or(header_count)
}
