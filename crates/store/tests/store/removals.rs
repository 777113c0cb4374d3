//! Files that are deleted from a directory without a record of its holdings. These tests need real timestamps.

use std::fs::{self, File};
use std::path::Path;
use std::time::Duration;

use cistern_store::Store;
use tempfile::TempDir;

use crate::chain::{Chain, build_parameters};

/// Returns a directory with all headers of `chain` and the bodies of `heights`, and without a record of its holdings.
fn create_directory(chain: &Chain, heights: impl IntoIterator<Item = u64>) -> TempDir {
    let directory = TempDir::new().unwrap();
    let store = Store::open(&directory, &chain.genesis).unwrap();
    store.append_headers(&chain.verify_headers(0..chain.records.len() as u64)).unwrap();
    chain.write_bodies(&store, heights);
    drop(store);
    fs::remove_dir_all(directory.path().join("blobs")).unwrap();
    _ = fs::remove_file(directory.path().join("holdings"));
    directory
}

/// Deletes the files `names`, later than the tolerance of the timestamps. It creates the missing ones first.
fn delete_files(directory: &Path, names: &[&str]) {
    std::thread::sleep(Duration::from_millis(100));
    for path in names.iter().map(|name| directory.join(name)) {
        File::create(&path).and_then(|_| fs::remove_file(&path)).unwrap();
    }
}

/// Returns the first lost certificate and the lost bodies, which a restart must not change.
fn read_losses(chain: &Chain, directory: &Path) -> (Option<u64>, Vec<u64>) {
    let [losses, later_losses] = [(); 2].map(|()| {
        let store = Store::open(directory, &chain.genesis).unwrap();
        let raw_heights = Vec::from_iter(store.get_lost_raw_heights().into_iter().flatten());
        (store.find_lost_certificate(0..u64::MAX), raw_heights)
    });
    assert_eq!(losses, later_losses);
    losses
}

#[test]
fn deleted_certificate_file_is_reported_by_the_timestamp_of_its_directory() {
    let chain = Chain::new(800, 1000);
    for interval in 0..3 {
        let directory = create_directory(&chain, []);
        delete_files(directory.path(), &[&format!("headers/{interval:010}.certificates")]);
        assert_eq!(read_losses(&chain, directory.path()), (Some(interval * 256 + 1), vec![]));
        let store = Store::open(&directory, &chain.genesis).unwrap();
        store.append_headers(&chain.verify_headers(0..800)).unwrap();
        assert_eq!(store.find_lost_certificate(0..u64::MAX), None);
    }
}

#[test]
fn deleted_log_is_reported_by_the_timestamp_of_its_directory() {
    for (block_count, epoch, heights) in [(5, 0, 0..5), (35, 0, 0..10), (35, 2, 20..30), (35, 3, 30..35)] {
        let chain = Chain::new(block_count, 10);
        let directory = create_directory(&chain, 0..block_count);
        // An empty `raw/` is compared with its creation time, which some file systems lack.
        if chain.epochs.is_empty() && directory.path().metadata().unwrap().created().is_err() {
            continue;
        }
        delete_files(
            directory.path(),
            &[&format!("raw/{epoch:010}.log"), &format!("raw/{epoch:010}.complete")],
        );
        assert_eq!(read_losses(&chain, directory.path()), (None, heights.collect()));
    }
}

#[test]
fn files_that_never_existed_are_not_lost_without_a_removal() {
    let mut chain = Chain::new(300, 100);
    chain.records[1..256].iter_mut().for_each(|record| record.certificate = None);
    let directory = create_directory(&chain, 100..300);
    // The kernel may have been preempted between the two timestamps of the last rename or creation.
    for name in ["headers/tip", "raw/0000000002.complete"] {
        let path = directory.path().join(name);
        let time = path.metadata().unwrap().modified().unwrap();
        File::open(path.parent().unwrap()).unwrap().set_modified(time).unwrap();
    }
    assert_eq!(read_losses(&chain, directory.path()), (None, vec![]));
}

#[test]
fn removal_of_another_file_is_no_loss_for_an_importer_of_a_sparse_chain() {
    let chain = Chain::with_parameters(&build_parameters(1000, 4), 795, 100, 256);
    let directory = create_directory(&chain, 790..795);
    delete_files(directory.path(), &["headers/other", "raw/other"]);
    assert_eq!(read_losses(&chain, directory.path()), (None, vec![]));
}

#[test]
fn removal_is_no_loss_once_an_epoch_is_saved() {
    let chain = Chain::new(35, 10);
    let directory = create_directory(&chain, 20..35);
    Store::open(&directory, &chain.genesis).unwrap().mark_epochs_saved(0..1).unwrap();
    fs::remove_dir_all(directory.path().join("blobs")).unwrap();
    fs::remove_file(directory.path().join("holdings")).unwrap();
    delete_files(directory.path(), &["raw/0000000000.log"]);
    assert_eq!(read_losses(&chain, directory.path()), (None, vec![]));
}
