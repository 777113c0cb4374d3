//! Bit flips, truncations and deletions in every file of a populated directory.

use std::fmt::Debug;
use std::sync::Arc;

use cistern_code::BufferPool;
use cistern_store::format::{Preamble, parse_record};
use cistern_store::{AccessMode, Store, StoreError, StoreOptions};

use crate::chain::{Chain, ROOT, SLICE_ID, build_parameters};
use crate::memory_file_system::MemoryFileSystem;
use crate::workload::{BLOB_NAME, BLOCK_COUNT, Promises, Workload};

#[derive(Clone, Copy, Debug)]
enum Fault {
    FlipBit(usize),
    Truncate(usize),
    Delete,
}

impl Fault {
    fn apply(self, file_system: &MemoryFileSystem, name: &str) {
        match self {
            Self::FlipBit(offset) => file_system.edit_file(name, |data| data[offset] ^= 1 << (offset % 8)),
            Self::Truncate(length) => file_system.edit_file(name, |data| data.truncate(length)),
            Self::Delete => file_system.delete_file(name),
        }
    }
}

/// Returns a populated directory, and faults that hit each field of each file's headers and its payloads.
fn list_cases(workload: &Workload) -> (MemoryFileSystem, Vec<(String, Fault)>) {
    let file_system = MemoryFileSystem::default();
    workload.run_steps(&workload.chain.open_store(&file_system), &mut Promises::default()).unwrap();
    let mut cases = Vec::new();
    for (name, data) in file_system.list_files() {
        let offsets = (0..64).step_by(4).chain((1..=8).map(|part| (data.len() * part / 8).saturating_sub(1)));
        let offsets = offsets.filter(|&offset| offset < data.len());
        let faults = offsets.flat_map(|offset| [Fault::FlipBit(offset), Fault::Truncate(offset)]);
        cases.extend(faults.chain([Fault::Delete]).map(|fault| (name.clone(), fault)));
    }
    (file_system, cases)
}

/// Returns the value of a read, which may fail only with damage.
fn allow_damage<T: Debug>(result: Result<T, StoreError>) -> Option<T> {
    assert!(matches!(result, Ok(_) | Err(StoreError::Damaged(_))), "{result:?}");
    result.ok()
}

fn assert_no_wrong_read(workload: &Workload, store: &Store) {
    let (chain, pool) = (&workload.chain, BufferPool::new());
    for height in (0..store.get_next_height()).step_by(128) {
        let headers = allow_damage(store.read_headers(height..height + 1));
        assert_eq!(headers.is_none(), store.get_damaged_header_heights().contains(&height));
        assert!(headers.is_none_or(|headers| headers == chain.get_headers(height..height + 1)));
    }
    for height in store.get_raw_heights().into_iter().flatten() {
        let body = allow_damage(store.read_body(height, &pool)).flatten();
        assert_eq!(body.is_some(), store.get_raw_heights().contains(&height));
        assert!(body.is_none_or(|body| body[..] == chain.records[height as usize].body));
    }
    for (&epoch, droplets) in &workload.slices {
        for droplet in droplets {
            let payload = allow_damage(store.read_droplet(epoch, droplet.get_id(), &pool)).flatten();
            assert!(payload.is_some() || !store.get_slice_epochs().contains(&epoch));
            assert!(payload.is_none_or(|payload| payload[..] == droplet[..]));
        }
    }
    assert!(allow_damage(store.read_blob(BLOB_NAME)).flatten().is_none_or(|blob| blob == [2; 100]));
}

/// Writes again what a node would fetch or encode again.
fn restore_contents(workload: &Workload, store: &Store, file_system: &MemoryFileSystem) {
    for heights in store.get_damaged_header_heights() {
        store.append_headers(&workload.chain.verify_headers(heights)).unwrap();
    }
    workload.assert_completion(store, file_system, &Promises::default());
}

fn build_default_options(file_system: &MemoryFileSystem, mode: AccessMode) -> StoreOptions {
    StoreOptions { mode, slice_id: None, file_system: Arc::new(file_system.clone()) }
}

#[test]
fn damage_while_stopped_is_contained_and_recoverable() {
    let workload = Workload::new();
    let (original, cases) = list_cases(&workload);
    for (name, fault) in cases {
        println!("{name}: {fault:?}");
        let file_system = original.copy_after_power_loss(1.0, 0);
        fault.apply(&file_system, &name);
        let options = build_default_options(&file_system, AccessMode::Durable);
        let store = Store::open_with(ROOT, &workload.chain.genesis, options).unwrap();
        assert_eq!(store.get_slice_id(), SLICE_ID);
        assert_no_wrong_read(&workload, &store);
        // Only the tip holds the headers after the last checkpoint.
        assert_eq!(store.get_next_height(), if name == "headers/tip" { 513 } else { BLOCK_COUNT });
        if !name.starts_with("slices/") {
            assert_eq!(
                Vec::from_iter(store.get_slice_epochs()),
                [3..4, 254..store.get_epoch_count().min(257)]
            );
        }
        if !name.starts_with("raw/") && name != "headers/tip" {
            assert_eq!(Vec::from_iter(store.get_raw_heights()), [514..516, 517..519]);
        }
        restore_contents(&workload, &store, &file_system);
    }
}

#[test]
fn damage_while_running_is_found_by_a_scrub_and_recoverable() {
    let workload = Workload::new();
    let (original, cases) = list_cases(&workload);
    let is_scrubbed = |name: &str| [".pack", ".log", ".slice"].iter().any(|suffix| name.ends_with(suffix));
    for (name, fault) in cases.into_iter().filter(|case| is_scrubbed(&case.0)) {
        println!("{name}: {fault:?}");
        let file_system = original.copy_after_power_loss(1.0, 0);
        let store = workload.chain.open_store(&file_system);
        assert_no_wrong_read(&workload, &store);
        fault.apply(&file_system, &name);
        for epoch in [0, 3, 200, 254, 255, 256, 257, 258, 259] {
            allow_damage(store.scrub_epoch(epoch));
        }
        assert_no_wrong_read(&workload, &store);
        restore_contents(&workload, &store, &file_system);
    }
}

#[test]
fn integrity_check_names_the_damaged_file_and_changes_nothing() {
    let workload = Workload::new();
    let (original, _) = list_cases(&workload);
    let check_integrity = |file_system: &MemoryFileSystem| {
        let options = build_default_options(file_system, AccessMode::ReadOnly);
        Store::open_with(ROOT, &workload.chain.genesis, options).unwrap().check_integrity().unwrap()
    };
    let report = check_integrity(&original);
    assert_eq!((report.header_count, report.body_count, report.slice_count), (BLOCK_COUNT, 4, 4));
    assert_eq!(Vec::from_iter(report.missing_slice_epochs), [0..3, 4..254, 257..259]);
    assert_eq!(report.damage, []);
    for (name, data) in original
        .list_files()
        .into_iter()
        .filter(|file| !file.1.is_empty() && !file.0.starts_with("superblock"))
    {
        for fault in [Fault::FlipBit(data.len() - 1), Fault::Truncate(data.len() - 1)] {
            let file_system = original.copy_after_kill();
            fault.apply(&file_system, &name);
            let damage = check_integrity(&file_system).damage;
            assert!(damage.len() == 1 && damage[0].path.ends_with(&name), "{name}, {fault:?}: {damage:?}");
            assert_eq!(file_system.get_write_count(), 0);
        }
    }
}

#[test]
fn sync_makes_a_segment_behind_a_damaged_frame_header_reachable() {
    let (chain, file_system) = (Chain::new(600, 100), MemoryFileSystem::default());
    let store = chain.open_store(&file_system);
    store.append_headers(&chain.verify_headers(0..300)).unwrap();
    store.sync().unwrap();
    Fault::FlipBit(45).apply(&file_system, "headers/0000000000.pack");
    store.append_headers(&chain.verify_headers(300..600)).unwrap();
    store.sync().unwrap();
    let reopened = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    assert_eq!(reopened.read_headers(0..600).unwrap(), chain.get_headers(0..600));
}

#[test]
fn deleted_records_are_written_again_from_memory() {
    let (chain, file_system) = (Chain::new(600, 100), MemoryFileSystem::default());
    drop(chain.open_with_headers(&file_system));
    file_system.delete_file("headers/0000000000.pack");
    let store = chain.open_store(&file_system);
    store.append_headers(&chain.verify_headers(0..100)).unwrap();
    store.sync().unwrap();
    file_system.delete_sector_backups();
    let expected_files = file_system.list_files();
    for name in ["headers/0000000001.partial", "headers/tip"] {
        file_system.delete_file(name);
        store.scrub_headers(0..100).and_then(|()| store.sync()).unwrap();
        file_system.delete_sector_backups();
        assert!(file_system.list_files() == expected_files, "{name}");
    }
}

#[test]
fn lost_certificates_are_known_also_from_the_saved_summaries() {
    let chain = Chain::with_parameters(&build_parameters(1 << 20, 4), 257 * 256 + 1, 1, 128);
    let file_system = MemoryFileSystem::default();
    chain.open_with_headers(&file_system).sync().unwrap();
    let copy = file_system.list_files().remove("superblock").unwrap();
    assert!(parse_record(&copy, &Preamble::parse(&copy).unwrap()).unwrap().len() < 100);
    file_system.delete_file("headers/0000000001.certificates");
    file_system.delete_file("headers/0000000002.certificates");
    let store = chain.open_store(&file_system);
    assert_eq!(store.find_lost_certificate(0..u64::MAX), Some(384));
    store.forget_lost_certificates(384..385);
    drop(store);
    let store = chain.open_store(&file_system);
    assert_eq!(store.find_lost_certificate(0..u64::MAX), Some(640));
    store.append_headers(&chain.verify_headers(513..641)).unwrap();
    assert_eq!(store.find_lost_certificate(0..u64::MAX), None);
}

#[test]
fn all_bodies_of_a_zeroed_log_are_reported_once_one_is_found() {
    let (chain, file_system, pool) = (Chain::new(10, 100), MemoryFileSystem::default(), BufferPool::new());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..10);
    store.sync().unwrap();
    file_system.edit_file("raw/0000000000.log", |data| data.fill(0));
    assert!(store.read_body(0, &pool).is_err());
    chain.write_bodies(&store, 0..1);
    store.sync().unwrap();
    file_system.delete_sector_backups();
    let reopened = chain.open_store(&file_system.copy_after_kill());
    store.scrub_bodies(0..1, &pool).unwrap();
    for store in [store, reopened] {
        assert_eq!(store.get_lost_raw_heights().first(), Some(&(1..10)));
    }
}

#[test]
fn segments_behind_a_zeroed_sector_survive_once_the_damaged_ones_are_restored() {
    let (chain, file_system) = (Chain::new(800, 100), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    store.sync().unwrap();
    file_system.edit_file("headers/0000000000.pack", |data| data[..4096].fill(0));
    assert!(store.read_headers(0..1).is_err() && store.read_headers(1..2).is_err());
    store.append_headers(&chain.verify_headers(0..257)).unwrap();
    store.sync().unwrap();
    let reopened = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    assert_eq!(reopened.read_headers(0..800).unwrap(), chain.get_headers(0..800));
}
