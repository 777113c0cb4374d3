//! ChaCha20-Poly1305, and AES-128-GCM from the library that is faster on this CPU (journal/transport.md).
//!
//! AWS-LC uses the vector AES instructions only together with AVX-512. `ring` uses them with AVX2, but never
//! with wider vectors, and works only in place.

use aws_lc_rs::aead as aws_lc;
use ring::aead as ring_aead;

pub(super) const NONCE_BYTES: usize = aws_lc::NONCE_LEN;
pub(super) const TAG_BYTES: usize = 16;

/// The ciphertext, its tag or its associated data is not what the key's holder sent.
#[derive(Debug)]
pub(super) struct AuthenticationError;

pub(super) enum Cipher {
    AwsLc(aws_lc::LessSafeKey),
    Ring(Box<ring_aead::LessSafeKey>),
}

impl Cipher {
    /// Returns `None` unless `key` has 16 bytes.
    pub(super) fn new_aes(key: &[u8]) -> Option<Self> {
        if has_vector_aes_without_avx512() { Self::with_ring(key) } else { Self::with_aws_lc(key) }
    }

    /// Returns `None` unless `key` has 32 bytes.
    pub(super) fn new_chacha(key: &[u8]) -> Option<Self> {
        let key = aws_lc::UnboundKey::new(&aws_lc::CHACHA20_POLY1305, key).ok()?;
        Some(Self::AwsLc(aws_lc::LessSafeKey::new(key)))
    }

    fn with_aws_lc(key: &[u8]) -> Option<Self> {
        let key = aws_lc::UnboundKey::new(&aws_lc::AES_128_GCM, key).ok()?;
        Some(Self::AwsLc(aws_lc::LessSafeKey::new(key)))
    }

    fn with_ring(key: &[u8]) -> Option<Self> {
        let key = ring_aead::UnboundKey::new(&ring_aead::AES_128_GCM, key).ok()?;
        Some(Self::Ring(Box::new(ring_aead::LessSafeKey::new(key))))
    }

    /// Fills `output` with the ciphertext of `content` and `last_byte`, followed by the tag.
    pub(super) fn encrypt(
        &self,
        nonce: [u8; NONCE_BYTES],
        associated_data: &[u8],
        (content, last_byte): (&[u8], u8),
        output: &mut [u8],
    ) {
        match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                let (ciphertext, trailer) = output.split_at_mut(content.len());
                let aad = aws_lc::Aad::from(associated_data);
                key.seal_out_of_place_scatter(nonce, aad, content, ciphertext, &[last_byte], trailer)
                    .expect("output has the length that the cipher requires");
            }
            Self::Ring(key) => {
                let nonce = ring_aead::Nonce::assume_unique_for_key(nonce);
                let (text, tag) = output.split_at_mut(content.len() + 1);
                text[..content.len()].copy_from_slice(content);
                text[content.len()] = last_byte;
                let result =
                    key.seal_in_place_separate_tag(nonce, ring_aead::Aad::from(associated_data), text);
                tag.copy_from_slice(result.expect("a record is within the length limit of AES-GCM").as_ref());
            }
        }
    }

    /// Decrypts `input`, which ends in its tag, in place, and returns the plaintext.
    pub(super) fn decrypt<'a>(
        &self,
        nonce: [u8; NONCE_BYTES],
        associated_data: &[u8],
        input: &'a mut [u8],
    ) -> Result<&'a mut [u8], AuthenticationError> {
        match self {
            Self::AwsLc(key) => {
                let nonce = aws_lc::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, aws_lc::Aad::from(associated_data), input)
                    .map_err(|_| AuthenticationError)
            }
            Self::Ring(key) => {
                let nonce = ring_aead::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, ring_aead::Aad::from(associated_data), input)
                    .map_err(|_| AuthenticationError)
            }
        }
    }
}

/// Returns whether AWS-LC runs AES-GCM on instructions for it. `OPENSSL_ia32cap` and `OPENSSL_armcap` can mask them.
#[expect(unsafe_code, reason = "aws-lc-rs does not wrap this function")]
pub(super) fn has_aes_instructions() -> bool {
    aws_lc_rs::init();
    // SAFETY: the function has no parameters, and only reads the CPU features that `init` has detected.
    unsafe { aws_lc_sys::EVP_has_aes_hardware() != 0 }
}

fn has_vector_aes_without_avx512() -> bool {
    cfg_select! {
        target_arch = "x86_64" => { is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f") }
        _ => { false }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_library_decrypts_the_other_and_rejects_any_changed_byte() {
        let ciphers = [Cipher::with_aws_lc(&[7; 16]).unwrap(), Cipher::with_ring(&[7; 16]).unwrap()];
        let nonce = [9; NONCE_BYTES];
        for (sender, receiver) in [(&ciphers[0], &ciphers[1]), (&ciphers[1], &ciphers[0])] {
            for content_bytes in [0, 1, 255, 1000] {
                let content: Vec<u8> = (0..content_bytes).map(|index| index as u8).collect();
                let mut sealed = vec![0; content_bytes + 1 + TAG_BYTES];
                sender.encrypt(nonce, b"header", (&content, 23), &mut sealed);
                let decrypt = |associated_data, mut input: Vec<u8>| {
                    receiver
                        .decrypt(nonce, associated_data, &mut input)
                        .map(|plaintext| plaintext.to_vec())
                        .ok()
                };
                assert_eq!(decrypt(b"header", sealed.clone()), Some([&content[..], &[23]].concat()));
                assert_eq!(decrypt(b"others", sealed.clone()), None);
                for index in 0..sealed.len() {
                    let mut changed = sealed.clone();
                    changed[index] ^= 1;
                    assert_eq!(decrypt(b"header", changed), None, "index {index}");
                }
            }
        }
    }
}
