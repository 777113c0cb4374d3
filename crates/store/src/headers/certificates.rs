//! Optional certificates beside the header chain. The open segment holds those that arrived with its headers, and
//! they move to their interval's file before the segment is written as complete.

use std::collections::BTreeMap;

use cistern_code::certificates::{HeightMask, IntervalSummary, get_interval, get_interval_heights};
use cistern_code::{DEFAULT_CERTIFICATE_BUDGET, get_certificate_budget, get_max_certificate_budget};
use cistern_ledger::{Certificate, ChainCursor, Header, VerifiedCertificate};

use super::HeaderStore;
use super::compression::encode_segment;
use super::segment::HeaderSegment;
use crate::certificates::IntervalRecord;
use crate::error::{Result, StoreError, catch_damage};

impl HeaderStore {
    pub fn get_interval_summary(&self, interval: u64) -> IntervalSummary {
        // Taken first, so that a certificate that moves meanwhile is found in the file.
        let open_segment = self.state.read().open_segment.clone();
        let heights = open_segment.list_optional_certificates(interval).map(|entry| entry.0).collect();
        let summary = self.certificates.get_summary(interval);
        // Release 0.1.0 kept a liar's shard of a checkpoint, and no peer could meet a claim of that height.
        let coded_heights =
            summary.coded_heights - HeightMask::from_iter([get_interval_heights(interval).start]);
        IntervalSummary { raw_heights: summary.raw_heights | heights, coded_heights, ..summary }
    }

    /// Returns the interval of the open segment, and the heights of the optional certificates that it holds.
    pub fn get_open_certificate_heights(&self) -> (u64, HeightMask) {
        let open_segment = self.state.read().open_segment.clone();
        let interval = get_interval(open_segment.get_heights().start);
        (interval, open_segment.list_optional_certificates(interval).map(|entry| entry.0).collect())
    }

    /// Removes the certificates of `interval` that fail their headers, unless its file is known to have none.
    pub fn verify_interval(&self, interval: u64) -> Result<()> {
        self.certificates.verify_record(interval, |record| {
            // Later certificates are verified when their headers are appended.
            let (next_height, mut certificates) = (self.get_next_height(), record.certificates);
            certificates.retain(|&height, _| height < next_height);
            if !certificates.is_empty() {
                let is_valid = self.load_verifier(interval)?;
                certificates.retain(|&height, certificate| !is_valid(height, certificate.clone()));
            }
            Ok(certificates.into_keys().collect())
        })
    }

    /// Returns a function that tells whether a certificate is valid for a height of `interval`.
    fn load_verifier(&self, interval: u64) -> Result<impl Fn(u64, Certificate) -> bool> {
        let (ledger, segment) = (&*self.genesis.ledger, self.read_segment(interval + 1)?);
        let (mut cursor, mut blocks) = (segment.get_start_cursor().clone(), BTreeMap::new());
        for header in self.expand_segment(&segment)? {
            let validators = cursor.validators.clone();
            cursor.advance(ledger, &header);
            blocks.insert(header.height, (validators, header));
        }
        Ok(move |height, certificate| {
            blocks.get(&height).is_some_and(|(validators, header)| {
                VerifiedCertificate::verify(ledger, validators, header, certificate).is_ok()
            })
        })
    }

    pub fn read_interval(&self, interval: u64) -> Result<IntervalRecord> {
        self.verify_interval(interval)?;
        let open_segment = self.state.read().open_segment.clone();
        let mut record = self.certificates.read_record(interval)?;
        record.certificates.extend(open_segment.list_optional_certificates(interval));
        Ok(record)
    }

    /// Returns whether any of `certificates` was stored.
    pub fn write_certificates(&self, certificates: &[VerifiedCertificate]) -> Result<bool> {
        let open_segment = self.state.read().open_segment.clone();
        let is_in_segment = |height| open_segment.list_certificates(height..height + 1).next().is_some();
        let mut entries = Vec::new();
        for verified in
            certificates.iter().filter(|entry| !entry.is_required() && !is_in_segment(entry.height))
        {
            let (height, offered) = (verified.height, verified.cursor.parent_id);
            self.check_heights(&(height..height + 1))?;
            let stored = self.read_cached_id(height)?;
            if stored != offered {
                return Err(StoreError::HeaderConflict { height, stored, offered });
            }
            entries.push((height, verified.certificate.clone()));
        }
        let mut has_changed = false;
        for entries in entries.chunk_by(|left, right| get_interval(left.0) == get_interval(right.0)) {
            let interval = get_interval(entries[0].0);
            has_changed |= self.add_certificates(interval, entries.to_vec())?;
        }
        Ok(has_changed)
    }

    /// Applies `update` durably, and returns whether it changed the record.
    pub fn update_interval(&self, interval: u64, update: impl FnOnce(&mut IntervalRecord)) -> Result<bool> {
        self.verify_interval(interval)?;
        let mut result = Ok(());
        let has_changed = self.certificates.update_record(interval, |record| {
            if record.budget_bytes.is_none_or(|budget_bytes| {
                budget_bytes == DEFAULT_CERTIFICATE_BUDGET
                    || budget_bytes > get_max_certificate_budget(&self.genesis)
            }) && interval + 1 < self.get_complete_segment_count()
            {
                let budget =
                    self.read_segment(interval + 1).and_then(|segment| self.compute_budget(&segment));
                // A damaged segment sets the budget when it is restored.
                result = catch_damage(budget)
                    .map(|budget_bytes| record.budget_bytes = budget_bytes.ok().or(record.budget_bytes));
            }
            update(record);
        })?;
        result.map(|()| has_changed)
    }

    /// Removes the certificates that have outlived their headers, if they fail `headers`, which follow `cursor`.
    pub(super) fn remove_stale_certificates(
        &self,
        mut cursor: ChainCursor,
        headers: &[Header],
    ) -> Result<()> {
        let (ledger, first_height) = (&*self.genesis.ledger, cursor.next_height);
        for run in headers.chunk_by(|left, right| get_interval(left.height) == get_interval(right.height)) {
            let interval = get_interval(run[0].height);
            let held_heights = self.certificates.get_summary(interval).raw_heights;
            if !run.iter().any(|header| held_heights.contains(header.height)) {
                continue;
            }
            // Those of a damaged file are verified when they are salvaged.
            let Ok(mut record) = catch_damage(self.certificates.read_record(interval))? else { continue };
            for header in &headers[(cursor.next_height - first_height) as usize..] {
                if let Some(certificate) = record.certificates.remove(&header.height)
                    && VerifiedCertificate::verify(ledger, &cursor.validators, header, certificate).is_err()
                {
                    // The later ones certify descendants of the same block.
                    self.certificates.remove_later_heights(header.height)?;
                    break;
                }
                if get_interval(header.height) > interval {
                    break;
                }
                cursor.advance(ledger, header);
            }
        }
        Ok(())
    }

    /// Moves the optional certificates of the complete `segment` to their file.
    pub(super) fn move_optional_certificates(&self, segment: &mut HeaderSegment) -> Result<()> {
        let interval = get_interval(segment.get_heights().start);
        let certificates = Vec::from_iter(segment.list_optional_certificates(interval));
        segment.remove_optional_certificates();
        if certificates.is_empty() && self.certificates.get_summary(interval) == IntervalSummary::default() {
            return Ok(());
        }
        let budget_bytes = self.compute_budget(segment)?;
        self.certificates.update_record(interval, |record| {
            record.add_certificates(certificates);
            record.budget_bytes = Some(budget_bytes);
        })?;
        Ok(())
    }

    fn compute_budget(&self, segment: &HeaderSegment) -> Result<u64> {
        let body_bytes = self.expand_segment(segment)?.iter().map(|header| header.body_length).sum();
        Ok(get_certificate_budget(&self.genesis, body_bytes, encode_segment(segment).len() as u64))
    }
}
