//! Checks the size of a data directory.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cistern_scenario::chain::TrueChain;
use cistern_scenario::checks::{Finding, ViolationKind};
use rangemap::RangeSet;
use walkdir::WalkDir;

const MAX_SEALED_FRACTION: f64 = 0.015;
/// For the identity and the address book.
const FIXED_ALLOWANCE_BYTES: u64 = 1 << 20;
/// Below this mean block size, headers are a stated exception to the cap.
const MIN_MEAN_BLOCK_BYTES: u64 = 16_000;

/// Returns each file under `directory` with its size, without holes and without the rest of its last disk
/// block. A file that a running node removes meanwhile is left out.
pub fn list_files(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter().filter_map(Result::ok);
    entries
        .filter_map(|entry| {
            let metadata = entry.metadata().ok().filter(|metadata| metadata.is_file())?;
            Some((entry.into_path(), metadata.len().min(metadata.blocks() * 512)))
        })
        .collect()
}

/// Returns the total size of [`list_files`].
pub fn measure_directory(directory: &Path) -> u64 {
    list_files(directory).iter().map(|(_, byte_count)| byte_count).sum()
}

/// Returns the first height of the newest sealed epochs that fit raw under the cap beside `coded_bytes`.
pub(super) fn find_window_height(chain: &TrueChain, coded_bytes: u64) -> u64 {
    let end_height = chain.get_sealed_block_count();
    let spare_bytes = ((chain.get_body_bytes(0..end_height) as f64 * MAX_SEALED_FRACTION) as u64)
        .saturating_sub(coded_bytes);
    let first_heights = chain.get_epochs().into_iter().rev().map(|epoch| epoch.summary.first_height);
    first_heights
        .take_while(|&height| chain.get_body_bytes(height..end_height) <= spare_bytes)
        .last()
        .unwrap_or(end_height)
}

/// Checks a directory of `used_bytes`, whose node may hold the blocks from `saved_block_count` on, and
/// `old_tail`, raw.
pub fn check_disk_use(
    chain: &TrueChain,
    used_bytes: u64,
    saved_block_count: u64,
    old_tail: &RangeSet<u64>,
) -> Result<(), Finding> {
    let sealed_bytes = chain.get_body_bytes(0..chain.get_sealed_block_count());
    let mut tail_bytes = chain.get_record_bytes(saved_block_count..chain.get_block_count());
    tail_bytes += old_tail.iter().map(|heights| chain.get_record_bytes(heights.clone())).sum::<u64>();
    let saved_bytes = chain.get_body_bytes(0..saved_block_count);
    if saved_bytes < saved_block_count * MIN_MEAN_BLOCK_BYTES {
        tail_bytes += chain.get_record_bytes(0..saved_block_count) - saved_bytes;
    }
    let cap_bytes = (sealed_bytes as f64 * MAX_SEALED_FRACTION) as u64 + tail_bytes + FIXED_ALLOWANCE_BYTES;
    if used_bytes > cap_bytes {
        return Err(ViolationKind::DiskUse.describe(format!(
            "the data directory has {used_bytes} bytes; the cap is {cap_bytes} for {sealed_bytes} sealed bytes \
             and {tail_bytes} unsaved bytes"
        )));
    }
    Ok(())
}
