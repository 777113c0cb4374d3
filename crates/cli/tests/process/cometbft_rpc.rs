//! `--cometbft-rpc` with large blocks, beside clients and peers that stall.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;

use cistern_cometbft::{ChainBuilder, Converter, Source, encode_block};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::cometbft::{call_rpc, find_rpc_address, start_node};
use crate::resources::prepend_shell_command;
use crate::support::{RunningNode, Workspace};

/// Returns a node with 10 blocks of 2 MB from height 1, whose transactions have many lengths.
fn start_source(workspace: &Workspace) -> (ChainBuilder, RunningNode) {
    let (mut builder, mut records) = (ChainBuilder::new(1, &[10; 4]), Vec::new());
    for index in 0..10 {
        let lengths = (0..1000).chain([24_576, 24_577, 1_450_000 + index]);
        builder.append_block(
            index as u64 * 1000,
            lengths.map(|length| vec![length as u8; length]).collect(),
            None,
        );
    }
    let mut file = builder.get_genesis_file().clone();
    file.max_block_bytes = 2_100_000;
    workspace.write_file("comet.toml", file.to_toml());
    let mut converter = Converter::start(&builder, 1, 1).unwrap();
    converter.write_records(&builder, 11, (usize::MAX, false), &mut records).unwrap();
    let node = start_node(workspace, "--data-dir source");
    assert_eq!(node.post_blocks(records).0, 200);
    (builder, node)
}

fn create_batch(heights: Range<u64>) -> Value {
    heights.map(|height| json!({ "id": height, "method": "block", "params": [height] })).collect()
}

/// Sends a batch, and reads nothing.
fn send_batch(node: &RunningNode, heights: Range<u64>) -> TcpStream {
    send_request(node, "", &create_batch(heights))
}

fn send_request(node: &RunningNode, headers: &str, body: &Value) -> TcpStream {
    let (mut stream, body) = (TcpStream::connect(find_rpc_address(node)).unwrap(), body.to_string());
    write!(
        stream,
        "POST / HTTP/1.1\r\nHost: localhost\r\n{headers}Content-Length: {}\r\n\r\n{body}",
        body.len()
    )
    .unwrap();
    stream
}

#[test]
fn batch_of_large_blocks_is_answered_in_little_memory_beside_a_paused_client() {
    let workspace = Workspace::new(0);
    let (builder, mut node) = start_source(&workspace);
    node.stop(Signal::TERM);
    let node = start_node(&workspace, "--data-dir source");
    assert_eq!(call_rpc(&node, "/block?height=1", None)["error"], Value::Null);
    let initial_bytes = node.read_peak_memory_bytes();
    let mut paused_stream = send_batch(&node, 1..9);
    paused_stream.read_exact(&mut [0]).unwrap();
    let responses = call_rpc(&node, "/", Some(create_batch(1..11)));
    for (height, response) in (1..11).zip(responses.as_array().unwrap()) {
        let (block_id, block) = builder.fetch_block(height).unwrap();
        let expected = json!({ "block_id": block_id, "block": encode_block(block).unwrap() });
        assert!(response["result"] == expected, "height {height}: {}", response["error"]);
    }
    assert!(node.read_peak_memory_bytes() < initial_bytes + (32 << 20));
    assert_ne!(call_rpc(&node, "/status", None)["result"]["node_info"]["listen_addr"], "");
}

#[test]
fn stored_block_is_returned_while_other_calls_wait_for_peers() {
    let workspace = Workspace::new(0);
    let (_, source) = start_source(&workspace);
    let reader =
        start_node(&workspace, &format!("--data-dir reader --role reader --peer {}", source.listen_address));
    reader.wait_for_status(|status| status["header_height"] == 10);
    assert_eq!(call_rpc(&reader, "/block", None)["error"], Value::Null);
    kill_process(Pid::from_raw(source.get_process_id() as i32).unwrap(), Signal::STOP).unwrap();
    let _streams = Vec::from_iter((1..10).map(|height| send_batch(&reader, height..height + 1)));
    for _ in 0..10 {
        assert_eq!(call_rpc(&reader, "/block", None)["error"], Value::Null);
    }
}

#[test]
fn batch_of_commits_is_not_collected_in_memory() {
    let workspace = Workspace::new(0);
    let (mut builder, mut records) = (ChainBuilder::new(1, &[10; 150]), Vec::new());
    (0..11).for_each(|index| _ = builder.append_block(index * 1000, Vec::new(), None));
    workspace.write_file("comet.toml", builder.get_genesis_file().to_toml());
    let mut converter = Converter::start(&builder, 1, 1).unwrap();
    converter.write_records(&builder, 12, (usize::MAX, false), &mut records).unwrap();
    let node = start_node(&workspace, "--data-dir data");
    assert_eq!(node.post_blocks(records).0, 200);
    let batch: Value =
        (1..11).map(|height| json!({ "id": height, "method": "commit", "params": [height] })).collect();
    let responses = call_rpc(&node, "/", Some(batch.clone()));
    assert!(responses.as_array().unwrap().iter().all(|response| response["result"].is_object()));
    // A response whose length precedes it was in memory as a whole.
    let mut header = [0; 128];
    send_request(&node, "", &batch).read_exact(&mut header).unwrap();
    let header = String::from_utf8_lossy(&header);
    assert!(header.contains("transfer-encoding: chunked"), "{header}");
}

#[test]
fn calls_that_wait_for_their_turn_keep_their_connections() {
    let workspace = Workspace::new(0);
    drop(start_source(&workspace));
    let arguments =
        "node --genesis comet.toml --data-dir source --cometbft-rpc 127.0.0.1:0 --cometbft-rpc-limit 25";
    // The node then has 42 connections, which are fewer than the 50 calls that may wait.
    let node =
        RunningNode::start(prepend_shell_command("ulimit -n 256", &workspace.create_node_command(arguments)));
    let call = json!({ "id": 1, "method": "header", "params": [1] });
    let streams = Vec::from_iter((0..120).map(|_| send_request(&node, "Connection: close\r\n", &call)));
    for (index, mut stream) in streams.into_iter().enumerate() {
        let mut response = String::new();
        _ = stream.read_to_string(&mut response);
        assert!(
            response.contains(r#""result":"#) || response.contains("-32000"),
            "call {index}: {response:?}"
        );
    }
}

/// These are the zero values of CometBFT's `Status` in `rpc/core/status.go`.
#[test]
fn status_without_a_block_is_that_of_an_empty_cometbft_node() {
    let workspace = Workspace::new(0);
    drop(start_source(&workspace));
    let status = call_rpc(&start_node(&workspace, "--data-dir empty"), "/status", None);
    let mut expected = json!({ "catching_up": true });
    for prefix in ["earliest", "latest"] {
        for (name, value) in [
            ("block_hash", ""),
            ("app_hash", ""),
            ("block_height", "0"),
            ("block_time", "1970-01-01T00:00:00Z"),
        ] {
            expected[format!("{prefix}_{name}")] = value.into();
        }
    }
    assert_eq!(status["result"]["sync_info"], expected);
}

#[test]
fn client_that_half_closes_gets_the_whole_of_a_streamed_response() {
    let workspace = Workspace::new(0);
    let (_, node) = start_source(&workspace);
    for (method, call_count) in [("header", 3), ("block", 1), ("block", 3)] {
        let calls =
            (1..=call_count).map(|height| json!({ "id": height, "method": method, "params": [height] }));
        let (mut stream, mut response) = (send_request(&node, "", &calls.collect()), String::new());
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        // The node also closes the connection after the response, before its timeout for an idle one.
        stream.set_read_timeout(Some(std::time::Duration::from_secs(20))).unwrap();
        stream.read_to_string(&mut response).unwrap();
        assert!(
            response.ends_with("]\r\n0\r\n\r\n"),
            "{call_count} calls of {method}: {} bytes",
            response.len()
        );
    }
}
