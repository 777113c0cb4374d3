//! Derives the certificate schedule of an existing chain.

use std::ops::Range;

use super::{CertificateSchedule, ScheduleRange};
use crate::CHECKPOINT_INTERVAL;

/// The past is described in chunks of this many heights, a multiple of 8. Adjacent chunks with one rule are merged.
const CHUNK_HEIGHT_COUNT: u64 = 256;
/// An exception takes about as much text as a bitmap of this many heights.
const HEIGHTS_PER_EXCEPTION: u64 = 40;
/// A rule is continued beyond the tip only if it covers the whole chain, or at least this many certificates.
const MIN_SAMPLE_COUNT: usize = 32;
/// It must also cover a quarter of all certificates, up to this many.
const MAX_SAMPLE_COUNT: usize = 65_536;

/// What a block shows about the schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certification {
    /// It has no certificate.
    Absent,
    /// It has one.
    Present,
    /// It hands over to other validators, and so has one under any schedule.
    Handover,
}

/// Collects the [`Certification`] of each height from 0 on.
#[derive(Clone, Debug, Default)]
pub struct ScheduleBuilder {
    blocks: Vec<Certification>,
}

impl FromIterator<bool> for ScheduleBuilder {
    fn from_iter<Flags: IntoIterator<Item = bool>>(flags: Flags) -> Self {
        let convert_flag =
            |is_present| if is_present { Certification::Present } else { Certification::Absent };
        Self { blocks: flags.into_iter().map(convert_flag).collect() }
    }
}

impl ScheduleBuilder {
    /// Returns the first height that was not added.
    pub fn get_next_height(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Adds a block. A repeated height has a certificate if any of its records has one.
    ///
    /// # Panics
    /// If `height` is above [`get_next_height`](Self::get_next_height).
    pub fn add_block(&mut self, height: u64, certification: Certification) {
        if height == self.get_next_height() {
            self.blocks.push(certification);
        }
        let block = &mut self.blocks[height as usize];
        *block = certification.max(*block);
    }

    /// Removes the blocks from `height` on, which the ledger has abandoned.
    pub fn remove_blocks_from(&mut self, height: u64) {
        self.blocks.truncate(height as usize);
    }

    /// Returns the rule that the newest certificates follow, as a range that starts after the last block.
    pub fn infer_future_range(&self) -> Option<ScheduleRange> {
        let Range { start: start_height, end: end_height } = self.find_recent_heights();
        let samples: Vec<_> = self.iter_optional_heights(start_height..end_height).rev().collect();
        let candidates = samples.windows(2).take(MIN_SAMPLE_COUNT);
        candidates
            .map(|pair| create_periodic_range(end_height, pair[0] - pair[1], pair[0]))
            .filter(|range| {
                2 * samples.iter().filter(|&&height| range.is_on_interval(height)).count() > samples.len()
            })
            .filter(|range| self.iter_exceptions(range, start_height..end_height).next().is_none())
            .min_by_key(|range| range.interval)
    }

    /// Counts the recent certificates that the rule of `range` omits. That of the last block says nothing about a rule.
    pub fn count_omitted_certificates(&self, range: &ScheduleRange) -> usize {
        (self.iter_optional_heights(self.find_recent_heights()))
            .filter(|&height| !range.is_on_interval(height) && height + 1 < self.get_next_height())
            .count()
    }

    /// Returns the last block that has no certificate, although the rule of `range` requires one.
    pub fn find_last_exception(&self, range: &ScheduleRange) -> Option<u64> {
        self.iter_exceptions(range, 0..self.get_next_height()).last()
    }

    /// Returns the blocks from which the future is inferred.
    fn find_recent_heights(&self) -> Range<u64> {
        let end_height = self.get_next_height();
        let certificate_count = self.iter_optional_heights(0..end_height).count();
        let sample_count = (certificate_count / 4).clamp(MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
        let start_height = self.iter_optional_heights(0..end_height).nth_back(sample_count - 1);
        start_height.filter(|_| certificate_count > sample_count).unwrap_or(0)..end_height
    }

    /// Returns the schedule of exactly the added certificates, which `future_range` continues.
    ///
    /// # Panics
    /// If `future_range` is not a valid last range from [`get_next_height`](Self::get_next_height) on.
    pub fn build_schedule(&self, future_range: ScheduleRange) -> CertificateSchedule {
        let end_height = self.get_next_height();
        // In descending order, so that each chunk can try the rule of its successor.
        let mut chunks = vec![ScheduleRange { from_height: end_height, ..future_range }];
        for index in (0..end_height.div_ceil(CHUNK_HEIGHT_COUNT)).rev() {
            let successor = &chunks[chunks.len() - 1];
            chunks.push(self.describe_chunk(index * CHUNK_HEIGHT_COUNT, successor));
        }
        chunks.reverse();
        chunks.dedup_by(|next, previous| {
            let is_same_rule = (next.interval, next.offset) == (previous.interval, previous.offset);
            if is_same_rule {
                previous.exceptions.append(&mut next.exceptions);
                previous.bitmap.append(&mut next.bitmap);
            }
            is_same_rule
        });
        CertificateSchedule::from_ranges(chunks).expect("future_range is valid")
    }

    fn describe_chunk(&self, from_height: u64, successor: &ScheduleRange) -> ScheduleRange {
        let heights = from_height..successor.from_height;
        let certified_heights: Vec<_> = self.iter_optional_heights(heights.clone()).collect();
        let own_rule = certified_heights.windows(2).map(|pair| (pair[1] - pair[0], pair[0])).min();
        let successor_rule = successor.interval.map(|interval| (interval, successor.offset.unwrap_or(0)));
        let rules = [successor_rule, own_rule, Some((CHECKPOINT_INTERVAL, 0))];
        let periodic_range = (rules.into_iter().flatten())
            .map(|(interval, height)| create_periodic_range(from_height, interval, height))
            .filter(|range| certified_heights.iter().all(|&height| range.is_on_interval(height)))
            .map(|range| ScheduleRange {
                exceptions: self.iter_exceptions(&range, heights.clone()).collect(),
                ..range
            })
            .find(|range| range.exceptions.len() as u64 * HEIGHTS_PER_EXCEPTION <= CHUNK_HEIGHT_COUNT);
        periodic_range.unwrap_or_else(|| {
            let mut bitmap = vec![0; (heights.end - from_height).div_ceil(8) as usize];
            for offset in certified_heights.iter().map(|height| height - from_height) {
                bitmap[offset as usize / 8] |= 1 << (offset % 8);
            }
            ScheduleRange { from_height, bitmap, ..Default::default() }
        })
    }

    /// Returns those of `heights` that have a certificate which the chain rules do not require.
    fn iter_optional_heights(&self, heights: Range<u64>) -> impl DoubleEndedIterator<Item = u64> {
        heights.filter(|&height| {
            self.blocks[height as usize] == Certification::Present
                && !height.is_multiple_of(CHECKPOINT_INTERVAL)
        })
    }

    fn iter_exceptions(&self, range: &ScheduleRange, heights: Range<u64>) -> impl Iterator<Item = u64> {
        heights.filter(|&height| {
            self.blocks[height as usize] == Certification::Absent && range.is_on_interval(height)
        })
    }
}

fn create_periodic_range(from_height: u64, interval: u64, certified_height: u64) -> ScheduleRange {
    let offset = Some(certified_height % interval).filter(|&offset| offset > 0);
    ScheduleRange { from_height, interval: Some(interval), offset, ..Default::default() }
}
