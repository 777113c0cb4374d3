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
    /// The changes of a validator that headers list as replacements before the next one is a handover.
    max_replacement_count: u64,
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
        Self::create_builder(parameters, handover_interval, false)
    }

    fn create_builder(
        parameters: &ChainParameters,
        handover_interval: Option<NonZeroU64>,
        allow_key_replacements: bool,
    ) -> Result<Self, GenesisError> {
        let mut file =
            parameters.build_genesis_file(handover_interval.map_or(LEDGER_NAME, |_| standard::LEDGER_NAME));
        file.allow_key_replacements = allow_key_replacements;
        let genesis = file.build_genesis()?;
        let cursor = ChainCursor::new(&*genesis.ledger);
        let (keys, parameters) = (parameters.derive_keys(0), parameters.clone());
        Ok(Self {
            genesis,
            genesis_text: file.to_toml(),
            parameters,
            keys,
            handover_interval,
            max_replacement_count: 0,
            cursor,
        })
    }

    /// Like [`with_handovers`](Self::with_handovers), but the genesis file sets `allow_key_replacements`, and a change is a
    /// handover only where it cannot be a replacement.
    pub fn with_replacements(
        parameters: &ChainParameters,
        change_interval: NonZeroU64,
    ) -> Result<Self, GenesisError> {
        let max_replacement_count =
            standard::get_max_replacement_count(parameters.validator_count.into()) as u64;
        Ok(Self { max_replacement_count, ..Self::create_builder(parameters, Some(change_interval), true)? })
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
        (0..self.keys.len() as u16).map(|index| self.derive_key(self.count_changes(height), index)).collect()
    }

    fn count_changes(&self, height: u64) -> u64 {
        self.handover_interval.map_or(0, |interval| height / interval)
    }

    fn derive_key(&self, change_count: u64, index: u16) -> ValidatorKey {
        match change_count.saturating_sub(index.into()).div_ceil(self.keys.len() as u64) {
            0 => self.keys[usize::from(index)].clone(),
            generation => self.parameters.derive_key(generation, index),
        }
    }

    /// Returns whether the block at `height` needs a certificate, as a checkpoint or a handover.
    pub fn requires_certificate(&self, height: u64) -> bool {
        height.is_multiple_of(CHECKPOINT_INTERVAL) || self.is_handover(height)
    }

    fn is_handover(&self, height: u64) -> bool {
        self.handover_interval.is_some() && self.get_term_start(height + 1) == height + 1
    }

    /// Returns the first height after the last handover below `height`.
    fn get_term_start(&self, height: u64) -> u64 {
        let Some(interval) = self.handover_interval else { return 0 };
        // A checkpoint has a certificate anyway, so it hands over if changes are frequent.
        let is_frequent = self.max_replacement_count > 0 && interval.get() < CHECKPOINT_INTERVAL;
        let start_height = match height.checked_sub(1).filter(|_| is_frequent) {
            Some(parent_height) => parent_height - parent_height % CHECKPOINT_INTERVAL + 1,
            None => 0,
        };
        let change_count = height / interval - start_height / interval;
        let handover_change = height / interval - change_count % (self.max_replacement_count + 1);
        start_height.max(handover_change * interval.get())
    }

    /// Returns the validators of `height` that the last handover did not name.
    fn list_replacements(&self, height: u64) -> Vec<(u16, [u8; 32])> {
        let [old_count, count] =
            [self.get_term_start(height), height].map(|height| self.count_changes(height));
        let indices = (old_count..count).map(|change| (change % self.keys.len() as u64) as u16);
        let mut replacements =
            Vec::from_iter(indices.map(|index| (index, self.derive_key(count, index).get_public_key())));
        replacements.sort_unstable();
        replacements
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
            let replacements = self.list_replacements(header.height);
            header = standard::extend_header(header, &public_keys, &replacements);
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
