//! `cistern get` without a node, `--role`, `--cache-limit` and `--monthly-upload-limit`.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;

use crate::coverage::run_command;
use crate::support::{RunningNode, Workspace, run_expecting, wait_until};

/// Two sealed epochs and a tail.
const BLOCK_COUNT: u64 = 300;
const BODY_BYTES: u64 = 64 << 10;

/// Starts a node that holds `0..block_count` raw.
fn start_source(workspace: &Workspace, block_count: u64, flags: &str) -> RunningNode {
    let node = RunningNode::start(workspace.create_node_command(&format!("node --data-dir source {flags}")));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..block_count)).0, 200);
    node
}

fn start_reader(workspace: &Workspace, source: &RunningNode, flags: &str) -> RunningNode {
    let arguments = format!("node --role reader --data-dir reader --peer {} {flags}", source.listen_address);
    let reader = RunningNode::start(workspace.create_node_command(&arguments));
    reader.wait_for_status(|status| status["header_height"] == source.get_status()["header_height"]);
    reader
}

fn get_byte_count(node: &RunningNode, field: &str) -> u64 {
    node.get_status()[field].as_u64().unwrap()
}

fn count_files(workspace: &Workspace, directory: &str) -> usize {
    fs::read_dir(workspace.get_path(directory)).into_iter().flatten().count()
}

#[test]
fn get_reads_and_proves_one_block_without_a_node() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    let network = format!("--genesis genesis.toml --peer {}", source.listen_address);
    let run_get = |arguments: &str, exit_code, cause| {
        run_expecting(&mut workspace.create_command(&format!("get {arguments} {network}")), exit_code, cause)
    };
    for height in [19, 290] {
        let uploaded_bytes = get_byte_count(&source, "uploaded_bytes");
        workspace.chain.assert_stream(&run_get(&height.to_string(), 0, ""), height..height + 1);
        let byte_count = get_byte_count(&source, "uploaded_bytes") - uploaded_bytes;
        assert!(byte_count < 4 * BODY_BYTES, "{byte_count} bytes for height {height}");
    }
    workspace.write_file("proof", run_get("131 --proof --data-dir headers", 0, ""));
    run_command(&workspace, "verify-proof --genesis genesis.toml --height 131 proof", 0, "");
    run_get("300 --data-dir headers", 1, "above the known tip");
    run_get("5 --api 127.0.0.1:1", 2, "cannot be used with");
    drop(source);
    run_get("5 --timeout-s 1", 3, "no peer is connected");
}

#[test]
fn reader_outputs_from_a_height_and_keeps_no_sealed_block() {
    let workspace = Workspace::new(400);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    let reader = start_reader(&workspace, &source, "--output out --from-height 270");
    reader.wait_for_status(|status| status["delivered_height"] == BLOCK_COUNT - 1);
    source.post_blocks(workspace.chain.encode_records(BLOCK_COUNT..400));
    let status =
        reader.wait_for_status(|status| status["delivered_height"] == 399 && status["ready"] == true);
    workspace.chain.assert_stream(&workspace.read_file("out"), 270..400);
    assert!(status["downloaded_bytes"].as_u64().unwrap() < 200 * BODY_BYTES, "{status}");
    // Only the log of the unsealed tail remains.
    wait_until(|| (count_files(&workspace, "reader/raw") == 1).then_some(()));
    assert_eq!(count_files(&workspace, "reader/slices"), 0);
    assert_eq!(source.get_json("/v1/peers").1["peers"][0]["is_temporary"], true);
    assert_eq!(reader.post_blocks(workspace.chain.encode_records(390..400)).0, 503);

    drop(reader);
    let status = start_reader(&workspace, &source, "").wait_for_status(|status| status["ready"] == true);
    assert!(status["local_error"].is_null(), "{status}");
}

#[test]
fn reader_refuses_a_directory_that_another_role_has_stored_blocks_in() {
    let workspace = Workspace::new(20);
    let start_node = |role| workspace.create_node_command(&format!("node --data-dir source --role {role}"));
    RunningNode::start(start_node("reader")).stop(Signal::TERM);
    start_source(&workspace, 20, "").stop(Signal::TERM);
    run_expecting(&mut start_node("reader"), 2, "give a reader a new data directory");
    run_expecting(start_node("storage").args(["--output", "out"]), 2, "excludes --output");
}

#[test]
fn storage_node_acts_as_a_full_one_in_a_network_that_cannot_save() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    let arguments = format!("node --role storage --data-dir storage --peer {}", source.listen_address);
    let node = RunningNode::start(workspace.create_node_command(&arguments));
    let status = node.wait_for_status(|status| {
        status["unsaved_epoch_count"] == 2 && status["held_height"] == BLOCK_COUNT - 1
    });
    assert_eq!([&status["role"], &status["acting_role"]], ["storage", "full"]);
}

#[test]
fn cache_answers_repeated_reads_within_its_limit_and_across_restarts() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    let read_blocks = |reader: &RunningNode| {
        workspace.chain.assert_stream(&reader.get_bytes("/v1/blocks?from=20&until=29"), 20..30);
        workspace.chain.assert_stream(&reader.get_bytes("/v1/blocks/150"), 150..151);
    };
    let reader = start_reader(&workspace, &source, "--cache-limit 1MiB");
    workspace.chain.assert_stream(&reader.get_bytes("/v1/blocks?from=0&until=9"), 0..10);
    read_blocks(&reader);
    // Each record takes 68 KiB.
    assert_eq!(
        (count_files(&workspace, "reader/read-cache"), get_byte_count(&reader, "cached_bytes")),
        (15, 1020 << 10)
    );
    drop(reader);

    let damaged_path = format!("reader/read-cache/{}.record", workspace.chain.get_header(25).id);
    let mut bytes = workspace.read_file(&damaged_path);
    bytes[1000] ^= 1;
    workspace.write_file(&damaged_path, bytes);
    let reader = start_reader(&workspace, &source, "--cache-limit 1MiB");
    read_blocks(&reader);
    let byte_count = get_byte_count(&reader, "downloaded_bytes");
    assert!((BODY_BYTES..5 * BODY_BYTES).contains(&byte_count), "{byte_count} bytes for one damaged block");
    drop(reader);

    workspace.write_file("reader/read-cache/notes.txt", "not the cache's");
    start_reader(&workspace, &source, "");
    assert_eq!(count_files(&workspace, "reader/read-cache"), 1);
}

#[test]
fn node_at_its_monthly_upload_limit_serves_nothing_and_is_no_holder_also_after_a_restart() {
    const LIMIT_BYTES: u64 = 8 << 20;
    let workspace = Workspace::new(BLOCK_COUNT);
    let start_limited = |limit_bytes: u64| {
        let listen = format!("{}:27410", workspace.ip);
        start_source(
            &workspace,
            BLOCK_COUNT,
            &format!("--listen {listen} --monthly-upload-limit {limit_bytes}"),
        )
    };
    let mut source = start_limited(LIMIT_BYTES);
    let arguments = format!("node --data-dir joiner --download-limit 4MB/s --peer {}", source.listen_address);
    let joiner = RunningNode::start(workspace.create_node_command(&arguments));
    let wait_for_temporary_peer = || {
        wait_until(|| {
            let peer = joiner.get_json("/v1/peers").1["peers"].get(0)?.clone();
            (peer["is_temporary"] == true && peer["header_height"] == BLOCK_COUNT - 1).then_some(peer)
        })
    };
    assert!(wait_for_temporary_peer()["slice_id"].is_null());
    assert_eq!(source.get_status()["is_upload_paused"], true);
    source.stop(Signal::TERM);

    let mut source = start_limited(LIMIT_BYTES);
    wait_for_temporary_peer();
    let uploaded_bytes = get_byte_count(&source, "monthly_uploaded_bytes");
    assert!((LIMIT_BYTES / 16 * 15..=LIMIT_BYTES).contains(&uploaded_bytes), "{uploaded_bytes}");
    source.stop(Signal::TERM);

    let _source = start_limited(10 * LIMIT_BYTES);
    joiner.wait_for_status(|status| status["held_height"] == BLOCK_COUNT - 1);
}

#[test]
fn upload_limit_yields_to_a_drain_only_until_that_has_ended() {
    const LIMIT_BYTES: u64 = 4 << 20;
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, &format!("--monthly-upload-limit {LIMIT_BYTES}"));
    let seed = source.listen_address;
    let mut successor = RunningNode::start(
        workspace.create_node_command(&format!("node --data-dir successor --peer {seed}")),
    );
    let arguments = format!(
        "drain --api {} --successor {} --timeout-s 120",
        source.api_address, successor.listen_address
    );
    run_expecting(&mut workspace.create_command(&arguments), 0, "");
    successor.stop(Signal::TERM);
    let drained_bytes = get_byte_count(&source, "monthly_uploaded_bytes");
    assert!(drained_bytes > LIMIT_BYTES, "{drained_bytes}");
    let arguments = format!("rebuild --data-dir joiner --timeout-s 3 --peer {seed}");
    run_expecting(&mut workspace.create_node_command(&arguments), 3, "");
    assert!(get_byte_count(&source, "monthly_uploaded_bytes") < drained_bytes + (1 << 20));
}

#[test]
fn upload_limit_applies_after_the_restart_of_a_drained_node_until_the_drain_is_repeated() {
    let (workspace, flags) = (Workspace::new(BLOCK_COUNT), "--monthly-upload-limit 4MiB");
    let start_node =
        |flags: &str| RunningNode::start(workspace.create_node_command(&format!("node {flags}")));
    let drain_node = |source: &RunningNode, directory: &str| {
        let successor = start_node(&format!("--data-dir {directory} --peer {}", source.listen_address));
        let arguments = format!(
            "drain --api {} --successor {} --timeout-s 120",
            source.api_address, successor.listen_address
        );
        run_expecting(&mut workspace.create_command(&arguments), 0, "");
    };
    let mut source = start_source(&workspace, BLOCK_COUNT, flags);
    drain_node(&source, "first");
    source.stop(Signal::KILL);
    let source = start_node(&format!("--data-dir source {flags}"));
    assert_eq!(source.get_json("/v1/drain").1["is_drained"], false);
    let arguments = format!("rebuild --data-dir joiner --timeout-s 3 --peer {}", source.listen_address);
    run_expecting(&mut workspace.create_node_command(&arguments), 3, "");
    assert_eq!(get_byte_count(&source, "uploaded_bytes"), 0);
    drain_node(&source, "second");
}

#[test]
#[ignore = "uploads 480 MiB"]
fn node_uses_15_16_of_a_large_monthly_upload_limit() {
    const LIMIT_BYTES: u64 = 512 << 20;
    const LARGE_BLOCK_COUNT: u64 = 8400;
    let workspace = Workspace::new(LARGE_BLOCK_COUNT);
    let source = start_source(&workspace, 1, &format!("--monthly-upload-limit {LIMIT_BYTES}"));
    // Each batch ends at a checkpoint.
    for height in (1..LARGE_BLOCK_COUNT).step_by(256) {
        let heights = height..LARGE_BLOCK_COUNT.min(height + 256);
        assert_eq!(source.post_blocks(workspace.chain.encode_records(heights)).0, 200);
    }
    let arguments =
        format!("node --data-dir joiner --download-limit 100MB/s --peer {}", source.listen_address);
    let _joiner = RunningNode::start(workspace.create_node_command(&arguments));
    source.wait_for_status(|status| status["is_upload_paused"] == true);
    let uploaded_bytes = get_byte_count(&source, "monthly_uploaded_bytes");
    assert!((LIMIT_BYTES / 16 * 15..=LIMIT_BYTES).contains(&uploaded_bytes), "{uploaded_bytes}");
}

#[test]
fn reader_rebuild_ends_at_until_height() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    for heights in [10..20, 270..280] {
        let (from, until) = (heights.start, heights.end - 1);
        let arguments = format!(
            "rebuild --role reader --data-dir reader --peer {} --output {from}.blocks --from-height {from} \
             --until-height {until} --timeout-s 20",
            source.listen_address
        );
        run_expecting(&mut workspace.create_node_command(&arguments), 0, "");
        workspace.chain.assert_stream(&workspace.read_file(&format!("{from}.blocks")), heights);
    }
}

#[test]
fn ready_node_never_refuses_a_read_of_the_next_block() {
    // A node is ready only with one of the newest blocks, so each round has few arrivals.
    let heights = 115..127;
    for _ in 0..10 {
        let workspace = Workspace::new(heights.end);
        let node = &start_source(&workspace, 100, "");
        let post_block =
            |height| assert_eq!(node.post_blocks(workspace.chain.encode_certified_record(height)).0, 200);
        (100..heights.start).for_each(post_block);
        node.wait_for_status(|status| status["ready"] == true);
        let poll_blocks = |path: &str| {
            let mut height = heights.start;
            while height < heights.end {
                let status = node.send_request("GET", &format!("{path}{height}"), &[], ()).status();
                assert!(matches!(status.as_u16(), 200 | 404), "{path}{height}: {status}");
                height += u64::from(status == 200);
            }
        };
        std::thread::scope(|scope| {
            for path in ["/v1/headers/", "/v1/blocks/", "/v1/blocks?from="].repeat(2) {
                scope.spawn(|| poll_blocks(path));
            }
            heights.clone().for_each(post_block);
        });
    }
}

#[test]
fn verify_expects_no_slice_in_the_directory_of_a_reader() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    start_reader(&workspace, &source, "").stop(Signal::TERM);
    let arguments = "verify --genesis genesis.toml --data-dir reader";
    assert!(!run_command(&workspace, arguments, 0, "").contains("missing"));
    // Another role needs the slices.
    RunningNode::start(workspace.create_node_command("node --data-dir reader")).stop(Signal::TERM);
    run_command(&workspace, arguments, 1, "lacks the slices of 2 sealed epochs");
}

#[test]
fn reader_ends_the_report_of_lost_bodies_and_certificates_without_a_read() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    let mut reader = start_reader(&workspace, &source, "");
    let records = reader.get_bytes("/v1/blocks?from=0");
    reader.stop(Signal::TERM);
    let paths = ["reader/raw", "reader/headers"].into_iter().flat_map(|directory| {
        fs::read_dir(workspace.get_path(directory)).into_iter().flatten().map(|entry| entry.unwrap().path())
    });
    let paths = Vec::from_iter(paths.filter(|path| {
        path.extension().is_some_and(|extension| extension == "certificates")
            || path.ends_with("raw/0000000002.log")
    }));
    assert!(paths.len() >= 2, "{paths:?}");
    paths.into_iter().for_each(|path| fs::remove_file(path).unwrap());

    let mut reader = start_reader(&workspace, &source, "");
    reader.wait_for_status(|status| status["ready"] == true && status["local_error"].is_null());
    reader.stop(Signal::TERM);
    run_command(&workspace, "verify --genesis genesis.toml --data-dir reader", 0, "");
    assert!(start_reader(&workspace, &source, "").get_bytes("/v1/blocks?from=0") == records);
}

#[test]
fn cold_range_searches_for_its_blocks_only_once_with_a_cache() {
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    let reader = start_reader(&workspace, &source, "--cache-limit 10MiB");
    workspace.chain.assert_stream(&reader.get_bytes("/v1/blocks/20"), 20..21);
    // Each search for droplets fails after 1 s.
    let start_time = std::time::Instant::now();
    workspace.chain.assert_stream(&reader.get_bytes("/v1/blocks?from=10&until=41"), 10..42);
    assert!(start_time.elapsed().as_secs() < 20, "{:?}", start_time.elapsed());
    drop(source);
    workspace.chain.assert_stream(&reader.get_bytes("/v1/blocks?from=10&until=41"), 10..42);
}

#[test]
fn reads_that_have_waited_for_their_budget_use_the_cache() {
    const HEIGHT_COUNT: u64 = 110;
    const REPEAT_COUNT: u64 = 24;
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    // The budget for fetched blocks admits 48 reads at a time.
    let reader = start_reader(&workspace, &source, "--memory-limit 64MiB --cache-limit 10MiB");
    let initial_bytes = get_byte_count(&reader, "downloaded_bytes");
    source.send_signal(Signal::STOP);
    let heights = (0..HEIGHT_COUNT).chain(0..REPEAT_COUNT).map(|index| 2 * index);
    let streams = Vec::from_iter(heights.map(|height| {
        let mut stream = TcpStream::connect(reader.api_address).unwrap();
        write!(stream, "GET /v1/blocks/{height} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
            .unwrap();
        (height, stream)
    }));
    std::thread::sleep(std::time::Duration::from_millis(500));
    source.send_signal(Signal::CONT);
    for (height, mut stream) in streams {
        let mut response = Vec::new();
        stream.read_to_end(&mut response).unwrap();
        assert!(response.ends_with(&workspace.chain.encode_records(height..height + 1)));
    }
    // A read that starts between the delivery of its block and the write to the cache downloads it again.
    let download_count = (get_byte_count(&reader, "downloaded_bytes") - initial_bytes) / BODY_BYTES;
    assert!(download_count < HEIGHT_COUNT + REPEAT_COUNT / 2, "{download_count}");
}

#[test]
fn cancelled_reads_keep_their_budget_while_their_threads_read_the_cache() {
    /// The budget for stored and cached blocks admits this many.
    const MAX_READ_COUNT: usize = 32;
    let workspace = Workspace::new(BLOCK_COUNT);
    let source = start_source(&workspace, BLOCK_COUNT, "");
    let reader = start_reader(&workspace, &source, "--cache-limit 10MiB");
    reader.get_bytes("/v1/blocks/20");
    // A read of a FIFO without a writer never ends.
    let path = workspace.get_path(&format!("reader/read-cache/{}.record", workspace.chain.get_header(20).id));
    fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let count_threads = || fs::read_dir(format!("/proc/{}/task", reader.get_process_id())).unwrap().count();
    let initial_count = count_threads();
    for _ in 0..3 * MAX_READ_COUNT {
        let mut stream = TcpStream::connect(reader.api_address).unwrap();
        write!(stream, "GET /v1/blocks/20 HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    let added_count = count_threads().saturating_sub(initial_count);
    assert!(added_count < 3 * MAX_READ_COUNT / 2, "{added_count}");
}
