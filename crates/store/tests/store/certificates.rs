//! Optional certificates and proofs.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use bytes::Bytes;
use cistern_code::certificates::CertificateBundle;
use cistern_ledger::rotating::ChainBuilder;
use cistern_ledger::{
    Certificate, ChainCursor, Record, ValidatorKey, encode_proof_prefix, verify_proof, verify_records,
    write_record,
};
use cistern_store::{Store, StoreError};
use tempfile::TempDir;

use crate::chain::{Chain, build_parameters};
use crate::memory_file_system::{Faults, MemoryFileSystem};

const BLOCK_COUNT: u64 = 601;

/// A chain with a handover after every 100 blocks. Its bodies are so small that certificates exceed the cap.
struct Fixture {
    builder: ChainBuilder,
    records: Vec<Record>,
    directory: TempDir,
}

impl Fixture {
    fn new(certificate_interval: u64) -> (Self, Store) {
        let mut builder = ChainBuilder::new(&Default::default(), NonZeroU64::new(100).unwrap()).unwrap();
        let append_block = |height: u64| {
            builder.append_block(
                height << 20,
                vec![height as u8; 9].into(),
                height.is_multiple_of(certificate_interval),
            )
        };
        let records = Vec::from_iter((0..BLOCK_COUNT).map(append_block));
        let fixture = Self { builder, records, directory: TempDir::new().unwrap() };
        let (store, ledger) = (fixture.open_store(), &*fixture.builder.get_genesis().ledger);
        let headers = verify_records(ledger, &ChainCursor::new(ledger), &fixture.records, |_| None).unwrap();
        store.append_headers(&headers).unwrap();
        (fixture, store)
    }

    fn open_store(&self) -> Store {
        Store::open(self.directory.path(), self.builder.get_genesis()).unwrap()
    }

    fn certify_heights(&self, heights: impl Iterator<Item = u64>) -> Vec<(u64, Certificate)> {
        heights
            .map(|height| (height, self.builder.certify_header(&self.records[height as usize].header)))
            .collect()
    }

    fn read_proof(&self, store: &Store, height: u64) -> Vec<u8> {
        let ledger = &*self.builder.get_genesis().ledger;
        let mut proof = encode_proof_prefix(ledger, &store.read_proof_headers(height).unwrap());
        write_record(ledger, &self.records[height as usize], &mut proof);
        proof
    }

    fn verify_proof(&self, proof: impl Into<Bytes>) -> Option<Record> {
        verify_proof(&*self.builder.get_genesis().ledger, proof.into()).ok()
    }
}

fn add_certificates(store: &Store, certificates: &[(u64, Certificate)]) -> bool {
    store.write_certificates(&store.verify_certificates(certificates).unwrap()).unwrap()
}

#[test]
fn certificates_of_stored_headers_are_added_durably() {
    let (fixture, store) = Fixture::new(50);
    let expected = fixture.certify_heights(0..BLOCK_COUNT);
    assert!(add_certificates(&store, &expected) && !add_certificates(&store, &expected));
    drop(store);
    let store = fixture.open_store();
    assert_eq!(store.read_certificates(0..BLOCK_COUNT).unwrap(), expected);
    let counts = store.take_changed_intervals().into_iter().map(|entry| entry.1.raw_heights.count_heights());
    assert_eq!(Vec::from_iter(counts), [253, 252, 87]);
}

#[test]
fn certificate_of_another_block_or_of_retired_validators_is_refused() {
    let (fixture, store) = Fixture::new(50);
    let chain_id = fixture.builder.get_genesis().ledger.get_chain_id();
    let retired = ValidatorKey::certify_block(
        &fixture.builder.derive_keys(0),
        chain_id,
        fixture.records[101].header.id,
    );
    for certificate in [retired, fixture.certify_heights(102..103).remove(0).1] {
        let entries = [fixture.certify_heights(98..99).remove(0), (101, certificate)];
        let bundle = CertificateBundle::encode(BTreeMap::from(entries.clone()));
        let results = [store.verify_certificates(&entries).map(drop), store.prune_certificates(0, &bundle)];
        assert!(
            results
                .iter()
                .all(|result| matches!(result, Err(StoreError::InvalidCertificate { height: 101, .. })))
        );
    }
    assert!(store.read_interval(0).unwrap().shards.is_empty());
}

#[test]
fn certificates_over_the_cap_get_a_shard_and_stay_until_their_own_bundle_is_saved() {
    let (fixture, store) = Fixture::new(2);
    let bundle = CertificateBundle::encode(store.read_interval(0).unwrap().certificates);
    assert!(store.get_interval_summary(0).excess_bytes > 0);
    assert_eq!(store.read_interval(0).unwrap().shards[0].compute_root(), bundle.get_root());

    let later_certificates = fixture.certify_heights(7..8);
    add_certificates(&store, &later_certificates);
    store.sync().unwrap();
    let unpruned_bytes = store.get_stored_bytes();
    store.prune_certificates(0, &bundle).unwrap();
    let record = store.read_interval(0).unwrap();
    assert_eq!(Vec::from_iter(record.certificates), later_certificates);
    assert_eq!(record.shards[0].compute_root(), bundle.get_root());
    assert!(store.get_stored_bytes() + 20_000 < unpruned_bytes);
}

#[test]
fn shards_of_any_number_of_bundles_stay_until_a_merged_one_is_saved() {
    let (fixture, store) = Fixture::new(50);
    let batches = Vec::from_iter((0..6).map(|index| fixture.certify_heights(101 + index..102 + index)));
    for batch in &batches {
        store.prune_certificates(0, &CertificateBundle::encode(batch.iter().cloned().collect())).unwrap();
    }
    let old_shards = store.read_interval(0).unwrap().shards;
    assert_eq!(old_shards.len(), batches.len());

    add_certificates(&store, &fixture.certify_heights(1..50));
    batches.iter().for_each(|batch| assert!(add_certificates(&store, batch)));
    let record = store.read_interval(0).unwrap();
    let merged = CertificateBundle::encode(record.certificates);
    assert_eq!(record.shards[0].compute_root(), merged.get_root());
    assert_eq!(record.shards[1..], old_shards);
    store.prune_certificates(0, &merged).unwrap();
    assert_eq!(store.read_interval(0).unwrap().shards, record.shards[..1]);
}

#[test]
fn checkpoint_or_handover_of_a_decoded_bundle_is_not_claimed() {
    let (fixture, store) = Fixture::new(50);
    let ledger = &fixture.builder.get_genesis().ledger;
    let mut headers = fixture.records.iter().map(|record| &record.header).skip(1);
    let handover_height = headers.find(|header| ledger.get_handover(header).is_some()).unwrap().height;
    for height in [0, handover_height] {
        let entries = fixture.certify_heights([height, height + 5].into_iter());
        add_certificates(&store, &entries);
        let summary = store.get_interval_summary(0);
        assert!(summary.raw_heights.contains(height + 5), "height {height}");
        assert!(!(summary.raw_heights | summary.coded_heights).contains(height), "height {height}");
    }
}

#[test]
fn stored_shard_of_a_checkpoint_is_not_claimed() {
    let (fixture, store) = Fixture::new(50);
    let bundle = CertificateBundle::encode(fixture.certify_heights(0..1).into_iter().collect());
    store.prune_certificates(0, &bundle).unwrap();
    let is_claimed = store.get_interval_summary(0).coded_heights.contains(0);
    assert!(!is_claimed);
}

#[test]
fn certificate_that_is_added_again_after_a_failed_write_is_durable() {
    let chain = Chain::with_parameters(&build_parameters(5000, 4), 20, 100, 19);
    let certified_chain = Chain::with_parameters(&build_parameters(5000, 4), 20, 100, 1);
    let certificates = [(5, certified_chain.records[5].certificate.clone().unwrap())];
    for is_verified_again in [false, true] {
        for failing_offset in 0.. {
            let file_system = MemoryFileSystem::default();
            let store = chain.open_with_headers(&file_system);
            let verified = store.verify_certificates(&certificates).unwrap();
            store.sync().unwrap();
            let index = file_system.get_write_count() + failing_offset;
            file_system.set_faults(Faults { failing_writes: index..index + 1, ..Faults::default() });
            if store.write_certificates(&verified).is_ok() {
                assert!(failing_offset >= 4, "only {failing_offset} operations were made to fail");
                break;
            }
            if is_verified_again {
                add_certificates(&store, &certificates);
                store.sync().unwrap();
            } else {
                store.write_certificates(&verified).unwrap();
            }
            let store = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
            assert_eq!(store.read_certificates(5..6).unwrap(), certificates, "operation {failing_offset}");
        }
    }
}

#[test]
fn damaged_certificate_file_is_reported_and_kept_and_loses_only_its_damaged_entries() {
    for (range, max_lost_count) in [(3..4, 0), (48..49, 0), (9000..9001, 1), (4096..8192, 23)] {
        for should_reopen in [false, true] {
            let (fixture, mut store) = Fixture::new(1);
            let path = fixture.directory.path().join("headers/0000000001.certificates");
            let mut bytes = std::fs::read(&path).unwrap();
            bytes[range.clone()].iter_mut().for_each(|byte| *byte ^= 1);
            std::fs::write(&path, &bytes).unwrap();
            assert_eq!(store.check_integrity().unwrap().damage[0].path, path);
            assert_eq!(std::fs::read(path.with_extension("certificates.1")).unwrap(), bytes);
            if should_reopen {
                drop(store);
                store = fixture.open_store();
            }
            let lost_count = BLOCK_COUNT as usize - store.read_certificates(0..BLOCK_COUNT).unwrap().len();
            assert!(lost_count <= max_lost_count, "damage at {range:?} lost {lost_count} certificates");
            let expected = fixture.certify_heights(0..BLOCK_COUNT);
            assert_eq!(add_certificates(&store, &expected), max_lost_count > 0);
            assert_eq!(store.read_certificates(0..BLOCK_COUNT).unwrap(), expected);
        }
    }
}

#[test]
fn certificate_file_that_is_deleted_while_open_fails_the_first_read() {
    let (fixture, store) = Fixture::new(1);
    store.take_changed_intervals();
    std::fs::remove_file(fixture.directory.path().join("headers/0000000001.certificates")).unwrap();
    assert!(matches!(store.read_certificates(260..270), Err(StoreError::Damaged(_))));
    assert_eq!(store.take_changed_intervals(), [(1, Default::default())]);
    let expected = fixture.certify_heights(260..270);
    assert!(add_certificates(&store, &expected));
    assert_eq!(store.read_certificates(260..270).unwrap(), expected);
}

#[test]
fn recent_headers_carry_their_optional_certificates_across_a_checkpoint() {
    let (fixture, store) = Fixture::new(2);
    add_certificates(&store, &fixture.certify_heights([511, 515].into_iter()));
    let batch = store.read_header_batch(510..516).unwrap().unwrap();
    assert_eq!(batch.certificates, fixture.certify_heights([510, 511, 512, 514, 515].into_iter()));
}

#[test]
fn every_block_has_a_proof_across_handovers() {
    let (fixture, store) = Fixture::new(50);
    for (height, record) in (0..).zip(&fixture.records) {
        assert_eq!(fixture.verify_proof(fixture.read_proof(&store, height)).as_ref(), Some(record));
    }
    assert!(matches!(store.read_proof_headers(BLOCK_COUNT), Err(StoreError::UnknownHeight { .. })));
}

#[test]
fn changed_truncated_or_extended_proof_is_refused() {
    let (fixture, store) = Fixture::new(50);
    for height in [247, 250] {
        let proof = fixture.read_proof(&store, height);
        for offset in 0..proof.len() {
            let mut changed = proof.clone();
            changed[offset] ^= 1 << (offset % 8);
            assert_eq!(fixture.verify_proof(changed), None, "offset {offset}");
            assert_eq!(fixture.verify_proof(proof[..offset].to_vec()), None, "length {offset}");
        }
        assert_eq!(fixture.verify_proof([&proof[..], &[0]].concat()), None);
    }
}

#[test]
fn proof_without_one_of_its_headers_is_refused() {
    let (fixture, store) = Fixture::new(50);
    let (ledger, headers) = (&*fixture.builder.get_genesis().ledger, store.read_proof_headers(347).unwrap());
    assert_eq!(
        Vec::from_iter(headers.iter().map(|entry| entry.0.height)),
        [99, 199, 299, 347, 348, 349, 350]
    );
    for index in 0..headers.len() {
        let mut proof = encode_proof_prefix(ledger, &[&headers[..index], &headers[index + 1..]].concat());
        write_record(ledger, &fixture.records[347], &mut proof);
        assert_eq!(fixture.verify_proof(proof), None, "index {index}");
    }
}

/// The smallest blocks and epochs for which the cap is promised, with a certificate for one block in 6.
fn create_sparse_chain() -> Chain {
    Chain::with_parameters(&build_parameters(128 << 20, 1024), 513, 16_000, 6)
}

#[test]
fn certificates_that_fit_in_a_disk_block_but_not_under_the_cap_are_coded() {
    let chain = create_sparse_chain();
    let store = chain.open_with_headers(&MemoryFileSystem::default());
    let record = store.read_interval(0).unwrap();
    assert!(record.certificates.values().map(|certificate| certificate.0.len() + 8).sum::<usize>() < 4096);
    assert!(store.get_interval_summary(0).excess_bytes > 2048);
    assert_eq!(record.shards.len(), 1);
}

#[test]
fn certificates_of_a_directory_that_cannot_be_listed_are_held() {
    // There are more intervals than epochs.
    let (chain, file_system) = (Chain::new(1100, 1000), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    store.sync().unwrap();
    let expected = store.take_changed_intervals();
    drop(store);
    file_system.set_faults(Faults { inaccessible_name: Some("headers".into()), ..Faults::default() });
    let store = chain.open_store(&file_system);
    assert_eq!(store.find_lost_certificate(0..1100), None);
    assert_eq!(store.take_changed_intervals(), expected);
}
