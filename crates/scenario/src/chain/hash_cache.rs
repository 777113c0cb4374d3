//! Keeps the body hashes of history in a file, so that a machine need not hash all of history to sign its headers.
//!
//! The file is a key that identifies the bodies, then one hash for each block. A wrong hash cannot go unnoticed:
//! the encoder verifies every body against its header.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use blake3::{Hash, OUT_LEN};

use crate::spec::PayloadPattern;

/// Returns a digest of everything that the bodies depend on.
pub fn compute_cache_key(seed: u64, pattern: PayloadPattern, body_lengths: &[u64]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&seed.to_le_bytes()).update(&[pattern as u8]);
    for length in body_lengths {
        hasher.update(&length.to_le_bytes());
    }
    hasher.finalize()
}

/// Returns the `block_count` hashes in the file at `path`, which is first written if it does not exist.
pub fn load_hashes(
    path: &Path,
    key: Hash,
    block_count: usize,
    compute_hashes: impl FnOnce() -> Vec<Hash>,
) -> Result<Vec<Hash>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let hashes = compute_hashes();
            let bytes: Vec<u8> = [key].iter().chain(&hashes).flat_map(Hash::as_bytes).copied().collect();
            fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
            return Ok(hashes);
        }
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    ensure!(
        bytes.len() == (1 + block_count) * OUT_LEN && bytes.starts_with(key.as_bytes()),
        "{} does not hold the body hashes of this seed and [ledger]",
        path.display()
    );
    Ok(bytes.as_chunks().0[1..].iter().copied().map(Hash::from_bytes).collect())
}
