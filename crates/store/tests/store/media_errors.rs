//! `EIO` on one file, on one directory and on the whole disk.

use std::ops::Range;

use cistern_code::BufferPool;
use cistern_store::format::{FRAME_HEADER_BYTES, FrameHeader, Preamble};
use cistern_store::{Store, StoreError};

use crate::chain::{Chain, SLICE_ID, build_parameters};
use crate::memory_file_system::{Faults, MemoryFileSystem};
use crate::workload::{Promises, Workload};

const RAW_LOG: &str = "raw/0000000000.log";
const FIRST_FRAME_OFFSET: usize = 40;

fn create_read_fault(file_system: &MemoryFileSystem, name: &str, range: Range<u64>) -> Faults {
    Faults { unreadable_range: Some((file_system.find_inode(name), range)), ..Default::default() }
}

fn populate_directory(workload: &Workload) -> MemoryFileSystem {
    let file_system = MemoryFileSystem::default();
    workload.run_steps(&workload.chain.open_store(&file_system), &mut Promises::default()).unwrap();
    file_system
}

/// Returns faults that make each file unreadable wholly, at its end, and when it is opened.
fn list_faults(file_system: &MemoryFileSystem) -> Vec<(String, Faults)> {
    let list_file_faults = |(name, data): (String, Vec<u8>)| {
        [0..u64::MAX, (data.len() as u64).saturating_sub(1)..u64::MAX]
            .map(|range| create_read_fault(file_system, &name, range))
            .into_iter()
            .chain([Faults { inaccessible_name: Some(name.clone()), ..Default::default() }])
            .map(move |faults| (name.clone(), faults))
    };
    file_system.list_files().into_iter().flat_map(list_file_faults).collect()
}

fn describe_holdings(store: &Store) -> String {
    let headers = (store.get_next_height(), store.get_damaged_header_heights());
    format!("{headers:?} {:?} {:?}", store.get_raw_heights(), store.get_slice_epochs())
}

#[test]
fn transient_error_on_any_file_loses_nothing() {
    let workload = Workload::new();
    let original = populate_directory(&workload);
    let expected = workload.chain.open_store(&original.copy_after_kill());
    for (name, faults) in list_faults(&original) {
        let file_system = original.copy_after_kill();
        file_system.set_faults(faults);
        let store = workload.chain.open_store(&file_system);
        store.check_integrity().unwrap();
        // These writes must not truncate or replace what is unreadable.
        if store.get_raw_heights().contains(&518) {
            workload.chain.write_bodies(&store, [515]);
        }
        store.sync().unwrap();
        file_system.set_faults(Faults::default());
        store.recover_files().unwrap();
        if name != "headers/tip" {
            assert_eq!(describe_holdings(&store), describe_holdings(&expected), "{name}");
        }
        drop(store);
        let store = workload.chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
        assert_eq!(describe_holdings(&store), describe_holdings(&expected), "{name}");
        assert_eq!(store.get_identity_key(), expected.get_identity_key(), "{name}");
        assert_eq!(store.check_integrity().unwrap().damage, [], "{name}");
    }
}

#[test]
fn permanent_read_error_on_any_file_is_repaired() {
    let workload = Workload::new();
    let original = populate_directory(&workload);
    for (name, faults) in list_faults(&original).into_iter().filter(|case| case.1.unreadable_range.is_some())
    {
        let file_system = original.copy_after_kill();
        file_system.set_faults(faults);
        let store = workload.chain.open_store(&file_system);
        store.check_integrity().unwrap();
        for heights in store.get_damaged_header_heights() {
            store.append_headers(&workload.chain.verify_headers(heights)).unwrap();
        }
        workload.run_steps(&store, &mut Promises::default()).unwrap();
        let expected = (store.get_identity_key(), describe_holdings(&store));
        drop(store);
        let store = workload.chain.open_store(&file_system);
        let report = store.check_integrity().unwrap();
        assert_eq!((report.damage, report.body_count, report.slice_count), (vec![], 4, 4), "{name}");
        assert_eq!((store.get_identity_key(), describe_holdings(&store)), expected, "{name}");
    }
}

#[test]
fn files_of_a_directory_that_cannot_be_listed_are_found_by_name() {
    let workload = Workload::new();
    let file_system = populate_directory(&workload);
    let expected = workload.chain.open_store(&file_system).check_integrity().unwrap();
    for name in ["", "blobs", "headers", "raw", "slices"] {
        file_system.set_faults(Faults { inaccessible_name: Some(name.into()), ..Default::default() });
        assert_eq!(workload.chain.open_store(&file_system).check_integrity().unwrap(), expected, "{name}");
    }
}

#[test]
fn parent_that_cannot_be_synced_does_not_prevent_the_first_start() {
    let file_system = MemoryFileSystem::default();
    file_system.set_faults(Faults { inaccessible_name: Some("..".into()), ..Default::default() });
    assert_eq!(Chain::new(1, 2).open_store(&file_system).get_slice_id(), SLICE_ID);
}

#[test]
fn failure_of_the_whole_device_is_not_damage() {
    let workload = Workload::new();
    let file_system = populate_directory(&workload);
    let store = workload.chain.open_store(&file_system);
    let expected = describe_holdings(&store);
    file_system.set_faults(Faults { is_device_absent: true, ..Default::default() });
    store.probe_directory().unwrap_err();
    assert_eq!(store.find_fault().unwrap().unreadable_heights, 0..u64::MAX);
    for epoch in [0, 3, 257] {
        assert!(matches!(store.scrub_epoch(epoch), Err(StoreError::Io { .. })));
    }
    assert!(matches!(store.read_body(514, &BufferPool::new()), Err(StoreError::Io { .. })));
    assert_eq!(describe_holdings(&store), expected);
    store.check_directory().unwrap_err();
    file_system.set_faults(Faults::default());
    store.check_directory().unwrap();
    assert_eq!(store.find_fault(), None);
}

#[test]
fn log_whose_file_cannot_be_synced_continues_in_a_new_file() {
    let (chain, file_system) = (Chain::new(4, 10), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..2);
    store.sync().unwrap();
    file_system
        .set_faults(Faults { unsyncable_inode: Some(file_system.find_inode(RAW_LOG)), ..Default::default() });
    chain.write_bodies(&store, 2..4);
    store.sync().unwrap_err();
    store.sync().unwrap();
    let reopened = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    assert_eq!(reopened.check_integrity().unwrap().body_count, 4);
}

/// Returns an unsealed epoch of 10 bodies, and the offset of the frame of height 3.
fn write_large_bodies() -> (Chain, MemoryFileSystem, usize) {
    let chain = Chain::with_parameters(&build_parameters(1 << 20, 4), 10, 10_000, 1);
    let file_system = MemoryFileSystem::default();
    chain.write_bodies(&chain.open_with_headers(&file_system), 0..10);
    (chain, file_system, FIRST_FRAME_OFFSET + 3 * (FRAME_HEADER_BYTES + 10_000))
}

#[test]
fn bad_sector_under_a_frame_header_costs_only_the_bodies_on_it() {
    let (chain, file_system, offset) = write_large_bodies();
    let sector_offset = offset as u64 / 4096 * 4096;
    file_system.set_faults(create_read_fault(&file_system, RAW_LOG, sector_offset..sector_offset + 4096));
    let store = chain.open_store(&file_system);
    store.check_integrity().unwrap();
    assert_eq!(Vec::from_iter(store.get_raw_heights()), [0..2, 4..10]);
    chain.assert_bodies_match(&store);
}

#[test]
fn frame_that_a_body_imitates_is_not_salvaged() {
    let (chain, file_system, offset) = write_large_bodies();
    file_system.edit_file(RAW_LOG, |data| {
        let header = FrameHeader::new(4, b"forged").encode(&Preamble::parse(data).unwrap());
        data[offset] ^= 1;
        data[offset + 100..][..FRAME_HEADER_BYTES + 6].copy_from_slice(&[&header[..], b"forged"].concat());
    });
    let store = chain.open_store(&file_system);
    assert_eq!(Vec::from_iter(store.get_raw_heights()), [0..3, 4..10]);
    chain.assert_bodies_match(&store);
}

#[test]
fn unreadable_certificates_are_not_overwritten() {
    let (chain, file_system) = (Chain::new(300, 2), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    let expected = store.read_certificates(0..300).unwrap();
    let name = file_system.list_files().into_keys().find(|name| name.ends_with(".certificates")).unwrap();
    file_system.set_faults(create_read_fault(&file_system, &name, 0..u64::MAX));
    _ = store.read_certificates(0..300);
    assert!(store.write_certificates(&store.verify_certificates(&expected[5..6]).unwrap()).unwrap());
    drop(store);
    file_system.set_faults(Faults::default());
    assert!(chain.open_store(&file_system).read_certificates(0..300).unwrap() == expected);
}
