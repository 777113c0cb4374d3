//! Checks that the existing records of an output file have every certificate that a delivery would require.
//!
//! A record cannot gain one in place, since that would move all later records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cistern_code::certificates::get_interval;
use cistern_ledger::{Certificate, Genesis};
use cistern_store::StoreError;

use super::OutputFault;
use super::checkpoint::{Position, ScheduleHash};
use super::reader::get_record_bytes;
use super::scan::{ScanState, Scanner};
use crate::executor::context::Context;
use crate::first_hand::load_first_hand_heights;

const BATCH_RECORD_COUNT: u64 = 256;

pub(super) fn hash_schedule(genesis: &Genesis) -> ScheduleHash {
    let table = serde_json::to_vec(&genesis.get_declarations().certificates);
    blake3::hash(&table.expect("a schedule always serializes")).into()
}

pub(super) struct CertificateCheck {
    /// The first record that is not checked.
    pub(super) position: Position,
    /// The records below this height are unchanged since this node verified or wrote them.
    pub(super) unchanged_end_height: u64,
    /// Whether the scanner has finished.
    pub(super) is_running: bool,
}

impl CertificateCheck {
    /// Takes one step through the records that `scanner` has accepted. Returns `None` if one of them is damaged.
    pub(super) fn check_batch(
        &mut self,
        context: &Context,
        scanner: &Scanner,
    ) -> Result<Option<ScanState>, OutputFault> {
        let heights =
            self.position.height..scanner.position.height.min(self.position.height + BATCH_RECORD_COUNT);
        let required_heights = list_required_heights(context, heights.clone())?;
        // One read for each record takes hours for a large file on a hard disk. The length of a batch takes one.
        if heights.end <= self.unchanged_end_height
            && let Ok(certificates) = context.read_certificates(heights.clone())
            && required_heights.iter().all(|height| certificates.contains_key(height))
            && let Some(end) = self.find_complete_end(context, scanner, heights.clone(), &certificates)?
        {
            self.position = end;
            return Ok(Some(ScanState::Running));
        }
        let Some((uncertified, end)) = self.list_uncertified(scanner, heights.end)? else { return Ok(None) };
        if let Some(&Position { offset, height }) =
            uncertified.iter().find(|record| required_heights.contains(&record.height))
        {
            let reason = "is the first without a certificate that it needs, which only \
                          --allow-missing-certificates accepts";
            let fault = OutputFault::InvalidRecord { offset, height, reason };
            return Err(if context.has_schedule() {
                fault
            } else {
                OutputFault::MissingSchedule(fault.into())
            });
        }
        self.position = end;
        Ok(Some(ScanState::Running))
    }

    /// Returns the position after the records of `heights`, if they are as long as with all of `certificates`.
    fn find_complete_end(
        &self,
        context: &Context,
        scanner: &Scanner,
        heights: Range<u64>,
        certificates: &BTreeMap<u64, Certificate>,
    ) -> Result<Option<Position>, OutputFault> {
        let (mut end, mut prefix) = (Position { height: heights.end, ..self.position }, Vec::new());
        for header in context.store.read_headers(heights)? {
            prefix.clear();
            context.genesis.ledger.write_record_prefix(
                &header,
                certificates.get(&header.height),
                &mut prefix,
            );
            end.offset += prefix.len() as u64 + header.body_length;
        }
        Ok(scanner
            .reader
            .read_prefix(end.offset)?
            .filter(|next| next.header.height == end.height)
            .map(|_| end))
    }

    /// Returns the records below `end_height` that have no certificate once they are repaired, and the next position.
    fn list_uncertified(
        &self,
        scanner: &Scanner,
        end_height: u64,
    ) -> Result<Option<(Vec<Position>, Position)>, OutputFault> {
        let (mut uncertified, mut position) = (Vec::new(), self.position);
        while position.height < end_height {
            let repair_index =
                scanner.repairs.binary_search_by_key(&position.height, |repair| repair.position.height);
            let prefix = match repair_index {
                Ok(index) => scanner.reader.parse_prefix(&scanner.repairs[index].prefix),
                Err(_) => scanner.reader.read_prefix(position.offset)?,
            };
            let Some(prefix) = prefix.filter(|prefix| prefix.header.height == position.height) else {
                return Ok(None);
            };
            uncertified.extend(prefix.certificate.is_none().then_some(position));
            position =
                Position { offset: position.offset + get_record_bytes(&prefix), height: position.height + 1 };
        }
        Ok(Some((uncertified, position)))
    }
}

/// Without a schedule, only a block that the node knows first-hand, and has no certificate of, needs none.
fn list_required_heights(context: &Context, heights: Range<u64>) -> Result<BTreeSet<u64>, StoreError> {
    let (store, declarations) = (&context.store, context.genesis.get_declarations());
    if context.has_schedule() {
        return Ok(heights.filter(|&height| declarations.requires_certificate(height)).collect());
    }
    let first_hand_heights = load_first_hand_heights(store)?;
    let is_required = |&height: &u64| {
        height >= store.get_inherited_next_height() && !first_hand_heights.contains(&height)
            || store.get_interval_summary(get_interval(height)).get_held_heights().contains(height)
    };
    Ok(heights.filter(is_required).collect())
}
