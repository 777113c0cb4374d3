//! Fills the holes that damage leaves in the header chain.
//!
//! ```text
//! headers/<segment>.partial   record: the start of a damaged segment, through a certificate
//! ```
//!
//! Crash behavior: the record is replaced atomically, and removed once the whole segment is durable in its pack.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cistern_ledger::VerifiedHeaders;
use rangemap::RangeSet;

use super::segment::{HeaderSegment, get_segment_heights, split_heights};
use super::{HeaderStore, PACK_SEGMENT_COUNT};
use crate::error::{Result, StoreError, catch_damage};
use crate::file_id::{FileId, FileKind};

impl HeaderStore {
    /// Writes those of `heights` that start a damaged segment, or continue its restored part.
    pub(super) fn restore_segments(&self, headers: &VerifiedHeaders, heights: Range<u64>) -> Result<()> {
        for (index, part) in split_heights(heights) {
            if !self.damaged_heights.lock().overlaps(&part) {
                continue;
            }
            let partial_segment = self.partial_segments.lock().get(&index).cloned();
            let mut segment = match &partial_segment {
                Some(segment) if part.contains(&segment.get_heights().end) => {
                    let height = segment.get_heights().end - 1;
                    let offered = headers.get_header(height + 1).expect("`part` contains it").parent_id;
                    let stored = self.read_cursor(height + 1)?.parent_id;
                    if stored != offered {
                        return Err(StoreError::HeaderConflict { height, stored, offered });
                    }
                    HeaderSegment::clone(segment)
                }
                None if part.start == get_segment_heights(index..index + 1).start => {
                    let checkpoint =
                        headers.get_certificates().iter().find(|entry| entry.height + 1 == part.start);
                    HeaderSegment::new(
                        checkpoint.map_or(headers.get_start_cursor(), |entry| &entry.cursor).clone(),
                    )
                }
                _ => continue,
            };
            segment.extend(headers, segment.get_heights().end..part.end, self.genesis.get_declarations());
            let id = FileId::new(FileKind::PartialSegment, index);
            if !segment.is_complete() {
                let _guard = self.durable_page_count.lock();
                self.directory.write_record(&id, &segment)?;
                self.partial_segments.lock().insert(index, Arc::new(segment));
                continue;
            }
            self.write_segment(segment)?;
            self.damaged_heights.lock().remove(get_segment_heights(index..index + 1));
            if partial_segment.is_some() {
                self.sync()?;
                // A sync in another thread may have found the segment lost.
                self.read_segment(index)?;
                let _guard = self.durable_page_count.lock();
                self.directory.remove_file(&id)?;
                self.partial_segments.lock().remove(&index);
            }
        }
        Ok(())
    }

    pub(super) fn load_partial_segments(&self) -> Result<()> {
        for index in self.directory.list_indices(FileKind::PartialSegment) {
            let id = FileId::new(FileKind::PartialSegment, index);
            // After the loss of the tip, the chain ends at the first damaged segment, and so continues with its start.
            if index == self.get_complete_segment_count()
                && let Ok(Some(segment)) = catch_damage(self.directory.read_record(&id))?
                && self.state.write().replay_segment(&*self.genesis.ledger, segment).is_ok()
            {
                continue;
            }
            if index < self.get_complete_segment_count()
                && catch_damage(self.read_segment(index))?.is_err()
                && let Ok(Some(segment)) = catch_damage(self.directory.read_record(&id))?
            {
                self.partial_segments.lock().insert(index, Arc::new(segment));
            } else if self.directory.is_writable() {
                // The next open tries again.
                _ = self.directory.remove_file(&id);
            }
        }
        Ok(())
    }

    /// Writes the partial segments again whose file is damaged or missing.
    pub(super) fn rewrite_partial_segments(&self) -> Result<()> {
        if !self.directory.is_writable() || self.partial_segments.lock().is_empty() {
            return Ok(());
        }
        let _guard = self.durable_page_count.lock();
        let segments = self.partial_segments.lock().clone();
        for (index, segment) in segments {
            let id = FileId::new(FileKind::PartialSegment, index);
            if !self.directory.has_intact_record(&id)? {
                self.directory.write_record(&id, &*segment)?;
            }
        }
        Ok(())
    }

    /// Makes the open segment of the durable tip a partial segment, if its completion is among `damaged_heights`.
    pub(super) fn keep_durable_segment(&self, damaged_heights: &RangeSet<u64>) {
        let segment = self.durable_segment.lock().clone();
        if let Some(segment) = segment.filter(|segment| !segment.get_heights().is_empty())
            && damaged_heights.overlaps(&segment.get_heights())
        {
            self.partial_segments.lock().entry(segment.get_index()).or_insert(segment);
        }
    }

    /// Ensures that a pack or a partial segment has the headers of the durable tip, before a tip whose open segment has
    /// `open_index` replaces it. The caller holds `durable_page_count`.
    pub(super) fn save_durable_segment(&self, open_index: u64) -> Result<()> {
        let index = self.durable_segment.lock().as_ref().map(|segment| segment.get_index());
        let Some(index) = index.filter(|&index| index < open_index) else { return Ok(()) };
        _ = catch_damage(self.read_segment(index))?;
        let segment = self.partial_segments.lock().get(&index).cloned();
        let id = FileId::new(FileKind::PartialSegment, index);
        segment.map_or(Ok(()), |segment| self.directory.write_record(&id, &*segment))
    }

    /// Removes from the damaged heights the segments of `pack` that are readable again.
    pub fn recover_pack(&self, pack: u64) -> Result<()> {
        if !self.get_damaged_heights().is_empty() {
            let log = self.packs.get_log(pack)?;
            log.recover_frames()?;
            for segments in log.get_keys() {
                self.damaged_heights.lock().remove(get_segment_heights(segments));
            }
            self.packs.track_log(pack, log);
        }
        Ok(())
    }

    /// Records the loss of the whole subdirectory, and writes again what is in memory.
    pub fn handle_missing_files(&self) -> Result<()> {
        for pack in 0..self.get_complete_segment_count().div_ceil(PACK_SEGMENT_COUNT) {
            _ = catch_damage(self.packs.check_attached(pack))?;
            _ = catch_damage(self.read_segment(pack * PACK_SEGMENT_COUNT))?;
        }
        for interval in self.directory.list_indices(FileKind::Certificates) {
            _ = catch_damage(self.certificates.read_record(interval))?;
        }
        _ = catch_damage(self.epoch_log.check_attached(0))?;
        self.partial_segments.lock().clear();
        {
            let mut durable_page_count = self.durable_page_count.lock();
            *durable_page_count = 0;
            self.durable_height.store(0, Ordering::SeqCst);
        }
        self.sync()
    }
}
