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

/// Holds verified statements: for each page, the newest of each key, after that key's superseded ones in order of arrival.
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
    /// The indices that more than a threshold of enabled keys uphold with the attested digest.
    spared: [RangeSet<u64>; Topic::ALL.len()],
    /// The keys and generations of which a superseded statement could attest further entries of a page.
    disputes: BTreeMap<PageId, BTreeSet<(PublicKey, u64)>>,
    /// The manifests that would be attested with keys which the genesis file no longer lists.
    orphaned_epochs: RangeSet<u64>,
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

    /// Returns each page, key and generation for which a peer may hold a superseded statement that attests an entry.
    pub fn iter_disputes(&self) -> impl Iterator<Item = (PageId, PublicKey, u64)> {
        self.disputes
            .iter()
            .flat_map(|(&page, keys)| keys.iter().map(move |&(key, generation)| (page, key, generation)))
    }

    /// Returns the epochs whose manifest is not attested only because the genesis file no longer lists one of its signers.
    pub fn get_orphaned_epochs(&self) -> &RangeSet<u64> {
        &self.orphaned_epochs
    }

    /// Returns the attested indices of `topic` that the removal of one key can void.
    pub fn list_indices_without_spare(&self, topic: Topic) -> RangeSet<u64> {
        self.get_attested(topic)
            .iter()
            .flat_map(|indices| self.spared[topic as usize].gaps(indices))
            .collect()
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

    /// Stores `statement` if its key is enabled, and its version is new or it attests further entries. Returns whether it
    /// did. After an error the index must be discarded.
    pub fn insert<Pages: PageStorage>(
        &mut self,
        statement: &VerifiedStatement,
        pages: &mut Pages,
    ) -> Result<bool, Pages::Error> {
        let statement @ &Statement { key, page, generation, .. } = statement.get_statement();
        let held_version = self.get_signed(&key, page.topic).map(|signed| signed.get_version(page));
        let Some(held_version) = held_version.filter(|_| self.is_enabled(&key)) else { return Ok(false) };
        let (mut superseded, mut statements): (Vec<_>, Vec<_>) =
            pages.read_page(page)?.into_iter().partition(|held| held.key == key);
        if held_version < statement.get_version() {
            self.add_indices(statement);
            superseded.pop_if(|held| {
                held.generation == generation
                    && held
                        .entries
                        .iter()
                        .all(|(offset, digest)| statement.entries.get(offset) == Some(digest))
            });
            statements.push(statement.clone());
        } else {
            statements.extend(superseded.pop_if(|held| self.has_current_generation(held)));
            let count_attested =
                |superseded: &[Statement]| self.find_attested(&[superseded, &statements].concat()).len();
            let previous_count = count_attested(&superseded);
            superseded.push(statement.clone());
            if count_attested(&superseded) <= previous_count {
                return Ok(false);
            }
        }
        // No statement of a key can displace its earlier signature of an entry, and the entries of the other keys bound
        // the count. The oldest always stays, since the statements of the other keys may be yet to arrive.
        superseded.retain(|held| !self.is_voided(page.topic, held.generation));
        let (mut supported, mut is_oldest) = (BTreeSet::new(), true);
        superseded.retain(|held| {
            let previous_count = supported.len();
            supported.extend(self.iter_supported(held, &statements).map(|entry| (held.generation, entry)));
            std::mem::take(&mut is_oldest) || supported.len() > previous_count
        });
        statements.splice(..0, superseded);
        pages.write_page(page, &statements)?;
        let changed_pages =
            if generation > held_version.generation { pages.list_pages() } else { vec![page] };
        self.recount_pages(changed_pages, pages).map(|()| true)
    }

    /// Returns the statement of `key`, among those of one page, for a peer that has `held_version` of it. The oldest
    /// superseded one that attests an entry goes first.
    pub fn select_statement<'a>(
        &self,
        statements: &'a [Statement],
        key: &PublicKey,
        held_version: Version,
    ) -> Option<&'a Statement> {
        let mut own = statements.iter().filter(|held| held.key == *key);
        let newest = own.next_back()?;
        let is_needed = |superseded: &&Statement| {
            superseded.get_version() > held_version && {
                let others = statements.iter().filter(|held| held.key != *key).chain([newest]);
                let others = Vec::from_iter(others.cloned());
                self.iter_supported(superseded, &others).any(|(index, _)| {
                    self.find_attestation(&others, index).is_none()
                        && self.find_attestation(statements, index).is_some()
                })
            }
        };
        Some(own.find(is_needed).unwrap_or(newest))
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
    ///
    /// An entry that a threshold of keys has signed in one generation stays attested while one of them upholds it and
    /// fewer than a threshold have left that generation. One stolen key could else void it.
    pub fn find_attestation(&self, statements: &[Statement], index: u64) -> Option<(Digest, Vec<PublicKey>)> {
        let offset = (index % PAGE_LENGTH) as u8;
        let iter_upheld =
            || self.iter_current(statements).filter_map(|held| Some((held, *held.entries.get(&offset)?)));
        let mut signers = BTreeMap::<Digest, Vec<PublicKey>>::new();
        iter_upheld().for_each(|(held, digest)| signers.entry(digest).or_default().push(held.key));
        let has_threshold = |entry: &(Digest, Vec<PublicKey>)| entry.1.len() >= self.threshold;
        signers.into_iter().max_by_key(|entry| entry.1.len()).filter(has_threshold).or_else(|| {
            (iter_upheld().filter(|(held, _)| !self.is_voided(held.page.topic, held.generation)))
                .map(|(held, digest)| {
                    let keys = iter_signers(statements, held.generation, offset, digest);
                    (digest, Vec::from_iter(BTreeSet::from_iter(keys.filter(|key| self.is_enabled(key)))))
                })
                .find(has_threshold)
        })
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
                let own = (statements.iter().rfind(|statement| statement.key == key).into_iter())
                    .filter(|statement| self.has_current_generation(statement));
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

    /// Returns the statements of enabled keys, among those of one page, that no other supersedes.
    fn iter_current<'a>(&self, statements: &'a [Statement]) -> impl Iterator<Item = &'a Statement> {
        (statements.iter().enumerate())
            .filter(|&(position, held)| !is_superseded(statements, position) && self.is_enabled(&held.key))
            .map(|(_, held)| held)
            .filter(|held| self.has_current_generation(held))
    }

    /// Returns the entries of `superseded` that other keys uphold in its generation, but fewer than a threshold.
    fn iter_supported(
        &self,
        superseded: &Statement,
        statements: &[Statement],
    ) -> impl Iterator<Item = (u64, Digest)> {
        let others = Vec::from_iter(
            self.iter_current(statements)
                .filter(|held| held.key != superseded.key && held.generation == superseded.generation),
        );
        superseded
            .iter_entries()
            .filter(move |&entry| (1..self.threshold).contains(&count_signers(&others, entry)))
    }

    /// Whether a threshold of enabled keys has left `generation`.
    fn is_voided(&self, topic: Topic, generation: u64) -> bool {
        let keys = self.signed.iter().filter(|(_, topics)| topics[topic as usize].generation > generation);
        keys.filter(|(key, _)| self.is_enabled(key)).count() >= self.threshold
    }

    fn has_current_generation(&self, statement: &Statement) -> bool {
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
            let statements = pages.read_page(page)?;
            let entries = self.find_attested(&statements);
            match self.find_disputes(&statements, &entries) {
                disputes if disputes.is_empty() => _ = self.disputes.remove(&page),
                disputes => _ = self.disputes.insert(page, disputes),
            }
            if page.topic == Topic::Manifest {
                let epochs = self.find_orphaned_indices(&statements, &entries);
                self.orphaned_epochs.remove(page.get_indices());
                self.orphaned_epochs.extend(epochs);
            }
            let current = Vec::from_iter(self.iter_current(&statements));
            let spared = &mut self.spared[page.topic as usize];
            spared.remove(page.get_indices());
            spared.extend(
                (entries
                    .iter()
                    .filter(|&(&index, &digest)| count_signers(&current, (index, digest)) > self.threshold))
                .map(|(&index, _)| index..index + 1),
            );
            let attested = &mut self.attested[page.topic as usize];
            attested.remove(page.get_indices());
            attested.extend(entries.into_keys().map(|index| index..index + 1));
        }
        Ok(())
    }

    /// A key is disputed if it lacks another key's entry that is not `attested`, although its version of the page is no older.
    fn find_disputes(
        &self,
        statements: &[Statement],
        attested: &BTreeMap<u64, Digest>,
    ) -> BTreeSet<(PublicKey, u64)> {
        let mut disputes = BTreeSet::new();
        for held in
            self.iter_current(statements).filter(|held| !self.is_voided(held.page.topic, held.generation))
        {
            for (key, topics) in self.signed.iter().filter(|(key, _)| self.is_enabled(key)) {
                let is_missing = |(index, digest): (u64, Digest)| {
                    !attested.contains_key(&index)
                        && !iter_signers(statements, held.generation, index as u8, digest)
                            .any(|signer| signer == *key)
                };
                if topics[held.page.topic as usize].get_version(held.page) >= held.get_version()
                    && held.iter_entries().any(is_missing)
                {
                    disputes.insert((*key, held.generation));
                }
            }
        }
        disputes
    }

    /// An entry that only unlisted keys have signed does not count: the node may have left their network on purpose.
    fn find_orphaned_indices(
        &self,
        statements: &[Statement],
        attested: &BTreeMap<u64, Digest>,
    ) -> RangeSet<u64> {
        let unlisted = Vec::from_iter(statements.iter().filter(|held| !self.signed.contains_key(&held.key)));
        let is_orphaned = |(index, digest): &(u64, Digest)| {
            let has_entry = |held: &&Statement| held.entries.get(&(*index as u8)) == Some(digest);
            let signers = self.iter_current(statements).chain(unlisted.iter().copied()).filter(has_entry);
            !attested.contains_key(index)
                && BTreeSet::from_iter(signers.map(|held| held.key)).len() >= self.threshold
        };
        (self.iter_current(statements).filter(|_| !unlisted.is_empty()).flat_map(Statement::iter_entries))
            .filter(is_orphaned)
            .map(|(index, _)| index..index + 1)
            .collect()
    }
}

/// Whether a later one of `statements`, which are those of one page, has the key of the one at `position`.
pub fn is_superseded(statements: &[Statement], position: usize) -> bool {
    statements[position + 1..].iter().any(|later| later.key == statements[position].key)
}

/// Returns how many of `statements`, which are of the page of `index`, have `digest` there.
fn count_signers(statements: &[&Statement], (index, digest): (u64, Digest)) -> usize {
    statements.iter().filter(|held| held.entries.get(&(index as u8)) == Some(&digest)).count()
}

/// Returns the key of each of `statements` that has `generation`, and `digest` at `offset`.
fn iter_signers(
    statements: &[Statement],
    generation: u64,
    offset: u8,
    digest: Digest,
) -> impl Iterator<Item = PublicKey> {
    (statements
        .iter()
        .filter(move |held| held.generation == generation && held.entries.get(&offset) == Some(&digest)))
    .map(|held| held.key)
}
