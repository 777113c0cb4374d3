//! Arithmetic modulo 2^255 − 19 on eight elements at once, with AVX-512 IFMA. It is not constant-time.

use std::arch::x86_64::*;
use std::array;

pub(super) const LANE_COUNT: usize = 8;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// An element in radix 2^51, lowest limb first. Each limb is below 2^51 + 2^18, so it fits a 52-bit multiplier.
pub(super) type Limbs = [u64; 5];

/// Ignores the highest bit of `bytes`.
pub(super) fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    array::from_fn(|index| {
        let bit_offset = index * LIMB_BITS as usize;
        let byte_offset = (bit_offset / 8).min(24);
        let word = u64::from_le_bytes(*bytes[byte_offset..].first_chunk().expect("8 bytes remain"));
        word >> (bit_offset - 8 * byte_offset) & LIMB_MASK
    })
}

/// Returns the encoding of the least residue.
pub(super) fn encode_limbs(limbs: Limbs) -> [u8; 32] {
    // The element is below twice the modulus, and reaches it if adding 19 carries into bit 255.
    let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> LIMB_BITS);
    let [a, b, c, d, e] = limbs.map(|limb| {
        let sum = limb + carry;
        carry = sum >> LIMB_BITS;
        sum & LIMB_MASK
    });
    let words = [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12];
    *words.map(u64::to_le_bytes).as_flattened().as_array().expect("4 words have 32 bytes")
}

/// Vector `i` holds limb `i` of each lane.
#[derive(Clone, Copy)]
pub(super) struct Elements([__m512i; 5]);

/// Like `array::from_fn` for 5 limbs. That function lacks the target features, so it cannot inline a closure.
macro_rules! map_limbs {
    (|$index:ident| $limb:expr) => {{
        let mut limbs = [_mm512_setzero_si512(); 5];
        for ($index, limb) in limbs.iter_mut().enumerate() {
            *limb = $limb;
        }
        Elements(limbs)
    }};
}

impl Elements {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn from_lanes(lanes: [&Limbs; LANE_COUNT]) -> Self {
        map_limbs!(|index| {
            let [a, b, c, d, e, f, g, h] = lanes.map(|limbs| limbs[index] as i64);
            _mm512_setr_epi64(a, b, c, d, e, f, g, h)
        })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn broadcast(limbs: Limbs) -> Self {
        Self::from_lanes([&limbs; LANE_COUNT])
    }

    #[target_feature(enable = "avx512ifma")]
    pub(super) fn to_lanes(self) -> [Limbs; LANE_COUNT] {
        array::from_fn(|lane| {
            self.0.map(|limbs| {
                _mm_cvtsi128_si64(_mm512_castsi512_si128(_mm512_maskz_compress_epi64(1 << lane, limbs)))
                    as u64
            })
        })
    }

    /// Returns `other` in the lanes whose bit in `mask` is set, and `self` in the others.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn blend(self, mask: u8, other: Self) -> Self {
        map_limbs!(|index| _mm512_mask_blend_epi64(mask, self.0[index], other.0[index]))
    }

    /// Restores the bound of [`Limbs`] for any 64-bit limbs.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn propagate_carries(self) -> Self {
        map_limbs!(|index| {
            let low = _mm512_and_si512(self.0[index], _mm512_set1_epi64(LIMB_MASK as i64));
            let carry = _mm512_srli_epi64::<LIMB_BITS>(self.0[(index + 4) % 5]);
            match index {
                0 => _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19)),
                _ => _mm512_add_epi64(low, carry),
            }
        })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn add(self, other: Self) -> Self {
        map_limbs!(|index| _mm512_add_epi64(self.0[index], other.0[index])).propagate_carries()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn subtract(self, other: Self) -> Self {
        let difference = map_limbs!(|index| {
            // Twice the modulus keeps each limb positive.
            let offset = _mm512_set1_epi64(2 * (LIMB_MASK as i64 - if index == 0 { 18 } else { 0 }));
            _mm512_sub_epi64(_mm512_add_epi64(self.0[index], offset), other.0[index])
        });
        difference.propagate_carries()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn multiply(self, other: Self) -> Self {
        let [mut low, mut high] = [[_mm512_setzero_si512(); 10]; 2];
        for (left_index, left) in self.0.into_iter().enumerate() {
            for (index, right) in (left_index..).zip(other.0) {
                low[index] = _mm512_madd52lo_epu64(low[index], left, right);
                high[index + 1] = _mm512_madd52hi_epu64(high[index + 1], left, right);
            }
        }
        // A high half has the weight 2^52, twice that of the next limb. Each column is below 2^56.
        let get_column = |index: usize| _mm512_add_epi64(low[index], _mm512_slli_epi64::<1>(high[index]));
        let product = map_limbs!(|index| {
            // 2^255 is 19, which is 1 + 2 + 16.
            let upper = get_column(index + 5);
            let multiple = _mm512_add_epi64(_mm512_slli_epi64::<1>(upper), _mm512_slli_epi64::<4>(upper));
            _mm512_add_epi64(_mm512_add_epi64(get_column(index), upper), multiple)
        });
        product.propagate_carries()
    }

    /// Returns `self^(2^count)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn square_repeatedly(mut self, count: usize) -> Self {
        for _ in 0..count {
            self = self.multiply(self);
        }
        self
    }

    /// Returns `self^(2^252 − 3)`, from which both square roots and inverses follow.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn raise_to_root_exponent(self) -> Self {
        // `power` is `self^(2^one_count − 1)`, and the bits of 250 after the first extend `one_count`.
        let (mut power, mut one_count) = (self, 1);
        for bit_index in (0..7).rev() {
            (power, one_count) = (power.square_repeatedly(one_count).multiply(power), 2 * one_count);
            if 250 >> bit_index & 1 == 1 {
                (power, one_count) = (power.square_repeatedly(1).multiply(self), one_count + 1);
            }
        }
        power.square_repeatedly(2).multiply(self)
    }

    /// Returns `self^(2^255 − 21)`.
    #[target_feature(enable = "avx512ifma")]
    pub(super) fn invert(self) -> Self {
        self.raise_to_root_exponent().square_repeatedly(3).multiply(self.square_repeatedly(1).multiply(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_is_that_of_the_least_residue() {
        let add_modulus = |offset: u64| [LIMB_MASK - 19 + offset, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];
        assert_eq!(decode_limbs(&encode_limbs(add_modulus(0))), add_modulus(0));
        for value in [0, 1, 18, 19, 1000] {
            assert_eq!(decode_limbs(&encode_limbs(add_modulus(value + 1))), [value, 0, 0, 0, 0]);
        }
        assert_eq!(decode_limbs(&encode_limbs([1 << 51, 0, 0, 0, 1 << 51])), [19, 1, 0, 0, 0]);
    }
}
