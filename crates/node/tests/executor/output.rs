//! Delivery to channels, pipes and devices.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use cistern_node::internal::{create_channel_sink, open_output};
use cistern_node::{OutputConfig, OutputError, OutputTarget};
use cistern_protocol::{BlockOrigin, Job, Request, StreamId};
use rustix::fs::{CWD, Mode, mkfifoat};
use tempfile::TempDir;

use crate::chain::{BLOCK_COUNT, Chain};
use crate::harness::Harness;

/// Makes `path` the output of `harness`, and returns its first height.
fn add_output(
    harness: &Harness,
    chain: &Chain,
    path: &Path,
    from_height: Option<u64>,
) -> Result<u64, OutputError> {
    let config = OutputConfig { target: OutputTarget::Path(path.into()), from_height };
    let (sink, needs) = open_output(&config, u64::MAX, &chain.genesis, &harness.store)?;
    harness.executor.add_stream(StreamId::OUTPUT, sink);
    Ok(needs.heights.start)
}

/// Makes a new FIFO the output, and runs `consume` with its path on another thread.
fn add_fifo<T: Send + 'static>(
    harness: &Harness,
    chain: &Chain,
    from_height: u64,
    consume: fn(&Path) -> T,
) -> thread::JoinHandle<T> {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("fifo");
    mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
    let consumer = thread::spawn(move || consume(&directory.path().join("fifo")));
    assert_eq!(add_output(harness, chain, &path, Some(from_height)).unwrap(), from_height);
    consumer
}

#[test]
fn fifo_gets_the_stream_from_the_given_height() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    let consumer = add_fifo(&harness, &chain, 250, |path| fs::read(path).unwrap());
    assert_eq!(harness.deliver_blocks(250..BLOCK_COUNT, BlockOrigin::Raw), (BLOCK_COUNT, Ok(())));
    harness.executor.shutdown();
    chain.assert_stream(&consumer.join().unwrap(), 250..BLOCK_COUNT);
}

#[test]
fn unread_pipe_keeps_its_bytes_while_later_epochs_are_decoded() {
    let chain = Chain::generate_with_large_symbols();
    let mut harness = Harness::with_headers(&chain);
    let consumer = add_fifo(&harness, &chain, 0, |path| File::open(path).unwrap());
    let mut read_end = consumer.join().unwrap();
    // Each part fits in the pipe, and is read only after its decoder's memory was released and replaced.
    let mut output = Vec::new();
    for heights in [0..8, 8..16, 16..24] {
        harness.decode_epoch(&chain, 0, None);
        assert_eq!(harness.deliver_blocks(heights.clone(), BlockOrigin::Decoder(0)), (heights.end, Ok(())));
        for epoch in [0, 2] {
            harness.run_job(Job::CloseDecoder(epoch));
        }
        harness.decode_epoch(&chain, 2, None);
        read_end
            .by_ref()
            .take(chain.encode_stream(heights).len() as u64 - 1000)
            .read_to_end(&mut output)
            .unwrap();
    }
    harness.executor.shutdown();
    read_end.read_to_end(&mut output).unwrap();
    chain.assert_stream(&output, 0..24);
}

#[test]
fn closed_pipe_is_fatal() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    let consumer =
        add_fifo(&harness, &chain, 0, |path| File::open(path).unwrap().read_exact(&mut [0; 100]).unwrap());
    assert!(matches!(harness.deliver_blocks(0..300, BlockOrigin::Raw), (0..300, Err(_))));
    assert!(harness.fatal_errors[0].contains("the reader closed the pipe"), "{:?}", harness.fatal_errors);
    consumer.join().unwrap();
}

#[test]
fn shutdown_returns_although_nobody_reads_the_pipe() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    let consumer = add_fifo(&harness, &chain, 0, |path| {
        let mut file = File::open(path).unwrap();
        file.read_exact(&mut [0; 100]).unwrap();
        file
    });
    harness.executor.run_job(Job::Deliver {
        stream: StreamId::OUTPUT,
        heights: 0..300,
        origin: BlockOrigin::Raw,
        certified_heights: Vec::new(),
    });
    let read_end = consumer.join().unwrap();
    harness.executor.shutdown();
    drop(read_end);
    assert!(harness.wait_for_delivery().0 < 300);
}

#[test]
fn full_device_is_a_local_error_and_null_device_takes_everything() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    add_output(&harness, &chain, Path::new("/dev/full"), None).unwrap();
    let (next_height, result) = harness.deliver_blocks(0..100, BlockOrigin::Raw);
    assert!(next_height == 0 && result.unwrap_err().0.contains("No space left"));
    assert!(harness.fatal_errors.is_empty());

    add_output(&harness, &chain, Path::new("/dev/null"), None).unwrap();
    assert_eq!(harness.deliver_blocks(0..100, BlockOrigin::Raw), (100, Ok(())));
}

#[test]
fn stalled_channel_blocks_only_its_own_delivery_until_it_is_removed() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    let (sink, receiver) = create_channel_sink();
    harness.executor.add_stream(StreamId(1), sink);
    harness.executor.run_job(Job::Deliver {
        stream: StreamId(1),
        heights: 0..300,
        origin: BlockOrigin::Raw,
        certified_heights: Vec::new(),
    });
    receiver.recv_blocking().unwrap();

    add_output(&harness, &chain, Path::new("/dev/null"), None).unwrap();
    assert_eq!(harness.deliver_blocks(0..300, BlockOrigin::Raw), (300, Ok(())));
    harness.serve_request(Request::Bodies { heights: 0..1 }).unwrap();

    harness.executor.remove_stream(StreamId(1));
    assert_eq!(harness.wait_for_delivery(), (0, Ok(())));
    assert!(receiver.is_closed());
}

#[test]
fn delivery_fails_if_an_expected_certificate_is_no_longer_stored() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    let consumer = add_fifo(&harness, &chain, 0, |path| fs::read(path).unwrap());
    let height = (1..BLOCK_COUNT)
        .find(|&height| harness.store.read_certificates(height..height + 1).unwrap().is_empty())
        .unwrap();
    let (stream, origin) = (StreamId::OUTPUT, BlockOrigin::Raw);
    harness.executor.run_job(Job::Deliver {
        stream,
        heights: 0..height + 1,
        origin,
        certified_heights: vec![height],
    });
    let (next_height, result) = harness.wait_for_delivery();
    assert_eq!(result.unwrap_err().0, format!("the certificate of height {height} is no longer stored"));
    harness.executor.shutdown();
    assert!(next_height == 0 && consumer.join().unwrap().is_empty());
}

#[test]
fn closed_output_is_confirmed_only_after_its_consumer_took_a_whole_record() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    let consumer = add_fifo(&harness, &chain, 0, |path| {
        let (mut file, mut output) = (File::open(path).unwrap(), vec![0; 100]);
        file.read_exact(&mut output).unwrap();
        (file, output)
    });
    harness.executor.run_job(Job::Deliver {
        stream: StreamId::OUTPUT,
        heights: 0..300,
        origin: BlockOrigin::Raw,
        certified_heights: Vec::new(),
    });
    let (mut read_end, mut output) = consumer.join().unwrap();
    let (sender, reply) = mpsc::channel();
    harness.executor.close_output(move |result| sender.send(result).unwrap());
    // This is longer than a shutdown waits.
    assert!(reply.recv_timeout(Duration::from_secs(3)).is_err());

    let consumer = thread::spawn(move || read_end.read_to_end(&mut output).map(|_| output));
    reply.recv().unwrap().unwrap();
    let (next_height, result) = harness.wait_for_delivery();
    harness.executor.shutdown();
    assert!(result.is_ok() && (1..300).contains(&next_height), "{next_height}, {result:?}");
    chain.assert_stream(&consumer.join().unwrap().unwrap(), 0..next_height);
}

#[test]
fn output_whose_last_write_failed_is_not_confirmed() {
    let chain = Chain::new();
    let mut harness = Harness::with_blocks(&chain);
    add_output(&harness, &chain, Path::new("/dev/full"), None).unwrap();
    harness.deliver_blocks(0..100, BlockOrigin::Raw).1.unwrap_err();
    let (sender, reply) = mpsc::channel();
    harness.executor.close_output(move |result| sender.send(result).unwrap());
    assert!(reply.recv().unwrap().unwrap_err().to_string().contains("the write of the last record failed"));
}

#[test]
fn shutdown_releases_the_store_although_the_thread_of_a_removed_stream_is_slow() {
    use std::sync::{Arc, mpsc};

    use cistern_node::internal::{Executor, ExecutorOptions, Report, create_channel_sink};
    use cistern_protocol::{Job, Outcome};

    let chain = Chain::new();
    let harness = Harness::with_blocks(&chain);
    let (reference_count, (sender, deliveries)) = (Arc::strong_count(&harness.store), mpsc::channel());
    let delay_delivery = move |report| {
        if let Report::Outcome(Outcome::Delivered { .. }) = report {
            sender.send(()).unwrap();
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
    };
    let options = ExecutorOptions {
        archive: None,
        decode_budget_bytes: u64::MAX,
        scratch_directory: harness.scratch_directory.path().into(),
        allows_missing_certificates: false,
        rebuild_start_height: None,
    };
    let executor = Executor::start(
        chain.genesis.clone(),
        harness.store.clone(),
        harness.pool.clone(),
        options,
        delay_delivery,
    );
    let stream = StreamId(1);
    executor.add_stream(stream, create_channel_sink().0);
    executor.run_job(Job::Deliver {
        stream,
        heights: 0..1,
        origin: BlockOrigin::Raw,
        certified_heights: Vec::new(),
    });
    deliveries.recv().unwrap();
    executor.remove_stream(stream);
    executor.shutdown();
    drop(executor);
    assert_eq!(Arc::strong_count(&harness.store), reference_count);
}
