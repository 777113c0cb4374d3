//! Symbolic payloads: 16 bytes of content that stand for a payload of the real length.

use std::hash::{BuildHasher, Hash};

use cistern_code::{Buffer, BufferPool};
use cistern_scenario::random::SeededRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxBuildHasher;

pub const CONTENT_BYTES: usize = size_of::<u128>();

thread_local! {
    static POOL: BufferPool = BufferPool::new();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Payload {
    /// The real length, which links are charged and the protocol sees.
    pub byte_count: u64,
    /// Has no more significant bytes than `byte_count`.
    pub content: u128,
}

impl Payload {
    pub fn new(byte_count: u64, content: u128) -> Self {
        let unused_bits = 8 * (CONTENT_BYTES as u64).saturating_sub(byte_count) as u32;
        Self { byte_count, content: content & u128::MAX.unbounded_shr(unused_bits) }
    }

    /// Reads the content from the start of a buffer of the real length.
    pub fn from_buffer(buffer: &[u8]) -> Self {
        let (mut content, length) = ([0; CONTENT_BYTES], buffer.len().min(CONTENT_BYTES));
        content[..length].copy_from_slice(&buffer[..length]);
        Self::new(buffer.len() as u64, u128::from_le_bytes(content))
    }

    /// Returns a buffer of the real length. Only the content is written, so the cost is independent of that.
    pub fn to_buffer(self) -> Buffer {
        let mut buffer = POOL.with(|pool| pool.take(self.byte_count as usize));
        let length = buffer.len().min(CONTENT_BYTES);
        buffer[..length].copy_from_slice(&self.content.to_le_bytes()[..length]);
        buffer
    }
}

/// Returns the pseudo-random content of the data that `name` identifies.
pub fn derive_content(name: impl Hash) -> u128 {
    SeededRng::seed_from_u64(FxBuildHasher.hash_one(name)).random()
}
