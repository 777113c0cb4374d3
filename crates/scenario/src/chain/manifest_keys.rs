//! The manifest keys of a scenario, and their statements about history.

use std::collections::BTreeMap;

use anyhow::Result;
use cistern_code::statement::{Digest, MemoryPages, Statement, StatementIndex, Topic, VerifiedStatement};
use cistern_ledger::{ManifestKeys, ManifestsTable};
use ed25519_dalek::{Signer, SigningKey};
use rand::RngExt;
use rangemap::RangeSet;

use super::TrueChain;
use crate::random::derive_rng;
use crate::spec::LedgerSpec;

fn derive_key(seed: u64, key_index: usize) -> SigningKey {
    SigningKey::from_bytes(&derive_rng(seed, "manifest key", key_index as u64).random())
}

/// Returns the `[manifests]` table, whose threshold is a majority.
pub(super) fn build_table(seed: u64, spec: &LedgerSpec) -> Result<Option<ManifestKeys>> {
    let encode_key = |key_index| hex::encode(derive_key(seed, key_index).verifying_key());
    let table =
        ManifestsTable { keys: (0..spec.manifest_key_count).map(encode_key).collect(), threshold: None };
    Ok((spec.manifest_key_count > 0).then(|| table.try_into()).transpose()?)
}

impl TrueChain {
    /// Returns the `[ledger]` table.
    pub fn get_spec(&self) -> &LedgerSpec {
        &self.spec
    }

    /// Returns a manifest key of the genesis file.
    pub fn get_manifest_key(&self, key_index: usize) -> SigningKey {
        derive_key(self.seed, key_index)
    }

    /// Signs a result of [`StatementIndex::prepare_statements`] for that key.
    pub fn sign_statement(&self, key_index: usize, mut statement: Statement) -> VerifiedStatement {
        let message = statement.build_message(self.genesis.ledger.get_chain_id());
        statement.signature = self.get_manifest_key(key_index).sign(&message).to_bytes().to_vec().into();
        VerifiedStatement::verify(&self.genesis, statement).expect("the genesis file lists the key")
    }

    /// Returns the first statements of every manifest key, which have `entries`.
    pub fn sign_entries(&self, topic: Topic, entries: &BTreeMap<u64, Digest>) -> Vec<VerifiedStatement> {
        let pages = MemoryPages::new();
        let Ok(index) = StatementIndex::load(&self.genesis, BTreeMap::new(), &pages);
        let sign = |key_index| {
            let key = self.get_manifest_key(key_index).verifying_key().to_bytes();
            let Ok(statements) = index.prepare_statements((key, topic), entries, &RangeSet::new(), &pages);
            statements.into_iter().map(move |statement| self.sign_statement(key_index, statement))
        };
        (0..self.spec.manifest_key_count).flat_map(sign).collect()
    }
}
