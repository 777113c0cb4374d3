//! Payloads that a decoder keeps outside memory.

use crate::{Buffer, BufferPool, SymbolIndex, VerifiedSymbol};
use std::io;
use std::sync::Arc;

/// Holds the payloads of one decoder that exceed its share of the memory.
pub trait SpillStorage: Send + Sync {
    /// Stores `payload` until the result is dropped.
    fn write_payload(self: Arc<Self>, payload: &[u8]) -> io::Result<Arc<dyn SpilledPayload>>;
}

/// One payload in a [`SpillStorage`].
pub trait SpilledPayload: Send + Sync {
    /// Returns exactly the bytes that were written, or fails. Other bytes would get honest sources blamed.
    fn read_payload(&self, pool: &BufferPool) -> io::Result<Buffer>;
}

/// A known symbol of a decoder. Clones share the bytes, and outlive the decoder.
#[derive(Clone)]
pub struct KnownSymbol(SymbolStorage);

#[derive(Clone)]
enum SymbolStorage {
    Resident(VerifiedSymbol),
    Spilled(SymbolIndex, Arc<dyn SpilledPayload>),
}

impl KnownSymbol {
    /// Returns the symbol. If it is not in memory, it is read into a buffer from `pool`.
    pub fn load_symbol(&self, pool: &BufferPool) -> io::Result<VerifiedSymbol> {
        match &self.0 {
            SymbolStorage::Resident(symbol) => Ok(symbol.clone()),
            SymbolStorage::Spilled(index, payload) => {
                Ok(VerifiedSymbol::new(*index, payload.read_payload(pool)?))
            }
        }
    }

    /// Returns the symbol if it is in memory.
    pub fn get_resident(&self) -> Option<&VerifiedSymbol> {
        match &self.0 {
            SymbolStorage::Resident(symbol) => Some(symbol),
            SymbolStorage::Spilled(..) => None,
        }
    }

    /// Writes `symbol` to `storage`.
    pub fn spill_symbol(symbol: &VerifiedSymbol, storage: Arc<dyn SpillStorage>) -> io::Result<Self> {
        Ok(Self(SymbolStorage::Spilled(symbol.get_index(), storage.write_payload(symbol)?)))
    }
}

impl From<VerifiedSymbol> for KnownSymbol {
    fn from(symbol: VerifiedSymbol) -> Self {
        Self(SymbolStorage::Resident(symbol))
    }
}

/// The bytes of a retained droplet.
pub(super) enum Payload {
    Resident(Buffer),
    Spilled(Arc<dyn SpilledPayload>),
}

impl Payload {
    pub(super) fn into_buffer(self, pool: &BufferPool) -> io::Result<Buffer> {
        match self {
            Self::Resident(buffer) => Ok(buffer),
            Self::Spilled(payload) => payload.read_payload(pool),
        }
    }

    pub(super) fn inspect_bytes(&self, pool: &BufferPool, inspect: impl FnOnce(&[u8])) -> io::Result<()> {
        match self {
            Self::Resident(buffer) => inspect(buffer),
            Self::Spilled(payload) => inspect(&payload.read_payload(pool)?),
        }
        Ok(())
    }
}
