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

impl LazyBytes for &[u8] {
    fn get_prefix(&mut self, _byte_count: usize) -> &[u8] {
        self
    }
}
