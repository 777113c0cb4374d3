//! The heights that the certificate files must hold. An intact file never holds fewer than it once did.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::certificates::{
    BundleRoot, CertificateShard, HeightMask, IntervalSummary, get_interval, get_interval_heights,
};
use rangemap::RangeSet;

use super::{CertificateFiles, MAX_UNSAVED_SUMMARY_COUNT, Summaries, get_file_id};
use crate::error::Result;

impl Summaries {
    pub fn get_held_heights(&self, interval: u64) -> HeightMask {
        self.entries
            .get(&interval)
            .map(|entry| entry.1.raw_heights | entry.1.coded_heights)
            .unwrap_or_default()
    }

    pub fn mark_saved(&mut self) {
        (self.required_heights, self.unsaved_count) = (self.list_incomplete_intervals(), 0);
    }

    fn list_incomplete_intervals(&self) -> BTreeMap<u64, HeightMask> {
        let mut required_heights = self.required_heights.clone();
        required_heights.retain(|&interval, heights| *heights != self.get_held_heights(interval));
        required_heights
    }
}

impl CertificateFiles {
    /// Returns the required heights that the summaries file lacks after the next [`save_summaries`](Self::save_summaries).
    pub fn get_required_heights(&self) -> BTreeMap<u64, HeightMask> {
        let summaries = self.summaries.lock();
        if summaries.unsaved_count < MAX_UNSAVED_SUMMARY_COUNT {
            summaries.required_heights.clone()
        } else {
            summaries.list_incomplete_intervals()
        }
    }

    /// Counts the given heights of each interval as lost while they are not held.
    pub fn require_heights(&self, intervals: impl IntoIterator<Item = (u64, HeightMask)>) {
        let mut summaries = self.summaries.lock();
        for (interval, heights) in intervals {
            let heights = heights | summaries.get_held_heights(interval);
            let required = summaries.required_heights.entry(interval).or_default();
            *required = *required | heights;
        }
    }

    /// `intervals` are from the superblock. It is newer than the summaries file, and so replaces what that requires.
    pub fn load_required_heights(&self, intervals: impl IntoIterator<Item = (u64, HeightMask)>) {
        let mut summaries = self.summaries.lock();
        for (interval, heights) in intervals {
            let heights = heights | summaries.get_held_heights(interval);
            summaries.required_heights.insert(interval, heights);
        }
    }

    /// Returns whether `interval` holds no height, and nothing lists the heights that it had.
    pub fn is_unknown(&self, interval: u64) -> bool {
        let summaries = self.summaries.lock();
        !summaries.required_heights.contains_key(&interval) && summaries.get_held_heights(interval).is_empty()
    }

    /// Returns the first interval from `first_interval` on whose file lacks required heights, and those heights.
    pub fn find_missing_heights(&self, first_interval: u64) -> Option<(u64, HeightMask)> {
        let summaries = self.summaries.lock();
        (summaries.required_heights.range(first_interval..))
            .map(|(&interval, &heights)| (interval, heights - summaries.get_held_heights(interval)))
            .find(|entry| !entry.1.is_empty())
    }

    /// Returns the intervals whose file holds any height.
    pub fn get_held_intervals(&self) -> RangeSet<u64> {
        let summaries = self.summaries.lock();
        let entries = summaries.entries.iter().filter(|(_, entry)| entry.1 != IntervalSummary::default());
        let intervals = Vec::from_iter(entries.map(|(&interval, _)| interval));
        intervals
            .chunk_by(|left, right| left + 1 == *right)
            .map(|run| run[0]..run[0] + run.len() as u64)
            .collect()
    }

    /// Durably removes the certificates from `first_height` to the end of its interval, and each shard that has one of
    /// them. They belong to another branch, and so do not count as lost.
    pub fn remove_later_heights(&self, first_height: u64) -> Result<()> {
        let interval = get_interval(first_height);
        self.remove_heights(interval, (first_height..get_interval_heights(interval).end).collect())
    }

    /// Like [`remove_later_heights`](Self::remove_later_heights), for `heights` of `interval`.
    pub fn remove_heights(&self, interval: u64, heights: HeightMask) -> Result<()> {
        self.remove_entries(interval, heights, |shard| shard.heights.overlaps(heights))
    }

    /// Durably removes the shard of `root`. Its heights are then no longer required.
    pub fn remove_shard(&self, interval: u64, root: &BundleRoot) -> Result<()> {
        self.remove_entries(interval, HeightMask::default(), |shard| shard.compute_root() == *root)
    }

    fn remove_entries(
        &self,
        interval: u64,
        heights: HeightMask,
        is_removed: impl Fn(&CertificateShard) -> bool,
    ) -> Result<()> {
        let _guard = self.write_lock.lock();
        let mut record = self.read_file(interval)?;
        let coded_heights = record.compute_summary().coded_heights;
        record.certificates.retain(|&height, _| !heights.contains(height));
        record.shards.retain(|shard| !is_removed(shard));
        self.directory.write_record(&get_file_id(interval), &record)?;
        self.set_summary(interval, record.compute_summary());
        self.forget_heights(interval, heights | coded_heights);
        Ok(())
    }

    pub fn forget_missing_heights(&self, heights: Range<u64>) {
        for interval in get_interval(heights.start)..=get_interval(heights.end) {
            let forgotten = get_interval_heights(interval).filter(|height| heights.contains(height));
            self.forget_heights(interval, forgotten.collect());
        }
    }

    fn forget_heights(&self, interval: u64, heights: HeightMask) {
        let mut summaries = self.summaries.lock();
        let held_heights = summaries.get_held_heights(interval);
        if let Some(required) = summaries.required_heights.get_mut(&interval) {
            *required = (*required - heights) | held_heights;
        }
    }
}
