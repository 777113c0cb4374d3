//! The header chain.

use cistern_ledger::verify_batch;
use cistern_store::{LostData, Store, StoreError};

use crate::chain::{Chain, build_parameters};
use crate::memory_file_system::{Faults, MemoryFileSystem};

const PACK_NAME: &str = "headers/0000000000.pack";

fn list_certified_heights(store: &cistern_store::Store) -> Vec<u64> {
    store.read_certificates(0..store.get_next_height()).unwrap().into_iter().map(|entry| entry.0).collect()
}

#[test]
fn any_append_size_gives_the_same_files_and_epochs() {
    let chain = Chain::new(800, 3);
    let mut packs = Vec::new();
    for append_size in [1, 7, 256, 800] {
        let file_system = MemoryFileSystem::default();
        let store = chain.open_store(&file_system);
        let appends = (0..800).step_by(append_size).map(|start| start..(start + append_size as u64).min(800));
        let sealed =
            appends.flat_map(|heights| store.append_headers(&chain.verify_headers(heights)).unwrap());
        assert_eq!(sealed.collect::<Vec<_>>(), chain.epochs);
        drop(store);
        let store = chain.open_store(&file_system);
        assert_eq!(store.get_next_height(), 800);
        chain.assert_headers_match(&store);
        packs.push(file_system.list_files().remove(PACK_NAME));
    }
    assert!(packs.iter().all(|pack| *pack == packs[0]));
}

#[test]
fn every_appended_certificate_is_kept() {
    let chain = Chain::with_handovers(520);
    let store = chain.open_with_headers(&MemoryFileSystem::default());
    assert_eq!(list_certified_heights(&store), Vec::from_iter(0..520));
    for next_height in 0..=520 {
        assert_eq!(store.read_cursor(next_height).unwrap(), chain.compute_cursor(next_height));
    }
    assert_eq!(store.check_integrity().unwrap().header_count, 520);
}

#[test]
fn batches_end_in_a_certificate_and_verify() {
    let chain = Chain::with_handovers(520);
    let store = chain.open_with_headers(&MemoryFileSystem::default());
    let cases = [
        (0..u64::MAX, 0..520),
        (1..257, 1..257),
        (0..300, 0..300),
        (0..290, 0..257),
        (5..6, 5..100),
        (250..260, 250..257),
        (515..517, 515..517),
    ];
    for (requested, expected) in cases {
        let batch = store.read_header_batch(requested).unwrap().unwrap();
        let cursor = chain.compute_cursor(expected.start);
        let verified = verify_batch(&*chain.genesis.ledger, &cursor, &batch, |_| None).unwrap();
        assert_eq!(verified.into_headers(), chain.get_headers(expected));
    }
    for requested in [520..600, 9..9, u64::MAX - 1..u64::MAX] {
        assert_eq!(store.read_header_batch(requested).unwrap(), None);
    }
}

#[test]
fn gaps_and_forks_are_refused_and_repeats_are_skipped() {
    let chain = Chain::new(400, 3);
    let fork = Chain::with_parameters(&build_parameters(300, 4), 400, 101, 1);
    let store = chain.open_store(&MemoryFileSystem::default());
    store.append_headers(&chain.verify_headers(0..300)).unwrap();
    let error = store.append_headers(&chain.verify_headers(301..310)).unwrap_err();
    assert!(matches!(error, StoreError::HeaderGap { first_height: 301, next_height: 300 }));
    for heights in [0..10, 290..310, 300..310] {
        let error = store.append_headers(&fork.verify_headers(heights)).unwrap_err();
        assert!(matches!(error, StoreError::HeaderConflict { .. }), "{error}");
    }
    assert_eq!(store.append_headers(&chain.verify_headers(5..20)).unwrap(), []);
    assert_eq!(store.append_headers(&chain.verify_headers(200..400)).unwrap(), chain.epochs[100..]);
    chain.assert_headers_match(&store);
    assert!(matches!(store.read_headers(399..u64::MAX), Err(StoreError::UnknownHeight { .. })));
    assert_eq!(store.read_block_id(399).unwrap(), Some(chain.records[399].header.id));
    assert_eq!(store.read_block_id(400).unwrap(), None);
    assert_eq!((store.find_epoch(398), store.find_epoch(399)), (Some(chain.epochs[132]), None));
}

#[test]
fn damaged_segment_is_a_hole_that_only_the_true_chain_fills() {
    let chain = Chain::new(800, 3);
    let fork = Chain::with_parameters(&build_parameters(300, 4), 600, 101, 1);
    let file_system = MemoryFileSystem::default();
    let store = chain.open_with_headers(&file_system);
    file_system.edit_file(PACK_NAME, |data| data[15_000] ^= 1);
    let Err(StoreError::Damaged(damage)) = store.read_headers(0..800) else { panic!("damage is undetected") };
    assert_eq!(damage.lost, LostData::Headers(257..513));
    assert_eq!(store.read_headers(513..800).unwrap(), chain.get_headers(513..800));
    assert_eq!(store.read_cursor(257).unwrap(), chain.compute_cursor(257));

    let error = store.append_headers(&fork.verify_headers(257..513)).unwrap_err();
    assert!(matches!(error, StoreError::HeaderConflict { height: 512, .. }), "{error}");
    store.append_headers(&chain.verify_headers(257..513)).unwrap();
    assert!(store.get_damaged_header_heights().is_empty());
    drop(store);
    chain.assert_headers_match(&chain.open_store(&file_system));
}

#[test]
fn deleted_middle_pack_is_reported_at_open_and_restored() {
    const BLOCK_COUNT: u64 = 270_000;
    let chain = Chain::with_parameters(&build_parameters(1000, 4), BLOCK_COUNT, 1, 256);
    let file_system = MemoryFileSystem::default();
    drop(chain.open_with_headers(&file_system));
    let read_count = file_system.get_read_count();
    drop(chain.open_store(&file_system));
    assert!(file_system.get_read_count() - read_count < 100, "opening must not scan complete packs");

    file_system.delete_file(PACK_NAME);
    let store = chain.open_store(&file_system);
    assert_eq!(store.get_startup_damage()[0].lost, LostData::Headers(0..261_889));
    assert_eq!(store.get_epochs(), chain.epochs);
    store.append_headers(&chain.verify_headers(0..261_889)).unwrap();
    assert_eq!(store.get_next_height(), BLOCK_COUNT);
    chain.assert_headers_match(&store);
    assert!(store.get_usage().header_bytes < 46 * BLOCK_COUNT);
}

#[test]
fn each_restored_part_of_a_segment_is_durable() {
    let chain = Chain::new(800, 3);
    let fork = Chain::with_parameters(&build_parameters(300, 4), 600, 101, 1);
    let mut file_system = MemoryFileSystem::default();
    drop(chain.open_with_headers(&file_system));
    file_system.edit_file(PACK_NAME, |data| data[15_000] ^= 1);
    let mut store = chain.open_store(&file_system);
    store.scrub_headers(0..800).unwrap_err();
    for heights in [250..258, 258..300, 290..400] {
        store.append_headers(&chain.verify_headers(heights.clone())).unwrap();
        chain.write_bodies(&store, heights.clone());
        store.sync().unwrap();
        file_system = file_system.copy_after_power_loss(0.0, 0);
        store = chain.open_store(&file_system);
        assert_eq!(store.find_fault().unwrap().unreadable_heights, heights.end..800);
        assert_eq!(store.read_headers(0..heights.end).unwrap(), chain.get_headers(0..heights.end));
    }
    let error = store.append_headers(&fork.verify_headers(400..410)).unwrap_err();
    assert!(matches!(error, StoreError::HeaderConflict { height: 399, .. }), "{error}");
    store.append_headers(&chain.verify_headers(400..520)).unwrap();
    assert_eq!(store.find_fault(), None);
    assert!(file_system.list_files().keys().all(|name| !name.ends_with(".partial")));
    chain.assert_headers_match(&chain.open_store(&file_system.copy_after_power_loss(0.0, 0)));
}

#[test]
fn proof_ends_at_the_checkpoint_if_the_certificate_of_the_former_tip_is_lost_meanwhile() {
    let (chain, file_system) = (Chain::with_handovers(300), MemoryFileSystem::default());
    let store = chain.open_store(&file_system);
    store.append_headers(&chain.verify_headers(0..250)).unwrap();
    let mut last_entry = None;
    let result = store.visit_proof_headers(249, &mut |header, certificate| {
        if last_entry.replace((header.height, certificate.is_some())).is_none() {
            store.append_headers(&chain.verify_headers(250..300)).unwrap();
            file_system.delete_file("headers/0000000000.certificates");
            _ = store.read_interval(0);
        }
    });
    result.unwrap();
    assert_eq!(last_entry, Some((256, true)));
}

/// Returns a store whose tip has the heights below 10 in its record, and a frame for each further one below `end_height`.
fn open_with_tip_frames(chain: &Chain, file_system: &MemoryFileSystem, end_height: u64) -> Store {
    let store = chain.open_store(file_system);
    for heights in std::iter::once(0..10).chain((10..end_height).map(|height| height..height + 1)) {
        store.append_headers(&chain.verify_headers(heights)).and_then(|_| store.sync()).unwrap();
    }
    store
}

#[test]
fn synced_header_is_appended_to_the_tip_and_survives_a_power_loss_at_any_write() {
    let chain = Chain::with_handovers(60);
    for write_count in 0..24 {
        let file_system = MemoryFileSystem::default();
        let store = open_with_tip_frames(&chain, &file_system, 20);
        let inode = file_system.find_inode("headers/tip");
        let failing_writes = file_system.get_write_count() + write_count..u64::MAX;
        file_system.set_faults(Faults { failing_writes, ..Default::default() });
        let synced_count = (20..60)
            .find(|&height| {
                store.append_headers(&chain.verify_headers(height..height + 1)).unwrap();
                store.sync_header(height).is_err()
            })
            .unwrap();
        // A frame takes two operations, and its sector backup two more, which may fail.
        assert_eq!(
            (file_system.find_inode("headers/tip"), synced_count),
            (inode, 20 + (write_count + 2) / 4)
        );
        for seed in 0..10 {
            assert!(
                chain.open_store(&file_system.copy_after_kill()).get_durable_header_count() >= synced_count
            );
            let store = chain.open_store(&file_system.copy_after_power_loss(0.5, seed));
            assert!((synced_count..=synced_count + 1).contains(&store.get_durable_header_count()));
            assert_eq!(list_certified_heights(&store), Vec::from_iter(0..store.get_next_height()));
            assert_eq!(store.check_integrity().unwrap().damage, []);
        }
    }
}

#[test]
fn damaged_frame_of_the_tip_is_reported_or_repaired_by_the_next_sync() {
    let chain = Chain::new(21, 3);
    let damage_frame = |file_system: &MemoryFileSystem| {
        let certificate = &chain.records[15].certificate.as_ref().unwrap().0;
        file_system.edit_file("headers/tip", |data| {
            let offset = data.windows(certificate.len()).position(|window| window == certificate).unwrap();
            data[offset] ^= 1;
        })
    };
    for end_height in [20, 21] {
        let file_system = MemoryFileSystem::default();
        let store = open_with_tip_frames(&chain, &file_system, 20);
        damage_frame(&file_system);
        file_system.delete_sector_backups();
        let restarted = chain.open_store(&file_system.copy_after_kill());
        assert_eq!(restarted.find_fault().unwrap().unreadable_heights.start, 15);
        store.append_headers(&chain.verify_headers(0..end_height)).and_then(|_| store.sync()).unwrap();
        assert_eq!(
            chain.open_store(&file_system.copy_after_power_loss(0.0, 0)).get_next_height(),
            end_height
        );
    }
}
