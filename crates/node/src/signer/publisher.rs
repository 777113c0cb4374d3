//! Signs entries with all of a node's manifest keys, and stores the statements. Peers fetch them from the store.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use cistern_code::statement::{Digest, PublicKey, Topic, VerifiedStatement};
use cistern_ledger::Genesis;
use cistern_store::Store;
use rangemap::RangeSet;

use super::error::SignerError;
use crate::signing::ManifestSigner;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A node's signers, of which a command may not have revealed its key yet.
#[derive(Default)]
pub(super) struct SignerSet {
    pub(super) identified: Vec<(PublicKey, ManifestSigner)>,
    unidentified: Vec<ManifestSigner>,
}

impl SignerSet {
    pub(super) fn new(signers: Vec<ManifestSigner>) -> Self {
        Self { identified: Vec::new(), unidentified: signers }
    }

    pub(super) fn are_all_identified(&self) -> bool {
        self.unidentified.is_empty()
    }

    pub(super) fn identify_signers(
        &mut self,
        genesis: &Genesis,
        is_stopping: &AtomicBool,
    ) -> Result<(), SignerError> {
        let mut result = Ok(());
        self.unidentified.retain(|signer| {
            let key = signer.find_public_key(genesis, is_stopping);
            key.map(|key| self.identified.push((key, signer.clone())))
                .map_err(|error| result = Err(error))
                .is_err()
        });
        Ok(result?)
    }
}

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

    /// Calls `publish` with a publisher of each single key, also after a failure, and returns the first error.
    pub(super) fn run_for_each_key(
        &self,
        mut publish: impl FnMut(&Publisher) -> Result<(), SignerError>,
    ) -> Result<(), SignerError> {
        self.signers
            .chunks(1)
            .map(|signers| publish(&Publisher { signers, ..*self }))
            .fold(Ok(()), Result::and)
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

pub(super) fn subtract_epochs(epochs: &RangeSet<u64>, removed_epochs: &RangeSet<u64>) -> RangeSet<u64> {
    epochs.iter().flat_map(|range| removed_epochs.gaps(range)).collect()
}
