//! Follows the records below an anchor until they link to it, and keeps only the ids of their checkpoints.

use cistern_ledger::{BlockPin, CHECKPOINT_INTERVAL, ChainError, Ledger};
use cistern_store::Store;

use super::group::RecordGroup;
use super::restoration::{LocatedPrefix, check_no_fork, link_records};
use super::{ImportError, RecordFault};

#[derive(Default)]
pub(super) struct Lookahead {
    /// Linked records, from the last checkpoint on.
    chain: RecordGroup,
    /// The checkpoints up to the first record of `chain`.
    checkpoints: Vec<BlockPin>,
}

impl Lookahead {
    /// Appends `records`, which may repeat earlier ones or replace the uncertified ones.
    pub(super) fn add_records(&mut self, records: Vec<LocatedPrefix>) -> Result<(), ImportError> {
        let is_checkpoint = |(prefix, _): &LocatedPrefix| {
            prefix.header.height.is_multiple_of(CHECKPOINT_INTERVAL) && prefix.certificate.is_some()
        };
        if let Some(index) = self.chain.records.iter().rposition(is_checkpoint) {
            self.chain.records.drain(..index);
            let header = &self.chain.records[0].0.header;
            let checkpoint = BlockPin { height: header.height, id: header.id };
            self.checkpoints.extend((self.checkpoints.last() != Some(&checkpoint)).then_some(checkpoint));
        }
        records.into_iter().try_for_each(|record| self.add_record(record))
    }

    fn add_record(&mut self, (prefix, location): LocatedPrefix) -> Result<(), ImportError> {
        let (records, header, height) = (&mut self.chain.records, &prefix.header, prefix.header.height);
        let first_height = records.first().map_or(height, |record| record.0.header.height);
        let next_height = first_height.saturating_add(records.len() as u64);
        if height > next_height {
            return Err(
                location.describe_fault(height, ChainError::Gap { first_height: height, next_height })
            );
        }
        let Some(index) = height.checked_sub(first_height).map(|index| index as usize) else { return Ok(()) };
        if let Some((earlier, _)) = records.get_mut(index).filter(|record| record.0.header.id == header.id) {
            earlier.certificate = prefix.certificate.or(earlier.certificate.take());
            return Ok(());
        }
        if records[index..].iter().any(|record| record.0.certificate.is_some()) {
            let cause =
                RecordFault::Mismatch { found_id: header.id, expected_id: records[index].0.header.id };
            return Err(location.describe_fault(height, cause));
        }
        records.truncate(index);
        let expected_id = records.last().map_or(header.parent_id, |record| record.0.header.id);
        if header.parent_id != expected_id {
            let cause = ChainError::UnexpectedParent { height, parent_id: header.parent_id, expected_id };
            return Err(location.describe_fault(height, cause));
        }
        records.push((prefix, location));
        Ok(())
    }

    /// Returns whether a record has an id that `store` knows. The checkpoints are anchors then. Fails if the records conflict with `store`.
    pub(super) fn check_link(&mut self, ledger: &dyn Ledger, store: &Store) -> Result<bool, ImportError> {
        if let Some(batch) = self.chain.build_certified_batch() {
            check_no_fork(ledger, store, &batch, &self.chain.records[0].1)?;
        }
        let linked_end = link_records(store, self.chain.records.iter())?;
        let is_linked = self.chain.records.first().is_some_and(|record| record.0.header.height < linked_end);
        if is_linked {
            store.add_anchors(self.checkpoints.drain(..));
        }
        Ok(is_linked)
    }
}
