//! Verifies, once, each file that may hold certificates of another branch. An earlier release kept them when it replaced
//! their headers.

use cistern_code::certificates::HeightMask;
use rangemap::RangeSet;

use super::{CertificateFiles, IntervalRecord, get_file_id};
use crate::error::{Result, catch_damage};
use crate::file_id::FileKind;
use crate::format::FormatError;

impl CertificateFiles {
    /// Counts each file as unverified, unless `verified_intervals` has it and the open has merged no predecessor into it.
    pub fn load_verified_intervals(&self, verified_intervals: &RangeSet<u64>) {
        let mut intervals = self.directory.list_indices(FileKind::Certificates);
        intervals.retain(|interval| {
            !verified_intervals.contains(interval)
                || self.directory.count_generations(&get_file_id(*interval)) > 1
        });
        self.summaries
            .lock()
            .unverified_intervals
            .extend(intervals.into_iter().map(|interval| interval..interval + 1));
    }

    pub fn get_verified_intervals(&self) -> RangeSet<u64> {
        let summaries = self.summaries.lock();
        let end_interval = summaries.entries.keys().next_back().map_or(0, |interval| interval + 1);
        summaries.unverified_intervals.gaps(&(0..end_interval)).collect()
    }

    /// If `interval` is unverified, durably removes the heights that `find_stale_heights` returns. A read-only store
    /// reports them as damage. Damage to the file or to its headers postpones the verification.
    pub fn verify_record(
        &self,
        interval: u64,
        find_stale_heights: impl FnOnce(IntervalRecord) -> Result<HeightMask>,
    ) -> Result<()> {
        let is_verified = || !self.summaries.lock().unverified_intervals.contains(&interval);
        if is_verified() {
            return Ok(());
        }
        let _guard = self.verification_lock.lock();
        if is_verified() {
            return Ok(());
        }
        let Ok(stale_heights) = catch_damage(self.read_file(interval).and_then(find_stale_heights))? else {
            return Ok(());
        };
        if !stale_heights.is_empty() {
            if !self.directory.is_writable() {
                return Err(self
                    .directory
                    .describe_damage(&get_file_id(interval), FormatError::Unverifiable));
            }
            tracing::warn!(interval, "removing the certificates that were stored for another branch");
            self.remove_heights(interval, stale_heights)?;
        }
        self.summaries.lock().unverified_intervals.remove(interval..interval + 1);
        Ok(())
    }
}
