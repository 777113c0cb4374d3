//! A path that stops naming the open directory. A rename has the same effect on it as a mount or an unmount.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use cistern_code::certificates::CertificateBundle;
use cistern_code::{DropletId, Manifest};
use cistern_store::format::FormatError;
use cistern_store::{HiddenDirectory, Store, StoreError, StoreOptions};

use crate::chain::{Chain, SLICE_ID, assert_droplets_match, build_options};
use crate::directories::read_tree;
use crate::memory_file_system::{Faults, MemoryFileSystem};

fn write_slices(store: &Store, chain: &Chain, epochs: impl IntoIterator<Item = u64>) {
    for epoch in epochs {
        let droplets = chain.encode_droplets(epoch, DropletId::list_slice(store.get_slice_id()));
        store.write_slice(epoch, &droplets).unwrap();
    }
}

fn open_store(path: &Path, chain: &Chain, slice_id: Option<u32>) -> Store {
    let store =
        Store::open_with(path, &chain.genesis, StoreOptions { slice_id, ..Default::default() }).unwrap();
    store.append_headers(&chain.verify_headers(0..chain.records.len() as u64)).unwrap();
    store
}

#[test]
fn directory_that_appears_at_the_path_is_detected_and_left_unchanged() {
    let (chain, parent) = (Chain::new(8, 2), tempfile::tempdir().unwrap());
    let [path, volume, hidden] = ["data", "volume", "hidden"].map(|name| parent.path().join(name));
    write_slices(&open_store(&volume, &chain, Some(5)), &chain, 0..4);
    let store = open_store(&path, &chain, Some(6));
    fs::rename(&path, hidden).unwrap();
    fs::rename(volume, &path).unwrap();
    let expected = read_tree(&path);
    write_slices(&store, &chain, 0..4);
    chain.write_bodies(&store, 0..8);
    store.write_blob("peers", b"1").unwrap();
    assert!(matches!(store.check_directory(), Err(StoreError::DirectoryDetached { .. })));
    drop(store);
    assert!(read_tree(&path) == expected);
}

#[test]
fn directory_or_subdirectory_that_disappears_and_returns_keeps_its_data() {
    let (chain, parent) = (Chain::new(8, 2), tempfile::tempdir().unwrap());
    let [path, hidden] = ["data", "hidden"].map(|name| parent.path().join(name));
    let store = open_store(&path, &chain, None);
    write_slices(&store, &chain, 0..4);
    chain.write_bodies(&store, 0..8);
    store.sync().unwrap();
    let expected = store.check_integrity().unwrap();
    for mount_point in ["", "slices", "raw", "headers"].map(|name| path.join(name)) {
        fs::rename(&mount_point, &hidden).unwrap();
        fs::create_dir(&mount_point).unwrap();
        assert!(matches!(store.check_directory(), Ok(()) | Err(StoreError::Io { .. })));
        (0..4).for_each(|epoch| _ = store.scrub_epoch(epoch));
        store.recover_files().unwrap();
        fs::rename(&hidden, &mount_point).unwrap();
        store.check_directory().unwrap();
        store.recover_files().unwrap();
        assert_eq!(store.check_integrity().unwrap(), expected, "{}", mount_point.display());
    }
}

#[test]
fn slices_of_another_id_are_reported_and_kept_until_they_are_replaced() {
    // The open compares a sample of the slices, which contains epoch 0 and not epoch 7.
    for foreign_epoch in [0, 7] {
        let (chain, parent) = (Chain::new(40, 2), tempfile::tempdir().unwrap());
        let [path, other_path] = ["data", "other"].map(|name| parent.path().join(name));
        write_slices(&open_store(&path, &chain, Some(5)), &chain, 0..20);
        write_slices(&open_store(&other_path, &chain, Some(6)), &chain, [foreign_epoch]);
        let slice_name = format!("slices/{foreign_epoch:010}.slice");
        for name in ["superblock", "superblock.1", "superblock.2", &slice_name] {
            fs::copy(other_path.join(name), path.join(name)).unwrap();
        }
        let report = Store::open_read_only(&path, &chain.genesis).unwrap().check_integrity().unwrap();
        let causes = Vec::from_iter(report.damage.iter().map(|damage| damage.cause));
        assert_eq!(
            (causes, report.slice_count),
            (vec![FormatError::ForeignSlice { found: 6, expected: 5 }], 19)
        );

        let store = open_store(&path, &chain, None);
        store.prune_epoch(foreign_epoch).unwrap_err();
        assert!(store.get_slice_id() == 5 && !store.get_slice_epochs().contains(&foreign_epoch));
        assert_eq!(
            fs::read(path.join(&slice_name)).unwrap(),
            fs::read(other_path.join(&slice_name)).unwrap()
        );
        write_slices(&store, &chain, [foreign_epoch]);
        assert_eq!(store.check_integrity().unwrap().slice_count, 20);
    }
}

/// Returns a store that has started with an empty `raw/`, and the path of the one with the first 5 bodies.
fn start_without_raw_directory(chain: &Chain, parent: &Path) -> (Store, PathBuf) {
    let [path, volume] = ["data", "volume"].map(|name| parent.join(name));
    chain.write_bodies(&open_store(&path, chain, None), 0..5);
    fs::rename(path.join("raw"), &volume).unwrap();
    fs::create_dir(path.join("raw")).unwrap();
    (open_store(&path, chain, None), volume)
}

fn mount_raw_directory(volume: &Path, store: &Store) {
    let mount_point = store.get_directory_path().join("raw");
    fs::rename(&mount_point, volume.with_file_name("hidden")).unwrap();
    fs::rename(volume, mount_point).unwrap();
}

fn assert_body_count(chain: &Chain, store: Store, body_count: u64) {
    store.recover_files().unwrap();
    assert!(store.get_raw_heights().into_iter().flatten().eq(0..body_count));
    let path = store.get_directory_path().to_owned();
    drop(store);
    let report = open_store(&path, chain, None).check_integrity().unwrap();
    assert_eq!((report.body_count, report.damage), (body_count, vec![]));
}

#[test]
fn raw_log_that_appears_after_the_start_is_used_and_not_truncated() {
    for body_count in [5, 6] {
        let (chain, parent) = (Chain::new(body_count, 10), tempfile::tempdir().unwrap());
        let (store, volume) = start_without_raw_directory(&chain, parent.path());
        store.scrub_epoch(0).unwrap();
        mount_raw_directory(&volume, &store);
        chain.write_bodies(&store, 5..body_count);
        assert_body_count(&chain, store, body_count);
    }
}

#[test]
fn bodies_of_a_log_that_a_mount_hides_are_copied_to_the_mounted_one() {
    let (chain, parent) = (Chain::new(7, 10), tempfile::tempdir().unwrap());
    let (store, volume) = start_without_raw_directory(&chain, parent.path());
    chain.write_bodies(&store, [5]);
    store.sync().unwrap();
    mount_raw_directory(&volume, &store);
    chain.write_bodies(&store, [6]);
    assert!(matches!(store.sync(), Err(StoreError::Damaged(_))));
    store.sync().unwrap();
    assert_body_count(&chain, store, 7);
}

#[test]
fn blocks_of_a_hidden_directory_are_copied_unless_they_are_on_another_branch() {
    for fork_height in [300, 5] {
        let (chain, parent) = (Chain::new(300, 100), tempfile::tempdir().unwrap());
        let [path, volume, hidden] = ["data", "volume", "hidden"].map(|name| parent.path().join(name));
        let volume_chain = Chain::with_fork(10, 100, fork_height);
        volume_chain.write_bodies(&open_store(&volume, &volume_chain, None), 0..10);
        let store = open_store(&path, &chain, None);
        chain.write_bodies(&store, 0..300);
        let draft = Manifest { validator_height: 3, slice_hashes: vec![7; 32], signatures: Vec::new() };
        store.write_manifest_draft(1, &draft).unwrap();
        store.sync().unwrap();
        fs::rename(&path, hidden).unwrap();
        fs::rename(volume, &path).unwrap();
        let Err(StoreError::DirectoryDetached { hidden: Some(hidden), .. }) = store.check_directory() else {
            panic!("the mount is undetected");
        };
        let mounted = Store::open(&path, &chain.genesis).unwrap();
        let result = mounted.copy_hidden_blocks(&hidden);
        if fork_height == 5 {
            assert!(matches!(result, Err(StoreError::HeaderConflict { height: 9, .. })));
            assert_eq!(mounted.read_hidden_branch(&hidden, 9).unwrap().unwrap().get_heights(), 5..6);
            continue;
        }
        result.unwrap();
        assert_eq!(mounted.read_certificates(0..300).unwrap().len(), 300);
        assert_eq!(mounted.read_manifest_drafts(1).unwrap(), [draft]);
        assert_body_count(&chain, mounted, 300);
    }
}

#[test]
fn hidden_branch_that_ends_within_damaged_headers_does_not_replace_them() {
    let (chain, parent) = (Chain::new(600, 1000), tempfile::tempdir().unwrap());
    let [path, volume] = ["data", "volume"].map(|name| parent.path().join(name));
    drop(open_store(&volume, &chain, None));
    fs::write(volume.join("headers/0000000000.pack"), "").unwrap();
    let store = open_store(&path, &Chain::with_fork(506, 1000, 500), None);
    store.sync().unwrap();
    fs::rename(&path, parent.path().join("hidden")).and_then(|()| fs::rename(volume, &path)).unwrap();
    let mounted = Store::open(&path, &chain.genesis).unwrap();
    _ = mounted.copy_hidden_blocks(&get_hidden_directory(&store));
    mounted.read_headers(500..501).unwrap_err();
    mounted.append_headers(&chain.verify_headers(0..600)).unwrap();
    chain.assert_headers_match(&mounted);
}

#[test]
fn hidden_blocks_whose_copy_fails_are_reported_as_lost() {
    let (chain, parent) = (Chain::new(20, 100), tempfile::tempdir().unwrap());
    let path = parent.path().join("data");
    let store = open_store(&path, &chain, None);
    chain.write_bodies(&store, 0..20);
    store.sync().unwrap();
    fs::rename(&path, parent.path().join("hidden")).unwrap();
    let mounted = Store::open(&path, &chain.genesis).unwrap();
    let Err(StoreError::DirectoryDetached { hidden: Some(hidden), .. }) = store.check_directory() else {
        panic!("the mount is undetected");
    };
    let log_path = path.join("raw/0000000000.log");
    fs::create_dir(&log_path).unwrap();
    mounted.copy_hidden_blocks(&hidden).unwrap_err();
    drop(mounted);
    fs::remove_dir(log_path).unwrap();
    let lost_heights = Store::open(&path, &chain.genesis).unwrap().get_lost_raw_heights();
    assert!(lost_heights.into_iter().flatten().eq(0..20));
}

#[test]
fn repeated_copy_skips_the_epochs_that_were_pruned_since_the_first() {
    let (chain, parent) = (Chain::new(25, 10), tempfile::tempdir().unwrap());
    let path = parent.path().join("data");
    let store = open_store(&path, &chain, None);
    chain.write_bodies(&store, 0..25);
    store.sync().unwrap();
    fs::rename(&path, parent.path().join("hidden")).unwrap();
    let mounted = Store::open(&path, &chain.genesis).unwrap();
    let (hidden, log_path) = (get_hidden_directory(&store), path.join("raw/0000000001.log"));
    fs::create_dir(&log_path).unwrap();
    mounted.copy_hidden_blocks(&hidden).unwrap_err();
    write_slices(&mounted, &chain, [0]);
    mounted.mark_epoch_for_pruning(0).and_then(|()| mounted.prune_epoch(0)).unwrap();
    drop(mounted);
    fs::remove_dir(log_path).unwrap();

    let mounted = Store::open(&path, &chain.genesis).unwrap();
    mounted.copy_hidden_blocks(&hidden).unwrap();
    assert!(mounted.get_raw_heights().into_iter().flatten().eq(10..25));
    assert!(mounted.get_saved_epochs().contains(&0) && mounted.get_lost_raw_heights().is_empty());
}

#[test]
fn longer_tip_that_appears_after_the_start_is_not_destroyed() {
    let (chain, parent) = (Chain::new(300, 1000), tempfile::tempdir().unwrap());
    let [path, volume] = ["data", "volume"].map(|name| parent.path().join(name));
    drop(open_store(&path, &chain, None));
    fs::rename(path.join("headers"), &volume).unwrap();
    let store = Store::open(&path, &chain.genesis).unwrap();
    fs::rename(volume, path.join("headers")).unwrap();
    store.append_headers(&chain.verify_headers(0..100)).unwrap();
    drop(store);
    let store = Store::open(&path, &chain.genesis).unwrap();
    assert_eq!(store.get_next_height(), 300);
    chain.assert_headers_match(&store);
}

/// Returns a store under an empty volume with `available_bytes`. It has the slices of epochs 0 and 1, of which the first
/// is saved, a shard for the certificates of heights 1..50, and the bodies of heights 200..300.
fn cover_pruned_store(chain: &Chain, path: &Path, available_bytes: u64) -> Store {
    let file_system = MemoryFileSystem::default();
    let store = Store::open_with(path, &chain.genesis, build_options(&file_system)).unwrap();
    store.append_headers(&chain.verify_headers(0..300)).unwrap();
    write_slices(&store, chain, 0..2);
    store.mark_epochs_verified(0..2).and_then(|()| store.mark_epochs_saved(0..1)).unwrap();
    let records = chain.get_records(1..50).iter();
    let entries = records.map(|record| (record.header.height, record.certificate.clone().unwrap()));
    store.prune_certificates(0, &CertificateBundle::encode(entries.collect())).unwrap();
    chain.write_bodies(&store, 200..300);
    store.sync().unwrap();
    let available_bytes = Some(available_bytes);
    file_system.set_faults(Faults { is_covered_by_mount: true, available_bytes, ..Default::default() });
    store.initialize_covering_mount(false).unwrap();
    store
}

fn get_hidden_directory(store: &Store) -> HiddenDirectory {
    match store.check_directory() {
        Err(StoreError::DirectoryDetached { hidden: Some(hidden), .. }) => hidden,
        result => panic!("expected a detached directory, got {result:?}"),
    }
}

#[test]
fn store_with_pruned_epochs_moves_to_an_empty_volume_with_its_slices_and_shards() {
    let (chain, volume) = (Chain::new(300, 100), tempfile::tempdir().unwrap());
    let store = cover_pruned_store(&chain, volume.path(), u64::MAX);
    let hidden = get_hidden_directory(&store);
    Store::open(&volume, &chain.genesis).unwrap().copy_hidden_blocks(&hidden).unwrap();

    let mounted = Store::open(&volume, &chain.genesis).unwrap();
    assert_eq!((mounted.get_slice_id(), mounted.get_slice_epochs()), (SLICE_ID, store.get_slice_epochs()));
    (0..2).for_each(|epoch| assert_droplets_match(&mounted, epoch, &chain.encode_slice(epoch)));
    assert_eq!(mounted.get_saved_epochs(), store.get_saved_epochs());
    assert_eq!(mounted.get_verified_epochs(), store.get_verified_epochs());
    let find_shard = |store: &Store| {
        store.read_interval(0).unwrap().shards.into_iter().find(|shard| shard.heights.contains(1))
    };
    assert!(find_shard(&mounted) == Some(find_shard(&store).unwrap()));
    let report = mounted.check_integrity().unwrap();
    assert_eq!((report.body_count, report.damage), (100, vec![]));
}

#[test]
fn store_with_pruned_epochs_keeps_its_slices_under_a_volume_that_is_too_small() {
    let (chain, volume) = (Chain::new(300, 100), tempfile::tempdir().unwrap());
    let store = cover_pruned_store(&chain, volume.path(), 4096);
    assert!(matches!(store.check_directory(), Err(StoreError::Io { .. })) && store.find_fault().is_some());
    assert_droplets_match(&store, 1, &chain.encode_slice(1));
    assert_eq!(fs::read_dir(&volume).unwrap().count(), 0);
}

#[test]
fn stopping_store_with_pruned_epochs_moves_to_a_volume_that_is_too_small() {
    let (chain, volume) = (Chain::new(300, 100), tempfile::tempdir().unwrap());
    let store = cover_pruned_store(&chain, volume.path(), 4096);
    store.initialize_covering_mount(true).unwrap();
    let (hidden, mounted) = (get_hidden_directory(&store), Store::open(&volume, &chain.genesis).unwrap());
    mounted.copy_hidden_blocks(&hidden).unwrap();
    assert_eq!(mounted.get_raw_heights(), store.get_raw_heights());
}

#[test]
fn hidden_slice_whose_copy_fails_is_reported_as_lost() {
    let (chain, volume) = (Chain::new(300, 100), tempfile::tempdir().unwrap());
    let hidden = get_hidden_directory(&cover_pruned_store(&chain, volume.path(), u64::MAX));
    let mounted = Store::open(&volume, &chain.genesis).unwrap();
    let slice_path = volume.path().join("slices/0000000001.slice");
    fs::create_dir(&slice_path).unwrap();
    mounted.copy_hidden_blocks(&hidden).unwrap_err();
    drop(mounted);
    fs::remove_dir(slice_path).unwrap();
    let lost_heights = Store::open(&volume, &chain.genesis).unwrap().get_lost_raw_heights();
    assert!(lost_heights.into_iter().flatten().eq(100..200));
}

/// A new target of a symbolic link has the effect of a mount: the previous subdirectory keeps its own path.
#[test]
fn files_of_a_hidden_subdirectory_are_copied_to_the_mounted_one() {
    let chain = Chain::new(600, 20);
    for name in ["headers", "raw", "slices", "blobs"] {
        let parent = tempfile::tempdir().unwrap();
        let [path, volume, hidden] = ["data", "volume", "hidden"].map(|name| parent.path().join(name));
        let store_blocks = |store: &Store, heights: Range<u64>| {
            store.append_headers(&chain.verify_headers(heights.clone())).unwrap();
            chain.write_bodies(store, heights.clone());
            write_slices(store, &chain, heights.start / 20..heights.end / 20);
            store.sync().unwrap();
        };
        store_blocks(&Store::open(&path, &chain.genesis).unwrap(), 0..30);
        fs::rename(path.join(name), &volume).unwrap();
        fs::create_dir(&hidden).and_then(|()| symlink(&hidden, path.join(name))).unwrap();
        let store = Store::open(&path, &chain.genesis).unwrap();
        store_blocks(&store, store.get_next_height()..590);
        store.check_directory().unwrap();
        // The last sync must not write a tip to the volume, which lacks the segments.
        store.append_headers(&chain.verify_headers(590..600)).unwrap();

        fs::remove_file(path.join(name)).and_then(|()| symlink(&volume, path.join(name))).unwrap();
        let hidden = get_hidden_directory(&store);
        drop(store);
        Store::open(&path, &chain.genesis).unwrap().copy_hidden_blocks(&hidden).unwrap();
        let store = Store::open(&path, &chain.genesis).unwrap();
        let report = store.check_integrity().unwrap();
        let counts = (report.header_count, report.body_count, report.slice_count);
        assert_eq!((counts, report.damage), ((600, 590, 29), vec![]), "{name}");
        assert_eq!(store.read_certificates(0..600).unwrap().len(), 600, "{name}");
    }
}

#[test]
fn losses_of_a_hidden_directory_stay_reported() {
    let chain = Chain::new(300, 100);
    for name in ["headers/tip", "headers/0000000000.certificates", "raw/0000000001.log"] {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("data");
        let list_losses = |store: &Store| {
            let unreadable_heights = store.find_fault().map(|fault| fault.unreadable_heights);
            (unreadable_heights, store.find_lost_certificate(0..u64::MAX), store.get_lost_raw_heights())
        };
        chain.write_bodies(&open_store(&path, &chain, None), 0..300);
        fs::remove_file(path.join(name)).unwrap();
        let store = Store::open(&path, &chain.genesis).unwrap();
        let expected = list_losses(&store);
        assert_ne!(expected, Default::default(), "{name}");
        fs::rename(&path, parent.path().join("hidden")).unwrap();
        drop(Store::open(&path, &chain.genesis).unwrap());
        let hidden = get_hidden_directory(&store);
        drop(store);
        Store::open(&path, &chain.genesis).unwrap().copy_hidden_blocks(&hidden).unwrap();
        assert_eq!(list_losses(&Store::open(&path, &chain.genesis).unwrap()), expected, "{name}");
    }
}

/// A rename has the effect of an unmount, and a new target of the symbolic link that of a mount.
#[test]
fn bodies_that_are_stored_while_a_subdirectory_is_unmounted_are_copied_when_it_returns() {
    let (chain, parent) = (Chain::new(20, 10), tempfile::tempdir().unwrap());
    let [path, volume, mount_point] = ["data", "volume", "mount"].map(|name| parent.path().join(name));
    let store = open_store(&path, &chain, None);
    chain.write_bodies(&store, 0..10);
    store.sync().unwrap();
    fs::rename(path.join("raw"), &volume).unwrap();
    fs::create_dir(&mount_point).and_then(|()| symlink(&mount_point, path.join("raw"))).unwrap();
    store.check_directory().unwrap();
    chain.write_bodies(&store, 10..20);
    store.sync().unwrap();

    fs::remove_file(path.join("raw")).and_then(|()| symlink(&volume, path.join("raw"))).unwrap();
    let hidden = get_hidden_directory(&store);
    drop(store);
    let store = Store::open(&path, &chain.genesis).unwrap();
    store.copy_hidden_blocks(&hidden).unwrap();
    assert_body_count(&chain, store, 20);
}

#[test]
fn hidden_blocks_replace_the_damaged_ones_of_the_mounted_directory() {
    let chain = Chain::new(900, 1000);
    for name in ["headers/0000000000.pack", "headers/0000000000.certificates", "raw/0000000000.log"] {
        let parent = tempfile::tempdir().unwrap();
        let [path, volume] = ["data", "volume"].map(|name| parent.path().join(name));
        let volume_store = Store::open(&volume, &chain.genesis).unwrap();
        volume_store.append_headers(&chain.verify_headers(0..600)).unwrap();
        chain.write_bodies(&volume_store, 0..600);
        drop(volume_store);
        let mut bytes = fs::read(volume.join(name)).unwrap();
        bytes[2000] ^= 1;
        fs::write(volume.join(name), bytes).unwrap();
        let store = open_store(&path, &chain, None);
        chain.write_bodies(&store, 0..900);
        fs::rename(&path, parent.path().join("hidden")).and_then(|()| fs::rename(volume, &path)).unwrap();
        let hidden = get_hidden_directory(&store);
        drop(store);
        Store::open(&path, &chain.genesis).unwrap().copy_hidden_blocks(&hidden).unwrap();

        let store = Store::open(&path, &chain.genesis).unwrap();
        let report = store.check_integrity().unwrap();
        assert_eq!((report.header_count, report.body_count, report.damage), (900, 900, vec![]), "{name}");
        assert_eq!(store.read_certificates(0..900).unwrap().len(), 900, "{name}");
    }
}
