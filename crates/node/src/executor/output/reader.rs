//! Reads an output file whose content may be torn, damaged or foreign.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use cistern_ledger::{Certificate, Header, Ledger, Parsed, RecordPrefix};

const ZERO_SEARCH_BYTES: u64 = 64 << 10;

pub(super) struct RecordReader {
    pub(super) file: File,
    pub(super) file_bytes: u64,
    pub(super) ledger: Arc<dyn Ledger>,
}

impl RecordReader {
    /// Reads `byte_count` bytes, or fewer at the end of the file.
    pub(super) fn read_bytes(&self, offset: u64, byte_count: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; byte_count.min(self.file_bytes.saturating_sub(offset)) as usize];
        self.file.read_exact_at(&mut bytes, offset).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot read {} bytes at offset {offset}: {error}", bytes.len()),
            )
        })?;
        Ok(bytes)
    }

    /// Parses as if zeros followed the file, which yields the header before a torn certificate.
    pub(super) fn read_prefix(&self, offset: u64) -> io::Result<Option<RecordPrefix>> {
        Ok(self.parse_prefix(&self.read_prefix_bytes(offset)?))
    }

    /// Like [`read_prefix`](Self::read_prefix), as if the bytes before the certificate were those of `header`.
    pub(super) fn read_prefix_with_header(
        &self,
        offset: u64,
        header: &Header,
    ) -> io::Result<Option<RecordPrefix>> {
        // The two encodings differ from the first byte of the certificate's field on.
        let [uncertified, certified] = [None, Some(Certificate(vec![u8::MAX].into()))].map(|certificate| {
            let mut bytes = Vec::new();
            self.ledger.write_record_prefix(header, certificate.as_ref(), &mut bytes);
            bytes
        });
        let header_bytes = uncertified
            .into_iter()
            .zip(certified)
            .map_while(|(first, second)| (first == second).then_some(first));
        let mut bytes = self.read_prefix_bytes(offset)?;
        bytes.iter_mut().zip(header_bytes).for_each(|(actual, expected)| *actual = expected);
        Ok(self.parse_prefix(&bytes))
    }

    fn read_prefix_bytes(&self, offset: u64) -> io::Result<Vec<u8>> {
        let max_prefix_bytes = self.ledger.get_max_prefix_bytes();
        let mut bytes = self.read_bytes(offset, max_prefix_bytes)?;
        bytes.resize(max_prefix_bytes as usize, 0);
        Ok(bytes)
    }

    pub(super) fn parse_prefix(&self, bytes: &[u8]) -> Option<RecordPrefix> {
        match self.ledger.parse_record_prefix(bytes) {
            Ok(Parsed::Complete(prefix)) => Some(prefix),
            Ok(Parsed::Incomplete { .. }) | Err(_) => None,
        }
    }

    /// Returns the offset after the last byte that is not zero.
    pub(super) fn find_content_end(&self) -> io::Result<u64> {
        for index in (0..self.file_bytes.div_ceil(ZERO_SEARCH_BYTES)).rev() {
            let offset = index * ZERO_SEARCH_BYTES;
            let bytes = self.read_bytes(offset, ZERO_SEARCH_BYTES)?;
            if let Some(last_index) = bytes.iter().rposition(|&byte| byte != 0) {
                return Ok(offset + last_index as u64 + 1);
            }
        }
        Ok(0)
    }
}

pub(super) fn get_record_bytes(prefix: &RecordPrefix) -> u64 {
    prefix.byte_count as u64 + prefix.header.body_length
}
