//! The receiving half of a connection: socket reads, decryption and frame decoding.

use std::any::Any;
use std::num::NonZeroU64;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use cistern_code::BufferPool;
use cistern_protocol::Message;
use cistern_protocol::wire::FrameDecoder;
use tokio::io::ReadBuf;
use tokio::net::TcpStream;

use super::hooks::ByteStream;
use super::rate_limit::{Pause, RateLimit};
use super::record::{MAX_RECORD_BYTES, Record, RecordKey, get_record_bytes};
use super::wake_threshold::WakeThreshold;
use super::writer::MAX_PART_BYTES;
use super::{ConnectionError, SharedIo};

/// The rate of bytes other than payload that one connection is read at. It bounds the CPU time that a flood
/// of control frames takes; about 12,000 requests a second pass.
const CONTROL_BYTES_PER_S: Option<NonZeroU64> = NonZeroU64::new(1 << 20);

/// Charged for each control frame, since a short one costs as much time as a longer one.
const CONTROL_FRAME_COST_BYTES: usize = 64;

/// One read takes the largest data part whole, and its records fit in an L2 cache.
const MAX_READ_BYTES: usize = MAX_PART_BYTES + MAX_RECORD_BYTES;

pub(super) struct Reader {
    key: RecordKey,
    pub(super) decoder: FrameDecoder,
    /// The start of a record that the last read ended in. It has no allocation between messages.
    partial_record: Vec<u8>,
    control_limit: RateLimit,
    pause: Pause,
    /// The bytes of the TLS handshake. They are charged with the first read, so that handshakes cannot delay all turns.
    uncharged_bytes: usize,
    wake_threshold: WakeThreshold,
}

impl Reader {
    pub(super) fn new(key: RecordKey, handshake_bytes: usize, pool: BufferPool) -> Self {
        Self {
            key,
            decoder: FrameDecoder::new(pool),
            partial_record: Vec::new(),
            control_limit: RateLimit::new(CONTROL_BYTES_PER_S),
            pause: Pause::default(),
            uncharged_bytes: handshake_bytes,
            wake_threshold: WakeThreshold::new(),
        }
    }

    pub(super) fn is_paused(&self) -> bool {
        !self.pause.has_ended()
    }

    /// Reads once, passes on each message that this completes, and returns the size of the read.
    pub(super) fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut dyn ByteStream,
        shared: &mut SharedIo,
        mut handle_message: impl FnMut(Message),
    ) -> Poll<Result<usize, ConnectionError>> {
        ready!(self.pause.poll_end(context));
        ready!(shared.download_limit.poll_credit(context));
        let (partial_record, free) = shared.ciphertext.split_at_mut(self.partial_record.len());
        let max_read_bytes = shared.download_limit.clamp_to_turn(MAX_READ_BYTES);
        let mut read_buffer = ReadBuf::new(&mut free[..max_read_bytes]);
        if Pin::new(&mut *stream).poll_read(context, &mut read_buffer)?.is_pending() {
            if let Some(socket) = get_socket(stream) {
                let record_bytes = self.partial_record.first_chunk().map_or(0, get_record_bytes);
                let min_bytes = record_bytes.saturating_sub(self.partial_record.len());
                self.wake_threshold.check_expiry(context, socket, min_bytes)?;
            }
            return Poll::Pending;
        }
        let read_bytes = read_buffer.filled().len();
        if read_bytes == 0 {
            return Poll::Ready(Err(ConnectionError::Closed));
        }
        shared.counters.add_downloaded(read_bytes);
        shared.download_limit.charge(read_bytes + std::mem::take(&mut self.uncharged_bytes), &mut self.pause);

        partial_record.copy_from_slice(&self.partial_record);
        let mut input = &mut shared.ciphertext[..self.partial_record.len() + read_bytes];
        let mut control_bytes = 0;
        while let Some(record) = Record::split_off(&mut input)? {
            control_bytes += self.decode_record(record, &mut handle_message)?;
        }
        self.partial_record = input.to_vec();
        self.control_limit.charge(control_bytes, &mut self.pause);
        if let Some(socket) = get_socket(stream) {
            // Records are longer than their content, so at least this much is still to come.
            let missing_bytes =
                self.decoder.get_missing_payload_bytes().saturating_sub(self.partial_record.len());
            self.wake_threshold.defer_wake(socket, missing_bytes.min(max_read_bytes))?;
        }
        Poll::Ready(Ok(read_bytes))
    }

    /// Decrypts and decodes one record, and returns the bytes to charge to `control_limit`.
    fn decode_record(
        &mut self,
        record: Record<'_>,
        handle_message: &mut impl FnMut(Message),
    ) -> Result<usize, ConnectionError> {
        let mut control_bytes =
            record.get_plaintext_bytes().saturating_sub(self.decoder.get_missing_part_bytes());
        let mut content = self.key.open(record)?;
        while let Some(message) = self.decoder.decode_next(&mut content)? {
            if matches!(message, Message::Control(_)) {
                control_bytes += CONTROL_FRAME_COST_BYTES;
            }
            handle_message(message);
        }
        Ok(control_bytes)
    }
}

/// Returns `None` if a hook wrapped the socket, since the wrapper may hold bytes that the kernel does not see.
pub(super) fn get_socket(stream: &dyn ByteStream) -> Option<&TcpStream> {
    (stream as &dyn Any).downcast_ref()
}
