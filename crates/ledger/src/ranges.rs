//! The input of [`Ledger::verify_ranges`](crate::Ledger::verify_ranges).

use std::ops::Range;

use crate::Header;

/// A provable range of a body, with the positions of its bytes and of its proof in a buffer.
#[derive(Clone, Debug)]
pub struct LocatedRange<'a> {
    /// The header of the body.
    pub header: &'a Header,
    /// The bytes of the body.
    pub body_range: Range<u64>,
    /// Their position in the buffer.
    pub data_range: Range<usize>,
    /// The position of their proof in the buffer.
    pub proof_range: Range<usize>,
}

/// A buffer that is computed from front to back while it is read.
///
/// A decoder's XOR waits for memory and a hash for the vector units, so a reader that requests a kilobyte at
/// a time gets both in the time of one.
pub trait LazyBytes {
    /// Returns at least the first `byte_count` bytes, or all of them if there are fewer.
    fn get_prefix(&mut self, byte_count: usize) -> &[u8];

    /// Returns the whole buffer.
    fn get_all(&mut self) -> &[u8] {
        self.get_prefix(usize::MAX)
    }
}

/// The bytes exist, but may have left the cache. A hash reads them with a stride that defeats the hardware prefetcher.
impl LazyBytes for &[u8] {
    fn get_prefix(&mut self, byte_count: usize) -> &[u8] {
        if byte_count <= self.len() {
            prefetch_bytes::<1024>(self, byte_count);
        }
        self
    }
}

/// Starts to load `BYTE_COUNT` bytes from `offset` into the cache, for an implementation of [`LazyBytes`]. They
/// need not lie within `bytes`. It has an effect only on x86-64.
#[inline(always)]
pub fn prefetch_bytes<const BYTE_COUNT: usize>(bytes: &[u8], offset: usize) {
    const CACHE_LINE_BYTES: usize = 64;
    for line_offset in (0..BYTE_COUNT).step_by(CACHE_LINE_BYTES) {
        let _address = bytes.as_ptr().wrapping_add(offset + line_offset);
        #[cfg(target_arch = "x86_64")]
        #[expect(
            unsafe_code,
            reason = "stable Rust has no safe prefetch, and journal/decoder.md measures its gain"
        )]
        // SAFETY: every x86-64 processor has SSE, and a prefetch never faults, whatever its address.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast())
        };
    }
}
