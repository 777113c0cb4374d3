//! The XORs of one droplet, run in small steps inside its hash. See `journal/decoder.md`.

use crate::xor::{BLOCK_BYTES, xor_block, xor_into};
use cistern_ledger::{LazyBytes, prefetch_bytes};
use fearless_simd::{Level, dispatch};
use std::ops::Range;

/// Three steps of the hash, which outlast a memory access.
const PREFETCH_DISTANCE_BYTES: usize = 3 << 10;

/// A payload whose `sources` are XORed out, and which is then XORed into `accumulators`, as far as it is read.
pub(super) struct Reduction<'a, 'b> {
    payload: &'a mut [u8],
    /// If present, it holds the droplet, and `payload` is only written.
    original: Option<&'a [u8]>,
    sources: &'a [&'a [u8]],
    accumulators: &'a mut [&'b mut [u8]],
    reduced_bytes: usize,
}

impl<'a, 'b> Reduction<'a, 'b> {
    /// `original`, `sources` and `accumulators` must have the length of `payload`.
    pub(super) fn new(
        payload: &'a mut [u8],
        original: Option<&'a [u8]>,
        sources: &'a [&'a [u8]],
        accumulators: &'a mut [&'b mut [u8]],
    ) -> Self {
        Self { payload, original, sources, accumulators, reduced_bytes: 0 }
    }

    /// Restores the accumulators. The payload stays reduced as far as it was read.
    pub(super) fn revert_accumulators(self) {
        for accumulator in self.accumulators {
            xor_into(&mut accumulator[..self.reduced_bytes], &[self.payload]);
        }
    }

    #[inline(always)]
    fn reduce_blocks(&mut self, blocks: Range<usize>) {
        for index in blocks {
            prefetch_ahead(self.payload, index);
            let block = &mut self.payload.as_chunks_mut::<BLOCK_BYTES>().0[index];
            let mut sum = match self.original {
                Some(original) => {
                    prefetch_ahead(original, index);
                    original.as_chunks().0[index]
                }
                None => *block,
            };
            for source in self.sources {
                prefetch_ahead(source, index);
                xor_block(&mut sum, &source.as_chunks().0[index]);
            }
            if self.original.is_some() || !self.sources.is_empty() {
                *block = sum;
            }
            for accumulator in self.accumulators.iter_mut() {
                prefetch_ahead(accumulator, index);
                xor_block(&mut accumulator.as_chunks_mut().0[index], &sum);
            }
        }
    }

    /// Reduces the bytes from `start`, which do not fill a block.
    fn reduce_remainder(&mut self, start: usize) {
        let remainder = &mut self.payload[start..];
        if let Some(original) = self.original {
            remainder.copy_from_slice(&original[start..]);
        }
        self.sources.iter().for_each(|source| xor_into(remainder, &[&source[start..]]));
        self.accumulators
            .iter_mut()
            .for_each(|accumulator| xor_into(&mut accumulator[start..], &[remainder]));
    }
}

#[inline(always)]
fn prefetch_ahead(bytes: &[u8], block_index: usize) {
    prefetch_bytes::<BLOCK_BYTES>(bytes, block_index * BLOCK_BYTES + PREFETCH_DISTANCE_BYTES);
}

impl LazyBytes for Reduction<'_, '_> {
    fn get_prefix(&mut self, byte_count: usize) -> &[u8] {
        let length = self.payload.len();
        let end = byte_count.min(length).next_multiple_of(BLOCK_BYTES).min(length);
        if end > self.reduced_bytes {
            let blocks = self.reduced_bytes / BLOCK_BYTES..end / BLOCK_BYTES;
            dispatch!(Level::new(), _ => self.reduce_blocks(blocks));
            if !end.is_multiple_of(BLOCK_BYTES) {
                self.reduce_remainder(end - end % BLOCK_BYTES);
            }
            self.reduced_bytes = end;
        }
        &self.payload[..self.reduced_bytes]
    }
}
