//! Generates chains of the reference and the standard ledger for tests and test networks.

use std::num::NonZeroU64;

use bytes::Bytes;

use super::{LEDGER_NAME, build_header};
use crate::{
    CHECKPOINT_INTERVAL, Certificate, ChainCursor, ChainParameters, Genesis, GenesisError, Header, Record,
    ValidatorKey, standard,
};

/// Holds all validator keys of a chain and appends blocks to it. A clone continues as a fork.
///
/// It applies no chain rule, so that tests can also build invalid chains.
#[derive(Clone, Debug)]
pub struct ChainBuilder {
    genesis: Genesis,
    genesis_text: String,
    parameters: ChainParameters,
    keys: Vec<ValidatorKey>,
    /// Set for the standard ledger.
    handover_interval: Option<NonZeroU64>,
    cursor: ChainCursor,
}

impl ChainBuilder {
    /// Creates an empty chain of the reference ledger.
    pub fn new(parameters: &ChainParameters) -> Result<Self, GenesisError> {
        Self::with_handovers(parameters, None)
    }

    /// With a `handover_interval`, creates a chain of the standard ledger in which each set certifies that many blocks.
    /// The last of them is a handover that replaces one validator, in index order.
    pub fn with_handovers(
        parameters: &ChainParameters,
        handover_interval: Option<NonZeroU64>,
    ) -> Result<Self, GenesisError> {
        let file =
            parameters.build_genesis_file(handover_interval.map_or(LEDGER_NAME, |_| standard::LEDGER_NAME));
        let genesis = file.build_genesis()?;
        let cursor = ChainCursor::new(&*genesis.ledger);
        let (keys, parameters) = (parameters.derive_keys(0), parameters.clone());
        Ok(Self { genesis, genesis_text: file.to_toml(), parameters, keys, handover_interval, cursor })
    }

    /// Returns the parsed form of [`get_genesis_text`](Self::get_genesis_text).
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the chain's genesis file.
    pub fn get_genesis_text(&self) -> &str {
        &self.genesis_text
    }

    /// Returns the keys of the first validators in index order.
    pub fn get_keys(&self) -> &[ValidatorKey] {
        &self.keys
    }

    /// Returns the keys of the validators that certify `height`, in index order.
    pub fn derive_keys(&self, height: u64) -> Vec<ValidatorKey> {
        let handover_count = self.handover_interval.map_or(0, |interval| height / interval);
        let derive_key = |(index, first_key): (u16, &ValidatorKey)| match handover_count
            .saturating_sub(index.into())
            .div_ceil(self.keys.len() as u64)
        {
            0 => first_key.clone(),
            replacement_count => self.parameters.derive_key(replacement_count, index),
        };
        (0..=u16::MAX).zip(&self.keys).map(derive_key).collect()
    }

    /// Returns whether the block at `height` needs a certificate, as a checkpoint or a handover.
    pub fn requires_certificate(&self, height: u64) -> bool {
        height.is_multiple_of(CHECKPOINT_INTERVAL) || self.is_handover(height)
    }

    fn is_handover(&self, height: u64) -> bool {
        self.handover_interval.is_some_and(|interval| (height + 1) % interval == 0)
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
        let mut header = build_header(
            self.cursor.next_height,
            self.cursor.parent_id,
            timestamp_ms,
            body_length,
            body_hash,
        );
        if self.handover_interval.is_some() {
            let next_keys = self.is_handover(header.height).then(|| self.derive_keys(header.height + 1));
            let public_keys = Vec::from_iter(next_keys.iter().flatten().map(ValidatorKey::get_public_key));
            header = standard::extend_header(header, &public_keys);
        }
        self.set_tip(&header);
        header
    }

    /// Appends a block. It has a certificate if `is_certified` is set or it is a checkpoint or a handover.
    ///
    /// # Panics
    ///
    /// If `body` has 4 GiB or more.
    pub fn append_block(&mut self, timestamp_ms: u64, body: Bytes, is_certified: bool) -> Record {
        let body_length = u32::try_from(body.len()).expect("body_length fits in 32 bits");
        let header = self.append_header(timestamp_ms, body_length, blake3::hash(&body).as_bytes());
        let needs_certificate = is_certified || self.requires_certificate(header.height);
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
