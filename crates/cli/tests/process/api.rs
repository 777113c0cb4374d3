//! The HTTP API, and the commands that call it.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::{Value, json};
use ureq::SendBody;

use crate::support::{RunningNode, TestChain, Workspace, create_command, run_expecting, wait_until};

fn start_node(workspace: &Workspace) -> RunningNode {
    RunningNode::start(workspace.create_node_command("node --data-dir data"))
}

#[track_caller]
fn assert_error((status_code, body): (u16, Value), expected_status_code: u16, cause: &str) {
    assert_eq!(status_code, expected_status_code, "{body}");
    assert!(body["error"].as_str().unwrap().contains(cause), "expected `{cause}` in {body}");
}

/// Sends a request that an HTTP library would not send, and returns the whole response.
fn send_raw_request(node: &RunningNode, request_line: &str, headers: &str) -> String {
    let mut stream = TcpStream::connect(node.api_address).unwrap();
    write!(stream, "{request_line}\r\nHost: localhost\r\nConnection: close\r\n{headers}\r\n").unwrap();
    std::io::read_to_string(stream).unwrap()
}

#[test]
fn submitted_blocks_make_the_node_ready_and_survive_a_kill() {
    let workspace = Workspace::new(30);
    let mut node = start_node(&workspace);
    assert_eq!(node.get_status()["header_height"], Value::Null);
    assert_error(node.get_json("/v1/ready"), 503, "no block");

    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..30)), (200, json!({ "next_height": 30 })));
    assert_eq!(node.get_json("/v1/ready").0, 200);
    node.stop(Signal::KILL);

    let node = start_node(&workspace);
    assert_eq!(node.get_status()["delivered_height"], 29);
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=0"), 0..30);
}

#[test]
fn submission_accepts_repeats_and_refuses_bad_records() {
    let workspace = Workspace::new(40);
    let chain = &workspace.chain;
    let node = start_node(&workspace);
    for heights in [0..10, 0..10, 5..20] {
        assert_eq!(node.post_blocks(chain.encode_records(heights)).0, 200);
    }
    let (status_code, body) = node.post_blocks(chain.encode_records(30..40));
    assert_eq!((status_code, &body["next_height"]), (409, &json!(20)));

    assert_error(node.post_blocks(chain.encode_records(20..25)), 400, "no certificate");
    let mut records = chain.encode_records(20..30);
    *records.last_mut().unwrap() ^= 1;
    assert_error(node.post_blocks(&records), 400, "29");
    assert_eq!(node.post_blocks(&records[..records.len() - 1]).0, 400);
    assert_eq!(node.post_blocks(TestChain::new(1, 10).encode_records(0..10)).0, 400);
    assert_eq!(node.get_status()["delivered_height"], 19);
}

#[test]
fn repeated_record_with_a_false_certificate_is_refused() {
    let workspace = Workspace::new(30);
    let node = start_node(&workspace);
    assert_eq!(node.post_blocks(workspace.chain.encode_records(0..20)).0, 200);
    // The byte is in the first signature of block 9.
    for heights in [9..10, 9..20, 9..30] {
        let mut records = workspace.chain.encode_records(heights);
        records[100] ^= 1;
        assert_error(node.post_blocks(records), 400, "invalid certificate");
    }
    assert_eq!(node.get_status()["header_height"], 19);
}

#[test]
fn submission_over_the_request_limit_is_refused() {
    let workspace = Workspace::new(0);
    let node =
        RunningNode::start(workspace.create_node_command("node --data-dir data --api-request-limit 1KiB"));
    let response = send_raw_request(&node, "POST /v1/blocks HTTP/1.1", "Content-Length: 1000000000000\r\n");
    assert!(response.starts_with("HTTP/1.1 413") && response.contains("1024 bytes"), "{response}");
    assert_error(node.post_blocks(SendBody::from_reader(&mut &[0; 1025][..])), 413, "--api-request-limit");
}

#[test]
fn reads_return_the_requested_heights() {
    let workspace = Workspace::new(20);
    let chain = &workspace.chain;
    let node = start_node(&workspace);
    node.post_blocks(chain.encode_records(0..20));
    chain.assert_stream(&node.get_bytes("/v1/blocks/7"), 7..8);
    chain.assert_stream(&node.get_bytes("/v1/blocks?from=3&until=12"), 3..13);
    chain.assert_stream(&node.get_bytes("/v1/blocks?from=15&until=99"), 15..20);

    assert_error(node.get_json("/v1/blocks/20"), 404, "above the known tip");
    assert_error(node.get_json("/v1/blocks/18446744073709551615"), 404, "above the known tip");
    assert_error(node.get_json("/v1/blocks?from=20"), 404, "above the known tip");
    assert_error(node.get_json("/v1/blocks/-1"), 400, "-1");
    assert_error(node.get_json("/v1/blocks"), 400, "from");
    assert_error(node.get_json("/v1/blocks?from=5&until=4"), 400, "until=4");
    assert_error(node.get_json("/v1/blocks?from=0&folow=true"), 400, "folow");
    assert!(send_raw_request(&node, "GET /v1/blocks?from=0 HTTP/1.0", "").starts_with("HTTP/1.0 505"));
    assert!(send_raw_request(&node, "GET /v1/block HTTP/1.1", "").contains("no such path: /v1/block"));
    assert!(send_raw_request(&node, "POST /v1/status HTTP/1.1", "").contains("does not accept POST"));
}

#[test]
fn header_is_served_as_json() {
    let workspace = Workspace::new(30);
    let node = start_node(&workspace);
    assert_error(node.get_json("/v1/headers/0"), 503, "not ready");
    node.post_blocks(workspace.chain.encode_records(0..30));
    let header = workspace.chain.get_header(29);
    let expected = json!({
        "height": 29,
        "id": header.id.to_string(),
        "parent_id": workspace.chain.get_header(28).id.to_string(),
        "timestamp_ms": header.timestamp_ms,
        "body_bytes": 65536,
        "compact_header": hex::encode(&header.compact),
    });
    assert_eq!(node.get_json("/v1/headers/29"), (200, expected));
    assert_error(node.get_json("/v1/headers/30"), 404, "above the known tip");
    assert_error(node.get_json(&format!("/v1/headers/{}", u64::MAX)), 404, "above the known tip");
    assert_error(node.get_json("/v1/headers/-1"), 400, "-1");
}

#[test]
fn status_metrics_and_log_have_the_version() {
    let workspace = Workspace::new(0);
    let (node, version) = (start_node(&workspace), env!("CARGO_PKG_VERSION"));
    assert_eq!(node.get_status()["version"], version);
    let metrics = String::from_utf8(node.get_bytes("/metrics")).unwrap();
    assert!(metrics.contains(&format!("cistern_build_info{{version=\"{version}\"}} 1")), "{metrics}");
    assert!(node.read_log().contains(&format!("version={version}")));
}

#[test]
fn following_stream_waits_for_new_blocks_and_is_aborted_by_a_shutdown() {
    let workspace = Workspace::new(30);
    let mut node = start_node(&workspace);
    let open_stream = |target| node.send_request("GET", target, &[], ()).into_body().into_reader();
    let mut bounded_stream = open_stream("/v1/blocks?from=5&until=24&follow=true");
    let mut endless_stream = open_stream("/v1/blocks?from=30&follow=true");
    for heights in [0..10, 10..30] {
        node.post_blocks(workspace.chain.encode_records(heights));
    }
    let mut records = Vec::new();
    bounded_stream.read_to_end(&mut records).unwrap();
    workspace.chain.assert_stream(&records, 5..25);

    assert_eq!(node.stop(Signal::TERM), Some(0));
    assert!(endless_stream.read_to_end(&mut records).is_err());
}

#[test]
fn stream_turns_off_the_buffering_of_a_proxy() {
    let workspace = Workspace::new(1);
    let node = start_node(&workspace);
    for target in ["/v1/blocks?from=0&follow=true", "/v1/blocks?from=0&until=0&follow=true"] {
        assert_eq!(
            node.send_request("GET", target, &[], ()).headers()["x-accel-buffering"],
            "no",
            "{target}"
        );
    }
}

#[test]
fn unavailable_block_gives_503_and_aborts_a_stream() {
    let workspace = Workspace::new(140);
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..140));
    run_expecting(
        &mut workspace.create_command("import --genesis genesis.toml --data-dir data chain.blocks"),
        0,
        "",
    );
    // The node has only its slice of the first epoch, and no peer.
    let node = start_node(&workspace);
    let mut stream = node.send_request("GET", "/v1/blocks?from=0", &[], ()).into_body().into_reader();
    std::thread::scope(|scope| {
        scope.spawn(|| assert_error(node.get_json("/v1/blocks/5"), 503, "height 5 is unavailable"));
        run_expecting(
            &mut create_command(&format!("get 6 --api {}", node.api_address)),
            3,
            "height 6 is unavailable",
        );
    });
    assert!(stream.read_to_end(&mut Vec::new()).is_err());
    workspace.chain.assert_stream(&node.get_bytes("/v1/blocks?from=128"), 128..140);
}

#[test]
fn other_origins_and_hosts_are_refused() {
    let workspace = Workspace::new(10);
    let node =
        RunningNode::start(workspace.create_node_command("node --data-dir data --api-host node.example"));
    let records = workspace.chain.encode_records(0..10);
    let response =
        node.send_request("POST", "/v1/blocks", &[("origin", "http://other.example")], &records[..100]);
    assert_eq!(response.status(), 403);
    for (host, status_code) in [("other.example", 403), ("node.example", 200), ("localhost:1", 200)] {
        assert_eq!(
            node.send_request("GET", "/v1/status", &[("host", host)], ()).status(),
            status_code,
            "{host}"
        );
    }
}

#[test]
fn every_described_get_operation_is_served() {
    let workspace = Workspace::new(10);
    let node = start_node(&workspace);
    node.post_blocks(workspace.chain.encode_records(0..10));
    let (_, description) = node.get_json("/v1/openapi.json");
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/status"));
    for path in paths.keys().filter(|&path| paths[path].get("get").is_some()) {
        let query = if path == "/v1/blocks" { "?from=0" } else { "" };
        assert!(!node.get_bytes(&(path.replace("{height}", "0") + query)).is_empty(), "{path}");
    }
}

#[test]
fn status_page_allows_no_other_origin() {
    let workspace = Workspace::new(0);
    let node = start_node(&workspace);
    let response = node.send_request("GET", "/", &[], ());
    assert!(
        response.headers()["content-security-policy"].to_str().unwrap().starts_with("default-src 'none';")
    );
    for path in ["/", "/status.css", "/status.js"] {
        let response = send_raw_request(&node, &format!("GET {path} HTTP/1.1"), "");
        assert!(response.starts_with("HTTP/1.1 200") && !response.contains("://"), "{path}");
    }
}

#[test]
fn metrics_have_every_series_that_the_alert_rules_use() {
    let workspace = Workspace::new(10);
    let node = start_node(&workspace);
    node.post_blocks(workspace.chain.encode_records(0..10));
    let metrics = String::from_utf8(node.get_bytes("/metrics")).unwrap();
    assert!(
        metrics.contains("\ncistern_header_height 9\n") && metrics.contains("\ncistern_ready 1\n"),
        "{metrics}"
    );
    let rules = include_str!("../../../../packaging/alerts.yml");
    let words = rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("cistern_")) {
        assert!(metrics.contains(&format!("# TYPE {name} ")), "{name}");
    }
}

#[test]
fn get_and_status_commands_query_a_node() {
    let workspace = Workspace::new(10);
    let mut node = start_node(&workspace);
    node.post_blocks(workspace.chain.encode_records(0..10));
    let create_query = |arguments| create_command(&format!("{arguments} --api {}", node.api_address));
    workspace.chain.assert_stream(&run_expecting(&mut create_query("get 9"), 0, ""), 9..10);
    run_expecting(&mut create_query("get 10"), 1, "above the known tip");

    let summary = String::from_utf8(run_expecting(&mut create_query("status"), 0, "")).unwrap();
    assert!(summary.starts_with("ready               yes\nheader height       9\n"), "{summary}");
    let status: Value =
        serde_json::from_slice(&run_expecting(&mut create_query("status --json"), 0, "")).unwrap();
    assert_eq!(status["delivered_height"], 9);

    wait_until(|| node.read_log().contains("ready delivered_height=9").then_some(()));
    assert_eq!(node.stop(Signal::INT), Some(0));
}

#[test]
fn posted_blocks_restore_lost_epochs_across_restarts_and_are_served_to_peers() {
    let workspace = Workspace::new(260);
    workspace.write_file("chain.blocks", workspace.chain.encode_records(0..260));
    run_expecting(
        &mut workspace.create_command("import --genesis genesis.toml --data-dir data chain.blocks"),
        0,
        "",
    );

    // Dropping the node kills it.
    for first_height in (0..260).step_by(10) {
        let response = start_node(&workspace)
            .post_blocks(workspace.chain.encode_records(first_height..first_height + 10));
        assert_eq!(response, (200, json!({ "next_height": first_height + 10 })));
    }
    let node = start_node(&workspace);
    let arguments = format!("node --data-dir joiner --peer {}", node.listen_address);
    let joiner = RunningNode::start(workspace.create_node_command(&arguments));
    joiner.wait_for_status(|status| status["delivered_height"] == 259);
    workspace.chain.assert_stream(&joiner.get_bytes("/v1/blocks?from=0"), 0..260);
    let status = node.get_status();
    assert_eq!((&status["saved_height"], &status["unsaved_epoch_count"]), (&Value::Null, &json!(2)));
}
