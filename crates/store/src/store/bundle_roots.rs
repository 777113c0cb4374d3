//! The calls of [`Store`] for bundles of certificates whose root the manifest keys sign.
//!
//! ```text
//! blobs/verified-bundles   | a subset of the pruned intervals whose bundles this node has verified |
//! ```
//!
//! Crash behavior: an interval leaves that set durably before it gets a copied shard. The loss of the set only causes
//! further verifications.

use cistern_code::certificates::{
    BundleRoot, CertificateBundle, CertificateShard, ShardIndices, compute_bundle_digest, get_interval,
    get_interval_heights,
};
use cistern_code::statement::{Digest, PageId, Refutation, Topic};
use parking_lot::{Mutex, RwLock};
use rangemap::RangeSet;

use super::bundle_ids::find_last_height;
use super::{Store, read_blob_value};
use crate::certificates::IntervalRecord;
use crate::error::{Result, catch_damage};
use crate::format;

const VERIFIED_BUNDLES_BLOB: &str = "verified-bundles";

#[derive(Default)]
pub(super) struct VerifiedBundles {
    /// Never locked during I/O.
    intervals: RwLock<RangeSet<u64>>,
    write_lock: Mutex<()>,
}

impl Store {
    /// An earlier release copied no shard, so the migration marks all as verified.
    pub(super) fn load_verified_bundles(&self, is_earlier_version: bool) -> Result<()> {
        let mut intervals: RangeSet<u64> = read_blob_value(&self.directory, VERIFIED_BUNDLES_BLOB)?;
        if is_earlier_version && intervals.is_empty() {
            let is_pruned =
                |&interval: &u64| !self.get_interval_summary(interval).get_pruned_heights().is_empty();
            let pruned = (0..get_interval(self.get_next_height())).filter(is_pruned);
            intervals.extend(pruned.map(|interval| interval..interval + 1));
            if !intervals.is_empty() {
                _ = self.write_blob(VERIFIED_BUNDLES_BLOB, &format::encode_value(&intervals));
            }
        }
        *self.verified_bundles.intervals.write() = intervals;
        Ok(())
    }

    /// Returns pruned intervals whose signatures this node has verified.
    pub fn get_verified_bundles(&self) -> RangeSet<u64> {
        self.verified_bundles.intervals.read().clone()
    }

    /// Records that all certificates of `bundle` are valid, if the oldest shard of `interval` is one of it. Only that
    /// shard can be a copy.
    pub fn mark_bundle_verified(&self, interval: u64, bundle: &CertificateBundle) {
        let _guard = self.verified_bundles.write_lock.lock();
        let intervals = &self.verified_bundles.intervals;
        let is_oldest = |record: IntervalRecord| {
            record.shards.last().is_some_and(|shard| shard.compute_root() == bundle.get_root())
        };
        if !intervals.read().contains(&interval)
            && self.headers.certificates.read_record(interval).is_ok_and(is_oldest)
        {
            intervals.write().insert(interval..interval + 1);
            // The record may name too few intervals, so a full disk need not fail the caller.
            _ = self.write_blob(VERIFIED_BUNDLES_BLOB, &format::encode_value(&self.get_verified_bundles()));
        }
    }

    /// Returns the digest that a manifest key may sign for `interval`: that of its only bundle, if this node has verified and pruned it.
    pub fn read_bundle_digest(&self, interval: u64) -> Result<Option<Digest>> {
        let _guard = self.verified_bundles.write_lock.lock();
        let IntervalRecord { certificates, shards, .. } = self.headers.certificates.read_record(interval)?;
        match &shards[..] {
            [shard]
                if certificates.is_empty() && self.verified_bundles.intervals.read().contains(&interval) =>
            {
                self.compute_bundle_digest(interval, &shard.compute_root())
            }
            _ => Ok(None),
        }
    }

    /// Returns the digest of the raw certificates of `interval`, if they are complete and exceed their budget. A manifest key
    /// may sign it while an archive keeps them.
    pub fn read_raw_bundle_digest(&self, interval: u64) -> Result<Option<Digest>> {
        let summary = self.get_interval_summary(interval);
        if summary.excess_bytes == 0
            || !summary.get_pruned_heights().is_empty()
            || self.find_missing_certificate(interval)?.is_some()
        {
            return Ok(None);
        }
        let shards = self.headers.read_interval(interval)?.shards;
        let shard = shards.iter().find(|shard| shard.heights == summary.raw_heights);
        shard.map_or(Ok(None), |shard| self.compute_bundle_digest(interval, &shard.compute_root()))
    }

    /// Returns `None` without the last header of `interval`.
    fn compute_bundle_digest(&self, interval: u64, root: &BundleRoot) -> Result<Option<Digest>> {
        let last_height = get_interval_heights(interval).end - 1;
        let id = (last_height < self.get_next_height()).then(|| self.headers.read_cached_id(last_height));
        Ok(id.transpose()?.map(|id| compute_bundle_digest(root, id)))
    }

    /// Applies a change of the slice id.
    pub(super) fn update_shard_indices(&self) {
        *self.headers.certificates.shard_indices.lock() =
            ShardIndices::from_slice(&self.genesis.coding, self.get_slice_id());
    }

    /// Durably stores `shard` if the node holds nothing of `interval`, its root is attested and its index is one of the slice id.
    /// Returns whether it did.
    pub fn write_copied_shard(&self, interval: u64, shard: &CertificateShard) -> Result<bool> {
        let indices = *self.headers.certificates.shard_indices.lock();
        Ok(indices.is_some_and(|indices| indices.contains(shard))
            && self.write_attested_shard(interval, &shard.compute_root(), || shard.clone())?)
    }

    /// Durably stores only a shard of the verified `bundle` if the node holds nothing of `interval` and its root is
    /// attested. Returns whether it did.
    pub fn write_attested_bundle(&self, interval: u64, bundle: &CertificateBundle) -> Result<bool> {
        let index = self.headers.certificates.get_shard_indices().select_index(rand::random());
        self.write_attested_shard(interval, &bundle.get_root(), || bundle.create_shard(index))
    }

    fn write_attested_shard(
        &self,
        interval: u64,
        root: &BundleRoot,
        create_shard: impl FnOnce() -> CertificateShard,
    ) -> Result<bool> {
        if !self.get_statement_index().get_attested(Topic::BundleRoot).contains(&interval)
            || !self.get_interval_summary(interval).get_held_heights().is_empty()
        {
            return Ok(false);
        }
        let digest = self.read_attested_digest(Topic::BundleRoot, interval)?;
        if digest.is_none() || digest != self.compute_bundle_digest(interval, root)? {
            return Ok(false);
        }
        let (_guard, shard) = (self.verified_bundles.write_lock.lock(), create_shard());
        let mut intervals = self.get_verified_bundles();
        if intervals.contains(&interval) {
            intervals.remove(interval..interval + 1);
            self.write_blob(VERIFIED_BUNDLES_BLOB, &format::encode_value(&intervals))?;
            *self.verified_bundles.intervals.write() = intervals;
        }
        find_last_height(interval, shard.heights).map_or(Ok(()), |height| self.sync_bundle_id(height))?;
        self.headers.update_interval(interval, |record| record.shards.push(shard))
    }

    /// Takes the `root` of a bundle that is proven false. Removes the node's shard of it, and disables the keys that have
    /// signed it. Returns whether there are any, in which case honest nodes may hold copies.
    pub fn refute_bundle(&self, interval: u64, root: &BundleRoot) -> Result<bool> {
        let Some(digest) = self.compute_bundle_digest(interval, root)? else { return Ok(false) };
        let statements = self.read_statements(PageId::from_index(Topic::BundleRoot, interval))?;
        let signers =
            statements.iter().filter(|signed| signed.iter_entries().any(|entry| entry == (interval, digest)));
        let keys = Vec::from_iter(signers.map(|statement| statement.key));
        if keys.iter().any(|key| self.get_statement_index().is_enabled(key)) {
            tracing::error!(interval, "manifest keys have signed false certificates, and are disabled");
            self.disable_keys(&keys, Refutation::from_interval(interval))?;
        }
        let shards =
            catch_damage(self.headers.certificates.read_record(interval))?.unwrap_or_default().shards;
        if shards.iter().any(|shard| shard.compute_root() == *root) {
            self.headers.certificates.remove_shard(interval, root)?;
        }
        Ok(!keys.is_empty())
    }
}
