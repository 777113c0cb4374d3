//! The disk use of a raw log after damage.

use std::ops::Range;

use cistern_code::BufferPool;
use cistern_store::format::FRAME_HEADER_BYTES;
use cistern_store::{Store, StoreError};

use crate::chain::Chain;
use crate::memory_file_system::{Faults, MemoryFileSystem};

const RAW_LOG: &str = "raw/0000000000.log";
const FILE_HEADER_BYTES: usize = 40;
const FRAME_BYTES: usize = FRAME_HEADER_BYTES + 100;
const BODY_COUNT: u64 = 10;

fn get_frame_offset(height: u64) -> usize {
    FILE_HEADER_BYTES + height as usize * FRAME_BYTES
}

fn write_sealed_epoch() -> (Chain, MemoryFileSystem, Store) {
    let (chain, file_system) = (Chain::new(12, 10), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..BODY_COUNT);
    store.sync().unwrap();
    (chain, file_system, store)
}

fn assert_no_dead_bytes(chain: &Chain, file_system: &MemoryFileSystem) {
    let store = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    let report = store.check_integrity().unwrap();
    assert_eq!((report.body_count, report.damage), (BODY_COUNT, vec![]));
    assert_eq!(store.get_usage().raw_bytes as usize, get_frame_offset(BODY_COUNT) + FILE_HEADER_BYTES);
}

#[test]
fn log_that_is_truncated_while_open_is_not_extended() {
    let (chain, file_system, store) = write_sealed_epoch();
    file_system.edit_file(RAW_LOG, |data| data.truncate(get_frame_offset(3)));
    assert!(matches!(store.read_body(3, &BufferPool::new()), Err(StoreError::Damaged(_))));
    chain.write_bodies(&store, 3..BODY_COUNT);
    store.sync().unwrap();
    assert_eq!(file_system.list_files()[RAW_LOG].len(), get_frame_offset(3));
    assert_no_dead_bytes(&chain, &file_system);
}

#[test]
fn repair_of_one_body_reveals_the_whole_truncation() {
    let (chain, file_system, store) = write_sealed_epoch();
    file_system.edit_file(RAW_LOG, |data| data.truncate(get_frame_offset(3) + 50));
    assert!(store.read_body(5, &BufferPool::new()).is_err());
    chain.write_bodies(&store, [5]);
    assert_eq!(Vec::from_iter(store.get_raw_heights()), [0..3, 5..6]);
    chain.write_bodies(&store, 0..BODY_COUNT);
    store.scrub_epoch(0).unwrap();
    assert_no_dead_bytes(&chain, &file_system);
}

#[test]
fn unsynced_frames_that_move_to_a_new_generation_are_not_kept_twice() {
    let (chain, file_system) = (Chain::new(12, 10), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..BODY_COUNT - 1);
    file_system.edit_file(RAW_LOG, |data| data.truncate(get_frame_offset(8) + 50));
    assert!(store.read_body(8, &BufferPool::new()).is_err());
    chain.write_bodies(&store, 8..BODY_COUNT);
    store.sync().unwrap();
    assert_no_dead_bytes(&chain, &file_system);
}

#[test]
fn salvaged_frames_are_reclaimed_only_after_their_copies_are_durable() {
    let (chain, original, _store) = write_sealed_epoch();
    original.edit_file(RAW_LOG, |data| data[get_frame_offset(3)] ^= 1);
    let open_and_salvage = |file_system: &MemoryFileSystem| {
        let store = chain.open_store(file_system);
        store.check_integrity().unwrap();
        store.recover_files().unwrap();
        store
    };
    for write_count in 0.. {
        let file_system = original.copy_after_kill();
        let store = open_and_salvage(&file_system);
        let failing_writes = file_system.get_write_count() + write_count..u64::MAX;
        file_system.set_faults(Faults { failing_writes, ..Default::default() });
        let result = store.write_body(&chain.verify_body(3));
        for seed in 0..16 {
            let store = open_and_salvage(&file_system.copy_after_power_loss(0.5, seed));
            assert!(store.get_raw_heights().gaps(&(0..BODY_COUNT)).all(|gap| gap == (3..4)), "{write_count}");
            chain.assert_bodies_match(&store);
        }
        if result.is_ok() {
            return assert_no_dead_bytes(&chain, &file_system);
        }
    }
}

#[test]
fn damaged_payload_is_deallocated_only_once_its_replacement_is_durable() {
    let (chain, file_system, store) = write_sealed_epoch();
    let payload_range = get_frame_offset(3) + FRAME_HEADER_BYTES..get_frame_offset(4);
    let is_deallocated = || file_system.list_files()[RAW_LOG][payload_range.clone()] == [0; 100];
    file_system.edit_file(RAW_LOG, |data| data[payload_range.start] ^= 1);
    store.scrub_epoch(0).unwrap_err();
    chain.write_bodies(&store, [3]);
    store.scrub_epoch(0).unwrap();
    assert!(!is_deallocated());
    store.sync().and_then(|()| store.scrub_epoch(0)).unwrap();
    assert!(is_deallocated());
    let report = chain.open_store(&file_system.copy_after_kill()).check_integrity().unwrap();
    assert_eq!((report.body_count, report.damage), (BODY_COUNT, vec![]));
}

/// The disk has dropped the write of the synced length, so the confirmed frames look like those of a crash.
#[test]
fn intact_bodies_after_damage_survive_a_stale_synced_length() {
    for (damage_offset, has_stale_tip) in [(0, false), (FRAME_HEADER_BYTES, false), (0, true)] {
        let (chain, file_system) = (Chain::new(12, 20), MemoryFileSystem::default());
        let write_blocks = |heights: Range<u64>| {
            let store = chain.open_store(&file_system);
            store.append_headers(&chain.verify_headers(heights.clone())).unwrap();
            chain.write_bodies(&store, heights);
        };
        write_blocks(0..2);
        let stale_files = file_system.list_files();
        write_blocks(2..BODY_COUNT);
        file_system.edit_file(RAW_LOG, |data| {
            data[..FILE_HEADER_BYTES].copy_from_slice(&stale_files[RAW_LOG][..FILE_HEADER_BYTES]);
            data[get_frame_offset(4) + damage_offset] ^= 1;
        });
        if has_stale_tip {
            file_system.edit_file("headers/tip", |data| data.clone_from(&stale_files["headers/tip"]));
        }
        drop(chain.open_store(&file_system));
        let store = chain.open_with_headers(&file_system);
        store.recover_files().unwrap();
        assert_eq!(Vec::from_iter(store.get_raw_heights()), [0..4, 5..BODY_COUNT], "{has_stale_tip}");
        chain.assert_bodies_match(&store);
    }
}

#[test]
fn intact_bodies_survive_damage_between_an_open_with_a_stale_synced_length_and_its_first_sync() {
    let (chain, file_system) = (Chain::new(12, 20), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..2);
    let stale_header = file_system.list_files()[RAW_LOG][..FILE_HEADER_BYTES].to_vec();
    chain.write_bodies(&store, 2..BODY_COUNT);
    drop(store);
    file_system.edit_file(RAW_LOG, |data| data[..FILE_HEADER_BYTES].copy_from_slice(&stale_header));
    let store = chain.open_store(&file_system);
    file_system.edit_file(RAW_LOG, |data| data[get_frame_offset(4) + FRAME_HEADER_BYTES] ^= 1);
    assert!(matches!(store.sync(), Err(StoreError::Damaged(_))));
    store.sync().unwrap();
    for store in [store, chain.open_store(&file_system.copy_after_power_loss(0.0, 0))] {
        assert_eq!(Vec::from_iter(store.get_raw_heights()), [0..4, 5..BODY_COUNT]);
        chain.assert_bodies_match(&store);
    }
}
