//! Symbols that passed verification against the headers.

use crate::{Buffer, SymbolIndex};
use std::ops::Deref;
use std::sync::Arc;

/// Decides whether bytes are a given symbol of one epoch. It must accept exactly one value per index:
/// otherwise a forged symbol would spread through peeling and get honest sources blamed.
pub trait SymbolVerifier: Send + Sync {
    /// Returns the length of every symbol and droplet of the epoch.
    fn get_symbol_bytes(&self) -> usize;

    /// Returns whether `bytes` is the symbol `index`.
    fn verify_symbol(&self, index: SymbolIndex, bytes: &[u8]) -> bool;
}

/// A symbol accepted by a [`SymbolVerifier`] or built from verified bodies. Clones share the bytes.
#[derive(Clone, Debug)]
pub struct VerifiedSymbol {
    index: SymbolIndex,
    payload: Arc<Buffer>,
}

impl VerifiedSymbol {
    /// Verifies `payload` as the symbol `index`, and returns it unchanged if it is not.
    pub fn verify(
        verifier: &dyn SymbolVerifier,
        index: SymbolIndex,
        payload: Buffer,
    ) -> Result<Self, Buffer> {
        if payload.len() == verifier.get_symbol_bytes() && verifier.verify_symbol(index, &payload) {
            Ok(Self::new(index, payload))
        } else {
            Err(payload)
        }
    }

    pub(crate) fn new(index: SymbolIndex, payload: Buffer) -> Self {
        Self { index, payload: Arc::new(payload) }
    }

    /// Returns the symbol's position in its epoch.
    pub fn get_index(&self) -> SymbolIndex {
        self.index
    }

    /// Tries to ensure that the pages under the symbol's bytes keep them even after it is dropped, so that
    /// they may be given to `vmsplice`, and returns whether they do.
    ///
    /// It succeeds for a buffer of a pool's partition, which then allocates nothing more from that slab.
    pub fn freeze_pages(&self) -> bool {
        self.payload.freeze_slab()
    }
}

impl Deref for VerifiedSymbol {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.payload
    }
}

impl AsRef<[u8]> for VerifiedSymbol {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
