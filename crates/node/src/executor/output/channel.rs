//! A sink that hands records to an asynchronous consumer.

use bytes::{Bytes, BytesMut};

use super::{OutputRecord, SinkError};
use crate::budget::SharedReservation;

/// The queue holds at most 1 MiB, and so keeps at most two large bodies in memory.
const CHANNEL_CAPACITY: usize = 4;
const MAX_PIECE_BYTES: usize = 256 << 10;

/// Smaller pieces are copied together, which is cheaper than a wakeup and an HTTP chunk for each.
const MIN_SHARED_BYTES: usize = 16 << 10;

/// Yields a block stream in pieces, as a `Stream` or by `recv().await`. After
/// [`remove_stream`](crate::executor::Executor::remove_stream) it yields the queued pieces and then ends.
pub type BlockReceiver = async_channel::Receiver<Bytes>;

#[derive(Clone)]
pub(super) struct ChannelSink {
    sender: async_channel::Sender<Bytes>,
    _reservation: Option<SharedReservation>,
}

impl ChannelSink {
    pub(super) fn new(reservation: Option<SharedReservation>) -> (Self, BlockReceiver) {
        let (sender, receiver) = async_channel::bounded(CHANNEL_CAPACITY);
        (Self { sender, _reservation: reservation }, receiver)
    }

    pub(super) fn close(&self) {
        self.sender.close();
    }

    pub(super) fn write_records(
        &self,
        records: Vec<OutputRecord>,
        next_height: &mut u64,
    ) -> Result<(), SinkError> {
        let record_count = records.len() as u64;
        let mut small_pieces = BytesMut::new();
        for piece in records.into_iter().flat_map(|record| record.pieces).map(|piece| piece.bytes) {
            if piece.len() < MIN_SHARED_BYTES {
                small_pieces.extend_from_slice(&piece);
            } else {
                self.send_piece(small_pieces.split().freeze())?;
                self.send_piece(piece)?;
            }
        }
        self.send_piece(small_pieces.freeze())?;
        *next_height += record_count;
        Ok(())
    }

    fn send_piece(&self, mut piece: Bytes) -> Result<(), SinkError> {
        while !piece.is_empty() {
            let part = piece.split_to(piece.len().min(MAX_PIECE_BYTES));
            self.sender.send_blocking(part).map_err(|_| SinkError::Closed)?;
        }
        Ok(())
    }
}
