//! Ledger-neutral identifiers, headers, certificates and bodies.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{BodyError, Ledger};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}({self})", stringify!($name))
            }
        }
    };
}

define_id! {
    /// Identifies a chain. It commits to every genesis value of the ledger, but not to `[coding]`.
    ChainId
}

define_id! {
    /// Identifies a block. It commits to the block's header, its body and all of its ancestors.
    BlockId
}

/// A ledger's self-delimiting encoding of a header, without the height and the parent id.
///
/// Up to 64 bytes are stored inline, so verifying such headers does not allocate per header.
pub type CompactHeader = SmallVec<[u8; 64]>;

/// A parsed block header. Only the [`Ledger`] that produced it can interpret `compact`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The number of ancestors.
    pub height: u64,
    /// Milliseconds since the Unix epoch.
    pub timestamp_ms: u64,
    /// The length of the body in bytes.
    pub body_length: u64,
    /// Computed from the header's content, never taken from the input.
    pub id: BlockId,
    /// The id of the previous block, or the chain id's bytes at height 0.
    pub parent_id: BlockId,
    /// The input from which [`Ledger::expand_header`] reproduces this header.
    pub compact: CompactHeader,
}

/// A ledger's encoding of the proof that a header and all of its ancestors are final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate(pub Bytes);

/// One parsed but unverified entry of a block stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The header as the stream states it.
    pub header: Header,
    /// `None` if the record relies on the certificate of a descendant.
    pub certificate: Option<Certificate>,
    /// The body as the stream states it.
    pub body: Bytes,
}

/// A body that matches the header of the block [`get_block_id`](Self::get_block_id).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBody {
    height: u64,
    block_id: BlockId,
    bytes: Bytes,
}

impl VerifiedBody {
    /// Checks `body` against `header`, which must belong to the verified header chain.
    pub fn verify(ledger: &dyn Ledger, header: &Header, body: Bytes) -> Result<Self, BodyError> {
        ledger.verify_body(header, &body)?;
        Ok(Self { height: header.height, block_id: header.id, bytes: body })
    }

    /// Returns the height of the block.
    pub fn get_height(&self) -> u64 {
        self.height
    }

    /// Returns the id of the header that the body was checked against.
    pub fn get_block_id(&self) -> BlockId {
        self.block_id
    }

    /// Returns the body.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the body without copying it.
    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }
}
