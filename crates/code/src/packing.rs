//! Cuts the concatenated bodies of an epoch into symbols. Specified in `docs/coding.md`.

use cistern_ledger::{Genesis, Ledger};
use std::ops::Range;

/// Returns an upper bound on the symbol size of an epoch with `body_bytes`, without its headers.
///
/// Greedy packing leaves less than one indivisible unit of a symbol unused. The symbol's proofs cover at
/// most its two ends, and in a hash tree neither needs more than the deepest leaf does.
pub fn get_max_symbol_bytes(genesis: &Genesis, body_bytes: u64) -> u64 {
    let max_block_bytes = genesis.ledger.get_max_block_bytes();
    let unit_bytes = genesis.ledger.get_split_alignment().unwrap_or(u64::MAX).min(max_block_bytes);
    let leaf_proof_bytes = genesis.ledger.get_proof_length(max_block_bytes, 0..unit_bytes);
    body_bytes.div_ceil(genesis.coding.symbol_count.into()).saturating_add(unit_bytes + 2 * leaf_proof_bytes)
}

/// The positions of an epoch's blocks in the concatenation of their bodies.
pub(crate) struct BodyOffsets {
    /// Block `i` of the epoch occupies `offsets[i]..offsets[i + 1]`.
    offsets: Vec<u64>,
}

impl BodyOffsets {
    pub(crate) fn new(body_lengths: impl Iterator<Item = u64>) -> Self {
        let mut offsets = Self::with_capacity(body_lengths.size_hint().0);
        body_lengths.for_each(|body_length| offsets.push_block(body_length));
        offsets
    }

    pub(crate) fn with_capacity(block_count: usize) -> Self {
        let mut offsets = Vec::with_capacity(block_count + 1);
        offsets.push(0);
        Self { offsets }
    }

    pub(crate) fn push_block(&mut self, body_length: u64) {
        self.offsets.push(self.get_total_bytes() + body_length);
    }

    pub(crate) fn get_total_bytes(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    pub(crate) fn get_extent(&self, block: usize) -> Range<u64> {
        self.offsets[block]..self.offsets[block + 1]
    }

    /// Returns the block that holds the byte at `offset`, or the block count at the end of the epoch.
    pub(crate) fn find_block(&self, offset: u64) -> usize {
        self.offsets.partition_point(|&start| start <= offset) - 1
    }

    /// Returns the blocks that have at least one byte in `extent`.
    pub(crate) fn list_blocks(&self, extent: Range<u64>) -> impl Iterator<Item = usize> {
        let end_block = self.offsets.partition_point(|&start| start < extent.end);
        (self.find_block(extent.start)..end_block)
            .filter(move |&block| !self.clip_block(block, &extent).is_empty())
    }

    /// Returns the part of `block` that lies in `extent`, relative to the start of its body.
    pub(crate) fn clip_block(&self, block: usize, extent: &Range<u64>) -> Range<u64> {
        let Range { start, end } = self.get_extent(block);
        extent.start.max(start) - start..extent.end.min(end) - start
    }

    pub(crate) fn get_proof_length(&self, ledger: &dyn Ledger, block: usize, extent: &Range<u64>) -> u64 {
        let Range { start, end } = self.get_extent(block);
        ledger.get_proof_length(end - start, self.clip_block(block, extent))
    }

    /// Returns the smallest symbol size at which greedy packing fits, and its `symbol_count + 1` symbol
    /// boundaries; `None` if the ledger's proofs exceed the bound of [`get_max_symbol_bytes`].
    pub(crate) fn find_packing(&self, genesis: &Genesis) -> Option<(u64, Vec<u64>)> {
        let mut low = self.get_total_bytes().div_ceil(genesis.coding.symbol_count.into());
        let mut high = get_max_symbol_bytes(genesis, self.get_total_bytes());
        while low < high {
            let middle = low.midpoint(high);
            match self.pack_symbols(genesis, middle) {
                Some(_) => high = middle,
                None => low = middle + 1,
            }
        }
        Some((high, self.pack_symbols(genesis, high)?))
    }

    fn pack_symbols(&self, genesis: &Genesis, symbol_bytes: u64) -> Option<Vec<u64>> {
        let mut boundaries = vec![0; usize::from(genesis.coding.symbol_count) + 1];
        for index in 1..boundaries.len() {
            boundaries[index] = self.find_symbol_end(&*genesis.ledger, boundaries[index - 1], symbol_bytes);
        }
        (boundaries.last() == Some(&self.get_total_bytes())).then_some(boundaries)
    }

    /// Returns the last split point up to which the data from `start`, with its proofs, fits `symbol_bytes`.
    fn find_symbol_end(&self, ledger: &dyn Ledger, start: u64, symbol_bytes: u64) -> u64 {
        let alignment = ledger.get_split_alignment().unwrap_or(u64::MAX);
        let first_block = self.find_block(start);
        let mut limit = (start + symbol_bytes).min(self.get_total_bytes());
        loop {
            let block = self.find_block(limit);
            let end = limit - (limit - self.offsets[block]) % alignment;
            if end <= start {
                return start;
            }
            let mut proof_bytes = self.get_proof_length(ledger, first_block, &(start..end));
            if block > first_block && end > self.offsets[block] {
                proof_bytes += self.get_proof_length(ledger, block, &(start..end));
            }
            if end - start + proof_bytes <= symbol_bytes {
                return end;
            }
            limit = end - 1;
        }
    }
}
