//! Finds where an existing output file continues, without changing it. See `journal/output-resume.md`.
//!
//! Records up to the checkpoint are durable and are not read. Those after it are verified in full, because a
//! power loss can leave zeros anywhere among them. With no checkpoint, only the record prefixes are read, and
//! the last [`UNSYNCED_WINDOW_BYTES`] are verified in full.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use cistern_ledger::{BlockId, ChainCursor, ChainVerifier, Header, Ledger, Parsed, RecordPrefix};
use cistern_store::Store;

use super::OutputFault;
use super::checkpoint::Checkpoint;

/// How much of a file with no checkpoint is assumed to be possibly unsynced.
const UNSYNCED_WINDOW_BYTES: u64 = 1 << 30;

/// A record boundary in the output file.
#[derive(Clone, Copy, Debug)]
pub(super) struct Position {
    pub(super) offset: u64,
    pub(super) next_height: u64,
    /// The id that the file names for the block before `next_height`; `None` if it has no header.
    parent_id: Option<BlockId>,
}

impl Position {
    fn before_header(offset: u64, header: &Header) -> Self {
        Self { offset, next_height: header.height, parent_id: Some(header.parent_id) }
    }

    /// Returns whether the store has the header that [`confirm`](Self::confirm) needs.
    pub(super) fn can_confirm(&self, store: &Store) -> bool {
        self.parent_id.is_none() || store.read_cursor(self.next_height).is_ok()
    }

    /// Checks that the records before this position are of the store's chain. Their last id commits to all.
    pub(super) fn confirm(&self, store: &Store) -> Result<(), OutputFault> {
        let Some(parent_id) = self.parent_id else { return Ok(()) };
        let (height, expected_id) = (self.next_height, store.read_cursor(self.next_height)?.parent_id);
        if parent_id == expected_id {
            return Ok(());
        }
        Err(OutputFault::Foreign(format!(
            "height {height} has parent {expected_id}, but the file names {parent_id}"
        )))
    }
}

/// Returns the end of the last valid record of `file`.
pub(super) fn find_position(
    file: &File,
    canonical_path: &Path,
    from_height: Option<u64>,
    ledger: &dyn Ledger,
    store: &Store,
) -> Result<Position, OutputFault> {
    let scanner = Scanner { file, file_bytes: file.metadata()?.len(), ledger, store };
    let checkpoint = Checkpoint::load(store, canonical_path);
    let expected_height = from_height.unwrap_or(0);
    if scanner.is_torn_first_header(expected_height, checkpoint.is_some())? {
        return Ok(Position { offset: 0, next_height: expected_height, parent_id: None });
    }
    let first_prefix = scanner.read_prefix(0)?;
    let first_header =
        first_prefix.ok_or_else(|| OutputFault::Foreign("it does not start with a record".into()))?.header;
    let first = Position::before_header(0, &first_header);
    let is_confirmed = first.can_confirm(store);
    if is_confirmed {
        first.confirm(store)?;
    }
    let checkpoint_position =
        checkpoint.map(|checkpoint| scanner.locate_checkpoint(&checkpoint)).transpose()?.flatten();
    let (end, has_valid_certificate) =
        scanner.verify_records(checkpoint_position.map_or_else(|| scanner.find_window_start(first), Ok)?)?;
    // Arbitrary bytes can parse as a header of a height that the chain never reaches.
    if !(is_confirmed
        || checkpoint_position.is_some()
        || has_valid_certificate
        || from_height == Some(first.next_height))
    {
        return Err(OutputFault::Foreign(format!(
            "it has no valid certificate, and its first height {} is not from-height",
            first.next_height
        )));
    }
    match from_height {
        Some(from_height) if !(first.next_height..=end.next_height).contains(&from_height) => {
            Err(OutputFault::HeightMismatch {
                from_height,
                first_height: first.next_height,
                next_height: end.next_height,
            })
        }
        _ => Ok(end),
    }
}

struct Scanner<'a> {
    file: &'a File,
    file_bytes: u64,
    ledger: &'a dyn Ledger,
    store: &'a Store,
}

impl Scanner<'_> {
    /// Reads up to the length of the longest record prefix.
    fn read_prefix_bytes(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes =
            vec![0; self.ledger.get_max_prefix_bytes().min(self.file_bytes.saturating_sub(offset)) as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn read_prefix(&self, offset: u64) -> io::Result<Option<RecordPrefix>> {
        Ok(match self.ledger.parse_record_prefix(&self.read_prefix_bytes(offset)?) {
            Ok(Parsed::Complete(prefix)) => Some(prefix),
            Ok(Parsed::Incomplete { .. }) | Err(_) => None,
        })
    }

    /// Returns whether the file is empty, or starts with only a part of the prefix that the node writes
    /// for `height`, followed by zeros. Zeros alone identify nothing, so they count only in a file that this
    /// node started.
    fn is_torn_first_header(&self, height: u64, is_own_file: bool) -> io::Result<bool> {
        let bytes = self.read_prefix_bytes(0)?;
        let written = &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)];
        if written.is_empty() {
            return Ok(bytes.is_empty() || is_own_file);
        }
        let heights = height..height.saturating_add(1);
        let (Ok(headers), Ok(certificates)) =
            (self.store.read_headers(heights.clone()), self.store.read_certificates(heights))
        else {
            return Ok(false);
        };
        let mut expected = Vec::new();
        for header in &headers {
            self.ledger.write_record_prefix(
                header,
                certificates.first().map(|entry| &entry.1),
                &mut expected,
            );
        }
        Ok(written.len() < expected.len() && expected.starts_with(written))
    }

    /// Returns `None` if the file was shortened or replaced since the checkpoint.
    fn locate_checkpoint(&self, checkpoint: &Checkpoint) -> io::Result<Option<Position>> {
        let Some(record) = checkpoint.last_record else { return Ok(None) };
        let prefix = self.read_prefix(record.offset)?.filter(|prefix| prefix.header.id == record.id);
        Ok(prefix.map(|prefix| Position::before_header(record.offset, &prefix.header)))
    }

    /// Follows the parent links from `position` without reading bodies, and returns the last record boundary
    /// that is [`UNSYNCED_WINDOW_BYTES`] or more before their end.
    fn find_window_start(&self, mut position: Position) -> io::Result<Position> {
        let mut window = VecDeque::from([position]);
        while let Some(prefix) = self.read_prefix(position.offset)?
            && Some(prefix.header.parent_id) == position.parent_id
        {
            position = get_end_position(position, &prefix);
            // Sparse entries bound the window's length however small the records are.
            if window.back().is_some_and(|last| position.offset - last.offset >= UNSYNCED_WINDOW_BYTES / 16) {
                window.push_back(position);
            }
            while window.get(1).is_some_and(|second| position.offset - second.offset >= UNSYNCED_WINDOW_BYTES)
            {
                window.pop_front();
            }
        }
        Ok(window[0])
    }

    /// Returns the end of the valid records from `position` on, and whether one of them has a certificate.
    ///
    /// If the store's headers end before `position` and validators changed in between, the next certificate
    /// fails, and the records from there on are delivered again.
    fn verify_records(&self, mut position: Position) -> io::Result<(Position, bool)> {
        let known_cursor =
            self.store.read_cursor(position.next_height).unwrap_or_else(|_| self.store.get_cursor());
        let mut verifier = ChainVerifier::new(ChainCursor {
            next_height: position.next_height,
            parent_id: position.parent_id.unwrap_or_default(),
            parent_timestamp_ms: None,
            validators: known_cursor.validators,
        });
        let (mut body, mut has_valid_certificate) = (Vec::new(), false);
        while let Some(prefix) = self.read_prefix(position.offset)? {
            let end = get_end_position(position, &prefix);
            if end.offset > self.file_bytes || end.next_height == u64::MAX {
                break;
            }
            body.resize(prefix.header.body_length as usize, 0);
            self.file.read_exact_at(&mut body, position.offset + prefix.byte_count as u64)?;
            if self.ledger.verify_body(&prefix.header, &body).is_err()
                || verifier.push_header(self.ledger, prefix.header, prefix.certificate).is_err()
            {
                break;
            }
            has_valid_certificate |= !verifier.take_verified().is_empty();
            position = end;
        }
        Ok((position, has_valid_certificate))
    }
}

fn get_end_position(start: Position, prefix: &RecordPrefix) -> Position {
    Position {
        offset: start.offset + prefix.byte_count as u64 + prefix.header.body_length,
        next_height: prefix.header.height.saturating_add(1),
        parent_id: Some(prefix.header.id),
    }
}
