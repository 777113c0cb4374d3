//! Block bodies as a function of the seed and the height, at close to the speed of a memory copy.

use rand::{Rng, RngExt};

use crate::random::{SeededRng, derive_rng};
use crate::spec::PayloadPattern;

/// The unit of generation.
const PAGE_BYTES: usize = 4096;
/// Small enough to stay in the L1 and L2 caches.
const POOL_BYTES: usize = 32 << 10;

/// Generates bodies. Each page is a random window of one random pool, XORed with its own 64-bit key, so no
/// two pages are equal and a misplaced byte range never compares equal.
#[derive(Debug)]
pub struct BodyGenerator {
    seed: u64,
    pattern: PayloadPattern,
    pool: Vec<u8>,
}

impl BodyGenerator {
    /// Creates the generator of a chain.
    pub fn new(seed: u64, pattern: PayloadPattern) -> Self {
        let mut pool = vec![0; POOL_BYTES + PAGE_BYTES];
        derive_rng(seed, "body pool", 0).fill_bytes(&mut pool);
        Self { seed, pattern, pool }
    }

    /// Returns the unbounded byte sequence of which the body at `height` is a prefix.
    pub fn open_body(&self, height: u64) -> BodyReader<'_> {
        let index = if self.pattern == PayloadPattern::Random { height } else { 0 };
        BodyReader {
            generator: self,
            rng: derive_rng(self.seed, "body", index),
            page: [0; PAGE_BYTES],
            page_offset: PAGE_BYTES,
        }
    }

    /// Returns the body at `height`.
    pub fn generate_body(&self, height: u64, body_length: u64) -> Vec<u8> {
        let mut body = vec![0; body_length as usize];
        self.open_body(height).fill_bytes(&mut body);
        body
    }
}

/// A position in one body.
pub struct BodyReader<'a> {
    generator: &'a BodyGenerator,
    rng: SeededRng,
    page: [u8; PAGE_BYTES],
    page_offset: usize,
}

impl BodyReader<'_> {
    /// Passes the next `byte_count` bytes to `visit`, in order.
    pub fn visit_chunks(&mut self, mut byte_count: usize, mut visit: impl FnMut(&[u8])) {
        while byte_count > 0 {
            if self.page_offset == PAGE_BYTES {
                self.generate_page();
            }
            let chunk_length = byte_count.min(PAGE_BYTES - self.page_offset);
            visit(&self.page[self.page_offset..][..chunk_length]);
            self.page_offset += chunk_length;
            byte_count -= chunk_length;
        }
    }

    /// Copies the next bytes to `output`.
    pub fn fill_bytes(&mut self, output: &mut [u8]) {
        let mut offset = 0;
        self.visit_chunks(output.len(), |chunk| {
            output[offset..][..chunk.len()].copy_from_slice(chunk);
            offset += chunk.len();
        });
    }

    /// Consumes `actual.len()` bytes and returns whether they equal `actual`.
    pub fn compare_bytes(&mut self, mut actual: &[u8]) -> bool {
        let mut is_equal = true;
        self.visit_chunks(actual.len(), |expected| {
            let (chunk, remainder) = actual.split_at(expected.len());
            is_equal &= chunk == expected;
            actual = remainder;
        });
        is_equal
    }

    fn generate_page(&mut self) {
        self.page_offset = 0;
        if self.generator.pattern == PayloadPattern::Zeros {
            return;
        }
        let key = self.rng.next_u64();
        let window_offset = self.rng.random_range(0..POOL_BYTES as u32) as usize;
        let (window, _) = self.generator.pool[window_offset..][..PAGE_BYTES].as_chunks::<8>();
        for (word, source) in self.page.as_chunks_mut::<8>().0.iter_mut().zip(window) {
            *word = (u64::from_le_bytes(*source) ^ key).to_le_bytes();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn comparison_is_independent_of_chunk_boundaries() {
        let generator = BodyGenerator::new(1, PayloadPattern::Random);
        let mut body = generator.generate_body(7, 20_001);
        let is_body = |height, body: &[u8]| {
            let mut reader = generator.open_body(height);
            body.chunks(999).all(|chunk| reader.compare_bytes(chunk))
        };
        assert!(is_body(7, &body));
        assert!(!is_body(8, &body));
        body[20_000] ^= 1;
        assert!(!is_body(7, &body));
    }

    #[test]
    fn patterns_repeat_or_are_zero() {
        let repeated = BodyGenerator::new(1, PayloadPattern::Repeated);
        assert_eq!(repeated.generate_body(1, 9000), repeated.generate_body(2, 9000));
        assert_ne!(repeated.generate_body(1, 9000), [0; 9000]);
        assert_eq!(BodyGenerator::new(1, PayloadPattern::Zeros).generate_body(1, 9000), [0; 9000]);
    }
}
