//! Checks that the existing records of an output file have every certificate that the network keeps.
//!
//! A record cannot gain one in place, since that would move all later records.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::certificates::get_interval;
use cistern_ledger::Certificate;
use cistern_store::StoreError;

use super::OutputFault;
use super::checkpoint::Position;
use super::reader::get_record_bytes;
use super::scan::{ScanState, Scanner};
use crate::executor::context::Context;

/// The protocol keeps the recovered certificates of twice as many heights.
const BATCH_RECORD_COUNT: u64 = 1024;

pub(super) struct CertificateCheck {
    /// The first record that is not checked.
    pub(super) position: Position,
    /// The records below this height are unchanged since this node verified or wrote them.
    pub(super) unchanged_end_height: u64,
    /// Whether the scanner has finished. It must not run during the check, which uses its `certificate_heights`.
    pub(super) is_running: bool,
}

impl CertificateCheck {
    /// Takes one step through the records that `scanner` has accepted. Returns `None` if one of them is damaged.
    pub(super) fn check_batch(
        &mut self,
        context: &Context,
        scanner: &mut Scanner,
    ) -> Result<Option<ScanState>, OutputFault> {
        let heights =
            self.position.height..scanner.position.height.min(self.position.height + BATCH_RECORD_COUNT);
        // One read for each record takes hours for a large file on a hard disk. The length of a batch takes one.
        let is_length_known = heights.end <= self.unchanged_end_height
            && (get_interval(heights.start)..=get_interval(heights.end))
                .all(|interval| context.store.get_interval_summary(interval).coded_heights.is_empty());
        if std::mem::take(&mut scanner.certificate_heights) != heights {
            if !is_length_known {
                let Some((uncertified, end)) = self.list_uncertified(scanner, heights.end)? else {
                    return Ok(None);
                };
                if uncertified.is_empty() {
                    self.position = end;
                    return Ok(Some(ScanState::Running));
                }
            }
            scanner.certificate_heights = heights;
            return Ok(Some(ScanState::AwaitingCertificates));
        }

        let certificates = match context.read_certificates(heights.clone()) {
            // The next step waits for the certificates of the damaged file.
            Err(StoreError::Damaged(_)) if context.get_intact_next_height() >= heights.end => {
                context.publish_changes();
                return Ok(Some(ScanState::Running));
            }
            result => result?,
        };
        if is_length_known
            && let Some(end) = self.find_complete_end(context, scanner, heights.clone(), &certificates)?
        {
            self.position = end;
            return Ok(Some(ScanState::Running));
        }
        let Some((uncertified, end)) = self.list_uncertified(scanner, heights.end)? else { return Ok(None) };
        if let Some(&Position { offset, height }) =
            uncertified.iter().find(|record| certificates.contains_key(&record.height))
        {
            let reason = "is the first without a certificate that the network keeps, which only \
                          --allow-missing-certificates accepts";
            return Err(OutputFault::InvalidRecord { offset, height, reason });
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
