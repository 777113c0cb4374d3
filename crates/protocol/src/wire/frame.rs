//! The frames that carry [`Message`]s over a byte stream.
//!
//! ```text
//! frame = u8 kind | u32 length | `length` bytes                      integers are little-endian
//!
//! kind 0, control:     a `Control` in postcard encoding
//! kind 1, data start:  u64 request id | u64 payload length
//! kind 2, data part:   the next bytes of the payload that was started
//! ```
//!
//! A payload is cut into parts so that control frames can pass between them. One payload is in transit at a
//! time in each direction.
//!
//! A decoder ignores the bytes that follow the fields it knows in a control frame. A later version may thus
//! append fields to the first frame, and an earlier one still reads the version range from it.

use std::mem;
use std::ops::Range;

use cistern_code::{Buffer, BufferPool};
use rangemap::RangeSet;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, de};

use super::ids::RequestId;
use super::message::{Control, MAX_ANNOUNCED_RANGES, Message};

/// The size of a frame's kind and length.
pub const FRAME_HEADER_BYTES: usize = 5;

/// The largest length of a control frame.
pub const MAX_CONTROL_BYTES: usize = 80 << 10;

const CONTROL_KIND: u8 = 0;
const DATA_START_KIND: u8 = 1;
const DATA_PART_KIND: u8 = 2;
const DATA_START_BYTES: usize = 16;

/// Why a byte stream is not a sequence of valid frames. The connection cannot continue.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each error message describes its variant and fields")]
pub enum WireError {
    #[error("unknown frame kind {0}")]
    UnknownKind(u8),
    #[error("a frame of kind {kind} has length {length}, outside {min_length}..={max_length}")]
    InvalidLength { kind: u8, length: usize, min_length: usize, max_length: usize },
    #[error("malformed control frame: {0}")]
    MalformedControl(String),
    #[error("response to request {}, which is not outstanding", .0.0)]
    Unsolicited(RequestId),
    #[error("the payload for request {} has {payload_bytes} bytes, above the limit of {max_payload_bytes}", .id.0)]
    PayloadTooLong { id: RequestId, payload_bytes: u64, max_payload_bytes: u64 },
    #[error("a payload started before the one for request {} ended", .0.0)]
    OverlappingPayloads(RequestId),
}

/// Appends a control frame to `output`, which is unchanged after an error.
pub fn encode_control(control: &Control, output: &mut Vec<u8>) -> Result<(), WireError> {
    let body = postcard::to_vec(control).map_err(|error| WireError::MalformedControl(error.to_string()))?;
    check_length(CONTROL_KIND, body.len(), 1, MAX_CONTROL_BYTES)?;
    encode_header(CONTROL_KIND, body.len() as u32, output);
    output.extend_from_slice(&body);
    Ok(())
}

/// Appends the frame that starts a payload. Parts of `payload_bytes` in total must follow.
pub fn encode_data_start(id: RequestId, payload_bytes: u64, output: &mut Vec<u8>) {
    encode_header(DATA_START_KIND, DATA_START_BYTES as u32, output);
    output.extend_from_slice(&id.0.to_le_bytes());
    output.extend_from_slice(&payload_bytes.to_le_bytes());
}

/// Appends the header of a data part. The caller sends the part's `part_bytes`, at least one, after it.
pub fn encode_data_part_header(part_bytes: u32, output: &mut Vec<u8>) {
    encode_header(DATA_PART_KIND, part_bytes, output);
}

fn encode_header(kind: u8, length: u32, output: &mut Vec<u8>) {
    output.push(kind);
    output.extend_from_slice(&length.to_le_bytes());
}

fn check_length(kind: u8, length: usize, min_length: usize, max_length: usize) -> Result<(), WireError> {
    if (min_length..=max_length).contains(&length) {
        return Ok(());
    }
    Err(WireError::InvalidLength { kind, length, min_length, max_length })
}

/// Deserializes a set from a peer. `RangeSet`'s own implementation panics on an empty range.
pub(crate) fn deserialize_range_set<'de, D: Deserializer<'de>>(input: D) -> Result<RangeSet<u64>, D::Error> {
    let ranges = Vec::<Range<u64>>::deserialize(input)?;
    if ranges.len() > MAX_ANNOUNCED_RANGES || ranges.iter().any(Range::is_empty) {
        return Err(de::Error::custom(format_args!(
            "expected at most {MAX_ANNOUNCED_RANGES} nonempty ranges"
        )));
    }
    Ok(ranges.into_iter().collect())
}

/// The payload in transit.
struct PartialPayload {
    id: RequestId,
    buffer: Buffer,
    received_bytes: usize,
    /// The bytes of the current part that have not arrived; 0 between frames.
    part_remaining_bytes: usize,
}

/// Turns the bytes received on one connection into messages.
///
/// It allocates a payload only for an outstanding request and within that request's limit. Otherwise it holds
/// at most one incomplete control frame.
pub struct FrameDecoder {
    pool: BufferPool,
    /// The payload limit of each request that has no response yet. Its order is never used.
    outstanding: FxHashMap<RequestId, u64>,
    /// The start of a frame that the input ended in. It never holds payload bytes.
    partial_frame: Vec<u8>,
    payload: Option<PartialPayload>,
}

impl FrameDecoder {
    /// Creates a decoder that takes payload buffers from `pool`.
    pub fn new(pool: BufferPool) -> Self {
        Self { pool, outstanding: FxHashMap::default(), partial_frame: Vec::new(), payload: None }
    }

    /// Accepts one response to `id`: a refusal, or a payload of at most `max_payload_bytes`.
    pub fn expect_response(&mut self, id: RequestId, max_payload_bytes: u64) {
        self.outstanding.insert(id, max_payload_bytes);
    }

    /// Returns whether a response to `id` is expected and has not started.
    pub fn is_outstanding(&self, id: RequestId) -> bool {
        self.outstanding.contains_key(&id)
    }

    /// Returns the request whose payload is in transit, and how many of its bytes have arrived.
    pub fn get_progress(&self) -> Option<(RequestId, u64)> {
        self.payload.as_ref().map(|payload| (payload.id, payload.received_bytes as u64))
    }

    /// Returns how many bytes of the payload in transit have not arrived, or 0 if there is none.
    pub fn get_missing_payload_bytes(&self) -> usize {
        self.payload.as_ref().map_or(0, |payload| payload.buffer.len() - payload.received_bytes)
    }

    /// Returns the summed payload limits of the outstanding requests.
    pub fn count_outstanding_bytes(&self) -> u64 {
        self.outstanding.values().copied().fold(0, u64::saturating_add)
    }

    /// Returns how many of the next bytes of the stream belong to a data part.
    pub fn get_missing_part_bytes(&self) -> usize {
        self.payload.as_ref().map_or(0, |payload| payload.part_remaining_bytes)
    }

    /// Consumes `input` up to the end of the next message. It returns `None` when `input` is used up.
    pub fn decode_next(&mut self, input: &mut &[u8]) -> Result<Option<Message>, WireError> {
        while !input.is_empty() {
            let message = match self.get_missing_part_bytes() {
                0 => self.decode_frame(input)?,
                part_bytes => self.extend_payload(take_prefix(input, part_bytes)),
            };
            if message.is_some() {
                return Ok(message);
            }
        }
        Ok(None)
    }

    /// Appends `bytes` of a data part, and returns the message if that completes the payload.
    fn extend_payload(&mut self, bytes: &[u8]) -> Option<Message> {
        let payload = self.payload.as_mut()?;
        payload.buffer[payload.received_bytes..][..bytes.len()].copy_from_slice(bytes);
        payload.part_remaining_bytes -= bytes.len();
        payload.received_bytes += bytes.len();
        let complete = self.payload.take_if(|payload| payload.received_bytes == payload.buffer.len())?;
        Some(Message::Data { id: complete.id, payload: complete.buffer })
    }

    /// Consumes one frame, of a data part only its header, or else all of `input`.
    fn decode_frame(&mut self, input: &mut &[u8]) -> Result<Option<Message>, WireError> {
        if !self.fill_partial_frame(input, FRAME_HEADER_BYTES) {
            return Ok(None);
        }
        let kind = self.partial_frame[0];
        let length = u32::from_le_bytes(read_array(&self.partial_frame[1..])) as usize;
        match kind {
            CONTROL_KIND => check_length(kind, length, 1, MAX_CONTROL_BYTES)?,
            DATA_START_KIND => check_length(kind, length, DATA_START_BYTES, DATA_START_BYTES)?,
            DATA_PART_KIND => return self.start_part(length).map(|()| None),
            _ => return Err(WireError::UnknownKind(kind)),
        }
        if !self.fill_partial_frame(input, FRAME_HEADER_BYTES + length) {
            return Ok(None);
        }
        let frame = mem::take(&mut self.partial_frame);
        let body = &frame[FRAME_HEADER_BYTES..];
        if kind == CONTROL_KIND { self.decode_control(body).map(Some) } else { self.start_payload(body) }
    }

    /// Moves bytes from `input` until `partial_frame` has `byte_count`, and returns whether it has.
    fn fill_partial_frame(&mut self, input: &mut &[u8], byte_count: usize) -> bool {
        let missing_bytes = byte_count.saturating_sub(self.partial_frame.len());
        self.partial_frame.extend_from_slice(take_prefix(input, missing_bytes));
        self.partial_frame.len() >= byte_count
    }

    fn decode_control(&mut self, body: &[u8]) -> Result<Message, WireError> {
        let (control, _appended_fields) = postcard::take_from_bytes(body)
            .map_err(|error| WireError::MalformedControl(error.to_string()))?;
        if let Control::Refuse { id, .. } = control {
            self.outstanding.remove(&id).ok_or(WireError::Unsolicited(id))?;
        }
        Ok(Message::Control(control))
    }

    fn start_payload(&mut self, body: &[u8]) -> Result<Option<Message>, WireError> {
        if let Some(payload) = &self.payload {
            return Err(WireError::OverlappingPayloads(payload.id));
        }
        let id = RequestId(u64::from_le_bytes(read_array(body)));
        let payload_bytes = u64::from_le_bytes(read_array(&body[8..]));
        let max_payload_bytes = self.outstanding.remove(&id).ok_or(WireError::Unsolicited(id))?;
        if payload_bytes > max_payload_bytes {
            return Err(WireError::PayloadTooLong { id, payload_bytes, max_payload_bytes });
        }
        let buffer = self.pool.take(payload_bytes as usize);
        self.payload = Some(PartialPayload { id, buffer, received_bytes: 0, part_remaining_bytes: 0 });
        // An empty payload has no parts, so it is already complete.
        Ok(self.extend_payload(&[]))
    }

    fn start_part(&mut self, length: usize) -> Result<(), WireError> {
        check_length(DATA_PART_KIND, length, 1, self.get_missing_payload_bytes())?;
        self.payload.as_mut().expect("a payload is missing bytes").part_remaining_bytes = length;
        self.partial_frame.clear();
        Ok(())
    }
}

fn take_prefix<'a>(input: &mut &'a [u8], max_bytes: usize) -> &'a [u8] {
    let (prefix, rest) = input.split_at(max_bytes.min(input.len()));
    *input = rest;
    prefix
}

fn read_array<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    *bytes.first_chunk().expect("the frame's length was checked")
}
