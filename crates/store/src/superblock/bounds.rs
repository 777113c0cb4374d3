//! Bounds the stored form of a superblock. Each approximation can overstate a loss or repeat work, and hides no loss.

use std::cmp::Reverse;
use std::ops::Range;

use cistern_code::certificates::HeightMask;
use rangemap::{RangeMap, RangeSet};

use super::Superblock;

/// With seven sets and one map of this many ranges, and the unknown heights, a record has under 200 KiB.
const MAX_RANGE_COUNT: usize = 1024;
const MAX_UNKNOWN_RANGE_COUNT: usize = 64;

impl Superblock {
    pub(super) fn to_bounded(&self) -> Self {
        let (mut bounded, required) = (self.clone(), &self.required);
        bounded.verified_epochs = remove_shortest_ranges(&self.verified_epochs);
        bounded.saved_epochs = remove_shortest_ranges(&self.saved_epochs);
        bounded.verified_intervals = remove_shortest_ranges(&self.verified_intervals);
        bounded.suspect_epochs = fill_shortest_gaps(&self.suspect_epochs, MAX_RANGE_COUNT);
        bounded.unknown_heights = fill_shortest_gaps(&self.unknown_heights, MAX_UNKNOWN_RANGE_COUNT);
        bounded.required.raw_heights = fill_shortest_gaps(&required.raw_heights, MAX_RANGE_COUNT);
        bounded.required.certificate_heights = merge_masks(&required.certificate_heights);
        // The summaries list these intervals too, and any peer supplies a manifest.
        bounded.required.certificate_intervals = remove_shortest_ranges(&required.certificate_intervals);
        bounded.required.manifest_epochs = remove_shortest_ranges(&required.manifest_epochs);
        bounded
    }
}

fn select_longest_ranges(ranges: impl Iterator<Item = Range<u64>>, range_count: usize) -> RangeSet<u64> {
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort_by_key(|range| Reverse(range.end - range.start));
    ranges.into_iter().take(range_count).collect()
}

fn remove_shortest_ranges(set: &RangeSet<u64>) -> RangeSet<u64> {
    select_longest_ranges(set.iter().cloned(), MAX_RANGE_COUNT)
}

fn fill_shortest_gaps(set: &RangeSet<u64>, range_count: usize) -> RangeSet<u64> {
    let Some((first, last)) = set.first().zip(set.last()) else { return RangeSet::new() };
    let span = first.start..last.end;
    select_longest_ranges(set.gaps(&span), range_count - 1).gaps(&span).collect()
}

fn merge_masks(masks: &RangeMap<u64, HeightMask>) -> RangeMap<u64, HeightMask> {
    let entries = Vec::from_iter(masks.iter());
    let groups = entries.chunks(entries.len().div_ceil(MAX_RANGE_COUNT).max(1));
    let merge_group = |group: &[(&Range<u64>, &HeightMask)]| {
        let heights = group.iter().fold(HeightMask::default(), |heights, entry| heights | *entry.1);
        (group[0].0.start..group[group.len() - 1].0.end, heights)
    };
    groups.map(merge_group).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::encode_value;
    use crate::superblock::RequiredData;

    #[test]
    fn fragmented_superblock_is_bounded_without_releasing_more_or_requiring_less() {
        let ranges = (0..5000).map(|index| (1 << 63) + 3 * index..(1 << 63) + 3 * index + 1 + index % 2);
        let set = RangeSet::from_iter(ranges.clone());
        let required = RequiredData {
            raw_heights: set.clone(),
            certificate_intervals: set.clone(),
            certificate_heights: ranges.map(|range| (range.clone(), range.collect())).collect(),
            manifest_epochs: set.clone(),
        };
        let [verified_epochs, saved_epochs, verified_intervals, suspect_epochs, unknown_heights] =
            [(); 5].map(|()| set.clone());
        let superblock = Superblock {
            verified_epochs,
            saved_epochs,
            verified_intervals,
            suspect_epochs,
            unknown_heights,
            required,
            ..Default::default()
        };
        let bounded = superblock.to_bounded();
        assert!(encode_value(&bounded).len() < 200 << 10);
        assert_eq!(&bounded.saved_epochs | &set, set);
        assert_eq!(&bounded.required.raw_heights & &set, set);
        for interval in set.into_iter().flatten() {
            assert!(bounded.required.certificate_heights.get(&interval).unwrap().contains(interval));
        }
    }
}
