//! The heights that the certificate files should hold. An intact file never holds fewer than it once did.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::certificates::{HeightMask, IntervalSummary, get_interval, get_interval_heights};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{CertificateFiles, Summaries, get_file_id};
use crate::error::Result;

/// What is known of a damaged file whose heights no record lists.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct PresumedLoss {
    /// The heights that the file may have had.
    pub heights: HeightMask,
    /// It had at least this many of them. The others count as lost until that many are held.
    pub min_count: u32,
}

impl Summaries {
    fn get_presumed_heights(&self, interval: u64) -> Option<HeightMask> {
        let loss = self.presumed_losses.get(&interval)?;
        let missing_heights = loss.heights - self.get_held_heights(interval);
        ((loss.heights - missing_heights).count_heights() < loss.min_count).then_some(missing_heights)
    }

    pub fn get_held_heights(&self, interval: u64) -> HeightMask {
        self.entries
            .get(&interval)
            .map(|entry| entry.1.raw_heights | entry.1.coded_heights)
            .unwrap_or_default()
    }

    pub fn mark_saved(&mut self) {
        let mut expected_heights = std::mem::take(&mut self.expected_heights);
        expected_heights.retain(|interval, heights| {
            *heights != self.get_held_heights(*interval) || self.presumed_losses.contains_key(interval)
        });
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
            .map(|(&interval, &heights)| {
                let presumed_heights = summaries.get_presumed_heights(interval).unwrap_or_default();
                (interval, (heights - summaries.get_held_heights(interval)) | presumed_heights)
            })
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

    /// Also returns those that have ended.
    pub fn get_presumed_losses(&self) -> BTreeMap<u64, PresumedLoss> {
        self.summaries.lock().presumed_losses.clone()
    }

    /// An interval keeps its first presumed loss, so that none that has ended returns.
    pub fn add_presumed_losses(&self, losses: BTreeMap<u64, PresumedLoss>) {
        let mut summaries = self.summaries.lock();
        for (interval, loss) in losses {
            let held_heights = summaries.get_held_heights(interval);
            summaries.expected_heights.entry(interval).or_insert(held_heights);
            summaries.presumed_losses.entry(interval).or_insert(loss);
        }
    }

    /// Durably removes the certificates from `first_height` to the end of its interval, and each shard that has one of
    /// them. They belong to another branch, and so do not count as lost.
    pub fn remove_later_heights(&self, first_height: u64) -> Result<()> {
        let interval = get_interval(first_height);
        self.remove_heights(interval, (first_height..get_interval_heights(interval).end).collect())
    }

    /// Like [`remove_later_heights`](Self::remove_later_heights), for `heights` of `interval`.
    pub(super) fn remove_heights(&self, interval: u64, heights: HeightMask) -> Result<()> {
        let _guard = self.write_lock.lock();
        let mut record = self.read_file(interval)?;
        let coded_heights = record.compute_summary().coded_heights;
        record.certificates.retain(|&height, _| !heights.contains(height));
        record.shards.retain(|shard| shard.heights - heights == shard.heights);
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
        if let Some(expected) = summaries.expected_heights.get_mut(&interval) {
            *expected = (*expected - heights) | held_heights;
        }
        if let Some(loss) = summaries.presumed_losses.get_mut(&interval) {
            loss.heights = loss.heights - (heights - held_heights);
        }
    }
}
