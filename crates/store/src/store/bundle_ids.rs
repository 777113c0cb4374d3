//! Ties the shards of certificates to their blocks. A shard cannot be verified alone, it can outlive damaged headers, and
//! the headers that replace those may be on another branch of a fork.
//!
//! ```text
//! blobs/bundle-ids-<page>   | (height, block id)* | for the last block of each bundle in 256 intervals
//! ```
//!
//! Crash behavior: an id is durable before its shard stands in for raw certificates. A stale shard is removed durably
//! before the header at its last height is appended. A shard without a recorded id is kept.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::certificates::{HeightMask, get_interval, get_interval_heights};
use cistern_ledger::{BlockId, Header};

use super::{Store, read_blob_value};
use crate::error::{Result, catch_damage, ignore_media_error};
use crate::format;

const PAGE_INTERVAL_COUNT: u64 = 256;

impl Store {
    /// Makes the header and the id of the block at `height` durable.
    pub(super) fn sync_bundle_id(&self, height: u64) -> Result<()> {
        self.headers.sync_through(height)?;
        let (name, id) = (get_blob_name(height), self.headers.read_cached_id(height)?);
        let _guard = self.bundle_id_lock.lock();
        let mut ids: BTreeMap<u64, BlockId> = read_blob_value(&self.directory, &name)?;
        if ids.insert(height, id) == Some(id) {
            return Ok(());
        }
        // A bad sector in `blobs/` must not keep the node from storing shards.
        ignore_media_error(self.write_blob(&name, &format::encode_value(&ids))).map(drop)
    }

    /// Returns the page of ids that covers `height`.
    pub(super) fn read_bundle_ids(&self, height: u64) -> Result<BTreeMap<u64, BlockId>> {
        read_blob_value(&self.directory, &get_blob_name(height))
    }

    /// Removes each shard that ends within `heights`, lacks its raw certificates, and has no recorded id.
    pub(super) fn remove_shards_without_id(&self, heights: Range<u64>) -> Result<()> {
        let files = &self.headers.certificates;
        for interval in get_interval(heights.start)..=get_interval(heights.end - 1) {
            let Ok(record) = catch_damage(files.read_record(interval))? else { continue };
            let ids = self.read_bundle_ids(get_interval_heights(interval).start)?;
            let last_heights = (record.shards.iter())
                .filter_map(|shard| find_last_height(interval, shard.heights))
                .filter(|height| heights.contains(height) && !ids.contains_key(height))
                .filter(|height| !record.certificates.contains_key(height));
            let last_heights = HeightMask::from_iter(last_heights);
            if !last_heights.is_empty() {
                files.remove_heights(interval, last_heights)?;
            }
        }
        Ok(())
    }

    /// Removes each shard whose last block one of the new ones among `headers` replaces.
    pub(super) fn remove_stale_shards(&self, headers: &[Header]) -> Result<()> {
        let (files, next_height) = (&self.headers.certificates, self.get_next_height());
        let headers = &headers[headers.partition_point(|header| header.height < next_height)..];
        for run in headers.chunk_by(|left, right| get_interval(left.height) == get_interval(right.height)) {
            let interval = get_interval(run[0].height);
            let pruned_heights = files.get_summary(interval).get_pruned_heights();
            if pruned_heights.is_empty() {
                continue;
            }
            let ids = self.read_bundle_ids(run[0].height)?;
            for &Header { height, id, .. } in
                run.iter().filter(|header| pruned_heights.contains(header.height))
            {
                // The id of a removed shard remains, so it counts only for a shard that ends at its height.
                if ids.get(&height).is_some_and(|&recorded_id| recorded_id != id)
                    && let Ok(record) = catch_damage(files.read_record(interval))?
                    && record
                        .shards
                        .iter()
                        .any(|shard| find_last_height(interval, shard.heights) == Some(height))
                {
                    files.remove_later_heights(height)?;
                }
            }
        }
        Ok(())
    }
}

pub(super) fn find_last_height(interval: u64, heights: HeightMask) -> Option<u64> {
    get_interval_heights(interval).rfind(|&height| heights.contains(height))
}

fn get_blob_name(height: u64) -> String {
    format!("bundle-ids-{}", get_interval(height) / PAGE_INTERVAL_COUNT)
}
