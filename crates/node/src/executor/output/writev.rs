//! Writes records with vectored writes, straight from the memory that holds their bodies.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::Buf;

use super::{OutputPiece, OutputRecord};

/// `IOV_MAX` on Linux.
const MAX_SLICES_PER_WRITE: usize = 1024;

/// Continues exactly where a failed write stopped, even within a record.
#[derive(Default)]
pub(super) struct RecordWriter {
    /// The unwritten pieces of the record at which a write failed, and that record's length. A retry writes
    /// these and not the record anew: a pipe cannot be rewound, and the store may hold another certificate.
    remainder: Option<(Vec<OutputPiece>, u64)>,
}

impl RecordWriter {
    /// Whether the last write failed, so that a part of its record may be written.
    pub(super) fn has_remainder(&self) -> bool {
        self.remainder.is_some()
    }

    /// Calls `on_written` with the length of each record that was written in full. After an error,
    /// the next call must start with the first record that was not.
    ///
    /// `write_slices` writes a prefix of its slices, and is told whether their pieces are frozen.
    pub(super) fn write_records(
        &mut self,
        write_slices: impl FnMut(&[IoSlice], bool) -> io::Result<usize>,
        records: Vec<OutputRecord>,
        mut on_written: impl FnMut(u64),
    ) -> io::Result<()> {
        let mut pieces = VecDeque::new();
        // For each record: its length, and the number of pieces up to its end.
        let mut extents = Vec::with_capacity(records.len());
        for record in records {
            let record_bytes = record.pieces.iter().map(|piece| piece.bytes.len() as u64).sum();
            let (record_pieces, record_bytes) =
                self.remainder.take().unwrap_or((record.pieces, record_bytes));
            pieces.extend(record_pieces);
            extents.push((record_bytes, pieces.len()));
        }
        let piece_count = pieces.len();
        let result = write_pieces(write_slices, &mut pieces);
        let written_count = piece_count - pieces.len();
        for (record_bytes, end_count) in extents {
            if end_count > written_count {
                self.remainder = Some((pieces.drain(..end_count - written_count).collect(), record_bytes));
                break;
            }
            on_written(record_bytes);
        }
        result
    }
}

/// Removes from `pieces` what it has written.
fn write_pieces(
    mut write_slices: impl FnMut(&[IoSlice], bool) -> io::Result<usize>,
    pieces: &mut VecDeque<OutputPiece>,
) -> io::Result<()> {
    while let Some(are_frozen) = pieces.front().map(OutputPiece::is_frozen) {
        let alike_pieces = pieces.iter().take_while(|piece| piece.is_frozen() == are_frozen);
        let slices: Vec<IoSlice> =
            alike_pieces.take(MAX_SLICES_PER_WRITE).map(|piece| IoSlice::new(&piece.bytes)).collect();
        let mut byte_count = match write_slices(&slices, are_frozen) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => result?,
        };
        while let Some(piece) = pieces.pop_front_if(|piece| piece.bytes.len() <= byte_count) {
            byte_count -= piece.bytes.len();
        }
        if let Some(piece) = pieces.front_mut() {
            piece.bytes.advance(byte_count);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use bytes::Bytes;

    use super::*;

    fn create_records(texts: &[[&'static str; 2]]) -> Vec<OutputRecord> {
        let create_record =
            |pieces: &[_; 2]| OutputRecord { pieces: pieces.map(|text| Bytes::from(text).into()).into() };
        texts.iter().map(create_record).collect()
    }

    #[test]
    fn retry_after_a_full_disk_continues_at_every_offset() {
        let texts = [["h0", "aaa"], ["h1", "b"], ["h2", "cccc"]];
        let expected = b"h0aaah1bh2cccc";
        for free_bytes in 0..expected.len() {
            let (mut writer, mut output, mut lengths) =
                (RecordWriter::default(), vec![0; free_bytes], Vec::new());
            let mut free_space = &mut output[..];
            writer
                .write_records(
                    |slices, _| free_space.write_vectored(slices),
                    create_records(&texts),
                    |length| lengths.push(length),
                )
                .unwrap_err();

            // The first record of the retry has another prefix, as if its certificate had been dropped.
            let mut remaining_texts = texts[lengths.len()..].to_vec();
            remaining_texts[0][0] = "x";
            let records = create_records(&remaining_texts);
            writer
                .write_records(
                    |slices, _| output.write_vectored(slices),
                    records,
                    |length| lengths.push(length),
                )
                .unwrap();
            assert_eq!(
                (&output[..], &lengths[..]),
                (&expected[..], &[5, 3, 6][..]),
                "free_bytes {free_bytes}"
            );
        }
    }
}
