//! The small files of a directory, on a disk that is full, fails or hangs.

use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use cistern_code::Manifest;
use cistern_store::file_system::{FileSystem, OpenMode};
use cistern_store::{AccessMode, Store, StoreError, StoreOptions};

use crate::chain::{Chain, ROOT, SLICE_ID, SUPERBLOCK_NAMES, build_options};
use crate::directories::read_tree;
use crate::memory_file_system::{Faults, MemoryFileSystem};

/// Returns a directory with the slices and the raw bodies of three epochs.
fn populate_directory() -> (Chain, MemoryFileSystem) {
    let (chain, file_system) = (Chain::new(6, 2), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..6);
    (0..3).for_each(|epoch| store.write_slice(epoch, &chain.encode_slice(epoch)).unwrap());
    (chain, file_system)
}

fn create_read_fault(file_system: &MemoryFileSystem, name: &str) -> Faults {
    Faults { unreadable_range: Some((file_system.find_inode(name), 0..u64::MAX)), ..Default::default() }
}

fn list_marks(store: &Store) -> [Vec<u64>; 2] {
    [store.get_verified_epochs(), store.get_saved_epochs()]
        .map(|epochs| epochs.into_iter().flatten().collect())
}

fn create_draft(validator_height: u64) -> Manifest {
    Manifest { validator_height, slice_hashes: vec![7; 32], signatures: Vec::new() }
}

#[test]
fn damaged_record_does_not_prevent_an_open_on_a_full_disk() {
    for name in ["format", "identity.key"] {
        let (chain, file_system) = populate_directory();
        file_system.edit_file(name, |data| *data.last_mut().unwrap() ^= 1);
        file_system.set_faults(Faults { is_full: true, ..Default::default() });
        let store = Store::open_with(ROOT, &chain.genesis, build_options(&file_system)).unwrap();
        let report = store.check_integrity().unwrap();
        assert_eq!((report.body_count, report.slice_count, report.damage.len()), (6, 3, 1), "{name}");
    }
}

#[test]
fn directory_without_superblock_and_tip_opens_on_a_full_disk() {
    for names in [&["headers/tip"][..], &["headers/tip", "identity.key"]] {
        let (chain, file_system) = populate_directory();
        names.iter().chain(&SUPERBLOCK_NAMES).for_each(|name| file_system.delete_file(name));
        file_system.set_faults(Faults { is_full: true, ..Default::default() });
        let store = chain.open_store(&file_system);
        assert!(store.find_fault().is_some());
        file_system.set_faults(Faults::default());
        store.append_headers(&chain.verify_headers(0..6)).unwrap();
        let report = store.check_integrity().unwrap();
        assert_eq!((report.body_count, report.slice_count), (6, 3), "{names:?}");
    }
}

#[test]
fn superblock_with_another_slice_id_does_not_prevent_an_open_on_a_full_disk() {
    let ((chain, file_system), other) = (populate_directory(), MemoryFileSystem::default());
    chain.open_store(&other).set_slice_id(SLICE_ID + 1).unwrap();
    for name in SUPERBLOCK_NAMES {
        file_system.edit_file(name, |data| *data = other.list_files().remove(name).unwrap());
    }
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    let store = chain.open_store(&file_system);
    assert_eq!((store.get_slice_id(), store.check_integrity().unwrap().slice_count), (SLICE_ID, 3));
}

#[test]
fn directory_without_a_subdirectory_opens_on_a_full_disk() {
    let (chain, file_system) = populate_directory();
    file_system.delete_subdirectory("blobs");
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    let store = chain.open_store(&file_system);
    let report = store.check_integrity().unwrap();
    assert_eq!((report.body_count, report.slice_count), (6, 3));
    store.mark_epoch_for_pruning(0).and_then(|()| store.prune_epoch(0)).unwrap();
}

#[test]
fn damaged_files_beyond_lost_headers_are_dropped_and_the_loss_stays_reported() {
    let (chain, file_system) = populate_directory();
    chain.open_store(&file_system).write_manifest_draft(1, &create_draft(1)).unwrap();
    for name in file_system.list_files().into_keys() {
        if name == "headers/tip" || name.starts_with("raw/") {
            file_system.delete_file(&name);
        }
    }
    let names =
        ["0.repair", "1.draft", "2.manifest", "2.slice"].map(|name| format!("slices/000000000{name}"));
    let paths = names.each_ref().map(|name| Path::new(ROOT).join(name));
    for path in &paths {
        file_system.open_file(path, OpenMode::Create).unwrap().write_bytes(0, &[7; 100]).unwrap();
    }
    for mode in [AccessMode::ReadOnly, AccessMode::Durable] {
        let options = StoreOptions { mode, ..build_options(&file_system) };
        let report = Store::open_with(ROOT, &chain.genesis, options).unwrap().check_integrity().unwrap();
        let is_reported = |path| report.damage.iter().any(|damage| &damage.path == path);
        assert!(paths.iter().all(is_reported) && report.slice_count == 0, "{report:?}");
    }
    let files = file_system.list_files();
    assert!(names.iter().all(|name| !files.contains_key(name)));

    let store = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    store.append_headers(&chain.verify_headers(0..5)).unwrap();
    assert!(store.find_fault().is_some());
    let store = chain.open_store(&file_system);
    for (header_count, has_fault) in [(5, true), (6, false)] {
        store.append_headers(&chain.verify_headers(0..header_count)).unwrap();
        assert_eq!(store.find_fault().is_some(), has_fault);
    }
    assert!(store.get_slice_epochs().into_iter().flatten().eq(0..2));
}

#[test]
fn lost_headers_stay_reported_on_a_full_disk_after_their_damaged_slices_are_dropped() {
    let (chain, file_system) = populate_directory();
    file_system.delete_file("headers/tip");
    let names = ["slices/0000000001.slice", "slices/0000000002.slice"];
    names.iter().for_each(|name| file_system.edit_file(name, |data| *data.last_mut().unwrap() ^= 1));
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    chain.open_store(&file_system).check_integrity().unwrap();
    assert_eq!(names.map(|name| file_system.list_files().contains_key(name)), [false; 2]);
    let store = chain.open_store(&file_system);
    store.append_headers(&chain.verify_headers(0..5)).unwrap();
    assert!(store.find_fault().is_some());
}

#[test]
fn marks_of_a_prune_are_durable_on_a_full_disk() {
    let (chain, file_system) = populate_directory();
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    let store = chain.open_store(&file_system);
    // The record grows twice, and then shrinks.
    for (epoch, expected) in [(0, vec![0]), (2, vec![0, 2]), (1, vec![0, 1, 2])] {
        store.mark_epoch_for_pruning(epoch).and_then(|()| store.prune_epoch(epoch)).unwrap();
        let reopened = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
        assert_eq!(list_marks(&reopened), [expected.clone(), expected]);
    }
}

#[test]
fn slice_id_stays_fixed_when_the_lengths_of_the_slices_are_unknown() {
    let (chain, file_system) = populate_directory();
    file_system.set_faults(Faults { hides_lengths: true, ..Default::default() });
    let result = chain.open_store(&file_system).set_slice_id(SLICE_ID + 1);
    assert!(matches!(result, Err(StoreError::SliceIdConflict { .. })), "{result:?}");
}

#[test]
fn draft_replaces_neither_another_commitment_nor_an_unreadable_file() {
    let (chain, file_system) = populate_directory();
    let store = chain.open_store(&file_system);
    [1, 2, 1].into_iter().for_each(|height| store.write_manifest_draft(0, &create_draft(height)).unwrap());
    file_system.set_faults(create_read_fault(&file_system, "slices/0000000000.draft"));
    store.write_manifest_draft(0, &create_draft(3)).unwrap();
    file_system.set_faults(Faults::default());
    assert_eq!(store.read_manifest_drafts(0).unwrap(), [1, 2, 3].map(create_draft));

    file_system.edit_file("slices/0000000000.draft", |data| *data.last_mut().unwrap() ^= 1);
    assert_eq!(store.check_integrity().unwrap().damage.len(), 1);
    let store = chain.open_store(&file_system.copy_after_kill());
    assert_eq!(store.read_manifest_drafts(0).unwrap(), [2, 3].map(create_draft));
    assert!(store.get_draft_epochs().contains(&0));
}

#[test]
fn sync_that_does_not_return_is_reported_until_it_does() {
    let (chain, file_system) = populate_directory();
    let store = chain.open_store(&file_system);
    let (start_time, sync_count) = (Instant::now(), file_system.get_sync_count());
    let find_later = || store.find_stalled_call(Instant::now() + Duration::from_secs(30));
    let reports = thread::scope(|scope| {
        let _guard = file_system.sync_gate.write();
        scope.spawn(|| store.mark_epochs_saved(0..1).unwrap());
        while file_system.get_sync_count() == sync_count {
            thread::yield_now();
        }
        (store.find_stalled_call(start_time), find_later())
    });
    assert_eq!((reports.0, find_later()), (None, None));
    assert!(reports.1.unwrap().starts_with("the disk of /data does not respond: one sync call"));
}

#[test]
fn files_that_root_creates_belong_to_the_owner_of_the_directory() {
    const OWNER_ID: u32 = 61_234;
    let (chain, directory) = (Chain::new(6, 2), tempfile::tempdir().unwrap());
    if chown(&directory, Some(OWNER_ID), Some(OWNER_ID)).is_err() {
        return eprintln!("skipped: only root can change the owner of a directory");
    }
    let store = Store::open(&directory, &chain.genesis).unwrap();
    store.append_headers(&chain.verify_headers(0..6)).unwrap();
    chain.write_bodies(&store, 0..6);
    drop(store);
    for path in read_tree(directory.path()).into_keys() {
        let metadata = path.metadata().unwrap();
        assert_eq!((metadata.uid(), metadata.gid()), (OWNER_ID, OWNER_ID), "{}", path.display());
    }
}

#[test]
fn open_rename_and_removal_that_do_not_return_are_reported() {
    let (chain, file_system) = populate_directory();
    let store = Arc::new(chain.open_store(&file_system));
    let ((sender, receiver), weak_store) = (mpsc::channel(), Arc::downgrade(&store));
    _ = file_system.on_operation.set(Box::new(move |operation| {
        let later_time = Instant::now() + Duration::from_secs(30);
        _ = sender
            .send((operation, weak_store.upgrade().and_then(|store| store.find_stalled_call(later_time))));
    }));
    store.mark_epoch_for_pruning(0).and_then(|()| store.prune_epoch(0)).unwrap();
    store.write_blob("peers", b"1").unwrap();
    let mut unseen_operations = vec!["open", "rename", "remove"];
    for (operation, report) in receiver.try_iter() {
        assert!(
            report.is_some_and(|report| report.contains(&format!("one {operation} call"))),
            "{operation}"
        );
        unseen_operations.retain(|unseen| *unseen != operation);
    }
    assert!(unseen_operations.is_empty(), "{unseen_operations:?}");
}

#[test]
#[should_panic(expected = "known issue: prune_full_disk")]
fn epoch_without_a_slice_can_be_pruned_on_a_full_disk() {
    let (chain, file_system) = (Chain::new(2, 2), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..2);
    store.sync().unwrap();
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    let result = store.write_slice(0, &chain.encode_slice(0)).and_then(|()| store.prune_epoch(0));
    result.expect("known issue: prune_full_disk");
}

#[test]
fn refused_write_is_reported_until_the_disk_could_take_it() {
    let is_reported = |store: &Store| {
        store.recheck_refused_write();
        store.find_refused_write().is_some()
    };
    let (chain, file_system) = populate_directory();
    let (store, files) = (chain.open_store(&file_system), file_system.list_files());
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    store.record_refused_write("no space".into(), 0);
    assert!(is_reported(&store));
    file_system.set_faults(Faults::default());
    assert!(!is_reported(&store) && file_system.list_files() == files);

    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(&directory, &chain.genesis).unwrap();
    store.record_refused_write("no space".into(), u64::MAX);
    assert!(is_reported(&store));
}

#[test]
fn refused_write_is_reported_while_a_quota_admits_only_small_files() {
    let (chain, file_system) = populate_directory();
    let store = chain.open_store(&file_system);
    store.record_refused_write("quota exceeded".into(), 2 << 20);
    for (quota_bytes, is_reported) in [(1 << 20, true), (2 << 20, false)] {
        file_system.set_faults(Faults { quota_bytes: Some(quota_bytes), ..Default::default() });
        store.recheck_refused_write();
        assert_eq!(store.find_refused_write().is_some(), is_reported, "quota of {quota_bytes} bytes");
    }
}

#[test]
fn refused_write_is_reported_while_the_raw_log_cannot_grow() {
    let (chain, file_system) = (Chain::new(20, 100), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..20);
    store.record_refused_write("file too large".into(), 200);
    for (quota_bytes, is_reported) in [(2000, true), (3000, false)] {
        file_system.set_faults(Faults { quota_bytes: Some(quota_bytes), ..Default::default() });
        store.recheck_refused_write();
        assert_eq!(store.find_refused_write().is_some(), is_reported, "limit of {quota_bytes} bytes");
    }
}
