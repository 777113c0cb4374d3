//! Verifies an existing output file against the stored headers, and plans its repair. It never writes, so a
//! file that it refuses is unchanged. See `journal/output-resume.md`.

use std::collections::VecDeque;
use std::ops::Range;

use cistern_ledger::{CHECKPOINT_INTERVAL, Certificate, ChainCursor, ChainVerifier, Header, RecordPrefix};
use rayon::prelude::*;

use super::OutputFault;
use super::checkpoint::Position;
use super::reader::{RecordReader, get_record_bytes};
use crate::executor::context::Context;

/// This much is read sequentially, and then verified in parallel.
const BATCH_BYTES: u64 = 4 << 20;
/// Bounds the memory of the planned repairs.
const MAX_REPAIR_COUNT: usize = 4096;
/// A prefix that differs from the true one in at most this many bytes has none of the hashes of another block.
const MAX_DECAYED_PREFIX_BYTES: usize = 8;

/// A record to overwrite once its block is delivered.
pub(super) struct Repair {
    pub(super) position: Position,
    /// Fixed in advance, because a record with another certificate would not fit.
    pub(super) prefix: Vec<u8>,
    pub(super) record_bytes: u64,
}

impl Repair {
    fn get_end(&self) -> Position {
        Position { offset: self.position.offset + self.record_bytes, height: self.position.height + 1 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::executor) enum ScanState {
    Running,
    /// The next step needs a header that the store lacks.
    AwaitingHeaders,
    /// The next step needs the certificates of the scanner's `certificate_heights`.
    AwaitingCertificates,
    /// The file continues at the scanner's position. Any bytes after it are a torn tail that this node wrote.
    Finished,
}

enum RepairPlan {
    Found(Vec<Repair>),
    /// `is_consistent` is false if the damage contradicts the true records, so that only a later header can end it.
    NeedsHeaders {
        header_count: u64,
        is_consistent: bool,
    },
    Impossible,
}

pub(super) struct Scanner {
    pub(super) reader: RecordReader,
    /// Whether this node has written to the file before, so that its zeros may stem from a power loss.
    pub(super) is_own_file: bool,
    /// The file's length, less the trailing zeros of an own file.
    pub(super) content_bytes: u64,
    /// No block is delivered from this height on.
    pub(super) end_height: u64,
    /// Each record before this position is valid or in `repairs`.
    pub(super) position: Position,
    pub(super) last_record: Position,
    pub(super) repairs: VecDeque<Repair>,
    pub(super) certificate_heights: Range<u64>,
    /// See [`cistern_protocol::OutputNeeds::refusal`].
    pub(super) refusal: Option<(u64, String)>,
}

impl Scanner {
    /// Advances past one batch of valid records, or one damaged region.
    pub(super) fn scan_records(&mut self, context: &Context) -> Result<ScanState, OutputFault> {
        let Position { offset, height } = self.position;
        self.refusal = None;
        if offset >= self.content_bytes {
            return Ok(ScanState::Finished);
        }
        let end_height = context.get_intact_next_height().min(height.saturating_add(CHECKPOINT_INTERVAL));
        if height >= end_height {
            return Ok(ScanState::AwaitingHeaders);
        }
        let (cursor, headers) =
            (context.store.read_cursor(height)?, context.store.read_headers(height..end_height)?);
        if let Some(positions) = self.verify_records(self.position, cursor.clone(), &headers)? {
            (self.last_record, self.position) = positions;
            return Ok(ScanState::Running);
        }
        self.handle_invalid_record(context, cursor, &headers[0])
    }

    /// Verifies one batch from `start`. Returns the start and the end of the last record before any invalid one.
    pub(super) fn verify_records(
        &self,
        start: Position,
        mut cursor: ChainCursor,
        headers: &[Header],
    ) -> Result<Option<(Position, Position)>, OutputFault> {
        let (ledger, mut offset, mut records) = (&*self.reader.ledger, start.offset, Vec::new());
        for header in headers {
            let prefix = self.reader.read_prefix(offset)?.filter(|prefix| prefix.header == *header);
            let Some(prefix) = prefix.filter(|_| offset - start.offset < BATCH_BYTES) else { break };
            let body = self.reader.read_bytes(offset + prefix.byte_count as u64, header.body_length)?;
            offset += get_record_bytes(&prefix);
            records.push((offset, cursor.clone(), prefix, body));
            cursor.advance(ledger, header);
        }
        cistern_code::prepare_thread_pool();
        let invalid_index = records.par_iter().position_first(|(end_offset, cursor, prefix, body)| {
            *end_offset > self.reader.file_bytes
                || self.is_certificate_zeroed(*end_offset, prefix)
                || ledger.verify_body(&prefix.header, body).is_err()
                || !self.is_valid_prefix(cursor.clone(), prefix)
        });
        let get_end = |index: usize| Position { offset: records[index].0, height: headers[index].height + 1 };
        let last_index = invalid_index.unwrap_or(records.len()).checked_sub(1);
        Ok(last_index.map(|index| (index.checked_sub(1).map_or(start, get_end), get_end(index))))
    }

    /// Whether the zero tail starts within `prefix`, and may thus hide a certificate. A body of zeros is valid then.
    fn is_certificate_zeroed(&self, end_offset: u64, prefix: &RecordPrefix) -> bool {
        prefix.certificate.is_none()
            && end_offset - prefix.header.body_length > self.content_bytes
            && end_offset < self.reader.file_bytes
    }

    /// Accepts any valid certificate, and none where the chain rules require none.
    fn is_valid_prefix(&self, cursor: ChainCursor, prefix: &RecordPrefix) -> bool {
        let RecordPrefix { header, certificate, .. } = prefix.clone();
        ChainVerifier::new(cursor).push_header(&*self.reader.ledger, header, certificate).is_ok()
    }

    fn handle_invalid_record(
        &mut self,
        context: &Context,
        cursor: ChainCursor,
        header: &Header,
    ) -> Result<ScanState, OutputFault> {
        let Position { offset, height } = self.position;
        let prefix = self.reader.read_prefix(offset)?;
        let true_prefix = prefix.as_ref().filter(|prefix| prefix.header == *header);
        let is_whole = |prefix: &RecordPrefix| offset + prefix.byte_count as u64 <= self.reader.file_bytes;
        let plan = match true_prefix
            .filter(|prefix| is_whole(prefix) && self.is_valid_prefix(cursor.clone(), prefix))
        {
            Some(prefix) if !self.may_lack_certificate(prefix)? => self.plan_body_repair(prefix)?,
            valid_prefix => {
                // The length of a true record depends on its certificate, which arrives after its header.
                let heights = self.get_repair_heights(context);
                if std::mem::take(&mut self.certificate_heights) != heights {
                    self.certificate_heights = heights;
                    return Ok(ScanState::AwaitingCertificates);
                }
                let is_in_file = |repair: &Repair| repair.get_end().offset <= self.reader.file_bytes;
                match valid_prefix {
                    None => self.plan_prefix_repair(context, cursor, prefix.as_ref(), header)?,
                    Some(prefix) => match self.fit_records(context, true)? {
                        RepairPlan::Found(repairs) if self.is_own_file || repairs.iter().all(is_in_file) => {
                            RepairPlan::Found(repairs)
                        }
                        _ => self.plan_body_repair(prefix)?,
                    },
                }
            }
        };
        let (reason, end_offset) = match plan {
            RepairPlan::NeedsHeaders { header_count, is_consistent } => {
                let reason = "is damaged, and no repair fits the headers received so far";
                let cause = format!("output: {}", OutputFault::InvalidRecord { offset, height, reason });
                tracing::warn!("{cause}");
                self.refusal = (!is_consistent).then_some((header_count, cause));
                return Ok(ScanState::AwaitingHeaders);
            }
            RepairPlan::Impossible => match true_prefix {
                Some(prefix) => ("has an invalid or missing certificate", offset + get_record_bytes(prefix)),
                None => ("is not the block of the certified chain", offset),
            },
            RepairPlan::Found(repairs) => {
                let last_repair = repairs.last().expect("a plan has at least one repair");
                let end = last_repair.get_end();
                if end.height > self.end_height {
                    ("is damaged, and its repair needs blocks above until-height", end.offset)
                } else if self.repairs.len() + repairs.len() > MAX_REPAIR_COUNT {
                    // The advice to truncate must name the first damaged record.
                    let Position { offset, height } = self.repairs[0].position;
                    let reason = "is the first of too many damaged ones";
                    return Err(OutputFault::InvalidRecord { offset, height, reason });
                } else {
                    (self.last_record, self.position) = (last_repair.position, end);
                    self.repairs.extend(repairs);
                    return Ok(ScanState::Running);
                }
            }
        };
        if self.is_own_file && end_offset > self.content_bytes {
            return Ok(ScanState::Finished);
        }
        Err(OutputFault::InvalidRecord { offset, height, reason })
    }

    /// A certificate whose length decays to 0, or is lost with the power, leaves a valid `prefix`, but the next record
    /// does not follow it.
    fn may_lack_certificate(&self, prefix: &RecordPrefix) -> Result<bool, OutputFault> {
        let end_offset = self.position.offset + get_record_bytes(prefix);
        Ok(prefix.certificate.is_none()
            && (self.is_own_file || end_offset < self.content_bytes)
            && self
                .reader
                .read_prefix(end_offset)?
                .is_none_or(|child| child.header.parent_id != prefix.header.id))
    }

    fn plan_body_repair(&self, prefix: &RecordPrefix) -> Result<RepairPlan, OutputFault> {
        Ok(RepairPlan::Found(vec![Repair {
            position: self.position,
            prefix: self.reader.read_bytes(self.position.offset, prefix.byte_count as u64)?,
            record_bytes: get_record_bytes(prefix),
        }]))
    }

    /// The heights that a repair from the current position may cover.
    fn get_repair_heights(&self, context: &Context) -> Range<u64> {
        let height = self.position.height;
        height..context.get_intact_next_height().clamp(height + 1, height + MAX_REPAIR_COUNT as u64)
    }

    /// `prefix` is what the file has in place of a valid prefix of `header`.
    fn plan_prefix_repair(
        &self,
        context: &Context,
        cursor: ChainCursor,
        prefix: Option<&RecordPrefix>,
        header: &Header,
    ) -> Result<RepairPlan, OutputFault> {
        let plan = self.fit_records(context, true)?;
        if let Some(prefix) = prefix.filter(|prefix| prefix.header.height == header.height) {
            let end_offset = self.position.offset + get_record_bytes(prefix);
            let child = self.reader.read_prefix(end_offset)?;
            let has_child = child.is_some_and(|child| child.header.parent_id == prefix.header.id);
            // The record is well-formed, so it has a false certificate, or a false part that its id does not
            // cover, or is a block of another chain.
            if end_offset == self.reader.file_bytes || has_child {
                // Nothing vouches for the header of a last record, unless its certificate does.
                let is_vouched =
                    has_child || prefix.certificate.is_some() && self.is_valid_prefix(cursor, prefix);
                let has_same_length =
                    matches!(&plan, RepairPlan::Found(repairs) if repairs[0].get_end().offset == end_offset);
                return Ok(if has_same_length && (prefix.header.id == header.id || !is_vouched) {
                    plan
                } else {
                    RepairPlan::Impossible
                });
            }
        }
        Ok(match (plan, self.fit_records(context, false)?) {
            (plan @ RepairPlan::Found(_), _)
            | (
                plan @ RepairPlan::NeedsHeaders { is_consistent: true, .. },
                RepairPlan::NeedsHeaders { .. },
            )
            | (plan, RepairPlan::Impossible)
            | (_, plan) => plan,
        })
    }

    /// Whether the body of `header` is at `offset`. An empty one shows nothing.
    fn has_body(&self, offset: u64, header: &Header) -> Result<bool, OutputFault> {
        let body = self.reader.read_bytes(offset, header.body_length)?;
        Ok(!body.is_empty()
            && body.len() as u64 == header.body_length
            && self.reader.ledger.verify_body(header, &body).is_ok())
    }

    /// Returns the valid certificate that follows the damaged `header` at `offset`. Nodes drop unscheduled certificates,
    /// and may have another of a different length.
    fn read_intact_certificate(
        &self,
        offset: u64,
        cursor: &ChainCursor,
        header: &Header,
    ) -> Result<Option<Certificate>, OutputFault> {
        let prefix = self.reader.read_prefix_with_header(offset, header)?;
        let is_valid =
            |prefix: &RecordPrefix| prefix.header == *header && self.is_valid_prefix(cursor.clone(), prefix);
        Ok(prefix.filter(is_valid).and_then(|prefix| prefix.certificate))
    }

    /// Lays true records over the damaged region, with its intact certificates, and else all stored ones or only the
    /// required ones. They fit
    /// if they end at a true header, or cover the end of the file and contradict none of its prefixes, other than
    /// those that this node wrote before a true certificate or body, or that have no body and differ in a few bytes.
    fn fit_records(&self, context: &Context, has_all_certificates: bool) -> Result<RepairPlan, OutputFault> {
        let (ledger, mut position) = (&*self.reader.ledger, self.position);
        let max_end_height = position.height + MAX_REPAIR_COUNT as u64;
        let heights = position.height..max_end_height.min(context.get_intact_next_height());
        let (mut certificates, mut page_end_height) = (Default::default(), heights.start);
        let (mut repairs, mut is_consistent) = (Vec::new(), true);
        let mut cursor = context.store.read_cursor(heights.start)?;
        for header in context.store.read_headers(heights.clone())? {
            if header.height == page_end_height {
                page_end_height = heights.end.min(header.height + context.get_page_header_count());
                certificates = context.read_certificates(header.height..page_end_height)?;
            }
            let actual_prefix = self.reader.read_prefix(position.offset)?;
            let has_header = actual_prefix.as_ref().is_some_and(|prefix| prefix.header == header);
            if has_header && !repairs.is_empty() {
                return Ok(RepairPlan::Found(repairs));
            }
            let is_required =
                header.height.is_multiple_of(CHECKPOINT_INTERVAL) || ledger.get_handover(&header).is_some();
            let intact_certificate = self.read_intact_certificate(position.offset, &cursor, &header)?;
            cursor.advance(ledger, &header);
            let certificate = (intact_certificate.as_ref())
                .or(certificates.get(&header.height).filter(|_| has_all_certificates || is_required));
            let mut prefix = Vec::new();
            ledger.write_record_prefix(&header, certificate, &mut prefix);
            let actual_bytes = self.reader.read_bytes(position.offset, prefix.len() as u64)?;
            let is_intact_or_lost =
                |(actual, expected): (&u8, &u8)| actual == expected || self.is_own_file && *actual == 0;
            let is_decayed = header.body_length == 0
                && actual_bytes.len() == prefix.len()
                && actual_bytes.iter().zip(&prefix).filter(|(actual, expected)| actual != expected).count()
                    <= MAX_DECAYED_PREFIX_BYTES;
            is_consistent = is_consistent
                && (has_header
                    || actual_bytes.iter().zip(&prefix).all(is_intact_or_lost)
                    || self.is_own_file
                        && (intact_certificate.is_some()
                            || is_decayed
                            || self.has_body(position.offset + prefix.len() as u64, &header)?));
            let repair = Repair { position, record_bytes: prefix.len() as u64 + header.body_length, prefix };
            position = repair.get_end();
            repairs.push(repair);
            if position.offset >= self.content_bytes {
                return Ok(if is_consistent { RepairPlan::Found(repairs) } else { RepairPlan::Impossible });
            }
        }
        Ok(if position.height < max_end_height {
            RepairPlan::NeedsHeaders { header_count: position.height, is_consistent }
        } else {
            RepairPlan::Impossible
        })
    }
}
