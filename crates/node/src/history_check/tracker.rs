//! Which epochs a check has proven, when it gives up, and the record from which it resumes.

use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use cistern_code::EpochSummary;
use cistern_ledger::BlockPin;
use cistern_store::Store;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{CheckConfig, CheckError, CheckProgress, CheckReport, Shortfall};
use crate::clock::read_clocks;

/// A [`CheckRecord`] in postcard, in the directory of the headers.
const RECORD_FILE_NAME: &str = "unfinished-check";
/// The first byte of a record. Proofs of earlier versions counted forged copies, or one droplet for all epochs,
/// or do not name their pin.
const RECORD_VERSION: u8 = 5;
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// Older proofs say too little about today's holders, of which 5% leave each day.
const MAX_RECORD_AGE_MS: u64 = 86_400_000;
/// After the first proof, a stall must last this many timeouts.
const PROVEN_TIMEOUT_FACTOR: u32 = 3;
/// After the first proof, a check ends at this many stalls in a row.
const MAX_STALL_COUNT: u32 = 2;

/// What a proof was checked against, by which rule and for which range. Only a check of the same kind resumes a record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct CheckKind {
    version: u8,
    has_archive: bool,
    epochs: (u64, u64),
    min_saved_slices: u32,
    max_holders_per_subnet: u32,
    /// It decides which branch's nodes are holders.
    pin: Option<BlockPin>,
    /// The keys and the threshold that attest manifests. An operator replaces a stolen key.
    manifest_keys: Option<(Vec<[u8; 32]>, usize)>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct CheckRecord {
    kind: CheckKind,
    started_unix_ms: u64,
    saved_epochs: RangeSet<u64>,
    /// Those of `saved_epochs` that an audit has proven.
    audited_epochs: RangeSet<u64>,
}

pub(super) struct Tracker<'a> {
    record: CheckRecord,
    directory: PathBuf,
    saved_at: Instant,
    /// The sealed epochs of the range, as far as they are known.
    epochs: Range<u64>,
    summaries: Vec<EpochSummary>,
    progress: CheckProgress,
    report_progress: &'a mut dyn FnMut(CheckProgress),
    stall_timeout: Duration,
    /// The stalls since the last proof.
    stall_count: u32,
    shortfall: Option<Shortfall>,
    /// That of the previous method.
    previous_shortfall: Option<Shortfall>,
}

impl<'a> Tracker<'a> {
    pub(super) fn load(
        config: &CheckConfig,
        has_archive: bool,
        report_progress: &'a mut dyn FnMut(CheckProgress),
    ) -> Self {
        let declarations = config.node.genesis.get_declarations();
        let kind = CheckKind {
            version: RECORD_VERSION,
            has_archive,
            epochs: (config.epochs.start, config.epochs.end),
            min_saved_slices: config.node.genesis.coding.min_saved_slices,
            max_holders_per_subnet: config.node.max_holders_per_subnet,
            pin: declarations.pin,
            manifest_keys: (declarations.manifests.as_ref().filter(|_| !has_archive))
                .map(|keys| (keys.iter_keys().collect(), keys.get_threshold())),
        };
        let (now_ms, directory) = (read_clocks(0).unix_ms, config.node.data_directory.clone());
        let record = (std::fs::read(directory.join(RECORD_FILE_NAME)).ok())
            .and_then(|bytes| postcard::from_bytes::<CheckRecord>(&bytes).ok())
            .filter(|record| {
                record.kind == kind && now_ms.abs_diff(record.started_unix_ms) < MAX_RECORD_AGE_MS
            })
            .map(|mut record| {
                let age_s = now_ms.abs_diff(record.started_unix_ms) / 1000;
                tracing::info!(
                    age_s,
                    "resuming a check that has proven the epochs {:?}",
                    record.saved_epochs
                );
                // One epoch is proven again, so that no check passes without live holders.
                if let Some(end) = record.saved_epochs.last().map(|epochs| epochs.end) {
                    record.saved_epochs.remove(end - 1..end);
                    record.audited_epochs.remove(end - 1..end);
                }
                record
            });
        Self {
            record: record.unwrap_or(CheckRecord { kind, started_unix_ms: now_ms, ..CheckRecord::default() }),
            saved_at: Instant::now(),
            epochs: config.epochs.start..config.epochs.start,
            summaries: Vec::new(),
            directory,
            progress: CheckProgress { saved_epoch_count: 0, proven_bytes: 0, remaining_bytes: 0 },
            report_progress,
            stall_timeout: config.stall_timeout,
            stall_count: 0,
            shortfall: None,
            previous_shortfall: None,
        }
    }

    pub(super) fn get_epochs(&self) -> Range<u64> {
        self.epochs.clone()
    }

    pub(super) fn get_heights(&self) -> Range<u64> {
        let ends = self.summaries.first().zip(self.summaries.last());
        ends.map_or(0..0, |(first, last)| first.first_height..last.last_height + 1)
    }

    pub(super) fn get_summary(&self, epoch: u64) -> EpochSummary {
        self.summaries[(epoch - self.epochs.start) as usize]
    }

    /// Adds the sealed epochs of `store` below `end_epoch` to the check.
    pub(super) fn extend_epochs(&mut self, end_epoch: u64, store: &Store) {
        for epoch in (self.epochs.end..end_epoch).map_while(|epoch| store.get_epoch(epoch)) {
            self.epochs.end += 1;
            self.summaries.push(epoch);
            match self.record.saved_epochs.contains(&epoch.index) {
                true => self.progress.saved_epoch_count += 1,
                false => self.progress.remaining_bytes += epoch.body_bytes,
            }
        }
    }

    pub(super) fn find_unsaved_epoch(&self, epochs: &Range<u64>) -> Option<u64> {
        self.record.saved_epochs.gaps(epochs).next().map(|gap| gap.start)
    }

    pub(super) fn get_stall_timeout(&self) -> Duration {
        self.stall_timeout * if self.progress.saved_epoch_count > 0 { PROVEN_TIMEOUT_FACTOR } else { 1 }
    }

    /// Whether further epochs would most likely stall too.
    pub(super) fn has_given_up(&self) -> bool {
        self.stall_count >= if self.progress.saved_epoch_count > 0 { MAX_STALL_COUNT } else { 1 }
    }

    /// Forgets the stalls, before another method takes the remaining epochs.
    pub(super) fn clear_stalls(&mut self) {
        (self.stall_count, self.previous_shortfall) = (0, self.shortfall.take());
    }

    pub(super) fn record_saved(&mut self, epoch: u64) {
        if !self.record.saved_epochs.contains(&epoch) {
            let body_bytes = self.get_summary(epoch).body_bytes;
            self.record.saved_epochs.insert(epoch..epoch + 1);
            self.stall_count = 0;
            self.progress.saved_epoch_count += 1;
            self.progress.proven_bytes += body_bytes;
            self.progress.remaining_bytes -= body_bytes;
            (self.report_progress)(self.progress);
        }
        // A check that is killed in an early stall keeps at least half of its proofs.
        if self.progress.saved_epoch_count.is_power_of_two() || self.saved_at.elapsed() >= SAVE_INTERVAL {
            self.saved_at = Instant::now();
            _ = self.write_record(&self.record).inspect_err(|error| tracing::warn!("{error}"));
        }
    }

    pub(super) fn record_audited(&mut self, epoch: u64) {
        self.record.audited_epochs.insert(epoch..epoch + 1);
        self.record_saved(epoch);
    }

    /// An audit can confirm fewer slices than the challenge before it, whose shortfall then stays.
    pub(super) fn record_shortfall(&mut self, shortfall: Shortfall) {
        self.stall_count += 1;
        let previous_shortfall = self.previous_shortfall.take_if(|previous| {
            previous.epoch == shortfall.epoch
                && previous.progress.confirmed_slice_count > shortfall.progress.confirmed_slice_count
        });
        self.shortfall.get_or_insert(previous_shortfall.unwrap_or(shortfall));
    }

    fn write_record(&self, record: &CheckRecord) -> Result<(), CheckError> {
        let write_file = || -> io::Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            file.write_all(&postcard::to_vec(record).expect("the record always serializes"))?;
            file.as_file().sync_all()?;
            Ok(file.persist(self.directory.join(RECORD_FILE_NAME)).map(drop)?)
        };
        write_file().map_err(CheckError::Record)
    }

    /// A check with any verdict leaves an empty record, so that the next one challenges every epoch again.
    pub(super) fn finish(self) -> Result<CheckReport, CheckError> {
        self.write_record(&CheckRecord::default())?;
        let heights = self.get_heights();
        let CheckRecord { kind, saved_epochs, audited_epochs, .. } = self.record;
        let saved_epochs = &saved_epochs
            & &RangeSet::from_iter(Some(self.epochs.clone()).filter(|epochs| !epochs.is_empty()));
        let unaudited_epochs = saved_epochs.iter().flat_map(|epochs| audited_epochs.gaps(epochs));
        Ok(CheckReport {
            epochs: self.epochs,
            heights,
            manifest_epoch_count: unaudited_epochs
                .filter(|_| !kind.has_archive)
                .map(|gap| gap.end - gap.start)
                .sum(),
            saved_epochs,
            shortfall: self.shortfall,
        })
    }
}

#[cfg(test)]
mod tests {
    use cistern_ledger::{BlockId, ChainParameters, reference};
    use cistern_protocol::ChallengeProgress;

    use super::*;
    use crate::config::NodeConfig;

    fn create_shortfall(index: u64, confirmed_slice_count: u32) -> Shortfall {
        Shortfall {
            epoch: EpochSummary {
                index,
                first_height: 0,
                last_height: 0,
                last_block_id: BlockId([0; 32]),
                body_bytes: 1,
            },
            progress: ChallengeProgress { confirmed_slice_count, ..ChallengeProgress::default() },
            seed_error: None,
        }
    }

    #[test]
    fn report_has_the_higher_count_of_the_challenge_and_the_audit_of_one_epoch() {
        let builder = reference::ChainBuilder::new(&ChainParameters::default()).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let node = NodeConfig::new(builder.get_genesis().clone(), directory.path());
        let config = CheckConfig { node, epochs: 0..2, stall_timeout: Duration::ZERO };
        for (audited_epoch, audited_count, expected_count) in [(0, 139, 157), (0, 160, 160), (1, 139, 139)] {
            let mut report_progress = drop;
            let mut tracker = Tracker::load(&config, false, &mut report_progress);
            tracker.record_shortfall(create_shortfall(0, 157));
            tracker.clear_stalls();
            tracker.record_shortfall(create_shortfall(audited_epoch, audited_count));
            let Shortfall { epoch, progress, .. } = tracker.finish().unwrap().shortfall.unwrap();
            assert_eq!((epoch.index, progress.confirmed_slice_count), (audited_epoch, expected_count));
        }
    }
}
