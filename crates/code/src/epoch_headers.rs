//! The headers of one epoch: all in memory, or read in pages if the epoch has too many.

use crate::LayoutError;
use cistern_ledger::{BlockId, Header};
use parking_lot::Mutex;
use std::borrow::Cow;
use std::ops::Range;

/// The number of headers that one call of a [`HeaderReader`] is asked for.
const PAGE_HEADER_COUNT: usize = 1024;

/// Returns the verified headers of a range of heights, or the cause of a local fault.
pub type HeaderReader = Box<dyn Fn(Range<u64>) -> Result<Vec<Header>, String> + Send + Sync>;

pub(crate) enum EpochHeaders {
    Resident(Vec<Header>),
    Paged { heights: Range<u64>, read_headers: HeaderReader, cache: Mutex<PageCache> },
}

#[derive(Default)]
pub(crate) struct PageCache {
    /// The page that was read last, and its index.
    page: Option<(usize, Vec<Header>)>,
    /// The last id of each page at its first read. It commits to the whole page.
    last_ids: Vec<BlockId>,
}

impl EpochHeaders {
    pub(crate) fn get_heights(&self) -> Range<u64> {
        match self {
            Self::Resident(headers) => {
                headers.first().map_or(0..0, |first| first.height..first.height + headers.len() as u64)
            }
            Self::Paged { heights, .. } => heights.clone(),
        }
    }

    /// Returns the header with the index `block` in the epoch. The first pass must be in ascending order.
    pub(crate) fn load_header(&self, block: usize) -> Result<Cow<'_, Header>, LayoutError> {
        let (heights, read_headers, cache) = match self {
            Self::Resident(headers) => return Ok(Cow::Borrowed(&headers[block])),
            Self::Paged { heights, read_headers, cache } => (heights, read_headers, cache),
        };
        let (page_index, mut cache) = (block / PAGE_HEADER_COUNT, cache.lock());
        let headers = match cache.page.take() {
            Some((index, headers)) if index == page_index => headers,
            _ => {
                let start = heights.start + (page_index * PAGE_HEADER_COUNT) as u64;
                let page_heights = start..heights.end.min(start + PAGE_HEADER_COUNT as u64);
                let headers = read_headers(page_heights.clone()).map_err(LayoutError::UnreadableHeaders)?;
                cache.check_page(page_index, page_heights, &headers)?;
                headers
            }
        };
        Ok(Cow::Owned(cache.page.insert((page_index, headers)).1[block % PAGE_HEADER_COUNT].clone()))
    }
}

impl PageCache {
    fn check_page(
        &mut self,
        index: usize,
        heights: Range<u64>,
        headers: &[Header],
    ) -> Result<(), LayoutError> {
        let has_heights = headers.iter().map(|header| header.height).eq(heights.clone());
        let last_id = headers.last().filter(|_| has_heights).map(|header| header.id);
        if index == self.last_ids.len() {
            self.last_ids.extend(last_id);
        }
        if last_id.is_some_and(|id| self.last_ids.get(index) == Some(&id)) {
            return Ok(());
        }
        Err(LayoutError::UnreadableHeaders(format!("the read of heights {heights:?} returned other headers")))
    }
}
