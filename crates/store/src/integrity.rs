//! A full check of a store's contents.

use cistern_code::BufferPool;
use cistern_ledger::{CHECKPOINT_INTERVAL, ChainCursor, Header, verify_batch};
use rangemap::RangeSet;

use crate::error::{Damage, LostData, Result, catch_damage};
use crate::format::FormatError;
use crate::headers::segment::split_heights;
use crate::store::Store;

/// The result of [`Store::check_integrity`]. Counts include only what passed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IntegrityReport {
    /// Headers that verify against their parents and certificates.
    pub header_count: u64,
    /// Raw bodies that match their headers.
    pub body_count: u64,
    /// Slices whose checksums match.
    pub slice_count: u64,
    /// Sealed epochs without an intact slice: damaged, deleted or not yet encoded.
    pub missing_slice_epochs: RangeSet<u64>,
    /// Everything that failed, including the damage found while opening. Empty for an intact store.
    pub damage: Vec<Damage>,
}

impl IntegrityReport {
    fn collect_damage<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        let result = catch_damage(result)?;
        // Every segment of a hole reports the whole hole.
        let is_repeat = |damage: &Damage| {
            self.damage.contains(damage)
                || matches!(damage.lost, LostData::Headers(_))
                    && self.damage.iter().any(|other| other.lost == damage.lost)
        };
        if let Err(damage) = &result
            && !is_repeat(damage)
        {
            self.damage.push(damage.clone());
        }
        Ok(result.ok())
    }
}

impl Store {
    /// Reads everything: verifies the header chain with its certificates, each raw body against its header,
    /// and droplets and optional certificates against their checksums. A writable store drops what fails a checksum.
    /// The report also has the losses that the store has recorded.
    pub fn check_integrity(&self) -> Result<IntegrityReport> {
        let mut report = IntegrityReport { damage: self.get_startup_damage().to_vec(), ..Default::default() };
        let pool = BufferPool::new();
        let mut cursor = Some(ChainCursor::new(&*self.genesis.ledger));
        for (index, _) in split_heights(0..self.get_next_height()) {
            let Some(headers) = report.collect_damage(self.verify_segment(index, &mut cursor))? else {
                continue;
            };
            report.header_count += headers.len() as u64;
            for header in &headers {
                let body = report.collect_damage(self.read_body(header.height, &pool))?;
                report.body_count += u64::from(body.flatten().is_some());
            }
        }
        for interval in 0..self.get_next_height().div_ceil(CHECKPOINT_INTERVAL) {
            report.collect_damage(self.read_interval(interval))?;
        }
        for epoch in self.get_slice_epochs().into_iter().flatten() {
            report.slice_count += u64::from(report.collect_damage(self.scrub_slice(epoch))? == Some(true));
        }
        for epoch in self.get_repair_epochs().into_iter().flatten() {
            report.collect_damage(self.repairs.scrub_file(epoch))?;
        }
        for epoch in self.get_manifest_epochs().into_iter().flatten() {
            report.collect_damage(self.read_manifest(epoch))?;
        }
        for epoch in self.get_slice_hash_epochs().into_iter().flatten() {
            report.collect_damage(self.read_slice_hashes(epoch))?;
        }
        for page in self.list_statement_pages() {
            report.collect_damage(self.read_statements(page))?;
        }
        for epoch in self.get_draft_epochs().into_iter().flatten() {
            self.check_drafts(epoch, &mut report)?;
        }
        for name in self.node_state.list_blob_names()? {
            report.collect_damage(self.node_state.scrub_blob(&name))?;
        }
        self.check_files_beyond_headers(&mut report)?;
        for loss in self.list_losses().into_iter().chain(self.list_deleted_records()) {
            if report.damage.iter().all(|damage| damage.path != loss.path) {
                report.damage.push(loss);
            }
        }
        report.missing_slice_epochs = self.get_slice_epochs().gaps(&(0..self.get_epoch_count())).collect();
        Ok(report)
    }

    fn check_drafts(&self, epoch: u64, report: &mut IntegrityReport) -> Result<()> {
        let files = report.collect_damage(self.read_draft_files(epoch))?;
        report.damage.extend(files.into_iter().flat_map(|files| files.damage));
        Ok(())
    }

    /// Checks the files of the epochs whose headers are lost. They are held again once those return.
    fn check_files_beyond_headers(&self, report: &mut IntegrityReport) -> Result<()> {
        for epoch in self.list_epochs_beyond_headers().into_iter().flatten() {
            report.collect_damage(self.repairs.scrub_file(epoch))?;
            report.collect_damage(self.read_manifest(epoch))?;
            self.check_drafts(epoch, report)?;
            report.collect_damage(self.scrub_slice(epoch))?;
        }
        Ok(())
    }

    /// `cursor` is the end of the previous segment, or `None` if that one failed.
    fn verify_segment(&self, index: u64, cursor: &mut Option<ChainCursor>) -> Result<Vec<Header>> {
        let previous_cursor = cursor.take();
        let segment = self.headers.read_segment(index)?;
        let start_cursor = previous_cursor.as_ref().unwrap_or(segment.get_start_cursor());
        let headers = verify_batch(&*self.genesis.ledger, start_cursor, &segment.to_batch(), |_| None)
            .map_err(|_| self.headers.describe_damage(index, FormatError::Unverifiable))?;
        *cursor = Some(headers.get_end_cursor().clone());
        Ok(headers.into_headers())
    }
}
