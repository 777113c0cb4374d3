//! Calls from several threads.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::Duration;

use cistern_code::{BufferPool, DropletId};
use cistern_store::StoreError;

use crate::chain::{Chain, SLICE_ID, assert_droplets_match, build_parameters};
use crate::memory_file_system::{Faults, MemoryFileSystem};

/// A read that waits for the blocked `fsync` deadlocks this test.
#[test]
fn reads_proceed_during_a_sync() {
    let chain = Chain::new(300, 2);
    let droplets = chain.encode_slice(0);
    for call_index in 0..4 {
        let file_system = MemoryFileSystem::default();
        let store = chain.open_store(&file_system);
        store.append_headers(&chain.verify_headers(0..4)).unwrap();
        store.write_slice(0, &droplets).unwrap();
        chain.write_bodies(&store, 0..4);
        let calls: [&(dyn Fn() -> Result<(), StoreError> + Sync); 4] = [
            &|| store.sync(),
            &|| store.append_headers(&chain.verify_headers(4..300)).and_then(|_| store.sync()),
            &|| store.write_slice_with_attachment(0, &chain.encode_slice(0), b"proof"),
            &|| store.mark_epochs_saved(0..1),
        ];
        let sync_count = file_system.get_sync_count();
        thread::scope(|scope| {
            let _gate = file_system.sync_gate.write();
            scope.spawn(|| calls[call_index]().unwrap());
            while file_system.get_sync_count() == sync_count {
                thread::yield_now();
            }
            chain.assert_headers_match(&store);
            chain.assert_bodies_match(&store);
            assert_droplets_match(&store, 0, &droplets);
            assert!(store.get_saved_epochs().is_empty() && store.get_stored_bytes() > 0);
        });
    }
}

#[test]
fn concurrent_writes_and_prunes_never_look_like_damage() {
    const EPOCH_COUNT: u64 = 300;
    let chain = Chain::new(2 * EPOCH_COUNT, 2);
    let file_system = MemoryFileSystem::default();
    let (store, is_finished) = (chain.open_with_headers(&file_system), AtomicBool::new(false));
    let read_until_finished = || {
        let pool = BufferPool::new();
        while !is_finished.load(Ordering::SeqCst) {
            for height in store.get_raw_heights().into_iter().flatten() {
                let body = store.read_body(height, &pool).unwrap();
                assert!(body.is_none_or(|body| body[..] == chain.records[height as usize].body));
                store.read_droplet(height / 2, DropletId { slice: SLICE_ID, slot: 3 }, &pool).unwrap();
                store.scrub_epoch(height / 2).unwrap();
            }
            store.sync().unwrap();
        }
    };
    let write_epoch = |epoch: u64| {
        chain.write_bodies(&store, [2 * epoch + 1, 2 * epoch]);
        store.write_slice(epoch, &chain.encode_slice(epoch)).unwrap();
        store.write_slice_with_attachment(epoch, &chain.encode_slice(epoch), b"proof").unwrap();
        if !epoch.is_multiple_of(10) {
            store.prune_epoch(epoch).unwrap();
        }
    };
    thread::scope(|scope| {
        scope.spawn(read_until_finished);
        scope.spawn(read_until_finished);
        let writers =
            [0, 1, 2].map(|first| scope.spawn(move || (first..EPOCH_COUNT).step_by(3).for_each(write_epoch)));
        let results = writers.map(|writer| writer.join());
        is_finished.store(true, Ordering::SeqCst);
        assert!(results.iter().all(Result::is_ok));
    });
    store.sync().unwrap();
    let report = store.check_integrity().unwrap();
    assert_eq!(
        (report.slice_count, report.body_count, report.damage),
        (EPOCH_COUNT, EPOCH_COUNT / 5, vec![])
    );
    let file_bytes: usize = file_system.list_files().values().map(Vec::len).sum();
    assert_eq!(store.get_stored_bytes(), file_bytes as u64);
}

#[test]
fn certificates_that_wait_for_a_sync_share_one_write_and_each_is_durable() {
    const THREAD_COUNT: u64 = 16;
    let chain = Chain::with_parameters(&build_parameters(5000, 4), 20, 100, 19);
    let certified_chain = Chain::with_parameters(&build_parameters(5000, 4), 20, 100, 1);
    // Each offset fails another operation of the first two writes, and the last fails none.
    for failing_offset in (0..10).chain([1000]) {
        let file_system = MemoryFileSystem::default();
        let store = chain.open_with_headers(&file_system);
        store.sync().unwrap();
        let (sync_count, index) =
            (file_system.get_sync_count(), file_system.get_write_count() + failing_offset);
        file_system.set_faults(Faults { failing_writes: index..index + 1, ..Faults::default() });
        let barrier = Barrier::new(THREAD_COUNT as usize + 1);
        let write_certificate = |height: u64| {
            let certificates =
                [(height, certified_chain.records[height as usize].certificate.clone().unwrap())];
            let verified = store.verify_certificates(&certificates).unwrap();
            barrier.wait();
            let has_changed = store.write_certificates(&verified).ok()?;
            Some((has_changed, certificates, file_system.copy_after_power_loss(0.0, 0)))
        };
        let results: Vec<_> = thread::scope(|scope| {
            let gate = file_system.sync_gate.write();
            let threads = Vec::from_iter(
                (1..=THREAD_COUNT).map(|height| scope.spawn(move || write_certificate(height))),
            );
            barrier.wait();
            thread::sleep(Duration::from_millis(100));
            drop(gate);
            threads.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
        });
        // Separate writes would take two syncs each.
        assert!(failing_offset < 1000 || file_system.get_sync_count() - sync_count < 2 * THREAD_COUNT);
        assert!(results.len() as u64 >= THREAD_COUNT - 1, "operation {failing_offset}");
        for (has_changed, certificates, copy) in results {
            let height = certificates[0].0;
            assert!(has_changed, "height {height}, operation {failing_offset}");
            assert_eq!(chain.open_store(&copy).read_certificates(height..height + 1).unwrap(), certificates);
        }
    }
}

#[test]
fn epoch_that_is_removed_during_a_sync_is_not_required_after_a_kill() {
    let chain = Chain::new(6, 2);
    for is_pruned in [false, true] {
        let file_system = MemoryFileSystem::default();
        let store = chain.open_with_headers(&file_system);
        store.write_slice(0, &chain.encode_slice(0)).unwrap();
        store.mark_epochs_saved(0..u64::from(is_pruned)).unwrap();
        chain.write_bodies(&store, 0..4);
        // The first open of the sync follows its collection of the required heights.
        let (barrier, is_first_open) = (Arc::new(Barrier::new(2)), AtomicBool::new(true));
        let hook_barrier = barrier.clone();
        let pause_sync = move |_| {
            if is_first_open.swap(false, Ordering::SeqCst) {
                hook_barrier.wait();
                thread::sleep(Duration::from_millis(200));
            }
        };
        assert!(file_system.on_operation.set(Box::new(pause_sync)).is_ok());
        thread::scope(|scope| {
            scope.spawn(|| store.sync().unwrap());
            barrier.wait();
            if is_pruned { store.prune_epoch(0) } else { store.discard_epoch(0) }.unwrap();
        });
        store.unmark_epochs_saved(0..1).unwrap();
        let reopened = chain.open_store(&file_system.copy_after_kill());
        assert_eq!(Vec::from_iter(reopened.get_required_raw_heights().into_iter().flatten()), [2, 3]);
    }
}
