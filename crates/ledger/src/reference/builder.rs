//! Generates chains of the reference ledger for tests and test networks.

use bytes::Bytes;

use super::{LEDGER_NAME, build_header};
use crate::{
    CHECKPOINT_INTERVAL, Certificate, ChainCursor, ChainParameters, Genesis, GenesisError, Header, Record,
    ValidatorKey,
};

/// Holds all validator keys of a chain and appends blocks to it. A clone continues as a fork.
///
/// It applies no chain rule, so that tests can also build invalid chains.
#[derive(Clone, Debug)]
pub struct ChainBuilder {
    genesis: Genesis,
    genesis_text: String,
    keys: Vec<ValidatorKey>,
    cursor: ChainCursor,
}

impl ChainBuilder {
    /// Creates an empty chain.
    pub fn new(parameters: &ChainParameters) -> Result<Self, GenesisError> {
        let file = parameters.build_genesis_file(LEDGER_NAME);
        let genesis = file.build_genesis()?;
        let cursor = ChainCursor::new(&*genesis.ledger);
        Ok(Self { genesis, genesis_text: file.to_toml(), keys: parameters.derive_keys(0), cursor })
    }

    /// Returns the parsed form of [`get_genesis_text`](Self::get_genesis_text).
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the chain's genesis file.
    pub fn get_genesis_text(&self) -> &str {
        &self.genesis_text
    }

    /// Returns the validator keys in index order.
    pub fn get_keys(&self) -> &[ValidatorKey] {
        &self.keys
    }

    /// Returns the cursor after the last block.
    pub fn get_cursor(&self) -> &ChainCursor {
        &self.cursor
    }

    /// Makes `header` the parent of the next block.
    pub fn set_tip(&mut self, header: &Header) {
        self.cursor.advance(&*self.genesis.ledger, header);
    }

    /// Appends the header of a body with the BLAKE3 hash `body_hash`. It signs nothing.
    pub fn append_header(&mut self, timestamp_ms: u64, body_length: u32, body_hash: &[u8; 32]) -> Header {
        let header = build_header(
            self.cursor.next_height,
            self.cursor.parent_id,
            timestamp_ms,
            body_length,
            body_hash,
        );
        self.set_tip(&header);
        header
    }

    /// Appends a block. It has a certificate if `is_certified` is set or its height is a checkpoint.
    ///
    /// # Panics
    ///
    /// If `body` has 4 GiB or more.
    pub fn append_block(&mut self, timestamp_ms: u64, body: Bytes, is_certified: bool) -> Record {
        let body_length = u32::try_from(body.len()).expect("body_length fits in 32 bits");
        let header = self.append_header(timestamp_ms, body_length, blake3::hash(&body).as_bytes());
        let needs_certificate = is_certified || header.height.is_multiple_of(CHECKPOINT_INTERVAL);
        Record { certificate: needs_certificate.then(|| self.certify_header(&header)), header, body }
    }

    /// Signs `header` with the smallest quorum.
    pub fn certify_header(&self, header: &Header) -> Certificate {
        ValidatorKey::certify_block(&self.keys, self.genesis.ledger.get_chain_id(), header.id)
    }
}
