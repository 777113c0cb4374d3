//! Signs entries with all of a node's manifest keys, and stores the statements. Peers fetch them from the store.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use cistern_code::statement::{Digest, PublicKey, Topic, VerifiedStatement};
use cistern_ledger::Genesis;
use cistern_store::Store;
use rangemap::RangeSet;

use super::{ManifestSigner, SignerError};

pub(super) struct Publisher<'a> {
    pub(super) genesis: &'a Genesis,
    pub(super) store: &'a Store,
    pub(super) signers: &'a [(PublicKey, ManifestSigner)],
    pub(super) is_stopping: &'a AtomicBool,
}

impl Publisher<'_> {
    /// Returns the indices that every enabled key of this node has signed. Without such a key, those are all.
    pub(super) fn get_signed(&self, topic: Topic) -> RangeSet<u64> {
        let index = self.store.get_statement_index();
        let keys = self.signers.iter().map(|(key, _)| key).filter(|key| index.is_enabled(key));
        (keys.filter_map(|key| index.get_signed(key, topic)))
            .fold(RangeSet::from_iter(Some(0..u64::MAX)), |common, signed| &common & &signed.indices)
    }

    /// Adds or changes `entries`.
    pub(super) fn sign_entries(
        &self,
        topic: Topic,
        entries: &BTreeMap<u64, Digest>,
    ) -> Result<(), SignerError> {
        self.publish_statements(topic, entries, &RangeSet::new())
    }

    /// Removes the entries of `indices`.
    pub(super) fn retract_entries(&self, topic: Topic, indices: &RangeSet<u64>) -> Result<(), SignerError> {
        self.publish_statements(topic, &BTreeMap::new(), indices)
    }

    /// A key that fails does not keep the others from signing.
    fn publish_statements(
        &self,
        topic: Topic,
        entries: &BTreeMap<u64, Digest>,
        retracted_indices: &RangeSet<u64>,
    ) -> Result<(), SignerError> {
        let publish = |(key, signer): &(PublicKey, ManifestSigner)| {
            for mut statement in self.store.prepare_statements((*key, topic), entries, retracted_indices)? {
                let message = statement.build_message(self.genesis.ledger.get_chain_id());
                statement.signature =
                    Bytes::copy_from_slice(&signer.sign_message(&message, self.is_stopping)?);
                self.store.write_statement(&VerifiedStatement::verify(self.genesis, statement)?)?;
            }
            Ok(())
        };
        Vec::from_iter(self.signers.iter().map(publish)).into_iter().collect()
    }
}
