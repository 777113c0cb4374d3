//! One memory mapping, from which a pool allocates ranges.

use memmap2::{MmapMut, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;
use rangemap::RangeSet;
use std::alloc::{Layout, handle_alloc_error};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

pub(super) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A multiple of the page size of every supported platform.
const RELEASE_ALIGNMENT: usize = 64 << 10;

/// Each byte of `usable_range` is either in `free_ranges` or owned by exactly one buffer.
pub(super) struct Slab {
    mapping: MmapRaw,
    usable_range: Range<usize>,
    free_ranges: Mutex<RangeSet<usize>>,
    /// The free ranges whose pages were returned to the operating system.
    released_ranges: Mutex<RangeSet<usize>>,
    /// The only partition that allocates from the slab. It changes only while no buffer exists.
    pub(super) partition: Option<u64>,
    /// Whether no range may be allocated any more. It is set while a buffer still owns the range that must
    /// not be reused, so the lock of `free_ranges` orders it before any allocation of that range.
    is_frozen: AtomicBool,
}

impl Slab {
    /// Maps `byte_count` bytes that start at a huge page. Linux aligns a mapping by itself only since 6.7.
    pub(super) fn map_anonymous(byte_count: usize) -> Self {
        let mapping = MmapMut::map_anon(byte_count + HUGE_PAGE_BYTES).unwrap_or_else(|_| {
            handle_alloc_error(Layout::array::<u8>(byte_count).expect("byte_count is at most isize::MAX"))
        });
        let start = mapping.as_ptr().align_offset(HUGE_PAGE_BYTES);
        // A kernel without transparent huge pages refuses the advice; the mapping works all the same.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise_range(memmap2::Advice::HugePage, start, byte_count);
        let usable_range = start..start + byte_count;
        let free_ranges = Mutex::new(std::iter::once(usable_range.clone()).collect());
        Self {
            mapping: mapping.into(),
            usable_range,
            free_ranges,
            released_ranges: Mutex::default(),
            partition: None,
            is_frozen: false.into(),
        }
    }

    pub(super) fn get_usable_bytes(&self) -> usize {
        self.usable_range.len()
    }

    /// Returns an upper bound of the slab's resident memory.
    pub(super) fn count_resident_bytes(&self) -> usize {
        self.get_usable_bytes() - self.released_ranges.lock().iter().map(Range::len).sum::<usize>()
    }

    /// Counts the allocated `range` as resident, and returns whether any of it was released.
    pub(super) fn mark_resident(&self, range: &Range<usize>) -> bool {
        let mut released_ranges = self.released_ranges.lock();
        let was_released = released_ranges.overlaps(range);
        released_ranges.remove(range.clone());
        was_released
    }

    /// First fit in address order, which keeps the touched part of the pool compact.
    pub(super) fn allocate_range(&self, capacity: usize) -> Option<Range<usize>> {
        let mut free_ranges = self.free_ranges.lock();
        let start = free_ranges.iter().find(|range| range.len() >= capacity && !self.is_frozen())?.start;
        free_ranges.remove(start..start + capacity);
        Some(start..start + capacity)
    }

    pub(super) fn free_range(&self, range: Range<usize>) {
        self.free_ranges.lock().insert(range);
    }

    pub(super) fn freeze(&self) {
        self.is_frozen.store(true, Ordering::Relaxed);
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.is_frozen.load(Ordering::Relaxed)
    }

    pub(super) fn get_pointer(&self, offset: usize) -> *mut u8 {
        self.mapping.as_mut_ptr().wrapping_add(offset)
    }

    pub(super) fn release_pages(&self) {
        let (free_ranges, mut released_ranges) = (self.free_ranges.lock(), self.released_ranges.lock());
        for range in free_ranges.iter() {
            // `usable_range` starts at a page, so an offset from there has the alignment of its address.
            let base = self.usable_range.start;
            let start = (range.start - base).next_multiple_of(RELEASE_ALIGNMENT);
            let byte_count =
                ((range.end - base) / RELEASE_ALIGNMENT * RELEASE_ALIGNMENT).saturating_sub(start);
            let pages = base + start..base + start + byte_count;
            if byte_count > 0 && released_ranges.gaps(&pages).next().is_some() {
                // A fault or `khugepaged` would otherwise make the whole huge page resident again.
                #[cfg(target_os = "linux")]
                let _ = self.mapping.advise_range(memmap2::Advice::NoHugePage, base, self.get_usable_bytes());
                released_ranges.insert(pages);
                // SAFETY: the range is page-aligned and free, and the lock keeps it free. A failure only leaves
                // the pages resident.
                let _ = unsafe {
                    self.mapping.unchecked_advise_range(UncheckedAdvice::DontNeed, base + start, byte_count)
                };
            }
        }
    }
}
