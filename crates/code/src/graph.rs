//! Maps a droplet identifier to the symbols that it is the XOR of. Specified in `docs/coding.md`.

use crate::prng::{SplitMix64, mix_bits};
use crate::soliton::SolitonTable;
use crate::{DegreeClass, DropletId, SymbolIndex};
use cistern_ledger::{BlockId, ChainId};
use smallvec::{SmallVec, smallvec};
use std::fmt;

const KEY_DOMAIN: &[u8] = b"cistern/graph/v1";
const WORD_BITS: usize = u64::BITS as usize;

/// A bit set of symbols, inline up to the default symbol count.
type SymbolMask = SmallVec<[u64; 16]>;

/// The droplet graph of one epoch. Cloning is O(1).
#[derive(Clone)]
pub struct DropletGraph {
    seed_keys: [u64; 2],
    /// Slot 0 of slice `s` is symbol `s + rotation`, so distinct slices hold distinct plain copies.
    rotation: u64,
    symbol_count: u16,
    soliton: SolitonTable,
}

impl DropletGraph {
    /// Creates the graph of the epoch that ends in `last_block_id`.
    ///
    /// # Panics
    /// If `symbol_count` is 0, which [`validate_coding`](crate::validate_coding) refuses.
    pub fn new(chain_id: ChainId, last_block_id: BlockId, symbol_count: u16) -> Self {
        assert!(symbol_count > 0, "symbol_count must be positive");
        let key =
            blake3::Hasher::new().update(KEY_DOMAIN).update(&chain_id.0).update(&last_block_id.0).finalize();
        let read_word = |index: usize| u64::from_le_bytes(key.as_bytes().as_chunks().0[index]);
        Self {
            seed_keys: [read_word(0), read_word(1)],
            rotation: read_word(2) % u64::from(symbol_count),
            symbol_count,
            soliton: SolitonTable::new(symbol_count),
        }
    }

    /// Returns the number of symbols in the epoch.
    pub fn get_symbol_count(&self) -> u16 {
        self.symbol_count
    }

    /// Returns, by degree, the probability that a soliton droplet has it.
    pub fn list_soliton_probabilities(&self) -> Vec<f64> {
        self.soliton.list_probabilities()
    }

    /// Returns the symbols of `droplet`: at least one, in ascending order.
    pub fn get_neighbors(&self, droplet: DropletId) -> Vec<SymbolIndex> {
        let anchor = droplet.get_anchor(self.symbol_count);
        let mut generator =
            SplitMix64(mix_bits(mix_bits(droplet.pack_bits() ^ self.seed_keys[0]) ^ self.seed_keys[1]));
        let mut mask = match droplet.get_class() {
            DegreeClass::One => {
                let rotated = (u64::from(droplet.slice) + self.rotation) % u64::from(self.symbol_count);
                return vec![anchor.unwrap_or(rotated as SymbolIndex)];
            }
            DegreeClass::Soliton => {
                let degree = self.soliton.draw_degree(&mut generator);
                self.draw_subset(degree - usize::from(anchor.is_some()), &mut generator)
            }
            DegreeClass::Dense => self.draw_dense_subset(&mut generator),
        };
        if let Some(anchor) = anchor {
            insert_symbol(&mut mask, anchor.into());
        }
        list_symbols(&mask)
    }

    /// Floyd's sampling: a uniform subset of `size` symbols from exactly `size` draws.
    fn draw_subset(&self, size: usize, generator: &mut SplitMix64) -> SymbolMask {
        let symbol_count = usize::from(self.symbol_count);
        let mut mask = smallvec![0; symbol_count.div_ceil(WORD_BITS)];
        for limit in symbol_count - size..symbol_count {
            if !insert_symbol(&mut mask, generator.draw_below(limit as u64 + 1) as usize) {
                insert_symbol(&mut mask, limit);
            }
        }
        mask
    }

    fn draw_dense_subset(&self, generator: &mut SplitMix64) -> SymbolMask {
        let symbol_count = usize::from(self.symbol_count);
        let word_count = symbol_count.div_ceil(WORD_BITS);
        loop {
            let mut mask: SymbolMask = (0..word_count).map(|_| generator.draw_word()).collect();
            mask[word_count - 1] &= u64::MAX >> (word_count * WORD_BITS - symbol_count);
            if mask.iter().any(|&word| word != 0) {
                return mask;
            }
        }
    }
}

impl fmt::Debug for DropletGraph {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("DropletGraph")
            .field("symbol_count", &self.symbol_count)
            .finish_non_exhaustive()
    }
}

/// Returns whether `symbol` was absent.
fn insert_symbol(mask: &mut [u64], symbol: usize) -> bool {
    let (word, bit) = (&mut mask[symbol / WORD_BITS], 1 << (symbol % WORD_BITS));
    let was_absent = *word & bit == 0;
    *word |= bit;
    was_absent
}

fn list_symbols(mask: &[u64]) -> Vec<SymbolIndex> {
    let mut symbols = Vec::with_capacity(mask.iter().map(|word| word.count_ones() as usize).sum());
    for (word_index, mut word) in mask.iter().copied().enumerate() {
        while word != 0 {
            symbols.push((word_index * WORD_BITS + word.trailing_zeros() as usize) as SymbolIndex);
            word &= word - 1;
        }
    }
    symbols
}
