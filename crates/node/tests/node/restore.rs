//! Raw blocks that were submitted again or imported in parts, which only a new proof prunes.

use std::ops::Range;

use cistern_node::internal::{ImportConfig, ImportInput, ImportSummary, import_blocks};
use cistern_node::{Node, NodeConfig, NodeStatus};

use crate::harness::*;

const HOLDER_COUNT: u8 = 5;

async fn wait_until_pruned(node: &Node) -> NodeStatus {
    wait_until(&node.get_handle(), |status| {
        status.protocol.unsaved_epoch_count == 0 && status.stored_bytes < status.protocol.sealed_bytes / 3
    })
    .await
}

fn import_heights(network: &Network, node_index: u8, heights: Range<u64>) -> ImportSummary {
    let archive_path = network.directory.path().join("archive");
    std::fs::write(&archive_path, network.encode_records(heights)).unwrap();
    let NodeConfig { genesis, data_directory, .. } = network.create_config(node_index, &[]);
    let (slice_id, inputs) = (Some(node_index.into()), vec![ImportInput::Path(archive_path)]);
    import_blocks(ImportConfig { genesis, data_directory, slice_id, inputs, memory_limit_bytes: 0 }, |_| ())
        .unwrap()
}

#[tokio::test]
async fn epochs_that_span_two_imports_are_pruned_once_they_are_saved() {
    let mut network = Network::new();
    network.genesis.coding.min_saved_slices = 3;
    let summaries = Vec::from_iter(
        (0..BLOCK_COUNT)
            .step_by(100)
            .map(|height| import_heights(&network, 1, height..BLOCK_COUNT.min(height + 100))),
    );
    assert!(summaries.last().unwrap().raw_epoch_count > 1);
    let importer = network.start_node(1, &[]).await;
    let mut holders = Vec::new();
    for index in 10..10 + HOLDER_COUNT {
        import_heights(&network, index, 0..BLOCK_COUNT);
        holders.push(network.start_node(index, &[&importer]).await);
    }
    wait_until_pruned(&importer).await;
}

#[tokio::test]
async fn submitted_history_is_pruned_again_while_it_is_saved_and_is_kept_once_it_is_lost() {
    let mut network = Network::new();
    network.genesis.coding.min_saved_slices = 3;
    let origin = network.start_node(1, &[]).await;
    network.submit_records(&origin, 0..BLOCK_COUNT).await;
    let mut holders = Vec::new();
    for index in 10..10 + HOLDER_COUNT {
        import_heights(&network, index, 0..BLOCK_COUNT);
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
