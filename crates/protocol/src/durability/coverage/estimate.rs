//! Extends the result of auditing one epoch to all epochs.
//!
//! A holder cannot know which epoch and droplet will be sampled, so one that keeps a fraction of what it
//! announces passes with about that probability. Each holder that passed therefore counts for every epoch that
//! it announces. This misses a loss that is confined to other epochs, so an estimate is never a proof.

use std::ops::Range;

use cistern_code::{DropletId, SliceId};
use rangemap::{RangeMap, RangeSet};

use crate::ranges::subtract_ranges;
use crate::saved_rule::Tally;
use crate::state::node::NodeState;

/// A holder that passed an audit, and whose slice and address group no other holder had used up.
#[derive(Clone, Debug)]
pub(super) struct LiveHolder {
    pub(super) slice: SliceId,
    /// The epochs that it announced.
    pub(super) epochs: RangeSet<u64>,
    /// Its repair droplets of the audited epoch, if a sample of them verified.
    pub(super) repair_droplets: Vec<DropletId>,
}

/// The tally of each epoch that was sealed when the audit started.
pub(super) type Tallies = RangeMap<u64, Tally>;

/// The epochs that are not at risk, since they stay wholly raw here until a newer proof. The operator may delete an archive's
/// files of a saved epoch at any time.
pub(super) fn list_retained_epochs(node: &NodeState) -> RangeSet<u64> {
    let inventory = node.local.get_inventory();
    subtract_ranges(
        node.local.get_complete_raw_epochs(),
        &(&inventory.archived_epochs & &inventory.saved_epochs),
    )
}

/// The first epoch with the fewest slices in any of `ranges`, and its tally.
pub(super) fn find_lowest(
    tallies: &Tallies,
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> Option<(u64, Tally)> {
    let segments = ranges.into_iter().flat_map(|range| {
        let start = range.start;
        tallies.overlapping(range).map(move |(epochs, &tally)| (epochs.start.max(start), tally))
    });
    segments.min_by_key(|(_, tally)| (tally.verified_count, tally.claimed_count))
}
