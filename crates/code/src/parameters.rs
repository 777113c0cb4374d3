//! Checks the `[coding]` table of a genesis against the storage cap and the durability promise.

use crate::packing::BodyOffsets;
use crate::{MAX_MANIFEST_BYTES, SLICE_DROPLET_COUNT, SLICE_HASH_BYTES, get_max_symbol_bytes};
use cistern_ledger::{CodingParameters, Genesis};

/// A node stores at most this share of sealed history, in thousandths.
pub const STORAGE_CAP_PER_MILLE: u64 = 15;
/// A symbol is held in memory and sent in one frame.
const MAX_SYMBOL_BYTES: u64 = 256 << 20;
const DISK_BLOCK_BYTES: u64 = 4096;
/// The certificate budget of an interval whose headers exhaust the cap. Earlier releases gave no interval less.
pub const DEFAULT_CERTIFICATE_BUDGET: u64 = DISK_BLOCK_BYTES;
/// The budget of an interval where joiners can copy shards: about seven signatures a block, and 2% of a slice of 2 MB blocks.
pub const COPYABLE_CERTIFICATE_BUDGET: u64 = 128 << 10;
/// About the size of the smallest certificate shard. Coding fewer bytes would take more space.
const MIN_SHARD_BYTES: u64 = 384;
/// The storage cap is promised from this mean block size on. Below it, the headers are too large a share.
pub const MIN_MEAN_BLOCK_BYTES: u64 = 16_000;
/// [`fit_coding`] considers no more symbols. A network with these needs about 820 nodes before it prunes.
pub const MAX_FITTED_SYMBOL_COUNT: u16 = 4096;
/// The most bytes of a stored header for which [`MIN_MEAN_BLOCK_BYTES`] holds.
const MAX_SMALL_HEADER_BYTES: u64 = 48;
/// The index, the checksums and the droplet hashes of a small slice file.
const SLICE_INDEX_BYTES: u64 = 600;
/// An epoch of more blocks is not packed on trial. The bound on its symbol size is tight enough.
const MAX_PACKED_BLOCK_COUNT: u64 = 1 << 15;

/// The coding parameters of a genesis cannot keep Cistern's guarantees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum CodingError {
    #[error(
        "coding.symbol_count is {symbol_count}, so a slice of {SLICE_DROPLET_COUNT} droplets exceeds 1.5% of an \
         epoch; expected at least {minimum}"
    )]
    TooFewSymbols { symbol_count: u16, minimum: u64 },
    #[error(
        "coding.epoch_bytes is {epoch_bytes}, so with proofs and padding a slice can exceed 1.5% of an epoch; \
         expected at least {minimum} for this ledger, max_block_bytes and coding.symbol_count"
    )]
    EpochTooSmall { epoch_bytes: u64, minimum: u64 },
    #[error(
        "coding.epoch_bytes, coding.symbol_count and max_block_bytes give symbols of up to {symbol_bytes} bytes; \
         expected at most {MAX_SYMBOL_BYTES}"
    )]
    SymbolTooLarge { symbol_bytes: u64 },
    #[error(
        "coding.{key} is {value}; expected at least {minimum} to rebuild {symbol_count} symbols from 60% of the slices"
    )]
    TooFewSlices { key: &'static str, value: u32, minimum: u32, symbol_count: u16 },
    #[error(
        "coding.slice_count is {slice_count}, so nodes share slices and 60% of them can hold too few to rebuild a \
         pruned epoch; expected at least coding.symbol_count ({symbol_count}), or a coding.min_saved_slices above \
         {slice_count}, with which nodes never prune"
    )]
    TooManyDuplicates { slice_count: u32, symbol_count: u16 },
}

/// Refuses parameters with which a slice can exceed the storage cap, or too few slices exist for a rebuild.
pub fn validate_coding(genesis: &Genesis) -> Result<(), CodingError> {
    let CodingParameters { epoch_bytes, symbol_count, slice_count, min_saved_slices } = genesis.coding;
    // The cap holds if `epoch_bytes / symbol_count + overhead <= epoch_bytes / break_even_count`.
    let break_even_count = u64::from(SLICE_DROPLET_COUNT) * 1000 / STORAGE_CAP_PER_MILLE;
    let k = u64::from(symbol_count);
    if k <= break_even_count {
        return Err(CodingError::TooFewSymbols { symbol_count, minimum: break_even_count + 1 });
    }
    let largest_epoch_bytes = epoch_bytes.saturating_add(genesis.ledger.get_max_block_bytes());
    let symbol_bytes = get_max_symbol_bytes(genesis, largest_epoch_bytes);
    if symbol_bytes > MAX_SYMBOL_BYTES {
        return Err(CodingError::SymbolTooLarge { symbol_bytes });
    }
    let overhead_bytes = symbol_bytes - largest_epoch_bytes / k;
    let minimum = (overhead_bytes * k * break_even_count).div_ceil(k - break_even_count);
    if epoch_bytes < minimum {
        return Err(CodingError::EpochTooSmall { epoch_bytes, minimum });
    }

    let default = CodingParameters::default();
    let minimum = (default.min_saved_slices * u32::from(symbol_count)).div_ceil(default.symbol_count.into());
    let refuse = |key, value| Err(CodingError::TooFewSlices { key, value, minimum, symbol_count });
    if slice_count < minimum {
        return refuse("slice_count", slice_count);
    }
    // Lowering `min_saved_slices` is local policy. Raising `symbol_count` without it would prune too early
    // on every node.
    if symbol_count > default.symbol_count && min_saved_slices < minimum {
        return refuse("min_saved_slices", min_saved_slices);
    }
    // A threshold of `minimum` or more asks for the 60% promise, which fails where random ids collide often
    // (`docs/durability.md`).
    if slice_count < symbol_count.into() && (minimum..=slice_count).contains(&min_saved_slices) {
        return Err(CodingError::TooManyDuplicates { slice_count, symbol_count });
    }
    Ok(())
}

/// Slices and headers together exceed the storage cap.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "with a coding.epoch_bytes of {epoch_bytes} and blocks of {block_bytes} bytes, a node stores {percent:.2}% of \
     history, more than the cap of 1.5%; {}",
    min_epoch_mib.map_or("expected a larger coding.symbol_count".into(), |mib| format!("expected epochs of at least {mib}MiB"))
)]
pub struct StorageCapError {
    epoch_bytes: u64,
    block_bytes: u64,
    /// The share of history that a node stores.
    pub percent: f64,
    /// The next larger epoch size that keeps the cap, if there is one.
    pub min_epoch_mib: Option<u64>,
}

/// Returns the block size for which any network should keep the storage cap. With large headers no small size is promised,
/// and the store reports a chain whose blocks are too small.
pub fn get_promised_block_bytes(genesis: &Genesis) -> u64 {
    match genesis.ledger.estimate_stored_header_bytes() {
        ..=MAX_SMALL_HEADER_BYTES => MIN_MEAN_BLOCK_BYTES,
        _ => genesis.ledger.get_max_block_bytes(),
    }
}

/// Checks the storage cap, with headers, for a chain whose blocks have `block_bytes`. [`validate_coding`] counts only
/// the slice, and must go on accepting the networks that exist. `genesis` must have passed it.
pub fn check_storage_cap(genesis: &Genesis, block_bytes: u64) -> Result<(), StorageCapError> {
    let (epoch_bytes, max_percent) = (genesis.coding.epoch_bytes, STORAGE_CAP_PER_MILLE as f64 / 10.0);
    if !(MIN_MEAN_BLOCK_BYTES..=genesis.ledger.get_max_block_bytes()).contains(&block_bytes) {
        return Ok(());
    }
    let percent = compute_stored_percent(genesis, epoch_bytes, block_bytes);
    if percent <= max_percent {
        return Ok(());
    }
    let min_epoch_mib = std::iter::successors(Some((epoch_bytes >> 20) + 1), |mib| Some(mib + 1 + mib / 64))
        .take_while(|mib| mib << 20 < MAX_SYMBOL_BYTES * u64::from(genesis.coding.symbol_count))
        .find(|mib| compute_stored_percent(genesis, mib << 20, block_bytes) <= max_percent);
    Err(StorageCapError { epoch_bytes, block_bytes, percent, min_epoch_mib })
}

/// Returns the coding of `genesis` with the fewest symbols that keep the storage cap, with headers and manifests, for a mean
/// block of `block_bytes`. A network needs nodes in proportion to its symbols.
pub fn fit_coding(genesis: &Genesis, block_bytes: u64) -> Option<CodingParameters> {
    let epoch_bytes = genesis.coding.epoch_bytes;
    let header_bytes = epoch_bytes / block_bytes.max(1) * genesis.ledger.estimate_stored_header_bytes();
    let symbol_counts = (CodingParameters::default().symbol_count..=MAX_FITTED_SYMBOL_COUNT).step_by(256);
    symbol_counts
        .map(|count| CodingParameters { epoch_bytes, ..CodingParameters::with_symbol_count(count) })
        .find(|&coding| {
            let genesis = Genesis { coding, ..genesis.clone() };
            check_manifest_size(&genesis)
                .is_ok_and(|byte_count| byte_count + header_bytes <= count_spare_bytes(&genesis))
        })
}

fn compute_stored_percent(genesis: &Genesis, epoch_bytes: u64, block_bytes: u64) -> f64 {
    let block_count = epoch_bytes.div_ceil(block_bytes);
    let body_bytes = block_count * block_bytes;
    let packing = (block_count <= MAX_PACKED_BLOCK_COUNT).then(|| {
        BodyOffsets::new(std::iter::repeat_n(block_bytes, block_count as usize)).find_packing(genesis)
    });
    let symbol_bytes =
        packing.flatten().map_or_else(|| get_max_symbol_bytes(genesis, body_bytes), |(size, _)| size);
    let slice_bytes = u64::from(SLICE_DROPLET_COUNT) * symbol_bytes + SLICE_INDEX_BYTES;
    (slice_bytes + block_count * genesis.ledger.estimate_stored_header_bytes()) as f64 * 100.0
        / body_bytes as f64
}

/// A network's manifests do not fit beside its slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a manifest takes up to {byte_count} bytes, and the 1.5% storage cap and the message limit leave {limit}; \
     manifests need a larger coding.epoch_bytes or a smaller coding.slice_count"
)]
pub struct ManifestSizeError {
    /// The most disk space that a manifest takes.
    pub byte_count: u64,
    /// The space that is left for it in the smallest epoch.
    pub limit: u64,
}

/// Returns the most disk space that one manifest takes, or an error if a node cannot keep one for each epoch.
pub fn check_manifest_size(genesis: &Genesis) -> Result<u64, ManifestSizeError> {
    // A record prefix can hold a certificate of all validators, and so bounds a manifest's signatures.
    let byte_count = u64::from(genesis.coding.slice_count) * SLICE_HASH_BYTES as u64
        + genesis.ledger.get_max_prefix_bytes()
        + DISK_BLOCK_BYTES;
    let limit = count_spare_bytes(genesis).min(MAX_MANIFEST_BYTES);
    if byte_count <= limit { Ok(byte_count) } else { Err(ManifestSizeError { byte_count, limit }) }
}

/// Returns the bytes that the storage cap leaves for the optional certificates of one interval, whose blocks have
/// `body_bytes` and whose stored headers take `header_bytes`. Where the headers leave nothing, no budget keeps the
/// cap, and coding less than a disk block would free no space.
pub fn get_certificate_budget(genesis: &Genesis, body_bytes: u64, header_bytes: u64) -> u64 {
    let spare_bytes = count_spare_bytes(genesis) - check_manifest_size(genesis).unwrap_or(0);
    let share_bytes =
        u128::from(spare_bytes) * u128::from(body_bytes) / u128::from(genesis.coding.epoch_bytes);
    (share_bytes as u64)
        .checked_sub(header_bytes)
        .map_or(DEFAULT_CERTIFICATE_BUDGET, |budget_bytes| budget_bytes.max(MIN_SHARD_BYTES))
        .min(get_max_certificate_budget(genesis))
}

/// With manifest keys, large certificates are coded even if they fit under the cap: a joiner copies one shard under a signed
/// root, but must download and verify all raw certificates.
pub fn get_max_certificate_budget(genesis: &Genesis) -> u64 {
    let is_copyable = genesis.get_declarations().manifests.is_some()
        && crate::certificates::ShardIndices::from_slice(&genesis.coding, 0).is_some();
    if is_copyable { COPYABLE_CERTIFICATE_BUDGET } else { u64::MAX }
}

/// Returns what the storage cap of the smallest epoch leaves beside its slice.
fn count_spare_bytes(genesis: &Genesis) -> u64 {
    let epoch_bytes = genesis.coding.epoch_bytes;
    let slice_bytes =
        u64::from(SLICE_DROPLET_COUNT) * get_max_symbol_bytes(genesis, epoch_bytes) + DISK_BLOCK_BYTES;
    (epoch_bytes / 1000 * STORAGE_CAP_PER_MILLE).saturating_sub(slice_bytes)
}
