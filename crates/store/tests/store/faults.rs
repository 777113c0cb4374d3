//! Crashes and I/O errors at every mutating file operation of the workload.

use std::ops::Range;

use cistern_store::{Store, StoreError};

use crate::chain::{Chain, ROOT, build_options};
use crate::memory_file_system::{Faults, MemoryFileSystem};
use crate::workload::{Promises, Workload};

/// Returns the index of each mutating operation of a run without faults.
fn list_write_indices(workload: &Workload) -> Range<u64> {
    let file_system = MemoryFileSystem::default();
    workload.run_steps(&workload.chain.open_store(&file_system), &mut Promises::default()).unwrap();
    assert!(file_system.get_write_count() > 250);
    0..file_system.get_write_count()
}

/// Opens the store and runs the workload until the process dies at operation `write_index`.
fn run_until_crash(
    workload: &Workload,
    file_system: &MemoryFileSystem,
    write_index: u64,
    promises: &mut Promises,
) {
    file_system.set_faults(Faults {
        failing_writes: write_index..u64::MAX,
        keeps_disk_before_failure: true,
        ..Default::default()
    });
    let store = Store::open_with(ROOT, &workload.chain.genesis, build_options(file_system));
    let result = store.and_then(|store| workload.run_steps(&store, promises));
    assert!(matches!(result, Ok(()) | Err(StoreError::Io { .. })), "{result:?}");
}

fn assert_recovery(workload: &Workload, file_system: &MemoryFileSystem, promises: &Promises) {
    let store = workload.chain.open_store(file_system);
    workload.assert_promises_kept(&store, promises);
    workload.assert_completion(&store, file_system, promises);
}

#[test]
fn power_loss_at_any_write_loses_nothing_confirmed() {
    let workload = Workload::new();
    for write_index in list_write_indices(&workload) {
        let (file_system, mut promises) = (MemoryFileSystem::default(), Promises::default());
        run_until_crash(&workload, &file_system, write_index, &mut promises);
        for probability in [0.0, 0.3, 0.6, 0.9] {
            println!("write_index {write_index}, probability {probability}");
            assert_recovery(
                &workload,
                &file_system.copy_after_power_loss(probability, write_index),
                &promises,
            );
        }
    }
}

#[test]
fn destroyed_sectors_at_any_write_lose_nothing_confirmed() {
    let workload = Workload::new();
    for write_index in list_write_indices(&workload) {
        let (file_system, mut promises) = (MemoryFileSystem::default(), Promises::default());
        run_until_crash(&workload, &file_system, write_index, &mut promises);
        for probability in [0.0, 0.6] {
            println!("write_index {write_index}, probability {probability}");
            let file_system =
                file_system.copy_before_failure().copy_after_destructive_power_loss(probability, write_index);
            assert_recovery(&workload, &file_system, &promises);
        }
    }
}

#[test]
fn kill_at_any_write_loses_nothing_confirmed() {
    let workload = Workload::new();
    for write_index in list_write_indices(&workload) {
        println!("write_index {write_index}");
        let (file_system, mut promises) = (MemoryFileSystem::default(), Promises::default());
        run_until_crash(&workload, &file_system, write_index, &mut promises);
        assert_recovery(&workload, &file_system.copy_after_kill(), &promises);
    }
}

/// The restarted process sees data that is not durable, and must not confirm it without syncing it.
#[test]
fn power_loss_after_a_restart_loses_nothing_confirmed() {
    let workload = Workload::new();
    let write_indices = list_write_indices(&workload);
    for write_index in write_indices.clone() {
        let (file_system, mut first_promises) = (MemoryFileSystem::default(), Promises::default());
        run_until_crash(&workload, &file_system, write_index, &mut first_promises);
        for stride in [7, 101] {
            let second_index = write_index * stride % write_indices.end;
            println!("write_index {write_index}, second_index {second_index}");
            let (file_system, mut promises) = (file_system.copy_after_kill(), first_promises.clone());
            run_until_crash(&workload, &file_system, second_index, &mut promises);
            let store = workload.chain.open_store(&file_system.copy_after_power_loss(0.3, second_index));
            workload.assert_promises_kept(&store, &promises);
        }
    }
}

#[test]
fn failed_call_succeeds_when_retried() {
    let workload = Workload::new();
    for (write_index, failure_count) in
        list_write_indices(&workload).flat_map(|index| [(index, 1), (index, 4)])
    {
        println!("write_index {write_index}, failure_count {failure_count}");
        let (file_system, mut promises) = (MemoryFileSystem::default(), Promises::default());
        let failing_writes = write_index..write_index + failure_count;
        file_system.set_faults(Faults { failing_writes, ..Default::default() });
        let open_store = || Store::open_with(ROOT, &workload.chain.genesis, build_options(&file_system));
        let store = (0..=failure_count).find_map(|_| open_store().ok()).unwrap();
        for step in &workload.steps {
            let mut error_count = 0;
            while let Err(error) = workload.run_step(&store, step, &mut promises) {
                error_count += 1;
                assert!(matches!(error, StoreError::Io { .. }) && error_count <= failure_count, "{error}");
                workload.assert_promises_kept(&store, &promises);
            }
        }
        let reopened = workload.chain.open_store(&file_system.copy_after_power_loss(0.0, 0));
        workload.assert_promises_kept(&reopened, &promises);
    }
}

/// A failed `fsync` whose pages are evicted loses unsynced data. No later sync may confirm that data.
#[test]
fn data_lost_by_a_failed_sync_is_reported_and_can_be_written_again() {
    let workload = Workload::new();
    let mut damage_count = 0;
    for write_index in list_write_indices(&workload) {
        println!("write_index {write_index}");
        let (file_system, mut promises) = (MemoryFileSystem::default(), Promises::default());
        let store = workload.chain.open_store(&file_system);
        let failing_writes = write_index..write_index + 1;
        file_system.set_faults(Faults { failing_writes, evicts_failed_pages: true, ..Default::default() });
        if workload.run_steps(&store, &mut promises).is_err()
            && let Err(error) = store.sync()
        {
            assert!(matches!(error, StoreError::Damaged(_)), "{error}");
            damage_count += 1;
        }
        file_system.set_faults(Faults::default());
        for heights in store.get_damaged_header_heights() {
            store.append_headers(&workload.chain.verify_headers(heights)).unwrap();
        }
        workload.assert_promises_kept(&store, &promises);
        workload.assert_completion(&store, &file_system, &promises);
    }
    assert!(damage_count > 0);
}

/// A repeated submission removes the saved mark of a pruned epoch.
#[test]
fn removed_epoch_is_not_lost_after_a_power_loss() {
    let chain = Chain::new(6, 2);
    for is_pruned in [false, true] {
        let file_system = MemoryFileSystem::default();
        let store = chain.open_with_headers(&file_system);
        chain.write_bodies(&store, 0..2);
        store.sync().unwrap();
        // The first sync of this log makes the marker of epoch 0 durable.
        chain.write_bodies(&store, 2..4);
        store.sync().unwrap();
        if is_pruned {
            store.write_slice(0, &chain.encode_slice(0)).unwrap();
            store.mark_epoch_for_pruning(0).and_then(|()| store.prune_epoch(0)).unwrap();
            store.unmark_epochs_saved(0..1).unwrap();
        } else {
            store.discard_epoch(0).unwrap();
        }
        for seed in 0..32 {
            let reopened = chain.open_store(&file_system.copy_after_power_loss(0.5, seed));
            assert!(reopened.get_lost_raw_heights().is_empty(), "is_pruned {is_pruned}, seed {seed}");
        }
    }
}
