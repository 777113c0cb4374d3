//! Extends the result of auditing one epoch to all epochs.
//!
//! A holder cannot know which epoch and droplet will be sampled, so one that keeps a fraction of what it
//! announces passes with about that probability. Each holder that passed therefore counts for every epoch that
//! it announces. This misses a loss that is confined to other epochs, until an audit draws one of them.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::{DropletId, SliceId};
use rangemap::{RangeMap, RangeSet};

/// A holder that passed an audit, and whose slice and subnet no other holder had used up.
#[derive(Clone, Debug)]
pub(super) struct LiveHolder {
    pub(super) slice: SliceId,
    /// The epochs that it announced.
    pub(super) epochs: RangeSet<u64>,
    /// Its repair droplets of the audited epoch, if a sample of them verified.
    pub(super) repair_droplets: Vec<DropletId>,
}

/// The number of live distinct slices of each epoch that was sealed when the audit started.
#[derive(Clone, Debug)]
pub(super) struct SliceCounts(RangeMap<u64, u32>);

impl SliceCounts {
    pub(super) fn new<'a>(holders: impl Iterator<Item = &'a LiveHolder>, epoch_count: u64) -> Self {
        let mut changes = BTreeMap::from([(0, 0_i32), (epoch_count, 0)]);
        for epochs in holders.flat_map(|holder| holder.epochs.iter()) {
            *changes.entry(epochs.start.min(epoch_count)).or_default() += 1;
            *changes.entry(epochs.end.min(epoch_count)).or_default() -= 1;
        }
        let (mut counts, mut count) = (RangeMap::new(), 0_u32);
        for ((&start, &change), &end) in changes.iter().zip(changes.keys().skip(1)) {
            count = count.strict_add_signed(change);
            counts.insert(start..end, count);
        }
        Self(counts)
    }

    /// The first epoch with the lowest count in any of `ranges`, and that count.
    pub(super) fn find_lowest(&self, ranges: impl IntoIterator<Item = Range<u64>>) -> Option<(u64, u32)> {
        let segments = ranges.into_iter().flat_map(|range| {
            let start = range.start;
            self.0.overlapping(range).map(move |(epochs, &count)| (epochs.start.max(start), count))
        });
        segments.min_by_key(|&(_, count)| count)
    }

    /// The epochs whose count satisfies `predicate`.
    pub(super) fn select_epochs(&self, predicate: impl Fn(u32) -> bool) -> RangeSet<u64> {
        self.0.iter().filter(|(_, count)| predicate(**count)).map(|(epochs, _)| epochs.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_count_only_for_announced_and_sealed_epochs() {
        let holders = [[0..3, 3..u64::MAX], [0..4, 6..10], [2..5, 5..8]].map(|ranges| LiveHolder {
            slice: 0,
            epochs: ranges.into_iter().collect(),
            repair_droplets: Vec::new(),
        });
        let counts = SliceCounts::new(holders.iter(), 12);
        let get_count = |epoch| counts.find_lowest(Some(epoch..epoch + 1)).map(|(_, count)| count);
        assert_eq!((0..12).filter_map(get_count).collect::<Vec<_>>(), [2, 2, 3, 3, 2, 2, 3, 3, 2, 2, 1, 1]);
        assert_eq!(get_count(12), None);
        assert_eq!(counts.find_lowest([3..7, 11..20]), Some((11, 1)));
        assert_eq!(counts.select_epochs(|count| count == 3), RangeSet::from([2..4, 6..8]));
    }
}
