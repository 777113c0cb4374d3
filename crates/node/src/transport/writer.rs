//! The sending half of a connection: queues, framing, encryption and socket writes.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use cistern_code::Buffer;
use cistern_protocol::{Message, RequestId, wire};
use tokio::sync::oneshot;

use super::hooks::ByteStream;
use super::rate_limit::Pause;
use super::record::{
    self, ALERT_TYPE, APPLICATION_DATA_TYPE, CLOSE_NOTIFY_ALERT, MAX_CONTENT_BYTES, RecordKey,
};
use super::{ConnectionError, SharedIo};

/// A peer that lets more control bytes than this queue up is not reading, and is disconnected. Queued
/// payloads are bounded by the protocol, which waits for `DataSent`.
pub(super) const MAX_QUEUED_CONTROL_BYTES: usize = 256 << 10;

/// The largest data part. A droplet of the default size fits in one, and so takes one `write`.
pub(super) const MAX_PART_BYTES: usize = 18 * MAX_CONTENT_BYTES;
const INITIAL_PART_BYTES: usize = 4 * MAX_CONTENT_BYTES;

/// The largest write: the queued control frames, a data start, a part's header and the part.
pub(super) const MAX_WRITE_BYTES: usize =
    record::get_sealed_bytes(MAX_QUEUED_CONTROL_BYTES + 64) + record::get_sealed_bytes(MAX_PART_BYTES);

/// What happens when a message has been written.
pub(super) enum Completion {
    /// The protocol gets `Event::DataSent`.
    DataSent(RequestId),
    /// The future of `MessageSender::send` completes, because this is dropped.
    Hook(#[expect(dead_code, reason = "only dropped")] oneshot::Sender<()>),
}

struct QueuedPayload {
    id: RequestId,
    payload: Buffer,
    sealed_bytes: usize,
    completion: Option<Completion>,
}

pub(super) struct Writer {
    key: RecordKey,
    /// Encoded control frames, which are sent before the next data part.
    frames: Vec<u8>,
    payloads: VecDeque<QueuedPayload>,
    /// Records that the stream has not accepted yet. It has no allocation while it is empty.
    unwritten: VecDeque<u8>,
    /// The size of the control frames in the batch that `unwritten` is the rest of.
    unwritten_control_bytes: usize,
    /// The completions of the messages that end in `unwritten`.
    unwritten_completions: Vec<Completion>,
    /// The completions of the messages in `frames`.
    frame_completions: Vec<Completion>,
    /// Follows what the stream accepts at once, so that little is left for `unwritten`.
    part_bytes: usize,
    /// Delays data parts under an upload limit. Control frames are charged too, but never wait.
    pause: Pause,
}

impl Writer {
    pub(super) fn new(key: RecordKey) -> Self {
        Self {
            key,
            frames: Vec::new(),
            payloads: VecDeque::new(),
            unwritten: VecDeque::new(),
            unwritten_control_bytes: 0,
            unwritten_completions: Vec::new(),
            frame_completions: Vec::new(),
            part_bytes: INITIAL_PART_BYTES,
            pause: Pause::default(),
        }
    }

    pub(super) fn queue_message(
        &mut self,
        message: Message,
        completion: Option<Completion>,
    ) -> Result<(), ConnectionError> {
        match message {
            Message::Data { id, payload } => {
                self.payloads.push_back(QueuedPayload { id, payload, sealed_bytes: 0, completion });
            }
            Message::Control(control) => {
                let queued_bytes = self.frames.len();
                wire::encode_control(&control, &mut self.frames)?;
                if self.frames.len() > MAX_QUEUED_CONTROL_BYTES {
                    self.frames.truncate(queued_bytes);
                    return Err(ConnectionError::NotReading);
                }
                self.frame_completions.extend(completion);
            }
        }
        Ok(())
    }

    /// Returns the memory of the control frames that the stream has not accepted.
    pub(super) fn count_control_bytes(&self) -> usize {
        self.frames.len() + self.unwritten_control_bytes.min(self.unwritten.capacity())
    }

    /// The payload that is being written, and about how many of its bytes the stream has accepted.
    pub(super) fn get_progress(&self) -> Option<(RequestId, u64)> {
        let queued = self.payloads.front()?;
        let sent_bytes = queued.sealed_bytes.saturating_sub(self.unwritten.len());
        (sent_bytes > 0).then_some((queued.id, sent_bytes as u64))
    }

    /// Writes once and returns the size of the write, which is 0 if nothing is queued.
    pub(super) fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut dyn ByteStream,
        shared: &mut SharedIo,
        handle_completion: impl FnMut(Completion),
    ) -> Poll<Result<usize, ConnectionError>> {
        let written_bytes = if self.unwritten.is_empty() {
            let sealed_bytes = self.seal_batch(context, shared)?;
            if sealed_bytes == 0 {
                return Pin::new(stream).poll_flush(context).map(|result| Ok(result.map(|()| 0)?));
            }
            self.write_batch(context, stream, &shared.ciphertext[..sealed_bytes])
        } else {
            let written_bytes = ready!(poll_write_some(context, stream, self.unwritten.as_slices().0))?;
            self.unwritten.drain(..written_bytes);
            Poll::Ready(Ok(written_bytes))
        };
        let written_bytes = ready!(written_bytes)?;
        if self.unwritten.is_empty() {
            self.unwritten.shrink_to_fit();
            self.unwritten_completions.drain(..).for_each(handle_completion);
        }
        Poll::Ready(Ok(written_bytes))
    }

    /// Returns the last bytes of the connection: what must complete the records already sent, the queued
    /// control frames and TLS's close_notify. Queued payloads are dropped.
    pub(super) fn seal_final_records(mut self, shared: &mut SharedIo) -> Result<Vec<u8>, ConnectionError> {
        if shared.counters.is_quota_used_up() {
            return Err(ConnectionError::QuotaUsedUp);
        }
        let output = &mut shared.ciphertext;
        let mut sealed_bytes = self.key.seal(APPLICATION_DATA_TYPE, &self.frames, output)?;
        sealed_bytes += self.key.seal(ALERT_TYPE, &CLOSE_NOTIFY_ALERT, &mut output[sealed_bytes..])?;
        self.unwritten.extend(&output[..sealed_bytes]);
        shared.counters.add_uploaded(sealed_bytes);
        Ok(self.unwritten.into())
    }

    /// Encrypts the queued control frames and the next data part into `shared.ciphertext`.
    fn seal_batch(
        &mut self,
        context: &mut Context<'_>,
        shared: &mut SharedIo,
    ) -> Result<usize, ConnectionError> {
        if shared.counters.is_quota_used_up() {
            return Err(ConnectionError::QuotaUsedUp);
        }
        let mut frames = std::mem::take(&mut self.frames);
        self.unwritten_control_bytes = frames.len();
        self.unwritten_completions.append(&mut self.frame_completions);
        let mut part: &[u8] = &[];
        let mut is_last_part = false;
        if let Some(queued) = self.payloads.front_mut()
            && let allowed_bytes @ 1.. = shared.counters.count_allowed_payload_bytes()
            && self.pause.poll_end(context).is_ready()
        {
            if queued.sealed_bytes == 0 {
                wire::encode_data_start(queued.id, queued.payload.len() as u64, &mut frames);
            }
            let rest = &queued.payload[queued.sealed_bytes..];
            part = &rest
                [..rest.len().min(shared.upload_limit.clamp_to_turn(self.part_bytes)).min(allowed_bytes)];
            if !part.is_empty() {
                wire::encode_data_part_header(part.len() as u32, &mut frames);
            }
            queued.sealed_bytes += part.len();
            is_last_part = part.len() == rest.len();
        }
        // The part starts a record of its own, so that it need not be copied next to the frames.
        let mut sealed_bytes = self.key.seal(APPLICATION_DATA_TYPE, &frames, &mut shared.ciphertext)?;
        sealed_bytes += self.key.seal(APPLICATION_DATA_TYPE, part, &mut shared.ciphertext[sealed_bytes..])?;
        shared.counters.add_uploaded(sealed_bytes);
        shared.upload_limit.charge(sealed_bytes, &mut self.pause);
        if is_last_part {
            self.unwritten_completions.extend(self.payloads.pop_front().and_then(|queued| queued.completion));
        }
        Ok(sealed_bytes)
    }

    fn write_batch(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut dyn ByteStream,
        batch: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = poll_write_some(context, stream, batch);
        let written_bytes = if let Poll::Ready(Ok(written_bytes)) = result { written_bytes } else { 0 };
        self.unwritten.extend(&batch[written_bytes..]);
        if written_bytes < batch.len() {
            self.part_bytes = (self.part_bytes / 2).next_multiple_of(MAX_CONTENT_BYTES);
        } else if written_bytes >= self.part_bytes {
            self.part_bytes = (self.part_bytes * 2).min(MAX_PART_BYTES);
        }
        result
    }
}

fn poll_write_some(
    context: &mut Context<'_>,
    stream: &mut dyn ByteStream,
    bytes: &[u8],
) -> Poll<io::Result<usize>> {
    match ready!(Pin::new(stream).poll_write(context, bytes)) {
        Ok(0) => Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
        result => Poll::Ready(result),
    }
}
