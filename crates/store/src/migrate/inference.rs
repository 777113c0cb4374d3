//! What a directory without a superblock must hold, where no record states it. Unknown data counts as required.

use cistern_code::certificates::{IntervalSummary, get_interval};
use cistern_ledger::CHECKPOINT_INTERVAL;
use rangemap::RangeSet;

use super::OldRecords;
use crate::error::{LostData, Result};
use crate::file_id::{FileId, FileKind};
use crate::store::Store;

impl Store {
    /// Returns a lower bound on the headers that were durable. Segments and bodies can outlive a lost tip.
    pub(super) fn infer_header_count(&self, records: &OldRecords) -> Result<u64> {
        let (next_height, has_count) = (self.get_next_height(), records.details.header_count > 0);
        let mut header_count = records.details.header_count.max(records.lost_header_count);
        let mut has_lost_header = records.sealed_epoch_count > self.get_epoch_count();
        // If the count was recorded and is lost, an intact tip may be an older one.
        let was_counted = !records.is_earlier_version || self.directory.has_files(&[FileKind::HoldingsCopy]);
        if self.headers.lost_tip_height.is_some() || was_counted && !has_count {
            let packed_count = self.headers.read_packed_end_height()?;
            let lost_heights = next_height..packed_count.max(next_height) + CHECKPOINT_INTERVAL;
            let body_count = self.raw.read_durable_end_height(&lost_heights)?;
            header_count = header_count.max(packed_count).max(body_count);
            has_lost_header |=
                !has_count && self.headers.lost_tip_height == Some(0) && self.raw.has_lost_tail_frames()?;
        }
        let tip_count = self.headers.lost_tip_height.unwrap_or(self.headers.get_durable_height());
        Ok(header_count.max(tip_count).max(if has_lost_header { next_height + 1 } else { 0 }))
    }

    pub(super) fn infer_required_bodies(&self, records: &OldRecords) -> Result<()> {
        let (held_heights, end_epoch) = (self.get_raw_heights(), self.get_epoch_count() + 1);
        let raw_epochs = match &records.holdings {
            Some(holdings) => holdings.raw_epochs.clone(),
            None if records.has_file_list() => RangeSet::new(),
            None if records.is_raw_missing || records.state.is_none() => {
                self.raw.require_heights(&self.remove_saved_heights(self.list_heights_with_headers()));
                RangeSet::new()
            }
            // A node keeps each unsaved epoch raw, apart from an imported prefix. That prefix is only unknown.
            None => {
                let first_epoch = self.directory.list_indices(FileKind::RawLog).first().copied();
                RangeSet::from_iter(Some(first_epoch.unwrap_or(u64::MAX).min(end_epoch - 1)..end_epoch))
            }
        };
        let mut heights = RangeSet::new();
        for epoch in raw_epochs.into_iter().flatten() {
            let epoch_heights = self.raw.get_stored_heights(epoch);
            let is_damaged = !held_heights.overlaps(&epoch_heights)
                || self.directory.faults.contains_file(&FileId::new(FileKind::RawLog, epoch));
            heights.extend(Some(epoch_heights).filter(|heights| is_damaged && !heights.is_empty()));
        }
        heights.extend(self.get_startup_damage().iter().filter_map(|damage| match &damage.lost {
            LostData::Bodies(heights) if !heights.is_empty() => Some(heights.clone()),
            _ => None,
        }));
        records.details.absent_raw_heights.iter().for_each(|absent| heights.remove(absent.clone()));
        self.raw.require_heights(&self.remove_saved_heights(heights));
        let Some(holdings) = &records.holdings else { return Ok(()) };
        self.raw.require_heights(&holdings.lost_raw_heights);
        self.raw.verify_logs(&self.list_containing_epochs(&holdings.lost_raw_heights))
    }

    /// Includes the heights of a lost tip.
    pub(super) fn list_heights_with_headers(&self) -> RangeSet<u64> {
        let end_height = self.find_lost_tip_heights().map_or(self.get_next_height(), |heights| heights.end);
        RangeSet::from_iter((end_height > 0).then_some(0..end_height))
    }

    pub(super) fn infer_required_certificates(&self, records: &OldRecords) -> Result<()> {
        let files = &self.headers.certificates;
        for (&interval, &(heights, min_count)) in &records.details.presumed_losses {
            let summary = files.get_summary(interval);
            let missing_heights = heights - summary.raw_heights - summary.coded_heights;
            if (heights - missing_heights).count_heights() < min_count {
                files.require_heights([(interval, heights)]);
            }
        }
        if records.has_file_list() {
            return Ok(());
        }
        let (empty_intervals, held_intervals): (Vec<_>, Vec<_>) = (0..=get_interval(self.get_next_height()))
            .partition(|&interval| self.get_interval_summary(interval) == IntervalSummary::default());
        // The tip has the certificates of the last interval.
        let file_count = get_interval(self.get_next_height().saturating_sub(1));
        let empty_intervals =
            &empty_intervals[..empty_intervals.partition_point(|&index| index < file_count)];
        // Commit 43f87ef wrote the summaries only after it had written files, so even damaged ones show that loss.
        let has_lost_all_files = self.directory.has_files(&[FileKind::CertificateSummaries])
            && !self.directory.has_files(&[FileKind::Certificates]);
        let is_required = !records.is_earlier_version
            || has_lost_all_files
            || self.genesis.get_declarations().certificates.is_some();
        if !empty_intervals.is_empty() && (is_required || self.is_dense(&held_intervals)?) {
            empty_intervals.iter().try_for_each(|&interval| self.require_whole_interval(interval))?;
        }
        Ok(())
    }

    /// Returns whether every block of `intervals` has a certificate, and any is in a file. Commit 9c8b573 wrote none.
    fn is_dense(&self, intervals: &[u64]) -> Result<bool> {
        for &interval in intervals {
            if !self.read_uncertified_heights(interval)?.is_empty() {
                return Ok(false);
            }
        }
        Ok(self.directory.has_files(&[FileKind::Certificates]))
    }
}
