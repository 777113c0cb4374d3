//! The calls of [`Store`] for lost raw bodies and optional certificates: what is required, minus what is present.

use std::collections::BTreeSet;
use std::ops::Range;

use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};
use rangemap::RangeSet;

use super::{Store, truncate_set};
use crate::error::{Damage, LostData, Result, catch_damage};
use crate::file_id::{FileId, FileKind};
use crate::format::FormatError;
use crate::superblock::{RequiredData, Superblock, subtract_set};

impl Store {
    /// Returns the raw bodies that damage has removed, unless they are stored again or their epoch is saved.
    pub fn get_lost_raw_heights(&self) -> RangeSet<u64> {
        truncate_set(self.remove_saved_heights(self.raw.get_lost_heights()), self.get_next_height())
    }

    /// Returns the heights whose raw body is held or lost, also in saved epochs.
    pub fn get_required_raw_heights(&self) -> RangeSet<u64> {
        truncate_set(self.raw.get_required_heights(), self.get_next_height())
    }

    /// Returns the epochs whose slice is held, is unreadable, or has left a mark.
    pub fn get_required_slice_epochs(&self) -> RangeSet<u64> {
        let mut epochs = &(&self.get_verified_epochs() | &self.get_saved_epochs()) | &self.get_slice_epochs();
        epochs.extend(self.get_required_repair_epochs());
        let files = self.directory.faults.list_files().into_iter().filter(|id| id.kind == FileKind::Slice);
        epochs.extend(files.map(|id| id.index..id.index + 1));
        truncate_set(epochs, self.get_epoch_count())
    }

    /// Returns the unsaved heights that the directory may have held raw before it had a superblock, and lacks now.
    /// An `import` leaves the same files as the loss of their bodies.
    pub fn get_unknown_raw_heights(&self) -> RangeSet<u64> {
        self.remove_known_heights(self.inspect_superblock(|superblock| superblock.unknown_heights.clone()))
    }

    pub(crate) fn remove_known_heights(&self, heights: RangeSet<u64>) -> RangeSet<u64> {
        subtract_set(&self.remove_saved_heights(heights), &self.get_raw_heights())
    }

    pub(crate) fn remove_saved_heights(&self, mut heights: RangeSet<u64>) -> RangeSet<u64> {
        self.list_epoch_heights(&self.get_saved_epochs()).into_iter().for_each(|saved| heights.remove(saved));
        heights
    }

    /// Returns the heights of the sealed ones among `epochs`.
    pub(crate) fn list_epoch_heights(&self, epochs: &RangeSet<u64>) -> RangeSet<u64> {
        let get_first_height = |epoch| self.headers.get_epoch_heights(epoch).start;
        let ranges = epochs.iter().map(|epochs| get_first_height(epochs.start)..get_first_height(epochs.end));
        ranges.filter(|heights| !heights.is_empty()).collect()
    }

    /// Returns the epochs of those of `heights` that have a header.
    pub(crate) fn list_containing_epochs(&self, heights: &RangeSet<u64>) -> RangeSet<u64> {
        let find_epoch = |height| self.headers.find_epoch_index(height);
        let ranges = truncate_set(heights.clone(), self.get_next_height()).into_iter();
        ranges
            .filter_map(|heights| Some(find_epoch(heights.start)?..find_epoch(heights.end - 1)? + 1))
            .collect()
    }

    /// Returns the first of `heights` whose optional certificate damage has removed, unless it is held again or the
    /// schedule omits it.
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
            let is_lost = |height: &u64| {
                heights.contains(height)
                    && lost.contains(*height)
                    && self.genesis.get_declarations().requires_certificate(*height)
            };
            match get_interval_heights(interval).find(is_lost) {
                None => first_interval = interval + 1,
                height => return height,
            }
        }
    }

    /// Returns whether a log has lost a body since the last sync, so that a restart could count it as present.
    pub fn has_unsaved_losses(&self) -> bool {
        let epochs = self.list_suspect_epochs();
        self.inspect_superblock(|superblock| &epochs & &superblock.suspect_epochs != epochs)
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

    /// Describes a deleted `identity.key` and deleted manifests. As with damage to them, a writable open ends the report.
    pub(crate) fn list_deleted_records(&self) -> Vec<Damage> {
        let directory = &self.directory;
        let ids = directory.is_established().then(|| FileId::from(FileKind::Identity)).into_iter();
        let recorded_epochs =
            self.inspect_superblock(|superblock| superblock.required.manifest_epochs.clone());
        let held_epochs = self.get_manifest_epochs();
        let epochs = recorded_epochs.iter().flat_map(|epochs| held_epochs.gaps(epochs)).flatten();
        let ids = ids.chain(epochs.map(|epoch| FileId::new(FileKind::Manifest, epoch)));
        let paths =
            ids.map(|id| directory.get_path(&id)).filter(|path| directory.file_system.is_missing(path));
        paths.map(|path| Damage { path, cause: FormatError::MissingFile, lost: LostData::Contents }).collect()
    }

    /// Stops counting the certificates of `heights` as lost, because the ledger has supplied all that it has, or
    /// nobody counts on them.
    pub fn forget_lost_certificates(&self, heights: Range<u64>) {
        self.headers.certificates.forget_missing_heights(heights);
    }

    /// Passes the requirements of the superblock to the stores of bodies and certificates, which add to them.
    pub(super) fn load_requirements(&self) -> Result<()> {
        let Superblock { required, suspect_epochs, verified_intervals, required_header_count, .. } =
            self.inspect_superblock(Superblock::clone);
        // A saved epoch may have been pruned since the last sync.
        self.raw.require_heights(&self.remove_saved_heights(required.raw_heights));
        self.raw.verify_logs(&suspect_epochs)?;
        self.raw.schedule_salvage(required_header_count);

        let files = &self.headers.certificates;
        files.load_verified_intervals(&verified_intervals);
        for (intervals, heights) in required.certificate_heights {
            files.load_required_heights(intervals.map(|interval| (interval, heights)));
        }
        let damaged_intervals = files.list_damaged_intervals();
        let mut intervals = BTreeSet::from_iter(self.directory.list_indices(FileKind::Certificates));
        intervals.extend(required.certificate_intervals.into_iter().flatten());
        for interval in intervals.into_iter().filter(|&interval| files.is_unknown(interval)) {
            let id = FileId::new(FileKind::Certificates, interval);
            if self.directory.faults.contains_file(&id)
                || self.directory.get_file_length(&id).is_none()
                || damaged_intervals.contains(&interval)
            {
                self.require_whole_interval(interval)?;
            }
        }
        Ok(())
    }

    /// Requires every certificate that the lost file of `interval` may have had.
    pub(crate) fn require_whole_interval(&self, interval: u64) -> Result<()> {
        let intervals = [(interval, self.read_uncertified_heights(interval)?)];
        self.headers.certificates.require_heights(intervals);
        // It must be durable before a salvage replaces the damaged file.
        self.superblock.update_in_memory(|superblock| superblock.required.add_certificates(intervals));
        Ok(())
    }

    /// Returns the heights of `interval` whose header is stored or required, and whose certificate is not held.
    pub(crate) fn read_uncertified_heights(&self, interval: u64) -> Result<HeightMask> {
        let (Range { start, end }, next_height) = (get_interval_heights(interval), self.get_next_height());
        let header_count =
            self.inspect_superblock(|superblock| superblock.required_header_count).max(next_height);
        let stored_heights = start.min(next_height)..end.min(next_height);
        let certificates = catch_damage(self.headers.read_certificates(stored_heights))?.unwrap_or_default();
        let summary = self.headers.certificates.get_summary(interval);
        Ok(HeightMask::from_iter(start + 1..end.min(header_count))
            - certificates.into_iter().map(|entry| entry.0).collect()
            - summary.raw_heights
            - summary.coded_heights)
    }

    pub(super) fn collect_requirements(&self) -> RequiredData {
        // Taken first, so that a certificate that moves meanwhile is found in its file.
        let tip_mask = Some(self.headers.get_open_certificate_heights()).filter(|entry| !entry.1.is_empty());
        let mut required = RequiredData {
            raw_heights: self.raw.get_required_heights(),
            certificate_intervals: self.headers.certificates.get_held_intervals(),
            manifest_epochs: self.get_manifest_epochs(),
            ..Default::default()
        };
        required
            .add_certificates(self.headers.certificates.get_required_heights().into_iter().chain(tip_mask));
        required
    }

    /// Returns the epochs that lack a required body.
    pub(super) fn list_suspect_epochs(&self) -> RangeSet<u64> {
        self.list_containing_epochs(&self.raw.get_lost_heights())
    }
}
