//! The calls of [`Store`] for lost raw bodies and optional certificates. An intact store may lack any of them, so only
//! a record of what it held shows that a file is missing.
//!
//! ```text
//! blobs/holdings   | epochs with raw bodies | lost raw heights | (interval, heights with a certificate)* |
//! holdings         a copy in another directory, for a fault that removes the record together with a file
//! blobs/holding-details   | absent raw heights | (interval, presumed loss)* | verified intervals | header count |
//!                         | raw heights | intervals with certificates | recent block ids |
//!                         | (interval, heights with a certificate in the tip) |
//! blobs/manifest-epochs   | the epochs with a manifest at the last sync |
//! blobs/no-rollback.tmp   empty; it exists while the details are current
//! ```
//!
//! Release 0.1.0 changes a directory without updating the details. It removes the marker first, as a temporary file.
//!
//! Crash behavior: a sync replaces these records last, and only those that have changed. The holdings change once an
//! epoch or interval.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use cistern_code::certificates::{HeightMask, IntervalSummary, get_interval, get_interval_heights};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::recent_ids::RecentIds;
use super::{Store, insert_range, read_blob_value, truncate_set};
use crate::certificates::PresumedLoss;
use crate::directory::Directory;
use crate::error::{Damage, LostData, Result, catch_damage, ignore_media_error};
use crate::file_id::{FileId, FileKind};
use crate::format::{self, FormatError};
use crate::node_state::get_blob_id;

const HOLDINGS_BLOB: &str = "holdings";
const DETAILS_BLOB: &str = "holding-details";
const MANIFEST_EPOCHS_BLOB: &str = "manifest-epochs";

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Holdings {
    raw_epochs: RangeSet<u64>,
    lost_raw_heights: RangeSet<u64>,
    certificate_heights: BTreeMap<u64, HeightMask>,
    /// A separate record, because release 0.1.0 ignores holdings with further fields.
    #[serde(skip)]
    details: HoldingDetails,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct HoldingDetails {
    /// The heights of `raw_epochs` that have a header, and whose body was never stored.
    absent_raw_heights: RangeSet<u64>,
    presumed_losses: BTreeMap<u64, PresumedLoss>,
    /// The intervals whose raw certificates are known to match the stored headers.
    verified_intervals: RangeSet<u64>,
    /// Shows how far the chain went, if the tip is lost together with the newest bodies.
    header_count: u64,
    /// Shows the loss of a part of a log, such as one of its generations.
    raw_heights: RangeSet<u64>,
    /// The intervals whose file holds any height. It shows a loss also if the summaries are damaged.
    certificate_intervals: RangeSet<u64>,
    recent_ids: RecentIds,
    /// The interval and the heights of the optional certificates that only the tip file has.
    tip_certificates: (u64, HeightMask),
}

impl HoldingDetails {
    pub(super) fn read(directory: &Directory) -> Result<Self> {
        read_blob_value(directory, DETAILS_BLOB)
    }

    /// Drops each field that could hide a loss if it is out of date.
    fn clear_exemptions(&mut self) {
        (self.absent_raw_heights, self.verified_intervals, self.recent_ids) = Default::default();
    }
}

impl Store {
    /// Returns the raw bodies that damage has removed, unless they are stored again or their epoch is saved.
    pub fn get_lost_raw_heights(&self) -> RangeSet<u64> {
        self.remove_saved_heights(self.raw.get_lost_heights())
    }

    fn remove_saved_heights(&self, mut heights: RangeSet<u64>) -> RangeSet<u64> {
        let get_first_height = |epoch| self.headers.get_epoch_heights(epoch).start;
        let saved_heights = self
            .get_saved_epochs()
            .into_iter()
            .map(|epochs| get_first_height(epochs.start)..get_first_height(epochs.end));
        saved_heights.filter(|saved| !saved.is_empty()).for_each(|saved| heights.remove(saved));
        heights
    }

    /// Returns the first of `heights` whose optional certificate damage has removed, unless it is held again.
    pub fn find_lost_certificate(&self, heights: Range<u64>) -> Option<u64> {
        let heights = heights.start..heights.end.min(self.get_next_height());
        let mut first_interval = get_interval(heights.start);
        loop {
            let (interval, lost) = self
                .headers
                .certificates
                .find_missing_heights(first_interval)
                .filter(|entry| entry.0 <= get_interval(heights.end))?;
            let lost = lost - self.get_interval_summary(interval).raw_heights;
            let is_lost = |height: &u64| heights.contains(height) && lost.contains(*height);
            match get_interval_heights(interval).find(is_lost) {
                None => first_interval = interval + 1,
                height => return height,
            }
        }
    }

    /// Returns whether damage has removed a raw body since the last sync, so that a restart would forget it.
    pub fn has_unsaved_losses(&self) -> bool {
        if self.raw.get_lost_heights().is_empty() {
            return false;
        }
        let lost_heights = self.collect_holdings().lost_raw_heights;
        let saved = self.holdings.lock();
        lost_heights.iter().any(|heights| saved.lost_raw_heights.gaps(heights).next().is_some())
    }

    /// Describes the lost tip, the lost raw bodies and the lost certificates that a node reports in its status.
    pub(crate) fn list_losses(&self) -> Vec<Damage> {
        let describe_loss = |kind, index, lost| {
            let id = FileId::new(kind, index);
            let is_present = self.directory.get_file_length(&id).is_some();
            let cause = if is_present { FormatError::MissingFrame } else { FormatError::MissingFile };
            Damage { path: self.directory.get_path(&id), cause, lost }
        };
        let tip_heights = self.find_lost_tip_heights();
        let mut losses = Vec::from_iter(
            tip_heights.map(|heights| describe_loss(FileKind::HeaderTip, 0, LostData::Headers(heights))),
        );
        for mut heights in self.get_lost_raw_heights() {
            while let Some(epoch) =
                self.headers.find_epoch_index(heights.start).filter(|_| !heights.is_empty())
            {
                let end_height = self.headers.get_epoch_heights(epoch).end.min(heights.end);
                losses.push(describe_loss(
                    FileKind::RawLog,
                    epoch,
                    LostData::Bodies(heights.start..end_height),
                ));
                heights.start = end_height;
            }
        }
        let mut first_height = 0;
        while let Some(height) = self.find_lost_certificate(first_height..u64::MAX) {
            let interval = get_interval(height);
            losses.push(describe_loss(FileKind::Certificates, interval, LostData::Certificates(height)));
            first_height = get_interval_heights(interval).end;
        }
        losses
    }

    /// Describes the deleted `identity.key`, `state` and manifests. As with damage to them, a writable open ends the report.
    pub(crate) fn list_deleted_records(&self) -> Result<Vec<Damage>> {
        let directory = &self.directory;
        // The creation of a directory writes these two records before any other file but `format`.
        let kinds = [FileKind::Identity, FileKind::State].into_iter();
        let ids = kinds
            .filter(|&kind| directory.is_established() && !directory.has_files(&[kind]))
            .map(FileId::from);
        let (recorded_epochs, held_epochs) =
            (read_blob_value::<RangeSet<u64>>(directory, MANIFEST_EPOCHS_BLOB)?, self.get_manifest_epochs());
        let epochs = recorded_epochs.iter().flat_map(|epochs| held_epochs.gaps(epochs)).flatten();
        let ids = ids.chain(epochs.map(|epoch| FileId::new(FileKind::Manifest, epoch)));
        let paths =
            ids.map(|id| directory.get_path(&id)).filter(|path| directory.file_system.is_missing(path));
        Ok(paths
            .map(|path| Damage { path, cause: FormatError::MissingFile, lost: LostData::Contents })
            .collect())
    }

    pub(super) fn save_manifest_epochs(&self) -> Result<()> {
        let epochs = self.get_manifest_epochs();
        self.save_record(&get_blob_id(MANIFEST_EPOCHS_BLOB)?, &epochs, &epochs).map(drop)
    }

    /// Stops counting the certificates of `heights` as lost, because the ledger has supplied all that it has.
    pub fn forget_lost_certificates(&self, heights: Range<u64>) {
        self.headers.certificates.forget_missing_heights(heights);
    }

    pub(super) fn load_holdings(&self, mut details: HoldingDetails, is_raw_missing: bool) -> Result<()> {
        if !self.has_rollback_marker() {
            details.clear_exemptions();
        }
        self.load_lost_tip(details.header_count)?;
        self.load_recorded_holdings(is_raw_missing, &details.absent_raw_heights)?;
        self.headers.certificates.load_verified_intervals(&details.verified_intervals);
        self.headers.certificates.add_presumed_losses(details.presumed_losses.clone());
        // A saved epoch may have been pruned since the last sync.
        let raw_heights = truncate_set(details.raw_heights.clone(), self.get_next_height());
        self.remove_saved_heights(raw_heights).into_iter().for_each(|heights| self.raw.mark_lost(heights));
        let certificate_intervals = details.certificate_intervals.clone();
        let (interval, tip_heights) = details.tip_certificates;
        *self.recent_ids.lock() = details.recent_ids.clone();
        self.holdings.lock().details = details;
        let summary = self.get_interval_summary(interval);
        self.add_expected_certificates([(
            interval,
            tip_heights - summary.raw_heights - summary.coded_heights,
        )]);
        self.infer_lost_certificates(certificate_intervals)?;
        self.compare_recent_ids();
        Ok(())
    }

    /// Counts the certificates of the given heights as lost while they are not held.
    pub(super) fn add_expected_certificates(&self, intervals: impl IntoIterator<Item = (u64, HeightMask)>) {
        let mut expected_heights = self.headers.certificates.get_expected_heights();
        for (interval, heights) in intervals.into_iter().filter(|entry| !entry.1.is_empty()) {
            let expected = expected_heights.entry(interval).or_default();
            *expected = *expected | heights;
        }
        self.headers.certificates.load_expected_heights(&expected_heights);
    }

    fn has_rollback_marker(&self) -> bool {
        self.directory.has_files(&[FileKind::RollbackMarker])
    }

    /// Nothing lists the heights of a damaged file that an earlier release wrote. All of its heights count as lost, until
    /// as many certificates are held as the file is known to have had. If that count is only a lower bound and every block
    /// of an adjacent interval is certified, the loss lasts until each height has one.
    /// The same applies to each of `recorded_intervals` whose file was lost together with the summaries.
    fn infer_lost_certificates(&self, recorded_intervals: RangeSet<u64>) -> Result<()> {
        let files = &self.headers.certificates;
        let (expected_heights, damaged_intervals) =
            (files.get_expected_heights(), files.list_damaged_intervals());
        let (mut lost_heights, mut presumed_losses) = (BTreeMap::new(), BTreeMap::new());
        let mut intervals = BTreeSet::from_iter(self.directory.list_indices(FileKind::Certificates));
        intervals.extend(recorded_intervals.into_iter().flatten());
        for interval in intervals {
            let id = FileId::new(FileKind::Certificates, interval);
            let is_unreadable =
                self.directory.faults.contains_file(&id) || self.directory.get_file_length(&id).is_none();
            if !(is_unreadable || damaged_intervals.contains(&interval))
                || expected_heights.contains_key(&interval)
                || files.get_summary(interval) != IntervalSummary::default()
            {
                continue;
            }
            let mut has_count = false;
            if let Some(heights) = self.find_uncertified_heights(interval)?
                && let Ok((min_count, is_stored_count)) =
                    catch_damage(self.headers.count_damaged_certificates(interval))?
            {
                presumed_losses.insert(interval, PresumedLoss { heights, min_count });
                has_count = is_stored_count;
            }
            for neighbor in interval.checked_sub(1).into_iter().chain([interval + 1]) {
                // The count omits the heights that only a shard has. The file may have had some if its neighbor has.
                if self.find_uncertified_heights(neighbor)?.is_some_and(|heights| heights.is_empty())
                    && !(has_count && files.get_summary(neighbor).get_pruned_heights().is_empty())
                {
                    lost_heights
                        .extend(self.find_uncertified_heights(interval)?.map(|heights| (interval, heights)));
                }
            }
        }
        if !lost_heights.is_empty() || !presumed_losses.is_empty() {
            files.load_expected_heights(&lost_heights);
            files.add_presumed_losses(presumed_losses);
            // The salvage removes the evidence. A read-only store or a full disk keeps the result in memory.
            _ = self.sync();
        }
        Ok(())
    }

    /// Returns `None` if `interval` has no intact headers, apart from a checkpoint.
    fn find_uncertified_heights(&self, interval: u64) -> Result<Option<HeightMask>> {
        let heights = get_interval_heights(interval);
        let heights = heights.start..heights.end.min(self.get_next_height());
        let Ok(certificates) = catch_damage(self.headers.read_certificates(heights.clone()))? else {
            return Ok(None);
        };
        let summary = self.headers.certificates.get_summary(interval);
        let certified = HeightMask::from_iter(certificates.into_iter().map(|entry| entry.0));
        let uncertified =
            HeightMask::from_iter(heights.clone()) - certified - summary.raw_heights - summary.coded_heights;
        Ok((heights.count() > 1).then_some(uncertified))
    }

    /// Without a record, nothing shows which bodies a missing subdirectory held, so `is_raw_missing` loses all.
    fn load_recorded_holdings(&self, is_raw_missing: bool, absent_heights: &RangeSet<u64>) -> Result<()> {
        let bytes = match catch_damage(self.read_blob(HOLDINGS_BLOB))?.unwrap_or(None) {
            None => catch_damage(self.read_holdings_copy())?.unwrap_or(None),
            bytes => bytes,
        };
        let Some(holdings) = bytes.and_then(|bytes| format::parse_value::<Holdings>(&bytes).ok()) else {
            self.raw.mark_lost(0..if is_raw_missing { self.get_next_height() } else { 0 });
            return Ok(());
        };
        // A saved epoch may have been pruned since the last sync.
        let (held_heights, saved_epochs) = (self.get_raw_heights(), self.get_saved_epochs());
        for epoch in holdings.raw_epochs.iter().flat_map(|epochs| saved_epochs.gaps(epochs)).flatten() {
            let (heights, id) = (self.raw.get_stored_heights(epoch), FileId::new(FileKind::RawLog, epoch));
            if !held_heights.overlaps(&heights) || self.directory.faults.contains_file(&id) {
                self.raw.mark_lost(heights);
            }
        }
        self.raw.unmark_lost(absent_heights);
        holdings.lost_raw_heights.iter().try_for_each(|heights| self.raw.restore_losses(heights.clone()))?;
        self.headers.certificates.load_expected_heights(&holdings.certificate_heights);
        *self.holdings.lock() = holdings;
        Ok(())
    }

    pub(crate) fn read_holdings_copy(&self) -> Result<Option<Vec<u8>>> {
        Ok(self.directory.read_record::<Bytes>(&FileKind::HoldingsCopy.into())?.map(Vec::from))
    }

    pub(super) fn collect_holdings(&self) -> Holdings {
        let find_epochs = |heights: Range<u64>| {
            Some(
                self.headers.find_epoch_index(heights.start)?
                    ..self.headers.find_epoch_index(heights.end - 1)? + 1,
            )
        };
        let held_heights = self.get_raw_heights();
        let raw_epochs = RangeSet::from_iter(held_heights.iter().cloned().filter_map(find_epochs));
        // The next open would hold a damaged body of a saved epoch again too.
        let logged_heights = RangeSet::from_iter(raw_epochs.iter().map(|epochs| {
            self.headers.get_epoch_heights(epochs.start).start
                ..self.headers.get_epoch_heights(epochs.end - 1).end
        }));
        let mut known_heights = &held_heights | &self.raw.get_lost_heights();
        known_heights.insert(self.get_next_height()..u64::MAX);
        // A body that was damaged together with its header is neither held nor listed as lost.
        insert_range(&mut known_heights, 0..self.lost_tip.lock().header_count);
        Holdings {
            details: HoldingDetails {
                absent_raw_heights: logged_heights
                    .iter()
                    .flat_map(|heights| known_heights.gaps(heights))
                    .collect(),
                presumed_losses: self.headers.certificates.get_presumed_losses(),
                verified_intervals: self.headers.certificates.get_verified_intervals(),
                header_count: self.get_next_height(),
                raw_heights: held_heights,
                certificate_intervals: self.headers.certificates.get_held_intervals(),
                recent_ids: self.recent_ids.lock().clone(),
                tip_certificates: self.headers.get_open_certificate_heights(),
            },
            raw_epochs,
            lost_raw_heights: &self.get_lost_raw_heights()
                | &(&self.raw.get_lost_heights() & &logged_heights),
            certificate_heights: self.headers.certificates.get_expected_heights(),
        }
    }

    /// Writes `holdings` to each copy that lacks them. A media error must not fail the sync, and with every
    /// interval lost, the record can exceed the limit of [`write_blob`](Self::write_blob).
    pub(super) fn save_holdings(&self, holdings: Holdings, saved: &mut Holdings) -> Result<()> {
        // The details come first, because the holdings end the inference of a presumed loss.
        let mut is_saved =
            self.save_record(&get_blob_id(DETAILS_BLOB)?, &holdings.details, &saved.details)?;
        if is_saved && holdings.details != HoldingDetails::default() && !self.has_rollback_marker() {
            // A missing marker can only overstate a loss.
            let result = self.directory.create_file(&FileKind::RollbackMarker.into());
            _ = result.and_then(|_| self.directory.sync_subdirectory(FileKind::RollbackMarker));
        }
        for id in [get_blob_id(HOLDINGS_BLOB)?, FileKind::HoldingsCopy.into()] {
            is_saved &= self.save_record(&id, &holdings, saved)?;
        }
        if is_saved {
            *saved = holdings;
        }
        Ok(())
    }

    /// Returns whether the record `id` durably has `value`. A missing record stands for the default value.
    fn save_record<T: Default + Serialize>(&self, id: &FileId, value: &T, saved_value: &T) -> Result<bool> {
        let bytes = Bytes::from(format::encode_value(value));
        let is_current = catch_damage(self.directory.read_record::<Bytes>(id))?.is_ok_and(|stored| {
            stored.unwrap_or_else(|| format::encode_value(&T::default()).into()) == bytes
        });
        // Contents that differ from `saved_value` may be those of a write whose directory sync failed.
        Ok(is_current && bytes == format::encode_value(saved_value)
            || ignore_media_error(self.directory.write_record(id, &bytes))?.is_some())
    }
}
