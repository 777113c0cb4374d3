//! Keeps the headers that verify an archive's bodies. Reading one header from the store hashes its whole segment.

use std::collections::VecDeque;
use std::ops::Range;

use cistern_ledger::{CHECKPOINT_INTERVAL, Header};
use parking_lot::Mutex;

/// One for each thread that serves or checks bodies in order.
const MAX_SEGMENT_COUNT: usize = 8;
/// Bounds the segments other than the newest, which handovers can make large.
const MAX_COMPACT_BYTES: usize = 2 << 20;

/// The most recently used segment comes first.
#[derive(Default)]
pub(super) struct HeaderCache(Mutex<VecDeque<Vec<Header>>>);

impl HeaderCache {
    /// Returns the header at `height`, which is one of `heights`. `read_headers` gets those of them that are in its segment.
    pub(super) fn load_header<Error>(
        &self,
        height: u64,
        heights: &Range<u64>,
        read_headers: impl FnOnce(Range<u64>) -> Result<Vec<Header>, Error>,
    ) -> Result<Header, Error> {
        let find_header =
            |segment: &[Header]| segment.get(height.checked_sub(segment[0].height)? as usize).cloned();
        let mut segments = self.0.lock();
        let cached =
            segments.iter().enumerate().find_map(|(index, segment)| Some((index, find_header(segment)?)));
        if let Some((index, header)) = cached {
            segments.make_contiguous()[..=index].rotate_right(1);
            return Ok(header);
        }
        drop(segments);
        let end_height = height.next_multiple_of(CHECKPOINT_INTERVAL) + 1;
        let start_height = end_height.saturating_sub(CHECKPOINT_INTERVAL);
        let segment = read_headers(start_height.max(heights.start)..end_height.min(heights.end))?;
        let header = find_header(&segment).expect("the segment contains height");
        let (mut segments, mut byte_count) = (self.0.lock(), 0);
        segments.truncate(MAX_SEGMENT_COUNT - 1);
        segments.retain(|segment| {
            byte_count += segment.iter().map(|header| header.compact.len()).sum::<usize>();
            byte_count <= MAX_COMPACT_BYTES
        });
        segments.push_front(segment);
        Ok(header)
    }
}

#[cfg(test)]
mod tests {
    use cistern_ledger::ChainParameters;
    use cistern_ledger::reference::ChainBuilder;

    use super::*;

    #[test]
    fn interleaved_readers_read_each_segment_once() {
        let mut builder = ChainBuilder::new(&ChainParameters::default()).unwrap();
        let headers =
            Vec::from_iter((0..2000).map(|height| {
                builder.append_block(1 + height, Default::default(), height % 256 == 0).header
            }));
        let (cache, mut ranges) = (HeaderCache::default(), Vec::new());
        for height in (0..1000).flat_map(|height| [height, 1000 + height]) {
            let header = cache.load_header(height, &(0..2000), |heights| {
                ranges.push(heights.clone());
                Ok::<_, ()>(headers[heights.start as usize..heights.end as usize].to_vec())
            });
            assert_eq!(header.unwrap().id, headers[height as usize].id);
        }
        assert_eq!((ranges.len(), &ranges[..3]), (9, &[0..1, 769..1025, 1..257][..]));
    }
}
