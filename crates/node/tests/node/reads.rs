//! Reads of one block through the library.

use std::time::Duration;

use bytes::Bytes;
use cistern_node::{Node, NodeConfig, NodeHooks, StreamError};
use futures_util::{FutureExt, TryStreamExt};

use crate::harness::*;

const MAX_READ_COUNT: u64 = 128;

#[tokio::test]
async fn paused_reads_are_limited_and_resume_on_a_runtime_without_timers() {
    let network = Network::new();
    // The bodies of the reads are four times the budget for stored blocks.
    let config = NodeConfig { memory_limit_bytes: 64 << 20, ..network.create_config(0, &[]) };
    let node = Node::start(config, NodeHooks::default()).await.unwrap();
    network.submit_records(&node, 0..BLOCK_COUNT).await;
    let (handle, mut reads) = (node.get_handle(), Vec::new());
    let heights = (0..BLOCK_COUNT).filter(|&height| network.records[height as usize].body.len() > 40_000);
    for height in heights.take(MAX_READ_COUNT as usize) {
        let mut stream = handle.open_stream(height, Some(height), false).await.unwrap();
        reads.push((height, stream.try_next().await.unwrap().unwrap(), stream));
    }
    let error = handle.open_stream(0, Some(0), false).await.err();
    assert_eq!(error, Some(StreamError::LimitReached { max_count: MAX_READ_COUNT as usize, kind: "reads" }));
    let finish_reads = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        for (height, first_piece, stream) in reads {
            let pieces: Vec<Bytes> = runtime.block_on(stream.try_collect()).unwrap();
            network.assert_records(&[first_piece.to_vec(), pieces.concat()].concat(), height..height + 1);
        }
    };
    tokio::task::spawn_blocking(finish_reads).await.unwrap();
}

#[tokio::test]
async fn read_above_the_tip_fails_or_waits_for_its_block_or_the_stop() {
    let network = Network::new();
    let node = network.start_node(0, &[]).await;
    let handle = node.get_handle();
    let error = handle.open_stream(5, Some(5), false).await.err();
    assert_eq!(error, Some(StreamError::AboveTip { height: 5, next_height: 0 }));
    let early_read = handle.open_stream(5, Some(5), true).await.unwrap();
    let late_read = handle.open_stream(50, Some(50), true).await.unwrap();
    network.submit_records(&node, 0..10).await;
    network.assert_records(&read_stream(early_read).await.unwrap(), 5..6);
    stop_node(node).await;
    assert!(matches!(read_stream(late_read).await, Err(StreamError::Stopped(_))));
}

#[tokio::test]
async fn reads_that_await_a_certificate_do_not_block_that_of_a_certified_block() {
    let mut network = Network::new();
    network.records[2..100].iter_mut().for_each(|record| record.certificate = None);
    // The seed never answers, so the missing certificates are awaited.
    let seed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let seeds = vec![seed.local_addr().unwrap().to_string()];
    let config = NodeConfig { seeds, ..network.create_config(0, &[]) };
    let node = network.start_node(0, &[]).await;
    network.submit_records(&node, 0..101).await;
    stop_node(node).await;
    // Without this record, the blocks are like those of a peer.
    cistern_store::Store::open(&config.data_directory, &config.genesis)
        .unwrap()
        .write_blob("first-hand-heights", &[])
        .unwrap();
    let node = Node::start(config, NodeHooks::default()).await.unwrap();
    let (handle, mut reads) = (node.get_handle(), Vec::new());
    for height in 2..50 {
        reads.push(handle.open_stream(height, Some(height), false).await.unwrap());
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let read = handle.open_stream(1, Some(1), false).await.unwrap();
    network.assert_records(&read_stream(read).await.unwrap(), 1..2);
    assert!(
        reads.iter_mut().all(|read| read.try_next().now_or_never().is_none()),
        "an earlier read has ended"
    );
}
