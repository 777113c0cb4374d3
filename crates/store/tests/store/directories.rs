//! Locking, ownership, access modes and node state.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use cistern_code::DropletId;
use cistern_ledger::Genesis;
use cistern_store::format::{PREAMBLE_BYTES, Preamble};
use cistern_store::{AccessMode, Store, StoreError, StoreOptions};

use crate::chain::{Chain, ROOT, assert_droplets_match, build_options, build_parameters};
use crate::memory_file_system::{Faults, MemoryFileSystem};
use crate::workload::{Promises, Workload};

pub fn read_tree(path: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let children =
        fs::read_dir(path).into_iter().flatten().flat_map(|entry| read_tree(&entry.unwrap().path()));
    children.chain([(path.to_owned(), fs::read(path).ok())]).collect()
}

fn assert_refused(directory: &Path, genesis: &Genesis, slice_id: Option<u32>, expected_message: &str) {
    let tree = read_tree(directory);
    let error =
        Store::open_with(directory, genesis, StoreOptions { slice_id, ..Default::default() }).unwrap_err();
    assert!(error.to_string().contains(expected_message), "{error}");
    assert_eq!(read_tree(directory), tree);
}

#[test]
fn locked_directory_is_refused_but_readable() {
    let (chain, directory) = (Chain::new(5, 2), tempfile::tempdir().unwrap());
    let store = Store::open(&directory, &chain.genesis).unwrap();
    store.append_headers(&chain.verify_headers(0..5)).unwrap();
    chain.write_bodies(&store, [4]);
    store.sync().unwrap();
    assert_refused(directory.path(), &chain.genesis, None, "locked by another process");

    let tree = read_tree(directory.path());
    let reader = Store::open_read_only(&directory, &chain.genesis).unwrap();
    assert_eq!(
        (reader.get_identity_key(), reader.get_slice_id()),
        (store.get_identity_key(), store.get_slice_id())
    );
    assert_eq!(reader.check_integrity().unwrap().body_count, 1);
    assert!(matches!(reader.write_body(&chain.verify_body(0)), Err(StoreError::ReadOnly)));
    assert!(matches!(reader.write_blob("peers", b"1"), Err(StoreError::ReadOnly)));
    assert!(matches!(reader.prune_epoch(0), Err(StoreError::ReadOnly)));
    drop(reader);
    assert_eq!(read_tree(directory.path()), tree);
    drop(store);
    Store::open(&directory, &chain.genesis).unwrap();
}

#[test]
fn other_genesis_is_refused_with_the_differing_value() {
    let (chain, directory) = (Chain::new(1, 2), tempfile::tempdir().unwrap());
    drop(Store::open(&directory, &chain.genesis).unwrap());
    let mut parameters = build_parameters(200, 4);
    parameters.seed = 9;
    let other_genesis = Chain::with_parameters(&parameters, 0, 0, 1).genesis;
    assert_refused(directory.path(), &other_genesis, None, r#"network is "test-0" there and "test-9""#);
    assert_refused(directory.path(), &Chain::new(1, 3).genesis, None, r#"coding.epoch_bytes is "200" there"#);
    let mut genesis = chain.genesis.clone();
    genesis.coding.min_saved_slices = 3;
    drop(Store::open(&directory, &genesis).unwrap());
    fs::remove_file(directory.path().join("format")).unwrap();
    assert_refused(directory.path(), &other_genesis, None, "not a Cistern data directory");
}

#[test]
fn foreign_directory_is_refused() {
    let (chain, directory) = (Chain::new(1, 2), tempfile::tempdir().unwrap());
    let missing_path = directory.path().join("missing");
    assert!(matches!(
        Store::open_read_only(&missing_path, &chain.genesis),
        Err(StoreError::MissingDirectory { .. })
    ));
    for name in ["notes.txt", "format", "state"] {
        fs::write(directory.path().join(name), "another program wrote this file").unwrap();
        assert_refused(directory.path(), &chain.genesis, None, &format!("it contains {name:?}"));
        fs::remove_file(directory.path().join(name)).unwrap();
    }
    fs::create_dir(directory.path().join("lost+found")).unwrap();
    Store::open(&directory, &chain.genesis).unwrap();
    Store::open(missing_path.join("nested"), &chain.genesis).unwrap();
}

#[test]
fn newer_version_is_refused() {
    let (chain, directory) = (Chain::new(1, 2), tempfile::tempdir().unwrap());
    drop(Store::open(&directory, &chain.genesis).unwrap());
    let path = directory.path().join("format");
    let mut bytes = fs::read(&path).unwrap();
    let preamble = Preamble { version: 4, ..Preamble::parse(&bytes).unwrap() };
    bytes[..PREAMBLE_BYTES].copy_from_slice(&preamble.encode());
    fs::write(path, bytes).unwrap();
    assert_refused(
        directory.path(),
        &chain.genesis,
        None,
        "format version 4, but this program reads version 3",
    );
}

#[test]
fn slice_id_is_fixed_by_the_first_slice() {
    let (chain, directory) = (Chain::new(2, 2), tempfile::tempdir().unwrap());
    assert_refused(
        directory.path(),
        &chain.genesis,
        Some(1024),
        "slice id 1024 is not below slice_count 1024",
    );
    Store::open(&directory, &chain.genesis).unwrap().set_slice_id(3).unwrap();
    assert_eq!(Store::open(&directory, &chain.genesis).unwrap().get_slice_id(), 3);
    let options = StoreOptions { slice_id: Some(4), ..Default::default() };
    let store = Store::open_with(&directory, &chain.genesis, options).unwrap();
    store.append_headers(&chain.verify_headers(0..2)).unwrap();
    let droplets = chain.encode_droplets(0, DropletId::list_slice(4));
    store.write_slice(0, &droplets).unwrap();
    assert!(matches!(store.set_slice_id(5), Err(StoreError::SliceIdConflict { requested: 5, stored: 4 })));
    store.set_slice_id(4).unwrap();
    drop(store);
    assert_refused(directory.path(), &chain.genesis, Some(5), "holds droplets of slice id 4");
    assert_droplets_match(&Store::open(&directory, &chain.genesis).unwrap(), 0, &droplets);
}

#[test]
fn node_state_persists_and_the_key_is_private() {
    let (chain, directory) = (Chain::new(1, 2), tempfile::tempdir().unwrap());
    let store = Store::open(&directory, &chain.genesis).unwrap();
    let identity_key = store.get_identity_key();
    [0..2, 3..3, 4..5].into_iter().for_each(|epochs| store.mark_epochs_saved(epochs).unwrap());
    store.write_blob("peers", b"addresses").unwrap();
    assert!(matches!(store.write_blob("../format", b""), Err(StoreError::InvalidBlobName { .. })));
    assert!(matches!(store.write_blob("peers", &[0; 1 << 20]), Err(StoreError::TooLarge { .. })));
    drop(store);
    let store = Store::open(&directory, &chain.genesis).unwrap();
    assert_eq!(store.get_identity_key(), identity_key);
    assert_eq!(Vec::from_iter(store.get_saved_epochs()), [0..2, 4..5]);
    assert_eq!(store.read_blob("peers").unwrap().unwrap(), b"addresses");
    assert_eq!(store.read_blob("other").unwrap(), None);
    let permissions = fs::metadata(directory.path().join("identity.key")).unwrap().permissions();
    assert_eq!(permissions.mode() & 0o777, 0o600);
}

#[test]
fn bulk_mode_never_syncs() {
    let (workload, file_system, mut promises) =
        (Workload::new(), MemoryFileSystem::default(), Promises::default());
    let options = StoreOptions { mode: AccessMode::Bulk, ..build_options(&file_system) };
    let store = Store::open_with(ROOT, &workload.chain.genesis, options).unwrap();
    workload.run_steps(&store, &mut promises).unwrap();
    drop(store);
    assert_eq!(file_system.get_sync_count(), 0);
    workload.assert_promises_kept(&workload.chain.open_store(&file_system), &promises);
}

#[test]
fn opening_needs_no_free_space() {
    let (workload, file_system, mut promises) =
        (Workload::new(), MemoryFileSystem::default(), Promises::default());
    workload.run_steps(&workload.chain.open_store(&file_system), &mut promises).unwrap();
    let file_system = file_system.copy_after_power_loss(0.0, 0);
    let store = workload.chain.open_store(&file_system);
    assert_eq!(file_system.get_write_count(), file_system.get_sync_count());
    file_system.set_faults(Faults { failing_writes: 0..u64::MAX, ..Default::default() });
    workload.assert_promises_kept(&store, &promises);
}

#[test]
fn only_a_provisional_slice_id_can_be_replaced_with_its_slices() {
    let (chain, directory) = (Chain::new(2, 2), tempfile::tempdir().unwrap());
    let store = Store::open(&directory, &chain.genesis).unwrap();
    store.append_headers(&chain.verify_headers(0..2)).unwrap();
    store.choose_slice_id(3, Some(1)).unwrap();
    store.write_slice(0, &chain.encode_droplets(0, DropletId::list_slice(3))).unwrap();
    store.choose_slice_id(4, Some(2)).unwrap();
    drop(store);

    let store = Store::open(&directory, &chain.genesis).unwrap();
    assert_eq!(
        (store.get_slice_id(), store.get_slice_draw_count(), store.has_slice_files()),
        (4, Some(2), false)
    );
    let droplets = chain.encode_droplets(0, DropletId::list_slice(4));
    store.write_slice(0, &droplets).unwrap();
    store.choose_slice_id(4, None).unwrap();
    let result = store.choose_slice_id(5, Some(3));
    assert!(matches!(result, Err(StoreError::SliceIdConflict { requested: 5, stored: 4 })));
    assert_droplets_match(&store, 0, &droplets);
}
