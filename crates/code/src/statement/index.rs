//! Which entries each key has signed, and which are attested. The digests stay in a [`PageStorage`].

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use bytes::Bytes;
use cistern_ledger::Genesis;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{
    Digest, PAGE_LENGTH, PageId, PublicKey, SignedIndices, Statement, Topic, VerifiedStatement, Version,
};
use crate::SliceId;

/// Holds verified statements: for each page, at most one of each key.
pub trait PageStorage {
    /// A fault of the medium.
    type Error;

    /// Returns the pages that have statements.
    fn list_pages(&self) -> Vec<PageId>;

    /// Returns the statements of `page`.
    fn read_page(&self, page: PageId) -> Result<Vec<Statement>, Self::Error>;

    /// Replaces the statements of `page`.
    fn write_page(&mut self, page: PageId, statements: &[Statement]) -> Result<(), Self::Error>;
}

/// A [`PageStorage`] in memory.
pub type MemoryPages = BTreeMap<PageId, Vec<Statement>>;

impl PageStorage for MemoryPages {
    type Error = Infallible;

    fn list_pages(&self) -> Vec<PageId> {
        self.keys().copied().collect()
    }

    fn read_page(&self, page: PageId) -> Result<Vec<Statement>, Infallible> {
        Ok(self.get(&page).cloned().unwrap_or_default())
    }

    fn write_page(&mut self, page: PageId, statements: &[Statement]) -> Result<(), Infallible> {
        self.insert(page, statements.to_vec());
        Ok(())
    }
}

/// A slice whose hash in a manifest contradicts the headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refutation {
    /// The epoch's index.
    pub epoch: u64,
    /// The slice.
    pub slice: SliceId,
}

impl Refutation {
    /// Stands for a false bundle of certificates. No chain has such a slice, so no peer checks its report.
    pub fn from_interval(interval: u64) -> Self {
        Self { epoch: interval, slice: SliceId::MAX }
    }

    /// Returns the argument of [`from_interval`](Self::from_interval).
    pub fn get_interval(self) -> Option<u64> {
        (self.slice == SliceId::MAX).then_some(self.epoch)
    }
}

/// A summary of the stored statements. Its size depends on the keys and on gaps, not on the length of history.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StatementIndex {
    threshold: usize,
    /// Has every key of the genesis file. The values are by topic.
    signed: BTreeMap<PublicKey, [SignedIndices; Topic::ALL.len()]>,
    disabled_keys: BTreeMap<PublicKey, Refutation>,
    attested: [RangeSet<u64>; Topic::ALL.len()],
}

impl StatementIndex {
    /// Reads all `pages`. Statements and `disabled_keys` that `genesis` does not list have no effect.
    pub fn load<Pages: PageStorage>(
        genesis: &Genesis,
        mut disabled_keys: BTreeMap<PublicKey, Refutation>,
        pages: &Pages,
    ) -> Result<Self, Pages::Error> {
        let Some(keys) = &genesis.get_declarations().manifests else { return Ok(Self::default()) };
        let signed = BTreeMap::from_iter(keys.iter_keys().map(|key| (key, Default::default())));
        disabled_keys.retain(|key, _| signed.contains_key(key));
        let mut index = Self { threshold: keys.get_threshold(), signed, disabled_keys, ..Self::default() };
        for page in pages.list_pages() {
            pages.read_page(page)?.iter().for_each(|statement| index.add_indices(statement));
        }
        index.recount_pages(pages.list_pages(), pages).map(|()| index)
    }

    /// Returns the indices of `topic` that a threshold of enabled keys has signed with one digest.
    pub fn get_attested(&self, topic: Topic) -> &RangeSet<u64> {
        &self.attested[topic as usize]
    }

    /// Returns what `key` has signed of `topic`, or `None` if the genesis file does not list it.
    pub fn get_signed(&self, key: &PublicKey, topic: Topic) -> Option<&SignedIndices> {
        Some(&self.signed.get(key)?[topic as usize])
    }

    /// Returns the keys of the genesis file.
    pub fn iter_keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.signed.keys()
    }

    /// Returns the keys that have signed a false manifest.
    pub fn get_disabled_keys(&self) -> &BTreeMap<PublicKey, Refutation> {
        &self.disabled_keys
    }

    /// Returns whether `key` is in the genesis file and not disabled.
    pub fn is_enabled(&self, key: &PublicKey) -> bool {
        self.signed.contains_key(key) && !self.disabled_keys.contains_key(key)
    }

    /// Returns whether a threshold of keys is enabled.
    pub fn can_attest(&self) -> bool {
        !self.signed.is_empty() && !self.is_awaiting_key()
    }

    /// Returns whether so many keys are disabled that nothing is attested until the genesis file has a new one.
    pub fn is_awaiting_key(&self) -> bool {
        self.signed.len() - self.disabled_keys.len() < self.threshold
    }

    /// Stores `statement` if its key is enabled and its version is new, and returns whether it did. After an error the
    /// index must be discarded.
    pub fn insert<Pages: PageStorage>(
        &mut self,
        statement: &VerifiedStatement,
        pages: &mut Pages,
    ) -> Result<bool, Pages::Error> {
        let statement @ &Statement { key, page, generation, .. } = statement.get_statement();
        let version = Version { generation, entry_count: statement.entries.len() as u64 };
        let held_version = self.get_signed(&key, page.topic).map(|signed| signed.get_version(page));
        let Some(held_version) = held_version.filter(|held| *held < version && self.is_enabled(&key)) else {
            return Ok(false);
        };
        let mut statements = pages.read_page(page)?;
        statements.retain(|held| held.key != key);
        statements.push(statement.clone());
        pages.write_page(page, &statements)?;
        self.add_indices(statement);
        let changed_pages =
            if generation > held_version.generation { pages.list_pages() } else { vec![page] };
        self.recount_pages(changed_pages, pages).map(|()| true)
    }

    /// Returns the attested entries among `statements`, which are those of one page.
    pub fn find_attested(&self, statements: &[Statement]) -> BTreeMap<u64, Digest> {
        let indices =
            BTreeSet::from_iter(statements.iter().flat_map(Statement::iter_entries).map(|entry| entry.0));
        indices
            .into_iter()
            .filter_map(|index| Some((index, self.find_attestation(statements, index)?.0)))
            .collect()
    }

    /// Returns the attested digest of `index` and its signers, given the `statements` of its page.
    pub fn find_attestation(&self, statements: &[Statement], index: u64) -> Option<(Digest, Vec<PublicKey>)> {
        let mut signers = BTreeMap::<Digest, Vec<PublicKey>>::new();
        for statement in statements.iter().filter(|held| self.is_enabled(&held.key) && self.is_current(held))
        {
            if let Some(digest) = statement.entries.get(&((index % PAGE_LENGTH) as u8)) {
                signers.entry(*digest).or_default().push(statement.key);
            }
        }
        signers.into_iter().max_by_key(|entry| entry.1.len()).filter(|entry| entry.1.len() >= self.threshold)
    }

    /// Returns the unsigned statements with which `key` adds or changes `entries`, and retracts `retracted_indices`.
    pub fn prepare_statements<Pages: PageStorage>(
        &self,
        (key, topic): (PublicKey, Topic),
        entries: &BTreeMap<u64, Digest>,
        retracted_indices: &RangeSet<u64>,
        pages: &Pages,
    ) -> Result<Vec<Statement>, Pages::Error> {
        let Some(signed) = self.get_signed(&key, topic) else { return Ok(Vec::new()) };
        let read_entries = |page_ids: BTreeSet<PageId>| {
            let mut held = BTreeMap::new();
            for page in page_ids.into_iter().filter(|page| page.topic == topic) {
                let statements = pages.read_page(page)?;
                let own =
                    statements.iter().filter(|statement| statement.key == key && self.is_current(statement));
                held.extend(own.flat_map(Statement::iter_entries));
            }
            Ok(held)
        };
        let mut held = read_entries(entries.keys().map(|&index| PageId::from_index(topic, index)).collect())?;
        let is_new_generation = signed.indices.intersection(retracted_indices).next().is_some()
            || entries.iter().any(|(index, digest)| held.get(index).is_some_and(|held| held != digest));
        let mut entries_by_page = BTreeMap::<PageId, BTreeMap<u8, Digest>>::new();
        if is_new_generation {
            held = read_entries(pages.list_pages().into_iter().collect())?;
            held.retain(|index, _| !retracted_indices.contains(index));
            entries_by_page.insert(PageId { topic, number: 0 }, BTreeMap::new());
        }
        for (&index, &digest) in held.iter().chain(entries) {
            let page_entries = entries_by_page.entry(PageId::from_index(topic, index)).or_default();
            page_entries.insert((index % PAGE_LENGTH) as u8, digest);
        }
        let generation = signed.generation.saturating_add(is_new_generation.into());
        entries_by_page.retain(|&page, entries| {
            signed.get_version(page) < Version { generation, entry_count: entries.len() as u64 }
        });
        let create_statement =
            |(page, entries)| Statement { key, page, generation, entries, signature: Bytes::new() };
        Ok(entries_by_page.into_iter().map(create_statement).collect())
    }

    fn is_current(&self, statement: &Statement) -> bool {
        (self.get_signed(&statement.key, statement.page.topic))
            .is_some_and(|signed| signed.generation == statement.generation)
    }

    fn add_indices(&mut self, statement: &Statement) {
        let Some(topics) = self.signed.get_mut(&statement.key) else { return };
        let signed = &mut topics[statement.page.topic as usize];
        if statement.generation > signed.generation {
            *signed = SignedIndices { generation: statement.generation, indices: RangeSet::new() };
        }
        if statement.generation == signed.generation {
            signed.indices.remove(statement.page.get_indices());
            signed.indices.extend(statement.iter_entries().map(|(index, _)| index..index + 1));
        }
    }

    fn recount_pages<Pages: PageStorage>(
        &mut self,
        page_ids: Vec<PageId>,
        pages: &Pages,
    ) -> Result<(), Pages::Error> {
        for page in page_ids {
            let entries = self.find_attested(&pages.read_page(page)?);
            let attested = &mut self.attested[page.topic as usize];
            attested.remove(page.get_indices());
            attested.extend(entries.into_keys().map(|index| index..index + 1));
        }
        Ok(())
    }
}
