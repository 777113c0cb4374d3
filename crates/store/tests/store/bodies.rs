//! Raw bodies and pruning.

use cistern_code::BufferPool;
use cistern_ledger::reference::ChainBuilder;
use cistern_store::format::{FrameHeader, Preamble};
use cistern_store::{LostData, StoreError};

use crate::chain::{Chain, build_parameters};
use crate::memory_file_system::{Faults, MemoryFileSystem};

#[test]
fn bodies_arrive_in_any_order_and_repeats_take_no_space() {
    let chain = Chain::new(25, 10);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, [24, 3, 11, 9, 10, 2]);
    let raw_bytes = store.get_usage().raw_bytes;
    chain.write_bodies(&store, [3, 24]);
    assert_eq!(store.get_usage().raw_bytes, raw_bytes);
    store.sync().unwrap();
    let store = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    assert_eq!(Vec::from_iter(store.get_raw_heights()), [2..4, 9..12, 24..25]);
    chain.assert_bodies_match(&store);
    for height in [4, 25, u64::MAX] {
        assert!(store.read_body(height, &BufferPool::new()).unwrap().is_none());
    }
}

#[test]
fn empty_bodies_are_held() {
    let chain = Chain::with_parameters(&build_parameters(100, 4), 3, 0, 1);
    let file_system = MemoryFileSystem::default();
    chain.write_bodies(&chain.open_with_headers(&file_system), 0..3);
    let store = chain.open_store(&file_system);
    assert_eq!(store.check_integrity().unwrap().body_count, 3);
}

#[test]
fn body_needs_its_own_header() {
    let chain = Chain::new(10, 4);
    let fork = Chain::with_parameters(&build_parameters(400, 4), 20, 101, 1);
    let store = chain.open_with_headers(&MemoryFileSystem::default());
    assert!(matches!(
        store.write_body(&fork.verify_body(3)),
        Err(StoreError::MismatchedBody { height: 3, .. })
    ));
    assert!(matches!(
        store.write_body(&fork.verify_body(10)),
        Err(StoreError::UnknownHeight { height: 10, .. })
    ));
    assert!(store.get_raw_heights().is_empty());
}

#[test]
fn prune_requires_an_intact_slice() {
    const SLICE_NAME: &str = "slices/0000000000.slice";
    let chain = Chain::new(6, 4);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..6);
    assert!(matches!(store.prune_epoch(0), Err(StoreError::MissingSlice { epoch: 0 })));
    assert!(matches!(store.prune_epoch(1), Err(StoreError::UnsealedEpoch { epoch: 1, .. })));

    store.write_slice(0, &chain.encode_slice(0)).unwrap();
    file_system.edit_file(SLICE_NAME, |data| *data.last_mut().unwrap() ^= 1);
    assert!(matches!(store.prune_epoch(0), Err(StoreError::Damaged(_))));
    store.write_slice(0, &chain.encode_slice(0)).unwrap();
    assert!(store.scrub_slice(0).unwrap());
    file_system.delete_file(SLICE_NAME);
    assert!(matches!(store.prune_epoch(0), Err(StoreError::Damaged(_))));
    assert_eq!(store.check_integrity().unwrap().body_count, 6);

    store.write_slice(0, &chain.encode_slice(0)).unwrap();
    store.prune_epoch(0).unwrap();
    store.prune_epoch(0).unwrap();
    assert!(store.get_raw_heights().into_iter().flatten().eq(4..6));
    assert_eq!(file_system.list_files().keys().filter(|name| name.starts_with("raw/")).count(), 1);
}

#[test]
fn damaged_body_costs_only_itself() {
    let chain = Chain::new(4, 4);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..4);
    file_system.edit_file("raw/0000000000.log", |data| data[200] ^= 1);
    let Err(StoreError::Damaged(damage)) = store.scrub_epoch(0) else { panic!("damage is undetected") };
    assert_eq!(damage.lost, LostData::Bodies(1..2));
    assert_eq!(Vec::from_iter(store.get_raw_heights()), [0..1, 2..4]);
    chain.write_bodies(&store, [1]);
    store.sync().unwrap();
    let store = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    assert_eq!(store.check_integrity().unwrap().body_count, 4);
}

#[test]
fn sync_does_not_confirm_bodies_in_a_deleted_file() {
    let chain = Chain::new(4, 4);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, [0]);
    file_system.delete_file("raw/0000000000.log");
    chain.write_bodies(&store, [1]);
    assert!(matches!(store.sync(), Err(StoreError::Damaged(_))));
    assert!(store.get_raw_heights().is_empty());
}

#[test]
fn log_of_many_small_bodies_keeps_a_bounded_number_unsynced() {
    let chain = Chain::with_parameters(&build_parameters(1 << 30, 4), 20_100, 1, 256);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    store.sync().unwrap();
    chain.write_bodies(&store, 0..20_100);
    let store = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    assert!(store.get_raw_heights().into_iter().flatten().eq(0..20_000));
}

#[test]
fn thousands_of_raw_epochs_need_few_descriptors_and_no_scan() {
    let chain = Chain::new(4000, 2);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    for height in (0..4000).step_by(2).chain((1..4000).step_by(2)) {
        chain.write_bodies(&store, [height]);
        assert!(file_system.get_descriptor_count() <= 24);
    }
    drop(store);
    let file_system = file_system.copy_after_kill();
    let store = chain.open_store(&file_system);
    assert!(file_system.get_read_count() < 100);
    assert!(store.get_raw_heights().into_iter().flatten().eq(0..4000));
    chain.assert_bodies_match(&store);
    assert!(file_system.get_descriptor_count() <= 24);
}

#[test]
fn sync_confirms_the_bodies_of_a_killed_process() {
    let chain = Chain::new(4, 4);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    store.sync().unwrap();
    chain.write_bodies(&store, 0..2);
    let file_system = file_system.copy_after_kill();
    chain.open_store(&file_system).sync().unwrap();
    let store = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    assert!(store.get_raw_heights().into_iter().flatten().eq(0..2));
}

#[test]
fn frame_inside_a_partly_written_body_is_never_loaded() {
    let mut builder = ChainBuilder::new(&build_parameters(10_000, 4)).unwrap();
    let mut records = vec![builder.append_block(0, vec![0; 100].into(), true)];
    let file_system = MemoryFileSystem::default();
    let chain = Chain::from_records(builder.get_genesis(), records.clone());
    chain.write_bodies(&chain.open_with_headers(&file_system), [0]);

    // The frame for height 3 starts where the frame of the 100-byte body at height 2 will end.
    let preamble = Preamble::parse(&file_system.list_files()["raw/0000000000.log"]).unwrap();
    let body =
        [&[1; 100][..], &FrameHeader::new(3, b"false").encode(&preamble), b"false", &[1; 200]].concat();
    for (height, body) in (1..).zip([body, vec![2; 100], b"right".to_vec()]) {
        records.push(builder.append_block(height * 5000, body.into(), true));
    }
    let chain = Chain::from_records(builder.get_genesis(), records);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, [0]);
    store.sync().unwrap();
    let payload_write_index = file_system.get_write_count() + 1;
    file_system.set_faults(Faults {
        failing_writes: payload_write_index..payload_write_index + 1,
        ..Default::default()
    });
    assert!(matches!(store.write_body(&chain.verify_body(1)), Err(StoreError::Io { .. })));
    chain.write_bodies(&store, [2]);
    drop(store);
    assert_eq!(Vec::from_iter(chain.open_store(&file_system).get_raw_heights()), [0..1, 2..3]);
}
