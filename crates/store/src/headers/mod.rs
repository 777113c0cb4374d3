//! The header chain: recovery at open, appends and sync.
//!
//! ```text
//! headers/<pack>.pack   frame log; key: segment index; payload: a complete segment
//! ```
//!
//! A pack holds 1,024 segments. The incomplete last segment is in memory and in the tip.
//!
//! Crash behavior: opening starts from the tip and replays the complete segments that follow it, so a
//! crash loses only a suffix of the headers appended since the last sync. A segment that is damaged later
//! becomes a hole, which appending its headers again fills.

mod certificate_queue;
mod certificates;
mod compression;
mod read;
mod restore;
pub(crate) mod segment;
pub(crate) mod tip;
mod tip_file;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use cistern_code::EpochSummary;
use cistern_code::certificates::get_interval;
use cistern_ledger::{BlockId, Genesis, Header, VerifiedHeaders};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use self::certificate_queue::CertificateQueue;
use self::segment::{HeaderSegment, get_segment_heights, split_heights};
use self::tip::{ChainState, HeaderTip, PAGE_EPOCH_COUNT};
pub(crate) use self::tip_file::read_valid_tip_length;
use self::tip_file::{StoredTip, WrittenTip, read_tip, sync_frames};
use crate::certificates::CertificateFiles;
use crate::directory::Directory;
use crate::error::{Damage, LostData, Result, StoreError, catch_damage};
use crate::file_id::{FileId, FileKind};
use crate::format::{self, FormatError};
use crate::log_set::LogSet;
use crate::sector_backup::remove_backups;

const PACK_SEGMENT_COUNT: u64 = 1024;
/// Covers 8 million headers.
const MAX_OPEN_PACKS: usize = 32;

pub(crate) struct HeaderStore {
    directory: Arc<Directory>,
    genesis: Genesis,
    pub certificates: CertificateFiles,
    certificate_queue: CertificateQueue,
    packs: LogSet,
    epoch_log: LogSet,
    /// Never locked during I/O.
    state: RwLock<ChainState>,
    /// Whole segments that their packs lack.
    damaged_heights: Mutex<RangeSet<u64>>,
    /// The restored starts of those segments, by index.
    partial_segments: Mutex<BTreeMap<u64, Arc<HeaderSegment>>>,
    /// Set if the open could not use the tip file: the header count that the file still showed, or else 0.
    pub lost_tip_height: Option<u64>,
    /// The segments of intact tip files that the chain does not reach. A later open replays them.
    pub detached_segments: Vec<HeaderSegment>,
    /// The open segment of the durable tip. It is the only durable copy of its headers until its pack is synced.
    durable_segment: Mutex<Option<Arc<HeaderSegment>>>,
    /// `None` until this process has written the tip, and after a failed write. Stale frames may follow any other.
    written_tip: Mutex<Option<WrittenTip>>,
    /// The headers of one segment, by height.
    cached_headers: Mutex<BTreeMap<u64, Header>>,
    /// Held while a reader has a large segment in memory.
    large_segment_lock: Mutex<()>,
    append_lock: Mutex<()>,
    /// The number of durable epoch pages. Its lock serializes syncs and the writes of partial segments.
    durable_page_count: Mutex<u64>,
    /// The next height of the last tip that this process made durable.
    durable_height: AtomicU64,
}

impl HeaderStore {
    /// Adds the damage that it recovers from to `damage`.
    pub fn open(directory: Arc<Directory>, genesis: &Genesis, damage: &mut Vec<Damage>) -> Result<Self> {
        let mut store = Self {
            genesis: genesis.clone(),
            certificates: CertificateFiles::open(directory.clone(), damage),
            certificate_queue: Mutex::default(),
            packs: LogSet::new(directory.clone(), FileKind::HeaderPack, MAX_OPEN_PACKS),
            epoch_log: LogSet::new(directory.clone(), FileKind::EpochLog, 1),
            directory,
            state: RwLock::new(ChainState::new(genesis)),
            damaged_heights: Mutex::default(),
            partial_segments: Mutex::default(),
            lost_tip_height: Some(0),
            detached_segments: Vec::new(),
            durable_segment: Mutex::default(),
            written_tip: Mutex::default(),
            cached_headers: Mutex::default(),
            large_segment_lock: Mutex::default(),
            append_lock: Mutex::default(),
            durable_page_count: Mutex::default(),
            durable_height: AtomicU64::default(),
        };
        let tip = catch_damage(read_tip(&store.directory, &FileKind::HeaderTip.into()))?;
        let mut detached_segment = None;
        let durable_segment = tip.iter().flatten().next().map(|tip| Arc::new(tip.segment.clone()));
        match tip {
            Ok(None) => {}
            Ok(Some(StoredTip { record: tip, segment, .. })) => {
                match catch_damage(store.read_epoch_pages(tip.page_count))? {
                    Ok(epochs) => {
                        store.lost_tip_height = None;
                        *store.durable_page_count.get_mut() = tip.page_count;
                        *store.durable_height.get_mut() = tip.open_segment.get_heights().end;
                        *store.state.get_mut() = ChainState::from_tip(tip, epochs);
                        if store.state.get_mut().replay_segment(&*genesis.ledger, segment).is_ok()
                            && sync_frames(&store.directory).is_ok()
                        {
                            *store.durable_height.get_mut() = store.get_next_height();
                        }
                    }
                    Err(page_damage) => {
                        damage.push(page_damage);
                        store.lost_tip_height = Some(segment.get_heights().end);
                        detached_segment = Some(segment);
                    }
                }
            }
            Err(tip_damage) => damage.push(tip_damage),
        }
        store.replay_packs()?;
        let preserved_tips = store.directory.read_generations(&FileKind::HeaderTip.into(), read_tip);
        for segment in
            detached_segment.into_iter().chain(preserved_tips.into_iter().map(|(_, tip)| tip.segment))
        {
            if segment.get_heights().end > store.get_next_height() {
                // This fails if the replay ended elsewhere, and then the chain ends there.
                let result = store.state.get_mut().replay_segment(&*genesis.ledger, segment.clone());
                store.detached_segments.extend(result.is_err().then_some(segment));
            }
        }
        Arc::make_mut(&mut store.state.get_mut().open_segment).apply_schedule(genesis.get_declarations());
        let next_height = store.get_next_height();
        *store.durable_segment.get_mut() =
            durable_segment.filter(|segment| segment.get_heights().end <= next_height);
        for pack in 0..store.get_complete_segment_count().div_ceil(PACK_SEGMENT_COUNT) {
            if store.directory.get_file_length(&FileId::new(FileKind::HeaderPack, pack)).is_none() {
                damage.extend(catch_damage(store.read_segment(pack * PACK_SEGMENT_COUNT))?.err());
            }
        }
        store.load_partial_segments()?;
        store.certificates.mark_changed(get_interval(store.get_next_height().saturating_sub(1)));
        Ok(store)
    }

    /// Calls `before_seal` with the new ones of `headers` and the epochs that they seal, before it stores any of them.
    pub fn append_headers(
        &self,
        headers: &VerifiedHeaders,
        before_seal: impl FnOnce(&[Header], &[EpochSummary]) -> Result<()>,
    ) -> Result<Vec<EpochSummary>> {
        if self.packs.needs_sync() {
            self.sync()?;
        }
        let _guard = self.append_lock.lock();
        let (mut segment, mut cursor, mut sealer) = {
            let state = self.state.read();
            (HeaderSegment::clone(&state.open_segment), state.cursor.clone(), state.sealer)
        };
        let (heights, next_height) = (headers.get_heights(), cursor.next_height);
        if heights.start > next_height {
            return Err(StoreError::HeaderGap { first_height: heights.start, next_height });
        }
        let overlap = heights.start..heights.end.min(next_height);
        self.check_overlap(headers, overlap.end)?;
        self.restore_segments(headers, overlap.clone())?;
        let repeats = headers.get_certificates().iter().filter(|entry| {
            entry.height < overlap.end && self.genesis.get_declarations().requires_certificate(entry.height)
        });
        self.write_certificates(&Vec::from_iter(repeats.cloned()))?;

        let new_headers = &headers.get_headers()[(overlap.end - overlap.start) as usize..];
        let epochs: Vec<_> = new_headers.iter().filter_map(|header| sealer.push_header(header)).collect();
        before_seal(new_headers, &epochs)?;
        self.remove_stale_certificates(cursor.clone(), new_headers)?;
        for (_, part) in split_heights(next_height..heights.end) {
            cursor = segment.extend(headers, part, self.genesis.get_declarations());
            if segment.is_complete() {
                self.write_segment(segment)?;
                segment = HeaderSegment::new(cursor.clone());
            }
        }
        // Nothing fails from here on, so a failed append leaves the state unchanged.
        let mut state = self.state.write();
        (state.open_segment, state.cursor, state.sealer) = (Arc::new(segment), cursor, sealer);
        state.epochs.extend(&epochs);
        self.certificates.mark_changed(get_interval(heights.end.saturating_sub(1)));
        Ok(epochs)
    }

    pub fn sync(&self) -> Result<()> {
        let mut durable_page_count = self.durable_page_count.lock();
        // Taken first, so that the packs synced below contain every segment that the tip counts.
        let tip = self.state.read().to_tip();
        for pack in self.packs.list_dirty_indices() {
            // A damaged frame header would hide the new segments too, and packs are not salvaged.
            let sync_pack = || self.packs.sync_log(pack);
            let result =
                sync_pack().and_then(|()| self.packs.scrub_structure(pack, None)).and_then(|()| sync_pack());
            result.map_err(|error| self.record_damage(error, pack, None))?;
        }
        let next_height = tip.open_segment.get_heights().end;
        if next_height == self.get_durable_height() && (next_height == 0 || self.is_tip_intact()?) {
            return Ok(());
        }
        let (written_tip, durable_segment) =
            (self.written_tip.lock().take(), self.durable_segment.lock().clone());
        // A replacement of the file may succeed where an overwrite has failed.
        let appended_tip = written_tip.zip(durable_segment).and_then(|(written_tip, durable_segment)| {
            written_tip.append_frame(&self.directory, &durable_segment, &tip.open_segment).ok()?
        });
        let written_tip = appended_tip.map_or_else(|| self.replace_tip(&tip, &mut durable_page_count), Ok)?;
        *self.written_tip.lock() = written_tip.back_up_sector(&self.directory).is_ok().then_some(written_tip);
        *self.durable_segment.lock() = Some(Arc::new(tip.open_segment));
        self.durable_height.store(next_height, Ordering::SeqCst);
        Ok(())
    }

    /// Replaces a synced tip that has frames by one record, in which damage cannot pass for a torn write.
    pub fn compact_tip(&self) -> Result<()> {
        let mut durable_page_count = self.durable_page_count.lock();
        let stored = read_tip(&self.directory, &FileKind::HeaderTip.into())?;
        if stored.is_some_and(|stored| stored.segment != stored.record.open_segment) {
            self.written_tip.lock().take();
            let tip = self.state.read().to_tip();
            // The packs of a later segment may not be durable.
            if tip.open_segment.get_heights().end == self.get_durable_height() {
                self.replace_tip(&tip, &mut durable_page_count)?;
            }
        }
        Ok(())
    }

    /// The next sync replaces the tip, since an append needs the backup.
    pub fn remove_sector_backups(&self) {
        let _guard = self.durable_page_count.lock();
        self.written_tip.lock().take();
        remove_backups(&self.directory, &FileKind::HeaderTip.into());
        self.packs.remove_sector_backups(..);
        self.epoch_log.remove_sector_backups(..);
    }

    fn is_tip_intact(&self) -> Result<bool> {
        let tip = catch_damage(read_tip(&self.directory, &FileKind::HeaderTip.into()))?.unwrap_or(None);
        Ok(self.directory.is_subdirectory_synced(FileKind::HeaderTip)
            && tip.is_some_and(|tip| tip.segment.get_heights().end == self.get_durable_height()))
    }

    fn replace_tip(&self, tip: &HeaderTip, durable_page_count: &mut u64) -> Result<WrittenTip> {
        self.save_durable_segment(tip.open_segment.get_index())?;
        for page in *durable_page_count..tip.page_count {
            let epochs =
                self.state.read().epochs[page as usize * PAGE_EPOCH_COUNT..][..PAGE_EPOCH_COUNT].to_vec();
            self.epoch_log.append_frame(0, page, &format::encode_value(&epochs))?;
        }
        self.epoch_log.sync_log(0)?;
        self.preserve_longer_tip(tip.open_segment.get_heights().end)?;
        let written_tip = WrittenTip::write_record(&self.directory, tip)?;
        *durable_page_count = tip.page_count;
        Ok(written_tip)
    }

    /// Keeps an intact tip file that the open could not use, if it ends after `next_height`. The next open
    /// replays it.
    fn preserve_longer_tip(&self, next_height: u64) -> Result<()> {
        let id = FileKind::HeaderTip.into();
        if self.lost_tip_height.is_some()
            && let Ok(Some(tip)) = catch_damage(read_tip(&self.directory, &id))?
            && tip.segment.get_heights().end > next_height
        {
            self.directory.preserve_record(&id)?;
        }
        Ok(())
    }

    pub fn get_durable_height(&self) -> u64 {
        self.durable_height.load(Ordering::SeqCst)
    }

    /// Syncs unless the header at `height` is already durable.
    pub fn sync_through(&self, height: u64) -> Result<()> {
        if height < self.get_durable_height() { Ok(()) } else { self.sync() }
    }

    fn read_epoch_pages(&self, page_count: u64) -> Result<Vec<EpochSummary>> {
        let log = self.epoch_log.get_log(0)?;
        let mut epochs = Vec::new();
        for page in 0..page_count {
            let payload = log.read_frame(page, |byte_count| vec![0; byte_count])?;
            let describe_damage = |cause| self.directory.describe_damage(&FileKind::EpochLog.into(), cause);
            epochs.extend(format::parse_value::<Vec<EpochSummary>>(&payload).map_err(describe_damage)?);
        }
        Ok(epochs)
    }

    fn replay_packs(&mut self) -> Result<()> {
        loop {
            let index = self.get_complete_segment_count();
            let Ok(segment) = catch_damage(self.read_packed_segment(index))? else { return Ok(()) };
            if self.state.get_mut().replay_segment(&*self.genesis.ledger, segment).is_err() {
                return Ok(());
            }
            let pack = index / PACK_SEGMENT_COUNT;
            self.packs.track_log(pack, self.packs.get_log(pack)?);
        }
    }

    /// Compares the id at the end of the overlap, which commits to all earlier headers.
    fn check_overlap(&self, headers: &VerifiedHeaders, overlap_end: u64) -> Result<()> {
        let Some(height) = overlap_end.checked_sub(1) else { return Ok(()) };
        let offered =
            headers.get_header(height).map_or(headers.get_start_cursor().parent_id, |header| header.id);
        match self.find_block_id(height)? {
            Some(stored) if stored != offered => Err(StoreError::HeaderConflict { height, stored, offered }),
            _ => Ok(()),
        }
    }

    /// Returns `None` if both the header at `height` and its child are damaged.
    fn find_block_id(&self, height: u64) -> Result<Option<BlockId>> {
        if let Ok(cursor) = catch_damage(self.read_cursor(height + 1))? {
            return Ok(Some(cursor.parent_id));
        }
        Ok(catch_damage(self.read_headers(height + 1..height + 2))?.ok().map(|child| child[0].parent_id))
    }

    fn write_segment(&self, mut segment: HeaderSegment) -> Result<()> {
        self.move_optional_certificates(&mut segment)?;
        let index = segment.get_index();
        self.packs.append_frame(index / PACK_SEGMENT_COUNT, index, &compression::encode_segment(&segment))
    }

    fn read_packed_segment(&self, index: u64) -> Result<HeaderSegment> {
        let log = self.packs.get_log(index / PACK_SEGMENT_COUNT)?;
        let payload = log.read_frame(index, |byte_count| vec![0; byte_count])?;
        let segment = compression::decode_segment(&payload).ok();
        segment
            .filter(|segment| segment.get_heights() == get_segment_heights(index..index + 1))
            .ok_or_else(|| self.describe_damage(index, FormatError::Malformed))
    }

    /// If `error` is damage, records every segment that `pack` lacks, and attributes to the error the hole
    /// that contains segment `index`, or else the first one.
    fn record_damage(&self, error: StoreError, pack: u64, index: Option<u64>) -> StoreError {
        if !matches!(error, StoreError::Damaged(_)) {
            return error;
        }
        let log = match self.packs.get_log(pack) {
            Ok(log) => log,
            Err(error) => return error,
        };
        let end = self.get_complete_segment_count().min((pack + 1) * PACK_SEGMENT_COUNT);
        // Locked before the keys are read, so that a concurrent restore is not recorded as damaged.
        let mut damaged_heights = self.damaged_heights.lock();
        let holes: Vec<_> = log.get_keys().gaps(&((pack * PACK_SEGMENT_COUNT).min(end)..end)).collect();
        damaged_heights.extend(holes.iter().cloned().map(get_segment_heights));
        self.keep_durable_segment(&damaged_heights);
        match holes.into_iter().find(|hole| index.is_none_or(|index| hole.contains(&index))) {
            Some(hole) => error.attribute_loss(LostData::Headers(get_segment_heights(hole))),
            None => error,
        }
    }

    pub fn describe_damage(&self, segment_index: u64, cause: FormatError) -> StoreError {
        let id = FileId::new(FileKind::HeaderPack, segment_index / PACK_SEGMENT_COUNT);
        let lost = LostData::Headers(get_segment_heights(segment_index..segment_index + 1));
        self.directory.describe_damage(&id, cause).attribute_loss(lost)
    }
}
