//! Checks many ed25519 signatures of a few signers with one equation.
//!
//! A signature `(R, s)` by the key `A` is valid if `R + kA - sB = 0`, where `k` hashes `R`, `A` and the message.
//! The batch adds these equations with unpredictable 128-bit weights. `ed25519_dalek::verify_batch` does the same
//! but takes twice as long, because it does not merge the terms of one key (`journal/import.md`).

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use ed25519_dalek::{Signature, VerifyingKey};
use sha2::{Digest, Sha512};

struct Equation {
    signer: usize,
    signature: Signature,
    challenge: Scalar,
}

pub(crate) struct SignatureBatch<'a> {
    keys: &'a [VerifyingKey],
    equations: Vec<Equation>,
    /// The weights derive from every input, so that no error can be chosen to cancel another.
    transcript: blake3::Hasher,
}

impl<'a> SignatureBatch<'a> {
    pub(crate) fn new(keys: &'a [VerifyingKey]) -> Self {
        Self { keys, equations: Vec::new(), transcript: blake3::Hasher::new() }
    }

    /// `signer` is an index in the keys.
    pub(crate) fn add_signature(&mut self, signer: usize, message: &[u8], signature: Signature) {
        let hasher =
            Sha512::new().chain_update(signature.r_bytes()).chain_update(self.keys[signer].as_bytes());
        let challenge = Scalar::from_bytes_mod_order_wide(&hasher.chain_update(message).finalize().into());
        self.transcript.update(challenge.as_bytes()).update(signature.s_bytes());
        self.equations.push(Equation { signer, signature, challenge });
    }

    /// Unlike a single verification, it accepts a signature whose signer added a point of small order to `R`.
    pub(crate) fn is_valid(&self) -> bool {
        let mut weight_reader = self.transcript.finalize_xof();
        let (mut base_weight, mut key_weights) = (Scalar::ZERO, vec![Scalar::ZERO; self.keys.len()]);
        let mut terms = Vec::with_capacity(self.equations.len() + self.keys.len() + 1);
        for Equation { signer, signature, challenge } in &self.equations {
            let response = Scalar::from_canonical_bytes(*signature.s_bytes()).into_option();
            let Some((response, commitment)) =
                response.zip(CompressedEdwardsY(*signature.r_bytes()).decompress())
            else {
                return false;
            };
            let mut weight_bytes = [0; size_of::<u128>()];
            weight_reader.fill(&mut weight_bytes);
            let weight = Scalar::from(u128::from_le_bytes(weight_bytes));
            base_weight -= weight * response;
            key_weights[*signer] += weight * challenge;
            terms.push((weight, commitment));
        }
        terms.extend(key_weights.into_iter().zip(self.keys.iter().map(VerifyingKey::to_edwards)));
        terms.push((base_weight, ED25519_BASEPOINT_POINT));
        let (weights, points): (Vec<_>, Vec<_>) = terms.into_iter().unzip();
        EdwardsPoint::vartime_multiscalar_mul(weights, points).is_small_order()
    }
}
