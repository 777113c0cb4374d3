//! The copies of the superblock under damage, power loss and a full disk.

use cistern_ledger::BlockPin;
use cistern_store::{Store, Superblock};

use crate::chain::{Chain, ROOT, SUPERBLOCK_NAMES, build_options};
use crate::memory_file_system::{Faults, MemoryFileSystem};

/// Returns a directory with a pin, a pruned epoch, a raw epoch and a tail.
fn populate_directory() -> (Chain, MemoryFileSystem, Superblock) {
    let (chain, file_system) = (Chain::new(5, 2), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 0..5);
    (0..2).for_each(|epoch| store.write_slice(epoch, &chain.encode_slice(epoch)).unwrap());
    store.mark_epochs_saved(0..2).and_then(|()| store.prune_epoch(0)).unwrap();
    let pin = BlockPin { height: 3, id: chain.records[3].header.id };
    store.update_superblock(|superblock| superblock.pin = Some(pin)).and_then(|()| store.sync()).unwrap();
    let superblock = get_superblock(&store);
    assert_eq!(superblock.durable_tip, Some(BlockPin { height: 4, id: chain.records[4].header.id }));
    (chain, file_system, superblock)
}

fn get_superblock(store: &Store) -> Superblock {
    store.inspect_superblock(Superblock::clone)
}

#[test]
fn any_one_copy_restores_the_others() {
    let (chain, original, expected) = populate_directory();
    let faults: [fn(&MemoryFileSystem, &str); 3] = [
        MemoryFileSystem::delete_file,
        |file_system, name| file_system.edit_file(name, |data| data[60] ^= 1),
        |file_system, name| file_system.edit_file(name, |data| data.truncate(60)),
    ];
    for apply_fault in faults {
        let file_system = original.copy_after_kill();
        for intact_name in SUPERBLOCK_NAMES {
            let names = SUPERBLOCK_NAMES.into_iter().filter(|&name| name != intact_name);
            names.for_each(|name| apply_fault(&file_system, name));
            assert_eq!(get_superblock(&chain.open_store(&file_system)), expected, "{intact_name}");
        }
    }
}

#[test]
fn running_store_repairs_its_copies() {
    let (chain, file_system, expected) = populate_directory();
    let store = chain.open_store(&file_system);
    SUPERBLOCK_NAMES.iter().for_each(|name| file_system.delete_file(name));
    store.recover_files().unwrap();
    assert_eq!(get_superblock(&chain.open_store(&file_system.copy_after_power_loss(0.0, 0))), expected);
}

#[test]
fn unreadable_or_outdated_copy_changes_nothing() {
    for name in SUPERBLOCK_NAMES {
        let (chain, file_system, expected) = populate_directory();
        let old_copy = file_system.list_files().remove(name).unwrap();
        file_system.set_faults(Faults { inaccessible_name: Some(name.into()), ..Default::default() });
        let store = chain.open_store(&file_system);
        assert_eq!(get_superblock(&store), expected);
        store.unmark_epochs_saved(1..2).unwrap();
        drop(store);
        file_system.set_faults(Faults::default());
        file_system.edit_file(name, |data| *data = old_copy);
        assert!(!chain.open_store(&file_system).get_saved_epochs().contains(&1), "{name}");
    }
}

#[test]
fn update_on_a_full_disk_is_atomic_at_every_write() {
    let (chain, original, old_superblock) = populate_directory();
    let mut new_superblock = old_superblock.clone();
    (new_superblock.halt, new_superblock.is_leaving) = (old_superblock.durable_tip, true);
    // Each copy takes a write and a sync.
    for write_count in 0..=6 {
        let file_system = original.copy_after_kill();
        let store = chain.open_store(&file_system);
        let failing_writes = file_system.get_write_count() + write_count..u64::MAX;
        file_system.set_faults(Faults { failing_writes, is_full: true, ..Default::default() });
        let result = store.update_superblock(|superblock| *superblock = new_superblock.clone());
        assert_eq!(result.is_ok(), write_count >= 2);
        assert_eq!(get_superblock(&store) == new_superblock, result.is_ok());
        for seed in 0..20 {
            let found = get_superblock(&chain.open_store(&file_system.copy_after_power_loss(0.5, seed)));
            assert!(
                found == new_superblock || result.is_err() && found == old_superblock,
                "{write_count}, {seed}"
            );
        }
    }
}

#[test]
fn nothing_is_released_without_a_valid_copy_until_it_is_saved_again() {
    let (chain, file_system, _) = populate_directory();
    SUPERBLOCK_NAMES.iter().for_each(|name| file_system.edit_file(name, |data| data[60] ^= 1));
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    assert_eq!(chain.open_store(&file_system).get_startup_damage().len(), 3);
    let store = chain.open_store(&file_system);
    assert!(store.get_saved_epochs().is_empty() && store.get_startup_damage().is_empty());
    assert!(store.get_lost_raw_heights().into_iter().flatten().eq(0..2));
    assert_eq!(get_superblock(&store).inherited_next_height, 0);
    store.mark_epochs_saved(0..1).unwrap();
    assert!(store.get_lost_raw_heights().is_empty());
}

fn create_read_faults() -> Faults {
    Faults { inaccessible_prefix: Some("superblock"), ..Default::default() }
}

fn count_copies(file_system: &MemoryFileSystem) -> usize {
    file_system.list_files().keys().filter(|name| name.starts_with("superblock")).count()
}

#[test]
fn unreadable_superblock_is_merged_once_when_it_is_readable_again() {
    let (chain, file_system, expected) = populate_directory();
    let store = chain.open_store(&file_system);
    store.mark_epochs_verified(0..1).and_then(|()| store.record_halt(expected.pin.unwrap())).unwrap();
    store.update_superblock(|superblock| superblock.is_leaving = true).unwrap();
    drop(store);
    file_system.set_faults(create_read_faults());
    chain.open_store(&file_system).mark_epochs_verified(1..2).unwrap();
    file_system.set_faults(Faults::default());

    // Epoch 1 is still raw, and a submission may have withdrawn its saved mark.
    let store = chain.open_store(&file_system);
    assert!(store.get_verified_epochs().into_iter().flatten().eq(0..2));
    assert!(store.get_saved_epochs().into_iter().flatten().eq(0..1));
    let Superblock { pin, halt, is_leaving, .. } = get_superblock(&store);
    assert_eq!((pin, halt, is_leaving), (expected.pin, expected.pin, true));
    assert_eq!((store.check_integrity().unwrap().damage, count_copies(&file_system)), (vec![], 3));
    store.unmark_epochs_saved(0..1).unwrap();
    let store = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    assert!(store.get_saved_epochs().is_empty());
    assert!(store.get_verified_epochs().into_iter().flatten().eq(0..2));
}

#[test]
fn unreadable_superblock_survives_a_power_loss_at_any_write() {
    let (chain, original, expected) = populate_directory();
    let open_store = |file_system: &MemoryFileSystem, faults: Faults, write_count: u64| {
        file_system.set_faults(Faults { failing_writes: write_count..u64::MAX, ..faults });
        drop(Store::open_with(ROOT, &chain.genesis, build_options(file_system)));
    };
    for write_count in 0..40 {
        for seed in 0..4 {
            let file_system = original.copy_after_kill();
            open_store(&file_system, create_read_faults(), write_count);
            let file_system = file_system.copy_after_power_loss(0.5, seed);
            open_store(&file_system, Faults::default(), 4 * seed + write_count % 4 + 5);
            let store = chain.open_store(&file_system.copy_after_power_loss(0.5, seed));
            assert_eq!(store.get_pin(), expected.pin, "{write_count}, {seed}");
            assert!(store.get_saved_epochs().contains(&0), "{write_count}, {seed}");
        }
    }
}

#[test]
fn merge_releases_only_the_data_that_the_directory_never_held() {
    let (chain, file_system) = (Chain::new(7, 2), MemoryFileSystem::default());
    let store = chain.open_with_headers(&file_system);
    chain.write_bodies(&store, 4..7);
    (0..3).for_each(|epoch| store.write_slice(epoch, &chain.encode_slice(epoch)).unwrap());
    drop(store);
    file_system.set_faults(create_read_faults());
    let store = chain.open_store(&file_system);
    assert!(store.get_lost_raw_heights().into_iter().flatten().eq(0..4));
    chain.write_bodies(&store, 2..4);
    drop(store);
    file_system.set_faults(Faults::default());
    for name in ["1.log", "1.complete", "2.log", "2.complete"] {
        file_system.delete_file(&format!("raw/000000000{name}"));
    }
    let store = chain.open_store(&file_system);
    assert!(store.get_lost_raw_heights().into_iter().flatten().eq(2..6));
    assert!(store.get_unknown_raw_heights().is_empty());
}

/// The failed writes of the first process can leave copies that look valid, and are not durable.
#[test]
fn one_copy_survives_failed_updates_of_two_processes_and_a_power_loss() {
    let (chain, original, expected) = populate_directory();
    let run_process = |previous: &MemoryFileSystem, write_count| {
        let file_system = previous.copy_after_kill();
        file_system.set_faults(Faults { failing_writes: write_count..u64::MAX, ..Default::default() });
        if let Ok(store) = Store::open_with(ROOT, &chain.genesis, build_options(&file_system)) {
            _ = store.update_superblock(|_| {});
            _ = store.update_superblock(|superblock| superblock.is_leaving ^= true);
        }
        file_system
    };
    for (first_count, second_count) in (0..40).flat_map(|first| (0..40).map(move |second| (first, second))) {
        let file_system = run_process(&run_process(&original, first_count), second_count);
        for seed in 0..4 {
            let store = chain.open_store(&file_system.copy_after_destructive_power_loss(0.3, seed));
            assert_eq!(get_superblock(&store).pin, expected.pin, "{first_count}, {second_count}, {seed}");
        }
    }
}

#[test]
fn blob_is_overwritten_durably_on_a_full_disk() {
    let (chain, file_system, _) = populate_directory();
    let store = chain.open_store(&file_system);
    store.write_blob("counts", &[1; 20]).unwrap();
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    store.write_blob("counts", &[2; 10]).unwrap_err();
    store.overwrite_blob("counts", &[2; 10]).unwrap();
    let store = chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
    assert_eq!(store.read_blob("counts").unwrap(), Some(vec![2; 10]));
}

#[test]
fn lost_superblock_does_not_rule_out_an_import_of_the_slices() {
    let (chain, file_system, _) = populate_directory();
    assert!(!chain.open_store(&file_system).may_have_imported());
    SUPERBLOCK_NAMES.iter().for_each(|name| file_system.delete_file(name));
    for _ in 0..2 {
        assert!(chain.open_store(&file_system).may_have_imported());
    }
    assert!(!chain.open_store(&MemoryFileSystem::default()).may_have_imported());
}
