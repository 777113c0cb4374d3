//! Incremental parsing and writing of block streams.

use std::sync::Arc;

use bytes::{Buf, BytesMut};

use crate::{Certificate, FormatError, Header, Ledger, Record};

/// The result of parsing input that may be incomplete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Parsed<T> {
    /// The input starts with a whole item.
    Complete(T),
    /// The input ends inside the item.
    Incomplete {
        /// A lower bound on the item's total length, greater than the length of the input. A reader that
        /// extends the input to exactly this length never reads past the item.
        min_length: usize,
    },
}

/// The part of a record that precedes the body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordPrefix {
    /// The unverified header.
    pub header: Header,
    /// The unverified certificate, if the record has one.
    pub certificate: Option<Certificate>,
    /// The encoded length of the prefix, which is the offset of the body in the record.
    pub byte_count: usize,
}

/// Removes one record from the start of `input`, or leaves `input` unchanged if it has no whole record.
///
/// With `Bytes` or `BytesMut` as the input, the body shares the input's memory.
pub fn parse_record(
    ledger: &dyn Ledger,
    input: &mut (impl Buf + AsRef<[u8]>),
) -> Result<Parsed<Record>, FormatError> {
    let RecordPrefix { header, certificate, byte_count } = match ledger.parse_record_prefix(input.as_ref())? {
        Parsed::Complete(prefix) => prefix,
        Parsed::Incomplete { min_length } => return Ok(Parsed::Incomplete { min_length }),
    };
    let body_length = usize::try_from(header.body_length).unwrap_or(usize::MAX);
    let min_length = byte_count.saturating_add(body_length);
    if input.remaining() < min_length {
        return Ok(Parsed::Incomplete { min_length });
    }
    input.advance(byte_count);
    Ok(Parsed::Complete(Record { header, certificate, body: input.copy_to_bytes(body_length) }))
}

/// Appends the encoding of `record` to `output`.
pub fn write_record(ledger: &dyn Ledger, record: &Record, output: &mut Vec<u8>) {
    ledger.write_record_prefix(&record.header, record.certificate.as_ref(), output);
    output.extend_from_slice(&record.body);
}

/// Splits a block stream that arrives in chunks of any size into records.
#[derive(Debug)]
pub struct RecordParser {
    ledger: Arc<dyn Ledger>,
    buffer: BytesMut,
    offset: u64,
}

impl RecordParser {
    /// Creates a parser that is at the start of a record.
    pub fn new(ledger: Arc<dyn Ledger>) -> Self {
        Self { ledger, buffer: BytesMut::new(), offset: 0 }
    }

    /// Appends the next chunk of the stream.
    pub fn push_bytes(&mut self, chunk: &[u8]) {
        self.buffer.extend_from_slice(chunk);
    }

    /// Returns the next record, or `None` if more input is needed.
    pub fn pop_record(&mut self) -> Result<Option<Record>, FormatError> {
        let buffered_length = self.buffer.len();
        let Parsed::Complete(record) = parse_record(&*self.ledger, &mut self.buffer)? else {
            return Ok(None);
        };
        self.offset += (buffered_length - self.buffer.len()) as u64;
        Ok(Some(record))
    }

    /// Returns the stream offset of the end of the last record that was returned.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    /// Checks that the stream ended at a record boundary. Call it after `pop_record` returned `None`.
    pub fn finish(&self) -> Result<(), FormatError> {
        match self.buffer.len() {
            0 => Ok(()),
            byte_count => Err(FormatError::TruncatedRecord { offset: self.offset, byte_count }),
        }
    }
}
