//! The calls of [`Store`] for certificates and proofs.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::DEFAULT_CERTIFICATE_BUDGET;
use cistern_code::certificates::{
    CertificateBundle, HeightMask, IntervalSummary, get_interval, get_interval_heights,
};
use cistern_ledger::{CHECKPOINT_INTERVAL, Certificate, Header, VerifiedCertificate};
use rayon::prelude::*;

use super::Store;
use crate::certificates::{ENTRY_OVERHEAD_BYTES, IntervalRecord};
use crate::error::{Result, StoreError};
use crate::file_id::{FileId, FileKind};

/// Fewer bytes of certificates, about 250 signatures, are not worth starting or waking the threads of the pool.
const MIN_PARALLEL_BYTES: usize = 16 << 10;

impl Store {
    /// Returns the certificates of `heights` that are held raw, ascending.
    pub fn read_certificates(&self, heights: Range<u64>) -> Result<Vec<(u64, Certificate)>> {
        let mut certificates = BTreeMap::from_iter(self.headers.read_certificates(heights.clone())?);
        for interval in get_interval(heights.start)..heights.end.div_ceil(CHECKPOINT_INTERVAL) {
            self.salvage_certificates(interval)?;
            self.headers.verify_interval(interval)?;
            certificates.extend(self.headers.certificates.read_certificates(interval, &heights)?);
        }
        Ok(certificates.into_iter().collect())
    }

    /// Returns the optional certificates and the shards of `interval`.
    pub fn read_interval(&self, interval: u64) -> Result<IntervalRecord> {
        self.salvage_certificates(interval)?;
        if !self.headers.certificates.get_summary(interval).get_pruned_heights().is_empty() {
            self.check_slices_of_interval(interval);
        }
        self.headers.read_interval(interval)
    }

    /// Stores again those certificates of a damaged file of `interval` that verify against their headers.
    pub(super) fn salvage_certificates(&self, interval: u64) -> Result<()> {
        self.headers.certificates.salvage_interval(interval, |entries| {
            let (ledger, heights) = (&*self.genesis.ledger, get_interval_heights(interval));
            let (mut cursor, mut verified) = (self.read_cursor(heights.start)?, Vec::new());
            for header in self.read_headers(heights.start..heights.end.min(self.get_next_height()))? {
                let mut candidates = entries.iter().filter(|entry| entry.0 == header.height);
                verified.extend(candidates.find_map(|(_, certificate)| {
                    VerifiedCertificate::verify(ledger, &cursor.validators, &header, certificate.clone()).ok()
                }));
                cursor.advance(ledger, &header);
            }
            self.write_certificates(&verified).map(drop)
        })
    }

    /// Lowers the budgets of `heights` that an earlier release rounded up, or that precede the manifest keys. A bundle is
    /// saved only if most nodes encode it, so all must apply the same budget.
    pub(super) fn update_certificate_budgets(&self, heights: Range<u64>) {
        for interval in get_interval(heights.start)..get_interval(heights.end) {
            let summary = self.headers.certificates.get_summary(interval);
            let file_bytes = self.directory.get_file_length(&FileId::new(FileKind::Certificates, interval));
            // A file within such a budget may have a shard too.
            let may_be_rounded = summary.excess_bytes == 0
                && (file_bytes < Some(2 * DEFAULT_CERTIFICATE_BUDGET) || !summary.coded_heights.is_empty());
            let may_precede_keys = summary.excess_bytes == 0
                && file_bytes > Some(cistern_code::get_max_certificate_budget(&self.genesis));
            let is_affected = !summary.raw_heights.is_empty() && (may_be_rounded || may_precede_keys);
            if is_affected
                && self.directory.is_writable()
                && let Err(error) = self.headers.update_interval(interval, |_| {})
            {
                tracing::warn!("cannot update the certificate budget of interval {interval}: {error}");
            }
        }
    }

    /// Returns an upper bound on the length of a certificate of this chain.
    pub fn get_max_certificate_bytes(&self) -> u64 {
        self.genesis.ledger.get_max_prefix_bytes()
    }

    /// Returns the length of the certificate of the checkpoint of `interval`, or the upper bound if that is unreadable.
    pub fn estimate_certificate_bytes(&self, interval: u64) -> u64 {
        let height = get_interval_heights(interval).start;
        let certificates = self.headers.read_certificates(height..height + 1).unwrap_or_default();
        certificates.first().map_or(self.get_max_certificate_bytes(), |entry| entry.1.0.len() as u64)
    }

    /// Returns the space that the scheduled certificates of `heights` which are not held yet may take.
    pub(super) fn estimate_missing_certificate_bytes(&self, heights: Range<u64>) -> u64 {
        let estimate_bytes = |interval| {
            let missing_heights = self.list_unlisted_heights(interval);
            let is_missing = |&height: &u64| missing_heights.contains(height) && heights.contains(&height);
            // The checkpoint may have the signatures of only two thirds of the validators.
            let certificate_bytes =
                self.get_max_certificate_bytes().min(self.estimate_certificate_bytes(interval) * 3 / 2);
            get_interval_heights(interval).filter(is_missing).count() as u64
                * (certificate_bytes + ENTRY_OVERHEAD_BYTES)
        };
        let intervals = get_interval(heights.start)..heights.end.div_ceil(CHECKPOINT_INTERVAL);
        intervals
            .filter(|&interval| !self.list_unlisted_heights(interval).is_empty())
            .map(estimate_bytes)
            .sum()
    }

    /// Returns which optional certificates of `interval` are held.
    pub fn get_interval_summary(&self, interval: u64) -> IntervalSummary {
        self.headers.get_interval_summary(interval)
    }

    /// Returns the first interval from `first_interval` on that has [lost](Self::find_lost_certificate) certificates,
    /// and the heights that its file lacks.
    pub fn find_lost_interval(&self, first_interval: u64) -> Option<(u64, HeightMask)> {
        let height = self.find_lost_certificate(get_interval_heights(first_interval).start..u64::MAX)?;
        self.headers.certificates.find_missing_heights(get_interval(height))
    }

    /// Returns the intervals that may have changed since the last call, or all at the first call.
    pub fn take_changed_intervals(&self) -> Vec<(u64, IntervalSummary)> {
        let intervals = self.headers.certificates.take_changed_intervals().into_iter();
        intervals.map(|interval| (interval, self.get_interval_summary(interval))).collect()
    }

    /// Checks `certificates` against the stored headers, and returns those that differ from the held ones.
    pub fn verify_certificates(
        &self,
        certificates: &[(u64, Certificate)],
    ) -> Result<Vec<VerifiedCertificate>> {
        let (ledger, mut verified) = (&*self.genesis.ledger, Vec::new());
        for run in certificates
            .chunk_by(|left, right| left.0 < right.0 && get_interval(left.0) == get_interval(right.0))
        {
            let heights = run[0].0..run[run.len() - 1].0.saturating_add(1);
            let mut cursor = self.read_cursor(heights.start)?;
            // Certificates that cannot be read count as not held.
            let held = BTreeMap::from_iter(self.read_certificates(heights.clone()).unwrap_or_default());
            let mut pending = run.iter().filter(|entry| held.get(&entry.0) != Some(&entry.1)).peekable();
            let mut checks = Vec::new();
            for header in self.read_headers(heights)? {
                let validators = cursor.validators.clone();
                cursor.advance(ledger, &header);
                checks.extend(
                    pending
                        .next_if(|entry| entry.0 == header.height)
                        .map(|entry| (validators, header, &entry.1)),
                );
            }
            let run_check = |(validators, header, certificate): &(_, Header, &Certificate)| {
                VerifiedCertificate::verify(ledger, validators, header, (*certificate).clone())
                    .map_err(|cause| StoreError::InvalidCertificate { height: header.height, cause })
            };
            let byte_count: usize = checks.iter().map(|check| check.2.0.len()).sum();
            let results: Vec<_> = match byte_count < MIN_PARALLEL_BYTES {
                true => checks.iter().map(run_check).collect(),
                false => {
                    cistern_code::prepare_thread_pool();
                    checks.par_iter().map(run_check).collect()
                }
            };
            verified.extend(results.into_iter().collect::<Result<Vec<_>>>()?);
        }
        Ok(verified)
    }

    /// Durably stores `certificates`, whose headers must be stored, and returns whether any was new.
    pub fn write_certificates(&self, certificates: &[VerifiedCertificate]) -> Result<bool> {
        self.headers.write_certificates(certificates)
    }

    /// Verifies the certificates of `bundle`, and replaces the raw certificates of its heights by one of its
    /// shards. Whether the network has saved the bundle is the caller's decision.
    pub fn prune_certificates(&self, interval: u64, bundle: &CertificateBundle) -> Result<()> {
        self.verify_bundle(bundle)?;
        let indices = self.headers.certificates.get_shard_indices();
        self.headers.update_interval(interval, |record| record.prune_certificates(bundle, indices))?;
        self.mark_bundle_verified(interval, bundle);
        Ok(())
    }

    /// Also makes the headers and the last block id of `bundle` durable, because a shard cannot be verified again.
    fn verify_bundle(&self, bundle: &CertificateBundle) -> Result<()> {
        self.verify_certificates(&Vec::from_iter(bundle.certificates.clone()))?;
        bundle.certificates.keys().next_back().map_or(Ok(()), |&height| self.sync_bundle_id(height))
    }
}

#[cfg(test)]
mod tests {
    use cistern_ledger::{ChainCursor, ChainParameters, CodingParameters, reference, verify_records};

    use super::*;

    #[test]
    fn scrub_lowers_a_budget_that_an_earlier_release_rounded_up() {
        let coding = CodingParameters { epoch_bytes: 128 << 20, ..Default::default() };
        let parameters =
            ChainParameters { coding, max_block_bytes: 16_000, validator_count: 4, ..Default::default() };
        let mut builder = reference::ChainBuilder::new(&parameters).unwrap();
        let append_block = |height: u64| {
            builder.append_block(height * 5000, vec![0; 16_000].into(), height.is_multiple_of(32))
        };
        let records = Vec::from_iter((0..513).map(append_block));
        let (directory, ledger) = (tempfile::tempdir().unwrap(), &*builder.get_genesis().ledger);
        let store = Store::open(&directory, builder.get_genesis()).unwrap();
        store
            .append_headers(&verify_records(ledger, &ChainCursor::new(ledger), &records, |_| None).unwrap())
            .unwrap();
        let expected = store.get_interval_summary(0);
        assert!(expected.excess_bytes > 0);

        let downgrade_record = |record: &mut IntervalRecord| {
            (record.budget_bytes, record.shards) = (Some(DEFAULT_CERTIFICATE_BUDGET), Vec::new());
        };
        store.headers.update_interval(0, downgrade_record).unwrap();
        assert_eq!(store.get_interval_summary(0).excess_bytes, 0);
        store.scrub_headers(0..513).unwrap();
        assert_eq!(store.get_interval_summary(0), expected);
    }
}
