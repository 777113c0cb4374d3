//! Operations on sets of epochs and intervals that `rangemap` lacks.

use rangemap::RangeSet;

pub(crate) fn subtract_ranges(ranges: &RangeSet<u64>, excluded: &RangeSet<u64>) -> RangeSet<u64> {
    ranges.iter().flat_map(|range| excluded.gaps(range)).collect()
}
