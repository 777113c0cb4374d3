//! Independent random streams derived from a scenario's seed.

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;

/// The generator behind every seeded choice. Its output does not change between library versions.
pub type SeededRng = Xoshiro256PlusPlus;

/// Returns the stream for `purpose` and `index`, so that one sampled value never shifts another.
pub fn derive_rng(seed: u64, purpose: &str, index: u64) -> SeededRng {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&seed.to_le_bytes()).update(&index.to_le_bytes()).update(purpose.as_bytes());
    SeededRng::from_seed(hasher.finalize().into())
}
