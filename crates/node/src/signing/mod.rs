//! What a node needs to sign manifests: keys and memory.

mod keys;

use std::num::NonZeroUsize;
use std::sync::atomic::AtomicBool;

use cistern_code::check_manifest_size;
use cistern_ledger::Genesis;
use cistern_protocol::memory::get_largest_symbol_bytes;

pub(crate) use self::keys::KeyError;
pub use self::keys::ManifestSigner;

/// The stripes of dense droplets that one thread holds, and its tables.
pub(crate) const THREAD_BYTES: u64 = 80 << 20;
/// Threads after the first take at most one part in this many of the memory limit.
const THREAD_MEMORY_DIVISOR: u64 = 4;

fn count_threads(memory_limit_bytes: u64) -> u64 {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    (memory_limit_bytes / THREAD_MEMORY_DIVISOR / THREAD_BYTES).clamp(1, core_count as u64)
}

/// Returns the part of `memory_limit_bytes` that signing takes: the symbols of an epoch, and the threads.
pub(crate) fn compute_signing_bytes(genesis: &Genesis, memory_limit_bytes: u64) -> u64 {
    let symbol_bytes = u64::from(genesis.coding.symbol_count) * get_largest_symbol_bytes(genesis);
    symbol_bytes + count_threads(memory_limit_bytes.saturating_sub(symbol_bytes)) * THREAD_BYTES
}

/// Checks that `signers` can sign for `genesis`. A command is first run later, since its key may be offline for a time.
pub(crate) fn validate_signers(genesis: &Genesis, signers: &[ManifestSigner]) -> Result<(), String> {
    for signer in signers {
        if genesis.get_declarations().manifests.is_none() {
            return Err("signing needs a [manifests] table in the genesis file".to_owned());
        }
        check_manifest_size(genesis).map_err(|error| error.to_string())?;
        if matches!(signer, ManifestSigner::Key(_)) {
            signer.find_public_key(genesis, &AtomicBool::default()).map_err(|error| error.to_string())?;
        }
    }
    Ok(())
}
