//! Generates chains of the rotating ledger for tests and test networks.

use std::num::NonZeroU64;

use bytes::Bytes;

use super::{LEDGER_NAME, decode_compact, encode_compact};
use crate::{
    CHECKPOINT_INTERVAL, Certificate, ChainCursor, ChainParameters, Genesis, GenesisError, Header, Record,
    ValidatorKey,
};

/// Appends blocks to a chain and replaces all validators at a fixed interval. A clone continues as a fork.
///
/// It applies no chain rule, so that tests can also build invalid chains.
#[derive(Clone, Debug)]
pub struct ChainBuilder {
    genesis: Genesis,
    genesis_text: String,
    parameters: ChainParameters,
    handover_interval: NonZeroU64,
    cursor: ChainCursor,
}

impl ChainBuilder {
    /// Creates an empty chain in which each validator set certifies `handover_interval` blocks. The last
    /// of them is the handover.
    pub fn new(parameters: &ChainParameters, handover_interval: NonZeroU64) -> Result<Self, GenesisError> {
        let file = parameters.build_genesis_file(LEDGER_NAME);
        let genesis = file.build_genesis()?;
        let cursor = ChainCursor::new(&*genesis.ledger);
        Ok(Self {
            genesis,
            genesis_text: file.to_toml(),
            parameters: parameters.clone(),
            handover_interval,
            cursor,
        })
    }

    /// Returns the parsed form of [`get_genesis_text`](Self::get_genesis_text).
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the chain's genesis file.
    pub fn get_genesis_text(&self) -> &str {
        &self.genesis_text
    }

    /// Returns the keys of the validators that certify `height`, in index order.
    pub fn derive_keys(&self, height: u64) -> Vec<ValidatorKey> {
        self.parameters.derive_keys(height / self.handover_interval)
    }

    /// Returns the cursor after the last block.
    pub fn get_cursor(&self) -> &ChainCursor {
        &self.cursor
    }

    /// Appends a block. It has a certificate if `is_certified` is set or it is a checkpoint or a handover.
    ///
    /// # Panics
    ///
    /// If `body` has 4 GiB or more.
    pub fn append_block(&mut self, timestamp_ms: u64, body: Bytes, is_certified: bool) -> Record {
        let height = self.cursor.next_height;
        let is_handover = (height + 1).is_multiple_of(self.handover_interval.get());
        let next_keys = if is_handover { self.derive_keys(height + 1) } else { Vec::new() };
        let next_keys: Vec<_> = next_keys.iter().map(ValidatorKey::get_public_key).collect();
        let header =
            decode_compact(height, self.cursor.parent_id, &encode_compact(timestamp_ms, &body, &next_keys));
        self.cursor.advance(&*self.genesis.ledger, &header);
        let needs_certificate = is_certified || is_handover || height.is_multiple_of(CHECKPOINT_INTERVAL);
        Record { certificate: needs_certificate.then(|| self.certify_header(&header)), header, body }
    }

    /// Signs `header` with the smallest quorum of the validators in force at its height.
    pub fn certify_header(&self, header: &Header) -> Certificate {
        ValidatorKey::certify_block(
            &self.derive_keys(header.height),
            self.genesis.ledger.get_chain_id(),
            header.id,
        )
    }
}
