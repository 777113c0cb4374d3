//! Nodes that serve an archive: its declaration, its faults, and repairs from its files.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cistern_code::statement::Topic;
use cistern_ledger::Genesis;
use cistern_node::{ManifestSigner, Node, NodeConfig, NodeHooks, NodeStatus};
use cistern_protocol::HistoryVerification;
use cistern_store::Store;
use rangemap::RangeSet;
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::harness::*;
use crate::manifests::{SignedNetwork, wait_until_joined};

fn write_archive(network: &Network, heights: Range<u64>) -> PathBuf {
    let path = network.directory.path().join(format!("{}.blocks", heights.start));
    fs::write(&path, network.encode_records(heights)).unwrap();
    path
}

async fn start_archive(network: &Network, paths: &[PathBuf], manifest_signers: Vec<ManifestSigner>) -> Node {
    let config =
        NodeConfig { archive_paths: paths.to_vec(), manifest_signers, ..network.create_config(0, &[]) };
    Node::start(config, NodeHooks::default()).await.unwrap()
}

fn list_files(network: &Network, extension: &str) -> Vec<PathBuf> {
    let directories = fs::read_dir(network.create_config(0, &[]).data_directory).unwrap();
    let entries = directories.flat_map(|entry| fs::read_dir(entry.unwrap().path())).flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.extension().is_some_and(|found| found == extension));
    paths.sort();
    paths
}

fn flip_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn has_local_error(status: &NodeStatus, cause: &str) -> bool {
    status.protocol.local_error.as_ref().is_some_and(|error| error.contains(cause))
}

/// A read that meets damage may fail, and reveals it to the node.
async fn wait_until_readable(network: &Network, node: &Node) {
    let handle = node.get_handle();
    let read_chain = async || read_stream(handle.open_stream(0, Some(BLOCK_COUNT - 1), false).await?).await;
    let stream = tokio::time::timeout(TEST_TIMEOUT, async {
        loop {
            match read_chain().await {
                Ok(stream) => break stream,
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    });
    network.assert_records(&stream.await.expect("the chain stays unreadable"), 0..BLOCK_COUNT);
}

#[tokio::test]
async fn node_starts_only_once_a_failed_signer_command_has_declared_the_archive() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0, 1, 2]);
    let (network, directory) = (&signed.network, signed.network.directory.path().display());
    let key_prefix = hex::decode("302e020100300506032b657004220420").unwrap();
    fs::write(format!("{directory}/key.der"), [&key_prefix[..], &[1; 32]].concat()).unwrap();
    let command = format!(
        "cd {directory} && ! mkdir has_failed 2>/dev/null && \
         openssl pkeyutl -sign -rawin -keyform DER -inkey key.der -in /dev/stdin | od -An -v -tx1"
    );
    let signers = vec![ManifestSigner::Key([0; 32]), ManifestSigner::Command(command)];
    let paths = [write_archive(network, 0..BLOCK_COUNT)];
    stop_node(start_archive(network, &paths, signers).await).await;
    let store =
        Store::open_read_only(network.create_config(0, &[]).data_directory, &network.genesis).unwrap();
    assert_eq!(*store.get_statement_index().get_attested(Topic::Archived), RangeSet::from([0..2; 1]));
    drop(store);

    // A restart needs no signature.
    let signers = vec![ManifestSigner::Key([0; 32]), ManifestSigner::Command("false".to_owned())];
    tokio::time::timeout(TEST_TIMEOUT, start_archive(network, &paths, signers)).await.unwrap();
}

/// Each call of the command takes 30 s, and three of them preceded the second manifest.
#[tokio::test]
async fn hung_signer_command_does_not_delay_the_key_files() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0, 1, 2]);
    let command = ManifestSigner::Command("sleep 1000".to_owned());
    let signers = vec![command, ManifestSigner::Key([0; 32]), ManifestSigner::Key([1; 32])];
    let paths = [write_archive(&signed.network, 0..BLOCK_COUNT)];
    let archive = tokio::time::timeout(Duration::from_secs(55), async {
        let archive = start_archive(&signed.network, &paths, signers).await;
        wait_until_joined(&archive, 2).await;
        archive
    });
    stop_node(archive.await.expect("the manifests wait for the command")).await;
}

#[tokio::test]
async fn hung_archive_is_reported_and_does_not_stop_new_blocks() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0]);
    let (network, archived_count) = (&signed.network, BLOCK_COUNT - 5);
    let paths = [write_archive(network, 0..archived_count)];
    let archive = start_archive(network, &paths, vec![ManifestSigner::Key([0; 32])]).await;
    let follower = signed.start_joiner(1, &[&archive], false).await;
    wait_until_joined(&follower, 2).await;

    // Opening a pipe blocks until it has a writer.
    fs::remove_file(&paths[0]).unwrap();
    mkfifoat(CWD, &paths[0], Mode::RWXU).unwrap();
    struct UnblockGuard<'a>(&'a Path);
    impl Drop for UnblockGuard<'_> {
        fn drop(&mut self) {
            let _writer = File::options().read(true).write(true).open(self.0).unwrap();
            fs::remove_file(self.0).unwrap();
        }
    }
    let _guard = UnblockGuard(&paths[0]);
    let _joiners =
        [signed.start_joiner(2, &[&archive], true).await, signed.start_joiner(3, &[&archive], true).await];
    wait_until(&archive.get_handle(), |status| has_local_error(status, "an archive file does not respond"))
        .await;
    network.submit_records(&archive, archived_count..BLOCK_COUNT).await;
    wait_until(&follower.get_handle(), |status| status.protocol.held_height == Some(BLOCK_COUNT - 1)).await;
}

#[tokio::test]
async fn damaged_certificates_are_restored_from_the_archive() {
    let network = Network::new();
    let paths = [write_archive(&network, 0..BLOCK_COUNT)];
    stop_node(start_archive(&network, &paths, Vec::new()).await).await;
    flip_bit(&list_files(&network, "certificates")[0]);
    wait_until_readable(&network, &start_archive(&network, &paths, Vec::new()).await).await;
}

#[tokio::test]
async fn restart_accepts_a_last_file_that_lacks_a_certificate_of_an_earlier_one() {
    const CHECKPOINT_HEIGHT: usize = 256;
    let mut network = Network::new();
    let text = format!("{}\n[certificates]\ninterval = 1\n", network.genesis_text);
    network.genesis.ledger = Genesis::parse(&text).unwrap().ledger;
    let first_path = write_archive(&network, 0..BLOCK_COUNT);
    let certificate = network.records[CHECKPOINT_HEIGHT].certificate.take();
    let paths = [first_path, write_archive(&network, 200..270)];
    network.records[CHECKPOINT_HEIGHT].certificate = certificate;
    for _ in 0..2 {
        let archive = start_archive(&network, &paths, Vec::new()).await;
        wait_until_readable(&network, &archive).await;
        stop_node(archive).await;
    }
}

#[tokio::test]
async fn restart_restores_damaged_headers_of_which_the_last_file_repeats_some() {
    let network = Network::new();
    let paths = [write_archive(&network, 0..BLOCK_COUNT), write_archive(&network, 100..200)];
    stop_node(start_archive(&network, &paths, Vec::new()).await).await;
    let pack_path = &list_files(&network, "pack")[0];
    let mut bytes = fs::read(pack_path).unwrap();
    bytes[1000] ^= 1;
    fs::write(pack_path, bytes).unwrap();
    wait_until_readable(&network, &start_archive(&network, &paths, Vec::new()).await).await;
}

#[tokio::test]
async fn certificate_that_only_an_overlapping_file_has_is_restored() {
    let mut network = Network::new();
    // Each file lacks another certificate, whichever copy is indexed. A restart reads the files again from the last run.
    let paths = [(0, 100), (1, BLOCK_COUNT)].map(|(index, end_height)| {
        let certificate = network.records[10 + index].certificate.take();
        let path = write_archive(&network, index as u64..end_height);
        network.records[10 + index].certificate = certificate;
        path
    });
    let archive = start_archive(&network, &paths, Vec::new()).await;
    wait_until_readable(&network, &archive).await;
    stop_node(archive).await;

    let path = &list_files(&network, "certificates")[0];
    fs::write(path, vec![0; fs::metadata(path).unwrap().len() as usize]).unwrap();
    let archive = start_archive(&network, &paths, Vec::new()).await;
    let (handle, expected) = (archive.get_handle(), network.encode_records(10..12));
    let read_record = async || read_stream(handle.open_stream(10, Some(11), false).await?).await;
    let result = tokio::time::timeout(Duration::from_secs(15), async {
        while !read_record().await.is_ok_and(|record| record == expected) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    result.await.expect("the certificates of heights 10 and 11 are not restored");
}

#[tokio::test]
async fn damaged_headers_are_restored_from_the_archive_while_the_node_runs() {
    let network = Network::new();
    let paths = [write_archive(&network, 0..BLOCK_COUNT)];
    stop_node(start_archive(&network, &paths, Vec::new()).await).await;
    let archive = start_archive(&network, &paths, Vec::new()).await;
    let pack_path = &list_files(&network, "pack")[0];
    fs::write(pack_path, vec![0; fs::metadata(pack_path).unwrap().len() as usize]).unwrap();
    wait_until_readable(&network, &archive).await;
}

#[tokio::test]
async fn certificates_of_a_corrected_schedule_are_read_from_the_archive() {
    let mut network = Network::new();
    let paths = [write_archive(&network, 0..BLOCK_COUNT)];
    for interval in [256, 1] {
        let text = format!("{}\n[certificates]\ninterval = {interval}\n", network.genesis_text);
        network.genesis.ledger = Genesis::parse(&text).unwrap().ledger;
        let archive = start_archive(&network, &paths, Vec::new()).await;
        if interval == 1 {
            wait_until_readable(&network, &archive).await;
        }
        stop_node(archive).await;
    }
}

#[tokio::test]
async fn restart_reports_missing_and_reordered_files() {
    let mut signed = SignedNetwork::new();
    signed.list_keys(&[0]);
    let network = &signed.network;
    let paths = [0..50, 50..100, 100..BLOCK_COUNT].map(|heights| write_archive(network, heights));
    let signers = vec![ManifestSigner::Key([0; 32])];
    let archive = start_archive(network, &paths, signers.clone()).await;
    assert_eq!(wait_until_joined(&archive, 2).await.protocol.local_error, None);
    stop_node(archive).await;
    for (indices, signers) in [(&[0, 2][..], Vec::new()), (&[1, 0, 2], Vec::new()), (&[1, 2], signers)] {
        let paths = Vec::from_iter(indices.iter().map(|&index| paths[index].clone()));
        let archive = start_archive(network, &paths, signers).await;
        wait_until(&archive.get_handle(), |status| has_local_error(status, "of the unsaved epoch 0")).await;
        stop_node(archive).await;
    }
}

#[tokio::test]
async fn node_starts_although_it_cannot_save_the_index() {
    let network = Network::new();
    let paths = [write_archive(&network, 0..BLOCK_COUNT)];
    stop_node(start_archive(&network, &paths, Vec::new()).await).await;
    let index_path = network.create_config(0, &[]).data_directory.join("blobs/archive-index-0");
    fs::remove_file(&index_path).unwrap();
    fs::create_dir_all(index_path.join("entry")).unwrap();
    wait_until_readable(&network, &start_archive(&network, &paths, Vec::new()).await).await;
}

#[tokio::test]
async fn history_is_not_reported_as_verified_while_a_certificate_shard_is_a_copy() {
    let mut signed = SignedNetwork::from_network(Network::with_large_certificates());
    signed.list_keys(&[0]);
    let paths = [write_archive(&signed.network, 0..BLOCK_COUNT)];
    let archive = start_archive(&signed.network, &paths, vec![ManifestSigner::Key([0; 32])]).await;
    let volunteer = signed.start_joiner(1, &[&archive], false).await;
    assert_eq!(wait_until_joined(&volunteer, 2).await.protocol.certificates.copied_certificate_count, 255);
    stop_node(volunteer).await;
    let config = signed.network.create_config(1, &[]);
    Store::open(&config.data_directory, &config.genesis).unwrap().mark_epochs_verified(0..2).unwrap();

    let volunteer = signed.start_joiner(1, &[&archive], false).await;
    let status = wait_until_joined(&volunteer, 2).await.protocol;
    assert_eq!((status.copied_epoch_count, status.certificates.copied_certificate_count), (0, 255));
    assert_eq!(
        (status.history_verification, status.history_verified),
        (HistoryVerification::Manifests, false)
    );
}
