//! Keeps the unsent parts of fetched bodies in one unnamed file, so that a slow client causes no second download.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use crc_fast::crc32_iscsi as compute_checksum;
use parking_lot::Mutex;
use rangemap::RangeSet;

const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub(crate) struct ReadSpool {
    /// It is deleted once no body is in it.
    file: Mutex<Weak<File>>,
    /// Never locked during I/O.
    used_offsets: Mutex<RangeSet<u64>>,
}

/// Yields the pieces that were written, and blocks on the disk.
pub(crate) struct SpooledPieces {
    spool: Arc<ReadSpool>,
    file: Arc<File>,
    offsets: Range<u64>,
    /// The offset, length and checksum of each piece that is not read yet.
    pieces: std::vec::IntoIter<(u64, usize, u32)>,
}

impl ReadSpool {
    /// Writes `pieces`, which have `byte_count` bytes in total, at least one. It blocks on the disk.
    pub(crate) fn write_pieces(
        self: Arc<Self>,
        directory: &Path,
        byte_count: u64,
        pieces: impl Iterator<Item = Bytes>,
    ) -> io::Result<SpooledPieces> {
        let file = self.open_file(directory)?;
        let offsets = self.reserve_offsets(byte_count).ok_or(io::ErrorKind::QuotaExceeded)?;
        let (mut offset, mut entries) = (offsets.start, Vec::new());
        let mut spooled = SpooledPieces { spool: self, file, offsets, pieces: Default::default() };
        for piece in pieces {
            spooled.file.write_all_at(&piece, offset)?;
            entries.push((offset, piece.len(), compute_checksum(&piece)));
            offset += piece.len() as u64;
        }
        spooled.pieces = entries.into_iter();
        Ok(spooled)
    }

    fn open_file(&self, directory: &Path) -> io::Result<Arc<File>> {
        let mut current = self.file.lock();
        let file = current.upgrade().map_or_else(|| tempfile::tempfile_in(directory).map(Arc::new), Ok)?;
        *current = Arc::downgrade(&file);
        Ok(file)
    }

    fn reserve_offsets(&self, byte_count: u64) -> Option<Range<u64>> {
        let mut used_offsets = self.used_offsets.lock();
        let start =
            used_offsets.gaps(&(0..MAX_FILE_BYTES)).find(|gap| gap.end - gap.start >= byte_count)?.start;
        used_offsets.insert(start..start + byte_count);
        Some(start..start + byte_count)
    }
}

impl Iterator for SpooledPieces {
    type Item = io::Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        let (offset, byte_count, checksum) = self.pieces.next()?;
        let mut piece = vec![0; byte_count];
        Some(self.file.read_exact_at(&mut piece, offset).and_then(|()| {
            if compute_checksum(&piece) == checksum {
                Ok(piece.into())
            } else {
                Err(io::Error::other("checksum mismatch"))
            }
        }))
    }
}

impl Drop for SpooledPieces {
    fn drop(&mut self) {
        self.spool.used_offsets.lock().remove(self.offsets.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn space_is_reused_and_damage_is_detected() {
        let (spool, directory) = (Arc::new(ReadSpool::default()), tempfile::tempdir().unwrap());
        let write_body = |byte| {
            let pieces = std::iter::repeat_n(Bytes::from(vec![byte; 5]), 2);
            spool.clone().write_pieces(directory.path(), 10, pieces).unwrap()
        };
        let (first, second) = (write_body(1), write_body(2));
        drop(first);
        let mut third = write_body(3);
        assert_eq!(third.file.metadata().unwrap().len(), 20);
        assert_eq!(Vec::from_iter(second.flat_map(Result::unwrap)), [2; 10]);
        third.file.write_all_at(&[0], 7).unwrap();
        assert_eq!(third.next().unwrap().unwrap(), vec![3; 5]);
        assert!(third.next().unwrap().is_err());
        drop(third);
        assert!(spool.file.lock().upgrade().is_none());
    }
}
