//! Counts over the address book that change with its entries, so that no review scans it.

use std::collections::BTreeMap;

use cistern_code::SliceId;

use super::entry::Entry;

/// A single dial also fails under load, so an address counts as live until this many have failed in a row.
const DEAD_FAILURE_COUNT: u8 = 2;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct BookTally {
    pub untried_count: usize,
    /// The records of each slice, at addresses without a ban.
    pub known_slices: BTreeMap<SliceId, u32>,
    /// Those of them at live or congested addresses.
    pub live_slices: BTreeMap<SliceId, u32>,
}

impl BookTally {
    /// Counts `entry` `change` more times.
    pub(super) fn count_entry(&mut self, entry: &Entry, change: i32) {
        if !entry.is_attempted {
            self.untried_count = self.untried_count.strict_add_signed(change as isize);
        }
        let Some(record) = entry.record.as_ref().filter(|_| entry.ban_count == 0) else { return };
        let is_live = entry.failure_count < DEAD_FAILURE_COUNT || entry.is_congested();
        let live_slices = is_live.then_some(&mut self.live_slices);
        for slices in live_slices.into_iter().chain([&mut self.known_slices]) {
            let count = slices.entry(record.slice).or_default();
            *count = count.strict_add_signed(change);
            if *count == 0 {
                slices.remove(&record.slice);
            }
        }
    }
}
