//! The heights that the certificate files should hold. An intact file never holds fewer than it once did.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};

use super::{CertificateFiles, Summaries, get_file_id};
use crate::error::Result;

impl Summaries {
    pub fn get_held_heights(&self, interval: u64) -> HeightMask {
        self.entries
            .get(&interval)
            .map(|entry| entry.1.raw_heights | entry.1.coded_heights)
            .unwrap_or_default()
    }

    pub fn mark_saved(&mut self) {
        let mut expected_heights = std::mem::take(&mut self.expected_heights);
        expected_heights.retain(|&interval, heights| *heights != self.get_held_heights(interval));
        (self.expected_heights, self.unsaved_count) = (expected_heights, 0);
    }
}

impl CertificateFiles {
    pub fn get_expected_heights(&self) -> BTreeMap<u64, HeightMask> {
        self.summaries.lock().expected_heights.clone()
    }

    /// `saved_heights` are newer than the saved summaries, and so replace what those expect.
    pub fn load_expected_heights(&self, saved_heights: &BTreeMap<u64, HeightMask>) {
        let mut summaries = self.summaries.lock();
        for (&interval, &heights) in saved_heights {
            let heights = heights | summaries.get_held_heights(interval);
            summaries.expected_heights.insert(interval, heights);
        }
    }

    /// Returns the first interval from `first_interval` on whose file lacks expected heights, and those heights.
    pub fn find_missing_heights(&self, first_interval: u64) -> Option<(u64, HeightMask)> {
        let summaries = self.summaries.lock();
        (summaries.expected_heights.range(first_interval..))
            .map(|(&interval, &heights)| (interval, heights - summaries.get_held_heights(interval)))
            .find(|entry| !entry.1.is_empty())
    }

    /// Durably removes the certificates from `first_height` to the end of its interval, and each shard that has one of
    /// them. They belong to another branch, and so do not count as lost.
    pub fn remove_later_heights(&self, first_height: u64) -> Result<()> {
        let (interval, _guard) = (get_interval(first_height), self.write_lock.lock());
        let heights = first_height..get_interval_heights(interval).end;
        let mut record = self.read_file(interval)?;
        record.certificates.retain(|height, _| !heights.contains(height));
        record.shards.retain(|shard| !heights.clone().any(|height| shard.heights.contains(height)));
        self.directory.write_record(&get_file_id(interval), &record)?;
        self.set_summary(interval, record.compute_summary());
        self.forget_missing_heights(heights);
        Ok(())
    }

    pub fn forget_missing_heights(&self, heights: Range<u64>) {
        let mut summaries = self.summaries.lock();
        for interval in get_interval(heights.start)..=get_interval(heights.end) {
            let held_heights = summaries.get_held_heights(interval);
            if let Some(expected) = summaries.expected_heights.get_mut(&interval) {
                let forgotten = get_interval_heights(interval).filter(|height| heights.contains(height));
                *expected = (*expected - forgotten.collect()) | held_heights;
            }
        }
    }
}
