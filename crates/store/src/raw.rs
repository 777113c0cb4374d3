//! Raw block bodies: the tail of the chain that is not yet saved as droplets.
//!
//! ```text
//! raw/<epoch>.log        frame log; key: height; payload: the body
//! raw/<epoch>.complete   empty; created once the log durably holds every body of the sealed epoch
//! ```
//!
//! Opening scans only the logs without a marker or of an unexpected length, so its cost does not grow with the number of raw epochs.
//!
//! A frame from an earlier process may belong to another branch of a fork, if it has outlived its header. So the first
//! read verifies it against the stored header, and one beyond the headers is not held until it has been verified.
//!
//! Crash behavior: a crash loses only bodies written since the last sync. New markers and removed logs are
//! not synced: a lost marker costs a scan, and a pruned log that reappears is pruned again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cistern_code::{Buffer, BufferPool, EpochSummary};
use cistern_ledger::VerifiedBody;
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use crate::directory::Directory;
use crate::error::{Damage, LostData, Result, StoreError, catch_damage};
use crate::file_id::{FileId, FileKind};
use crate::format::FormatError;
use crate::frame_log::{FrameLog, LogScan, compute_log_length};
use crate::headers::HeaderStore;
use crate::log_set::LogSet;

const MAX_OPEN_LOGS: usize = 16;
/// A log keeps a second index entry for each unsynced frame. A default epoch of 16 KB blocks has fewer.
const MAX_UNSYNCED_FRAME_COUNT: usize = 20_000;

pub(crate) struct RawStore {
    directory: Arc<Directory>,
    headers: Arc<HeaderStore>,
    logs: LogSet,
    /// Never locked during I/O.
    held_heights: RwLock<RangeSet<u64>>,
    /// These heights, and the held ones, are required until their epoch is pruned.
    required_heights: Mutex<RangeSet<u64>>,
    /// The epochs that have lost a body since they were last read in full.
    pub suspect_epochs: Mutex<BTreeSet<u64>>,
    /// Complete epochs that get their marker at the next sync.
    unmarked_epochs: Mutex<BTreeSet<u64>>,
    /// The epochs whose log may have bodies beyond the stored headers, and the height at which those end.
    unverified_epochs: Mutex<BTreeMap<u64, u64>>,
    /// Shared by writes and syncs, exclusive for removals.
    removal_lock: RwLock<()>,
}

impl RawStore {
    /// Adds the damage that it finds to `damage`.
    pub fn open(
        directory: Arc<Directory>,
        headers: Arc<HeaderStore>,
        damage: &mut Vec<Damage>,
    ) -> Result<Self> {
        let store = Self {
            logs: LogSet::new(directory.clone(), FileKind::RawLog, MAX_OPEN_LOGS),
            directory,
            headers,
            held_heights: RwLock::default(),
            required_heights: Mutex::default(),
            suspect_epochs: Mutex::default(),
            unmarked_epochs: Mutex::default(),
            unverified_epochs: Mutex::default(),
            removal_lock: RwLock::default(),
        };
        let mut markers = BTreeSet::from_iter(store.directory.list_indices(FileKind::RawMarker));
        for epoch in store.directory.list_indices(FileKind::RawLog) {
            // The marker of an epoch whose headers are lost is removed below: it may be sealed with other blocks.
            match store.headers.get_epoch(epoch) {
                Ok(summary) if store.has_complete_length(&summary) && markers.remove(&epoch) => {
                    store.held_heights.write().insert(summary.get_heights())
                }
                _ => store.scan_log(epoch, damage)?,
            }
        }
        let orphaned_epochs = markers.iter().filter_map(|&epoch| store.headers.get_epoch(epoch).ok());
        store.required_heights.lock().extend(orphaned_epochs.map(|epoch| epoch.get_heights()));
        if store.directory.is_writable() && !markers.is_empty() {
            for epoch in markers {
                store.directory.remove_file(&FileId::new(FileKind::RawMarker, epoch))?;
            }
            store.directory.sync_subdirectory(FileKind::RawMarker)?;
        }
        Ok(store)
    }

    /// Returns whether the first file of the epoch's log is as long as one frame for each body. It reads no file.
    fn has_complete_length(&self, summary: &EpochSummary) -> bool {
        let expected_length =
            compute_log_length(summary.last_height + 1 - summary.first_height, summary.body_bytes);
        self.directory.get_file_length(&FileId::new(FileKind::RawLog, summary.index)) == Some(expected_length)
    }

    pub fn get_held_heights(&self) -> RangeSet<u64> {
        self.held_heights.read().clone()
    }

    pub fn write_body(&self, epoch: u64, body: &VerifiedBody) -> Result<()> {
        if self.logs.needs_sync() || self.logs.count_unsynced_frames(epoch) >= MAX_UNSYNCED_FRAME_COUNT {
            self.sync()?;
        }
        let _guard = self.removal_lock.read();
        let height = body.get_height();
        self.logs.append_frame(epoch, height, body.as_bytes())?;
        self.held_heights.write().insert(height..height + 1);
        self.schedule_marker(epoch);
        match catch_damage(self.reclaim_dead_bytes(epoch, LogScan::default()))? {
            Err(damage) if !self.held_heights.read().contains(&height) => return Err(damage.into()),
            Err(damage) => tracing::warn!("{damage}"),
            Ok(()) => {}
        }
        Ok(())
    }

    pub fn get_required_heights(&self) -> RangeSet<u64> {
        &*self.held_heights.read() | &*self.required_heights.lock()
    }

    /// Returns the required bodies that are not held.
    pub fn get_lost_heights(&self) -> RangeSet<u64> {
        let held_heights = self.held_heights.read();
        self.required_heights.lock().iter().flat_map(|heights| held_heights.gaps(heights)).collect()
    }

    pub fn require_heights(&self, heights: &RangeSet<u64>) {
        self.required_heights.lock().extend(heights.iter().cloned());
    }

    pub fn release_heights(&self, heights: &RangeSet<u64>) {
        heights.iter().for_each(|heights| self.required_heights.lock().remove(heights.clone()));
    }

    /// Drops the bodies of `epoch` from the held set if their file was deleted or truncated, and repairs the frame
    /// headers of `heights`.
    pub fn check_log(&self, epoch: u64, heights: Range<u64>) -> Result<()> {
        let _guard = self.removal_lock.read();
        _ = catch_damage(self.logs.scrub_structure(epoch, Some(heights)))?;
        self.remove_absent_heights(epoch).map(drop)
    }

    /// Like [`Self::check_log`], but returns the damage that it cannot repair.
    pub fn scrub_frames(&self, epoch: u64, heights: Range<u64>) -> Result<()> {
        let _guard = self.removal_lock.read();
        self.logs.scrub_structure(epoch, Some(heights)).map_err(|error| self.record_damage(error, epoch))
    }

    /// Restores the bodies of `heights` in the log of `epoch` that only the page cache has intact.
    pub fn repair_device_copies(&self, epoch: u64, heights: Range<u64>) -> Result<()> {
        let _guard = self.removal_lock.read();
        let log = self.logs.get_log(epoch)?;
        let result = log.repair_device_copies(heights);
        self.logs.track_log(epoch, log);
        result
    }

    pub fn read_body(&self, height: u64, pool: &BufferPool) -> Result<Option<Buffer>> {
        let is_held = || self.held_heights.read().contains(&height);
        let Some(epoch) = self.headers.find_epoch_index(height).filter(|_| is_held()) else {
            return Ok(None);
        };
        match self.read_verified_body(&*self.logs.get_log(epoch)?, height, pool) {
            Ok(body) => Ok(Some(body)),
            Err(error @ StoreError::Damaged(Damage { lost: LostData::Headers(_), .. })) => Err(error),
            // The epoch was pruned during the read.
            Err(StoreError::Damaged(_)) if !is_held() => Ok(None),
            Err(error) => Err(self.record_damage(error, epoch)),
        }
    }

    /// Returns the body that the log of `epoch` has intact for `height`, which has no header.
    pub fn read_surviving_body(&self, epoch: u64, height: u64) -> Result<Option<Vec<u8>>> {
        if !self.unverified_epochs.lock().contains_key(&epoch) {
            return Ok(None);
        }
        let _guard = self.removal_lock.read();
        Ok(catch_damage(self.logs.get_log(epoch)?.peek_frame(height))?.ok())
    }

    pub fn read_unchecked_range(&self, height: u64, offset: u64, bytes: &mut [u8]) -> Option<()> {
        let epoch =
            self.headers.find_epoch_index(height).filter(|_| self.held_heights.read().contains(&height))?;
        self.logs.get_log(epoch).ok()?.read_unchecked_range(height, offset, bytes)
    }

    pub fn sync(&self) -> Result<()> {
        let _guard = self.removal_lock.read();
        // Listed first, so that the logs synced below contain every body of these epochs.
        let complete_epochs = self.unmarked_epochs.lock().clone();
        for epoch in self.logs.list_dirty_indices() {
            self.logs.sync_log(epoch).map_err(|error| self.record_damage(error, epoch))?;
        }
        for epoch in complete_epochs {
            self.logs.remove_sector_backups(epoch..=epoch);
            if self.unmarked_epochs.lock().remove(&epoch)
                && let Err(error) = self.directory.create_file(&FileId::new(FileKind::RawMarker, epoch))
            {
                tracing::debug!(%error, epoch, "the raw log will be scanned at the next open");
            }
        }
        Ok(())
    }

    pub fn remove_sector_backups(&self) {
        let _guard = self.removal_lock.read();
        self.logs.remove_sector_backups(..);
    }

    pub fn remove_epoch(&self, epoch: u64) -> Result<()> {
        let _guard = self.removal_lock.write();
        self.unmarked_epochs.lock().remove(&epoch);
        self.directory.remove_file(&FileId::new(FileKind::RawMarker, epoch))?;
        // A marker that outlives its log reports a loss.
        self.directory.sync_subdirectory(FileKind::RawMarker)?;
        // The heights leave the held set first, so that concurrent reads do not report damage.
        let heights = self.headers.get_epoch_heights(epoch);
        self.required_heights.lock().remove(heights.clone());
        let removed_heights: Vec<_> = {
            let mut held_heights = self.held_heights.write();
            let removed_heights = held_heights.overlapping(&heights).cloned().collect();
            held_heights.remove(heights.clone());
            removed_heights
        };
        self.logs.remove_log(epoch).inspect_err(|_| {
            let restored = removed_heights
                .iter()
                .map(|range| range.start.max(heights.start)..range.end.min(heights.end));
            self.held_heights.write().extend(restored);
        })
    }

    /// Checks the log of `epoch`, apart from its payloads, and frees its dead bytes.
    pub fn scrub_structure(&self, epoch: u64) -> Result<()> {
        let _guard = self.removal_lock.read();
        self.logs.scrub_structure(epoch, None).map_err(|error| self.record_damage(error, epoch))?;
        self.logs.get_log(epoch)?.deallocate_damaged_payloads()?;
        self.reclaim_dead_bytes(epoch, LogScan::default())
    }

    /// Holds the bodies of `epoch` again that are no longer unreadable, or that follow a damaged frame header.
    pub fn recover_log(&self, epoch: u64) -> Result<()> {
        let _guard = self.removal_lock.read();
        let heights = self.get_stored_heights(epoch);
        if self.held_heights.read().gaps(&heights).next().is_none() {
            return self.reclaim_dead_bytes(epoch, LogScan::default());
        }
        let log = self.logs.get_log(epoch)?;
        let scan = log.recover_frames()?;
        self.logs.track_log(epoch, log.clone());
        // First, because a damaged frame in the index would keep its intact copy from being salvaged.
        self.hold_verified_bodies(epoch, &log)?;
        let result = log.salvage_frames(&scan, &heights, |height, body| {
            self.headers.is_body_valid(height, body).unwrap_or(false)
        });
        self.logs.track_log(epoch, log.clone());
        self.hold_verified_bodies(epoch, &log)?;
        result?;
        self.reclaim_dead_bytes(epoch, scan)
    }

    /// Schedules a salvage of the damaged logs for each append of the lost headers below `header_count`.
    pub fn schedule_salvage(&self, header_count: u64) {
        for id in self.directory.faults.list_files().into_iter().filter(|id| id.kind == FileKind::RawLog) {
            if header_count > self.headers.get_next_height() && self.headers.get_epoch(id.index).is_err() {
                let mut epochs = self.unverified_epochs.lock();
                let end_height = epochs.entry(id.index).or_default();
                *end_height = header_count.max(*end_height);
            }
        }
    }

    /// Holds the bodies that have outlived their headers, and that match the headers appended since.
    pub fn verify_surviving_bodies(&self) -> Result<()> {
        let _guard = self.removal_lock.read();
        let epoch_count = self.headers.inspect_epochs(<[_]>::len) as u64;
        let epochs = Vec::from_iter(
            self.unverified_epochs.lock().range(..=epoch_count).map(|(&epoch, &end)| (epoch, end)),
        );
        for (epoch, end_height) in epochs {
            self.hold_verified_bodies(epoch, &*self.logs.get_log(epoch)?)?;
            // The recovery salvages the bodies that are not indexed.
            self.directory.faults.insert_file(&FileId::new(FileKind::RawLog, epoch));
            if epoch < epoch_count || end_height <= self.headers.get_next_height() {
                self.unverified_epochs.lock().remove(&epoch);
            }
        }
        Ok(())
    }

    /// Keeps only those bodies of `epochs` in the held set that read back. An open indexes a damaged payload too.
    pub fn verify_logs(&self, epochs: &RangeSet<u64>) -> Result<()> {
        let (held_heights, pool) = (self.get_held_heights(), BufferPool::for_single_buffer());
        for epoch in
            self.directory.list_indices(FileKind::RawLog).into_iter().filter(|epoch| epochs.contains(epoch))
        {
            for height in self.get_stored_heights(epoch).filter(|height| held_heights.contains(height)) {
                _ = catch_damage(self.read_body(height, &pool))?;
            }
            self.suspect_epochs.lock().remove(&epoch);
        }
        Ok(())
    }

    /// Returns the height after the last durable body beyond the sealed epochs, or 0. A body after a damaged frame
    /// header counts only within `lost_heights`, because another body can imitate its frame.
    pub fn read_durable_end_height(&self, lost_heights: &Range<u64>) -> Result<u64> {
        let epochs = self.directory.list_indices(FileKind::RawLog).into_iter();
        (epochs.filter(|&epoch| self.headers.get_epoch(epoch).is_err())).try_fold(0, |end_height, epoch| {
            let log = self.logs.get_log(epoch)?;
            Ok(log
                .get_durable_end_key()
                .max(log.find_unreachable_end_key(lost_heights, self.headers.has_tip_file())?)
                .max(end_height))
        })
    }

    /// Returns whether the last log is of an unsealed epoch, and has lost synced frames.
    pub fn has_lost_tail_frames(&self) -> Result<bool> {
        let epoch = self
            .directory
            .list_indices(FileKind::RawLog)
            .pop()
            .filter(|&epoch| self.headers.get_epoch(epoch).is_err());
        epoch.map_or(Ok(false), |epoch| Ok(self.logs.get_log(epoch)?.has_lost_frames()))
    }

    fn read_verified_body(&self, log: &FrameLog, height: u64, pool: &BufferPool) -> Result<Buffer> {
        let is_valid = |body: &[u8]| self.headers.is_body_valid(height, body);
        log.read_authentic_frame(height, |byte_count| pool.take(byte_count), is_valid)
    }

    /// Adds to the held set each body of `log` that reads back and matches its header.
    fn hold_verified_bodies(&self, epoch: u64, log: &FrameLog) -> Result<()> {
        let heights = RangeSet::from_iter(self.held_heights.read().gaps(&self.get_stored_heights(epoch)));
        let pool = BufferPool::for_single_buffer();
        for height in heights.intersection(&log.get_keys()).flatten() {
            match catch_damage(self.read_verified_body(log, height, &pool))? {
                Ok(_) => self.held_heights.write().insert(height..height + 1),
                // The recovery tries again, since the header may be restored.
                Err(Damage { lost: LostData::Headers(_), .. }) => {
                    self.directory.faults.insert_file(&FileId::new(FileKind::RawLog, epoch))
                }
                Err(damage) => tracing::debug!(height, "{damage}"),
            }
        }
        self.schedule_marker(epoch);
        Ok(())
    }

    fn scan_log(&self, epoch: u64, damage: &mut Vec<Damage>) -> Result<()> {
        if self.logs.needs_sync()
            && let Err(error) = self.sync()
        {
            // A node must start on a full disk; the next sync tries again.
            tracing::warn!(%error, "cannot sync recovered raw bodies");
        }
        let log = self.logs.get_log(epoch)?;
        let (keys, heights) = (log.get_keys(), self.get_stored_heights(epoch));
        let held_heights =
            &keys & &RangeSet::from_iter(Some(heights.clone()).filter(|heights| !heights.is_empty()));
        let may_hide_frames = self.directory.faults.contains_file(&FileId::new(FileKind::RawLog, epoch));
        if may_hide_frames && self.headers.lost_tip_height.is_some() {
            self.unverified_epochs.lock().insert(epoch, u64::MAX);
        } else if let Some(last) = keys.last().filter(|_| held_heights != keys) {
            self.unverified_epochs.lock().insert(epoch, last.end);
        }
        if log.has_lost_frames() {
            damage.push(Damage {
                path: self.directory.get_path(&FileId::new(FileKind::RawLog, epoch)),
                cause: FormatError::MissingFrame,
                lost: LostData::Bodies(heights),
            });
        }
        self.held_heights.write().extend(held_heights);
        self.logs.track_log(epoch, log);
        self.schedule_marker(epoch);
        Ok(())
    }

    /// Does nothing until `epoch` is complete, because unreachable bytes may hold the only copy of a body.
    fn reclaim_dead_bytes(&self, epoch: u64, scan: LogScan) -> Result<()> {
        if !self.directory.is_writable()
            || !self.is_epoch_complete(epoch)
            || !self.logs.get_log(epoch)?.has_earlier_generation()
        {
            return Ok(());
        }
        let sync_log = || self.logs.sync_log(epoch).map_err(|error| self.record_damage(error, epoch));
        match sync_log() {
            // The log has been indexed again, and the damage has cost no body.
            Err(StoreError::Damaged(damage)) if self.is_epoch_complete(epoch) => {
                tracing::warn!("{damage}");
                sync_log()?;
            }
            result => result?,
        }
        self.logs.get_log(epoch)?.reclaim_dead_bytes(self.headers.get_epoch_heights(epoch), scan)
    }

    fn is_epoch_complete(&self, epoch: u64) -> bool {
        let heights = self.headers.get_epoch_heights(epoch);
        self.held_heights.read().gaps(&heights).next().is_none()
    }

    fn schedule_marker(&self, epoch: u64) {
        if self.is_epoch_complete(epoch) {
            self.unmarked_epochs.lock().insert(epoch);
        }
    }

    /// If `error` is damage, attributes to it the bodies that the log of `epoch` has lost.
    fn record_damage(&self, error: StoreError, epoch: u64) -> StoreError {
        if !matches!(error, StoreError::Damaged(_)) {
            return error;
        }
        match self.remove_absent_heights(epoch) {
            Ok(heights) => error.attribute_loss(LostData::Bodies(heights)),
            Err(error) => error,
        }
    }

    /// Removes from the held set every height that the log of `epoch` lacks, and returns their span.
    fn remove_absent_heights(&self, epoch: u64) -> Result<Range<u64>> {
        let (log, heights) = (self.logs.get_log(epoch)?, self.headers.get_epoch_heights(epoch));
        let lost_heights = {
            // Locked before the keys are read, so that a concurrent write is not removed.
            let mut held_heights = self.held_heights.write();
            let absent_heights: RangeSet<u64> =
                log.get_keys().gaps(&self.get_stored_heights(epoch)).collect();
            let lost_heights: Vec<_> = held_heights.intersection(&absent_heights).collect();
            lost_heights.iter().for_each(|range| held_heights.remove(range.clone()));
            self.required_heights.lock().extend(lost_heights.clone());
            lost_heights
        };
        let Some((first, last)) = lost_heights.first().zip(lost_heights.last()) else {
            return Ok(heights.start..heights.start);
        };
        self.suspect_epochs.lock().insert(epoch);
        // Another frame may have the same body.
        self.directory.faults.insert_file(&FileId::new(FileKind::RawLog, epoch));
        self.unmarked_epochs.lock().remove(&epoch);
        if self.directory.is_writable() {
            // A stale marker only delays the detection after a restart until the next read.
            let _ = self.directory.remove_file(&FileId::new(FileKind::RawMarker, epoch));
        }
        Ok(first.start..last.end)
    }

    /// Returns the heights of `epoch` that have headers.
    pub fn get_stored_heights(&self, epoch: u64) -> Range<u64> {
        let (next_height, heights) = (self.headers.get_next_height(), self.headers.get_epoch_heights(epoch));
        // Each epoch after the unsealed one is given the heights of that one.
        let has_headers = self.headers.find_epoch_index(heights.start) == Some(epoch);
        heights.start..if has_headers { heights.end.min(next_height) } else { heights.start }
    }
}
