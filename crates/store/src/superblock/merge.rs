//! Merges a superblock that was unreadable at an earlier start into the one that was derived in its place.

use cistern_code::certificates::get_interval;
use rangemap::RangeSet;

use super::{SliceStatus, Superblock};
use crate::directory::Directory;
use crate::file_id::FileKind;

impl Superblock {
    /// `self` is newer than `preserved`, so its pin and its slice id take precedence.
    pub(super) fn merge_preserved(&mut self, preserved: Self, directory: &Directory) {
        let list_epochs = |kind| {
            RangeSet::from_iter(directory.list_indices(kind).into_iter().map(|epoch| epoch..epoch + 1))
        };
        // A mark may have been withdrawn since: by a fork, which removes the slice, or by a submission of raw bodies.
        let slice_epochs = list_epochs(FileKind::Slice);
        let pruned_epochs = subtract_set(&slice_epochs, &list_epochs(FileKind::RawLog));
        self.verified_epochs.extend(&preserved.verified_epochs & &slice_epochs);
        self.saved_epochs.extend(&preserved.saved_epochs & &pruned_epochs);
        if slice_epochs.is_empty() && self.slice_status != SliceStatus::Assigned {
            (self.slice_id, self.slice_status) = (preserved.slice_id, preserved.slice_status);
        }
        self.slice_draw_count = self.slice_draw_count.max(preserved.slice_draw_count);
        if self.pin.is_none() {
            (self.pin, self.halt) = (preserved.pin, self.halt.or(preserved.halt));
        }
        self.is_leaving |= preserved.is_leaving;
        self.has_imported |= preserved.has_imported;
        self.inherited_next_height = self.inherited_next_height.max(preserved.inherited_next_height);
        self.durable_tip =
            preserved.durable_tip.into_iter().chain(self.durable_tip).max_by_key(|tip| tip.height);
        self.required_header_count = self.required_header_count.max(preserved.required_header_count);
        self.merge_requirements(preserved);
    }

    /// What `self` has required only because it was unknown is required as `preserved` states.
    fn merge_requirements(&mut self, preserved: Self) {
        let known_heights = RangeSet::from_iter(preserved.durable_tip.map(|tip| 0..tip.height + 1));
        let required = &mut self.required;
        required.raw_heights = subtract_set(&required.raw_heights, &(&self.unknown_heights & &known_heights));
        required.raw_heights.extend(preserved.required.raw_heights);
        self.unknown_heights =
            &subtract_set(&self.unknown_heights, &known_heights) | &preserved.unknown_heights;
        self.suspect_epochs.extend(preserved.suspect_epochs);

        required.certificate_intervals.extend(preserved.required.certificate_intervals);
        let closed_intervals = 0..preserved.durable_tip.map_or(0, |tip| get_interval(tip.height));
        for intervals in required.certificate_intervals.gaps(&closed_intervals) {
            required.certificate_heights.remove(intervals);
        }
        for (intervals, heights) in preserved.required.certificate_heights {
            required.add_certificates(intervals.map(|interval| (interval, heights)));
        }
    }
}

pub(crate) fn subtract_set(set: &RangeSet<u64>, removed: &RangeSet<u64>) -> RangeSet<u64> {
    set.iter().flat_map(|range| removed.gaps(range)).collect()
}
