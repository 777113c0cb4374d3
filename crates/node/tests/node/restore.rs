//! Blocks that are submitted again after the node has pruned them.

use cistern_node::internal::{ImportConfig, ImportInput, import_blocks};
use cistern_node::{Node, NodeConfig, NodeStatus};

use crate::harness::*;

const HOLDER_COUNT: u8 = 5;

async fn wait_until_pruned(node: &Node) -> NodeStatus {
    wait_until(&node.get_handle(), |status| {
        status.protocol.unsaved_epoch_count == 0 && status.stored_bytes < status.protocol.sealed_bytes / 3
    })
    .await
}

#[tokio::test]
async fn submitted_history_is_pruned_again_while_it_is_saved_and_is_kept_once_it_is_lost() {
    let mut network = Network::new();
    network.genesis.coding.min_saved_slices = 3;
    let archive_path = network.directory.path().join("archive");
    std::fs::write(&archive_path, network.encode_records(0..BLOCK_COUNT)).unwrap();
    let origin = network.start_node(1, &[]).await;
    network.submit_records(&origin, 0..BLOCK_COUNT).await;
    let mut holders = Vec::new();
    for index in 10..10 + HOLDER_COUNT {
        let NodeConfig { genesis, data_directory, .. } = network.create_config(index, &[]);
        let (slice_id, inputs) = (Some(index.into()), vec![ImportInput::Path(archive_path.clone())]);
        import_blocks(
            ImportConfig { genesis, data_directory, slice_id, inputs, memory_limit_bytes: 0 },
            |_| (),
        )
        .unwrap();
        holders.push(network.start_node(index, &[&origin]).await);
    }
    wait_until_pruned(&origin).await;
    network.submit_records(&origin, 0..BLOCK_COUNT).await;
    assert!(wait_until_pruned(&origin).await.protocol.saved_height.is_some());

    for holder in holders {
        stop_node(holder).await;
    }
    wait_until(&origin.get_handle(), |status| status.protocol.peering.connected_peer_count == 0).await;
    // The first epoch is restored within the lifetime of its last proof, and the second across a restart.
    for height in 0..200 {
        network.submit_records(&origin, height..height + 1).await;
    }
    stop_node(origin).await;
    let origin = network.start_node(1, &[]).await;
    let mut next_height = 200;
    while next_height < BLOCK_COUNT {
        let records = network.encode_records(next_height..next_height + 1);
        let height = origin.get_handle().submit_blocks(records).await.unwrap();
        assert!(height > std::mem::replace(&mut next_height, height));
    }
    let joiner = network.start_node(2, &[&origin]).await;
    wait_until_delivered(&joiner, BLOCK_COUNT).await;
    let stream = joiner.get_handle().open_stream(0, None, false).await.unwrap();
    network.assert_records(&read_stream(stream).await.unwrap(), 0..BLOCK_COUNT);
    assert_eq!(origin.get_handle().get_status().await.unwrap().protocol.saved_height, None);
}
