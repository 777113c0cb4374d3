//! The unparsed bytes of a proof, of which only a bounded part is in memory.

use bytes::{Buf, Bytes};

use crate::{FormatError, Parsed, ProofError};

pub(crate) struct ProofInput<'a> {
    chunks: &'a mut dyn Iterator<Item = Bytes>,
    pub(crate) buffer: Bytes,
}

impl<'a> ProofInput<'a> {
    pub(crate) fn new(chunks: &'a mut dyn Iterator<Item = Bytes>) -> Self {
        Self { chunks, buffer: Bytes::new() }
    }

    /// Returns whether the buffer has `min_length` bytes. Otherwise it has the rest of the input.
    pub(crate) fn fill_buffer(&mut self, min_length: usize) -> bool {
        while self.buffer.is_empty()
            && let Some(chunk) = self.chunks.next()
        {
            self.buffer = chunk;
        }
        if self.buffer.len() < min_length
            && let Some(chunk) = self.chunks.next()
        {
            let mut bytes = [&self.buffer[..], &chunk].concat();
            while bytes.len() < min_length
                && let Some(chunk) = self.chunks.next()
            {
                bytes.extend_from_slice(&chunk);
            }
            self.buffer = bytes.into();
        }
        self.buffer.len() >= min_length
    }

    /// Removes `magic` if the input starts with it, and returns whether it did.
    pub(crate) fn take_magic(&mut self, magic: &[u8]) -> bool {
        let is_present = self.fill_buffer(magic.len()) && self.buffer.starts_with(magic);
        self.buffer.advance(if is_present { magic.len() } else { 0 });
        is_present
    }

    pub(crate) fn take_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], ProofError> {
        let mut bytes = [0; LENGTH];
        self.fill_buffer(LENGTH);
        self.buffer.try_copy_to_slice(&mut bytes).map_err(|_| ProofError::Truncated)?;
        Ok(bytes)
    }

    /// Calls `parse` with a longer buffer until its result is complete.
    pub(crate) fn parse_value<T>(
        &mut self,
        parse: impl Fn(&mut Bytes) -> Result<Parsed<T>, FormatError>,
    ) -> Result<T, ProofError> {
        loop {
            match parse(&mut self.buffer)? {
                Parsed::Complete(value) => return Ok(value),
                Parsed::Incomplete { min_length } if self.fill_buffer(min_length) => {}
                Parsed::Incomplete { .. } => return Err(ProofError::Truncated),
            }
        }
    }
}
