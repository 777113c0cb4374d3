//! Slices, repair droplets and the storage cap.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use cistern_code::{BufferPool, DropletId};
use cistern_store::format::Preamble;
use cistern_store::{LostData, Store, StoreError, StoreOptions};

use crate::chain::{Chain, SLICE_ID, assert_droplets_match, build_parameters};
use crate::memory_file_system::{Faults, MemoryFileSystem};

const FIRST_DROPLET: DropletId = DropletId { slice: SLICE_ID, slot: 0 };

#[test]
fn any_byte_range_takes_one_read() {
    let chain = Chain::with_parameters(&build_parameters(400_000, 4), 2, 200_000, 1);
    let file_system = MemoryFileSystem::default();
    let (store, droplets, pool) =
        (chain.open_with_headers(&file_system), chain.encode_slice(0), BufferPool::new());
    store.write_slice(0, &droplets).unwrap();
    assert_droplets_match(&store, 0, &droplets);
    let (id, expected) = (droplets[11].get_id(), &droplets[11][..]);
    let offsets = [0, 1, 32_767, 32_768, 32_769, 98_304, expected.len() - 1, expected.len()];
    for range in offsets.iter().flat_map(|&start| offsets.map(|end| start..end)) {
        let read_count = file_system.get_read_count();
        let result = store.read_droplet_range(0, id, range.clone(), &pool);
        match expected.get(range) {
            Some(expected) => assert!(result.unwrap().unwrap()[..] == *expected),
            None => assert!(matches!(result, Err(StoreError::InvalidByteRange { .. }))),
        }
        assert!(file_system.get_read_count() <= read_count + 1);
    }
    assert!(matches!(
        store.read_droplet_range(0, id, 0..usize::MAX, &pool),
        Err(StoreError::InvalidByteRange { .. })
    ));
    assert!(store.read_droplet(0, DropletId { slice: 8, slot: 0 }, &pool).unwrap().is_none());
    assert!(store.read_droplet(u64::MAX, id, &pool).unwrap().is_none());
}

#[test]
fn cached_read_opens_no_file_and_leaves_damage_to_an_ordinary_read() {
    let chain = Chain::new(9, 4);
    let file_system = MemoryFileSystem::default();
    let (store, droplets, pool) =
        (chain.open_with_headers(&file_system), chain.encode_slice(0), BufferPool::new());
    store.write_slice(0, &droplets).unwrap();
    let last_droplet = droplets[11].get_id();
    assert!(store.read_cached_droplet(0, last_droplet, &pool).is_none());
    assert_droplets_match(&store, 0, &droplets);
    assert!(store.read_cached_droplet(0, last_droplet, &pool).unwrap()[..] == droplets[11][..]);
    assert!(store.read_cached_droplet(0, DropletId { slice: 8, slot: 0 }, &pool).is_none());

    file_system.edit_file("slices/0000000000.slice", |data| *data.last_mut().unwrap() ^= 1);
    assert!(store.read_cached_droplet(0, last_droplet, &pool).is_none());
    assert!(matches!(store.read_droplet(0, last_droplet, &pool), Err(StoreError::Damaged(_))));
    assert!(store.read_cached_droplet(0, FIRST_DROPLET, &pool).is_none());
}

#[test]
fn invalid_slices_are_refused() {
    let chain = Chain::new(9, 4);
    let store = chain.open_with_headers(&MemoryFileSystem::default());
    let droplets = chain.encode_slice(0);
    assert!(matches!(
        store.write_slice(2, &droplets),
        Err(StoreError::UnsealedEpoch { epoch: 2, epoch_count: 2 })
    ));
    for incomplete in [&[], &droplets[1..], &chain.encode_droplets(0, DropletId::list_slice(8))] {
        assert!(matches!(store.write_slice(0, incomplete), Err(StoreError::IncompleteSlice { .. })));
    }
    let repeated = chain.encode_droplets(0, DropletId::list_slice(SLICE_ID).chain([FIRST_DROPLET]));
    assert!(matches!(store.write_slice(0, &repeated), Err(StoreError::MismatchedDroplet { .. })));
    let result = store.write_slice_with_attachment(0, &droplets, &[0; 65_537]);
    assert!(matches!(result, Err(StoreError::TooLarge { .. })));
    assert!(matches!(store.write_repair_droplets(0, &[]), Err(StoreError::MissingSlice { epoch: 0 })));
    assert!(store.get_slice_epochs().is_empty());
}

#[test]
fn missing_file_is_damage_and_a_failed_open_is_not() {
    let chain = Chain::new(200, 2);
    let file_system = MemoryFileSystem::default();
    let (store, pool) = (chain.open_with_headers(&file_system), BufferPool::new());
    (0..100).rev().for_each(|epoch| store.write_slice(epoch, &chain.encode_slice(epoch)).unwrap());
    file_system.set_faults(Faults { lacks_descriptors: true, ..Default::default() });
    assert!(matches!(store.read_droplet(50, FIRST_DROPLET, &pool), Err(StoreError::Io { .. })));
    file_system.set_faults(Faults::default());
    (0..100).for_each(|epoch| assert_droplets_match(&store, epoch, &chain.encode_slice(epoch)));
    assert!(file_system.get_descriptor_count() <= 36);

    file_system.delete_file("slices/0000000050.slice");
    let misplaced_file = file_system.list_files().remove("slices/0000000009.slice").unwrap();
    file_system.edit_file("slices/0000000010.slice", |data| *data = misplaced_file);
    for epoch in [10, 50] {
        let result = store.read_droplet(epoch, FIRST_DROPLET, &pool);
        assert!(matches!(result, Err(StoreError::Damaged(damage)) if damage.lost == LostData::Slice(epoch)));
        assert!(store.read_droplet(epoch, FIRST_DROPLET, &pool).unwrap().is_none());
    }
    assert_eq!(Vec::from_iter(store.get_slice_epochs()), [0..10, 11..50, 51..100]);
}

/// Returns the summed file lengths and the summed disk blocks, directories included, in bytes.
fn measure_directory(path: &Path) -> (u64, u64) {
    let metadata = fs::metadata(path).unwrap();
    let block_bytes = metadata.blocks() * 512;
    if metadata.is_file() {
        return (metadata.len(), block_bytes);
    }
    let entries = fs::read_dir(path).unwrap().map(|entry| measure_directory(&entry.unwrap().path()));
    entries.fold((0, block_bytes), |total, entry| (total.0 + entry.0, total.1 + entry.1))
}

fn assert_within_cap(chain: &Chain, store: &Store, directory: &Path, empty_block_bytes: u64) {
    let manifest_bytes = 3 * cistern_code::check_manifest_size(&chain.genesis).unwrap();
    let cap_bytes =
        chain.epochs.iter().map(|epoch| epoch.body_bytes).sum::<u64>() * 15 / 1000 - manifest_bytes;
    let (file_bytes, block_bytes) = measure_directory(directory);
    assert_eq!(file_bytes, store.get_stored_bytes());
    assert!(file_bytes <= cap_bytes && block_bytes - empty_block_bytes <= cap_bytes);
    assert!(empty_block_bytes <= 1 << 20);
}

#[test]
fn certificates_that_fit_take_precedence_over_repair_droplets() {
    let chain = Chain::with_parameters(&build_parameters(32 << 20, 1024), 3 * 336, 100_000, 1);
    let directory = tempfile::tempdir().unwrap();
    let options = StoreOptions { slice_id: Some(SLICE_ID), ..Default::default() };
    let store = Store::open_with(&directory, &chain.genesis, options).unwrap();
    let (_, empty_block_bytes) = measure_directory(directory.path());
    store.append_headers(&chain.verify_headers(0..3 * 336)).unwrap();
    for epoch in 0..3 {
        store.write_slice(epoch, &chain.encode_droplets(epoch, DropletId::list_slice(SLICE_ID))).unwrap();
        assert_eq!(store.read_repair_capacity(epoch).unwrap(), 0);
    }
    assert_eq!(store.read_certificates(0..3 * 336).unwrap().len(), 3 * 336);
    assert_within_cap(&chain, &store, directory.path(), empty_block_bytes);
}

#[test]
fn repair_droplets_leave_space_for_missing_scheduled_certificates() {
    let chain = Chain::with_parameters(&build_parameters(32 << 20, 1024), 337, 100_000, 256);
    let store = chain.open_with_headers(&MemoryFileSystem::default());
    store.write_slice(0, &chain.encode_droplets(0, DropletId::list_slice(SLICE_ID))).unwrap();
    assert_eq!(store.read_repair_capacity(0).unwrap(), 0);
}

#[test]
fn repair_droplets_fill_the_storage_cap_and_never_exceed_it() {
    let mut parameters = build_parameters(32 << 20, 1024);
    parameters.declarations.certificates =
        Some(cistern_ledger::CertificateSchedule::from_interval(256).unwrap());
    let chain = Chain::with_parameters(&parameters, 3 * 336, 100_000, 256);
    let directory = tempfile::tempdir().unwrap();
    let options = StoreOptions { slice_id: Some(SLICE_ID), ..Default::default() };
    let store = Store::open_with(&directory, &chain.genesis, options).unwrap();
    let (_, empty_block_bytes) = measure_directory(directory.path());
    store.append_headers(&chain.verify_headers(0..3 * 336)).unwrap();
    for epoch in 0..3 {
        let ids: Vec<_> = (0..16).map(|slot| DropletId { slice: SLICE_ID, slot }).collect();
        let droplets = chain.encode_droplets(epoch, ids.clone());
        store.write_slice_with_attachment(epoch, &droplets[..12], b"proof").unwrap();
        let count = 12 + store.read_repair_capacity(epoch).unwrap() as usize;
        assert_eq!(count, 13);
        assert!(matches!(
            store.write_repair_droplets(epoch, &droplets[12..=count]),
            Err(StoreError::TooLarge { .. })
        ));
        let slice_path = directory.path().join(format!("slices/{epoch:010}.slice"));
        let slice_inode = fs::metadata(&slice_path).unwrap().ino();
        store.write_repair_droplets(epoch, &droplets[12..count]).unwrap();
        assert_eq!(fs::metadata(&slice_path).unwrap().ino(), slice_inode, "a copy would exceed the cap");
        assert_eq!(store.read_droplet_ids(epoch).unwrap(), ids[..count]);
        assert_eq!(store.read_attachment(epoch).unwrap().unwrap(), &b"proof"[..]);
        assert_eq!(store.read_repair_capacity(epoch).unwrap(), 0);
        assert_droplets_match(&store, epoch, &droplets[..count]);
    }
    assert_within_cap(&chain, &store, directory.path(), empty_block_bytes);

    drop(store);
    let repair_path = directory.path().join("slices/0000000001.repair");
    assert_eq!(Preamble::parse(&fs::read(&repair_path).unwrap()).unwrap().kind, 12);
    fs::write(repair_path, b"damaged").unwrap();
    let report = Store::open_read_only(&directory, &chain.genesis).unwrap().check_integrity().unwrap();
    assert!(
        matches!(&report.damage[..], [damage] if damage.lost == LostData::RepairDroplets(1)),
        "{report:?}"
    );
    let store = Store::open(&directory, &chain.genesis).unwrap();
    let result = store.scrub_epoch(1);
    assert!(matches!(result, Err(StoreError::Damaged(damage)) if damage.lost == LostData::RepairDroplets(1)));
    assert_eq!(Vec::from_iter(store.get_repair_epochs()), [0..1, 2..3]);
    assert_eq!(store.read_droplet_ids(1).unwrap().len(), 12);
}

#[test]
fn repair_droplets_stay_required_while_their_directory_is_hidden() {
    let mut parameters = build_parameters(32 << 20, 1024);
    parameters.declarations.certificates = cistern_ledger::CertificateSchedule::from_interval(256).ok();
    let chain = Chain::with_parameters(&parameters, 2 * 336, 100_000, 256);
    for is_upgraded in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let options = StoreOptions { slice_id: Some(SLICE_ID), ..Default::default() };
        let store = Store::open_with(&directory, &chain.genesis, options).unwrap();
        store.append_headers(&chain.verify_headers(0..2 * 336)).unwrap();
        let droplets = chain.encode_droplets(1, (0..13).map(|slot| DropletId { slice: SLICE_ID, slot }));
        store.write_slice(1, &droplets[..12]).unwrap();
        store.write_repair_droplets(1, &droplets[12..]).unwrap();
        drop(store);
        if is_upgraded {
            fs::remove_file(directory.path().join("blobs/repaired-epochs")).unwrap();
            Store::open(&directory, &chain.genesis).unwrap();
        }
        fs::remove_dir_all(directory.path().join("slices")).unwrap();
        let store = Store::open(&directory, &chain.genesis).unwrap();
        assert!(store.get_repair_epochs().is_empty());
        assert!(store.get_required_repair_epochs().into_iter().flatten().eq([1]), "{is_upgraded}");
        assert!(store.get_required_slice_epochs().contains(&1), "{is_upgraded}");
    }
}
