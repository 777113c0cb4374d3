//! Power losses that destroy the sectors in flight, with logs and tips of several sectors.

use std::ops::Range;

use cistern_store::format::FRAME_HEADER_BYTES;
use cistern_store::{Store, StoreError};

use crate::chain::{Chain, ROOT, build_options, build_parameters};
use crate::memory_file_system::{Faults, MemoryFileSystem};

const SECTOR_BYTES: usize = 4096;
const FIRST_FRAME_OFFSET: usize = 40;
const RAW_LOG: &str = "raw/0000000000.log";
const RAW_BACKUP: &str = "0000000007.sectors";

fn create_chain(block_count: u64, body_bytes: usize) -> Chain {
    Chain::with_parameters(&build_parameters(1 << 20, 4), block_count, body_bytes, 1)
}

fn confirm_blocks(chain: &Chain, store: &Store, heights: Range<u64>) -> Result<(), StoreError> {
    store.append_headers(&chain.verify_headers(heights.clone()))?;
    heights.into_iter().try_for_each(|height| store.write_body(&chain.verify_body(height)))?;
    store.sync()
}

/// Confirms one block at a time until the process dies after `write_count` operations. Returns the confirmed count.
fn run_until_crash(
    chain: &Chain,
    file_system: &MemoryFileSystem,
    first_height: u64,
    write_count: u64,
) -> u64 {
    file_system.set_faults(Faults {
        failing_writes: write_count..u64::MAX,
        keeps_disk_before_failure: true,
        ..Default::default()
    });
    let Ok(store) = Store::open_with(ROOT, &chain.genesis, build_options(file_system)) else {
        return first_height;
    };
    let end_height = chain.records.len() as u64;
    let is_refused = |&height: &u64| confirm_blocks(chain, &store, height..height + 1).is_err();
    (first_height..end_height).find(is_refused).unwrap_or(end_height)
}

fn assert_blocks_survive(chain: &Chain, file_system: &MemoryFileSystem, block_count: u64) {
    let store = chain.open_store(file_system);
    assert_eq!(store.get_raw_heights().gaps(&(0..block_count)).next(), None);
    chain.assert_headers_match(&store);
    chain.assert_bodies_match(&store);
    assert_eq!((store.check_integrity().unwrap().damage, store.find_fault()), (vec![], None));
}

/// The first frame of 4,036 bytes ends with its sector, and one of 6,000 bytes has both sectors of the backup.
#[test]
fn blocks_survive_destroyed_sectors_also_after_a_kill_and_during_the_recovery() {
    for (body_bytes, initial_count) in [(1500, 0), (4036, 0), (6000, 0), (100, 253)] {
        let (chain, original) = (create_chain(initial_count + 6, body_bytes), MemoryFileSystem::default());
        let store = chain.open_store(&original);
        if initial_count > 0 {
            confirm_blocks(&chain, &store, 0..initial_count).unwrap();
        }
        drop(store);
        for write_count in 0.. {
            let file_system = original.copy_after_power_loss(0.0, 0);
            let block_count = run_until_crash(&chain, &file_system, initial_count, write_count);
            let file_system = file_system.copy_before_failure();
            println!("body_bytes {body_bytes}, write_count {write_count}");
            let destroyed = file_system.copy_after_destructive_power_loss(0.5, write_count);
            assert_blocks_survive(&chain, &destroyed.copy_after_kill(), block_count);
            for second_count in (write_count % 7..70).step_by(7) {
                for (name, first) in [("kill", &file_system), ("power loss", &destroyed)] {
                    println!("{name}, second_count {second_count}");
                    let second = first.copy_after_kill();
                    let block_count = run_until_crash(&chain, &second, block_count, second_count);
                    let second =
                        second.copy_before_failure().copy_after_destructive_power_loss(0.5, second_count);
                    assert_blocks_survive(&chain, &second, block_count);
                }
            }
            if block_count == chain.records.len() as u64 {
                break;
            }
        }
    }
}

#[test]
fn confirmed_bodies_survive_a_destroyed_sector_on_a_full_disk() {
    let (chain, file_system) = (create_chain(6, 1500), MemoryFileSystem::default());
    confirm_blocks(&chain, &chain.open_store(&file_system), 0..5).unwrap();
    file_system.delete_sector_backups();
    let store = chain.open_store(&file_system);
    store.append_headers(&chain.verify_headers(5..6)).and_then(|_| store.sync()).unwrap();
    file_system.set_faults(Faults { is_full: true, ..Default::default() });
    // The body needs no new file, but the backup of its sector does.
    let result = store.write_body(&chain.verify_body(5));
    assert_blocks_survive(&chain, &file_system.copy_after_destructive_power_loss(0.5, 0), 5);
    assert!(result.unwrap_err().to_string().contains(RAW_BACKUP));
    file_system.set_faults(Faults::default());
    store.write_body(&chain.verify_body(5)).and_then(|()| store.sync()).unwrap();
    assert_blocks_survive(&chain, &file_system.copy_after_power_loss(0.0, 0), 6);
}

#[test]
fn confirmed_headers_survive_a_destroyed_sector_on_a_full_disk() {
    let (chain, original) = (create_chain(6, 1500), MemoryFileSystem::default());
    let store = chain.open_store(&original);
    (0..5).for_each(|height| confirm_blocks(&chain, &store, height..height + 1).unwrap());
    for write_count in 0..40 {
        let file_system = original.copy_after_kill();
        file_system.set_faults(Faults {
            is_full: true,
            failing_writes: write_count..u64::MAX,
            keeps_disk_before_failure: true,
            ..Default::default()
        });
        if let Ok(store) = Store::open_with(ROOT, &chain.genesis, build_options(&file_system)) {
            _ = confirm_blocks(&chain, &store, 5..6);
        }
        let destroyed = file_system.copy_before_failure().copy_after_destructive_power_loss(0.5, write_count);
        assert_blocks_survive(&chain, &destroyed, 5);
    }
}

/// One bit of the frame header of `height` flips, in the page cache or only on the device.
#[test]
fn neighbors_survive_a_destroyed_sector_during_a_repair() {
    let chain = create_chain(12, 1500);
    for (height, is_cached) in [0, 4, 11].into_iter().flat_map(|height| [(height, false), (height, true)]) {
        let mut survivor_counts = Vec::new();
        for write_count in 0..40 {
            let file_system = MemoryFileSystem::default();
            let store = chain.open_store(&file_system);
            confirm_blocks(&chain, &store, 0..12).unwrap();
            let first_write = file_system.get_write_count() + write_count;
            let flip_bit = |data: &mut Vec<u8>| {
                data[FIRST_FRAME_OFFSET + height * (FRAME_HEADER_BYTES + 1500)] ^= 1;
            };
            match is_cached {
                true => file_system.edit_file(RAW_LOG, flip_bit),
                false => file_system.edit_device_copy(RAW_LOG, flip_bit),
            }
            file_system.set_faults(Faults {
                failing_writes: first_write..u64::MAX,
                keeps_disk_before_failure: true,
                ..Default::default()
            });
            _ = store.repair_device_copies(0..12).and_then(|()| store.scrub_epoch(0));
            let file_system = file_system.copy_before_failure();
            let store = chain.open_store(&file_system.copy_after_destructive_power_loss(0.5, write_count));
            _ = store.scrub_epoch(0);
            chain.assert_bodies_match(&store);
            survivor_counts.push(store.get_raw_heights().into_iter().flatten().count());
        }
        // The first count is that of the damage alone.
        assert!(survivor_counts.is_sorted(), "{height}, {is_cached}: {survivor_counts:?}");
        assert_eq!(survivor_counts.last(), Some(&12));
    }
}

/// The sync of height 5 copies the first sector while its frame header is damaged.
#[test]
fn repaired_sector_survives_its_destruction_by_a_later_append() {
    let chain = create_chain(7, 1500);
    for write_count in 0.. {
        let file_system = MemoryFileSystem::default();
        let store = chain.open_store(&file_system);
        confirm_blocks(&chain, &store, 0..5).unwrap();
        file_system.edit_file(RAW_LOG, |data| data[FIRST_FRAME_OFFSET] ^= 1);
        confirm_blocks(&chain, &store, 5..6).unwrap();
        store.scrub_epoch(0).unwrap();
        file_system.set_faults(Faults {
            failing_writes: file_system.get_write_count() + write_count..u64::MAX,
            keeps_disk_before_failure: true,
            ..Default::default()
        });
        if confirm_blocks(&chain, &store, 6..7).is_ok() {
            break;
        }
        let file_system =
            file_system.copy_before_failure().copy_after_destructive_power_loss(0.5, write_count);
        assert_blocks_survive(&chain, &file_system, 6);
    }
}

#[test]
fn destroyed_sector_that_is_unreadable_is_written_whole() {
    let (chain, original) = (create_chain(6, 1500), MemoryFileSystem::default());
    let store = chain.open_store(&original);
    confirm_blocks(&chain, &store, 0..6).unwrap();
    let expected = original.list_files().remove(RAW_LOG).unwrap();
    for offset in [0, 2 * SECTOR_BYTES] {
        let file_system = original.copy_after_kill();
        let offsets = offset..expected.len().min(offset + SECTOR_BYTES);
        file_system.edit_file(RAW_LOG, |data| data[offsets.clone()].fill(0xff));
        let unreadable_range =
            Some((file_system.find_inode(RAW_LOG), offsets.start as u64..offsets.end as u64));
        file_system.set_faults(Faults { unreadable_range, ..Default::default() });
        let _store = chain.open_store(&file_system);
        assert_blocks_survive(&chain, &file_system.copy_after_power_loss(0.0, 0), 6);
    }
}

/// An earlier release leaves the backup in place when it removes or extends the log.
#[test]
fn stale_backup_replaces_no_valid_frame() {
    let chain = create_chain(6, 100);
    let write_log = |heights: [u64; 4]| {
        let file_system = MemoryFileSystem::default();
        let store = chain.open_with_headers(&file_system);
        chain.write_bodies(&store, heights);
        store.sync().unwrap();
        file_system.copy_after_kill()
    };
    let stale_backup = write_log([0, 1, 2, 3]).list_files().remove(RAW_BACKUP).unwrap();
    for is_last_frame_damaged in [false, true] {
        let file_system = write_log([5, 4, 3, 2]);
        file_system.edit_file(RAW_BACKUP, |data| data.clone_from(&stale_backup));
        file_system.edit_file(RAW_LOG, |data| *data.last_mut().unwrap() ^= u8::from(is_last_frame_damaged));
        let store = chain.open_store(&file_system);
        store.check_integrity().unwrap();
        assert!(store.get_raw_heights().into_iter().flatten().eq(2 + u64::from(is_last_frame_damaged)..6));
        chain.assert_bodies_match(&store);
    }
}

#[test]
fn complete_logs_and_closed_stores_have_no_backup() {
    let (chain, file_system) = (Chain::new(41, 2), MemoryFileSystem::default());
    let count_backups = || file_system.list_files().keys().filter(|name| name.ends_with(".sectors")).count();
    let store = chain.open_store(&file_system);
    (0..41).for_each(|height| confirm_blocks(&chain, &store, height..height + 1).unwrap());
    // Those of the tip, the pack and the last log.
    assert_eq!(count_backups(), 3);
    drop(store);
    assert_eq!(count_backups(), 0);
}

/// A backup of the directory is copied over that of a killed process.
#[test]
fn stale_backup_replaces_no_valid_tip() {
    let (chain, file_system) = (create_chain(260, 100), MemoryFileSystem::default());
    confirm_blocks(&chain, &chain.open_store(&file_system), 0..100).unwrap();
    let restored = file_system.copy_after_kill();
    let store = chain.open_store(&file_system);
    confirm_blocks(&chain, &store, 100..260).unwrap();
    let backups = file_system.list_files().into_iter().filter(|file| file.0.ends_with(".sectors"));
    backups.for_each(|(name, data)| restored.add_file(&name, data));
    assert_blocks_survive(&chain, &restored, 100);
}
