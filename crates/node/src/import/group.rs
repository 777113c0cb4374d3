//! Verifies the headers of consecutive records together, with their certificates on all cores.

use cistern_ledger::{
    CHECKPOINT_INTERVAL, ChainVerifier, HeaderBatch, Ledger, RecordPrefix, VerifiedCertificate,
};
use rayon::prelude::*;

use super::input::RecordLocation;

/// A group ends at the next certificate once this much of it waits in the spool.
const MAX_SPOOLED_BYTES: u64 = 64 << 20;

/// Consecutive records of one input, all certified by the same validators.
#[derive(Default)]
pub(super) struct RecordGroup {
    pub(super) records: Vec<(RecordPrefix, RecordLocation)>,
    spooled_bytes: u64,
    /// Whether the last record ends the group. The records at the end of an input form an incomplete one.
    pub(super) is_complete: bool,
}

impl RecordGroup {
    /// Packs the last certified record and its ancestors in the group.
    pub(super) fn build_certified_batch(&self) -> Option<HeaderBatch> {
        let last_index = self.records.iter().rposition(|(prefix, _)| prefix.certificate.is_some())?;
        let mut chains = self.records[..=last_index]
            .chunk_by(|parent, child| child.0.header.parent_id == parent.0.header.id);
        let prefixes = chains.next_back()?.iter().map(|(prefix, _)| prefix);
        let certificates =
            prefixes.clone().filter_map(|prefix| Some((prefix.header.height, prefix.certificate.clone()?)));
        HeaderBatch::from_headers(prefixes.map(|prefix| &prefix.header), certificates.collect()).ok()
    }

    /// Returns the first `count` records, and the later ones below the height of the next, as an incomplete group.
    pub(super) fn remove_first_records(&mut self, count: usize) -> Self {
        let mut records = Vec::from_iter(self.records.drain(..count));
        let next_height = self.records.first().map_or(0, |record| record.0.header.height);
        records.extend(self.records.extract_if(.., |record| record.0.header.height < next_height));
        let spooled_records = records.iter().filter(|(_, location)| location.is_spooled());
        let spooled_bytes = spooled_records.map(|(prefix, _)| prefix.header.body_length).sum();
        self.spooled_bytes -= spooled_bytes;
        Self { records, spooled_bytes, is_complete: false }
    }

    pub(super) fn push_record(
        &mut self,
        ledger: &dyn Ledger,
        prefix: RecordPrefix,
        location: RecordLocation,
    ) {
        self.spooled_bytes += if location.is_spooled() { prefix.header.body_length } else { 0 };
        self.is_complete = prefix.header.height.is_multiple_of(CHECKPOINT_INTERVAL)
            || ledger.get_handover(&prefix.header).is_some()
            || prefix.certificate.is_some() && self.spooled_bytes >= MAX_SPOOLED_BYTES;
        self.records.push((prefix, location));
    }

    /// Returns `verifier` after all headers and the last certificate, and the other certificates. `None` means
    /// that the records must be verified one by one: to find a fault, an overlap or the last certificate.
    pub(super) fn verify_headers(
        &self,
        ledger: &dyn Ledger,
        verifier: &ChainVerifier,
    ) -> Option<(ChainVerifier, Vec<VerifiedCertificate>)> {
        let ((last, _), others) = self.records.split_last().filter(|_| self.is_complete)?;
        let mut next_verifier = verifier.clone();
        for (prefix, _) in others {
            next_verifier.push_header(ledger, prefix.header.clone(), None).ok()?;
        }
        next_verifier.push_header(ledger, last.header.clone(), last.certificate.clone()).ok()?;
        cistern_code::prepare_thread_pool();
        let certificates = others.par_iter().filter_map(|(RecordPrefix { header, certificate, .. }, _)| {
            Some(
                VerifiedCertificate::verify(ledger, verifier.get_validators(), header, certificate.clone()?)
                    .ok(),
            )
        });
        Some((next_verifier, certificates.collect::<Option<_>>()?))
    }
}
