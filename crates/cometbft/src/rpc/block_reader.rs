//! Reads the protobuf `Block` of a record as it arrives, so that a call never has its transactions in memory.

use std::io;

use bytes::{Buf, BytesMut};
use cistern_ledger::{Ledger, Parsed};
use cistern_node::BlockStream;
use futures_util::TryStreamExt;
use prost::{decode_length_delimiter, encode_length_delimiter};

const MAX_VARINT_BYTES: usize = 10;
/// The keys of `Block.data` and of `Data.txs`.
const DATA_KEY: usize = 2 << 3 | 2;
const TRANSACTION_KEY: usize = 1 << 3 | 2;

pub(super) struct BlockReader {
    stream: BlockStream,
    buffer: BytesMut,
    /// The bytes of the body that were taken, and their number at the end of the current `data` field.
    offset: usize,
    data_end: usize,
    /// The encoding of the fields other than `data`, so far.
    pub(super) other_fields: Vec<u8>,
}

fn create_format_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the block is not a protobuf Block")
}

impl BlockReader {
    /// Skips the prefix of the one record of `stream`. The node has the whole record once this returns.
    pub(super) async fn open(ledger: &dyn Ledger, stream: BlockStream) -> io::Result<Self> {
        let mut reader =
            Self { stream, buffer: BytesMut::new(), offset: 0, data_end: 0, other_fields: Vec::new() };
        loop {
            match ledger.parse_record_prefix(&reader.buffer).map_err(io::Error::other)? {
                Parsed::Complete(prefix) => {
                    reader.buffer.advance(prefix.byte_count);
                    return Ok(reader);
                }
                Parsed::Incomplete { min_length } if reader.fill_buffer(min_length).await? => {}
                Parsed::Incomplete { .. } => return Err(create_format_error()),
            }
        }
    }

    /// Returns whether the buffer has `min_length` bytes. Otherwise it has the rest of the body.
    async fn fill_buffer(&mut self, min_length: usize) -> io::Result<bool> {
        while self.buffer.len() < min_length
            && let Some(piece) = self.stream.try_next().await.map_err(io::Error::other)?
        {
            self.buffer.extend_from_slice(&piece);
        }
        Ok(self.buffer.len() >= min_length)
    }

    pub(super) async fn take_bytes(&mut self, byte_count: usize) -> io::Result<BytesMut> {
        if !self.fill_buffer(byte_count).await? {
            return Err(create_format_error());
        }
        self.offset += byte_count;
        Ok(self.buffer.split_to(byte_count))
    }

    async fn take_varint(&mut self) -> io::Result<usize> {
        self.fill_buffer(MAX_VARINT_BYTES).await?;
        let buffered_bytes = self.buffer.len();
        let value = decode_length_delimiter(&mut self.buffer).map_err(|_| create_format_error())?;
        self.offset += buffered_bytes - self.buffer.len();
        Ok(value)
    }

    /// Returns the length of the next transaction, whose bytes the caller must take, or `None` at the end of the block.
    pub(super) async fn find_transaction(&mut self) -> io::Result<Option<usize>> {
        while self.fill_buffer(1).await? {
            let is_in_data = self.offset < self.data_end;
            let key = self.take_varint().await?;
            let varint = if matches!(key & 7, 0 | 2) { Some(self.take_varint().await?) } else { None };
            let byte_count = match (key & 7, varint) {
                (0, _) => 0,
                (1, _) => 8,
                (2, Some(length)) => length,
                (5, _) => 4,
                _ => return Err(create_format_error()),
            };
            match (is_in_data, key) {
                (true, TRANSACTION_KEY) => return Ok(Some(byte_count)),
                (true, _) => _ = self.take_bytes(byte_count).await?,
                (false, DATA_KEY) => self.data_end = self.offset.saturating_add(byte_count),
                (false, _) => {
                    for value in std::iter::once(key).chain(varint) {
                        encode_length_delimiter(value, &mut self.other_fields)?;
                    }
                    let bytes = self.take_bytes(byte_count).await?;
                    self.other_fields.extend_from_slice(&bytes);
                }
            }
        }
        Ok(None)
    }
}
