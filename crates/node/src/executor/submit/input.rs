//! Reads a submitted block stream in groups of headers, with one body in memory at a time.

use std::io::{self, BufReader, Read, Seek, SeekFrom};

use bytes::Bytes;
use cistern_code::BufferPool;
use cistern_ledger::{
    CHECKPOINT_INTERVAL, ChainError, FormatError, Ledger, Parsed, RecordPrefix, VerifiedBody, check_schedule,
    has_unscheduled_certificate,
};

use super::{MAX_RETAINED_BYTES, SubmitError};

/// A group ends at the first certificate after this many bytes of headers and certificates, at the latest.
const GROUP_PREFIX_BYTES: usize = 1 << 20;

/// A record whose body is still in the input.
pub(super) struct LocatedRecord {
    pub(super) prefix: RecordPrefix,
    body_offset: u64,
}

pub(super) struct RecordInput<'a, Source> {
    ledger: &'a dyn Ledger,
    reader: BufReader<Source>,
    /// The position of `reader`.
    read_offset: u64,
    /// The start of the first record that is in no group yet.
    record_offset: u64,
    total_bytes: u64,
    /// The height that the record at `record_offset` must have, unless it is the first.
    next_height: Option<u64>,
    /// The certificates read so far that are outside the schedule.
    pub(super) unscheduled_count: u64,
}

impl<'a, Source: Read + Seek> RecordInput<'a, Source> {
    pub(super) fn new(ledger: &'a dyn Ledger, mut source: Source) -> Result<Self, SubmitError> {
        let total_bytes = source.seek(SeekFrom::End(0))?;
        let reader = BufReader::new(source);
        Ok(Self {
            ledger,
            reader,
            read_offset: total_bytes,
            record_offset: 0,
            total_bytes,
            next_height: None,
            unscheduled_count: 0,
        })
    }

    pub(super) fn has_records(&self) -> bool {
        self.record_offset < self.total_bytes
    }

    /// Reads the next group. Consecutive heights and certified checkpoints bound its size on any input.
    pub(super) fn read_group(&mut self) -> Result<Vec<LocatedRecord>, SubmitError> {
        let (mut records, mut prefix_bytes, mut body_bytes) = (Vec::<LocatedRecord>::new(), 0, 0);
        while self.has_records() {
            let record = self.locate_record()?;
            let (height, is_certified) = (record.prefix.header.height, record.prefix.certificate.is_some());
            let expected_height = self.next_height.replace(height.wrapping_add(1)).unwrap_or(height);
            if height != expected_height {
                return Err(ChainError::UnexpectedHeight { height, expected_height }.into());
            }
            if !is_certified && height.is_multiple_of(CHECKPOINT_INTERVAL) {
                return Err(ChainError::MissingCertificate { height }.into());
            }
            // An uncertified last record has an error of its own.
            if self.has_records() {
                check_schedule(self.ledger, &record.prefix)?;
            }
            self.unscheduled_count += u64::from(has_unscheduled_certificate(self.ledger, &record.prefix));
            prefix_bytes += record.prefix.byte_count;
            body_bytes += record.prefix.header.body_length;
            records.push(record);
            // Bodies that do not stay in memory are read and hashed twice.
            if is_certified && (prefix_bytes >= GROUP_PREFIX_BYTES || body_bytes >= MAX_RETAINED_BYTES / 2) {
                break;
            }
        }
        Ok(records)
    }

    /// Reads the body of `record`, whose header must be verified.
    pub(super) fn read_body(
        &mut self,
        record: &LocatedRecord,
        pool: &BufferPool,
    ) -> Result<VerifiedBody, SubmitError> {
        let header = &record.prefix.header;
        let mut body = pool.take(header.body_length as usize);
        self.read_at(record.body_offset, &mut body)?;
        VerifiedBody::verify(self.ledger, header, Bytes::from_owner(body))
            .map_err(|error| SubmitError::Invalid(error.to_string()))
    }

    fn locate_record(&mut self) -> Result<LocatedRecord, SubmitError> {
        let (offset, remaining_bytes) = (self.record_offset, self.total_bytes - self.record_offset);
        let check_length = |byte_count: u64| {
            let error = FormatError::TruncatedRecord { offset, byte_count: remaining_bytes as usize };
            if byte_count <= remaining_bytes { Ok(byte_count) } else { Err(ChainError::from(error)) }
        };
        let mut bytes = Vec::new();
        let prefix = loop {
            match self.ledger.parse_record_prefix(&bytes).map_err(ChainError::from)? {
                Parsed::Complete(prefix) => break prefix,
                Parsed::Incomplete { min_length } => {
                    check_length(min_length as u64)?;
                    let read_bytes = bytes.len();
                    bytes.resize(min_length, 0);
                    self.read_at(offset + read_bytes as u64, &mut bytes[read_bytes..])?;
                }
            }
        };
        let prefix_bytes = prefix.byte_count as u64;
        self.record_offset += check_length(prefix_bytes.saturating_add(prefix.header.body_length))?;
        Ok(LocatedRecord { prefix, body_offset: offset + prefix_bytes })
    }

    /// A relative seek keeps the buffer, so small records take no system call each.
    fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.reader.seek_relative(offset as i64 - self.read_offset as i64)?;
        self.read_offset = offset + buffer.len() as u64;
        self.reader.read_exact(buffer)
    }
}
