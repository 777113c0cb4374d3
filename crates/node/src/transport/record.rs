//! TLS 1.3 record protection (RFC 8446, section 5.2).
//!
//! rustls's own record layer copies through buffers that each connection keeps. With this one, all
//! connections share one buffer (journal/transport.md).

use rustls::ConnectionTrafficSecrets;

use super::cipher::{Cipher, NONCE_BYTES, TAG_BYTES};

pub(super) const RECORD_HEADER_BYTES: usize = 5;
pub(super) const MAX_CONTENT_BYTES: usize = 1 << 14;

/// What a record adds to its content: the header, the content type and the tag.
pub(super) const RECORD_OVERHEAD_BYTES: usize = RECORD_HEADER_BYTES + 1 + TAG_BYTES;
pub(super) const MAX_RECORD_BYTES: usize = MAX_CONTENT_BYTES + RECORD_OVERHEAD_BYTES;

pub(super) const APPLICATION_DATA_TYPE: u8 = 23;
pub(super) const ALERT_TYPE: u8 = 21;
pub(super) const CLOSE_NOTIFY_ALERT: [u8; 2] = [1, 0];

/// The confidentiality limit of one AES-GCM key (RFC 8446, section 5.5), up to 256 GiB. Keys are never
/// updated: the connection ends there, and the next one has new keys.
const MAX_RECORD_COUNT: u64 = 1 << 24;

/// Why a connection's records cannot continue.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum RecordError {
    #[error("a TLS record has {0} bytes, outside {RECORD_OVERHEAD_BYTES}..={MAX_RECORD_BYTES}")]
    InvalidLength(usize),
    #[error("a TLS record failed authentication")]
    Forged,
    #[error("the peer sent TLS alert {0}")]
    Alert(u8),
    #[error("a TLS record has content type {0}, expected application data")]
    UnexpectedType(u8),
    #[error("the TLS key has protected its limit of {MAX_RECORD_COUNT} records")]
    KeyExhausted,
}

/// Returns the size of the record that starts with `header`, the header included.
pub(super) fn get_record_bytes(header: &[u8; RECORD_HEADER_BYTES]) -> usize {
    RECORD_HEADER_BYTES + usize::from(u16::from_be_bytes([header[3], header[4]]))
}

/// Returns the size of the records that carry `content_bytes`.
pub(super) const fn get_sealed_bytes(content_bytes: usize) -> usize {
    content_bytes + content_bytes.div_ceil(MAX_CONTENT_BYTES) * RECORD_OVERHEAD_BYTES
}

/// One whole encrypted record.
pub(super) struct Record<'a>(&'a mut [u8]);

impl<'a> Record<'a> {
    /// Takes the first record from `input`, if all of it is there.
    pub(super) fn split_off(input: &mut &'a mut [u8]) -> Result<Option<Self>, RecordError> {
        let Some(record_bytes) = input.first_chunk().map(get_record_bytes) else { return Ok(None) };
        if !(RECORD_OVERHEAD_BYTES..=MAX_RECORD_BYTES).contains(&record_bytes) {
            return Err(RecordError::InvalidLength(record_bytes));
        }
        Ok(input.split_off_mut(..record_bytes).map(Self))
    }

    /// Returns the size of the content with its type and padding.
    pub(super) fn get_plaintext_bytes(&self) -> usize {
        self.0.len() - RECORD_HEADER_BYTES - TAG_BYTES
    }
}

/// The key and sequence number of one direction of a connection.
pub(super) struct RecordKey {
    cipher: Cipher,
    iv: [u8; NONCE_BYTES],
    sequence_number: u64,
}

impl RecordKey {
    pub(super) fn new(
        (sequence_number, secrets): (u64, ConnectionTrafficSecrets),
    ) -> Result<Self, rustls::Error> {
        let (cipher, iv) = match &secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (Cipher::new_aes(key.as_ref()), iv.as_ref()),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (Cipher::new_chacha(key.as_ref()), iv.as_ref())
            }
            _ => (None, &[][..]),
        };
        let (cipher, iv) =
            cipher.zip(iv.try_into().ok()).ok_or(rustls::PeerIncompatible::NoCipherSuitesInCommon)?;
        Ok(Self { cipher, iv, sequence_number })
    }

    /// Encrypts `content` into the first [`get_sealed_bytes`] of `output`, and returns that size.
    pub(super) fn seal(
        &mut self,
        content_type: u8,
        content: &[u8],
        mut output: &mut [u8],
    ) -> Result<usize, RecordError> {
        for chunk in content.chunks(MAX_CONTENT_BYTES) {
            let record =
                output.split_off_mut(..chunk.len() + RECORD_OVERHEAD_BYTES).expect("output is too short");
            let (header, body) = record.split_at_mut(RECORD_HEADER_BYTES);
            let [length_high, length_low] = (body.len() as u16).to_be_bytes();
            header.copy_from_slice(&[APPLICATION_DATA_TYPE, 3, 3, length_high, length_low]);
            let nonce = self.take_nonce()?;
            self.cipher.encrypt(nonce, header, (chunk, content_type), body);
        }
        Ok(get_sealed_bytes(content.len()))
    }

    /// Decrypts application data in place, and returns the content.
    pub(super) fn open<'a>(&mut self, record: Record<'a>) -> Result<&'a [u8], RecordError> {
        let (header, body) = record.0.split_at_mut(RECORD_HEADER_BYTES);
        let nonce = self.take_nonce()?;
        let plaintext = self.cipher.decrypt(nonce, header, body).map_err(|_| RecordError::Forged)?;
        // The content type is the last byte that is not zero padding.
        let content_bytes = plaintext.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        match plaintext[..=content_bytes] {
            [.., APPLICATION_DATA_TYPE] => Ok(&plaintext[..content_bytes]),
            [_level, description, ALERT_TYPE] => Err(RecordError::Alert(description)),
            _ => Err(RecordError::UnexpectedType(plaintext[content_bytes])),
        }
    }

    fn take_nonce(&mut self) -> Result<[u8; NONCE_BYTES], RecordError> {
        if self.sequence_number >= MAX_RECORD_COUNT {
            return Err(RecordError::KeyExhausted);
        }
        let mut nonce = self.iv;
        for (byte, mask) in nonce[NONCE_BYTES - 8..].iter_mut().zip(self.sequence_number.to_be_bytes()) {
            *byte ^= mask;
        }
        self.sequence_number += 1;
        Ok(nonce)
    }
}
