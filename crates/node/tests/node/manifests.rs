//! Nodes that combine signatures into manifests, and that copy slices.

use std::fs;
use std::time::Duration;

use cistern_code::{BufferPool, DropletId, EpochSummary};
use cistern_node::internal::{EpochCollector, ImportConfig, ImportInput, import_blocks};
use cistern_node::manifests::{ManifestSubmission, SubmitManifestError};
use cistern_node::{Node, NodeConfig, NodeHooks, NodeStatus};
use cistern_protocol::HistoryVerification;
use cistern_store::Store;
use tokio::time::{Instant, sleep};

use crate::harness::*;

pub const SLICE: u32 = 7;

/// A chain, and the slice hashes of its two epochs.
pub struct SignedNetwork {
    pub network: Network,
    pub epochs: Vec<(EpochSummary, Vec<u8>)>,
}

impl SignedNetwork {
    pub fn new() -> Self {
        Self::from_network(Network::with_manifests())
    }

    pub fn from_network(network: Network) -> Self {
        let mut collector = EpochCollector::new(&network.genesis, None).unwrap();
        let epochs = (network.records.iter())
            .filter_map(|record| collector.push_record(record.clone()).unwrap())
            .map(|epoch| {
                (
                    epoch.get_summary(),
                    epoch.compute_slice_hashes(&network.genesis, &BufferPool::new()).unwrap(),
                )
            })
            .collect();
        Self { network, epochs }
    }

    fn sign_epoch(&self, epoch: usize, validators: std::ops::Range<usize>) -> ManifestSubmission {
        let (summary, slice_hashes) = &self.epochs[epoch];
        ManifestSubmission::sign(
            &self.network.genesis,
            summary,
            slice_hashes.clone(),
            0,
            &self.network.keys[validators],
        )
    }

    async fn certify_epochs(&self, node: &Node, epoch_count: usize) {
        for epoch in 0..epoch_count {
            assert_eq!(node.get_handle().submit_manifest(self.sign_epoch(epoch, 0..3)).await, Ok(true));
        }
    }

    /// Starts a node that holds only `SLICE` and the tail.
    pub async fn start_holder(&self, index: u8) -> Node {
        let archive_path = self.network.directory.path().join("archive");
        fs::write(&archive_path, self.network.encode_records(0..BLOCK_COUNT)).unwrap();
        let NodeConfig { genesis, data_directory, .. } = self.network.create_config(index, &[]);
        let inputs = vec![ImportInput::Path(archive_path)];
        import_blocks(
            ImportConfig { genesis, data_directory, slice_id: Some(SLICE), inputs, memory_limit_bytes: 0 },
            |_| (),
        )
        .unwrap();
        self.network.start_node(index, &[]).await
    }

    /// Starts a node that holds every block raw, and another slice than `SLICE`.
    pub async fn start_origin(&self, index: u8, seeds: &[&Node]) -> Node {
        let mut config = NodeConfig { slice_id: Some(SLICE + 1), ..self.network.create_config(index, seeds) };
        config.genesis.coding.min_saved_slices = config.genesis.coding.slice_count + 1;
        let origin = Node::start(config, NodeHooks::default()).await.unwrap();
        self.network.submit_records(&origin, 0..BLOCK_COUNT).await;
        origin
    }

    pub async fn start_joiner(&self, index: u8, seeds: &[&Node], is_full_rebuild: bool) -> Node {
        let config =
            NodeConfig { slice_id: Some(SLICE), is_full_rebuild, ..self.network.create_config(index, seeds) };
        Node::start(config, NodeHooks::default()).await.unwrap()
    }

    pub fn read_slice(&self, index: u8) -> Vec<Vec<u8>> {
        let config = self.network.create_config(index, &[]);
        let store = Store::open_read_only(config.data_directory, &config.genesis).unwrap();
        let droplets =
            (0..2).flat_map(|epoch| DropletId::list_slice(SLICE).map(move |droplet| (epoch, droplet)));
        droplets
            .map(|(epoch, droplet)| {
                store.read_droplet(epoch, droplet, &BufferPool::new()).unwrap().unwrap().to_vec()
            })
            .collect()
    }
}

pub async fn wait_until_joined(node: &Node, manifest_count: u64) -> NodeStatus {
    wait_until(&node.get_handle(), |status| {
        let status = &status.protocol;
        // A node can be ready before it has its peers' certificates.
        status.ready
            && status.history_verification != HistoryVerification::Incomplete
            && status.slice_epoch_count == 2
            && status.manifest_epoch_count == manifest_count
    })
    .await
}

/// Waits until `node` offers no sealed epoch raw. The status shows only that they are saved, which precedes the prune.
pub async fn wait_until_pruned(node: &Node) {
    let start = Instant::now();
    while node.get_handle().get_coverage(0..2).await.unwrap().rows.iter().any(|row| row.is_raw) {
        assert!(start.elapsed() < TEST_TIMEOUT, "the node has not pruned within {TEST_TIMEOUT:?}");
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn signatures_at_three_nodes_combine_although_the_first_node_restarts() {
    let signed = SignedNetwork::new();
    let first = signed.start_holder(1).await;
    assert_eq!(first.get_handle().submit_manifest(signed.sign_epoch(0, 0..1)).await, Ok(false));
    stop_node(first).await;

    let first = signed.network.start_node(1, &[]).await;
    assert_eq!(first.get_handle().get_manifest_progress(0).await.unwrap().draft_epochs, [(0, 1)]);
    let (second, third) = (signed.start_origin(2, &[&first]).await, signed.start_origin(3, &[&first]).await);
    assert_eq!(second.get_handle().submit_manifest(signed.sign_epoch(0, 1..2)).await, Ok(false));
    assert_eq!(third.get_handle().submit_manifest(signed.sign_epoch(0, 3..4)).await, Ok(false));
    for node in [&first, &second, &third] {
        let status = wait_until_joined(node, 1).await;
        assert_eq!(status.protocol.peering.banned_peer_count, 0);
        let progress = node.get_handle().get_manifest_progress(0).await.unwrap();
        assert_eq!((progress.draft_epochs, progress.previous_epoch), (vec![], Some(signed.epochs[0].0)));
    }
}

#[tokio::test]
async fn false_submissions_are_refused_and_leave_nothing() {
    let signed = SignedNetwork::new();
    let node = signed.start_holder(1).await;
    type Edit = fn(&mut ManifestSubmission);
    let edits: [(Edit, &str); 8] = [
        (|submission| submission.slice_hashes[0] ^= 1, "not validly signed"),
        (|submission| submission.slice_hashes.truncate(16), "has 16 bytes of slice hashes"),
        (|submission| submission.signatures[2].public_key[0] ^= 1, "not that of a validator"),
        (|submission| submission.signatures.clear(), "no signature"),
        (|submission| submission.validator_height += 1, "not validly signed"),
        (|submission| submission.epoch = 1, "before the epoch's last height"),
        (|submission| submission.epoch = 2, "not sealed epoch 2"),
        (|submission| submission.validator_height = u64::MAX, "no header at height"),
    ];
    for (edit, cause) in edits {
        let mut submission = signed.sign_epoch(0, 0..3);
        edit(&mut submission);
        let error = node.get_handle().submit_manifest(submission).await.unwrap_err();
        assert!(error.to_string().contains(cause), "expected `{cause}` in: {error}");
        assert_eq!(
            matches!(error, SubmitManifestError::Early(_)),
            error.to_string().starts_with("this node")
        );
    }
    let progress = node.get_handle().get_manifest_progress(0).await.unwrap();
    assert!(progress.certified_epochs.is_empty() && progress.draft_epochs.is_empty());
}

#[tokio::test]
async fn joiner_copies_its_slice_and_repairs_it_the_same_way() {
    let signed = SignedNetwork::new();
    let holder = signed.start_holder(1).await;
    signed.certify_epochs(&holder, 2).await;
    let joiner = signed.start_joiner(2, &[&holder], false).await;
    let status = wait_until_joined(&joiner, 2).await.protocol;
    assert_eq!((status.history_verification, status.copied_epoch_count), (HistoryVerification::Manifests, 2));
    assert!(!status.history_verified);
    stop_node(joiner).await;
    assert!(signed.read_slice(2) == signed.read_slice(1));

    // The only peer has no other slice, so a repair can only be a copy.
    let slice_directory = signed.network.directory.path().join("2/slices");
    fs::remove_file(slice_directory.join("0000000001.slice")).unwrap();
    fs::write(slice_directory.join("0000000001.manifest"), "damaged").unwrap();
    let joiner = signed.start_joiner(2, &[&holder], false).await;
    wait_until_joined(&joiner, 2).await;
    stop_node(joiner).await;
    assert!(signed.read_slice(2) == signed.read_slice(1));
}

#[tokio::test]
async fn only_an_epoch_with_no_manifest_is_fetched_whole_until_a_full_rebuild() {
    // Nodes fetch an unsaved epoch raw. So one holder saves an epoch for all but the origin, which never prunes.
    let mut signed = SignedNetwork::new();
    signed.network.genesis.coding.min_saved_slices = 1;
    let holder = signed.start_holder(1).await;
    signed.certify_epochs(&holder, 1).await;
    let origin = signed.start_origin(2, &[&holder]).await;
    wait_until_joined(&origin, 1).await;
    // A holder that has found its epochs unsaved fetches them raw, and offers them until it has proven them saved.
    let saved_height = Some(signed.epochs[1].0.last_height);
    wait_until(&holder.get_handle(), |status| status.protocol.saved_height == saved_height).await;
    wait_until_pruned(&holder).await;
    let joiner = signed.start_joiner(3, &[&origin, &holder], false).await;
    let status = wait_until_joined(&joiner, 1).await;
    assert_eq!(status.protocol.copied_epoch_count, 1);
    assert!(status.downloaded_bytes < status.protocol.sealed_bytes, "{status:#?}");
    stop_node(joiner).await;

    let joiner = signed.start_joiner(3, &[&origin], true).await;
    wait_until(&joiner.get_handle(), |status| status.protocol.history_verified).await;
}

#[tokio::test]
async fn a_slice_with_no_holder_is_minted_and_can_then_be_copied() {
    // A joiner stores an unsaved epoch raw, and it then counts as verified, not as copied. So one holder saves an
    // epoch for all but the origin, which never prunes.
    let mut signed = SignedNetwork::new();
    signed.network.genesis.coding.min_saved_slices = 1;
    let origin = signed.start_origin(1, &[]).await;
    signed.certify_epochs(&origin, 2).await;
    let minter = signed.start_joiner(2, &[&origin], false).await;
    assert!(wait_until_joined(&minter, 2).await.protocol.history_verified);
    wait_until_pruned(&minter).await;

    // This joiner learns of the minter only from the origin.
    wait_until(&origin.get_handle(), |status| status.protocol.peering.known_address_count == 1).await;
    let joiner = signed.start_joiner(3, &[&origin], false).await;
    assert_eq!(wait_until_joined(&joiner, 2).await.protocol.copied_epoch_count, 2);
}

#[tokio::test]
async fn a_slice_joiner_stores_unsaved_epochs_raw_before_it_is_ready() {
    let signed = SignedNetwork::new();
    let origin = signed.start_origin(1, &[]).await;
    signed.certify_epochs(&origin, 2).await;
    let minter = signed.start_joiner(2, &[&origin], false).await;
    wait_until_joined(&minter, 2).await;
    let joiner = signed.start_joiner(3, &[&origin, &minter], false).await;
    let status = wait_until_joined(&joiner, 2).await.protocol;
    assert_eq!((status.unsaved_epoch_count, status.history_verified), (2, true));
}

#[tokio::test]
async fn signatures_of_other_manifests_do_not_displace_a_draft() {
    let signed = SignedNetwork::new();
    let (node, (summary, slice_hashes)) = (signed.start_holder(1).await, &signed.epochs[0]);
    let (handle, Network { genesis, keys, .. }) = (node.get_handle(), &signed.network);
    assert_eq!(handle.submit_manifest(signed.sign_epoch(0, 0..1)).await, Ok(false));
    for offset in 1..=9 {
        let height = summary.last_height + offset;
        let submission = ManifestSubmission::sign(genesis, summary, slice_hashes.clone(), height, &keys[3..]);
        let result = handle.submit_manifest(submission).await;
        assert_eq!(result.ok(), (offset <= 8).then_some(false), "offset {offset}");
    }
    assert_eq!(handle.submit_manifest(signed.sign_epoch(0, 1..3)).await, Ok(true));
    let names = fs::read_dir(signed.network.directory.path().join("1/slices")).unwrap();
    assert!(
        names.map(|entry| entry.unwrap().file_name()).all(|name| !name.to_str().unwrap().contains("draft"))
    );
}

#[tokio::test]
async fn slices_without_marks_or_manifests_do_not_count_as_copied() {
    let signed = SignedNetwork::new();
    stop_node(signed.start_holder(1).await).await;
    for name in ["1/superblock", "1/superblock.1", "1/superblock.2"] {
        fs::write(signed.network.directory.path().join(name), "damaged").unwrap();
    }
    let node = signed.network.start_node(1, &[]).await;
    let status = wait_until(&node.get_handle(), |status| status.protocol.ready).await.protocol;
    assert_eq!(
        (status.history_verification, status.copied_epoch_count),
        (HistoryVerification::Incomplete, 0)
    );
}

#[test]
fn collector_replaces_uncertified_blocks_of_another_branch() {
    let SignedNetwork { network, epochs } = SignedNetwork::new();
    let mut abandoned = network.records[5].clone();
    (abandoned.header.id, abandoned.certificate) = (network.records[0].header.id, None);
    let mut collector = EpochCollector::new(&network.genesis, None).unwrap();
    let mut records = network.records[..5].iter().chain([&abandoned]).chain(&network.records[5..]);
    let epoch = records.find_map(|record| collector.push_record(record.clone()).unwrap()).unwrap();
    assert_eq!(epoch.get_summary(), epochs[0].0);
}
