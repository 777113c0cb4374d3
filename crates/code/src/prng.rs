//! The pseudo-random generator of the droplet graph. Its output is part of the storage format.

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// The SplitMix64 finalizer, a bijection that is not linear over GF(2).
pub(crate) fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// SplitMix64 (Steele, Lea and Flood, 2014).
#[derive(Default)]
pub(crate) struct SplitMix64(pub(crate) u64);

impl SplitMix64 {
    pub(crate) fn draw_word(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_GAMMA);
        mix_bits(self.0)
    }

    /// Returns a value in `0..bound`, with a bias of at most `bound / 2^64`.
    pub(crate) fn draw_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.draw_word()) * u128::from(bound)) >> u64::BITS) as u64
    }

    /// Returns a value between 0 and 1. The droplet graph does not use it.
    pub(crate) fn draw_fraction(&mut self) -> f64 {
        self.draw_word() as f64 / u64::MAX as f64
    }
}
