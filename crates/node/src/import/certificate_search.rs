//! Finds the certificate that a record lacks in the files that overlap its input.

use std::path::PathBuf;

use cistern_ledger::{Certificate, Header, Ledger};

use super::input::InputScanner;
use super::{ImportError, ImportInput, Spool, StopFlag};

/// The records that one call of [`FileCursor::scan_records`] reads, so that its caller can stop or time out.
const MAX_SCANNED_RECORD_COUNT: usize = 256;

/// A position in each input. While the sought heights ascend, each file is scanned at most once.
pub(crate) struct CertificateSearch {
    cursors: Vec<FileCursor>,
    last_height: u64,
}

/// It keeps no file open, since there may be thousands.
#[derive(Clone)]
pub(crate) struct FileCursor {
    input: ImportInput,
    offset: u64,
    /// No record from `offset` on is below this height.
    min_height: u64,
}

impl CertificateSearch {
    pub(crate) fn new(inputs: impl IntoIterator<Item = ImportInput>) -> Self {
        let cursors = inputs.into_iter().map(|input| FileCursor { input, offset: 0, min_height: 0 });
        Self { cursors: cursors.collect(), last_height: 0 }
    }

    pub(crate) fn get_input_count(&self) -> usize {
        self.cursors.len()
    }

    /// Returns the first input from `first_index` on that may still have a certificate of `height`, with its index.
    pub(crate) fn find_cursor(
        &mut self,
        first_index: usize,
        height: u64,
    ) -> Option<(usize, &mut FileCursor)> {
        if height < std::mem::replace(&mut self.last_height, height) {
            self.cursors.iter_mut().for_each(|cursor| (cursor.offset, cursor.min_height) = (0, 0));
        }
        let mut cursors = self.cursors.iter_mut().enumerate().skip(first_index);
        cursors.find(|(_, cursor)| cursor.min_height <= height && cursor.min_height != u64::MAX)
    }
}

impl FileCursor {
    /// Advances toward the record of `header`, and returns its unverified certificate if it gets there.
    pub(crate) fn scan_records(&mut self, ledger: &dyn Ledger, header: &Header) -> Option<Certificate> {
        self.try_scan_records(ledger, header).unwrap_or_else(|error| {
            tracing::warn!("cannot search for the certificate of height {}: {error}", header.height);
            self.min_height = u64::MAX;
            None
        })
    }

    fn try_scan_records(
        &mut self,
        ledger: &dyn Ledger,
        header: &Header,
    ) -> Result<Option<Certificate>, ImportError> {
        // A pipe can be read only once.
        if !matches!(&self.input, ImportInput::Path(path) if path.is_file()) {
            self.min_height = u64::MAX;
            return Ok(None);
        }
        let mut scanner = InputScanner::open(self.input.clone(), StopFlag::default())?;
        scanner.skip_bytes(self.offset)?;
        // The bodies of a regular file are skipped, so the spool stays empty.
        let mut spool = Spool::new(PathBuf::new(), 0);
        for _ in 0..MAX_SCANNED_RECORD_COUNT {
            let Some((prefix, location)) = scanner.scan_record(ledger, &mut spool)? else {
                self.min_height = u64::MAX;
                break;
            };
            (self.offset, self.min_height) = (location.offset, prefix.header.height);
            if prefix.header.id == header.id && prefix.certificate.is_some() {
                return Ok(prefix.certificate);
            }
            if self.min_height <= header.height {
                self.offset += location.record_bytes;
                self.min_height = self.min_height.saturating_add(1);
            }
            if self.min_height > header.height {
                break;
            }
        }
        Ok(None)
    }
}
