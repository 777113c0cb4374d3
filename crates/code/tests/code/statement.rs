//! Statements of manifest keys: their format, the threshold, versions and key replacement.

use std::collections::BTreeMap;
use std::ops::Range;

use cistern_code::statement::{
    MAX_STATEMENT_BYTES, MemoryPages, PageId, Refutation, Statement, StatementIndex, Topic, VerifiedStatement,
};
use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainId, ChainParameters, Declarations, Genesis, ManifestsTable};
use ed25519_dalek::{Signer, SigningKey};

fn create_key(key_index: u8) -> SigningKey {
    SigningKey::from_bytes(&[key_index; 32])
}

fn create_genesis(seed: u64, key_indices: Range<u8>) -> Genesis {
    let keys = key_indices.map(|key_index| hex::encode(create_key(key_index).verifying_key())).collect();
    let manifests = Some(ManifestsTable { keys, threshold: None }.try_into().unwrap());
    let declarations = Declarations { manifests, ..Declarations::default() };
    ChainBuilder::new(&ChainParameters { seed, declarations, ..Default::default() })
        .unwrap()
        .get_genesis()
        .clone()
}

/// A node with keys 0 to 2 in its genesis file.
struct Replica {
    genesis: Genesis,
    index: StatementIndex,
    pages: MemoryPages,
}

impl Replica {
    fn new() -> Self {
        let (genesis, pages) = (create_genesis(0, 0..3), MemoryPages::new());
        Self { index: StatementIndex::load(&genesis, BTreeMap::new(), &pages).unwrap(), genesis, pages }
    }

    fn sign_entries(
        &mut self,
        key_index: u8,
        indices: Range<u64>,
        value: u8,
        retracted: Option<Range<u64>>,
    ) -> Vec<VerifiedStatement> {
        let (key, entries) = (create_key(key_index), indices.map(|index| (index, [value; 32])).collect());
        let signer = (key.verifying_key().to_bytes(), Topic::Archived);
        let statements =
            self.index.prepare_statements(signer, &entries, &retracted.into_iter().collect(), &self.pages);
        let sign = |mut statement: Statement| {
            let message = statement.build_message(self.genesis.ledger.get_chain_id());
            statement.signature = key.sign(&message).to_bytes().to_vec().into();
            let statement = VerifiedStatement::verify(&self.genesis, statement).unwrap();
            assert_eq!(self.index.insert(&statement, &mut self.pages), Ok(true));
            statement
        };
        statements.unwrap().into_iter().map(sign).collect()
    }

    fn reload_index(&mut self) {
        self.index = StatementIndex::load(&self.genesis, BTreeMap::new(), &self.pages).unwrap();
    }

    /// Returns a new replica that has fetched page 0 of each key until it has the newest version.
    fn create_follower(&self) -> Self {
        let (mut follower, page) = (Self::new(), PageId { topic: Topic::Archived, number: 0 });
        for key in [1, 0].map(|key_index| create_key(key_index).verifying_key().to_bytes()) {
            loop {
                let version = follower.index.get_signed(&key, page.topic).unwrap().get_version(page);
                let statement = self.index.select_statement(&self.pages[&page], &key, version).unwrap();
                let statement = VerifiedStatement::verify(&self.genesis, statement.clone()).unwrap();
                if follower.index.insert(&statement, &mut follower.pages) == Ok(false) {
                    break;
                }
            }
        }
        follower
    }

    /// Inserts a first page that has the digest `[1; 32]` at `offsets`, whatever the key has signed before.
    fn insert_page(&mut self, key_index: u8, generation: u64, offsets: impl IntoIterator<Item = u8>) {
        let (secret, page) = (create_key(key_index), PageId { topic: Topic::Archived, number: 0 });
        let (key, entries) = (
            secret.verifying_key().to_bytes(),
            offsets.into_iter().map(|offset| (offset, [1; 32])).collect(),
        );
        let mut statement = Statement { key, page, generation, entries, signature: Default::default() };
        let message = statement.build_message(self.genesis.ledger.get_chain_id());
        statement.signature = secret.sign(&message).to_bytes().to_vec().into();
        let statement = VerifiedStatement::verify(&self.genesis, statement).unwrap();
        self.index.insert(&statement, &mut self.pages).unwrap();
    }
}

fn list_attested(index: &StatementIndex) -> Vec<(u64, u64)> {
    index.get_attested(Topic::Archived).iter().map(|indices| (indices.start, indices.end)).collect()
}

#[test]
fn an_entry_is_attested_once_a_threshold_has_signed_one_digest() {
    let mut replica = Replica::new();
    assert_eq!(replica.sign_entries(0, 0..1000, 1, None).len(), 4);
    assert_eq!(list_attested(&replica.index), []);
    replica.sign_entries(1, 100..300, 1, None);
    replica.sign_entries(2, 200..2000, 2, None);
    assert_eq!(list_attested(&replica.index), [(100, 300)]);
    assert_eq!(replica.sign_entries(1, 0..301, 1, None).len(), 2);
    assert_eq!(replica.sign_entries(1, 0..301, 1, None).len(), 0);
    assert_eq!(list_attested(&replica.index), [(0, 301)]);
    assert!(replica.index.get_attested(Topic::Manifest).is_empty());
    assert_eq!(StatementIndex::load(&replica.genesis, BTreeMap::new(), &replica.pages), Ok(replica.index));
}

#[test]
fn a_replay_does_not_undo_a_retraction_or_a_change() {
    let mut replica = Replica::new();
    let mut statements = replica.sign_entries(1, 0..600, 1, None);
    statements.extend(replica.sign_entries(0, 0..600, 1, None));
    statements.extend(replica.sign_entries(0, 7..8, 2, None));
    statements.extend(replica.sign_entries(1, 7..8, 3, None));
    assert_eq!(list_attested(&replica.index), [(0, 7), (8, 600)]);
    statements.extend(replica.sign_entries(0, 0..0, 0, Some(0..600)));
    statements.extend(replica.sign_entries(1, 0..0, 0, Some(0..600)));
    // The third key, or one of the two, cannot revive the entries together with a replay.
    replica.sign_entries(2, 0..600, 1, None);
    assert!(
        statements.iter().all(|statement| replica.index.insert(statement, &mut replica.pages) == Ok(false))
    );
    assert_eq!(list_attested(&replica.index), []);
    replica.sign_entries(2, 0..0, 0, Some(0..600));
    replica.sign_entries(0, 0..600, 1, None);
    let mut index = StatementIndex::load(&replica.genesis, BTreeMap::new(), &replica.pages).unwrap();
    assert!(statements.iter().all(|statement| index.insert(statement, &mut replica.pages) == Ok(false)));
    assert_eq!((list_attested(&index), list_attested(&replica.index)), (vec![], vec![]));
}

#[test]
fn a_replay_does_not_undo_the_retraction_of_one_key_while_another_upholds() {
    for is_reloaded in [false, true] {
        let mut replica = Replica::new();
        let mut statements = replica.sign_entries(1, 0..600, 1, None);
        statements.extend(replica.sign_entries(0, 0..600, 1, None));
        statements.extend(replica.sign_entries(0, 7..8, 2, None));
        statements.extend(replica.sign_entries(0, 0..0, 0, Some(0..600)));
        if is_reloaded {
            replica.reload_index();
        }
        let (expected_index, expected_pages) = (replica.index.clone(), replica.pages.clone());
        for statement in &statements {
            assert_eq!(replica.index.insert(statement, &mut replica.pages), Ok(false));
        }
        assert_eq!((&replica.index, &replica.pages), (&expected_index, &expected_pages));
        let signed =
            replica.index.get_signed(&create_key(0).verifying_key().to_bytes(), Topic::Archived).unwrap();
        assert_eq!((signed.generation, signed.indices.is_empty()), (2, true));
        assert_eq!(list_attested(&replica.index), [(0, 600)]);
        replica.sign_entries(1, 0..0, 0, Some(0..600));
        assert_eq!(list_attested(&replica.index), []);
    }
}

#[test]
fn later_statements_of_a_stolen_key_do_not_displace_its_signature() {
    // Key 1 alone has signed the indices from 2 to `end_index`.
    let attacks = [
        (3, vec![(0, vec![2, 10, 11]), (1, vec![0, 1])]),
        (5, vec![(0, vec![2, 3, 4])]),
        (4, vec![(0, vec![2, 10, 11]), (0, vec![0, 1, 2, 10]), (0, vec![2, 3, 10, 11, 12])]),
    ];
    for (end_index, stolen_pages) in attacks {
        let mut replica = Replica::new();
        replica.sign_entries(0, 0..2, 1, None);
        replica.sign_entries(1, 0..end_index, 1, None);
        for (generation, offsets) in stolen_pages {
            replica.insert_page(0, generation, offsets);
        }
        replica.insert_page(0, u64::MAX, []);
        assert_eq!(list_attested(&replica.index), [(0, end_index)]);
        replica.reload_index();
        assert_eq!(list_attested(&replica.index), [(0, end_index)]);
        assert_eq!(list_attested(&replica.create_follower().index), [(0, end_index)]);
    }
}

#[test]
fn superseded_statements_that_support_no_further_entry_are_dropped() {
    let mut replica = Replica::new();
    replica.sign_entries(0, 0..2, 1, None);
    replica.sign_entries(1, 0..3, 1, None);
    for padding in 10..100 {
        replica.insert_page(0, 0, [2, padding + 101].into_iter().chain(10..=padding));
    }
    (1..50).for_each(|generation| replica.insert_page(0, generation, 0..3));
    assert_eq!(Vec::from_iter(replica.pages.values().map(Vec::len)), [4]);
}

#[test]
fn one_key_does_not_void_what_a_threshold_has_signed() {
    let mut replica = Replica::new();
    replica.sign_entries(1, 0..600, 1, None);
    replica.sign_entries(0, 0..600, 1, None);
    replica.sign_entries(0, 7..8, 2, None);
    assert_eq!(list_attested(&replica.index), [(0, 600)]);
    replica.sign_entries(0, 0..0, 0, Some(0..600));
    replica.sign_entries(0, 0..1000, 3, None);
    assert_eq!(list_attested(&replica.index), [(0, 600)]);
    assert!(replica.pages.values().all(|statements| statements.len() <= 3));
    assert_eq!(
        StatementIndex::load(&replica.genesis, BTreeMap::new(), &replica.pages).as_ref(),
        Ok(&replica.index)
    );
    replica.sign_entries(1, 0..0, 0, Some(0..600));
    assert_eq!(list_attested(&replica.index), []);
}

/// Keys 0 and 1 sign two entries, and key 1 signs `new_count` more. Returns whether key 0 then fails to void the two.
fn are_entries_kept_beside_new_ones(new_count: u8) -> bool {
    let mut replica = Replica::new();
    replica.insert_page(0, 0, 0..2);
    replica.insert_page(1, 0, 0..2 + new_count);
    for (generation, offsets) in [(0, 2..10), (1, 0..2), (0, 2..10), (u64::MAX, 0..0)] {
        replica.insert_page(0, generation, offsets);
    }
    replica.index.get_attested(Topic::Archived).gaps(&(0..2)).next().is_none()
}

#[test]
fn one_key_does_not_evict_its_superseded_statement_by_repeating_it() {
    assert!(are_entries_kept_beside_new_ones(1));
}

#[test]
fn one_key_does_not_trade_attested_entries_for_more_new_ones() {
    assert!(are_entries_kept_beside_new_ones(3));
}

#[test]
#[should_panic(expected = "known issue: stolen_key_voids_archived")]
fn one_key_does_not_void_what_two_generations_have_signed() {
    let mut replica = Replica::new();
    replica.insert_page(0, 1, 0..2);
    replica.insert_page(1, 0, 0..2);
    assert_eq!(list_attested(&replica.index), [(0, 2)]);
    replica.insert_page(0, 2, 0..0);
    assert_eq!(list_attested(&replica.index), [(0, 2)], "known issue: stolen_key_voids_archived");
}

#[test]
#[should_panic(expected = "known issue: stolen_key_voids_archived")]
fn one_key_does_not_revive_retracted_entries_after_a_replacement() {
    let mut replica = Replica::new();
    for (generation, offsets) in [(0, 0..2), (1, 0..0)] {
        (0..2).for_each(|key_index| replica.insert_page(key_index, generation, offsets.clone()));
    }
    replica.genesis = create_genesis(0, 1..4);
    replica.index = StatementIndex::load(&replica.genesis, BTreeMap::new(), &replica.pages).unwrap();
    replica.insert_page(2, 0, 0..2);
    assert_eq!(list_attested(&replica.index), []);
    replica.insert_page(1, 0, 0..2);
    assert_eq!(list_attested(&replica.index), [], "known issue: stolen_key_voids_archived");
}

#[test]
fn only_the_attested_digest_counts_as_a_spare_signature() {
    let mut replica = Replica::new();
    (0..2).for_each(|key_index| _ = replica.sign_entries(key_index, 0..600, 1, None));
    replica.sign_entries(2, 0..300, 2, None);
    replica.sign_entries(2, 300..500, 1, None);
    assert_eq!(Vec::from_iter(replica.index.list_indices_without_spare(Topic::Archived)), [0..300, 500..600]);
}

#[test]
fn a_disabled_or_replaced_key_does_not_count() {
    let mut replica = Replica::new();
    for (key_index, end) in [(0, 30), (1, 20), (2, 10)] {
        replica.sign_entries(key_index, 0..end, 1, None);
    }
    let load_index = |listed: Range<u8>, disabled: Range<u8>| {
        let keys = disabled
            .map(|key| (create_key(key).verifying_key().to_bytes(), Refutation { epoch: 0, slice: 0 }));
        let index = StatementIndex::load(&create_genesis(0, listed), keys.collect(), &replica.pages).unwrap();
        (list_attested(&index), index.get_disabled_keys().len(), index.is_awaiting_key())
    };
    assert_eq!(load_index(0..3, 0..0), (vec![(0, 20)], 0, false));
    assert_eq!(load_index(0..3, 0..1), (vec![(0, 10)], 1, false));
    assert_eq!(load_index(0..3, 0..2), (vec![], 2, true));
    assert_eq!(load_index(1..4, 0..1), (vec![(0, 10)], 0, false));
}

#[test]
fn a_signature_covers_every_field_and_the_chain() {
    let mut replica = Replica::new();
    let signed = replica.sign_entries(0, 0..3, 1, None)[0].get_statement().clone();
    let edits: [fn(&mut Statement); 6] = [
        |statement| statement.key = create_key(1).verifying_key().to_bytes(),
        |statement| statement.page.topic = Topic::Manifest,
        |statement| statement.page.number = 1,
        |statement| statement.generation = 1,
        |statement| _ = statement.entries.pop_last(),
        |statement| statement.signature.truncate(63),
    ];
    for edit in edits {
        let mut statement = signed.clone();
        edit(&mut statement);
        assert!(VerifiedStatement::verify(&replica.genesis, statement).is_err());
    }
    assert!(VerifiedStatement::verify(&create_genesis(1, 0..3), signed).is_err());
}

#[test]
fn a_statement_matches_its_vector_and_its_size_limit() {
    let page = PageId { topic: Topic::Archived, number: 300 };
    let entries = [(5, [0xbb; 32])].into();
    let statement =
        Statement { key: [0xaa; 32], page, generation: 2, entries, signature: vec![0xcc; 64].into() };
    let content = format!("01ac02020105{}", "bb".repeat(32));
    assert_eq!(hex::encode(statement.encode()), format!("{}{content}40{}", "aa".repeat(32), "cc".repeat(64)));
    let content_hash = blake3::hash(&hex::decode(content).unwrap());
    let message = [&b"cistern/statement/v1"[..], &[1; 32], content_hash.as_bytes()].concat();
    assert_eq!(statement.build_message(ChainId([1; 32])), message);

    let (page, entries) =
        (PageId { number: u32::MAX, ..page }, (0..=255).map(|offset| (offset, [0; 32])).collect());
    assert!(
        Statement { page, generation: u64::MAX, entries, ..statement }.encode().len() as u64
            <= MAX_STATEMENT_BYTES
    );
}

#[test]
fn a_history_of_77_tb_takes_1172_signatures_of_each_key() {
    let mut replica = Replica::new();
    (0..3).for_each(|key_index| assert_eq!(replica.sign_entries(key_index, 0..300_000, 1, None).len(), 1172));
    let index = StatementIndex::load(&replica.genesis, BTreeMap::new(), &replica.pages).unwrap();
    assert_eq!(list_attested(&index), [(0, 300_000)]);
}
