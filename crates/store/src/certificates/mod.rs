//! The files of optional certificates.
//!
//! ```text
//! headers/<interval>.certificates   record: | (height, certificate)* | shard* | budget |
//! headers/certificate-summaries     record: (interval, file length, summary)*
//! ```
//!
//! Crash behavior: each file is replaced atomically and durably. Opening reads every file whose length differs from its
//! summary, and requires the heights of that summary. Any later read corrects a summary.

mod record;
mod required;
mod salvage;
mod verification;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cistern_code::certificates::{HeightMask, IntervalSummary, ShardIndices};
use cistern_ledger::Certificate;
use parking_lot::Mutex;
use rangemap::RangeSet;

pub(crate) use self::record::ENTRY_OVERHEAD_BYTES;
pub use self::record::IntervalRecord;
use crate::directory::Directory;
use crate::error::{Damage, Result, StoreError, catch_damage};
use crate::file_id::{FileId, FileKind};
use crate::format::FormatError;

/// The summaries are written once this many files have changed, which bounds the reads at the next open.
const MAX_UNSAVED_SUMMARY_COUNT: usize = 256;

/// Each stream and each single read takes its certificates from a whole file, so they take turns with larger files.
const MAX_CONCURRENT_READ_BYTES: u64 = 64 << 10;

#[derive(Default)]
struct Summaries {
    /// The length and the summary of each file.
    entries: BTreeMap<u64, (u64, IntervalSummary)>,
    /// The heights that were ever held, for the intervals that lack some or whose summary is not saved.
    required_heights: BTreeMap<u64, HeightMask>,
    /// The intervals whose file may have certificates of another branch.
    unverified_intervals: RangeSet<u64>,
    changed_intervals: BTreeSet<u64>,
    /// The intervals with a preserved file that is not salvaged yet.
    damaged_intervals: BTreeSet<u64>,
    /// The intervals whose file was replaced, but whose directory sync failed.
    unsynced_intervals: BTreeSet<u64>,
    unsaved_count: usize,
}

pub(crate) struct CertificateFiles {
    directory: Arc<Directory>,
    /// Never locked during I/O.
    summaries: Mutex<Summaries>,
    write_lock: Mutex<()>,
    /// Those of the node's slice id.
    pub shard_indices: Mutex<Option<ShardIndices>>,
    /// Held while a record that exceeds [`MAX_CONCURRENT_READ_BYTES`] is in memory for a few of its certificates.
    large_read_lock: Mutex<()>,
    /// Held while the certificates of an unverified interval are in memory.
    verification_lock: Mutex<()>,
    /// The records of the two newest intervals. Each is valid while its interval has the same summary.
    recent_records: Mutex<BTreeMap<u64, (IntervalSummary, Arc<IntervalRecord>)>>,
}

impl CertificateFiles {
    /// Adds the damage that it recovers from to `damage`.
    pub fn open(directory: Arc<Directory>, damage: &mut Vec<Damage>) -> Self {
        let saved = directory.read_record(&FileKind::CertificateSummaries.into());
        let mut entries: BTreeMap<u64, (u64, IntervalSummary)> = saved.ok().flatten().unwrap_or_default();
        let required_heights = entries
            .extract_if(.., |&interval, entry| {
                directory.get_file_length(&get_file_id(interval)) != Some(entry.0)
            })
            .map(|(interval, (_, summary))| (interval, summary.raw_heights | summary.coded_heights))
            .collect();
        let changed_intervals = entries.keys().copied().collect();
        let summaries =
            Mutex::new(Summaries { entries, required_heights, changed_intervals, ..Summaries::default() });
        let (write_lock, shard_indices, large_read_lock, verification_lock, recent_records) =
            Default::default();
        let files = Self {
            directory,
            summaries,
            write_lock,
            shard_indices,
            large_read_lock,
            verification_lock,
            recent_records,
        };
        files.read_unknown_files(damage);
        files
    }

    /// Reads the files that the directory has and the summaries lack, and adds their damage to `damage`.
    pub fn read_unknown_files(&self, damage: &mut Vec<Damage>) {
        let mut unknown_intervals = self.directory.list_indices(FileKind::Certificates);
        unknown_intervals.retain(|interval| !self.summaries.lock().entries.contains_key(interval));
        for interval in unknown_intervals {
            match self.read_record(interval) {
                Ok(_) => {}
                Err(StoreError::Damaged(file_damage)) => damage.push(file_damage),
                Err(error) => tracing::warn!("{error}"),
            }
        }
        for interval in self.directory.list_indices(FileKind::Certificates) {
            if self.directory.count_generations(&get_file_id(interval)) > 1 {
                self.summaries.lock().damaged_intervals.insert(interval);
            }
            if let Err(error) = self.merge_preserved_records(interval) {
                tracing::warn!("{error}");
            }
        }
    }

    /// Adds the contents of the files that were replaced while they were unreadable.
    fn merge_preserved_records(&self, interval: u64) -> Result<()> {
        for mut preserved in self.directory.read_preserved_records::<IntervalRecord>(&get_file_id(interval)) {
            self.update_record(interval, |record| {
                preserved.certificates.retain(|height, _| !record.certificates.contains_key(height));
                preserved.shards.retain(|shard| !record.shards.contains(shard));
                record.certificates.extend(preserved.certificates);
                record.shards.extend(preserved.shards);
            })?;
        }
        Ok(())
    }

    /// Holds the file of `interval` again if it is readable.
    pub fn recover_file(&self, interval: u64) -> Result<()> {
        let _guard = self.write_lock.lock();
        self.set_summary(interval, self.read_file(interval)?.compute_summary());
        // Only under the lock, because a concurrent update relies on the fault to preserve the file.
        self.directory.faults.remove_file(&get_file_id(interval));
        Ok(())
    }

    pub fn get_shard_indices(&self) -> ShardIndices {
        self.shard_indices.lock().unwrap_or(ShardIndices::ALL)
    }

    pub fn get_summary(&self, interval: u64) -> IntervalSummary {
        self.summaries.lock().entries.get(&interval).map(|entry| entry.1).unwrap_or_default()
    }

    /// Returns the intervals whose summary may have changed since the last call, or all at the first call.
    pub fn take_changed_intervals(&self) -> BTreeSet<u64> {
        std::mem::take(&mut self.summaries.lock().changed_intervals)
    }

    pub fn mark_changed(&self, interval: u64) {
        self.summaries.lock().changed_intervals.insert(interval);
    }

    /// Returns the summed file lengths, without the bytes that wait to be pruned.
    pub fn count_permanent_bytes(&self) -> u64 {
        let summaries = self.summaries.lock();
        summaries.entries.values().map(|(length, summary)| length.saturating_sub(summary.excess_bytes)).sum()
    }

    /// A file that is damaged, or was held and is missing, gives one error. It is then an empty record, so that the node
    /// salvages or fetches its contents.
    pub fn read_record(&self, interval: u64) -> Result<IntervalRecord> {
        match self.read_file(interval) {
            Ok(record) if record.compute_summary() == self.get_summary(interval) => Ok(record),
            _ => {
                let _guard = self.write_lock.lock();
                let was_held = self.get_summary(interval) != IntervalSummary::default();
                let record = self.reload_record(interval)?;
                if was_held && record == IntervalRecord::default() {
                    return Err(self
                        .directory
                        .describe_damage(&get_file_id(interval), FormatError::MissingFile));
                }
                Ok(record)
            }
        }
    }

    /// Like [`read_record`](Self::read_record), for the raw certificates of `heights`.
    pub fn read_certificates(&self, interval: u64, heights: &Range<u64>) -> Result<Vec<(u64, Certificate)>> {
        let is_large =
            self.directory.get_file_length(&get_file_id(interval)) > Some(MAX_CONCURRENT_READ_BYTES);
        let _guard = is_large.then(|| self.large_read_lock.lock());
        let record = self.read_record(interval)?;
        Ok(record.certificates.into_iter().filter(|entry| heights.contains(&entry.0)).collect())
    }

    /// Like [`read_record`](Self::read_record), for the intervals that every follower requests. It reads a file once.
    pub fn read_recent_record(&self, interval: u64) -> Result<Arc<IntervalRecord>> {
        let entry = self.recent_records.lock().get(&interval).cloned().unwrap_or_default();
        if entry.0 == self.get_summary(interval) {
            return Ok(entry.1);
        }
        let record = Arc::new(self.read_record(interval)?);
        let mut records = self.recent_records.lock();
        records.retain(|&other, _| other.abs_diff(interval) == 1);
        records.insert(interval, (record.compute_summary(), record.clone()));
        Ok(record)
    }

    /// Applies `update` durably, and returns whether it changed the record.
    pub fn update_record(&self, interval: u64, update: impl FnOnce(&mut IntervalRecord)) -> Result<bool> {
        let _guard = self.write_lock.lock();
        let previous = match self.reload_record(interval) {
            Err(StoreError::Damaged(damage)) if damage.cause.is_permanent() => {
                tracing::warn!("{damage}");
                IntervalRecord::default()
            }
            result => result?,
        };
        let mut record = previous.clone();
        update(&mut record);
        if record.certificates.is_empty() && record.shards.is_empty() {
            return Ok(false);
        }
        let has_changed = record != previous;
        if !has_changed && !self.summaries.lock().unsynced_intervals.contains(&interval) {
            return Ok(false);
        }
        record.encode_excess(previous.compute_summary().raw_heights, self.get_shard_indices());
        if let Err(error) = self.directory.write_record(&get_file_id(interval), &record) {
            // A later read may find the new contents, so the next update or sync replaces the file again.
            if !self.read_file(interval).is_ok_and(|stored| stored == previous) {
                self.summaries.lock().unsynced_intervals.insert(interval);
            }
            return Err(error);
        }
        self.summaries.lock().unsynced_intervals.remove(&interval);
        self.set_summary(interval, record.compute_summary());
        Ok(has_changed)
    }

    /// Makes every file durable, and writes the summaries if enough of them have changed.
    pub fn save_summaries(&self) -> Result<()> {
        let unsynced_intervals = self.summaries.lock().unsynced_intervals.clone();
        for interval in unsynced_intervals {
            // Damage is reported as a loss of the file's heights, and must not fail every later sync.
            if catch_damage(self.read_record(interval))?.is_ok() {
                self.update_record(interval, |_| {})?;
            }
        }
        if self.summaries.lock().unsaved_count < MAX_UNSAVED_SUMMARY_COUNT {
            return Ok(());
        }
        let _guard = self.write_lock.lock();
        let entries = self.summaries.lock().entries.clone();
        self.directory.write_record(&FileKind::CertificateSummaries.into(), &entries)?;
        self.summaries.lock().mark_saved();
        Ok(())
    }

    fn read_file(&self, interval: u64) -> Result<IntervalRecord> {
        Ok(self.directory.read_record(&get_file_id(interval))?.unwrap_or_default())
    }

    /// The caller holds `write_lock`.
    fn reload_record(&self, interval: u64) -> Result<IntervalRecord> {
        match self.read_file(interval) {
            Err(StoreError::Damaged(damage)) if self.directory.is_writable() => {
                // Headers may be appended while the file is unreadable.
                self.summaries.lock().unverified_intervals.insert(interval..interval + 1);
                let is_known = self.get_summary(interval) == IntervalSummary::default();
                if damage.cause.is_permanent() {
                    self.summaries.lock().damaged_intervals.insert(interval);
                    self.directory.preserve_record(&get_file_id(interval))?;
                } else if is_known {
                    return Ok(IntervalRecord::default());
                }
                self.set_summary(interval, IntervalSummary::default());
                Err(damage.into())
            }
            result => result.inspect(|record| self.set_summary(interval, record.compute_summary())),
        }
    }

    fn set_summary(&self, interval: u64, summary: IntervalSummary) {
        let entry = (self.directory.get_file_length(&get_file_id(interval)).unwrap_or(0), summary);
        let mut summaries = self.summaries.lock();
        if summaries.entries.get(&interval).copied().unwrap_or_default() != entry {
            let heights = summaries.get_held_heights(interval) | summary.raw_heights | summary.coded_heights;
            let required = summaries.required_heights.entry(interval).or_default();
            *required = *required | heights;
            summaries.entries.insert(interval, entry);
            summaries.changed_intervals.insert(interval);
            summaries.unsaved_count += 1;
        }
    }
}

fn get_file_id(interval: u64) -> FileId {
    FileId::new(FileKind::Certificates, interval)
}
