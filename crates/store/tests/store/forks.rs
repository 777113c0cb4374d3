//! Data that outlives its headers, which are then replaced by those of another branch.

use cistern_code::certificates::CertificateBundle;
use cistern_code::{BufferPool, Manifest};
use cistern_store::{Store, StoreError};

use crate::chain::{Chain, assert_droplets_match};
use crate::memory_file_system::MemoryFileSystem;

/// Returns the disk of a process that was killed with the blocks of `chain`, and with 5 durable headers.
fn kill_with_unsynced_headers(chain: &Chain, write_data: impl Fn(&Store)) -> MemoryFileSystem {
    let file_system = MemoryFileSystem::default();
    let store = chain.open_store(&file_system);
    store.append_headers(&chain.verify_headers(0..5)).unwrap();
    store.sync().unwrap();
    store.append_headers(&chain.verify_headers(5..chain.records.len() as u64)).unwrap();
    write_data(&store);
    file_system.copy_after_kill()
}

#[test]
fn surviving_bodies_are_held_only_if_they_match_the_new_headers() {
    let (chain, fork) = (Chain::new(12, 10), Chain::with_fork(12, 10, 7));
    let file_system = kill_with_unsynced_headers(&chain, |store| chain.write_bodies(store, 0..12));
    let store = fork.open_with_headers(&file_system);
    store.recover_files().unwrap();
    assert!(store.get_raw_heights().into_iter().flatten().eq(0..7));
    store.sync().unwrap();

    // The next process finds the stale bodies below its durable headers.
    let restarted = fork.open_store(&file_system.copy_after_kill());
    assert!(matches!(restarted.read_body(7, &BufferPool::new()), Err(StoreError::Damaged(_))));
    for store in [&store, &restarted] {
        fork.write_bodies(store, 7..12);
        store.sync().unwrap();
        fork.assert_bodies_match(store);
    }
    let report = fork.open_store(&file_system.copy_after_power_loss(0.0, 0)).check_integrity().unwrap();
    assert_eq!((report.body_count, report.damage), (12, vec![]));
}

#[test]
fn marker_of_a_complete_log_does_not_outlive_the_tip() {
    let (chain, fork) = (Chain::new(12, 10), Chain::with_fork(12, 10, 7));
    let file_system = MemoryFileSystem::default();
    chain.write_bodies(&chain.open_with_headers(&file_system), 0..10);
    file_system.delete_file("headers/tip");
    drop(fork.open_with_headers(&file_system));
    assert!(!file_system.list_files().contains_key("raw/0000000000.complete"));
}

#[test]
fn surviving_certificates_are_kept_only_if_they_match_the_new_headers() {
    let (chain, mut fork) = (Chain::new(300, 1000), Chain::with_fork(300, 1000, 100));
    let file_system = MemoryFileSystem::default();
    drop(chain.open_with_headers(&file_system));
    file_system.delete_file("headers/tip");
    file_system.delete_file("headers/0000000000.pack");
    let expected = Vec::from_iter(
        (0..100)
            .chain([256, 299])
            .map(|height| (height, fork.records[height as usize].certificate.clone().unwrap())),
    );
    (100..256).chain(257..299).for_each(|height| fork.records[height].certificate = None);
    let mut fork = fork.with_schedule();
    (1..100).for_each(|height| fork.records[height].certificate = None);
    drop(fork.open_with_headers(&file_system));
    let store = fork.open_store(&file_system);
    assert!(store.read_certificates(0..300).unwrap() == expected);
    assert_eq!(store.find_lost_certificate(0..u64::MAX), None);
}

#[test]
fn surviving_slices_and_marks_are_kept_only_for_the_same_epochs() {
    let (chain, fork) = (Chain::new(20, 10), Chain::with_fork(20, 10, 15));
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    let draft = Manifest { validator_height: 3, slice_hashes: vec![7; 32], signatures: Vec::new() };
    for epoch in 0..2 {
        store.write_slice(epoch, &chain.encode_slice(epoch)).unwrap();
        store.write_manifest_draft(epoch, &draft).unwrap();
    }
    store.mark_epochs_verified(0..2).and_then(|()| store.mark_epochs_saved(0..2)).unwrap();
    drop(store);
    file_system.delete_file("headers/tip");
    let store = fork.open_with_headers(&file_system);
    let restarted = fork.open_with_headers(&file_system.copy_after_power_loss(0.0, 0));
    for store in [store, restarted] {
        let sets = [
            store.get_slice_epochs(),
            store.get_draft_epochs(),
            store.get_saved_epochs(),
            store.get_verified_epochs(),
        ];
        assert_eq!(sets.map(|epochs| Vec::from_iter(epochs.into_iter().flatten())), [[0]; 4]);
        assert_droplets_match(&store, 0, &chain.encode_slice(0));
    }
}

#[test]
fn segments_beyond_a_lost_tip_are_replaced_by_those_of_the_new_headers() {
    let (chain, fork) = (Chain::new(800, 1000), Chain::with_fork(800, 1000, 100));
    let file_system = MemoryFileSystem::default();
    drop(chain.open_with_headers(&file_system));
    file_system.delete_file("headers/tip");
    file_system.edit_file("headers/0000000000.pack", |data| data[2000] ^= 1);
    drop(fork.open_with_headers(&file_system));
    fork.assert_headers_match(&fork.open_store(&file_system));
}

#[test]
fn replay_stops_at_a_segment_that_forks_within_the_open_one() {
    let (chain, fork) = (Chain::new(300, 1000), Chain::with_fork(200, 1000, 100));
    let file_system = MemoryFileSystem::default();
    drop(chain.open_with_headers(&file_system));
    file_system.delete_file("headers/tip");
    let flip_bit = || file_system.edit_file("headers/0000000000.pack", |data| data[2000] ^= 1);
    flip_bit();
    drop(fork.open_with_headers(&file_system));
    flip_bit();
    let store = fork.open_store(&file_system);
    assert_eq!(store.get_next_height(), 200);
    fork.assert_headers_match(&store);
}

#[test]
fn shard_does_not_outlive_its_headers_after_a_kill() {
    let chain = Chain::new(20, 1000);
    let certificates =
        (10..15).map(|height| (height, chain.records[height as usize].certificate.clone().unwrap()));
    let bundle = CertificateBundle::encode(certificates.collect());
    let file_system =
        kill_with_unsynced_headers(&chain, |store| store.prune_certificates(0, &bundle).unwrap());
    assert_eq!(chain.open_store(&file_system).get_next_height(), 20);
}

#[test]
fn shards_beyond_a_lost_tip_are_kept_only_for_the_same_blocks() {
    let (chain, mut fork) = (Chain::new(300, 1000), Chain::with_fork(300, 1000, 100));
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    for heights in [1..50, 50..256] {
        let records = chain.get_records(heights).iter();
        let entries = records.map(|record| (record.header.height, record.certificate.clone().unwrap()));
        store.prune_certificates(0, &CertificateBundle::encode(entries.collect())).unwrap();
    }
    drop(store);
    file_system.delete_file("headers/tip");
    file_system.delete_file("headers/0000000000.pack");
    let store = chain.open_with_headers(&file_system.copy_after_kill());
    assert!(store.read_interval(0).unwrap().shards.iter().any(|shard| shard.heights == (50..256).collect()));

    fork.records[1..256].iter_mut().for_each(|record| record.certificate = None);
    let store = fork.open_with_headers(&file_system);
    assert_eq!(store.get_interval_summary(0).coded_heights, (1..50).collect());
    assert_eq!(store.find_lost_certificate(0..u64::MAX), None);
}

/// Returns a store that has lost `headers/` with the certificates of `block_count` blocks, and has then followed a branch
/// that forks at `fork_height`. That branch supplies no optional certificate from `first_missing_height` on.
fn follow_sparse_fork(
    block_count: u64,
    fork_height: u64,
    first_missing_height: u64,
) -> (Chain, MemoryFileSystem, Store) {
    let (chain, file_system) = (Chain::new(block_count, 10_000), MemoryFileSystem::default());
    let store = chain.open_store(&file_system);
    for heights in [0..block_count - 100, block_count - 100..block_count] {
        store.append_headers(&chain.verify_headers(heights)).and_then(|_| store.sync()).unwrap();
    }
    drop(store);
    let names = file_system.list_files().into_keys().filter(|name| name.starts_with("headers/"));
    names.for_each(|name| file_system.delete_file(&name));
    drop(chain.open_store(&file_system));
    let mut fork = Chain::with_fork(block_count, 10_000, fork_height);
    for height in (first_missing_height..block_count - 1).filter(|height| !height.is_multiple_of(256)) {
        fork.records[height as usize].certificate = None;
    }
    // The schedule has the certificates of the common blocks, although no peer supplies them.
    let mut scheduled_records = fork.records.clone();
    scheduled_records[..fork_height as usize].clone_from_slice(chain.get_records(0..fork_height));
    fork.genesis = Chain::from_records(&fork.genesis, scheduled_records).with_schedule().genesis;
    let store = fork.open_with_headers(&file_system);
    (fork, file_system, store)
}

#[test]
fn certificates_of_an_abandoned_branch_are_not_lost_and_earlier_ones_are() {
    for (block_count, fork_height) in [(300, 200), (1300, 276)] {
        let (fork, file_system, store) = follow_sparse_fork(block_count, fork_height, fork_height - 1);
        store.sync_header(block_count - 1).unwrap();
        let killed = fork.open_store(&file_system.copy_after_kill());
        store.sync().unwrap();
        for store in [store, killed, fork.open_store(&file_system.copy_after_kill())] {
            assert_eq!(store.find_lost_certificate(0..u64::MAX), Some(fork_height - 1));
            assert_eq!(store.find_lost_certificate(fork_height..u64::MAX), None);
        }
    }
}

#[test]
fn certificates_of_a_long_abandoned_branch_are_not_lost() {
    let height = follow_sparse_fork(1300, 275, 275).2.find_lost_certificate(0..u64::MAX);
    assert_eq!(height, None);
}

#[test]
fn slices_whose_headers_were_replaced_in_a_closed_store_are_removed_on_request() {
    let (chain, fork) = (Chain::new(20, 10), Chain::with_fork(20, 10, 15));
    let (file_system, fork_file_system) = (MemoryFileSystem::default(), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    (0..2).for_each(|epoch| store.write_slice(epoch, &chain.encode_slice(epoch)).unwrap());
    drop((store, fork.open_with_headers(&fork_file_system)));
    let fork_tip = fork_file_system.list_files().remove("headers/tip").unwrap();
    file_system.edit_file("headers/tip", |data| *data = fork_tip);
    assert!(fork.open_store(&file_system).get_slice_epochs().contains(&1));

    let store = fork.open_store(&file_system);
    store.remove_replaced_epochs().unwrap();
    assert!(store.get_slice_epochs().into_iter().flatten().eq([0]));
    store.write_slice(1, &fork.encode_slice(1)).and_then(|()| store.remove_replaced_epochs()).unwrap();
    assert_droplets_match(&store, 1, &fork.encode_slice(1));
}
