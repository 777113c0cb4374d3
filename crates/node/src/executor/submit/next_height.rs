//! The height at which a ledger continues after a submission.

use std::ops::Range;

use cistern_protocol::SliceOffers;
use cistern_store::Store;

/// Returns the first height whose body the node needs from a ledger that has reached `ledger_height`.
///
/// A header shows only that a body once existed, so every body that is not stored raw is needed, except in:
///
/// - an epoch ahead of the ledger that was found saved and that peers still offer. The mark alone may be
///   outdated, and a ledger that restores lost history must not skip any of it;
/// - an epoch behind the ledger whose slice the node holds, or that was found saved. If part of it is raw, peers
///   must also still offer it, or that part may be the remainder of the only copy.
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
            let (heights, is_saved) = (epoch.get_heights(), saved_epochs.contains(&epoch.index));
            let is_offered = || offers.has_slices(epoch.index, min_slice_count);
            height = if height >= ledger_height && is_saved && is_offered() {
                heights.end
            } else if height < ledger_height
                && (is_saved || slice_epochs.contains(&epoch.index))
                && (!raw_heights.overlaps(&heights) || is_offered())
            {
                heights.end.min(ledger_height)
            } else {
                return Some(height);
            };
        }
        None
    };
    raw_heights.gaps(&(0..header_count)).find_map(find_in_gap).unwrap_or(header_count)
}
