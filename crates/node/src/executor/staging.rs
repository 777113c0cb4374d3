//! Holds submitted headers that are below an anchor, until later ones link them to it. A ledger posts in ascending order, so
//! unlike a peer it cannot be asked for the later headers first. See `journal/pinned-block.md`.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::path::Path;

use cistern_ledger::{ChainCursor, HeaderBatch, Ledger, VerifiedHeaders, verify_batch};
use cistern_store::Store;
use parking_lot::Mutex;

use super::block_error::BlockError;

/// Consecutive batches from the first missing header on. Only the chain worker changes them. Never locked during I/O.
#[derive(Default)]
pub(super) struct StagedHeaders(Mutex<Option<StagingFile>>);

struct StagingFile {
    /// Unnamed. Each batch follows its length as a little-endian `u64`.
    file: File,
    start_cursor: ChainCursor,
    end_cursor: ChainCursor,
}

impl StagedHeaders {
    /// Returns the cursor after the staged headers, if they start at `intact_next_height`.
    pub(super) fn get_end_cursor(&self, intact_next_height: u64) -> Option<ChainCursor> {
        let staged = self.0.lock();
        let staged =
            staged.as_ref().filter(|staged| staged.start_cursor.next_height == intact_next_height)?;
        Some(staged.end_cursor.clone())
    }

    pub(super) fn clear(&self) {
        self.take_file();
    }

    fn take_file(&self) -> Option<StagingFile> {
        self.0.lock().take()
    }

    /// Adds `headers`, which follow the staged ones, to a file in `directory`. An error discards all staged headers.
    pub(super) fn stage_headers(&self, directory: &Path, headers: &VerifiedHeaders) -> io::Result<()> {
        let certificates =
            headers.get_certificates().iter().map(|entry| (entry.height, entry.certificate.clone()));
        let Ok(batch) = HeaderBatch::from_headers(headers.get_headers(), certificates.collect()) else {
            return Ok(());
        };
        let (mut file, start_cursor) = match self.take_file() {
            Some(staged) => (staged.file, staged.start_cursor),
            None => (tempfile::tempfile_in(directory)?, headers.get_start_cursor().clone()),
        };
        let bytes = postcard::to_vec(&batch).map_err(io::Error::other)?;
        file.write_all(&(bytes.len() as u64).to_le_bytes())?;
        file.write_all(&bytes)?;
        *self.0.lock() =
            Some(StagingFile { file, start_cursor, end_cursor: headers.get_end_cursor().clone() });
        Ok(())
    }

    /// Moves the staged headers to `store`. Call it once a descendant of the last one has linked.
    pub(super) fn commit_headers(&self, ledger: &dyn Ledger, store: &Store) -> Result<(), BlockError> {
        let Some(StagingFile { file, start_cursor: mut cursor, end_cursor }) = self.take_file() else {
            return Ok(());
        };
        let mut reader = BufReader::new(file);
        reader.rewind()?;
        while cursor != end_cursor {
            let batch = read_batch(&mut reader)?;
            let headers = verify_batch(ledger, &cursor, &batch, |_| None).map_err(io::Error::other)?;
            store.append_headers(&headers)?;
            cursor = headers.get_end_cursor().clone();
        }
        Ok(())
    }
}

fn read_batch(reader: &mut impl Read) -> io::Result<HeaderBatch> {
    let (mut length, mut bytes) = ([0; 8], Vec::new());
    reader.read_exact(&mut length)?;
    reader.take(u64::from_le_bytes(length)).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
