//! Directories that the store of each release wrote. They are never rewritten.
//!
//! Each has slice id 7, all records of [`create_chain`], and the slices and verified marks of its two epochs.

use std::path::Path;

use cistern_store::file_system::FileSystem;
use cistern_store::format::{FORMAT_VERSION, Preamble};
use cistern_store::{AccessMode, Store, StoreOptions};

use crate::chain::{Chain, ROOT, SLICE_ID, SUPERBLOCK_NAMES, assert_droplets_match, build_options};
use crate::compatibility::IDENTIFYING_NAMES;
use crate::directories::read_tree;
use crate::memory_file_system::{Faults, MemoryFileSystem};
use crate::upgrades::assert_fork_is_refused;

const RELEASES: [&str; 4] = ["9c8b573", "43f87ef", "ddf3207", "6f1e2f3"];
const BLOCK_COUNT: u64 = 300;

fn create_chain() -> Chain {
    Chain::new(BLOCK_COUNT, 120)
}

fn load_fixture(release: &str) -> MemoryFileSystem {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release);
    let file_system = MemoryFileSystem::default();
    // Git keeps no empty directory.
    file_system.create_directory(&Path::new(ROOT).join("blobs")).unwrap();
    for (path, contents) in read_tree(&root) {
        let name = path.strip_prefix(&root).unwrap().to_str().unwrap();
        contents.into_iter().for_each(|data| file_system.add_file(name, data));
    }
    file_system.copy_after_power_loss(1.0, 0)
}

fn assert_whole(chain: &Chain, store: &Store, release: &str) {
    let report = store.check_integrity().unwrap();
    assert_eq!((report.header_count, report.body_count, report.damage), (BLOCK_COUNT, BLOCK_COUNT, vec![]));
    assert_eq!((store.get_slice_id(), store.find_fault()), (SLICE_ID, None));
    chain.assert_headers_match(store);
    (0..2).for_each(|epoch| assert_droplets_match(store, epoch, &chain.encode_slice(epoch)));
    assert!(store.get_verified_epochs().into_iter().flatten().eq(0..2));
    assert_eq!(store.inspect_superblock(|superblock| superblock.inherited_next_height), BLOCK_COUNT);
    // 9c8b573 kept only the certificates of the checkpoints and of the open segment.
    let certificate_count = if release == "9c8b573" { 45 } else { 300 };
    assert_eq!(store.read_certificates(0..BLOCK_COUNT).unwrap().len(), certificate_count);
}

fn assert_migrated(file_system: &MemoryFileSystem) {
    let files = file_system.list_files();
    for name in IDENTIFYING_NAMES.into_iter().chain(SUPERBLOCK_NAMES) {
        assert_eq!(Preamble::parse(&files[name]).unwrap().version, FORMAT_VERSION, "{name}");
    }
    assert_eq!(files.keys().find(|name| name.starts_with("state") || name.contains("holding")), None);
}

#[test]
fn fork_does_not_replace_a_tip_that_was_lost_before_the_upgrade() {
    let (chain, fork) = (create_chain(), Chain::with_fork(BLOCK_COUNT, 120, 280));
    for release in RELEASES {
        let file_system = load_fixture(release);
        file_system.delete_file("headers/tip");
        // The recorded prefixes of the ids suffice.
        if release == "6f1e2f3" {
            file_system.delete_file("raw/0000000002.log");
        }
        assert_fork_is_refused(&file_system, [&chain, &fork], 280);
    }
}

#[test]
fn read_only_open_changes_nothing_and_a_migration_no_bulk_data() {
    let chain = create_chain();
    for release in RELEASES {
        let file_system = load_fixture(release);
        let mut old_files = file_system.list_files();
        let options = StoreOptions { mode: AccessMode::ReadOnly, ..build_options(&file_system) };
        assert_whole(&chain, &Store::open_with(ROOT, &chain.genesis, options).unwrap(), release);
        assert_eq!(file_system.get_write_count(), 0);

        assert_whole(&chain, &chain.open_store(&file_system), release);
        let new_files = file_system.list_files();
        old_files.retain(|name, _| name.contains("/000"));
        assert!(old_files.len() >= 6 && old_files.iter().all(|(name, data)| new_files[name] == *data));
    }
}

#[test]
fn superblock_that_a_rollback_has_left_does_not_replace_the_newer_records() {
    let (chain, upgraded, file_system) =
        (create_chain(), MemoryFileSystem::default(), load_fixture("6f1e2f3"));
    let store = chain.open_store(&upgraded);
    store.append_headers(&chain.verify_headers(0..10)).unwrap();
    store.update_superblock(|superblock| superblock.is_leaving = true).unwrap();
    drop(store);
    for name in SUPERBLOCK_NAMES {
        file_system.add_file(name, upgraded.list_files().remove(name).unwrap());
    }
    let check_store = |file_system: &MemoryFileSystem, mode| {
        let options = StoreOptions { mode, ..build_options(file_system) };
        let store = Store::open_with(ROOT, &chain.genesis, options).unwrap();
        assert_whole(&chain, &store, "6f1e2f3");
        assert!(store.inspect_superblock(|superblock| superblock.is_leaving));
    };
    check_store(&file_system, AccessMode::ReadOnly);
    for write_index in 0..60 {
        let file_system = file_system.copy_after_kill();
        file_system.set_faults(Faults { failing_writes: write_index..u64::MAX, ..Default::default() });
        _ = Store::open_with(ROOT, &chain.genesis, build_options(&file_system));
        let file_system = file_system.copy_after_power_loss(0.5, write_index);
        check_store(&file_system, AccessMode::Durable);
        assert_migrated(&file_system);
    }
}

/// Calls `check` with the disk after each power loss during a migration of `original` in which any write fails.
fn interrupt_migration(chain: &Chain, original: &MemoryFileSystem, check: impl Fn(&MemoryFileSystem)) {
    let reference = original.copy_after_kill();
    drop(chain.open_store(&reference));
    for write_index in 0..=reference.get_write_count() {
        for end_index in [write_index + 1, u64::MAX] {
            println!("failing writes {write_index}..{end_index}");
            let file_system = original.copy_after_kill();
            file_system.set_faults(Faults { failing_writes: write_index..end_index, ..Default::default() });
            let is_open = Store::open_with(ROOT, &chain.genesis, build_options(&file_system)).is_ok();
            // The first five operations sync the directories. After them, a full disk must not prevent the start.
            assert!(is_open || write_index < 5);
            for (seed, probability) in (0..).zip([0.0, 0.5, 0.5, 1.0]) {
                let file_system = file_system.copy_after_power_loss(probability, 4 * write_index + seed);
                let files = file_system.list_files();
                let version = Preamble::parse(&files["format"]).unwrap().version;
                assert!(
                    version == FORMAT_VERSION
                        || SUPERBLOCK_NAMES.iter().all(|&name| !files.contains_key(name))
                );
                check(&file_system);
                assert_migrated(&file_system);
            }
        }
    }
}

#[test]
fn migration_survives_a_failed_write_or_a_power_loss_at_any_step() {
    let chain = create_chain();
    for release in RELEASES {
        let identity_key = chain.open_store(&load_fixture(release)).get_identity_key();
        interrupt_migration(&chain, &load_fixture(release), |file_system| {
            let store = chain.open_store(file_system);
            assert_whole(&chain, &store, release);
            assert_eq!(store.get_identity_key(), identity_key);
        });
    }
}

#[test]
fn files_that_were_deleted_before_the_upgrade_stay_reported_after_a_power_loss_at_any_step() {
    let chain = create_chain().with_schedule();
    for release in &RELEASES[1..] {
        let original = load_fixture(release);
        for name in ["raw/0000000001.log", "raw/0000000001.complete", "headers/0000000000.certificates"] {
            original.delete_file(name);
        }
        interrupt_migration(&chain, &original.copy_after_power_loss(1.0, 0), |file_system| {
            let store = chain.open_store(file_system);
            assert!(store.get_lost_raw_heights().into_iter().flatten().eq(120..240), "{release}");
            assert_eq!(store.find_lost_certificate(0..u64::MAX), Some(1), "{release}");
        });
    }
}

#[test]
fn tip_that_was_lost_with_its_log_before_the_upgrade_is_reported_until_all_headers_return() {
    let (chain, file_system) = (create_chain(), load_fixture("6f1e2f3"));
    ["headers/tip", "raw/0000000002.log"].iter().for_each(|name| file_system.delete_file(name));
    for header_count in [258, 299, 300] {
        let store = chain.open_store(&file_system);
        store.append_headers(&chain.verify_headers(257..header_count)).unwrap();
        assert_eq!(store.find_fault().is_some(), header_count < BLOCK_COUNT);
        assert!(store.get_lost_raw_heights().into_iter().flatten().eq(240..header_count));
    }
}

#[test]
fn full_disk_postpones_the_migration_until_a_prune_frees_space() {
    let chain = create_chain();
    for release in RELEASES {
        let file_system = load_fixture(release);
        file_system.set_faults(Faults { is_full: true, ..Default::default() });
        drop(chain.open_store(&file_system));
        let store = chain.open_store(&file_system);
        assert_whole(&chain, &store, release);
        store.mark_epoch_for_pruning(0).and_then(|()| store.prune_epoch(0)).unwrap();
        file_system.set_faults(Faults::default());
        store.recover_files().unwrap();

        let file_system = file_system.copy_after_power_loss(0.0, 0);
        let store = chain.open_store(&file_system);
        assert!(store.get_saved_epochs().contains(&0));
        assert_eq!(store.check_integrity().unwrap().damage, []);
        assert_migrated(&file_system);
    }
}

#[test]
fn state_that_is_unreadable_during_the_migration_is_merged_later() {
    let chain = create_chain();
    for release in RELEASES {
        let file_system = load_fixture(release);
        file_system.set_faults(Faults { inaccessible_prefix: Some("state"), ..Default::default() });
        assert!(chain.open_store(&file_system).get_verified_epochs().is_empty());
        file_system.set_faults(Faults::default());
        assert_whole(&chain, &chain.open_store(&file_system), release);
        assert_migrated(&file_system);
    }
}

#[test]
fn oldest_logs_that_no_record_lists_are_unknown_until_they_are_stored_or_saved() {
    let chain = create_chain();
    for release in &RELEASES[..2] {
        let file_system = load_fixture(release);
        for name in ["0.log", "0.complete", "1.log", "1.complete"] {
            file_system.delete_file(&format!("raw/000000000{name}"));
        }
        drop(chain.open_store(&file_system));
        let store = chain.open_store(&file_system);
        assert!(store.get_unknown_raw_heights().into_iter().flatten().eq(0..240), "{release}");
        chain.write_bodies(&store, 0..120);
        assert!(store.get_unknown_raw_heights().into_iter().flatten().eq(120..240), "{release}");
        store.mark_epochs_saved(1..2).and_then(|()| store.sync()).unwrap();
        store.unmark_epochs_saved(1..2).unwrap();
        assert!(store.get_unknown_raw_heights().is_empty(), "{release}");
    }
}
