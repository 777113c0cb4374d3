//! Oversized input, and API clients that send or read slowly.

use std::io::{BufRead, BufReader, Read, Seek, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use cistern_ledger::reference::ChainBuilder;
use cistern_ledger::{ChainParameters, rotating, verify_proof, write_record};

use crate::resources::prepend_shell_command;
use crate::support::{RunningNode, Workspace, create_command, run_expecting, wait_until};

const MEMORY_LIMIT_BYTES: u64 = 256 << 20;
/// More than the socket buffers of a connection take.
const LARGE_BODY_BYTES: usize = 6 << 20;

/// Starts a node that holds `block_count` large blocks, and returns their records too.
fn start_with_large_blocks(block_count: u64) -> (Workspace, RunningNode, Vec<Vec<u8>>) {
    let parameters = ChainParameters { max_block_bytes: LARGE_BODY_BYTES as u32, ..Default::default() };
    let (workspace, mut builder) = (Workspace::new(0), ChainBuilder::new(&parameters).unwrap());
    workspace.write_file("genesis.toml", builder.get_genesis_text());
    let arguments = format!("node --data-dir data --memory-limit {MEMORY_LIMIT_BYTES}");
    let node = RunningNode::start(workspace.create_node_command(&arguments));
    let submit_block = |height: u64| {
        let body: Vec<u8> =
            (0..LARGE_BODY_BYTES as u64 / 8).flat_map(|index| (index + height).to_le_bytes()).collect();
        let (block, mut record) = (builder.append_block(height * 60_000, body.into(), true), Vec::new());
        write_record(&*builder.get_genesis().ledger, &block, &mut record);
        assert_eq!(node.post_blocks(&record).0, 200);
        record
    };
    let records = (0..block_count).map(submit_block).collect();
    (workspace, node, records)
}

fn send_head(node: &RunningNode, method_and_target: &str, headers: &str) -> TcpStream {
    let mut stream = TcpStream::connect(node.api_address).unwrap();
    let head =
        format!("{method_and_target} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{headers}\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    stream
}

fn read_status_line(stream: &TcpStream) -> String {
    BufReader::new(stream).lines().next().unwrap().unwrap()
}

#[track_caller]
fn assert_within_memory_limit(node: &RunningNode) {
    let peak_bytes = node.read_peak_memory_bytes();
    assert!(peak_bytes < MEMORY_LIMIT_BYTES, "the peak resident memory is {} MiB", peak_bytes >> 20);
}

#[track_caller]
fn assert_monitoring_responds(node: &RunningNode) {
    assert_eq!(node.get_json("/v1/ready").0, 503);
    assert_eq!(node.get_status()["ready"], false);
    assert!(!node.get_bytes("/metrics").is_empty());
}

#[test]
fn request_of_zeros_is_refused_within_the_memory_limit() {
    let (_workspace, node, _) = start_with_large_blocks(0);
    assert_eq!(node.post_blocks(vec![0; 128 << 20]).0, 400);
    assert_within_memory_limit(&node);
}

#[test]
fn stalled_uploads_block_no_other_submission() {
    let workspace = Workspace::new(20);
    let node =
        RunningNode::start(workspace.create_node_command("node --data-dir data --api-request-limit 2MiB"));
    // The first two use nearly all the disk space for request bodies.
    let mut uploads = [2_090_000, 2_090_000, 1].map(|sent_bytes| {
        let mut stream = send_head(&node, "POST /v1/blocks", &format!("Content-Length: {}\r\n", 2 << 20));
        stream.write_all(&vec![0; sent_bytes]).unwrap();
        stream
    });
    thread::scope(|scope| {
        let submission = scope.spawn(|| node.post_blocks(workspace.chain.encode_records(0..20)).0);
        wait_until(|| {
            // The node closes the connections that it refuses.
            uploads.iter_mut().for_each(|stream| _ = stream.write_all(&[0]));
            submission.is_finished().then_some(())
        });
        assert_eq!(submission.join().unwrap(), 200);
    });
}

#[test]
fn concurrent_uploads_that_exceed_the_disk_budget_all_succeed() {
    let workspace = Workspace::new(30);
    let node =
        RunningNode::start(workspace.create_node_command("node --data-dir data --api-request-limit 2MiB"));
    let records = workspace.chain.encode_records(0..30);
    thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| assert_eq!(node.post_blocks(&records).0, 200));
        }
    });
}

#[test]
fn stalled_reads_block_no_client_stay_within_the_memory_limit_and_resume() {
    let (_workspace, node, records) = start_with_large_blocks(2);
    let mut clients: Vec<_> = (0..128).map(|_| send_head(&node, "GET /v1/blocks/1", "")).collect();
    assert_monitoring_responds(&node);
    assert!(node.get_bytes("/v1/blocks?from=0&until=0") == records[0]);
    assert_eq!(node.post_blocks(&records[1]).0, 200);
    assert_within_memory_limit(&node);

    let mut response = Vec::new();
    clients[0].read_to_end(&mut response).unwrap();
    assert!(response.ends_with(&[b"\r\n\r\n", &records[1][..]].concat()));
}

#[test]
fn stalled_streams_stay_within_the_memory_limit_and_yield_to_a_new_stream() {
    let (_workspace, node, records) = start_with_large_blocks(10);
    let mut clients: Vec<_> = (0..8).map(|_| send_head(&node, "GET /v1/blocks?from=0", "")).collect();
    clients.iter().for_each(|client| assert_eq!(read_status_line(client), "HTTP/1.1 200 OK"));
    let mut response = wait_until(|| {
        Some(node.send_request("GET", "/v1/blocks?from=8", &[], ()))
            .filter(|response| response.status() == 200)
    });
    assert!(response.body_mut().with_config().read_to_vec().unwrap() == records[8..].concat());
    assert_within_memory_limit(&node);

    let is_aborted = |client: &mut TcpStream| {
        let mut response = Vec::new();
        client.read_to_end(&mut response).is_err() || !response.ends_with(b"\r\n0\r\n\r\n")
    };
    assert!(clients.iter_mut().any(is_aborted));
}

#[test]
fn silent_connections_are_replaced_and_an_open_stream_is_not() {
    let workspace = Workspace::new(10);
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    let streams = [0, 9].map(|from| {
        (from, node.send_request("GET", &format!("/v1/blocks?from={from}&until=9&follow=true"), &[], ()))
    });
    let _clients: Vec<_> = (0..400).map(|_| TcpStream::connect(node.api_address).unwrap()).collect();
    assert_monitoring_responds(&node);
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..10)).0, 200);
    for (from, mut response) in streams {
        workspace.chain.assert_stream(&response.body_mut().read_to_vec().unwrap(), from..10);
    }
}

#[test]
fn clients_that_keep_every_connection_busy_do_not_lock_out_another() {
    let workspace = Workspace::new(0);
    // It allows 50 connections.
    let command =
        prepend_shell_command("ulimit -n 300", &workspace.create_node_command("node --data-dir data"));
    let node = RunningNode::start(command);
    let streams = Vec::from_iter((0..50).map(|_| TcpStream::connect(node.api_address).unwrap()));
    let send_requests = || {
        for mut stream in &streams {
            // The node may have closed it.
            _ = stream.write_all(b"HEAD /v1/ready HTTP/1.1\r\nHost: localhost\r\n\r\n");
            _ = stream.read(&mut [0; 4096]);
        }
    };
    send_requests();
    let (stream, start_time) = (send_head(&node, "GET /v1/status", ""), Instant::now());
    stream.set_read_timeout(Some(Duration::from_millis(10))).unwrap();
    while stream.peek(&mut [0]).is_err() {
        assert!(start_time.elapsed() < Duration::from_secs(20), "the new client has no response");
        send_requests();
    }
    assert_eq!(read_status_line(&stream), "HTTP/1.1 200 OK");
}

#[test]
fn oversized_manifest_and_headers_are_refused_before_their_end() {
    let workspace = Workspace::new(0);
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    let headers = "Content-Type: application/json\r\nContent-Length: 3000000\r\nExpect: 100-continue\r\n";
    assert!(read_status_line(&send_head(&node, "POST /v1/manifests", headers)).starts_with("HTTP/1.1 413"));
    let headers = format!("Cookie: {}\r\n", "a".repeat(80_000));
    assert!(read_status_line(&send_head(&node, "GET /v1/status", &headers)).starts_with("HTTP/1.1 431"));
}

#[test]
fn oversized_input_files_are_refused() {
    let workspace = Workspace::new(0);
    workspace.write_file("large", "#".repeat(9 << 20));
    for (arguments, exit_code, cause) in [
        ("verify --data-dir data --genesis large", 1, "genesis file large: it exceeds the limit of 8.0 MiB"),
        ("verify --config large", 2, "config file large: it exceeds the limit of 1.0 MiB"),
        (
            "sign-manifests --api 127.0.0.1:0 --genesis genesis.toml --key large",
            1,
            "key file large: it exceeds the limit of 4.0 KiB",
        ),
    ] {
        run_expecting(&mut workspace.create_command(arguments), exit_code, cause);
    }
}

/// A verifier without a pin only parses the link, so any headers can fill it.
#[test]
fn proof_of_any_length_is_verified() {
    const HEADER_COUNT: u32 = 8 << 20;
    let workspace = Workspace::new(1);
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..1).to_vec()).0, 200);
    let mut file = fs::File::create(workspace.get_path("proof")).unwrap();
    let link_start = [&b"cistern/pin-link/v1"[..], &[0; 8], &HEADER_COUNT.to_le_bytes(), &[0; 32]].concat();
    file.write_all(&link_start).unwrap();
    file.seek_relative(44 * i64::from(HEADER_COUNT)).unwrap();
    file.write_all(&node.get_bytes("/v1/blocks/0/proof")).unwrap();
    run_expecting(&mut workspace.create_command("verify-proof --genesis genesis.toml proof"), 0, "");
}

#[test]
fn oversized_responses_are_refused() {
    let announced_length = "Content-Length: 1000000000000\r\n";
    for (arguments, headers) in [("status", ""), ("coverage", ""), ("get 0", announced_length)] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut command = create_command(&format!("{arguments} --api {}", listener.local_addr().unwrap()));
        thread::spawn(move || {
            let (mut stream, _) = listener.accept()?;
            write!(stream, "HTTP/1.1 200 OK\r\n{headers}\r\n{}", " ".repeat(32 << 20))
        });
        run_expecting(&mut command, 1, "exceeds the limit");
    }
}

#[test]
fn client_that_sends_an_oversized_body_or_half_closes_gets_its_status() {
    let workspace = Workspace::new(20);
    let node =
        RunningNode::start(workspace.create_node_command("node --data-dir data --api-request-limit 2MiB"));
    for (body, status) in [(workspace.chain.encode_records(0..20).to_vec(), 200), (vec![0; 32 << 20], 413)] {
        let mut stream = send_head(&node, "POST /v1/blocks", &format!("Content-Length: {}\r\n", body.len()));
        stream.write_all(&body).and_then(|()| stream.shutdown(Shutdown::Write)).unwrap();
        assert!(read_status_line(&stream).starts_with(&format!("HTTP/1.1 {status}")));
    }
}

/// Returns the request buffers of `node`, which are its open files without a name.
fn list_unnamed_files(node: &RunningNode) -> Vec<PathBuf> {
    let paths = fs::read_dir(format!("/proc/{}/fd", node.get_process_id())).unwrap().flatten();
    let is_unnamed = |path: &PathBuf| {
        fs::metadata(path).is_ok_and(|file| file.is_file() && file.nlink() == 0 && file.len() > 0)
    };
    let is_in_data_directory = |path: &PathBuf| {
        fs::read_link(path).is_ok_and(|target| target.parent().is_some_and(|parent| parent.ends_with("data")))
    };
    paths.map(|entry| entry.path()).filter(is_unnamed).filter(is_in_data_directory).collect()
}

#[test]
fn damage_to_the_buffer_of_valid_blocks_is_a_local_fault() {
    let (_workspace, node, records) = start_with_large_blocks(1);
    let mut stream =
        send_head(&node, "POST /v1/blocks", &format!("Content-Length: {}\r\n", records[0].len()));
    stream.write_all(&records[0][..3 << 20]).unwrap();
    let path = wait_until(|| {
        list_unnamed_files(&node)
            .into_iter()
            .find(|path| fs::metadata(path).is_ok_and(|file| (1 << 20..=3 << 20).contains(&file.len())))
    });
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[0xFF; 8], 10_000).unwrap();
    stream.write_all(&records[0][3 << 20..]).unwrap();
    assert!(read_status_line(&stream).starts_with("HTTP/1.1 503"));
}

#[test]
fn two_slow_uploads_within_the_limit_are_not_refused() {
    let workspace = Workspace::new(0);
    let node =
        RunningNode::start(workspace.create_node_command("node --data-dir data --api-request-limit 16MiB"));
    let mut uploads = [(); 2].map(|()| send_head(&node, "POST /v1/blocks", "Content-Length: 15000000\r\n"));
    thread::scope(|scope| {
        for upload in &mut uploads {
            scope.spawn(|| {
                upload.write_all(&vec![0; 14_900_000]).unwrap();
                // Longer than a body may hold space for which another one waits.
                thread::sleep(Duration::from_secs(3));
                upload.write_all(&vec![0; 100_000]).unwrap();
                // The zeros were received, and found invalid.
                assert!(read_status_line(upload).starts_with("HTTP/1.1 400"));
            });
        }
    });
}

#[test]
fn unread_streams_of_small_blocks_yield_to_a_new_stream_and_an_idle_reader_does_not() {
    let workspace = Workspace::new(30);
    let node =
        RunningNode::start(workspace.create_node_command("node --data-dir data --memory-limit 128MiB"));
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..20)).0, 200);
    let target = "/v1/blocks?from=0&until=29&follow=true";
    let mut reader = node.send_request("GET", target, &[], ()).into_body().into_reader();
    let mut records = vec![0; workspace.chain.encode_records(0..20).len()];
    reader.read_exact(&mut records).unwrap();
    // The records exceed a client's receive buffer, and fit in the node's send buffer.
    let clients = [(); 3].map(|()| send_head(&node, &format!("GET {target}"), ""));
    clients.iter().for_each(|client| assert_eq!(read_status_line(client), "HTTP/1.1 200 OK"));
    wait_until(|| (node.send_request("GET", "/v1/blocks?from=18", &[], ()).status() == 200).then_some(()));

    assert_eq!(node.post_blocks(workspace.chain.encode_records(20..30)).0, 200);
    reader.read_to_end(&mut records).unwrap();
    workspace.chain.assert_stream(&records, 0..30);
}

#[test]
fn stored_block_is_read_while_the_most_reads_wait_for_peers() {
    let workspace = Workspace::new(140);
    workspace.write_file("archive", workspace.chain.encode_records(0..140));
    run_expecting(
        &mut workspace.create_command("import --data-dir data --genesis genesis.toml archive"),
        0,
        "",
    );
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    let _clients =
        Vec::from_iter((0..128).map(|height| send_head(&node, &format!("GET /v1/blocks/{height}"), "")));
    for _ in 0..20 {
        workspace.chain.assert_stream(&node.get_bytes("/v1/blocks/139"), 139..140);
    }
}

#[test]
fn proof_that_exceeds_a_buffer_is_sent_whole() {
    let parameters = ChainParameters { validator_count: 16, max_block_bytes: 1000, ..Default::default() };
    let mut builder = rotating::ChainBuilder::new(&parameters, NonZeroU64::MIN).unwrap();
    let (workspace, mut records) = (Workspace::new(0), Vec::new());
    workspace.write_file("genesis.toml", builder.get_genesis_text());
    for height in 0..100 {
        let record = builder.append_block(height * 60_000, vec![1; 100].into(), true);
        write_record(&*builder.get_genesis().ledger, &record, &mut records);
    }
    let node = RunningNode::start(workspace.create_node_command("node --data-dir data"));
    assert_eq!(node.post_blocks(&records).0, 200);
    let proof = node.get_bytes("/v1/blocks/99/proof");
    assert!(proof.len() > 64 << 10);
    assert_eq!(verify_proof(&*builder.get_genesis().ledger, proof.into()).unwrap().header.height, 99);
}
