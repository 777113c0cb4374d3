//! Queries of the header chain.

use std::ops::Range;
use std::sync::Arc;

use cistern_code::EpochSummary;
use cistern_code::certificates::get_interval;
use cistern_ledger::{BlockId, Certificate, ChainCursor, Header, HeaderBatch};
use parking_lot::MutexGuard;
use rangemap::RangeSet;

use super::segment::{HeaderSegment, get_segment_heights, get_segment_index, split_heights};
use super::{HeaderStore, PACK_SEGMENT_COUNT};
use crate::error::{Result, StoreError, catch_damage};
use crate::file_id::FileKind;

/// A segment exceeds this only with many handovers.
const MAX_CONCURRENT_SEGMENT_BYTES: u64 = 256 << 10;

impl HeaderStore {
    pub fn get_cursor(&self) -> ChainCursor {
        self.state.read().cursor.clone()
    }

    pub fn get_next_height(&self) -> u64 {
        self.state.read().cursor.next_height
    }

    pub fn get_damaged_heights(&self) -> RangeSet<u64> {
        let mut heights = self.damaged_heights.lock().clone();
        self.partial_segments.lock().values().for_each(|segment| heights.remove(segment.get_heights()));
        heights
    }

    pub fn inspect_epochs<T>(&self, inspect: impl FnOnce(&[EpochSummary]) -> T) -> T {
        inspect(&self.state.read().epochs)
    }

    pub fn get_epoch(&self, epoch: u64) -> Result<EpochSummary> {
        self.inspect_epochs(|epochs| {
            let summary = usize::try_from(epoch).ok().and_then(|index| epochs.get(index));
            summary.copied().ok_or(StoreError::UnsealedEpoch { epoch, epoch_count: epochs.len() as u64 })
        })
    }

    /// Returns the epoch of `height`, which may be the unsealed one, or `None` beyond the tip.
    pub fn find_epoch_index(&self, height: u64) -> Option<u64> {
        let state = self.state.read();
        let index = state.epochs.partition_point(|epoch| epoch.last_height < height);
        (height < state.cursor.next_height).then_some(index as u64)
    }

    /// Returns the heights of `epoch`; the unsealed one has no end.
    pub fn get_epoch_heights(&self, epoch: u64) -> Range<u64> {
        self.inspect_epochs(|epochs| match epochs.get(epoch as usize) {
            Some(summary) => summary.get_heights(),
            None => epochs.last().map_or(0, |summary| summary.last_height + 1)..u64::MAX,
        })
    }

    pub fn get_complete_segment_count(&self) -> u64 {
        self.state.read().open_segment.get_index()
    }

    /// `index` is at most that of the open segment.
    pub fn read_segment(&self, index: u64) -> Result<Arc<HeaderSegment>> {
        let open_segment = self.state.read().open_segment.clone();
        if index == open_segment.get_index() {
            return Ok(open_segment);
        }
        let segment = self.read_packed_segment(index);
        segment
            .map(Arc::new)
            .map_err(|error| self.record_damage(error, index / PACK_SEGMENT_COUNT, Some(index)))
    }

    /// Like [`read_segment`](Self::read_segment), but the result may end at `end_height`.
    fn read_segment_through(&self, index: u64, end_height: u64) -> Result<Arc<HeaderSegment>> {
        let segment = self.partial_segments.lock().get(&index).cloned();
        segment
            .filter(|segment| segment.get_heights().end >= end_height)
            .map_or_else(|| self.read_segment(index), Ok)
    }

    /// Makes the readers of large segments take turns. A node has a thread for each of up to 256 reads and streams.
    fn lock_large_segment(&self, index: u64) -> Option<MutexGuard<'_, ()>> {
        let open_segment = self.state.read().open_segment.clone();
        let byte_count = if index == open_segment.get_index() {
            open_segment.count_header_bytes()
        } else {
            self.packs.get_log(index / PACK_SEGMENT_COUNT).ok()?.get_payload_bytes(index)?
        };
        (byte_count > MAX_CONCURRENT_SEGMENT_BYTES).then(|| self.large_segment_lock.lock())
    }

    pub fn read_headers(&self, heights: Range<u64>) -> Result<Vec<Header>> {
        self.check_heights(&heights)?;
        let mut headers = Vec::with_capacity(heights.end.saturating_sub(heights.start) as usize);
        for (index, part) in split_heights(heights) {
            let _guard = self.lock_large_segment(index);
            let expanded = self.expand_segment(&*self.read_segment_through(index, part.end)?)?;
            headers.extend(expanded.into_iter().filter(|header| part.contains(&header.height)));
        }
        Ok(headers)
    }

    pub fn read_certificates(&self, heights: Range<u64>) -> Result<Vec<(u64, Certificate)>> {
        self.check_heights(&heights)?;
        let mut certificates = Vec::new();
        for (index, part) in split_heights(heights) {
            let _guard = self.lock_large_segment(index);
            certificates.extend(self.read_segment_through(index, part.end)?.list_certificates(part));
        }
        Ok(certificates)
    }

    /// Reads only the segment before `next_height`, so it works at the start of a damaged range.
    pub fn read_cursor(&self, next_height: u64) -> Result<ChainCursor> {
        let Some(height) = next_height.checked_sub(1) else {
            return Ok(ChainCursor::new(&*self.genesis.ledger));
        };
        let tip_cursor = self.get_cursor();
        if next_height == tip_cursor.next_height {
            return Ok(tip_cursor);
        }
        self.check_heights(&(height..next_height))?;
        let _guard = self.lock_large_segment(get_segment_index(height));
        let segment = self.read_segment_through(get_segment_index(height), next_height)?;
        let mut cursor = segment.get_start_cursor().clone();
        for header in self.expand_segment(&segment)?.iter().take_while(|header| header.height <= height) {
            cursor.advance(&*self.genesis.ledger, header);
        }
        Ok(cursor)
    }

    /// Returns the id of the stored header at `height`.
    pub fn read_cached_id(&self, height: u64) -> Result<BlockId> {
        let tip_cursor = self.get_cursor();
        if height + 1 == tip_cursor.next_height {
            return Ok(tip_cursor.parent_id);
        }
        Ok(self.read_cached_header(height)?.id)
    }

    /// Returns whether `body` matches the stored header at `height`.
    pub fn is_body_valid(&self, height: u64, body: &[u8]) -> Result<bool> {
        Ok(self.genesis.ledger.verify_body(&self.read_cached_header(height)?, body).is_ok())
    }

    /// Bodies are mostly accessed in order, and computing one header hashes its whole segment, so the headers of the
    /// last segment are kept. The header at a height never changes.
    pub fn read_cached_header(&self, height: u64) -> Result<Header> {
        self.check_heights(&(height..height + 1))?;
        let mut cached_headers = self.cached_headers.lock();
        if !cached_headers.contains_key(&height) {
            let headers =
                self.expand_segment(&*self.read_segment_through(get_segment_index(height), height + 1)?)?;
            *cached_headers = headers.into_iter().map(|header| (header.height, header)).collect();
        }
        Ok(cached_headers[&height].clone())
    }

    pub fn read_batch(&self, heights: Range<u64>) -> Result<Option<HeaderBatch>> {
        let mut parts: Vec<HeaderBatch> = Vec::new();
        for (index, part) in split_heights(heights.start..heights.end.min(self.get_next_height())) {
            let segment = self.read_served_segment(index, &part, heights.start)?;
            let later_certificates = segment.list_certificates(part.end..u64::MAX);
            let last_certificate = segment.list_certificates(part.clone()).last();
            let end_certificate =
                last_certificate.into_iter().chain(later_certificates.filter(|_| parts.is_empty()));
            if let Some(end) = end_certificate.map(|(height, _)| height + 1).next() {
                parts.push(self.build_batch(&segment, part.start..end)?);
            }
        }
        let Some(first) = parts.first() else { return Ok(None) };
        Ok(Some(HeaderBatch {
            first_height: first.first_height,
            parent_id: first.parent_id,
            header_count: parts.iter().map(|part| part.header_count).sum(),
            compact_headers: parts
                .iter()
                .map(|part| &part.compact_headers[..])
                .collect::<Vec<_>>()
                .concat()
                .into(),
            certificates: parts.into_iter().flat_map(|part| part.certificates).collect(),
        }))
    }

    /// Returns whether the tip file exists, intact or not. It does once the store has been synced.
    pub fn has_tip_file(&self) -> bool {
        self.directory.get_file_length(&FileKind::HeaderTip.into()).is_some()
    }

    /// Returns the height after the last segment that is durable in a pack, which may lie beyond a lost tip.
    pub fn read_packed_end_height(&self) -> Result<u64> {
        let Some(&pack) = self.directory.list_indices(FileKind::HeaderPack).last() else { return Ok(0) };
        let log = self.packs.get_log(pack)?;
        let indices = pack.saturating_mul(PACK_SEGMENT_COUNT)..(pack + 1).saturating_mul(PACK_SEGMENT_COUNT);
        let end_index =
            log.get_durable_end_key().max(log.find_unreachable_end_key(&indices, self.has_tip_file())?);
        Ok(get_segment_heights(0..end_index).end)
    }

    /// Checks the packs that contain `heights`, apart from their payloads.
    pub fn scrub_structure(&self, heights: Range<u64>) -> Result<()> {
        let get_pack = |height| get_segment_index(height) / PACK_SEGMENT_COUNT;
        for pack in get_pack(heights.start)..=get_pack(heights.end.saturating_sub(1)) {
            self.packs.scrub_structure(pack, None).map_err(|error| self.record_damage(error, pack, None))?;
        }
        self.rewrite_partial_segments()
    }

    /// Like [`scrub_structure`](Self::scrub_structure), but reads only the frame headers of the segments of `heights`.
    pub fn scrub_frames(&self, heights: Range<u64>) -> Result<()> {
        let segment_count = self.get_complete_segment_count();
        for (index, _) in split_heights(heights).filter(|&(index, _)| index < segment_count) {
            let pack = index / PACK_SEGMENT_COUNT;
            let result = self.packs.scrub_structure(pack, Some(index..index + 1));
            result.map_err(|error| self.record_damage(error, pack, None))?;
        }
        Ok(())
    }

    /// Checks the checksums of the segments that contain `heights`.
    pub fn scrub_segments(&self, heights: Range<u64>) -> Result<()> {
        let results =
            split_heights(heights).map(|(index, part)| self.read_segment_through(index, part.end).map(drop));
        Vec::from_iter(results).into_iter().collect()
    }

    /// Adds the optional certificates if `part` is near the tip, because a follower delivers a new block before its
    /// peers' claims can tell it of a missing certificate.
    fn read_served_segment(
        &self,
        index: u64,
        part: &Range<u64>,
        first_height: u64,
    ) -> Result<Arc<HeaderSegment>> {
        let mut segment = self.read_segment_through(index, part.end)?;
        if get_segment_index(first_height) + 1 >= self.get_complete_segment_count()
            && *part != get_segment_heights(index..index + 1)
            && catch_damage(self.verify_interval(get_interval(part.start)))?.is_ok()
            && let Ok(record) = catch_damage(self.certificates.read_recent_record(get_interval(part.start)))?
            && !record.certificates.is_empty()
        {
            Arc::make_mut(&mut segment).add_optional_certificates(record.certificates.range(part.start..));
        }
        Ok(segment)
    }

    /// A whole segment, which is what a syncing peer asks for, needs no hashing.
    fn build_batch(&self, segment: &HeaderSegment, heights: Range<u64>) -> Result<HeaderBatch> {
        if heights == segment.get_heights() {
            return Ok(segment.to_batch());
        }
        let headers = self.expand_segment(segment)?;
        let headers = headers.iter().filter(|header| heights.contains(&header.height));
        let batch = HeaderBatch::from_headers(headers, segment.list_certificates(heights.clone()).collect());
        Ok(batch.expect("the expanded headers are linked, and `heights` is a non-empty part of them"))
    }

    pub(super) fn expand_segment(&self, segment: &HeaderSegment) -> Result<Vec<Header>> {
        segment
            .expand_headers(&*self.genesis.ledger)
            .map_err(|cause| self.describe_damage(segment.get_index(), cause))
    }

    pub(super) fn check_heights(&self, heights: &Range<u64>) -> Result<()> {
        let next_height = self.get_next_height();
        if heights.end > next_height && !heights.is_empty() {
            return Err(StoreError::UnknownHeight { height: heights.end - 1, next_height });
        }
        Ok(())
    }
}
