//! The certificates that a delivery holds in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cistern_node::internal::create_channel_sink;
use cistern_protocol::{BlockOrigin, Job, StreamId};

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

#[test]
fn stream_reads_large_certificates_only_as_its_consumer_takes_them() {
    let chain = Chain::generate_with_large_certificates();
    let (mut harness, (sink, receiver)) = (Harness::with_blocks(&chain), create_channel_sink());
    let open_count = Arc::new(AtomicUsize::new(0));
    let hook_count = open_count.clone();
    let count_open = move || {
        hook_count.fetch_add(usize::from(std::thread::current().name() == Some("output")), Ordering::SeqCst);
    };
    assert!(harness.file_system.open_hook.set(Box::new(count_open)).is_ok());
    harness.executor.add_stream(StreamId::OUTPUT, sink);
    harness.executor.run_job(Job::Deliver {
        stream: StreamId::OUTPUT,
        heights: 0..BLOCK_COUNT,
        origin: BlockOrigin::Raw,
        certified_heights: Vec::new(),
    });

    // The channel takes less than the certificates of one of the four files.
    let (mut received, expected) =
        (receiver.recv_blocking().unwrap().to_vec(), chain.encode_stream(0..BLOCK_COUNT));
    let open_count = open_count.load(Ordering::SeqCst);
    while received.len() < expected.len() {
        received.extend(receiver.recv_blocking().unwrap());
    }
    assert!((1..=2).contains(&open_count), "open_count is {open_count}");
    assert!(received == expected);
    assert_eq!(harness.wait_for_delivery(), (BLOCK_COUNT, Ok(())));
}
