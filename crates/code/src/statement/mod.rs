//! Statements of the genesis file's manifest keys. `docs/manifests.md` describes the design.
//!
//! Each key signs alone, a page of entries at a time. An entry is *attested* once a threshold of keys has signed it.
//!
//! ```text
//! message = "cistern/statement/v1" | chain id | BLAKE3(postcard: topic, page, generation, entries)
//! ```

mod index;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use cistern_ledger::{ChainId, Genesis};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

pub use self::index::{MemoryPages, PageStorage, Refutation, StatementIndex, is_superseded};

/// The number of indices in a page.
pub const PAGE_LENGTH: u64 = 256;

/// The limit on an encoded [`Statement`].
pub const MAX_STATEMENT_BYTES: u64 = 128 + 33 * PAGE_LENGTH;

const MESSAGE_DOMAIN: &[u8] = b"cistern/statement/v1";

/// The ed25519 public key of a signer.
pub type PublicKey = [u8; 32];

/// The value of an entry.
pub type Digest = [u8; 32];

/// What the entries of a statement assert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    /// The manifest of the epoch with this index has this digest.
    Manifest,
    /// The signer keeps the epoch with this index in an archive. The digest is the epoch's last block id.
    Archived,
    /// The signer has verified the certificate bundle with this digest, of the interval with this index.
    BundleRoot,
}

impl Topic {
    /// Every topic, in the order of the discriminants.
    pub const ALL: [Self; 3] = [Self::Manifest, Self::Archived, Self::BundleRoot];
}

/// [`PAGE_LENGTH`] consecutive indices of one topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageId {
    /// The topic.
    pub topic: Topic,
    /// The first index, divided by [`PAGE_LENGTH`].
    pub number: u32,
}

impl PageId {
    /// Returns the page that contains `index`.
    pub fn from_index(topic: Topic, index: u64) -> Self {
        Self { topic, number: (index / PAGE_LENGTH).try_into().unwrap_or(u32::MAX) }
    }

    /// Returns the indices of the page.
    pub fn get_indices(self) -> Range<u64> {
        u64::from(self.number) * PAGE_LENGTH..(u64::from(self.number) + 1) * PAGE_LENGTH
    }
}

/// Orders one key's statements of a page. A greater version replaces a lesser one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// See [`Statement::generation`].
    pub generation: u64,
    /// The number of entries.
    pub entry_count: u64,
}

/// What one key has signed of one topic.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SignedIndices {
    /// The highest generation.
    pub generation: u64,
    /// The indices that have an entry of that generation.
    pub indices: RangeSet<u64>,
}

impl SignedIndices {
    /// Returns the version of `page`.
    pub fn get_version(&self, page: PageId) -> Version {
        let missing_count: u64 = self.indices.gaps(&page.get_indices()).map(|gap| gap.end - gap.start).sum();
        Version { generation: self.generation, entry_count: PAGE_LENGTH - missing_count }
    }
}

/// One key's entries of one page, unverified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The signer.
    pub key: PublicKey,
    /// The page.
    pub page: PageId,
    /// A higher generation supersedes all of this key's statements of the topic, so a replay cannot undo a retraction.
    pub generation: u64,
    /// The digests, by offset in the page. Only page 0 may have none, to start a generation.
    pub entries: BTreeMap<u8, Digest>,
    /// The ed25519 signature of [`build_message`](Self::build_message).
    pub signature: Bytes,
}

impl Statement {
    /// Parses the result of [`encode`](Self::encode).
    pub fn parse(bytes: &[u8]) -> Result<Self, StatementError> {
        postcard::from_bytes_exact(bytes).map_err(|_| StatementError::Malformed)
    }

    /// Returns the wire form.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_vec(self).expect("these fields always serialize")
    }

    /// Returns the bytes that the key signs.
    pub fn build_message(&self, chain_id: ChainId) -> Vec<u8> {
        let content = postcard::to_vec(&(self.page, self.generation, &self.entries));
        build_message(chain_id, blake3::hash(&content.expect("these fields always serialize")).as_bytes())
    }

    /// Returns what orders it among its key's statements of the page.
    pub fn get_version(&self) -> Version {
        Version { generation: self.generation, entry_count: self.entries.len() as u64 }
    }

    /// Returns each entry with its index.
    pub fn iter_entries(&self) -> impl Iterator<Item = (u64, Digest)> {
        let first_index = self.page.get_indices().start;
        self.entries.iter().map(move |(&offset, &digest)| (first_index + u64::from(offset), digest))
    }
}

/// Returns a message that no statement has. Its signature shows which key an external signer holds.
pub fn build_probe_message(chain_id: ChainId) -> Vec<u8> {
    build_message(chain_id, &[0; 32])
}

fn build_message(chain_id: ChainId, content_hash: &[u8; 32]) -> Vec<u8> {
    [MESSAGE_DOMAIN, &chain_id.0, content_hash].concat()
}

/// Why a statement is not valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum StatementError {
    #[error("the statement is malformed")]
    Malformed,
    #[error("the statement has no valid signature of a key in manifests.keys")]
    InvalidSignature,
}

/// A statement that one of the genesis file's manifest keys has signed.
#[derive(Clone, Debug)]
pub struct VerifiedStatement(Statement);

impl VerifiedStatement {
    /// Checks the form and the signature of `statement`.
    pub fn verify(genesis: &Genesis, statement: Statement) -> Result<Self, StatementError> {
        if statement.entries.is_empty() && statement.page.number > 0 {
            return Err(StatementError::Malformed);
        }
        let message = statement.build_message(genesis.ledger.get_chain_id());
        (genesis.get_declarations().manifests.as_ref())
            .is_some_and(|keys| keys.is_signed_by(&statement.key, &message, &statement.signature))
            .then_some(Self(statement))
            .ok_or(StatementError::InvalidSignature)
    }

    /// Returns the statement itself.
    pub fn get_statement(&self) -> &Statement {
        &self.0
    }
}
