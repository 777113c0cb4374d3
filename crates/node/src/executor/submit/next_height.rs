//! The height at which a ledger continues after a submission.

use std::ops::Range;

use rangemap::RangeSet;

use crate::executor::context::Context;

/// Returns the first height whose header, body or lost certificate the node needs from a ledger at `ledger_height`.
///
/// A header shows only that a body once existed, so every body that is not stored raw and in `synced_heights` is needed. The exception is an
/// epoch behind the ledger whose slice the node holds, or that was found saved. That never excuses a lost body: this node may
/// have had the only copy. The same holds for a body that it may have lost before it recorded its files.
///
/// No epoch ahead of the ledger is skipped: it may have been lost since it was found saved.
pub(super) fn find_needed_height(
    context: &Context,
    ledger_height: u64,
    synced_heights: &RangeSet<u64>,
) -> u64 {
    let store = &context.store;
    let raw_heights = &store.get_raw_heights() & synced_heights;
    let lost_heights = &store.get_lost_raw_heights() | &store.get_unknown_raw_heights();
    let (slice_epochs, saved_epochs) = (store.get_slice_epochs(), store.get_saved_epochs());
    let find_in_gap = |gap: Range<u64>| {
        let mut height = gap.start;
        while height < gap.end {
            let Some(epoch) = store.find_epoch(height) else { return Some(height) };
            let heights = epoch.get_heights();
            let is_coded = (saved_epochs.contains(&epoch.index) || slice_epochs.contains(&epoch.index))
                && !lost_heights.overlaps(&heights);
            if height >= ledger_height || !is_coded {
                return Some(height);
            }
            height = heights.end.min(ledger_height);
        }
        None
    };
    let header_count = context.get_intact_next_height();
    let pending_end = context.submitted_headers.get_end_cursor(header_count).map(|cursor| cursor.next_height);
    let height = raw_heights.gaps(&(0..header_count)).find_map(find_in_gap);
    let certificate_height = context.find_needed_certificate(height.unwrap_or(header_count));
    certificate_height.or(height).or(pending_end).unwrap_or(header_count)
}
