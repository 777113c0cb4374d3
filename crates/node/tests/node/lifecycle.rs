//! One node: its start, its handle and its end.

use std::fs::File;
use std::path::PathBuf;

use cistern_node::internal::{clear_halt, has_pending_copy, run_pending_copies};
use cistern_node::{
    ForkError, Node, NodeConfig, NodeError, NodeHooks, NodeStopped, OutputConfig, OutputTarget, StreamError,
};
use cistern_store::Store;
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::harness::*;

#[tokio::test]
async fn start_errors_name_their_cause() {
    let network = Network::new();
    let running = network.start_node(1, &[]).await;
    let busy_address = running.get_handle().get_listen_address();
    let config = network.create_config(2, &[]);
    let mut uncodable = config.clone();
    uncodable.genesis.coding.symbol_count = 8;
    let cases = [
        (NodeConfig { listen: busy_address, ..config.clone() }, format!("cannot listen on {busy_address}")),
        (NodeConfig { memory_limit_bytes: 1000, ..config.clone() }, "memory limit of 1000 bytes".into()),
        (NodeConfig { slice_id: Some(1024), ..config.clone() }, "slice id 1024".into()),
        (NodeConfig { seeds: vec!["127.0.0.1".into()], ..config.clone() }, "host:port".into()),
        (NodeConfig { advertise: "0.0.0.0:1".parse().ok(), ..config }, "advertised address 0.0.0.0:1".into()),
        (uncodable, "symbol_count".into()),
    ];
    for (config, expected_error) in cases {
        let error = Node::start(config, NodeHooks::default()).await.err().unwrap().to_string();
        assert!(error.contains(&expected_error), "{error}");
    }
}

#[tokio::test]
async fn node_restarts_in_process_with_its_blocks_under_its_own_or_a_new_key() {
    let network = Network::new();
    let node = network.start_node(1, &[]).await;
    network.submit_records(&node, 0..10).await;
    let handle = node.get_handle();
    let first_status = handle.get_status().await.unwrap();
    stop_node(node).await;
    assert_eq!(handle.get_status().await.err(), Some(NodeStopped));

    for secret_key in [Some([7; 32]), None] {
        let config = NodeConfig { listen: first_status.listen_address, ..network.create_config(1, &[]) };
        let node = Node::start(config, NodeHooks { secret_key, ..NodeHooks::default() }).await.unwrap();
        let status = wait_until_delivered(&node, 10).await;
        assert_eq!(
            status.protocol.peering.node_key == first_status.protocol.peering.node_key,
            secret_key.is_none()
        );
        stop_node(node).await;
    }
}

#[tokio::test]
async fn node_copies_its_blocks_to_a_directory_that_has_replaced_its_own() {
    let network = Network::new();
    let [path, volume] = [1, 2].map(|index| network.create_config(index, &[]).data_directory);
    stop_node(network.start_node(2, &[]).await).await;
    let node = network.start_node(1, &[]).await;
    network.submit_records(&node, 0..20).await;
    std::fs::rename(&path, network.directory.path().join("hidden")).unwrap();
    std::fs::rename(volume, &path).unwrap();
    assert!(matches!(node.wait().await, Err(NodeError::Store(_))));

    let node = network.start_node(1, &[]).await;
    let stream = node.get_handle().open_stream(0, Some(19), false).await.unwrap();
    network.assert_records(&read_stream(stream).await.unwrap(), 0..20);
}

#[tokio::test]
async fn next_node_repeats_a_failed_copy_of_hidden_blocks() {
    let network = Network::new();
    let [path, volume] = [1, 2].map(|index| network.create_config(index, &[]).data_directory);
    stop_node(network.start_node(2, &[]).await).await;
    let log_name = "raw/0000000000.log";
    std::fs::create_dir(volume.join(log_name)).unwrap();
    let node = network.start_node(1, &[]).await;
    network.submit_records(&node, 0..20).await;
    std::fs::rename(&path, network.directory.path().join("hidden")).unwrap();
    std::fs::rename(volume, &path).unwrap();
    assert!(matches!(node.wait().await, Err(NodeError::Store(_))));

    std::fs::remove_dir(path.join(log_name)).unwrap();
    let node = network.start_node(1, &[]).await;
    let stream = node.get_handle().open_stream(0, Some(19), false).await.unwrap();
    network.assert_records(&read_stream(stream).await.unwrap(), 0..20);
}

/// Returns the paths of a data directory that cannot take a pending copy of 20 blocks, and of the hidden directory.
async fn create_pending_copy(network: &Network) -> (PathBuf, PathBuf) {
    let [path, volume] = [1, 2].map(|index| network.create_config(index, &[]).data_directory);
    let hidden = network.directory.path().join("hidden");
    stop_node(network.start_node(2, &[]).await).await;
    std::fs::create_dir(volume.join("raw/0000000000.log")).unwrap();
    let node = network.start_node(1, &[]).await;
    network.submit_records(&node, 0..20).await;
    std::fs::rename(&path, &hidden).unwrap();
    std::fs::rename(volume, &path).unwrap();
    assert!(matches!(node.wait().await, Err(NodeError::Store(_))));
    (path, hidden)
}

/// Puts a new data directory at the vacant path of node 1, and asserts that it receives the 20 hidden blocks.
fn assert_copy_to_new_volume(network: &Network) {
    let NodeConfig { data_directory: path, genesis, .. } = network.create_config(1, &[]);
    drop(Store::open(&path, &genesis).unwrap());
    run_pending_copies(&path, &genesis).unwrap();
    assert_eq!(Store::open_read_only(&path, &genesis).unwrap().check_integrity().unwrap().body_count, 20);
    assert!(!has_pending_copy(&path));
}

#[tokio::test]
async fn copy_of_hidden_blocks_stays_pending_between_an_unmount_and_the_next_mount() {
    let network = Network::new();
    let (path, hidden) = create_pending_copy(&network).await;
    std::fs::remove_dir_all(&path).and_then(|()| std::fs::rename(&hidden, &path)).unwrap();
    run_pending_copies(&path, &network.create_config(1, &[]).genesis).unwrap();
    std::fs::rename(&path, &hidden).unwrap();
    assert_copy_to_new_volume(&network);
}

#[tokio::test]
async fn node_that_starts_in_the_uncovered_directory_ends_its_pending_copy() {
    let network = Network::new();
    let (path, hidden) = create_pending_copy(&network).await;
    std::fs::remove_dir_all(&path).and_then(|()| std::fs::rename(&hidden, &path)).unwrap();
    let node = network.start_node(1, &[]).await;
    assert!(!has_pending_copy(&path));
    stop_node(node).await;
}

#[tokio::test]
async fn copy_of_hidden_blocks_stays_pending_under_a_volume_of_another_genesis() {
    let network = Network::new();
    let (path, _) = create_pending_copy(&network).await;
    let genesis = network.create_config(1, &[]).genesis;
    let mut other_genesis = genesis.clone();
    other_genesis.coding.epoch_bytes += 1;
    std::fs::remove_dir_all(&path).unwrap();
    drop(Store::open(&path, &other_genesis).unwrap());
    run_pending_copies(&path, &genesis).unwrap_err();
    std::fs::remove_dir_all(&path).unwrap();
    assert_copy_to_new_volume(&network);
}

#[tokio::test]
async fn node_halts_a_directory_that_has_replaced_its_own_and_holds_another_branch() {
    // The validators are the same, and the timestamps differ.
    let network = Network::new();
    tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    let other_branch = Network::new();
    let [path, volume] =
        [&network, &other_branch].map(|network| network.create_config(1, &[]).data_directory);
    let other_node = other_branch.start_node(1, &[]).await;
    other_branch.submit_records(&other_node, 0..20).await;
    stop_node(other_node).await;
    let node = network.start_node(1, &[]).await;
    network.submit_records(&node, 0..20).await;
    std::fs::rename(&path, network.directory.path().join("hidden")).unwrap();
    std::fs::rename(volume, &path).unwrap();
    assert!(matches!(node.wait().await, Err(NodeError::Fork(ForkError::Recorded { .. }))));

    let result = Node::start(network.create_config(1, &[]), NodeHooks::default()).await;
    assert!(matches!(result, Err(NodeError::Fork(ForkError::Uncleared { .. }))));
}

/// Returns a held and an abandoned branch. Node 1 of the first has 20 blocks, and has cleared the fork.
async fn create_cleared_fork() -> (Network, Network) {
    // The validators are the same, and the timestamps differ.
    let held = Network::new();
    tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    let abandoned = Network::new();
    let node = held.start_node(1, &[]).await;
    held.submit_records(&node, 0..20).await;
    node.get_handle().submit_blocks(abandoned.encode_records(0..10)).await.unwrap_err();
    assert!(matches!(node.wait().await, Err(NodeError::Fork(_))));
    let store = Store::open(held.create_config(1, &[]).data_directory, &held.genesis).unwrap();
    clear_halt(&store, None).unwrap().pin.unwrap();
    (held, abandoned)
}

#[tokio::test]
async fn hidden_cleared_branch_does_not_replace_the_lost_headers_of_a_volume() {
    // The second directory has only the first of the two blocks in the evidence.
    for block_count in [20, 5] {
        let (held, abandoned) = create_cleared_fork().await;
        let [volume, path] = [&held, &abandoned].map(|network| network.create_config(1, &[]).data_directory);
        std::fs::remove_dir_all(volume.join("headers")).unwrap();
        let node = abandoned.start_node(1, &[]).await;
        abandoned.submit_records(&node, 0..block_count).await;
        std::fs::rename(&path, abandoned.directory.path().join("hidden")).unwrap();
        std::fs::rename(volume, &path).unwrap();
        assert!(matches!(node.wait().await, Err(NodeError::Fork(ForkError::Recorded { .. }))));

        let store = Store::open(&path, &held.genesis).unwrap();
        assert_eq!(store.get_next_height(), 0);
        clear_halt(&store, None).unwrap().pin.unwrap();
        drop(store);
        let node = abandoned.start_node(1, &[]).await;
        held.submit_records(&node, 0..20).await;
        stop_node(node).await;
    }
}

#[tokio::test]
async fn fork_stays_cleared_on_a_volume_that_takes_over_the_chain() {
    let (held, abandoned) = create_cleared_fork().await;
    let [path, volume] = [1, 2].map(|index| held.create_config(index, &[]).data_directory);
    stop_node(held.start_node(2, &[]).await).await;
    let node = held.start_node(1, &[]).await;
    std::fs::rename(&path, held.directory.path().join("hidden")).unwrap();
    std::fs::rename(volume, &path).unwrap();
    assert!(matches!(node.wait().await, Err(NodeError::Store(_))));

    let node = held.start_node(1, &[]).await;
    let error = node.get_handle().submit_blocks(abandoned.encode_records(0..10)).await.unwrap_err();
    assert!(error.to_string().contains("`cistern clear-fork` has pinned"), "{error}");
    stop_node(node).await;
}

#[tokio::test]
async fn stream_ends_at_its_last_height_or_at_the_tip() {
    let network = Network::new();
    let node = network.start_node(1, &[]).await;
    let handle = node.get_handle();
    network.submit_records(&node, 0..200).await;

    let cases = [(0, None, 0..200), (7, Some(7), 7..8), (100, Some(u64::MAX), 100..200), (9, Some(3), 0..0)];
    for (from_height, until_height, expected_heights) in cases {
        let stream = handle.open_stream(from_height, until_height, false).await.unwrap();
        network.assert_records(&read_stream(stream).await.unwrap(), expected_heights);
    }
    let error = handle.open_stream(200, None, false).await.err();
    assert_eq!(error, Some(StreamError::AboveTip { height: 200, next_height: 200 }));
}

#[tokio::test]
async fn following_stream_waits_for_blocks_and_fails_at_shutdown() {
    let network = Network::new();
    let node = network.start_node(1, &[]).await;
    let bounded = node.get_handle().open_stream(5, Some(14), true).await.unwrap();
    let unbounded = node.get_handle().open_stream(0, None, true).await.unwrap();
    network.submit_records(&node, 0..10).await;
    network.submit_records(&node, 10..BLOCK_COUNT).await;

    // `unbounded` is not polled, which must hold up neither another stream nor the shutdown.
    network.assert_records(&read_stream(bounded).await.unwrap(), 5..15);
    stop_node(node).await;
    assert_eq!(read_stream(unbounded).await.err(), Some(StreamError::Stopped(NodeStopped)));
}

#[tokio::test]
async fn clock_offset_decides_readiness() {
    let network = Network::new();
    for (index, clock_offset_ms, is_ready) in [(1, 0, true), (2, 86_400_000, false)] {
        let hooks = NodeHooks { clock_offset_ms, ..NodeHooks::default() };
        let node = Node::start(network.create_config(index, &[]), hooks).await.unwrap();
        network.submit_records(&node, 0..BLOCK_COUNT).await;
        assert_eq!(wait_until_delivered(&node, BLOCK_COUNT).await.protocol.ready, is_ready);
        stop_node(node).await;
    }
}

#[tokio::test]
async fn closed_output_pipe_is_a_fatal_error() {
    let network = Network::new();
    let path = network.directory.path().join("pipe");
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let output = Some(OutputConfig { target: OutputTarget::Path(path.clone()), from_height: None });
    let reader = std::thread::spawn(|| File::open(path).unwrap());
    let config = NodeConfig { output, ..network.create_config(1, &[]) };
    let node = Node::start(config, NodeHooks::default()).await.unwrap();
    drop(reader.join().unwrap());

    // The node may stop before it replies.
    _ = node.get_handle().submit_blocks(network.encode_records(0..10)).await;
    assert!(matches!(node.wait().await, Err(NodeError::Fatal(_))));
}

#[tokio::test]
async fn least_memory_limit_grows_with_the_blocks_and_is_named() {
    use cistern_ledger::ChainParameters;
    use cistern_ledger::reference::ChainBuilder;

    for (max_block_bytes, expected_mib) in [(2_000_000, 64), (32_000_000, 284)] {
        let builder = ChainBuilder::new(&ChainParameters { max_block_bytes, ..Default::default() }).unwrap();
        let directory = tempfile::TempDir::new().unwrap();
        let start_node = |memory_limit_bytes| {
            let defaults = NodeConfig::new(builder.get_genesis().clone(), directory.path());
            let config = NodeConfig { memory_limit_bytes, listen: ([127, 0, 0, 1], 0).into(), ..defaults };
            Node::start(config, NodeHooks::default())
        };
        let error = start_node((expected_mib << 20) - 1).await.err().unwrap().to_string();
        assert!(error.ends_with(&format!("--memory-limit to at least {expected_mib}MiB")), "{error}");
        stop_node(start_node(expected_mib << 20).await.unwrap()).await;
    }
}
