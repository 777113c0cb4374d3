//! The validator's side of manifests: computing their slice hashes from a block stream.

use std::collections::VecDeque;
use std::sync::Arc;

use cistern_code::{
    BufferPool, EpochLayout, EpochSealer, EpochSummary, LayoutError, ManifestSizeError, SymbolBuilder,
    check_manifest_size, compute_slice_hashes,
};
use cistern_ledger::{Genesis, Record};

/// Why a block stream has no manifests.
#[derive(Debug, thiserror::Error)]
pub enum ManifestStreamError {
    #[error("the next record has height {height}; expected {expected_height}")]
    Gap { height: u64, expected_height: u64 },
    #[error("the block at height {height} is not the child of the block before it")]
    UnexpectedParent { height: u64 },
    #[error(transparent)]
    Layout(#[from] LayoutError),
}

/// Divides a block stream into epochs. It holds the records of the epochs that it has not returned.
///
/// It checks parent links and no certificates: a manifest's digest covers the id of the epoch's last block, so
/// the manifest of blocks that are not final is true too, and no node accepts it.
pub struct EpochCollector {
    sealer: EpochSealer,
    /// The sealer before the first of `records`.
    initial_sealer: EpochSealer,
    records: Vec<Record>,
    /// The epochs that `records` seal, each with the sealer after it.
    sealed_epochs: VecDeque<(EpochSummary, EpochSealer)>,
    /// The height of the last record with a certificate.
    certified_height: Option<u64>,
}

impl EpochCollector {
    /// Creates a collector whose first epoch follows `previous_epoch`.
    pub fn new(genesis: &Genesis, previous_epoch: Option<&EpochSummary>) -> Result<Self, ManifestSizeError> {
        check_manifest_size(genesis)?;
        let sealer = EpochSealer::new(&genesis.coding, previous_epoch);
        Ok(Self {
            sealer,
            initial_sealer: sealer,
            records: Vec::new(),
            sealed_epochs: VecDeque::new(),
            certified_height: None,
        })
    }

    /// Returns the height of the next record that is needed.
    pub fn get_next_height(&self) -> u64 {
        self.sealer.get_next_height()
    }

    /// Adds a record of a stream whose blocks are all final, and returns the epoch that it seals.
    pub fn push_record(&mut self, record: Record) -> Result<Option<RawEpoch>, ManifestStreamError> {
        self.append_record(record).map(|()| self.pop_epoch())
    }

    /// Adds a record. One below the next height is ignored, unless it replaces an uncertified block.
    pub fn append_record(&mut self, record: Record) -> Result<(), ManifestStreamError> {
        self.discard_replaced_records(&record);
        let (height, expected_height) = (record.header.height, self.get_next_height());
        if height < expected_height {
            return Ok(());
        }
        if height > expected_height {
            return Err(ManifestStreamError::Gap { height, expected_height });
        }
        if self.records.last().is_some_and(|parent| parent.header.id != record.header.parent_id) {
            return Err(ManifestStreamError::UnexpectedParent { height });
        }
        self.sealed_epochs
            .extend(self.sealer.push_header(&record.header).map(|summary| (summary, self.sealer)));
        if record.certificate.is_some() {
            self.certified_height = Some(height);
        }
        self.records.push(record);
        Ok(())
    }

    /// Removes the first sealed epoch.
    pub fn pop_epoch(&mut self) -> Option<RawEpoch> {
        let (summary, sealer) = self.sealed_epochs.pop_front()?;
        self.initial_sealer = sealer;
        let later_records = self.records.split_off(summary.get_heights().count());
        Some(RawEpoch { summary, records: std::mem::replace(&mut self.records, later_records) })
    }

    /// Removes the first sealed epoch, unless a later record can still replace its last block.
    pub fn pop_final_epoch(&mut self) -> Option<RawEpoch> {
        self.sealed_epochs.front().filter(|entry| Some(entry.0.last_height) <= self.certified_height)?;
        self.pop_epoch()
    }

    /// Discards the records from the height of `record` on, if they are of another branch and have no certificate.
    fn discard_replaced_records(&mut self, record: &Record) {
        let index = self.records.partition_point(|held| held.header.height < record.header.height);
        let later_records = &self.records[index..];
        if later_records.first().is_some_and(|held| {
            held.header.height == record.header.height && held.header.id != record.header.id
        }) && later_records.iter().all(|held| held.certificate.is_none())
        {
            self.records.truncate(index);
            self.sealed_epochs.retain(|entry| entry.0.last_height < record.header.height);
            self.sealer = self.initial_sealer;
            self.records.iter().for_each(|held| _ = self.sealer.push_header(&held.header));
        }
    }
}

/// The linked records of one epoch.
pub struct RawEpoch {
    summary: EpochSummary,
    records: Vec<Record>,
}

impl RawEpoch {
    /// Returns the epoch's index and heights.
    pub fn get_summary(&self) -> EpochSummary {
        self.summary
    }

    /// Verifies every body against its header, and encodes and hashes every slice.
    pub fn compute_slice_hashes(
        self,
        genesis: &Genesis,
        pool: &BufferPool,
    ) -> Result<Vec<u8>, ManifestStreamError> {
        let headers = self.records.iter().map(|record| record.header.clone()).collect();
        let mut builder = SymbolBuilder::new(Arc::new(EpochLayout::new(genesis, headers)?), pool);
        let mut symbols = Vec::new();
        for record in self.records {
            builder.add_body(record.header.height, &record.body, |symbol| symbols.push(symbol))?;
        }
        builder.finish(|symbol| symbols.push(symbol))?;
        let slice_hashes = compute_slice_hashes(genesis, &self.summary, &symbols, pool);
        Ok(slice_hashes.expect("a finished SymbolBuilder has produced every symbol"))
    }
}
