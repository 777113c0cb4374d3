//! Nodes that get blocks from each other.

use std::fs;

use cistern_node::internal::{ImportConfig, ImportInput, import_blocks};
use cistern_node::{Node, NodeConfig, NodeHooks, OutputConfig, OutputTarget, StreamError};

use crate::harness::*;

#[tokio::test]
async fn two_joiners_sync_history_and_follow_the_tip() {
    let network = Network::new();
    let history_count = BLOCK_COUNT - 3;
    let origin = network.start_node(1, &[]).await;
    network.submit_records(&origin, 0..history_count).await;

    let first_joiner = network.start_node(2, &[&origin]).await;
    let output_path = network.directory.path().join("output");
    let output = Some(OutputConfig { target: OutputTarget::Path(output_path.clone()), from_height: None });
    let config = NodeConfig { output, ..network.create_config(3, &[&first_joiner]) };
    let second_joiner = Node::start(config, NodeHooks::default()).await.unwrap();
    // A node that has every block still waits for its first peers to announce their tips.
    for joiner in [&first_joiner, &second_joiner] {
        wait_until(&joiner.get_handle(), |status| status.protocol.ready).await;
    }
    for block_count in history_count..=BLOCK_COUNT {
        network.submit_records(&origin, block_count - 1..block_count).await;
        for joiner in [&first_joiner, &second_joiner] {
            let status = wait_until_delivered(joiner, block_count).await;
            assert!(status.protocol.ready && status.protocol.peering.banned_peer_count == 0, "{status:#?}");
            assert!(status.downloaded_bytes > status.protocol.sealed_bytes, "{status:#?}");
        }
    }

    for node in [origin, first_joiner, second_joiner] {
        stop_node(node).await;
    }
    network.assert_records(&fs::read(output_path).unwrap(), 0..BLOCK_COUNT);
}

#[tokio::test]
async fn stream_fails_at_an_unavailable_block_and_succeeds_once_a_holder_joins() {
    let network = Network::new();
    let archive_path = network.directory.path().join("archive");
    fs::write(&archive_path, network.encode_records(0..BLOCK_COUNT)).unwrap();
    let NodeConfig { genesis, data_directory, .. } = network.create_config(1, &[]);
    let inputs = vec![ImportInput::Path(archive_path)];
    import_blocks(
        ImportConfig { genesis, data_directory, slice_id: None, inputs, memory_limit_bytes: 0 },
        |_| (),
    )
    .unwrap();
    let slice_holder = network.start_node(1, &[]).await;
    let handle = slice_holder.get_handle();
    let result = read_stream(handle.open_stream(0, None, false).await.unwrap()).await;
    assert_eq!(result.err(), Some(StreamError::Unavailable { height: 0 }));

    let raw_holder = network.start_node(2, &[]).await;
    network.submit_records(&raw_holder, 0..BLOCK_COUNT).await;
    stop_node(raw_holder).await;
    let raw_holder = network.start_node(2, &[&slice_holder]).await;
    wait_until(&handle, |status| status.protocol.peering.connected_peer_count == 1).await;
    let stream = read_stream(handle.open_stream(0, None, false).await.unwrap()).await;
    network.assert_records(&stream.unwrap(), 0..BLOCK_COUNT);
    stop_node(raw_holder).await;
    stop_node(slice_holder).await;
}
